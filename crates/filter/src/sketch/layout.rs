//! The order of the rows in the pages of sketches.

/// One for each bit of a `u64`.
pub(super) const PAGE_ENTRY_COUNT: usize = u64::BITS as usize;

/// Gives each row an *entry*, an index into all pages.
pub trait EntryLayout: Sync {
    fn get_page_count(&self) -> usize;

    fn find_entry(&self, row: u32) -> Option<usize>;

    fn find_row(&self, entry: usize) -> Option<u32>;
}
