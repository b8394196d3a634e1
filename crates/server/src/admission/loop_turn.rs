//! Shares an event loop between its searches and its sockets.
//!
//! A search runs in slices, and the loop polls its sockets between them. So every search has an arrival
//! time, and a write or a key read waits for a slice, however long the searches are.
//!
//! Cheap searches run one after another. So do those of each costlier class, in the share of the loop that it
//! has: a search must learn of all writes since its position, so searches that shared it would all get costlier.

use super::cost_class::{CostClass, compute_slice};
use super::queue::Turn;
use super::ticket::{Admission, CLASS_POLL_INTERVAL, PERMITS_PER_CORE, Ticket};
use std::cell::Cell;
use std::pin::pin;
use std::time::{Duration, Instant};
use tokio::task;
use tokio::time::{sleep, timeout};
use vecgraft_model::CommandError;
use vecgraft_store::CatchUpClock;
use vecgraft_suspension::set_job_backlog;
use vecgraft_threads::{BusyCore, WRITE_PAUSE, must_yield_to_writes, read_thread_cpu_time};

/// A search pauses at the first step that ends after this time.
const SLICE: Duration = Duration::from_micros(200);
/// A pipeline keeps the turn for this long, so that its replies share a system call.
const PIPELINE_TURN_DURATION: Duration = Duration::from_micros(400);
/// Between two polls of the sockets, searches get this multiple of the CPU time that the last one took, from
/// `SLICE` to `MAX_SEARCH_BUDGET`. Refusals thus cannot crowd out the searches, and more requests share a
/// system call.
const SEARCH_TIME_RATIO: u32 = 4;
const MAX_SEARCH_BUDGET: Duration = Duration::from_millis(10);
/// A search is cheap up to this multiple of `MEAN_RUN_TIME`, if that exceeds the limit of its class. So the
/// searches that take most of the loop's time are never long, whatever the size of the index.
const CHEAP_TIME_RATIO: u32 = 12;
/// `MEAN_RUN_TIME` follows about this many searches.
const MEAN_SEARCH_COUNT: u32 = 256;
/// A search is medium up to this multiple of the time for which it is cheap.
const MEDIUM_TIME_RATIO: u32 = 8;
/// Bounds a sample of `MEAN_RUN_TIME`, and so the time for which a search can be cheap.
const MAX_SAMPLE: Duration = Duration::from_millis(4);
/// A router's loop polls its sockets after it has sent this many reads. Further ones wait in its queue, where they can be
/// refused, and not in socket buffers. It is one for each socket of a poll: a refusal saves only part of a read's cost.
const MAX_ROUTED_READS_PER_POLL: usize = 256;
/// While this many searches wait for the loop, their requests to a holder share messages.
const MIN_BACKLOG_COUNT: u32 = 8;

thread_local! {
    /// Of the searches that have ended in the cheap class or have left it.
    static MEAN_RUN_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The sum of this loop's slices.
    static SEARCH_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The `SEARCH_TIME` at which the loop next polls its sockets.
    static POLL_SEARCH_TIME: Cell<Duration> = const { Cell::new(SLICE) };
    /// The loop has forwarded a search since it last set `POLL_SEARCH_TIME`.
    static HAS_FORWARDED: Cell<bool> = const { Cell::new(false) };
    /// The reads that the loop has routed since it last yielded for that reason.
    static ROUTED_READ_COUNT: Cell<usize> = const { Cell::new(0) };
    /// The task that took the last turn from the queue, and when.
    static LAST_GRANT: Cell<Option<(task::Id, Instant)>> = const { Cell::new(None) };
}

/// The right of one search to run on the current thread's event loop.
pub struct LoopTurn {
    class: CostClass,
    /// The right to run the next slice.
    turn: Option<Turn>,
    /// A search beyond the cheap class keeps it until it leaves its class.
    _class_turn: Option<Turn>,
    class_permit_count: u32,
    /// Bounds the searches that are suspended, and those that wait for a class with their progress.
    _stack_permit: Option<Turn>,
    run_time: Duration,
    /// The `run_time` at which the current slice ends.
    slice_end: Duration,
}

