//! Background work copies a large document only after it has tried to reserve the memory.
//!
//! The allocator, the memory limit and the reservations are global, so these tests have a binary of their own
//! and run one at a time.

use std::time::{Duration, Instant};
use vecgraft_memory::{MemoryReservation, set_process_memory_limit};
use vecgraft_model::*;
use vecgraft_store::*;

#[allow(dead_code, unused_imports)]
#[path = "../src/tests/fixture.rs"]
mod fixture;
mod heap;

use fixture::{Primary, create_definition, get_index_info, set_field, to_bytes};
use heap::{MEASUREMENT_LOCK, measure_heap};

/// Far more is free than any step needs, but all of it is reserved until the result is dropped.
fn reserve_all_memory() -> MemoryReservation {
    const LIMIT_BYTES: usize = 64 << 30;
    set_process_memory_limit(LIMIT_BYTES as u64).unwrap();
    let mut reservation = MemoryReservation::default();
    reservation.set_bytes(LIMIT_BYTES);
    reservation
}

#[test]
fn wait_for_reserved_memory_before_a_snapshot_copies_a_large_document() {
    const VALUE_BYTES: usize = 9 << 20;
    const MEMORY_TIMEOUT: Duration = Duration::from_secs(3);
    let _lock = MEASUREMENT_LOCK.lock();
    let mut primary = Primary::new(1);
    let definition = create_definition("i", "", vec![("t", FieldKind::Text)]);
    primary.write_one(WriteCommand::CreateIndex(definition.into()));
    // An indexed value is part of its document, and no payload.
    primary.write_one(set_field("large", "t", " ".repeat(VALUE_BYTES)));
    let manifest = primary.store.begin_snapshot();

    let _reservation = reserve_all_memory();
    let (start_time, mut chunk, mut max_chunk_bytes) = (Instant::now(), Vec::new(), 0);
    for chunk_id in manifest.list_chunks() {
        (primary.store.read_chunk(&manifest, chunk_id, &mut chunk)).unwrap();
        max_chunk_bytes = max_chunk_bytes.max(chunk.len());
    }
    // A lower bound, which a slow machine cannot break.
    assert!(start_time.elapsed() >= MEMORY_TIMEOUT);
    assert!(max_chunk_bytes > VALUE_BYTES);
}

#[test]
fn decode_no_large_document_in_a_backfill_while_the_memory_is_reserved() {
    const FIELD_COUNT: usize = 200_000;
    let _lock = MEASUREMENT_LOCK.lock();
    let mut primary = Primary::new(1);
    primary.write_one(WriteCommand::HashSet {
        key: to_bytes("large"),
        fields: Vec::from_iter((0..FIELD_COUNT).map(|own| (format!("f{own}").into(), "1".into()))),
        replies_ok: false,
    });

    let reservation = reserve_all_memory();
    let ((), _, peak_bytes) = measure_heap(|| {
        let definition = create_definition("i", "", vec![("f0", FieldKind::Numeric)]);
        primary.write_one(WriteCommand::CreateIndex(definition.into()));
        primary.run_batch(&[], &[]);
    });
    assert!(peak_bytes < 8 * FIELD_COUNT, "{peak_bytes}");
    assert_eq!(get_index_info(&primary.store, "i").document_count, 0);

    drop(reservation);
    primary.finish_background_work();
    assert_eq!(get_index_info(&primary.store, "i").document_count, 1);
}
