//! Decides which chunk to request from which source. It does no I/O and reads no clock.
//!
//! The members of a swarm split the chunks into shares without coordination: chunk `i` belongs
//! to the member of rank `i % member_count`. A member asks serving nodes for, in order,
//!
//! 1. its own share,
//! 2. chunks that no relay holds, which takes over the share of a slow or dead member,
//! 3. any missing chunk.
//!
//! It asks a relay for a random missing chunk that the relay holds. So serving nodes send a chunk
//! a second time only once every chunk has been sent. Once every missing chunk is requested, an idle
//! connection repeats a request that is overdue at another source.
//! See `journal/snapshot-distribution.md`.

use crate::protocol::SourceRole;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use std::collections::{HashMap, VecDeque};
use std::time::Instant;

/// Index of a source in the round's source list.
pub type SourceIndex = usize;

#[derive(Clone, Copy, Default)]
struct ChunkState {
    is_origin_specific: bool,
    is_loaded: bool,
    request_count: u8,
}

/// Chunks for serving nodes, each with its priority; the lowest goes first.
#[derive(Default)]
struct DonorQueue {
    candidates: VecDeque<(usize, u32)>,
    held_by_relays: VecDeque<u32>,
}

struct RelayState {
    holds_chunk: Vec<bool>,
    candidates: Vec<u32>,
}

struct Request {
    chunk_index: u32,
    source_index: SourceIndex,
    start_time: Instant,
}

pub struct Schedule {
    chunks: Vec<ChunkState>,
    loaded_indexes: Vec<u32>,
    origin_queue: DonorQueue,
    shared_queue: DonorQueue,
    relays: HashMap<SourceIndex, RelayState>,
    requests: Vec<Request>,
    /// This member's rank and the member count.
    share: Option<(usize, usize)>,
    random: SmallRng,
}

impl Schedule {
    /// `origin_specific_flags` has one entry per chunk, in transfer order.
    pub fn new(origin_specific_flags: impl Iterator<Item = bool>, seed: u64) -> Self {
        let create_state = |is_origin_specific| ChunkState {
            is_origin_specific,
            ..Default::default()
        };
        let mut schedule = Self {
            chunks: origin_specific_flags.map(create_state).collect(),
            loaded_indexes: Vec::new(),
            origin_queue: DonorQueue::default(),
            shared_queue: DonorQueue::default(),
            relays: HashMap::new(),
            requests: Vec::new(),
            share: None,
            random: SmallRng::seed_from_u64(seed),
        };
        schedule.set_share(0, 1);
        schedule
    }

    pub fn set_share(&mut self, rank: usize, member_count: usize) {
        if self.share.replace((rank, member_count)) == Some((rank, member_count)) {
            return;
        }
        let (own_indexes, mut other_indexes): (Vec<u32>, Vec<u32>) = (0..self.chunks.len() as u32)
            .filter(|&index| !self.chunks[index as usize].is_loaded)
            .partition(|&index| index as usize % member_count == rank);
        // Members that take over other shares at the same time must not pick the same chunks.
        other_indexes.shuffle(&mut self.random);
        (self.origin_queue, self.shared_queue) = Default::default();
        for (priority, index) in own_indexes.into_iter().chain(other_indexes).enumerate() {
            self.get_queue(index)
                .candidates
                .push_back((priority, index));
        }
    }

    pub fn is_complete(&self) -> bool {
        self.loaded_indexes.len() == self.chunks.len()
    }

    /// Returns the loaded chunks in the order of their arrival.
    pub fn get_loaded_indexes(&self) -> &[u32] {
        &self.loaded_indexes
    }

    /// Returns true if a missing chunk can come from the origin only.
    pub fn needs_origin(&self) -> bool {
        self.chunks.iter().enumerate().any(|(index, chunk)| {
            chunk.is_origin_specific && !chunk.is_loaded && !self.is_held_by_relay(index as u32)
        })
    }

