//! Memory that is touched before a measurement and freed just ahead of its next use.
//!
//! A virtual machine's first use of a page is several times slower than later ones, and its host
//! may take back a page within seconds of its being freed. Without this, that cost would fall on
//! some runs and not on others.

use anyhow::Result;
use memmap2::{Advice, MmapMut};
use rayon::prelude::*;

const BLOCK_BYTES: usize = 64 << 20;

pub fn map_huge_pages(byte_count: usize) -> Result<MmapMut> {
    let memory = MmapMut::map_anon(byte_count)?;
    // A kernel without transparent huge pages refuses the advice, and the server gets none either.
    let _ = memory.advise(Advice::HugePage);
    Ok(memory)
}

pub struct WarmMemory {
    blocks: Vec<MmapMut>,
    block_count: usize,
}

impl WarmMemory {
    pub fn touch_bytes(byte_count: usize) -> Result<Self> {
        let touch_block = |_| {
            let mut block = map_huge_pages(BLOCK_BYTES)?;
            block.iter_mut().step_by(4096).for_each(|byte| *byte = 1);
            Ok(std::hint::black_box(block))
        };
        let block_count = byte_count.div_ceil(BLOCK_BYTES);
        let blocks = (0..block_count).into_par_iter().map(touch_block);
        Ok(Self {
            blocks: blocks.collect::<Result<_>>()?,
            block_count,
        })
    }

    /// Frees memory until at least `byte_count` bytes have been freed in all.
    pub fn free_up_to(&mut self, byte_count: usize) {
        let freed_count = byte_count.div_ceil(BLOCK_BYTES);
        (self.blocks).truncate(self.block_count.saturating_sub(freed_count));
    }
}
