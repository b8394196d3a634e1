//! The registry of client connections, and the one budget to which all their buffers are charged.
//!
//! Invariant: once the charges exceed the budget, the connections with the largest ones are evicted
//! until the others fit. An evicted connection frees its buffers when its event loop next runs it.
//! The replies of a connection that has written count last: its client would resend the writes.

use crate::access::{DEFAULT_USER_NAME, User};
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use vecgraft_protocol::Role;
use vecgraft_store::{get_spare_memory_bytes, has_process_capacity, measure_free_memory};
use vecgraft_transport::TcpStatistics;

/// A request or reply of this size is charged before it is allocated.
pub const LARGE_BUFFER_BYTES: usize = 256 << 10;
/// A growing charge is compared with the free memory of the process at each multiple of this size.
const PROCESS_CHECK_BYTES: usize = 1 << 20;
/// A client that leaves a large request or transaction unfinished for this long is evicted first.
const INPUT_STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct ClientLabels {
    pub name: String,
    pub library_name: String,
    pub library_version: String,
    /// Set by `AUTH`.
    pub user: Option<Arc<User>>,
}

/// The part of a connection that other threads see.
#[repr(align(128))]
pub struct Client {
    pub id: u64,
    pub address: SocketAddr,
    pub connect_time: Instant,
    pub labels: Mutex<ClientLabels>,
    /// Time spent executing requests since the balancer last read it.
    pub busy_ns: AtomicU64,
    /// Woken after `request_close` and `request_drain`.
    pub waker: AtomicWaker,
    /// The last reply to `ROLE` or `INFO` said that this node is the primary.
    pub expects_primary: AtomicBool,
    loop_index: AtomicUsize,
    is_closing: AtomicBool,
    is_draining: AtomicBool,
    is_evicted: AtomicBool,
    buffer_bytes: AtomicUsize,
    /// The part of `buffer_bytes` that cannot be freed without the loss of an acknowledgement.
    owed_bytes: AtomicUsize,
    /// Set while the connection waits for the rest of a large request or transaction.
    input_wait_time: Mutex<Option<Instant>>,
    /// Set by `Registration::share_socket`, until the input has ended.
    socket: Mutex<Option<OwnedFd>>,
}

impl Client {
    /// Returns the event loop on which the connection should run.
    pub fn get_loop_index(&self) -> usize {
        self.loop_index.load(Relaxed)
    }

    /// Makes the connection finish the requests that it has started, and close.
    pub fn request_close(&self) {
        self.is_closing.store(true, Relaxed);
        self.waker.wake();
    }

