//! Unindexed fields in payload tables: against the reference model on nodes of every storage mode, and
//! what they cost in records, first stages and memory.

use super::fixture::*;
use super::reference_model::{Model, create_error};
use crate::*;
use bytes::Bytes;
use rand::prelude::*;
use std::sync::{Arc, Mutex};
use vecgraft_holder::{RecentVersions, VectorHolders, VectorRequest, answer_request};
use vecgraft_model::*;
use vecgraft_search::PinnedSource;
use vecgraft_state::pin::ReadError;
use vecgraft_vectors::{AlignedBuffer, StorageConfig};

const KEY_COUNT: u32 = 12;
const NAME_COUNT: u32 = 40;
const STEP_COUNT: usize = 120;

/// A full store that follows the primary, and keeps its overwritten slots.
struct Holder {
    store: Store,
    versions: Mutex<RecentVersions>,
}

impl VectorHolders for Holder {
    fn send_request(&self, request: VectorRequest) -> Result<Bytes, String> {
        answer_request(&self.store, &self.versions.lock().unwrap(), &request)
            .map_err(|refusal| refusal.to_string())
    }
}

fn generate_key(random: &mut StdRng) -> Bytes {
    format!("p:{}", random.random_range(0..KEY_COUNT)).into()
}

/// Includes the empty name, and one that is longer than a small slot.
fn generate_name(random: &mut StdRng) -> Bytes {
    match random.random_range(0..NAME_COUNT) {
        0 => Bytes::new(),
        1 => "name".repeat(70).into(),
        number => format!("f{number}").into(),
    }
}

fn generate_value(random: &mut StdRng) -> Bytes {
    let byte_count = match random.random_range(0..100) {
        0 => random.random_range(16_000..50_000),
        1..8 => random.random_range(100..1500),
        8..30 => return random.random_range(0..1000).to_string().into(),
        _ => random.random_range(0..40),
    };
    (0..byte_count)
        .map(|_| random.random_range(b'a'..=b'z'))
        .collect()
}

fn generate_write(random: &mut StdRng) -> WriteCommand {
    let (key, field) = (generate_key(random), generate_name(random));
    let name_count = *[1, 1, 1, 2, 5, 30].choose(random).unwrap();
    let index_name = ["first", "second"].choose(random).unwrap();
    match random.random_range(0..200) {
        0 => WriteCommand::FlushAll,
        1..5 => {
            let names = [0; 3].map(|_| format!("f{}", random.random_range(2..NAME_COUNT)));
            let mut fields = Vec::from_iter(names.iter().map(|name| (&name[..], FieldKind::Text)));
            fields.sort_by_key(|field| field.0);
            fields.dedup_by_key(|field| field.0);
            WriteCommand::CreateIndex(create_definition(index_name, "p:", fields).into())
        }
        5..8 => drop_index(index_name, false),
        8..13 => WriteCommand::Delete { keys: vec![key] },
        13..40 => WriteCommand::HashDelete {
            key,
            fields: (0..name_count).map(|_| generate_name(random)).collect(),
        },
        40..60 => WriteCommand::HashIncrement {
            key,
            field,
            increment: 1,
        },
        60..70 => WriteCommand::HashSetIfAbsent {
            key,
            field,
            value: generate_value(random),
        },
        70..75 => WriteCommand::Expire {
            key,
            time: ExpiryTime::RelativeMs(random.random_range(1000..2000)),
            conditions: Default::default(),
        },
        _ => WriteCommand::HashSet {
            key,
            fields: (0..name_count)
                .map(|_| (generate_name(random), generate_value(random)))
                .collect(),
            replies_ok: false,
        },
    }
}

