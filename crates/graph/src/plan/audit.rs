//! Searches for stored vectors, and reports those that a search does not find.
//!
//! Pruning judges one row at a time, so it can remove every link by which a search would reach a
//! node or a whole cluster. The audit repeats what a client would do, with a narrower beam. A plan
//! then links the missed node from where the search ended, in a word that pruning leaves alone.
//!
//! Invariant: like a hint, a finding only proposes a link, and `plan` checks both of its ends.

use super::batch::GraphBatch;
use super::candidates::CandidateFinder;
use super::entry_points::list_central_nodes;
use super::hubs::{HubProbe, HubSearch};
use super::links::{WORKSPACE, Workspace};
use super::norm_points::NormPointTest;
use super::repair::{has_central_link, is_sparse_row};
use crate::graph::View;
use crate::header::LinkCheck;
use crate::rows::mix_bits;
use crate::search::beam::BeamLimits;
use crate::search::probe::{ExactProbe, Probe};
use crate::search::traversal::Traversal;
use crate::source::collect_vectors;
use crate::{Graph, SearchScratch, VectorSource};
use hashbrown::HashSet;
use vecgraft_model::SlotIndex;

/// A quarter of the narrowest beam of a search, so that similar queries find the node too.
const NARROW_BEAM_WIDTH: usize = 8;
/// A link displaces another pinned link only if a beam of this width misses the node too.
const WIDE_BEAM_WIDTH: usize = 32;
/// The beam width of each search, and whether it bypasses hubs. The next one runs only if all nodes on
/// the way have a pinned link already, as hubs soon do.
const ATTEMPTS: [(usize, bool); 3] = [
    (NARROW_BEAM_WIDTH, false),
    (NARROW_BEAM_WIDTH, true),
    (WIDE_BEAM_WIDTH, true),
];

#[derive(Clone)]
pub enum Finding {
    /// A search for `target` expanded `sources`, nearest first, and none of them links to it.
    MissingLink { target: u32, sources: Vec<u32> },
    /// The node should be a norm point, and is no entry point.
    NormPoint(u32),
    /// The node lies at the center of the data, and no entry point does.
    CentralVector(u32),
    /// In a graph from an earlier release, a sparse row links to a hub or its node is not found.
    SuspectRow(u32),
}

/// A link for the pinned word of `source`.
pub struct PinnedLink {
    pub source: u32,
    pub target: u32,
}

/// A probe that notes whether it has measured `target`, and from then on ends the traversal.
struct TargetProbe<'a, Inner> {
    inner: &'a mut Inner,
    target: u32,
    has_reached_target: bool,
}

impl<Inner: Probe> Probe for TargetProbe<'_, Inner> {
    #[inline(always)]
    fn get_node_limit(&self) -> u32 {
        self.inner.get_node_limit()
    }

    #[inline(always)]
    fn prefetch_node(&self, node: u32) {
        self.prefetch_nodes(&[node]);
    }

    #[inline(always)]
    fn prefetch_nodes(&self, nodes: &[u32]) {
        if !self.has_reached_target {
            self.inner.prefetch_nodes(nodes);
        }
    }

    #[inline(always)]
    fn measure_nodes(&mut self, nodes: &[u32], distances: &mut Vec<f32>) {
        if self.has_reached_target {
            distances.clear();
            distances.resize(nodes.len(), f32::INFINITY);
        } else {
            self.inner.measure_nodes(nodes, distances);
            self.has_reached_target = nodes.contains(&self.target);
        }
    }
}

impl Graph {
    /// Searches for each of `nodes`. Like a search, it may run at any time.
    pub(super) fn audit_nodes(
        &self,
        nodes: &[SlotIndex],
        vectors: &dyn VectorSource,
    ) -> Vec<Finding> {
        if nodes.is_empty() {
            return Vec::new();
        }
        let view = self.view.load_full();
        let norm_point_test = NormPointTest::new(self, &view, vectors);
        let audit_task = |workspace: &mut Workspace| {
            let bytes = collect_vectors(vectors, nodes);
            let mut findings = Vec::new();
            for (node, vector) in (nodes.iter()).zip(bytes.chunks(bytes.len() / nodes.len())) {
                let finder = &mut workspace.finder;
                let target = node.0;
                let is_pinned = |&source: &u32| self.rows.get_pinned_link(source).is_some();
                let mut sources = None;
                for attempt in ATTEMPTS {
                    sources = self.list_sources(&view, target, vector, attempt, vectors, finder);
                    if !(sources.as_ref()).is_some_and(|sources| sources.iter().all(is_pinned)) {
                        break;
                    }
                }
                if view.header.link_check == LinkCheck::Unchecked
                    && is_sparse_row(self, self.rows.list_neighbors(target).count())
                    && (sources.is_some() || has_central_link(self, &view, target))
                {
                    findings.push(Finding::SuspectRow(target));
                }
                findings.extend(sources.map(|sources| Finding::MissingLink { target, sources }));
                if norm_point_test
                    .as_ref()
                    .is_some_and(|test| test.is_candidate(target, vector))
                    && !view.entry_points.contains(&node.0)
                {
                    findings.push(Finding::NormPoint(node.0));
                }
            }
            findings
        };
        let mut findings = WORKSPACE.with_borrow_mut(audit_task);
        findings.extend(
            list_central_nodes(&view, nodes)
                .into_iter()
                .map(Finding::CentralVector),
        );
        findings
    }

