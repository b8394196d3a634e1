//! The manifests that this node has issued as an origin.
//!
//! Invariant: a swarm holds no data, and pins the log from its manifest's cursor unless that lists
//! vectors only. Its memory and connections do not grow with its members. It ends a grace period
//! after its last connection.

use crate::protocol::{JoinGrant, JoinRequest, Refusal, SwarmId};
use crate::sources::MEMBER_SAMPLE_COUNT;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use vecgraft_log::{Lease, Log};
use vecgraft_model::NodeAddress;
use vecgraft_store::{ExportSnapshot, Manifest, Store};
use vecgraft_threads::roles;

/// Members that get the manifest from the origin and keep their join connection, which pins the log
/// even while they are paused.
const MAX_JOIN_CONNECTION_COUNT: usize = 4;
/// New members are introduced to a sample of this many, which were the last to connect.
const MAX_LISTED_MEMBER_COUNT: usize = 128;
/// A joiner must redo all writes since the swarm began. That is cheaper than a second copy
/// from the origin only until a member is complete, and for at most this time.
const MAX_JOINABLE_AGE: Duration = Duration::from_secs(600);
/// Members that have fetched nothing for this long count as not advancing.
const MAX_JOINABLE_IDLE_TIME: Duration = Duration::from_secs(2);
/// A swarm outlasts its last connection by this time, in which members start following the stream.
const GRACE_PERIOD: Duration = Duration::from_secs(10);
/// The most that polling adds to that period.
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_secs(1);

struct SwarmState {
    members: VecDeque<NodeAddress>,
    last_activity_time: Instant,
    last_connection_time: Instant,
    has_complete_member: bool,
    unoffered_indexes: Range<u32>,
    /// Offered on a connection that ended before it requested them.
    returned_indexes: Vec<u32>,
}

pub struct Swarm {
    pub id: SwarmId,
    pub manifest: Manifest,
    /// Document ids are valid only for this instance of the store.
    store: Weak<Store>,
    is_shared: bool,
    start_time: Instant,
    state: Mutex<SwarmState>,
    join_permits: Arc<Semaphore>,
    _lease: Option<Lease>,
}

impl Swarm {
    pub fn record_activity(&self) {
        self.state.lock().last_activity_time = Instant::now();
    }

    pub fn record_completion(&self) {
        self.state.lock().has_complete_member = true;
    }

    /// Lists `address` as a member, and returns a random sample of the others.
    pub fn add_member(&self, address: &str) -> Vec<NodeAddress> {
        let members = &mut self.state.lock().members;
        members.retain(|member| member != address);
        let sample = members.iter().sample(&mut rand::rng(), MEMBER_SAMPLE_COUNT);
        let mut sample = Vec::from_iter(sample.into_iter().cloned());
        rand::seq::SliceRandom::shuffle(&mut sample[..], &mut rand::rng());
        members.truncate(MAX_LISTED_MEMBER_COUNT - 1);
        members.push_front(address.to_owned());
        sample
    }

    /// Returns a chunk that no connection has been offered, in transfer order.
    pub fn take_offer(&self) -> Option<u32> {
        let mut state = self.state.lock();
        (state.returned_indexes.pop()).or_else(|| state.unoffered_indexes.next())
    }

    pub fn return_offers(&self, chunk_indexes: impl Iterator<Item = u32>) {
        self.state.lock().returned_indexes.extend(chunk_indexes);
    }

    pub fn is_for_store(&self, store: &Arc<Store>) -> bool {
        std::ptr::eq(self.store.as_ptr(), Arc::as_ptr(store))
    }

    /// The join connection stays open while the caller holds the permit.
    pub fn grant_membership(&self, address: &str) -> (JoinGrant, Option<OwnedSemaphorePermit>) {
        self.record_activity();
        let permit = self.join_permits.clone().try_acquire_owned().ok();
        let grant = JoinGrant {
            swarm_id: self.id,
            manifest: permit.is_some().then(|| self.manifest.clone()),
            members: self.add_member(address),
        };
        (grant, permit)
    }

    fn is_joinable(&self, store: &Store, log: &Log) -> bool {
        let is_redo_short = self.start_time.elapsed() < MAX_JOINABLE_AGE
            && !self.state.lock().has_complete_member
            && log.get_bounds().first_index <= self.manifest.get_cursor().log_index.max(1);
        self.is_shared
            && self.state.lock().last_activity_time.elapsed() < MAX_JOINABLE_IDLE_TIME
            && (self.manifest.is_vectors_only() || is_redo_short)
            && store.check_manifest(&self.manifest).is_ok()
    }
}

