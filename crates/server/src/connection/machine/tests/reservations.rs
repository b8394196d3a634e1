//! Large requests compete for the real client budget.

use super::create_machine;
use crate::clients::{ClientRegistry, Registration};
use crate::connection::machine::{Action, Status, Wait};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

const BUDGET_BYTES: usize = 128 << 20;
const REQUEST_BYTES: usize = 60 << 20;

struct World {
    registry: Arc<ClientRegistry>,
    registrations: Vec<Registration>,
    now: Instant,
}

impl World {
    fn new() -> Self {
        Self {
            registry: ClientRegistry::new(1, BUDGET_BYTES),
            registrations: Vec::new(),
            now: Instant::now(),
        }
    }

    /// A new client announces a request. Returns the duration of its wait in ms, and the result.
    fn reserve_request(&mut self, stalls: bool, frees_evicted_clients: bool) -> (u128, bool) {
        let (start_time, address) = (self.now, SocketAddr::from(([127, 0, 0, 1], 1)));
        let mut registration = self.registry.register_client(address, start_time).unwrap();
        let mut machine = create_machine(false, start_time);
        let status = Status {
            is_socket_empty: true,
            ..Default::default()
        };
        loop {
            let result =
                machine.advance_reservation(&mut registration, REQUEST_BYTES, true, self.now);
            assert!(self.registry.get_buffer_bytes() <= BUDGET_BYTES);
            if let Some(is_reserved) = result {
                registration.set_waiting_for_input(stalls, self.now);
                self.registrations
                    .extend(is_reserved.then_some(registration));
                return ((self.now - start_time).as_millis(), is_reserved);
            }
            self.registrations
                .retain(|other| !(frees_evicted_clients && other.client.is_evicted()));
            let Ok(Action::Sleep { deadline }) =
                machine.get_next_action(Wait::Input, &status, self.now)
            else {
                panic!("a connection without input must sleep");
            };
            self.now = deadline.unwrap();
        }
    }
}

#[test]
fn bound_partial_requests_of_all_clients_together() {
    let mut world = World::new();
    for client_count in 1..=20 {
        assert!(world.reserve_request(true, true).1);
        assert_eq!(world.registry.get_client_count(), client_count.min(2));
    }
    world.registrations.clear();
    assert_eq!(world.registry.get_buffer_bytes(), 0);
}

#[test]
fn end_a_reservation_before_the_timeout_of_redis_py() {
    for (stalls, expected_ms) in [(false, 2005), (true, 4010)] {
        let mut world = World::new();
        assert_eq!(world.reserve_request(stalls, false), (0, true));
        // The second request takes the headroom.
        assert_eq!(world.reserve_request(stalls, false), (2005, true));
        assert_eq!(world.reserve_request(stalls, false), (expected_ms, false));
    }
}
