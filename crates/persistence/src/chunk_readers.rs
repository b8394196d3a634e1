//! Copies chunks on several threads, ahead of the one that writes them.
//!
//! A chunk of documents takes a few cache misses for each, so one thread copies less than a disk writes.

use std::sync::mpsc::sync_channel;
use std::thread;
use vecgraft_threads::get_core_count;
use vecgraft_threads::roles::CHECKPOINTER;

/// A section gets one thread for this many bytes, on at most a quarter of the cores. Each holds a chunk.
const BYTES_PER_THREAD: u64 = 256 << 20;
const CORES_PER_THREAD: usize = 4;
const MAX_THREAD_COUNT: usize = 8;

pub(crate) fn choose_thread_count(section_bytes: u64) -> usize {
    let max_count = (get_core_count() / CORES_PER_THREAD).clamp(1, MAX_THREAD_COUNT);
    max_count.min((section_bytes / BYTES_PER_THREAD) as usize)
}

/// Calls `write_chunk` for each of `chunk_ids` in order, until the first error. Without threads, or if
/// one cannot be started, the caller reads the chunks itself.
pub(crate) fn copy_chunks<Id: Copy + Sync, Error: Send>(
    chunk_ids: &[Id],
    thread_count: usize,
    read_chunk: impl Fn(Id, &mut Vec<u8>) -> Result<(), Error> + Sync,
    mut write_chunk: impl FnMut(Id, &[u8]) -> Result<(), Error>,
) -> Result<(), Error> {
    thread::scope(|scope| {
        let start_reader = |first_index| {
            let ((sender, receiver), read_chunk) = (sync_channel(0), &read_chunk);
            let read_chunks = move || {
                let mut own_ids = chunk_ids.iter().skip(first_index).step_by(thread_count);
                own_ids.try_for_each(|&chunk_id| {
                    let mut bytes = Vec::new();
                    sender
                        .send(read_chunk(chunk_id, &mut bytes).map(|()| bytes))
                        .ok()
                })
            };
            (CHECKPOINTER.spawn_scoped(scope, read_chunks).ok()).map(|_| receiver)
        };
        let (receivers, mut bytes) = (
            Vec::from_iter((0..thread_count).map_while(start_reader)),
            Vec::new(),
        );
        for (index, &chunk_id) in chunk_ids.iter().enumerate() {
            match receivers.get(index % thread_count.max(1)) {
                Some(receiver) => {
                    bytes = receiver
                        .recv()
                        .expect("a reader must send each of its chunks")?
                }
                None => read_chunk(chunk_id, &mut bytes)?,
            }
            write_chunk(chunk_id, &bytes)?;
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_chunks_in_order_until_the_first_error() {
        let chunk_ids = Vec::from_iter(0..20_u8);
        for thread_count in [0, 1, 3, 32] {
            for (unreadable_id, unwritable_id) in [(20, 20), (7, 20), (20, 7), (9, 8)] {
                let mut written_bytes = Vec::new();
                let read_chunk = |id, bytes: &mut Vec<u8>| {
                    *bytes = vec![id];
                    if id == unreadable_id { Err(id) } else { Ok(()) }
                };
                let result = copy_chunks(&chunk_ids, thread_count, read_chunk, |id, bytes| {
                    if id == unwritable_id {
                        return Err(id);
                    }
                    written_bytes.extend_from_slice(bytes);
                    Ok(())
                });
                let failed_id = unreadable_id.min(unwritable_id);
                assert_eq!(result.err(), (failed_id < 20).then_some(failed_id));
                assert_eq!(written_bytes, chunk_ids[..failed_id.into()]);
            }
        }
    }
}
