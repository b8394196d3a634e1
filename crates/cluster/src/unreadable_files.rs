//! Opens a data directory whose log or consensus state the system may fail to read.
//!
//! Invariant: such a file is set aside only once other nodes have shown that they hold the data.
//! Until then the start repeats the read.

use crate::startup::{get_consensus_config, open_log};
use crate::{NodeConfig, NodeError};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use vecgraft_consensus::{KnownCluster, find_unreadable_state};
use vecgraft_disk::{list_file_names, sync_directory};
use vecgraft_log::{Log, LogError, STATUS_FILE_NAME, is_segment_file_name};
use vecgraft_persistence::{Checkpoints, LOG_DIRECTORY};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A shorter failure costs no sync.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(3);

/// Blocks for as long as reads fail and no other copy is reachable. `runtime` runs the probes.
pub(crate) fn open_files(
    directory: &Path,
    config: &NodeConfig,
    runtime: &Handle,
) -> Result<(Option<Checkpoints>, Arc<Log>), NodeError> {
    let open_checkpoints = || (config.data_directory.as_deref().map(Checkpoints::open)).transpose();
    // This takes the directory lock, so it comes before any other change.
    let mut checkpoints = open_checkpoints()?;
    let (log_directory, start_time) = (directory.join(LOG_DIRECTORY), Instant::now());
    let (mut previous_problem, mut has_other_copy) = (None, false);
    loop {
        let state_failure = find_unreadable_state(directory);
        let log = open_log(&log_directory, config).and_then(check_committed_entry);
        let cluster =
            || KnownCluster::read_files(&get_consensus_config(config), log.as_deref().ok());
        let (path, error) = match (&log, state_failure) {
            (Err(NodeError::Log(error @ LogError::Unreadable { .. })), _) => {
                (log_directory.clone(), NodeError::from(error.clone()))
            }
            (Ok(_), Some((path, error))) => (path, error.into()),
            _ => {
                // The failure may have hidden the manifest.
                if previous_problem.is_some() {
                    drop(checkpoints);
                    checkpoints = open_checkpoints()?;
                }
                return Ok((checkpoints, log?));
            }
        };
        let Some(cluster) = cluster() else {
            return Err(error);
        };
        drop(log);
        let problem = Some(error.to_string());
        if previous_problem != problem {
            tracing::error!(%error, "the read will be repeated until it succeeds, or until a primary or all other voters are reachable");
            previous_problem = problem;
        }
        // The read has failed again since the probe, so the other nodes did not just outrun this one.
        if has_other_copy {
            move_aside(&path, &error)?;
        }
        has_other_copy = !has_other_copy
            && start_time.elapsed() >= MIN_FAILURE_DURATION
            && runtime.block_on(cluster.find_other_copy(config.transport.clone()));
        if !has_other_copy {
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

/// Consensus starts on the last committed entry, which can precede the segment that has been scanned.
fn check_committed_entry(log: Arc<Log>) -> Result<Arc<Log>, NodeError> {
    let bounds = log.get_bounds();
    let index = bounds.commit_index.max(bounds.first_index);
    match log.read(index, index, 0) {
        Err(error @ LogError::Unreadable { .. }) => Err(error.into()),
        _ => Ok(log),
    }
}

/// Appends `.damaged` to the name of the file or directory `path`, and replaces any earlier one.
pub(crate) fn move_aside(path: &Path, error: &dyn std::error::Error) -> io::Result<()> {
    let damaged_path = path.with_added_extension("damaged");
    tracing::error!(%error, ?damaged_path, "moving the damaged files aside");
    if damaged_path.is_dir() {
        fs_err::remove_dir_all(&damaged_path)?;
    }
    match fs_err::rename(path, &damaged_path) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => empty_log_mount(path),
        result => result,
    }
}

/// Moves the log in the mount point `directory` to its subdirectory `damaged`. The order is that of
/// the entries, with the status last, so that a crash leaves no shorter log that seems intact.
fn empty_log_mount(directory: &Path) -> io::Result<()> {
    let mut names = list_file_names(directory)?;
    names.retain(|name| is_segment_file_name(name) || name == STATUS_FILE_NAME);
    names.sort();
    let damaged_directory = directory.join("damaged");
    fs_err::create_dir_all(&damaged_directory)?;
    names.iter().try_for_each(|name| {
        fs_err::rename(directory.join(name), damaged_directory.join(name))?;
        sync_directory(directory)
    })
}
