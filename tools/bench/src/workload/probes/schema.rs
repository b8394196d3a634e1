//! An index that keeps gaining TEXT fields by `FT.ALTER`. Each of its constant documents has one of
//! those fields, so the matches of a search in all fields show which ones are indexed, and how far.

use super::*;
use crate::history::ABSENT;
use std::collections::BTreeSet;

/// After this many fields the index is created again.
const FIELD_COUNT: u32 = 40;
/// Half of them have a vector.
const DOCUMENTS_PER_FIELD: u32 = 8;
const ALTERED_INDEX_NAME: &str = "probes-schema";

pub struct Schema;

fn format_creation() -> String {
    let schema = SCHEMA.trim_start_matches("SKIPINITIALSCAN ");
    format!("FT.CREATE {ALTERED_INDEX_NAME} PREFIX 1 probe:schema: {schema}")
}

pub fn list_setup_commands() -> Vec<String> {
    let format_write = |number: u32| {
        let vector_field = if number.is_multiple_of(2) {
            "v"
        } else {
            "unindexed"
        };
        let (field, vector) = (number / DOCUMENTS_PER_FIELD, format_vector(number));
        format!("HSET probe:schema:{number} t{field} word {vector_field} {vector}")
    };
    let writes = (0..FIELD_COUNT * DOCUMENTS_PER_FIELD).map(format_write);
    [format_creation()].into_iter().chain(writes).collect()
}

impl Workload for Schema {
    const WRITES_PER_SECOND: f64 = 4.0;
    const READS_PER_SECOND: f64 = 50.0;

    fn create_write(&self, sequence_number: u32, _: &mut SmallRng) -> (ProbeWrite, Vec<Command>) {
        let write = ProbeWrite {
            probe: Probe::Schema,
            value: sequence_number,
            deadline_us: None,
            outcome: Outcome::Unknown,
        };
        let (field, mut commands) = (sequence_number % FIELD_COUNT, Vec::new());
        if field == 0 && sequence_number > 0 {
            commands = vec![
                format!("FT.DROPINDEX {ALTERED_INDEX_NAME}"),
                format_creation(),
            ];
        }
        commands.push(format!(
            "FT.ALTER {ALTERED_INDEX_NAME} SCHEMA ADD t{field} AS {sequence_number} TEXT"
        ));
        (
            write,
            commands.iter().map(|text| split_command(text)).collect(),
        )
    }

    fn create_read(&self, _: &mut SmallRng) -> (Probe, Vec<Command>) {
        let info = split_command(&format!("FT.INFO {ALTERED_INDEX_NAME}"));
        let search = create_search(ALTERED_INDEX_NAME, "word", "LIMIT 0 0");
        (Probe::Schema, vec![info, search])
    }

    fn parse_values(_: Probe, _: u64, replies: &[Reply]) -> Result<Vec<u32>> {
        let [info, search] = replies else {
            bail!("expected two replies, got {replies:?}");
        };
        let (mut identifiers, mut value) = (BTreeSet::new(), ABSENT);
        for field in info.find_entry("attributes")?.get_elements()? {
            if field.find_entry("type")?.get_text()? == "TEXT" {
                identifiers.insert(field.find_entry("identifier")?.get_text()?);
                value = parse_number(field.find_entry("attribute")?.get_bytes()?)?;
            }
        }
        let match_count = search.get_elements()?[0].get_integer()? as u32;
        let full_count = identifiers.len() as u32 * DOCUMENTS_PER_FIELD;
        let is_valid = match info.find_entry("indexing")?.get_integer()? {
            0 => match_count == full_count,
            _ => match_count <= full_count && match_count.is_multiple_of(DOCUMENTS_PER_FIELD),
        };
        ensure!(
            is_valid,
            "{match_count} documents match in fields that {full_count} have"
        );
        Ok(vec![value])
    }
}
