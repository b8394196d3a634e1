//! Identifies the content of a slot.

use serde::{Deserialize, Serialize};

pub(crate) const HASH_WORD_COUNT: usize = 3;

/// The CRC-32C of a vector and the first 88 bits of its SHA-256 with a parity byte, each XORed with
/// that of an all-zero vector. A CRC alone only detects damage: it is short, and a client can choose its value.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq, Serialize, Deserialize)]
#[serde(from = "[u8; 16]", into = "[u8; 16]")]
pub struct Fingerprint {
    pub(crate) checksum: u32,
    pub(crate) hash: [u32; HASH_WORD_COUNT],
}

impl Fingerprint {
    pub const BYTE_COUNT: usize = size_of::<Self>();

    /// `zero_vector` is the result for an all-zero vector with the default as `zero_vector`.
    pub(crate) fn compute_fingerprint(vector: &[u8], zero_vector: Self) -> Self {
        let digest = ring::digest::digest(&ring::digest::SHA256, vector);
        let mut words: [[u8; 4]; HASH_WORD_COUNT] =
            bytemuck::pod_read_unaligned(&digest.as_ref()[..4 * HASH_WORD_COUNT]);
        words[HASH_WORD_COUNT - 1][3] ^= compute_parity(&words);
        Self {
            checksum: crc_fast::crc32_iscsi(vector) ^ zero_vector.checksum,
            hash: std::array::from_fn(|index| {
                u32::from_le_bytes(words[index]) ^ zero_vector.hash[index]
            }),
        }
    }
}

fn compute_parity(words: &[[u8; 4]]) -> u8 {
    (words.as_flattened().iter()).fold(0, |parity, byte| parity ^ byte)
}

/// The vectors digest covers only the checksum, so a damaged hash is made to damage that too. An
/// error would be wrong here: a copy that is torn by a write is repaired by the redo.
impl From<[u8; Fingerprint::BYTE_COUNT]> for Fingerprint {
    fn from(bytes: [u8; Self::BYTE_COUNT]) -> Self {
        let words: [[u8; 4]; 4] = bytemuck::cast(bytes);
        let [checksum, hash @ ..] = words.map(u32::from_le_bytes);
        let checksum = checksum ^ u32::from(compute_parity(&words[1..]));
        Self { checksum, hash }
    }
}

impl From<Fingerprint> for [u8; Fingerprint::BYTE_COUNT] {
    fn from(Fingerprint { checksum, hash }: Fingerprint) -> Self {
        bytemuck::cast([checksum, hash[0], hash[1], hash[2]].map(u32::to_le_bytes))
    }
}
