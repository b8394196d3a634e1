//! Reads and writes the manifests and blocks of a repository. Foreign objects are ignored.

use crate::lock::Lock;
use crate::manifest::{Block, Digest, Manifest};
use crate::storage::{ListedObject, SHORT_RETRY_TIMEOUT, Storage};
use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use object_store::path::Path;
use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::LazyLock;
use tokio::runtime::Handle;
use vecgraft_persistence::check_backup_name;
use vecgraft_threads::roles::BACKUP;

/// One request to S3. The lock is checked before each.
const DELETION_BATCH_COUNT: usize = 1000;

/// Returns the runtime for all requests to a repository.
pub fn get_runtime() -> Result<&'static Handle> {
    static RUNTIME: LazyLock<std::io::Result<Handle>> = LazyLock::new(|| BACKUP.start_runtime());
    (RUNTIME.as_ref()).map_err(|error| anyhow!("cannot start the backup threads: {error}"))
}

/// Formats `error` on one line. Of an S3 error document it keeps only the code and the message,
/// because the other elements can repeat the request's key id and session token.
pub fn describe_error(error: &anyhow::Error) -> String {
    let mut description = String::new();
    for cause in error.chain() {
        let mut text = cause.to_string();
        if let Some(offset) = text.find("<?xml").or_else(|| text.find("<Error")) {
            let document = text.split_off(offset);
            let find_element = |tag| Some(document.split_once(tag)?.1.split_once('<')?.0);
            let elements = ["<Code>", "<Message>"].into_iter().filter_map(find_element);
            text += &Vec::from_iter(elements).join(": ");
        }
        // Many errors of object_store repeat their cause.
        if !description.contains(&text) {
            description += if description.is_empty() { "" } else { ": " };
            description += &text;
        }
    }
    description.replace(char::is_control, " ")
}

#[derive(Clone)]
pub struct Repository {
    pub(crate) storage: Storage,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum BlockDamage {
    #[error("{0} is missing")]
    Missing(Path),
    #[error("{0} does not have the SHA-256 in its name")]
    Changed(Path),
    /// The block may be intact.
    #[error("{0} cannot be read: {1}")]
    Unreadable(Path, String),
}

fn locate_manifest(name: &str) -> Result<Path> {
    check_backup_name(name)?;
    Ok(Path::from_iter(["backups", name]))
}

fn locate_block(digest: Digest) -> Path {
    let name = digest.format_hex();
    Path::from_iter(["blocks", &name[..2], &name])
}

fn parse_block(object: &ListedObject) -> Option<Block> {
    let sha256 = Digest(hex::FromHex::from_hex(object.path.filename()?).ok()?);
    let bytes = object.byte_count;
    (locate_block(sha256) == object.path).then_some(Block { sha256, bytes })
}

impl Repository {
    /// Returns the names of the backups, the most recently written first.
    pub async fn list_names(&self) -> Result<Vec<String>> {
        let mut objects = self.storage.list_objects("backups", 1).await?;
        objects.sort_by_key(|object| Reverse((object.write_time, object.path.clone())));
        let names = objects.iter().filter_map(|object| object.path.filename());
        let names = names.filter(|name| check_backup_name(name).is_ok());
        Ok(names.map(String::from).collect())
    }

    /// After a failed read, tells an outage of the storage from damage to one object.
    pub(crate) async fn check_availability(&self) -> Result<()> {
        self.list_names().await.map(drop)
    }

    /// A read that still fails after an outage has ended is attributed to the object.
    async fn read_object(&self, path: &Path) -> Result<Option<Bytes>> {
        let storage = Storage {
            retry_timeout: SHORT_RETRY_TIMEOUT,
            ..self.storage.clone()
        };
        match storage.read_object(path).await {
            Err(_) if self.storage.retry_timeout > SHORT_RETRY_TIMEOUT => {
                self.check_availability().await?;
                storage.read_object(path).await
            }
            result => result,
        }
    }

    /// The outer error is an outage, and the inner one a manifest that cannot be read or decoded.
    pub(crate) async fn find_manifest(&self, name: &str) -> Result<Option<Result<Manifest>>> {
        match self.read_object(&locate_manifest(name)?).await {
            Ok(bytes) => Ok(bytes.map(|bytes| Manifest::decode(&bytes))),
            Err(error) => {
                self.check_availability().await?;
                Ok(Some(Err(error.context("its manifest cannot be read"))))
            }
        }
    }

