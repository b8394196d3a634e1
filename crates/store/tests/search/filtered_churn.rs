//! Recall of each filter kind while the documents turn over and drift, and equal replies on a node that
//! synced meanwhile.

use crate::fixture::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::ops::Bound;
use vecgraft_filter::CompiledFilter;
use vecgraft_model::*;
use vecgraft_state::keyspace::KeyHash;
use vecgraft_store::{
    ExecuteReads, ExportSnapshot, Loader, LoaderOptions, SearchContext, Store, StoreOptions,
};
use vecgraft_vectors::StorageConfig;

const DIMENSION: usize = 32;
const KEY_COUNT: usize = 80_000;
const CATEGORY_COUNT: u32 = 100;
/// The field `n` is below this bound. Each category has one range of it.
const NUMBER_LIMIT: u32 = 100_000;
/// The field `t` is independent of the vector.
const TAG_COUNT: u32 = 50;
const QUERY_COUNT: usize = 30;
const CHUNK_BYTES: u32 = 1 << 20;

type Vector = [f32; DIMENSION];

#[derive(Clone, Copy)]
struct Document {
    vector: Vector,
    number: u32,
    tag: u32,
}

#[derive(Clone, Copy, Debug)]
enum FilterKind {
    Correlated,
    Independent,
    Opposed,
    Conjunction,
}

/// A range of `n`, and the tags below `tag_count`.
struct Condition {
    numbers: std::ops::Range<u32>,
    tag_count: u32,
}

impl Condition {
    fn new(kind: FilterKind, selectivity: f64, query: &Document) -> Self {
        let opposite_number = (query.number + NUMBER_LIMIT / 2) % NUMBER_LIMIT;
        let (center, number_share) = match kind {
            FilterKind::Correlated => (query.number, selectivity),
            FilterKind::Independent => (0, 1.0),
            FilterKind::Opposed => (opposite_number, selectivity),
            FilterKind::Conjunction => (opposite_number, selectivity.sqrt()),
        };
        let width = (number_share * f64::from(NUMBER_LIMIT)) as u32;
        let start = center.saturating_sub(width / 2).min(NUMBER_LIMIT - width);
        Self {
            numbers: start..start + width,
            tag_count: (selectivity / number_share * f64::from(TAG_COUNT)).ceil() as u32,
        }
    }

    fn matches_document(&self, document: &Document) -> bool {
        self.numbers.contains(&document.number) && document.tag < self.tag_count
    }

    fn to_filter(&self) -> Filter {
        let numbers = (self.numbers.len() < NUMBER_LIMIT as usize).then(|| Filter::Numeric {
            attribute: "number".into(),
            lower: Bound::Included(self.numbers.start.into()),
            upper: Bound::Excluded(self.numbers.end.into()),
        });
        let tags = (self.tag_count < TAG_COUNT).then(|| Filter::Tag {
            attribute: "t".into(),
            tags: Vec::from_iter((0..self.tag_count).map(|tag| tag.to_string().into())),
        });
        Filter::And(numbers.into_iter().chain(tags).collect())
    }
}

/// A primary, and the documents that it must hold.
struct Catalog {
    fixture: Fixture,
    random: SmallRng,
    centers: Vec<Vector>,
    documents: Vec<Option<Document>>,
}

impl Catalog {
    fn new() -> Self {
        let options = create_vector_options(VectorAlgorithm::Graph, DIMENSION as u32);
        let mut catalog = Self {
            fixture: Fixture::new(options, StorageConfig::Memory),
            random: SmallRng::seed_from_u64(1),
            centers: vec![[0.0; DIMENSION]; CATEGORY_COUNT as usize],
            documents: vec![None; KEY_COUNT],
        };
        catalog.shift_centers(1.0);
        let commands = Vec::from_iter((0..KEY_COUNT).map(|index| catalog.replace_document(index)));
        catalog.fixture.commit_writes(commands);
        catalog.fixture.commit_calibration();
        catalog
    }

