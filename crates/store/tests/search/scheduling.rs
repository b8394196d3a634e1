//! A scheduler can pause a search without holding up `apply`, and cancel it without a partial answer.

use crate::fixture::*;
use crate::reference::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::sync::Arc;
use vecgraft_model::*;
use vecgraft_store::{
    CancellationGuard, ExecuteReads, ReadScheduler, SearchContext, Store, run_scheduled,
};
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

fn generate_write(random: &mut SmallRng, index: usize) -> WriteCommand {
    let document = Document {
        vector: random.random_bool(0.9).then(|| generate_vector(random)),
        tag: Some(random.random_range(0..4)),
        number: Some(random.random_range(0..100)),
    };
    create_write(&format!("d:{index}"), document.list_fields())
}

fn create_fixture(algorithm: VectorAlgorithm, random: &mut SmallRng) -> Fixture {
    let options = create_vector_options(algorithm, DIMENSION as u32);
    let mut fixture = Fixture::new(options, StorageConfig::Memory);
    fixture.commit_writes((0..5000).map(|index| generate_write(random, index)));
    fixture
}

/// Changes every field of a document at each step, on the search's own thread.
struct WritingScheduler(Fixture, SmallRng);

impl ReadScheduler for WritingScheduler {
    fn is_due(&self) -> bool {
        true
    }

    fn schedule_read(&mut self) -> bool {
        let index = self.1.random_range(0..5000);
        self.0.commit_writes([generate_write(&mut self.1, index)]);
        true
    }
}

/// An event loop runs other searches during a pause, so a lock that is held would deadlock the node.
#[test]
fn hold_no_lock_that_a_write_needs_during_any_pause() {
    let mut random = SmallRng::seed_from_u64(2);
    let mut fixture = create_fixture(VectorAlgorithm::Graph, &mut random);
    for _ in 0..25 {
        let (request, store) = (generate_request(&mut random), fixture.store.clone());
        let expected = list_keys(&fixture.search(&request).unwrap());
        let (context, mut response) = (&mut SearchContext::default(), SearchResponse::default());
        let result;
        (WritingScheduler(fixture, random), result) =
            run_scheduled(WritingScheduler(fixture, random), || {
                store.search(&request, context, &mut response)
            });
        assert_eq!(
            result.map(|()| list_keys(&response)),
            Ok(expected),
            "{request:?}"
        );
    }
}

#[test]
fn stop_soon_after_any_step_without_a_lock_or_a_partial_answer() {
    let mut random = SmallRng::seed_from_u64(1);
    let fixture = create_fixture(VectorAlgorithm::Flat, &mut random);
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
