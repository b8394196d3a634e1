//! The lower end of a link: decides whether the primary that an update describes may be followed.
//!
//! Invariant: a node neither reports to, nor publishes the view of, a primary whose history has lost
//! writes that the node holds.
//!
//! Invariant: a node gets its first confirmed index from the primary itself. It keeps that index
//! across leaderships that continue the history, so no relay has to vouch for one.

use super::messages::{DirectoryChanges, LINK_TIMEOUT, Redirect, Reply, Request, Update};
use super::{TimedBeacon, copy_history};
use crate::context::Context;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_lifecycle::PrimaryView;
use vecgraft_model::{HistoryRelation, Lineage, LogIndex, NodeAddress, Position};
use vecgraft_transport::{PeerReader, PeerWriter, Service, TransportError};

#[derive(Debug, thiserror::Error)]
pub(super) enum LinkError {
    #[error("{0}")]
    Transport(#[from] TransportError),
    #[error("it is not the primary")]
    Redirected(Box<Redirect>),
    #[error("it knows of no primary")]
    NoPrimary,
    #[error("only the primary itself can confirm its history")]
    Unconfirmed,
    #[error("it is still loading its data")]
    Loading,
    #[error(
        "its history lacks this node's writes after position {0}, so it may have an old disk; \
         this node keeps its data: send it FAILOVER FORCE once that primary is stopped, or empty \
         its data directory to follow that primary"
    )]
    Diverged(Position),
    #[error(
        "it belongs to another cluster; this node keeps its data: empty its data directory to \
         follow that primary"
    )]
    OtherCluster,
}

/// A beacon whose history this node has accepted.
#[derive(Clone)]
pub(super) struct AcceptedBeacon {
    pub timed: TimedBeacon,
    pub confirmed_index: Option<LogIndex>,
}

impl AcceptedBeacon {
    pub fn create_view(&self, upstream: NodeAddress) -> PrimaryView {
        PrimaryView {
            address: self.timed.beacon.address.clone(),
            lineage: self.timed.lineage.clone(),
            position: self.timed.beacon.position,
            confirmed_index: self.confirmed_index,
            upstream,
        }
    }

    /// False while only the primary itself can supply the next confirmed index.
    pub fn is_inheritable(&self) -> bool {
        self.confirmed_index.is_some() && self.timed.get_nonce().is_some()
    }

    /// Returns the confirmed index if it also belongs to the history of `next`.
    fn inherit_confirmed_index(&self, next: &TimedBeacon) -> Option<LogIndex> {
        let successors = next.lineage.list_successors(self.timed.get_nonce()?)?;
        let index = self.confirmed_index?;
        let position = self.timed.beacon.position;
        let continues_history = successors.first().is_none_or(|first| {
            first.parent_position >= position && next.beacon.commit_index >= index
        });
        (continues_history && !successors.iter().any(|s| s.is_forced)).then_some(index)
    }

    fn check_history(&self, lineage: &Lineage, position: Position) -> Result<(), LinkError> {
        match (self.create_view(NodeAddress::new())).relate_history(lineage, position) {
            HistoryRelation::Diverged { .. } | HistoryRelation::OtherCluster
                if !self.timed.beacon.is_serving =>
            {
                Err(LinkError::Loading)
            }
            HistoryRelation::Diverged { fork_position } => Err(LinkError::Diverged(fork_position)),
            HistoryRelation::OtherCluster => Err(LinkError::OtherCluster),
            HistoryRelation::Prefix | HistoryRelation::Superseded { .. } => Ok(()),
        }
    }
}

pub(super) struct Link {
    pub address: NodeAddress,
    pub reader: PeerReader,
    /// The origin of the clock that the parent refers to.
    pub request_time: Instant,
    lineage: Arc<Lineage>,
}

/// A link whose first update had an acceptable beacon.
pub(super) struct NewLink {
    pub link: Link,
    pub writer: PeerWriter,
    pub beacon: AcceptedBeacon,
    pub changes: DirectoryChanges,
}

