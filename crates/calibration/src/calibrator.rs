//! Keeps a window of recent measurements for each table, within a CPU budget.

use crate::decision::TableEvidence;
use crate::graph_summary::GraphSummary;
use crate::listed_queries::ListedQueries;
use crate::probe::{ProbeResult, Prober};
use crate::query_window::{QueryWindow, limit_windows};
use crate::scan_schedule::{DEFAULT_NODES_PER_PROBE, ScanSchedule};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_graph::{Graph, SearchScratch, VectorSource};
use vecgraft_memory::get_process_memory_limit;
use vecgraft_model::{ClusterVersion, Filter, SlotIndex, TableId};
use vecgraft_search::SearchContext;
use vecgraft_state::Store;
use vecgraft_state::effort::{Calibration, EffortModel, ListChange, MIN_MEASUREMENT_COUNT};
use vecgraft_state::query_sampler::{decode_query, push_bounded};
use vecgraft_state::search_cost::is_traversal_useful;
use vecgraft_state::table::Table;

/// The least and the most measurements kept of the stored vectors of one table.
const STORED_WINDOW_LENGTHS: (usize, usize) = (128, 512);
/// The sampled queries of all tables may take the memory of the process divided by this, and so may
/// the measurements of stored vectors.
const PROCESS_MEMORY_DIVISOR: u64 = 32;
/// A step measures as many probes of each kind as the table's vectors fit into this size, within
/// `STEP_PROBE_COUNTS`. The effort is then selected again.
const STEP_VECTOR_BYTES: usize = 512 << 20;
const STEP_PROBE_COUNTS: (usize, usize) = (2, 16);
/// The pause after a step, as a multiple of its CPU time: half a core, or a tenth.
const URGENT_PAUSE_FACTOR: u32 = 1;
const ROUTINE_PAUSE_FACTOR: u32 = 9;
/// On a table whose scan takes long, a pause is cut to this or to the step's CPU time. Otherwise it
/// would take hours to notice a change.
const LONG_PAUSE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
enum Priority {
    /// Searches scan until the table has a calibration.
    First,
    /// A window is not full, or describes a table of another size.
    Urgent,
    /// The graph has changed, or new queries have arrived.
    Routine,
}

/// The state of a table at one instant.
struct Observation {
    table: Arc<Table>,
    graph: Arc<Graph>,
    model: EffortModel,
    version: GraphSummary,
}

/// A stored vector is replaced by another one, and not measured again.
struct StoredProbe {
    version: GraphSummary,
    result: ProbeResult,
}

#[derive(Default)]
struct TableState {
    /// Oldest first.
    stored_probes: VecDeque<StoredProbe>,
    max_stored_count: usize,
    /// The unfiltered queries and the filtered ones, so that neither displace the others.
    windows: [QueryWindow; 2],
    scan_schedules: [ScanSchedule; 3],
    listed_queries: ListedQueries,
    /// A change of a list, which the next step continues.
    list_change: Option<ListChange>,
    logged_list_count: usize,
    last_step_time: Option<Instant>,
}

pub struct CalibrationStep {
    /// Set if it should replace the current one.
    pub calibration: Option<Arc<Calibration>>,
    /// Only on the shared graph.
    pub list_change: Option<ListChange>,
    /// The time to wait before the next step, to stay within the CPU budget.
    pub pause: Duration,
}

/// Measures the tables of one store.
pub struct Calibrator {
    /// With more nodes or matches than this, probes share the scans for their ground truth.
    pub scanned_nodes_per_probe: u32,
    tables: BTreeMap<TableId, TableState>,
    random: SmallRng,
    scratch: SearchScratch,
    context: SearchContext,
}

impl Default for Calibrator {
    fn default() -> Self {
        Self {
            scanned_nodes_per_probe: DEFAULT_NODES_PER_PROBE,
            tables: BTreeMap::new(),
            random: SmallRng::seed_from_u64(0),
            scratch: SearchScratch::default(),
            context: SearchContext::create_internal(),
        }
    }
}

