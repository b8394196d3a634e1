//! The dead nodes that a traversal routes through without giving them room in its beam.

use super::beam::{Beam, Candidate};
use crate::search::RowReader;
use hashbrown::HashSet;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Default)]
pub struct DeadFrontier {
    /// The most dead nodes that one run expands. With 0 they stay in the beam like live nodes, which
    /// saves reading the state of every admitted node.
    pub max_expansion_count: usize,
    /// Whether that limit has cut the last run short.
    pub is_exhausted: bool,
    expansion_count: usize,
    candidates: BinaryHeap<Reverse<Candidate>>,
    /// Exact, because the beam cannot remove duplicates that it does not hold.
    added_nodes: HashSet<u32>,
}

impl DeadFrontier {
    pub fn clear_nodes(&mut self) {
        (self.expansion_count, self.is_exhausted) = (0, false);
        self.candidates.clear();
        self.added_nodes.clear();
    }

    /// Takes the dead nodes of `candidates`. Moves the live ones to the front, and returns their count.
    #[inline(never)]
    pub fn divert_dead_nodes(
        &mut self,
        rows: RowReader<'_>,
        candidates: &mut [Candidate],
    ) -> usize {
        let mut live_count = 0;
        for index in 0..candidates.len() {
            let candidate = candidates[index];
            if rows.is_live(candidate.get_node()) {
                candidates[live_count] = candidate;
                live_count += 1;
            } else if self.added_nodes.insert(candidate.get_node()) {
                self.candidates.push(Reverse(candidate));
            }
        }
        live_count
    }

    /// Returns the nearest node that is not expanded, if `beam` would admit it.
    #[inline(always)]
    pub fn take_next_node(&mut self, beam: &Beam) -> Option<u32> {
        let &Reverse(candidate) = self.candidates.peek()?;
        if beam.find_admitted(&[candidate.get_distance()]) == 0 {
            return None;
        }
        if self.expansion_count == self.max_expansion_count {
            self.is_exhausted = true;
            return None;
        }
        self.expansion_count += 1;
        self.candidates.pop();
        Some(candidate.get_node())
    }
}
