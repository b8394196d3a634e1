//! The manifests that this node has issued as an origin.
//!
//! Invariant: a swarm holds one manifest and no other data, and pins the log from its manifest's cursor unless that lists
//! vectors only. It ends when its last connection does.

use crate::protocol::{JoinGrant, JoinRequest, Refusal, SwarmId};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use vecgraft_log::{Lease, Log};
use vecgraft_model::NodeAddress;
use vecgraft_store::{ExportSnapshot, GraphHeader, Manifest, Store};

/// Every member connects to every other, so a further joiner starts another swarm.
const MAX_MEMBER_COUNT: usize = 32;
/// A joiner must redo all writes since the swarm began. That is cheaper than a second copy
/// from the origin only while the swarm is young and its members are advancing.
const MAX_JOINABLE_AGE: Duration = Duration::from_secs(600);
/// Members that have fetched nothing for this long count as not advancing.
const MAX_JOINABLE_IDLE_TIME: Duration = Duration::from_secs(2);
/// A swarm that is not advancing is still joined while the snapshot is this many times as large as
/// the log since its start. Its members may only be short of CPU time, or dropping their old data.
const MIN_SNAPSHOT_TO_REDO_RATIO: u64 = 10;

pub struct Swarm {
    pub id: SwarmId,
    /// An outline.
    pub manifest: Manifest,
    /// Freed with the last member, and absent from the start if the manifest was reissued.
    graph_headers: Mutex<Option<Vec<GraphHeader>>>,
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

    fn add_member(self: Arc<Self>, address: &str, needs_headers: bool) -> Option<Membership> {
        let mut members = self.members.lock();
        let headers = match (needs_headers, &*self.graph_headers.lock()) {
            (false, _) => Default::default(),
            (true, Some(headers)) => headers.clone(),
            (true, None) => return None,
        };
        self.record_activity();
        let grant = JoinGrant {
            swarm_id: self.id,
            manifest: self.manifest.clone(),
            graph_header_count: headers.len(),
            members: members.clone(),
        };
        members.push(address.to_owned());
        drop(members);
        Some(Membership {
            swarm: self,
            address: address.to_owned(),
            grant,
            graph_headers: headers,
        })
    }

    fn is_joinable(&self, store: &Store, log: &Log) -> bool {
        let first_index = self.manifest.get_cursor().log_index.max(1);
        let is_advancing = self.last_activity_time.lock().elapsed() < MAX_JOINABLE_IDLE_TIME;
        let is_redo_short = || {
            MIN_SNAPSHOT_TO_REDO_RATIO * log.estimate_bytes_from(first_index + 1)
                <= self.manifest.get_total_bytes()
        };
        let is_redo_possible = self.start_time.elapsed() < MAX_JOINABLE_AGE
            && log.get_bounds().first_index <= first_index;
        self.is_shared
            && (1..MAX_MEMBER_COUNT).contains(&self.members.lock().len())
            && (self.manifest.is_vectors_only()
                || (is_redo_possible && (is_advancing || is_redo_short())))
            && store.check_manifest(&self.manifest).is_ok()
    }

    pub fn is_for_store(&self, store: &Arc<Store>) -> bool {
        std::ptr::eq(self.store.as_ptr(), Arc::as_ptr(store))
    }
}

/// Counts a node as a member until it is dropped.
pub struct Membership {
    pub swarm: Arc<Swarm>,
    address: NodeAddress,
    pub grant: JoinGrant,
    pub graph_headers: Vec<GraphHeader>,
}

impl Drop for Membership {
    fn drop(&mut self) {
        let mut members = self.swarm.members.lock();
        if let Some(index) = members.iter().position(|member| *member == self.address) {
            members.remove(index);
        }
        if members.is_empty() {
            *self.swarm.graph_headers.lock() = None;
        }
    }
}

#[derive(Default)]
pub struct SwarmRegistry {
    swarms: Mutex<Vec<Weak<Swarm>>>,
    /// Held while a node joins, so that nodes which start together get one manifest.
    join_lock: Mutex<()>,
    /// The manifests of other origins, for which this node serves a connection as a donor.
    foreign_manifests: Mutex<HashMap<SwarmId, Weak<Manifest>>>,
}

impl SwarmRegistry {
    pub fn find_foreign_manifest(&self, id: SwarmId) -> Option<Arc<Manifest>> {
        self.foreign_manifests.lock().get(&id)?.upgrade()
    }

    pub fn add_foreign_manifest(&self, id: SwarmId, manifest: Manifest) -> Arc<Manifest> {
        let mut manifests = self.foreign_manifests.lock();
        manifests.retain(|_, manifest| manifest.strong_count() > 0);
        let existing_manifest = manifests.get(&id).and_then(Weak::upgrade);
        let manifest = existing_manifest.unwrap_or_else(|| Arc::new(manifest));
        manifests.insert(id, Arc::downgrade(&manifest));
        manifest
    }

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
    ) -> Result<Membership, Refusal> {
        let _guard = self.join_lock.lock();
        let swarms = self.swarms.lock().clone();
        let matching_swarms = swarms.iter().filter_map(Weak::upgrade).filter(|swarm| {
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
        let needs_headers = matches!(request, JoinRequest::Snapshot | JoinRequest::Links);
        let mut memberships =
            matching_swarms.filter_map(|swarm| swarm.add_member(address, needs_headers));
        if let Some(membership) = memberships.next() {
            return Ok(membership);
        }
        let swarm = Arc::new(start_swarm(request, store, log)?);
        let mut swarms = self.swarms.lock();
        swarms.retain(|swarm| swarm.strong_count() > 0);
        swarms.push(Arc::downgrade(&swarm));
        let membership = swarm.add_member(address, needs_headers);
        Ok(membership.expect("a new swarm has the graph headers that its request needs"))
    }
}

fn start_swarm(
    request: &JoinRequest,
    store: &Arc<Store>,
    log: &Arc<Log>,
) -> Result<Swarm, Refusal> {
    // The lease precedes the manifest, so no entry after the manifest's cursor is purged.
    let lease = log.acquire_lease(store.get_cursor().log_index.max(1));
    let mut manifest = match request {
        JoinRequest::Snapshot => store.begin_snapshot().into_first_stage(),
        JoinRequest::Vectors { .. } => store.begin_snapshot().into_vectors_only(),
        JoinRequest::Links => store.begin_snapshot().into_links_only(),
        JoinRequest::Resume(manifest) => store.reissue_manifest(manifest)?,
    };
    store.check_manifest(&manifest)?;
    let headers = manifest.take_graph_headers();
    let has_headers = matches!(request, JoinRequest::Snapshot | JoinRequest::Links);
    Ok(Swarm {
        graph_headers: Mutex::new(has_headers.then_some(headers)),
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
