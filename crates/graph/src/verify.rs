//! Checks a graph's invariants, as after a snapshot and its redo.

use crate::header::{Header, Sweep};
use crate::rows::{DEAD_STATES, FREE, LIVE, mix_bits};
use crate::{Graph, GraphError};
use rayon::prelude::*;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_distance::run_vectorized;

const TASK_SLOT_COUNT: usize = 1 << 12;
/// Rows whose targets are looked up together, so that the cache misses overlap.
const GROUP_ROW_COUNT: usize = 64;

#[derive(Default)]
struct Totals {
    live_count: u32,
    dead_count: u32,
    /// The sum over ring links of the target's hash minus the source's. It is 0 if they form cycles.
    ring_balance: u64,
}

impl Totals {
    fn add_totals(self, other: Self) -> Self {
        Self {
            live_count: self.live_count + other.live_count,
            dead_count: self.dead_count + other.dead_count,
            ring_balance: self.ring_balance.wrapping_add(other.ring_balance),
        }
    }
}

/// One bit per link word, set if a row may hold that word. It is 8 times smaller than the states,
/// so the random reads hit the cache more often.
struct ValidWords(Vec<u32>);

impl ValidWords {
    #[inline(always)]
    fn contains_words(&self, words: &[u32]) -> bool {
        // The last element is zero and stands for all words that are out of range.
        let elements = self.0.as_slice();
        let Some(last_index) = elements.len().checked_sub(1) else {
            return false;
        };
        let get_bit = |&word: &u32| elements[(word as usize / 32).min(last_index)] >> (word % 32);
        words.iter().map(get_bit).fold(1, |bits, bit| bits & bit) == 1
    }
}

impl Graph {
    /// Checks every invariant, in parallel.
    pub fn verify(&self) -> Result<(), GraphError> {
        self.verify_targets()?;
        self.verify_codes()?;
        let nodes = (0..self.get_counts().slot_count).into_par_iter();
        match nodes.find_any(|&node| self.has_repeated_link(node)) {
            Some(node) => Err(GraphError::Damaged {
                reason: format!("slot {node} has a self-link or a duplicate link"),
            }),
            None => Ok(()),
        }
    }

    /// Checks the invariants on which searches rely: states, counts, entry points, the ring, and
    /// that no link points to a free or out-of-range slot. A repeated link only wastes a word.
    pub fn verify_targets(&self) -> Result<(), GraphError> {
        self.find_damage()
            .map_err(|reason| GraphError::Damaged { reason })
    }

    /// Returns the number of live nodes on the ring of the first entry point. It follows one link
    /// at a time, which is too slow for `verify`.
    pub fn count_reachable_nodes(&self) -> u32 {
        let view = self.view.load();
        let Some(&start) = view.entry_points.first() else {
            return 0;
        };
        let get_next = |&node: &u32| self.rows.get_ring_link(node).filter(|&next| next != start);
        let ring = std::iter::successors(Some(start), get_next)
            .take(view.header.counts.slot_count as usize);
        ring.filter(|&node| self.rows.is_live(node)).count() as u32
    }

    fn find_damage(&self) -> Result<(), String> {
        let view = self.view.load_full();
        let counts = view.header.counts;
        if let Some(node) = view
            .entry_points
            .iter()
            .find(|&&node| !self.rows.is_live(node))
        {
            return Err(format!("entry point {node} is not live"));
        }
        if view.entry_points.is_empty() && counts.live_count > 0 && !self.config.is_flat() {
            return Err(format!(
                "live_count is {} but there is no entry point",
                counts.live_count
            ));
        }
        let valid_words = self.list_valid_words(&view.header);
        let totals = (0..counts.slot_count)
            .into_par_iter()
            .step_by(TASK_SLOT_COUNT)
            .map(|start| {
                run_vectorized(
                    #[inline(always)]
                    || {
                        let mut totals = Totals::default();
                        let mut words = Vec::new();
                        let nodes = (start..counts.slot_count).take(TASK_SLOT_COUNT);
                        for first_node in nodes.step_by(GROUP_ROW_COUNT) {
                            self.verify_group(
                                first_node,
                                &view.header,
                                &valid_words,
                                &mut words,
                                &mut totals,
                            )?;
                        }
                        Ok::<_, String>(totals)
                    },
                )
            })
            .try_reduce(Totals::default, |left, right| Ok(left.add_totals(right)))?;
        let Totals {
            live_count,
            dead_count,
            ring_balance,
        } = totals;
        if (live_count, dead_count) != (counts.live_count, counts.dead_count) {
            return Err(format!(
                "{live_count} live and {dead_count} dead slots do not match {counts:?}"
            ));
        }
        if ring_balance != 0 {
            return Err("the ring links do not form a cycle".into());
        }
        Ok(())
    }