/// Returns a read of one hash, and its reply.
fn generate_read(random: &mut StdRng, model: &Model) -> (ReadCommand, Reply) {
    let (key, field) = (generate_key(random), generate_name(random));
    let pairs = (model.hashes.get(&key)).map_or(&[][..], |hash| &hash.fields);
    let find_value = |name: &Bytes| {
        pairs
            .iter()
            .find(|pair| pair.0 == name)
            .map(|pair| pair.1.clone())
    };
    let get_reply = |name: &Bytes| find_value(name).map_or(Reply::Nil, Reply::Bulk);
    let (value, reply) = (find_value(&field), get_reply(&field));
    match random.random_range(0..7) {
        0 => (ReadCommand::HashGet { key, field }, reply),
        1 => {
            let fields = vec![field.clone(), generate_name(random), field];
            let reply = Reply::Array(fields.iter().map(get_reply).collect());
            (ReadCommand::HashGetMany { key, fields }, reply)
        }
        2 => (
            ReadCommand::HashExists { key, field },
            Reply::Integer(value.is_some().into()),
        ),
        3 => (
            ReadCommand::HashLength { key },
            Reply::Integer(pairs.len() as i64),
        ),
        4 => {
            let names = pairs.iter().map(|pair| Reply::Bulk(pair.0.clone()));
            (ReadCommand::HashKeys { key }, Reply::Array(names.collect()))
        }
        5 => {
            let byte_count = value.map_or(0, |value| value.len() as i64);
            (
                ReadCommand::HashValueLength { key, field },
                Reply::Integer(byte_count),
            )
        }
        _ => {
            let command = ReadCommand::HashGetAll { key };
            (command.clone(), model.execute_read(&command))
        }
    }
}

/// The searches of both indexes must return the model's fields, unless they are refused.
fn check_searches(random: &mut StdRng, model: &Model, store: &Store) {
    for index_name in ["first", "second"] {
        let names = random
            .random_bool(0.5)
            .then(|| ["f2", "f3", "f4"].map(Bytes::from));
        let projection = names.clone().map_or(Projection::AllFields, |names| {
            Projection::Fields(names.map(|name| ReturnField { name, alias: None }).into())
        });
        let request = SearchRequest {
            index_name: index_name.into(),
            filter: Filter::All,
            knn: None,
            projection,
            timeout: None,
            scoring: Default::default(),
            sort_order: None,
            offset: 0,
            limit: 100,
        };
        let response = match read_one(store, ReadCommand::Search(request.into())) {
            Reply::Search(response) => response,
            Reply::Error(CommandError::UnknownIndex | CommandError::LoadingData(_)) => continue,
            reply => panic!("FT.SEARCH replied {reply:?}"),
        };
        assert_eq!(response.get_hit_count(), model.hashes.len());
        for hit_index in 0..response.get_hit_count() {
            let mut expected = model.hashes[response.get_key(hit_index)].fields.clone();
            if let Some(names) = &names {
                expected.retain(|pair| names.contains(&pair.0));
                expected.sort();
            }
            let actual = response
                .get_fields(hit_index)
                .map(|(name, value)| (to_bytes(name), to_bytes(value)));
            assert_eq!(Vec::from_iter(actual), expected);
        }
    }
}

fn check_reads(random: &mut StdRng, model: &Model, store: &Store) {
    for _ in 0..2 * KEY_COUNT {
        let (command, expected) = generate_read(random, model);
        assert_eq!(read_one(store, command.clone()), expected, "{command:?}");
    }
    check_searches(random, model, store);
    check_derived_state(store);
}

/// Plans some batches ahead of one another, and applies them.
fn run_batches(random: &mut StdRng, model: &mut Model, primary: &mut Primary) {
    for _ in 0..random.random_range(1..5) {
        let generate_step = |_| match random.random_bool(0.2) {
            true => {
                let (command, reply) = generate_read(random, model);
                (vec![DataCommand::Read(command)], reply)
            }
            false => {
                let command = generate_write(random);
                let reply = model.execute_write(&command, primary.now_unix_ms as i64);
                (vec![DataCommand::Write(command)], reply)
            }
        };
        let (transactions, replies): (Vec<_>, Vec<_>) = (0..6).map(generate_step).unzip();
        let results = primary.submit_batch(&transactions);
        for ((mut result, expected), transaction) in
            results.into_iter().zip(replies).zip(transactions)
        {
            match result.replies.remove(0) {
                Reply::Error(_) => assert_eq!(expected, create_error(), "{transaction:?}"),
                actual => assert_eq!(actual, expected, "{transaction:?}"),
            }
        }
        primary.apply_pending_records(random.random_range(0..2));
    }
    primary.apply_pending_records(usize::MAX);
}

