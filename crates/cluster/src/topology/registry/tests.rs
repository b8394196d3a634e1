use super::*;
use crate::topology::messages::ParentFailure;
use crate::topology::tree::FAN_OUT;
use rand::prelude::*;
use vecgraft_lifecycle::POLL_INTERVAL;
use vecgraft_model::{NodeRole, NodeStatus, ServingState};

type Parents = BTreeMap<NodeAddress, NodeAddress>;

/// Nodes that report at every tick and follow each assignment at once.
struct Fixture {
    registry: Registry,
    directory: Directory,
    reports: BTreeMap<NodeAddress, Report>,
    now: Instant,
}

impl Fixture {
    /// The voters are `v0`, which is the primary, `v1` and so on. The replicas are `r000` and so on.
    fn new(voter_count: usize, replica_count: usize) -> Self {
        let now = Instant::now();
        let mut directory = Directory::new(now);
        let mut fixture = Self {
            registry: Registry::inherit_directory("v0", &mut directory, now),
            directory,
            reports: BTreeMap::new(),
            now,
        };
        for index in 1..voter_count {
            fixture.start_node(&format!("v{index}"));
        }
        for index in 0..replica_count {
            fixture.start_node(&format!("r{index:03}"));
        }
        fixture.run_for(POLL_INTERVAL);
        fixture
    }

    fn start_node(&mut self, address: &str) -> &mut Report {
        let report = Report {
            status: NodeStatus {
                address: address.to_owned(),
                role: match address.starts_with('v') {
                    true => NodeRole::Voter,
                    false => NodeRole::ReadReplica,
                },
                state: ServingState::Serving,
                ..NodeStatus::default()
            },
            linked_address: self.registry.own_address.clone(),
            has_log: true,
            is_log_current: true,
            ..Report::default()
        };
        self.reports.entry(address.to_owned()).or_insert(report)
    }

    fn get_report(&mut self, address: &str) -> &mut Report {
        self.reports.get_mut(address).unwrap()
    }

    fn report_parent_failure(&mut self, address: &str, was_linked: bool) {
        let member = self.directory.get_member(address).unwrap();
        self.get_report(address).parent_failure = Some(ParentFailure {
            assignment: member.assignment.clone().unwrap(),
            was_linked,
        });
    }

