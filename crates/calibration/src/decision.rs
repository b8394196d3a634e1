//! Turns all measurements of a table into its next calibration.

use crate::fine_codes::FineRecalls;
use crate::frequent_queries::{has_nodes, select_frequent_queries};
use crate::measurement::{Measurement, WIDEST_LEVELS};
use crate::probe::ProbeResult;
use crate::query_window::QueryWindow;
use crate::selection::Evidence;
use vecgraft_model::TableId;
use vecgraft_state::effort::*;

/// A change of `measured_recall` alone is published only if it exceeds this, about a standard error.
const RECALL_TOLERANCE: f32 = 0.003;

pub(crate) struct TableEvidence<'a> {
    pub table_id: TableId,
    pub target_recall: f32,
    pub stored: Vec<&'a ProbeResult>,
    /// The unfiltered queries and the filtered ones.
    pub windows: &'a [QueryWindow; 2],
    pub precedes_mass_delete: bool,
}

impl TableEvidence<'_> {
    /// Returns the calibration that should replace `current`, if any. On a rebuilt graph, `shared` is
    /// the primary's.
    pub fn select_calibration(
        &self,
        current: Option<&Calibration>,
        shared: Option<&Calibration>,
    ) -> Option<Calibration> {
        let (current_queries, _) =
            (current.map(Calibration::split_frequent_queries)).unwrap_or_default();
        let frequent_queries =
            select_frequent_queries(self.windows, current_queries, self.target_recall);
        let select_efforts =
            |fine_recalls| self.select_efforts(current, shared, &frequent_queries, fine_recalls);
        let is_in_use = (shared.or(current)).is_some_and(|calibration| calibration.uses_fine_codes);
        let fine_recalls = FineRecalls::estimate_recalls(&self.stored, self.windows);
        let allows_fine_codes = match (&fine_recalls, shared) {
            (Some(recalls), None) => recalls.allows_target(self.target_recall, is_in_use),
            // A new primary keeps them in use until it has measured them.
            _ => is_in_use,
        };
        let fine_efforts = (allows_fine_codes.then(|| select_efforts(fine_recalls.as_ref())))
            .flatten()
            .filter(|efforts| {
                (efforts.as_flattened().iter()).all(|effort| effort.levels.beam < SCAN_LEVEL)
            });
        let uses_fine_codes = fine_efforts.is_some();
        let efforts = fine_efforts.or_else(|| select_efforts(None))?;
        let is_unchanged = current.is_some_and(|current| {
            let mut pairs = (current.efforts.as_flattened().iter()).zip(efforts.as_flattened());
            current_queries == frequent_queries
                && current.uses_fine_codes == uses_fine_codes
                && pairs.all(|(old, new)| is_equivalent(old, new))
        });
        (!is_unchanged).then_some(Calibration {
            table_id: self.table_id,
            efforts,
            frequent_queries,
            uses_fine_codes,
        })
    }

    fn select_efforts(
        &self,
        current: Option<&Calibration>,
        shared: Option<&Calibration>,
        frequent_queries: &[FrequentQuery],
        fine_recalls: Option<&FineRecalls>,
    ) -> Option<[[KindEffort; 2]; 2]> {
        let mut efforts: [[KindEffort; 2]; 2] = Default::default();
        for (count_index, &neighbor_count) in MEASURED_NEIGHBOR_COUNTS.iter().enumerate() {
            for is_filtered in [false, true] {
                let kind = SearchKind::new(is_filtered, neighbor_count);
                let fine_miss_rate = fine_recalls.map_or(0.0, |recalls| {
                    recalls.get_miss_rate(is_filtered, count_index)
                });
                let mut old_effort = current.map(|current| current.get_effort(kind).clone());
                // A start that rests on no query follows the table, which was small at first.
                if let Some(old) =
                    (old_effort.as_mut()).filter(|old| is_filtered && old.query_count == 0)
                {
                    old.levels = EffortLevels::default();
                }
                let effort =
                    (self.collect_evidence(kind, frequent_queries, shared, fine_miss_rate))
                        .select_effort(old_effort.as_ref())?;
                efforts[usize::from(is_filtered)][count_index] = effort;
            }
        }
        let start_levels = self.select_filtered_start(&efforts[0]);
        for effort in &mut efforts[1] {
            if usize::from(effort.query_count) < MIN_MEASUREMENT_COUNT {
                effort.levels = effort.levels.raise_to(start_levels);
            }
        }
        Some(efforts)
    }

    /// Returns the levels of filtered searches that are not measured yet. A filter can reject the nodes
    /// that make unfiltered searches easy, or that make them scan, such as placeholder vectors.
    fn select_filtered_start(&self, unfiltered: &[KindEffort; 2]) -> EffortLevels {
        let levels = unfiltered[0].levels.raise_to(unfiltered[1].levels);
        let scan_count = self.stored.iter().filter(|probe| probe.needs_scan).count();
        match 2 * scan_count > self.stored.len() {
            true => levels.raise_to(EffortLevels::from_level(WIDEST_LEVELS.beam)),
            false => levels,
        }
    }

    fn collect_evidence(
        &self,
        kind: SearchKind,
        frequent_queries: &[FrequentQuery],
        shared: Option<&Calibration>,
        fine_miss_rate: f32,
    ) -> Evidence<'_> {
        let (window, index) = (
            &self.windows[usize::from(kind.is_filtered)],
            kind.count_index,
        );
        let get_measurement = |result: &ProbeResult| Measurement {
            fine_miss_rate,
            ..result.measurements[index]
        };
        let traffic = window.list_traffic().into_iter().map(|(result, weight)| {
            let mut measurement = get_measurement(result);
            if has_nodes(frequent_queries, result.vector_hash, &result.missed_nodes) {
                measurement.miss_counts = Default::default();
            }
            (measurement, &result.sketch, weight)
        });
        Evidence {
            target_recall: self.target_recall,
            stored: self
                .stored
                .iter()
                .map(|result| (get_measurement(result), &result.sketch))
                .collect(),
            queries: (window.list_distinct_results())
                .map(|result| (get_measurement(result), &result.sketch))
                .collect(),
            traffic: traffic.collect(),
            precedes_mass_delete: self.precedes_mass_delete,
            shared_levels: shared.map(|shared| shared.get_effort(kind).levels),
        }
    }
}

fn is_equivalent(old: &KindEffort, new: &KindEffort) -> bool {
    (old.levels, &old.hard_topics) == (new.levels, &new.hard_topics)
        && (old.measured_recall - new.measured_recall).abs() <= RECALL_TOLERANCE
        && usize::from(new.query_count)
            < MIN_MEASUREMENT_COUNT.max(2 * usize::from(old.query_count))
}
