//! Keeps later writes of a key behind a routed write that waits for its router's confirmation.
//!
//! Invariant: while a reservation is in the table, no write of its keys that has arrived after its start
//! is submitted. Such a write waits, and removes an unconfirmed reservation that has expired. So a
//! timeout decides which of two writes waits, and never whether the earlier overwrites the later.

use super::scope::WriteScope;
use hashbrown::HashSet;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Instant;
use tokio::sync::Notify;
use tokio::time::timeout_at;

/// `None` stands for all keys.
type KeySet = Option<HashSet<u64>>;

#[derive(Default)]
pub struct KeyReservations {
    /// At most one for each link, in the order of their start.
    entries: Mutex<Vec<Entry>>,
    /// Spares the lock to the clients of a node without routed writes.
    entry_count: AtomicUsize,
    entry_removed: Notify,
}

struct Entry {
    keys: Arc<KeySet>,
    start_time: Instant,
    /// `None` once it is confirmed.
    expiry_time: Option<Instant>,
}

/// A write must wait until the table changes, or until `expiry_time`.
pub(super) struct Blocked {
    expiry_time: Option<Instant>,
}

/// Releases its keys when it is dropped.
pub(super) struct Reservation {
    table: Arc<KeyReservations>,
    /// Its address identifies the entry.
    keys: Arc<KeySet>,
}

impl KeyReservations {
    pub(super) fn reserve_keys<'a>(
        self: &Arc<Self>,
        mut scopes: impl Iterator<Item = &'a WriteScope>,
        start_time: Instant,
        expiry_time: Instant,
    ) -> Reservation {
        let keys = Arc::new(scopes.try_fold(HashSet::new(), |mut keys, scope| {
            keys.extend(scope.get_key_hashes()?);
            Some(keys)
        }));
        let mut entries = self.entries.lock();
        entries.push(Entry {
            keys: keys.clone(),
            start_time,
            expiry_time: Some(expiry_time),
        });
        self.entry_count.store(entries.len(), SeqCst);
        Reservation {
            table: self.clone(),
            keys,
        }
    }

    /// Resolves once a write of `scope`, which had arrived by `arrival_bound`, may be submitted.
    pub async fn wait_for_keys(&self, scope: &WriteScope, arrival_bound: Instant) {
        if self.entry_count.load(SeqCst) > 0 {
            (self.wait_until_unblocked(|now| self.check_write(scope, arrival_bound, now))).await;
        }
    }

    pub(super) fn check_write(
        &self,
        scope: &WriteScope,
        arrival_bound: Instant,
        now: Instant,
    ) -> Result<(), Blocked> {
        self.check_entries(now, |entry| {
            entry.start_time <= arrival_bound
                && match (&*entry.keys, scope.get_key_hashes()) {
                    (Some(keys), Some(hashes)) => hashes.iter().any(|hash| keys.contains(hash)),
                    _ => true,
                }
        })
    }

    pub(super) async fn wait_until_unblocked(
        &self,
        check: impl Fn(Instant) -> Result<(), Blocked>,
    ) {
        loop {
            let entry_removed = self.entry_removed.notified();
            match check(Instant::now()).map_err(|blocked| blocked.expiry_time) {
                Ok(()) => return,
                Err(None) => entry_removed.await,
                Err(Some(time)) => drop(timeout_at(time.into(), entry_removed).await),
            }
        }
    }

    /// Removes the expired entries that are conflicts, and fails if another conflict is left.
    fn check_entries(
        &self,
        now: Instant,
        mut is_conflict: impl FnMut(&Entry) -> bool,
    ) -> Result<(), Blocked> {
        let mut result = Ok(());
        self.retain_entries(|entry| {
            if result.is_err() || !is_conflict(entry) {
                return true;
            }
            let expiry_time = entry.expiry_time;
            if expiry_time.is_none_or(|time| now < time) {
                result = Err(Blocked { expiry_time });
            }
            result.is_err()
        });
        result
    }

    fn retain_entries(&self, is_retained: impl FnMut(&Entry) -> bool) {
        let mut entries = self.entries.lock();
        let old_count = entries.len();
        entries.retain(is_retained);
        if entries.len() < old_count {
            self.entry_count.store(entries.len(), SeqCst);
            drop(entries);
            self.entry_removed.notify_waiters();
        }
    }
}

impl Reservation {
    fn is_entry(&self, entry: &Entry) -> bool {
        Arc::ptr_eq(&entry.keys, &self.keys)
    }

    /// Keeps the reservation until it is dropped. Returns false if a later write has removed it.
    pub fn confirm_keys(&self) -> bool {
        let mut entries = self.table.entries.lock();
        let entry = entries.iter_mut().find(|entry| self.is_entry(entry));
        entry.map(|entry| entry.expiry_time = None).is_some()
    }

    /// Fails while an earlier reservation has one of the keys. This one must be confirmed.
    pub fn check_earlier_reservations(&self, now: Instant) -> Result<(), Blocked> {
        let mut is_earlier = true;
        self.table.check_entries(now, |entry| {
            is_earlier &= !self.is_entry(entry);
            is_earlier
                && match (&*entry.keys, &*self.keys) {
                    (Some(keys), Some(own_keys)) => !keys.is_disjoint(own_keys),
                    _ => true,
                }
        })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.table.retain_entries(|entry| !self.is_entry(entry));
    }
}
