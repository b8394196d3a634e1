//! Keeps the local log and store current on a node that does not take part in Raft: it resumes
//! from the local log where it can, and fetches a snapshot where it must.
//!
//! Invariant: local data is discarded only once a donor has promised a replacement.

use super::diagnostics::report_problem;
use super::upstream::stream_from_upstream;
use crate::NodeError;
use crate::context::Context;
use crate::local_data::discard_local_data;
use crate::local_state::{Event, Lifecycle};
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};
use vecgraft_lifecycle::{FollowerAction, State};
use vecgraft_model::{Lineage, Position};
use vecgraft_store::LoadedStore;

const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_SYNC_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A log that has failed for this long is replaced, if a snapshot fits in its place.
const FAILED_LOG_SYNC_DELAY: Duration = Duration::from_secs(5);

/// Where a snapshot that is being fetched starts.
struct SnapshotStart {
    lineage: Lineage,
    position: Position,
}

/// Why a node no longer follows the stream that continued its snapshot.
enum SyncEnd {
    StoreDropped,
    LogRefused,
}

pub(crate) async fn run_follower(context: Arc<Context>, snapshots: Sender<LoadedStore>) {
    let local = &context.local;
    let (mut retry_delay, mut may_resume) = (RECONNECT_DELAY, true);
    loop {
        let is_loaded = |l: &Lifecycle| l.store.is_some() || l.state == State::Empty;
        let lifecycle = local.wait_for_lifecycle(is_loaded).await;
        let (has_store, generation) = (lifecycle.store.is_some(), lifecycle.generation);
        drop(lifecycle);
        if may_resume && has_store && context.log.get_bounds().last_index > 0 {
            tokio::select! {
                () = follow_history(&context, None) => {}
                // The store may be reloaded from the data directory.
                _ = local.wait_for_lifecycle(|l| l.generation != generation) => continue,
            }
        }
        let result = sync_and_follow(&context, &snapshots).await;
        // After an error, the reason for the sync may have passed while the store remains.
        may_resume = !matches!(result, Ok(SyncEnd::LogRefused));
        if let Err(error) = result {
            report_problem(
                &context,
                format!("the sync failed and will be retried: {error}"),
            );
        }
        sleep(retry_delay).await;
        retry_delay = (2 * retry_delay).min(MAX_SYNC_RETRY_DELAY);
    }
}

/// Replaces the local data with a snapshot, and follows the stream until another one is needed.
async fn sync_and_follow(
    context: &Context,
    snapshots: &Sender<LoadedStore>,
) -> Result<SyncEnd, NodeError> {
    let local = &context.local;
    if local.get_lifecycle().is_snapshot_rejected {
        context.get_transfer().scrub_donors().await;
        context.handle_event(Event::DonorsScrubbed);
    }
    context.topology.wait_for_primary().await;
    if local.get_lifecycle().needs_local_vectors() {
        let problem =
            "the synced graph was unusable twice; storing the vectors on disk to replace it";
        report_problem(context, problem.to_owned());
    }
    let fetch = context
        .get_transfer()
        .begin_fetch(context.get_store_options(), context.get_sync_options())
        .await?;
    let cursor = fetch.get_manifest().get_cursor();
    let start = SnapshotStart {
        lineage: fetch.get_manifest().get_lineage().clone(),
        position: cursor.position,
    };
    let generation = discard_local_data(context, fetch.get_manifest()).await?;
    tracing::info!(position = %cursor.position, "fetching a snapshot");

    let load_snapshot = async {
        let loaded = fetch.run().await?;
        // Without the entry at its cursor, the store can be neither restored nor promoted.
        let mut bounds = context.log.watch_bounds();
        drop((bounds.wait_for(|bounds| bounds.commit_index >= cursor.log_index)).await);
        // No await separates the hand-over from its effect, so a cancelled follower leaves no
        // snapshot in the channel.
        block_in_place(|| {
            snapshots.send(loaded).expect("the applier never exits");
            let is_installed = local.wait_for_lifecycle(|lifecycle| {
                lifecycle.state != State::Empty || lifecycle.generation != generation
            });
            context.runtime.block_on(is_installed);
        });
        local
            .wait_for_lifecycle(|lifecycle| lifecycle.generation != generation)
            .await;
        Ok(SyncEnd::StoreDropped)
    };
    tokio::select! {
        result = load_snapshot => result,
        () = follow_history(context, Some(&start)) => Ok(SyncEnd::LogRefused),
    }
}

/// Streams the primary's history into the log, across failovers. Returns when the log cannot be
/// continued and the local data may be replaced.
///
/// `snapshot` gives the local history while there is no store yet.
async fn follow_history(context: &Context, snapshot: Option<&SnapshotStart>) {
    let local = &context.local;
    let _slot = context.topology.upstream.request_slot();
    let history = snapshot.map(|start| (&start.lineage, start.position));
    let mut is_log_refused = false;
    loop {
        if context.log.get_failure().is_some() {
            let is_repaired = async {
                while context.log.get_failure().is_some() {
                    sleep(RECONNECT_DELAY).await;
                }
            };
            // Deletes that the log cannot store may have made the data small enough for the disk.
            if timeout(FAILED_LOG_SYNC_DELAY, is_repaired).await.is_err()
                && context.log.is_space_exhausted()
            {
                return;
            }
        }
        let primary = context.topology.wait_for_primary().await;
        let commit_index = context.log.get_bounds().commit_index;
        let action = (local.get_lifecycle()).get_follower_action(
            &primary,
            history,
            commit_index,
            is_log_refused,
        );
        match action {
            FollowerAction::Stream => {
                is_log_refused = stream_from_upstream(context, &primary).await
            }
            FollowerAction::WaitForApplier => {
                local.wait_for_cursor(|c| c.log_index >= commit_index).await;
            }
            FollowerAction::FetchSnapshot {
                fork_position: None,
            } => return,
            FollowerAction::FetchSnapshot {
                fork_position: Some(fork_position),
            } => {
                return tracing::warn!(%fork_position, "FAILOVER FORCE abandoned the writes after fork_position");
            }
            // The topology client reports the divergence and looks for another primary.
            FollowerAction::WaitForOtherPrimary => is_log_refused = false,
        }
        if !is_log_refused {
            sleep(RECONNECT_DELAY).await;
        }
    }
}
