//! Decides, without I/O, what a connection does next.

mod late_writes;

pub use late_writes::{LateWriteCheck, SocketStatus, WriteDecision};
