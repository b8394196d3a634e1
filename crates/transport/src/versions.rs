//! The cluster versions that a process accepts from peers, and the peers that lack its latest one.

use crate::TransportError;
use parking_lot::Mutex;
use std::fmt;
use std::sync::{Arc, Weak};
use vecgraft_model::ClusterVersion;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct VersionRange {
    pub min: ClusterVersion,
    pub max: ClusterVersion,
}

impl VersionRange {
    /// Returns the latest version in both ranges.
    pub(crate) fn negotiate_version(self, peer: Self) -> Result<ClusterVersion, TransportError> {
        let version = self.max.min(peer.max);
        match version >= self.min.max(peer.min) {
            true => Ok(version),
            false => Err(TransportError::IncompatibleVersion { own: self, peer }),
        }
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "cluster version {}", self.max),
            false => write!(formatter, "cluster versions {} to {}", self.min, self.max),
        }
    }
}

/// A node or a router that is connected to this process, and has an earlier release.
#[derive(Debug)]
pub struct OutdatedPeer {
    /// The advertised address of a node, or a description of a router.
    pub name: String,
    pub max_version: ClusterVersion,
    /// If false, this process may keep the connection unread after the peer has exited.
    pub is_dialer: bool,
}

pub(crate) struct PeerVersions {
    range: Mutex<VersionRange>,
    /// Each connection holds its entry.
    outdated_peers: Mutex<Vec<Weak<OutdatedPeer>>>,
}

impl PeerVersions {
    pub fn new(max: ClusterVersion) -> Self {
        let min = ClusterVersion::OLDEST;
        Self {
            range: Mutex::new(VersionRange { min, max }),
            outdated_peers: Mutex::default(),
        }
    }

    pub fn get_range(&self) -> VersionRange {
        *self.range.lock()
    }

    pub fn raise_min_version(&self, version: ClusterVersion) {
        let mut range = self.range.lock();
        assert!(version <= range.max, "{version} is not among {range}");
        range.min = range.min.max(version);
    }

    pub fn register_peer(&self, peer: OutdatedPeer) -> Arc<OutdatedPeer> {
        let peer = Arc::new(peer);
        let mut peers = self.outdated_peers.lock();
        peers.retain(|peer| peer.strong_count() > 0);
        peers.push(Arc::downgrade(&peer));
        peer
    }

    pub fn list_outdated_peers(&self) -> Vec<Arc<OutdatedPeer>> {
        let peers = self.outdated_peers.lock();
        peers.iter().filter_map(Weak::upgrade).collect()
    }
}
