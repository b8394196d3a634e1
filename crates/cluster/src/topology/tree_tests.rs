//! The stream tree under scripted reports. Each node switches as soon as it is assigned.

use super::messages::{LogReport, Report};
use super::tree::StreamTree;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use vecgraft_lifecycle::POLL_INTERVAL;
use vecgraft_model::{LogIndex, NodeRole, NodeStatus, ServingState};

const PRIMARY: &str = "primary";
const FIRST_INDEX: LogIndex = 100;
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);

struct Cluster {
    tree: StreamTree,
    reports: Vec<Report>,
    now: Instant,
}

type Upstreams = BTreeMap<String, String>;

impl Cluster {
    /// The read replicas are named by their index, and the followers `voter0` and so on.
    fn start(follower_count: usize, replica_count: usize) -> Self {
        let now = Instant::now();
        let tree = StreamTree::new(PRIMARY.to_owned(), now);
        let reports = Vec::new();
        let mut cluster = Self { tree, reports, now };
        for index in 0..follower_count {
            cluster.add_node(&format!("voter{index}"), NodeRole::Voter, FIRST_INDEX);
        }
        for index in 0..replica_count {
            cluster.add_node(&index.to_string(), NodeRole::ReadReplica, FIRST_INDEX);
        }
        cluster.run_polls(1, |_, _| false);
        cluster
    }

    fn add_node(&mut self, address: &str, role: NodeRole, resume_index: LogIndex) {
        self.reports.push(Report {
            status: NodeStatus {
                address: address.to_owned(),
                role,
                state: ServingState::Serving,
                ..NodeStatus::default()
            },
            log: Some(LogReport {
                first_index: resume_index,
                resume_index,
                lag: Duration::ZERO,
            }),
            failed_upstream: None,
            round_trip: Duration::ZERO,
        });
    }

    fn remove_node(&mut self, address: &str) {
        self.tree.remove_node(address);
        (self.reports).retain(|report| report.status.address != address);
    }

    /// A node's lag grows while `is_slow(upstream, node)`, and otherwise falls to its upstream's.
    fn run_polls(&mut self, seconds: u32, is_slow: impl Fn(&str, &str) -> bool) {
        for _ in 0..seconds * 20 {
            self.now += POLL_INTERVAL;
            for index in 0..self.reports.len() {
                let status = &self.reports[index].status;
                let upstream = status.upstream_address.as_deref().unwrap_or(PRIMARY);
                let lag = match is_slow(upstream, &status.address) {
                    true => self.get_lag(&status.address) + POLL_INTERVAL,
                    false => (self
                        .get_lag(&status.address)
                        .saturating_sub(4 * POLL_INTERVAL))
                    .max(self.get_lag(upstream)),
                };
                let report = &mut self.reports[index];
                report.log.as_mut().unwrap().lag = lag;
                report.status.upstream_address = self.tree.assign_upstream(report, self.now);
            }
        }
    }

