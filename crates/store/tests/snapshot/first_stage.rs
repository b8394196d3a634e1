//! A first stage, which has codes and checksums instead of vectors, equals its source after the redo.

use crate::interleaving::load_with_faults;
use crate::source::Source;
use crate::{create_loader, create_rebuilt_store, finish_and_redo, read_chunk};
use rand::RngExt;
use rand::seq::SliceRandom;
use std::collections::BTreeSet;
use std::sync::Arc;
use vecgraft_graph::SlotState;
use vecgraft_model::SlotIndex;
use vecgraft_state::table::Table;
use vecgraft_store::{ChunkId, Damage, ExportSnapshot, Loader, Maintenance, Manifest, Store};
use vecgraft_vectors::AlignedBuffer;

/// The planner clears slots in windows of 2 MiB, which are 1,024 such vectors.
const DIMENSION: u32 = 512;
const CHUNK_BYTES: u32 = 16 << 10;
const KEY_COUNT: u32 = 3000;
/// Few enough that a short code is accurate.
const ACTIVE_DIMENSION_COUNT: u32 = 12;

/// Returns a source with `key_count` documents and a quantizer.
fn create_source(seed: u64, key_count: u32) -> Source {
    let mut source = Source::with_dimension(seed, 3, 0, DIMENSION);
    source.key_count = KEY_COUNT;
    source.active_dimensions = 0..ACTIVE_DIMENSION_COUNT;
    source.insert_keys(0..key_count);
    source.finish_background_work();
    source
}

fn get_table(store: &Store) -> Arc<Table> {
    store.state.read().tables[0].clone()
}

/// Returns the codes of the live and dead slots, for the quantizer and for its replacement.
fn export_used_codes(store: &Store) -> Vec<u8> {
    let (graph, mut bytes) = (get_table(store).graph.load_full().unwrap(), Vec::new());
    for section in graph.list_code_sections().into_iter().flatten() {
        for slot in 0..section.slot_count {
            if graph.get_state(SlotIndex(slot)) != SlotState::Free {
                graph.export_codes(section.quantizer_hash, slot..slot + 1, &mut bytes);
            }
        }
    }
    bytes
}

fn install_all_vectors(source: &Store, replica: &Store) {
    let [source, replica] = [source, replica].map(get_table);
    let [mut export_buffer, mut buffer] = [(); 2].map(|()| AlignedBuffer::default());
    for slots in source.split_slots(256) {
        let first_slot = SlotIndex(slots.start);
        let vectors = source
            .vectors
            .export_chunk(slots, &mut export_buffer)
            .unwrap();
        (replica
            .vectors
            .install_vectors(first_slot, vectors, &mut buffer))
        .unwrap();
    }
    assert_eq!(replica.vectors.count_absent_slots(), 0);
}

/// What happened between the manifest and the last chunk of a copy.
#[derive(Debug, Eq, Ord, PartialEq, PartialOrd)]
enum Event {
    ReplacementChunk,
    RetiredQuantizer,
    NewQuantizer,
    ClearedSlots,
    ReusedSlots,
}

struct RunningCopy {
    manifest: Manifest,
    relay: Loader,
    replica: Loader,
    missing_ids: Vec<ChunkId>,
    step_chunk_count: usize,
}

impl RunningCopy {
    fn begin_copy(source: &mut Source, is_first_stage: bool) -> Self {
        let mut manifest = source.store.begin_snapshot_with(CHUNK_BYTES);
        if is_first_stage {
            manifest = manifest.into_first_stage();
        }
        let mut missing_ids = manifest.list_chunks();
        missing_ids.shuffle(&mut source.random);
        Self {
            relay: create_loader(source.random.random_range(1..9), &manifest),
            replica: create_loader(source.random.random_range(1..9), &manifest),
            step_chunk_count: missing_ids
                .len()
                .div_ceil(source.random.random_range(2..30)),
            manifest,
            missing_ids,
        }
    }

