//! One standing connection to each other member, for votes, heartbeats and handovers.
//!
//! A new connection takes up to five round trips. On a slow link that is longer than an election,
//! so a request that had to connect first would always be answered too late.

use crate::entry::SessionId;
use crate::message::Request;
use crate::network::{Channel, Network};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Also the timeout of a ping, after which the channel connects again.
pub const PING_INTERVAL: Duration = Duration::from_secs(1);

pub struct ControlChannels {
    network: Arc<dyn Network>,
    channels: Mutex<BTreeMap<SessionId, Arc<dyn Channel>>>,
}

impl ControlChannels {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self {
            network,
            channels: Mutex::default(),
        }
    }

    pub fn get_channel(&self, id: SessionId, address: &str) -> Arc<dyn Channel> {
        let mut channels = self.channels.lock();
        let open_channel = || self.network.open_channel(address);
        channels.entry(id).or_insert_with(open_channel).clone()
    }

    /// Makes the channels to `members` connect if they have to, and closes all others.
    pub fn ping_members(&self, members: BTreeMap<SessionId, &str>) {
        self.channels
            .lock()
            .retain(|id, _| members.contains_key(id));
        for (id, address) in members {
            let channel = self.get_channel(id, address);
            drop(channel.call(Request::Ping, PING_INTERVAL));
        }
    }
}
