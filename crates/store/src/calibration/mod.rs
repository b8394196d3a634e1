//! Chooses the search effort that meets `TARGET_RECALL`.
//!
//! The node that plans links measures recall on probe queries (`probe`, `probe_set`, `tuning`) whenever the
//! data or the queries change (`calibrator`). Its result is a [`Calibration`], which travels in the
//! stream, so every node turns a request into the same effort (`effort`). All nodes contribute
//! samples of their real queries (`sampler`).

mod calibrator;
mod effort;
mod probe;
mod probe_set;
mod sampler;
mod tuning;

pub use calibrator::Calibrator;
pub use effort::Calibration;
pub(crate) use effort::{EffortModel, get_nominal_width};
pub use sampler::QuerySample;
pub(crate) use sampler::QuerySampler;

/// How soon a table should be measured.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Priority {
    None,
    Routine,
    /// Until then, searches are slower or less accurate than they should be.
    Urgent,
}

impl Priority {
    /// Called every few hundred microseconds of a measurement. A thread that does not yield keeps a
    /// core for a whole scheduler slice, which shows in the tail latency of searches. One that does
    /// gets almost no time on a saturated machine.
    fn yield_unless_urgent(self) {
        if self != Self::Urgent {
            std::thread::yield_now();
        }
    }
}