    fn copy_chunks(&mut self, source: &Source, events: &mut BTreeSet<Event>) {
        let remaining_count = self.missing_ids.len().saturating_sub(self.step_chunk_count);
        for chunk_id in self.missing_ids.drain(remaining_count..) {
            let (upper_bound, mut bytes) = read_chunk(&source.store, &self.manifest, chunk_id);
            if let ChunkId::Codes { is_replacement, .. } = chunk_id {
                events.extend(is_replacement.then_some(Event::ReplacementChunk));
                events.extend(bytes.is_empty().then_some(Event::RetiredQuantizer));
            }
            load_with_faults(&self.relay, chunk_id, upper_bound, &bytes);
            let upper_bound = self.relay.read_chunk(chunk_id, &mut bytes).unwrap();
            load_with_faults(&self.replica, chunk_id, upper_bound, &bytes);
        }
    }

    /// Returns the replica, which is at the source's position.
    fn finish_copy(self, source: &Source) -> Store {
        let store = finish_and_redo(self.replica, source);
        assert_eq!(store.verify(), Ok(()));
        source.update_replica(&store);
        let table = get_table(&store);
        let is_deferred = self.manifest.defers_vectors(table.id);
        assert_eq!(table.vectors.count_absent_slots() > 0, is_deferred);
        assert!(export_used_codes(&store) == export_used_codes(&source.store));
        store
    }
}

/// Grows the index, moves its vectors to other dimensions twice, and deletes most of it in between.
fn write_step(source: &mut Source, step: u32) {
    match step {
        0..20 => source.insert_keys(1100 + step * 95..1100 + (step + 1) * 95),
        20..32 => source.delete_keys((step - 20) * 150..(step - 19) * 150),
        32..44 => source.write_documents(0),
        _ => source.write_documents(if step.is_multiple_of(8) { 200 } else { 30 }),
    }
    if step == 5 || step == 50 {
        source.active_dimensions = step * 4..step * 4 + ACTIVE_DIMENSION_COUNT;
    }
}

#[test]
fn equal_the_source_across_quantizer_changes_and_reused_and_cleared_slots() {
    let seed_count = std::env::var("SNAPSHOT_SEED_COUNT").map_or(2, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut source = create_source(seed, 1100);
        let table = get_table(&source.store);
        let graph = table.graph.load_full().unwrap();
        let (mut copies, mut replicas) = (Vec::new(), Vec::new());
        let mut events = BTreeSet::new();
        for step in (0..90).chain(std::iter::repeat_n(32, 30)) {
            let is_replacing = graph.list_code_sections()[1].is_some();
            if step != 32 && (is_replacing || step % 5 == 0) {
                // A checkpoint computes the codes that the same digests cover.
                let is_first_stage = source.random.random_bool(0.8);
                copies.push(RunningCopy::begin_copy(&mut source, is_first_stage));
            }
            let free_count = table.count_free_slots();
            let released_count = table.vectors.get_released_slot_count();
            write_step(&mut source, step);
            if !copies.is_empty() {
                let is_begun = !is_replacing && graph.list_code_sections()[1].is_some();
                let is_cleared = table.vectors.get_released_slot_count() > released_count;
                events.extend(is_begun.then_some(Event::NewQuantizer));
                events.extend(is_cleared.then_some(Event::ClearedSlots));
                events
                    .extend((table.count_free_slots() < free_count).then_some(Event::ReusedSlots));
            }
            (copies.iter_mut()).for_each(|copy| copy.copy_chunks(&source, &mut events));
            let complete_copies = copies.extract_if(.., |copy| copy.missing_ids.is_empty());
            replicas.extend(complete_copies.map(|copy| copy.finish_copy(&source)));
            // The first replica applies the later quantizer changes without its vectors.
            replicas.truncate(2);
        }
        assert_eq!(events.len(), 5, "{events:?}");
        for replica in replicas {
            source.update_replica(&replica);
            assert_eq!(replica.verify(), Ok(()));
            assert!(export_used_codes(&replica) == export_used_codes(&source.store));
            install_all_vectors(&source.store, &replica);
            source.assert_equal_state(&replica);
        }
    }
}

