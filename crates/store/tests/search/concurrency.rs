//! Searches while another thread writes. Each answer is checked at the position that it reports.

use crate::fixture::*;
use crate::reference::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;
use vecgraft_model::*;
use vecgraft_store::{ExecuteReads, ExportSnapshot, Loader, Planner, SearchContext, Store};
use vecgraft_vectors::StorageConfig;

const SEARCHER_COUNT: u64 = 2;

/// A key with its new content, or `None` for a delete.
type Change = (String, Option<Document>);

fn apply_changes(documents: &mut Documents, changes: &[Change]) {
    for (key, document) in changes {
        match document {
            Some(document) => documents.insert(key.clone(), *document),
            None => documents.remove(key),
        };
    }
}

/// Updates `documents`, and returns the commands and their effects.
fn generate_batch(
    random: &mut SmallRng,
    documents: &mut Documents,
    key_count: u32,
    write_count: usize,
) -> (Vec<WriteCommand>, Vec<Change>) {
    let generate_write = |_| {
        let key = format!("d:{}", random.random_range(0..key_count));
        let written = Document {
            vector: random.random_bool(0.7).then(|| generate_vector(random)),
            tag: random.random_bool(0.7).then(|| random.random_range(0..4)),
            number: random.random_bool(0.7).then(|| random.random_range(0..100)),
        };
        if written.list_fields().is_empty() || random.random_bool(0.2) {
            documents.remove(&key);
            return (create_delete(&key), (key, None));
        }
        let document = documents.entry(key.clone()).or_default();
        *document = Document {
            vector: written.vector.or(document.vector),
            tag: written.tag.or(document.tag),
            number: written.number.or(document.number),
        };
        (
            create_write(&key, written.list_fields()),
            (key, Some(*document)),
        )
    };
    (0..write_count).map(generate_write).unzip()
}

fn run_searches(
    store: &Store,
    seed: u64,
    search_count: usize,
    generate_request: fn(&mut SmallRng) -> SearchRequest,
) -> Vec<(SearchRequest, SearchResponse)> {
    let (mut random, mut context) = (SmallRng::seed_from_u64(seed), SearchContext::default());
    let run_search = |_| {
        let (request, mut response) = (generate_request(&mut random), SearchResponse::default());
        let min_position = store.get_cursor().position;
        store.search(&request, &mut context, &mut response).unwrap();
        assert!(response.position >= min_position);
        (request, response)
    };
    (0..search_count).map(run_search).collect()
}

fn check_under_writes(
    mut fixture: Fixture,
    key_count: u32,
    search_count: usize,
    generate_request: fn(&mut SmallRng) -> SearchRequest,
    check_answer: fn(&Documents, &SearchRequest, &SearchResponse),
) {
    let (mut random, mut documents) = (SmallRng::seed_from_u64(1), Documents::new());
    let (commands, changes) = generate_batch(
        &mut random,
        &mut documents,
        key_count,
        2 * key_count as usize,
    );
    fixture.commit_writes(commands);
    let mut history = vec![(fixture.store.get_cursor().position, changes)];
    let (store, is_done) = (fixture.store.clone(), AtomicBool::new(false));
    let mut answers: Vec<_> = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                let write_count = 1 << random.random_range(0..9);
                let (commands, changes) =
                    generate_batch(&mut random, &mut documents, key_count, write_count);
                history.push((fixture.commit_batch(commands, &[]), changes));
            }
        });
        let store = &*store;
        let searchers: Vec<_> = (0..SEARCHER_COUNT)
            .map(|seed| {
                scope.spawn(move || run_searches(store, seed, search_count, generate_request))
            })
            .collect();
        let results: Vec<_> = searchers
            .into_iter()
            .map(|searcher| searcher.join())
            .collect();
        is_done.store(true, Ordering::Relaxed);
        results.into_iter().flat_map(Result::unwrap).collect()
    });
    answers.sort_by_key(|(_, response)| response.position);
    let (mut documents, mut history) = (Documents::new(), history.iter().peekable());
    for (request, response) in &answers {
        while let Some((_, changes)) =
            history.next_if(|(position, _)| *position <= response.position)
        {
            apply_changes(&mut documents, changes);
        }
        check_hits(&documents, request, response);
        check_answer(&documents, request, response);
    }
}

