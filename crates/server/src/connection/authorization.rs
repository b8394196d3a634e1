//! Authenticates a connection, and decides which requests its user may send.
//!
//! Invariant: `find_role_refusal` sees every request of a client, on nodes and routers, before it is
//! executed or queued. It reads the user's current role, so a reload applies to the next request.

use super::machine::Event;
use super::{CloseReason, Connection};
use crate::access::{DEFAULT_USER_NAME, User, WRONG_PASSWORD_DELAY};
use crate::backend::Backend;
use crate::requester::{Requester, WaitReason};
use std::sync::Arc;
use std::time::Instant;
use vecgraft_model::CommandError;
use vecgraft_protocol::{Command, Credentials, Request, Role};

impl<B: Backend> Connection<B> {
    /// Returns the error line for a request that the user may not send.
    pub(super) fn find_role_refusal(
        &self,
        request: &Result<Request, CommandError>,
    ) -> Option<String> {
        let (required_role, command_name) = match (request, &self.transaction) {
            // The user may have lost a role since the commands were queued.
            (
                Ok(Request {
                    command: Command::Exec,
                    ..
                }),
                Some(transaction),
            ) => transaction.get_requirement().max((Role::ReadOnly, "EXEC")),
            (Ok(request), _) => (request.required_role, request.name),
            // The error of the parser is for authenticated clients only.
            (Err(_), _) => (Role::ReadOnly, ""),
        };
        let (role, user_name) = (self.user.get_role(), &self.user.name);
        if role >= required_role {
            return None;
        }
        if !self.channel.machine.is_authenticated() {
            return Some("NOAUTH Authentication required.".into());
        }
        // After `NOAUTH`, redis-py would resend the earlier writes of the pipeline.
        if role == Role::Unauthenticated {
            self.channel.get_client().request_drain();
            return Some(format!(
                "NOPERM User {user_name}, or the password of this connection, has been removed"
            ));
        }
        Some(format!(
            "NOPERM User {user_name} has no permissions to run the '{}' command: it needs the role {}, \
             and the user is {}",
            command_name.to_lowercase().replace(' ', "|"),
            required_role.get_name(),
            role.get_name()
        ))
    }

    /// Returns false, after writing the error reply, if `credentials` are not accepted.
    pub(super) async fn authenticate_client(
        &mut self,
        credentials: &Credentials,
    ) -> Result<bool, CloseReason> {
        let (access, username) = (
            &self.server.settings.access,
            credentials.username.as_deref(),
        );
        if !access.requires_password() {
            // As in Redis, the default user without a password accepts any, if it is named.
            let is_accepted = username == Some(DEFAULT_USER_NAME.as_bytes());
            if !is_accepted {
                self.write_invalid("AUTH was sent, but this node has no --password-file");
            }
            return Ok(is_accepted);
        }
        let username = username.unwrap_or(DEFAULT_USER_NAME.as_bytes());
        if let Some(user) = access.find_user(Some(username), &credentials.password) {
            self.set_user(user);
            (self.channel.machine).handle_event(Event::Authenticated, Instant::now());
            return Ok(true);
        }
        let delay = tokio::time::sleep(WRONG_PASSWORD_DELAY);
        self.channel.wait_for(WaitReason::Other, delay).await?;
        let message = "WRONGPASS invalid username-password pair or user is disabled.";
        self.channel.replies.get_writer().write_error(message);
        Ok(false)
    }

    pub(super) fn deauthenticate_client(&mut self) {
        if self.server.settings.access.requires_password() {
            self.user = self.server.settings.access.get_initial_user();
            self.channel.get_client().labels.lock().user = None;
            (self.channel.machine).handle_event(Event::Deauthenticated, Instant::now());
        }
    }

    fn set_user(&mut self, user: Arc<User>) {
        self.channel.get_client().labels.lock().user = Some(user.clone());
        self.user = user;
    }
}
