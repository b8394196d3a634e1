//! A child process, which is killed on drop, and its resource use.

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

const EXIT_TIMEOUT: Duration = Duration::from_secs(120);
/// `USER_HZ`, which is 100 on x86-64 and AArch64.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

pub struct ChildProcess(Child);

impl ChildProcess {
    pub fn spawn(mut command: Command) -> Result<Self> {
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

    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Kills the process and fails if it has not ended within `EXIT_TIMEOUT`.
    pub fn wait_for_exit(mut self) -> Result<ExitStatus> {
        let description = format!("process {} to end", self.get_pid());
        crate::wait_until(&description, EXIT_TIMEOUT, || {
            self.get_exit_status().context("it is still running")
        })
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
