//! The reply shapes of `FT.SEARCH`. Encoding allocates nothing beyond the output buffer.

use super::{ReplyWriter, RespVersion};
use vecgraft_model::{Position, SearchResponse};

impl ReplyWriter<'_> {
    pub fn write_search_response(&mut self, response: &SearchResponse) {
        let mut position_buffer = itoa::Buffer::new();
        let position = position_buffer.format(response.position.0).as_bytes();
        let hit_count = response.get_hit_count();
        let scores = response.scores.as_deref();
        let part_count = usize::from(response.has_fields) + usize::from(scores.is_some());
        self.output.reserve(response.get_max_encoded_bytes());
        if self.version == RespVersion::Resp2 {
            self.write_array_header(1 + hit_count * (1 + part_count));
            self.write_number(b':', response.total_count);
            for hit_index in 0..hit_count {
                self.write_bulk(response.get_key(hit_index));
                scores.inspect(|scores| self.write_double(scores[hit_index]));
                if response.has_fields {
                    self.write_hit_fields(response, hit_index, position);
                }
            }
            return;
        }
        self.begin_results(hit_count);
        for hit_index in 0..hit_count {
            self.write_map_header(2 + part_count);
            self.write_encoded(b"+id\r\n");
            self.write_bulk(response.get_key(hit_index));
            if let Some(scores) = scores {
                self.write_encoded(b"+score\r\n");
                self.write_double(scores[hit_index]);
            }
            if response.has_fields {
                self.write_encoded(b"+extra_attributes\r\n");
                self.write_hit_fields(response, hit_index, position);
            }
            self.write_encoded(b"+values\r\n*0\r\n");
        }
        self.finish_results(response.total_count, response.position);
    }

    /// Writes the part of a RESP3 reply that precedes its results.
    pub(super) fn begin_results(&mut self, result_count: usize) {
        self.write_encoded(b"%6\r\n+attributes\r\n*0\r\n+format\r\n+STRING\r\n+results\r\n");
        self.write_array_header(result_count);
    }

    pub(super) fn finish_results(&mut self, total_count: u64, position: Position) {
        self.write_encoded(b"+total_results\r\n");
        self.write_number(b':', total_count);
        self.write_encoded(b"+warning\r\n*0\r\n+position\r\n");
        self.write_number(b':', position.0);
    }

    fn write_hit_fields(&mut self, response: &SearchResponse, hit_index: usize, position: &[u8]) {
        self.write_map_header(response.get_fields(hit_index).len() + 1);
        for (name, value) in response.get_fields(hit_index) {
            self.write_bulk(name);
            self.write_bulk(value);
        }
        self.write_encoded(b"$10\r\n__position\r\n");
        self.write_bulk(position);
    }

    #[inline]
    pub(super) fn write_encoded(&mut self, bytes: &[u8]) {
        self.output.extend_from_slice(bytes);
    }
}
