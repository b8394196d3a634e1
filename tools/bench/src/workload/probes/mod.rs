//! Clients for aliases, added fields, large transactions and expiry deadlines.
//!
//! Invariant: their keys start with `probe:`, and exist only between `create_probes` and
//! `remove_probes`, so an audit does not see them.

mod added_fields;
mod aliases;
mod expiry;
mod transactions;

use super::writer::classify_refusal;
use crate::client::driver::{Client, DriverOptions, Target, start_clients};
use crate::client::resp::{Reply, encode_command, get_error_prefix, parse_number};
use crate::client::{Cluster, Connection};
use crate::history::probes::{Probe, ProbeRead, ProbeWrite};
use crate::history::{EventKind, Outcome};
use crate::task::Task;
use anyhow::{Context, Result, bail, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::sync::Arc;
use std::time::Duration;

/// Covers every key of every probe. The names of the other probe indexes start with it.
const INDEX_NAME: &str = "probes";
const SCHEMA: &str = "SKIPINITIALSCAN SCHEMA group NUMERIC version NUMERIC \
                      v VECTOR HNSW 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2";
const NEIGHBOR_COUNT: usize = 10;
/// Lets several writes of one probe share a batch.
const WRITE_PIPELINE_DEPTH: usize = 8;

type Command = Vec<String>;

/// One kind of probe. A request of several commands is sent as a transaction.
trait Workload: Send + Sync + 'static {
    const WRITES_PER_SECOND: f64;
    /// On each node.
    const READS_PER_SECOND: f64;

    /// `sequence_number` counts the writes from 0. The outcome is filled in later.
    fn create_write(&self, sequence_number: u32, rng: &mut SmallRng) -> (ProbeWrite, Vec<Command>);

    fn create_read(&self, rng: &mut SmallRng) -> (Probe, Vec<Command>);

    /// Takes one reply for each command of `create_read`.
    fn parse_values(probe: Probe, position: u64, replies: &[Reply]) -> Result<Vec<u32>>;
}

/// Creates the probes' indexes, and starts a writer of each kind and its readers on every node.
pub fn start_probes(
    cluster: &Arc<Cluster>,
    seed: u64,
    large_document_bytes: usize,
    adds_fields: bool,
    timeout: Duration,
) -> Result<Vec<Task>> {
    let starter = Starter {
        min_position: create_probes(cluster, large_document_bytes, adds_fields)
            .context("cannot create the probe indexes")?,
        cluster,
        seed,
        timeout,
    };
    let mut tasks = starter.start_workload(aliases::Aliases);
    tasks.extend(starter.start_workload(transactions::Transactions));
    tasks.extend(starter.start_workload(expiry::Expiry::default()));
    if adds_fields {
        tasks.extend(starter.start_workload(added_fields::AddedFields::default()));
    }
    Ok(tasks)
}

/// Returns a position at which the probes have their initial values.
fn create_probes(cluster: &Cluster, large_document_bytes: usize, adds_fields: bool) -> Result<u64> {
    remove_probes(cluster)?;
    let mut connection = cluster.connect_node(cluster.get_primary())?;
    let create_index = format!("FT.CREATE {INDEX_NAME} PREFIX 1 probe: {SCHEMA}");
    let mut position = 0;
    let commands = std::iter::once(create_index)
        .chain(aliases::list_setup_commands())
        .chain(added_fields::list_setup_commands().filter(|_| adds_fields))
        .chain(transactions::list_setup_commands(large_document_bytes));
    for command in commands {
        position = call_with_position(&mut connection, &command)?;
    }
    Ok(position)
}

/// Removes the probes' indexes, alias and keys, if they exist.
pub fn remove_probes(cluster: &Cluster) -> Result<()> {
    let mut connection = cluster.connect_node(cluster.get_primary())?;
    for name in connection.call_command(&["FT._LIST"])?.get_elements()? {
        if name.get_text()?.starts_with(INDEX_NAME) {
            connection.call_command(&["FT.DROPINDEX", name.get_text()?, "DD"])?;
        }
    }
    Ok(())
}

/// The arguments of `command` are separated by spaces.
pub fn call_with_position(connection: &mut Connection, command: &str) -> Result<u64> {
    let arguments = Vec::from_iter(["WITHPOSITION"].into_iter().chain(command.split(' ')));
    Ok(connection.call_command(&arguments)?.split_position()?.0)
}

struct Starter<'a> {
    cluster: &'a Arc<Cluster>,
    seed: u64,
    min_position: u64,
    timeout: Duration,
}

impl Starter<'_> {
    fn start_workload<W: Workload>(&self, workload: W) -> Vec<Task> {
        let workload = Arc::new(workload);
        let create_options = |target, pipeline_depth, rate| DriverOptions {
            target,
            connection_count: 1,
            pipeline_depth,
            requests_per_second: Some(rate),
            schedule: Default::default(),
            timeout: self.timeout,
        };
        let writer = ProbeWriter {
            workload: Arc::clone(&workload),
            rng: SmallRng::seed_from_u64(!self.seed),
            write_count: 0,
        };
        let options = create_options(Target::Primary, WRITE_PIPELINE_DEPTH, W::WRITES_PER_SECOND);
        let mut tasks = vec![start_clients(self.cluster, options, vec![writer])];
        for node in 0..self.cluster.list_routers().end {
            let reader = ProbeReader {
                workload: Arc::clone(&workload),
                rng: SmallRng::seed_from_u64(self.seed ^ node as u64),
                prefix: format!("WITHPOSITION MIN {}", self.min_position),
            };
            let options = create_options(Target::Node(node), 1, W::READS_PER_SECOND);
            tasks.push(start_clients(self.cluster, options, vec![reader]));
        }
        tasks
    }
}