    /// Returns the nodes that a search for `vector` expands, or `None` if it finds `target`.
    fn list_sources(
        &self,
        view: &View,
        target: u32,
        vector: &[u8],
        (width, bypasses_hubs): (usize, bool),
        vectors: &dyn VectorSource,
        finder: &mut CandidateFinder,
    ) -> Option<Vec<u32>> {
        let (rows, limits) = (self.read_rows(None), BeamLimits::from_width(width));
        let (scratch, hub_search) = (&mut finder.search, &mut finder.hub_search);
        hub_search.clear_search();
        self.prepare_query(view, vector, self.config.metric, scratch);
        let SearchScratch {
            code,
            exact: scratch,
            traversal,
            ..
        } = scratch;
        let own_distance = scratch.query.compute_distance(vector);
        let mut exact_probe = ExactProbe {
            rows,
            vectors,
            scratch,
        };
        let mut distances = Vec::new();
        // An equal vector is as good a result, and under an inner product a longer one is better.
        let mut is_answered = |traversal: &Traversal, probe: &mut ExactProbe<'_>| {
            let nearest = traversal.beam.get_candidates().first();
            let nearest = nearest.map(|candidate| candidate.get_node());
            probe.measure_nodes(nearest.as_slice(), &mut distances);
            (nearest.into_iter().zip(&distances))
                .any(|(node, &distance)| rows.is_live(node) && distance <= own_distance)
        };
        let mut is_resolved = false;
        if let Some(codes) = &view.codes {
            let mut probe = code.create_probe(rows, codes);
            if self.search_target(traversal, &mut probe, Some(view), limits, target)
                || is_answered(traversal, &mut exact_probe)
            {
                return None;
            }
            let mut estimates = Vec::new();
            probe.measure_nodes(&[target], &mut estimates);
            let nearest = traversal.beam.get_candidates().first()?;
            is_resolved = estimates[0] < nearest.get_distance();
            if bypasses_hubs
                && self.search_past_hubs(traversal, hub_search, &mut probe, view, limits, target)
            {
                return None;
            }
        }
        // As in a search, exact distances continue where the codes do not separate the nodes.
        let entry_view = view.codes.is_none().then_some(view);
        if !is_resolved
            && (self.search_target(traversal, &mut exact_probe, entry_view, limits, target)
                || is_answered(traversal, &mut exact_probe))
        {
            return None;
        }
        if bypasses_hubs
            && view.codes.is_none()
            && self.search_past_hubs(
                traversal,
                hub_search,
                &mut exact_probe,
                view,
                limits,
                target,
            )
        {
            return None;
        }
        // Links from a group of hubs would displace each other, and few searches would follow each.
        let has_hub = !hub_search.nodes.is_empty() && (is_resolved || view.codes.is_none());
        let traversal = if has_hub {
            &hub_search.traversal
        } else {
            &*traversal
        };
        let beam_nodes = (traversal.beam.get_candidates().iter()).map(|node| node.get_node());
        let path_nodes = traversal.expanded_nodes.iter().rev().copied();
        Some(beam_nodes.chain(path_nodes).collect())
    }

    /// Returns whether hubs dominate the beam of `traversal`, and a lifted traversal reaches `target`.
    fn search_past_hubs(
        &self,
        traversal: &Traversal,
        hub_search: &mut HubSearch,
        probe: &mut impl HubProbe,
        view: &View,
        limits: BeamLimits,
        target: u32,
    ) -> bool {
        let mut has_reached_target = false;
        hub_search.bypass_hubs(
            probe,
            traversal.beam.get_candidates(),
            1,
            |lifted, probe| {
                has_reached_target = has_reached_target
                    || self.search_target(lifted, probe, Some(view), limits, target);
            },
        );
        has_reached_target
    }

    /// Returns whether a traversal reaches `target`. It starts from the entry points of
    /// `entry_view`, or without one from the beam.
    fn search_target(
        &self,
        traversal: &mut Traversal,
        probe: &mut impl Probe,
        entry_view: Option<&View>,
        limits: BeamLimits,
        target: u32,
    ) -> bool {
        let probe = &mut TargetProbe {
            inner: probe,
            target,
            has_reached_target: false,
        };
        if let Some(view) = entry_view {
            traversal.seed_from_entry_points(probe, view.get_sampled_points());
        }
        if !probe.has_reached_target {
            let long_points = entry_view.map_or(&[][..], View::get_norm_points);
            traversal.traverse_links(probe, self.read_rows(None), limits, None);
            traversal.resume_from_entry_points(probe, self.read_rows(None), long_points, None);
        }
        probe.has_reached_target
    }
}

/// Chooses a source for each missing link of `findings`: the nearest whose pinned word is empty, or
/// else any. The sources are distinct.
pub fn choose_pinned_links(batch: &GraphBatch<'_>, findings: &[Finding]) -> Vec<PinnedLink> {
    let base = batch.base;
    let mut used_sources = HashSet::new();
    let choose_link = |finding: &Finding| {
        let &Finding::MissingLink {
            target,
            ref sources,
        } = finding
        else {
            return None;
        };
        let is_usable = |&source: &u32| {
            source != target && batch.is_linkable(source) && !used_sources.contains(&source)
        };
        let sources: Vec<u32> = sources.iter().copied().filter(is_usable).collect();
        if sources.is_empty() || !batch.is_linkable(target) {
            return None;
        }
        let random_index =
            mix_bits(base.get_rows_digest() ^ u64::from(target)) as usize % sources.len();
        let source = (sources.iter().copied())
            .find(|&source| base.get_pinned_link(source).is_none())
            .unwrap_or(sources[random_index]);
        used_sources.insert(source);
        Some(PinnedLink { source, target })
    };
    findings.iter().filter_map(choose_link).collect()
}
