//! The GEO field type. A point is indexed as a number: its cell on a Z-order curve, as in Redis.
//!
//! A radius filter is the ranges of the cells that touch its circle, and a check of the rows in those that
//! cross its border. `libm` gives equal results on every platform.

use crate::key_ranges::KeyRanges;
use crate::numeric_index::{decode_numeric_key, encode_key};
use std::ops::RangeInclusive;
use vecgraft_model::GeoPoint;

const EARTH_RADIUS_METERS: f64 = 6_372_797.560856;
/// The cells of the last level are at most 0.6 m wide, and their numbers are exact in an `f64`.
const LEVEL_COUNT: u32 = 26;
/// A cover is refined until more cells cross the border. Those then have a third of the circle's area at most.
const MAX_BORDER_CELL_COUNT: usize = 64;
/// Exceeds the rounding error of a distance, which is largest between antipodes.
const DISTANCE_TOLERANCE_METERS: f64 = 1.0;

/// Parses `longitude,latitude`. A space also separates them.
pub fn parse_point(value: &[u8]) -> Option<GeoPoint> {
    let (longitude, latitude) = str::from_utf8(value)
        .ok()?
        .trim_ascii()
        .split_once([',', ' '])?;
    GeoPoint::new(longitude.parse().ok()?, latitude.trim_ascii().parse().ok()?)
}

/// Returns the great-circle distance.
pub fn compute_distance_meters(first: GeoPoint, second: GeoPoint) -> f64 {
    let compute_haversine = |degrees: f64| {
        let sine = libm::sin(degrees.to_radians() / 2.0);
        sine * sine
    };
    let scale = libm::cos(first.latitude.to_radians()) * libm::cos(second.latitude.to_radians());
    let haversine = compute_haversine(second.latitude - first.latitude)
        + scale * compute_haversine(second.longitude - first.longitude);
    2.0 * EARTH_RADIUS_METERS * libm::asin(haversine.sqrt().min(1.0))
}

/// Returns the number under which `point` is indexed.
pub(crate) fn encode_point(point: GeoPoint) -> f64 {
    let find_index = |degrees: f64, limit: f64| {
        let index = (degrees + limit) / (2.0 * limit) * f64::from(1_u32 << LEVEL_COUNT);
        spread_bits((index as u64).min((1 << LEVEL_COUNT) - 1))
    };
    (find_index(point.longitude, GeoPoint::MAX_LONGITUDE) << 1
        | find_index(point.latitude, GeoPoint::MAX_LATITUDE)) as f64
}

/// For each step, the bits that hold groups of `1 << step` bits of a spread integer.
const GROUP_MASKS: [u64; 6] = [
    0x5555_5555_5555_5555,
    0x3333_3333_3333_3333,
    0x0f0f_0f0f_0f0f_0f0f,
    0x00ff_00ff_00ff_00ff,
    0x0000_ffff_0000_ffff,
    0x0000_0000_ffff_ffff,
];

/// Moves bit `n` to bit `2 * n`.
fn spread_bits(bits: u64) -> u64 {
    (0..5).rfold(bits, |bits, step| {
        (bits | bits << (1 << step)) & GROUP_MASKS[step]
    })
}

/// Moves bit `2 * n` to bit `n`.
fn gather_bits(bits: u64) -> u64 {
    (0..5).fold(bits & GROUP_MASKS[0], |bits, step| {
        (bits | bits >> (1 << step)) & GROUP_MASKS[step + 1]
    })
}

/// One of the `4^level` cells of the map.
#[derive(Clone, Copy)]
struct Cell {
    level: u32,
    number: u64,
}

impl Cell {
    fn get_center(self) -> GeoPoint {
        let convert = |bits: u64, limit: f64| {
            ((2 * gather_bits(bits) + 1) as f64 / f64::from(1_u32 << self.level) - 1.0) * limit
        };
        GeoPoint {
            longitude: convert(self.number >> 1, GeoPoint::MAX_LONGITUDE),
            latitude: convert(self.number, GeoPoint::MAX_LATITUDE),
        }
    }

    /// Bounds the distance of its points from its center, by a path along a parallel and then a meridian.
    fn bound_radius_meters(self) -> f64 {
        let parallel_scale = libm::cos(self.get_center().latitude.to_radians());
        let degrees = GeoPoint::MAX_LATITUDE + GeoPoint::MAX_LONGITUDE * parallel_scale;
        degrees.to_radians() / f64::from(1_u32 << self.level) * EARTH_RADIUS_METERS
            + DISTANCE_TOLERANCE_METERS
    }

