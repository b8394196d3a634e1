//! Divides the memory of the machine or cgroup among data, clients and the rest of the process.

use crate::machine;
use crate::options::VectorStorage;
use crate::server::Server;
use anyhow::Context;
use std::sync::Arc;
use std::time::Duration;

/// The process without data and clients: the log's cache, a batch and its record, a checkpoint's or
/// a redo's buffers, thread stacks, and memory that the allocator has not returned yet.
const PROCESS_BYTES: u64 = 256 << 20;
/// Clients get the memory divided by this.
const CLIENT_DIVISOR: u64 = 8;
/// The same on a router. Its links hold copies of the requests and replies.
const ROUTER_CLIENT_DIVISOR: u64 = 3;
/// Holds a few requests of the maximum size.
const MIN_CLIENT_BYTES: u64 = 256 << 20;
/// The needs of clients do not grow with the machine, so data get the rest.
const MAX_CLIENT_BYTES: u64 = 4 << 30;
/// Data get at least the memory divided by this, however little there is.
const MIN_DATA_DIVISOR: u64 = 8;
/// The part of the rest that data may fill. Beyond it come free slots, old versions for running
/// reads, and a second code table while a quantizer is replaced.
const MEMORY_MODE_DATA_SHARE: f64 = 0.85;
/// Codes are a larger part of the data here, as in remote mode, and written vectors pass through the page cache.
const DISK_MODE_DATA_SHARE: f64 = 0.7;
/// The unused parts of small tables' huge pages may take the data limit divided by this.
const HUGE_PAGE_DIVISOR: u64 = 32;
/// Steady churn leaves free slots of less than the resident memory divided by this.
const CHURN_SLOT_DIVISOR: u64 = 16;
/// Beside more free slots, writes may take the spare memory divided by this, in case they fill none.
const LENT_SPARE_DIVISOR: u64 = 2;
/// Short enough that the spare memory covers the growth between two polls.
const RESIDENT_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Eq, PartialEq)]
pub struct MemoryLimits {
    pub data_bytes: u64,
    pub client_bytes: u64,
}

impl MemoryLimits {
    pub fn resolve(
        data_bytes: Option<u64>,
        client_bytes: Option<u64>,
        storage: VectorStorage,
    ) -> anyhow::Result<Self> {
        let total_bytes = machine::read_memory_limit_bytes()
            .or(data_bytes.map(|_| u64::MAX))
            .context("cannot read the machine's memory size: give --max-memory")?;
        vecgraft_store::set_process_memory_limit(total_bytes)
            .context("cannot open /proc/self/statm")?;
        vecgraft_disk::set_tmpfs_limit(measure_tmpfs_space);
        let limits = Self::divide_memory(total_bytes, data_bytes, client_bytes, storage);
        let usable_bytes = limits.data_bytes.min(total_bytes);
        vecgraft_store::set_huge_page_budget(usable_bytes / HUGE_PAGE_DIVISOR);
        Ok(limits)
    }

    pub fn resolve_for_router(client_bytes: Option<u64>) -> anyhow::Result<Self> {
        let total_bytes = machine::read_memory_limit_bytes().unwrap_or(u64::MAX);
        let default_bytes = (total_bytes / ROUTER_CLIENT_DIVISOR).min(MAX_CLIENT_BYTES);
        Self::resolve(
            Some(0),
            client_bytes.or(Some(default_bytes)),
            VectorStorage::Remote,
        )
    }

    fn divide_memory(
        total_bytes: u64,
        data_bytes: Option<u64>,
        client_bytes: Option<u64>,
        storage: VectorStorage,
    ) -> Self {
        let client_bytes = client_bytes.unwrap_or_else(|| {
            (data_bytes.unwrap_or(total_bytes) / CLIENT_DIVISOR)
                .clamp(MIN_CLIENT_BYTES, MAX_CLIENT_BYTES)
                .min(total_bytes / CLIENT_DIVISOR)
        });
        let data_bytes = data_bytes.unwrap_or_else(|| {
            let remaining_bytes = total_bytes
                .saturating_sub(client_bytes)
                .saturating_sub(PROCESS_BYTES);
            let data_share = match storage {
                VectorStorage::Memory => MEMORY_MODE_DATA_SHARE,
                VectorStorage::Disk | VectorStorage::Remote => DISK_MODE_DATA_SHARE,
            };
            ((remaining_bytes as f64 * data_share) as u64).max(total_bytes / MIN_DATA_DIVISOR)
        });
        Self {
            data_bytes,
            client_bytes,
        }
    }
}

pub fn update_tmpfs_bytes() {
    // Without a free descriptor, the last measurement stays.
    if let Some(byte_count) = machine::read_tmpfs_bytes() {
        vecgraft_store::set_tmpfs_bytes(byte_count);
    }
}

/// Returns the memory that files may still take. Only a node with files on a tmpfs calls it.
fn measure_tmpfs_space() -> u64 {
    update_tmpfs_bytes();
    vecgraft_store::measure_free_memory()
        .saturating_sub(vecgraft_store::get_spare_memory_bytes() / 2)
}

/// Scattered deletes of vectors free slots but no page. Writes that fill those slots add no memory.
fn count_refillable_bytes(server: &Server, resident_bytes: u64) -> u64 {
    server.node.get_serving_store().map_or(0, |store| {
        (store.get_reusable_bytes()).saturating_sub(resident_bytes / CHURN_SLOT_DIVISOR)
    })
}

/// Makes the node refuse new data while the process is close to being killed. That covers memory
/// that no limit counts, and a `--max-memory` that the machine cannot honor.
pub async fn watch_resident_memory(server: Arc<Server>) {
    let Some(total_bytes) = machine::read_memory_limit_bytes() else {
        return;
    };
    let spare_bytes = vecgraft_store::get_spare_memory_bytes();
    loop {
        if vecgraft_store::get_tmpfs_bytes() > 0 {
            update_tmpfs_bytes();
        }
        let resident_bytes = machine::read_resident_bytes() + vecgraft_store::get_tmpfs_bytes();
        let excess_bytes = resident_bytes.saturating_sub(total_bytes - spare_bytes);
        let is_short = excess_bytes > 0
            && excess_bytes
                > count_refillable_bytes(&server, resident_bytes)
                    .min(spare_bytes / LENT_SPARE_DIVISOR);
        server.node.set_memory_shortage(is_short.then(|| {
            format!(
                "the process uses {resident_bytes} of the {total_bytes} bytes of its machine or cgroup"
            )
        }));
        tokio::time::sleep(RESIDENT_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leave_room_for_clients_and_the_process_at_every_size() {
        for total_bytes in [512 << 20, 1 << 30, 16 << 30, 1 << 40] {
            for storage in [VectorStorage::Memory, VectorStorage::Disk] {
                let limits = MemoryLimits::divide_memory(total_bytes, None, None, storage);
                let peak_bytes = limits.data_bytes / 8 * 9 + limits.client_bytes + PROCESS_BYTES;
                assert!(peak_bytes <= total_bytes, "{limits:?} of {total_bytes}");
                assert!(
                    limits.data_bytes >= total_bytes / 4,
                    "{limits:?} of {total_bytes}"
                );
            }
        }
    }

    #[test]
    fn keep_a_given_data_limit() {
        let limits =
            MemoryLimits::divide_memory(16 << 30, Some(1 << 20), None, VectorStorage::Memory);
        assert_eq!(
            (limits.data_bytes, limits.client_bytes),
            (1 << 20, MIN_CLIENT_BYTES)
        );
    }
}
