//! Builds correct histories, in which tests then plant defects.

use super::*;
use crate::dataset::DatasetSpec;
use crate::dataset::filter::Filter;
use crate::history::{ABSENT, Change, Content, Document, Effect, Hit, IndexedFields, Search};
use crate::workload::schema::compute_row_hash;

const KEY_COUNT: u32 = 200;
pub const PRIMARY: usize = 0;
pub const REPLICA: usize = 1;
pub const ROUTER: usize = 2;

/// A correct store with two nodes, whose answers are computed naively from `documents`.
pub struct Scenario {
    pub history: History,
    pub dataset: Dataset,
    pub documents: Vec<Document>,
    pub position: u64,
    pub time_us: u64,
    next_row: u32,
}

impl Scenario {
    pub fn new() -> Self {
        let spec = DatasetSpec {
            has_fields: true,
            payload_bytes: Some(64),
            ..DatasetSpec::create_catalog(KEY_COUNT, 8)
        };
        let dataset = Dataset::open(spec.clone()).unwrap();
        let create_document = |row| Document {
            row,
            price: dataset.get_price(row),
            stock: ABSENT,
        };
        let documents: Vec<Document> = (0..KEY_COUNT).map(create_document).collect();
        let history = History {
            spec,
            queries: dataset.create_queries(500, 0).unwrap(),
            addresses: vec!["primary".into(), "replica".into(), "router".into()],
            node_count: 2,
            initial_documents: documents.clone(),
            events: Vec::new(),
        };
        Self {
            history,
            dataset,
            documents,
            position: 1000,
            time_us: 0,
            next_row: KEY_COUNT,
        }
    }

    pub fn push_event(&mut self, node: usize, kind: EventKind) -> &mut EventKind {
        self.time_us += 10;
        let (sent_us, received_us) = (self.time_us, self.time_us + 5);
        self.history.events.push(Event {
            node,
            connection_id: 0,
            scheduled_us: sent_us,
            sent_us,
            received_us,
            kind,
        });
        &mut self.history.events.last_mut().unwrap().kind
    }

    pub fn create_put(&mut self) -> Change {
        self.next_row += 1;
        Change::Put { row: self.next_row }
    }

    /// Changes the state at a new position, without an event.
    pub fn apply_changes(&mut self, changes: &[(u32, Change)]) -> Vec<Effect> {
        self.position += 1;
        let apply_change = |&(key, change): &(u32, Change)| {
            let document = &mut self.documents[key as usize];
            let existed = match change {
                Change::Put { .. } | Change::PutExpiring { .. } => document.row != ABSENT,
                _ => *document != Document::ABSENT,
            };
            *document = match change {
                Change::Put { row } | Change::PutExpiring { row, .. } => Document {
                    row,
                    price: self.dataset.get_price(row),
                    ..*document
                },
                Change::SetPrice { price } => Document { price, ..*document },
                Change::SetPriceAndStock { price, stock } => Document {
                    price,
                    stock,
                    ..*document
                },
                Change::Delete => Document::ABSENT,
            };
            Effect {
                key,
                change,
                existed,
            }
        };
        changes.iter().map(apply_change).collect()
    }

    pub fn write_key(&mut self, key: u32, change: Change) {
        let effects = self.apply_changes(&[(key, change)]);
        let outcome = Outcome::Acknowledged {
            position: self.position,
        };
        self.push_event(PRIMARY, EventKind::Write { effects, outcome });
    }

    /// Records a write that was not acknowledged, and does not apply it.
    pub fn send_changes(&mut self, changes: &[(u32, Change)], outcome: Outcome) {
        let effects = changes
            .iter()
            .map(|&(key, change)| Effect {
                key,
                change,
                existed: false,
            })
            .collect();
        self.push_event(PRIMARY, EventKind::Write { effects, outcome });
    }

