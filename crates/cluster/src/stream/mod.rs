//! The stream of committed log entries from an upstream node to a read replica.

mod backlog_leases;
mod diagnostics;
mod follower;
mod messages;
mod receiver;
mod sender;
mod slots;
mod upstream;
#[cfg(test)]
mod wire_tests;

pub(crate) use backlog_leases::retain_backlogs;
pub(crate) use diagnostics::reset_stream;
pub(crate) use follower::run_follower;
pub(crate) use receiver::get_resume_index;
pub(crate) use sender::send_stream;
pub(crate) use slots::StreamSlots;
