//! Parses the arguments of a request into a command.
//!
//! Invariant: an option is either obeyed, cannot change a result, or is refused by name.

mod arguments;
mod create_index;
mod data;
mod node;
mod search;
mod session;
mod unsupported;

use arguments::{Arguments, Keyword};
use bytes::Bytes;
use search::SearchParser;
use vecgraft_model::{CommandError, DataCommand, Position, ReadCommand, SearchRequest};

pub use node::{NodeCommand, SentinelQuery};
pub use session::{Credentials, SessionCommand};

#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    Data(DataCommand),
    Multi,
    Exec,
    Discard,
    Session(SessionCommand),
    Node(NodeCommand),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    pub command: Command,
    /// Set by `WITHPOSITION`: its `MIN`, or position 0 without one.
    pub min_position: Option<Position>,
}

/// Holds scratch space, so that parsing a search allocates nothing.
#[derive(Default)]
pub struct CommandParser {
    search_parser: SearchParser,
}

impl CommandParser {
    pub fn parse_command(&mut self, request: &[Bytes]) -> Result<Request, CommandError> {
        let mut arguments = Arguments::new(b"WITHPOSITION", request);
        if !arguments.skip_keyword("WITHPOSITION") {
            let command = self.parse_bare_command(arguments)?;
            return Ok(Request {
                command,
                min_position: None,
            });
        }
        let mut min_position = Position(0);
        if arguments.skip_keyword("MIN") {
            min_position.0 = arguments.take_number("MIN position", 0..=u64::MAX)?;
        }
        match self.parse_bare_command(arguments)? {
            command @ (Command::Data(_) | Command::Exec) => Ok(Request {
                command,
                min_position: Some(min_position),
            }),
            _ => Err(CommandError::Invalid(
                "WITHPOSITION takes a command that reads or writes data, or EXEC".into(),
            )),
        }
    }

    /// Takes back an executed search, to reuse its allocations and release its request bytes.
    pub fn recycle_search(&mut self, request: Box<SearchRequest>) {
        self.search_parser.recycle_request(request);
    }

    fn parse_bare_command(&mut self, mut request: Arguments) -> Result<Command, CommandError> {
        let name: Keyword = request.take_keyword("command")?;
        let arguments = &mut Arguments::new(name.original, request.take_rest());
        let command = match &*name {
            "FT.SEARCH" => {
                let request = self.search_parser.parse_search(arguments)?;
                Command::Data(DataCommand::Read(ReadCommand::Search(request)))
            }
            "MULTI" => Command::Multi,
            "EXEC" => Command::Exec,
            "DISCARD" => Command::Discard,
            text => {
                if let Some(write) = data::parse_write(text, arguments)? {
                    Command::Data(DataCommand::Write(write))
                } else if let Some(read) = data::parse_read(text, arguments)? {
                    Command::Data(DataCommand::Read(read))
                } else if let Some(command) = session::parse_session_command(text, arguments)? {
                    Command::Session(command)
                } else if let Some(command) = node::parse_node_command(text, arguments)? {
                    Command::Node(command)
                } else {
                    return Err(unsupported::create_unknown_command_error(&name));
                }
            }
        };
        arguments.check_end()?;
        Ok(command)
    }
}
