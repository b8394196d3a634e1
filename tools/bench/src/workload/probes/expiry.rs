//! Groups of keys with one deadline. The `version` of a document is the size of its group.

use super::*;
use crate::history::{ABSENT, get_time_us};
use crate::workload::schema::{self, parse_match_count};
use crate::workload::writer::MAX_LIFETIME_MS;
use rand::RngExt;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

/// Above the groups of the transaction probes, which share the index.
const FIRST_GROUP: u32 = 1000;
const SMALL_KEY_COUNT: u32 = 20;
/// More than a node deletes at one position.
const LARGE_KEY_COUNT: u32 = 3000;
const LARGE_GROUP_PERIOD: u32 = 8;
/// Further keys of a group have no vector, which keeps its transaction short.
const MAX_VECTOR_COUNT: u32 = 256;
/// Readers choose among this many of the latest groups, which span twice the longest lifetime.
const READ_GROUP_COUNT: u32 = 8;
/// Keys of a group that one `EXISTS` tests, at even distances.
const SAMPLED_KEY_COUNT: u32 = 10;

#[derive(Default)]
pub struct Expiry {
    latest_sequence_number: AtomicU32,
}

fn get_key_count(group: u32) -> u32 {
    if group.is_multiple_of(LARGE_GROUP_PERIOD) {
        LARGE_KEY_COUNT
    } else {
        SMALL_KEY_COUNT
    }
}

fn format_key(group: u32, number: u32) -> String {
    format!("probe:expiry:{group}:{number}")
}

impl Workload for Expiry {
    const WRITES_PER_SECOND: f64 = 2.0;
    const READS_PER_SECOND: f64 = 40.0;

    fn create_write(&self, sequence_number: u32, rng: &mut SmallRng) -> (ProbeWrite, Vec<Command>) {
        self.latest_sequence_number.store(sequence_number, Relaxed);
        let group = FIRST_GROUP + sequence_number;
        let key_count = get_key_count(group);
        let lifetime_ms = u64::from(rng.random_range(MAX_LIFETIME_MS / 4..=MAX_LIFETIME_MS));
        let deadline_us = get_time_us() + lifetime_ms * 1000;
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH);
        let deadline_unix_ms = unix_time.unwrap_or_default().as_millis() as u64 + lifetime_ms;
        let mut commands = Vec::new();
        for number in 0..key_count {
            let key = format_key(group, number);
            let mut command = format!("HSET {key} group {group} version {key_count}");
            if number < MAX_VECTOR_COUNT {
                command += &format!(" v {}", format_vector(rng.random()));
            }
            commands.push(split_command(&command));
            commands.push(split_command(&format!(
                "PEXPIREAT {key} {deadline_unix_ms}"
            )));
        }
        let write = ProbeWrite {
            probe: Probe::Expiry { group },
            value: key_count,
            deadline_us: Some(deadline_us),
            outcome: Outcome::Unknown,
        };
        (write, commands)
    }

    fn create_read(&self, rng: &mut SmallRng) -> (Probe, Vec<Command>) {
        let age = rng.random_range(0..READ_GROUP_COUNT);
        let group = FIRST_GROUP
            + self
                .latest_sequence_number
                .load(Relaxed)
                .saturating_sub(age);
        let filter = format!("@group=={group}");
        let key_step = get_key_count(group) / SAMPLED_KEY_COUNT;
        let mut exists = split_command("EXISTS");
        exists.extend((0..SAMPLED_KEY_COUNT).map(|index| format_key(group, index * key_step)));
        let create_count = |index_name, query: &str| create_search(index_name, query, "LIMIT 0 0");
        let commands = vec![
            exists,
            create_knn_search(INDEX_NAME, &filter, &format_vector(rng.random())),
            split_command("DBSIZE"),
            create_count(INDEX_NAME, &filter),
            create_count(INDEX_NAME, "*"),
            create_count(INDEX_NAME, &format!("-({filter})")),
            create_count(schema::INDEX_NAME, "*"),
        ];
        (Probe::Expiry { group }, commands)
    }

    /// Each value is the size of the group according to one command.
    fn parse_values(probe: Probe, position: u64, replies: &[Reply]) -> Result<Vec<u32>> {
        let (Probe::Expiry { group }, [exists, knn, database_size, counts @ ..]) = (probe, replies)
        else {
            bail!("expected 7 replies, got {replies:?}");
        };
        let parse_count = |reply| anyhow::Ok(parse_match_count(reply)? as i64);
        let counts = counts.iter().map(parse_count).collect::<Result<Vec<_>>>()?;
        let [group_count, probe_count, other_count, dataset_count] = counts[..] else {
            bail!("expected 4 counts, got {counts:?}");
        };
        let key_count = i64::from(get_key_count(group));
        let sizes = [
            exists.get_integer()? * key_count / i64::from(SAMPLED_KEY_COUNT),
            parse_versions(knn, position)?.len() as i64 * key_count / NEIGHBOR_COUNT as i64,
            group_count,
            probe_count - other_count,
            // One key holds the dataset's spec.
            database_size.get_integer()? - 1 - dataset_count - other_count,
        ];
        let convert_size = |size| match size {
            0 => Ok(ABSENT),
            _ => u32::try_from(size).with_context(|| format!("the group's sizes are {sizes:?}")),
        };
        sizes.into_iter().map(convert_size).collect()
    }
}
