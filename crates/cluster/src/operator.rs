//! Operator commands.

use crate::Node;
use crate::checkpointer::write_checkpoint;
use crate::context::Context;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use vecgraft_consensus::{ForceMode, ForcedHistory, OperatorError, mark_backup};
use vecgraft_log::Log;
use vecgraft_model::{CommandError, NodeAddress, NodeRole, Position};
use vecgraft_persistence::{WriteOptions, check_backup_name};
use vecgraft_store::Store;

const FORCE_TIMEOUT: Duration = Duration::from_secs(30);
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// Spares a script that has waited for `serving` a retry, unless the data set is large.
const VECTOR_TIMEOUT: Duration = Duration::from_secs(5);

impl Context {
    /// Fails if this node follows a primary that has a quorum, unless its history has met a sibling.
    pub fn check_primary_absence(&self) -> Result<(), OperatorError> {
        let is_forked = self.get_consensus().describe_fork().is_some();
        let primary = self.topology.get_primary().filter(|_| !is_forked);
        match primary.filter(|primary| primary.confirmed_index.is_some()) {
            Some(primary) => Err(OperatorError::PrimaryIsReachable {
                address: primary.address.clone(),
            }),
            None => Ok(()),
        }
    }
}

impl Node {
    /// Creates a cluster of this node and its `--voters`.
    pub async fn initialize_cluster(&self) -> Result<(), CommandError> {
        let result = self.context.get_consensus().initialize_cluster().await;
        result.map_err(|error| self.describe_operator_error(error))?;
        // The client's next command is usually a write.
        let has_primary = || (self.list_nodes().iter()).any(|node| node.role == NodeRole::Primary);
        self.poll_until(TAKEOVER_TIMEOUT, has_primary).await;
        Ok(())
    }

    /// Hands leadership to `target`, or to any voter that is caught up, and returns its address.
    pub async fn fail_over(
        &self,
        target: Option<NodeAddress>,
    ) -> Result<NodeAddress, CommandError> {
        // No write is in flight meanwhile, so each is either acknowledged or refused.
        let _batch_guard = self.context.writes.batch_lock.write().await;
        let result = self
            .context
            .get_consensus()
            .transfer_leadership(target)
            .await;
        result.map_err(|error| self.describe_operator_error(error))
    }

    /// Makes this node a lone primary. With `discards_writes`, also if other nodes have more writes.
    pub async fn force_failover(
        &self,
        discards_writes: bool,
    ) -> Result<ForcedHistory, CommandError> {
        let mode = match discards_writes {
            true => ForceMode::DiscardWrites,
            false => ForceMode::KeepWrites,
        };
        let context = &self.context;
        let force = async {
            context.check_primary_absence()?;
            context.get_consensus().force_new_history(mode).await
        };
        let history = (force.await).map_err(|error| {
            let damage = context.local.get_lifecycle().damage;
            match (error, damage) {
                (OperatorError::Refused(reason), Some(damage)) => {
                    CommandError::Invalid(format!("{reason}: {damage}"))
                }
                (error, _) => self.describe_operator_error(error),
            }
        })?;
        // A start would undo the force until then.
        let has_taken_effect = || !context.get_consensus().is_force_pending();
        self.poll_until(FORCE_TIMEOUT, has_taken_effect).await;
        if !has_taken_effect() {
            let error = OperatorError::Timeout("FAILOVER FORCE".to_owned(), FORCE_TIMEOUT);
            return Err(self.describe_operator_error(error));
        }
        // The client's next command is usually a write.
        self.poll_until(TAKEOVER_TIMEOUT, || {
            context.get_status().role == NodeRole::Primary
                && context.local.get_cursor().position
                    >= context.get_consensus().get_forced_position()
        })
        .await;
        Ok(history)
    }

    pub async fn add_voter(&self, address: NodeAddress) -> Result<(), CommandError> {
        let result = self.context.get_consensus().add_voter(address).await;
        result.map_err(|error| self.describe_operator_error(error))
    }