    /// Like a real node, each one keeps a working stream while it dials its assigned node, and reports
    /// a failure after `DIAL_TIMEOUT`. Returns the highest lag during each second.
    fn run_partition(&mut self, seconds: u32, is_blocked: impl Fn(&str) -> bool) -> Vec<Duration> {
        let mut dials = BTreeMap::<usize, (String, Instant)>::new();
        let mut max_lags = vec![Duration::ZERO; seconds as usize];
        for poll_index in 0..seconds as usize * 20 {
            self.now += POLL_INTERVAL;
            for index in 0..self.reports.len() {
                if self.reports[index].status.is_voter() {
                    continue;
                }
                let address = &self.reports[index].status.address;
                let find_upstream = |address: &&String| {
                    let report = self
                        .reports
                        .iter()
                        .find(|r| r.status.address == **address)?;
                    report
                        .status
                        .upstream_address
                        .as_ref()
                        .filter(|u| !is_blocked(u))
                };
                let path = std::iter::successors(Some(address), find_upstream);
                let is_fed = (path.take(self.reports.len() + 1))
                    .any(|node| node == PRIMARY || node.starts_with("voter"));
                let lag = (self.get_lag(address) + POLL_INTERVAL) * u32::from(!is_fed);
                max_lags[poll_index / 20] = lag.max(max_lags[poll_index / 20]);
                let report = &mut self.reports[index];
                report.log.as_mut().unwrap().lag = lag;
                report.status.upstream_address.take_if(|u| is_blocked(u));
                let assigned = self.tree.assign_upstream(report, self.now).unwrap();
                let dial = dials
                    .remove(&index)
                    .filter(|(target, _)| *target == assigned);
                let start_time = dial.map_or(self.now, |(_, time)| time);
                report.failed_upstream = None;
                if !is_blocked(&assigned) {
                    report.status.upstream_address = Some(assigned);
                } else if self.now - start_time >= DIAL_TIMEOUT {
                    report.failed_upstream = Some(assigned);
                } else {
                    dials.insert(index, (assigned, start_time));
                }
            }
        }
        max_lags
    }

    fn get_lag(&self, address: &str) -> Duration {
        let report = self.reports.iter().find(|r| r.status.address == address);
        report.map_or(Duration::ZERO, |report| report.log.unwrap().lag)
    }

    fn list_lagging_nodes(&self) -> Vec<&str> {
        let addresses = self.reports.iter().map(|r| r.status.address.as_str());
        Vec::from_iter(addresses.filter(|address| !self.get_lag(address).is_zero()))
    }

    /// Returns the upstream of each read replica, and checks the fan-out and the paths.
    fn check_tree(&self) -> Upstreams {
        let statuses = self.reports.iter().map(|report| report.status.clone());
        let upstreams = Upstreams::from_iter(
            (statuses.filter(|status| !status.is_voter()))
                .map(|status| (status.address, status.upstream_address.unwrap())),
        );
        for (address, upstream) in &upstreams {
            assert!(
                list_children(&upstreams, upstream).len() <= 2,
                "{upstreams:?}"
            );
            let path = std::iter::successors(Some(address), |node| upstreams.get(*node));
            let root = path.take(upstreams.len() + 1).last().unwrap();
            assert!(
                root == PRIMARY || root.starts_with("voter"),
                "{upstreams:?}"
            );
        }
        upstreams
    }
}

fn list_children<'a>(upstreams: &'a Upstreams, address: &str) -> Vec<&'a str> {
    let children = upstreams.iter().filter(|(_, u)| *u == address);
    children.map(|(child, _)| child.as_str()).collect()
}

#[test]
fn keep_the_tree_while_all_replicas_lag() {
    for follower_count in [0, 2] {
        let mut cluster = Cluster::start(follower_count, 30);
        let upstreams = cluster.check_tree();
        cluster.run_polls(4, |_, node| !node.starts_with("voter"));
        assert_eq!(cluster.check_tree(), upstreams);
        for _ in 0..60 {
            cluster.run_polls(1, |_, node| !node.starts_with("voter"));
            let upstreams = cluster.check_tree();
            assert!(follower_count == 0 || list_children(&upstreams, PRIMARY).is_empty());
        }
        cluster.run_polls(30, |_, _| false);
        cluster.check_tree();
        assert_eq!(cluster.list_lagging_nodes(), [""; 0]);
    }
}

#[test]
fn feed_new_replicas_from_current_nodes_while_the_old_ones_lag() {
    let mut cluster = Cluster::start(0, 2);
    let is_slow = |_: &str, node: &str| ["0", "1"].contains(&node);
    cluster.run_polls(3, is_slow);
    for address in ["new0", "new1"] {
        cluster.add_node(address, NodeRole::ReadReplica, 2 * FIRST_INDEX);
    }
    for _ in 0..10 {
        cluster.run_polls(1, is_slow);
        assert_eq!(cluster.list_lagging_nodes(), ["0", "1"]);
    }
}