fn copy_store(store: &Store) -> Store {
    let (manifest, mut bytes) = (store.begin_snapshot(), Vec::new());
    let loader = Loader::new(store.options.clone(), Default::default(), manifest.clone()).unwrap();
    for chunk_id in manifest.list_chunks() {
        let upper_bound = store.read_chunk(&manifest, chunk_id, &mut bytes).unwrap();
        loader.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
    }
    let copy = loader.finish().unwrap().store;
    copy.verify().unwrap();
    copy
}

/// Returns a request whose answer is exact on a graph, or one whose estimate is.
fn generate_checkable_request(random: &mut SmallRng) -> SearchRequest {
    if random.random() {
        let filter = generate_filter(random, 0, false);
        return create_knn_request(filter, &generate_vector(random), 5, Some(16));
    }
    let mut request = generate_request(random);
    match &mut request.knn {
        Some(knn) => knn.ef_runtime = Some(KnnClause::EXACT_EFFORT),
        None => request.filter = generate_filter(random, 2, false),
    }
    request
}

#[test]
fn answer_and_estimate_exactly_while_a_follower_applies_a_backlog() {
    const KEY_COUNT: u32 = 9000;
    let options = create_vector_options(VectorAlgorithm::Graph, DIMENSION as u32);
    let mut fixture = Fixture::new(options, StorageConfig::Memory);
    let (mut random, mut documents) = (SmallRng::seed_from_u64(4), Documents::new());
    fixture.commit_writes(generate_batch(&mut random, &mut documents, KEY_COUNT, 18_000).0);
    let (follower, mut expected_documents) = (&copy_store(&fixture.store), documents.clone());
    let (primary, mut planner, mut log) = (&*fixture.store, Planner::new(), Vec::new());
    let history = Vec::from_iter((0..250).map(|batch_index| {
        // Half of the batches repeat a few keys, so that the records of a group overwrite each other.
        let (key_count, write_count) = ([KEY_COUNT, 50][batch_index % 2], 1 << (batch_index % 9));
        let (commands, changes) =
            generate_batch(&mut random, &mut documents, key_count, write_count);
        let create_transaction = |command| vec![DataCommand::Write(command)];
        let transactions = Vec::from_iter(commands.into_iter().map(create_transaction));
        let record = (planner.plan(primary, &transactions, &[], 1).record).unwrap_or_default();
        let log_index = primary.get_cursor().log_index + 1;
        primary.apply(log_index, &record).unwrap();
        log.push((log_index, record));
        (primary.get_cursor().position, changes)
    }));
    let mut answers = Vec::new();
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        for (seed, sender) in (0..SEARCHER_COUNT).zip(std::iter::repeat(sender)) {
            scope.spawn(move || {
                let mut random = SmallRng::seed_from_u64(seed);
                loop {
                    let request = generate_checkable_request(&mut random);
                    let (mut context, mut response) = <(SearchContext, _)>::default();
                    (follower.search(&request, &mut context, &mut response)).unwrap();
                    if (sender.send((request, response, context.estimated_match_count))).is_err() {
                        return;
                    }
                }
            });
        }
        let mut entries = log.iter().map(|(index, record)| (*index, &record[..]));
        while entries.len() > 0 {
            answers.extend(receiver.try_iter().chain(receiver.iter().take(1)));
            let mut group = entries.by_ref().take(random.random_range(1..16));
            while group.len() > 0 {
                follower.apply_group(&mut group, |_| {}).unwrap();
            }
        }
    });
    assert_eq!(follower.get_cursor(), fixture.store.get_cursor());
    assert_eq!(follower.verify(), Ok(()));
    assert!(answers.iter().any(|(_, _, estimate)| estimate.is_some()));
    answers.sort_by_key(|(_, response, _)| response.position);
    let (documents, mut history) = (&mut expected_documents, history.iter().peekable());
    for (request, response, estimate) in &answers {
        while let Some((_, changes)) = history.next_if(|(own, _)| *own <= response.position) {
            apply_changes(documents, changes);
        }
        check_hits(documents, request, response);
        if let Some(estimate) = *estimate {
            let matches = (documents.values())
                .filter(|own| own.vector.is_some() && own.matches_filter(&request.filter));
            assert_eq!(estimate, matches.count() as f64, "{request:?}");
        } else if request.knn.is_none() || request.is_exact() {
            let actual = (response.total_count, list_keys(response));
            assert_eq!(actual, search_directly(documents, request), "{request:?}");
        }
    }
}

