//! The classes through which a read descends as it uses CPU time.
//!
//! A request says little about its cost, so every read begins in the same class. Later, `KNN` searches
//! have classes of their own: a few of every hundred are hard, and one that waited behind scans of all
//! documents would block the rest of its pipeline.

use std::time::Duration;
use vecgraft_threads::must_yield_to_writes;

const MAX_CHEAP_CPU_TIME: Duration = Duration::from_millis(2);
const MAX_MEDIUM_CPU_TIME: Duration = Duration::from_millis(32);
/// A `KNN` search that has run no longer may be an ordinary one with a hard query. It holds back the replies of its
/// connection, and can lose its position to writes, so it gets half of a core.
const MAX_ORDINARY_RUN_TIME: Duration = Duration::from_secs(2);
/// Bounds the pause that one slice makes up for.
const MAX_COMPENSATED_PAUSE: Duration = Duration::from_millis(10);

/// In the order of their priority.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum CostClass {
    Cheap,
    MediumKnn,
    LongKnn,
    MediumScan,
    LongScan,
}

impl CostClass {
    pub(super) const COUNT: usize = Self::LongScan as usize + 1;

    /// Returns the CPU time at which a read leaves this class, and the class that it enters.
    pub(super) fn get_limit(self, is_knn: bool) -> Option<(Duration, Self)> {
        match self {
            Self::Cheap if is_knn => Some((MAX_CHEAP_CPU_TIME, Self::MediumKnn)),
            Self::Cheap => Some((MAX_CHEAP_CPU_TIME, Self::MediumScan)),
            Self::MediumKnn => Some((MAX_MEDIUM_CPU_TIME, Self::LongKnn)),
            Self::MediumScan => Some((MAX_MEDIUM_CPU_TIME, Self::LongScan)),
            Self::LongKnn | Self::LongScan => None,
        }
    }

    /// Returns the longest pause for reads of higher priority, divided by the time for which a read runs
    /// after it. So none starves.
    pub(super) fn get_pause_ratio(self, run_time: Duration) -> u32 {
        match self {
            Self::Cheap | Self::MediumKnn => 1,
            Self::LongKnn if run_time < MAX_ORDINARY_RUN_TIME => 1,
            Self::LongKnn => 10,
            Self::MediumScan => 40,
            Self::LongScan => 80,
        }
    }
}

/// The least pause ratio while writes need the core.
const WRITE_PAUSE_RATIO: u32 = 8;

/// Returns how long a read may run after `pause`. Learning of the writes meanwhile takes `catch_up_time`,
/// which must not use up its share.
pub(super) fn compute_slice(
    pause: Duration,
    pause_ratio: u32,
    catch_up_time: Duration,
) -> Duration {
    let pause = pause.min(MAX_COMPENSATED_PAUSE);
    let pause_ratio = pause_ratio.max(WRITE_PAUSE_RATIO * u32::from(must_yield_to_writes()));
    pause / pause_ratio + catch_up_time.min(pause)
}