    pub(crate) async fn read_manifest(&self, name: &str) -> Result<Manifest> {
        (self.find_manifest(name).await?)
            .with_context(|| format!("the repository has no backup {name:?}"))?
            .with_context(|| format!("cannot read backup {name:?}"))
    }

    /// Returns the most recently written intact manifest of a cluster.
    pub(crate) async fn find_latest(&self, cluster_name: Option<&str>) -> Result<Option<Manifest>> {
        for name in self.list_names().await? {
            if let Some(Ok(manifest)) = self.find_manifest(&name).await?
                && manifest.summary.cluster_name.as_deref() == cluster_name
            {
                return Ok(Some(manifest));
            }
        }
        Ok(None)
    }

    /// Fails if another manifest has the name.
    pub(crate) async fn create_manifest(&self, manifest: &Manifest) -> Result<()> {
        let name = &manifest.summary.name;
        let (path, bytes) = (locate_manifest(name)?, Bytes::from(manifest.encode()));
        let is_created = self.storage.create_object(&path, bytes).await?;
        ensure!(is_created, "backup {name:?} already exists");
        Ok(())
    }

    /// Its blocks stay until the next garbage collection.
    pub async fn delete_backup(&self, name: &str) -> Result<()> {
        let paths = [locate_manifest(name)?];
        self.storage.delete_objects(&paths, || Ok(())).await
    }

    pub(crate) async fn list_blocks(&self) -> Result<HashSet<Block>> {
        let objects = self.storage.list_objects("blocks", 2).await?;
        Ok(objects.iter().filter_map(parse_block).collect())
    }

    pub(crate) async fn write_block(&self, block: Block, bytes: Bytes) -> Result<()> {
        (self
            .storage
            .write_object(&locate_block(block.sha256), bytes))
        .await
    }

    /// Returns whether the stored `block` can be read, and has `bytes`.
    pub(crate) async fn has_block(&self, block: Block, bytes: &Bytes) -> bool {
        let result = self.read_object(&locate_block(block.sha256)).await;
        result.is_ok_and(|stored_bytes| stored_bytes.as_ref() == Some(bytes))
    }

    pub(crate) async fn read_block(&self, block: Block) -> Result<Bytes, BlockDamage> {
        let path = locate_block(block.sha256);
        let result = self.read_object(&path).await;
        let check_bytes = move || match result {
            Ok(Some(bytes)) if Block::describe(&bytes) == block => Ok(bytes),
            Ok(Some(_)) => Err(BlockDamage::Changed(path)),
            Ok(None) => Err(BlockDamage::Missing(path)),
            Err(error) => Err(BlockDamage::Unreadable(path, describe_error(&error))),
        };
        (tokio::task::spawn_blocking(check_bytes).await).expect("the runtime never shuts down")
    }

    /// `lock` must be that of a collection, which no backup blocks.
    pub(crate) async fn delete_blocks(&self, blocks: &[Block], lock: &Lock) -> Result<()> {
        for blocks in blocks.chunks(DELETION_BATCH_COUNT) {
            let paths = Vec::from_iter(blocks.iter().map(|block| locate_block(block.sha256)));
            (self
                .storage
                .delete_objects(&paths, || lock.check_validity()))
            .await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn omit_the_request_from_an_error_document() {
        let document = "403: <?xml?>\n<Error><Code>ExpiredToken</Code><Message>Expired.</Message>\
                        <Token-0>hunter2</Token-0></Error>";
        let error = anyhow!(document).context(format!("PUT failed: {document}"));
        let expected_description = "PUT failed: 403: ExpiredToken: Expired.";
        assert_eq!(describe_error(&error), expected_description);
    }

    #[tokio::test]
    async fn never_replace_a_manifest() {
        let storage = Storage::create_in_memory();
        let repository = Repository { storage };
        let first = Manifest::create_example("a", Vec::new());
        let second = Manifest::create_example("a", vec![Block::describe(b"data")]);
        repository.create_manifest(&first).await.unwrap();
        repository.create_manifest(&first).await.unwrap();
        assert!(repository.create_manifest(&second).await.is_err());
        let stored = repository.read_manifest("a").await.unwrap();
        assert_eq!(stored.encode(), first.encode());
    }
}
