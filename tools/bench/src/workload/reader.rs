//! Point reads, mostly of the key that was written last, with and without `WITHPOSITION MIN`.

use super::SharedState;
use super::schema::{CONTENT_FIELDS, encode_read, parse_read};
use crate::client::driver::Client;
use crate::client::resp::Reply;
use crate::history::EventKind;
use anyhow::Result;
use rand::RngExt;
use rand::rngs::SmallRng;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub struct Reader {
    pub shared: Arc<SharedState>,
    pub rng: SmallRng,
    /// Passes the position of the write as `MIN`.
    pub waits_for_write: bool,
}

impl Client for Reader {
    /// The key and the minimum position.
    type Request = (u32, u64);

    fn encode_request(
        &mut self,
        _scheduled_us: u64,
        output: &mut Vec<u8>,
    ) -> Option<(Self::Request, usize)> {
        let (mut key, position) = *self.shared.latest_write.lock();
        if self.waits_for_write {
            let position_text = position.to_string();
            let prefix: [&[u8]; 3] = [b"WITHPOSITION", b"MIN", position_text.as_bytes()];
            encode_read(output, &prefix, key, CONTENT_FIELDS.len());
            return Some(((key, position), 1));
        }
        if self.rng.random() {
            key = self
                .rng
                .random_range(0..=self.shared.key_count.load(Relaxed));
        }
        encode_read(output, &[b"WITHPOSITION"], key, CONTENT_FIELDS.len());
        Some(((key, 0), 1))
    }

    fn handle_reply(
        &mut self,
        (key, min_position): Self::Request,
        reply: &Reply,
    ) -> Result<Option<EventKind>> {
        if let Reply::Error(_) = reply {
            return Ok(None);
        }
        let (position, content) = parse_read(reply, CONTENT_FIELDS.len())?;
        Ok(Some(EventKind::Read {
            key,
            min_position,
            position,
            content,
        }))
    }
}
