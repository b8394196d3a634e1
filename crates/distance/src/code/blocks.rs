//! A copy of some codes in a layout for comparing one query with all of them.
//!
//! The 32-bit words of 16 codes are interleaved, so each SIMD lane accumulates the dot product of
//! one code and no horizontal sum is needed. The estimates equal those of `estimate_distances`.

use super::layout::{CodeLayout, MIXED, UNIFORM};
use super::{CodeLine, CodeQuery};
use crate::kernels::{BLOCK_CODE_COUNT, BlockLine, KernelTask, Kernels, run_task};
use bytemuck::Zeroable;
use std::ops::Range;

/// Codes in blocks of [`BLOCK_CODE_COUNT`]. It is reusable without allocation.
#[derive(Default)]
pub struct CodeBlocks {
    line_count: usize,
    /// `line_count` lines for each block.
    lines: Vec<BlockLine>,
}

impl CodeBlocks {
    /// Replaces the contents by `codes`, which have `line_count` lines each.
    #[inline]
    pub fn load_codes<'a>(
        &mut self,
        line_count: usize,
        codes: impl Iterator<Item = &'a [CodeLine]>,
    ) {
        self.line_count = line_count;
        for (index, code) in codes.enumerate() {
            let start = index / BLOCK_CODE_COUNT * line_count;
            if self.lines.len() < start + line_count {
                self.lines.resize(start + line_count, BlockLine::zeroed());
            }
            for (block_line, line) in self.lines[start..][..line_count].iter_mut().zip(code) {
                let bytes = line.load_bytes();
                for (lanes, &word) in block_line.0.iter_mut().zip(bytes.as_chunks().0) {
                    lanes[index % BLOCK_CODE_COUNT] = word;
                }
            }
        }
    }
}

impl CodeQuery {
    /// Calls `visit(block_index, estimates)` for each of `block_indexes`. Lane `i` of block `b` is
    /// code `b × BLOCK_CODE_COUNT + i`; lanes beyond the last code hold arbitrary values.
    #[inline(always)]
    pub fn estimate_blocks(
        &self,
        blocks: &CodeBlocks,
        block_indexes: Range<usize>,
        visit: impl FnMut(usize, &[f32; BLOCK_CODE_COUNT]),
    ) {
        run_task(BlockTask {
            query: self,
            blocks,
            block_indexes,
            visit,
        });
    }
}

struct BlockTask<'a, Visit> {
    query: &'a CodeQuery,
    blocks: &'a CodeBlocks,
    block_indexes: Range<usize>,
    visit: Visit,
}

impl<Visit: FnMut(usize, &[f32; BLOCK_CODE_COUNT])> KernelTask for BlockTask<'_, Visit> {
    type Output = ();

    #[inline(always)]
    fn run(self, kernels: impl Kernels) {
        match self.query.shape.layout {
            CodeLayout::Uniform => self.estimate_blocks::<UNIFORM>(kernels),
            CodeLayout::Mixed => self.estimate_blocks::<MIXED>(kernels),
        }
    }
}

impl<Visit: FnMut(usize, &[f32; BLOCK_CODE_COUNT])> BlockTask<'_, Visit> {
    #[inline(always)]
    fn estimate_blocks<const P: usize>(mut self, kernels: impl Kernels) {
        let (query, line_count) = (self.query, self.blocks.line_count);
        for block_index in self.block_indexes {
            let lines = &self.blocks.lines[block_index * line_count..][..line_count];
            let dots = kernels.compute_block_dots::<P>(query.weights.as_chunks().0, lines);
            let [.., low_words, high_words] = &lines[0].0;
            let estimates = query.convert_dots::<P>(
                dots,
                #[inline(always)]
                |lane| {
                    [
                        u32::from_le_bytes(low_words[lane]),
                        u32::from_le_bytes(high_words[lane]),
                    ]
                },
            );
            (self.visit)(block_index, &estimates);
        }
    }
}
