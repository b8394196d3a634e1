//! Moves busy connections between event loops, since it is unknown at accept time which
//! connections will be busy. `journal/event-loops.md` has the measurements.

use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Between rebalancings: long enough to average over many requests of a busy connection.
const INTERVAL: Duration = Duration::from_millis(100);
/// A connection's weight is its busy time in one interval, up to this. A saturated loop is 100%
/// busy with any number of connections; the cap makes its weight grow with their number.
const MAX_WEIGHT_NS: u64 = INTERVAL.as_nanos() as u64 / 16;
/// Two loops are balanced if they differ by less than the heavier load divided by this.
const TOLERANCE_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
struct LoopAssignment {
    loop_index: usize,
    weight_ns: u64,
}

pub async fn balance_connections<B>(server: Arc<Server<B>>) {
    loop {
        tokio::time::sleep(INTERVAL).await;
        let (mut clients, mut assignments) = (Vec::new(), Vec::new());
        for client in server.clients.list_clients() {
            let weight_ns = client.busy_ns.swap(0, Relaxed).min(MAX_WEIGHT_NS);
            if weight_ns > 0 {
                assignments.push(LoopAssignment {
                    loop_index: client.get_loop_index(),
                    weight_ns,
                });
                clients.push(client);
            }
        }
        balance_assignments(&mut assignments, server.event_loops.len());
        for (client, assignment) in clients.iter().zip(assignments) {
            if client.get_loop_index() != assignment.loop_index {
                server
                    .clients
                    .reassign_client(client, assignment.loop_index);
            }
        }
    }
}

/// Moves connections from the heaviest loop to the lightest while that clearly narrows the gap.
fn balance_assignments(assignments: &mut [LoopAssignment], loop_count: usize) {
    let mut loads = vec![0; loop_count];
    for assignment in &*assignments {
        loads[assignment.loop_index] += assignment.weight_ns;
    }
    for _ in 0..loop_count {
        let heaviest = (0..loop_count)
            .max_by_key(|&index| loads[index])
            .unwrap_or(0);
        let lightest = (0..loop_count)
            .min_by_key(|&index| loads[index])
            .unwrap_or(0);
        let gap_ns = loads[heaviest] - loads[lightest];
        if gap_ns < MAX_WEIGHT_NS.max(loads[heaviest] / TOLERANCE_DIVISOR) {
            return;
        }
        // A move of at most 2/3 of the gap leaves at most 1/3 in reverse, so it is not undone.
        let candidate = assignments
            .iter_mut()
            .filter(|assignment| {
                assignment.loop_index == heaviest && assignment.weight_ns * 3 <= gap_ns * 2
            })
            .max_by_key(|assignment| assignment.weight_ns);
        let Some(candidate) = candidate else { return };
        candidate.loop_index = lightest;
        loads[heaviest] -= candidate.weight_ns;
        loads[lightest] += candidate.weight_ns;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_assignments(loop_indexes: &[usize], weight_ns: u64) -> Vec<LoopAssignment> {
        loop_indexes
            .iter()
            .map(|&loop_index| LoopAssignment {
                loop_index,
                weight_ns,
            })
            .collect()
    }

    #[test]
    fn spread_busy_connections_evenly() {
        let mut assignments = create_assignments(&[0, 0, 0, 0, 0, 1, 1, 1], MAX_WEIGHT_NS);
        balance_assignments(&mut assignments, 4);
        for loop_index in 0..4 {
            assert_eq!(
                assignments
                    .iter()
                    .filter(|a| a.loop_index == loop_index)
                    .count(),
                2
            );
        }
    }

    #[test]
    fn keep_assignments_that_are_balanced_or_nearly_idle() {
        for expected in [
            create_assignments(&[0, 0, 1], MAX_WEIGHT_NS),
            create_assignments(&[0, 0, 0], 1000),
        ] {
            let mut assignments = expected.clone();
            balance_assignments(&mut assignments, 2);
            assert_eq!(assignments, expected);
        }
    }
}
