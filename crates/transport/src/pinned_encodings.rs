//! Lets the tests of each service compare its messages with the bytes that a release has sent.
//!
//! The files in `crates/*/tests/wire-version-N/` never change while a release supports version N. An
//! optional field that a later release adds is `None` in these tests, and adds no byte.

use crate::{DecodeMessage, EncodeMessage};
use std::fmt::Write;

/// One line for each message: its name, and its body in hexadecimal digits.
#[derive(Default)]
pub struct PinnedEncodings(String);

impl PinnedEncodings {
    /// Panics unless the encoding of `message` decodes to a message with the same encoding.
    pub fn add_message<Message: EncodeMessage + DecodeMessage>(
        &mut self,
        name: &str,
        message: Message,
    ) {
        let encode_body = |message: Message| {
            let mut body = Vec::new();
            message.encode_message(&mut body).expect(name);
            body
        };
        let body = encode_body(message);
        assert_eq!(
            encode_body(Message::decode_message(&body).expect(name)),
            body,
            "{name}"
        );
        let digits: String = body.iter().map(|byte| format!("{byte:02x}")).collect();
        writeln!(self.0, "{name} {digits}").expect("writing to a String cannot fail");
    }

    #[track_caller]
    pub fn assert_unchanged(&self, expected: &str) {
        let actual = &self.0;
        assert!(
            actual == expected,
            "a released encoding has changed; the messages are now:\n{actual}"
        );
    }
}
