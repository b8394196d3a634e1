//! The catalog as version 2 of the record and manifest formats stores it. This type never changes.

use crate::expired_times::ExpiredTimes;
use crate::{catalog, version_3};
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Catalog {
    prefix: version_3::CatalogPrefix,
    expired_through_unix_ms: u64,
}

impl From<Catalog> for catalog::Catalog {
    fn from(old: Catalog) -> Self {
        let mut expired_times = ExpiredTimes::default();
        expired_times.set_bound(0, old.expired_through_unix_ms);
        Self::from(version_3::Catalog {
            prefix: old.prefix,
            expired_times,
            backfilled_ids: Vec::new(),
        })
    }
}
