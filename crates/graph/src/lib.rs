//! A proximity graph over the slots of one vector table. It knows nothing of keys or I/O.
//!
//! [`Graph::plan`] reads the graph and returns a delta; only [`Graph::apply`] and
//! [`Graph::redo`] change a loaded graph. Searches take no lock, and can read a [`PinnedGraph`].
//!
//! Invariants after each delta:
//! - The first link of each row forms one ring through all live nodes, so each is reachable.
//! - No reachable row links to a free slot, and a free slot's row is empty.
//! - The entry points are live, and there is one if any node is live.
//! - The code of a live or dead slot is a function of its vector and of the header.

mod apply;
mod cells;
mod code_digests;
mod codes;
mod config;
mod delta;
mod error;
mod fine;
mod graph;
mod header;
mod history;
mod norm_bands;
mod old_links;
mod plan;
mod row_edits;
mod rows;
mod scrub;
mod search;
mod snapshot;
mod source;
mod training;
mod verify;

pub use cells::members::CellMembers;
pub use error::GraphError;
pub use fine::{
    FineDistances, MAX_FINE_MISS_SHARE, add_boundary_count, count_fine_row_bytes,
    is_order_reliable, is_range_reliable,
};
pub use graph::Graph;
pub use header::SlotCounts;
pub use history::{GraphVersion, HistoryBytes, PinnedGraph};
pub use plan::{
    BUILD_BATCH_SIZE, BackgroundJob, Deadline, DeltaEffects, NeighborHint, PendingDeltas,
    PlanRequest, PlannedDelta, PlannedGraph, Training,
};
pub use rows::SlotState;
pub use search::{
    ESCALATION_FACTOR, EXPANSION_BYTE_COUNT, Escalation, FilterSize, MatchSource, Neighbor,
    NodeFilter, Ranking, RequiredScan, SearchCosts, SearchGoal, SearchMethod, SearchQuery,
    SearchScratch, SearchWork, TraversalLimits,
};
pub use snapshot::{CapturedHeader, CodeSection};
pub use source::VectorSource;
pub use training::TrainingOutcome;
