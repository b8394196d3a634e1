//! The manifests that this node has issued as an origin.
//!
//! Invariant: a swarm holds one manifest, a list of addresses and no other data. Unless the manifest lists
//! vectors only, it pins the log from its cursor. It ends when its last connection does.

use crate::error::Refusal;
use crate::planning::SwarmId;
use crate::planning::admission::DONOR_RECEIVER_COUNT;
use crate::planning::member_list::MemberList;
use crate::protocol::{JoinGrant, JoinRequest};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use vecgraft_log::{Lease, Log};
use vecgraft_store::{ExportSnapshot, GraphHeader, Manifest, Store};

/// A joiner must redo all writes since the swarm began. That is cheaper than a second copy
/// from the origin only while the swarm is young and its members are advancing.
const MAX_JOINABLE_AGE: Duration = Duration::from_secs(600);
/// Members that have fetched nothing from this node for this long count as not advancing.
const MAX_JOINABLE_IDLE_TIME: Duration = Duration::from_secs(2);
/// A swarm that is not advancing is still joined while the snapshot is this many times as large as
/// the log since its start. Its members may only be short of CPU time, or dropping their old data.
const MIN_SNAPSHOT_TO_REDO_RATIO: u64 = 10;

pub struct Swarm {
    pub id: SwarmId,
    /// An outline.
    pub manifest: Manifest,
    pub graph_headers: Vec<GraphHeader>,
    pub lease: Option<Arc<Lease>>,
    store: Weak<Store>,
    request: JoinRequest,
    start_time: Instant,
    last_activity_time: Mutex<Instant>,
    members: Mutex<Members>,
}

struct Members {
    list: MemberList,
    /// The members that keep their join connections. They stand for all the others.
    tracked_count: usize,
    /// A tracked member has left. Overlapping joiners would otherwise keep one manifest in use for good.
    has_departure: bool,
}

impl Swarm {
    pub fn record_activity(&self) {
        *self.last_activity_time.lock() = Instant::now();
    }

    fn add_member(self: Arc<Self>, address: &str) -> TrackedMember {
        self.record_activity();
        let mut members = self.members.lock();
        let is_tracked = members.tracked_count < DONOR_RECEIVER_COUNT;
        members.tracked_count += usize::from(is_tracked);
        let grant = JoinGrant {
            swarm_id: self.id,
            manifest: self.manifest.clone(),
            graph_header_count: self.graph_headers.len(),
            introduction: members.list.add_member(address, is_tracked, Instant::now()),
        };
        let member_count = members.list.count_members();
        drop(members);
        TrackedMember {
            swarm: self,
            grant,
            member_count,
        }
    }

    fn is_joinable(&self, store: &Store, log: &Log) -> bool {
        let members = self.members.lock();
        let is_open = members.tracked_count > 0 && !members.list.is_full();
        let is_advancing = !members.has_departure
            && self.last_activity_time.lock().elapsed() < MAX_JOINABLE_IDLE_TIME;
        drop(members);
        let first_index = self.manifest.get_cursor().log_index.max(1);
        let is_redo_short = || {
            MIN_SNAPSHOT_TO_REDO_RATIO * log.estimate_bytes_from(first_index + 1)
                <= self.manifest.get_total_bytes()
        };
        let is_current = match self.request {
            JoinRequest::Snapshot => {
                self.start_time.elapsed() < MAX_JOINABLE_AGE
                    && log.get_bounds().first_index <= first_index
                    && (is_advancing || is_redo_short())
            }
            JoinRequest::Vectors { is_shared } => is_shared,
            JoinRequest::Links => false,
        };
        is_open && is_current && store.check_manifest(&self.manifest).is_ok()
    }

    fn is_for_store(&self, store: &Arc<Store>) -> bool {
        std::ptr::eq(self.store.as_ptr(), Arc::as_ptr(store))
    }
}

/// Counts a tracked member until it is dropped.
pub struct TrackedMember {
    pub swarm: Arc<Swarm>,
    pub grant: JoinGrant,
    pub member_count: usize,
}

impl Drop for TrackedMember {
    fn drop(&mut self) {
        if self.grant.introduction.is_tracked {
            let mut members = self.swarm.members.lock();
            members.tracked_count -= 1;
            members.has_departure = true;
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

    pub fn find_swarm(&self, id: SwarmId) -> Option<Arc<Swarm>> {
        let swarms = self.swarms.lock();
        let mut swarms = swarms.iter().filter_map(Weak::upgrade);
        swarms.find(|swarm| swarm.id == id)
    }

    /// Adds `address` to a swarm that satisfies `request`, starting one if there is none.
    pub fn join_swarm(
        &self,
        address: &str,
        request: JoinRequest,
        store: &Arc<Store>,
        log: &Arc<Log>,
    ) -> Result<TrackedMember, Refusal> {
        let _guard = self.join_lock.lock();
        let swarms = self.swarms.lock().clone();
        let joinable_swarm = swarms.iter().rev().filter_map(Weak::upgrade).find(|swarm| {
            swarm.is_for_store(store) && swarm.request == request && swarm.is_joinable(store, log)
        });
        if let Some(swarm) = joinable_swarm {
            return Ok(swarm.add_member(address));
        }
        let swarm = Arc::new(start_swarm(request, store, log)?);
        let mut swarms = self.swarms.lock();
        swarms.retain(|swarm| swarm.strong_count() > 0);
        swarms.push(Arc::downgrade(&swarm));
        Ok(swarm.add_member(address))
    }
}

fn start_swarm(request: JoinRequest, store: &Arc<Store>, log: &Arc<Log>) -> Result<Swarm, Refusal> {
    // The lease precedes the manifest, so no entry after the manifest's cursor is purged.
    let lease = log.acquire_lease(store.get_cursor().log_index.max(1));
    let mut manifest = match request {
        JoinRequest::Snapshot => store.begin_first_stage(),
        JoinRequest::Vectors { .. } => store.begin_snapshot().into_vectors_only(),
        JoinRequest::Links => store.begin_snapshot().into_links_only(),
    };
    store.check_manifest(&manifest)?;
    let mut graph_headers = manifest.take_graph_headers();
    graph_headers.retain(|_| !manifest.is_vectors_only());
    Ok(Swarm {
        id: rand::random(),
        graph_headers,
        lease: lease.filter(|_| !manifest.is_vectors_only()).map(Arc::new),
        manifest,
        store: Arc::downgrade(store),
        request,
        start_time: Instant::now(),
        last_activity_time: Mutex::new(Instant::now()),
        members: Mutex::new(Members {
            list: MemberList::new(rand::random()),
            tracked_count: 0,
            has_departure: false,
        }),
    })
}
