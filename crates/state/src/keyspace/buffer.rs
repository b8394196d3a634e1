//! A contiguous array that grows and shrinks without copying its elements once it is large.
//!
//! Below `MAPPED_MIN_BYTES` it is a `Vec`, so a small store needs few mappings. Above, it is an
//! anonymous mapping that grows with `mremap`, which moves page tables and no data.
#![allow(unsafe_code)]

use bytemuck::Pod;
use memmap2::{Advice, MmapMut, MmapOptions, RemapOptions, UncheckedAdvice};
use std::alloc::{Layout, handle_alloc_error};
use std::ops::{Deref, DerefMut};

const MAPPED_MIN_BYTES: usize = 256 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;

pub struct Buffer<Element> {
    storage: Storage<Element>,
    length: usize,
}

enum Storage<Element> {
    Heap(Vec<Element>),
    Mapped {
        mapping: MmapMut,
        /// End of the bytes that may be backed by memory.
        touched_bytes: usize,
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
    #[inline]
    pub(crate) fn push_element(&mut self, element: Element) {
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
                elements.resize(length, Element::zeroed());
            }
            Storage::Mapped {
                mapping,
                touched_bytes,
            } if byte_count <= mapping.len() => *touched_bytes = byte_count.max(*touched_bytes),
            _ => self.map_bytes(byte_count),
        }
        self.length = length;
    }

    /// Sets the length to the smaller value `length`, and releases memory that is far beyond it.
    #[inline]
    pub fn shrink_to(&mut self, length: usize) {
        assert!(length <= self.length, "length {length} must not grow");
        self.length = length;
        match &mut self.storage {
            Storage::Heap(elements) => {
                elements.truncate(length);
                if length < elements.capacity() / 4 {
                    elements.shrink_to(2 * length);
                }
            }
            Storage::Mapped { .. } if length == 0 => *self = Self::default(),
            Storage::Mapped {
                mapping,
                touched_bytes,
            } => {
                let kept_bytes = (length * size_of::<Element>()).next_multiple_of(HUGE_PAGE_BYTES);
                if *touched_bytes > kept_bytes + HUGE_PAGE_BYTES / 2 {
                    // SAFETY: `&mut self` excludes references into the mapping, and the range
                    // starts at or after `length`. A failure only leaves the memory resident.
                    let _ = unsafe {
                        let advice = UncheckedAdvice::DontNeed;
                        mapping.unchecked_advise_range(
                            advice,
                            kept_bytes,
                            mapping.len() - kept_bytes,
                        )
                    };
                    *touched_bytes = kept_bytes;
                }
            }
        }
    }

    /// Returns an upper bound of the resident bytes.
    pub fn get_memory_bytes(&self) -> usize {
        match &self.storage {
            Storage::Heap(elements) => elements.capacity() * size_of::<Element>(),
            Storage::Mapped {
                mapping,
                touched_bytes,
            } if mapping.len() > HUGE_PAGE_BYTES => touched_bytes.next_multiple_of(HUGE_PAGE_BYTES),
            Storage::Mapped { touched_bytes, .. } => *touched_bytes,
        }
    }

    #[cold]
    fn map_bytes(&mut self, byte_count: usize) {
        let capacity_bytes = byte_count.next_power_of_two().max(HUGE_PAGE_BYTES);
        let mapping = match std::mem::replace(&mut self.storage, Storage::Heap(Vec::new())) {
            Storage::Heap(elements) => {
                let mut options = MmapOptions::new();
                options.len(capacity_bytes).no_reserve_swap();
                let mut mapping = options
                    .map_anon()
                    .unwrap_or_else(|_| abort_allocation(capacity_bytes));
                let bytes: &[u8] = bytemuck::cast_slice(&elements);
                mapping[..bytes.len()].copy_from_slice(bytes);
                mapping
            }
            Storage::Mapped { mut mapping, .. } => {
                // SAFETY: The mapping is anonymous, so every byte of any length is accessible, and
                // it is owned here, so no reference points to its old address.
                unsafe { mapping.remap(capacity_bytes, RemapOptions::new().may_move(true)) }
                    .unwrap_or_else(|_| abort_allocation(capacity_bytes));
                mapping
            }
        };
        if capacity_bytes > HUGE_PAGE_BYTES {
            // A kernel without transparent huge pages refuses the advice; the buffer works without.
            let _ = mapping.advise(Advice::HugePage);
        }
        self.storage = Storage::Mapped {
            mapping,
            touched_bytes: byte_count,
        };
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
        buffer.shrink_to(1000);
        assert!(buffer.iter().copied().eq(0..1000));
        assert_eq!(buffer.get_memory_bytes(), HUGE_PAGE_BYTES);
        buffer.shrink_to(0);
        assert_eq!(buffer.get_memory_bytes(), 0);
    }
}
