//! The users as which clients authenticate, and the format of `--users-file`.

use anyhow::{Context, ensure};
use ring::hmac;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use vecgraft_protocol::Role;

/// The user of `AUTH password`.
pub const DEFAULT_USER_NAME: &str = "default";
/// `AUTH` with a password of this size is within the limit of an unauthenticated request.
pub(super) const MAX_PASSWORD_BYTES: usize = 4096;
const MAX_NAME_BYTES: usize = 128;
/// Each attempt to authenticate reads all entries.
const MAX_USER_COUNT: usize = 4096;

static TAG_KEY: LazyLock<hmac::Key> = LazyLock::new(|| {
    let key = hmac::Key::generate(hmac::HMAC_SHA256, &ring::rand::SystemRandom::new());
    key.expect("the system random number generator works")
});

/// The key is secret, so the time of a comparison reveals nothing about a password.
#[derive(Clone, Copy, Default, Eq, PartialEq)]
struct PasswordTag([u8; 32]);

impl PasswordTag {
    fn compute(password: &[u8]) -> Self {
        let tag = hmac::sign(&TAG_KEY, password);
        Self((tag.as_ref().try_into()).expect("an HMAC-SHA-256 tag has 32 bytes"))
    }
}

/// One name with one password. The connections that have authenticated with them share it.
pub struct User {
    pub name: Arc<str>,
    password_tag: PasswordTag,
    /// An index into `Role::ALL`. A reload changes it.
    role_index: AtomicU8,
}

impl User {
    fn new(name: &str, role: Role, password_tag: PasswordTag) -> Arc<Self> {
        Arc::new(Self {
            name: name.into(),
            password_tag,
            role_index: AtomicU8::new(role as u8),
        })
    }

    /// Returns the user of a connection that has not sent `AUTH`.
    pub(super) fn create_initial_user(role: Role) -> Arc<Self> {
        Self::new(DEFAULT_USER_NAME, role, PasswordTag::default())
    }

    /// Returns `Role::Unauthenticated` once the user or its password has been removed.
    #[inline]
    pub fn get_role(&self) -> Role {
        Role::ALL[usize::from(self.role_index.load(Relaxed))]
    }

    fn has_same_credentials(&self, other: &Self) -> bool {
        self.password_tag == other.password_tag && self.name == other.name
    }
}

/// A name has one entry for each of its passwords, all with one role.
#[derive(Default)]
pub(super) struct Users(Vec<Arc<User>>);

impl Users {
    /// The nodes' `secrets` are the passwords of the operator `default`, unless `text` lists that user.
    pub fn parse_users(text: &str, secrets: &[&[u8]]) -> anyhow::Result<Self> {
        let secret_tags = Vec::from_iter(secrets.iter().copied().map(PasswordTag::compute));
        let mut users = Self::default();
        let lines = text.trim_start_matches('\u{feff}').lines();
        // A carriage return also ends a line by itself.
        let lines = lines.flat_map(|line| line.split('\r')).map(str::trim);
        for (line, line_number) in lines.zip(1..) {
            if !line.is_empty() && !line.starts_with('#') {
                (users.add_line(line, &secret_tags))
                    .with_context(|| format!("line {line_number} is invalid"))?;
            }
        }
        if users.0.iter().all(|user| *user.name != *DEFAULT_USER_NAME) {
            for tag in secret_tags {
                users.add_user(User::new(DEFAULT_USER_NAME, Role::Operator, tag));
            }
        }
        Ok(users)
    }

    /// No error quotes the line, because any of its words may be a password.
    fn add_line(&mut self, line: &str, secret_tags: &[PasswordTag]) -> anyhow::Result<()> {
        let split_word = |text| {
            let (word, rest) = str::split_once(text, char::is_whitespace)?;
            Some((word, str::trim_start(rest)))
        };
        let (name, (role_name, password)) = split_word(line)
            .and_then(|(name, rest)| Some((name, split_word(rest)?)))
            .context("expected NAME ROLE PASSWORD")?;
        let role = (Role::ALL[1..].iter().copied())
            .find(|role| role.get_name().eq_ignore_ascii_case(role_name))
            .context("expected read-only, read-write or operator as its second word")?;
        ensure!(
            name.len() <= MAX_NAME_BYTES && !name.contains(char::is_control),
            "expected a name of at most {MAX_NAME_BYTES} bytes without control characters"
        );
        ensure!(
            password.len() <= MAX_PASSWORD_BYTES,
            "expected a password of at most {MAX_PASSWORD_BYTES} bytes"
        );
        ensure!(
            self.0.len() < MAX_USER_COUNT,
            "expected at most {MAX_USER_COUNT} users"
        );
        let tag = PasswordTag::compute(password.as_bytes());
        ensure!(
            role == Role::Operator || !secret_tags.contains(&tag),
            "its password is a secret of --password-file, with which a client could join as a node"
        );
        for user in self.0.iter().filter(|user| user.get_role() != role) {
            ensure!(
                *user.name != *name,
                "an earlier line gives its user another role"
            );
            ensure!(
                user.password_tag != tag,
                "an earlier line gives its password to a user with another role"
            );
        }
        self.add_user(User::new(name, role, tag));
        Ok(())
    }

