//! A contiguous array that grows and shrinks without copying its elements once it is large.
//!
//! Below `MAPPED_MIN_BYTES` it is a `Vec`, so a small store needs few mappings. Above, it is an
//! anonymous mapping that grows with `mremap`, which moves page tables and no data.
#![allow(unsafe_code)]

use crate::{HUGE_PAGE_BYTES, HugePagePolicy};
use bytemuck::Pod;
use memmap2::{Advice, MmapMut, MmapOptions, RemapOptions, UncheckedAdvice};
use std::alloc::{Layout, handle_alloc_error};
use std::ops::{Deref, DerefMut};

const MAPPED_MIN_BYTES: usize = 256 << 10;
/// A mapping is counted and released in multiples of this, which is a multiple of any page size.
const STEP_BYTES: usize = 64 << 10;
/// A buffer has spare capacity of about its length divided by this. All stripes fill at the same rate, so
/// doubling would double the memory of the whole store within one batch.
const SPARE_DIVISOR: usize = 8;

pub struct Buffer<Element> {
    storage: Storage<Element>,
    length: usize,
}

enum Storage<Element> {
    Heap(Vec<Element>),
    Mapped {
        mapping: MmapMut,
        /// End of the bytes that may be backed by memory, apart from the rest of a huge page.
        touched_bytes: usize,
        policy: HugePagePolicy,
    },
}

impl<Element> Default for Buffer<Element> {
    fn default() -> Self {
        Self {
            storage: Storage::Heap(Vec::new()),
            length: 0,
        }
    }
}

impl<Element: Pod> Buffer<Element> {
    /// For a short-lived buffer that keeps its length. It gets huge pages without their budget, which
    /// the stripes of a large store use up.
    pub fn from_zeros(length: usize) -> Self {
        let mut buffer = Self::default();
        buffer.grow_to(length);
        if let Storage::Mapped { mapping, .. } = &buffer.storage
            && length * size_of::<Element>() >= HUGE_PAGE_BYTES
        {
            let _ = mapping.advise(Advice::HugePage);
        }
        buffer
    }

    #[inline]
    pub fn push_element(&mut self, element: Element) {
        let index = self.length;
        self.grow_to(index + 1);
        self[index] = element;
    }

    /// Sets the length to the larger value `length`. The new elements have unspecified values.
    #[inline]
    pub fn grow_to(&mut self, length: usize) {
        let byte_count = length * size_of::<Element>();
        match &mut self.storage {
            Storage::Heap(elements) if byte_count < MAPPED_MIN_BYTES => {
                if length > elements.capacity() {
                    elements.reserve_exact(length - elements.len() + length / SPARE_DIVISOR);
                }
                elements.resize(length, Element::zeroed());
            }
            Storage::Mapped { touched_bytes, .. } if byte_count <= *touched_bytes => {}
            _ => self.map_bytes(byte_count),
        }
        self.length = length;
    }

    /// Sets the length to the smaller value `length`, and releases memory that is far beyond it.
    #[inline]
    pub fn shrink_to(&mut self, length: usize) {
        assert!(length <= self.length, "length {length} must not grow");
        self.length = length;
        let byte_count = length * size_of::<Element>();
        match &mut self.storage {
            Storage::Heap(elements) => {
                elements.truncate(length);
                if length < elements.capacity() / 2 {
                    // `shrink_to` may keep the allocation.
                    *elements = elements.to_vec();
                }
            }
            Storage::Mapped { .. } if byte_count < MAPPED_MIN_BYTES / 2 => {
                self.storage = Storage::Heap(self.to_vec());
            }
            Storage::Mapped {
                mapping,
                touched_bytes,
                policy,
            } if *touched_bytes >= byte_count + 2 * STEP_BYTES => {
                *touched_bytes = byte_count.next_multiple_of(STEP_BYTES);
                advise_pages(mapping, policy, *touched_bytes);
                let kept_bytes = match policy.is_huge() {
                    true => byte_count.next_multiple_of(HUGE_PAGE_BYTES),
                    false => *touched_bytes,
                };
                // SAFETY: `&mut self` excludes references into the mapping, and the range starts at
                // or after `length`. A failure only leaves the memory resident.
                let _ = unsafe {
                    let advice = UncheckedAdvice::DontNeed;
                    mapping.unchecked_advise_range(advice, kept_bytes, mapping.len() - kept_bytes)
                };
            }
            Storage::Mapped { .. } => {}
        }
    }

