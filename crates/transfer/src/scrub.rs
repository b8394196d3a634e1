//! Finds the donor whose memory is damaged, after a snapshot that arrived intact was wrong.
//!
//! The receiver's digests cannot tell which chunk was wrong, so it asks every donor to check its
//! own memory. A damaged one then refuses to send chunks. See `journal/damaged-donors.md`.

use crate::protocol::{Hello, RECEIVE_TIMEOUT, ScrubReply};
use crate::{Transfer, TransferError};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use vecgraft_model::NodeStatus;
use vecgraft_store::SnapshotError;
use vecgraft_transport::Service;

/// A donor that takes longer goes on, and withdraws during the next transfer.
const SCRUB_TIMEOUT: Duration = Duration::from_secs(60);

impl Transfer {
    /// Asks every serving node to check its memory, and waits for the results.
    pub async fn scrub_donors(self: &Arc<Self>) {
        let mut requests = JoinSet::new();
        for NodeStatus { address, .. } in self.list_serving_nodes() {
            let transfer = self.clone();
            requests.spawn(async move {
                if let Err(error) = transfer.request_scrub(&address).await {
                    tracing::warn!(donor = address, %error, "a donor failed its memory check");
                }
            });
        }
        requests.join_all().await;
    }

    async fn request_scrub(&self, address: &str) -> Result<(), TransferError> {
        let mut connection = self.transport.connect(address, Service::Transfer).await?;
        connection
            .send_unless_idle(&Hello::Scrub, RECEIVE_TIMEOUT)
            .await?;
        let reply: ScrubReply = connection.receive_unless_idle(SCRUB_TIMEOUT).await?;
        reply.map_err(TransferError::Refused)
    }

    /// Blocks the calling thread. Requests that arrive during a scrub share its result.
    pub(crate) fn scrub_store(&self) -> ScrubReply {
        let store = self.get_donor_store(false)?;
        let Some(_guard) = self.scrub_lock.try_lock() else {
            drop(self.scrub_lock.lock());
            return Ok(store.check_memory_damage().map_err(SnapshotError::from)?);
        };
        tracing::warn!("a node received a damaged snapshot; checking this node's memory");
        let result = store.scrub_memory().map_err(SnapshotError::from);
        Ok(result.inspect_err(|error| tracing::error!(%error, "the memory check failed"))?)
    }
}
