//! Keeps the data within what release 0.4.0 can start on, until the upgrade from it is finalized.
//!
//! Its filter indexes can take several times as much. The difference counts toward the memory limit.
//! What that release does not count itself needs only to fit the process.

use vecgraft_memory::get_process_memory_limit;
use vecgraft_model::ClusterVersion;
use vecgraft_state::store::State;

/// The estimate's error, as a fraction of the limit. That release starts on this much beyond its limit.
const TOLERANCE_DIVISOR: u64 = 16;
/// No admitted write passes the limit by this fraction of it. Data beyond that come from an earlier
/// release or a higher limit, and cannot be rolled back anyway.
const EXEMPTION_DIVISOR: u64 = 4;
/// At the limit, the estimate is renewed once this fraction of the data may have changed.
const RENEWAL_DIVISOR: u64 = 64;

/// Returns what the data of that release may take in fact, so that it starts in `process_bytes`.
/// The rest follows the measurements in `journal/bugs/rollback-exceeds-memory.md`.
fn compute_max_data_bytes(process_bytes: u64) -> u64 {
    let rest_bytes = (process_bytes / 4).clamp(320 << 20, 1 << 30);
    process_bytes.saturating_sub(rest_bytes.max(process_bytes / 8))
}

/// Takes both results of `estimate_version_4_excess`.
fn compute_added_bytes(excess_bytes: (u64, u64), limit_bytes: u64, process_bytes: u64) -> u64 {
    let tolerated_bytes = limit_bytes / TOLERANCE_DIVISOR;
    let spare_bytes = compute_max_data_bytes(process_bytes).saturating_sub(limit_bytes);
    (excess_bytes.0.saturating_sub(tolerated_bytes)).max(
        excess_bytes
            .1
            .saturating_sub(tolerated_bytes.max(spare_bytes)),
    )
}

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
        let estimate = state.keyspace.estimate_version_4_excess(&state.catalog);
        let (excess_bytes, real_excess_bytes) = (estimate.0 as u64, estimate.1 as u64);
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
        self.added_bytes = compute_added_bytes(
            (excess_bytes, real_excess_bytes),
            limit_bytes,
            get_process_memory_limit(),
        );
        (self.estimated_used_bytes, self.unestimated_bytes) = (Some(used_bytes), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn add_uncounted_bytes_only_beyond_the_spare_memory_of_the_process() {
        let compute_mib = |excess: (u64, u64), limit_mib: u64, process_mib: u64| {
            compute_added_bytes(
                (excess.0 << 20, excess.1 << 20),
                limit_mib << 20,
                process_mib << 20,
            ) >> 20
        };
        assert_eq!(compute_mib((134, 250), 544, 1024), 100);
        assert_eq!(compute_mib((134, 400), 544, 1024), 240);
        assert_eq!(compute_mib((134, 400), 544, 65_536), 100);
        assert_eq!(compute_mib((0, 400), 960, 1024), 340);
    }
}
