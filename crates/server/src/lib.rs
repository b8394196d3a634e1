//! Client connections, command dispatch, Sentinel discovery and HTTP.
//!
//! One control thread accepts connections, answers HTTP and watches signals and the topology. It
//! hands each client to one of the event loops, which parse requests, execute searches inline and
//! submit writes to the `Node`. This crate knows nothing of how data is stored or replicated.

mod access;
mod admission;
mod advertised_address;
mod backend;
mod balancer;
mod clients;
mod connection;
mod cursors;
mod event_loop;
mod forwarding;
mod http;
mod lifecycle;
mod listener;
mod log_output;
mod machine;
mod memory_limits;
mod metrics;
mod node_commands;
mod options;
mod reads;
mod reply_shape;
#[allow(dead_code)]
mod requester;
mod router;
mod sentinel;
mod server;
mod settings;
mod slow_log;
mod write_gate;
mod write_order;

pub use lifecycle::{run_router, run_server};
pub use log_output::print_final_line;
pub use options::{RouterOptions, ServerOptions};
