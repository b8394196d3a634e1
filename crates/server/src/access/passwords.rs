//! Parses `--password-file`, its `.next` file and `--users-file`, which are checked against each other.

use super::users::{MAX_PASSWORD_BYTES, Users};
use super::watched_files::WatchedFile;
use anyhow::{Context, ensure};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub(super) struct Passwords {
    pub secret: Vec<u8>,
    pub next_secret: Option<Vec<u8>>,
    pub users: Users,
}

/// The next secret is read first, so that renaming its file over `password_path` never hides it.
pub(super) fn list_password_paths(password_path: &Path, users_path: Option<&Path>) -> Vec<PathBuf> {
    let paths = [
        password_path.with_added_extension("next"),
        password_path.into(),
    ];
    paths
        .into_iter()
        .chain(users_path.map(Into::into))
        .collect()
}

/// `files` are those of [`list_password_paths`].
pub(super) fn parse_passwords(files: &[WatchedFile]) -> anyhow::Result<Passwords> {
    let secret = parse_secret(&files[1])?;
    let next_secret = match &files[0].content {
        Err((ErrorKind::NotFound, _)) => None,
        Ok(bytes) if bytes.trim_ascii().is_empty() => None,
        _ => Some(parse_secret(&files[0])?),
    };
    // Between nodes the whole secret counts. A client may send the part that an editor shows.
    let mut secrets = Vec::from_iter(
        ([&secret[..]].into_iter().chain(next_secret.as_deref()))
            .flat_map(|own| {
                [
                    own,
                    own.strip_prefix(BYTE_ORDER_MARK)
                        .unwrap_or(own)
                        .trim_ascii(),
                ]
            })
            .filter(|own| !own.is_empty()),
    );
    secrets.dedup();
    let parse_users = |file: &WatchedFile| {
        let text = str::from_utf8(file.get_bytes()?).context("expected UTF-8 text")?;
        // A rewrite in place or a full disk leaves this, and would make the nodes' secret an operator.
        ensure!(
            !text.trim().is_empty(),
            "it is empty: expected users or a comment"
        );
        Users::parse_users(text, &secrets)
    };
    let users = match files.get(2) {
        None => Users::parse_users("", &secrets)?,
        Some(file) => parse_users(file)
            .with_context(|| format!("cannot use --users-file {}", file.path.display()))?,
    };
    Ok(Passwords {
        secret,
        next_secret,
        users,
    })
}

/// Returns the file's content without its line ending.
fn parse_secret(file: &WatchedFile) -> anyhow::Result<Vec<u8>> {
    let path = file.path.display();
    let content = file.get_bytes();
    let mut bytes =
        (content.with_context(|| format!("cannot read --password-file {path}"))?).to_vec();
    while bytes.pop_if(|byte| matches!(byte, b'\r' | b'\n')).is_some() {}
    ensure!(
        (1..=MAX_PASSWORD_BYTES).contains(&bytes.len()),
        "--password-file {path} holds {} bytes: expected 1 to {MAX_PASSWORD_BYTES}",
        bytes.len()
    );
    Ok(bytes)
}
