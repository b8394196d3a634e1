//! The `vecgraft` command line.

mod backup;
mod cluster;
mod demo;
mod init;
mod status;
mod upgrade;

use clap::Parser;
use mimalloc::sys::{mi_option_page_max_reclaim, mi_option_purge_delay};
use std::process::ExitCode;
use std::time::Duration;
use vecgraft_memory::{ReleasingAllocator, get_spare_memory_bytes, measure_free_memory};

#[global_allocator]
static ALLOCATOR: ReleasingAllocator<mimalloc::MiMalloc> = ReleasingAllocator(mimalloc::MiMalloc);

/// A primary-replica vector search store whose replicas receive the search graph itself.
#[derive(Debug, Parser)]
#[command(name = "vecgraft", version)]
enum Command {
    /// Run one node: a lone primary, a voter or a read replica
    Server(Box<vecgraft_server::ServerOptions>),
    /// Run one address for a cluster: reads go to the least loaded node, writes to the primary
    Router(Box<vecgraft_server::RouterOptions>),
    /// Create a cluster from a running voter and its --voters, once in the cluster's life
    Init(vecgraft_client::ConnectionOptions),
    /// Raise the cluster version once every node and router has a new release; ends the option of a rollback
    FinalizeUpgrade(vecgraft_client::ConnectionOptions),
    /// Run a cluster on this machine until Ctrl-C
    Cluster(cluster::ClusterOptions),
    /// Load vectors, then add a replica with another shard count under load
    Demo(demo::DemoOptions),
    /// Write Parquet, JSON Lines, .fbin or .npy files, or the hashes of a Redis, to a cluster
    Import(Box<vecgraft_import::ImportOptions>),
    /// Write the documents of a cluster to Parquet or JSON Lines
    Export(vecgraft_import::ExportOptions),
    /// Create, list, verify, restore and delete backups in S3-compatible storage or a directory
    #[command(subcommand)]
    Backup(Box<backup::BackupCommand>),
    /// Show the replication tree and the state of each node
    Status(status::StatusOptions),
    /// Generate load, measure it and check every answer
    #[command(subcommand)]
    Bench(Box<vecgraft_bench::BenchCommand>),
}

/// The allocator is built without huge pages, because it cannot return a partly free one to the
/// kernel. At its start it disables them for the whole process, but tables and I/O buffers need them.
fn allow_huge_pages() {
    // Without huge pages the process is only slower.
    let _ = rustix::thread::disable_transparent_huge_pages(false);
}

/// The allocator returns freed memory to the kernel only during later calls, so an idle node would
/// keep the peak of its last load or restart. It also keeps freed pages for seconds, in which clients
/// can free several times their budget, so that delay ends while the process is short of memory.
fn start_allocator_purges() {
    const PURGE_INTERVAL: Duration = Duration::from_secs(1);
    /// Gives half of the memory up to 1 GiB, and an eighth from 4 GiB.
    const SPARE_MEMORY_FACTOR: u64 = 4;
    let run_purges = || {
        let default_delay_ms = mimalloc::option_get(mi_option_purge_delay);
        loop {
            std::thread::sleep(PURGE_INTERVAL);
            let is_short = measure_free_memory() < SPARE_MEMORY_FACTOR * get_spare_memory_bytes();
            mimalloc::option_set(
                mi_option_purge_delay,
                if is_short { 0 } else { default_delay_ms },
            );
            mimalloc::collect(true);
        }
    };
    // Without the thread, memory is only returned later.
    let _ = vecgraft_threads::roles::ALLOCATOR.spawn(run_purges);
}

/// A thread that frees a block of a page that it filled owns that page again, by default without a limit.
/// Blocks that other threads then free return only when the owner allocates, which an idle thread never does.
fn limit_reclaimed_pages() {
    /// For each thread and block size.
    const MAX_RECLAIMED_PAGE_COUNT: std::ffi::c_long = 4;
    mimalloc::option_set(mi_option_page_max_reclaim, MAX_RECLAIMED_PAGE_COUNT);
}

fn prepare_server_process() {
    // Without the handlers, a fatal signal only leaves no line.
    let _ = vecgraft_threads::install_fatal_signal_handlers();
    limit_reclaimed_pages();
    start_allocator_purges();
}

fn main() -> ExitCode {
    allow_huge_pages();
    let result = match Command::parse() {
        Command::Server(options) => {
            prepare_server_process();
            vecgraft_server::run_server(*options)
        }
        Command::Router(options) => {
            prepare_server_process();
            vecgraft_server::run_router(*options)
        }
        Command::Init(options) => init::run_init(&options),
        Command::FinalizeUpgrade(options) => upgrade::run_finalize_upgrade(&options),
        Command::Cluster(options) => cluster::run_cluster(options),
        Command::Demo(options) => demo::run_demo(options),
        Command::Import(options) => vecgraft_import::run_import(*options),
        Command::Export(options) => vecgraft_import::run_export(options),
        Command::Backup(command) => backup::run_backup(*command),
        Command::Status(options) => status::run_status(options),
        Command::Bench(command) => vecgraft_bench::run_bench(*command),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            vecgraft_server::print_final_line(&format!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn define_consistent_flags() {
        <super::Command as clap::CommandFactory>::command().debug_assert();
    }

    #[test]
    fn return_the_pages_of_an_idle_thread_whose_blocks_another_frees() {
        const BLOCK_BYTES: usize = 512;
        const TOTAL_BYTES: usize = 128 << 20;
        vecgraft_memory::set_process_memory_limit(u64::MAX).unwrap();
        super::prepare_server_process();
        let mut blocks = vec![vec![1_u8; BLOCK_BYTES]; TOTAL_BYTES / BLOCK_BYTES];
        (blocks.iter_mut().step_by(16)).for_each(|block| *block = Vec::new());
        let old_free_bytes = super::measure_free_memory();
        let free_blocks = move || {
            drop(blocks);
            mimalloc::collect(true);
            super::measure_free_memory()
        };
        let free_bytes = std::thread::spawn(free_blocks).join().unwrap();
        let returned_bytes = free_bytes.saturating_sub(old_free_bytes);
        assert!(returned_bytes > TOTAL_BYTES as u64 / 2, "{returned_bytes}");
    }
}
