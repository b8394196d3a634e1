//! Executes the commands that read or change only their own connection.

use super::{CloseReason, Connection};
use crate::backend::Backend;
use crate::cursors::{delete_cursor, read_cursor};
use crate::node_commands::{REDIS_VERSION, list_modules};
use vecgraft_model::Reply;
use vecgraft_protocol::{Credentials, RespVersion, Role, SessionCommand, build_map, build_text};

/// Returns the reply to a command that depends on no state, and so is allowed inside `MULTI`.
pub(super) fn create_stateless_reply(command: &SessionCommand) -> Option<Reply> {
    match command {
        SessionCommand::Ping(None) => Some(Reply::Status("PONG")),
        SessionCommand::Ping(Some(message)) | SessionCommand::Echo(message) => {
            Some(Reply::Bulk(message.clone()))
        }
        SessionCommand::NoOperation | SessionCommand::Unwatch => Some(Reply::OK),
        _ => None,
    }
}

/// Returns whether `library_name` is that of ioredis or of its fork.
pub(super) fn is_ioredis(library_name: &str) -> bool {
    (["ioredis", "iovalkey"].iter()).any(|name| library_name.starts_with(name))
}

impl<B: Backend> Connection<B> {
    pub(super) async fn execute_session_command(
        &mut self,
        command: SessionCommand,
    ) -> Result<(), CloseReason> {
        let client = self.channel.get_client();
        let reply = match command {
            SessionCommand::Ping(message) if self.is_in_resp2_subscriber_mode() => {
                Reply::Array(vec![
                    build_text("pong"),
                    Reply::Bulk(message.unwrap_or_default()),
                ])
            }
            SessionCommand::Ping(_) | SessionCommand::Echo(_) | SessionCommand::NoOperation => {
                create_stateless_reply(&command).expect("these commands are stateless")
            }
            SessionCommand::Unwatch => {
                self.watches = Default::default();
                Reply::OK
            }
            SessionCommand::Quit => {
                self.write_reply(&Reply::OK);
                return Err(CloseReason::CloseRequested);
            }
            SessionCommand::Reset => return self.reset_connection().await,
            SessionCommand::GetUserName => build_text(&self.user.name),
            SessionCommand::Auth(credentials) => {
                match self.authenticate_client(&credentials).await? {
                    true => Reply::OK,
                    false => return Ok(()),
                }
            }
            SessionCommand::Hello {
                version,
                credentials,
                client_name,
            } => {
                return self.execute_hello(version, credentials, client_name).await;
            }
            SessionCommand::ReadCursor {
                cursor_id,
                page_row_count,
            } => read_cursor(cursor_id, &self.user.name, client.id, page_row_count)
                .unwrap_or_else(Reply::Error),
            SessionCommand::DeleteCursor(cursor_id) => {
                delete_cursor(cursor_id, &self.user.name).unwrap_or_else(Reply::Error)
            }
            SessionCommand::GetClientId => Reply::Integer(client.id as i64),
            SessionCommand::GetClientInfo => build_text(client.format_line()),
            SessionCommand::GetClientName => match client.labels.lock().name.as_str() {
                "" => Reply::Nil,
                name => build_text(name),
            },
            SessionCommand::SetClientName(name) => {
                client.labels.lock().name = name;
                Reply::OK
            }
            SessionCommand::SetLibraryName(name) => {
                let resends_pipelines = !is_ioredis(&name);
                client.labels.lock().library_name = name;
                self.channel
                    .machine
                    .set_resends_pipelines(resends_pipelines);
                Reply::OK
            }
            SessionCommand::SetLibraryVersion(version) => {
                client.labels.lock().library_version = version;
                Reply::OK
            }
            SessionCommand::Subscribe { names, is_pattern } => {
                self.add_subscriptions(&names, is_pattern);
                return Ok(());
            }
            SessionCommand::Unsubscribe { names, is_pattern } => {
                self.remove_subscriptions(names, is_pattern);
                return Ok(());
            }
        };
        self.write_reply(&reply);
        Ok(())
    }

    /// Returns the connection to the state in which it was accepted.
    async fn reset_connection(&mut self) -> Result<(), CloseReason> {
        self.channel.finish_writes().await?;
        (self.transaction, self.subscriptions) = (None, None);
        self.watches = Default::default();
        self.channel.replies.version = RespVersion::Resp2;
        self.channel.get_client().labels.lock().name.clear();
        self.deauthenticate_client();
        self.write_reply(&Reply::Status("RESET"));
        Ok(())
    }

    async fn execute_hello(
        &mut self,
        version: Option<i64>,
        credentials: Option<Credentials>,
        client_name: Option<String>,
    ) -> Result<(), CloseReason> {
        let version = match version {
            None => self.channel.replies.version,
            Some(2) => RespVersion::Resp2,
            Some(3) => RespVersion::Resp3,
            Some(version) => {
                let message =
                    format!("NOPROTO unsupported protocol version {version}: expected 2 or 3");
                self.channel.replies.get_writer().write_error(message);
                return Ok(());
            }
        };
        if let Some(credentials) = credentials
            && !self.authenticate_client(&credentials).await?
        {
            return Ok(());
        }
        if self.user.get_role() == Role::Unauthenticated {
            let message =
                "NOAUTH HELLO needs an authenticated client, or the option AUTH <user> <password>";
            self.channel.replies.get_writer().write_error(message);
            return Ok(());
        }
        if let Some(name) = client_name {
            self.channel.get_client().labels.lock().name = name;
        }
        self.channel.replies.version = version;
        let is_primary = B::is_primary(&self.server);
        self.write_reply(&build_map([
            ("server", build_text("vecgraft")),
            ("version", build_text(REDIS_VERSION)),
            ("proto", Reply::Integer(version as i64)),
            ("id", Reply::Integer(self.channel.get_client().id as i64)),
            ("mode", build_text("standalone")),
            (
                "role",
                build_text(if is_primary { "master" } else { "replica" }),
            ),
            ("modules", list_modules()),
        ]));
        Ok(())
    }
}
