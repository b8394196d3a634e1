//! Limits the streams that this node sends to read replicas.
//!
//! The primary gives the slot of a replica that no longer reports to another one, and cannot tell the
//! former to stop. So the newcomer names the replicas that share its upstream node, which ends the rest.

use crate::topology::{FAN_OUT, TreeSlot};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use vecgraft_model::NodeAddress;

/// How long a surplus replica waits for the primary to move another one away. After that it is served
/// all the same, because it may have no other source. It is below the receiver's idle timeout.
const FREE_SLOT_TIMEOUT: Duration = Duration::from_secs(1);

struct OpenStream {
    address: NodeAddress,
    eviction: CancellationToken,
}

#[derive(Default)]
pub(crate) struct StreamSlots {
    /// Oldest first.
    streams: watch::Sender<Vec<OpenStream>>,
}

/// Occupies a slot until it is dropped or evicted.
pub(super) struct SlotPermit<'a> {
    slots: &'a StreamSlots,
    eviction: CancellationToken,
}

impl StreamSlots {
    pub(super) async fn acquire_slot(&self, slot: &TreeSlot) -> SlotPermit<'_> {
        let eviction = CancellationToken::new();
        let try_insert = |max_count: usize| {
            self.streams.send_if_modified(|streams| {
                evict_streams(streams, slot);
                let is_free = streams.len() < max_count;
                streams.extend(is_free.then(|| OpenStream {
                    address: slot.address.clone(),
                    eviction: eviction.clone(),
                }));
                is_free
            })
        };
        let mut changes = self.streams.subscribe();
        let wait_for_free_slot = async {
            while !try_insert(FAN_OUT) {
                changes.changed().await.expect("self holds the sender");
            }
        };
        if (timeout(FREE_SLOT_TIMEOUT, wait_for_free_slot).await).is_err() {
            try_insert(usize::MAX);
        }
        SlotPermit {
            slots: self,
            eviction,
        }
    }
}

/// Ends an earlier stream to the replica of `slot`, and as many unassigned ones as free a slot.
fn evict_streams(streams: &mut Vec<OpenStream>, slot: &TreeSlot) {
    let is_duplicate = |stream: &mut OpenStream| stream.address == slot.address;
    (streams.extract_if(.., is_duplicate)).for_each(|stream| stream.eviction.cancel());
    let excess_count = (streams.len() + 1).saturating_sub(FAN_OUT);
    let is_unassigned = |stream: &mut OpenStream| !slot.sibling_addresses.contains(&stream.address);
    (streams.extract_if(.., is_unassigned).take(excess_count))
        .for_each(|stream| stream.eviction.cancel());
}

impl SlotPermit<'_> {
    /// Returns `None` if another stream has taken the slot.
    pub async fn run_unless_evicted<Output>(
        &self,
        stream: impl Future<Output = Output>,
    ) -> Option<Output> {
        self.eviction.run_until_cancelled(stream).await
    }
}

impl Drop for SlotPermit<'_> {
    fn drop(&mut self) {
        self.eviction.cancel();
        (self.slots.streams)
            .send_modify(|streams| streams.retain(|stream| !stream.eviction.is_cancelled()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::pin::pin;

    fn create_slot(address: &str, siblings: &[&str]) -> TreeSlot {
        TreeSlot {
            address: address.to_owned(),
            sibling_addresses: siblings.iter().map(|&address| address.to_owned()).collect(),
        }
    }

    #[tokio::test]
    async fn evict_a_duplicate_at_once_and_an_unassigned_stream_only_to_free_a_slot() {
        let slots = StreamSlots::default();
        let mut permits = Vec::new();
        for (address, siblings, expected) in [
            ("a", &[][..], &[false][..]),
            ("a", &[], &[true, false]),
            ("silent", &[], &[true, false, false]),
            ("b", &["a"], &[true, false, true, false]),
        ] {
            permits.push(slots.acquire_slot(&create_slot(address, siblings)).await);
            let evictions = permits.iter().map(|permit| permit.eviction.is_cancelled());
            assert_eq!(Vec::from_iter(evictions), expected);
        }
    }

    #[tokio::test]
    async fn delay_a_surplus_stream_until_a_slot_is_free_or_the_timeout_expires() {
        let slots = StreamSlots::default();
        let first = slots.acquire_slot(&create_slot("a", &[])).await;
        let second = slots.acquire_slot(&create_slot("b", &["a"])).await;
        let slot = create_slot("c", &["a", "b"]);
        let mut third = pin!(slots.acquire_slot(&slot));
        assert!(third.as_mut().now_or_never().is_none());
        drop(first);
        let third = third.now_or_never().unwrap();
        let _fourth = slots.acquire_slot(&create_slot("d", &["b", "c"])).await;
        assert!(!second.eviction.is_cancelled() && !third.eviction.is_cancelled());
    }
}
