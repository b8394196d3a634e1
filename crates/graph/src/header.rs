//! The replicated state of a graph besides its rows. Every delta overwrites it.

use crate::GraphError;
use crate::cells::table::CellChanges;
use crate::rows::DEAD_STATES;
use serde::{Deserialize, Serialize};

/// Version of the delta and header encodings. It is their first byte.
const FORMAT_VERSION: u8 = 3;
/// The first byte of the input of `hash_value`. Stored link digests depend on it.
const HASH_PREFIX: u8 = 1;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct SlotCounts {
    /// All slots are below this bound. It never decreases.
    pub slot_count: u32,
    pub live_count: u32,
    pub dead_count: u32,
}

impl SlotCounts {
    pub fn get_free_count(self) -> u32 {
        self.slot_count - self.live_count - self.dead_count
    }
}

/// Progress in freeing the *expiring* slots: those that were dead when the sweep began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Sweep {
    #[default]
    Idle,
    /// Only rows in `cursor..end` and expiring rows can still link to an expiring slot.
    Repairing { cursor: u32, end: u32 },
    /// Expiring slots are unreachable, and those below `cursor` are free.
    Releasing { cursor: u32, end: u32 },
}

/// Progress in repairing the rows that hubs emptied under the pruning of earlier releases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum LinkCheck {
    /// The value that those releases stored.
    #[default]
    Unchecked,
    /// The audit has found such a row.
    Due,
    /// The current sweep links those rows again.
    Running,
    Finished,
}

/// Decides when the quantizer is checked and replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrainingState {
    /// Inserts that remain until the next check.
    pub insert_countdown: u32,
    /// Size of the last training sample.
    pub sample_count: u32,
    /// The quantizer's error, measured when training last ran.
    pub error_ratio: f32,
    /// The next quantizer's codes exist for the slots below this bound.
    pub recode_cursor: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub counts: SlotCounts,
    /// Where the scan for free slots starts.
    pub allocation_cursor: u32,
    pub sweep: Sweep,
    /// Selects the state of newly deleted slots. It flips when a sweep begins.
    pub is_odd_sweep: bool,
    pub training: TrainingState,
    pub link_check: LinkCheck,
}

impl Header {
    pub fn get_dead_state(&self) -> u8 {
        DEAD_STATES[usize::from(self.is_odd_sweep)]
    }

    pub fn get_expiring_state(&self) -> u8 {
        DEAD_STATES[usize::from(!self.is_odd_sweep)]
    }

    /// Checks that the counts, cursors and `entry_points` are within the slot count.
    pub fn validate_bounds(&self, entry_points: &[u32]) -> Result<(), GraphError> {
        let SlotCounts {
            slot_count,
            live_count,
            dead_count,
        } = self.counts;
        let (cursor, end) = match self.sweep {
            Sweep::Idle => (0, 0),
            Sweep::Repairing { cursor, end } | Sweep::Releasing { cursor, end } => (cursor, end),
        };
        let bounds = [
            end,
            self.allocation_cursor,
            self.training.recode_cursor,
            live_count.saturating_add(dead_count),
        ];
        if slot_count == u32::MAX || cursor > end || bounds.iter().any(|&bound| bound > slot_count)
        {
            return Err(GraphError::from_malformed(format!(
                "{self:?} exceeds its slot_count"
            )));
        }
        match entry_points.iter().find(|&&node| node >= slot_count) {
            Some(node) => Err(GraphError::from_malformed(format!(
                "entry point {node} is not below slot_count {slot_count}"
            ))),
            None => Ok(()),
        }
    }
}

/// Returns the format version followed by `value`.
pub fn encode_versioned(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("encoding into a vector cannot fail")
}

type DecodedParts<'a, Value, Codes> = (Value, Option<Codes>, CellChanges, &'a [u8]);

/// Decodes the output of [`encode_versioned`] for `(Value, Codes, CellChanges)`, and returns the bytes after
/// it too. Version 1 has only the first part, and version 2 the first two.
pub fn decode_versioned<'a, Value: Deserialize<'a>, Codes: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<DecodedParts<'a, Value, Codes>, GraphError> {
    fn take_part<'a, Part: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<Part, GraphError> {
        let part;
        (part, *bytes) = postcard::take_from_bytes(bytes).map_err(GraphError::from_malformed)?;
        Ok(part)
    }
    let (&version, mut bytes) =
        (bytes.split_first()).ok_or_else(|| GraphError::from_malformed("the input is empty"))?;
    if !(1..=FORMAT_VERSION).contains(&version) {
        return Err(GraphError::from_malformed(format!(
            "format version is {version}: expected 1 to {FORMAT_VERSION}"
        )));
    }
    let value = take_part(&mut bytes)?;
    let codes = (version >= 2).then(|| take_part(&mut bytes)).transpose()?;
    let cells = (version >= 3).then(|| take_part(&mut bytes)).transpose()?;
    Ok((value, codes, cells.unwrap_or_default(), bytes))
}

pub fn hash_value(value: &impl Serialize) -> u64 {
    let bytes = postcard::to_extend(value, vec![HASH_PREFIX]);
    xxhash_rust::xxh3::xxh3_64(&bytes.expect("encoding into a vector cannot fail"))
}
