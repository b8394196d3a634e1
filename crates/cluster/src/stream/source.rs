//! Chooses the node that the log is streamed from: the assigned parent, and another node only while
//! the parent cannot continue the log.

use super::receiver::{Stream, StreamEnd};
use super::report_problem;
use crate::context::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use std::future::pending;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use vecgraft_lifecycle::PrimaryView;
use vecgraft_model::NodeAddress;

/// The first and the longest pause between attempts on the parent.
const PARENT_RETRY_DELAYS: (Duration, Duration) =
    (Duration::from_millis(50), Duration::from_millis(300));
/// A parent that syncs together with its child gets this long to open its own stream.
const PARENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The first and the longest pause between rounds of attempts on other nodes.
const SUBSTITUTE_RETRY_DELAYS: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_secs(4));
/// The next substitute is asked after this long without an answer.
const SUBSTITUTE_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// Ready nodes that are asked before the primary.
const RANDOM_SUBSTITUTE_COUNT: usize = 2;

/// Streams until `primary` is replaced or a connection fails. Returns true if not even the primary
/// can continue the local log. `origin` pins the log of a snapshot that is being fetched.
pub(super) async fn stream_from_tree(
    context: &Context,
    primary: &PrimaryView,
    origin: Option<&NodeAddress>,
) -> bool {
    let stream_entries = async {
        let refusal_signal = Notify::new();
        let open_substitute = async {
            let _ = timeout(PARENT_TIMEOUT, refusal_signal.notified()).await;
            open_substitute_stream(context, primary, origin).await
        };
        let mut stream = tokio::select! {
            stream = open_parent_stream(context, primary, None, &refusal_signal) => stream,
            stream = open_substitute => match stream {
                Some(stream) => stream,
                None => return true,
            },
        };
        loop {
            let upstream = stream.upstream.clone();
            let open_next = open_parent_stream(context, primary, Some(&upstream), &refusal_signal);
            tokio::select! {
                end = stream.receive_entries(context) => {
                    report_end(context, &upstream, &end);
                    return false;
                }
                next_stream = open_next => stream = next_stream,
            }
        }
    };
    tokio::select! {
        is_log_refused = stream_entries => is_log_refused,
        () = context.topology.wait_for_next_leadership(primary) => false,
    }
}

/// Resolves once the assigned parent differs from `current_upstream` and has continued the log.
/// Notifies `refusal_signal` when a parent says that it cannot.
async fn open_parent_stream(
    context: &Context,
    primary: &PrimaryView,
    current_upstream: Option<&str>,
    refusal_signal: &Notify,
) -> Stream {
    let topology = &context.topology;
    let retry_open = async |parent: &str| {
        if Some(parent) == current_upstream {
            return pending().await;
        }
        let (mut delay, max_delay) = PARENT_RETRY_DELAYS;
        loop {
            match Stream::open(context, parent, primary, false).await {
                Ok(stream) => return stream,
                Err(StreamEnd::Purged | StreamEnd::Conflict) => refusal_signal.notify_one(),
                Err(end) if current_upstream.is_none() => report_end(context, parent, &end),
                Err(_) => {}
            }
            sleep(delay).await;
            delay = max_delay.min(2 * delay);
        }
    };
    let mut parent = topology.wait_for_primary().await.upstream.clone();
    loop {
        parent = tokio::select! {
            stream = retry_open(&parent) => return stream,
            next_parent = topology.wait_for_other_upstream(&parent) => next_parent,
        };
    }
}

/// Returns `None` if the primary cannot continue the log, and no other node that was asked can.
async fn open_substitute_stream(
    context: &Context,
    primary: &PrimaryView,
    origin: Option<&NodeAddress>,
) -> Option<Stream> {
    let open_stream =
        async |source: NodeAddress| (Stream::open(context, &source, primary, true).await, source);
    let (mut delay, max_delay) = SUBSTITUTE_RETRY_DELAYS;
    loop {
        let mut sources = list_substitutes(context, primary, origin).into_iter();
        let mut attempts = FuturesUnordered::new();
        let (mut is_refused, mut is_any_busy) = (false, false);
        loop {
            attempts.extend(sources.next().map(open_stream));
            match timeout(SUBSTITUTE_HEDGE_DELAY, attempts.next()).await {
                Ok(Some((Ok(stream), _))) => return Some(stream),
                Ok(Some((Err(StreamEnd::Busy), _))) => is_any_busy = true,
                Ok(Some((Err(end), source))) if source == primary.address => {
                    report_end(context, &source, &end);
                    is_refused = matches!(end, StreamEnd::Purged | StreamEnd::Conflict);
                }
                Ok(None) => break,
                Ok(Some(_)) | Err(_) => {}
            }
        }
        if is_refused && !is_any_busy {
            return None;
        }
        sleep(delay).await;
        delay = max_delay.min(2 * delay);
    }
}

/// Lists `origin`, a few ready nodes and the primary.
fn list_substitutes(
    context: &Context,
    primary: &PrimaryView,
    origin: Option<&NodeAddress>,
) -> Vec<NodeAddress> {
    let is_third_node =
        |address: &NodeAddress| *address != primary.address && *address != context.config.address;
    let mut sources = Vec::from_iter(origin.cloned().filter(is_third_node));
    let ready_nodes = context
        .list_nodes()
        .into_iter()
        .filter(|node| node.is_ready);
    let others = (ready_nodes.map(|node| node.address))
        .filter(|address| is_third_node(address) && Some(address) != origin);
    sources.extend(others.sample(&mut rand::rng(), RANDOM_SUBSTITUTE_COUNT));
    sources.push(primary.address.clone());
    sources
}

fn report_end(context: &Context, upstream: &str, end: &StreamEnd) {
    if !matches!(end, StreamEnd::NotReady) {
        report_problem(context, format!("cannot stream from {upstream}: {end}"));
    }
}
