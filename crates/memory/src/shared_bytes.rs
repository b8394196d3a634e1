//! A view of bytes that another thread may overwrite while they are read.
//!
//! Invariant: the bytes are read only by inline assembly, which acts as a relaxed atomic load of each
//! byte. A read that overlaps a write yields a mix of old and new bytes.
#![allow(unsafe_code)]

use crate::{append_shared_bytes, copy_shared_bytes};
use std::arch::asm;
use std::marker::PhantomData;

#[derive(Clone, Copy)]
pub struct SharedBytes<'a> {
    start: *const u8,
    byte_count: usize,
    lifetime: PhantomData<&'a [u8]>,
}

impl<'a> From<&'a [u8]> for SharedBytes<'a> {
    #[inline(always)]
    fn from(bytes: &'a [u8]) -> Self {
        // SAFETY: The borrow keeps the bytes allocated and unchanged.
        unsafe { Self::from_raw_parts(bytes.as_ptr(), bytes.len()) }
    }
}

impl SharedBytes<'_> {
    /// # Safety
    /// The bytes must stay initialized and allocated for the view's lifetime. During it they may be
    /// written only by [`copy_shared_bytes`], and no mutable reference may point to them.
    #[inline(always)]
    pub unsafe fn from_raw_parts(start: *const u8, byte_count: usize) -> Self {
        Self {
            start,
            byte_count,
            lifetime: PhantomData,
        }
    }

    #[inline(always)]
    pub fn get_byte_count(self) -> usize {
        self.byte_count
    }

    /// Advances past `byte_count` bytes, and returns their address for a load in inline assembly.
    /// Panics if fewer remain.
    #[inline(always)]
    pub fn take_pointer(&mut self, byte_count: usize) -> *const u8 {
        assert!(
            byte_count <= self.byte_count,
            "byte_count must not exceed the remaining bytes"
        );
        let start = self.start;
        (self.start, self.byte_count) =
            (start.wrapping_add(byte_count), self.byte_count - byte_count);
        start
    }

    /// Loads the first `N` bytes, which is 2 or 4, and advances past them. Panics if fewer remain.
    #[inline(always)]
    pub fn take_array<const N: usize>(&mut self) -> [u8; N] {
        const { assert!(N == 2 || N == 4) };
        let (source, word): (_, u32);
        source = self.take_pointer(N);
        macro_rules! load_word {
            ($instruction:literal) => {
                asm!($instruction, lateout(reg) word, in(reg) source,
                    options(pure, readonly, nostack, preserves_flags))
            };
        }
        // SAFETY: The instruction reads the `N` bytes that `take_pointer` checks, at any alignment.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            match N {
                2 => load_word!("movzx {:e}, word ptr [{}]"),
                _ => load_word!("mov {:e}, [{}]"),
            }
            #[cfg(target_arch = "aarch64")]
            match N {
                2 => load_word!("ldrh {:w}, [{}]"),
                _ => load_word!("ldr {:w}, [{}]"),
            }
        }
        let mut bytes = [0; N];
        bytes.copy_from_slice(&word.to_le_bytes()[..N]);
        bytes
    }

    #[inline(always)]
    pub fn split_chunks(self, n: usize) -> (impl Iterator<Item = Self>, Self) {
        let count = self.byte_count / n;
        (
            (0..count).map(move |i| Self {
                start: self.start.wrapping_add(i * n),
                byte_count: n,
                ..self
            }),
            Self {
                start: self.start.wrapping_add(count * n),
                byte_count: self.byte_count % n,
                ..self
            },
        )
    }
    /// Panics unless `destination` has the same length.
    #[inline]
    pub fn copy_to(self, destination: &mut [u8]) {
        assert_eq!(
            destination.len(),
            self.byte_count,
            "destination.len() must equal byte_count"
        );
        // SAFETY: Both ranges have `byte_count` bytes. `destination` is exclusive, so it is elsewhere.
        unsafe { copy_shared_bytes(self.start, destination.as_mut_ptr(), self.byte_count) };
    }

    #[inline]
    pub fn append_to(self, output: &mut Vec<u8>) {
        // SAFETY: The view is valid for `byte_count` bytes. `output` is exclusive, so it is elsewhere.
        unsafe { append_shared_bytes(self.start, self.byte_count, output) };
    }

    pub fn to_vec(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.append_to(&mut bytes);
        bytes
    }
}
