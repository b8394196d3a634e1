//! Drives the machine on a virtual clock.

mod late_writes;
mod reservations;
mod simulation;
mod timeouts;

use super::{ConnectionMachine, MachineConfig};
use std::time::{Duration, Instant};

const OUTPUT_TIMEOUT_MS: u64 = 30_000;

fn create_machine(requires_password: bool, now: Instant) -> ConnectionMachine {
    let config = MachineConfig {
        client_id: 1,
        knows_all_writes: true,
        establishment_bound: now,
        requires_password,
        output_timeout: Duration::from_millis(OUTPUT_TIMEOUT_MS),
    };
    ConnectionMachine::new(config, now)
}
