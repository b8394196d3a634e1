//! Admits reads, and enforces their deadlines.

use super::backlog::BacklogCounters;
use super::cost_class::CostClass;
use super::deadline::Deadline;
use super::limited_read::LimitedRead;
use super::memory_queue::MemoryQueue;
use super::queue::{ReadQueue, Turn};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::time::{timeout, timeout_at};
use vecgraft_model::CommandError;

/// Cheap searches that one event loop has begun. Each keeps a stack and a context. This many hide a round
/// trip of 3 ms.
const MAX_SUSPENDED_COUNT: u32 = 32;
/// The same for the searches of the other classes.
const MAX_LONG_COUNT: u32 = 16;
/// A running search beyond the cheap class counts as this many more.
const COSTLY_SEARCH_WEIGHT: u32 = 3;
/// Searches that are on their way to one event loop.
const MAX_HANDOVER_COUNT: u32 = 8;
/// A read that mostly waits for the disk or a holder takes one permit, and any other takes a core's.
pub(super) const PERMITS_PER_CORE: u32 = 4;
/// How often a read that waits for a costlier class or on another node checks its deadline, and whether its client has left.
pub(super) const CLASS_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long after the end of a `TIMEOUT` a router or a peer awaits the reply of the node that runs the search.
const REPLY_DELAY: Duration = Duration::from_millis(50);

/// The position of a search in its connection's input.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrival {
    /// From its arrival to that of the connection's newest input. Refusing a search helps only newer
    /// ones, so the searches of a batch that arrived at once do not age behind one another.
    pub pipeline_wait: Duration,
    /// `None` for a search from a router or a peer, which bounds the time to its reply.
    pub time: Option<Instant>,
    /// That router or peer is overloaded.
    pub is_sender_overloaded: bool,
    /// Its wait on the node to which a router sends it. That node sees one batch of each connection, so it
    /// cannot tell an overload of the router from clients that wait for their replies.
    pub queue_delay: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ReadLoad {
    /// The work that clients offered in the last 100 ms, as a share of the cores. Refused searches
    /// count, so it exceeds 1 during an overload.
    pub utilization: f32,
    /// The same over about 2 s.
    pub smoothed_utilization: f32,
}

/// Only its event loop and the sampler write it.
pub(super) struct LoopState {
    pub turn_queue: ReadQueue,
    pub stack_queue: ReadQueue,
    pub medium_class_queue: ReadQueue,
    pub long_class_queue: ReadQueue,
    pub long_turn_queue: ReadQueue,
    pub long_stack_queue: ReadQueue,
    pub handover_queue: ReadQueue,
    pub backlog: BacklogCounters,
    counters: LoopCounters,
}

impl LoopState {
    /// Counts the searches that are running or wait for the loop.
    pub fn count_searches(&self) -> u32 {
        self.turn_queue.get_waiter_count()
            + self.turn_queue.count_held_permits()
            + self.long_stack_queue.count_held_permits()
            + self.handover_queue.count_held_permits()
    }

    /// Like `count_searches`, with the weight of a running costly search. Others thus prefer another loop.
    pub fn measure_queue_length(&self) -> u32 {
        self.count_searches() + COSTLY_SEARCH_WEIGHT * self.long_turn_queue.count_held_permits()
    }

    /// `class` must not be the cheap one.
    pub fn get_class_queue(&self, class: CostClass) -> &ReadQueue {
        match class {
            CostClass::MediumKnn => &self.medium_class_queue,
            _ => &self.long_class_queue,
        }
    }

    pub fn record_turn(&self) {
        self.counters.turn_count.fetch_add(1, Relaxed);
    }

    /// Returns whether a cheap search waits only for the loop.
    pub fn has_runnable_search(&self) -> bool {
        self.turn_queue.count_held_permits() > 0 && self.stack_queue.get_waiter_count() == 0
    }
}

#[derive(Default)]
struct LoopCounters {
    refused_count: AtomicU64,
    expired_count: AtomicU64,
    /// The refused searches that were admitted, and had no answer in time.
    overdue_count: AtomicU64,
    turn_count: AtomicU64,
}

pub struct Admission {
    pub(super) event_loops: Vec<LoopState>,
    pub(super) memory_queue: MemoryQueue,
    is_overloaded: AtomicBool,
    creation_time: Instant,
    /// A search that has arrived before this time, since `creation_time`, has a limit on the time to its reply.
    reply_limit_end_us: AtomicU64,
    /// The bits of the fields of `ReadLoad`.
    load_bits: [AtomicU32; 2],
}

