//! Compares what reads allocate with what they are charged, and with their budget.
//!
//! The allocator and the budget are global, so these tests have a binary of their own and run one at a time.

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use std::hint::black_box;
use std::task::{Context, Poll, Waker};
use vecgraft_model::*;
use vecgraft_protocol::{Command, CommandParser};
use vecgraft_search::PinnedSource;
use vecgraft_store::*;
use vecgraft_suspension::{JobStack, SuspendableJob, pause_job};

#[allow(dead_code, unused_imports)]
#[path = "../src/tests/fixture.rs"]
mod fixture;
mod heap;

use fixture::{Primary, encode_vector, to_bytes};
use heap::{MEASUREMENT_LOCK, measure_heap};

const MIB: usize = 1 << 20;
/// One step of a scan lists and measures up to 131,072 nodes, whatever its read holds.
const SCAN_BATCH_BYTES: usize = 2 * MIB;
const DOCUMENT_COUNT: usize = 100_000;
const WORD_COUNT: usize = 5000;

/// `~` stands for a space within an argument, and `%` for a vector.
fn parse_command(text: &str) -> DataCommand {
    let arguments = Vec::from_iter(text.split(' ').map(|word| match word {
        "%" => encode_vector(&[0.5, 0.5]),
        _ => to_bytes(word.replace('~', " ")),
    }));
    let request = CommandParser::default().parse_command(&arguments);
    match request.expect(text).command {
        Command::Data(command) => command,
        _ => panic!("{text} must be a data command"),
    }
}

fn parse_read(text: &str) -> ReadCommand {
    match parse_command(text) {
        DataCommand::Read(read) => read,
        DataCommand::Write(_) => panic!("{text} must be a read"),
    }
}

fn generate_document(number: usize, random: &mut StdRng) -> WriteCommand {
    let mut draw_word = || format!("w{}", random.random_range(0..WORD_COUNT));
    let title = format!("shoe {} {}", draw_word(), draw_word());
    let fields = [
        ("title", to_bytes(title)),
        ("sku", to_bytes(format!("{:032x}", random.random::<u128>()))),
        ("price", to_bytes(random.random::<u16>().to_string())),
        ("v", encode_vector(&[random.random(), random.random()])),
    ];
    WriteCommand::HashSet {
        key: to_bytes(format!("d:{number}")),
        fields: Vec::from_iter(fields.map(|(name, value)| (to_bytes(name), value))),
        replies_ok: false,
    }
}

fn load_documents(shard_count: u32, document_count: usize, random: &mut StdRng) -> Primary {
    let mut primary = Primary::new(shard_count);
    let create_index = parse_command(
        "FT.CREATE i PREFIX 1 d: SCHEMA title TEXT sku TAG price NUMERIC v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2",
    );
    primary.submit_batch(&[vec![create_index]]);
    primary.apply_pending_records(usize::MAX);
    primary.write_all((0..document_count).map(|number| generate_document(number, random)));
    primary
}

fn join_words(count: usize) -> String {
    Vec::from_iter((0..count).map(|number| format!("w{number}"))).join("|")
}

/// Returns one request of each kind, most of them with a size that `random` chooses.
fn generate_requests(random: &mut StdRng) -> Vec<Vec<ReadCommand>> {
    let count = random.random_range(DOCUMENT_COUNT / 2..DOCUMENT_COUNT);
    let (query, words) = ("PARAMS 2 q %", join_words(count / 50));
    let range = "@v:[VECTOR_RANGE~9~$q]";
    let ranges = vec![range; random.random_range(4..=16)].join("|");
    let sorted_field = ["sku", "price", "title"].choose(random).unwrap();
    let texts = [
        format!("FT.SEARCH i *=>[KNN~{count}~@v~$q] NOCONTENT {query}"),
        format!("FT.SEARCH i @title:shoe=>[KNN~{count}~@v~$q] SORTBY {sorted_field} {query}"),
        format!("FT.SEARCH i shoe=>[KNN~{count}~@v~$q] WITHSCORES SCORER BM25STD.NORM {query}"),
        format!("FT.SEARCH i {range} NOCONTENT {query}"),
        format!("FT.SEARCH i {ranges} NOCONTENT {query}"),
        format!("FT.SEARCH i * LIMIT 0 {count}"),
        format!("FT.SEARCH i * SORTBY {sorted_field} LIMIT {count} 10"),
        format!("FT.SEARCH i shoe WITHSCORES NOCONTENT LIMIT {count} 10"),
        format!("FT.SEARCH i shoe WITHSCORES RETURN 1 sku LIMIT 0 {count}"),
        format!("FT.SEARCH i {words} WITHSCORES"),
        "FT.SEARCH i w1*|w2*|w3*".to_owned(),
        format!("FT.PROFILE i SEARCH QUERY * NOCONTENT LIMIT 0 {count}"),
        format!(
            "FT.HYBRID i SEARCH shoe VSIM @v $q KNN 2 K {count} COMBINE RRF 2 WINDOW {count} {query}"
        ),
        format!("FT.AGGREGATE i shoe ADDSCORES LIMIT {count} 10"),
        format!("FT.AGGREGATE i * LOAD * LIMIT 0 {count}"),
        format!("FT.AGGREGATE i * LOAD 1 @sku SORTBY 2 @sku ASC MAX {count} WITHCURSOR"),
        "FT.AGGREGATE i * GROUPBY 1 @sku REDUCE TOLIST 1 @title".to_owned(),
        "FT.AGGREGATE i * GROUPBY 0 REDUCE QUANTILE 2 @price 0.5 REDUCE TOLIST 1 @sku".to_owned(),
        "FT.TAGVALS i sku".to_owned(),
        "KEYS *".to_owned(),
        format!("SCAN 0 COUNT {count}"),
        "HGETALL wide".to_owned(),
        "HKEYS wide".to_owned(),
    ];
    let mut requests = Vec::from_iter(texts.iter().map(|text| vec![parse_read(text)]));
    requests.push(vec![parse_read("HGETALL d:1"); count / 4]);
    requests.push(vec![parse_read("FT.INFO i"); count / 20]);
    requests
}

