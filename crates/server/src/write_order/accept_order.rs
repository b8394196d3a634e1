//! Orders the establishment of connections against the submission of writes.
//!
//! A connection can wait in the accept queue while its client times out and writes again, so the time
//! of `accept` is too late. The kernel reports a connection's age only in ticks of up to 10 ms, in which
//! a client can finish one write and connect for the next. So writers mark the end of the queue.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::task::{Context, Poll, ready};
use std::time::Instant;
use tokio::net::{TcpListener, TcpStream};
use vecgraft_transport::TcpStatistics;

pub struct AcceptOrder {
    listener: OwnedFd,
    /// Held during `accept`, so that the kernel's queue and `accepted_count` agree.
    marks: Mutex<QueueMarks>,
}

impl AcceptOrder {
    /// No write may have been submitted yet.
    pub fn new(listener: &TcpListener) -> io::Result<Self> {
        Ok(Self {
            listener: listener.as_fd().try_clone_to_owned()?,
            marks: Mutex::new(QueueMarks::new(Instant::now())),
        })
    }

    /// Also returns a time that precedes the connection's establishment, and follows the submission of
    /// every write that was acknowledged before that.
    pub fn poll_accept(
        &self,
        listener: &TcpListener,
        context: &mut Context,
    ) -> Poll<io::Result<(TcpStream, SocketAddr, Instant)>> {
        let mut marks = self.marks.lock();
        let (stream, address) = ready!(listener.poll_accept(context))?;
        Poll::Ready(Ok((stream, address, marks.accept_connection())))
    }

    /// Call it between the submission of writes and their replies.
    pub fn mark_queue(&self) -> io::Result<()> {
        let (mut marks, now) = (self.marks.lock(), Instant::now());
        let statistics = TcpStatistics::read_from_socket(&self.listener)?;
        marks.add_mark(statistics.accept_queue_length.into(), now);
        Ok(())
    }
}

struct QueueMarks {
    accepted_count: u64,
    /// Pairs of a connection's index, and a time before the establishment of it and of all later ones.
    /// Both ascend, and the first index is at most `accepted_count`.
    marks: VecDeque<(u64, Instant)>,
}

impl QueueMarks {
    fn new(now: Instant) -> Self {
        Self {
            accepted_count: 0,
            marks: [(0, now)].into(),
        }
    }

    fn add_mark(&mut self, queue_length: u64, now: Instant) {
        let index = self.accepted_count + queue_length;
        while self.marks.pop_back_if(|mark| mark.0 >= index).is_some() {}
        self.marks.push_back((index, now));
    }

    fn accept_connection(&mut self) -> Instant {
        while (self.marks.get(1)).is_some_and(|&(index, _)| index <= self.accepted_count) {
            self.marks.pop_front();
        }
        self.accepted_count += 1;
        self.marks[0].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::poll_fn;

    #[tokio::test]
    async fn give_each_queued_connection_the_last_mark_before_its_establishment() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (order, address) = (AcceptOrder::new(&listener), listener.local_addr());
        let (order, address, mut intervals) = (order.unwrap(), address.unwrap(), Vec::new());
        let get_queue_length = || {
            let statistics = TcpStatistics::read_from_socket(&listener).unwrap();
            statistics.accept_queue_length
        };
        for queue_length in 1..=3 {
            let start_time = Instant::now();
            order.mark_queue().unwrap();
            intervals.push(start_time..=Instant::now());
            std::net::TcpStream::connect(address).unwrap();
            while get_queue_length() < queue_length {
                assert!(
                    start_time.elapsed().as_secs() < 30,
                    "the queue did not grow"
                );
            }
        }
        for interval in intervals {
            let accepted = poll_fn(|context| order.poll_accept(&listener, context)).await;
            assert!(interval.contains(&accepted.unwrap().2));
            order.mark_queue().unwrap();
        }
    }
}