    fn get_keys(self) -> RangeInclusive<u64> {
        let shift = 2 * (LEVEL_COUNT - self.level);
        // Ends just below the next cell, so that adjacent ranges merge.
        encode_key((self.number << shift) as f64)
            ..=encode_key(((self.number + 1) << shift) as f64) - 1
    }
}

/// Merges adjacent cells into one range.
fn unite_cells(cells: impl Iterator<Item = Cell>) -> KeyRanges {
    KeyRanges::from_iter(cells.map(Cell::get_keys))
        .invert_keys()
        .invert_keys()
}

#[derive(Clone, Debug)]
pub(crate) struct Circle {
    center: GeoPoint,
    radius_meters: f64,
}

impl Circle {
    /// Also returns the keys of the cells that lie inside it, and of those that cross its border.
    pub fn cover_circle(center: GeoPoint, radius_meters: f64) -> (Self, [KeyRanges; 2]) {
        let (mut inner_cells, mut border_cells) = (
            Vec::new(),
            vec![Cell {
                level: 0,
                number: 0,
            }],
        );
        for level in 1..=LEVEL_COUNT {
            if border_cells.len() > MAX_BORDER_CELL_COUNT {
                break;
            }
            for number in (std::mem::take(&mut border_cells).into_iter())
                .flat_map(|parent| 4 * parent.number..4 * parent.number + 4)
            {
                let cell = Cell { level, number };
                let excess = compute_distance_meters(center, cell.get_center()) - radius_meters;
                if excess.abs() <= cell.bound_radius_meters() {
                    border_cells.push(cell);
                } else if excess < 0.0 {
                    inner_cells.push(cell);
                }
            }
        }
        (
            Self {
                center,
                radius_meters,
            },
            [inner_cells, border_cells].map(|cells| unite_cells(cells.into_iter())),
        )
    }

    /// As in Redis, a stored point counts as the center of its cell.
    #[inline]
    pub fn contains_key(&self, key: u64) -> bool {
        let cell = Cell {
            level: LEVEL_COUNT,
            number: decode_numeric_key(key) as u64,
        };
        compute_distance_meters(self.center, cell.get_center()) <= self.radius_meters
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compute_the_hash_and_the_distance_of_redis() {
        let [palermo, catania] = ["13.361389,38.115556", " 15.087269 37.502669"]
            .map(|text| parse_point(text.as_bytes()).unwrap());
        assert_eq!(encode_point(palermo), 3_479_099_956_230_698.0);
        assert_eq!(compute_distance_meters(palermo, catania).round(), 166_274.0);
    }

    #[test]
    fn cover_every_point_of_a_circle_at_any_size_and_location() {
        let mut state = 1_u64;
        let mut draw_fraction = || {
            state = xxhash_rust::xxh3::xxh3_64(&state.to_le_bytes());
            state as i64 as f64 / i64::MAX as f64
        };
        let create_point = |longitude: f64, latitude: f64| GeoPoint {
            longitude: (longitude + 180.0).rem_euclid(360.0) - 180.0,
            latitude: latitude.clamp(-GeoPoint::MAX_LATITUDE, GeoPoint::MAX_LATITUDE),
        };
        for step in 0..600 {
            let longitude = if step % 3 == 0 {
                180.0
            } else {
                180.0 * draw_fraction()
            };
            let center = create_point(longitude, 100.0 * draw_fraction());
            let degrees = 200.0 * 1e-8_f64.powf(draw_fraction().abs());
            let radius_meters = degrees.to_radians() * EARTH_RADIUS_METERS;
            let (circle, [inner_keys, border_keys]) = Circle::cover_circle(center, radius_meters);
            for _ in 0..300 {
                let point = create_point(
                    center.longitude + 4.0 * degrees * draw_fraction(),
                    center.latitude + 1.5 * degrees * draw_fraction(),
                );
                let (key, distance) = (
                    encode_key(encode_point(point)),
                    compute_distance_meters(center, point),
                );
                let is_match = inner_keys.contains_key(key)
                    || border_keys.contains_key(key) && circle.contains_key(key);
                assert!(
                    is_match == (distance <= radius_meters)
                        || (distance - radius_meters).abs() < 0.4,
                    "{point:?} and {circle:?}"
                );
            }
        }
    }
}
