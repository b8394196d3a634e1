//! The reply shapes of `FT.AGGREGATE` and `FT.CURSOR READ`.

use super::{ReplyWriter, RespVersion};
use vecgraft_model::{AggregatePage, AggregateResponse};

impl ReplyWriter<'_> {
    pub(super) fn write_aggregate_page(&mut self, page: &AggregatePage) {
        let response = &*page.response;
        let row_indexes = &response.row_indexes[page.ranks.clone()];
        if page.cursor_id.is_some() {
            self.write_array_header(2);
        }
        if self.version == RespVersion::Resp2 {
            self.write_array_header(1 + row_indexes.len());
            self.write_number(b':', response.rows.total_count);
            (row_indexes.iter())
                .for_each(|&row_index| self.write_row(response, row_index as usize));
        } else {
            self.begin_results(row_indexes.len());
            for &row_index in row_indexes {
                self.write_encoded(b"%2\r\n+extra_attributes\r\n");
                self.write_row(response, row_index as usize);
                self.write_encoded(b"+values\r\n*0\r\n");
            }
            self.finish_results(&response.rows);
        }
        if let Some(cursor_id) = page.cursor_id {
            self.write_number(b':', cursor_id);
        }
    }

    fn write_row(&mut self, response: &AggregateResponse, row_index: usize) {
        let get_value = |name: &[u8]| response.rows.find_field(row_index, name);
        let properties = &response.group_properties;
        let present_count = properties.iter().filter_map(|name| get_value(name)).count();
        let other_fields = response.rows.get_fields(row_index).skip(present_count);
        self.write_map_header(properties.len() + other_fields.len());
        for name in properties {
            self.write_bulk(name);
            match get_value(name) {
                Some(value) => self.write_bulk(value),
                None => self.write_nil(),
            }
        }
        for (name, value) in other_fields {
            self.write_bulk(name);
            self.write_bulk(value);
        }
    }
}
