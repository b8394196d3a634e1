//! The reply shapes of `FT.AGGREGATE` and `FT.HYBRID`.

use super::{ReplyWriter, RespVersion};
use vecgraft_model::{AggregateResponse, HybridResponse, Value, format_number};

impl ReplyWriter<'_> {
    pub(super) fn write_aggregate_response(&mut self, response: &AggregateResponse) {
        if self.version == RespVersion::Resp2 {
            self.write_array_header(1 + response.get_row_count());
            self.write_number(b':', response.total_count);
            return response.list_rows().for_each(|row| self.write_row(&row));
        }
        self.begin_results(response.get_row_count());
        for row in response.list_rows() {
            self.write_encoded(b"%2\r\n+extra_attributes\r\n");
            self.write_row(&row);
            self.write_encoded(b"+values\r\n*0\r\n");
        }
        self.finish_results(response.total_count, response.position);
    }

    pub(super) fn write_hybrid_response(&mut self, response: &HybridResponse) {
        let (rows, has_position) = (&response.rows, self.version == RespVersion::Resp3);
        self.write_map_header(4 + usize::from(has_position));
        self.write_encoded(b"+total_results\r\n");
        self.write_number(b':', rows.total_count);
        self.write_encoded(b"+results\r\n");
        self.write_array_header(rows.get_row_count());
        rows.list_rows().for_each(|row| self.write_row(&row));
        self.write_encoded(b"+warnings\r\n*0\r\n+execution_time\r\n");
        self.write_double(response.execution_time.as_nanos() as f64 / 1e6);
        if has_position {
            self.write_encoded(b"+position\r\n");
            self.write_number(b':', rows.position.0);
        }
    }

    fn write_row(&mut self, row: &[(&[u8], Value)]) {
        self.write_map_header(row.len());
        for (name, value) in row {
            self.write_bulk(name);
            self.write_value(value);
        }
    }

    fn write_value(&mut self, value: &Value) {
        match value {
            Value::Missing | Value::Null => self.write_nil(),
            Value::Number(number) => self.write_bulk(format_number(*number).as_bytes()),
            Value::Text(text) => self.write_bulk(text),
            Value::List(elements) => {
                self.write_array_header(elements.len());
                elements
                    .iter()
                    .for_each(|element| self.write_value(element));
            }
        }
    }
}
