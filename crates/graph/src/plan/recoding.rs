//! Plans what a delta says about codes: the replacement codes of the slots that the recode cursor
//! passes, so that no other node reads their vectors, and the code digests afterwards.

use super::READ_TASK_NODE_COUNT;
use super::batch::Batch;
use crate::code_digests::{CodeDigests, hash_code, hash_new_code};
use crate::codes::CodeTable;
use crate::delta::Preamble;
use crate::rows::FREE;
use hashbrown::{HashMap, HashSet};
use rayon::prelude::*;
use std::ops::Range;
use vecgraft_model::NodeId;

/// Encodes the slots between the recode cursors before and after the batch. A slot that is free
/// afterwards gets zeros.
pub fn recode_slots(batch: &Batch<'_>, released_nodes: &[u32], preamble: &Preamble) -> Vec<u8> {
    let Some((codes, slots)) = batch.view.find_recoded_slots(&preamble.header) else {
        return Vec::new();
    };
    let released_nodes: HashSet<u32> = (released_nodes.iter().copied())
        .filter(|node| slots.contains(node))
        .collect();
    let inserts: HashMap<u32, &[u8]> = (batch.inserts.iter())
        .map(|&(node, vector)| (node.0, vector))
        .collect();
    let code_bytes = codes.get_code_bytes();
    let encode_task = |slots: Range<u32>, output: &mut [u8]| {
        let code = codes.create_code_buffer();
        let mut encode_vector = |node: u32, vector: &[u8]| {
            codes.encode_vector(vector, &code);
            let offset = (node - slots.start) as usize * code_bytes;
            for (bytes, line) in output[offset..].as_chunks_mut().0.iter_mut().zip(&code) {
                *bytes = line.load_bytes();
            }
        };
        let mut stored_nodes = Vec::new();
        for node in slots.clone() {
            if let Some(vector) = inserts.get(&node) {
                encode_vector(node, vector);
            } else if batch.graph.rows.get_state(node) != FREE && !released_nodes.contains(&node) {
                stored_nodes.push(NodeId(node));
            }
        }
        (batch.vectors).visit_vectors(&stored_nodes, &mut Vec::new(), &mut |index, vector| {
            encode_vector(stored_nodes[index].0, vector)
        });
    };
    let mut bytes = vec![0; slots.len() * code_bytes];
    (bytes.par_chunks_mut(READ_TASK_NODE_COUNT * code_bytes))
        .zip(slots.into_par_iter().step_by(READ_TASK_NODE_COUNT))
        .for_each(|(output, start)| {
            encode_task(start..start + (output.len() / code_bytes) as u32, output)
        });
    bytes
}

/// Returns the code digests after the batch.
pub fn plan_code_digests(
    batch: &Batch<'_>,
    released_nodes: &[u32],
    preamble: &Preamble,
    recoded_bytes: &[u8],
) -> CodeDigests {
    let (view, inserts) = (batch.view, &batch.inserts);
    let hash_insert = |codes: &CodeTable, index: usize| {
        let (node, vector) = inserts[index];
        match (view.codes.as_deref()).is_some_and(|current| std::ptr::eq(current, codes)) {
            true => hash_code(
                node.0,
                batch.get_code(codes, batch.get_insert(index as u32)),
            ),
            false => hash_new_code(codes, node, vector),
        }
    };
    (batch.graph).preview_code_digests(
        view,
        preamble,
        recoded_bytes,
        released_nodes,
        inserts,
        hash_insert,
    )
}
