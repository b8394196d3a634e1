//! Keeps the cells a k-means partition while the nodes grow in number, turn over and drift.
//!
//! A *refresh* handles one cell whose members have changed enough: it splits the cell if it is too
//! large, computes the centroids, and moves each member to which the centroid of a neighbor's cell is
//! nearer. It reads only codes and links, and may race with `apply`.

use super::assignment::{CellChoice, CellChooser};
use super::centroids::{CentroidChange, Centroids};
use super::members::{CellMembers, PAGE_ENTRY_COUNT};
use super::table::CellChanges;
use super::{CellId, OUTLIER_CELL, UNASSIGNED_CELL, compute_max_cell_size};
use crate::Graph;
use crate::codes::CodeTable;
use crate::graph::View;
use rayon::prelude::*;
use vecgraft_distance::{CodeLine, CodeQuery, CodeSum, Measure};

/// A refresh reads at most this multiple of the target size. The other members stay where they are.
const MAX_REFRESH_FACTOR: usize = 16;
/// A cell below this fraction of the target size gives up all members that fit another cell.
const MIN_SIZE_DIVISOR: u32 = 6;
const SPLIT_ITERATION_COUNT: usize = 4;
/// Each side of a split has at least this fraction of the nodes.
const MIN_SIDE_DIVISOR: usize = 4;
/// A mean of this many codes has under 1% of their variance.
const MAX_AVERAGED_COUNT: usize = 128;

#[derive(Clone, Copy)]
struct Member {
    node: u32,
    /// Orders the members for a split.
    side: f32,
    other_cell: Option<CellChoice>,
}

struct Group {
    centroid: Vec<CodeLine>,
    radius: f32,
    nodes: Vec<u32>,
}

#[derive(Default)]
struct Refresh {
    /// Each is to become a cell.
    groups: Vec<Group>,
    moves: Vec<(u32, CellId)>,
}

/// Computes means of members, and distances from them.
struct Averager<'a> {
    codes: &'a CodeTable,
    sum: CodeSum,
    query: CodeQuery,
    nodes: Vec<u32>,
    distances: Vec<f32>,
}

impl<'a> Averager<'a> {
    fn new(codes: &'a CodeTable) -> Self {
        let (sum, query, nodes, distances) = Default::default();
        Self {
            codes,
            sum,
            query,
            nodes,
            distances,
        }
    }

    /// `nodes` must not be empty.
    fn compute_mean(&mut self, nodes: impl ExactSizeIterator<Item = u32>) -> Vec<CodeLine> {
        let (mean, stride) = (
            self.codes.create_code_buffer(),
            nodes.len() / MAX_AVERAGED_COUNT,
        );
        self.sum.clear_codes();
        (nodes.step_by(stride.max(1)))
            .for_each(|node| self.sum.add_code(self.codes.get_code(node)));
        self.sum.write_mean(&mean);
        mean
    }

    /// Returns the squared distances of `members` from `code`.
    fn measure_members(&mut self, code: &[CodeLine], members: &[Member]) -> &[f32] {
        self.nodes.clear();
        self.nodes.extend(list_nodes(members));
        self.query.set_code(code, Measure::L2);
        let get_code = self.codes.create_code_getter();
        (self.query).estimate_distances(&self.nodes, get_code, &mut self.distances);
        &self.distances
    }

    /// Divides `members` by 2-means, and returns the length of the first side.
    fn bisect_members(&mut self, members: &mut [Member]) -> usize {
        let min_length = members.len() / MIN_SIDE_DIVISOR;
        let mut length = members.len() / 2;
        for _ in 0..SPLIT_ITERATION_COUNT {
            let sides: [_; 2] = members.split_at(length).into();
            let means = sides.map(|side| self.compute_mean(list_nodes(side)));
            members.iter_mut().for_each(|member| member.side = 0.0);
            for (mean, sign) in means.iter().zip([1.0, -1.0]) {
                let distances = self.measure_members(mean, members);
                (members.iter_mut().zip(distances))
                    .for_each(|(member, distance)| member.side += sign * distance);
            }
            let first_count = members.iter().filter(|member| member.side < 0.0).count();
            length = first_count.clamp(min_length, members.len() - min_length);
            members.select_nth_unstable_by(length, |left, right| left.side.total_cmp(&right.side));
        }
        length
    }
}

