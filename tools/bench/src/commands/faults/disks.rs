//! The injector's actions on the data directory of a stopped node.

use super::injector::Injector;
use crate::process::{clear_directory, list_files, remove_directory};
use anyhow::{Context, Result, ensure};
use fs_err::os::unix::fs::FileExt;
use rand::RngExt;
use rand::seq::IndexedRandom;
use std::path::PathBuf;
use std::process::Command;

impl Injector {
    /// Flips one bit in a random file of a stopped node, or cuts the file short.
    pub fn corrupt_random_file(&mut self, node: usize) -> Result<()> {
        let mut files = list_files(&self.local.get_data_directory(node));
        files.retain(|(_, metadata)| metadata.len() > 0);
        files.sort_by(|a, b| a.0.cmp(&b.0));
        let (path, metadata) = files
            .choose(&mut self.rng)
            .context("the data directory is empty")?;
        let offset = self.rng.random_range(0..metadata.len());
        let file = fs_err::OpenOptions::new()
            .read(true)
            .write(true)
            .open(path)?;
        if self.rng.random_ratio(1, 4) {
            self.log_action(&format!("truncate {} to {offset} bytes", path.display()));
            return Ok(file.set_len(offset)?);
        }
        self.log_action(&format!(
            "flip a bit at offset {offset} of {}",
            path.display()
        ));
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        Ok(file.write_all_at(&[byte[0] ^ 0x10], offset)?)
    }

    pub fn erase_disk(&mut self, node: usize) -> Result<()> {
        self.log_action(&format!("erase the disk of node {node}"));
        clear_directory(&self.local.get_data_directory(node))
    }

    /// Kills a node and erases its disk.
    pub fn destroy_node(&mut self, node: usize) -> Result<()> {
        self.kill_node(node)?;
        self.erase_disk(node)
    }

    fn get_old_directory(&self, node: usize) -> PathBuf {
        self.local.get_data_directory(node).with_extension("old")
    }

    /// Keeps a copy of a stopped node's directory.
    pub fn save_disk(&mut self, node: usize) -> Result<()> {
        self.log_action(&format!("copy the disk of node {node}"));
        remove_directory(&self.get_old_directory(node))?;
        let paths = [
            self.local.get_data_directory(node),
            self.get_old_directory(node),
        ];
        let status = Command::new("cp")
            .arg("-aH")
            .args(&paths)
            .status()
            .context("cannot start `cp`")?;
        ensure!(status.success(), "`cp` of {paths:?} ended with {status}");
        Ok(())
    }

    pub fn has_saved_disk(&self, node: usize) -> bool {
        self.get_old_directory(node).exists()
    }

    /// Exchanges a stopped node's directory with its copy, so that the next call finds one too.
    pub fn swap_in_old_disk(&mut self, node: usize) -> Result<()> {
        self.log_action(&format!("give node {node} its old disk"));
        let (current, old) = (
            self.local.get_data_directory(node),
            self.get_old_directory(node),
        );
        let temporary = current.with_extension("swap");
        fs_err::rename(&current, &temporary)?;
        fs_err::rename(&old, &current)?;
        Ok(fs_err::rename(&temporary, &old)?)
    }
}