    pub async fn remove_voters(&self, addresses: Vec<NodeAddress>) -> Result<(), CommandError> {
        let addresses = addresses.into_iter().collect();
        let result = self.context.get_consensus().remove_voters(addresses).await;
        result.map_err(|error| self.describe_operator_error(error))
    }

    /// Writes a checkpoint that holds every write acknowledged before the call.
    pub async fn write_checkpoint(&self) -> Result<(), CommandError> {
        self.get_data_directory("SAVE")?;
        self.wait_for_vectors("SAVE").await?;
        let context = self.context.clone();
        self.run_blocking(move || write_checkpoint(&context, &|| false, true))
            .await
            .map_err(|error| CommandError::Invalid(format!("the checkpoint failed: {error}")))
    }

    /// Writes a backup under the data directory, and returns its path and position.
    pub async fn write_backup(&self, name: &str) -> Result<(PathBuf, Position), CommandError> {
        check_backup_name(name).map_err(|error| CommandError::Invalid(error.to_string()))?;
        let directory = self
            .get_data_directory("BACKUP")?
            .join(vecgraft_persistence::BACKUP_DIRECTORY)
            .join(name);
        let (store, log, is_store_replaced) = self.get_backup_source("BACKUP").await?;
        let cluster_name = self.get_cluster_name().map(String::from);
        self.run_blocking(move || {
            let options = WriteOptions {
                is_cancelled: &is_store_replaced,
                ..WriteOptions::default()
            };
            let add_files = |path: &Path, log: &Log| mark_backup(path, Some(log), cluster_name);
            let position =
                vecgraft_persistence::write_backup(&store, &log, &directory, &options, add_files)
                    .map_err(|error| CommandError::Invalid(format!("the backup failed: {error}")))?;
            Ok((directory, position))
        })
        .await
    }

    /// Returns the serving store, which has all vectors, the log that it applies, and a function that
    /// returns true once the store or its graph has been replaced. That precedes any reset of the log.
    pub async fn get_backup_source(
        &self,
        command: &str,
    ) -> Result<(Arc<Store>, Arc<Log>, Box<dyn Fn() -> bool + Send>), CommandError> {
        let context = self.context.clone();
        let version = context.local.get_lifecycle().get_version();
        self.wait_for_vectors(command).await?;
        let (store, log) = (self.get_serving_store()?.clone(), context.log.clone());
        let is_replaced = move || context.local.get_lifecycle().get_version() != version;
        Ok((store, log, Box::new(is_replaced)))
    }

    /// Fails unless the node serves, and has all vectors within `VECTOR_TIMEOUT`.
    async fn wait_for_vectors(&self, command: &str) -> Result<(), CommandError> {
        self.get_serving_store()?;
        let local = &self.context.local;
        let has_ended = local.wait_for_lifecycle(|lifecycle| !lifecycle.needs_vectors());
        drop(tokio::time::timeout(VECTOR_TIMEOUT, has_ended).await);
        match self.get_serving_store()?.get_local_vector_percent() {
            100 => Ok(()),
            percent => Err(CommandError::Loading(format!(
                "{command} needs all vectors: local_vector_percent is {percent}"
            ))),
        }
    }

    fn get_data_directory(&self, command: &str) -> Result<&PathBuf, CommandError> {
        self.context.config.data_directory.as_ref().ok_or_else(|| {
            CommandError::Invalid(format!("{command} needs a node started with --data-dir, whose --vector-storage is not remote"))
        })
    }

    pub(crate) async fn run_blocking<Output: Send + 'static>(
        &self,
        work: impl FnOnce() -> Output + Send + 'static,
    ) -> Output {
        let task = self.context.runtime.spawn_blocking(work);
        task.await.expect("the node's runtime never shuts down")
    }

    fn describe_operator_error(&self, error: OperatorError) -> CommandError {
        match error {
            OperatorError::NotLeader => self.context.describe_write_refusal(),
            OperatorError::Timeout(..) | OperatorError::Interrupted(_) => {
                CommandError::Timeout(error.to_string())
            }
            _ => CommandError::Invalid(error.to_string()),
        }
    }
}
