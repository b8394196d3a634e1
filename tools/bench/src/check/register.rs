//! The possible states of one value, whose writes and observations are replayed in position order.
//!
//! A write with an unknown outcome is *pending*: it may take effect once, at any position above the
//! highest one known when it was sent. It is applied only when an observation needs it, which leaves
//! the most freedom for later observations.

#[derive(Clone, Copy, Debug)]
pub struct PendingValue {
    pub value: u32,
    /// The value cannot be seen at this position or below.
    pub lower_bound: u64,
    /// The value cannot be seen before this time.
    pub earliest_us: u64,
    pub event_index: u32,
}

#[derive(Debug)]
pub struct Register {
    pub value: u32,
    /// The register is known to hold `value` at this position.
    pub position: u64,
    pub pending_values: Vec<PendingValue>,
}

impl Register {
    pub fn new(value: u32) -> Self {
        Self {
            value,
            position: 0,
            pending_values: Vec::new(),
        }
    }

    /// Returns the index of a pending value that explains an observation.
    fn find_pending_value(
        &self,
        position: u64,
        time_us: u64,
        matches: impl Fn(u32) -> bool,
    ) -> Option<usize> {
        self.pending_values.iter().position(|pending| {
            position > self.position.max(pending.lower_bound)
                && time_us >= pending.earliest_us
                && matches(pending.value)
        })
    }

    /// For an observation that does not identify the value.
    pub fn allows_value(&self, position: u64, time_us: u64, matches: impl Fn(u32) -> bool) -> bool {
        matches(self.value)
            || self
                .find_pending_value(position, time_us, matches)
                .is_some()
    }

    /// Returns the pending value that had to be applied, if any, or `Err` if none explains it.
    pub fn observe_value(
        &mut self,
        position: u64,
        time_us: u64,
        matches: impl Fn(u32) -> bool,
    ) -> Result<Option<PendingValue>, ()> {
        let mut applied_value = None;
        if !matches(self.value) {
            let index = self
                .find_pending_value(position, time_us, matches)
                .ok_or(())?;
            self.value = self.pending_values[index].value;
            applied_value = Some(self.pending_values.swap_remove(index));
        }
        self.position = position;
        Ok(applied_value)
    }
}