    fn stop_node(&mut self, address: &str) {
        self.reports.remove(address);
        for child in self.list_children(address) {
            self.report_parent_failure(&child, true);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f64(POLL_INTERVAL) as usize {
            self.now += POLL_INTERVAL;
            let (registry, directory) = (&mut self.registry, &mut self.directory);
            for report in self.reports.values() {
                registry.add_report(directory, report.clone(), self.now);
            }
            registry.remove_expired_nodes(directory, self.now);
            registry.assign_parents(directory, self.now);
            directory.beacon_time = self.now;
            for (address, parent) in self.list_parents() {
                self.get_report(&address).linked_address = parent;
            }
        }
    }

    fn list_parents(&self) -> Parents {
        let get_entry = |address: &NodeAddress| {
            let assignment = self.directory.get_member(address)?.assignment.clone()?;
            Some((address.clone(), assignment.parent))
        };
        self.reports.keys().filter_map(get_entry).collect()
    }

    fn list_children(&self, parent: &str) -> Vec<NodeAddress> {
        let mut parents = self.list_parents();
        parents.retain(|_, other| other == parent);
        parents.into_keys().collect()
    }

    fn list_moved_nodes(&self, before: &Parents) -> Vec<NodeAddress> {
        let mut parents = self.list_parents();
        parents.retain(|child, parent| before.get(child).is_some_and(|old| old != parent));
        parents.into_keys().collect()
    }

    /// Asserts that every replica has a path of running nodes to a voter, and the fan-out.
    fn measure_depth(&self) -> usize {
        let parents = self.list_parents();
        let mut depth = 0;
        for address in self.reports.keys().filter(|a| a.starts_with('r')) {
            let path = std::iter::successors(Some(address), |node| parents.get(*node));
            let path = Vec::from_iter(path.take(parents.len() + 2));
            let voter = path[path.len() - 1];
            assert!(voter.starts_with('v'), "{path:?}");
            assert!(self.reports.contains_key(voter) || *voter == self.registry.own_address);
            assert!(parents.values().filter(|p| *p == path[1]).count() <= FAN_OUT);
            depth = depth.max(path.len() - 2);
        }
        depth
    }
}

#[test]
fn build_a_balanced_tree_that_spares_the_primary() {
    let fixture = Fixture::new(3, 300);
    assert_eq!(fixture.measure_depth(), 6);
    assert_eq!(fixture.list_children("v0").len(), 0);
    assert_eq!(Fixture::new(1, 14).measure_depth(), 2);
}

#[test]
fn move_only_the_children_of_a_lost_node() {
    for address in ["v1", "r000", "r005", "r040", "r099"] {
        let mut fixture = Fixture::new(3, 100);
        let (before, expected) = (fixture.list_parents(), fixture.list_children(address));
        fixture.stop_node(address);
        for duration in [POLL_INTERVAL, 3 * REPORT_TIMEOUT] {
            fixture.run_for(duration);
            fixture.measure_depth();
            assert_eq!(fixture.list_moved_nodes(&before), expected);
        }
        assert!(fixture.directory.get_member(address).is_none());
    }
}

#[test]
fn move_only_the_children_of_the_node_that_causes_lag() {
    let mut fixture = Fixture::new(3, 60);
    let (before, expected) = (fixture.list_parents(), fixture.list_children("r000"));
    let mut levels = vec![vec!["r000".to_owned()]];
    while let Some(level) = levels.last().filter(|level| !level.is_empty()) {
        levels.push(
            level
                .iter()
                .flat_map(|a| fixture.list_children(a))
                .collect(),
        );
    }
    // The reports of descendants arrive first.
    for level in levels.iter().rev() {
        (level.iter()).for_each(|address| fixture.get_report(address).is_log_current = false);
        fixture.run_for(POLL_INTERVAL);
    }
    fixture.run_for(CATCH_UP_TIMEOUT / 2);
    fixture.measure_depth();
    assert_eq!(fixture.list_children("r000").len(), 0);
    let mut moved_nodes = fixture.list_moved_nodes(&before);
    moved_nodes.retain(|address| address != "r000");
    assert_eq!(moved_nodes, expected);
}

#[test]
fn keep_serving_nodes_above_syncing_ones() {
    let mut fixture = Fixture::new(1, 0);
    for index in 0..30 {
        fixture.start_node(&format!("r{index:03}")).status.state = ServingState::Syncing;
    }
    fixture.run_for(POLL_INTERVAL);
    let serving_nodes = ["r010", "r020", "r025", "r029"];
    for address in serving_nodes {
        fixture.get_report(address).status.state = ServingState::Serving;
    }
    fixture.run_for(Duration::from_secs(3));
    fixture.measure_depth();
    let parents = fixture.list_parents();
    for parent in serving_nodes.map(|address| &parents[address]) {
        assert!(parent == "v0" || serving_nodes.contains(&parent.as_str()));
    }
}

#[test]
fn keep_the_tree_when_another_voter_becomes_the_primary() {
    let mut fixture = Fixture::new(3, 100);
    let before = fixture.list_parents();
    fixture.reports.remove("v1");
    fixture.registry = Registry::inherit_directory("v1", &mut fixture.directory, fixture.now);
    for (is_log_current, duration) in [(false, CATCH_UP_TIMEOUT / 2), (true, 3 * REPORT_TIMEOUT)] {
        (fixture.reports.values_mut()).for_each(|report| report.is_log_current = is_log_current);
        fixture.run_for(duration);
    }
    assert_eq!(fixture.list_parents(), before);

    let expected = fixture.list_children("v1");
    fixture.start_node("v0");
    fixture.run_for(Duration::from_secs(2));
    assert_eq!(fixture.list_moved_nodes(&before), expected);
    assert_eq!(fixture.list_children("v0"), expected);
}

#[test]
fn adopt_the_existing_links_after_a_restart_of_the_primary() {
    let mut fixture = Fixture::new(1, 40);
    fixture.stop_node("r000");
    fixture.run_for(POLL_INTERVAL);
    let before = fixture.list_parents();
    fixture.directory = Directory::new(fixture.now);
    fixture.registry = Registry::inherit_directory("v0", &mut fixture.directory, fixture.now);
    fixture.run_for(POLL_INTERVAL);
    assert_eq!(fixture.list_parents(), before);
}

#[test]
fn keep_nodes_that_reach_no_parent_on_the_primary_for_a_while() {
    let mut fixture = Fixture::new(3, 20);
    let (before, isolated_nodes) = (fixture.list_parents(), ["r901", "r902", "r903"]);
    for address in isolated_nodes {
        fixture.start_node(address);
    }
    for _ in 0..10 {
        fixture.run_for(POLL_INTERVAL);
        for address in isolated_nodes {
            if fixture.list_parents()[address] != "v0" {
                fixture.report_parent_failure(address, false);
                fixture.get_report(address).linked_address = "v0".into();
            }
        }
    }
    assert_eq!(fixture.list_children("v0"), isolated_nodes);
    assert_eq!(fixture.list_moved_nodes(&before).len(), 0);
    fixture.run_for(AVOIDANCE_PERIOD + Duration::from_secs(2));
    fixture.measure_depth();
}

#[test]
fn bound_the_depth_while_relays_are_replaced() {
    let (mut fixture, mut rng) = (Fixture::new(3, 60), StdRng::seed_from_u64(1));
    for index in 100..200 {
        let mut relays = Vec::from_iter(fixture.list_parents().into_values());
        relays.retain(|address| address.starts_with('r'));
        fixture.stop_node(relays.choose(&mut rng).unwrap());
        fixture.start_node(&format!("r{index}"));
        fixture.run_for(POLL_INTERVAL);
        fixture.measure_depth();
    }
    fixture.run_for(Duration::from_secs(3));
    assert!(fixture.measure_depth() <= 12);
}
