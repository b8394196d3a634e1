//! The secrets with which nodes prove their membership to one another.
//!
//! A node has a current secret and, during a rotation, a next one. Two nodes connect if they share any.

use parking_lot::RwLock;
use ring::hmac;
use std::sync::Arc;

/// The output of HMAC-SHA-256.
pub(crate) type Proof = [u8; 32];

/// Clones share the secrets.
#[derive(Clone)]
pub struct PeerSecrets(Arc<RwLock<[hmac::Key; 2]>>);

impl PeerSecrets {
    /// `current` is empty on a node without a password.
    pub fn new(current: &[u8], next: Option<&[u8]>) -> Self {
        Self(Arc::new(RwLock::new(create_keys(current, next))))
    }

    /// Applies to later handshakes. Open connections stay open.
    pub fn replace_secrets(&self, current: &[u8], next: Option<&[u8]>) {
        *self.0.write() = create_keys(current, next);
    }

    /// Returns the dialer's proofs, one for each secret.
    pub(crate) fn sign_challenge(&self, challenge: &[u8]) -> [Proof; 2] {
        (self.0.read().each_ref()).map(|key| compute_proof(key, challenge))
    }

    /// Returns the acceptor's proof under a secret for which one of the dialer's `proofs` is valid.
    pub(crate) fn answer_proofs(
        &self,
        dialer_challenge: &[u8],
        proofs: &[Proof],
        acceptor_challenge: &[u8],
    ) -> Option<Proof> {
        let key = self.find_key(dialer_challenge, proofs)?;
        Some(compute_proof(&key, acceptor_challenge))
    }

    pub(crate) fn is_valid_answer(&self, challenge: &[u8], proof: &Proof) -> bool {
        self.find_key(challenge, &[*proof]).is_some()
    }

    fn find_key(&self, challenge: &[u8], proofs: &[Proof]) -> Option<hmac::Key> {
        let is_match = |key: &&hmac::Key| {
            (proofs.iter()).any(|proof| hmac::verify(key, challenge, proof).is_ok())
        };
        self.0.read().iter().find(is_match).cloned()
    }
}

fn create_keys(current: &[u8], next: Option<&[u8]>) -> [hmac::Key; 2] {
    [current, next.unwrap_or(current)].map(|secret| hmac::Key::new(hmac::HMAC_SHA256, secret))
}

fn compute_proof(key: &hmac::Key, challenge: &[u8]) -> Proof {
    let tag = hmac::sign(key, challenge);
    Proof::try_from(tag.as_ref()).expect("an HMAC-SHA-256 tag has 32 bytes")
}