struct ProbeWriter<W> {
    workload: Arc<W>,
    rng: SmallRng,
    write_count: u32,
}

impl<W: Workload> Client for ProbeWriter<W> {
    type Request = ProbeWrite;

    fn encode_request(&mut self, _: u64, output: &mut Vec<u8>) -> Option<(ProbeWrite, usize)> {
        let (write, commands) = self.workload.create_write(self.write_count, &mut self.rng);
        self.write_count += 1;
        Some((write, encode_commands(output, "WITHPOSITION", &commands)))
    }

    fn handle_reply(&mut self, write: ProbeWrite, reply: &Reply) -> Result<Option<EventKind>> {
        let outcome = match classify_refusal(reply).with_context(|| format!("{:?}", write.probe))? {
            Some(outcome) => outcome,
            None => Outcome::Acknowledged {
                position: reply.split_position()?.0,
            },
        };
        let write = ProbeWrite { outcome, ..write };
        Ok(Some(EventKind::ProbeWrite(write.into())))
    }
}

struct ProbeReader<W> {
    workload: Arc<W>,
    rng: SmallRng,
    prefix: String,
}

impl<W: Workload> Client for ProbeReader<W> {
    /// The probe and the number of commands that read it.
    type Request = (Probe, usize);

    fn encode_request(&mut self, _: u64, output: &mut Vec<u8>) -> Option<(Self::Request, usize)> {
        let (probe, commands) = self.workload.create_read(&mut self.rng);
        let reply_count = encode_commands(output, &self.prefix, &commands);
        Some(((probe, commands.len()), reply_count))
    }

    fn handle_reply(
        &mut self,
        (probe, command_count): Self::Request,
        reply: &Reply,
    ) -> Result<Option<EventKind>> {
        // The node may not have the `FT.ALTER` yet, or that was not applied.
        let lacks_field = probe == Probe::AddedField
            && (reply.find_error()).is_some_and(|message| message.starts_with("ERR unknown field"));
        if lacks_field
            || has_transient_error(reply).with_context(|| format!("read of {probe:?}"))?
        {
            return Ok(None);
        }
        let (position, reply) = reply.split_position()?;
        let replies = match command_count {
            1 => std::slice::from_ref(reply),
            _ => reply.get_elements()?,
        };
        let mut values = W::parse_values(probe, position, replies)
            .with_context(|| format!("read of {probe:?} at position {position}"))?;
        values.dedup();
        let read = ProbeRead {
            probe,
            position,
            values,
        };
        Ok(Some(EventKind::ProbeRead(read.into())))
    }
}

/// Fails on `ERR`, because every request is valid.
fn has_transient_error(reply: &Reply) -> Result<bool> {
    match reply.find_error() {
        Some(message) if get_error_prefix(message) == "ERR" => bail!("{message}"),
        message => Ok(message.is_some()),
    }
}

/// Appends `prefix` and the only command, or a transaction with `prefix` before its `EXEC`. Returns
/// the number of replies.
fn encode_commands(output: &mut Vec<u8>, prefix: &str, commands: &[Command]) -> usize {
    let mut append_command = |prefix: &str, command: &[String]| {
        let words = (prefix.split_whitespace()).chain(command.iter().map(String::as_str));
        encode_command(output, &Vec::from_iter(words.map(str::as_bytes)));
    };
    if let [command] = commands {
        append_command(prefix, command);
        return 1;
    }
    append_command("MULTI", &[]);
    for command in commands {
        append_command("", command);
    }
    append_command(prefix, &["EXEC".into()]);
    commands.len() + 2
}

fn split_command(text: &str) -> Command {
    text.split(' ').map(str::to_owned).collect()
}

/// `options` are separated by spaces.
fn create_search(index_name: &str, query: &str, options: &str) -> Command {
    let mut command = split_command(&format!("FT.SEARCH {index_name} {options}"));
    command.insert(2, query.to_owned());
    command
}

fn create_knn_search(index_name: &str, filter: &str, vector: &str) -> Command {
    let query = format!("({filter})=>[KNN {NEIGHBOR_COUNT} @v $q]");
    let options = format!("PARAMS 2 q {vector} RETURN 1 version");
    create_search(index_name, &query, &options)
}

/// Returns a vector of the probe schema as text: any eight ASCII digits are two finite floats.
fn format_vector(number: u32) -> String {
    format!("{:08}", number.wrapping_mul(2_654_435_761) % 100_000_000)
}

/// Returns the `version` of each hit of a search with `RETURN 1 version`.
fn parse_versions(reply: &Reply, position: u64) -> Result<Vec<u32>> {
    let elements = reply.get_elements()?.get(1..).unwrap_or_default();
    let parse_hit = |[_, fields]: &[Reply; 2]| {
        let [_, version, _, hit_position] = fields.get_elements()? else {
            bail!("expected version and __position, got {fields:?}");
        };
        let hit_position: u64 = parse_number(hit_position.get_bytes()?)?;
        ensure!(hit_position == position, "__position is {hit_position}");
        parse_number(version.get_bytes()?)
    };
    elements.as_chunks().0.iter().map(parse_hit).collect()
}
