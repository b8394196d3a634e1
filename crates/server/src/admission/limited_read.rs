//! Ends any wait of a read at its deadline.

use super::ticket::{CLASS_POLL_INTERVAL, Ticket};
use pin_project_lite::pin_project;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Instant;
use tokio::time::{Sleep, sleep_until};
use vecgraft_model::CommandError;

pin_project! {
    /// Each caller's future contains this one, and is copied for each search. So it has no timer until `read` waits.
    pub struct LimitedRead<'a, Read> {
        #[pin]
        read: Read,
        ticket: &'a Ticket<'a>,
        timer: Option<Pin<Box<Sleep>>>,
    }
}

impl<'a, Read> LimitedRead<'a, Read> {
    pub(super) fn new(ticket: &'a Ticket<'a>, read: Read) -> Self {
        Self {
            read,
            ticket,
            timer: None,
        }
    }
}

impl<Read: Future> Future for LimitedRead<'_, Read> {
    type Output = Result<Read::Output, CommandError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let this = self.project();
        if let Poll::Ready(output) = this.read.poll(context) {
            return Poll::Ready(Ok(output));
        }
        let deadline = &this.ticket.deadline;
        let Some(check_time) = deadline.get_end_time().or(deadline.get_reply_time()) else {
            return Poll::Pending;
        };
        let timer = (this.timer).get_or_insert_with(|| Box::pin(sleep_until(check_time.into())));
        loop {
            ready!(timer.as_mut().poll(context));
            this.ticket.check_end_time()?;
            // An overload can still begin.
            (timer.as_mut()).reset((Instant::now() + CLASS_POLL_INTERVAL).into());
        }
    }
}
