//! `vecgraft backup`: starts a backup on a node, or works on a repository without any node.

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::HumanBytes;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use vecgraft_backup::{
    ListedBackup, Progress, Repository, RepositoryAccess, RepositoryOptions, collect_garbage,
    delete_expired_backups, describe_error, get_runtime, list_backups, restore_backup,
    verify_backup,
};
use vecgraft_client::{Connection, ConnectionOptions, Info};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Subcommand)]
pub enum BackupCommand {
    /// Make the first ready node of --address write a backup to its --backup-url, and wait for it
    Create {
        /// [default: the current time]
        name: Option<String>,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    #[command(flatten)]
    Repository(RepositoryCommand),
}

#[derive(Debug, clap::Subcommand)]
pub enum RepositoryCommand {
    /// List the backups, and check that their blocks exist
    List {
        /// Print one JSON array
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        repository: RepositoryOptions,
    },
    /// Download a backup and check the hash of each block
    Verify {
        /// [default: the latest backup]
        name: Option<String>,
        /// Delete the blocks with a wrong hash, so that `list` shows their backups as unusable
        #[arg(long)]
        delete_damaged: bool,
        #[command(flatten)]
        repository: RepositoryOptions,
    },
    /// Write a backup to an empty data directory, or resume an interrupted restore
    Restore {
        name: String,
        /// Directory on which the first node of the new cluster will start
        #[arg(long, env = "VECGRAFT_DATA_DIR")]
        data_dir: PathBuf,
        #[command(flatten)]
        repository: RepositoryOptions,
    },
    /// Delete backups, and the blocks that no other backup needs
    Delete {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        repository: RepositoryOptions,
    },
    /// Delete the blocks that no backup needs, and with --keep the old backups first
    Prune {
        /// Number of undamaged backups to keep for each cluster; it downloads all that remain [default: all]
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
        keep: Option<u32>,
        #[command(flatten)]
        repository: RepositoryOptions,
    },
}

pub fn run_backup(command: BackupCommand) -> Result<()> {
    match command {
        BackupCommand::Create { name, connection } => create_backup(&connection, name.as_deref()),
        BackupCommand::Repository(command) => {
            vecgraft_disk::restrict_new_files_to_owner();
            (get_runtime()?.block_on(run_repository_command(command)))
                .map_err(|error| anyhow!(describe_error(&error)))
        }
    }
}

fn print_progress(processed_bytes: u64, total_bytes: u64, transferred_bytes: u64) {
    eprintln!(
        "{}%: {} of {}, {} transferred",
        100 * processed_bytes / total_bytes.max(1),
        HumanBytes(processed_bytes),
        HumanBytes(total_bytes),
        HumanBytes(transferred_bytes)
    );
}

/// Returns the connection to the node that has started the backup, the backup's name, and the node's
/// `INFO` from before.
fn start_backup(
    options: &ConnectionOptions,
    name: Option<&str>,
) -> Result<(Connection, String, Info)> {
    let (cluster, mut errors) = (options.create_cluster()?, Vec::new());
    let arguments = Vec::from_iter(["BACKUP.START"].into_iter().chain(name));
    for node_index in 0..options.addresses.len() {
        let request_start = || -> Result<_> {
            let mut connection = cluster.connect_node(node_index)?;
            let info = connection.fetch_info()?;
            let is_ready = info.get_text("is_ready") != "0";
            ensure!(is_ready, "{} is not ready", connection.get_address());
            let name = connection.call_command(&arguments)?.get_text()?.to_owned();
            Ok((connection, name, info))
        };
        match request_start() {
            Ok(started) => return Ok(started),
            // Another node would only upload the same data at the same time.
            Err(error) if format!("{error:#}").contains("is still running") => return Err(error),
            Err(error) => errors.push(format!("{error:#}")),
        }
    }
    bail!("no node can start a backup: {}", errors.join("; "))
}

fn create_backup(options: &ConnectionOptions, name: Option<&str>) -> Result<()> {
    let (mut connection, name, first_info) = start_backup(options, name)?;
    eprintln!("backup {name} started on {}", connection.get_address());
    let mut report_time = Instant::now();
    loop {
        let info = (connection.fetch_info())
            .with_context(|| format!("the outcome of backup {name} is unknown"))?;
        let state = (info.get_text("backup_name") == name).then(|| info.get_text("backup_state"));
        match state {
            Some("running") => {}
            Some("failed") => bail!("backup {name} failed: {}", info.get_text("backup_error")),
            _ => {
                // The last success of this name can be a backup that was deleted before this one.
                let [first_failures, failures] =
                    [&first_info, &info].map(|own| own.get_text("backup_failure_count"));
                ensure!(
                    info.get_text("backup_last_success_name") == name
                        && (state.is_some() || failures == first_failures),
                    "the outcome of backup {name} is unknown: another backup has started"
                );
                let position = info.get_text("backup_last_success_position");
                println!("created backup {name} at position {position}");
                return Ok(());
            }
        }
        if report_time.elapsed() >= REPORT_INTERVAL {
            report_time = Instant::now();
            print_progress(
                info.get_integer("backup_processed_bytes")?,
                info.get_integer("backup_total_bytes")?,
                info.get_integer("backup_sent_bytes")?,
            );
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

async fn run_repository_command(command: RepositoryCommand) -> Result<()> {
    use RepositoryCommand::*;
    let (List { repository, .. }
    | Verify { repository, .. }
    | Restore { repository, .. }
    | Delete { repository, .. }
    | Prune { repository, .. }) = &command;
    let (repository, progress) = (
        &repository.open_repository(RepositoryAccess::Subcommand)?,
        &Progress::default(),
    );
    match command {
        List { json: true, .. } => {
            println!(
                "{}",
                serde_json::to_string(&list_backups(repository).await?)?
            );
        }
        List { .. } => print_backups(&list_backups(repository).await?),
        Verify {
            name,
            delete_damaged,
            ..
        } => {
            let name = match name {
                Some(name) => name,
                None => (repository.list_names().await?.into_iter().next())
                    .context("the repository has no backup")?,
            };
            let verification = verify_backup(repository, &name, delete_damaged, progress);
            let position = report_progress(progress, verification).await?.position;
            println!("verified backup {name} at position {position}");
        }
        Restore { name, data_dir, .. } => {
            let restore = restore_backup(repository, &name, &data_dir, progress);
            let position = report_progress(progress, restore).await?.position;
            let downloaded_bytes = progress.transferred_bytes.load(Relaxed);
            println!(
                "restored backup {name} at position {position}; downloaded {downloaded_bytes} bytes\n\
                 start a node on {data_dir:?} with a new --cluster-name, and run `vecgraft init`"
            );
        }
        Delete { names, .. } => {
            let stored_names = repository.list_names().await?;
            for name in &names {
                let exists = stored_names.contains(name);
                ensure!(
                    exists,
                    "the repository has no backup {name:?}; nothing was deleted"
                );
            }
            delete_backups(repository, &names).await?;
        }
        Prune { keep, .. } => {
            let mut damaged_names = Vec::new();
            if let Some(count) = keep {
                let report = |line| println!("{line}");
                let deletion = delete_expired_backups(repository, count as usize, progress, report);
                damaged_names = report_progress(progress, deletion).await?;
            }
            delete_backups(repository, &[]).await?;
            ensure!(
                damaged_names.is_empty(),
                "the backups {damaged_names:?} are damaged: create a new one, and delete them"
            );
        }
    }
    Ok(())
}

async fn report_progress<T>(progress: &Progress, work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(REPORT_INTERVAL, &mut work).await {
            Ok(result) => return result,
            Err(_) => print_progress(
                progress.processed_bytes.load(Relaxed),
                progress.total_bytes.load(Relaxed),
                progress.transferred_bytes.load(Relaxed),
            ),
        }
    }
}

async fn delete_backups(repository: &Repository, names: &[String]) -> Result<()> {
    for name in names {
        repository.delete_backup(name).await?;
        println!("deleted backup {name}");
    }
    match collect_garbage(repository).await? {
        Some(freed_bytes) => println!("freed {}", HumanBytes(freed_bytes)),
        None => {
            println!("a backup is running, so unused blocks stay until the next delete or prune")
        }
    }
    Ok(())
}

fn print_backups(backups: &[ListedBackup]) {
    let header = [
        "NAME", "TIME", "CLUSTER", "POSITION", "SIZE", "SENT", "STATE",
    ]
    .map(String::from);
    let rows = backups.iter().map(
        |ListedBackup {
             summary, damage, ..
         }| {
            [
                summary.name.clone(),
                format!("{:.0}", summary.time),
                (summary.cluster_name.as_ref().unwrap_or(&summary.cluster_id))
                    .escape_debug()
                    .to_string(),
                summary.position.to_string(),
                HumanBytes(summary.total_bytes).to_string(),
                HumanBytes(summary.sent_bytes).to_string(),
                (damage.as_ref()).map_or("complete".into(), |damage| format!("unusable: {damage}")),
            ]
        },
    );
    let rows = Vec::from_iter(std::iter::once(header).chain(rows));
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    for row in &rows {
        let cells = (row.iter().enumerate())
            .map(|(column, cell)| format!("{cell:width$}", width = get_width(column)));
        println!("{}", Vec::from_iter(cells).join("  ").trim_end());
    }
}