fn list_nodes(members: &[Member]) -> impl ExactSizeIterator<Item = u32> {
    members.iter().map(|member| member.node)
}

struct Refresher<'a> {
    graph: &'a Graph,
    chooser: CellChooser<'a>,
    averager: Averager<'a>,
    target_size: u32,
    refresh: Refresh,
}

impl Refresher<'_> {
    fn refresh_cell(mut self, cell: CellId, has_centroid: bool, nodes: &[u32]) -> Refresh {
        let mut members = self.find_other_cells(cell, nodes);
        let min_size = (self.target_size / MIN_SIZE_DIVISOR) as usize;
        if !has_centroid || members.len() < min_size {
            let moves = &mut self.refresh.moves;
            members.retain(|member| {
                (member
                    .other_cell
                    .map(|other| moves.push((member.node, other.cell))))
                .is_none()
            });
        }
        if !has_centroid && members.len() < self.target_size as usize {
            (self.refresh.moves).extend(list_nodes(&members).map(|node| (node, OUTLIER_CELL)));
        } else if !members.is_empty() {
            self.add_groups(&mut members);
        }
        self.refresh.moves.retain(|&(_, new_cell)| new_cell != cell);
        self.refresh
    }

    fn find_other_cells(&mut self, cell: CellId, nodes: &[u32]) -> Vec<Member> {
        /// Links are requested this many nodes ahead, and the cells of their targets half as many.
        const PREFETCH_DISTANCE: usize = 4;
        let (rows, codes) = (&self.graph.rows, self.averager.codes);
        let create_member = |(index, &node): (usize, &u32)| {
            if let Some(&later_node) = nodes.get(index + PREFETCH_DISTANCE) {
                rows.prefetch_links(later_node);
                codes.prefetch_code(later_node);
                (rows.list_neighbors(nodes[index + PREFETCH_DISTANCE / 2]))
                    .for_each(|neighbor| self.graph.cells.prefetch_cell(neighbor));
            }
            let (code, neighbors) = (codes.get_code(node), rows.list_neighbors(node));
            let other_cell = self.chooser.find_nearest_cell(code, neighbors, cell);
            Member {
                node,
                side: 0.0,
                other_cell,
            }
        };
        nodes.iter().enumerate().map(create_member).collect()
    }

    fn add_groups(&mut self, members: &mut [Member]) {
        if members.len() > compute_max_cell_size(self.target_size) as usize {
            let length = self.averager.bisect_members(members);
            self.add_groups(&mut members[..length]);
            return self.add_groups(&mut members[length..]);
        }
        let centroid = self.averager.compute_mean(list_nodes(members));
        let distances = self.averager.measure_members(&centroid, members);
        let median = *(distances.to_vec())
            .select_nth_unstable_by(members.len() / 2, f32::total_cmp)
            .1;
        let radius = median
            .max(CodeQuery::compute_noise_floor(&centroid, Measure::L2))
            .sqrt();
        let (max_distance, mut nodes) = (self.chooser.compute_max_distance(radius), Vec::new());
        for (member, &distance) in members.iter().zip(distances) {
            match member.other_cell {
                Some(other) if other.distance < distance || distance > max_distance => {
                    self.refresh.moves.push((member.node, other.cell));
                }
                _ if distance > max_distance => {
                    self.refresh.moves.push((member.node, OUTLIER_CELL))
                }
                _ => nodes.push(member.node),
            }
        }
        if !nodes.is_empty() {
            let centroid = self.averager.compute_mean(nodes.iter().copied());
            self.refresh.groups.push(Group {
                centroid,
                radius,
                nodes,
            });
        }
    }
}

