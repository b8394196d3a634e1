//! A seeded, deterministic simulation of this crate, openraft and the lifecycle, on a virtual clock.
//!
//! The store, the disk, the network and the code that performs the lifecycle's actions on them
//! are models; every decision of consensus and of the lifecycle is the production code's.
//!
//! ```text
//! cargo test -p vecgraft-consensus --lib                              # quick
//! SIMULATION_SEEDS=0..10000 cargo test -p vecgraft-consensus --lib random_faults
//! SIMULATION_SEEDS=17..18 RUST_LOG=info cargo test -p vecgraft-consensus --lib random_faults -- --nocapture
//! ```

mod applier;
mod checker;
mod disk;
mod disk_scenarios;
mod distance_scenarios;
mod evidence_scenarios;
mod fencing_scenarios;
mod follower;
mod force_scenarios;
mod formation_scenarios;
mod history_faults;
mod history_scenarios;
mod host;
mod identity_scenarios;
mod init_scenarios;
mod lifecycle_scenarios;
mod log_scenarios;
mod majority;
mod majority_scenarios;
mod move_scenarios;
mod name_scenarios;
mod network;
mod pipeline_scenarios;
mod random_faults;
mod restart_scenarios;
mod rollback_faults;
mod scenarios;
pub mod scheduler;
mod store;
mod world;
mod writes;
