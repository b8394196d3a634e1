//! What each role may send.

use super::{Command, NodeCommand};
use vecgraft_model::{DataCommand, ReadCommand, WriteCommand};

/// Each role may do what the ones before it may.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Role {
    ReadOnly,
    ReadWrite,
    Operator,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::ReadOnly, Self::ReadWrite, Self::Operator];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::ReadOnly => "read-only",
            Self::ReadWrite => "read-write",
            Self::Operator => "operator",
        }
    }
}

impl Command {
    /// A node command that is not listed here needs an operator.
    pub fn get_required_role(&self) -> Role {
        use NodeCommand as Node;
        match self {
            // A digest delays writes.
            Self::Data(
                DataCommand::Read(ReadCommand::Digest) | DataCommand::Write(WriteCommand::FlushAll),
            ) => Role::Operator,
            Self::Data(DataCommand::Write(_)) => Role::ReadWrite,
            Self::Data(DataCommand::Read(_))
            | Self::Multi
            | Self::Exec
            | Self::Discard
            | Self::Session(_)
            | Self::Node(
                Node::Info { .. }
                | Node::Role
                | Node::Time
                | Node::ListNodes
                | Node::GetConfig { .. }
                | Node::ListModules
                | Node::ReadCursor { .. }
                | Node::DeleteCursor { .. }
                | Node::Sentinel { .. }
                | Node::Wait { .. },
            ) => Role::ReadOnly,
            Self::Node(_) => Role::Operator,
        }
    }
}