    fn shift_centers(&mut self, max_shift: f32) {
        for value in self.centers.as_flattened_mut() {
            *value += self.random.random_range(-max_shift..max_shift);
        }
    }

    fn generate_document(&mut self) -> Document {
        let number = self.random.random_range(0..NUMBER_LIMIT);
        let center = self.centers[(number / (NUMBER_LIMIT / CATEGORY_COUNT)) as usize];
        Document {
            vector: center.map(|value| value + self.random.random_range(-1.0..1.0)),
            number,
            tag: self.random.random_range(0..TAG_COUNT),
        }
    }

    fn replace_document(&mut self, key_index: usize) -> WriteCommand {
        let document = self.generate_document();
        self.documents[key_index] = Some(document);
        let fields = [
            ("v", encode_vector(&document.vector)),
            ("n", document.number.to_string().into()),
            ("t", document.tag.to_string().into()),
        ];
        create_write(&format!("d:{key_index}"), fields)
    }

    /// Commits deletes, new vectors, and changes of `t` alone, which keep the slot.
    fn commit_churn(&mut self, write_count: usize) {
        let generate_command = |_| {
            let key_index = self.random.random_range(0..KEY_COUNT);
            let key = format!("d:{key_index}");
            match (
                self.random.random_range(0..5),
                &mut self.documents[key_index],
            ) {
                (0, document) => {
                    *document = None;
                    create_delete(&key)
                }
                (1, Some(document)) => {
                    document.tag = self.random.random_range(0..TAG_COUNT);
                    create_write(&key, [("t", document.tag.to_string().into())])
                }
                _ => self.replace_document(key_index),
            }
        };
        let commands = Vec::from_iter((0..write_count).map(generate_command));
        self.fixture.commit_writes(commands);
    }

    /// Copies the primary, with writes after each chunk.
    fn sync_replica(&mut self) -> Store {
        let options = StoreOptions {
            shard_count: 12,
            vector_storage: StorageConfig::Memory,
            memory_limit_bytes: u64::MAX,
        };
        let donor = self.fixture.store.clone();
        let (manifest, mut bytes) = (donor.begin_snapshot_with(CHUNK_BYTES), Vec::new());
        let loader = Loader::new(options, LoaderOptions::default(), manifest.clone()).unwrap();
        for chunk_id in manifest.list_chunks() {
            let upper_bound = donor.read_chunk(&manifest, chunk_id, &mut bytes).unwrap();
            loader.load_chunk(chunk_id, upper_bound, &bytes).unwrap();
            self.commit_churn(200);
        }
        let replica = loader.finish().unwrap().store;
        for entries in self.list_missing_entries(&replica).chunks(10) {
            replica.redo(entries).unwrap();
        }
        assert_eq!(replica.verify(), Ok(()));
        self.check_sketches(&replica);
        replica
    }

    /// Asserts that the sketches select each document by its tag and by its number.
    fn check_sketches(&self, store: &Store) {
        let state = store.state.read();
        let (table, definition) = (&state.tables[0], &state.catalog.indexes[0].definition);
        let graph = table.graph.load_full().unwrap();
        let members = graph.get_cell_members().unwrap();
        let pages = Vec::from_iter(0..members.get_page_count() as u32);
        let select_entries = |filter: Filter| {
            let filter = CompiledFilter::compile_filter(&filter, definition).unwrap();
            let mut masks = vec![u64::MAX; pages.len()];
            let mut sketch_filter = table.sketches.convert_filter(members, &filter).unwrap();
            sketch_filter.select_entries(&pages, &mut masks);
            masks
        };
        let tag_masks = Vec::from_iter((0..TAG_COUNT).map(|tag| {
            select_entries(Filter::Tag {
                attribute: "t".into(),
                tags: vec![tag.to_string().into()],
            })
        }));
        let width = NUMBER_LIMIT / CATEGORY_COUNT;
        let number_masks = Vec::from_iter((0..CATEGORY_COUNT).map(|category| {
            let condition = Condition {
                numbers: category * width..(category + 1) * width,
                tag_count: TAG_COUNT,
            };
            select_entries(condition.to_filter())
        }));
        for (key_index, document) in self.documents.iter().enumerate() {
            let Some(Document { number, tag, .. }) = *document else {
                continue;
            };
            let key = format!("d:{key_index}").into_bytes();
            let stored = state
                .keyspace
                .find_document(KeyHash::compute_hash(&key), &key);
            let node_slot = stored.unwrap().find_node_slot(table.id).unwrap();
            let entry = members.find_entry(node_slot.0).unwrap();
            for masks in [
                &tag_masks[tag as usize],
                &number_masks[(number / width) as usize],
            ] {
                assert_eq!(masks[entry / 64] >> (entry % 64) & 1, 1, "d:{key_index}");
            }
        }
    }

