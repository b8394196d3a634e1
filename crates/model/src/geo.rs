//! Locations, for GEO fields.

/// In degrees.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct GeoPoint {
    pub longitude: f64,
    pub latitude: f64,
}

impl GeoPoint {
    pub const MAX_LONGITUDE: f64 = 180.0;
    /// That of the Web Mercator projection, as in Redis.
    pub const MAX_LATITUDE: f64 = 85.05112878;
    pub const EXPECTED_FORM: &str =
        "a longitude from -180 to 180, and a latitude from -85.05112878 to 85.05112878";

    /// Returns `None` if a coordinate is out of range.
    pub fn new(longitude: f64, latitude: f64) -> Option<Self> {
        (longitude.abs() <= Self::MAX_LONGITUDE && latitude.abs() <= Self::MAX_LATITUDE).then_some(
            Self {
                longitude,
                latitude,
            },
        )
    }
}
