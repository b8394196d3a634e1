//! The misses of one query at every effort, and the least effort that suffices for many.

use vecgraft_state::effort::{EXACT_LEVEL, EffortLevels, SCAN_LEVEL};

/// The highest effort short of a scan.
pub(crate) const WIDEST_LEVELS: EffortLevels =
    EffortLevels::from_array([SCAN_LEVEL - 1, SCAN_LEVEL, SCAN_LEVEL]);
/// A group may miss this many times more neighbors than the mean: recall 0.95 for a target of 0.97.
const GROUP_MISS_RATIO: f64 = 5.0 / 3.0;
/// For each limit, the standard errors by which its level must pass while the later limits are lifted.
/// They leave those limits a share of the allowed misses.
const RESERVED_MARGINS: [f64; 3] = [0.4, 0.2, 0.0];
/// The same for a new level, so that noise does not change it again.
const NEW_LEVEL_MARGINS: [f64; 3] = [1.0, 0.7, 0.5];

/// The result for one query and one K.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Measurement {
    /// For each limit and each of its levels, the true neighbors that are missed while the other limits
    /// are high enough.
    pub miss_counts: [[u8; SCAN_LEVEL as usize + 1]; 3],
    pub neighbor_count: u8,
    /// To the tenth true neighbor. Hard queries tend to be far from the data.
    pub distance: f32,
    /// Those that the query gets as a member of hard topics, or as a far one.
    pub local_levels: EffortLevels,
    /// What fine codes miss in addition, at any effort.
    pub fine_miss_rate: f32,
}

impl Measurement {
    pub fn without_misses(neighbor_count: usize, distance: f32) -> Self {
        Self {
            miss_counts: Default::default(),
            neighbor_count: neighbor_count as u8,
            distance,
            local_levels: EffortLevels::default(),
            fine_miss_rate: 0.0,
        }
    }

    /// Charges `miss_count` at `levels` to the beam, unless one limit alone accounts for it. While any
    /// limit is high, a filtered search can use a scan that misses nothing.
    pub fn record_joint_misses(&mut self, levels: EffortLevels, miss_count: u8) {
        if miss_count > self.get_miss_count(levels) {
            self.miss_counts[0][usize::from(levels.beam)] = miss_count;
        }
    }

    fn get_miss_count(&self, levels: EffortLevels) -> u8 {
        match levels.beam {
            ..SCAN_LEVEL => {}
            SCAN_LEVEL => return self.miss_counts[0][usize::from(SCAN_LEVEL)],
            _ => return 0,
        }
        (self.miss_counts.iter().zip(levels.to_array()))
            .map(|(counts, level)| counts[usize::from(level.min(SCAN_LEVEL))])
            .fold(0, u8::max)
    }

    /// Every limit ends the same sequence of expansions, so the one that ends it first decides.
    pub fn get_miss_rate(&self, levels: EffortLevels) -> f64 {
        let levels = levels.raise_to(self.local_levels);
        f64::from(self.get_miss_count(levels)) / f64::from(self.neighbor_count)
            + f64::from(self.fine_miss_rate)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct RecallEstimate {
    pub mean: f64,
    standard_error: f64,
}

impl RecallEstimate {
    pub fn from_measurements(measurements: &[Measurement], levels: EffortLevels) -> Self {
        let weighted = measurements.iter().map(|measurement| (measurement, 1));
        Self::from_weights(weighted, levels)
    }

    pub fn from_weights<'a>(
        measurements: impl Iterator<Item = (&'a Measurement, u64)> + Clone,
        levels: EffortLevels,
    ) -> Self {
        let miss_rates = measurements
            .map(|(measurement, weight)| (measurement.get_miss_rate(levels), weight as f64));
        Self::from_miss_rates(miss_rates)
    }

    /// Takes pairs of a miss rate and its weight.
    pub fn from_miss_rates(miss_rates: impl Iterator<Item = (f64, f64)> + Clone) -> Self {
        let total_weight: f64 = miss_rates.clone().map(|(_, weight)| weight).sum();
        let weighted_sum: f64 = miss_rates.clone().map(|(rate, weight)| rate * weight).sum();
        let mean = weighted_sum / total_weight;
        let squares = miss_rates.map(|(rate, weight)| ((rate - mean) * weight).powi(2));
        Self {
            mean: 1.0 - mean,
            standard_error: squares.sum::<f64>().sqrt() / total_weight,
        }
    }

    /// `margin` is in standard errors. A negative one is a tolerance.
    pub fn reaches_target(self, target: f64, margin: f64) -> bool {
        self.mean - margin * self.standard_error >= target
    }
}

pub(crate) fn compute_group_target(target_recall: f32) -> f64 {
    1.0 - (1.0 - f64::from(target_recall)) * GROUP_MISS_RATIO
}

/// Raises those limits of `current` that miss too much, and lowers the others as far as `floor`.
/// `is_sufficient` takes a margin in standard errors.
pub(crate) fn adjust_levels(
    current: EffortLevels,
    floor: EffortLevels,
    is_sufficient: impl Fn(EffortLevels, f64) -> bool,
) -> EffortLevels {
    let current = current.raise_to(floor);
    let must_raise = !is_sufficient(current, 0.0);
    if !must_raise && current == floor {
        return current;
    }
    let mut levels = [SCAN_LEVEL; 3];
    for index in 0..levels.len() {
        let (beam, max_level) = match index {
            0 => (0, EXACT_LEVEL),
            _ => (levels[0], levels[0].max(SCAN_LEVEL)),
        };
        let [min_level, old_level] = [floor, current].map(|old| old.to_array()[index].max(beam));
        let passes = |level, margin| {
            let mut levels = levels;
            levels[index] = level;
            is_sufficient(EffortLevels::from_array(levels), margin)
        };
        // A lower beam can need higher budgets.
        let is_settled = !must_raise && levels[..index] == current.to_array()[..index];
        let is_kept = is_settled || passes(old_level, RESERVED_MARGINS[index]);
        let find_level =
            |end_level, margin| (min_level..end_level).find(|&level| passes(level, margin));
        levels[index] = match is_kept {
            true => find_level(old_level, NEW_LEVEL_MARGINS[index]).unwrap_or(old_level),
            false => find_level(SCAN_LEVEL, NEW_LEVEL_MARGINS[index])
                .or_else(|| find_level(max_level, 0.0))
                .unwrap_or(max_level),
        };
    }
    EffortLevels::from_array(levels)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raise_the_beam_for_misses_that_no_single_limit_causes() {
        let levels = EffortLevels::from_level(6);
        let select_levels = |budget_miss_count| {
            let mut measurement = Measurement::without_misses(10, 0.0);
            measurement.miss_counts[1][6] = budget_miss_count;
            measurement.record_joint_misses(levels, 2);
            assert_eq!(measurement.get_miss_rate(levels), 0.2);
            let is_sufficient = |levels, _| measurement.get_miss_rate(levels) == 0.0;
            adjust_levels(levels, levels, is_sufficient).to_array()
        };
        assert_eq!([select_levels(0), select_levels(2)], [[7, 7, 7], [6, 7, 6]]);
    }
}
