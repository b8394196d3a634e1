//! Reads what the kernel has measured on a TCP connection, and limits its sending rate.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::Duration;

/// The value of `tcpi_state` while neither side has closed or reset the connection.
const TCP_ESTABLISHED: u8 = 1;

/// The start of the kernel's `struct tcp_info`, which only ever grows at its end. The `libc`
/// crate's definition for glibc stops before these fields.
#[derive(Default)]
#[repr(C)]
struct TcpInfo {
    state: u8,
    _before_unacked: [u32; 5],
    unacked: u32,
    _before_rtt: [u32; 10],
    rtt_us: u32,
    _before_bytes_acked: [u32; 12],
    bytes_acked: u64,
    _before_notsent_bytes: [u32; 4],
    notsent_bytes: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct TcpStatistics {
    /// A moving average.
    pub round_trip_time: Duration,
    pub acknowledged_bytes: u64,
    /// Written to the socket and not yet sent.
    pub unsent_bytes: u32,
    /// False once the peer has closed at least its sending side, or has reset the connection.
    pub is_established: bool,
    /// Of a listening socket: the established connections that wait for `accept`.
    pub accept_queue_length: u32,
}

impl TcpStatistics {
    /// Fields that the kernel lacks are zero.
    pub fn read_from_socket(socket: &impl AsFd) -> io::Result<Self> {
        let mut info = TcpInfo::default();
        let mut byte_count = size_of::<TcpInfo>() as libc::socklen_t;
        // SAFETY: The descriptor is open. The kernel writes at most `byte_count` bytes to `info`,
        // which has that size and consists of integers only.
        check_status(unsafe {
            libc::getsockopt(
                socket.as_fd().as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &raw mut byte_count,
            )
        })?;
        Ok(Self {
            round_trip_time: Duration::from_micros(info.rtt_us.into()),
            unsent_bytes: info.notsent_bytes,
            acknowledged_bytes: info.bytes_acked,
            is_established: info.state == TCP_ESTABLISHED,
            accept_queue_length: info.unacked,
        })
    }
}

/// A second descriptor of a connection, for use on any thread. It keeps the connection open.
pub struct SocketControl(pub(crate) OwnedFd);

impl SocketControl {
    pub fn read_statistics(&self) -> io::Result<TcpStatistics> {
        TcpStatistics::read_from_socket(&self.0)
    }

    /// Makes the kernel space out the connection's packets. `u64::MAX` removes the limit.
    pub fn set_max_rate(&self, bytes_per_second: u64) -> io::Result<()> {
        // SAFETY: The descriptor is open, and the kernel reads the 8 bytes of `bytes_per_second`.
        check_status(unsafe {
            libc::setsockopt(
                self.0.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_MAX_PACING_RATE,
                (&raw const bytes_per_second).cast(),
                size_of::<u64>() as libc::socklen_t,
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
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn report_the_bytes_that_the_peer_has_acknowledged() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut dialer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut acceptor = listener.accept().unwrap().0;
        acceptor.write_all(&[0; 1000]).unwrap();
        dialer.read_exact(&mut [0; 1000]).unwrap();
        // The reply carries the acknowledgement.
        dialer.write_all(&[0]).unwrap();
        acceptor.read_exact(&mut [0]).unwrap();
        let control = SocketControl(acceptor.into());
        control.set_max_rate(1 << 40).unwrap();
        let statistics = control.read_statistics().unwrap();
        assert_eq!(statistics.acknowledged_bytes, 1000);
        assert_eq!(statistics.unsent_bytes, 0);
        assert!(statistics.round_trip_time > Duration::ZERO);
    }
}