    /// Like `request_close`, but a pipeline in which a write has started is answered to its end.
    pub fn request_drain(&self) {
        self.is_draining.store(true, Relaxed);
        self.waker.wake();
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    pub fn is_closing(&self) -> bool {
        self.is_closing.load(Relaxed)
    }

    /// Returns whether the connection must drop its buffers and close.
    pub fn is_evicted(&self) -> bool {
        self.is_evicted.load(Relaxed)
    }

    /// Asks the kernel whether the client has closed at least its sending side. It needs
    /// `Registration::share_socket`, and works on any thread.
    #[allow(dead_code)]
    pub fn has_input_ended(&self) -> bool {
        let statistics = self
            .socket
            .lock()
            .as_ref()
            .map(TcpStatistics::read_from_socket);
        !matches!(statistics, Some(Ok(statistics)) if statistics.is_established)
    }

    fn evict(&self) {
        self.is_evicted.store(true, Relaxed);
        self.waker.wake();
    }

    /// Returns `buffer_bytes`, and the part of it that is not `owed_bytes`.
    fn get_charge(&self) -> (usize, usize) {
        let buffer_bytes = self.buffer_bytes.load(Relaxed);
        let owed_bytes = self.owed_bytes.load(Relaxed);
        (buffer_bytes, buffer_bytes.saturating_sub(owed_bytes))
    }

    /// Returns how long the client has stalled inside a large request or transaction, if it has.
    fn get_stall_duration(&self, now: Instant) -> Option<Duration> {
        let duration = now - (*self.input_wait_time.lock())?;
        (duration >= INPUT_STALL_TIMEOUT).then_some(duration)
    }

    /// Formats a line of `CLIENT LIST`.
    pub fn format_line(&self) -> String {
        let labels = self.labels.lock();
        format!(
            "id={} addr={} name={} age={} db=0 user={} io-thread={} lib-name={} lib-ver={}\n",
            self.id,
            self.address,
            labels.name,
            self.connect_time.elapsed().as_secs(),
            (labels.user.as_ref()).map_or(DEFAULT_USER_NAME, |user| &user.name),
            self.get_loop_index(),
            labels.library_name,
            labels.library_version,
        )
    }
}

struct Members {
    clients: BTreeMap<u64, Arc<Client>>,
    client_counts_by_loop: Vec<usize>,
    accepted_count: u64,
    is_closed: bool,
}

pub struct ClientRegistry {
    members: Mutex<Members>,
    buffer_bytes: AtomicUsize,
    /// The part of `buffer_bytes` that is input which was read ahead.
    read_ahead_bytes: AtomicUsize,
    /// The process had no unreserved memory when `read_ahead_bytes` last passed a multiple of
    /// `PROCESS_CHECK_BYTES`.
    is_process_full: AtomicBool,
    max_buffer_bytes: usize,
    pub rejected_count: AtomicU64,
}

impl ClientRegistry {
    pub fn new(loop_count: usize, max_buffer_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            members: Mutex::new(Members {
                clients: BTreeMap::new(),
                client_counts_by_loop: vec![0; loop_count],
                accepted_count: 0,
                is_closed: false,
            }),
            buffer_bytes: AtomicUsize::new(0),
            read_ahead_bytes: AtomicUsize::new(0),
            is_process_full: AtomicBool::new(false),
            max_buffer_bytes,
            rejected_count: AtomicU64::new(0),
        })
    }

    /// Assigns a new client to the loop with the fewest. Returns `None` after `close_all`.
    pub fn register_client(
        self: &Arc<Self>,
        address: SocketAddr,
        connect_time: Instant,
    ) -> Option<Registration> {
        let mut members = self.members.lock();
        if members.is_closed {
            return None;
        }
        let counts = &mut members.client_counts_by_loop;
        let loop_index = (0..counts.len()).min_by_key(|&index| counts[index])?;
        counts[loop_index] += 1;
        members.accepted_count += 1;
        let client = Arc::new(Client {
            id: members.accepted_count,
            address,
            connect_time,
            labels: Mutex::default(),
            busy_ns: AtomicU64::new(0),
            waker: AtomicWaker::new(),
            loop_index: AtomicUsize::new(loop_index),
            expects_primary: AtomicBool::new(false),
            is_closing: AtomicBool::new(false),
            is_draining: AtomicBool::new(false),
            is_evicted: AtomicBool::new(false),
            buffer_bytes: AtomicUsize::new(0),
            owed_bytes: AtomicUsize::new(0),
            input_wait_time: Mutex::default(),
            socket: Mutex::default(),
        });
        members.clients.insert(client.id, client.clone());
        Some(Registration {
            client,
            registry: self.clone(),
            read_ahead_bytes: 0,
            is_waiting_for_input: false,
            may_share_socket: true,
        })
    }

    /// The connection moves before it next waits for a request.
    pub fn reassign_client(&self, client: &Client, loop_index: usize) {
        let mut members = self.members.lock();
        if members.clients.contains_key(&client.id) {
            members.client_counts_by_loop[client.loop_index.swap(loop_index, Relaxed)] -= 1;
            members.client_counts_by_loop[loop_index] += 1;
        }
    }

    /// Refuses new clients and asks the others to close.
    pub fn close_all(&self) {
        self.members.lock().is_closed = true;
        self.list_clients()
            .iter()
            .for_each(|client| client.request_drain());
    }

    /// Closes the connections whose user or password has been removed. Their requests already fail.
    pub fn drain_removed_users(&self) {
        for client in self.list_clients() {
            let role = client
                .labels
                .lock()
                .user
                .as_ref()
                .map(|user| user.get_role());
            if role == Some(Role::Unauthenticated) {
                client.request_drain();
            }
        }
    }

    pub fn list_clients(&self) -> Vec<Arc<Client>> {
        self.members.lock().clients.values().cloned().collect()
    }

    pub fn find_client(&self, client_id: u64) -> Option<Arc<Client>> {
        self.members.lock().clients.get(&client_id).cloned()
    }

    pub fn get_client_count(&self) -> usize {
        self.members.lock().clients.len()
    }

    pub fn get_accepted_count(&self) -> u64 {
        self.members.lock().accepted_count
    }

    pub fn get_buffer_bytes(&self) -> usize {
        self.buffer_bytes.load(Relaxed)
    }

    /// Returns true while half of the budget is in use. Connections then hold as little as they can.
    pub fn is_budget_low(&self) -> bool {
        self.get_buffer_bytes() >= self.max_buffer_bytes / 2
    }

    /// Returns true while input may be read ahead at any rate. It may take 3/8 of what the other
    /// buffers leave of the budget, none of its last quarter, and no memory that is reserved.
    pub fn has_read_ahead_capacity(&self) -> bool {
        let free_bytes = self
            .max_buffer_bytes
            .saturating_sub(self.get_buffer_bytes());
        let read_ahead_bytes = self.read_ahead_bytes.load(Relaxed);
        free_bytes > self.max_buffer_bytes / 4
            && read_ahead_bytes < free_bytes / 5 * 3
            && self.fits_process()
    }

    /// Like `has_read_ahead_capacity`, for a pipeline that would otherwise be resent. It leaves the
    /// headroom of `Registration::try_reserve_with_headroom`, and 1/32 for the reservations of others.
    pub fn has_pipeline_capacity(&self) -> bool {
        self.get_buffer_bytes() < self.max_buffer_bytes / 32 * 27 && self.fits_process()
    }

    fn fits_process(&self) -> bool {
        self.read_ahead_bytes.load(Relaxed) < PROCESS_CHECK_BYTES
            || !self.is_process_full.load(Relaxed)
    }

    pub fn is_budget_nearly_full(&self) -> bool {
        self.get_buffer_bytes() >= self.max_buffer_bytes / 5 * 4
    }

    pub fn exceeds_budget(&self) -> bool {
        self.get_buffer_bytes() > self.max_buffer_bytes
    }

    fn evict_largest_clients(&self) {
        let members = self.members.lock();
        let mut charges: Vec<_> = (members.clients.values())
            .filter(|client| !client.is_evicted())
            .map(|client| (client.get_charge(), client))
            .collect();
        let mut total_bytes: usize = charges.iter().map(|((byte_count, _), _)| byte_count).sum();
        if total_bytes <= self.max_buffer_bytes {
            return;
        }
        charges.sort_by_key(|&((byte_count, freeable_bytes), _)| {
            let is_large = freeable_bytes >= LARGE_BUFFER_BYTES;
            (is_large.then_some(freeable_bytes), byte_count)
        });
        // A connection that keeps its replies competes again with them, in `readmit`.
        while total_bytes > self.max_buffer_bytes
            && let Some(((byte_count, _), client)) = charges.pop()
        {
            total_bytes -= byte_count;
            client.evict();
        }
    }
}

