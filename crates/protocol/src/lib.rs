//! Converts between bytes on a client connection and the types of `vecgraft-model`. It does no I/O.
//!
//! `RequestParser` splits bytes into arguments, `CommandParser` turns those into a command, and
//! `ReplyWriter` encodes the result.

mod command;
mod query;
mod reply;
mod request;

pub use command::*;
pub use reply::*;
pub use request::*;
