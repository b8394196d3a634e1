//! A child process and its resource use.
//!
//! Invariant: a child never outlives the thread that spawned it. It is killed on drop, and by the
//! kernel if this process is killed.

#![allow(unsafe_code)]

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, CpuSet, sched_setaffinity, setns};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getpid, getppid};
use std::io::Write;
use std::os::fd::BorrowedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::str::FromStr;
use std::time::Duration;

const EXIT_TIMEOUT: Duration = Duration::from_secs(120);
/// `USER_HZ`, which is 100 on x86-64 and AArch64.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

/// A list of cores such as `0-7,16`.
#[derive(Clone, Copy, Debug)]
pub struct CoreSet(CpuSet);

impl FromStr for CoreSet {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut cores = CpuSet::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last): (usize, usize) = (first.parse()?, last.parse()?);
            anyhow::ensure!(first <= last, "the range {range} is empty");
            (first..=last).try_for_each(|core| cores.set(core))?;
        }
        Ok(Self(cores))
    }
}

pub struct ChildProcess(Child);

impl ChildProcess {
    pub fn spawn(
        mut command: Command,
        namespace: Option<BorrowedFd>,
        cores: Option<CoreSet>,
    ) -> Result<Self> {
        let namespace = namespace
            .map(|descriptor| descriptor.try_clone_to_owned())
            .transpose()?;
        let parent = getpid();
        let prepare_child = move || {
            nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
            if getppid() != parent {
                return Err(nix::errno::Errno::ESRCH.into());
            }
            if let Some(namespace) = &namespace {
                setns(namespace, CloneFlags::CLONE_NEWNET)?;
            }
            if let Some(CoreSet(cores)) = &cores {
                sched_setaffinity(Pid::from_raw(0), cores)?;
            }
            Ok(())
        };
        // SAFETY: Between fork and exec, `prepare_child` only makes system calls. It neither
        // allocates nor locks: its errors are plain errno values.
        unsafe { command.pre_exec(prepare_child) };
        // In a group of its own, the child gets Ctrl-C only through this process.
        let child = command.process_group(0).spawn();
        Ok(Self(child.with_context(|| {
            format!("cannot start {}", command.get_program().display())
        })?))
    }

    pub fn get_pid(&self) -> u32 {
        self.0.id()
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.0.id() as i32), signal)?)
    }

    pub fn write_input(&self, bytes: &[u8]) -> Result<()> {
        let mut input = self.0.stdin.as_ref().context("stdin must be a pipe")?;
        Ok(input.write_all(bytes)?)
    }

    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Kills the process if it has not ended within `EXIT_TIMEOUT`.
    pub fn wait_for_exit(mut self) {
        let _ = crate::wait_until("an exit", EXIT_TIMEOUT, || {
            self.get_exit_status().context("running")
        });
    }

    pub fn read_resident_bytes(&self) -> Result<u64> {
        self.read_status_bytes("VmRSS:")
    }

    pub fn read_peak_resident_bytes(&self) -> Result<u64> {
        self.read_status_bytes("VmHWM:")
    }

    pub fn reset_peak_resident_bytes(&self) -> Result<()> {
        Ok(fs_err::write(
            format!("/proc/{}/clear_refs", self.0.id()),
            "5",
        )?)
    }

    /// Returns user plus system time.
    pub fn read_cpu_seconds(&self) -> Result<f64> {
        let stat = fs_err::read_to_string(format!("/proc/{}/stat", self.0.id()))?;
        let (_, fields) = stat.rsplit_once(") ").context("stat has no command name")?;
        let tick_counts = fields.split(' ').skip(11).take(2).map(str::parse::<f64>);
        Ok(tick_counts.sum::<Result<f64, _>>()? / CLOCK_TICKS_PER_SECOND)
    }

    fn read_status_bytes(&self, name: &str) -> Result<u64> {
        let status = fs_err::read_to_string(format!("/proc/{}/status", self.0.id()))?;
        let value = status
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_suffix(" kB"));
        Ok(value
            .with_context(|| format!("process {} has no {name}", self.0.id()))?
            .trim()
            .parse::<u64>()?
            * 1024)
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
