//! Plans the replacement codes of the slots that the recode cursor
//! passes, so that no other node reads their vectors.
//!
//! Invariant: a job's code is used only for a slot whose vector was applied before the job was issued.

use super::batch::{Endpoint, GraphBatch};
use super::jobs::{JobQueue, Pace, Task};
use crate::codes::CodeTable;
use crate::rows::FREE;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use vecgraft_model::SlotIndex;

const JOB_SLOT_COUNT: usize = 64;
/// Slots encoded per batch that has clients, and per idle batch. The delta carries their codes.
const BUSY_SLOT_COUNT: usize = 64;
const IDLE_SLOT_COUNT: usize = 1024;
/// Slots encoded in addition per insert. With fine codes they are fewer, so that the stream grows as much.
const SLOTS_PER_INSERT: usize = 16;
const SLOTS_PER_COMPRESSED_INSERT: usize = 4;
/// Bounds one delta to eight slots for each insert of the largest usual batch, and to twice the bytes of its vectors.
const MAX_SLOT_COUNT: usize = 8 * super::BUILD_BATCH_SIZE;
const MAX_RECODED_BYTES: usize = 32 << 20;

pub struct RecodeTask {
    codes: Arc<CodeTable>,
    slots: Range<u32>,
}

impl Task for RecodeTask {
    /// The slot bytes of the slots, with zeros for a free one.
    type Output = Vec<u8>;

    fn run_task(&self, batch: &GraphBatch<'_>) -> Vec<u8> {
        let used_nodes =
            (self.slots.clone()).filter(|&node| batch.base.get_state_byte(node) != FREE);
        let (nodes, slot_bytes) = (
            Vec::from_iter(used_nodes.map(SlotIndex)),
            self.codes.get_slot_bytes(),
        );
        let mut bytes = vec![0; self.slots.len() * slot_bytes];
        (batch.vectors).visit_vectors(&nodes, &mut Vec::new(), &mut |index, vector| {
            let offset = (nodes[index].0 - self.slots.start) as usize * slot_bytes;
            (self.codes).encode_slot(nodes[index].0, vector, &mut bytes[offset..][..slot_bytes]);
        });
        bytes
    }
}

#[derive(Default)]
pub struct Recoding {
    pub jobs: JobQueue<RecodeTask>,
    /// The slots of `jobs` whose latest vector they may not see, with their index in the current batch.
    rewritten_slots: BTreeMap<u32, Option<u32>>,
}

impl Recoding {
    /// Returns the codes of a prefix of `slots`, which are all that remain. A slot that is free after
    /// the batch gets zeros.
    pub fn recode_slots(
        &mut self,
        batch: &GraphBatch<'_>,
        codes: &Arc<CodeTable>,
        slots: Range<u32>,
        released_nodes: &[u32],
    ) -> Vec<u8> {
        let max_count = MAX_SLOT_COUNT.min(MAX_RECODED_BYTES / codes.get_slot_bytes());
        let slots_per_insert = match codes.fine_quantizer {
            Some(_) => SLOTS_PER_COMPRESSED_INSERT,
            None => SLOTS_PER_INSERT,
        };
        let slot_count = match batch.is_idle() {
            true => IDLE_SLOT_COUNT,
            false => max_count.min(slots_per_insert * batch.inserts.len() + BUSY_SLOT_COUNT),
        };
        // Deferred jobs alone would never reach the end of a growing table.
        let runs_jobs = !batch.defers_jobs || slots.len() <= slot_count;
        let pace = Pace {
            job_count: slot_count.div_ceil(JOB_SLOT_COUNT) as f32,
            max_taken_count: max_count.min(2 * slot_count + IDLE_SLOT_COUNT) / JOB_SLOT_COUNT,
            deadline: runs_jobs.then(Default::default),
        };
        let old_end = (self.jobs.get_last_task()).map_or(slots.start, |task| task.slots.end);
        let mut end = old_end;
        let jobs = self.jobs.advance_jobs(batch, pace, || {
            let slots = end..slots.end.min(end.saturating_add(JOB_SLOT_COUNT as u32));
            end = slots.end;
            (!slots.is_empty()).then(|| RecodeTask {
                codes: codes.clone(),
                slots,
            })
        });
        let pending_nodes =
            (batch.base.pending.list_inserted_nodes()).filter(|node| (old_end..end).contains(node));
        let inserts = (batch.points.nodes.iter().copied().zip((0..).map(Some)))
            .filter(|(node, _)| (slots.start..end).contains(node));
        (self.rewritten_slots).extend(pending_nodes.map(|node| (node, None)).chain(inserts));

        let mut bytes = Vec::from_iter(jobs.iter().map(|job| &job.get_output()[..])).concat();
        let cursor = jobs.last().map_or(slots.start, |job| job.task.slots.end);
        let later_slots = self.rewritten_slots.split_off(&cursor);
        let rewritten_slots = std::mem::replace(&mut self.rewritten_slots, later_slots);
        self.rewritten_slots
            .values_mut()
            .for_each(|index| *index = None);
        let mut outdated_codes = Vec::new();
        for (node, code) in slots.zip(bytes.chunks_mut(codes.get_slot_bytes())) {
            let is_used = batch.inserted_nodes.contains(&node)
                || batch.base.get_state_byte(node) != FREE
                    && released_nodes.binary_search(&node).is_err();
            match rewritten_slots.get(&node) {
                _ if !is_used => code.fill(0),
                Some(&insert_index) => outdated_codes.push((Endpoint { node, insert_index }, code)),
                None => {}
            }
        }
        (outdated_codes
            .into_par_iter()
            .with_min_len(JOB_SLOT_COUNT / 2))
        .for_each(|(point, code)| {
            codes.encode_slot(point.node, batch.read_vector(point, &mut Vec::new()), code)
        });
        bytes
    }
}
