//! One standing connection to each other voter, for votes, heartbeats and handovers.
//!
//! A new connection takes up to five round trips. On a slow link that would be most of an election,
//! and most of the time for which a leader may go without an answer.

use crate::addresses::Addresses;
use crate::message::Request;
use crate::network::{Channel, Network};
use crate::raft_clock::scale_call_timeout;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_model::NodeAddress;

/// Also the timeout of a ping, after which the channel connects again.
pub const PING_INTERVAL: Duration = Duration::from_secs(1);

pub struct ControlChannels {
    network: Arc<dyn Network>,
    channels: Mutex<BTreeMap<NodeAddress, Arc<dyn Channel>>>,
}

impl ControlChannels {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self {
            network,
            channels: Mutex::default(),
        }
    }

    pub fn get_channel(&self, address: &str) -> Arc<dyn Channel> {
        let mut channels = self.channels.lock();
        let open_channel = || self.network.open_channel(address);
        channels
            .entry(address.to_owned())
            .or_insert_with(open_channel)
            .clone()
    }

    pub fn retain_channels(&self, addresses: &Addresses) {
        (self.channels.lock()).retain(|address, _| addresses.contains(address));
    }

    /// Makes the channels to `addresses` connect if they have to, and closes all others.
    pub fn ping_nodes(&self, addresses: &Addresses) {
        self.retain_channels(addresses);
        let timeout = scale_call_timeout(PING_INTERVAL);
        for address in addresses {
            drop(self.get_channel(address).call(Request::Ping, timeout));
        }
    }
}