    fn list_missing_entries(&self, replica: &Store) -> &[(LogIndex, bytes::Bytes)] {
        &self.fixture.entries[replica.get_cursor().log_index as usize..]
    }

    /// Returns the keys of the nearest 100 matches, nearest first.
    fn list_expected_keys(&self, query: &Vector, condition: &Condition) -> Vec<String> {
        let mut matches = Vec::new();
        for (key_index, document) in self.documents.iter().enumerate() {
            if let Some(document) = document.filter(|document| condition.matches_document(document))
            {
                let differences = (0..DIMENSION).map(|index| document.vector[index] - query[index]);
                let distance: f32 = differences.map(|value| value * value).sum();
                matches.push((distance.to_bits(), key_index));
            }
        }
        let (nearest, ..) = matches.select_nth_unstable(100);
        nearest.sort_unstable();
        Vec::from_iter(
            nearest
                .iter()
                .map(|(_, key_index)| format!("d:{key_index}")),
        )
    }

    /// Checks the recall of `replica`, and that it replies as the primary does if it holds the shared graph.
    fn check_searches(&mut self, replica: &Store) {
        use FilterKind::*;
        for (log_index, record) in self.list_missing_entries(replica) {
            replica.apply(*log_index, record).unwrap();
        }
        let context = &mut SearchContext::default();
        for kind in [Correlated, Independent, Opposed, Conjunction] {
            for selectivity in [0.02, 0.2, 0.6] {
                let mut recalls = [0.0; 2];
                for _ in 0..QUERY_COUNT {
                    let query = self.generate_document();
                    let condition = Condition::new(kind, selectivity, &query);
                    let expected_keys = self.list_expected_keys(&query.vector, &condition);
                    for (recall, count) in recalls.iter_mut().zip([10, 100]) {
                        let request =
                            create_knn_request(condition.to_filter(), &query.vector, count, None);
                        let mut response = SearchResponse::default();
                        replica.search(&request, context, &mut response).unwrap();
                        assert!(
                            !replica.holds_shared_graph()
                                || response == self.fixture.search(&request).unwrap(),
                            "the replies to {request:?} differ"
                        );
                        let keys = list_keys(&response);
                        assert_eq!(keys.len(), count);
                        let found = keys
                            .iter()
                            .filter(|key| expected_keys[..count].contains(key));
                        *recall += found.count() as f64 / (count * QUERY_COUNT) as f64;
                    }
                }
                println!("{kind:?} {selectivity}: recalls {recalls:.3?}");
                assert!(recalls.iter().all(|&recall| recall >= 0.95));
            }
        }
    }
}

#[test]
fn keep_filtered_recall_and_equal_replies_under_churn() {
    let mut catalog = Catalog::new();
    let replica = catalog.sync_replica();
    catalog.check_searches(&replica);
    for _ in 0..4 {
        catalog.shift_centers(0.4);
        catalog.commit_churn(KEY_COUNT / 8);
    }
    catalog.check_searches(&replica);
    assert!(replica.holds_shared_graph());
}
