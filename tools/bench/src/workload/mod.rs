//! The clients of a benchmark, and the recording that collects their events into a history.

pub mod audit;
pub mod costly_reader;
mod idle_answers;
pub mod loader;
pub mod monitor;
mod probes;
mod reader;
pub mod schema;
mod searcher;
mod session;
pub mod steady_state;
pub mod stress;
pub mod timed_searches;
mod writer;

pub use searcher::SearchOptions;
pub use writer::{ChurnPattern, WriteMix};

use crate::client::Cluster;
use crate::client::driver::{DriverOptions, Target, start_clients};
use crate::dataset::{Dataset, Queries, Workload};
use crate::history::{ABSENT, Document, Event, History};
use crate::task::{Task, TaskOutput};
use anyhow::{Context, Result, ensure};
use audit::Audit;
use parking_lot::Mutex;
use rand::SeedableRng;
use reader::Reader;
use searcher::{QueryOrder, Searcher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use writer::Writer;

/// Distinct queries in a recording, unless a file has fewer.
const QUERY_COUNT: u32 = 20_000;
const WRITE_PIPELINE_DEPTH: usize = 2048;
/// Each writer has one thread and one connection.
const WRITES_PER_SECOND_PER_THREAD: f64 = 25_000.0;
/// At a fixed rate, searches queue behind one another on a connection only above 6 ms of latency.
const SEARCHES_PER_SECOND_PER_CONNECTION: f64 = 160.0;
/// At a fixed rate each search costs its own wake-ups, so this uses about a third of a core.
const SEARCHES_PER_SECOND_PER_THREAD: f64 = 5000.0;
/// Connection counts are multiples of this, so that several threads can share them equally.
const CONNECTION_COUNT_STEP: usize = 16;
const MAX_SEARCH_CONNECTION_COUNT: usize = 256;

/// What the clients of one recording share.
pub struct SharedState {
    pub dataset: Arc<Dataset>,
    pub queries: Queries,
    write_mix: WriteMix,
    seed: u64,
    next_row: AtomicU32,
    /// Exclusive upper bound of the keys that were ever written.
    key_count: AtomicU32,
    delete_count: AtomicU64,
    searcher_count: AtomicU64,
    /// The key and position of a write that was just acknowledged.
    latest_write: Mutex<(u32, u64)>,
}

impl SharedState {
    fn allocate_row(&self) -> u32 {
        self.next_row.fetch_add(1, Relaxed)
    }

    fn allocate_searcher_index(&self) -> u64 {
        self.searcher_count.fetch_add(1, Relaxed)
    }
}

/// How many connections a group of clients uses, and how fast it sends in total.
#[derive(Clone, Copy)]
pub struct Pacing {
    pub connection_count: usize,
    pub pipeline_depth: usize,
    /// `None` is a closed loop.
    pub requests_per_second: Option<f64>,
}

impl Pacing {
    pub fn for_writes(writes_per_second: Option<f64>) -> Self {
        let thread_count = writes_per_second.unwrap_or(0.0) / WRITES_PER_SECOND_PER_THREAD;
        Self {
            connection_count: (thread_count.ceil() as usize).clamp(4, 32),
            pipeline_depth: WRITE_PIPELINE_DEPTH,
            requests_per_second: writes_per_second,
        }
    }

    pub fn for_searches(connection_count: usize, searches_per_second: Option<f64>) -> Self {
        Self {
            connection_count,
            pipeline_depth: 1,
            requests_per_second: searches_per_second,
        }
    }

    /// Returns the pacing of a measurement that the number of requests in flight must not limit.
    /// At a fixed rate, the pipelines hold one second of searches.
    pub fn for_unthrottled_searches(
        connection_count: Option<usize>,
        searches_per_second: Option<f64>,
    ) -> Self {
        let count_for_rate = |rate: f64| {
            ((rate / SEARCHES_PER_SECOND_PER_CONNECTION).ceil() as usize)
                .min(MAX_SEARCH_CONNECTION_COUNT)
                .next_multiple_of(CONNECTION_COUNT_STEP)
        };
        let connection_count = (connection_count.or(searches_per_second.map(count_for_rate)))
            .unwrap_or(MAX_SEARCH_CONNECTION_COUNT);
        Self {
            connection_count,
            pipeline_depth: searches_per_second
                .map_or(1, |rate| (rate / connection_count as f64).ceil() as usize),
            requests_per_second: searches_per_second,
        }
    }
}

#[derive(Clone)]
pub struct Recording {
    pub cluster: Arc<Cluster>,
    pub shared: Arc<SharedState>,
    pub initial_documents: Vec<Document>,
    pub events: Vec<Event>,
    /// Limit for each reply.
    pub timeout: Duration,
}

impl Recording {
    /// Like `begin_workload`, for the basic workload with churn.
    pub fn begin(cluster: &Arc<Cluster>, seed: u64) -> Result<Self> {
        Self::begin_workload(cluster, Workload::Basic, WriteMix::Churn, seed)
    }

    /// Reads the dataset's spec and every key from the primary. No other client may write to
    /// those keys until the recording is finished.
    pub fn begin_workload(
        cluster: &Arc<Cluster>,
        workload: Workload,
        write_mix: WriteMix,
        seed: u64,
    ) -> Result<Self> {
        let node = cluster.get_primary();
        let spec = schema::fetch_spec(&mut cluster.connect_node(node)?)?;
        let spec =
            spec.context("the cluster holds no complete dataset: run `vecgraft bench load` first")?;
        ensure!(
            spec.has_fields || (workload, write_mix) == (Workload::Basic, WriteMix::Churn),
            "this --workload or --write-mix needs a dataset loaded with --workload marketplace or --fields"
        );
        let dataset = Arc::new(Dataset::open(spec)?);
        let audit = Audit {
            cluster,
            dataset: &dataset,
            node,
            verifies_contents: false,
        };
        let (position, initial_documents) = audit.read_documents()?;
        // An answer from before this position would be checked against the wrong documents.
        let wait_for_node = |node| cluster.wait_for_position(node, position);
        (0..cluster.addresses.len()).try_for_each(wait_for_node)?;
        let rows = initial_documents.iter().map(|document| document.row);
        let next_row = rows
            .filter(|&row| row != ABSENT)
            .fold(dataset.spec.row_count, |next_row, row| {
                next_row.max(row + 1)
            });
        let mut queries = dataset.create_queries(QUERY_COUNT, next_row)?;
        if workload == Workload::Marketplace {
            queries.convert_to_marketplace(dataset.spec.seed);
        }
        let shared = SharedState {
            queries,
            write_mix,
            dataset,
            seed: seed ^ u64::from(next_row) << 8,
            next_row: next_row.into(),
            key_count: (initial_documents.len() as u32).into(),
            delete_count: 0.into(),
            searcher_count: 0.into(),
            latest_write: Mutex::default(),
        };
        Ok(Self {
            cluster: Arc::clone(cluster),
            shared: Arc::new(shared),
            initial_documents,
            events: Vec::new(),
            timeout: Duration::from_secs(30),
        })
    }

    /// Returns the row that the next write of a vector takes.
    pub fn get_next_row(&self) -> u32 {
        self.shared.next_row.load(Relaxed)
    }

    pub fn get_delete_count(&self) -> u64 {
        self.shared.delete_count.load(Relaxed)
    }

    /// Starts writers that follow the primary. Only one group of writers may run in a recording.
    pub fn start_writers(&self, pattern: ChurnPattern, pacing: Pacing) -> Task {
        let writer_count = pacing.connection_count as u32;
        self.start_writer_range(Target::Primary, pattern, pacing, 0, writer_count)
    }

    /// Starts `pacing.connection_count` of `writer_count` writers, which divide the keys.
    pub fn start_writer_range(
        &self,
        target: Target,
        pattern: ChurnPattern,
        pacing: Pacing,
        first_writer: u32,
        writer_count: u32,
    ) -> Task {
        let create_writer = |writer_index| {
            Writer::new(
                Arc::clone(&self.shared),
                &self.initial_documents,
                pattern,
                writer_index,
                writer_count,
            )
        };
        let writers = (first_writer..)
            .take(pacing.connection_count)
            .map(create_writer);
        let options = self.create_driver_options(target, pacing, pacing.connection_count);
        start_clients(&self.cluster, options, writers.collect())
    }

    /// Starts searchers that repeat the queries, or send the first `query_limit` once.
    pub fn start_searchers(
        &self,
        node: usize,
        options: SearchOptions,
        pacing: Pacing,
        query_limit: Option<u32>,
    ) -> Task {
        let max_thread_count = match pacing.requests_per_second {
            Some(rate) => (rate / SEARCHES_PER_SECOND_PER_THREAD).ceil() as usize,
            None => std::thread::available_parallelism().map_or(1, |count| count.get().div_ceil(2)),
        };
        let divides_connections = |count: &usize| pacing.connection_count.is_multiple_of(*count);
        let thread_count = (1..=max_thread_count)
            .rfind(divides_connections)
            .unwrap_or(1) as u64;
        let query_count = u64::from(query_limit.unwrap_or(self.shared.queries.get_count()));
        let create_searcher = |thread_index: u64| {
            let [first_index, end] =
                [thread_index, thread_index + 1].map(|index| query_count * index / thread_count);
            let order = match (query_limit, pacing.requests_per_second) {
                (Some(_), _) => QueryOrder::Once(first_index..end),
                (None, None) => QueryOrder::Endless(first_index..),
                (None, Some(rate)) => QueryOrder::Clock {
                    first_index,
                    searches_per_second: rate / thread_count as f64,
                },
            };
            Searcher::new(Arc::clone(&self.shared), options, order)
        };
        let driver_options =
            self.create_driver_options(Target::Node(node), pacing, thread_count as usize);
        start_clients(
            &self.cluster,
            driver_options,
            (0..thread_count).map(create_searcher).collect(),
        )
    }

    /// Starts one reader that waits for the latest write and one that does not.
    pub fn start_readers(&self, node: usize, reads_per_second: f64) -> Task {
        let create_reader = |waits_for_write| Reader {
            shared: Arc::clone(&self.shared),
            rng: SeedableRng::seed_from_u64(self.shared.seed ^ node as u64),
            waits_for_write,
        };
        let pacing = Pacing::for_searches(4, Some(reads_per_second));
        let options = self.create_driver_options(Target::Node(node), pacing, 2);
        start_clients(
            &self.cluster,
            options,
            [false, true].map(create_reader).into(),
        )
    }

    fn create_driver_options(
        &self,
        target: Target,
        pacing: Pacing,
        thread_count: usize,
    ) -> DriverOptions {
        DriverOptions {
            target,
            connection_count: pacing.connection_count / thread_count,
            pipeline_depth: pacing.pipeline_depth,
            requests_per_second: pacing
                .requests_per_second
                .map(|rate| rate / thread_count as f64),
            schedule: Default::default(),
            timeout: self.timeout,
        }
    }

    /// Stops `tasks`, moves their events into the recording, and returns their other output.
    pub fn collect_tasks(&mut self, tasks: impl IntoIterator<Item = Task>) -> TaskOutput {
        let tasks: Vec<Task> = tasks.into_iter().inspect(Task::request_stop).collect();
        let mut output = TaskOutput::default();
        for task in tasks {
            output.merge_from(task.join_threads());
        }
        std::mem::take(&mut output.events).move_into(&mut self.events);
        output
    }

    /// Records the digests of `nodes` at one position. The writers must have stopped.
    pub fn record_final_digests(&mut self, nodes: &[usize], timeout: Duration) -> Result<()> {
        let connect = |&node: &usize| self.cluster.connect_node(node);
        let mut connections = nodes.iter().map(connect).collect::<Result<Vec<_>>>()?;
        let events = crate::wait_until("equal positions on all nodes", timeout, || {
            let (mut events, mut positions) = (Vec::new(), Vec::new());
            for (connection, &node) in connections.iter_mut().zip(nodes) {
                let event = monitor::fetch_digest_event(connection, node)?;
                positions.extend(event.get_position());
                events.extend(
                    monitor::holds_shared_graph(&connection.fetch_info()?).then_some(event),
                );
            }
            ensure!(
                positions.iter().all(|position| *position == positions[0]),
                "positions are {positions:?}"
            );
            Ok(events)
        })?;
        self.events.extend(events);
        Ok(())
    }

    /// Records the content of every key on `nodes`, in parallel. The writers must have stopped.
    pub fn record_audits(&mut self, nodes: &[usize], verifies_contents: bool) -> Result<()> {
        let key_count = self.shared.key_count.load(Relaxed);
        std::thread::scope(|scope| {
            let spawn_audit = |&node: &usize| {
                let audit = Audit {
                    cluster: &self.cluster,
                    dataset: &self.shared.dataset,
                    node,
                    verifies_contents,
                };
                scope.spawn(move || audit.read_events(key_count))
            };
            for thread in Vec::from_iter(nodes.iter().map(spawn_audit)) {
                self.events
                    .extend(thread.join().expect("an audit thread panicked")?);
            }
            Ok(())
        })
    }

    pub fn into_history(self) -> History {
        History {
            spec: self.shared.dataset.spec.clone(),
            queries: self.shared.queries.clone(),
            addresses: [&self.cluster.addresses[..], &self.cluster.router_addresses].concat(),
            node_count: self.cluster.addresses.len(),
            initial_documents: self.initial_documents,
            events: self.events,
        }
    }
}