/// Keeps a client in the registry until it is dropped.
pub struct Registration {
    pub client: Arc<Client>,
    registry: Arc<ClientRegistry>,
    read_ahead_bytes: usize,
    is_waiting_for_input: bool,
    may_share_socket: bool,
}

impl Registration {
    /// Replaces the connection's charge, which can evict any connection, this one included.
    pub fn set_buffer_bytes(&mut self, new_bytes: usize) {
        let old_bytes = self.client.buffer_bytes.load(Relaxed);
        if new_bytes == old_bytes {
            return;
        }
        self.client.buffer_bytes.store(new_bytes, Relaxed);
        let (registry, change) = (&self.registry, new_bytes.wrapping_sub(old_bytes));
        let total_bytes = (registry.buffer_bytes.fetch_add(change, Relaxed)).wrapping_add(change);
        if new_bytes > old_bytes && total_bytes > registry.max_buffer_bytes {
            registry.evict_largest_clients();
        }
        // Small buffers have no reservation, and the budget can exceed what the process has left.
        if new_bytes / PROCESS_CHECK_BYTES > old_bytes / PROCESS_CHECK_BYTES
            && self.client.get_charge().1 >= PROCESS_CHECK_BYTES
            && measure_free_memory() < get_spare_memory_bytes() / 4
        {
            self.client.evict();
        }
    }