/// Copies a first stage with `write` between its chunks, and redoes it.
fn copy_first_stage(
    primary: &mut Primary,
    vector_storage: StorageConfig,
    mut write: impl FnMut(&mut Primary),
) -> Store {
    let manifest = primary.store.begin_first_stage();
    let options = StoreOptions {
        vector_storage,
        ..create_options(3)
    };
    let loader = Loader::new(options, LoaderOptions::default(), manifest.clone()).unwrap();
    let mut bytes = Vec::new();
    for chunk_id in manifest.list_chunks() {
        assert!(!matches!(chunk_id, ChunkId::Vectors { .. }));
        let upper_bound = primary
            .store
            .read_chunk(&manifest, chunk_id, &mut bytes)
            .unwrap();
        loader.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
        write(primary);
    }
    let LoadedStore { store, redo_until } = loader.finish().unwrap();
    (primary.log[..redo_until as usize].chunks(3)).for_each(|entries| store.redo(entries).unwrap());
    assert_eq!(store.verify(), Ok(()));
    store
}

fn install_all_slots(donor: &Store, store: &Store) {
    let [mut export_buffer, mut buffer] = [(); 2].map(|()| AlignedBuffer::default());
    for (source, table) in (donor.state.read().tables.iter()).zip(&store.state.read().tables) {
        for slots in source.split_slots(16) {
            let first_slot = SlotIndex(slots.start);
            let bytes = source
                .vectors
                .export_chunk(slots, &mut export_buffer)
                .unwrap();
            (table
                .vectors
                .install_vectors(first_slot, bytes, &mut buffer))
            .unwrap();
        }
    }
}

fn run_history(seed: u64) {
    println!("seed {seed}");
    let directory = tempfile::tempdir().unwrap();
    let disk_storage = StorageConfig::Disk {
        directory: directory.path().to_owned(),
        write_barrier: Default::default(),
        min_vector_bytes: 0,
    };
    let storage =
        [StorageConfig::Memory, disk_storage, StorageConfig::Remote][seed as usize % 3].clone();
    let (random, mut model) = (&mut StdRng::seed_from_u64(seed), Model::default());
    let mut primary = Primary::new(2);
    primary.restart_planner(SMALL_LIMITS);
    let holder = Arc::new(Holder {
        store: create_store(5),
        versions: Mutex::default(),
    });
    let mut replica = None;
    for step in 0..STEP_COUNT {
        if step % 30 == 10 {
            let store = copy_first_stage(&mut primary, storage.clone(), |primary| {
                if random.random_bool(0.2) {
                    run_batches(random, &mut model, primary);
                }
            });
            store.holders.get_or_init(|| holder.clone());
            primary.feed_follower(&store);
            replica = Some(store);
        }
        primary.feed_follower(&holder.store);
        if step % 30 == 29
            && let Some(store) = replica.take_if(|_| !storage.is_remote())
        {
            install_all_slots(&holder.store, &store);
            assert_eq!(store.get_local_vector_percent(), 100);
            primary.store = store;
            primary.restart_planner(SMALL_LIMITS);
        }
        (holder.versions.lock().unwrap()).advance_positions(Some(&holder.store), Some(0));
        // These reads end after the next batches, which reuse the slots that they need.
        let (commands, expected): (Vec<_>, Vec<_>) =
            (0..8).map(|_| generate_read(random, &model)).unzip();
        let stores = Vec::from_iter(replica.iter().chain([&holder.store]));
        let pins = Vec::from_iter(
            stores
                .iter()
                .map(|own| PinnedSource::pin_position(own, &commands)),
        );
        run_batches(random, &mut model, &mut primary);
        stores.iter().for_each(|store| primary.feed_follower(store));
        for pin in pins {
            match pin.unwrap().execute_commands(&commands) {
                Ok(result) => assert_eq!(result.replies, expected),
                Err(error) => assert!(matches!(error, ReadError::PinLost), "{error:?}"),
            }
        }
        for store in stores.into_iter().chain([&primary.store]) {
            check_reads(random, &model, store);
        }
    }
}