impl Calibrator {
    /// Measures the table that needs it most. Returns `None` if none does.
    pub fn run_step(&mut self, store: &Store) -> Option<CalibrationStep> {
        let observations = observe_tables(store);
        self.tables.retain(|id, _| observations.contains_key(id));
        for sample in store.query_sampler.take_calibration_samples() {
            if let Some(Observation { table, .. }) = observations.get(&sample.table_id)
                && let Some((_, filter)) = decode_query(table, &sample.query)
            {
                let state = self.tables.entry(table.id).or_default();
                state.windows[usize::from(filter != Filter::All)].add_sample(
                    sample.query.into(),
                    sample.weight,
                    &mut self.random,
                );
            }
        }
        let max_bytes = (get_process_memory_limit() / PROCESS_MEMORY_DIVISOR) as usize;
        let windows = self.tables.values_mut().flat_map(|own| &mut own.windows);
        limit_windows(windows, max_bytes, &mut self.random);
        let max_stored_count = (max_bytes / observations.len().max(1) / size_of::<StoredProbe>())
            .clamp(STORED_WINDOW_LENGTHS.0, STORED_WINDOW_LENGTHS.1);
        let (priority, _, observation) = (observations.into_values())
            .filter_map(|observation| {
                let state = self.tables.entry(observation.table.id).or_default();
                state.limit_stored_probes(max_stored_count);
                let priority = state.compute_priority(&observation)?;
                // Tables take turns, except that a first calibration is completed before the next.
                let time = state.last_step_time.filter(|_| priority != Priority::First);
                Some((priority, time, observation))
            })
            .min_by_key(|(priority, time, _)| (*priority != Priority::First, *time))?;
        let start_cpu_time = get_thread_cpu_time();
        let result = self.measure_table(store, &observation, priority);
        let list_change = self
            .tables
            .get(&observation.table.id)
            .and_then(|state| state.list_change.clone());
        let pause_factor = match priority {
            Priority::Routine if list_change.is_none() => ROUTINE_PAUSE_FACTOR,
            _ => URGENT_PAUSE_FACTOR,
        };
        let cpu_time = get_thread_cpu_time().saturating_sub(start_cpu_time);
        let pause = (cpu_time * pause_factor).min(cpu_time.max(LONG_PAUSE));
        Some(CalibrationStep {
            calibration: result,
            list_change,
            pause,
        })
    }

    fn measure_table(
        &mut self,
        store: &Store,
        observation: &Observation,
        priority: Priority,
    ) -> Option<Arc<Calibration>> {
        let Observation {
            table,
            graph,
            model,
            version,
        } = observation;
        let (state, version) = (self.tables.get_mut(&table.id)?, *version);
        let mut scan_schedules = std::mem::take(&mut state.scan_schedules);
        let mut prober = Prober {
            store,
            table,
            graph,
            model,
            context: &mut self.context,
            scratch: &mut self.scratch,
            scan_schedules: &mut scan_schedules,
            scanned_nodes_per_probe: self.scanned_nodes_per_probe,
            // A thread that does not yield keeps a core for a whole scheduler slice, which shows in
            // the tail latency of searches. One that does gets almost no time on a saturated machine.
            pause: match priority {
                Priority::Routine => std::thread::yield_now,
                _ => || {},
            },
        };
        let table_bytes = version.counts.live_count as usize * table.vectors.get_vector_bytes();
        let ((min_count, max_count), mut buffer) = (STEP_PROBE_COUNTS, Vec::new());
        for _ in 0..(STEP_VECTOR_BYTES / table_bytes).clamp(min_count, max_count) {
            let mut has_query = false;
            for window in &mut state.windows {
                has_query |= window.measure_due_query(version, |query| {
                    let (vector, filter) = decode_query(table, query)?;
                    prober.measure_query(vector, filter, None)
                });
            }
            let query_counts = state
                .windows
                .iter()
                .map(QueryWindow::count_distinct_queries);
            // The first queries say more than further stored vectors.
            let defers_stored_probe = has_query
                && priority != Priority::First
                && query_counts.sum::<usize>() < MIN_MEASUREMENT_COUNT;
            let needs_stored_probe = !defers_stored_probe && state.needs_stored_probe(version);
            if !has_query && !needs_stored_probe {
                break;
            }
            if needs_stored_probe
                && let Some(node) = draw_node(table, &mut self.random)
                && let vector = table.read_vector(node, &mut buffer).to_vec()
                && let Some(result) = prober.measure_query(&vector, Filter::All, Some(node))
            {
                let probe = StoredProbe { version, result };
                push_bounded(&mut state.stored_probes, probe, state.max_stored_count);
            }
        }
        let has_lists = store.holds_shared_graph()
            && store.state.read().catalog.cluster_version >= ClusterVersion::V5;
        // The lists are those from before this step's scans.
        state.list_change = (model.shared.as_ref().filter(|_| has_lists)).and_then(|calibration| {
            state
                .listed_queries
                .plan_change(&state.windows[0], calibration, &mut prober)
        });
        let list_count = model
            .shared
            .iter()
            .flat_map(|calibration| calibration.iterate_lists())
            .filter(|(_, list)| list.is_complete)
            .count();
        if std::mem::replace(&mut state.logged_list_count, list_count) != list_count {
            tracing::info!(
                table_id = table.id.0,
                list_count,
                "frequent queries with node lists"
            );
        }
        (state.scan_schedules, state.last_step_time) = (scan_schedules, Some(Instant::now()));
        (state.windows.iter_mut()).for_each(|window| window.drop_outdated_results(version));
        let evidence = TableEvidence {
            table_id: table.id,
            target_recall: table.options.target_recall,
            stored: (state.stored_probes.iter().map(|probe| &probe.result)).collect(),
            windows: &state.windows,
            precedes_mass_delete: state.precedes_mass_delete(version),
        };
        let (current, shared) = match store.holds_shared_graph() {
            true => (model.shared.as_deref(), None),
            false => (model.local.as_deref(), model.shared.as_deref()),
        };
        let calibration = evidence.select_calibration(current, shared)?;
        let efforts = summarize_efforts(&calibration);
        if current.map(summarize_efforts).as_ref() != Some(&efforts) {
            tracing::info!(table_id = table.id.0, unfiltered = ?efforts[0], filtered = ?efforts[1], "new search effort");
        }
        Some(Arc::new(calibration))
    }
}

