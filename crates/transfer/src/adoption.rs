//! Fetches only the links of the shared graph, for a store that has exact documents and vectors.

use crate::protocol::JoinRequest;
use crate::sink::ChunkSink;
use crate::{Fetch, Transfer, TransferError};
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_store::{AdoptGraph, LinkLoader, Store};

/// How long a rebuilt store may apply nothing while it lacks entries that the fetched links reflect.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// The most that polling adds to that wait.
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds the memory of the log entries that an adoption reads at once.
const MAX_REDO_BATCH_BYTES: usize = 16 << 20;

impl Transfer {
    /// Fetches the shared graph's links and switches `store`, a rebuilt one, over to them. The store
    /// keeps serving and applying meanwhile, and is unchanged after an error.
    pub async fn adopt_shared_graph(
        self: &Arc<Self>,
        store: Arc<Store>,
    ) -> Result<(), TransferError> {
        let result = self.fetch_and_adopt_links(store).await;
        if result.as_ref().is_err_and(TransferError::is_donor_suspect) {
            self.scrub_donors().await;
        }
        result
    }

    async fn fetch_and_adopt_links(
        self: &Arc<Self>,
        store: Arc<Store>,
    ) -> Result<(), TransferError> {
        let swarm = self.join_swarm(JoinRequest::Links).await?;
        // The manifest's cursor is before or after the store's, depending on which node lags.
        let manifest_index = swarm.grant.manifest.get_cursor().log_index;
        let _lease = self
            .log
            .acquire_lease(manifest_index.min(store.get_cursor().log_index).max(1));
        let loader = LinkLoader::new(swarm.fetch_manifest(&self.transport).await?)?;
        let fetch = Fetch::new(self.clone(), swarm, ChunkSink::Links(Box::new(loader)));
        let ChunkSink::Links(loader) = fetch.fill_sink().await? else {
            unreachable!("the fetch was created with a link loader");
        };
        let (mut applied_index, mut progress_time) = (store.get_cursor().log_index, Instant::now());
        while applied_index < loader.get_redo_until() && progress_time.elapsed() < CATCH_UP_TIMEOUT
        {
            tokio::time::sleep(CATCH_UP_POLL_INTERVAL).await;
            if std::mem::replace(&mut applied_index, store.get_cursor().log_index) != applied_index
            {
                progress_time = Instant::now();
            }
        }
        let log = self.log.clone();
        let read_entries = move |first_index, last_index| {
            let entries = log.read(first_index, last_index, MAX_REDO_BATCH_BYTES);
            let entries = entries.map_err(|error| error.to_string())?.into_iter();
            Ok(entries.map(|entry| (entry.index, entry.record)).collect())
        };
        let adoption =
            tokio::task::spawn_blocking(move || store.adopt_shared_graph(*loader, read_entries));
        Ok(adoption.await.map_err(std::io::Error::other)??)
    }
}
