//! Vectors that differ although their CRCs are equal.

use tempfile::TempDir;
use vecgraft_model::{SlotIndex, TableId};
use vecgraft_vectors::{AlignedBuffer, StorageConfig, VectorTable, WriteBarrier};

const VECTOR_BYTES: usize = 256;
const SLOT: SlotIndex = SlotIndex(0);

/// The two differ by the product of the polynomials of CRC-32C and CRC-32, so both CRCs are equal.
fn create_colliding_vectors() -> [Vec<u8>; 2] {
    let [first, second] = [0x82f6_3b78_u128, 0xedb8_8320].map(|reflected| reflected << 1 | 1);
    let set_bits = (0..33).filter(|bit| first >> bit & 1 == 1);
    let product = set_bits.fold(0, |product, bit| product ^ second << bit);
    let (old_vector, mut new_vector) = (vec![7; VECTOR_BYTES], vec![7; VECTOR_BYTES]);
    (new_vector.iter_mut().zip(product.to_le_bytes())).for_each(|(byte, mask)| *byte ^= mask);
    for compute_crc in [crc_fast::crc32_iscsi, crc_fast::crc32_iso_hdlc] {
        assert_eq!(compute_crc(&old_vector), compute_crc(&new_vector));
    }
    [old_vector, new_vector]
}

fn run_in_both_modes(test: impl Fn(&VectorTable, &[u8], &[u8], &mut AlignedBuffer)) {
    let directory = TempDir::new().unwrap();
    let disk_config = StorageConfig::Disk {
        directory: directory.path().to_owned(),
        write_barrier: WriteBarrier::default(),
        min_vector_bytes: 0,
    };
    let [old_vector, new_vector] = create_colliding_vectors();
    for config in [StorageConfig::Memory, disk_config] {
        let (table, buffer) = (
            VectorTable::new(&config, TableId(1), VECTOR_BYTES),
            &mut AlignedBuffer::default(),
        );
        test(&table, &old_vector, &new_vector, buffer);
        assert_eq!(table.read_vector(SLOT, buffer).unwrap(), new_vector);
    }
}

#[test]
fn install_no_earlier_vector_of_an_absent_slot() {
    run_in_both_modes(|table, old_vector, new_vector, buffer| {
        table.import_fingerprints(SLOT, &[table.compute_fingerprint(new_vector)]);
        table.install_vector(SLOT, old_vector).unwrap();
        table.install_vectors(SLOT, old_vector, buffer).unwrap();
        assert!(table.is_absent(SLOT));
        table.install_vectors(SLOT, new_vector, buffer).unwrap();
    });
}

#[test]
fn keep_a_present_vector_when_its_neighbor_is_installed() {
    run_in_both_modes(|table, old_vector, new_vector, buffer| {
        table.import_fingerprints(
            SLOT,
            &[new_vector, old_vector].map(|v| table.compute_fingerprint(v)),
        );
        table.install_vectors(SLOT, new_vector, buffer).unwrap();
        (table.install_vectors(SLOT, &old_vector.repeat(2), buffer)).unwrap();
        assert_eq!(table.count_absent_slots(), 0);
    });
}

#[test]
fn redo_a_write_over_an_imported_vector() {
    run_in_both_modes(|table, old_vector, new_vector, buffer| {
        (table.import_vectors(SLOT, old_vector, buffer, |_, _| {})).unwrap();
        table.write_vector(SLOT, new_vector).unwrap();
    });
}