    /// Returns the resident bytes, without the rest of a huge page.
    pub fn get_memory_bytes(&self) -> usize {
        match &self.storage {
            Storage::Heap(elements) => elements.capacity() * size_of::<Element>(),
            Storage::Mapped { touched_bytes, .. } => *touched_bytes,
        }
    }

    #[cold]
    fn map_bytes(&mut self, byte_count: usize) {
        let capacity_bytes = byte_count.next_power_of_two().max(HUGE_PAGE_BYTES);
        let (mapping, mut policy) =
            match std::mem::replace(&mut self.storage, Storage::Heap(Vec::new())) {
                Storage::Heap(elements) => {
                    let mut options = MmapOptions::new();
                    options.len(capacity_bytes).no_reserve_swap();
                    let mut mapping = options
                        .map_anon()
                        .unwrap_or_else(|_| abort_allocation(capacity_bytes));
                    let _ = mapping.advise(Advice::NoHugePage);
                    let bytes: &[u8] = bytemuck::cast_slice(&elements);
                    mapping[..bytes.len()].copy_from_slice(bytes);
                    (mapping, HugePagePolicy::default())
                }
                Storage::Mapped {
                    mut mapping,
                    policy,
                    ..
                } => {
                    if capacity_bytes > mapping.len() {
                        // SAFETY: The mapping is anonymous, so every byte of any length is accessible, and
                        // it is owned here, so no reference points to its old address.
                        unsafe {
                            mapping.remap(capacity_bytes, RemapOptions::new().may_move(true))
                        }
                        .unwrap_or_else(|_| abort_allocation(capacity_bytes));
                    }
                    (mapping, policy)
                }
            };
        let touched_bytes = byte_count.next_multiple_of(STEP_BYTES);
        advise_pages(&mapping, &mut policy, touched_bytes);
        self.storage = Storage::Mapped {
            mapping,
            touched_bytes,
            policy,
        };
    }
}

fn advise_pages(mapping: &MmapMut, policy: &mut HugePagePolicy, touched_bytes: usize) {
    if policy.update_size(touched_bytes) {
        // A kernel without transparent huge pages refuses the advice; the buffer works without.
        let _ = mapping.advise(match policy.is_huge() {
            true => Advice::HugePage,
            false => Advice::NoHugePage,
        });
    }
}

fn abort_allocation(byte_count: usize) -> ! {
    handle_alloc_error(Layout::array::<u8>(byte_count).unwrap_or(Layout::new::<u8>()))
}

impl<Element: Pod> Deref for Buffer<Element> {
    type Target = [Element];

    #[inline]
    fn deref(&self) -> &[Element] {
        match &self.storage {
            Storage::Heap(elements) => elements,
            Storage::Mapped { mapping, .. } => {
                bytemuck::cast_slice(&mapping[..self.length * size_of::<Element>()])
            }
        }
    }
}

impl<Element: Pod> DerefMut for Buffer<Element> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [Element] {
        match &mut self.storage {
            Storage::Heap(elements) => elements,
            Storage::Mapped { mapping, .. } => {
                bytemuck::cast_slice_mut(&mut mapping[..self.length * size_of::<Element>()])
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_elements_across_growth_and_release_memory_on_shrink() {
        let mut buffer = Buffer::<u32>::default();
        let length = 5 * HUGE_PAGE_BYTES / 4;
        (0..length).for_each(|index| buffer.push_element(index as u32));
        assert!(buffer.iter().copied().eq(0..length as u32));
        for length in (1..length as u32).rev() {
            buffer.shrink_to(length as usize);
            let byte_count = size_of_val(&buffer[..]);
            assert!(buffer.get_memory_bytes() <= byte_count + (byte_count + 8).min(2 * STEP_BYTES));
            assert!(!length.is_power_of_two() || buffer.iter().copied().eq(0..length));
        }
        buffer.shrink_to(0);
        assert_eq!(buffer.get_memory_bytes(), 0);
    }
}