/// Refreshes due cells with about `member_count` members, on the current rayon pool. `members` must
/// reflect the last change of the centroids of `view`.
pub fn refresh_due_cells(
    graph: &Graph,
    view: &View,
    codes: &CodeTable,
    members: &CellMembers,
    member_count: u32,
    changes: &mut CellChanges,
) {
    let (centroids, target_size) = (&view.cells.centroids, view.compute_target_cell_size());
    let has_centroid = |cell: CellId| centroids.get_radius(cell.into()).is_some();
    let task_length = MAX_REFRESH_FACTOR * target_size as usize;
    let due_cells = members.list_due_cells(member_count);
    let refresh_cell = |&cell: &CellId| {
        // Without centroids, each task would make its own coarse cells of the whole index.
        let page_count = match centroids.get_cell_count() {
            0 => task_length,
            _ => task_length.max(member_count as usize),
        };
        let page_count = page_count.div_ceil(PAGE_ENTRY_COUNT);
        let nodes = members.list_members(cell, page_count, view.header.counts.slot_count);
        let refresh_part = |nodes| {
            let refresher = Refresher {
                graph,
                chooser: CellChooser::new(&graph.cells, centroids),
                averager: Averager::new(codes),
                target_size,
                refresh: Refresh::default(),
            };
            refresher.refresh_cell(cell, has_centroid(cell), nodes)
        };
        nodes.par_chunks(task_length).map(refresh_part).collect()
    };
    let refreshes: Vec<Vec<Refresh>> = due_cells.par_iter().map(refresh_cell).collect();

    let mut unused_cells = (usize::from(OUTLIER_CELL) + 1..view.get_max_cell_count())
        .map(|cell| cell as CellId)
        .filter(|cell| !has_centroid(*cell) && !due_cells.contains(cell));
    for (&old_cell, refreshes) in due_cells.iter().zip(refreshes) {
        let mut reusable_cell = has_centroid(old_cell).then_some(old_cell);
        for Refresh { groups, moves } in refreshes {
            changes.assignments.extend(moves);
            for Group {
                centroid,
                radius,
                nodes,
            } in groups
            {
                let cell = reusable_cell.take().or_else(|| unused_cells.next());
                (changes.centroids)
                    .extend(cell.map(|cell| CentroidChange::new(cell, &centroid, radius)));
                let cell = cell.unwrap_or(if old_cell == UNASSIGNED_CELL {
                    OUTLIER_CELL
                } else {
                    old_cell
                });
                if cell != old_cell {
                    changes
                        .assignments
                        .extend(nodes.into_iter().map(|node| (node, cell)));
                }
            }
        }
        if reusable_cell.is_some() || !has_centroid(old_cell) {
            changes
                .centroids
                .push(CentroidChange::new_removal(old_cell));
        }
    }
    // A slot that is reused meanwhile can be listed in two cells.
    changes.assignments.sort_unstable();
    changes.assignments.dedup_by_key(|(node, _)| *node);
}

/// Returns all centroids under the quantizer of `next_codes`, which has the codes of the slots below
/// `node_limit`.
pub fn recode_centroids(
    centroids: &Centroids,
    members: &CellMembers,
    next_codes: &CodeTable,
    node_limit: u32,
) -> Vec<CentroidChange> {
    let recode_centroid = |averager: &mut Averager, cell: usize| {
        let radius = centroids.get_radius(cell)?;
        // Deletes leave pages partly used.
        let page_count = 2 * MAX_AVERAGED_COUNT / PAGE_ENTRY_COUNT;
        let nodes = members.list_members(cell as CellId, page_count, node_limit);
        nodes
            .iter()
            .for_each(|&node| next_codes.prefetch_code(node));
        let mean = (!nodes.is_empty()).then(|| averager.compute_mean(nodes.into_iter()))?;
        Some(CentroidChange::new(cell as CellId, &mean, radius))
    };
    let cells = (0..centroids.get_cell_count()).into_par_iter();
    (cells
        .map_init(|| Averager::new(next_codes), recode_centroid)
        .flatten())
    .collect()
}