fn has_pipeline_turn() -> bool {
    (LAST_GRANT.get())
        .is_some_and(|(id, time)| id == task::id() && time.elapsed() < PIPELINE_TURN_DURATION)
}

impl Admission {
    /// Returns how long the next search of the calling task would wait for its event loop, `loop_index`.
    pub fn estimate_turn_delay(&self, loop_index: usize) -> Duration {
        self.estimate_queue_delay(loop_index) * u32::from(!has_pipeline_turn())
    }
}

impl Ticket<'_> {
    /// Returns whether other searches wait for the event loop on which this one runs.
    pub fn is_loop_contended(&self) -> bool {
        self.event_loop.count_searches() > 1
    }

    /// Must be called in a task of the ticket's event loop, before it sends `read_count` reads to a node.
    pub async fn wait_for_routing_turn(&self, read_count: usize) -> Result<(), CommandError> {
        let _turn = (self.wait_in_queue(&self.event_loop.turn_queue, 1, self.deadline)).await?;
        if ROUTED_READ_COUNT.get() >= MAX_ROUTED_READS_PER_POLL {
            task::yield_now().await;
            ROUTED_READ_COUNT.set(0);
        }
        ROUTED_READ_COUNT.set(ROUTED_READ_COUNT.get() + read_count);
        Ok(())
    }

    /// Must be called in a task of the ticket's event loop. `may_suspend` says whether the search may wait
    /// for its vectors.
    pub async fn wait_for_loop_turn(&self, may_suspend: bool) -> Result<LoopTurn, CommandError> {
        let state = self.event_loop;
        let (mut turn, mut stack_permit) = (None, None);
        if !has_pipeline_turn() {
            turn = Some(
                self.wait_in_queue(&state.turn_queue, 1, self.deadline)
                    .await?,
            );
            poll_sockets_if_due().await;
            LAST_GRANT.set(Some((task::id(), Instant::now())));
        }
        if may_suspend {
            stack_permit = Some(
                self.wait_in_queue(&state.stack_queue, 1, self.deadline)
                    .await?,
            );
        }
        state.record_turn();
        Ok(LoopTurn {
            class: CostClass::Cheap,
            turn,
            _class_turn: None,
            class_permit_count: if may_suspend { 1 } else { PERMITS_PER_CORE },
            _stack_permit: stack_permit,
            run_time: Duration::ZERO,
            slice_end: SLICE,
        })
    }
}

impl LoopTurn {
    /// Calls `run` with the time at which the search must pause.
    pub fn run_slice<Output>(&mut self, run: impl FnOnce(Instant) -> Output) -> Output {
        let (start_time, _core) = (Instant::now(), BusyCore::count_for_search());
        let output = run(start_time + self.slice_end.saturating_sub(self.run_time));
        let run_time = start_time.elapsed();
        self.run_time += run_time;
        SEARCH_TIME.set(SEARCH_TIME.get() + run_time);
        output
    }

    /// Lets the next search begin while this one waits for its vectors.
    pub fn release_turn(&mut self, ticket: &Ticket<'_>) {
        // A search can make 20 requests in turn, so only its first one waits for others.
        let is_first_wait = self.turn.take().is_some() && self.class == CostClass::Cheap;
        let waiter_count = ticket.event_loop.turn_queue.get_waiter_count();
        set_job_backlog(is_first_wait && waiter_count >= MIN_BACKLOG_COUNT);
    }

