//! One cache line of a code, which threads read and write without locks.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use vecgraft_memory::AtomicCell;

pub(super) const LINE_BYTES: usize = 64;

/// The low and the high half of the word that holds the factors.
pub type FactorWords = [u32; 2];

/// One cache line of a code.
///
/// A line is read while another thread may be storing to it, so each read is a set of relaxed atomic
/// loads of its words. Rust has no atomic SIMD load; the kernels use inline assembly that acts as one.
/// A mix of old and new words gives a wrong estimate, but no address or length is derived from a code.
#[derive(Default)]
#[repr(C, align(64))]
pub struct CodeLine([AtomicU64; 8]);

// SAFETY: A line is an array of atomic integers.
unsafe impl AtomicCell for CodeLine {}

impl Clone for CodeLine {
    fn clone(&self) -> Self {
        Self(self.0.each_ref().map(|word| word.load(Relaxed).into()))
    }
}

impl CodeLine {
    #[inline(always)]
    pub(super) fn set_bytes(&mut self, bytes: [u8; 64]) {
        for (word, &bytes) in self.0.iter_mut().zip(bytes.as_chunks().0) {
            *word.get_mut() = u64::from_le_bytes(bytes);
        }
    }

    #[inline(always)]
    pub fn load_bytes(&self) -> [u8; LINE_BYTES] {
        bytemuck::cast(self.0.each_ref().map(|word| word.load(Relaxed).to_le()))
    }

    #[inline(always)]
    pub fn store_bytes(&self, bytes: &[u8; LINE_BYTES]) {
        for (word, &bytes) in self.0.iter().zip(bytes.as_chunks().0) {
            word.store(u64::from_le_bytes(bytes), Relaxed);
        }
    }

    #[inline(always)]
    pub(crate) fn load_factors(&self) -> FactorWords {
        let [.., word] = &self.0;
        let bits = word.load(Relaxed);
        [bits as u32, (bits >> 32) as u32]
    }
}