/// An admitted read.
pub struct Ticket<'a> {
    pub(super) admission: &'a Admission,
    pub(super) event_loop: &'a LoopState,
    pub(super) deadline: Deadline,
    /// When a routed search should begin on its node, if that is too late for an overload.
    late_turn_time: Option<Instant>,
}

impl Admission {
    pub fn new(loop_count: usize) -> Self {
        let create_state = |_| LoopState {
            turn_queue: ReadQueue::new(1),
            stack_queue: ReadQueue::new(MAX_SUSPENDED_COUNT),
            medium_class_queue: ReadQueue::new(PERMITS_PER_CORE),
            long_class_queue: ReadQueue::new(PERMITS_PER_CORE),
            long_turn_queue: ReadQueue::new(1),
            long_stack_queue: ReadQueue::new(MAX_LONG_COUNT),
            handover_queue: ReadQueue::new(MAX_HANDOVER_COUNT),
            backlog: BacklogCounters::default(),
            counters: LoopCounters::default(),
        };
        Self {
            event_loops: (0..loop_count).map(create_state).collect(),
            memory_queue: MemoryQueue::new(),
            is_overloaded: AtomicBool::new(false),
            creation_time: Instant::now(),
            reply_limit_end_us: AtomicU64::new(0),
            load_bits: Default::default(),
        }
    }

    /// Returns whether several searches run on the event loop `loop_index`, or wait for it.
    pub fn is_loop_contended(&self, loop_index: usize) -> bool {
        self.event_loops[loop_index].count_searches() > 1
    }

    /// Fails if the search has waited too long already. `timeout` is its `TIMEOUT` option.
    pub fn admit_search(
        &self,
        loop_index: usize,
        arrival: Arrival,
        timeout: Option<Duration>,
    ) -> Result<Ticket<'_>, CommandError> {
        let (now, mut ticket) = (Instant::now(), self.admit_read(loop_index));
        ticket.deadline = Deadline::new(now - arrival.pipeline_wait, timeout);
        (ticket.deadline).set_arrival_time(arrival.time.unwrap_or(now));
        if arrival.is_sender_overloaded {
            ticket.deadline.record_sender_overload();
        }
        ticket.check_reply_time(now)?;
        // That node enforces a `TIMEOUT` itself.
        let queue_delay = arrival.queue_delay * u32::from(timeout.is_none());
        ticket.check_wait(ticket.deadline, now + queue_delay)?;
        ticket.late_turn_time = (queue_delay > CLASS_POLL_INTERVAL).then(|| now + queue_delay);
        Ok(ticket)
    }

    /// Admits a key read or a transaction, which has no deadline.
    pub fn admit_read(&self, loop_index: usize) -> Ticket<'_> {
        Ticket {
            admission: self,
            event_loop: &self.event_loops[loop_index],
            deadline: Deadline::new(Instant::now(), Some(Duration::ZERO)),
            late_turn_time: None,
        }
    }

    /// Returns how long a search that arrives now would wait for the event loop `loop_index`.
    pub fn estimate_queue_delay(&self, loop_index: usize) -> Duration {
        self.estimate_search_time(loop_index) * self.event_loops[loop_index].measure_queue_length()
    }

    /// Returns the mean time by which one search delays the next on the event loop `loop_index`.
    pub fn estimate_search_time(&self, loop_index: usize) -> Duration {
        self.event_loops[loop_index].turn_queue.get_mean_interval()
    }

    pub fn get_load(&self) -> ReadLoad {
        let read_field = |index: usize| f32::from_bits(self.load_bits[index].load(Relaxed));
        ReadLoad {
            utilization: read_field(0),
            smoothed_utilization: read_field(1),
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded.load(Relaxed)
    }

    /// Returns how many searches got `TIMEOUT` instead of a turn.
    pub fn count_refused_searches(&self) -> u64 {
        self.sum_counters(|counters| counters.refused_count.load(Relaxed))
    }

    /// Returns how many admitted searches reached the end of their `TIMEOUT`.
    pub fn count_expired_searches(&self) -> u64 {
        self.sum_counters(|counters| counters.expired_count.load(Relaxed))
    }

    pub(super) fn count_overdue_searches(&self) -> u64 {
        self.sum_counters(|counters| counters.overdue_count.load(Relaxed))
    }

    /// Starts or ends the limit on the time to a reply. The searches that have arrived before its end keep it.
    pub(super) fn set_reply_limit(&self, is_limited: bool) {
        match is_limited {
            true => self.reply_limit_end_us.store(u64::MAX, Relaxed),
            false => {
                let now_us = self.creation_time.elapsed().as_micros() as u64;
                self.reply_limit_end_us.fetch_min(now_us, Relaxed);
            }
        }
    }

    fn has_reply_limit(&self, arrival_time: Instant) -> bool {
        let arrival_us = (arrival_time - self.creation_time).as_micros() as u64;
        arrival_us < self.reply_limit_end_us.load(Relaxed)
    }

    pub(super) fn count_searching_loops(&self) -> u32 {
        let event_loops = self.event_loops.iter();
        (event_loops.filter(|event_loop| event_loop.count_searches() > 0)).count() as u32
    }

    /// Returns how many searches have begun on the event loops.
    pub(super) fn count_loop_turns(&self) -> u64 {
        self.sum_counters(|counters| counters.turn_count.load(Relaxed))
    }

    pub(super) fn publish_load(&self, load: ReadLoad, is_overloaded: bool) {
        self.load_bits[0].store(load.utilization.to_bits(), Relaxed);
        self.load_bits[1].store(load.smoothed_utilization.to_bits(), Relaxed);
        self.is_overloaded.store(is_overloaded, Relaxed);
    }

    fn sum_counters(&self, read_counter: impl Fn(&LoopCounters) -> u64) -> u64 {
        (self
            .event_loops
            .iter()
            .map(|state| read_counter(&state.counters)))
        .sum()
    }
}

