//! Parses the arguments of a request into a command.
//!
//! Invariant: an option is either obeyed, cannot change a result, or is refused by name.

mod aggregate;
mod arguments;
mod create_index;
mod data;
mod expression;
mod hybrid;
mod node;
mod search;
mod search_filters;
mod session;
mod table;
mod unsupported;

use arguments::Arguments;
use bytes::Bytes;
use search::SearchParser;
use table::{CommandSpec, Kind, take_command};
use vecgraft_model::{CommandError, DataCommand, Position, ReadCommand, SearchRequest};

pub use node::{ConfigChange, NodeCommand, SentinelQuery, SlowLogCommand};
pub use session::{Credentials, SessionCommand};
pub use table::{Command, Role};

#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    pub command: Command,
    /// Set by `WITHPOSITION`: its `MIN`, or position 0 without one.
    pub min_position: Option<Position>,
    /// With its subcommand, as in the command table.
    pub name: &'static str,
    pub required_role: Role,
}

/// Holds scratch space, so that parsing a search allocates nothing.
#[derive(Default)]
pub struct CommandParser {
    search_parser: SearchParser,
}

impl CommandParser {
    pub fn parse_command(&mut self, request: &[Bytes]) -> Result<Request, CommandError> {
        let mut arguments = Arguments::new(b"WITHPOSITION", request);
        let mut min_position = None;
        if arguments.skip_keyword("WITHPOSITION") {
            min_position = Some(Position(match arguments.skip_keyword("MIN") {
                true => arguments.take_number("MIN position", 0..=u64::MAX)?,
                false => 0,
            }));
        }
        let (&CommandSpec(name, required_role, _, kind), ref mut arguments) =
            take_command(&mut arguments)?;
        let command = match kind {
            Kind::Search => {
                let request = self.search_parser.parse_search(arguments)?;
                Command::Data(DataCommand::Read(ReadCommand::Search(request)))
            }
            Kind::Read(parse_read) => Command::Data(DataCommand::Read(parse_read(arguments)?)),
            Kind::Write(parse_write) => Command::Data(DataCommand::Write(parse_write(arguments)?)),
            Kind::Transaction(command) => command.clone(),
            Kind::Session(parse_command) => Command::Session(parse_command(arguments)?),
            Kind::Node(parse_command) => Command::Node(parse_command(arguments)?),
        };
        arguments.check_end()?;
        if min_position.is_some() && !matches!(command, Command::Data(_) | Command::Exec) {
            return Err(CommandError::Invalid(
                "WITHPOSITION takes a command that reads or writes data, or EXEC".into(),
            ));
        }
        Ok(Request {
            command,
            min_position,
            name,
            required_role,
        })
    }

    /// Takes back an executed search, to reuse its allocations and release its request bytes.
    pub fn recycle_search(&mut self, request: Box<SearchRequest>) {
        self.search_parser.recycle_request(request);
    }
}
