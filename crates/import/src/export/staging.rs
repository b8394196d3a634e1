//! The directory `OUTPUT.partial`, in which an export grows until it is complete.

use super::format::Format;
use crate::manifest::{MANIFEST_NAME, Manifest, Part};
use anyhow::{Context, Result, ensure};
use fs_err::File;
use std::path::{Path, PathBuf};

const PART_PREFIX: &str = "part-";
/// The file that is being written.
const STAGED_NAME: &str = "_vecgraft_export.data";

pub struct Staging {
    output: PathBuf,
    directory: PathBuf,
    /// Excludes a second export to the same output.
    _locked_directory: File,
}

impl Staging {
    pub fn open(output: &Path) -> Result<Self> {
        let output = std::path::absolute(output)?
            .components()
            .as_path()
            .to_owned();
        ensure_absent(&output)?;
        let directory = output.with_added_extension("partial");
        fs_err::create_dir_all(&directory)?;
        let locked_directory = File::open(&directory)?;
        (locked_directory.file().try_lock()).with_context(|| {
            format!(
                "cannot lock {}: another export may be writing it",
                directory.display()
            )
        })?;
        Ok(Self {
            output,
            directory,
            _locked_directory: locked_directory,
        })
    }

    /// Returns the manifest of an interrupted export, unless `is_restart`, and removes the files that
    /// it does not list.
    pub fn read_manifest(&self, is_restart: bool) -> Result<Option<Manifest>> {
        let manifest_path = self.directory.join(MANIFEST_NAME);
        let has_manifest = manifest_path.exists();
        let manifest = match is_restart {
            true => None,
            false => Manifest::read_file(&self.directory)?,
        };
        if let Some(manifest) = &manifest {
            manifest
                .check_parts(&self.directory)
                .context("cannot resume the export; --restart discards it")?;
        }
        let parts = manifest
            .as_ref()
            .map_or(&[][..], |manifest| &manifest.parts);
        let mut obsolete_paths = Vec::new();
        for entry in fs_err::read_dir(&self.directory)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            ensure!(
                name.starts_with("_vecgraft_export.")
                    || (has_manifest && name.starts_with(PART_PREFIX)),
                "{} has the file {name:?}, which no export has written",
                self.directory.display()
            );
            if name != MANIFEST_NAME && parts.iter().all(|part| part.name != name) {
                obsolete_paths.push(self.directory.join(name));
            }
        }
        obsolete_paths.iter().try_for_each(fs_err::remove_file)?;
        Ok(manifest)
    }

    pub fn store_manifest(&self, manifest: &Manifest) -> Result<()> {
        manifest.write_file(&self.directory)
    }

    pub fn create_staged_file(&self) -> Result<File> {
        Ok(File::create(self.directory.join(STAGED_NAME))?)
    }

    /// Makes the staged `file` the next part, and stores `manifest`, whose cursor follows it.
    pub fn commit_part(&self, file: File, manifest: &mut Manifest) -> Result<()> {
        file.sync_all()?;
        let name = format!(
            "{PART_PREFIX}{:05}.{}",
            manifest.parts.len(),
            manifest.extension
        );
        fs_err::rename(file.path(), self.directory.join(&name))?;
        manifest.parts.push(Part {
            name,
            byte_count: file.metadata()?.len(),
        });
        self.store_manifest(manifest)
    }

    pub fn publish_directory(self) -> Result<()> {
        self.rename_to_output(&self.directory)
    }

    pub fn publish_file(self, manifest: &Manifest, format: Format) -> Result<()> {
        let part_paths = Vec::from_iter(
            manifest
                .parts
                .iter()
                .map(|part| self.directory.join(&part.name)),
        );
        if let ([path], Format::Parquet) = (&part_paths[..], format) {
            self.rename_to_output(path)?;
        } else {
            let file =
                format.concatenate_parts(&part_paths, manifest, self.create_staged_file()?)?;
            file.sync_all()?;
            self.rename_to_output(file.path())?;
        }
        Ok(fs_err::remove_dir_all(&self.directory)?)
    }

    fn rename_to_output(&self, path: &Path) -> Result<()> {
        ensure_absent(&self.output)?;
        fs_err::rename(path, &self.output)?;
        Ok(File::open(self.output.with_file_name(""))?.sync_all()?)
    }
}

fn ensure_absent(output: &Path) -> Result<()> {
    ensure!(
        output.symlink_metadata().is_err(),
        "{} exists: remove it, or name a new file or directory",
        output.display()
    );
    Ok(())
}