    pub fn get_vector(&self, row: u32) -> Vec<f32> {
        let mut vector = Vec::new();
        self.dataset
            .fill_vectors((row != ABSENT).then_some(row).as_slice(), &mut vector);
        vector
    }

    pub fn get_content(&self, key: u32) -> Content {
        let document = self.documents[key as usize];
        let row_hash =
            compute_row_hash(&self.dataset, document.row, &self.get_vector(document.row));
        Content { document, row_hash }
    }

    pub fn read_key(&mut self, node: usize, key: u32) -> &mut EventKind {
        let (position, content) = (self.position, self.get_content(key));
        self.push_event(
            node,
            EventKind::Read {
                key,
                min_position: 0,
                position,
                content,
            },
        )
    }

    pub fn audit_node(&mut self, node: usize) {
        let (position, documents) = (self.position, self.documents.clone());
        self.push_event(
            node,
            EventKind::Audit {
                position,
                first_key: 0,
                documents,
            },
        );
    }

    /// Returns the 10 nearest matching documents after the first `skipped_count`.
    pub fn create_search(&self, query_index: u32, filter: Filter, skipped_count: usize) -> Search {
        self.find_neighbors(query_index, filter, 10, skipped_count)
    }

    /// Like `create_search`, with the K, filter and returned fields of the query's class.
    pub fn create_marketplace_search(&self, query_index: u32, skipped_count: usize) -> Search {
        let class = self.history.queries.classes[query_index as usize];
        let filter = (self.dataset).create_filter(class.get_filter_kind(), query_index);
        let mut search =
            self.find_neighbors(query_index, filter, class.neighbor_count, skipped_count);
        let select_fields = |content: Content| IndexedFields {
            brand: self.dataset.get_brand(content.document.row),
            price: content.document.price,
        };
        search.indexed_fields = search.contents.drain(..).map(select_fields).collect();
        search
    }

    fn find_neighbors(
        &self,
        query_index: u32,
        filter: Filter,
        neighbor_count: u32,
        skipped_count: usize,
    ) -> Search {
        let query = self.history.queries.get_vector(query_index);
        let mut hits: Vec<Hit> = (0..)
            .zip(&self.documents)
            .filter(|(_, document)| document.row != ABSENT && filter.matches_price(document.price))
            .filter(|(_, document)| {
                filter.matches_taxonomy(self.dataset.get_taxonomy(document.row))
            })
            .map(|(key, document)| Hit {
                key,
                score: self
                    .dataset
                    .spec
                    .metric
                    .compute_distance(query, &self.get_vector(document.row)),
            })
            .collect();
        hits.sort_by(|a, b| a.score.total_cmp(&b.score));
        let hits: Vec<Hit> = hits
            .into_iter()
            .skip(skipped_count)
            .take(neighbor_count as usize)
            .collect();
        let contents = hits.iter().map(|hit| self.get_content(hit.key)).collect();
        Search {
            query_index,
            filter,
            neighbor_count,
            position: self.position,
            hits,
            contents,
            indexed_fields: Vec::new(),
        }
    }

    pub fn push_search(&mut self, node: usize, search: Search) {
        let position = self.position;
        self.push_event(
            node,
            EventKind::Search(Search { position, ..search }.into()),
        );
    }

    /// Sends every query to `node`, which misses one neighbor in `miss_percent` of its answers.
    pub fn search_all_queries(&mut self, node: usize, miss_percent: u32) {
        for query_index in 0..500 {
            let skipped_count = usize::from(query_index % 100 < miss_percent);
            self.push_search(
                node,
                self.create_search(query_index, Filter::All, skipped_count),
            );
        }
    }

    #[track_caller]
    pub fn assert_violations(&self, expected: &[Promise]) {
        let report = check_history(&self.history, CheckOptions::default()).unwrap();
        assert_eq!(
            Vec::from_iter(report.violations.keys().copied()),
            expected,
            "{:#?}",
            report.violations
        );
    }
}
