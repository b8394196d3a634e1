//! The client side of the subcommands: connection flags, TLS, RESP and discovery of the primary.
//!
//! This crate depends on no other vecgraft crate, so that the history checker, which uses it,
//! shares no code with the server.

mod cluster;
mod connection;
mod options;
pub mod resp;
mod stream;

pub use cluster::Cluster;
pub use connection::{Connection, Connector, Info, Refusal};
pub use options::{AccessOptions, ConnectionOptions};
pub use stream::Stream;

use anyhow::Result;
use std::time::{Duration, Instant};

/// Calls `poll` until it succeeds. After `timeout`, fails with its last error.
pub fn wait_until<T>(
    description: &str,
    timeout: Duration,
    mut poll: impl FnMut() -> Result<T>,
) -> Result<T> {
    let start = Instant::now();
    loop {
        match poll() {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > timeout => {
                return Err(error.context(format!(
                    "timed out after {timeout:?} waiting for {description}"
                )));
            }
            Err(_) => std::thread::sleep(Duration::from_millis(10)),
        }
    }
}