impl Ticket<'_> {
    /// Drops `read` at the end of the `TIMEOUT`, or when an overload makes its reply due.
    pub fn run_until_deadline<Read: Future>(&self, read: Read) -> LimitedRead<'_, Read> {
        LimitedRead::new(self, read)
    }

    /// Returns whether this process or the sender of the search is overloaded.
    pub(super) fn is_overloaded(&self) -> bool {
        self.admission.is_overloaded() || self.deadline.is_sender_overloaded()
    }

    /// Drops `routing` after the `TIMEOUT`, or when an overload makes its reply due, or begins while the search should still be in the queue of its node.
    pub async fn run_until_refusal<Output>(
        &self,
        routing: impl Future<Output = Output>,
    ) -> Result<Output, CommandError> {
        let mut routing = pin!(routing);
        if let Some(end_time) = self.deadline.get_end_time() {
            // That node enforces a `TIMEOUT`, but its reply can be late.
            let result = Box::pin(timeout_at((end_time + REPLY_DELAY).into(), routing)).await;
            return result.map_err(|_| self.deadline.describe_expiry(end_time));
        }
        while let Some(turn_time) = self.late_turn_time.filter(|&time| Instant::now() < time) {
            self.check_wait(self.deadline, turn_time)?;
            if let Ok(output) = timeout(CLASS_POLL_INTERVAL, &mut routing).await {
                return Ok(output);
            }
        }
        self.run_until_deadline(routing).await
    }

    /// Fails after the end of the `TIMEOUT`, or when an overload makes the reply due.
    pub(super) fn check_end_time(&self) -> Result<(), CommandError> {
        let (now, counters) = (Instant::now(), &self.event_loop.counters);
        (self.check_reply_time(now))
            .inspect_err(|_| _ = counters.overdue_count.fetch_add(1, Relaxed))?;
        let end_time = (self.deadline.get_end_time()).filter(|time| *time <= now);
        end_time.map_or(Ok(()), |end_time| Err(self.record_expiry(end_time)))
    }

    fn check_reply_time(&self, now: Instant) -> Result<(), CommandError> {
        let result =
            (self.deadline).check_reply_time(now, |time| self.admission.has_reply_limit(time));
        result.inspect_err(|_| _ = self.event_loop.counters.refused_count.fetch_add(1, Relaxed))
    }

    fn record_expiry(&self, end_time: Instant) -> CommandError {
        self.event_loop.counters.expired_count.fetch_add(1, Relaxed);
        self.deadline.describe_expiry(end_time)
    }

    /// Refuses the read at once if its predicted wait is too long, and later if its actual one was.
    pub(super) async fn wait_in_queue(
        &self,
        queue: &ReadQueue,
        permit_count: u32,
        deadline: Deadline,
    ) -> Result<Turn, CommandError> {
        if let Some(turn) = queue.try_take_turn(permit_count) {
            return Ok(turn);
        }
        self.check_wait(deadline, Instant::now() + queue.estimate_delay())?;
        let turn = self
            .run_until_deadline(queue.wait_for_turn(permit_count))
            .await?;
        self.check_wait(deadline, Instant::now()).map(|()| turn)
    }

    /// Like `wait_in_queue` for a read that has begun. Those ahead of it can run for any time, so it is refused
    /// as soon as it has waited too long.
    pub(super) async fn wait_after_start(
        &self,
        queue: &ReadQueue,
        permit_count: u32,
    ) -> Result<Turn, CommandError> {
        let deadline = self.deadline.extend_for_started_read();
        let mut wait = pin!(self.wait_in_queue(queue, permit_count, deadline));
        loop {
            match timeout(CLASS_POLL_INTERVAL, &mut wait).await {
                Ok(result) => return result,
                Err(_) if self.is_overloaded() => self.check_wait(deadline, Instant::now())?,
                Err(_) => {}
            }
        }
    }

    pub(super) fn check_wait(
        &self,
        deadline: Deadline,
        turn_time: Instant,
    ) -> Result<(), CommandError> {
        let (counters, wait) = (&self.event_loop.counters, deadline.compute_wait(turn_time));
        (self.event_loop.backlog.max_wait_us).fetch_max(wait.as_micros() as u64, Relaxed);
        let result = deadline.check_wait(turn_time, self.admission.is_overloaded());
        result.inspect_err(|_| _ = counters.refused_count.fetch_add(1, Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[test]
    fn refuse_a_routed_search_for_the_queue_of_its_node_only_in_an_overload() {
        let (admission, queue_delay) = (Admission::new(1), Duration::from_millis(400));
        let arrival = Arrival {
            queue_delay,
            ..Arrival::default()
        };
        assert!(admission.admit_search(0, arrival, None).is_ok());
        assert_eq!(admission.take_backlog_sample().max_wait, queue_delay);
        admission.publish_load(ReadLoad::default(), true);
        assert!(admission.admit_search(0, arrival, None).is_err());
        assert!(admission.admit_search(0, Arrival::default(), None).is_ok());
    }

    #[tokio::test]
    async fn withdraw_a_queued_routed_search_when_an_overload_begins() {
        let admission = Admission::new(1);
        let arrival = Arrival {
            queue_delay: Duration::from_secs(600),
            ..Arrival::default()
        };
        let ticket = admission.admit_search(0, arrival, None).unwrap();
        let mut routing = pin!(ticket.run_until_refusal(std::future::pending::<()>()));
        assert!((&mut routing).now_or_never().is_none());
        admission.publish_load(ReadLoad::default(), true);
        let result = timeout(Duration::from_secs(60), routing).await.unwrap();
        assert!(matches!(result, Err(CommandError::Timeout(_))));
    }

    #[tokio::test]
    async fn end_any_wait_of_a_search_that_has_met_an_overload() {
        let admission = Admission::new(1);
        let admit_search = |timeout| {
            admission
                .admit_search(0, Arrival::default(), timeout)
                .unwrap()
        };
        let [ticket, unlimited_ticket] = [None, Some(Duration::ZERO)].map(admit_search);
        std::thread::sleep(Duration::from_millis(1));
        admission.set_reply_limit(true);
        admission.set_reply_limit(false);
        let later_ticket = admit_search(None);
        let read = ticket.run_until_refusal(std::future::pending::<()>());
        let result = timeout(Duration::from_secs(60), read).await.unwrap();
        assert!(matches!(result, Err(CommandError::Timeout(_))));
        assert_eq!(admission.count_overdue_searches(), 1);
        let later_time = Instant::now() + Duration::from_secs(60);
        assert!(
            [later_ticket, unlimited_ticket]
                .iter()
                .all(|ticket| ticket.check_reply_time(later_time).is_ok())
        );
    }

    #[tokio::test]
    async fn refuse_a_started_search_of_an_overloaded_sender_on_a_node_that_is_not() {
        let (admission, queue) = (Admission::new(1), ReadQueue::new(1));
        let _turn = queue.try_take_turn(1);
        let arrival = Arrival {
            is_sender_overloaded: true,
            ..Arrival::default()
        };
        let ticket = admission.admit_search(0, arrival, None).unwrap();
        let result = timeout(Duration::from_secs(60), ticket.wait_after_start(&queue, 1)).await;
        assert!(matches!(result, Ok(Err(CommandError::Timeout(_)))));
    }

    #[tokio::test]
    async fn refuse_a_started_search_before_the_one_ahead_of_it_ends() {
        let (admission, queue) = (Admission::new(1), ReadQueue::new(1));
        let _turn = queue.try_take_turn(1);
        let ticket = admission.admit_search(0, Arrival::default(), None).unwrap();
        let mut wait = pin!(ticket.wait_after_start(&queue, 1));
        assert!((&mut wait).now_or_never().is_none());
        admission.publish_load(ReadLoad::default(), true);
        let result = timeout(Duration::from_secs(60), wait).await.unwrap();
        assert!(matches!(result, Err(CommandError::Timeout(_))));
    }
}