fn create_disk_config(directory: &Path) -> StorageConfig {
    StorageConfig::Disk {
        directory: directory.to_owned(),
        write_barrier: Default::default(),
        min_vector_bytes: 0,
    }
}

fn check_exact_answers(vector_storage: StorageConfig, key_count: u32, search_count: usize) {
    let fixture = Fixture::new(
        create_vector_options(VectorAlgorithm::Flat, DIMENSION as u32),
        vector_storage,
    );
    check_under_writes(
        fixture,
        key_count,
        search_count,
        generate_request,
        |documents, request, response| {
            assert_eq!(
                (response.total_count, list_keys(response)),
                search_directly(documents, request),
                "{request:?}"
            );
        },
    );
}

#[test]
fn answer_exactly_while_most_documents_change() {
    check_exact_answers(StorageConfig::Memory, 200, 5000);
}

#[test]
fn answer_exactly_while_scans_span_many_records() {
    check_exact_answers(StorageConfig::Memory, 12_000, 200);
}

#[test]
fn answer_exactly_with_vectors_on_disk() {
    let directory = tempfile::tempdir().unwrap();
    check_exact_answers(create_disk_config(directory.path()), 300, 1500);
}

#[test]
fn classify_only_reads_of_a_vector_on_disk_as_expensive() {
    let directory = tempfile::tempdir().unwrap();
    let options = create_vector_options(VectorAlgorithm::Flat, DIMENSION as u32);
    let fixture = Fixture::new(options, create_disk_config(directory.path()));
    let is_expensive = |field: &'static str| {
        fixture.store.is_expensive(&ReadCommand::HashGetMany {
            key: "d:1".into(),
            fields: vec!["t".into(), field.into()],
        })
    };
    assert_eq!((is_expensive("v"), is_expensive("n")), (true, false));
}

#[test]
fn classify_a_filter_of_many_terms_as_expensive_on_an_empty_index() {
    let options = create_vector_options(VectorAlgorithm::Flat, DIMENSION as u32);
    let fixture = Fixture::new(options, StorageConfig::Memory);
    let is_expensive = |tag_count: usize| {
        let filter = Filter::Tag {
            attribute: "t".into(),
            tags: vec!["a".into(); tag_count],
        };
        (fixture.store).is_expensive(&ReadCommand::Search(create_request(filter).into()))
    };
    assert_eq!((is_expensive(2), is_expensive(20_000)), (false, true));
}

#[test]
fn return_k_valid_hits_from_a_changing_graph() {
    let fixture = Fixture::new(
        create_vector_options(VectorAlgorithm::Graph, DIMENSION as u32),
        StorageConfig::Memory,
    );
    let generate_request = |random: &mut SmallRng| {
        create_knn_request(
            generate_filter(random, 1, false),
            &generate_vector(random),
            random.random_range(1..30),
            Some(16),
        )
    };
    check_under_writes(
        fixture,
        9000,
        800,
        generate_request,
        |documents, request, response| {
            let matches = documents.values().filter(|document| {
                document.vector.is_some() && document.matches_filter(&request.filter)
            });
            let distinct_keys: BTreeSet<_> = list_keys(response).into_iter().collect();
            assert_eq!(
                distinct_keys.len(),
                matches.take(request.limit).count(),
                "{request:?}"
            );
        },
    );
}

