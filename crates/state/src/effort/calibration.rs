//! The replicated result of measuring one table.

use super::listed_queries::LIST_HASH_BITS;
use super::{EffortLevels, QuerySketch};
use serde::{Deserialize, Serialize};
use vecgraft_model::{SlotIndex, TableId};
use xxhash_rust::xxh3::xxh3_64;

/// The values of K at which recall is measured.
pub const MEASURED_NEIGHBOR_COUNTS: [usize; 2] = [10, 100];
/// From this many measurements on, their mean must reach the target. Its standard error is then
/// below 0.01.
pub const MIN_MEASUREMENT_COUNT: usize = 100;
/// From this K on, a search follows the measurements of the larger K.
const MIN_LARGE_NEIGHBOR_COUNT: usize = 32;

/// Each kind has an effort of its own, so that it neither hides the misses of another nor pays for them.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct SearchKind {
    pub is_filtered: bool,
    /// Into `MEASURED_NEIGHBOR_COUNTS`.
    pub count_index: usize,
}

impl SearchKind {
    pub fn new(is_filtered: bool, neighbor_count: usize) -> Self {
        Self {
            is_filtered,
            count_index: usize::from(neighbor_count >= MIN_LARGE_NEIGHBOR_COUNT),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    pub table_id: TableId,
    /// By `is_filtered`, then by `count_index`.
    pub efforts: [[KindEffort; 2]; 2],
    /// Sorted by `vector_hash`.
    pub frequent_queries: Vec<FrequentQuery>,
    /// Whether the fine codes of `COMPRESSION` are accurate enough to replace exact distances.
    pub uses_fine_codes: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KindEffort {
    pub levels: EffortLevels,
    pub hard_topics: Vec<HardTopic>,
    pub far_queries: Option<FarQueries>,
    pub measured_recall: f32,
    /// The sampled queries on which this effort rests. Lowering it takes at least as many, so a node
    /// that has lost the samples in a failover or restart can only raise it.
    pub query_count: u16,
}

/// The queries near `center` need `levels`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HardTopic {
    pub center: QuerySketch,
    pub squared_radius: f32,
    pub levels: EffortLevels,
}

/// A search whose tenth hit has at least `min_distance` is repeated with `levels`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FarQueries {
    pub min_distance: f32,
    pub levels: EffortLevels,
}

/// Each search for this vector also measures `missed_nodes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FrequentQuery {
    pub vector_hash: u64,
    /// Sorted and distinct. Their slots may have been freed or reused since.
    pub missed_nodes: Vec<SlotIndex>,
}

pub fn compute_vector_hash(vector: &[u8]) -> u64 {
    xxh3_64(vector).min(LIST_HASH_BITS - 1)
}

impl HardTopic {
    /// Returns the highest levels among those of `topics` that contain `sketch`.
    pub fn find_levels(topics: &[Self], sketch: &QuerySketch) -> EffortLevels {
        let topics = topics.iter().filter(|topic| topic.contains_query(sketch));
        (topics.map(|topic| topic.levels)).fold(EffortLevels::default(), EffortLevels::raise_to)
    }

    pub fn contains_query(&self, sketch: &QuerySketch) -> bool {
        self.center.compute_squared_distance(sketch) <= self.squared_radius
    }
}

impl KindEffort {
    /// `get_sketch` is called only if there are hard topics.
    pub fn find_levels(&self, get_sketch: impl FnOnce() -> QuerySketch) -> EffortLevels {
        // A higher budget alone costs a near query nothing, and saves a far one its second search.
        let far_queries = self
            .far_queries
            .filter(|far| far.levels.beam <= self.levels.beam);
        let levels = far_queries.map_or(self.levels, |far| far.levels.raise_to(self.levels));
        match self.hard_topics.is_empty() {
            true => levels,
            false => levels.raise_to(HardTopic::find_levels(&self.hard_topics, &get_sketch())),
        }
    }
}

impl Calibration {
    /// Returns the calibration that gives every search `levels`.
    pub fn from_levels(
        table_id: TableId,
        levels: EffortLevels,
        measured_recall: f32,
        query_count: u16,
    ) -> Self {
        let effort = KindEffort {
            levels,
            hard_topics: Vec::new(),
            far_queries: None,
            measured_recall,
            query_count,
        };
        let efforts = [effort.clone(), effort];
        Self {
            table_id,
            efforts: [efforts.clone(), efforts],
            frequent_queries: Vec::new(),
            uses_fine_codes: false,
        }
    }

    pub fn get_effort(&self, kind: SearchKind) -> &KindEffort {
        &self.efforts[usize::from(kind.is_filtered)][kind.count_index]
    }
}

impl FrequentQuery {
    /// `queries` must be sorted by `vector_hash`.
    pub fn find_missed_nodes(queries: &[Self], vector_hash: u64) -> &[SlotIndex] {
        let index = queries.binary_search_by_key(&vector_hash, |query| query.vector_hash);
        index.map_or(&[], |index| &queries[index].missed_nodes)
    }
}
