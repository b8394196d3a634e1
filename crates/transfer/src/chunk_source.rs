//! What a chunk connection sends from: a serving store, or the chunks that a member has loaded.

use crate::Transfer;
use crate::packing::{is_packable, pack_chunk};
use crate::protocol::{ChunkHeader, MAX_PENDING_REQUEST_COUNT, Refusal, SourceRole};
use crate::round::Round;
use crate::swarm::Swarm;
use std::collections::VecDeque;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};
use vecgraft_log::Lease;
use vecgraft_model::LogIndex;
use vecgraft_store::{ChunkId, ExportSnapshot, Manifest, Store};

/// A request without a chunk waits this long for news. The receiver then looks for requests that
/// have failed or are overdue elsewhere.
const POLL_TIMEOUT: Duration = Duration::from_millis(50);

pub enum ChunkSource {
    Store {
        store: Weak<Store>,
        manifest: Box<Manifest>,
        /// Present on the origin.
        offers: Option<Offers>,
        _lease: Option<Lease>,
        _priority_permit: Option<OwnedSemaphorePermit>,
    },
    Relay {
        round: Arc<Round>,
        announced_count: usize,
    },
}

/// The origin's swarm, and the chunks that a connection has been offered and has not yet taken.
pub struct Offers {
    swarm: Arc<Swarm>,
    open_indexes: VecDeque<u32>,
}

impl Offers {
    pub fn new(swarm: Arc<Swarm>) -> Self {
        Self {
            swarm,
            open_indexes: VecDeque::new(),
        }
    }
}

impl Drop for Offers {
    fn drop(&mut self) {
        self.swarm.return_offers(self.open_indexes.drain(..));
    }
}

impl ChunkSource {
    pub fn get_role(&self) -> SourceRole {
        match self {
            Self::Store {
                offers: Some(_), ..
            } => SourceRole::Origin,
            Self::Store { .. } => SourceRole::Donor,
            Self::Relay { .. } => SourceRole::Relay,
        }
    }

    /// Returns once a relay has loaded a chunk that it has not announced, or after the poll timeout.
    pub async fn wait_for_chunks(&self) -> Result<(), Refusal> {
        let Self::Relay {
            round,
            announced_count,
        } = self
        else {
            sleep(POLL_TIMEOUT).await;
            return Ok(());
        };
        // It receives the notifications from its creation on.
        let chunk_loaded = pin!(round.chunk_loaded.notified());
        if round.schedule.lock().get_loaded_indexes().len() == *announced_count {
            let _ = timeout(POLL_TIMEOUT, chunk_loaded).await;
        }
        match round.has_ended() {
            true => Err(Refusal::NotServing),
            false => Ok(()),
        }
    }

    /// Replaces `buffer` with the chunk as it travels.
    pub fn encode_chunk(
        &self,
        transfer: &Transfer,
        chunk_id: ChunkId,
        buffer: &mut Vec<u8>,
    ) -> Result<ChunkHeader, Refusal> {
        let upper_bound = self.read_chunk(transfer, chunk_id, buffer)?;
        if is_packable(chunk_id) {
            pack_chunk(buffer);
        } else if matches!(chunk_id, ChunkId::Documents { .. }) {
            let mut packed = Vec::with_capacity(buffer.capacity());
            vecgraft_store::pack_documents(buffer, &mut packed);
            *buffer = packed;
        }
        Ok(ChunkHeader::describe_chunk(upper_bound, buffer))
    }

    fn read_chunk(
        &self,
        transfer: &Transfer,
        chunk_id: ChunkId,
        buffer: &mut Vec<u8>,
    ) -> Result<LogIndex, Refusal> {
        let (store, manifest, offers) = match self {
            Self::Relay { round, .. } => {
                *buffer = round.relay_buffers.take_buffer();
                return round.read_chunk(chunk_id, buffer);
            }
            Self::Store {
                store,
                manifest,
                offers,
                ..
            } => (store, manifest, offers),
        };
        // The host withdraws a store that has turned out to be damaged.
        let store = (transfer.host.get_donor_store())
            .filter(|current_store| std::ptr::eq(Arc::as_ptr(current_store), store.as_ptr()))
            .ok_or(Refusal::NotServing)?;
        match offers {
            Some(offers) => offers.swarm.record_activity(),
            None if chunk_id.is_origin_specific() => {
                let reason = format!("only the origin can send {chunk_id:?}");
                return Err(Refusal::Unavailable(reason));
            }
            None => {}
        }
        let mut read_chunk = || store.read_chunk(manifest, chunk_id, buffer);
        // Documents are copied under a lock that the applier needs. A low-priority thread that is
        // preempted while it holds that lock would stall every write.
        Ok(match chunk_id {
            ChunkId::Documents { .. } => transfer.document_export_pool.install(read_chunk),
            _ => read_chunk(),
        }?)
    }

    /// Returns the indexes for the reply that carries `chunk`.
    pub fn take_chunk_indexes(&mut self, chunk: &Result<Option<ChunkHeader>, Refusal>) -> Vec<u32> {
        match self {
            Self::Relay {
                round,
                announced_count,
            } => {
                let schedule = round.schedule.lock();
                let indexes = schedule.get_loaded_indexes()[*announced_count..].to_vec();
                *announced_count += indexes.len();
                indexes
            }
            Self::Store {
                offers:
                    Some(Offers {
                        swarm,
                        open_indexes,
                    }),
                ..
            } => {
                // A receiver takes its offers in order, one with each request.
                if matches!(chunk, Ok(Some(_))) {
                    open_indexes.pop_front();
                }
                let offers = std::iter::from_fn(|| swarm.take_offer());
                let indexes =
                    Vec::from_iter(offers.take(MAX_PENDING_REQUEST_COUNT - open_indexes.len()));
                open_indexes.extend(&indexes);
                indexes
            }
            Self::Store { .. } => Vec::new(),
        }
    }
}
