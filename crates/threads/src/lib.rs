//! Creates every thread, pool and runtime of a node, each for one of the [`roles`].
//!
//! Invariant: a role gets its priority whichever thread asks for it. A new thread inherits its
//! creator's niceness and cannot lower it, so the spawner thread creates on behalf of `Background`.
#![allow(clippy::disallowed_methods)]

mod busy_cores;
mod fatal_signals;
mod priority;
#[rustfmt::skip]
pub mod roles;

pub use busy_cores::{BusyCore, WRITE_PAUSE, must_yield_to_writes};
pub use fatal_signals::install_fatal_signal_handlers;
use priority::Priority;
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::cell::Cell;
use std::ffi::CString;
use std::io;
use std::sync::LazyLock;
use std::thread::{self, JoinHandle, Scope, ScopedJoinHandle};
use std::time::Duration;
use tokio::runtime::{self, Handle, Runtime};

/// Exceeds the tasks that one poll wakes. With tokio's default of 61, a task that hands the turn to the
/// next search would wait behind newly ready sockets each time.
const MAX_TASKS_PER_SOCKET_POLL: u32 = 4096;
/// An event loop gives its searches at most 10 ms between two polls. Refusing this many takes less, so
/// refusals leave searches half of the loop.
const MAX_EVENTS_PER_SOCKET_POLL: usize = 256;

/// Started before the first thread becomes `Background`.
static SPAWNER: LazyLock<io::Result<ThreadPool>> = LazyLock::new(|| roles::SPAWNER.create_pool());
thread_local!(static IS_BACKGROUND: Cell<bool> = const { Cell::new(false) });

