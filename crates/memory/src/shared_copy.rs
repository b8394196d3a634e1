//! A memory copy that is defined while another thread writes or reads the same bytes.
//!
//! Rust has no atomic `memcpy`, and a loop of atomic loads is two to four times slower. Inline
//! assembly is outside Rust's memory model: its effect is that of its machine instructions, which here
//! equals one relaxed atomic load and store of each byte, in any order.

#![allow(unsafe_code)]

use std::arch::asm;
use std::ffi::c_void;
use std::sync::atomic::AtomicU8;

unsafe extern "C" {
    fn memcpy(destination: *mut c_void, source: *const c_void, byte_count: usize) -> *mut c_void;
}

/// Copies `byte_count` bytes. A concurrent copy to `source` yields a mix of old and new bytes.
///
/// # Safety
/// `source` must be valid for reads and `destination` for writes of `byte_count` bytes, and the two
/// must not overlap.
#[inline]
pub unsafe fn copy_shared_bytes(source: *const u8, destination: *mut u8, byte_count: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: The registers follow the C calling convention, and the caller establishes the
    // preconditions of `memcpy`.
    unsafe {
        asm!("call {}", in(reg) memcpy as *const (), in("rdi") destination, in("rsi") source,
            in("rdx") byte_count, clobber_abi("C"));
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: As above.
    unsafe {
        asm!("blr {}", in(reg) memcpy as *const (), in("x0") destination, in("x1") source,
            in("x2") byte_count, clobber_abi("C"));
    }
}

/// Copies `source` with relaxed loads. Panics unless `destination` has its length.
#[inline]
pub fn load_shared_bytes(source: &[AtomicU8], destination: &mut [u8]) {
    assert_eq!(
        source.len(),
        destination.len(),
        "source.len() must equal destination.len()"
    );
    // SAFETY: Both slices have that length, and `destination` is exclusive, so they do not overlap.
    unsafe {
        copy_shared_bytes(
            source.as_ptr().cast(),
            destination.as_mut_ptr(),
            source.len(),
        )
    };
}

/// Like [`copy_shared_bytes`], but appends to `output` without initializing it first.
///
/// # Safety
/// `source` must be valid for reads of `byte_count` bytes, and must not point into `output`.
#[inline]
pub unsafe fn append_shared_bytes(source: *const u8, byte_count: usize, output: &mut Vec<u8>) {
    output.reserve(byte_count);
    // SAFETY: The caller establishes the conditions on `source`. `reserve` provides `byte_count`
    // bytes of spare capacity, and the copy initializes them.
    unsafe {
        copy_shared_bytes(source, output.as_mut_ptr().add(output.len()), byte_count);
        output.set_len(output.len() + byte_count);
    }
}