/// Returns the levels of each kind, those of its far queries, and those of its hard topics.
fn summarize_efforts(calibration: &Calibration) -> [[impl Debug + PartialEq + use<>; 2]; 2] {
    calibration.efforts.each_ref().map(|efforts| {
        (efforts.each_ref()).map(|effort| {
            (
                effort.levels.to_array(),
                effort.far_queries.map(|far| far.levels.to_array()),
                Vec::from_iter(
                    effort
                        .hard_topics
                        .iter()
                        .map(|topic| topic.levels.to_array()),
                ),
            )
        })
    })
}

impl TableState {
    fn limit_stored_probes(&mut self, max_count: usize) {
        let excess_count = self.stored_probes.len().saturating_sub(max_count);
        self.stored_probes.drain(..excess_count);
        self.stored_probes.shrink_to(max_count);
        self.max_stored_count = max_count;
    }

    fn needs_stored_probe(&self, version: GraphSummary) -> bool {
        self.stored_probes.len() < self.max_stored_count || self.stored_probes[0].version != version
    }

    /// Lists the graph versions of the oldest measurement of each kind.
    fn list_oldest_versions(&self) -> impl Iterator<Item = GraphSummary> {
        let stored_version = self.stored_probes.front().map(|probe| probe.version);
        (stored_version.into_iter()).chain(
            self.windows
                .iter()
                .filter_map(QueryWindow::get_oldest_version),
        )
    }

    /// Returns whether some measurements are from before the end of a mass delete and its repair.
    fn precedes_mass_delete(&self, version: GraphSummary) -> bool {
        version.is_under_repair()
            || (self.list_oldest_versions())
                .any(|old| old.is_under_repair() || old.has_more_nodes(version))
    }

    /// Returns `None` if there is nothing to measure.
    fn compute_priority(&self, observation: &Observation) -> Option<Priority> {
        let (version, has_new_queries) = (
            observation.version,
            self.windows.iter().any(QueryWindow::has_backlog),
        );
        let is_window_open = self.stored_probes.len() < self.max_stored_count
            || self
                .windows
                .iter()
                .any(|window| window.has_backlog() && !window.is_full());
        let has_graph_changed = self.list_oldest_versions().any(|old| old != version);
        let has_grown = (self.list_oldest_versions()).any(|old| version.has_more_nodes(old));
        if observation.model.shared.is_none() && observation.model.local.is_none() {
            Some(Priority::First)
        } else if is_window_open
            || has_grown
            || has_graph_changed && self.precedes_mass_delete(version)
        {
            Some(Priority::Urgent)
        } else {
            (has_new_queries || has_graph_changed || self.list_change.is_some())
                .then_some(Priority::Routine)
        }
    }
}

/// Returns a uniformly drawn live node, or `None` if almost all slots are free.
fn draw_node(table: &Table, random: &mut SmallRng) -> Option<SlotIndex> {
    let slot_count = table.get_slot_count();
    let mut nodes = (0..slot_count).map(|_| SlotIndex(random.random_range(0..slot_count)));
    nodes.find(|&node| table.get_label(node).is_some())
}

fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Lists the tables that are large enough for a traversal.
fn observe_tables(store: &Store) -> BTreeMap<TableId, Observation> {
    let state = store.state.read();
    let observe_table = |table: &Arc<Table>| {
        let graph = table.graph.load_full()?;
        let counts = graph.get_counts();
        let observation =
            is_traversal_useful(table, counts.live_count, 0.0).then(|| Observation {
                table: table.clone(),
                model: state.get_effort_model(table),
                version: GraphSummary {
                    digest: graph.get_digest(),
                    counts,
                },
                graph,
            })?;
        Some((table.id, observation))
    };
    state.tables.iter().filter_map(observe_table).collect()
}
