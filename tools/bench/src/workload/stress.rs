//! The load under which promises are checked: every kind of client on every node and router.

use super::idle_answers::record_idle_answers;
use super::monitor::start_monitors;
use super::probes::{remove_probes, start_probes};
use super::reader::Reader;
use super::searcher::{QueryOrder, Searcher};
use super::session::Session;
use super::writer::{MAX_LIFETIME_MS, Writer};
use super::{ChurnPattern, Pacing, Recording, SearchOptions, WriteMix};
use crate::client::driver::{DriverOptions, Target, start_clients};
use crate::client::schedule::ScheduleOptions;
use crate::dataset::filter::FilterKind;
use crate::task::Task;
use anyhow::Result;
use rand::SeedableRng;
use std::time::Duration;

const PRIMARY_WRITER_COUNT: usize = 4;
/// Rate of the writer that stays on each node whatever its role, as a client with a stale view
/// does. It exposes a deposed primary that still acknowledges, and refused writes that take effect.
const PINNED_WRITES_PER_SECOND: f64 = 50.0;
const READS_PER_SECOND: f64 = 200.0;
const SESSION_REQUESTS_PER_SECOND: f64 = 100.0;
const SESSION_BURST_SIZE: u32 = 8;
/// Several milliseconds of work for each of two event loops.
const SEARCH_BURST_SIZE: u32 = 96;
const BURST_CONNECTION_COUNT: usize = 24;
const BURST_OFFSET: Duration = Duration::from_millis(30);
const SEARCH_TRANSACTION_FRACTION: f64 = 0.05;
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// Lets a primary delete the last expiring keys, so that the audit can require their absence.
const AUDIT_DELAY: Duration = Duration::from_millis(MAX_LIFETIME_MS as u64 + 2100);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct StressOptions {
    #[arg(long, value_enum, default_value_t)]
    pub write_mix: WriteMix,
    /// Writes per second, including transactions and expiring keys; 50000 by default for the price mix
    #[arg(long, default_value = "15000", default_value_if("write_mix", "price", "50000"), value_parser = crate::parse_rate)]
    pub write_rate: f64,
    /// Searches per second on each node and router, and half as many again in bursts; half of them have a filter if the dataset has fields
    #[arg(long, default_value = "400", value_parser = crate::parse_rate)]
    pub search_rate: f64,
    /// Answers of each node, unfiltered and filtered, that are compared with exact search
    #[arg(long = "recall-queries", default_value = "2000", value_parser = crate::parse_positive_count)]
    pub recall_sample_count: usize,
    /// Size of five documents that some transactions change together; from 54m on they are refused
    #[arg(long, default_value = "100k", value_parser = crate::parse_count)]
    pub large_document_bytes: u32,
    /// Also runs the probe of FT.ALTER, whose backfills scan all keys
    #[arg(long)]
    pub alter_probe: bool,
}

pub struct StressLoad {
    writers: Task,
    other_tasks: Vec<Task>,
}

impl StressLoad {
    pub fn start(
        recording: &mut Recording,
        options: StressOptions,
        write_target: Target,
    ) -> Result<Self> {
        recording.timeout = REPLY_TIMEOUT;
        let node_count = recording.cluster.addresses.len();
        let endpoint_count = recording.cluster.list_routers().end;
        // Each node and router has a pinned writer and a session.
        let writer_count = (PRIMARY_WRITER_COUNT + 2 * endpoint_count) as u32;
        let start_writers = |target, first_writer: usize, connection_count, rate| {
            let pacing = Pacing {
                connection_count,
                ..Pacing::for_writes(Some(rate))
            };
            recording.start_writer_range(
                target,
                ChurnPattern::AllFeatures,
                pacing,
                first_writer as u32,
                writer_count,
            )
        };
        let search = SearchOptions {
            filter_kind: if recording.shared.dataset.spec.has_fields {
                FilterKind::Mixed
            } else {
                FilterKind::None
            },
            returns_contents: recording.shared.queries.classes.is_empty(),
            transaction_fraction: SEARCH_TRANSACTION_FRACTION,
            ..SearchOptions::default()
        };
        let mut other_tasks = start_probes(
            &recording.cluster,
            recording.shared.seed,
            options.large_document_bytes as usize,
            options.alter_probe,
            REPLY_TIMEOUT,
        )?;
        other_tasks.push(start_monitors(&recording.cluster, 0..node_count));
        for node in 0..endpoint_count {
            let session_writer = (PRIMARY_WRITER_COUNT + endpoint_count + node) as u32;
            other_tasks.extend([
                start_session(recording, node, search, session_writer, writer_count),
                start_bursts(recording, node, search, options.search_rate),
                start_writers(
                    Target::Node(node),
                    PRIMARY_WRITER_COUNT + node,
                    1,
                    PINNED_WRITES_PER_SECOND,
                ),
                recording.start_searchers(
                    node,
                    search,
                    Pacing::for_searches(4, Some(options.search_rate)),
                    None,
                ),
                recording.start_readers(node, READS_PER_SECOND),
            ]);
        }
        Ok(Self {
            writers: start_writers(write_target, 0, PRIMARY_WRITER_COUNT, options.write_rate),
            other_tasks,
        })
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.writers.get_success_count()
    }

