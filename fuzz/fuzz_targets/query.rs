//! Any query string is refused or executed, without a panic.

#![no_main]

use bytes::Bytes;
use std::sync::LazyLock;
use vecgraft_fuzz::{RECORDS, create_store};
use vecgraft_model::DataCommand;
use vecgraft_protocol::{Command, CommandParser, Request};
use vecgraft_store::{ExecuteReads, Store};

static STORE: LazyLock<Store> = LazyLock::new(|| create_store(RECORDS.len()));

libfuzzer_sys::fuzz_target!(|query: &[u8]| {
    let words = "FT.SEARCH i * PARAMS 4 q AAAABBBB p 3".split(' ');
    let mut arguments: Vec<_> = words.map(Bytes::from).collect();
    arguments[2] = Bytes::copy_from_slice(query);
    if let Ok(Request {
        command: Command::Data(DataCommand::Read(search)),
        ..
    }) = CommandParser::default().parse_command(&arguments)
    {
        assert_eq!(STORE.read(&[search]).replies.len(), 1);
    }
});
