//! A group of threads that generate load or observe nodes until they are stopped.

use crate::client::load::GeneratorLoad;
use crate::client::resp::get_error_prefix;
use crate::history::EventBuffer;
use crate::summary::{Latencies, wait_with_progress};
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const MAX_WARM_UP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct TaskControl {
    is_stopping: AtomicBool,
    is_warming_up: AtomicBool,
    success_count: AtomicU64,
    /// The bits of an `f64`, or 0 for a factor of 1.
    rate_factor: AtomicU64,
}

impl TaskControl {
    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }

    pub fn get_rate_factor(&self) -> f64 {
        match self.rate_factor.load(Relaxed) {
            0 => 1.0,
            bits => f64::from_bits(bits),
        }
    }

    /// Returns false if the request's latency is to be left out.
    pub fn count_success(&self) -> bool {
        self.success_count.fetch_add(1, Relaxed);
        !self.is_warming_up.load(Relaxed)
    }
}

#[derive(Clone, Serialize)]
pub struct ErrorCount {
    pub count: u64,
    pub first_message: String,
}

#[derive(Default)]
pub struct TaskOutput {
    pub events: EventBuffer,
    /// Of the requests that succeeded.
    pub latencies: Latencies,
    /// By the first word of the message.
    pub errors: BTreeMap<String, ErrorCount>,
    pub generator: GeneratorLoad,
    /// Connections that ended before their client did.
    pub lost_connection_count: u64,
}

impl TaskOutput {
    pub fn count_errors(&mut self, message: &str, count: u64) {
        let prefix = get_error_prefix(message);
        if let Some(entry) = self.errors.get_mut(prefix) {
            entry.count += count;
            return;
        }
        let first_message = message.to_owned();
        (self.errors).insert(
            prefix.to_owned(),
            ErrorCount {
                count,
                first_message,
            },
        );
    }

    pub fn merge_from(&mut self, other: Self) {
        self.events.append_buffer(other.events);
        self.latencies.merge_from(&other.latencies);
        self.generator.merge_from(&other.generator);
        self.lost_connection_count += other.lost_connection_count;
        for error in other.errors.values() {
            self.count_errors(&error.first_message, error.count);
        }
    }
}

/// Dropping a task stops its threads and discards their output.
pub struct Task {
    control: Arc<TaskControl>,
    threads: Vec<JoinHandle<TaskOutput>>,
}

impl Task {
    pub fn spawn<F>(functions: impl IntoIterator<Item = F>) -> Self
    where
        F: FnOnce(&TaskControl) -> TaskOutput + Send + 'static,
    {
        let control = Arc::<TaskControl>::default();
        let spawn_thread = |function: F| {
            let control = Arc::clone(&control);
            std::thread::spawn(move || function(&control))
        };
        let threads = functions.into_iter().map(spawn_thread).collect();
        Self { control, threads }
    }

    pub fn get_success_count(&self) -> u64 {
        self.control.success_count.load(Relaxed)
    }

    /// Makes clients with a fixed rate send at `factor` times that rate. It must be positive.
    pub fn set_rate_factor(&self, factor: f64) {
        self.control.rate_factor.store(factor.to_bits(), Relaxed);
    }

    /// While `is_warming_up`, latencies are left out.
    pub fn set_warming_up(&self, is_warming_up: bool) {
        self.control.is_warming_up.store(is_warming_up, Relaxed);
    }

    pub fn is_finished(&self) -> bool {
        self.threads.iter().all(JoinHandle::is_finished)
    }

    /// Stops new requests, without waiting for those in flight.
    pub fn request_stop(&self) {
        self.control.is_stopping.store(true, Relaxed);
    }

    /// Stops new requests and waits for those in flight.
    pub fn stop_and_join(self) -> TaskOutput {
        self.request_stop();
        self.join_threads()
    }

    /// Waits until the threads finish by themselves.
    pub fn join_threads(mut self) -> TaskOutput {
        let mut output = TaskOutput::default();
        for thread in self.threads.drain(..) {
            output.merge_from(thread.join().expect("a load thread panicked"));
        }
        output
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.request_stop();
    }
}

/// Lets `task` run for a short warm-up and then for `duration`, and returns its successes per
/// second during `duration`. Latencies from the warm-up are left out.
pub fn measure_rate(label: &str, task: &Task, duration: Duration) -> f64 {
    task.set_warming_up(true);
    std::thread::sleep(MAX_WARM_UP.min(duration / 4));
    task.set_warming_up(false);
    let (start, start_count) = (Instant::now(), task.get_success_count());
    let get_rate =
        || (task.get_success_count() - start_count) as f64 / start.elapsed().as_secs_f64();
    wait_with_progress(label, duration, || format!("{:.0}/s", get_rate()));
    get_rate()
}
