//! Tests of the graph through its public interface.

mod audit;
mod filtered;
mod harness;
mod hints;
mod hubs;
mod minorities;
mod recall;
mod replication;
mod small_cases;