    /// Notes what a relay holds. Indexes outside the manifest are ignored.
    pub fn add_relay_chunks(&mut self, source_index: SourceIndex, chunk_indexes: &[u32]) {
        let relay = self
            .relays
            .entry(source_index)
            .or_insert_with(|| RelayState {
                holds_chunk: vec![false; self.chunks.len()],
                candidates: Vec::new(),
            });
        for &index in chunk_indexes {
            if let Some(holds_chunk @ false) = relay.holds_chunk.get_mut(index as usize) {
                *holds_chunk = true;
                relay.candidates.push(index);
            }
        }
    }

    pub fn remove_relay(&mut self, source_index: SourceIndex) {
        self.relays.remove(&source_index);
    }

    /// Picks a chunk to request. Requests that started before `overdue_time` may be repeated. The
    /// caller must pass the result to [`Self::end_request`].
    pub fn begin_request(
        &mut self,
        source_index: SourceIndex,
        role: SourceRole,
        now: Instant,
        overdue_time: Option<Instant>,
    ) -> Option<u32> {
        let chunk_index = match role {
            SourceRole::Relay => self.pick_from_relay(source_index),
            _ => self.pick_from_serving_node(role == SourceRole::Origin),
        }
        .or_else(|| self.pick_overdue_chunk(source_index, role, overdue_time?))?;
        self.chunks[chunk_index as usize].request_count += 1;
        self.requests.push(Request {
            chunk_index,
            source_index,
            start_time: now,
        });
        Some(chunk_index)
    }

    pub fn end_request(&mut self, source_index: SourceIndex, chunk_index: u32, is_loaded: bool) {
        self.requests.retain(|request| {
            (request.source_index, request.chunk_index) != (source_index, chunk_index)
        });
        self.chunks[chunk_index as usize].request_count -= 1;
        if is_loaded {
            self.mark_loaded(chunk_index);
        } else if self.is_unrequested(chunk_index) {
            self.get_queue(chunk_index)
                .candidates
                .push_front((0, chunk_index));
            for relay in self.relays.values_mut() {
                if relay.holds_chunk[chunk_index as usize] {
                    relay.candidates.push(chunk_index);
                }
            }
        }
    }

    pub fn mark_loaded(&mut self, chunk_index: u32) {
        if !std::mem::replace(&mut self.chunks[chunk_index as usize].is_loaded, true) {
            self.loaded_indexes.push(chunk_index);
        }
    }

    fn pick_from_serving_node(&mut self, is_origin: bool) -> Option<u32> {
        loop {
            let origin_head = self.origin_queue.candidates.front().filter(|_| is_origin);
            let heads = origin_head
                .into_iter()
                .chain(self.shared_queue.candidates.front());
            let Some(&(_, index)) = heads.min() else {
                break;
            };
            self.get_queue(index).candidates.pop_front();
            if !self.is_unrequested(index) {
                continue;
            }
            if !self.is_held_by_relay(index) {
                return Some(index);
            }
            self.get_queue(index).held_by_relays.push_back(index);
        }
        loop {
            let origin_index = is_origin.then(|| self.origin_queue.held_by_relays.pop_front());
            let index = (origin_index.flatten())
                .or_else(|| self.shared_queue.held_by_relays.pop_front())?;
            if self.is_unrequested(index) {
                return Some(index);
            }
        }
    }

    fn pick_from_relay(&mut self, source_index: SourceIndex) -> Option<u32> {
        loop {
            let candidates = &mut self.relays.get_mut(&source_index)?.candidates;
            if candidates.is_empty() {
                return None;
            }
            let index = candidates.swap_remove(self.random.random_range(0..candidates.len()));
            if self.is_unrequested(index) {
                return Some(index);
            }
        }
    }

