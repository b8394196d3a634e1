//! Keeps the data within what release 0.4.0 can start on, until the upgrade from it is finalized.
//!
//! Its filter indexes can take several times as much. The difference counts toward the memory limit.

use vecgraft_model::ClusterVersion;
use vecgraft_state::store::State;

/// The estimate's error, as a fraction of the limit. That release starts on this much beyond its limit.
const TOLERANCE_DIVISOR: u64 = 16;
/// No admitted write passes the limit by this fraction of it. Data beyond that come from an earlier
/// release or a higher limit, and cannot be rolled back anyway.
const EXEMPTION_DIVISOR: u64 = 4;
/// At the limit, the estimate is renewed once this fraction of the data may have changed.
const RENEWAL_DIVISOR: u64 = 64;

#[derive(Default)]
pub(crate) struct RollbackLimit {
    /// What the store counts in addition.
    added_bytes: u64,
    /// The store's own size at the last estimate.
    estimated_used_bytes: Option<u64>,
    /// Bounds what the records since then have added.
    unestimated_bytes: u64,
    is_exempt: bool,
}

impl RollbackLimit {
    pub fn get_added_bytes(&self, state: &State) -> u64 {
        self.added_bytes * u64::from(self.is_active(state))
    }

    pub fn is_active(&self, state: &State) -> bool {
        state.catalog.cluster_version < ClusterVersion::V5 && !self.is_exempt
    }

    pub fn count_growth(&mut self, max_growth_bytes: u64) {
        self.unestimated_bytes += max_growth_bytes;
    }

    /// `used_bytes` is the store's own size.
    pub fn update_estimate(&mut self, state: &State, used_bytes: u64, limit_bytes: u64) {
        let is_outdated = self.estimated_used_bytes.is_none_or(|old_bytes| {
            let free_bytes = limit_bytes.saturating_sub(old_bytes + self.added_bytes);
            // A batch may fill what the estimate leaves free, so its age adds to the error.
            self.unestimated_bytes
                > (free_bytes / TOLERANCE_DIVISOR).max(limit_bytes / RENEWAL_DIVISOR)
                || (self.added_bytes > 0 && used_bytes < old_bytes - old_bytes / RENEWAL_DIVISOR)
        });
        if !self.is_active(state) || !is_outdated {
            return;
        }
        let excess_bytes = state.keyspace.estimate_version_4_excess(&state.catalog) as u64;
        self.is_exempt = self.estimated_used_bytes.is_none()
            && (used_bytes + excess_bytes).saturating_sub(limit_bytes)
                > limit_bytes / EXEMPTION_DIVISOR;
        if self.is_exempt {
            let required_bytes = used_bytes + excess_bytes;
            tracing::warn!(
                required_bytes,
                "the data exceed --max-memory in release 0.4.0, so a rollback to it needs more"
            );
        }
        self.added_bytes = excess_bytes.saturating_sub(limit_bytes / TOLERANCE_DIVISOR);
        (self.estimated_used_bytes, self.unestimated_bytes) = (Some(used_bytes), 0);
    }
}
