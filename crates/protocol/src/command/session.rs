//! Parses the commands that read or change only the state of their connection.

use super::arguments::{Arguments, create_value_error, parse_number};
use bytes::Bytes;
use vecgraft_model::CommandError;

#[derive(Clone, Debug, PartialEq)]
pub struct Credentials {
    pub username: Option<Bytes>,
    pub password: Bytes,
}

#[derive(Clone, Debug, PartialEq)]
pub enum SessionCommand {
    Ping(Option<Bytes>),
    Echo(Bytes),
    /// Replies `OK` and changes nothing, such as `SELECT 0`.
    NoOperation,
    Quit,
    Auth(Credentials),
    Hello {
        /// The requested version, which may be unsupported.
        version: Option<i64>,
        credentials: Option<Credentials>,
        client_name: Option<String>,
    },
    GetClientId,
    GetClientName,
    SetClientName(String),
    SetLibraryName(String),
    SetLibraryVersion(String),
    GetClientInfo,
    Subscribe {
        names: Vec<Bytes>,
        is_pattern: bool,
    },
    /// An empty `names` means all of them.
    Unsubscribe {
        names: Vec<Bytes>,
        is_pattern: bool,
    },
}

/// Returns `None` if `name` is not a session command.
pub(super) fn parse_session_command(
    name: &str,
    arguments: &mut Arguments,
) -> Result<Option<SessionCommand>, CommandError> {
    Ok(Some(match name {
        "PING" => SessionCommand::Ping(arguments.take_optional().cloned()),
        "ECHO" => SessionCommand::Echo(arguments.take_bytes("message")?),
        "QUIT" => SessionCommand::Quit,
        "UNWATCH" => SessionCommand::NoOperation,
        "SELECT" => match arguments.take_borrowed("database")? {
            index if parse_number(index) == Some(0) => SessionCommand::NoOperation,
            index => {
                return Err(create_value_error(
                    "database",
                    index,
                    "0, the only supported database",
                ));
            }
        },
        "AUTH" => {
            let first = arguments.take_bytes("password")?;
            SessionCommand::Auth(match arguments.take_optional().cloned() {
                Some(password) => Credentials {
                    username: Some(first),
                    password,
                },
                None => Credentials {
                    username: None,
                    password: first,
                },
            })
        }
        "HELLO" => parse_hello(arguments)?,
        "CLIENT" => return parse_client_command(arguments),
        "SUBSCRIBE" | "PSUBSCRIBE" => SessionCommand::Subscribe {
            names: arguments.take_list("channel")?,
            is_pattern: name == "PSUBSCRIBE",
        },
        "UNSUBSCRIBE" | "PUNSUBSCRIBE" => SessionCommand::Unsubscribe {
            names: arguments.take_rest().to_vec(),
            is_pattern: name == "PUNSUBSCRIBE",
        },
        _ => return Ok(None),
    }))
}

fn parse_hello(arguments: &mut Arguments) -> Result<SessionCommand, CommandError> {
    let (mut version, mut credentials, mut client_name) = (None, None, None);
    if !arguments.is_empty() {
        version = Some(arguments.take_number("protocol version", 0..=i64::MAX)?);
    }
    while !arguments.is_empty() {
        let option = arguments.take_keyword("option")?;
        match &*option {
            "AUTH" => {
                let username = Some(arguments.take_bytes("username")?);
                credentials = Some(Credentials {
                    username,
                    password: arguments.take_bytes("password")?,
                });
            }
            "SETNAME" => client_name = Some(take_client_name(arguments)?),
            _ => return Err(arguments.create_option_error(&option)),
        }
    }
    Ok(SessionCommand::Hello {
        version,
        credentials,
        client_name,
    })
}

/// Returns `None` for the subcommands that concern other connections.
fn parse_client_command(arguments: &mut Arguments) -> Result<Option<SessionCommand>, CommandError> {
    Ok(Some(if arguments.skip_keyword("ID") {
        SessionCommand::GetClientId
    } else if arguments.skip_keyword("INFO") {
        SessionCommand::GetClientInfo
    } else if arguments.skip_keyword("GETNAME") {
        SessionCommand::GetClientName
    } else if arguments.skip_keyword("SETNAME") {
        SessionCommand::SetClientName(take_client_name(arguments)?)
    } else if arguments.skip_keyword("SETINFO") {
        let attribute = arguments.take_keyword("attribute")?;
        match &*attribute {
            "LIB-NAME" => SessionCommand::SetLibraryName(take_client_name(arguments)?),
            "LIB-VER" => SessionCommand::SetLibraryVersion(take_client_name(arguments)?),
            _ => return Err(arguments.create_option_error(&attribute)),
        }
    } else {
        return Ok(None);
    }))
}

fn take_client_name(arguments: &mut Arguments) -> Result<String, CommandError> {
    match arguments.skip_keyword("") {
        true => Ok(String::new()),
        false => arguments.take_word("name"),
    }
}
