//! Overlaps reading, conversion on all cores, and writing, and keeps the order of the batches.

use anyhow::Result;
use std::sync::mpsc;
use vecgraft_threads::roles::BATCH_READER;

/// Bounds the memory, at a few megabytes for each batch.
const MAX_QUEUED_BATCH_COUNT: usize = 16;

/// Calls `read` on its own thread until it returns `None`, `convert` in the global pool, and `write`
/// on this thread. Returns the first error in the order of the batches.
pub fn run_pipeline<Input: Send, Output: Send>(
    mut read: impl FnMut() -> Result<Option<Input>> + Send,
    convert: impl Fn(Input) -> Result<Output> + Sync,
    mut write: impl FnMut(Output) -> Result<()>,
) -> Result<()> {
    let (queue_sender, queue) = mpsc::sync_channel(MAX_QUEUED_BATCH_COUNT);
    let convert = &convert;
    let read_batches = move || {
        rayon::in_place_scope(|pool| {
            while let Some(input) = read().transpose() {
                let has_failed = input.is_err();
                let (output_sender, output) = mpsc::sync_channel(1);
                // A closed channel means that `write` has failed.
                pool.spawn(move |_| _ = output_sender.send(input.and_then(convert)));
                if queue_sender.send(output).is_err() || has_failed {
                    break;
                }
            }
        })
    };
    std::thread::scope(|scope| {
        BATCH_READER.spawn_scoped(scope, read_batches)?;
        queue
            .into_iter()
            .try_for_each(|output| write(output.recv()??))
    })
}
