//! Tells a client that has timed out from one that has only closed its sending side.
//!
//! A write of the former must not start, because its client may have sent a later one on another
//! connection. A client half-closes right after its last request, and times out after a wait. The
//! times are the kernel's, which also hold if this process was paused.

use super::CloseReason;
use super::burst::{MAX_LAST_INPUT_TIME, QUIET_TIME};
use super::channel::Channel;
use super::socket::has_tls_ended;
use std::future::poll_fn;
use std::io;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};
use tokio_util::either::Either;
use vecgraft_transport::TcpStatistics;

/// The shortest timeout of a client that is told from a half-close. It exceeds Linux's delay of an
/// acknowledgement, 40 ms.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_millis(80);
/// Time for the reset with which a closed socket, unlike a half-closed one, answers a reply.
const RESET_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum InputEnd {
    /// With the arrival time of the last input, as far as it is known.
    Open(Instant),
    TimedOut,
    /// It directly followed the last request. So does a timeout that waited behind unsent requests.
    Immediate,
    /// The client has also had the time to answer a reply with a reset.
    HalfClosed,
}

impl Channel {
    /// Call it before the socket is read, which lets further input arrive.
    pub(super) fn record_input_age(&mut self) -> io::Result<()> {
        let statistics = TcpStatistics::read_from_socket(self.get_tcp_stream())?;
        if let InputEnd::Open(arrival_time) = &mut self.input_end {
            let now = Instant::now();
            *arrival_time = now.checked_sub(statistics.last_data_age).unwrap_or(now);
        }
        self.pipeline.has_late_start |= self.burst.is_none()
            && statistics.is_established
            && statistics.last_data_age >= MIN_CLIENT_TIMEOUT;
        self.classify_input_end(&statistics);
        Ok(())
    }

    /// Call it before a reply is sent, whose acknowledgement would hide the time of the end.
    pub(super) fn record_input_end(&mut self) -> io::Result<()> {
        if matches!(self.input_end, InputEnd::Open(_)) && self.is_input_closed()? {
            let statistics = TcpStatistics::read_from_socket(self.get_tcp_stream())?;
            self.classify_input_end(&statistics);
        }
        Ok(())
    }

    fn classify_input_end(&mut self, statistics: &TcpStatistics) {
        let InputEnd::Open(arrival_time) = self.input_end else {
            return;
        };
        if statistics.is_established && !has_tls_ended(&mut self.socket) {
            return;
        }
        let wait_time = match self.socket {
            Either::Left(_) => {
                (statistics.last_data_age).saturating_sub(statistics.last_segment_age)
            }
            // To the kernel, the alert that ends TLS is data like the request before it.
            Either::Right(_) if self.pipeline.has_late_start => MIN_CLIENT_TIMEOUT,
            Either::Right(_) => arrival_time.elapsed(),
        };
        self.input_end = match wait_time >= MIN_CLIENT_TIMEOUT {
            true => InputEnd::TimedOut,
            false => InputEnd::Immediate,
        };
    }

    /// Reads the requests that the client could not send, in case its close waits behind them.
    pub(super) async fn read_ahead_to_end(&mut self) -> Result<(), CloseReason> {
        let start_time = Instant::now();
        while start_time.elapsed() < MAX_LAST_INPUT_TIME && self.server.clients.is_budget_ample() {
            let chunk = poll_fn(|context| self.poll_read_ahead_chunk(context));
            if timeout(QUIET_TIME, chunk).await.unwrap_or(Ok(0))? == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Fails if the client has timed out, or has closed more than its sending side during a wait.
    pub(super) async fn check_for_closed_client(&mut self) -> Result<(), CloseReason> {
        let statistics = TcpStatistics::read_from_socket(self.get_tcp_stream())?;
        self.classify_input_end(&statistics);
        match self.input_end {
            InputEnd::Open(_) | InputEnd::HalfClosed => return Ok(()),
            InputEnd::TimedOut => return Err(CloseReason::EndOfInput),
            InputEnd::Immediate => self.check_for_reset()?,
        }
        let has_late_start = self.pipeline.has_late_start;
        if self.replies.is_empty() && !statistics.has_unacknowledged_data {
            return match has_late_start {
                true => Err(CloseReason::EndOfInput),
                false => Ok(()),
            };
        }
        if has_late_start || self.read_ahead.has_ended() || self.pipeline.has_suspended_read_ahead {
            self.finish_writes().await?;
            self.wait_for(sleep(RESET_TIMEOUT + statistics.round_trip_time))
                .await?;
            self.check_for_reset()?;
            self.input_end = InputEnd::HalfClosed;
        }
        Ok(())
    }

    fn check_for_reset(&mut self) -> Result<(), CloseReason> {
        let error = self.get_tcp_stream().take_error()?;
        error.map_or(Ok(()), |error| Err(error.into()))
    }
}
