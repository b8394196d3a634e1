//! Keeps the local log and store current on a node that does not take part in Raft: it resumes
//! from the local log where it can, and fetches a snapshot where it must.
//!
//! Invariant: local data is discarded only once a donor has promised a replacement.

use super::receiver::{Stream, StreamEnd};
use crate::NodeError;
use crate::context::Context;
use crate::local_state::Event;
use crate::topology::compute_tree_level;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;
use tokio::task::block_in_place;
use tokio::time::sleep;
use vecgraft_lifecycle::{FollowerAction, PrimaryView, State};
use vecgraft_model::{HistoryRelation, Lineage, LogIndex, NodeAddress, Position};
use vecgraft_store::LoadedStore;

const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_SYNC_RETRY_DELAY: Duration = Duration::from_millis(500);
/// How often a node that streams from the primary retries its assigned upstream node.
const UPSTREAM_RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// A node needs two polls to become another's upstream node.
const TREE_LEVEL_DELAY: Duration = Duration::from_millis(150);

/// Where a snapshot that is being fetched starts.
struct SnapshotStart {
    lineage: Lineage,
    position: Position,
    /// The node that pins its log from `position` on.
    origin: NodeAddress,
}

pub(crate) async fn run_follower(context: Arc<Context>, snapshots: Sender<LoadedStore>) {
    let local = &context.local;
    let lifecycle = local
        .wait_for_lifecycle(|lifecycle| {
            lifecycle.store.is_some() || lifecycle.state == State::Empty
        })
        .await;
    let (has_store, generation) = (lifecycle.store.is_some(), lifecycle.generation);
    drop(lifecycle);
    if has_store && context.log.get_bounds().last_index > 0 {
        tokio::select! {
            () = follow_history(&context, None) => {}
            _ = local.wait_for_lifecycle(|lifecycle| lifecycle.generation != generation) => {}
        }
    }
    let mut retry_delay = RECONNECT_DELAY;
    loop {
        if let Err(error) = sync_and_follow(&context, &snapshots).await {
            report_problem(
                &context,
                format!("the sync failed and will be retried: {error}"),
            );
        }
        sleep(retry_delay).await;
        retry_delay = (2 * retry_delay).min(MAX_SYNC_RETRY_DELAY);
    }
}

/// Replaces the local data with a snapshot, and follows the stream until another one is needed.
async fn sync_and_follow(
    context: &Context,
    snapshots: &Sender<LoadedStore>,
) -> Result<(), NodeError> {
    let local = &context.local;
    if local.get_lifecycle().is_snapshot_rejected {
        context.get_transfer().scrub_donors().await;
        context.handle_event(Event::DonorsScrubbed);
    }
    let primary = context.topology.wait_for_primary().await;
    let fetch = context
        .get_transfer()
        .begin_fetch(context.get_store_options(), context.get_loader_options())
        .await?;
    let cursor = fetch.get_manifest().get_cursor();
    let tree_level = compute_tree_level(fetch.count_other_members());
    let start = SnapshotStart {
        lineage: fetch.get_manifest().get_lineage().clone(),
        position: cursor.position,
        origin: fetch.get_origin_address(),
    };
    if primary.relate_history(&start.lineage, start.position) != HistoryRelation::Prefix {
        let primary = primary.address.clone();
        return Err(NodeError::ForeignSnapshot { primary });
    }
    tracing::info!(position = %cursor.position, tree_level, "fetching a snapshot");
    let generation = discard_local_data(context, cursor.log_index).await?;

    let load_snapshot = async {
        let loaded = fetch.run().await?;
        // No await separates the hand-over from its effect, so a cancelled follower leaves no
        // snapshot in the channel.
        block_in_place(|| {
            snapshots.send(loaded).expect("the applier never exits");
            let is_installed = local.wait_for_lifecycle(|lifecycle| {
                lifecycle.state != State::Empty || lifecycle.generation != generation
            });
            context.runtime.block_on(is_installed);
        });
        local
            .wait_for_lifecycle(|lifecycle| lifecycle.generation != generation)
            .await;
        Ok(())
    };
    // Nodes that start together would all stream from the primary until the tree has formed.
    let follow_stream = async {
        sleep(TREE_LEVEL_DELAY * tree_level).await;
        follow_history(context, Some(&start)).await;
    };
    tokio::select! {
        result = load_snapshot => result,
        () = follow_stream => Ok(()),
    }
}

/// Drops the store and the checkpoint, and empties the log so that it can receive the entry
/// `snapshot_index`. Returns the lifecycle's new generation.
async fn discard_local_data(context: &Context, snapshot_index: LogIndex) -> Result<u64, NodeError> {
    reset_stream(context);
    context.handle_event(Event::SnapshotPromised);
    let is_empty = context
        .local
        .wait_for_lifecycle(|lifecycle| lifecycle.state == State::Empty);
    let generation = is_empty.await.generation;
    block_in_place(|| {
        // The checkpoint goes first: after a crash it must never meet a log that does not follow it.
        if let Some(checkpoints) = &*context.checkpoints.lock() {
            checkpoints.discard()?;
        }
        context.log.reset(snapshot_index.max(1))?;
        Ok(generation)
    })
}

