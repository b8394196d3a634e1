//! `WITHVERSION`: writes that apply only if they exceed the version of their key.
//!
//! A version belongs to the overlay's entry, not to its hash, so no other command changes it. An
//! absent key with a version is stored as a tombstone, which expires by the cluster's clock.

use crate::BatchPlan;
use std::time::Duration;
use vecgraft_model::{CommandError, KeyVersion, Reply, WriteCommand};
use vecgraft_state::expired_times::TOMBSTONE_GENERATIONS;

/// How long an absent key keeps its version.
#[derive(Clone, Copy, Debug)]
pub struct VersionRetention(pub Duration);

impl Default for VersionRetention {
    fn default() -> Self {
        Self(Duration::from_secs(3600))
    }
}

impl<'a> BatchPlan<'a> {
    /// Replies nil if it skips `command`. If `command` fails, `version` is not stored.
    pub(crate) fn execute_versioned_write(
        &mut self,
        version: KeyVersion,
        command: &'a WriteCommand,
    ) -> Result<Reply, CommandError> {
        let [key] = command.list_keys() else {
            unreachable!("the parser accepts only a write of one key after WITHVERSION");
        };
        if version <= self.overlay.find_key_version(key) {
            return Ok(Reply::Nil);
        }
        let reply = self.execute_write(command)?;
        let entry_index = self.overlay.load_entry(key);
        self.mark_written(entry_index);
        self.pending_versions.push((entry_index, version));
        Ok(reply)
    }

    /// Ends a transaction, whose commands have all compared with the versions before it.
    pub(crate) fn store_pending_versions(&mut self) {
        while let Some((entry_index, version)) = self.pending_versions.pop() {
            let entry = &mut self.overlay.entries[entry_index];
            entry.key_version = entry.key_version.max(version);
            self.charge_entry(entry_index);
        }
    }

    /// Returns the stored expiry time of the tombstones that this batch writes.
    pub(crate) fn get_tombstone_expiry(&self) -> u64 {
        let unix_ms = self.cluster_unix_ms + self.version_retention.0.as_millis() as u64;
        self.overlay
            .catalog
            .expired_times
            .encode_deadline(TOMBSTONE_GENERATIONS, unix_ms)
    }
}
