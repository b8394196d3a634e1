//! Decides when each table is measured, within a CPU budget, and which results are worth a record.

use super::Priority;
use super::effort::{Calibration, EffortModel, compute_size_ratio, is_traversal_useful};
use super::probe_set::{MAX_QUERY_PROBE_COUNT, ProbeSet};
use super::tuning::MIN_QUERY_PROBE_COUNT;
use crate::Store;
use crate::table::Table;
use crate::value_check::check_vector;
use hashbrown::HashMap;
use rustix::time::{ClockId, clock_gettime};
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_graph::Graph;
use vecgraft_model::TableId;

const IDLE_INTERVAL: Duration = Duration::from_millis(20);
/// The pause after a measurement, as a multiple of its CPU time: half a core while the result may
/// be outdated, and a tenth otherwise.
const URGENT_PAUSE_FACTOR: u32 = 1;
const ROUTINE_PAUSE_FACTOR: u32 = 9;
const MIN_ROUTINE_PAUSE: Duration = Duration::from_secs(1);
/// A measurement is urgent once the size has changed by this factor, which slows every search.
const URGENT_SIZE_RATIO: f64 = 1.1;
/// A result replaces the current calibration if the size or the effort differs by more than these
/// factors. A higher effort always does.
const SIZE_TOLERANCE: f64 = 1.02;
const EFFORT_TOLERANCE: f64 = 1.1;
const SLACK_TOLERANCE: f64 = 1.05;
const RECALL_TOLERANCE: f32 = 0.01;

/// The state of a table at one instant.
struct Observation {
    table: Arc<Table>,
    graph: Arc<Graph>,
    live_count: u32,
    graph_digest: u64,
    model: EffortModel,
}

struct LastMeasurement {
    result: Calibration,
    graph_digest: u64,
    query_probe_count: usize,
    end_time: Instant,
}

struct TableState {
    probes: ProbeSet,
    has_new_queries: bool,
    last: Option<LastMeasurement>,
}

/// Measures the tables of one store.
#[derive(Default)]
pub struct Calibrator {
    tables: HashMap<TableId, TableState>,
    /// End and CPU time of the last measurement of any table.
    last_run: Option<(Instant, Duration)>,
}

impl Calibrator {
    pub fn new() -> Self {
        Self::default()
    }

    /// Runs one measurement if one is due, and otherwise sleeps briefly. Call it in a loop. Returns
    /// a calibration that should replace the current one.
    pub fn run_step(&mut self, store: &Store) -> Option<Calibration> {
        let observations = observe_tables(store);
        self.tables.retain(|&id, _| {
            observations
                .iter()
                .any(|observation| observation.table.id == id)
        });
        for Observation { table, .. } in &observations {
            let create_state = || TableState {
                probes: ProbeSet::new(table),
                has_new_queries: false,
                last: None,
            };
            self.tables.entry(table.id).or_insert_with(create_state);
        }
        self.add_sampled_queries(store, &observations);
        let (idle_time, last_cpu_time) = self
            .last_run
            .map_or((Duration::MAX, Duration::ZERO), |(end, duration)| {
                (end.elapsed(), duration)
            });
        let min_priority =
            if idle_time >= MIN_ROUTINE_PAUSE.max(last_cpu_time * ROUTINE_PAUSE_FACTOR) {
                Priority::Routine
            } else {
                Priority::Urgent
            };
        let due_observation = (observations.into_iter())
            .filter_map(|observation| {
                let state = self.tables.get_mut(&observation.table.id)?;
                let last_time = state.last.as_ref().map(|last| last.end_time);
                let priority = state.compute_priority(&observation);
                (priority >= min_priority).then_some((last_time, priority, observation))
            })
            .min_by_key(|(last_time, ..)| *last_time)
            .filter(|_| idle_time >= last_cpu_time * URGENT_PAUSE_FACTOR);
        let Some((_, priority, observation)) = due_observation else {
            std::thread::sleep(IDLE_INTERVAL);
            return None;
        };
        let start_cpu_time = get_thread_cpu_time();
        let result = self
            .tables
            .get_mut(&observation.table.id)?
            .measure_table(&observation, priority);
        let cpu_time = get_thread_cpu_time().saturating_sub(start_cpu_time);
        self.last_run = Some((Instant::now(), cpu_time));
        tracing::debug!(?result, ?cpu_time, "measured recall");
        let result = result.filter(|result| differs_from_model(result, &observation.model))?;
        let effort = result.effort;
        tracing::info!(
            table_id = result.table_id.0,
            beam_width = effort.map(|effort| effort.beam_width),
            slack_permille = effort.map(|effort| effort.slack_permille),
            is_exact = effort.is_none(),
            recall = result.measured_recall,
            "new search effort"
        );
        Some(result)
    }

