//! The manifests that this node has issued as an origin.
//!
//! Invariant: a swarm holds no data, and pins the log from its manifest's cursor unless that lists
//! vectors only. It ends when its last connection does.

use crate::protocol::{JoinGrant, JoinRequest, Refusal, SwarmId};
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use vecgraft_log::{Lease, Log};
use vecgraft_model::NodeAddress;
use vecgraft_store::{ExportSnapshot, Manifest, Store};

/// Every member connects to every other, so a further joiner starts another swarm.
const MAX_MEMBER_COUNT: usize = 32;
/// A joiner must redo all writes since the swarm began. That is cheaper than a second copy
/// from the origin only while the swarm is young and its members are advancing.
const MAX_JOINABLE_AGE: Duration = Duration::from_secs(600);
/// Members that have fetched nothing for this long count as not advancing.
const MAX_JOINABLE_IDLE_TIME: Duration = Duration::from_secs(2);

pub struct Swarm {
    pub id: SwarmId,
    manifest: Manifest,
    /// Document ids are valid only for this instance of the store.
    store: Weak<Store>,
    is_shared: bool,
    start_time: Instant,
    last_activity_time: Mutex<Instant>,
    members: Mutex<Vec<NodeAddress>>,
    _lease: Option<Lease>,
}

impl Swarm {
    pub fn record_activity(&self) {
        *self.last_activity_time.lock() = Instant::now();
    }

    pub fn remove_member(&self, address: &str) {
        let mut members = self.members.lock();
        if let Some(index) = members.iter().position(|member| member == address) {
            members.remove(index);
        }
    }

    fn add_member(&self, address: &str) -> JoinGrant {
        self.record_activity();
        let mut members = self.members.lock();
        let grant = JoinGrant {
            swarm_id: self.id,
            manifest: self.manifest.clone(),
            members: members.clone(),
        };
        members.push(address.to_owned());
        grant
    }

    fn is_joinable(&self, store: &Store, log: &Log) -> bool {
        let is_redo_possible = self.start_time.elapsed() < MAX_JOINABLE_AGE
            && log.get_bounds().first_index <= self.manifest.get_cursor().log_index.max(1);
        self.is_shared
            && (1..MAX_MEMBER_COUNT).contains(&self.members.lock().len())
            && self.last_activity_time.lock().elapsed() < MAX_JOINABLE_IDLE_TIME
            && (self.manifest.is_vectors_only() || is_redo_possible)
            && store.check_manifest(&self.manifest).is_ok()
    }

    fn is_for_store(&self, store: &Arc<Store>) -> bool {
        std::ptr::eq(self.store.as_ptr(), Arc::as_ptr(store))
    }
}

#[derive(Default)]
pub struct SwarmRegistry {
    swarms: Mutex<Vec<Weak<Swarm>>>,
}

impl SwarmRegistry {
    pub fn find_swarm(&self, id: SwarmId, store: &Arc<Store>) -> Option<Arc<Swarm>> {
        let swarms = self.swarms.lock();
        let mut swarms = swarms.iter().filter_map(Weak::upgrade);
        swarms.find(|swarm| swarm.id == id && swarm.is_for_store(store))
    }

    /// Adds `address` to a swarm that satisfies `request`, starting one if there is none.
    pub fn join_swarm(
        &self,
        address: &str,
        request: &JoinRequest,
        store: &Arc<Store>,
        log: &Arc<Log>,
    ) -> Result<(Arc<Swarm>, JoinGrant), Refusal> {
        let mut swarms = self.swarms.lock();
        swarms.retain(|swarm| swarm.strong_count() > 0);
        let existing_swarm = swarms.iter().filter_map(Weak::upgrade).find(|swarm| {
            swarm.is_for_store(store)
                && swarm.manifest.is_vectors_only()
                    == matches!(request, JoinRequest::Vectors { .. })
                && match request {
                    JoinRequest::Snapshot | JoinRequest::Vectors { is_shared: true } => {
                        swarm.is_joinable(store, log)
                    }
                    JoinRequest::Links | JoinRequest::Vectors { is_shared: false } => false,
                    JoinRequest::Resume(manifest) => {
                        swarm.is_shared && swarm.manifest.get_cursor() == manifest.get_cursor()
                    }
                }
        });
        let swarm = match existing_swarm {
            Some(swarm) => swarm,
            None => {
                let swarm = Arc::new(start_swarm(request, store, log)?);
                swarms.push(Arc::downgrade(&swarm));
                swarm
            }
        };
        let grant = swarm.add_member(address);
        Ok((swarm, grant))
    }
}

fn start_swarm(
    request: &JoinRequest,
    store: &Arc<Store>,
    log: &Arc<Log>,
) -> Result<Swarm, Refusal> {
    // The lease precedes the manifest, so no entry after the manifest's cursor is purged.
    let lease = log.acquire_lease(store.get_cursor().log_index.max(1));
    let manifest = match request {
        JoinRequest::Snapshot => store.begin_snapshot().into_first_stage(),
        JoinRequest::Vectors { .. } => store.begin_snapshot().into_vectors_only(),
        JoinRequest::Links => store.begin_snapshot().into_links_only(),
        JoinRequest::Resume(manifest) => store.reissue_manifest(manifest)?,
    };
    store.check_manifest(&manifest)?;
    Ok(Swarm {
        id: rand::random(),
        _lease: lease.filter(|_| !manifest.is_vectors_only()),
        manifest,
        store: Arc::downgrade(store),
        is_shared: !matches!(
            request,
            JoinRequest::Links | JoinRequest::Vectors { is_shared: false }
        ),
        start_time: Instant::now(),
        last_activity_time: Mutex::new(Instant::now()),
        members: Mutex::default(),
    })
}
