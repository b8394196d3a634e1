//! Tests of the graph through its public interface.

mod audit;
mod between_clusters;
mod cells;
mod churn_cost;
mod clustered_matches;
mod clusters;
mod filtered;
mod fine_codes;
mod foreign_queries;
mod harness;
mod hints;
mod hubs;
mod minorities;
mod norm_bands;
mod pending;
mod precision;
mod quantizer_switch;
mod rare_directions;
mod recall;
mod replication;
mod slot_reuse;
mod small_cases;
mod uneven_scales;
