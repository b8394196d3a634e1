//! Key expiry. Only the primary reads the clock; other nodes receive ordinary deletes.

use super::Batch;
use super::transaction::list_written_keys;
use crate::store::State;
use vecgraft_model::{CommandError, ExpiryConditions, ExpiryTime, Reply, Transaction};

pub fn has_expired_keys(state: &State, now_unix_ms: u64) -> bool {
    (state.keyspace.stripes.iter())
        .any(|stripe| stripe.list_expired_slots(now_unix_ms).next().is_some())
}

impl<'a> Batch<'a> {
    /// Deletes expired keys at one position: a bounded number, and all that `transactions` write.
    pub(super) fn expire_keys(&mut self, transactions: &'a [Transaction]) {
        let (stripes, now_unix_ms) = (&self.overlay.state.keyspace.stripes, self.now_unix_ms);
        // The first stripe varies, so that a lasting backlog starves none.
        let (last_stripes, first_stripes) =
            stripes.split_at(self.position.0 as usize % stripes.len());
        let documents = first_stripes.iter().chain(last_stripes).flat_map(|stripe| {
            let slot_indexes = stripe.list_expired_slots(now_unix_ms);
            slot_indexes.filter_map(|slot_index| stripe.get_documents().get_document(slot_index))
        });
        let mut expired_count = 0;
        for document in documents.take(self.limits.expired_key_count) {
            self.remove_key(document.get_key());
            expired_count += 1;
        }
        if expired_count == self.limits.expired_key_count {
            for key in transactions.iter().flat_map(list_written_keys) {
                let expiry_unix_ms = self
                    .overlay
                    .find_document(key)
                    .and_then(|document| document.expiry_unix_ms);
                if expiry_unix_ms.is_some_and(|expiry_unix_ms| expiry_unix_ms <= now_unix_ms) {
                    self.remove_key(key);
                }
            }
        }
        self.take_position();
    }

    pub(super) fn set_expiry(
        &mut self,
        key: &'a [u8],
        time: ExpiryTime,
        conditions: ExpiryConditions,
    ) -> Result<Reply, CommandError> {
        let now_unix_ms = self.now_unix_ms as i64;
        let expiry_unix_ms = match time {
            ExpiryTime::UnixMs(unix_ms) => unix_ms,
            ExpiryTime::RelativeMs(delay_ms) => {
                (now_unix_ms.checked_add(delay_ms)).ok_or_else(|| {
                    CommandError::Invalid(format!("invalid expire time {delay_ms} ms"))
                })?
            }
        };
        let Some(old_expiry) = self
            .overlay
            .find_document(key)
            .map(|document| document.expiry_unix_ms)
        else {
            return Ok(Reply::Integer(0));
        };
        let old_expiry = old_expiry.map(|unix_ms| unix_ms as i64);
        let is_allowed = match old_expiry {
            None => !conditions.if_present && !conditions.if_greater,
            Some(old_unix_ms) => {
                !conditions.if_absent
                    && (!conditions.if_greater || expiry_unix_ms > old_unix_ms)
                    && (!conditions.if_less || expiry_unix_ms < old_unix_ms)
            }
        };
        if is_allowed && expiry_unix_ms <= now_unix_ms {
            self.delete_key(key);
        } else if is_allowed {
            self.replace_expiry(key, Some(expiry_unix_ms as u64));
        }
        Ok(Reply::Integer(is_allowed.into()))
    }

    pub(super) fn clear_expiry(&mut self, key: &'a [u8]) -> Reply {
        Reply::Integer(self.replace_expiry(key, None).into())
    }

    /// Returns whether the key exists and had another expiry.
    fn replace_expiry(&mut self, key: &'a [u8], expiry_unix_ms: Option<u64>) -> bool {
        let entry_index = self.overlay.load_entry(key);
        let document = self.overlay.entries[entry_index].current.as_mut();
        let Some(document) = document.filter(|document| document.expiry_unix_ms != expiry_unix_ms)
        else {
            return false;
        };
        document.expiry_unix_ms = expiry_unix_ms;
        self.mark_written(entry_index);
        true
    }

    /// Deletes a stored key, whether or not clients still see it.
    fn remove_key(&mut self, key: &'a [u8]) {
        let entry_index = self.overlay.load_entry(key);
        self.overlay.entries[entry_index].current = None;
        self.mark_written(entry_index);
    }
}