    fn pick_overdue_chunk(
        &self,
        source_index: SourceIndex,
        role: SourceRole,
        overdue_time: Instant,
    ) -> Option<u32> {
        // An earlier repetition would only take the link from a chunk that is still to be requested.
        if self.loaded_indexes.len() + self.requests.len() < self.chunks.len() {
            return None;
        }
        let can_supply = |index: usize| match role {
            SourceRole::Origin => true,
            SourceRole::Donor => !self.chunks[index].is_origin_specific,
            SourceRole::Relay => {
                (self.relays.get(&source_index)).is_some_and(|relay| relay.holds_chunk[index])
            }
        };
        let overdue_request = self.requests.iter().find(|request| {
            let chunk = self.chunks[request.chunk_index as usize];
            request.start_time < overdue_time
                && request.source_index != source_index
                && !chunk.is_loaded
                && chunk.request_count == 1
                && can_supply(request.chunk_index as usize)
        });
        overdue_request.map(|request| request.chunk_index)
    }

    fn is_unrequested(&self, index: u32) -> bool {
        let chunk = self.chunks[index as usize];
        !chunk.is_loaded && chunk.request_count == 0
    }

    fn is_held_by_relay(&self, index: u32) -> bool {
        self.relays
            .values()
            .any(|relay| relay.holds_chunk[index as usize])
    }

    fn get_queue(&mut self, index: u32) -> &mut DonorQueue {
        if self.chunks[index as usize].is_origin_specific {
            &mut self.origin_queue
        } else {
            &mut self.shared_queue
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use SourceRole::{Donor, Origin, Relay};
    use std::time::Duration;

    /// Chunks 0 and 1 are origin-specific.
    fn create_schedule(chunk_count: usize) -> Schedule {
        Schedule::new((0..chunk_count).map(|index| index < 2), 1)
    }

    fn request_all(schedule: &mut Schedule, source: SourceIndex, role: SourceRole) -> Vec<u32> {
        std::iter::from_fn(|| schedule.begin_request(source, role, Instant::now(), None)).collect()
    }

    #[test]
    fn request_origin_specific_chunks_from_the_origin_only() {
        let mut schedule = create_schedule(5);
        assert_eq!(request_all(&mut schedule, 1, Donor), [2, 3, 4]);
        assert_eq!(request_all(&mut schedule, 0, Origin), [0, 1]);
    }

    #[test]
    fn request_own_share_first_and_relayed_chunks_last() {
        let mut schedule = create_schedule(6);
        schedule.set_share(1, 2);
        schedule.add_relay_chunks(1, &[0, 2, 99]);
        assert_eq!(request_all(&mut schedule, 0, Origin), [1, 3, 5, 4, 0, 2]);
    }

    #[test]
    fn offer_a_failed_chunk_to_donors_and_relays_again() {
        let mut schedule = create_schedule(3);
        schedule.add_relay_chunks(1, &[0]);
        request_all(&mut schedule, 0, Origin);
        assert_eq!(request_all(&mut schedule, 1, Relay), []);
        for index in 0..3 {
            schedule.end_request(0, index, index == 1);
        }
        assert!(!schedule.needs_origin());
        assert_eq!(request_all(&mut schedule, 1, Relay), [0]);
        assert_eq!(request_all(&mut schedule, 2, Donor), [2]);
        schedule.end_request(1, 0, false);
        schedule.remove_relay(1);
        assert!(schedule.needs_origin());
    }

    #[test]
    fn repeat_no_request_while_a_chunk_is_unrequested() {
        let mut schedule = create_schedule(3);
        assert_eq!(request_all(&mut schedule, 1, Donor), [2]);
        let later = Instant::now() + Duration::from_secs(1);
        assert_eq!(schedule.begin_request(2, Donor, later, Some(later)), None);
    }

    #[test]
    fn repeat_an_overdue_request_once_at_another_source() {
        let mut schedule = create_schedule(3);
        request_all(&mut schedule, 0, Origin);
        let later = Instant::now() + Duration::from_secs(1);
        assert_eq!(schedule.begin_request(0, Origin, later, Some(later)), None);
        assert_eq!(
            schedule.begin_request(1, Donor, later, Some(later)),
            Some(2)
        );
        assert_eq!(schedule.begin_request(2, Donor, later, Some(later)), None);
        schedule.end_request(1, 2, true);
        for index in 0..3 {
            schedule.end_request(0, index, true);
        }
        assert!(schedule.is_complete());
        assert_eq!(schedule.get_loaded_indexes(), [2, 0, 1]);
    }
}
