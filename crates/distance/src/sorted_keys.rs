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

    /// Inserts `new_keys`.
    #[inline(always)]
    pub fn insert_keys(&mut self, new_keys: &[u64]) {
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
    new_keys: &'a [u64],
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
