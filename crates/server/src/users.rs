//! The users that clients can authenticate as.

use crate::password::Password;
use anyhow::{Context, ensure};
use std::path::Path;
use std::sync::Arc;
use vecgraft_protocol::Role;

/// The user of `AUTH password`.
pub const DEFAULT_USER_NAME: &str = "default";

pub struct User {
    pub name: String,
    pub role: Role,
    password: Password,
}

/// Empty if clients need no password. A name can have several entries, to change its password.
#[derive(Default)]
pub struct Users(Vec<Arc<User>>);

impl Users {
    /// The nodes' password also belongs to the operator `default`, unless `path` lists that user.
    pub fn load_users(node_password: &Password, path: Option<&Path>) -> anyhow::Result<Self> {
        let text =
            (path.map(fs_err::read_to_string).transpose()).context("cannot read --users-file")?;
        let text = text
            .as_deref()
            .unwrap_or_default()
            .trim_start_matches('\u{feff}');
        let mut users = Vec::new();
        for (line, line_number) in text.lines().map(str::trim).zip(1..) {
            if !line.is_empty() && !line.starts_with('#') {
                let user = parse_user(line, node_password)
                    .with_context(|| format!("line {line_number} of --users-file is invalid"))?;
                users.push(Arc::new(user));
            }
        }
        if users.iter().all(|user| user.name != DEFAULT_USER_NAME) {
            users.push(Arc::new(User {
                name: DEFAULT_USER_NAME.into(),
                role: Role::Operator,
                password: Password::new(node_password.get_bytes().into())?,
            }));
        }
        Ok(Self(users))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Without a `name`, any user matches. The time does not depend on which names exist.
    pub fn find_user(&self, name: Option<&[u8]>, password: &[u8]) -> Option<Arc<User>> {
        let is_match = |user: &&Arc<User>| {
            user.password.is_match(password) && name.is_none_or(|name| name == user.name.as_bytes())
        };
        self.0.iter().find(is_match).cloned()
    }
}

/// No error quotes the line, because any of its words may be a password.
fn parse_user(line: &str, node_password: &Password) -> anyhow::Result<User> {
    let split_word = |text| str::split_once(text, char::is_whitespace);
    let (name, role_name, password) = split_word(line)
        .and_then(|(name, rest)| {
            let (role_name, password) = split_word(rest.trim_start())?;
            Some((name, role_name, password.trim_start()))
        })
        .context("expected NAME ROLE PASSWORD")?;
    let role = (Role::ALL
        .into_iter()
        .find(|role| role.get_name() == role_name))
    .context("expected read-only, read-write or operator as its second word")?;
    ensure!(
        role == Role::Operator || !node_password.is_match(password.as_bytes()),
        "its password is that of --password-file, with which a client could join as a node"
    );
    Ok(User {
        name: name.into(),
        role,
        password: Password::new(password.into())?,
    })
}
