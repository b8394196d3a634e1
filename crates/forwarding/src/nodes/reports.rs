//! Both sides of a link for reports.

use super::router_list::{RouterList, RouterStatus};
use crate::link::{IDLE_TIMEOUT, open_link};
use crate::{LinkError, LinkKind, NodeIdentity, Target};
use minicbor::{Decode, Encode};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use vecgraft_model::{
    HistoryPoint, HistoryRelation, Lineage, NodeAddress, NodeStatus, Position, ServingState,
};
use vecgraft_transport::{PeerConnection, Transport, TransportError};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node that takes this much longer than its round trip to report counts as unreachable.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct NodeReport {
    #[n(0)]
    pub instance_id: u64,
    #[n(1)]
    pub status: NodeStatus,
    /// Empty on a node without data.
    #[cbor(n(2), with = "vecgraft_model::cbor")]
    pub lineage: Arc<Lineage>,
    /// The position that belongs to `lineage`.
    #[n(3)]
    pub position: Position,
    /// False while it shuts down, or lags by more than an explicit `--ready-max-lag-ms`.
    #[n(4)]
    pub accepts_reads: bool,
    /// The event loops that it offers to the reads of links.
    #[n(5)]
    pub thread_count: u32,
    #[n(6)]
    pub utilization: f32,
    #[n(7)]
    pub queue_delay: Duration,
    /// The voters that the node knows, reachable or not. `None` from 0.4.0.
    #[n(8)]
    pub voter_addresses: Option<Vec<NodeAddress>>,
    /// `lineage` is empty or only the start of the history in its data directory. `None` from 0.4.0.
    #[n(9)]
    pub is_loading_history: Option<bool>,
}

impl NodeReport {
    /// Returns whether the node answers reads from a state of the history `lineage`.
    pub(super) fn is_serving_history(&self, lineage: &Lineage) -> bool {
        let position = self.position;
        let is_on_history =
            |nonce| lineage.is_applied_at(position, HistoryPoint { nonce, position });
        self.status.state == ServingState::Serving
            && self.lineage.get_cluster_id() == lineage.get_cluster_id()
            && self.lineage.get_latest_nonce().is_some_and(is_on_history)
            // A node that has yet to follow a force can apply an abandoned write before its next report.
            && !matches!(
                self.lineage.compare_history(Position(u64::MAX), lineage),
                HistoryRelation::Superseded { .. }
            )
    }

    pub(super) fn create_target(&self) -> Option<Target> {
        Some(Target {
            address: self.status.address.clone(),
            identity: NodeIdentity {
                cluster_id: self.lineage.get_cluster_id()?,
                instance_id: self.instance_id,
            },
            role: self.status.role,
            leadership_nonce: self.lineage.get_latest_nonce()?,
            position: self.position,
            has_all_vectors: self.status.has_all_vectors(),
            thread_count: self.thread_count,
            utilization: self.utilization,
            queue_delay: self.queue_delay,
            lag: Duration::from_millis(self.status.lag_ms),
        })
    }
}

#[derive(Encode, Decode)]
struct ReportRequest {
    #[n(0)]
    needs_nodes: bool,
    /// Of the sender, if it is a router.
    #[n(1)]
    router: Option<RouterStatus>,
}

#[derive(Encode, Decode)]
struct ReportReply {
    #[n(0)]
    report: NodeReport,
    /// `report.lineage` is left empty, because it equals that of the preceding reply.
    #[n(1)]
    repeats_lineage: bool,
    #[n(2)]
    nodes: Vec<NodeStatus>,
    /// Like `nodes`, empty unless the request needs them.
    #[n(3)]
    routers: Vec<RouterStatus>,
}

pub trait ReportHost {
    fn create_report(&self) -> NodeReport;
    fn list_nodes(&self) -> Vec<NodeStatus>;
}