/// Streams the primary's history into the log, across failovers. Returns when the log cannot be
/// continued and the local data may be replaced.
///
/// `snapshot` gives the local history while there is no store yet.
async fn follow_history(context: &Context, snapshot: Option<&SnapshotStart>) {
    let (local, origin) = (&context.local, snapshot.map(|start| &start.origin));
    let history = snapshot.map(|start| (&start.lineage, start.position));
    let mut is_log_refused = false;
    loop {
        let primary = context.topology.wait_for_primary().await;
        let commit_index = context.log.get_bounds().commit_index;
        let action = (local.get_lifecycle()).get_follower_action(
            &primary,
            history,
            commit_index,
            is_log_refused,
        );
        match action {
            FollowerAction::Stream => {
                is_log_refused = stream_from_primary(context, &primary, origin).await
            }
            FollowerAction::WaitForApplier => {
                local.wait_for_cursor(|c| c.log_index >= commit_index).await;
            }
            FollowerAction::FetchSnapshot {
                fork_position: None,
            } => return,
            FollowerAction::FetchSnapshot {
                fork_position: Some(fork_position),
            } => {
                return tracing::warn!(%fork_position, "FAILOVER FORCE abandoned the writes after fork_position");
            }
            // The topology client reports the divergence and looks for another primary.
            FollowerAction::WaitForOtherPrimary => is_log_refused = false,
        }
        if !is_log_refused {
            sleep(RECONNECT_DELAY).await;
        }
    }
}

/// Streams until `primary` is replaced or a connection fails. Returns true if not even the primary
/// can continue the local log.
async fn stream_from_primary(
    context: &Context,
    primary: &PrimaryView,
    origin: Option<&NodeAddress>,
) -> bool {
    let mut stream = match open_first_stream(context, primary, origin).await {
        Ok(stream) => stream,
        Err(end) => return report_end(context, &primary.address, primary, end),
    };
    loop {
        let upstream = stream.upstream.clone();
        tokio::select! {
            end = stream.receive_entries(context) => {
                return report_end(context, &upstream, primary, end);
            }
            () = context.topology.wait_for_next_leadership(primary) => return false,
            next_stream = open_assigned_stream(context, primary, &upstream) => stream = next_stream,
        }
    }
}

/// Opens a stream from the assigned upstream node, the snapshot's `origin`, or else the primary.
async fn open_first_stream(
    context: &Context,
    primary: &PrimaryView,
    origin: Option<&NodeAddress>,
) -> Result<Stream, StreamEnd> {
    let mut slow_upstreams = Vec::new();
    let upstreams = [&primary.upstream].into_iter().chain(origin);
    for upstream in upstreams.filter(|upstream| **upstream != primary.address) {
        let stream = Stream::open(context, upstream, primary);
        match tokio::time::timeout(UPSTREAM_RETRY_INTERVAL, stream).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(_)) => {}
            Err(_) => slow_upstreams.push(upstream),
        }
    }
    let result = Stream::open(context, &primary.address, primary).await;
    if matches!(result, Err(StreamEnd::Purged)) {
        // A distant node may be the only one with the entries, and the alternative is a new sync.
        for upstream in slow_upstreams {
            if let Ok(stream) = Stream::open(context, upstream, primary).await {
                return Ok(stream);
            }
        }
    }
    result
}

/// Resolves once the assigned upstream node differs from `current_upstream` and can take over.
async fn open_assigned_stream(
    context: &Context,
    primary: &PrimaryView,
    current_upstream: &str,
) -> Stream {
    loop {
        sleep(UPSTREAM_RETRY_INTERVAL).await;
        if let Some(view) = context.topology.get_primary()
            && view.upstream != current_upstream
            && let Ok(stream) = Stream::open(context, &view.upstream, primary).await
        {
            return stream;
        }
    }
}

fn report_end(context: &Context, upstream: &str, primary: &PrimaryView, end: StreamEnd) -> bool {
    let needs_snapshot =
        upstream == primary.address && matches!(end, StreamEnd::Purged | StreamEnd::Conflict);
    if !matches!(end, StreamEnd::NotReady) {
        report_problem(context, format!("cannot stream from {upstream}: {end}"));
    }
    needs_snapshot
}

/// Records `problem` for operators, and logs it unless it is a repetition.
fn report_problem(context: &Context, problem: String) {
    let previous = context
        .local
        .diagnostics
        .lock()
        .stream_problem
        .replace(problem.clone());
    if previous.as_ref() != Some(&problem) {
        tracing::warn!("{problem}");
    }
}

pub(crate) fn reset_stream(context: &Context) {
    context.handle_event(Event::StreamAccepted(None));
    let mut diagnostics = context.local.diagnostics.lock();
    (diagnostics.upstream, diagnostics.stream_problem) = (None, None);
}