    /// If it calls `discard_progress`, the search must begin again at a new position in that slice.
    pub async fn wait_for_next_slice(
        &mut self,
        ticket: &Ticket<'_>,
        discard_progress: impl FnOnce(),
    ) -> Result<(), CommandError> {
        let (state, mut class, mut slice) = (ticket.event_loop, self.class, SLICE);
        let mut scaled_limit = CHEAP_TIME_RATIO * MEAN_RUN_TIME.get();
        if class != CostClass::Cheap {
            scaled_limit *= MEDIUM_TIME_RATIO;
        }
        while let Some((max_time, next_class)) = class.get_limit(true)
            && self.run_time >= max_time.max(scaled_limit)
        {
            (class, scaled_limit) = (next_class, scaled_limit * MEDIUM_TIME_RATIO);
        }
        if class != self.class {
            Box::pin(self.enter_class(ticket, class, discard_progress)).await?;
        }
        if self.class != CostClass::Cheap {
            let catch_up_clock = CatchUpClock::start_clock(true);
            self.turn = None;
            self.turn = Some(state.long_turn_queue.wait_for_turn(1).await);
            // A loop that has run other tasks for longer owes a longer slice.
            let start_time = Instant::now();
            let pause_ratio = self.class.get_pause_ratio(self.run_time);
            poll_sockets().await;
            while state.has_runnable_search() && start_time.elapsed() < SLICE * pause_ratio {
                poll_sockets().await;
            }
            let catch_up_time = catch_up_clock.estimate_time();
            slice = compute_slice(start_time.elapsed(), pause_ratio, catch_up_time).max(SLICE);
        } else {
            poll_sockets_if_due().await;
        }
        self.slice_end = self.run_time + slice;
        ticket.check_end_time()
    }

    /// The search keeps its progress while it waits, until the writes meanwhile would cost more than that.
    async fn enter_class(
        &mut self,
        ticket: &Ticket<'_>,
        class: CostClass,
        discard_progress: impl FnOnce(),
    ) -> Result<(), CommandError> {
        let state = ticket.event_loop;
        if self.class == CostClass::Cheap {
            self._stack_permit = state.long_stack_queue.try_take_turn(1);
            self.record_cheap_run_time();
        }
        (self.class, self.turn, self._class_turn) = (class, None, None);
        let queue = state.get_class_queue(class);
        self._class_turn = queue.try_take_turn(self.class_permit_count);
        let catch_up_clock = CatchUpClock::start_clock(true);
        let mut wait = pin!(ticket.wait_after_start(queue, self.class_permit_count));
        while self._class_turn.is_none() {
            if self._stack_permit.is_some() {
                let result = timeout(CLASS_POLL_INTERVAL, &mut wait).await;
                self._class_turn = result.ok().transpose()?;
            }
            if self._stack_permit.is_none() || catch_up_clock.estimate_time() > self.run_time {
                discard_progress();
                self.run_time = Duration::ZERO;
                if self._class_turn.is_none() {
                    self._class_turn = Some(wait.await?);
                }
                break;
            }
        }
        Ok(())
    }

    fn record_cheap_run_time(&self) {
        if self.class == CostClass::Cheap {
            let sample = self.run_time.min(MAX_SAMPLE);
            MEAN_RUN_TIME
                .set((MEAN_RUN_TIME.get() * (MEAN_SEARCH_COUNT - 1) + sample) / MEAN_SEARCH_COUNT);
        }
    }
}

impl Drop for LoopTurn {
    fn drop(&mut self) {
        self.record_cheap_run_time();
    }
}

/// Makes the current thread's loop poll again after one slice. Its polls then answer searches too, for
/// less CPU time than its own searches take.
pub fn record_forwarded_batch() {
    HAS_FORWARDED.set(true);
}

async fn poll_sockets_if_due() {
    if SEARCH_TIME.get() >= POLL_SEARCH_TIME.get() {
        poll_sockets().await;
    }
}

