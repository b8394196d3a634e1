//! `bench launch`: a hidden subcommand that sets up its own process and then becomes a node.
//!
//! `Command::pre_exec` could do the same, but only after a fork. A fork copies the page tables of
//! the history, which stalls every client and would be measured as the servers' latency.
//!
//! Invariant: the kernel kills a node when the thread that started it ends.

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, CpuSet, sched_getaffinity, sched_setaffinity, setns};
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::process::{CommandExt, parent_id};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;

/// A list of cores such as `0-7,16`.
#[derive(Clone, Debug)]
pub struct CoreSet {
    text: String,
    cores: CpuSet,
}

impl FromStr for CoreSet {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut cores = CpuSet::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last): (usize, usize) = (first.parse()?, last.parse()?);
            ensure!(first <= last, "the range {range} is empty");
            (first..=last).try_for_each(|core| cores.set(core))?;
        }
        let text = text.to_owned();
        Ok(Self { text, cores })
    }
}

impl CoreSet {
    /// Returns the cores on which the calling thread may run.
    pub fn list_own_cores() -> Result<Vec<usize>> {
        Ok(list_cores(&sched_getaffinity(Pid::from_raw(0))?))
    }

    pub fn from_cores(cores: &[usize]) -> Result<Self> {
        Vec::from_iter(cores.iter().map(usize::to_string))
            .join(",")
            .parse()
    }

    /// Returns a pool with one thread for each core of the calling thread and of `core_sets`.
    pub fn create_shared_pool<'a>(core_sets: impl Iterator<Item = &'a Self>) -> Result<ThreadPool> {
        let mut cores = BTreeSet::from_iter(Self::list_own_cores()?);
        cores.extend(core_sets.flat_map(|set| list_cores(&set.cores)));
        let pool = ThreadPoolBuilder::new().num_threads(cores.len()).build()?;
        let core_set = Self::from_cores(&Vec::from_iter(cores))?;
        (pool
            .broadcast(|_| core_set.confine_current_thread())
            .into_iter())
        .collect::<Result<()>>()?;
        Ok(pool)
    }

    /// Confines the calling thread, and the threads that it starts later.
    pub fn confine_current_thread(&self) -> Result<()> {
        sched_setaffinity(Pid::from_raw(0), &self.cores)
            .with_context(|| format!("cannot use the cores {}", self.text))
    }
}

fn list_cores(cores: &CpuSet) -> Vec<usize> {
    let is_set = |&core: &usize| cores.is_set(core).unwrap_or(false);
    (0..CpuSet::count()).filter(is_set).collect()
}

#[derive(Debug, clap::Args)]
pub struct LaunchOptions {
    #[arg(long)]
    parent_pid: u32,
    /// File that refers to a network namespace
    #[arg(long)]
    namespace: Option<PathBuf>,
    #[arg(long)]
    cores: Option<CoreSet>,
    /// The program and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// Returns a command that runs `program` through `run_launcher`. The caller adds the arguments.
pub fn create_launch_command(
    program: &Path,
    namespace: Option<&str>,
    cores: Option<&CoreSet>,
) -> Command {
    // Unlike `current_exe`, this path stays valid if the binary is rebuilt during a run.
    let mut command = Command::new("/proc/self/exe");
    command
        .args(["bench", "launch"])
        .arg(format!("--parent-pid={}", std::process::id()))
        .args(namespace.map(|path| format!("--namespace={path}")))
        .args(cores.map(|cores| format!("--cores={}", cores.text)))
        .arg("--")
        .arg(program);
    command
}

/// Returns only on failure.
pub fn run_launcher(options: LaunchOptions) -> Result<()> {
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    let parent_pid = options.parent_pid;
    ensure!(parent_id() == parent_pid, "process {parent_pid} has ended");
    if let Some(path) = options.namespace {
        setns(fs_err::File::open(path)?, CloneFlags::CLONE_NEWNET)?;
    }
    if let Some(cores) = options.cores {
        cores.confine_current_thread()?;
    }
    let program = &options.command[0];
    let error = Command::new(program).args(&options.command[1..]).exec();
    Err(error).with_context(|| format!("cannot start {}", program.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_a_shared_pool_on_the_cores_of_the_nodes_too() -> Result<()> {
        let cores = CoreSet::list_own_cores()?;
        CoreSet::from_cores(&cores[..1])?.confine_current_thread()?;
        let node_cores = CoreSet::from_cores(&cores)?;
        let pool = CoreSet::create_shared_pool([&node_cores, &node_cores].into_iter())?;
        let core_lists = pool.broadcast(|_| CoreSet::list_own_cores().unwrap());
        assert_eq!(core_lists, vec![cores.clone(); cores.len()]);
        Ok(())
    }
}
