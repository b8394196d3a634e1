//! Transactions that replace a group of documents, and can reach a limit between two commands.
//!
//! Each deletes a document before it writes it, because the memory limit allows deletes.

use super::*;
use crate::history::ABSENT;
use rand::RngExt;

const GROUP_COUNT: u32 = 2;
const KEYS_PER_GROUP: usize = 3;
const MAX_BODY_BYTES: usize = 64 << 10;
/// One transaction in this many also lists all keys, which exceeds a limit on a large dataset, and
/// one changes every large document.
const LIMIT_PERIOD: u32 = 32;
/// The fewest documents of the maximum size that exceed the limit on the bytes of one transaction.
const LARGE_DOCUMENT_COUNT: u32 = 5;

pub struct Transactions;

pub fn list_setup_commands(large_document_bytes: usize) -> impl Iterator<Item = String> {
    let body = "x".repeat(large_document_bytes);
    (0..LARGE_DOCUMENT_COUNT).map(move |number| format!("HSET probe:large:{number} body {body}"))
}

fn list_keys(group: u32) -> impl Iterator<Item = String> {
    (0..KEYS_PER_GROUP).map(move |number| format!("probe:transaction:{group}:{number}"))
}

impl Workload for Transactions {
    const WRITES_PER_SECOND: f64 = 10.0;
    const READS_PER_SECOND: f64 = 40.0;

    fn create_write(&self, version: u32, rng: &mut SmallRng) -> (ProbeWrite, Vec<Command>) {
        let group = rng.random_range(0..GROUP_COUNT);
        let mut commands = Vec::new();
        for key in list_keys(group) {
            let body = "x".repeat(rng.random_range(1..=MAX_BODY_BYTES));
            let vector = format_vector(rng.random());
            commands.push(split_command(&format!("DEL {key}")));
            commands.push(split_command(&format!(
                "HSET {key} group {group} version {version} v {vector} body {body}"
            )));
        }
        let extra_commands = match rng.random_range(0..LIMIT_PERIOD) {
            0 => vec!["KEYS probe:transaction:*".to_owned()],
            1 => (0..LARGE_DOCUMENT_COUNT)
                .map(|number| format!("HSET probe:large:{number} version {version}"))
                .collect(),
            _ => Vec::new(),
        };
        let middle = commands.len() / 2;
        commands.splice(
            middle..middle,
            extra_commands.iter().map(|text| split_command(text)),
        );
        let write = ProbeWrite {
            probe: Probe::Transaction { group },
            value: version,
            deadline_us: None,
            outcome: Outcome::Unknown,
        };
        (write, commands)
    }

    fn create_read(&self, rng: &mut SmallRng) -> (Probe, Vec<Command>) {
        let group = rng.random_range(0..GROUP_COUNT);
        let filter = format!("@group=={group}");
        let mut commands = vec![
            create_search(INDEX_NAME, &filter, "RETURN 1 version"),
            create_knn_search(INDEX_NAME, &filter, &format_vector(rng.random())),
        ];
        commands.extend(list_keys(group).map(|key| split_command(&format!("HGET {key} version"))));
        (Probe::Transaction { group }, commands)
    }

    fn parse_values(_: Probe, position: u64, replies: &[Reply]) -> Result<Vec<u32>> {
        let mut values = Vec::new();
        for reply in replies {
            match reply {
                Reply::Nil => values.push(ABSENT),
                Reply::String(version) => values.push(parse_number(version)?),
                search_reply => {
                    let mut versions = parse_versions(search_reply, position)?;
                    versions.resize(versions.len().max(KEYS_PER_GROUP), ABSENT);
                    values.extend(versions);
                }
            }
        }
        Ok(values)
    }
}
