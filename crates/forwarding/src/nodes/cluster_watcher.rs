//! Polls every node of a cluster for a router, and publishes the routes.

use super::reports::{PollResult, watch_node};
use super::router_list::RouterList;
use super::view::{ClusterView, Routes};
use parking_lot::{Mutex, MutexGuard};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Notify, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use vecgraft_model::NodeAddress;
use vecgraft_transport::Transport;

/// Bounds the work of the event loops, however many nodes report.
const MIN_PUBLICATION_INTERVAL: Duration = Duration::from_millis(20);

pub struct ClusterWatcher {
    pub routers: RouterList,
    view: Mutex<ClusterView>,
    view_changed: Notify,
    routes: watch::Sender<Routes>,
}

impl ClusterWatcher {
    pub fn new(seed_addresses: &[NodeAddress]) -> Arc<Self> {
        Arc::new(Self {
            routers: RouterList::default(),
            view: Mutex::new(ClusterView::new(seed_addresses)),
            view_changed: Notify::new(),
            routes: watch::Sender::default(),
        })
    }

    pub fn lock_view(&self) -> MutexGuard<'_, ClusterView> {
        self.view.lock()
    }

    pub fn watch_routes(&self) -> watch::Receiver<Routes> {
        self.routes.subscribe()
    }

    pub async fn watch_cluster(self: Arc<Self>, transport: Arc<Transport>) {
        let (mut tasks, mut logged_problem) = (HashMap::new(), None);
        loop {
            let mut old_tasks = std::mem::take(&mut tasks);
            for address in self.lock_view().list_addresses() {
                let task = old_tasks.remove(address).unwrap_or_else(|| {
                    let polls = self.clone().poll_node(transport.clone(), address.clone());
                    AbortOnDropHandle::new(tokio::spawn(polls))
                });
                tasks.insert(address.clone(), task);
            }
            drop(old_tasks);
            tokio::join!(
                sleep(MIN_PUBLICATION_INTERVAL),
                self.view_changed.notified()
            );
            self.publish_routes();
            let problem = self.lock_view().describe_problem();
            if problem != logged_problem
                && let Some(problem) = &problem
            {
                tracing::warn!(problem, "the router cannot use its cluster fully");
            }
            logged_problem = problem;
        }
    }

    async fn poll_node(self: Arc<Self>, transport: Arc<Transport>, address: NodeAddress) {
        let needs_nodes = || self.lock_view().claim_list(&address, Instant::now());
        let handle_result = |result: PollResult| {
            let mut view = self.lock_view();
            match result {
                Ok((report, nodes)) => {
                    view.record_result(&address, Ok(report));
                    view.record_list(nodes, Instant::now());
                }
                Err(error) => view.record_result(&address, Err(error)),
            }
            self.view_changed.notify_one();
        };
        watch_node(
            &transport,
            &address,
            &self.routers,
            needs_nodes,
            handle_result,
        )
        .await;
    }

    fn publish_routes(&self) {
        let summarize_routes = |routes: &Routes| {
            let primary = routes.primary.as_ref().map(|target| target.address.clone());
            (routes.read_targets.len(), primary)
        };
        let routes = self.lock_view().select_routes();
        let summary = summarize_routes(&routes);
        if summarize_routes(&self.routes.send_replace(routes)) != summary {
            tracing::info!(
                serving_node_count = summary.0,
                primary = summary.1,
                "routes changed"
            );
        }
    }
}
