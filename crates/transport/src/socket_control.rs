//! Reads what the kernel has measured on a TCP connection, and limits its receive window.
#![allow(unsafe_code)]

use socket2::SockRef;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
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
    _before_advmss: [u32; 3],
    advmss: u32,
    _before_min_rtt: [u32; 15],
    min_rtt_us: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct TcpStatistics {
    /// A moving average.
    pub round_trip_time: Duration,
    pub min_round_trip_time: Duration,
    /// The largest segment that this side accepts.
    pub segment_bytes: u32,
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
            // The kernel reports all ones before its first sample.
            min_round_trip_time: Duration::from_micros(info.min_rtt_us.min(info.rtt_us).into()),
            segment_bytes: info.advmss,
            is_established: info.state == TCP_ESTABLISHED,
            accept_queue_length: info.unacked,
        })
    }
}

pub struct SocketControl<'a>(pub(crate) BorrowedFd<'a>);

impl SocketControl<'_> {
    pub fn read_statistics(&self) -> io::Result<TcpStatistics> {
        TcpStatistics::read_from_socket(&self.0)
    }

    /// Returns whether bytes wait in the receive buffer. The socket must be non-blocking.
    pub fn has_unread_input(&self) -> bool {
        matches!(
            SockRef::from(&self.0).peek(&mut [MaybeUninit::uninit()]),
            Ok(1..)
        )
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
    fn report_unread_input_without_consuming_it() {
        use std::io::{Read, Write};
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let dialer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut peer, control) = (listener.accept().unwrap().0, SocketControl(dialer.as_fd()));
        peer.write_all(b"x").unwrap();
        dialer.peek(&mut [0]).unwrap();
        dialer.set_nonblocking(true).unwrap();
        assert!(control.has_unread_input());
        (&dialer).read_exact(&mut [0]).unwrap();
        assert!(!control.has_unread_input());
    }

    #[test]
    fn report_the_segment_size_and_round_trips_of_loopback() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let dialer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let control = SocketControl(dialer.as_fd());
        control.limit_receive_window(u32::MAX).unwrap();
        let statistics = control.read_statistics().unwrap();
        assert!((1000..1 << 16).contains(&statistics.segment_bytes));
        assert!(statistics.min_round_trip_time > Duration::ZERO);
    }
}
