//! The results of `FT.AGGREGATE … WITHCURSOR` that clients have not read to their end.
//!
//! A result is computed whole, so all of its pages are from one position and no cursor holds a pin.
//! Cursors are charged to the process's reply budget, of which they may take half.

use hashbrown::HashMap;
use parking_lot::Mutex;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::time::Instant;
use vecgraft_model::{AggregatePage, AggregateResponse, CommandError, CursorOptions};
use vecgraft_state::reply_budget::{ReplyCharge, get_reply_budget};

const MAX_CURSOR_COUNT: usize = 4096;
/// An id is exact as a JavaScript number.
const ID_BITS: u32 = f64::MANTISSA_DIGITS;

static CURSORS: LazyLock<Mutex<HashMap<u64, Cursor>>> = LazyLock::new(Mutex::default);

struct Cursor {
    response: Arc<AggregateResponse>,
    next_rank: usize,
    options: CursorOptions,
    last_read_time: Instant,
    byte_count: usize,
    _charge: ReplyCharge,
}

impl Cursor {
    fn is_idle(&self) -> bool {
        self.last_read_time.elapsed() > self.options.max_idle_time
    }

    fn take_page(&mut self, cursor_id: u64) -> AggregatePage {
        let row_count = self.response.row_indexes.len();
        let ranks =
            self.next_rank..row_count.min(self.next_rank.saturating_add(self.options.page_length));
        (self.next_rank, self.last_read_time) = (ranks.end, Instant::now());
        AggregatePage {
            response: self.response.clone(),
            cursor_id: Some(if ranks.end < row_count { cursor_id } else { 0 }),
            ranks,
        }
    }
}

/// Returns the first page.
pub(super) fn open_cursor(
    response: AggregateResponse,
    options: CursorOptions,
) -> Result<AggregatePage, CommandError> {
    let byte_count = response.rows.get_memory_bytes() + size_of_val(&response.row_indexes[..]);
    let mut cursor = Cursor {
        response: Arc::new(response),
        next_rank: 0,
        options,
        last_read_time: Instant::now(),
        byte_count,
        _charge: ReplyCharge::default(),
    };
    // Random, so that a node does not mistake another node's id for one of its own.
    let cursor_id = (RandomState::new().hash_one(0) >> (u64::BITS - ID_BITS)).max(1);
    let page = cursor.take_page(cursor_id);
    if page.cursor_id == Some(0) {
        return Ok(page);
    }
    remove_idle_cursors();
    let (mut cursors, max_bytes) = (CURSORS.lock(), get_reply_budget() / 2);
    let total_bytes = byte_count
        + cursors
            .values()
            .map(|cursor| cursor.byte_count)
            .sum::<usize>();
    if cursors.len() >= MAX_CURSOR_COUNT || total_bytes > max_bytes {
        return Err(CommandError::OutOfMemory(format!(
            "{} cursors would hold {total_bytes} bytes: expected at most {MAX_CURSOR_COUNT} cursors and {max_bytes} bytes, half of --max-client-memory",
            cursors.len() + 1
        )));
    }
    cursor._charge.grow_to(byte_count)?;
    cursors.insert(cursor_id, cursor);
    Ok(page)
}

/// `page_length` also applies to later pages.
pub fn read_cursor(
    cursor_id: u64,
    page_length: Option<usize>,
) -> Result<AggregatePage, CommandError> {
    let mut cursors = CURSORS.lock();
    let cursor = cursors
        .get_mut(&cursor_id)
        .filter(|cursor| !cursor.is_idle());
    let cursor = cursor.ok_or_else(|| create_unknown_cursor_error(cursor_id))?;
    cursor.options.page_length = page_length.unwrap_or(cursor.options.page_length);
    let page = cursor.take_page(cursor_id);
    if page.cursor_id == Some(0) {
        cursors.remove(&cursor_id);
    }
    Ok(page)
}

pub fn delete_cursor(cursor_id: u64) -> Result<(), CommandError> {
    let cursor = CURSORS.lock().remove(&cursor_id);
    cursor
        .map(drop)
        .ok_or_else(|| create_unknown_cursor_error(cursor_id))
}

/// Frees the cursors that have not been read for their `MAXIDLE` time.
pub fn remove_idle_cursors() {
    let idle_cursors = Vec::from_iter(CURSORS.lock().extract_if(|_, cursor| cursor.is_idle()));
    drop(idle_cursors);
}

fn create_unknown_cursor_error(cursor_id: u64) -> CommandError {
    CommandError::Invalid(format!(
        "Cursor not found, id: {cursor_id}: it was read to its end, was idle for too long, or is on another node"
    ))
}