/// A document is visible before the graph has its node. The filter is narrow enough for a scan of
/// codes, which finds the nearest node for certain but sees only the graph's nodes.
#[test]
fn find_a_document_whose_node_is_not_in_the_graph_yet() {
    let options = create_vector_options(VectorAlgorithm::Graph, DIMENSION as u32);
    let mut fixture = Fixture::new(options, StorageConfig::Memory);
    let (mut random, mut documents) = (SmallRng::seed_from_u64(2), Documents::new());
    let move_target = |round: u32| {
        let vector = encode_vector(&pad_vector([-9.0, -9.0, -9.0, (round % 2) as f32 - 9.0]));
        create_write("d:target", [("v", vector), ("t", "0".into())])
    };
    fixture.commit_writes(generate_batch(&mut random, &mut documents, 9000, 18_000).0);
    fixture.commit_writes([move_target(0)]);
    let filter = Filter::Tag {
        attribute: "t".into(),
        tags: vec!["0".into()],
    };
    let request = create_knn_request(filter, &pad_vector([-9.0; 4]), 1, Some(64));
    let store = fixture.store.clone();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for round in 1..200 {
                let (mut commands, _) = generate_batch(&mut random, &mut documents, 9000, 200);
                commands.push(move_target(round));
                fixture.commit_batch(commands, &[]);
            }
        });
        let (mut context, mut response) = Default::default();
        while !writer.is_finished() {
            store.search(&request, &mut context, &mut response).unwrap();
            assert_eq!(list_keys(&response), ["d:target"]);
        }
    });
}

/// The filter is narrow enough for a scan, which skips a node that is deleted after it was ranked.
#[test]
fn return_k_hits_while_the_nearest_match_of_a_scan_is_deleted() {
    let options = create_vector_options(VectorAlgorithm::Graph, DIMENSION as u32);
    let mut fixture = Fixture::new(options, StorageConfig::Memory);
    let (mut random, mut documents) = (SmallRng::seed_from_u64(3), Documents::new());
    fixture.commit_writes(generate_batch(&mut random, &mut documents, 12_000, 24_000).0);
    let filter = Filter::Tag {
        attribute: "t".into(),
        tags: vec!["0".into()],
    };
    let request = create_knn_request(filter, &pad_vector([-9.0; 4]), 10, Some(64));
    let store = fixture.store.clone();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let keys = Vec::from_iter((0..10).map(|number| format!("d:target{number}")));
            let fields = [
                ("v", encode_vector(&pad_vector([-9.0; 4]))),
                ("t", "0".into()),
            ];
            for _ in 0..300 {
                fixture.commit_writes(keys.iter().map(|key| create_write(key, fields.clone())));
                for key in &keys {
                    fixture.commit_writes([create_delete(key)]);
                }
            }
        });
        let (mut context, mut response) = Default::default();
        while !writer.is_finished() {
            store.search(&request, &mut context, &mut response).unwrap();
            assert_eq!(response.get_hit_count(), 10);
        }
    });
}

