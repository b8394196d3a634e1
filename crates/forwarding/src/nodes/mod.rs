//! Finds the nodes that may receive requests.
//!
//! Each watched node is polled for its own report, so a new replica gets reads one poll after it
//! serves, and none of this needs a primary. The list of nodes only supplies addresses.

mod cluster_watcher;
mod peer_watcher;
mod reports;
mod router_list;
mod view;

pub use cluster_watcher::ClusterWatcher;
pub use peer_watcher::PeerWatcher;
pub use reports::{NodeReport, ReportHost, serve_reports};
pub use router_list::{RouterList, RouterStatus};
pub use view::{ClusterView, Routes};
