//! A sum of floats that is exact until it is read, and so independent of their order.

/// Every finite `f64` is a multiple of 2 to this power.
const UNIT_EXPONENT: i32 = -1074;
const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
/// The largest `f64` has 2,098 bits in units, and the last limb takes the carries.
const LIMB_COUNT: usize = 34;

pub(super) struct ExactSum {
    /// Limb `n` counts 2^(64 n) units. An addend changes it by less than 2^64, so none overflows.
    limbs: [i128; LIMB_COUNT],
    /// The sum of the addends that are not finite.
    non_finite_sum: f64,
}

impl Default for ExactSum {
    fn default() -> Self {
        Self {
            limbs: [0; LIMB_COUNT],
            non_finite_sum: 0.0,
        }
    }
}

impl ExactSum {
    #[inline]
    pub fn add_number(&mut self, number: f64) {
        if !number.is_finite() {
            self.non_finite_sum += number;
            return;
        }
        let bits = number.abs().to_bits();
        // A subnormal number has the scale of the least normal one, and no leading bit.
        let shift = (bits >> FRACTION_BITS).max(1) - 1;
        let mantissa = (bits - (shift << FRACTION_BITS)) as i64;
        let addend = i128::from(if number < 0.0 { -mantissa } else { mantissa }) << (shift % 64);
        let limb_index = (shift / 64) as usize;
        self.limbs[limb_index] += i128::from(addend as u64);
        self.limbs[limb_index + 1] += addend >> 64;
    }

    /// Returns the nearest float, and of two the even one.
    pub fn compute_sum(&self) -> f64 {
        if self.non_finite_sum != 0.0 {
            return self.non_finite_sum;
        }
        match self.compute_magnitude(1) {
            Some(magnitude) => magnitude,
            None => -self.compute_magnitude(-1).expect("the sum is negative"),
        }
    }

    /// Returns `sign` times the sum, unless that is negative.
    fn compute_magnitude(&self, sign: i128) -> Option<f64> {
        let mut carry = 0;
        let words = self.limbs.map(|limb| {
            let sum = sign * limb + carry;
            carry = sum >> 64;
            sum as u64
        });
        let low_index = (words.iter().rposition(|&word| word != 0).unwrap_or(0)).saturating_sub(1);
        // Only a tie depends on the lower words, and with them the top has over 64 bits.
        let is_inexact = words[..low_index].iter().any(|&word| word != 0);
        let top = u128::from(words[low_index + 1]) << 64
            | u128::from(words[low_index])
            | u128::from(is_inexact);
        (carry == 0).then(|| libm::scalbn(top as f64, 64 * low_index as i32 + UNIT_EXPONENT))
    }
}

impl FromIterator<f64> for ExactSum {
    fn from_iter<Numbers: IntoIterator<Item = f64>>(numbers: Numbers) -> Self {
        let mut sum = Self::default();
        (numbers.into_iter()).for_each(|number| sum.add_number(number));
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use num_rational::BigRational;
    use num_traits::ToPrimitive;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    fn compute_sum(numbers: &[f64]) -> f64 {
        ExactSum::from_iter(numbers.iter().copied()).compute_sum()
    }

    #[test]
    fn round_like_the_sum_of_exact_fractions() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..3000 {
            let (center, spread) = (
                [0, 1023, 2046, random.random_range(0..2047)][random.random_range(0..4)],
                [1, 4, 60, 200][random.random_range(0..4)],
            );
            let numbers = Vec::from_iter((0..random.random_range(0..6)).map(|_| {
                let exponent: i64 = center + random.random_range(-spread..spread);
                // Short mantissas make ties and cancellations frequent.
                let fraction =
                    random.random::<u64>() >> 12 & u64::MAX << random.random_range(0..53);
                let sign = u64::from(random.random::<bool>()) << 63;
                f64::from_bits(sign | (exponent.clamp(0, 2046) as u64) << 52 | fraction)
            }));
            let fractions = (numbers.iter()).map(|&own| BigRational::from_float(own).unwrap());
            let expected = fractions.sum::<BigRational>().to_f64().unwrap();
            assert_eq!(compute_sum(&numbers), expected, "{numbers:?}");
        }
    }

    #[test]
    fn overflow_only_in_the_result() {
        assert_eq!(compute_sum(&[f64::MAX, f64::MAX, f64::MIN]), f64::MAX);
        assert_eq!(compute_sum(&[f64::MIN, f64::MIN]), f64::NEG_INFINITY);
        assert_eq!(compute_sum(&[f64::INFINITY, -1.0]), f64::INFINITY);
        assert!(compute_sum(&[f64::INFINITY, f64::NEG_INFINITY]).is_nan());
    }
}
