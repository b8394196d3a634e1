//! Vector searches at a pinned position, while later records edit the graph and the filter index.

use crate::fixture::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::HashMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, Ordering};
use vecgraft_model::*;
use vecgraft_search::PinnedSource;
use vecgraft_state::pin::ReadError;
use vecgraft_state::undo_log::UndoLog;
use vecgraft_store::ExecuteReads;
use vecgraft_vectors::StorageConfig;

/// Enough matches for a filtered traversal.
const DOCUMENT_COUNT: u32 = 8000;
/// So narrow that most answers depend on single links.
const BEAM_WIDTH: u32 = 32;
const CODED_DIMENSION: u32 = 48;
/// Such vectors get no codes, so a traversal reads those of dead nodes too.
const UNCODED_DIMENSION: u32 = 24;

struct Workload {
    fixture: Fixture,
    random: SmallRng,
    dimension: u32,
}

impl Workload {
    fn new(dimension: u32, metric: Metric) -> Self {
        let options = VectorOptions {
            metric,
            ..create_vector_options(VectorAlgorithm::Graph, dimension)
        };
        let mut workload = Self {
            fixture: Fixture::new(options, StorageConfig::Memory),
            random: SmallRng::seed_from_u64(1),
            dimension,
        };
        let writes = Vec::from_iter((0..DOCUMENT_COUNT).map(|key| workload.generate_write(key)));
        workload.fixture.commit_writes(writes);
        workload.fixture.finish_background_work();
        workload.fixture.commit_due_calibrations();
        // Some nodes are dead at the first pinned position.
        workload.commit_changes(100);
        workload
    }

    fn generate_vector(&mut self) -> Vec<f32> {
        Vec::from_iter((0..self.dimension).map(|_| self.random.random_range(-1.0..1.0)))
    }

    /// One vector in 50 is a placeholder.
    fn generate_write(&mut self, key: u32) -> WriteCommand {
        let mut vector = self.generate_vector();
        if self.random.random_ratio(1, 50) {
            vector.fill(0.0);
        }
        let number = self.random.random_range(0..100).to_string();
        let tag = ["a", "b"][usize::from(self.random.random_ratio(1, 10))];
        let fields = [
            ("v", encode_vector(&vector)),
            ("n", number.into()),
            ("t", tag.into()),
        ];
        create_write(&format!("d:{key}"), fields)
    }

    fn commit_changes(&mut self, change_count: usize) -> Position {
        let generate_change = |_| {
            let key = self.random.random_range(0..DOCUMENT_COUNT * 11 / 10);
            match self.random.random_range(0..10) {
                0 => create_delete(&format!("d:{key}")),
                1 | 2 => create_write(&format!("d:{key}"), [("t", "b".into())]),
                _ => self.generate_write(key),
            }
        };
        let changes = Vec::from_iter((0..change_count).map(generate_change));
        self.fixture.commit_batch(changes, &[])
    }

    /// The numeric filters lie on both sides of the choice between a traversal and a scan.
    fn generate_search(&mut self, index: usize) -> ReadCommand {
        let vector = self.generate_vector();
        let select_tag = |tag: &'static str| Filter::Tag {
            attribute: "t".into(),
            tags: vec![tag.into()],
        };
        let select_numbers = |limit| Filter::Numeric {
            attribute: "number".into(),
            lower: Bound::Unbounded,
            upper: Bound::Excluded(limit),
        };
        let select_range = |radius_per_dimension: f32| Filter::VectorRange {
            attribute: "v".into(),
            vector: encode_vector(&vector),
            radius: radius_per_dimension * self.dimension as f32,
            score_field: None,
        };
        let (filter, beam_width) = match index % 8 {
            0 => (Filter::All, None),
            1 => (select_tag("a"), Some(BEAM_WIDTH)),
            2 => (select_tag("b"), Some(BEAM_WIDTH)),
            3 => (
                select_numbers(f64::from(self.random.random_range(55..80))),
                Some(BEAM_WIDTH),
            ),
            4 => (
                Filter::And(vec![select_tag("a"), select_range(1.0)]),
                Some(BEAM_WIDTH),
            ),
            5 => return ReadCommand::Search(create_request(select_range(0.3)).into()),
            _ => (Filter::All, Some(BEAM_WIDTH)),
        };
        let request = SearchRequest {
            projection: Projection::KeysOnly,
            ..create_knn_request(filter, &vector, 10, beam_width)
        };
        ReadCommand::Search(request.into())
    }

    fn generate_searches(&mut self, search_count: usize) -> Vec<ReadCommand> {
        Vec::from_iter((0..search_count).map(|index| self.generate_search(index)))
    }
}