    /// Gives `Client::has_input_ended` a descriptor of `socket`, unless it has had one.
    pub fn share_socket(&mut self, socket: &impl AsFd) -> io::Result<()> {
        if std::mem::take(&mut self.may_share_socket) {
            *self.client.socket.lock() = Some(socket.as_fd().try_clone_to_owned()?);
        }
        Ok(())
    }

    pub fn record_end_of_input(&mut self) {
        (*self.client.socket.lock(), self.may_share_socket) = (None, false);
    }

    pub fn set_read_ahead_bytes(&mut self, new_bytes: usize) {
        let old_bytes = std::mem::replace(&mut self.read_ahead_bytes, new_bytes);
        if new_bytes == old_bytes {
            return;
        }
        let (registry, change) = (&self.registry, new_bytes.wrapping_sub(old_bytes));
        let old_total_bytes = registry.read_ahead_bytes.fetch_add(change, Relaxed);
        let total_bytes = old_total_bytes.wrapping_add(change);
        if total_bytes / PROCESS_CHECK_BYTES != old_total_bytes / PROCESS_CHECK_BYTES {
            (registry.is_process_full).store(!has_process_capacity(PROCESS_CHECK_BYTES), Relaxed);
        }
    }

    pub fn set_owed_bytes(&self, owed_bytes: usize) {
        self.client.owed_bytes.store(owed_bytes, Relaxed);
    }

    /// Records whether the connection waits for the rest of a large request or transaction.
    pub fn set_waiting_for_input(&mut self, is_waiting: bool, now: Instant) {
        if std::mem::replace(&mut self.is_waiting_for_input, is_waiting) != is_waiting {
            *self.client.input_wait_time.lock() = is_waiting.then_some(now);
        }
    }

    pub fn get_budget_bytes(&self) -> usize {
        self.registry.max_buffer_bytes
    }

    /// Adds `byte_count` to the charge if that fits the budget, which evicted connections still use.
    /// It leaves 1/32, so that the next small buffer does not evict a reply that is owed.
    pub fn try_reserve(&mut self, byte_count: usize) -> bool {
        self.try_reserve_within(byte_count, self.get_budget_bytes() / 32 * 31)
    }

    /// Like `try_reserve`, but leaves 1/8 of the budget for small buffers, whose growth would
    /// otherwise evict the large ones. The other connections' charges may be all of that eighth.
    pub fn try_reserve_with_headroom(&mut self, byte_count: usize) -> bool {
        let own_bytes = self.client.buffer_bytes.load(Relaxed);
        let other_bytes = self.registry.get_buffer_bytes().saturating_sub(own_bytes);
        let headroom_bytes = self.get_budget_bytes() / 8;
        match other_bytes < headroom_bytes {
            true => self.try_reserve(byte_count),
            false => self.try_reserve_within(byte_count, self.get_budget_bytes() - headroom_bytes),
        }
    }

    fn try_reserve_within(&mut self, byte_count: usize, max_total_bytes: usize) -> bool {
        let add_bytes = |total| Some(total + byte_count).filter(|&sum| sum <= max_total_bytes);
        let result = (self.registry.buffer_bytes).fetch_update(Relaxed, Relaxed, add_bytes);
        if result.is_ok() {
            self.client.buffer_bytes.fetch_add(byte_count, Relaxed);
        }
        result.is_ok()
    }