    fn list_valid_words(&self, header: &Header) -> ValidWords {
        let is_releasing = matches!(header.sweep, Sweep::Releasing { .. });
        let unreachable_state = if is_releasing {
            header.get_expiring_state()
        } else {
            FREE
        };
        let is_valid = |word: u64| {
            word == 0
                || (word <= u64::from(header.counts.slot_count)
                    && ![FREE, unreachable_state].contains(&self.rows.get_state(word as u32 - 1)))
        };
        let elements = (0..header.counts.slot_count / 32 + 2)
            .into_par_iter()
            .with_min_len(TASK_SLOT_COUNT);
        let pack_bits = |index| {
            (0..32)
                .map(|bit| u32::from(is_valid(u64::from(index) * 32 + bit)) << bit)
                .sum::<u32>()
        };
        ValidWords(elements.map(pack_bits).collect())
    }

    /// Checks the rows from `first_node`, with `words` as a buffer.
    #[inline(always)]
    fn verify_group(
        &self,
        first_node: u32,
        header: &Header,
        valid_words: &ValidWords,
        words: &mut Vec<u32>,
        totals: &mut Totals,
    ) -> Result<(), String> {
        words.clear();
        for node in (first_node..header.counts.slot_count).take(GROUP_ROW_COUNT) {
            if self.verify_slot(node, header, totals)? {
                let row = self.rows.get_words(node).iter();
                words.extend(row.map(|word| word.load(Relaxed)));
            }
        }
        if !valid_words.contains_words(words) {
            return Err(format!(
                "one of the {GROUP_ROW_COUNT} slots from {first_node} links to a free or out-of-range slot"
            ));
        }
        Ok(())
    }

    /// The ring link may repeat a neighbor, or point to its own node.
    fn has_repeated_link(&self, node: u32) -> bool {
        let mut targets: Vec<u32> = self.rows.list_neighbors(node).chain([node]).collect();
        targets.sort_unstable();
        targets.windows(2).any(|pair| pair[0] == pair[1])
    }

    /// Checks a slot's state and ring link. Returns whether its links must be valid.
    #[inline(always)]
    fn verify_slot(&self, node: u32, header: &Header, totals: &mut Totals) -> Result<bool, String> {
        let words = self.rows.get_words(node);
        let state = self.rows.get_state(node);
        let is_expiring = state == header.get_expiring_state();
        match state {
            FREE if words.iter().all(|word| word.load(Relaxed) == 0) => return Ok(false),
            FREE => return Err(format!("free slot {node} has links")),
            LIVE => totals.live_count += 1,
            _ if DEAD_STATES.contains(&state) && !(is_expiring && header.sweep == Sweep::Idle) => {
                totals.dead_count += 1
            }
            _ => return Err(format!("slot {node} has the invalid state {state}")),
        }
        if self.config.row_width == 0 {
            return Ok(false);
        }
        let ring_word = words[0].load(Relaxed);
        if ring_word != 0 {
            let difference = mix_bits(ring_word.into()).wrapping_sub(mix_bits((node + 1).into()));
            totals.ring_balance = totals.ring_balance.wrapping_add(difference);
        } else if !is_expiring {
            return Err(format!("slot {node} has no ring link"));
        }
        Ok(!(is_expiring && matches!(header.sweep, Sweep::Releasing { .. })))
    }
}
