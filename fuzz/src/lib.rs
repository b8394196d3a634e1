//! Valid stores and records, which the fuzz targets query or damage.

use bytes::{Bytes, BytesMut};
use std::sync::LazyLock;
use vecgraft_model::{DataCommand, ReadCommand, Reply};
use vecgraft_protocol::{Command, CommandParser, RequestLimits, RequestParser};
use vecgraft_store::{ExecuteReads, Maintenance, Planner, Store, StoreOptions};

/// Records that use every kind of effect. Record `n` has log index `n + 1`.
pub static RECORDS: LazyLock<Vec<Bytes>> = LazyLock::new(plan_records);

/// The replies to the first two do not depend on the shard count or the links.
const READS: &str = "HGETALL k1\nFT.SEARCH i * SORTBY n LIMIT 0 99\nFT.INFO i\nSCAN 0\nDEBUG DIGEST\n\
    FT.SEARCH i \"*=>[KNN 5 @v $q EF_RUNTIME 8]\" PARAMS 2 q AAAABBBB\n\
    FT.SEARCH i \"(@t:{a} @n:[0 9] red)=>[KNN 5 @v $q]\" PARAMS 2 q AAAABBBB\n";

pub fn create_options(shard_count: u32) -> StoreOptions {
    StoreOptions {
        shard_count,
        vector_storage: Default::default(),
        memory_limit_bytes: 256 << 20,
    }
}

/// Returns a store that has applied the first `record_count` of `RECORDS`.
pub fn create_store(record_count: usize) -> Store {
    let store = Store::create(create_options(2)).unwrap();
    for (record, log_index) in RECORDS[..record_count].iter().zip(1..) {
        store.apply(log_index, record).unwrap();
    }
    store
}

pub fn read_everything(store: &Store) -> Vec<Reply> {
    let reads = parse_lines(READS).into_iter().map(|command| match command {
        DataCommand::Read(read) => read,
        DataCommand::Write(write) => panic!("expected a read, got {write:?}"),
    });
    store.read(&reads.collect::<Vec<ReadCommand>>()).replies
}

/// Changes `bytes` by `edits`, each of 4 bytes: an offset, an operation and its operand.
pub fn apply_edits(bytes: &mut Vec<u8>, edits: &[u8]) {
    for &[low, high, operation, operand] in edits.as_chunks().0 {
        let offset = usize::from(u16::from_le_bytes([low, high])) % (bytes.len() + 1);
        match operation % 8 {
            0 => bytes.truncate(offset),
            1 => bytes.insert(offset, operand),
            _ if offset == bytes.len() => bytes.push(operand),
            2 => drop(bytes.remove(offset)),
            3 | 4 => bytes[offset] ^= 1 << (operand % 8),
            _ => bytes[offset] = operand,
        }
    }
}

fn plan_records() -> Vec<Bytes> {
    let format_writes = |numbers: std::ops::Range<u8>| -> String {
        let letter = |number| char::from(b'A' + number);
        numbers
            .map(|n| format!("HSET k{n} t a,b n {n} x red v AA{0}AB{0}BB\n", letter(n)))
            .collect()
    };
    let transactions = [
        "FT.CREATE i SCHEMA t TAG n NUMERIC x TEXT v VECTOR HNSW 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2\n".into(),
        format_writes(0..12),
        "DEL k0 k5\nHSET k1 v CCCCCCCC\nHDEL k2 v\nEXPIREAT k3 99999999999\nFT.ALIASADD a i\n".into(),
        "FT.CREATE j SCHEMA v VECTOR FLAT 6 TYPE FLOAT16 DIM 4 DISTANCE_METRIC COSINE\n".into(),
        format_writes(12..15),
        "FT.DROPINDEX j\n".into(),
    ];
    let (store, mut planner) = (Store::create(create_options(2)).unwrap(), Planner::new());
    let mut maintenance = vec![Maintenance::BeginLeadership {
        nonce: 1,
        is_forced: false,
    }];
    let plan_record = |(lines, log_index): (&String, u64)| {
        let batch = planner.plan(
            &store,
            &[parse_lines(lines)],
            &std::mem::take(&mut maintenance),
            1,
        );
        let record = batch.record.expect("every transaction changes the store");
        store.apply(log_index, &record).unwrap();
        record
    };
    transactions.iter().zip(1..).map(plan_record).collect()
}

fn parse_lines(lines: &str) -> Vec<DataCommand> {
    let (mut input, mut arguments, mut commands) = (BytesMut::from(lines), Vec::new(), Vec::new());
    let limits = RequestLimits::AUTHENTICATED;
    while RequestParser::default()
        .parse_request(&mut input, limits, &mut arguments)
        .unwrap()
    {
        match CommandParser::default()
            .parse_command(&arguments)
            .unwrap()
            .command
        {
            Command::Data(command) => commands.push(command),
            other => panic!("expected a data command, got {other:?}"),
        }
        arguments.clear();
    }
    commands
}