#[track_caller]
fn assert_equal_answers(actual: &TransactionResult, expected: &TransactionResult) {
    assert_eq!(actual.position, expected.position);
    let replies = actual.replies.iter().zip(&expected.replies);
    for (index, (actual, expected)) in replies.enumerate() {
        assert!(matches!(expected, Reply::Search(_)), "{expected:?}");
        assert_eq!(actual, expected, "search {index} depends on later writes");
    }
}

fn check_searches_after_writes(mut workload: Workload) {
    let (store, commands) = (
        workload.fixture.store.clone(),
        workload.generate_searches(160),
    );
    // The later cases let sweeps free slots, and later updates reuse them.
    for (record_count, change_count) in [(1, 400), (100, 10), (8, 500)] {
        let expected = store.read(&commands);
        let source = PinnedSource::pin_position(&store, &commands).unwrap();
        for _ in 0..record_count {
            workload.commit_changes(change_count);
        }
        assert_equal_answers(&source.execute_commands(&commands).unwrap(), &expected);
    }
    let expected = store.read(&commands);
    let source = PinnedSource::pin_position(&store, &commands).unwrap();
    let deletes = (0..DOCUMENT_COUNT).map(|key| create_delete(&format!("d:{key}")));
    workload.fixture.commit_writes(deletes);
    workload.fixture.finish_background_work();
    workload.fixture.commit_due_calibrations();
    assert_equal_answers(&source.execute_commands(&commands).unwrap(), &expected);
}

#[test]
fn return_the_same_hits_whether_or_not_writes_overlap_a_search() {
    check_searches_after_writes(Workload::new(CODED_DIMENSION, Metric::L2));
}

#[test]
fn return_the_same_hits_under_an_inner_product() {
    check_searches_after_writes(Workload::new(CODED_DIMENSION, Metric::InnerProduct));
}

#[test]
fn return_the_same_hits_without_codes() {
    check_searches_after_writes(Workload::new(UNCODED_DIMENSION, Metric::L2));
}

/// The documents of these writes take a fraction of the limit, and their links exceed it.
#[test]
fn limit_the_links_that_a_search_holds() {
    let mut workload = Workload::new(UNCODED_DIMENSION, Metric::L2);
    let store = workload.fixture.store.clone();
    store.state.write().undo_log = UndoLog::new(0);
    let (searches, counts) = (
        workload.generate_searches(8),
        [ReadCommand::HashLength { key: "d:0".into() }],
    );
    let search_source = PinnedSource::pin_position(&store, &searches).unwrap();
    let count_source = PinnedSource::pin_position(&store, &counts).unwrap();
    for _ in 0..30 {
        workload.commit_changes(1000);
    }
    let result = search_source.execute_commands(&searches);
    assert!(matches!(result, Err(ReadError::PinLost)));
    count_source.execute_commands(&counts).unwrap();

    let expected = store.read(&searches);
    let source = PinnedSource::pin_position(&store, &searches).unwrap();
    workload.commit_changes(1000);
    assert_equal_answers(&source.execute_commands(&searches).unwrap(), &expected);
}

#[test]
fn return_the_same_hits_while_records_are_applied() {
    let mut workload = Workload::new(CODED_DIMENSION, Metric::L2);
    let (store, commands) = (
        workload.fixture.store.clone(),
        workload.generate_searches(8),
    );
    let (mut expected, is_finished) = (HashMap::new(), AtomicBool::new(false));
    let answers = std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            let mut answers = vec![store.read(&commands)];
            while !is_finished.load(Ordering::Relaxed) {
                answers.push(store.read(&commands));
            }
            answers
        });
        for record_index in 0..=150 {
            if record_index > 0 {
                workload.commit_changes(20);
            }
            let answer = store.read(&commands);
            expected.insert(answer.position, answer);
        }
        is_finished.store(true, Ordering::Relaxed);
        reader.join().unwrap()
    });
    for answer in &answers {
        assert_equal_answers(answer, &expected[&answer.position]);
    }
}
