//! The password of `--password-file`, and its comparison in constant time.

use anyhow::{Context, ensure};
use ring::hmac;
use std::path::Path;

/// A longer file is probably the wrong file.
const MAX_PASSWORD_BYTES: usize = 4096;

pub struct Password {
    bytes: Vec<u8>,
    /// Tags have one length, so comparing them does not reveal the password's length either.
    key: hmac::Key,
    tag: hmac::Tag,
}

impl Password {
    /// Reads the file's content without its line ending.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut bytes = fs_err::read(path).context("cannot read --password-file")?;
        while bytes.pop_if(|byte| matches!(byte, b'\r' | b'\n')).is_some() {}
        ensure!(
            (1..=MAX_PASSWORD_BYTES).contains(&bytes.len()),
            "--password-file {} holds {} bytes: expected 1 to {MAX_PASSWORD_BYTES}",
            path.display(),
            bytes.len()
        );
        let key = hmac::Key::generate(hmac::HMAC_SHA256, &ring::rand::SystemRandom::new())
            .ok()
            .context("cannot obtain random bytes")?;
        let tag = hmac::sign(&key, &bytes);
        Ok(Self { bytes, key, tag })
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn is_match(&self, candidate: &[u8]) -> bool {
        hmac::verify(&self.key, candidate, self.tag.as_ref()).is_ok()
    }
}
