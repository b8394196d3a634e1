//! Keeps a routed write of unknown outcome from taking effect after its connection's later requests.
//!
//! After such a write the router increments the connection's epoch, and sends a barrier: an empty
//! transaction, after which the primary refuses the connection's lower epochs.
//!
//! Invariant: a write is submitted only in the leadership and the generation that its sender saw. So
//! it is also refused if the barrier went to another primary, or has been forgotten.

use hashbrown::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Connections with a barrier that one generation holds, in about 4 MB.
const MAX_CONNECTION_COUNT: usize = 1 << 16;

/// Names the sender of a batch for the primary.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteOrigin {
    /// Random, so that it is unique among all routers.
    connection_id: u128,
    pub epoch: u64,
    /// Both are from the primary's last report before the batch was sent.
    pub(crate) leadership_nonce: u64,
    pub(crate) fence_generation: u64,
}

impl WriteOrigin {
    pub fn create_random() -> Self {
        Self {
            connection_id: rand::random(),
            epoch: 0,
            leadership_nonce: 0,
            fence_generation: 0,
        }
    }
}

#[derive(Default)]
pub struct WriteFence(Mutex<FenceState>);

#[derive(Default)]
struct FenceState {
    /// Incremented when `min_epochs` is cleared.
    generation: u64,
    min_epochs: HashMap<u128, u64>,
}

impl WriteFence {
    pub fn get_generation(&self) -> u64 {
        self.0.lock().generation
    }

    /// Refuses all later writes of `origin`'s connection that have a lower epoch.
    pub fn raise_min_epoch(&self, origin: WriteOrigin) {
        let mut state = self.0.lock();
        if state.min_epochs.len() >= MAX_CONNECTION_COUNT {
            state.min_epochs.clear();
            state.generation += 1;
        }
        let min_epoch = state.min_epochs.entry(origin.connection_id).or_default();
        *min_epoch = origin.epoch.max(*min_epoch);
    }

    /// Calls `submit` if `origin` is current, atomically with that check. `leadership_nonce` is
    /// `None` on a node that accepts no writes.
    pub fn submit_if_current<Write>(
        &self,
        origin: WriteOrigin,
        leadership_nonce: Option<u64>,
        submit: impl FnOnce() -> Write,
    ) -> Option<Write> {
        let state = self.0.lock();
        let min_epoch = state.min_epochs.get(&origin.connection_id);
        let is_current = leadership_nonce == Some(origin.leadership_nonce)
            && state.generation == origin.fence_generation
            && min_epoch.is_none_or(|&min_epoch| origin.epoch >= min_epoch);
        is_current.then(submit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_a_lower_epoch_even_after_its_barrier_is_forgotten() {
        let fence = WriteFence::default();
        let is_submitted = |origin| fence.submit_if_current(origin, Some(0), || ()).is_some();
        let old = WriteOrigin::create_random();
        let mut new = WriteOrigin { epoch: 1, ..old };
        assert!(is_submitted(old));
        fence.raise_min_epoch(new);
        fence.raise_min_epoch(old);
        assert!(!is_submitted(old) && is_submitted(new));
        for _ in 0..MAX_CONNECTION_COUNT {
            fence.raise_min_epoch(WriteOrigin::create_random());
        }
        assert_eq!(fence.0.lock().min_epochs.len(), 1);
        new.fence_generation = fence.get_generation();
        assert!(!is_submitted(old) && is_submitted(new));
    }
}
