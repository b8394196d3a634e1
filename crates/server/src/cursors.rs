//! The results of `FT.AGGREGATE … WITHCURSOR` that clients have not read to their end.
//!
//! A result is computed whole, on any node, and is held by the process to which its client is connected.
//! So all pages are from one position, no cursor holds a pin, and a router's cursors survive every node.
//!
//! Each page has another id. A client that has lost a reply resends its read on a new connection, and then
//! gets an error in place of the page after the lost one.

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use parking_lot::Mutex;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use vecgraft_model::{AggregateResponse, CommandError, CursorOptions, Reply};
use vecgraft_store::{RetainedCharge, remove_idle_value_caches};

const MAX_CURSOR_COUNT: usize = 4096;
/// An id is exact as a JavaScript number.
const ID_BITS: u32 = f64::MANTISSA_DIGITS;
/// The low bits of an id number the pages. The others are the cursor's key.
const PAGE_BITS: u32 = 8;
/// A page is encoded on an event loop, so it ends early after this many bytes of names and values.
const MAX_PAGE_BYTES: usize = 1 << 20;
const MAX_PAGE_ROW_COUNT: usize = 1 << 16;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

static CURSORS: LazyLock<Mutex<HashMap<u64, Cursor>>> = LazyLock::new(Mutex::default);

struct Cursor {
    /// No other user can read or delete the cursor.
    user_name: Arc<str>,
    remaining_rows: AggregateResponse,
    options: CursorOptions,
    read_time: Instant,
    /// The id in the latest reply.
    id: u64,
    /// The client of the latest `FT.CURSOR READ`. It gets its replies in order, so it may repeat an id.
    reader_id: Option<u64>,
    _charge: RetainedCharge,
}

impl Cursor {
    fn is_idle(&self) -> bool {
        self.read_time.elapsed() > self.options.idle_timeout
    }

    /// Returns the reply with the next page, and keeps the cursor unless that page is the last.
    fn read_page(mut self) -> Reply {
        let page = (self.remaining_rows).take_page(
            self.options.page_row_count.min(MAX_PAGE_ROW_COUNT),
            MAX_PAGE_BYTES,
        );
        let is_open = self.remaining_rows.get_row_count() > 0;
        let key = self.id >> PAGE_BITS;
        self.id = (key << PAGE_BITS) + (self.id + 1) % (1 << PAGE_BITS);
        let next_id = Reply::Integer(if is_open { self.id as i64 } else { 0 });
        if is_open {
            self.read_time = Instant::now();
            CURSORS.lock().insert(key, self);
        }
        Reply::Array(vec![Reply::Aggregate(Box::new(page)), next_id])
    }
}

/// Returns the reply with the first page. `encoded` is from `AggregateResponse::encode_for_cursor`.
pub fn open_cursor(
    encoded: &[u8],
    options: CursorOptions,
    user_name: Arc<str>,
) -> Result<Reply, CommandError> {
    let (rows, mut charge) = (
        AggregateResponse::decode_for_cursor(encoded),
        RetainedCharge::default(),
    );
    if rows.get_row_count() > options.page_row_count.min(MAX_PAGE_ROW_COUNT)
        || rows.get_memory_bytes() > MAX_PAGE_BYTES
    {
        if CURSORS.lock().len() >= MAX_CURSOR_COUNT {
            return Err(CommandError::LimitExceeded(format!(
                "{MAX_CURSOR_COUNT} cursors are open: read them to their end, or send FT.CURSOR DEL"
            )));
        }
        charge.add_bytes(rows.get_memory_bytes())?;
    }
    // Random, so that a process does not mistake the id of another one for its own.
    let random_id = RandomState::new().hash_one(0) >> (u64::BITS - ID_BITS);
    let cursor = Cursor {
        user_name,
        remaining_rows: rows,
        options,
        read_time: Instant::now(),
        id: random_id.max(1 << PAGE_BITS),
        reader_id: None,
        _charge: charge,
    };
    Ok(cursor.read_page())
}

/// The cursor stays open if `check_cursor` fails.
fn take_cursor(
    cursor_id: u64,
    user_name: &str,
    check_cursor: impl Fn(&Cursor) -> Result<(), CommandError>,
) -> Result<Cursor, CommandError> {
    let cursor = match CURSORS.lock().entry(cursor_id >> PAGE_BITS) {
        Entry::Occupied(entry) if *entry.get().user_name == *user_name => {
            check_cursor(entry.get())?;
            Some(entry.remove())
        }
        _ => None,
    };
    cursor.filter(|cursor| !cursor.is_idle()).ok_or_else(|| {
        CommandError::Invalid(format!(
            "Cursor not found, id: {cursor_id}: it was read to its end, was idle for too long, or was opened at another address or by another user"
        ))
    })
}

/// `page_row_count` also applies to later pages.
pub fn read_cursor(
    cursor_id: u64,
    user_name: &str,
    client_id: u64,
    page_row_count: Option<usize>,
) -> Result<Reply, CommandError> {
    let check_id = |cursor: &Cursor| match cursor.id == cursor_id
        || cursor.reader_id == Some(client_id)
    {
        true => Ok(()),
        false => Err(CommandError::Invalid(format!(
            "the page of cursor id {cursor_id} was sent to another connection: use the id of the latest reply, or repeat FT.AGGREGATE if that was lost"
        ))),
    };
    let mut cursor = take_cursor(cursor_id, user_name, check_id)?;
    cursor.reader_id = Some(client_id);
    cursor.options.page_row_count = page_row_count.unwrap_or(cursor.options.page_row_count);
    Ok(cursor.read_page())
}

pub fn delete_cursor(cursor_id: u64, user_name: &str) -> Result<Reply, CommandError> {
    take_cursor(cursor_id, user_name, |_| Ok(())).map(|_| Reply::OK)
}

/// Frees idle cursors, and the values that aggregations have cached and no longer read.
pub async fn expire_aggregation_state() {
    loop {
        tokio::time::sleep(EXPIRY_INTERVAL).await;
        let idle_cursors = Vec::from_iter(CURSORS.lock().extract_if(|_, cursor| cursor.is_idle()));
        drop(idle_cursors);
        remove_idle_value_caches();
    }
}
