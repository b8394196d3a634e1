//! A sorted list of integers whose insertion has no data-dependent branch under AVX-512.

use crate::kernels::{KernelTask, Kernels, KeyBlock, run_task};

const BLOCK_KEY_COUNT: usize = 8;

#[derive(Default)]
pub struct SortedKeys {
    blocks: Vec<KeyBlock>,
    key_count: usize,
}

impl SortedKeys {
    #[inline(always)]
    pub fn get_keys(&self) -> &[u64] {
        &bytemuck::cast_slice(&self.blocks)[..self.key_count]
    }

    /// The caller must keep the keys sorted.
    #[inline(always)]
    pub fn get_keys_mut(&mut self) -> &mut [u64] {
        &mut bytemuck::cast_slice_mut(&mut self.blocks)[..self.key_count]
    }

    #[inline(always)]
    pub fn truncate_keys(&mut self, key_count: usize) {
        self.key_count = self.key_count.min(key_count);
    }

    pub fn remove_key(&mut self, index: usize) {
        self.get_keys_mut().copy_within(index + 1.., index);
        self.key_count -= 1;
    }

    /// Returns the index of the first key from `start` on whose lowest bit is 0.
    #[inline(always)]
    pub fn find_even_key(&self, start: usize) -> Option<usize> {
        run_task(EvenKeyTask { list: self, start })
    }

    /// Inserts `new_keys`, and may reorder them.
    #[inline(always)]
    pub fn insert_keys(&mut self, new_keys: &mut [u64]) {
        let block_count = (self.key_count + new_keys.len()).div_ceil(BLOCK_KEY_COUNT);
        if self.blocks.len() < block_count {
            self.blocks
                .resize(block_count, KeyBlock([0; BLOCK_KEY_COUNT]));
        }
        run_task(InsertTask {
            list: self,
            new_keys,
        })
    }
}

struct InsertTask<'a> {
    list: &'a mut SortedKeys,
    new_keys: &'a mut [u64],
}

impl KernelTask for InsertTask<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, kernels: impl Kernels) {
        let SortedKeys { blocks, key_count } = self.list;
        kernels.insert_keys(blocks, *key_count, self.new_keys);
        *key_count += self.new_keys.len();
    }
}

struct EvenKeyTask<'a> {
    list: &'a SortedKeys,
    start: usize,
}

impl KernelTask for EvenKeyTask<'_> {
    type Output = Option<usize>;

    #[inline(always)]
    fn run(self, kernels: impl Kernels) -> Option<usize> {
        let SortedKeys { blocks, key_count } = self.list;
        let mut lane_mask = u8::MAX << (self.start % BLOCK_KEY_COUNT);
        let block_indexes = self.start / BLOCK_KEY_COUNT..key_count.div_ceil(BLOCK_KEY_COUNT);
        for (block_index, block) in block_indexes.clone().zip(blocks.get(block_indexes)?) {
            let bits = kernels.find_even_keys(block) & lane_mask;
            if bits != 0 {
                let index = block_index * BLOCK_KEY_COUNT + bits.trailing_zeros() as usize;
                return (index < *key_count).then_some(index);
            }
            lane_mask = u8::MAX;
        }
        None
    }
}
