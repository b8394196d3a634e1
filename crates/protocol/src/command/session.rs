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
    Unwatch,
    Quit,
    Reset,
    GetUserName,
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
    ReadCursor {
        cursor_id: u64,
        page_row_count: Option<usize>,
    },
    DeleteCursor(u64),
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

type ParsedCommand = Result<SessionCommand, CommandError>;

pub(super) fn parse_select(arguments: &mut Arguments) -> ParsedCommand {
    match arguments.take_borrowed("database")? {
        index if parse_number(index) == Some(0) => Ok(SessionCommand::NoOperation),
        index => Err(create_value_error(
            "database",
            index,
            "0, the only supported database",
        )),
    }
}

pub(super) fn parse_auth(arguments: &mut Arguments) -> ParsedCommand {
    let first = arguments.take_bytes("password")?;
    let (username, password) = match arguments.take_optional() {
        Some(password) => (Some(first), password.clone()),
        None => (None, first),
    };
    Ok(SessionCommand::Auth(Credentials { username, password }))
}

pub(super) fn parse_subscribe(arguments: &mut Arguments, is_pattern: bool) -> ParsedCommand {
    let names = arguments.take_list("channel")?;
    Ok(SessionCommand::Subscribe { names, is_pattern })
}

pub(super) fn parse_unsubscribe(arguments: &mut Arguments, is_pattern: bool) -> ParsedCommand {
    let names = arguments.take_rest().to_vec();
    Ok(SessionCommand::Unsubscribe { names, is_pattern })
}

pub(super) fn parse_hello(arguments: &mut Arguments) -> ParsedCommand {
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

pub(super) fn parse_set_info(arguments: &mut Arguments) -> ParsedCommand {
    let attribute = arguments.take_keyword("attribute")?;
    match &*attribute {
        "LIB-NAME" => take_client_name(arguments).map(SessionCommand::SetLibraryName),
        "LIB-VER" => take_client_name(arguments).map(SessionCommand::SetLibraryVersion),
        _ => Err(arguments.create_option_error(&attribute)),
    }
}

pub(super) fn take_client_name(arguments: &mut Arguments) -> Result<String, CommandError> {
    match arguments.skip_keyword("") {
        true => Ok(String::new()),
        false => arguments.take_word("name"),
    }
}