/// Resumes once the loop has polled its sockets, and has run the tasks that were ready.
async fn poll_sockets() {
    // Commits preempt the loop, and must not make their own writes wait longer for the next poll.
    let (start_time, start_search_time) = (read_thread_cpu_time(), SEARCH_TIME.get());
    let must_pause = must_yield_to_writes();
    match must_pause {
        true => sleep(WRITE_PAUSE).await,
        false => task::yield_now().await,
    }
    let poll_time =
        (read_thread_cpu_time() - start_time).saturating_sub(SEARCH_TIME.get() - start_search_time);
    let budget = (poll_time * SEARCH_TIME_RATIO).clamp(SLICE, MAX_SEARCH_BUDGET);
    let budget = if HAS_FORWARDED.take() || must_pause {
        SLICE
    } else {
        budget
    };
    POLL_SEARCH_TIME.set(SEARCH_TIME.get() + budget);
}

#[cfg(test)]
mod tests {
    use crate::admission::{Admission, Arrival};
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::{Duration, Instant};
    use tokio::task::JoinSet;
    use vecgraft_model::CommandError;
    use vecgraft_store::CatchUpClock;
    use vecgraft_threads::{BusyCore, WRITE_PAUSE, get_core_count};

    #[derive(Default)]
    struct Counts {
        slice_count: AtomicUsize,
        discard_count: AtomicUsize,
    }

    /// Uses whole slices until it fails.
    async fn run_endless_search(
        admission: Arc<Admission>,
        timeout: Option<Duration>,
        counts: Arc<Counts>,
    ) -> Result<(), CommandError> {
        let ticket = admission.admit_search(0, Arrival::default(), timeout)?;
        let mut turn = ticket.wait_for_loop_turn(false).await?;
        loop {
            let discard_progress = || _ = counts.discard_count.fetch_add(1, Relaxed);
            turn.wait_for_next_slice(&ticket, discard_progress).await?;
            turn.run_slice(|end_time| while Instant::now() < end_time {});
            counts.slice_count.fetch_add(1, Relaxed);
        }
    }

    #[tokio::test]
    async fn run_cheap_searches_beside_endless_ones_of_which_a_bounded_number_keep_progress() {
        let (admission, counts) = (Arc::new(Admission::new(1)), Arc::<Counts>::default());
        let start_search = |_| run_endless_search(admission.clone(), None, counts.clone());
        let mut searches = JoinSet::from_iter((0..20).map(start_search));
        while counts.discard_count.load(Relaxed) < 4 {
            tokio::task::yield_now().await;
        }
        let old_count = counts.slice_count.load(Relaxed);
        let cheap_search = tokio::spawn(async move {
            let ticket = admission.admit_search(0, Arrival::default(), None).unwrap();
            ticket.wait_for_loop_turn(false).await.unwrap();
            counts.slice_count.load(Relaxed)
        });
        assert!(cheap_search.await.unwrap() <= old_count + 3);
        assert!(searches.try_join_next().is_none());
    }

    #[tokio::test]
    async fn keep_the_progress_of_exactly_16_waiting_searches() {
        let (admission, counts) = (Arc::new(Admission::new(1)), Arc::<Counts>::default());
        let state = &admission.event_loops[0];
        let queues = [&state.medium_class_queue, &state.long_class_queue];
        let _turns = queues.map(|queue| queue.try_take_turn(super::PERMITS_PER_CORE));
        let start_search = |_| run_endless_search(admission.clone(), None, counts.clone());
        let _searches = JoinSet::from_iter((0..20).map(start_search));
        while queues
            .iter()
            .map(|queue| queue.get_waiter_count())
            .sum::<u32>()
            < 20
        {
            tokio::task::yield_now().await;
        }
        assert_eq!(counts.discard_count.load(Relaxed), 4);
    }

