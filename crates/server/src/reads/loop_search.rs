//! Runs a search on an event loop, on a stack of its own. The loop serves others between its slices, and
//! while it waits for its vectors.

use super::output::{PoolEntry, ReadFailure};
use super::pool_reads::CONTENTION_POLL_INTERVAL;
use super::scratch::{ScratchList, SearchScratch};
use crate::admission::{CostClass, Handover, Ticket};
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason};
use crate::server::Server;
use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use vecgraft_cluster::Node;
use vecgraft_model::{CommandError, ReadCommand, SearchRequest, SearchResponse};
use vecgraft_store::{
    CancellationGuard, ReadMeter, ReadScheduler, ReplyCharge, Shortage, Store, run_scheduled,
};
use vecgraft_suspension::{JobStack, SuspendableJob, pause_job};

thread_local! {
    static SPARE_SCRATCH: RefCell<ScratchList> = RefCell::default();
    /// Of the search that is running.
    static SLICE_END_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

struct SliceScheduler;

impl ReadScheduler for SliceScheduler {
    fn is_due(&self) -> bool {
        (SLICE_END_TIME.get()).is_none_or(|end_time| Instant::now() >= end_time)
    }

    fn schedule_read(&mut self) -> bool {
        pause_job()
    }
}

type SearchOutput = (
    Box<SearchRequest>,
    Box<SearchScratch>,
    Result<(Result<(), CommandError>, ReplyCharge), Shortage>,
);

/// Takes the search out of `request`. The job returns it.
fn start_search(
    stack: JobStack,
    store: Arc<Store>,
    request: &mut ReadRequest,
) -> (SuspendableJob<SearchOutput>, CancellationGuard) {
    let Some(ReadCommand::Search(search)) = request.reads.pop() else {
        panic!("request.reads must be one search");
    };
    let cancellation = CancellationGuard::default();
    let run_search = cancellation.wrap_read(move |(): &()| {
        let mut scratch = SPARE_SCRATCH.with_borrow_mut(ScratchList::take_scratch);
        let (_, result) = run_scheduled(SliceScheduler, || {
            ReadMeter::default().run_read(|| scratch.run_search(&store, &search))
        });
        (search, scratch, result)
    });
    (SuspendableJob::new(stack, || run_search(&())), cancellation)
}

/// Serves the client of a search while that waits.
trait Waiter: Send {
    fn serve_until<T: Send>(
        &mut self,
        reason: WaitReason,
        future: impl Future<Output = T> + Send,
    ) -> impl Future<Output = Result<T, CloseReason>> + Send;
}

impl<R: Requester> Waiter for R {
    fn serve_until<T: Send>(
        &mut self,
        reason: WaitReason,
        future: impl Future<Output = T> + Send,
    ) -> impl Future<Output = Result<T, CloseReason>> + Send {
        self.wait_for(reason, future)
    }
}

/// The client is on another event loop.
struct DetachedWaiter;

impl Waiter for DetachedWaiter {
    async fn serve_until<T: Send>(
        &mut self,
        _: WaitReason,
        future: impl Future<Output = T> + Send,
    ) -> Result<T, CloseReason> {
        Ok(future.await)
    }
}

/// Writes the reply to `request`, a single search, or returns how it must begin again on the pool.
pub(super) async fn try_search_on_loop(
    server: &Server,
    requester: &mut impl Requester,
    ticket: &Ticket<'_>,
    request: &mut ReadRequest,
) -> Result<Option<PoolEntry>, ReadFailure> {
    // The event loop of a search from a link has been selected already.
    let handover =
        (requester.find_client()).and_then(|_| ticket.start_handover(requester.get_loop_index()));
    if let Some(handover) = handover {
        return Box::pin(search_on_other_loop(server, requester, handover, request)).await;
    }
    let (scratch, _charge) = match run_search(&server.node, requester, ticket, request).await? {
        Ok(output) => output,
        Err(pool_entry) => return Ok(Some(pool_entry)),
    };
    let pool_entry = try_write_response(requester, request, &scratch.response);
    return_scratch(scratch, server.event_loops.len());
    Ok(pool_entry)
}

async fn search_on_other_loop(
    server: &Server,
    requester: &mut impl Requester,
    handover: Handover,
    request: &mut ReadRequest,
) -> Result<Option<PoolEntry>, ReadFailure> {
    let (node, admission) = (server.node.clone(), server.admission.clone());
    let (loop_index, loop_count) = (handover.loop_index, server.event_loops.len());
    let mut moved_request = ReadRequest {
        reads: std::mem::take(&mut request.reads),
        ..ReadRequest::default()
    };
    let task = server.event_loops[loop_index].runtime.spawn(async move {
        let ticket = handover.into_ticket(&admission);
        let result = run_search(&node, &mut DetachedWaiter, &ticket, &mut moved_request).await?;
        let result = result.map(|(mut scratch, charge)| {
            let response = scratch.take_response();
            return_scratch(scratch, loop_count);
            (response, charge)
        });
        Ok::<_, ReadFailure>((moved_request.reads, result))
    });
    let mut task = AbortOnDropHandle::new(task);
    let result;
    (request.reads, result) = loop {
        let is_contended = server.admission.is_loop_contended(loop_index);
        let wait = timeout(CONTENTION_POLL_INTERVAL, &mut task);
        if let Ok(output) = requester
            .wait_for(WaitReason::Execution { is_contended }, wait)
            .await?
        {
            break output.expect("an event loop runs until the process exits")?;
        }
    };
    Ok(result.map_or_else(Some, |(response, _charge)| {
        try_write_response(requester, request, &response)
    }))
}

fn return_scratch(scratch: Box<SearchScratch>, loop_count: usize) {
    SPARE_SCRATCH.with_borrow_mut(|list| list.return_scratch(scratch, loop_count));
}

fn try_write_response(
    requester: &mut impl Requester,
    request: &ReadRequest,
    response: &SearchResponse,
) -> Option<PoolEntry> {
    if !requester.try_reserve_reply(response.get_max_encoded_bytes()) {
        return Some(CostClass::Cheap.into());
    }
    requester.write_search_response(&request.shape, response);
    None
}

/// Must be called on the event loop of `ticket`. The scratch memory has the response.
async fn run_search(
    node: &Node,
    waiter: &mut impl Waiter,
    ticket: &Ticket<'_>,
    request: &mut ReadRequest,
) -> Result<Result<(Box<SearchScratch>, ReplyCharge), PoolEntry>, ReadFailure> {
    // `serve_until` would hold two copies of a future that is not pinned here.
    let mut turn = {
        let may_suspend = node.get_serving_store()?.may_block_on_vectors();
        let turn = pin!(ticket.wait_for_loop_turn(may_suspend));
        waiter.serve_until(WaitReason::Queue, turn).await??
    };
    let store = node.get_serving_store()?.clone();
    let Ok(stack) = JobStack::take_spare() else {
        return Ok(Err(CostClass::Cheap.into()));
    };
    let (mut job, mut _cancellation) = start_search(stack, store, request);
    let (search, scratch, result) = loop {
        let reason = WaitReason::Execution {
            is_contended: ticket.is_loop_contended(),
        };
        let mut discarded_search = None;
        let run_slice = async {
            let slice = poll_fn(|context| {
                let output = turn.run_slice(|end_time| {
                    SLICE_END_TIME.set(Some(end_time));
                    job.poll_until_pause(context)
                });
                if output.is_pending() {
                    turn.release_turn(ticket);
                }
                output
            });
            let output = slice.await;
            if output.is_none() {
                let discard_progress = || discarded_search = Some(job.finish_early().0);
                turn.wait_for_next_slice(ticket, discard_progress).await?;
            }
            Ok(output)
        };
        let output = {
            let run_slice = pin!(ticket.run_until_deadline(run_slice));
            waiter.serve_until(reason, run_slice).await?.flatten()?
        };
        if let Some(output) = output {
            break output;
        }
        let Some(search) = discarded_search else {
            continue;
        };
        request.reads.push(ReadCommand::Search(search));
        let Ok(stack) = JobStack::take_spare() else {
            return Ok(Err(CostClass::MediumKnn.into()));
        };
        (job, _cancellation) = start_search(stack, node.get_serving_store()?.clone(), request);
    };
    request.reads.push(ReadCommand::Search(search));
    match result {
        Ok((Ok(()), charge)) => Ok(Ok((scratch, charge))),
        Ok((Err(error), _)) if error.is_loading() => Ok(Err(CostClass::MediumKnn.into())),
        Ok((Err(error), _)) => Err(error.into()),
        Err(shortage) => Ok(Err(shortage.into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::process::{DumpableBehavior, Signal, set_dumpable_behavior};
    use std::hint::black_box;
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    const CHILD_VARIABLE: &str = "VECGRAFT_TEST_OVERFLOWS_STACK";

    fn overflow_stack(depth: u64) -> u64 {
        match black_box(true) {
            true => black_box(overflow_stack(depth + 1)) + 1,
            false => depth,
        }
    }

    #[test]
    fn report_an_overflow_of_the_stack_of_a_search() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            vecgraft_threads::install_fatal_signal_handlers().unwrap();
            set_dumpable_behavior(DumpableBehavior::NotDumpable).unwrap();
            SuspendableJob::new(JobStack::take_spare().unwrap(), || overflow_stack(0))
                .finish_early();
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("report_an_overflow_of_the_stack_of_a_search");
        let output = child.env(CHILD_VARIABLE, "1").output().unwrap();
        assert_eq!(output.status.signal(), Some(Signal::SEGV.as_raw()));
        let text = String::from_utf8_lossy(&output.stderr);
        assert!(text.contains("fatal: SIGSEGV in thread "), "{text}");
    }
}
