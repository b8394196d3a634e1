//! Hands accepted connections to their event loops.
//!
//! Clients that reconnect after a timeout can arrive faster than a loop opens connections. In their order, each
//! would time out before its first reply, and reconnect. So a loop that is behind opens the newest first.

use super::Connection;
use crate::backend::Backend;
use crate::clients::Registration;
use crate::server::Server;
use std::collections::VecDeque;
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::OwnedSemaphorePermit;

/// A loop is behind once a connection has waited this long.
const MAX_ORDERED_WAIT: Duration = Duration::from_millis(50);
/// A loop opens this many connections for each poll of its sockets. With more, their requests would fill the
/// polls, and wait in the kernel in their order.
const MAX_BATCH_SIZE: usize = 64;
/// It also closes up to this many that were reset while they waited.
const MAX_RESET_COUNT: usize = 512;

pub struct AcceptedConnection {
    pub(super) stream: TcpStream,
    pub(super) registration: Registration,
    pub(super) establishment_bound: Instant,
    pub(super) permit: OwnedSemaphorePermit,
}

/// Items with the time of their arrival.
pub struct OpeningQueue<Item = AcceptedConnection> {
    items: VecDeque<(Instant, Item)>,
    /// A task takes batches until it finds none.
    has_task: bool,
}

impl<Item> Default for OpeningQueue<Item> {
    fn default() -> Self {
        Self {
            items: VecDeque::new(),
            has_task: false,
        }
    }
}

impl<Item> OpeningQueue<Item> {
    /// Returns whether the caller must start a task.
    fn push_item(&mut self, item: Item, now: Instant) -> bool {
        self.items.push_back((now, item));
        !std::mem::replace(&mut self.has_task, true)
    }

    fn take_late_item(&mut self, now: Instant) -> Option<(Instant, Item)> {
        (self.items).pop_front_if(|(time, _)| now - *time > MAX_ORDERED_WAIT)
    }

    /// `is_behind` selects the newest items and the oldest one, so that none starves.
    fn take_batch(&mut self, is_behind: bool) -> Vec<(Instant, Item)> {
        let batch_size = self.items.len().min(MAX_BATCH_SIZE);
        let newest_count = batch_size.saturating_sub(1) * usize::from(is_behind);
        let mut batch = Vec::from_iter(self.items.drain(..batch_size - newest_count));
        batch.extend(self.items.drain(self.items.len() - newest_count..));
        self.has_task = batch_size > 0;
        batch
    }
}

/// Hands a new client to an event loop.
pub fn start_connection<B: Backend>(
    server: Arc<Server<B>>,
    stream: TcpStream,
    address: SocketAddr,
    connect_time: Instant,
    establishment_bound: Instant,
    permit: OwnedSemaphorePermit,
) {
    let Some(registration) = server.clients.register_client(address, connect_time) else {
        return;
    };
    let loop_index = registration.client.get_loop_index();
    let connection = AcceptedConnection {
        stream,
        registration,
        establishment_bound,
        permit,
    };
    let event_loop = &server.event_loops[loop_index];
    if (event_loop.opening_queue.lock()).push_item(connection, Instant::now()) {
        (event_loop.runtime).spawn(open_connections(server.clone(), loop_index));
    }
}

async fn open_connections<B: Backend>(server: Arc<Server<B>>, loop_index: usize) {
    let queue = &server.event_loops[loop_index].opening_queue;
    loop {
        let mut is_behind = false;
        for _ in 0..MAX_RESET_COUNT {
            let Some(item) = queue.lock().take_late_item(Instant::now()) else {
                break;
            };
            is_behind = true;
            // A client that has reset its connection can get no reply, and has had none.
            if matches!(item.1.stream.take_error(), Ok(None)) {
                queue.lock().items.push_front(item);
                break;
            }
        }
        let batch = queue.lock().take_batch(is_behind);
        if batch.is_empty() {
            return;
        }
        for (_, connection) in batch {
            tokio::spawn(run_connection(server.clone(), connection));
        }
        tokio::task::yield_now().await;
    }
}

async fn run_connection<B: Backend>(server: Arc<Server<B>>, connection: AcceptedConnection) {
    let address = connection.registration.client.address;
    match Connection::open(server, connection).await {
        Ok(connection) => connection.run().await,
        Err(error) => tracing::debug!(%address, %error, "client handshake failed"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_connections_in_order_unless_they_wait_and_then_the_newest_first() {
        let (mut queue, start_time) = (OpeningQueue::default(), Instant::now());
        let task_count = (0..1000).filter(|&index| queue.push_item(index, start_time));
        assert_eq!(task_count.count(), 1);
        assert!(
            queue
                .take_late_item(start_time + MAX_ORDERED_WAIT)
                .is_none()
        );
        assert!(
            queue
                .take_late_item(start_time + 2 * MAX_ORDERED_WAIT)
                .is_some()
        );
        let mut take_batch =
            |is_behind| Vec::from_iter(queue.take_batch(is_behind).iter().map(|item| item.1));
        assert_eq!(take_batch(false), Vec::from_iter(1..65));
        assert_eq!(take_batch(true), Vec::from_iter((65..66).chain(937..1000)));
        while !take_batch(true).is_empty() {}
        assert!(queue.push_item(0, start_time));
    }
}