    #[tokio::test]
    async fn discard_the_progress_of_a_waiting_search_once_writes_outweigh_it() {
        let (admission, counts) = (Arc::new(Admission::new(1)), Arc::<Counts>::default());
        let state = &admission.event_loops[0];
        let _turns = [&state.medium_class_queue, &state.long_class_queue]
            .map(|queue| queue.try_take_turn(super::PERMITS_PER_CORE));
        let _search = tokio::spawn(run_endless_search(admission.clone(), None, counts.clone()));
        let write_documents = async {
            while counts.discard_count.load(Relaxed) == 0 {
                CatchUpClock::record_changed_documents(10_000);
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        (super::timeout(Duration::from_secs(30), write_documents).await).unwrap();
    }

    /// Each slice takes 50 ms, and stands for as many writes as take 10 ms to learn of. Returns the slices of
    /// other searches since its last start, and its restarts.
    async fn run_long_search(
        admission: Arc<Admission>,
        slice_count: Arc<AtomicUsize>,
    ) -> (usize, usize) {
        const SLICE_COUNT: usize = 40;
        let ticket = admission.admit_search(0, Arrival::default(), None).unwrap();
        let mut turn = ticket.wait_for_loop_turn(false).await.unwrap();
        let (mut own_count, mut start_count, mut restart_count) = (0, slice_count.load(Relaxed), 0);
        while own_count < SLICE_COUNT {
            turn.run_time += Duration::from_millis(50);
            CatchUpClock::record_changed_documents(10_000);
            slice_count.fetch_add(1, Relaxed);
            own_count += 1;
            let mut must_restart = false;
            (turn
                .wait_for_next_slice(&ticket, || must_restart = true)
                .await)
                .unwrap();
            if must_restart {
                (own_count, start_count) = (0, slice_count.load(Relaxed));
                restart_count += 1;
            }
        }
        (
            slice_count.load(Relaxed) - start_count - SLICE_COUNT,
            restart_count,
        )
    }

    #[tokio::test]
    async fn keep_the_position_of_a_long_search_young_however_many_wait() {
        const SEARCH_COUNT: usize = 8;
        let (admission, slice_count) = (Arc::new(Admission::new(1)), Arc::default());
        let start_search = |_| run_long_search(admission.clone(), Arc::clone(&slice_count));
        let searches = JoinSet::from_iter((0..SEARCH_COUNT).map(start_search));
        for (foreign_slice_count, restart_count) in searches.join_all().await {
            assert!(foreign_slice_count < SEARCH_COUNT && restart_count <= 1);
        }
    }

    #[tokio::test]
    async fn pause_after_each_slice_while_writes_use_all_cores() {
        const SLICE_COUNT: u32 = 8;
        let _cores = Vec::from_iter((0..get_core_count()).map(|_| BusyCore::count_for_writes()));
        let (start_time, counts) = (Instant::now(), Arc::<Counts>::default());
        let search = run_endless_search(Admission::new(1).into(), None, counts.clone());
        let _search = tokio::spawn(search);
        while counts.slice_count.load(Relaxed) <= SLICE_COUNT as usize {
            tokio::task::yield_now().await;
        }
        assert!(start_time.elapsed() >= SLICE_COUNT * WRITE_PAUSE);
    }

    #[tokio::test]
    async fn queue_routed_searches_beyond_those_of_one_poll() {
        let admission = Admission::new(1);
        let tickets = Vec::from_iter((0..20).map(|_| admission.admit_read(0)));
        let mut turns = Vec::from_iter(
            (tickets.iter()).map(|ticket| Box::pin(ticket.wait_for_routing_turn(16))),
        );
        turns.retain_mut(|turn| futures_util::FutureExt::now_or_never(turn).is_none());
        assert_eq!(admission.event_loops[0].count_searches(), 4);
        assert!(futures_util::future::try_join_all(turns).await.is_ok());
    }

    #[tokio::test]
    async fn end_a_search_that_has_begun_at_its_timeout() {
        let timeout = Some(Duration::from_millis(20));
        let search = run_endless_search(Admission::new(1).into(), timeout, Arc::default());
        let result = tokio::spawn(search).await.unwrap();
        assert!(matches!(result, Err(CommandError::Timeout(_))));
    }
}
