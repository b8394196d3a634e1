//! Where an admitted chunk connection reads from: a donor's store, or a relay's loader.

use crate::error::Refusal;
use crate::member::Member;
use crate::planning::admission::Receiver;
use crate::planning::{SourceRole, SwarmId};
use crate::protocol::{ReadReply, SEND_TIMEOUT};
use crate::swarm::Swarm;
use crate::{Transfer, TransferError};
use std::sync::{Arc, Weak};
use std::time::Instant;
use vecgraft_log::Lease;
use vecgraft_store::{ChunkId, ChunkPart, ExportSnapshot, Manifest, PartBounds, Store};
use vecgraft_transport::PeerConnection;

enum Storage {
    Donor {
        store: Weak<Store>,
        /// Present on the origin.
        swarm: Option<Arc<Swarm>>,
        _lease: Option<Lease>,
    },
    Relay {
        member: Arc<Member>,
        announced_count: usize,
    },
}

pub struct ChunkSource<'a> {
    transfer: &'a Transfer,
    swarm_id: SwarmId,
    pub manifest: Arc<Manifest>,
    pub receiver: Arc<Receiver>,
    storage: Storage,
}

impl<'a> ChunkSource<'a> {
    pub async fn admit_receiver(
        transfer: &'a Transfer,
        connection: &mut PeerConnection,
        address: &str,
        swarm_id: SwarmId,
    ) -> Result<Self, TransferError> {
        if let Some(member) = transfer.find_member(swarm_id) {
            let peers = member.sources.lock().list_peers();
            connection.send(&ReadReply::Peers(peers)).await?;
            return Ok(Self {
                transfer,
                swarm_id,
                manifest: Arc::new(member.manifest.clone()),
                receiver: member.admit_peer(address)?,
                storage: Storage::Relay {
                    member,
                    announced_count: 0,
                },
            });
        }
        transfer.get_donor_store(false)?;
        let swarm = transfer.swarms.find_swarm(swarm_id);
        let known_manifest = (swarm.as_ref().map(|swarm| Arc::new(swarm.manifest.clone())))
            .or_else(|| transfer.swarms.find_foreign_manifest(swarm_id));
        let manifest = match known_manifest {
            Some(manifest) => manifest,
            None => {
                connection.send(&ReadReply::NeedsManifest).await?;
                let manifest = connection.receive_unless_idle(SEND_TIMEOUT).await?;
                transfer.swarms.add_foreign_manifest(swarm_id, manifest)
            }
        };
        let store = transfer.get_donor_store(manifest.is_vectors_only())?;
        let receiver = (transfer.get_admission(&manifest).lock())
            .admit_connection(address, swarm_id, Instant::now())
            .map_err(|retry_delay| Refusal::Busy { retry_delay })?;
        store.check_manifest(&manifest).map_err(Refusal::from)?;
        let storage = Storage::Donor {
            store: Arc::downgrade(&store),
            swarm,
            _lease: match manifest.is_vectors_only() {
                true => None,
                false => (transfer.log).acquire_lease(manifest.get_cursor().log_index.max(1)),
            },
        };
        Ok(Self {
            transfer,
            swarm_id,
            manifest,
            receiver,
            storage,
        })
    }

    pub fn get_role(&self) -> SourceRole {
        match self.storage {
            Storage::Donor { .. } => SourceRole::Donor,
            Storage::Relay { .. } => SourceRole::Relay,
        }
    }

    /// Returns this node's state in the swarm if it is a relay.
    pub fn get_member(&self) -> Option<&Member> {
        match &self.storage {
            Storage::Donor { .. } => None,
            Storage::Relay { member, .. } => Some(member),
        }
    }

    pub fn check_availability(&self) -> Result<(), Refusal> {
        if self.get_member().is_some_and(Member::has_left) {
            return Err(Refusal::NotServing);
        }
        if self.receiver.is_replaced() {
            let mut admission = self.transfer.get_admission(&self.manifest).lock();
            let retry_delay = admission.reserve_retry_delay(self.swarm_id, Instant::now());
            return Err(Refusal::Busy { retry_delay });
        }
        Ok(())
    }

    /// Returns what a relay has loaded since the last call, or `offer_count` offers of a donor.
    pub fn take_announcement(&mut self, offer_count: usize) -> Vec<u32> {
        let Storage::Relay {
            member,
            announced_count,
        } = &mut self.storage
        else {
            return Vec::from_iter((0..offer_count).map(|_| self.receiver.offer_chunk()));
        };
        let indexes = member.schedule.lock().get_loaded_indexes()[*announced_count..].to_vec();
        *announced_count += indexes.len();
        indexes
    }

    pub fn read_chunk(
        &self,
        chunk_id: ChunkId,
        part: ChunkPart,
        buffer: &mut Vec<u8>,
    ) -> Result<PartBounds, TransferError> {
        let (admitted_store, swarm) = match &self.storage {
            Storage::Relay { member, .. } => {
                return member.sink.read().read_part(chunk_id, part, buffer);
            }
            Storage::Donor { store, swarm, .. } => (store, swarm),
        };
        // The host withdraws a store that has turned out to be damaged.
        let store = (self.transfer).get_donor_store(self.manifest.is_vectors_only())?;
        if !std::ptr::eq(Arc::as_ptr(&store), admitted_store.as_ptr()) {
            return Err(Refusal::NotServing.into());
        }
        swarm.iter().for_each(|swarm| swarm.record_activity());
        let manifest = &*self.manifest;
        let mut read_chunk = || store.read_chunk_part(manifest, chunk_id, part, buffer);
        // Documents are copied under a lock that the applier needs. A low-priority thread that is
        // preempted while it holds that lock would stall every write.
        Ok(match chunk_id {
            ChunkId::KeyRange { .. } => self.transfer.document_export_pool.install(read_chunk),
            _ => read_chunk(),
        }?)
    }
}