    fn add_user(&mut self, user: Arc<User>) {
        if !self.0.iter().any(|other| other.has_same_credentials(&user)) {
            self.0.push(user);
        }
    }

    /// Without a `name`, any user matches. The time does not depend on which names exist.
    pub fn find_user(&self, name: Option<&[u8]>, password: &[u8]) -> Option<Arc<User>> {
        let tag = PasswordTag::compute(password);
        let is_match = |user: &&Arc<User>| {
            user.password_tag == tag && name.is_none_or(|name| name == user.name.as_bytes())
        };
        self.0.iter().find(is_match).cloned()
    }

    /// Gives the users of open connections their new roles, and none if `new_users` lacks them.
    pub fn replace_users(&mut self, mut new_users: Self) {
        for user in &self.0 {
            let mut role = Role::Unauthenticated;
            if let Some(entry) = (new_users.0.iter_mut()).find(|new| new.has_same_credentials(user))
            {
                role = std::mem::replace(entry, user.clone()).get_role();
            }
            user.role_index.store(role as u8, Relaxed);
        }
        *self = new_users;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_users(text: &str) -> anyhow::Result<Users> {
        Users::parse_users(text, &[b"s3cret"])
    }

    fn find_role(users: &Users, name: &str, password: &str) -> Option<Role> {
        let user = users.find_user(Some(name.as_bytes()), password.as_bytes());
        user.map(|user| user.get_role())
    }

    #[test]
    fn parse_a_file_with_a_byte_order_mark_tabs_comments_and_crlf() {
        let text =
            "\u{feff}# users\r\n\r\n shop\tRead-Only   two words # here \r\nshop read-only b";
        let users = parse_users(text).unwrap();
        for password in ["two words # here", "b"] {
            assert_eq!(find_role(&users, "shop", password), Some(Role::ReadOnly));
        }
        assert_eq!(find_role(&users, "default", "b"), None);
        assert_eq!(find_role(&users, "default", "s3cret"), Some(Role::Operator));
    }

    #[test]
    fn parse_a_file_with_only_carriage_returns() {
        let users = parse_users("# users\rdefault read-only a\r").unwrap();
        assert_eq!(find_role(&users, "default", "a"), Some(Role::ReadOnly));
    }

    #[test]
    fn refuse_the_secret_once_the_default_user_is_listed() {
        let users = parse_users("default read-only a").unwrap();
        assert_eq!(find_role(&users, "default", "a"), Some(Role::ReadOnly));
        assert!(users.find_user(None, b"s3cret").is_none());
    }

    #[test]
    fn name_the_invalid_line_without_quoting_it() {
        for line in [
            "hunter2",
            "shop hunter2",
            "shop hunter2 read-only",
            "shop unauthenticated hunter2",
            "shop read-write s3cret",
            "first operator hunter2",
            "shop operator first-password",
        ] {
            let result = parse_users(&format!("first read-only first-password\n{line}"));
            let message = format!("{:#}", result.err().expect(line));
            assert!(message.starts_with("line 2 "), "{message}");
            assert!(!message.contains("hunter2") && !message.contains("s3cret"));
        }
    }

    #[test]
    fn change_the_roles_of_authenticated_users_at_each_replacement() {
        let mut users = parse_users("a operator 1\na operator 1\nb operator 2").unwrap();
        let held_users = ["1", "2"].map(|text| users.find_user(None, text.as_bytes()).unwrap());
        for (text, expected_roles) in [
            (
                "a read-only 1\nb operator 3",
                [Role::ReadOnly, Role::Unauthenticated],
            ),
            (
                "a read-write 1\nb operator 2",
                [Role::ReadWrite, Role::Unauthenticated],
            ),
            ("", [Role::Unauthenticated; 2]),
        ] {
            users.replace_users(parse_users(text).unwrap());
            assert_eq!(
                held_users.each_ref().map(|user| user.get_role()),
                expected_roles
            );
        }
    }
}