pub async fn serve_reports(
    host: &impl ReportHost,
    router_list: &RouterList,
    mut connection: PeerConnection,
) -> Result<Infallible, TransportError> {
    let mut sent_nonce = None;
    loop {
        let ReportRequest {
            needs_nodes,
            router,
        } = connection.receive().await?;
        router_list.record_statuses(router);
        let mut report = host.create_report();
        let nonce = report.lineage.get_latest_nonce();
        let repeats_lineage = std::mem::replace(&mut sent_nonce, nonce) == nonce;
        if repeats_lineage {
            report.lineage = Arc::default();
        }
        let (nodes, routers) = match needs_nodes {
            true => (host.list_nodes(), router_list.list_routers()),
            false => Default::default(),
        };
        let reply = ReportReply {
            report,
            repeats_lineage,
            nodes,
            routers,
        };
        connection.send_unless_idle(&reply, IDLE_TIMEOUT).await?;
    }
}

pub(super) type PollResult = Result<(NodeReport, Vec<NodeStatus>), LinkError>;

/// Polls the node at `address` for ever. A poll also gets the list of nodes if `needs_nodes` says so.
pub(super) async fn watch_node(
    transport: &Transport,
    address: &str,
    router_list: &RouterList,
    needs_nodes: impl Fn() -> bool,
    handle_result: impl Fn(PollResult),
) {
    loop {
        let Err::<Infallible, LinkError>(error) = async {
            let mut connection = open_link(transport, address, LinkKind::Reports).await?;
            let report_timeout = REPORT_TIMEOUT + connection.get_round_trip();
            let mut lineage = Arc::default();
            loop {
                let request = ReportRequest {
                    needs_nodes: needs_nodes(),
                    router: router_list.get_own_status(),
                };
                connection.send(&request).await?;
                let mut reply: ReportReply =
                    match timeout(report_timeout, connection.receive()).await {
                        Ok(reply) => reply?,
                        Err(_) => {
                            let timeout_ms = report_timeout.as_millis();
                            handle_result(Err(TransportError::Idle { timeout_ms }.into()));
                            connection.receive_unless_idle(IDLE_TIMEOUT).await?
                        }
                    };
                match reply.repeats_lineage {
                    true => reply.report.lineage = Arc::clone(&lineage),
                    false => lineage = reply.report.lineage.clone(),
                }
                router_list.record_statuses(reply.routers);
                handle_result(Ok((reply.report, reply.nodes)));
                sleep(POLL_INTERVAL).await;
            }
        }
        .await;
        handle_result(Err(error));
        sleep(RECONNECT_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WriteLinkRequest;
    use vecgraft_transport::PinnedEncodings;

    #[test]
    fn keep_the_messages_of_version_4() {
        let mut encodings = PinnedEncodings::default();
        let identity = NodeIdentity {
            cluster_id: 1,
            instance_id: 2,
        };
        let request = WriteLinkRequest {
            router_id: 3,
            epoch: 4,
            leadership_nonce: 5,
            max_reply_bytes: 6,
        };
        for kind in [
            LinkKind::Reports,
            LinkKind::Reads(identity),
            LinkKind::Writes(identity, request),
        ] {
            encodings.add_message("LinkKind", kind);
        }
        let router = RouterStatus {
            instance_id: 1,
            address: "a:1".into(),
            release: "0.4.0".into(),
            is_ready: true,
            serving_node_count: 2,
            client_count: 3,
            searches_per_second: 4,
            load: 0.5,
            age_ms: 5,
        };
        encodings.add_message(
            "ReportRequest",
            ReportRequest {
                needs_nodes: true,
                router: Some(router),
            },
        );
        let reply = ReportReply {
            report: NodeReport {
                instance_id: 1,
                status: NodeStatus::default(),
                lineage: Arc::new(Lineage::for_new_cluster(2, Position(3))),
                position: Position(4),
                accepts_reads: true,
                thread_count: 5,
                utilization: 0.5,
                queue_delay: Duration::from_millis(6),
                voter_addresses: None,
                is_loading_history: None,
            },
            repeats_lineage: false,
            nodes: Vec::new(),
            routers: vec![RouterStatus::default()],
        };
        encodings.add_message("ReportReply", reply);
        encodings.assert_unchanged(include_str!("../../tests/wire-version-4/reports.txt"));
    }
}
