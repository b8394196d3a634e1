//! Writes batches to a graph and accounts for their cost.

use crate::dataset::Vectors;
use anyhow::Result;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};
use vecgraft_graph::{Graph, PlanRequest};
use vecgraft_model::SlotIndex;

pub fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[derive(Default)]
pub struct WriteCosts {
    insert_count: usize,
    delta_bytes: usize,
    cpu_seconds: f64,
    apply_time: Duration,
    plan_times: Vec<Duration>,
}

impl WriteCosts {
    pub fn write_batch(
        &mut self,
        graph: &Graph,
        vectors: &mut Vectors,
        inserts: &[(SlotIndex, &[u8])],
        deletes: &[SlotIndex],
    ) -> Result<()> {
        let (start_time, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
        let Some(delta) = graph.plan(
            PlanRequest {
                inserts,
                deletes,
                ..PlanRequest::default()
            },
            vectors,
        )?
        else {
            return Ok(());
        };
        let plan_time = start_time.elapsed();
        inserts
            .iter()
            .for_each(|&(node, vector)| vectors.write_vector(node, vector));
        inserts
            .par_iter()
            .with_min_len(256)
            .for_each(|&(node, vector)| graph.set_code(node, vector));
        graph.apply(&delta.bytes, vectors)?;
        self.apply_time += start_time.elapsed() - plan_time;
        self.plan_times.push(plan_time);
        self.cpu_seconds += get_cpu_seconds() - start_cpu_seconds;
        self.insert_count += inserts.len();
        self.delta_bytes += delta.bytes.len();
        Ok(())
    }

    pub fn report_costs(mut self, label: &str, graph: &Graph) {
        let write_count = self.insert_count as f64;
        let total_time = self.plan_times.iter().sum::<Duration>() + self.apply_time;
        self.plan_times.sort_unstable();
        let [median, p99, maximum] = [50, 99, 100]
            .map(|percent| self.plan_times[(self.plan_times.len() - 1) * percent / 100]);
        println!(
            "{label}: writes/s {:.0} cpu_us {:.0} apply_us {:.2} delta_bytes {:.0} plan p50 {median:.2?} p99 {p99:.2?} max {maximum:.2?} code_bytes {} slots {} dead {}",
            write_count / total_time.as_secs_f64(),
            1e6 * self.cpu_seconds / write_count,
            1e6 * self.apply_time.as_secs_f64() / write_count,
            self.delta_bytes as f64 / write_count,
            graph.get_code_bytes(),
            graph.get_counts().slot_count,
            graph.get_counts().dead_count,
        );
    }
}
