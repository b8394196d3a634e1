//! Ends a load before the kernel would kill the process.

use std::time::{Duration, Instant};
use vecgraft_memory::{MemoryReservation, measure_free_memory};

/// Other threads finish their steps within this time, and the allocator returns what they have freed.
const TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// Reserves `byte_count` for a step. Returns `None` if the process has stayed short of memory.
pub(crate) fn wait_for_memory(byte_count: usize) -> Option<MemoryReservation> {
    let mut reservation = MemoryReservation::default();
    let (mut start_time, mut max_free_bytes) = (None, 0);
    while !reservation.try_grow_to(byte_count, 0) {
        let free_bytes = measure_free_memory();
        if free_bytes > max_free_bytes {
            (start_time, max_free_bytes) = (Some(Instant::now()), free_bytes);
        }
        if start_time.get_or_insert_with(Instant::now).elapsed() > TIMEOUT {
            return None;
        }
        std::thread::sleep(RETRY_DELAY);
    }
    Some(reservation)
}
