//! Keeps a cluster under load until its background work runs as it does in production.

use super::schema::fetch_vector_statistics;
use super::{Pacing, Recording, SearchOptions};
use crate::create_progress_bar;
use crate::task::Task;
use anyhow::Result;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Calibration takes its queries from the searches that the primary gets.
const SEARCHES_PER_SECOND: f64 = 200.0;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct SteadyStateOptions {
    /// Before the measurement, sends writes and searches until a delete sweep has finished, for at most
    /// this many seconds [default without a value: 600]
    #[arg(long = "steady-state", value_name = "SECONDS", num_args = 0..=1, default_missing_value = "600", value_parser = crate::parse_seconds)]
    pub max_warm_up_duration: Option<Duration>,
}

#[derive(serde::Serialize)]
pub struct WarmUp {
    /// False if the time ran out first.
    is_steady: bool,
    seconds: f64,
    write_count: u64,
    /// `None` while searches are exact.
    search_effort: Option<u64>,
}

impl Recording {
    /// Returns `None` at once without `--steady-state`. `writers` go on afterwards.
    pub fn wait_for_steady_state(
        &self,
        options: SteadyStateOptions,
        writers: &Task,
    ) -> Result<Option<WarmUp>> {
        let Some(max_duration) = options.max_warm_up_duration else {
            return Ok(None);
        };
        writers.set_warming_up(true);
        let (start, primary) = (Instant::now(), self.cluster.get_primary());
        let search = SearchOptions {
            recorded_fraction: 0.0,
            ..SearchOptions::default()
        };
        let pacing = Pacing::for_searches(4, Some(SEARCHES_PER_SECOND));
        let searchers = self.start_searchers(primary, search, pacing, None);
        let mut connection = self.cluster.connect_node(primary)?;
        let mut statistics = fetch_vector_statistics(&mut connection)?;
        let progress = create_progress_bar("warm up", max_duration.as_secs());
        let mut is_steady = false;
        while !is_steady && start.elapsed() < max_duration {
            std::thread::sleep(POLL_INTERVAL);
            let previous_dead_count = statistics.dead_count;
            statistics = fetch_vector_statistics(&mut connection)?;
            is_steady = statistics.dead_count < previous_dead_count;
            progress.set_position(start.elapsed().as_secs());
        }
        if !is_steady {
            eprintln!("Warning: no delete sweep finished within --steady-state {max_duration:?}.");
        }
        searchers.stop_and_join();
        writers.set_warming_up(false);
        Ok(Some(WarmUp {
            is_steady,
            seconds: start.elapsed().as_secs_f64(),
            write_count: writers.get_success_count(),
            search_effort: statistics.search_effort,
        }))
    }
}