/// A thread name of at most 15 bytes, a priority and a thread count.
#[derive(Clone, Copy)]
pub struct ThreadRole(&'static str, Priority, Count);

#[derive(Clone, Copy)]
enum Count {
    Fixed(usize),
    /// One thread for this many threads of the rayon pool, which has one for each core.
    PerWorkers(usize),
    /// A function of the core count.
    PerCore(fn(usize) -> usize),
    /// The caller starts one at a time.
    Dynamic,
}

impl ThreadRole {
    pub fn get_thread_count(self) -> usize {
        match self.2 {
            Count::Fixed(count) => count,
            Count::PerWorkers(divisor) => rayon::current_num_threads().div_ceil(divisor),
            Count::PerCore(get_count) => get_count(get_core_count()),
            Count::Dynamic => 1,
        }
    }

    pub fn spawn(self, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
        let (builder, run) = self.prepare_thread(run);
        self.create_threads(|| builder.spawn(run))
    }

    pub fn spawn_scoped<'scope, T: Send + 'scope>(
        self,
        scope: &'scope Scope<'scope, '_>,
        run: impl FnOnce() -> T + Send + 'scope,
    ) -> io::Result<ScopedJoinHandle<'scope, T>> {
        let (builder, run) = self.prepare_thread(run);
        self.create_threads(|| builder.spawn_scoped(scope, run))
    }

    /// Runs `task` to completion on a new thread, and returns that thread's runtime.
    pub fn spawn_task(self, task: impl Future<Output = ()> + Send + 'static) -> io::Result<Handle> {
        // The thread comes first, because dropping a runtime in an asynchronous caller panics.
        let (sender, receiver) = std::sync::mpsc::channel::<Runtime>();
        self.spawn(move || receiver.recv().map_or((), |runtime| runtime.block_on(task)))?;
        let mut builder = runtime::Builder::new_current_thread();
        builder.max_io_events_per_tick(MAX_EVENTS_PER_SOCKET_POLL);
        let runtime = self.build_runtime(builder.event_interval(MAX_TASKS_PER_SOCKET_POLL))?;
        let handle = runtime.handle().clone();
        sender
            .send(runtime)
            .expect("the thread waits for its runtime");
        Ok(handle)
    }

    /// Starts a runtime that lasts as long as the process. A `Background` thread must not call its
    /// `spawn_blocking`, which can create a thread.
    pub fn start_runtime(self) -> io::Result<Handle> {
        let mut builder = runtime::Builder::new_multi_thread();
        builder.worker_threads(self.get_thread_count());
        let runtime = self.create_threads(|| self.build_blocking_runtime(&mut builder))?;
        Ok(Box::leak(Box::new(runtime)).handle().clone())
    }

    /// Creates a runtime for the calling thread, whose blocking threads have this role.
    pub fn create_blocking_runtime(self, max_thread_count: usize) -> io::Result<Runtime> {
        let mut builder = runtime::Builder::new_current_thread();
        self.build_blocking_runtime(builder.max_blocking_threads(max_thread_count))
    }

    pub fn create_pool(self) -> io::Result<ThreadPool> {
        let thread_count = self.get_thread_count();
        let build = || self.configure_pool().num_threads(thread_count).build();
        self.create_threads(build).map_err(io::Error::other)
    }

    /// Gives the calling thread this role's name and priority. It cannot leave `Background`.
    pub fn assign_to_current_thread(self) {
        let _ = CString::new(self.0).map(|name| rustix::thread::set_name(&name));
        let result = match self.1 {
            Priority::Background if SPAWNER.is_ok() && !IS_BACKGROUND.replace(true) => {
                priority::increase_niceness(get_core_count())
            }
            _ => Ok(()),
        };
        if let Err(error) = result.and(priority::set_time_slice(self.1)) {
            tracing::debug!(%error, role = self.0, "cannot set the thread's priority");
        }
    }

    fn prepare_thread<T>(self, run: impl FnOnce() -> T) -> (thread::Builder, impl FnOnce() -> T) {
        let is_background = self.1 == Priority::Inherited && IS_BACKGROUND.get();
        (thread::Builder::new().name(self.0.into()), move || {
            IS_BACKGROUND.set(is_background);
            self.assign_to_current_thread();
            run()
        })
    }

    /// Calls `create` on a thread whose niceness the new threads may inherit.
    fn create_threads<T: Send>(self, create: impl FnOnce() -> T + Send) -> T {
        let needs_spawner = self.1 != Priority::Inherited && IS_BACKGROUND.get();
        match needs_spawner.then(|| SPAWNER.as_ref()) {
            Some(Ok(spawner)) => spawner.install(create),
            _ => create(),
        }
    }

    fn configure_pool(self) -> ThreadPoolBuilder {
        let builder = ThreadPoolBuilder::new().thread_name(move |_| self.0.into());
        builder.start_handler(move |_| self.assign_to_current_thread())
    }

    /// `spawn_blocking` panics if it has no thread and can start none, but queues its task if it has
    /// one. So one is started now, and none ends.
    fn build_blocking_runtime(self, builder: &mut runtime::Builder) -> io::Result<Runtime> {
        let runtime = self.build_runtime(builder.thread_keep_alive(Duration::MAX))?;
        runtime.spawn_blocking(|| {});
        Ok(runtime)
    }

    fn build_runtime(self, builder: &mut runtime::Builder) -> io::Result<Runtime> {
        // The blocking threads of a `Background` runtime inherit its priority.
        if self.1 != Priority::Background {
            builder.on_thread_start(move || self.assign_to_current_thread());
        }
        builder.thread_name(self.0).enable_all().build()
    }
}

/// Must precede any use of rayon, which would start the pool with its caller's name and niceness.
pub fn start_global_pool() -> io::Result<()> {
    let builder = roles::WORKER.configure_pool();
    builder.build_global().map_err(io::Error::other)
}

pub fn get_core_count() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Returns the CPU time that the calling thread has used.
pub fn read_thread_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Frees a large value on another thread, or on this one if no thread can be started.
pub fn drop_in_background(value: impl Send + 'static) {
    let _ = roles::DROP.spawn(move || drop(value));
}
