//! A damaged record causes no panic in `apply` or `redo`, and a malformed one changes nothing.
//!
//! The input selects a valid record and lists edits to it, so that parsing gets past the header.

#![no_main]

use vecgraft_fuzz::{RECORDS, apply_edits, create_store, read_everything};
use vecgraft_store::ApplyError;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&selector, edits)) = input.split_first() else {
        return;
    };
    let record_index = usize::from(selector / 2) % RECORDS.len();
    let mut record = RECORDS[record_index].to_vec();
    apply_edits(&mut record, edits);
    let (store, log_index) = (create_store(record_index), record_index as u64 + 1);
    if selector % 2 == 1 {
        if store.redo(&[(log_index, record.into())]).is_ok() && store.verify().is_ok() {
            read_everything(&store);
        }
        return;
    }
    let replies_before = read_everything(&store);
    match store.apply(log_index, &record) {
        Ok(_) => drop(read_everything(&store)),
        Err(ApplyError::Malformed { .. }) => assert_eq!(read_everything(&store), replies_before),
        Err(_) => {}
    }
});
