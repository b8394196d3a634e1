//! The routers that a process knows of, for operators. No decision depends on them.
//!
//! A router adds its status to each poll of a node, and gets the node's routers with the list of nodes.

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// Several intervals between two lists of nodes.
const MAX_AGE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default, Serialize, Encode, Decode)]
pub struct RouterStatus {
    /// Random. Routers on different networks can have equal addresses.
    #[n(0)]
    #[serde(skip)]
    pub instance_id: u64,
    #[n(1)]
    pub address: String,
    #[n(2)]
    pub release: String,
    #[n(3)]
    pub is_ready: bool,
    #[n(4)]
    pub serving_node_count: u64,
    #[n(5)]
    pub client_count: u64,
    #[n(6)]
    pub searches_per_second: u64,
    #[n(7)]
    pub load: f32,
    /// Time since the router reported this status.
    #[n(8)]
    pub age_ms: u64,
}

#[derive(Default)]
pub struct RouterList {
    /// Set only in a router.
    own_status: Mutex<Option<RouterStatus>>,
    /// By `instance_id`, each with the time of its report.
    statuses: Mutex<HashMap<u64, (RouterStatus, Instant)>>,
}

impl RouterList {
    pub fn set_own_status(&self, status: RouterStatus) {
        *self.own_status.lock() = Some(status);
    }

    pub(super) fn get_own_status(&self) -> Option<RouterStatus> {
        self.own_status.lock().clone()
    }

    pub(super) fn record_statuses(&self, new_statuses: impl IntoIterator<Item = RouterStatus>) {
        for status in new_statuses {
            let age = Duration::from_millis(status.age_ms).min(MAX_AGE);
            let time = Instant::now() - age;
            let mut statuses = self.statuses.lock();
            match statuses.get(&status.instance_id) {
                Some((_, known_time)) if *known_time > time => continue,
                Some(_) => {}
                None => statuses.retain(|_, (_, time)| time.elapsed() < MAX_AGE),
            }
            statuses.insert(status.instance_id, (status, time));
        }
    }

    /// Returns those that have reported recently, this process included, ordered by address.
    pub fn list_routers(&self) -> Vec<RouterStatus> {
        self.record_statuses(self.get_own_status());
        let mut routers = Vec::new();
        for (status, time) in self.statuses.lock().values() {
            if time.elapsed() < MAX_AGE {
                let age_ms = time.elapsed().as_millis() as u64;
                routers.push(RouterStatus {
                    age_ms,
                    ..status.clone()
                });
            }
        }
        routers.sort_by(|left, right| left.address.cmp(&right.address));
        routers
    }
}