#[test]
fn move_only_the_children_of_a_relay_that_sends_slowly() {
    let mut cluster = Cluster::start(0, 14);
    let mut expected = cluster.check_tree();
    cluster.run_polls(60, |upstream, _| upstream == "2");
    let actual = cluster.check_tree();
    assert_eq!(cluster.list_lagging_nodes(), [""; 0]);
    expected.retain(|_, upstream| upstream != "2");
    assert!(expected.iter().all(|(node, u)| actual[node] == *u));
}

#[test]
fn take_the_children_from_relays_that_receive_slowly() {
    for slow_nodes in [&["0"][..], &["0", "1"]] {
        let mut cluster = Cluster::start(0, 14);
        cluster.run_polls(60, |_, node| slow_nodes.contains(&node));
        cluster.check_tree();
        assert_eq!(cluster.list_lagging_nodes(), slow_nodes);
    }
}

#[test]
fn replace_both_top_relays_if_they_send_slowly() {
    let mut cluster = Cluster::start(0, 6);
    cluster.run_polls(60, |upstream, _| ["0", "1"].contains(&upstream));
    cluster.check_tree();
    assert_eq!(cluster.list_lagging_nodes(), [""; 0]);
}

#[test]
fn keep_the_tree_shallow_while_relays_are_replaced() {
    let mut cluster = Cluster::start(2, 30);
    for index in 0..30 {
        cluster.remove_node(&index.to_string());
        cluster.add_node(&format!("new{index}"), NodeRole::ReadReplica, FIRST_INDEX);
        cluster.run_polls(2, |_, _| false);
        let upstreams = cluster.check_tree();
        for address in upstreams.keys() {
            let path = std::iter::successors(Some(address), |node| upstreams.get(*node));
            assert!(path.count() <= 7, "{upstreams:?}");
        }
    }
}

#[test]
fn move_replicas_from_the_primary_to_a_new_voter() {
    let mut cluster = Cluster::start(0, 6);
    cluster.add_node("voter0", NodeRole::Voter, FIRST_INDEX);
    cluster.run_polls(1, |_, _| false);
    assert_eq!(list_children(&cluster.check_tree(), PRIMARY), [""; 0]);
}

#[test]
fn free_a_slot_of_the_only_node_that_has_an_old_entry() {
    let mut cluster = Cluster::start(0, 6);
    cluster.add_node("old", NodeRole::ReadReplica, FIRST_INDEX - 1);
    cluster.run_polls(1, |_, _| false);
    assert_eq!(cluster.check_tree()["old"], PRIMARY);
}

#[test]
fn assign_the_primary_to_a_replica_that_reaches_no_other_node() {
    let mut cluster = Cluster::start(2, 14);
    let mut report = cluster.reports.pop().unwrap();
    let mut upstream = report.status.upstream_address.take();
    for _ in 0..3 {
        assert_ne!(upstream.as_deref(), Some(PRIMARY));
        report.failed_upstream = upstream;
        upstream = cluster.tree.assign_upstream(&report, cluster.now);
    }
    assert_eq!(upstream.as_deref(), Some(PRIMARY));
}

#[test]
fn keep_replicas_current_that_reach_no_follower() {
    for replica_count in [1, 2, 3, 6, 14] {
        for reaches_replicas in [true, false] {
            let mut cluster = Cluster::start(2, replica_count);
            let max_lags = cluster.run_partition(150, |upstream| match reaches_replicas {
                true => upstream.starts_with("voter"),
                false => upstream != PRIMARY,
            });
            let last_second = max_lags.iter().rposition(|lag| !lag.is_zero());
            assert!(
                last_second <= Some(10),
                "{replica_count} replicas, reaches_replicas {reaches_replicas}: {max_lags:?}"
            );
            if reaches_replicas {
                assert_eq!(list_children(&cluster.check_tree(), PRIMARY).len(), 1);
            }
            cluster.run_partition(40, |_| false);
            assert_eq!(list_children(&cluster.check_tree(), PRIMARY), [""; 0]);
        }
    }
}

