//! Sets the memory limit of its process, so it has a test binary of its own.

use vecgraft_memory::{MemoryReservation, has_process_capacity, set_process_memory_limit};

const GIB: usize = 1 << 30;

#[test]
fn grant_the_same_free_memory_to_one_reservation_at_a_time() {
    set_process_memory_limit(10 * GIB as u64).unwrap();
    let [mut first, mut second] = [(); 2].map(|()| MemoryReservation::default());
    assert!(first.try_grow_to(6 * GIB, 0));
    assert!(!second.try_grow_to(6 * GIB, 0) && !has_process_capacity(6 * GIB));
    assert_eq!(second.get_bytes(), 0);
    assert!(!first.try_grow_to(12 * GIB, 0));
    assert!(first.try_grow_to(12 * GIB, 6 * GIB));
    drop(first);
    assert!(second.try_grow_to(6 * GIB, 0));
}
