//! The only source of tasks, randomness and wall-clock time for this crate and for openraft.
//!
//! Invariant: a run is a function of these and of tokio's clock, so every `select!` is `biased`.

use crate::raft_clock::{RaftInstant, scale_timeout};
#[cfg(test)]
use crate::simulation::scheduler;
use futures_util::future::{AbortHandle, abortable};
use openraft::{AsyncRuntime, TokioRuntime};
use rand::RngExt;
use rand::rngs::SmallRng;
use rustix::time::{ClockId, clock_gettime};
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};
use tokio::sync::oneshot;

pub fn spawn_detached(future: impl Future<Output = ()> + Send + 'static) {
    #[cfg(test)]
    if scheduler::is_running() {
        return scheduler::spawn_in(scheduler::get_current_process(), future);
    }
    tokio::spawn(future);
}

pub fn create_rng() -> SmallRng {
    #[cfg(test)]
    if scheduler::is_running() {
        return scheduler::with_rng(rand::SeedableRng::from_rng);
    }
    rand::make_rng()
}

#[derive(Clone, Copy)]
pub struct LocalTime {
    pub boot_id: u128,
    /// Includes the time for which the machine was suspended.
    pub uptime_ms: i64,
    pub unix_ms: i64,
}

pub fn get_local_time() -> LocalTime {
    /// Without the kernel's id, each process counts as another boot.
    static BOOT_ID: LazyLock<u128> = LazyLock::new(|| {
        let text = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        u128::from_str_radix(&text.trim().replace('-', ""), 16).unwrap_or_else(|_| rand::random())
    });
    #[cfg(test)]
    if scheduler::is_running() {
        let elapsed_ms = scheduler::get_elapsed().as_millis() as i64;
        return LocalTime {
            boot_id: 0,
            uptime_ms: elapsed_ms,
            unix_ms: elapsed_ms,
        };
    }
    let uptime = clock_gettime(ClockId::Boottime);
    let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    LocalTime {
        boot_id: *BOOT_ID,
        uptime_ms: uptime.tv_sec * 1000 + uptime.tv_nsec / 1_000_000,
        unix_ms: elapsed.as_millis() as i64,
    }
}

/// Returns a random nonzero id.
pub fn generate_id() -> u64 {
    create_rng().random_range(1..u64::MAX)
}

/// A task that is cancelled when this value is dropped.
pub struct Task(AbortHandle);

impl Task {
    pub fn spawn(future: impl Future<Output = ()> + Send + 'static) -> Self {
        let (future, handle) = abortable(future);
        spawn_detached(async move { future.await.unwrap_or_default() });
        Self(handle)
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Tokio, with tasks and randomness taken from this module, and with a scaled clock.
#[derive(Debug)]
pub struct RaftRuntime(TokioRuntime);

impl AsyncRuntime for RaftRuntime {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = tokio::time::Sleep;
    type Instant = RaftInstant;
    type TimeoutError = tokio::time::error::Elapsed;
    type Timeout<R, T: Future<Output = R> + Send> = tokio::time::Timeout<T>;
    type ThreadLocalRng = SmallRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T>(future: T) -> Self::JoinHandle<T::Output>
    where
        T: Future + Send + 'static,
        T::Output: Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        spawn_detached(async move { drop(sender.send(future.await)) });
        receiver
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        TokioRuntime::sleep(scale_timeout(duration))
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        tokio::time::sleep_until(deadline.get_real_time())
    }

    fn timeout<R, F: Future<Output = R> + Send>(
        duration: Duration,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(scale_timeout(duration), future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        deadline: Self::Instant,
        future: F,
    ) -> Self::Timeout<R, F> {
        tokio::time::timeout_at(deadline.get_real_time(), future)
    }

    /// Nothing cancels openraft's tasks, so only a panic drops the sender.
    fn is_panic(_: &Self::JoinError) -> bool {
        true
    }

    fn thread_rng() -> SmallRng {
        create_rng()
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}
