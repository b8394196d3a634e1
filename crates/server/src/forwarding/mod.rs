//! Connects the links of `vecgraft_forwarding` to clients' connections and to the node.

mod deferred_reads;
mod disk_stall;
mod encoding;
mod peers;
mod read_host;
mod sender;
mod spare_loops;
mod state;
mod write_host;

pub use deferred_reads::{BATCH_REPLY_BYTES, DeferredReads, POSITION_TIMEOUT};
pub use disk_stall::watch_disk_stalls;
pub use encoding::{decode_result, encode_request};
pub use peers::{accept_peer, maintain_peers};
pub use sender::ForwardingSession;
pub use spare_loops::measure_spare_loops;
pub use state::Forwarding;