impl Link {
    /// `previous` is the last beacon that this node accepted.
    pub async fn open(
        context: &Context,
        address: &str,
        request: Request,
        previous: Option<&AcceptedBeacon>,
    ) -> Result<NewLink, LinkError> {
        let (transport, service) = (&context.config.transport, Service::Topology);
        let mut connection = match request {
            Request::LinkToPrimary => transport.connect_to_any_node(address, service).await?,
            Request::LinkToAnyNode => transport.connect(address, service).await?,
        };
        // The local history is read first, so it is never ahead of the reply of its own primary.
        let history = copy_history(context);
        let request_time = Instant::now();
        connection.send(&request).await?;
        let (reader, writer) = connection.split();
        let mut link = Self {
            address: address.to_owned(),
            reader,
            request_time,
            lineage: Arc::default(),
        };
        let mut update = unwrap_update(link.reader.receive_unless_idle(LINK_TIMEOUT).await?)?;
        if request == Request::LinkToPrimary {
            // The dialed address may be an alias.
            let beacon = update.beacon.as_ref().ok_or(LinkError::NoPrimary)?;
            link.address.clone_from(&beacon.address);
        }
        let beacon = link.read_beacon(&mut update, previous)?;
        let beacon = beacon.ok_or(LinkError::NoPrimary)?;
        if let Some((lineage, position)) = &history {
            beacon.check_history(lineage, *position)?;
        }
        Ok(NewLink {
            link,
            writer,
            beacon,
            changes: update.changes,
        })
    }

    /// Returns `None` if `update` has no beacon, or one of a leadership that this node has seen end.
    pub fn accept_beacon(
        &mut self,
        context: &Context,
        update: &mut Update,
        previous: Option<&AcceptedBeacon>,
    ) -> Result<Option<AcceptedBeacon>, LinkError> {
        let Some(beacon) = self.read_beacon(update, previous)? else {
            return Ok(None);
        };
        if let Some((lineage, position)) = copy_history(context) {
            // The stream can overtake the beacons.
            if has_ended(&beacon.timed, &lineage) {
                return Ok(None);
            }
            beacon.check_history(&lineage, position)?;
        }
        Ok(Some(beacon))
    }

    fn read_beacon(
        &mut self,
        update: &mut Update,
        previous: Option<&AcceptedBeacon>,
    ) -> Result<Option<AcceptedBeacon>, LinkError> {
        if let Some(lineage) = update.lineage.take() {
            self.lineage = Arc::new(lineage);
        }
        let Some(beacon) = update.beacon.take() else {
            return Ok(None);
        };
        let offset = Duration::from_micros(update.beacon_time_us.unsigned_abs());
        let time = match update.beacon_time_us < 0 {
            true => self.request_time.checked_sub(offset),
            false => self.request_time.checked_add(offset),
        };
        let Some(time) = time else {
            return Ok(None);
        };
        let timed = TimedBeacon {
            beacon,
            lineage: self.lineage.clone(),
            // Clocks run at slightly different rates.
            time: time.min(Instant::now()),
        };
        let confirmed_index = if timed.beacon.address == self.address {
            update.confirmed_index
        } else if previous.is_some_and(|previous| has_ended(&timed, &previous.timed.lineage)) {
            return Ok(None);
        } else {
            let index = previous.and_then(|previous| previous.inherit_confirmed_index(&timed));
            Some(index.ok_or(LinkError::Unconfirmed)?)
        };
        Ok(Some(AcceptedBeacon {
            timed,
            confirmed_index,
        }))
    }
}

pub(super) fn unwrap_update(reply: Reply) -> Result<Update, LinkError> {
    match reply {
        Reply::Update(update) => Ok(*update),
        Reply::Redirect(redirect) => Err(LinkError::Redirected(redirect)),
    }
}

/// Returns true if `lineage` has a successor of the beacon's leadership.
fn has_ended(beacon: &TimedBeacon, lineage: &Lineage) -> bool {
    let successors = beacon.get_nonce().and_then(|n| lineage.list_successors(n));
    successors.is_some_and(|successors| !successors.is_empty())
}
