//! An index to which `FT.ALTER` adds one field after another, each over the hash field `version`.
//!
//! Only the backfill adds the constant documents to a field, and each write replaces the others.

use super::*;
use crate::history::ABSENT;
use crate::workload::schema::parse_match_count;
use rand::RngExt;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

const ALTERED_INDEX_NAME: &str = "probes-altered";
const CONSTANT_KEY_COUNT: usize = 200;
const WRITTEN_KEY_COUNT: usize = 4;
const WRITES_PER_ADDED_FIELD: u32 = 10;
const MAX_ADDED_FIELD_COUNT: u32 = 250;

#[derive(Default)]
pub struct AddedFields {
    last_field_number: AtomicU32,
}

/// Every second document has no vector.
fn format_write(name: &str, number: usize, version: i64) -> String {
    let vector =
        (number % 2 == 1).then(|| format!(" v {}", format_vector(version as u32 ^ number as u32)));
    format!(
        "HSET probe:altered:{name}:{number} version {version}{}",
        vector.unwrap_or_default()
    )
}

pub fn list_setup_commands() -> impl Iterator<Item = String> {
    let create_index = format!("FT.CREATE {ALTERED_INDEX_NAME} PREFIX 1 probe:altered: {SCHEMA}");
    let writes = (0..CONSTANT_KEY_COUNT).map(|number| format_write("constant", number, -1));
    std::iter::once(create_index).chain(writes)
}

impl Workload for AddedFields {
    const WRITES_PER_SECOND: f64 = 10.0;
    const READS_PER_SECOND: f64 = 40.0;

    fn create_write(&self, version: u32, _: &mut SmallRng) -> (ProbeWrite, Vec<Command>) {
        let mut commands = Vec::from_iter(
            (0..WRITTEN_KEY_COUNT).map(|number| format_write("written", number, version.into())),
        );
        let field_number = version / WRITES_PER_ADDED_FIELD;
        if version.is_multiple_of(WRITES_PER_ADDED_FIELD) && field_number < MAX_ADDED_FIELD_COUNT {
            let command = format!(
                "FT.ALTER {ALTERED_INDEX_NAME} SCHEMA ADD version AS f{field_number} NUMERIC"
            );
            commands.insert(WRITTEN_KEY_COUNT / 2, command);
            self.last_field_number.store(field_number, Relaxed);
        }
        let write = ProbeWrite {
            probe: Probe::AddedField,
            value: version,
            deadline_us: None,
            outcome: Outcome::Unknown,
        };
        (
            write,
            commands.iter().map(|text| split_command(text)).collect(),
        )
    }

    fn create_read(&self, rng: &mut SmallRng) -> (Probe, Vec<Command>) {
        let last_number = self.last_field_number.load(Relaxed);
        let number = rng.random_range(last_number.saturating_sub(8)..=last_number);
        let commands = vec![
            create_search(ALTERED_INDEX_NAME, &format!("@f{number}<0"), "LIMIT 0 0"),
            create_search(
                ALTERED_INDEX_NAME,
                &format!("@f{number}>=0"),
                "RETURN 1 version",
            ),
        ];
        (Probe::AddedField, commands)
    }

    fn parse_values(_: Probe, position: u64, replies: &[Reply]) -> Result<Vec<u32>> {
        let count = parse_match_count(&replies[0])?;
        ensure!(
            count == CONSTANT_KEY_COUNT,
            "the added field has {count} constant documents: expected {CONSTANT_KEY_COUNT}"
        );
        let mut versions = parse_versions(&replies[1], position)?;
        versions.resize(versions.len().max(WRITTEN_KEY_COUNT), ABSENT);
        Ok(versions)
    }
}
