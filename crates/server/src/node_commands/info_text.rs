//! The `name:value` lines of a reply to `INFO`.

use std::fmt::Display;

pub struct InfoText(pub(super) String);

impl InfoText {
    pub fn write_field(&mut self, name: &str, value: impl Display) {
        let value = value.to_string().replace(char::is_control, " ");
        self.0 += &format!("{name}:{value}\r\n");
    }
}
