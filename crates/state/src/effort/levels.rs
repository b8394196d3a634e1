//! The table of effort levels, and the search that a choice of levels stands for.

use crate::table::Table;
use serde::{Deserialize, Serialize};
use vecgraft_graph::{ESCALATION_FACTOR, RequiredScan, SearchQuery};

/// The K to which the values of `EFFORT_LEVELS` apply.
const BASE_NEIGHBOR_COUNT: usize = 10;
/// With a lower `TARGET_RECALL`, no search exceeds its budgets because of its hits.
const MIN_CHECKED_RECALL: f32 = 0.95;

/// For each effort level: the highest `TARGET_RECALL` that may use it, the beam width, the distance margin, and
/// the budget in expansions. That of an escalation is `ESCALATION_FACTOR` times as large.
///
/// At that recall the distance margin is the least with which the hardest measured groups of queries reach
/// their target: see `journal/calibration.md`. A level costs about a third more than the one before
/// it. Calibrations store indexes into this table.
const EFFORT_LEVELS: [(f32, u32, f32, u32); 14] = [
    (0.8, 32, 0.12, 512),
    (0.85, 32, 0.15, 512),
    (0.9, 32, 0.18, 512),
    (0.93, 40, 0.2, 640),
    (0.95, 48, 0.22, 768),
    (0.96, 56, 0.24, 896),
    (0.97, 64, 0.26, 1024),
    (0.977, 80, 0.28, 1400),
    (0.983, 100, 0.3, 2000),
    (0.99, 144, 0.33, 3200),
    (0.994, 208, 0.36, 6000),
    (0.997, 320, 0.4, 12_000),
    (0.999, 512, 0.45, 32_000),
    (0.9999, 1024, 0.5, 100_000),
];
/// As a beam level, the least effort and then a scan of all cells; a small index is searched exactly. As the
/// level of a budget, no limit.
pub const SCAN_LEVEL: u8 = EFFORT_LEVELS.len() as u8;
/// The same with a scan of all codes, which is the ground truth of the calibration.
pub const EXACT_LEVEL: u8 = SCAN_LEVEL + 1;

/// The three limits of a search, each as a level. Neither budget is below `beam`.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct EffortLevels {
    /// The beam width and the distance margin, which decide the cost of every search.
    pub beam: u8,
    /// The work after which a search ends although it has not converged.
    pub budget: u8,
    /// The work of a search whose query the codes cannot rank.
    pub escalation: u8,
}

impl EffortLevels {
    pub const fn from_level(level: u8) -> Self {
        Self::from_array([level; 3])
    }

    /// Returns the least levels of a table with `target_recall`.
    pub fn from_target_recall(target_recall: f32) -> Self {
        let index = (EFFORT_LEVELS.iter()).position(|level| level.0 >= target_recall);
        Self::from_level(index.map_or(EXACT_LEVEL, |index| index as u8))
    }

    /// Converts a result of format version 1. `distance_margin` is `None` for exact searches.
    pub(crate) fn from_distance_margin(distance_margin: Option<f32>) -> Self {
        let count_lower_levels =
            |distance_margin| EFFORT_LEVELS.partition_point(|level| level.2 < distance_margin);
        Self::from_level(distance_margin.map_or(EXACT_LEVEL, |distance_margin| {
            count_lower_levels(distance_margin) as u8
        }))
    }

    pub const fn from_array([beam, budget, escalation]: [u8; 3]) -> Self {
        Self {
            beam,
            budget,
            escalation,
        }
    }

    /// A limit precedes those that fewer searches reach.
    pub fn to_array(self) -> [u8; 3] {
        [self.beam, self.budget, self.escalation]
    }

    pub fn raise_to(self, other: Self) -> Self {
        Self {
            beam: self.beam.max(other.beam),
            budget: self.budget.max(other.budget),
            escalation: self.escalation.max(other.escalation),
        }
    }
}

/// Returns the search of `levels` for at least `result_count` results, or `None` if the target of `table`
/// needs an exact one.
pub fn create_level_query<'a>(
    table: &Table,
    levels: EffortLevels,
    vector: &'a [u8],
    result_count: usize,
) -> Option<SearchQuery<'a>> {
    let required_scan = match levels.beam {
        ..SCAN_LEVEL => None,
        SCAN_LEVEL => Some(RequiredScan::Cells),
        _ => Some(RequiredScan::Codes),
    };
    let levels = required_scan.map_or(levels, |_| EffortLevels {
        escalation: levels.escalation,
        ..EffortLevels::from_target_recall(table.options.target_recall)
    });
    let &(_, beam_width, distance_margin, _) = EFFORT_LEVELS.get(usize::from(levels.beam))?;
    let get_budget =
        |level: u8| (EFFORT_LEVELS.get(usize::from(level))).map_or(u32::MAX, |level| level.3);
    let query = SearchQuery {
        vector,
        result_count: BASE_NEIGHBOR_COUNT,
        effort: beam_width.max(table.options.ef_runtime.unwrap_or(0)),
        distance_margin,
        budget: get_budget(levels.budget),
        escalation_budget: get_budget(levels.escalation).saturating_mul(ESCALATION_FACTOR),
        checks_hits: table.options.target_recall >= MIN_CHECKED_RECALL,
        required_scan,
        ..SearchQuery::default()
    };
    // Fewer results get the measured search too: the distance margin would give them less effort.
    Some(match result_count > BASE_NEIGHBOR_COUNT {
        true => query.scale_to_count(result_count),
        false => query,
    })
}
