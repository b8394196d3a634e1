//! Storage for the encoded documents of one stripe, in cells of a few sizes.
//!
//! Invariant: the cells of each size class are adjacent, without holes. Freeing a cell moves the
//! class's last cell into it, so memory follows the live bytes even when document sizes drift.
//! Each cell starts with the index of the slot that refers to it, so that the slot can be updated.

use vecgraft_memory::{Buffer, MAX_REALLOCATED_BYTES, ReallocationCursor};

const OWNER_BYTES: usize = 4;
/// Larger cells are separate heap allocations.
const MAX_PACKED_CELL_BYTES: usize = 4096;

/// Where a document is stored. The length determines the size class.
#[derive(Clone, Copy, Debug, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct CellAddress {
    pub byte_count: u32,
    pub cell_index: u32,
}

#[derive(Default)]
pub struct Arena {
    classes: Vec<Buffer<u8>>,
    large_cells: Vec<Box<[u8]>>,
    reallocation_cursor: ReallocationCursor,
    memory_bytes: usize,
}

/// Returns the class index and the cell size, or `None` for a large document. Cell sizes are
/// multiples of 4 up to 64 bytes, and above that eight to each doubling.
#[inline]
fn get_size_class(byte_count: u32) -> Option<(usize, usize)> {
    let last_offset = byte_count as usize + OWNER_BYTES - 1;
    let step_bits = (last_offset | 32).ilog2() as usize - 3;
    let step_count = (last_offset >> step_bits) + 1;
    (last_offset < MAX_PACKED_CELL_BYTES).then_some((
        (step_bits - 2) * 8 + step_count - 1,
        step_count << step_bits,
    ))
}

impl Arena {
    #[inline]
    pub fn get_bytes(&self, address: CellAddress) -> &[u8] {
        let cell_index = address.cell_index as usize;
        let cell = match get_size_class(address.byte_count) {
            Some((class, cell_bytes)) => &self.classes[class][cell_index * cell_bytes..],
            None => &self.large_cells[cell_index],
        };
        &cell[OWNER_BYTES..][..address.byte_count as usize]
    }

    pub(crate) fn allocate_cell(&mut self, slot_index: u32, bytes: &[u8]) -> CellAddress {
        let byte_count = bytes.len() as u32;
        let owner = slot_index.to_le_bytes();
        let cell_index = if let Some((class, cell_bytes)) = get_size_class(byte_count) {
            if class >= self.classes.len() {
                self.classes.resize_with(class + 1, Buffer::default);
            }
            let cells = &mut self.classes[class];
            let offset = cells.len();
            self.memory_bytes -= cells.get_memory_bytes();
            cells.grow_to(offset + cell_bytes);
            self.memory_bytes += cells.get_memory_bytes();
            let cell = &mut cells[offset..];
            cell[..OWNER_BYTES].copy_from_slice(&owner);
            cell[OWNER_BYTES..][..bytes.len()].copy_from_slice(bytes);
            offset / cell_bytes
        } else {
            self.memory_bytes += OWNER_BYTES + bytes.len();
            self.large_cells.push([&owner, bytes].concat().into());
            self.large_cells.len() - 1
        };
        CellAddress {
            byte_count,
            cell_index: cell_index as u32,
        }
    }

    /// Overwrites the cell if `bytes` has its size class. Returns false otherwise.
    pub(crate) fn overwrite_cell(&mut self, address: &mut CellAddress, bytes: &[u8]) -> bool {
        match get_size_class(address.byte_count) {
            Some((class, cell_bytes))
                if get_size_class(bytes.len() as u32) == Some((class, cell_bytes)) =>
            {
                let offset = address.cell_index as usize * cell_bytes + OWNER_BYTES;
                self.classes[class][offset..][..bytes.len()].copy_from_slice(bytes);
                address.byte_count = bytes.len() as u32;
                true
            }
            _ => false,
        }
    }

    /// Returns the slot whose cell was moved to `address.cell_index`, if any.
    pub(crate) fn free_cell(&mut self, address: CellAddress) -> Option<u32> {
        let cell_index = address.cell_index as usize;
        let moved_cell = if let Some((class, cell_bytes)) = get_size_class(address.byte_count) {
            let cells = &mut self.classes[class];
            let last_offset = cells.len() - cell_bytes;
            cells.copy_within(last_offset.., cell_index * cell_bytes);
            self.memory_bytes -= cells.get_memory_bytes();
            cells.shrink_to(last_offset);
            self.memory_bytes += cells.get_memory_bytes();
            &cells[cell_index * cell_bytes..]
        } else {
            self.memory_bytes -= self.large_cells.swap_remove(cell_index).len();
            let indexes = (self.reallocation_cursor).advance_cursor(self.large_cells.len());
            (self.large_cells[indexes].iter_mut())
                .filter(|cell| cell.len() <= MAX_REALLOCATED_BYTES)
                .for_each(|cell| *cell = cell.clone());
            self.large_cells.get(cell_index)?
        };
        moved_cell.first_chunk().copied().map(u32::from_le_bytes)
    }

    /// Returns the slot that refers to the last packed cell for documents of `byte_count` bytes.
    pub(crate) fn get_last_owner(&self, byte_count: u32) -> Option<u32> {
        let (class, cell_bytes) = get_size_class(byte_count)?;
        let last_cell = self.classes.get(class)?.rchunks(cell_bytes).next()?;
        last_cell.first_chunk().copied().map(u32::from_le_bytes)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assign_one_cell_size_to_each_class_with_bounded_padding() {
        let mut previous = get_size_class(1).unwrap();
        for byte_count in 1..=MAX_PACKED_CELL_BYTES - OWNER_BYTES {
            let (class, cell_bytes) = get_size_class(byte_count as u32).unwrap();
            let padding = cell_bytes - OWNER_BYTES - byte_count;
            assert!(padding < (cell_bytes / 8).max(4), "byte_count {byte_count}");
            assert_eq!(class, previous.0 + usize::from(cell_bytes != previous.1));
            previous = (class, cell_bytes);
        }
        assert_eq!(get_size_class(MAX_PACKED_CELL_BYTES as u32), None);
    }
}