    /// Frees capacity for `byte_count` more by evicting stalled connections, and then those that can free
    /// more than this one would have. Returns false, and evicts none, if they are not enough.
    pub fn evict_larger_clients(&self, byte_count: usize, now: Instant) -> bool {
        let members = self.registry.members.lock();
        let min_bytes = self.client.get_charge().1 + byte_count + LARGE_BUFFER_BYTES;
        let (mut total_bytes, mut candidates) = (byte_count, Vec::new());
        for client in members.clients.values() {
            let (buffer_bytes, freeable_bytes) = client.get_charge();
            let stall_duration =
                (client.get_stall_duration(now)).filter(|_| client.id != self.client.id);
            total_bytes += buffer_bytes;
            if client.is_evicted() {
                total_bytes -= freeable_bytes;
            } else if stall_duration.is_some() || freeable_bytes >= min_bytes {
                candidates.push(((stall_duration, freeable_bytes), client));
            }
        }
        candidates.sort_by_key(|(priority, _)| *priority);
        let mut victims = Vec::new();
        while total_bytes > self.get_budget_bytes() {
            let Some(((_, freeable_bytes), client)) = candidates.pop() else {
                return false;
            };
            total_bytes -= freeable_bytes;
            victims.push(client);
        }
        victims.into_iter().for_each(|client| client.evict());
        true
    }

    /// Frees memory of the process. Returns false if no other connection has stalled.
    pub fn evict_stalled_clients(&self, now: Instant) -> bool {
        let mut clients = self.registry.list_clients();
        clients.retain(|client| {
            client.id != self.client.id && client.get_stall_duration(now).is_some()
        });
        clients.iter().for_each(|client| client.evict());
        !clients.is_empty()
    }

    /// Lets an evicted connection compete again, with its current charge.
    pub fn readmit(&self) {
        self.client.is_evicted.store(false, Relaxed);
        self.registry.evict_largest_clients();
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.record_end_of_input();
        self.set_read_ahead_bytes(0);
        self.set_buffer_bytes(0);
        let mut members = self.registry.members.lock();
        members.clients.remove(&self.client.id);
        members.client_counts_by_loop[self.client.get_loop_index()] -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evict_only_the_largest_client_when_a_small_one_exceeds_the_budget() {
        let registry = ClientRegistry::new(1, 100);
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let mut registrations =
            [(); 3].map(|()| registry.register_client(address, Instant::now()).unwrap());
        for (index, byte_count) in [(0, 35), (1, 60), (2, 10), (2, 20)] {
            registrations[index].set_buffer_bytes(byte_count);
        }
        let evictions = registrations.each_ref().map(|r| r.client.is_evicted());
        assert_eq!(evictions, [false, true, false]);
        drop(registrations);
        assert_eq!(registry.get_buffer_bytes(), 0);
    }

    const MIB: usize = 1 << 20;

    /// Registers one client for each pair of `buffer_bytes` and `owed_bytes`, in MiB out of 100.
    fn register_clients<const COUNT: usize>(
        charges: [(usize, usize); COUNT],
    ) -> [Registration; COUNT] {
        let registry = ClientRegistry::new(1, 100 * MIB);
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        charges.map(|(buffer_mib, owed_mib)| {
            let mut registration = registry.register_client(address, Instant::now()).unwrap();
            registration.set_owed_bytes(owed_mib * MIB);
            registration.set_buffer_bytes(buffer_mib * MIB);
            registration
        })
    }

    #[test]
    fn evict_owed_replies_only_if_no_large_buffer_can_be_freed() {
        let list_evictions = |charges| register_clients(charges).map(|r| r.client.is_evicted());
        let evictions = list_evictions([(60, 60), (30, 0), (20, 0)]);
        assert_eq!(evictions, [false, true, false]);
        let evictions = list_evictions([(60, 60), (30, 30), (20, 20)]);
        assert_eq!(evictions, [true, false, false]);
    }

    #[test]
    fn reserve_the_bytes_of_an_evicted_client_only_after_it_has_freed_them() {
        let [writer, reader, mut client] = register_clients([(50, 50), (40, 0), (0, 0)]);
        assert!(!client.try_reserve_with_headroom(5 * MIB));
        assert!(!client.evict_larger_clients(45 * MIB, Instant::now()));
        assert!(!reader.client.is_evicted());
        assert!(client.evict_larger_clients(30 * MIB, Instant::now()));
        assert!(reader.client.is_evicted() && !writer.client.is_evicted());
        assert!(!client.try_reserve(30 * MIB));
        drop(reader);
        assert!(client.try_reserve(30 * MIB));
        assert_eq!(client.registry.get_buffer_bytes(), 80 * MIB);
    }
}
