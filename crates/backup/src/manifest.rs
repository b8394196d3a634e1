//! The object that makes a backup exist.
//!
//! ```text
//! "vecgraft-backup " version " " SHA-256 of the JSON, in hexadecimal "\n" JSON(Manifest)
//! ```

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use vecgraft_model::Lineage;
use vecgraft_persistence::{LogEnd, is_backup_file_name};

const MAGIC: &str = "vecgraft-backup";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub(crate) struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl Digest {
    pub fn compute(bytes: &[u8]) -> Self {
        let digest = ring::digest::digest(&ring::digest::SHA256, bytes);
        Self(digest.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    pub fn format_hex(self) -> String {
        hex::encode(self.0)
    }
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub(crate) struct Block {
    pub sha256: Digest,
    pub bytes: u64,
}

impl Block {
    pub fn describe(bytes: &[u8]) -> Self {
        Self {
            sha256: Digest::compute(bytes),
            bytes: bytes.len() as u64,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct File {
    /// Relative to the data directory.
    pub name: String,
    pub blocks: Vec<Block>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BackupSummary {
    pub name: String,
    pub cluster_name: Option<String>,
    pub cluster_id: String,
    /// When the node had `position`, by its own clock, minus its lag.
    pub time: Timestamp,
    pub position: u64,
    pub total_bytes: u64,
    /// The part of `total_bytes` that the repository lacked.
    pub sent_bytes: u64,
    /// The release that wrote it.
    pub version: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub summary: BackupSummary,
    pub log_end: LogEnd,
    pub files: Vec<File>,
    /// That of the store at the summary's position. Release 0.4.0 wrote none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lineage: Option<Lineage>,
}

impl Manifest {
    pub fn iterate_blocks(&self) -> impl Iterator<Item = Block> {
        (self.files.iter()).flat_map(|file| file.blocks.iter().copied())
    }

    pub fn encode(&self) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("a manifest is valid JSON");
        let digest = Digest::compute(&json).format_hex();
        [format!("{MAGIC} {FORMAT_VERSION} {digest}\n").into(), json].concat()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let split_parts = || {
            let (header, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
            let (version, digest) =
                (header.strip_prefix(MAGIC)?.strip_prefix(' ')?).split_once(' ')?;
            let is_intact = digest == Digest::compute(json.as_bytes()).format_hex();
            Some((version.parse::<u32>().ok()?, json)).filter(|_| is_intact)
        };
        let (version, json) = split_parts()
            .context("its manifest is damaged: the header or the checksum is wrong")?;
        ensure!(
            version == FORMAT_VERSION,
            "its manifest has format version {version}, but this release reads only {FORMAT_VERSION}"
        );
        let manifest: Self = serde_json::from_str(json).context("its manifest is damaged")?;
        for File { name, .. } in &manifest.files {
            ensure!(
                is_backup_file_name(name),
                "its manifest is damaged: it lists the file {name:?}"
            );
        }
        Ok(manifest)
    }
}

#[cfg(test)]
impl Manifest {
    pub fn create_example(name: &str, blocks: Vec<Block>) -> Self {
        Self {
            summary: BackupSummary {
                name: name.into(),
                ..BackupSummary::default()
            },
            log_end: LogEnd::default(),
            lineage: None,
            files: vec![File {
                name: "checkpoint/manifest".into(),
                blocks,
            }],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_each_truncation_and_each_changed_byte() {
        let bytes = Manifest::create_example("a", vec![Block::describe(b"data")]).encode();
        assert_eq!(Manifest::decode(&bytes).unwrap().encode(), bytes);
        for offset in 0..bytes.len() {
            let mut changed_bytes = bytes.clone();
            changed_bytes[offset] ^= 2;
            assert!(Manifest::decode(&changed_bytes).is_err(), "{offset}");
            assert!(Manifest::decode(&bytes[..offset]).is_err(), "{offset}");
        }
    }

    #[test]
    fn refuse_a_file_outside_the_checkpoint() {
        for name in ["/etc/passwd", "checkpoint/../../a", "consensus.state"] {
            let mut manifest = Manifest::create_example("a", Vec::new());
            manifest.files[0].name = name.into();
            assert!(Manifest::decode(&manifest.encode()).is_err(), "{name}");
        }
    }
}
