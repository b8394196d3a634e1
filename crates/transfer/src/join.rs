//! Chooses an origin, joins its swarm, and obtains the manifest.

use crate::planning::sources::Donors;
use crate::protocol::{
    HeaderReply, Hello, JoinGrant, JoinReply, JoinRequest, RECEIVE_TIMEOUT, keep_membership,
    receive_after_heartbeats, receive_chunk_bytes,
};
use crate::receive_window::ReceiveWindow;
use crate::{Transfer, TransferError};
use bytes::Bytes;
use std::time::Duration;
use tokio_util::task::AbortOnDropHandle;
use vecgraft_model::{NodeAddress, NodeRole, NodeStatus, ServingState};
use vecgraft_store::Manifest;
use vecgraft_transport::{Service, Transport};

/// A node that lags more is the last choice: the log after its manifest may be purged elsewhere.
const MAX_PREFERRED_LAG_MS: u64 = 2000;

pub struct JoinedSwarm {
    pub origin_address: NodeAddress,
    pub grant: JoinGrant,
    /// The origin keeps the swarm open, and its log pinned, while this runs on a tracked member.
    pub membership: Option<AbortOnDropHandle<()>>,
}

impl JoinedSwarm {
    /// Returns the grant's manifest with its graph headers.
    pub async fn fetch_manifest(&self, transport: &Transport) -> Result<Manifest, TransferError> {
        if self.grant.graph_header_count == 0 {
            return Ok(self.grant.manifest.clone());
        }
        for address in &self.grant.introduction.header_sources {
            match self.fetch_manifest_from(transport, address).await {
                Ok(manifest) => return Ok(manifest),
                Err(error) => tracing::debug!(address, %error, "cannot obtain the graph headers"),
            }
        }
        self.fetch_manifest_from(transport, &self.origin_address)
            .await
    }

    async fn fetch_manifest_from(
        &self,
        transport: &Transport,
        address: &str,
    ) -> Result<Manifest, TransferError> {
        let mut connection = transport.connect(address, Service::Transfer).await?;
        let mut window = ReceiveWindow::attach_to(&connection, Duration::MAX)?;
        let swarm_id = self.grant.swarm_id;
        (connection.send_unless_idle(&Hello::GraphHeaders { swarm_id }, RECEIVE_TIMEOUT)).await?;
        let mut headers = Vec::new();
        for _ in 0..self.grant.graph_header_count {
            let reply: HeaderReply = receive_after_heartbeats(&mut connection).await?;
            let mut header = Vec::new();
            receive_chunk_bytes(&mut connection, &mut window, reply?, &mut header, || {}).await?;
            headers.push(Bytes::from(header).into());
        }
        let mut manifest = self.grant.manifest.clone();
        manifest.put_graph_headers(headers);
        Ok(manifest)
    }
}

impl Transfer {
    /// Lists the other serving nodes in order of preference as the origin. Nodes that start together see
    /// the same order, so they meet in one swarm. Voters come first because they are never behind
    /// for long and the set rarely changes; among them the primary, the busiest, comes last.
    pub(crate) fn list_serving_nodes(&self) -> Vec<NodeStatus> {
        let mut nodes = self.host.list_nodes();
        nodes.retain(|node| node.state == ServingState::Serving && node.address != self.address);
        let get_rank = |node: &NodeStatus| match node.role {
            _ if node.lag_ms > MAX_PREFERRED_LAG_MS => 3,
            NodeRole::Voter => 0,
            NodeRole::Primary => 1,
            NodeRole::ReadReplica => 2,
        };
        nodes.sort_by(|left, right| {
            (get_rank(left), &left.address).cmp(&(get_rank(right), &right.address))
        });
        nodes
    }

    /// Returns whether a node is listed from which [`Self::adopt_shared_graph`] can fetch.
    pub fn has_graph_donor(&self) -> bool {
        (self.list_serving_nodes().iter())
            .any(|node| node.has_all_vectors() && node.holds_shared_graph)
    }

    pub(crate) fn list_donors(&self, manifest: &Manifest) -> Donors {
        let mut donors = Donors::default();
        for node in self.list_serving_nodes() {
            let can_supply = match manifest.is_vectors_only() {
                true => node.has_all_vectors(),
                false => node.holds_shared_graph,
            };
            match node.is_voter() {
                true => donors.voters.extend(can_supply.then_some(node.address)),
                false => donors.replicas.extend(can_supply.then_some(node.address)),
            }
        }
        donors
    }

    /// Joins at the first serving node with all vectors that accepts.
    pub(crate) async fn join_swarm(
        &self,
        request: JoinRequest,
    ) -> Result<JoinedSwarm, TransferError> {
        let needs_graph = !matches!(request, JoinRequest::Vectors { .. });
        let mut nodes = self.list_serving_nodes();
        nodes.retain(|node| node.has_all_vectors() && (node.holds_shared_graph || !needs_graph));
        let mut last_error = match needs_graph {
            true => TransferError::NoDonor,
            false => TransferError::NoVectorDonor,
        };
        for NodeStatus { address, .. } in nodes {
            match self.join_swarm_at(&address, request).await {
                Ok(swarm) => return Ok(swarm),
                Err(error) => {
                    tracing::debug!(address, %error, "cannot obtain a manifest");
                    last_error = error;
                }
            }
        }
        Err(last_error)
    }

    async fn join_swarm_at(
        &self,
        origin_address: &str,
        request: JoinRequest,
    ) -> Result<JoinedSwarm, TransferError> {
        let mut connection = self
            .transport
            .connect(origin_address, Service::Transfer)
            .await?;
        let address = self.address.clone();
        (connection.send_unless_idle(&Hello::Join { address, request }, RECEIVE_TIMEOUT)).await?;
        let grant = receive_after_heartbeats::<JoinReply>(&mut connection).await??;
        Ok(JoinedSwarm {
            origin_address: origin_address.to_owned(),
            membership: (grant.introduction.is_tracked).then(|| keep_membership(connection)),
            grant,
        })
    }
}