/// Returns the charge or the shortage, and the peak of the heap.
fn measure_read(store: &Store, commands: &[ReadCommand]) -> (Result<usize, CommandError>, usize) {
    let (result, _, peak_bytes) =
        measure_heap(|| ReadMeter::default().run_read(|| store.read(commands)));
    let result = result.map(|(result, charge)| {
        let mut replies = result.replies.iter();
        assert_eq!(replies.find(|reply| matches!(reply, Reply::Error(_))), None);
        charge.get_bytes()
    });
    (result.map_err(CommandError::from), peak_bytes)
}

#[test]
fn charge_every_kind_of_read_for_its_peak_and_stop_it_near_the_budget() {
    let _lock = MEASUREMENT_LOCK.lock();
    let seed_count = std::env::var("VECGRAFT_SEED_COUNT").map_or(3, |own| own.parse().unwrap());
    for seed in 0..seed_count {
        let random = &mut StdRng::seed_from_u64(seed as u64);
        set_reply_budget(usize::MAX);
        let mut primary = load_documents([4, 48, 256][seed % 3], DOCUMENT_COUNT, random);
        let create_field = |number: usize| (to_bytes(number.to_string()), Bytes::from("value"));
        primary.write_one(WriteCommand::HashSet {
            key: "wide".into(),
            fields: (0..DOCUMENT_COUNT).map(create_field).collect(),
            replies_ok: false,
        });
        for (index, commands) in generate_requests(random).iter().enumerate() {
            // It fills the caches, which have a share of their own.
            set_reply_budget(1 << 30);
            let replies = primary.store.read(commands).replies;
            let encoded_bytes: usize = replies.iter().map(Reply::count_bytes).sum();
            let (charged_bytes, needed_bytes) = measure_read(&primary.store, commands);
            let charged_bytes = charged_bytes.unwrap();
            let sizes = format!("seed {seed}, request {index}: {charged_bytes} for {needed_bytes}");
            // A reallocation counts both blocks in the peak, and only the new one in the charge.
            assert!(needed_bytes <= (charged_bytes + MIB) * 3 / 2, "{sizes}");
            let max_bytes = needed_bytes.max(encoded_bytes) * 3 / 2 + 2 * MIB;
            assert!(charged_bytes <= max_bytes, "{sizes}");
            for _ in 0..2 {
                let budget_bytes = random.random_range(0..=charged_bytes / 2);
                set_reply_budget(budget_bytes);
                let (result, peak_bytes) = measure_read(&primary.store, commands);
                let sizes = format!("{sizes}; {result:?} and {peak_bytes} with {budget_bytes}");
                // The last block can replace one of half its size.
                let max_bytes = 3 * (budget_bytes + MIB) + SCAN_BATCH_BYTES;
                assert!(peak_bytes <= max_bytes, "{sizes}");
                assert!(matches!(result, Ok(_) | Err(CommandError::OutOfMemory(_))));
            }
        }
    }
}

#[test]
fn keep_no_frequency_of_every_term_for_each_changed_document() {
    let _lock = MEASUREMENT_LOCK.lock();
    set_reply_budget(usize::MAX);
    let random = &mut StdRng::seed_from_u64(0);
    let mut primary = load_documents(4, 2000, random);
    let follower = fixture::create_store(4);
    primary.feed_follower(&follower);
    let commands = &[parse_read(&format!(
        "FT.SEARCH i {} WITHSCORES",
        join_words(WORD_COUNT)
    ))];
    let (expected, _, idle_bytes) = measure_heap(|| follower.read(commands));
    let read = PinnedSource::pin_position(&follower, commands).unwrap();
    primary.write_all((0..2000).map(|number| generate_document(number, random)));
    primary.feed_follower(&follower);
    let (result, _, peak_bytes) = measure_heap(|| read.execute_commands(commands).unwrap());
    assert_eq!(result, expected);
    assert!(peak_bytes < idle_bytes + 2 * MIB, "{peak_bytes}");
}

#[test]
fn count_each_suspended_read_by_itself() {
    let _lock = MEASUREMENT_LOCK.lock();
    set_reply_budget(16 * MIB);
    let start_read = |block_bytes: usize| {
        SuspendableJob::new(JobStack::take_spare().unwrap(), move || {
            let result = ReadMeter::default().run_read(|| {
                let _first_block = black_box(Vec::<u8>::with_capacity(block_bytes));
                pause_job();
                let _second_block = black_box(Vec::<u8>::with_capacity(block_bytes));
                pause_job();
            });
            result.ok().map(|((), charge)| charge.get_bytes())
        })
    };
    let mut reads = [start_read(3 * MIB), start_read(9 * MIB)];
    let mut poll_reads = || {
        let _unmetered_block = black_box(Vec::<u8>::with_capacity(64 * MIB));
        let context = &mut Context::from_waker(Waker::noop());
        let outputs = reads.each_mut().map(|read| read.poll_until_pause(context));
        assert!(!is_cancelled());
        outputs
    };
    assert_eq!([poll_reads(), poll_reads()], [[Poll::Ready(None); 2]; 2]);
    let expected = [Some(5 * MIB), None].map(|charge| Poll::Ready(Some(charge)));
    assert_eq!(poll_reads(), expected);
}