/// A reply's vectors are read from disk after the lock is released. Each write here reuses the slot
/// that another key gave up a moment before, and the vectors are long, so the reads overlap reuse.
#[test]
fn return_no_vector_from_a_slot_that_was_reused_during_the_disk_read() {
    const KEY_COUNT: usize = 64;
    const LONG_DIMENSION: usize = 4096;
    let directory = tempfile::tempdir().unwrap();
    let mut fixture = Fixture::new(
        create_vector_options(VectorAlgorithm::Flat, LONG_DIMENSION as u32),
        create_disk_config(directory.path()),
    );
    let create_key_write = |write_index: usize| {
        let vector = encode_vector(&[write_index as f32; LONG_DIMENSION]);
        let fields = [("v", vector), ("n", write_index.to_string().into())];
        create_write(&format!("d:{}", write_index % KEY_COUNT), fields)
    };
    fixture.commit_writes((0..KEY_COUNT).map(create_key_write));
    let request = SearchRequest {
        limit: KEY_COUNT,
        ..create_request(Filter::All)
    };
    let store = fixture.store.clone();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for write_index in KEY_COUNT..5000 {
                fixture.commit_batch(vec![create_key_write(write_index)], &[]);
            }
        });
        let (mut context, mut response) = Default::default();
        while !writer.is_finished() {
            store.search(&request, &mut context, &mut response).unwrap();
            for hit_index in 0..KEY_COUNT {
                let fields: BTreeMap<_, _> = response.get_fields(hit_index).collect();
                let number: f32 = str::from_utf8(fields[&b"n"[..]]).unwrap().parse().unwrap();
                let first_element = f32::from_le_bytes(*fields[&b"v"[..]].first_chunk().unwrap());
                assert_eq!(first_element, number, "hit_index is {hit_index}");
            }
        }
    });
}

/// A traversal yields the lock after each term, and the terms of a dropped index match nothing.
#[test]
fn answer_completely_or_fail_if_the_index_is_dropped_during_a_traversal() {
    let select_tag = |tag: u32| Filter::Tag {
        attribute: "t".into(),
        tags: vec![tag.to_string().into()],
    };
    check_searches_during_drop(Filter::Or((0..3).map(select_tag).collect()), 8000, 10);
}

/// Short searches often meet the drop after their plan, and then find no graph.
#[test]
fn end_a_search_whose_index_is_dropped_during_its_planning() {
    check_searches_during_drop(Filter::All, 1, 200);
}

fn check_searches_during_drop(filter: Filter, document_count: u32, round_count: u64) {
    const SEARCHER_COUNT: usize = 6;
    for seed in 0..round_count {
        let options = create_vector_options(VectorAlgorithm::Graph, DIMENSION as u32);
        let mut fixture = Fixture::new(options, StorageConfig::Memory);
        let mut random = SmallRng::seed_from_u64(seed);
        fixture.commit_writes((0..document_count).map(|number| {
            let vector = encode_vector(&generate_vector(&mut random));
            let tag = (number % 4).to_string().into();
            create_write(&format!("d:{number}"), [("v", vector), ("t", tag)])
        }));
        let (sender, errors) = mpsc::channel();
        let barrier = Arc::new(Barrier::new(SEARCHER_COUNT + 1));
        for _ in 0..SEARCHER_COUNT {
            let request = create_knn_request(filter.clone(), &pad_vector([0.5; 4]), 10, Some(20));
            let expected_keys = list_keys(&fixture.search(&request).unwrap());
            let (store, barrier, sender) = (fixture.store.clone(), barrier.clone(), sender.clone());
            // Not scoped, so that a search that never ends fails the test.
            std::thread::spawn(move || {
                let (mut context, mut response) = Default::default();
                barrier.wait();
                loop {
                    match store.search(&request, &mut context, &mut response) {
                        Ok(()) => assert_eq!(list_keys(&response), expected_keys),
                        Err(error) => return sender.send(error),
                    }
                }
            });
        }
        drop(sender);
        barrier.wait();
        std::thread::sleep(Duration::from_millis(5));
        fixture.commit_writes([WriteCommand::DropIndex {
            index_name: "index".into(),
            deletes_documents: seed % 2 == 0,
        }]);
        for _ in 0..SEARCHER_COUNT {
            let error = errors.recv_timeout(Duration::from_secs(20));
            assert_eq!(error, Ok(CommandError::UnknownIndex));
        }
    }
}
