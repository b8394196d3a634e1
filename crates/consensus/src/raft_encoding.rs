//! The wire form of openraft's types: `#[cbor(with = "crate::raft_encoding")]`.
//!
//! Invariant: only the types of this module reach the wire, so an update of openraft changes no
//! message. Its `serde` feature stays off.

use crate::entry::{LeaderId, LogId, RaftTypes, SessionId, Vote, create_log_id};
use minicbor::decode::Error as DecodeError;
use minicbor::encode::{Error as EncodeError, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};
use openraft::raft::{
    TransferLeaderError, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use vecgraft_model::LogIndex;

pub trait RaftValue {
    type Encoded: Encode<()> + for<'input> Decode<'input, ()>;

    fn to_encoded(&self) -> Self::Encoded;
    fn from_encoded(encoded: Self::Encoded) -> Self;
}

pub fn encode<Context, Output: Write>(
    value: &impl RaftValue,
    encoder: &mut Encoder<Output>,
    _: &mut Context,
) -> Result<(), EncodeError<Output::Error>> {
    encoder.encode(value.to_encoded()).map(drop)
}

pub fn decode<Context, Value: RaftValue>(
    decoder: &mut Decoder<'_>,
    _: &mut Context,
) -> Result<Value, DecodeError> {
    decoder.decode().map(Value::from_encoded)
}

impl<Value: RaftValue> RaftValue for Option<Value> {
    type Encoded = Option<Value::Encoded>;

    fn to_encoded(&self) -> Self::Encoded {
        self.as_ref().map(Value::to_encoded)
    }

    fn from_encoded(encoded: Self::Encoded) -> Self {
        encoded.map(Value::from_encoded)
    }
}

impl<Value: RaftValue> RaftValue for Vec<Value> {
    type Encoded = Vec<Value::Encoded>;

    fn to_encoded(&self) -> Self::Encoded {
        self.iter().map(Value::to_encoded).collect()
    }

    fn from_encoded(encoded: Self::Encoded) -> Self {
        encoded.into_iter().map(Value::from_encoded).collect()
    }
}

impl RaftValue for LeaderId {
    type Encoded = (u64, SessionId);

    fn to_encoded(&self) -> Self::Encoded {
        (self.term, self.node_id)
    }

    fn from_encoded((term, node_id): Self::Encoded) -> Self {
        Self { term, node_id }
    }
}

impl RaftValue for LogId {
    type Encoded = (u64, SessionId, LogIndex);

    fn to_encoded(&self) -> Self::Encoded {
        (self.leader_id.term, self.leader_id.node_id, self.index)
    }

    fn from_encoded((term, session_id, index): Self::Encoded) -> Self {
        create_log_id(term, session_id, index)
    }
}

#[derive(Encode, Decode)]
pub struct EncodedVote {
    #[cbor(n(0), with = "self")]
    leader_id: LeaderId,
    /// A quorum has granted the vote.
    #[n(1)]
    is_committed: bool,
}

impl RaftValue for Vote {
    type Encoded = EncodedVote;

    fn to_encoded(&self) -> EncodedVote {
        EncodedVote {
            leader_id: self.leader_id,
            is_committed: self.committed,
        }
    }

    fn from_encoded(encoded: EncodedVote) -> Self {
        Self {
            leader_id: encoded.leader_id,
            committed: encoded.is_committed,
        }
    }
}

#[derive(Encode, Decode)]
pub struct EncodedVoteRequest {
    #[cbor(n(0), with = "self")]
    vote: Vote,
    #[cbor(n(1), with = "self")]
    last_log_id: Option<LogId>,
    /// The vote of the leader that hands over to the candidate.
    #[cbor(n(2), with = "self")]
    handover_vote: Option<Vote>,
}

impl RaftValue for VoteRequest<RaftTypes> {
    type Encoded = EncodedVoteRequest;

    fn to_encoded(&self) -> EncodedVoteRequest {
        EncodedVoteRequest {
            vote: self.vote,
            last_log_id: self.last_log_id,
            handover_vote: self.leadership_transfer_from,
        }
    }

    fn from_encoded(encoded: EncodedVoteRequest) -> Self {
        Self {
            vote: encoded.vote,
            last_log_id: encoded.last_log_id,
            leadership_transfer_from: encoded.handover_vote,
        }
    }
}

#[derive(Encode, Decode)]
pub struct EncodedVoteResponse {
    #[cbor(n(0), with = "self")]
    vote: Vote,
    #[n(1)]
    is_granted: bool,
    #[cbor(n(2), with = "self")]
    last_log_id: Option<LogId>,
}

impl RaftValue for VoteResponse<RaftTypes> {
    type Encoded = EncodedVoteResponse;

    fn to_encoded(&self) -> EncodedVoteResponse {
        EncodedVoteResponse {
            vote: self.vote,
            is_granted: self.vote_granted,
            last_log_id: self.last_log_id,
        }
    }

    fn from_encoded(encoded: EncodedVoteResponse) -> Self {
        Self::new(encoded.vote, encoded.last_log_id, encoded.is_granted)
    }
}

#[derive(Encode, Decode)]
pub struct EncodedHandover {
    #[cbor(n(0), with = "self")]
    leader_vote: Vote,
    #[n(1)]
    successor_id: SessionId,
    #[cbor(n(2), with = "self")]
    last_log_id: Option<LogId>,
}

impl RaftValue for TransferLeaderRequest<RaftTypes> {
    type Encoded = EncodedHandover;

    fn to_encoded(&self) -> EncodedHandover {
        EncodedHandover {
            leader_vote: *self.from_leader(),
            successor_id: *self.to_node_id(),
            last_log_id: self.last_log_id().copied(),
        }
    }

    fn from_encoded(encoded: EncodedHandover) -> Self {
        Self::new(
            encoded.leader_vote,
            encoded.successor_id,
            encoded.last_log_id,
        )
    }
}

#[derive(Encode, Decode)]
pub enum EncodedHandoverOutcome {
    #[n(0)]
    Accepted,
    #[n(1)]
    VoteChanged {
        #[cbor(n(0), with = "self")]
        expected: Vote,
        #[cbor(n(1), with = "self")]
        actual: Vote,
    },
    #[n(2)]
    LogNotSynced {
        #[cbor(n(0), with = "self")]
        expected: Option<LogId>,
        #[cbor(n(1), with = "self")]
        actual: Option<LogId>,
    },
}

impl RaftValue for TransferLeaderResponse<RaftTypes> {
    type Encoded = EncodedHandoverOutcome;

    fn to_encoded(&self) -> EncodedHandoverOutcome {
        match *self {
            Ok(()) => EncodedHandoverOutcome::Accepted,
            Err(TransferLeaderError::VoteChanged { expected, actual }) => {
                EncodedHandoverOutcome::VoteChanged { expected, actual }
            }
            Err(TransferLeaderError::LogNotFlushed { expected, actual }) => {
                EncodedHandoverOutcome::LogNotSynced { expected, actual }
            }
        }
    }

    fn from_encoded(encoded: EncodedHandoverOutcome) -> Self {
        match encoded {
            EncodedHandoverOutcome::Accepted => Ok(()),
            EncodedHandoverOutcome::VoteChanged { expected, actual } => {
                Err(TransferLeaderError::VoteChanged { expected, actual })
            }
            EncodedHandoverOutcome::LogNotSynced { expected, actual } => {
                Err(TransferLeaderError::LogNotFlushed { expected, actual })
            }
        }
    }
}
