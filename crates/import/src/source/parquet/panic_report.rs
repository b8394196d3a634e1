//! The Parquet library panics on some corrupt files, and a panic ends the process. This names the file.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::sync::Once;

thread_local! {
    static DECODED_PATH: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
}

/// Calls `decode`. If that panics, the process exits like an import that has failed.
pub fn report_panics<Output>(path: &Path, decode: impl FnOnce() -> Output) -> Output {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let Some(path) = DECODED_PATH.take() else {
                return previous_hook(panic);
            };
            let reason = panic.payload_as_str().unwrap_or_default();
            eprintln!(
                "Error: cannot import {}: it is a corrupt Parquet file: {reason}",
                path.display()
            );
            std::process::exit(1);
        }));
    });
    DECODED_PATH.set(Some(path.to_owned()));
    let output = decode();
    DECODED_PATH.set(None);
    output
}
