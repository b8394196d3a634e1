//! Measures searches per second against recall.

use crate::dataset::Vectors;
use crate::writing::get_cpu_seconds;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use vecgraft_graph::{Graph, SearchQuery, SearchScratch};

#[derive(clap::Args)]
pub struct SearchOptions {
    /// Number of results.
    #[arg(short = 'k', default_value_t = 10)]
    pub result_count: usize,
    /// Recalls at which to measure the speed.
    #[arg(long, value_delimiter = ',', default_value = "0.95")]
    recalls: Vec<f64>,
    /// Reach each recall by raising the distance margin at this effort, and not by raising the effort.
    #[arg(long)]
    distance_margin_effort: Option<u32>,
    /// Measure these distance_margins, in thousandths, instead of searching for the recalls.
    #[arg(long, value_delimiter = ',', requires = "distance_margin_effort")]
    distance_margins: Vec<u32>,
    /// Timed runs for each recall.
    #[arg(long, default_value_t = 3)]
    repeats: usize,
}

pub struct Workload<'a> {
    pub graph: &'a Graph,
    pub vectors: &'a Vectors,
    pub queries: &'a [Vec<f32>],
    pub truth: &'a [Vec<u32>],
}

/// Means over all searches of a run.
struct Measurement {
    recall: f64,
    distance_count: f64,
    expansion_count: f64,
    vector_count: f64,
    exact_fraction: f64,
    searches_per_second: f64,
    cpu_us: f64,
}

impl Workload<'_> {
    /// Prints the cost of the lowest setting that reaches each recall.
    pub fn report_speed(&self, label: &str, options: &SearchOptions) {
        const MAX_SETTING: u32 = 4096;
        let create_query = |setting: u32| SearchQuery {
            result_count: options.result_count,
            effort: options.distance_margin_effort.unwrap_or(setting),
            distance_margin: options
                .distance_margin_effort
                .map_or(0.0, |_| setting as f32 / 1000.0),
            ..SearchQuery::default()
        };
        let find_setting = |&recall: &f64| {
            let is_reached = |setting| {
                self.run_searches(create_query(setting), Duration::ZERO)
                    .recall
                    >= recall
            };
            let mut high = 32;
            while high < MAX_SETTING && !is_reached(high) {
                high *= 2;
            }
            let settings: Vec<u32> = (if high == 32 { 1 } else { high / 2 }..=high).collect();
            let index = settings.partition_point(|&setting| !is_reached(setting));
            settings[index.min(settings.len() - 1)]
        };
        let settings = match options.distance_margins.is_empty() {
            true => options.recalls.iter().map(find_setting).collect(),
            false => options.distance_margins.clone(),
        };
        for query in settings.into_iter().map(create_query) {
            let Measurement {
                recall,
                distance_count,
                expansion_count,
                vector_count,
                exact_fraction,
                ..
            } = self.run_searches(query, Duration::ZERO);
            let runs: Vec<_> = (0..options.repeats)
                .map(|_| self.run_searches(query, Duration::from_millis(500)))
                .collect();
            let cpu_us = runs.iter().map(|run| run.cpu_us).fold(f64::NAN, f64::min);
            let mut rates: Vec<u64> = runs
                .iter()
                .map(|run| run.searches_per_second as u64)
                .collect();
            rates.sort_unstable();
            let percentiles = self.measure_percentiles(query, options.repeats);
            println!(
                "{label}: effort {} distance_margin {} recall {recall:.4} distances {distance_count:.0} expansions {expansion_count:.0} vectors {vector_count:.1} exact {exact_fraction:.4} cpu_us {cpu_us:.1} p50/p99/p99.9/max_us {percentiles:?} searches/s {rates:?}",
                query.effort, query.distance_margin
            );
        }
    }

    /// Returns the median, p99, p99.9 and maximum of the CPU microseconds of a query on one thread.
    /// A query counts with the least time of `repeat_count` passes.
    fn measure_percentiles(&self, template: SearchQuery<'_>, repeat_count: usize) -> [u64; 4] {
        let (mut scratch, mut times) =
            (SearchScratch::default(), vec![u64::MAX; self.queries.len()]);
        for _ in 0..repeat_count {
            for (vector, time) in self.queries.iter().zip(&mut times) {
                let (vector, start_seconds) = (bytemuck::cast_slice(vector), get_cpu_seconds());
                (self.graph).search(
                    SearchQuery { vector, ..template },
                    self.vectors,
                    &mut scratch,
                );
                *time = (*time).min((1e6 * (get_cpu_seconds() - start_seconds)) as u64);
            }
        }
        times.sort_unstable();
        [500, 990, 999, 1000].map(|rank| times[(times.len() - 1) * rank / 1000])
    }

    /// Runs every query once, and then more until `duration` has passed.
    fn run_searches(&self, template: SearchQuery<'_>, duration: Duration) -> Measurement {
        const CLAIMED_QUERY_COUNT: usize = 8;
        let (next_index, start_time) = (AtomicUsize::new(0), Instant::now());
        let start_cpu_seconds = get_cpu_seconds();
        let thread_totals = rayon::broadcast(|_| {
            let (mut scratch, mut totals) = (SearchScratch::default(), [0; 6]);
            loop {
                let first_index = next_index.fetch_add(CLAIMED_QUERY_COUNT, Relaxed);
                if first_index >= self.queries.len() && start_time.elapsed() >= duration {
                    return totals;
                }
                for index in (first_index..first_index + CLAIMED_QUERY_COUNT)
                    .map(|index| index % self.queries.len())
                {
                    let query = SearchQuery {
                        vector: bytemuck::cast_slice(&self.queries[index]),
                        pinned: None,
                        ..template
                    };
                    let expected = &self.truth[index][..template.result_count];
                    let neighbors = self.graph.search(query, self.vectors, &mut scratch);
                    let hit_count = neighbors
                        .iter()
                        .filter(|neighbor| expected.contains(&neighbor.node.0))
                        .count();
                    let costs = scratch.get_costs();
                    let counts = [
                        1,
                        hit_count,
                        costs.distance_count,
                        costs.expansion_count,
                        costs.vector_count,
                        usize::from(costs.is_exact),
                    ];
                    totals
                        .iter_mut()
                        .zip(counts)
                        .for_each(|(total, count)| *total += count);
                }
            }
        });
        let sum_column = |column: usize| {
            thread_totals
                .iter()
                .map(|totals| totals[column])
                .sum::<usize>() as f64
        };
        let search_count = sum_column(0);
        Measurement {
            recall: sum_column(1) / search_count / template.result_count as f64,
            distance_count: sum_column(2) / search_count,
            expansion_count: sum_column(3) / search_count,
            vector_count: sum_column(4) / search_count,
            exact_fraction: sum_column(5) / search_count,
            cpu_us: 1e6 * (get_cpu_seconds() - start_cpu_seconds) / search_count,
            searches_per_second: search_count / start_time.elapsed().as_secs_f64(),
        }
    }
}
