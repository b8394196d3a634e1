//! Selects the frequent queries whose searches are so costly that their nearest nodes are listed, and scans for those.

use crate::probe::{ProbeResult, Prober};
use crate::query_window::{QueryProbe, QueryWindow};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use vecgraft_state::effort::*;
use vecgraft_state::query_sampler::decode_query;

/// The planner compares each new vector with all of them.
const MAX_LIST_COUNT: usize = 16;
/// A query needs this many samples, and its share of the samples times the number of nodes must reach the
/// second. Each insert near it writes the catalog, which is frequent in a small index and saves little there.
const MIN_SAMPLE_COUNT: usize = 3;
const MIN_NODES_PER_SEARCH: usize = 40_000;
/// A listed query stays so down to this fraction of that.
const KEPT_SHARE_DIVISOR: usize = 4;
/// A list begins with the first number of nodes, and is renewed once fewer than the second are live.
const LIST_LENGTHS: [usize; 2] = [180, 120];
/// A scan must find fewer nodes than this within the radius, which leaves capacity for inserts.
const MAX_FOUND_COUNT: usize = MAX_LISTED_NODE_COUNT * 3 / 4;
/// A search is costly from this many levels above the least one, which cost about three times as much.
const COSTLY_LEVEL_COUNT: u8 = 4;

/// The lists of one table.
#[derive(Default)]
pub(crate) struct ListedQueries {
    /// That of each list that this node has begun, or `None` if too many nodes tie for a list.
    radii: BTreeMap<ListKey, Option<f32>>,
}

fn is_query_costly(result: &ProbeResult, efforts: &[KindEffort; 2], target_recall: f32) -> bool {
    let costly_level = EffortLevels::from_target_recall(target_recall).beam + COSTLY_LEVEL_COUNT;
    let has_costly_level = |effort: &KindEffort| {
        let far_queries =
            (effort.far_queries).filter(|far| result.measurements[0].distance >= far.min_distance);
        let far_levels = far_queries.map(|far| far.levels).unwrap_or_default();
        (effort.find_levels(|| result.sketch).raise_to(far_levels)).beam
            >= costly_level.min(SCAN_LEVEL)
    };
    result.scans_at_least_effort || efforts.iter().any(has_costly_level)
}

/// Returns the queries of the unfiltered `window` that should have a list, the most frequent first.
pub(crate) fn select_queries<'a>(
    window: &'a QueryWindow,
    calibration: &Calibration,
    live_count: u32,
    target_recall: f32,
) -> Vec<(ListKey, &'a QueryProbe)> {
    let mut probes = Vec::from_iter(window.count_samples());
    probes.sort_by_key(|&(probe, sample_count)| (Reverse(sample_count), probe.query_hash));
    let total_count = MIN_MEASUREMENT_COUNT.max(probes.iter().map(|(_, count)| count).sum());
    let select_probe = |(probe, sample_count): (&'a QueryProbe, usize)| {
        let key = ListKey::from_vector_hash(probe.result.vector_hash);
        let is_listed = calibration.find_list(key).is_some();
        let sample_count = sample_count * if is_listed { KEPT_SHARE_DIVISOR } else { 1 };
        (sample_count >= MIN_SAMPLE_COUNT
            && sample_count * live_count as usize >= MIN_NODES_PER_SEARCH * total_count
            && (is_listed
                || is_query_costly(&probe.result, &calibration.efforts[0], target_recall)))
        .then_some((key, probe))
    };
    Vec::from_iter(
        probes
            .into_iter()
            .filter_map(select_probe)
            .take(MAX_LIST_COUNT),
    )
}

impl ListedQueries {
    /// Returns the next change that the lists of the applied `calibration` need, if any.
    pub fn plan_change(
        &mut self,
        window: &QueryWindow,
        calibration: &Calibration,
        prober: &mut Prober,
    ) -> Option<ListChange> {
        let (table, live_count) = (prober.table, prober.graph.get_counts().live_count);
        let queries = select_queries(window, calibration, live_count, table.options.target_recall);
        let is_selected = |key: &ListKey| queries.iter().any(|(own_key, _)| own_key == key);
        self.radii.retain(|key, _| is_selected(key));
        let mut keys = calibration.iterate_lists().map(|(key, _)| key);
        let (key, action) = match keys.find(|key| !is_selected(key)) {
            Some(key) => (key, ListAction::Remove),
            None => queries.iter().find_map(|&(key, probe)| {
                let (vector, _) = decode_query(table, &probe.query)?;
                Some((
                    key,
                    self.plan_action((key, vector), calibration.find_list(key), prober)?,
                ))
            })?,
        };
        if action == ListAction::Remove {
            self.radii.remove(&key);
        }
        Some(ListChange {
            table_id: table.id,
            key,
            action,
        })
    }

    fn plan_action(
        &mut self,
        (key, vector): (ListKey, &[u8]),
        list: Option<NodeList>,
        prober: &mut Prober,
    ) -> Option<ListAction> {
        let Some(list) = list else {
            let radius = (*self.radii.entry(key).or_insert_with(|| {
                let neighbors = prober.scan_nearest(vector, MAX_FOUND_COUNT);
                let radius = neighbors.get(LIST_LENGTHS[0] - 1)?.distance;
                (radius < neighbors.get(MAX_FOUND_COUNT - 1)?.distance).then_some(radius)
            }))?;
            let vector = vector.to_vec();
            return Some(ListAction::Begin { vector, radius });
        };
        let live_nodes =
            (list.nodes.iter()).filter(|&&node| prober.table.get_label(node).is_some());
        match self.radii.get(&key).copied().flatten() {
            _ if list.is_complete => {
                (live_nodes.count() < LIST_LENGTHS[1]).then_some(ListAction::Remove)
            }
            Some(radius) => {
                let neighbors = prober.scan_nearest(vector, MAX_FOUND_COUNT).into_iter();
                let neighbors = neighbors.filter(|neighbor| neighbor.distance <= radius);
                let nodes = Vec::from_iter(neighbors.map(|neighbor| neighbor.node));
                Some(match nodes.len() < MAX_FOUND_COUNT {
                    true => ListAction::Complete { nodes, radius },
                    false => ListAction::Remove,
                })
            }
            None => Some(ListAction::Remove),
        }
    }
}
