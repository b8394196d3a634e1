//! Reads what the kernel has measured on a TCP connection, and limits its receive window.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

/// The start of the kernel's `struct tcp_info`, which only ever grows at its end. The `libc`
/// crate's definition for glibc stops before these fields.
#[derive(Default)]
#[repr(C)]
struct TcpInfo {
    _before_advmss: [u32; 21],
    advmss: u32,
    _before_min_rtt: [u32; 15],
    min_rtt_us: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct PathStatistics {
    /// The largest segment that this side accepts.
    pub segment_bytes: u32,
    pub min_round_trip_time: Duration,
}

/// A second descriptor of a connection, for use on any thread. It keeps the connection open.
pub struct SocketControl(pub(crate) OwnedFd);

impl SocketControl {
    /// Fields that the kernel lacks are zero.
    pub fn read_path_statistics(&self) -> io::Result<PathStatistics> {
        let mut info = TcpInfo::default();
        let mut byte_count = size_of::<TcpInfo>() as libc::socklen_t;
        // SAFETY: The descriptor is open. The kernel writes at most `byte_count` bytes to `info`,
        // which has that size and consists of integers only.
        check_status(unsafe {
            libc::getsockopt(
                self.0.as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &raw mut byte_count,
            )
        })?;
        // The kernel reports all ones before its first sample.
        let min_rtt_us = Some(info.min_rtt_us).filter(|&time_us| time_us != u32::MAX);
        Ok(PathStatistics {
            segment_bytes: info.advmss,
            min_round_trip_time: Duration::from_micros(min_rtt_us.unwrap_or(0).into()),
        })
    }

    /// Bounds the bytes that the other side may have in flight, but not those that wait in the
    /// receive buffer. The kernel replaces the limit whenever it enlarges that buffer.
    pub fn limit_receive_window(&self, byte_count: u32) -> io::Result<()> {
        let value = libc::c_int::try_from(byte_count).unwrap_or(libc::c_int::MAX);
        // SAFETY: The descriptor is open, and the kernel reads only the bytes of `value`.
        check_status(unsafe {
            libc::setsockopt(
                self.0.as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_WINDOW_CLAMP,
                (&raw const value).cast(),
                size_of_val(&value) as libc::socklen_t,
            )
        })
    }
}

fn check_status(status: libc::c_int) -> io::Result<()> {
    match status {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn report_the_segment_size_and_round_trip_time_of_loopback() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let dialer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let control = SocketControl(dialer.into());
        control.limit_receive_window(u32::MAX).unwrap();
        let path = control.read_path_statistics().unwrap();
        assert!((1000..1 << 16).contains(&path.segment_bytes), "{path:?}");
        let expected = Duration::from_micros(1)..Duration::from_secs(1);
        assert!(expected.contains(&path.min_round_trip_time), "{path:?}");
    }
}
