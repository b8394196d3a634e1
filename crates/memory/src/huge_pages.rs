//! Decides which growing mappings use huge pages.
//!
//! The last huge page of a mapping is resident however little of it is used, and no limit counts the
//! rest. That is negligible in a large mapping. The small ones share a budget, so that a few tables
//! are fast and a thousand take no more than their size.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A mapping of this size needs no part of the budget.
const LARGE_MAPPING_BYTES: usize = 16 * HUGE_PAGE_BYTES;

static MAX_PERMIT_COUNT: AtomicUsize = AtomicUsize::new(usize::MAX);
static PERMIT_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Bounds the unused bytes in the huge pages of small mappings. Until the first call there is no bound.
pub fn set_huge_page_budget(byte_count: u64) {
    MAX_PERMIT_COUNT.store((byte_count / HUGE_PAGE_BYTES as u64) as usize, Relaxed);
}

/// One huge page of the budget.
struct Permit(());

impl Permit {
    fn acquire() -> Option<Self> {
        let increment = |count| (count < MAX_PERMIT_COUNT.load(Relaxed)).then_some(count + 1);
        (PERMIT_COUNT.fetch_update(Relaxed, Relaxed, increment).ok()).map(|_| Self(()))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        PERMIT_COUNT.fetch_sub(1, Relaxed);
    }
}

/// The state of one mapping. It starts with small pages.
#[derive(Default)]
pub struct HugePagePolicy {
    is_huge: bool,
    permit: Option<Permit>,
}

impl HugePagePolicy {
    pub fn is_huge(&self) -> bool {
        self.is_huge
    }

    /// Call it as the mapping's size changes. Returns whether `is_huge` has changed.
    pub fn update_size(&mut self, used_bytes: usize) -> bool {
        let is_large = used_bytes >= LARGE_MAPPING_BYTES;
        self.permit = match is_large || used_bytes <= HUGE_PAGE_BYTES / 2 {
            true => None,
            false => self.permit.take().or_else(Permit::acquire),
        };
        let is_huge = is_large || self.permit.is_some();
        std::mem::replace(&mut self.is_huge, is_huge) != is_huge
    }
}