    pub fn stop_clients(self, recording: &mut Recording) {
        recording.collect_tasks([self.writers].into_iter().chain(self.other_tasks));
    }
}

fn start_session(
    recording: &Recording,
    node: usize,
    search: SearchOptions,
    writer_index: u32,
    writer_count: u32,
) -> Task {
    let (shared, documents) = (&recording.shared, &recording.initial_documents);
    let pattern = ChurnPattern::AllFeatures;
    let search = SearchOptions {
        returns_contents: true,
        ..search
    };
    let session = Session {
        writer: Writer::new(
            shared.clone(),
            documents,
            pattern,
            writer_index,
            writer_count,
        ),
        reader: Reader {
            shared: shared.clone(),
            rng: SeedableRng::seed_from_u64(shared.seed ^ u64::from(writer_index)),
            waits_for_write: false,
        },
        searcher: Searcher::new(shared.clone(), search, QueryOrder::Endless(0..)),
    };
    let options = create_burst_options(node, 1, SESSION_BURST_SIZE, SESSION_REQUESTS_PER_SECOND);
    start_clients(&recording.cluster, options, vec![session])
}

/// Starts searches that arrive together, so that a queue forms and the node forwards some.
fn start_bursts(recording: &Recording, node: usize, search: SearchOptions, rate: f64) -> Task {
    // Nodes whose bursts coincided would find no idle node.
    std::thread::sleep(BURST_OFFSET);
    let searcher = Searcher::new(recording.shared.clone(), search, QueryOrder::Endless(0..));
    let options = create_burst_options(node, BURST_CONNECTION_COUNT, SEARCH_BURST_SIZE, rate / 2.0);
    start_clients(&recording.cluster, options, vec![searcher])
}

fn create_burst_options(
    node: usize,
    connection_count: usize,
    burst_size: u32,
    rate: f64,
) -> DriverOptions {
    DriverOptions {
        target: Target::Node(node),
        connection_count,
        pipeline_depth: burst_size as usize / connection_count,
        requests_per_second: Some(rate),
        schedule: ScheduleOptions {
            burst_size,
            ..ScheduleOptions::default()
        },
        timeout: REPLY_TIMEOUT,
    }
}

/// Once the clients have stopped, records the digest, some answers and every document of every node.
pub fn record_final_state(recording: &mut Recording, timeout: Duration) -> Result<()> {
    let nodes = Vec::from_iter(0..recording.cluster.addresses.len());
    let cluster = &recording.cluster;
    crate::wait_until("all nodes to serve", timeout, || {
        nodes
            .iter()
            .try_for_each(|&node| cluster.ensure_serving(node))?;
        cluster.find_primary()
    })?;
    remove_probes(cluster)?;
    std::thread::sleep(AUDIT_DELAY);
    // Background work can move the position for longer than `timeout`, which must not skip the audit.
    let answer_result = record_idle_answers(recording, timeout);
    let digest_result = recording.record_final_digests(&nodes, timeout);
    (recording.record_audits(&nodes, true))
        .and(digest_result)
        .and(answer_result)
}
