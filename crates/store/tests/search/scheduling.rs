//! A scheduler can pause a search without holding up `apply`, and cancel it without a partial answer.

use crate::fixture::*;
use crate::reference::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::sync::Arc;
use vecgraft_model::*;
use vecgraft_store::{CancellationGuard, ReadScheduler, Store, run_scheduled};
use vecgraft_vectors::StorageConfig;

/// The steps that a search may begin after its cancellation. A sort of all documents has hundreds.
const MAX_LATE_STEP_COUNT: usize = 50;

struct StepCounter {
    store: Arc<Store>,
    step_count: usize,
    max_step_count: usize,
}

impl ReadScheduler for StepCounter {
    fn is_due(&self) -> bool {
        true
    }

    fn schedule_read(&mut self) -> bool {
        assert!(
            !self.store.state.is_locked(),
            "a paused read holds the publish lock"
        );
        self.step_count += 1;
        self.step_count <= self.max_step_count
    }
}

#[test]
fn stop_soon_after_any_step_without_a_lock_or_a_partial_answer() {
    let mut random = SmallRng::seed_from_u64(1);
    let options = create_vector_options(VectorAlgorithm::Flat, DIMENSION as u32);
    let mut fixture = Fixture::new(options, StorageConfig::Memory);
    fixture.commit_writes((0..5000).map(|index| {
        let document = Document {
            vector: random
                .random_bool(0.9)
                .then(|| generate_vector(&mut random)),
            tag: Some(random.random_range(0..4)),
            number: Some(random.random_range(0..100)),
        };
        create_write(&format!("d:{index}"), document.list_fields())
    }));
    for _ in 0..100 {
        let request = generate_request(&mut random);
        let run_steps = |max_step_count| {
            let counter = StepCounter {
                store: fixture.store.clone(),
                step_count: 0,
                max_step_count,
            };
            let cancellation = CancellationGuard::default();
            let search = cancellation
                .wrap_read(|fixture: &Fixture| run_scheduled(counter, || fixture.search(&request)));
            let (counter, result) = search(&fixture);
            (
                counter.step_count,
                result.map(|response| list_keys(&response)),
            )
        };
        let (total_count, result) = run_steps(usize::MAX);
        assert_eq!(result, Ok(list_keys(&fixture.search(&request).unwrap())));
        for max_step_count in (0..total_count).step_by(total_count.div_ceil(10)) {
            let (step_count, result) = run_steps(max_step_count);
            assert!(
                matches!(result, Err(CommandError::Timeout(_))),
                "{request:?}"
            );
            assert!(
                step_count <= max_step_count + MAX_LATE_STEP_COUNT,
                "{request:?}"
            );
        }
    }
}
