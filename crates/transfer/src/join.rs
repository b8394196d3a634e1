//! Joins a swarm at its origin, and passes its manifest on to later members.

use crate::donors::Content;
use crate::protocol::{
    Hello, JoinGrant, JoinReply, JoinRequest, ManifestReply, RECEIVE_TIMEOUT, Refusal, SwarmId,
    limit_duration,
};
use crate::{Transfer, TransferError};
use serde::de::DeserializeOwned;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;
use vecgraft_model::NodeAddress;
use vecgraft_store::Manifest;
use vecgraft_transport::{PeerConnection, Service};

/// Members that are asked for the manifest before the origin is.
const MANIFEST_SOURCE_COUNT: usize = 3;
/// For a member to obtain the manifest itself and send it.
const MANIFEST_TIMEOUT: Duration = Duration::from_millis(500);

pub struct JoinedSwarm {
    pub id: SwarmId,
    pub content: Content,
    pub origin_address: NodeAddress,
    pub manifest: Manifest,
    pub members: Vec<NodeAddress>,
    pub connection: PeerConnection,
}

#[derive(Default)]
pub struct SharedManifest {
    /// Of the swarm that this node joined last.
    latest: Option<(SwarmId, Manifest)>,
    /// A later member can ask before this node has the manifest itself.
    pending_join_count: usize,
}

struct PendingJoin<'a>(&'a watch::Sender<SharedManifest>);

impl<'a> PendingJoin<'a> {
    fn begin_join(shared: &'a watch::Sender<SharedManifest>) -> Self {
        shared.send_modify(|shared| shared.pending_join_count += 1);
        Self(shared)
    }
}

impl Drop for PendingJoin<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|shared| shared.pending_join_count -= 1);
    }
}

impl Transfer {
    /// Joins at the first serving node that accepts. `suspect_address` is tried last.
    pub(crate) async fn join_swarm(
        &self,
        request: JoinRequest,
        suspect_address: Option<&str>,
    ) -> Result<JoinedSwarm, TransferError> {
        let (content, mut last_error) = match request {
            JoinRequest::Vectors { .. } => (Content::Vectors, TransferError::NoVectorDonor),
            JoinRequest::Links => (Content::Links, TransferError::NoDonor),
            _ => (Content::FirstStage, TransferError::NoDonor),
        };
        let hello = Hello::Join {
            address: self.address.clone(),
            request,
        };
        let mut donors = self.list_donors(content);
        donors.sort_by_key(|donor| Some(donor.address.as_str()) == suspect_address);
        for donor in donors {
            match self.join_swarm_at(&donor.address, &hello, content).await {
                Ok(swarm) => return Ok(swarm),
                Err(error) => {
                    tracing::debug!(address = donor.address, %error, "cannot obtain a manifest");
                    last_error = error;
                }
            }
        }
        Err(last_error)
    }

    async fn join_swarm_at(
        &self,
        address: &str,
        hello: &Hello,
        content: Content,
    ) -> Result<JoinedSwarm, TransferError> {
        let _pending_join = PendingJoin::begin_join(&self.shared_manifest);
        let (reply, connection): (JoinReply, _) = self.send_hello(address, hello).await?;
        let grant = reply.map_err(TransferError::Refused)?;
        let manifest = match &grant.manifest {
            Some(manifest) => manifest.clone(),
            None => self.fetch_manifest(&grant, address).await?,
        };
        let latest = Some((grant.swarm_id, manifest.clone()));
        (self.shared_manifest).send_modify(|shared| shared.latest = latest);
        Ok(JoinedSwarm {
            id: grant.swarm_id,
            content,
            origin_address: address.to_owned(),
            manifest,
            members: grant.members,
            connection,
        })
    }

    async fn fetch_manifest(
        &self,
        grant: &JoinGrant,
        origin_address: &str,
    ) -> Result<Manifest, TransferError> {
        let hello = Hello::Manifest {
            swarm_id: grant.swarm_id,
        };
        for address in grant.members.iter().take(MANIFEST_SOURCE_COUNT) {
            let request = self.send_hello::<ManifestReply>(address, &hello);
            if let Ok(Ok((Ok(manifest), _))) = timeout(MANIFEST_TIMEOUT, request).await {
                return Ok(manifest);
            }
        }
        let (reply, _): (ManifestReply, _) = self.send_hello(origin_address, &hello).await?;
        reply.map_err(TransferError::Refused)
    }

    async fn send_hello<Reply: DeserializeOwned>(
        &self,
        address: &str,
        hello: &Hello,
    ) -> Result<(Reply, PeerConnection), TransferError> {
        let mut connection = self.transport.connect(address, Service::Transfer).await?;
        limit_duration(RECEIVE_TIMEOUT, connection.send(hello)).await?;
        let reply = connection.receive_unless_idle(RECEIVE_TIMEOUT).await?;
        Ok((reply, connection))
    }

    /// Returns the manifest of a swarm of which this node is the origin or a member.
    pub(crate) async fn find_manifest(&self, swarm_id: SwarmId) -> ManifestReply {
        if let Some(swarm) = self.swarms.find_swarm(swarm_id) {
            return Ok(swarm.manifest.clone());
        }
        let get_manifest = |shared: &SharedManifest| match &shared.latest {
            Some((id, manifest)) if *id == swarm_id => Some(manifest.clone()),
            _ => None,
        };
        let mut receiver = self.shared_manifest.subscribe();
        let is_decided = receiver
            .wait_for(|shared| shared.pending_join_count == 0 || get_manifest(shared).is_some());
        let _ = timeout(MANIFEST_TIMEOUT, is_decided).await;
        get_manifest(&receiver.borrow()).ok_or(Refusal::NotServing)
    }
}
