//! An alias that moves among indexes with disjoint, constant documents. The `version` of a document
//! is the number of its index.

use super::*;
use rand::RngExt;

const ALIAS_NAME: &str = "probe-alias";
const INDEX_COUNT: u32 = 3;
const DOCUMENTS_PER_INDEX: u32 = 12;

pub struct Aliases;

pub fn list_setup_commands() -> Vec<String> {
    let mut commands = Vec::new();
    for index in 0..INDEX_COUNT {
        let prefix = format!("probe:alias:{index}:");
        commands.push(format!(
            "FT.CREATE {INDEX_NAME}-{index} PREFIX 1 {prefix} {SCHEMA}"
        ));
        commands.extend((0..DOCUMENTS_PER_INDEX).map(|number| {
            let vector = format_vector(number);
            format!("HSET {prefix}{number} version {index} v {vector}")
        }));
    }
    commands.push(format!("FT.ALIASUPDATE {ALIAS_NAME} {INDEX_NAME}-0"));
    commands
}

impl Workload for Aliases {
    const WRITES_PER_SECOND: f64 = 50.0;
    const READS_PER_SECOND: f64 = 100.0;

    fn create_write(&self, sequence_number: u32, _: &mut SmallRng) -> (ProbeWrite, Vec<Command>) {
        let index = (sequence_number + 1) % INDEX_COUNT;
        let write = ProbeWrite {
            probe: Probe::Alias,
            value: index,
            deadline_us: None,
            outcome: Outcome::Unknown,
        };
        let command = format!("FT.ALIASUPDATE {ALIAS_NAME} {INDEX_NAME}-{index}");
        (write, vec![split_command(&command)])
    }

    fn create_read(&self, rng: &mut SmallRng) -> (Probe, Vec<Command>) {
        let search_count = if rng.random_ratio(1, 4) { 4 } else { 1 };
        let draw_search = |_| match rng.random_range(0..3) {
            0 => create_search(ALIAS_NAME, "@version>=0", "RETURN 1 version"),
            1 => create_knn_search(ALIAS_NAME, "@version>=0", &format_vector(rng.random())),
            _ => create_knn_search(ALIAS_NAME, "*", &format_vector(rng.random())),
        };
        (Probe::Alias, (0..search_count).map(draw_search).collect())
    }

    fn parse_values(_: Probe, position: u64, replies: &[Reply]) -> Result<Vec<u32>> {
        let mut values = Vec::new();
        for reply in replies {
            let versions = parse_versions(reply, position)?;
            ensure!(
                versions.len() == NEIGHBOR_COUNT,
                "expected {NEIGHBOR_COUNT} hits, got {reply:?}"
            );
            values.extend(versions);
        }
        Ok(values)
    }
}
