//! Kernels for x86-64 with AVX-512 and VNNI.
#![allow(unsafe_code)]

use super::{
    AtomicLine, BLOCK_CODE_COUNT, BlockLine, GROUP_SIZE, InputQuad, KernelTask, Kernels, KeyBlock,
    LINE_COMPONENT_COUNT, LineDots, LineWeights, MatrixBlock, SharedLine,
};
use crate::CodeLine;
use std::arch::asm;
use std::arch::x86_64::*;

#[derive(Clone, Copy)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let is_supported = super::avx2::Avx2::detect().is_some()
            && is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vnni");
        is_supported.then_some(Self(()))
    }

    #[inline(always)]
    pub fn run_task<Task: KernelTask>(self, task: Task) -> Task::Output {
        #[target_feature(
            enable = "bmi1,bmi2,lzcnt,popcnt,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni"
        )]
        fn run_enabled<Task: KernelTask>(kernels: Avx512, task: Task) -> Task::Output {
            task.run(kernels)
        }
        // SAFETY: `detect`, the only constructor, verified every enabled feature.
        unsafe { run_enabled(self, task) }
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn load_line(line: &impl AtomicLine) -> __m512i {
    let bytes;
    // SAFETY: The instruction reads the 64 bytes of `line`, and acts as relaxed atomic loads
    // of them.
    unsafe {
        asm!("vmovdqu64 {}, [{}]", out(zmm_reg) bytes, in(reg) line,
            options(pure, readonly, nostack, preserves_flags));
    }
    bytes
}

impl Kernels for Avx512 {
    #[inline(always)]
    fn load_shared_line(self, line: &SharedLine) -> [u8; 64] {
        // SAFETY: `self` proves CPU support.
        bytemuck::cast(unsafe { load_line(line) })
    }

    #[inline(always)]
    fn insert_keys(self, blocks: &mut [KeyBlock], key_count: usize, new_keys: &[u64]) {
        /// Beyond this, rewriting every block is slower than a binary search and a move.
        const MAX_KEY_COUNT: usize = 1024;
        const PASS_KEY_COUNT: usize = 4;
        if key_count > MAX_KEY_COUNT {
            return super::scalar::insert_keys(blocks, key_count, new_keys);
        }
        let blocks = &mut blocks[..(key_count + new_keys.len()).div_ceil(8)];
        bytemuck::cast_slice_mut(blocks)[key_count..].fill(u64::MAX);
        for pass_keys in new_keys.chunks(PASS_KEY_COUNT) {
            // SAFETY: `self` proves CPU support, and no intrinsic here accesses memory.
            unsafe {
                let mut stages = [[_mm512_setzero_si512(); 2]; PASS_KEY_COUNT];
                for (index, [new_key, _]) in stages.iter_mut().enumerate() {
                    *new_key = _mm512_set1_epi64(*pass_keys.get(index).unwrap_or(&u64::MAX) as i64);
                }
                for block in &mut *blocks {
                    let mut keys = bytemuck::cast(*block);
                    // Each key becomes the median of its predecessor, itself and the new key.
                    for [new_key, previous_keys] in &mut stages {
                        let predecessors = _mm512_alignr_epi64::<7>(keys, *previous_keys);
                        *previous_keys = keys;
                        keys = _mm512_max_epu64(predecessors, _mm512_min_epu64(keys, *new_key));
                    }
                    *block = bytemuck::cast(keys);
                }
            }
        }
    }

    #[inline(always)]
    fn find_lanes_below(self, values: &[f32; GROUP_SIZE], bound: f32) -> u16 {
        // SAFETY: `self` proves CPU support, and no intrinsic here accesses memory.
        unsafe { _mm512_cmplt_ps_mask(bytemuck::cast(*values), _mm512_set1_ps(bound)) }
    }

