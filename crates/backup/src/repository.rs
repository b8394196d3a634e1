//! Reads and writes the manifests and blocks of a repository. Foreign objects are ignored.

use crate::manifest::{Block, Digest, Manifest};
use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::{Arc, LazyLock};
use tokio::runtime::Handle;
use vecgraft_persistence::check_backup_name;
use vecgraft_threads::roles::BACKUP;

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
    pub(crate) store: Arc<dyn ObjectStore>,
}

fn locate_manifest(name: &str) -> Result<Path> {
    check_backup_name(name)?;
    Ok(Path::from_iter(["backups", name]))
}

fn locate_block(digest: Digest) -> Path {
    let name = digest.format_hex();
    Path::from_iter(["blocks", &name[..2], &name])
}

fn parse_block(object: &ObjectMeta) -> Option<Block> {
    let sha256 = Digest(hex::FromHex::from_hex(object.location.filename()?).ok()?);
    let bytes = object.size;
    (locate_block(sha256) == object.location).then_some(Block { sha256, bytes })
}

impl Repository {
    pub(crate) fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store }
    }

    /// Returns the names of the backups, the most recently written first.
    pub async fn list_names(&self) -> Result<Vec<String>> {
        let prefix = Path::from("backups");
        let mut objects = self.store.list_with_delimiter(Some(&prefix)).await?.objects;
        objects.sort_by_key(|object| Reverse((object.last_modified, object.location.clone())));
        let names = objects
            .iter()
            .filter_map(|object| object.location.filename());
        let names = names.filter(|name| check_backup_name(name).is_ok());
        Ok(names.map(String::from).collect())
    }

    async fn read_object(&self, path: &Path) -> Result<Option<Bytes>> {
        match self.store.get(path).await {
            Err(Error::NotFound { .. }) => Ok(None),
            result => Ok(Some(result?.bytes().await?)),
        }
    }

    /// The outer error is a failed request, and the inner one a manifest that cannot be decoded.
    pub(crate) async fn find_manifest(&self, name: &str) -> Result<Option<Result<Manifest>>> {
        let bytes = self.read_object(&locate_manifest(name)?).await?;
        Ok(bytes.map(|bytes| Manifest::decode(&bytes)))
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
        let put = (self.store).put_opts(&path, bytes.clone().into(), PutMode::Create.into());
        match put.await {
            // A request whose response was lost is repeated.
            Err(Error::AlreadyExists { .. }) => ensure!(
                self.read_object(&path).await? == Some(bytes),
                "backup {name:?} already exists"
            ),
            result => drop(result?),
        }
        Ok(())
    }

    /// Its blocks stay until the next garbage collection.
    pub async fn delete_backup(&self, name: &str) -> Result<()> {
        self.delete_objects([locate_manifest(name)?]).await
    }

    pub(crate) async fn list_blocks(&self) -> Result<HashSet<Block>> {
        let objects = self.store.list(Some(&"blocks".into()));
        let blocks = objects.try_filter_map(|object| async move { Ok(parse_block(&object)) });
        Ok(blocks.try_collect().await?)
    }

    pub(crate) async fn write_block(&self, block: Block, bytes: Bytes) -> Result<()> {
        let path = locate_block(block.sha256);
        self.store.put(&path, bytes.into()).await?;
        Ok(())
    }

    /// The outer error is a failed request, and the inner one a missing or damaged block.
    pub(crate) async fn read_block(&self, block: Block) -> Result<Result<Bytes>> {
        let path = locate_block(block.sha256);
        let bytes = self.read_object(&path).await?;
        let check_bytes = move || match bytes {
            Some(bytes) if Block::describe(&bytes) == block => Ok(bytes),
            Some(_) => bail!("{path} does not have the SHA-256 in its name"),
            None => bail!("{path} is missing"),
        };
        Ok(tokio::task::spawn_blocking(check_bytes).await?)
    }

    pub(crate) async fn delete_blocks(&self, blocks: &[Block]) -> Result<()> {
        let paths = Vec::from_iter(blocks.iter().map(|block| locate_block(block.sha256)));
        self.delete_objects(paths).await
    }

    pub(crate) async fn delete_objects(&self, paths: impl Into<Vec<Path>>) -> Result<()> {
        let paths = stream::iter(paths.into()).map(Ok).boxed();
        let mut results = self.store.delete_stream(paths);
        while let Some(result) = results.next().await {
            if !matches!(result, Err(Error::NotFound { .. })) {
                result?;
            }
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
        let repository = Repository::new(Arc::new(object_store::memory::InMemory::new()));
        let first = Manifest::create_example("a", Vec::new());
        let second = Manifest::create_example("a", vec![Block::describe(b"data")]);
        repository.create_manifest(&first).await.unwrap();
        repository.create_manifest(&first).await.unwrap();
        assert!(repository.create_manifest(&second).await.is_err());
        let stored = repository.read_manifest("a").await.unwrap();
        assert_eq!(stored.encode(), first.encode());
    }
}