/// Set `VECGRAFT_TEST_SEED_COUNT` for a longer run.
#[test]
fn match_the_reference_model_in_both_stages_and_every_storage_mode() {
    let seed_count =
        std::env::var("VECGRAFT_TEST_SEED_COUNT").map_or(6, |count| count.parse().unwrap());
    (0..seed_count).for_each(run_history);
}

/// Sets `n`, and `field_count` unindexed fields of `total_bytes`.
fn set_product(number: usize, field_count: usize, total_bytes: usize) -> WriteCommand {
    let value = to_bytes(format!("{number:05}").repeat(total_bytes / field_count / 5));
    let fields = (0..field_count).map(|index| (format!("attribute{index}").into(), value.clone()));
    WriteCommand::HashSet {
        key: format!("p:{number}").into(),
        fields: [("n".into(), "1".into())]
            .into_iter()
            .chain(fields)
            .collect(),
        replies_ok: false,
    }
}

fn count_record_bytes(primary: &mut Primary, command: WriteCommand) -> usize {
    assert!(!matches!(primary.write_one(command), Reply::Error(_)));
    primary.log.last().unwrap().1.len()
}

#[test]
fn leave_one_large_field_and_many_small_ones_out_of_first_stages_and_updates() {
    for field_count in [1, 50] {
        let mut primary = Primary::new(1);
        primary.write_one(create_index("index", "p:"));
        primary.write_all((0..2000).map(|number| set_product(number, field_count, 1000)));
        let first_stage_bytes = primary.store.begin_first_stage().get_total_bytes();
        assert!(first_stage_bytes < 2000 * 50, "{first_stage_bytes}");
        let replica = copy_first_stage(&mut primary, StorageConfig::Remote, |_| {});
        let payload_bytes = replica
            .state
            .read()
            .tables
            .last()
            .unwrap()
            .get_memory_bytes();
        assert!(payload_bytes < 2000 * 50, "{payload_bytes}");

        assert!(count_record_bytes(&mut primary, set_field("p:7", "n", "2")) < 100);
        primary.write_one(set_field("p:7", "stock", "1"));
        assert!(count_record_bytes(&mut primary, set_field("p:7", "stock", "2")) < 100);
        assert!(count_record_bytes(&mut primary, set_field("p:7", "attribute0", "short")) < 150);
    }
}

#[test]
fn reuse_slots_under_churn_and_return_them_after_scattered_deletes() {
    const DOCUMENT_COUNT: usize = 8000;
    let mut primary = Primary::new(1);
    let get_table_bytes = |primary: &Primary| -> u64 {
        (primary.store.state.read().tables.iter())
            .map(|table| table.get_memory_bytes())
            .sum()
    };
    primary.write_all((0..DOCUMENT_COUNT).map(|number| set_product(number, 1, 1000)));
    let loaded_bytes = get_table_bytes(&primary);
    for round in 0..100 {
        let numbers = (round..DOCUMENT_COUNT).step_by(100);
        primary.write_all(numbers.map(|number| set_product(number, 1, 1005)));
    }
    assert!(get_table_bytes(&primary) < loaded_bytes * 21 / 20);

    let numbers = (0..DOCUMENT_COUNT).filter(|number| number % 4 != 0);
    primary.write_all(numbers.map(|number| delete_key(&format!("p:{number}"))));
    primary.finish_background_work();
    assert!(get_table_bytes(&primary) < loaded_bytes * 3 / 10);
    check_derived_state(&primary.store);
    for number in (0..DOCUMENT_COUNT).step_by(4) {
        let expected = Reply::Bulk(format!("{number:05}").repeat(201).into());
        assert_eq!(
            get_field(&primary.store, &format!("p:{number}"), "attribute0"),
            expected
        );
    }
}