    #[inline(always)]
    fn compute_line_dots<'a>(
        self,
        weights: &LineWeights,
        mut get_line: impl FnMut(usize) -> &'a CodeLine,
    ) -> LineDots {
        // SAFETY: `self` proves CPU support.
        unsafe {
            let [low_weights, high_weights]: [__m512i; 2] = bytemuck::cast(weights.0);
            let (mask, zero) = (_mm512_set1_epi8(0x0f), _mm512_setzero_si512());
            let (mut sums, mut factors) = ([zero; GROUP_SIZE], zero);
            for (lane, sum) in sums.iter_mut().enumerate() {
                let line = load_line(get_line(lane));
                let low = _mm512_and_si512(line, mask);
                let high = _mm512_and_si512(_mm512_srli_epi16::<4>(line), mask);
                *sum = _mm512_dpbusd_epi32(
                    _mm512_dpbusd_epi32(zero, low, low_weights),
                    high,
                    high_weights,
                );
                factors = _mm512_alignr_epi32::<15>(factors, line);
            }
            // Each step merges pairs of registers and halves the partial sums of each code. In the
            // first two, a partial sum has at most 16 products of at most 15 × 128, and fits 16 bits.
            for register_count in [8, 4] {
                for index in 0..register_count {
                    let packed = _mm512_packs_epi32(sums[2 * index], sums[2 * index + 1]);
                    sums[index] = _mm512_madd_epi16(packed, _mm512_set1_epi16(1));
                }
            }
            for register_count in [2, 1] {
                for index in 0..register_count {
                    let (left, right) = (sums[2 * index], sums[2 * index + 1]);
                    sums[index] = _mm512_add_epi32(
                        _mm512_shuffle_i32x4::<0b10_00_10_00>(left, right),
                        _mm512_shuffle_i32x4::<0b11_01_11_01>(left, right),
                    );
                }
            }
            let mut factors: [u32; GROUP_SIZE] = bytemuck::cast(factors);
            factors.reverse();
            LineDots {
                dots: bytemuck::cast(sums[0]),
                factors,
            }
        }
    }

    #[inline(always)]
    fn compute_block_dots(
        self,
        weights: &[LineWeights],
        lines: &[BlockLine],
    ) -> [i32; BLOCK_CODE_COUNT] {
        // SAFETY: `self` proves CPU support, and no intrinsic here accesses memory.
        unsafe {
            let (low_mask, high_mask) = (_mm512_set1_epi8(0x0f), _mm512_set1_epi8(!0x0f));
            // Four sums of each kind hide the latency of the multiplication.
            let mut sums = [[_mm512_setzero_si512(); 2]; 4];
            for (line_weights, line) in weights.iter().zip(lines) {
                let [low_weights, high_weights] = line_weights.get_words();
                for index in 0..line.0.len() {
                    let (words, [low_sum, high_sum]) =
                        (bytemuck::cast(line.0[index]), &mut sums[index % 4]);
                    let low = _mm512_set1_epi32(bytemuck::cast(low_weights[index]));
                    let high = _mm512_set1_epi32(bytemuck::cast(high_weights[index]));
                    *low_sum =
                        _mm512_dpbusd_epi32(*low_sum, _mm512_and_si512(words, low_mask), low);
                    *high_sum =
                        _mm512_dpbusd_epi32(*high_sum, _mm512_and_si512(words, high_mask), high);
                }
            }
            let mut dots = _mm512_setzero_si512();
            for [low_sum, high_sum] in sums {
                // The high components were not shifted, so their sum is 16 times too large.
                let sum = _mm512_add_epi32(low_sum, _mm512_srai_epi32::<4>(high_sum));
                dots = _mm512_add_epi32(dots, sum);
            }
            bytemuck::cast(dots)
        }
    }

    #[inline(always)]
    fn project_line<const N: usize>(
        self,
        blocks: &[MatrixBlock],
        inputs: [&[InputQuad]; N],
        outputs: [&mut [i32; LINE_COMPONENT_COUNT]; N],
    ) {
        let inputs: [_; N] = std::array::from_fn(|index| &inputs[index][..blocks.len()]);
        // One factor must be unsigned, so each entry is raised by 128. This takes that back.
        let mut corrections = [0; N];
        for (correction, quads) in corrections.iter_mut().zip(inputs) {
            let values = quads.as_flattened().iter().map(|&input| i32::from(input));
            *correction = values.fold(0, i32::wrapping_add).wrapping_mul(-128);
        }
        let tile_length = if N == 1 { 8 } else { 4 };
        for first_index in (0..8).step_by(tile_length) {
            // SAFETY: `self` proves CPU support. `first_index + index` is below 8, so each 64-byte
            // load lies in one aligned 512-byte block. `inputs` were cut to one quad per block.
            unsafe {
                let mut sums = [[_mm512_setzero_si512(); N]; 8];
                for (quad_index, block) in blocks.iter().enumerate() {
                    let tile = block.0.as_ptr().cast::<__m512i>().add(first_index);
                    for (index, sums) in sums[..tile_length].iter_mut().enumerate() {
                        let entries =
                            _mm512_xor_si512(tile.add(index).read(), _mm512_set1_epi8(i8::MIN));
                        for (sum, quads) in sums.iter_mut().zip(inputs) {
                            let quad = bytemuck::cast(*quads.get_unchecked(quad_index));
                            *sum = _mm512_dpbusd_epi32(*sum, entries, _mm512_set1_epi32(quad));
                        }
                    }
                }
                for (index, sums) in sums[..tile_length].iter().enumerate() {
                    for vector_index in 0..N {
                        let correction = _mm512_set1_epi32(corrections[vector_index]);
                        outputs[vector_index].as_chunks_mut::<16>().0[first_index + index] =
                            bytemuck::cast(_mm512_add_epi32(sums[vector_index], correction));
                    }
                }
            }
        }
    }
}
