//! Lets a read pause, or wait for a holder or a disk, without blocking its event loop, and without being written
//! as a future: it runs on a stack of its own. Handing it to a pool thread and back costs half as
//! much again as a search; see `journal/vector-holders.md`.
//!
//! Invariant: `CURRENT_JOB` is set exactly while the thread executes a job's stack.
#![allow(unsafe_code)]

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use send_wrapper::SendWrapper;
use std::cell::{Cell, RefCell};
use std::io;
use std::pin::pin;
use std::ptr::NonNull;
use std::task::{Context, Poll, Waker};
use vecgraft_memory::reply_budget::run_unmetered;
use vecgraft_model::cancellation::suspend_read;

/// That of a thread. Only the pages that a job touches take memory.
const STACK_BYTES: usize = 2 << 20;

/// What a job is resumed with. `None` cancels it.
type Resumption = Option<Waker>;

/// Why a job has returned to its caller before its end.
enum Suspension {
    Paused,
    /// Its waker will be called.
    Waiting,
}

struct RunningJob {
    yielder: NonNull<Yielder<Resumption, Suspension>>,
    waker: Resumption,
}

thread_local! {
    static CURRENT_JOB: Cell<Option<RunningJob>> = const { Cell::new(None) };
    static HAS_JOB_BACKLOG: Cell<bool> = const { Cell::new(false) };
    static SPARE_STACKS: RefCell<Vec<DefaultStack>> = RefCell::default();
}

pub struct JobStack(DefaultStack);

impl JobStack {
    /// Maps a new stack if this thread has no spare one.
    pub fn take_spare() -> io::Result<Self> {
        let stack = SPARE_STACKS.with_borrow_mut(Vec::pop);
        (stack.map_or_else(|| DefaultStack::new(STACK_BYTES), Ok)).map(Self)
    }
}

/// A blocking function that is polled. It panics if it is polled or dropped on another thread than its
/// creator. When it is dropped early, the function runs to its end, and its requests fail.
pub struct SuspendableJob<T: 'static>(SendWrapper<Option<Coroutine<Resumption, Suspension, T>>>);

impl<T: 'static> SuspendableJob<T> {
    /// `job` must hold no lock while it pauses or reads a vector, because other jobs then run on its thread.
    pub fn new(stack: JobStack, job: impl FnOnce() -> T + 'static) -> Self {
        let coroutine = Coroutine::with_stack(stack.0, |yielder, waker| {
            let yielder = NonNull::from(yielder);
            CURRENT_JOB.set(Some(RunningJob { yielder, waker }));
            let _reset = ResetOnDrop;
            job()
        });
        Self(SendWrapper::new(Some(coroutine)))
    }

    /// Is ready with `None` when the job calls [`pause_job`].
    pub fn poll_until_pause(&mut self, context: &mut Context<'_>) -> Poll<Option<T>> {
        self.resume_job(Some(context.waker().clone()))
    }

    /// Runs the job to its end, while its pauses and its requests fail.
    pub fn finish_early(&mut self) -> T {
        let Poll::Ready(Some(output)) = self.resume_job(None) else {
            panic!("a cancelled job must not be suspended");
        };
        output
    }

    fn resume_job(&mut self, waker: Resumption) -> Poll<Option<T>> {
        let coroutine = self.0.as_mut().expect("the job must not have finished");
        match coroutine.resume(waker) {
            CoroutineResult::Yield(Suspension::Paused) => Poll::Ready(None),
            CoroutineResult::Yield(Suspension::Waiting) => Poll::Pending,
            CoroutineResult::Return(output) => {
                let stack = self.0.take_if(|_| true).map(Coroutine::into_stack);
                SPARE_STACKS.with_borrow_mut(|stacks| stacks.extend(stack));
                Poll::Ready(Some(output))
            }
        }
    }
}

struct ResetOnDrop;

impl Drop for ResetOnDrop {
    fn drop(&mut self) {
        CURRENT_JOB.take();
    }
}

/// A suspended stack cannot be unwound, because a release build aborts on a panic.
impl<T: 'static> Drop for SuspendableJob<T> {
    fn drop(&mut self) {
        if (self.0.as_ref()).is_some_and(|coroutine| !coroutine.done()) {
            self.finish_early();
        }
    }
}

/// Call it when a job begins to wait. `true` says that this thread has so many other jobs to begin that the
/// request of that job may wait for theirs.
pub fn set_job_backlog(has_backlog: bool) {
    HAS_JOB_BACKLOG.set(has_backlog);
}

pub fn has_job_backlog() -> bool {
    HAS_JOB_BACKLOG.get()
}

pub fn is_in_job() -> bool {
    let job = CURRENT_JOB.take();
    let is_in_job = job.is_some();
    CURRENT_JOB.set(job);
    is_in_job
}

impl RunningJob {
    /// `self` must have been taken from `CURRENT_JOB` by the caller.
    fn suspend_job(&mut self, suspension: Suspension) {
        // SAFETY: By the module's invariant, this code runs on the stack of the job that owns
        // `yielder`, which lives until that job's function returns.
        let yielder = unsafe { self.yielder.as_ref() };
        self.waker = run_unmetered(|| suspend_read(|| yielder.suspend(suspension)));
    }
}

/// Returns to the caller of the job until it is polled again. Returns false if the job is cancelled.
pub fn pause_job() -> bool {
    let mut job = CURRENT_JOB
        .take()
        .expect("pause_job must be called in a job");
    if job.waker.is_some() {
        job.suspend_job(Suspension::Paused);
    }
    let is_resumed = job.waker.is_some();
    CURRENT_JOB.set(Some(job));
    is_resumed
}

/// Suspends the calling job until `future` is ready. Returns `None` if the job is cancelled, or if
/// there is none.
pub fn suspend_until<T>(future: impl Future<Output = T>) -> Option<T> {
    let (mut job, mut future) = (CURRENT_JOB.take()?, pin!(future));
    let mut output = None;
    while let Some(waker) = &job.waker {
        if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(waker)) {
            output = Some(value);
            break;
        }
        job.suspend_job(Suspension::Waiting);
    }
    CURRENT_JOB.set(Some(job));
    output
}