#[test]
fn keep_the_fan_out_if_all_streams_fail_at_once() {
    let mut cluster = Cluster::start(2, 30);
    let replicas = &mut cluster.reports[2..];
    for report in replicas.iter_mut() {
        report.failed_upstream = report.status.upstream_address.take();
    }
    let upstreams = Upstreams::from_iter(replicas.iter().map(|report| {
        let upstream = cluster.tree.assign_upstream(report, cluster.now);
        (report.status.address.clone(), upstream.unwrap())
    }));
    for upstream in upstreams.values() {
        assert!(
            list_children(&upstreams, upstream).len() <= 2,
            "{upstreams:?}"
        );
    }
}

#[test]
fn use_the_primary_if_its_only_follower_sends_slowly() {
    for replica_count in [1, 2, 6] {
        let mut cluster = Cluster::start(1, replica_count);
        cluster.run_polls(60, |upstream, _| upstream == "voter0");
        assert_eq!(list_children(&cluster.check_tree(), PRIMARY).len(), 1);
        assert_eq!(cluster.list_lagging_nodes(), [""; 0]);
    }
}

#[test]
fn replace_slow_top_relays_although_each_large_batch_lowers_the_lag() {
    let mut cluster = Cluster::start(0, 6);
    for _ in 0..30 {
        cluster.run_polls(3, |upstream, _| ["0", "1"].contains(&upstream));
        for log in cluster
            .reports
            .iter_mut()
            .filter_map(|report| report.log.as_mut())
        {
            log.lag = log.lag.saturating_sub(Duration::from_millis(1500));
        }
    }
    assert_eq!(cluster.list_lagging_nodes(), [""; 0]);
}

#[test]
fn name_as_siblings_the_replicas_that_report_and_not_a_silent_one() {
    let mut cluster = Cluster::start(2, 14);
    cluster.remove_node("0");
    cluster.run_polls(10, |_, _| false);
    let upstreams = cluster.check_tree();
    for (address, upstream) in &upstreams {
        let mut expected = list_children(&upstreams, upstream);
        expected.retain(|sibling| sibling != address);
        let slot = cluster.tree.describe_slot(address).unwrap();
        assert_eq!(slot.sibling_addresses, expected);
    }
    assert!(cluster.tree.describe_slot("voter0").is_none());
}

#[test]
#[should_panic = "lagging replicas"]
// Expected to fail: a third stream could overload the primary's link, and delay every commit.
fn keep_replicas_current_although_both_followers_send_slowly() {
    let mut cluster = Cluster::start(2, 6);
    cluster.run_polls(60, |upstream, _| upstream.starts_with("voter"));
    assert_eq!(cluster.list_lagging_nodes(), [""; 0], "lagging replicas");
}

#[test]
fn feed_voters_from_the_primary_and_prefer_relays_that_serve() {
    let mut cluster = Cluster::start(0, 0);
    for address in ["voter0", "voter1", "voter2"] {
        cluster.add_node(address, NodeRole::Voter, FIRST_INDEX);
    }
    for address in ["0", "1", "2"] {
        cluster.add_node(address, NodeRole::ReadReplica, FIRST_INDEX);
    }
    cluster.reports[0].log = None;
    cluster.reports[1].status.state = ServingState::Syncing;
    cluster.reports[3].log = None;
    let reports = cluster.reports.iter();
    let upstreams = Vec::from_iter(reports.map(|r| cluster.tree.assign_upstream(r, cluster.now)));
    let (primary, voter) = (Some(PRIMARY.to_owned()), Some("voter2".to_owned()));
    assert_eq!(
        upstreams,
        [None, primary.clone(), primary, None, voter.clone(), voter]
    );
}