    fn add_sampled_queries(&mut self, store: &Store, observations: &[Observation]) {
        let received_samples = store.query_sampler.take_received_samples();
        for sample in received_samples
            .into_iter()
            .chain(store.take_query_samples())
        {
            if let Some(Observation { table, .. }) = observations
                .iter()
                .find(|observation| observation.table.id == sample.table_id)
                && let Some(state) = self.tables.get_mut(&table.id)
                && check_vector(&table.options, &sample.vector).is_ok()
            {
                state.has_new_queries |= state.probes.add_query(table, sample.vector);
            }
        }
    }
}

impl TableState {
    fn compute_priority(&mut self, observation: &Observation) -> Priority {
        let Some(last) = &self.last else {
            return Priority::Urgent;
        };
        let has_graph_changed = observation.graph_digest != last.graph_digest;
        let is_outdated =
            compute_size_ratio(observation.live_count, last.result.live_count) > URGENT_SIZE_RATIO;
        let urgent_probe_count =
            (2 * last.query_probe_count).clamp(MIN_QUERY_PROBE_COUNT, MAX_QUERY_PROBE_COUNT);
        let has_first_queries = last.query_probe_count < MAX_QUERY_PROBE_COUNT
            && self.probes.get_query_probe_count() >= urgent_probe_count;
        if is_outdated || has_first_queries {
            Priority::Urgent
        } else if has_graph_changed
            || self.has_new_queries
            || differs_from_model(&last.result, &observation.model)
            || self.probes.count_unscanned_slots(&observation.table) > 0
        {
            Priority::Routine
        } else {
            Priority::None
        }
    }

    /// Returns `None` if vectors could not be read. The next `apply` reports that damage.
    fn measure_table(
        &mut self,
        observation: &Observation,
        priority: Priority,
    ) -> Option<Calibration> {
        let Observation {
            table,
            graph,
            live_count,
            graph_digest,
            ..
        } = observation;
        if self
            .last
            .as_ref()
            .is_none_or(|last| last.graph_digest != *graph_digest)
        {
            self.probes.redraw_probes(table, *live_count);
        }
        self.has_new_queries = false;
        let result = self
            .probes
            .measure_table(table, graph, *live_count, priority)
            .ok()?;
        self.last = Some(LastMeasurement {
            result,
            graph_digest: *graph_digest,
            query_probe_count: self.probes.get_query_probe_count(),
            end_time: Instant::now(),
        });
        Some(result)
    }
}

fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Lists the tables that are large enough for a traversal.
fn observe_tables(store: &Store) -> Vec<Observation> {
    let state = store.state.read();
    let observe_table = |table: &Arc<Table>| {
        let graph = table.graph.load_full()?;
        let live_count = graph.get_counts().live_count;
        is_traversal_useful(table, live_count, 0.0).then(|| Observation {
            table: table.clone(),
            live_count,
            graph_digest: graph.get_digest(),
            graph,
            model: state.get_effort_model(table),
        })
    };
    state.tables.iter().filter_map(observe_table).collect()
}

fn differs_from_model(result: &Calibration, model: &EffortModel) -> bool {
    let Some(current) = model.calibration.filter(|_| !model.is_from_other_graph) else {
        return true;
    };
    let (Some(new_effort), Some(old_effort)) = (result.effort, current.effort) else {
        return result.effort != current.effort;
    };
    new_effort.beam_width > old_effort.beam_width
        || new_effort.slack_permille > old_effort.slack_permille
        || f64::from(old_effort.slack_permille)
            > f64::from(new_effort.slack_permille) * SLACK_TOLERANCE
        || compute_size_ratio(new_effort.beam_width, old_effort.beam_width) > EFFORT_TOLERANCE
        || compute_size_ratio(result.live_count, current.live_count) > SIZE_TOLERANCE
        || (result.measured_recall - current.measured_recall).abs() > RECALL_TOLERANCE
}