/// Holds one reference to each swarm, and each of the swarm's connections another.
#[derive(Default)]
pub struct SwarmRegistry {
    swarms: Arc<Mutex<Vec<Arc<Swarm>>>>,
}

impl SwarmRegistry {
    pub fn find_swarm(&self, id: SwarmId) -> Option<Arc<Swarm>> {
        let swarms = self.swarms.lock();
        swarms.iter().find(|swarm| swarm.id == id).cloned()
    }

    /// Returns a swarm that satisfies `request`, starting one if there is none.
    pub fn select_swarm(
        &self,
        request: &JoinRequest,
        store: &Arc<Store>,
        log: &Arc<Log>,
    ) -> Result<Arc<Swarm>, Refusal> {
        let mut swarms = self.swarms.lock();
        let existing_swarm = swarms.iter().find(|swarm| {
            swarm.is_for_store(store)
                && swarm.manifest.is_vectors_only()
                    == matches!(request, JoinRequest::Vectors { .. })
                && match request {
                    JoinRequest::Snapshot | JoinRequest::Vectors { is_shared: true } => {
                        has_connections(swarm) && swarm.is_joinable(store, log)
                    }
                    JoinRequest::Links | JoinRequest::Vectors { is_shared: false } => false,
                    JoinRequest::Resume(manifest) => {
                        swarm.is_shared && swarm.manifest.get_cursor() == manifest.get_cursor()
                    }
                }
        });
        if let Some(swarm) = existing_swarm {
            return Ok(swarm.clone());
        }
        let swarm = Arc::new(start_swarm(request, store, log)?);
        if swarms.is_empty() {
            let swarms = self.swarms.clone();
            let spawned = roles::TRANSFER_EXPIRY.spawn(move || expire_swarms(&swarms));
            spawned.map_err(|error| Refusal::Unavailable(error.to_string()))?;
        }
        swarms.push(swarm.clone());
        Ok(swarm)
    }
}

fn has_connections(swarm: &Arc<Swarm>) -> bool {
    Arc::strong_count(swarm) > 1
}

/// Returns once no swarm is left.
fn expire_swarms(swarms: &Mutex<Vec<Arc<Swarm>>>) {
    loop {
        std::thread::sleep(EXPIRY_POLL_INTERVAL);
        let mut swarms = swarms.lock();
        swarms.retain(|swarm| {
            let mut state = swarm.state.lock();
            if has_connections(swarm) {
                state.last_connection_time = Instant::now();
            }
            state
                .last_connection_time
                .max(state.last_activity_time)
                .elapsed()
                < GRACE_PERIOD
        });
        if swarms.is_empty() {
            return;
        }
    }
}

/// Fails if `manifest` lists vectors that `store` lacks.
pub fn check_supply(store: &Store, manifest: &Manifest) -> Result<(), Refusal> {
    store.check_manifest(manifest)?;
    let lacks_vectors = manifest.list_tables().into_iter().any(|(table_id, _)| {
        !manifest.defers_vectors(table_id)
            && (store.get_vector_table(table_id)).is_some_and(|t| t.count_absent_slots() > 0)
    });
    match lacks_vectors {
        true => Err(Refusal::Unavailable("it lacks vectors".to_owned())),
        false => Ok(()),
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
    check_supply(store, &manifest)?;
    let now = Instant::now();
    Ok(Swarm {
        id: rand::random(),
        _lease: lease.filter(|_| !manifest.is_vectors_only()),
        store: Arc::downgrade(store),
        is_shared: !matches!(
            request,
            JoinRequest::Links | JoinRequest::Vectors { is_shared: false }
        ),
        start_time: now,
        state: Mutex::new(SwarmState {
            members: VecDeque::new(),
            last_activity_time: now,
            last_connection_time: now,
            has_complete_member: false,
            unoffered_indexes: 0..manifest.list_chunks().len() as u32,
            returned_indexes: Vec::new(),
        }),
        join_permits: Arc::new(Semaphore::new(MAX_JOIN_CONNECTION_COUNT)),
        manifest,
    })
}
