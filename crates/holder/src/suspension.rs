//! Lets a read wait for a holder without blocking its event loop, and without being written as a
//! future: it runs on a stack of its own. Handing it to a pool thread and back costs half as
//! much again as a search; see `journal/vector-holders.md`.
//!
//! Invariant: `CURRENT_JOB` is set exactly while the thread executes a job's stack.
#![allow(unsafe_code)]

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use send_wrapper::SendWrapper;
use std::cell::{Cell, RefCell};
use std::io;
use std::pin::{Pin, pin};
use std::ptr::NonNull;
use std::task::{Context, Poll, Waker};

/// That of a thread. Only the pages that a job touches take memory.
const STACK_BYTES: usize = 2 << 20;

/// What a job is resumed with. `None` cancels it.
type Resumption = Option<Waker>;

struct RunningJob {
    yielder: NonNull<Yielder<Resumption, ()>>,
    waker: Resumption,
}

thread_local! {
    static CURRENT_JOB: Cell<Option<RunningJob>> = const { Cell::new(None) };
    static SPARE_STACKS: RefCell<Vec<DefaultStack>> = RefCell::default();
}

/// A blocking function as a future. It panics if it is polled or dropped on another thread than its
/// creator. When it is dropped early, the function runs to its end, and its requests fail.
pub struct SuspendableJob<T: 'static>(SendWrapper<Option<Coroutine<Resumption, (), T>>>);

impl<T: 'static> SuspendableJob<T> {
    /// `job` must hold no lock while it asks a holder, because other jobs then run on its thread.
    pub fn new(job: impl FnOnce() -> T + 'static) -> io::Result<Self> {
        let stack = SPARE_STACKS.with_borrow_mut(Vec::pop);
        let stack = stack.map_or_else(|| DefaultStack::new(STACK_BYTES), Ok)?;
        let coroutine = Coroutine::with_stack(stack, |yielder, waker| {
            let yielder = NonNull::from(yielder);
            CURRENT_JOB.set(Some(RunningJob { yielder, waker }));
            let _reset = ResetOnDrop;
            job()
        });
        Ok(Self(SendWrapper::new(Some(coroutine))))
    }

    fn resume_job(&mut self, waker: Resumption) -> Option<T> {
        let CoroutineResult::Return(output) = self.0.as_mut()?.resume(waker) else {
            return None;
        };
        let stack = self.0.take_if(|_| true).map(Coroutine::into_stack);
        SPARE_STACKS.with_borrow_mut(|stacks| stacks.extend(stack));
        Some(output)
    }
}

struct ResetOnDrop;

impl Drop for ResetOnDrop {
    fn drop(&mut self) {
        CURRENT_JOB.take();
    }
}

impl<T: 'static> Unpin for SuspendableJob<T> {}

impl<T: 'static> Future for SuspendableJob<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        (self.resume_job(Some(context.waker().clone()))).map_or(Poll::Pending, Poll::Ready)
    }
}

/// A suspended stack cannot be unwound, because a release build aborts on a panic.
impl<T: 'static> Drop for SuspendableJob<T> {
    fn drop(&mut self) {
        if (self.0.as_ref()).is_some_and(|coroutine| !coroutine.done()) {
            self.resume_job(None);
        }
    }
}

pub(crate) fn is_in_job() -> bool {
    let job = CURRENT_JOB.take();
    let is_in_job = job.is_some();
    CURRENT_JOB.set(job);
    is_in_job
}

/// Suspends the calling job until `future` is ready. Returns `None` if the job is cancelled, or if
/// there is none.
pub(crate) fn suspend_until<T>(future: impl Future<Output = T>) -> Option<T> {
    let (mut job, mut future) = (CURRENT_JOB.take()?, pin!(future));
    let mut output = None;
    while let Some(waker) = &job.waker {
        if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(waker)) {
            output = Some(value);
            break;
        }
        // SAFETY: By the module's invariant, this code runs on the stack of the job that owns
        // `yielder`, which lives until that job's function returns.
        job.waker = unsafe { job.yielder.as_ref() }.suspend(());
    }
    CURRENT_JOB.set(Some(job));
    output
}
