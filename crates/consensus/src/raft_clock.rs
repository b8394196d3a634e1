//! A clock that runs slower the more distant the other voters are, so that every timeout of Raft
//! and of this crate is a number of round trips.
//!
//! openraft fixes its timeouts at the start of a session, and reads the time without an argument.
//! So the clock belongs to the process. Safety does not depend on it.

#[cfg(test)]
use crate::simulation::scheduler;
use parking_lot::Mutex;
use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::time::Duration;
use tokio::time::Instant;

/// The longest round trip at a scale of 1. A leader's lease must outlast two.
pub const UNSCALED_ROUND_TRIP: Duration = Duration::from_millis(250);

static CLOCK: Mutex<Option<Clock>> = Mutex::new(None);

#[derive(Clone, Copy)]
pub struct Clock {
    scale: u32,
    call_scale: u32,
    /// When `scale` was set, in real time and on this clock.
    origin: (Instant, RaftInstant),
}

impl Clock {
    fn read_time(&self, time: Instant) -> RaftInstant {
        self.origin.1 + (time - self.origin.0) / self.scale
    }
}

/// `None` until a scale first differs from 1.
fn with_clock<T>(access: impl FnOnce(&mut Option<Clock>) -> T) -> T {
    #[cfg(test)]
    if scheduler::is_running() {
        return scheduler::with_clock(access);
    }
    access(&mut CLOCK.lock())
}

pub fn scale_timeout(timeout: Duration) -> Duration {
    timeout * with_clock(|clock| clock.map_or(1, |clock| clock.scale))
}

/// For one call, which may go to a voter that is too distant to matter to a quorum.
pub fn scale_call_timeout(timeout: Duration) -> Duration {
    timeout * with_clock(|clock| clock.map_or(1, |clock| clock.call_scale))
}

/// Adapts the scales to the longest round trips to a voter that a quorum needs, and to any voter.
pub fn set_round_trips(quorum_round_trip: Duration, max_round_trip: Duration) {
    let [scale, call_scale] = [quorum_round_trip, max_round_trip]
        .map(|time| (time.div_duration_f32(UNSCALED_ROUND_TRIP).ceil() as u32).max(1));
    with_clock(|clock| {
        if (scale, call_scale) != clock.map_or((1, 1), |clock| (clock.scale, clock.call_scale)) {
            tracing::info!(
                ?quorum_round_trip,
                ?max_round_trip,
                scale,
                "scaling the timeouts between voters"
            );
            let now = Instant::now();
            let origin = (now, clock.map_or(RaftInstant(now), |c| c.read_time(now)));
            *clock = Some(Clock {
                scale,
                call_scale,
                origin,
            });
        }
    });
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct RaftInstant(Instant);

impl RaftInstant {
    /// Returns the real time of this instant, if the scale stays as it is.
    pub fn get_real_time(self) -> Instant {
        with_clock(|clock| match *clock {
            None => self.0,
            Some(Clock { scale, origin, .. }) => {
                origin.0 + (self - origin.1) * scale - (origin.1 - self) * scale
            }
        })
    }
}

impl openraft::Instant for RaftInstant {
    fn now() -> Self {
        with_clock(|clock| {
            let now = Instant::now();
            clock.map_or(Self(now), |clock| clock.read_time(now))
        })
    }

    fn checked_add(&self, duration: Duration) -> Option<Self> {
        self.0.checked_add(duration).map(Self)
    }

    fn checked_sub(&self, duration: Duration) -> Option<Self> {
        self.0.checked_sub(duration).map(Self)
    }
}

impl Add<Duration> for RaftInstant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl AddAssign<Duration> for RaftInstant {
    fn add_assign(&mut self, duration: Duration) {
        self.0 += duration;
    }
}

impl Sub<Duration> for RaftInstant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0 - duration)
    }
}

impl SubAssign<Duration> for RaftInstant {
    fn sub_assign(&mut self, duration: Duration) {
        self.0 -= duration;
    }
}

/// Zero if `earlier` is later.
impl Sub for RaftInstant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0 - earlier.0
    }
}