/// Verifies a first stage in whose chunk `damaged_id` `change` has been applied.
fn verify_copy(
    source: &Source,
    damaged_id: ChunkId,
    change: fn(&mut Vec<u8>),
) -> Result<(), Damage> {
    let manifest = source
        .store
        .begin_snapshot_with(CHUNK_BYTES)
        .into_first_stage();
    let loader = create_loader(2, &manifest);
    for chunk_id in manifest.list_chunks() {
        let (upper_bound, mut bytes) = read_chunk(&source.store, &manifest, chunk_id);
        if chunk_id == damaged_id {
            change(&mut bytes);
        }
        loader.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
    }
    finish_and_redo(loader, source).verify()
}

#[test]
fn detect_damaged_codes_and_checksums() {
    let mut source = create_source(1, 1100);
    let table = get_table(&source.store);
    let (graph, table_id, chunk_index) = (table.graph.load_full().unwrap(), table.id, 0);
    source.active_dimensions = 100..100 + ACTIVE_DIMENSION_COUNT;
    let mut keys = (1100..KEY_COUNT).step_by(10);
    while graph.list_code_sections()[1].is_none_or(|section| section.slot_count == 0) {
        let first_key = keys.next().expect("a replacement must begin");
        source.insert_keys(first_key..first_key + 10);
    }
    let changes: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes[70] ^= 1,
        |bytes| bytes.rotate_left(64),
        Vec::clear,
    ];
    let checksums_id = ChunkId::Checksums {
        table_id,
        chunk_index,
    };
    assert_eq!(verify_copy(&source, checksums_id, |_| {}), Ok(()));
    for change in changes {
        let result = verify_copy(&source, checksums_id, change);
        assert!(matches!(result, Err(Damage::Data(_))), "{result:?}");
        for is_replacement in [false, true] {
            let codes_id = ChunkId::Codes {
                table_id,
                is_replacement,
                chunk_index,
            };
            let result = verify_copy(&source, codes_id, change);
            assert!(matches!(result, Err(Damage::Graph(_))), "{result:?}");
        }
    }
}

#[test]
fn report_a_wrong_code_when_its_slot_is_freed() {
    let mut source = create_source(1, 1100);
    let mut copy = RunningCopy::begin_copy(&mut source, true);
    while !copy.missing_ids.is_empty() {
        copy.copy_chunks(&source, &mut BTreeSet::new());
    }
    let replica = copy.finish_copy(&source);
    let graph = get_table(&replica).graph.load_full().unwrap();
    graph.set_codes(SlotIndex(0), &[0x3f; 4 * DIMENSION as usize]);
    source.delete_keys(0..500);
    source.finish_background_work();
    let entries = source.get_entries(replica.get_cursor().log_index, source.get_last_index());
    let error = (entries.iter()).find_map(|(index, record)| replica.apply(*index, record).err());
    assert!(error.unwrap().to_string().contains("code digests"));
}

/// The rebuilt graph still holds dead nodes in slots that the old primary has cleared.
#[test]
fn copy_the_codes_of_a_rebuilt_store_that_becomes_the_primary() {
    let mut source = create_source(1, KEY_COUNT);
    let rebuilt_store = create_rebuilt_store(&source);
    source.delete_keys(0..1500);
    source.finish_background_work();
    assert!(get_table(&source.store).vectors.get_released_slot_count() > 0);
    source.update_replica(&rebuilt_store);
    source.replace_primary(rebuilt_store);
    source.commit_batch(Vec::new(), &[Maintenance::BeginGraphEpoch]);
    for is_first_stage in [false, true] {
        let mut copy = RunningCopy::begin_copy(&mut source, is_first_stage);
        copy.step_chunk_count = usize::MAX;
        copy.copy_chunks(&source, &mut BTreeSet::new());
        copy.finish_copy(&source);
    }
}
