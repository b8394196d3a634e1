//! The origin's list of the nodes that have joined a swarm, from which it introduces each joiner.

use super::admission::RetrySchedule;
use minicbor::{Decode, Encode};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use std::time::{Duration, Instant};
use vecgraft_model::NodeAddress;

/// Enough addresses to find peers although most are busy or gone.
pub const MEMBER_SAMPLE_COUNT: usize = 12;
/// Bounds the list. A further joiner starts another swarm.
const MAX_MEMBER_COUNT: usize = 4096;
/// The members to which one node sends the graph headers.
const HEADER_FAN_OUT: usize = 3;

#[derive(Encode, Decode)]
pub struct Introduction {
    /// Random other members.
    #[n(0)]
    pub members: Vec<NodeAddress>,
    /// The members to ask for the graph headers, in this order and before the origin. They are the
    /// joiner's ancestors in a tree whose root is the origin.
    #[n(1)]
    pub header_sources: Vec<NodeAddress>,
    /// A *tracked* member keeps its join connection, and may fetch from the origin at once.
    #[n(2)]
    pub is_tracked: bool,
    /// The time before the joiner first asks the origin for chunks.
    #[n(3)]
    pub origin_delay: Duration,
}

pub struct MemberList {
    /// In the order of their first joins. They may have finished or failed since.
    addresses: Vec<NodeAddress>,
    retry_schedule: RetrySchedule,
    random: SmallRng,
}

impl MemberList {
    pub fn new(seed: u64) -> Self {
        Self {
            addresses: Vec::new(),
            retry_schedule: RetrySchedule::default(),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn count_members(&self) -> usize {
        self.addresses.len()
    }

    pub fn is_full(&self) -> bool {
        self.addresses.len() >= MAX_MEMBER_COUNT
    }

    pub fn add_member(&mut self, address: &str, is_tracked: bool, now: Instant) -> Introduction {
        let addresses = &mut self.addresses;
        let index = (addresses.iter().position(|member| member == address)).unwrap_or_else(|| {
            addresses.push(address.to_owned());
            addresses.len() - 1
        });
        let get_parent = |index: &usize| (index / HEADER_FAN_OUT).checked_sub(1);
        let ancestors = std::iter::successors(get_parent(&index), get_parent);
        let others = addresses.iter().filter(|member| *member != address);
        let members = others.sample(&mut self.random, MEMBER_SAMPLE_COUNT);
        Introduction {
            members: members.into_iter().cloned().collect(),
            header_sources: ancestors.map(|index| addresses[index].clone()).collect(),
            is_tracked,
            origin_delay: match is_tracked {
                true => Duration::ZERO,
                false => self.retry_schedule.reserve_delay(now),
            },
        }
    }
}
