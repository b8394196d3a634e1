//! Fetches the vectors that a verified store lacks, while it serves and applies.
//!
//! A *pass* requests each chunk that has an absent slot once. The store installs a vector only if
//! it matches the slot's fingerprint, so a source may be at any position and no log is pinned. A slot
//! for which the source was ahead is filled by the stream, and any other by a later pass.

use crate::protocol::JoinRequest;
use crate::sink::ChunkSink;
use crate::vector_installer::VectorInstaller;
use crate::{Fetch, Transfer, TransferError};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use vecgraft_model::LogIndex;
use vecgraft_store::Store;

/// A store that lags its sources by more than this gets another pass, which the stream may outdate.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// The most that polling adds to that wait.
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The node list is at most about this old, so an earlier retry would find the same donors.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The longest for which a recovered donor stays unused.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

impl Transfer {
    /// Returns once `store` has all vectors, however many donors fail. Another thread must keep
    /// applying entries to it. `report_error` receives the error of each pass, or `None`.
    pub async fn fetch_vectors(
        self: &Arc<Self>,
        store: Arc<Store>,
        report_error: impl Fn(Option<TransferError>),
    ) {
        let start_index = store.get_cursor().log_index;
        let (mut is_shared, mut retry_delay) = (true, MIN_RETRY_DELAY);
        while store.get_local_vector_percent() < 100 {
            let pass = self.run_pass(&store, is_shared, start_index, || report_error(None));
            let result = pass.await;
            // The few chunks that remain after a complete pass are not worth relaying.
            if result.is_ok() && std::mem::take(&mut is_shared) {
                continue;
            }
            if let Err(error) = result {
                report_error(Some(error));
                install_deferred_vectors(&store).await;
            }
            if store.get_local_vector_percent() < 100 {
                sleep(retry_delay).await;
                retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
            }
        }
    }

    /// No slot that is absent has been written since `start_index`, unless that write is deferred.
    async fn run_pass(
        self: &Arc<Self>,
        store: &Arc<Store>,
        is_shared: bool,
        start_index: LogIndex,
        report_start: impl Fn(),
    ) -> Result<(), TransferError> {
        let swarm = (self.join_swarm(JoinRequest::Vectors { is_shared })).await?;
        report_start();
        let installer =
            VectorInstaller::new(store.clone(), swarm.grant.manifest.clone(), start_index);
        let sink = ChunkSink::Vectors(Box::new(installer));
        let ChunkSink::Vectors(installer) =
            Fetch::new(self.clone(), swarm, sink).fill_sink().await?
        else {
            unreachable!("the fetch was created with a vector installer");
        };
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        while store.get_local_vector_percent() < 100 && Instant::now() < deadline {
            if store.get_cursor().log_index < installer.get_upper_bound() {
                sleep(CATCH_UP_POLL_INTERVAL).await;
                continue;
            }
            install_deferred_vectors(store).await;
            // The donors were then neither behind nor ahead for the slots that are still absent.
            let (absent_bytes, _) = store.count_vector_bytes();
            if installer.has_rejected_vectors() {
                self.scrub_donors().await;
                return Err(TransferError::VectorMismatch { absent_bytes });
            }
            break;
        }
        Ok(())
    }
}

/// Each chunk installs those of its own slots. This covers the chunks that did not arrive, and later writes.
async fn install_deferred_vectors(store: &Arc<Store>) {
    let tables = store.state.read().tables.clone();
    // Only a table in memory defers writes, and it reports no error.
    let install = move || {
        (tables.iter()).try_for_each(|table| table.vectors.install_deferred_vectors(0..u32::MAX))
    };
    drop(spawn_blocking(install).await);
}