#[test]
fn bound_the_layout_of_a_wide_hash_under_random_updates() {
    const FIELD_COUNT: usize = 3000;
    let (mut primary, mut random) = (Primary::new(1), StdRng::seed_from_u64(1));
    primary.write_one(set_product(0, FIELD_COUNT, FIELD_COUNT * 20));
    let mut values = vec![Some("0".repeat(20)); FIELD_COUNT];
    let mut logged_bytes = 0;
    for step in 0..1000 {
        let index = random.random_range(0..FIELD_COUNT);
        let name = format!("attribute{index}");
        let command = match values[index].take().filter(|_| step % 4 == 0) {
            Some(_) => WriteCommand::HashDelete {
                key: "p:0".into(),
                fields: vec![name.into()],
            },
            None => set_field("p:0", &name, values[index].insert(step.to_string())),
        };
        logged_bytes += count_record_bytes(&mut primary, command);
    }
    assert!(logged_bytes < 1000 * 4096, "{logged_bytes}");
    let command = ReadCommand::HashGetMany {
        key: "p:0".into(),
        fields: (0..FIELD_COUNT)
            .map(|index| format!("attribute{index}").into())
            .collect(),
    };
    let expected = values
        .into_iter()
        .map(|value| value.map_or(Reply::Nil, |own| Reply::Bulk(own.into())));
    assert_eq!(
        read_one(&primary.store, command),
        Reply::Array(expected.collect())
    );
}

#[test]
fn index_the_vectors_in_the_payload_of_a_nearly_full_store() {
    const DOCUMENT_COUNT: usize = 20_000;
    let mut primary = Primary::new(1);
    let vector = encode_vector(&[1.0; 768]);
    primary.write_all((0..DOCUMENT_COUNT).flat_map(|number| {
        [
            set_product(number, 1, 1000),
            set_field(&format!("p:{number}"), "v", &vector),
        ]
    }));
    let loaded_bytes = primary.store.get_used_bytes();
    primary.store.options.memory_limit_bytes = loaded_bytes * 11 / 10;
    let mut kind = create_vector_kind(ElementType::Float32, 768, Metric::L2);
    if let FieldKind::Vector(options) = &mut kind {
        options.algorithm = VectorAlgorithm::Flat;
    }
    let first_index = primary.log.len();
    primary.write_one(WriteCommand::CreateIndex(
        create_definition("i", "p:", vec![("v", kind)]).into(),
    ));
    primary.finish_background_work();
    let info = get_index_info(&primary.store, "i");
    assert_eq!(
        (info.backfill_progress, info.document_count),
        (None, DOCUMENT_COUNT as u64)
    );
    assert!(primary.store.get_memory_bytes() < loaded_bytes * 21 / 20);
    let logged_bytes: usize = primary.log[first_index..]
        .iter()
        .map(|entry| entry.1.len())
        .sum();
    assert!(
        (logged_bytes as u64) < loaded_bytes * 11 / 10,
        "{logged_bytes}"
    );
}

#[test]
fn give_the_memory_of_scattered_deletes_to_payload_of_another_size_at_the_limit() {
    const DOCUMENT_COUNT: usize = 50_000;
    let mut primary = Primary::new(1);
    primary.write_all((0..DOCUMENT_COUNT).map(|number| set_product(number, 1, 4000)));
    primary.store.options.memory_limit_bytes = primary.store.get_used_bytes();
    let numbers = (0..DOCUMENT_COUNT).step_by(4);
    primary.write_all(
        numbers
            .clone()
            .map(|number| delete_key(&format!("p:{number}"))),
    );
    for numbers in Vec::from_iter(numbers).chunks(200) {
        primary.finish_background_work();
        let replies = primary.write_all(numbers.iter().map(|&number| set_product(number, 1, 3500)));
        assert!(
            replies.iter().all(|reply| *reply == Reply::Integer(2)),
            "{replies:?}"
        );
    }
    check_derived_state(&primary.store);
}

#[test]
fn backfill_a_document_once_for_all_adjacent_slots_of_its_payload() {
    const DOCUMENT_COUNT: usize = 3;
    let mut primary = Primary::new(1);
    primary.write_all((0..DOCUMENT_COUNT).map(|number| set_product(number, 1000, 200_000)));
    // Each visit copies all fields of its document, and counts toward this limit.
    primary.planner.limits.swept_document_count = 4 * DOCUMENT_COUNT;
    let definition = create_definition("i", "p:", vec![("n", FieldKind::Numeric)]);
    primary.write_one(WriteCommand::CreateIndex(definition.into()));
    let document_count = get_index_info(&primary.store, "i").document_count;
    assert_eq!(document_count, DOCUMENT_COUNT as u64);
}
