//! The number that selects every format that one release may have to read from another.
//!
//! Invariant: no file or record has a format of a version above the cluster version that its writer
//! has applied, and no message has one above the version of its connection. So every release that
//! supports the cluster version can replace any node.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static SUPPORTS_TEST_VERSION: AtomicBool = AtomicBool::new(false);

#[derive(
    Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct ClusterVersion(#[n(0)] pub u8);

impl ClusterVersion {
    /// The oldest version that this release writes. It also reads the files of all earlier ones.
    pub const OLDEST: Self = Self(4);
    pub const V5: Self = Self(5);
    /// The version of this release, at which a new cluster starts.
    pub const RELEASED: Self = Self::V5;
    /// Stands for the next release in tests of upgrades. Its records, snapshot manifests and consensus
    /// states have encodings that no release can read.
    pub const TEST: Self = Self(Self::RELEASED.0 + 1);

    /// Returns the latest version that this process reads and writes.
    #[inline]
    pub fn get_latest() -> Self {
        match SUPPORTS_TEST_VERSION.load(Relaxed) {
            true => Self::TEST,
            false => Self::RELEASED,
        }
    }

    /// The failpoint `next-version`. Call it before the process opens a file or a connection.
    pub fn enable_test_version() {
        SUPPORTS_TEST_VERSION.store(true, Relaxed);
    }

    /// Returns the cluster version at which data of `format_version` are continued.
    #[inline]
    pub fn from_format_version(format_version: u8) -> Result<Self, LaterFormatError> {
        match format_version <= Self::get_latest().0 {
            true => Ok(Self(format_version).max(Self::OLDEST)),
            false => Err(LaterFormatError { format_version }),
        }
    }

    /// Converts the body of a file between the released encoding and that of [`Self::TEST`].
    pub fn toggle_test_encoding(body: &[u8]) -> Vec<u8> {
        body.iter().map(|byte| !byte).collect()
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::OLDEST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A later release has written the data. This is an incompatibility, never damage.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error(
    "its format version is {format_version}: this release reads versions up to {}; the data is \
     intact, so start a later release on it",
    ClusterVersion::get_latest()
)]
pub struct LaterFormatError {
    pub format_version: u8,
}
