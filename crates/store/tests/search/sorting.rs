//! Pages and totals of searches without KNN, compared with a full sort. Writes follow each position.

use crate::fixture::*;
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use vecgraft_model::*;
use vecgraft_search::PinnedSource;
use vecgraft_store::ExecuteReads;
use vecgraft_vectors::StorageConfig;

const KEY_COUNT: u32 = 12_000;
/// Longer than the prefixes by which a sort skips blocks.
const LONG_TEXT: &str = "catalog:products:electronics:phones:";

#[derive(Clone)]
struct Product {
    tag: Option<String>,
    number: Option<i32>,
}

struct Catalog {
    fixture: Fixture,
    products: BTreeMap<String, Product>,
    random: SmallRng,
    /// The number of distinct tags and numbers.
    value_count: i32,
}

impl Product {
    fn matches_filter(&self, filter: &Filter) -> bool {
        match filter {
            Filter::And(operands) => operands.iter().all(|operand| self.matches_filter(operand)),
            Filter::Not(operand) => !self.matches_filter(operand),
            Filter::Tag { tags, .. } => (self.tag.as_ref()).is_some_and(|tag| {
                (tags.iter()).any(|other| other.eq_ignore_ascii_case(tag.as_bytes()))
            }),
            Filter::Numeric { lower, upper, .. } => {
                (self.number).is_some_and(|number| (*lower, *upper).contains(&f64::from(number)))
            }
            Filter::Missing { .. } => self.number.is_none(),
            _ => true,
        }
    }
}

impl Catalog {
    fn generate_tag(&mut self) -> String {
        let number = self.random.random_range(0..self.value_count);
        let prefix = [LONG_TEXT, "tag", "TAG", "z"][self.random.random_range(0..4)];
        format!("{prefix}{number}")
    }

    fn generate_filter(&mut self) -> Filter {
        match self.random.random_range(0..9) {
            0 | 1 => Filter::All,
            2 => Filter::Tag {
                attribute: "t".into(),
                tags: vec![self.generate_tag().into()],
            },
            3 => Filter::Missing {
                attribute: "number".into(),
            },
            4 => Filter::And(vec![self.generate_filter(), self.generate_filter()]),
            5 | 6 => Filter::Not(self.generate_filter().into()),
            _ => {
                let [lower, width] =
                    [(); 2].map(|()| self.random.random_range(0..self.value_count));
                Filter::Numeric {
                    attribute: "number".into(),
                    lower: Bound::Included(lower.into()),
                    upper: Bound::Included((lower + width).into()),
                }
            }
        }
    }

    fn generate_request(&mut self) -> SearchRequest {
        let (filter, random) = (self.generate_filter(), &mut self.random);
        let max_offset = 1 << random.random_range(0..14);
        SearchRequest {
            sort_order: random.random_bool(0.8).then(|| SortOrder {
                attribute: if random.random() { "t" } else { "number" }.into(),
                is_descending: random.random(),
            }),
            offset: random.random_range(0..max_offset),
            limit: random.random_range(0..20),
            ..create_request(filter)
        }
    }

    fn replace_products(&mut self, write_count: u32) {
        let mut commands = Vec::new();
        for _ in 0..write_count {
            let (tag, random) = (self.generate_tag(), &mut self.random);
            let id = random.random_range(0..KEY_COUNT);
            let key = format!("d:{}x{id}", if id % 3 == 0 { LONG_TEXT } else { "" });
            let tag = random.random_bool(0.9).then_some(tag);
            let number =
                (random.random_bool(0.8)).then(|| random.random_range(0..self.value_count));
            let fields = [
                ("t", tag.clone().map(Bytes::from)),
                ("n", number.map(|number| number.to_string().into())),
                ("v", random.random_bool(0.7).then(|| encode_vector(&[0.0]))),
                ("other", Some("1".into())),
            ];
            let fields = fields
                .into_iter()
                .filter_map(|(name, value)| Some((name, value?)));
            commands.extend([create_delete(&key), create_write(&key, fields)]);
            let tag = tag.map(|tag| tag.to_ascii_lowercase());
            self.products.insert(key, Product { tag, number });
        }
        self.fixture.commit_writes(commands);
    }

    fn delete_products(&mut self, keys: &[String]) {
        keys.iter().for_each(|key| _ = self.products.remove(key));
        (self.fixture).commit_writes(keys.iter().map(|key| create_delete(key)));
    }

    /// Returns the keys of the page.
    fn check_search(&self, request: &SearchRequest) -> Vec<String> {
        let mut matches = Vec::from_iter(&self.products);
        matches.retain(|(_, product)| product.matches_filter(&request.filter));
        let response = self.fixture.search(request).unwrap();
        assert_eq!(response.total_count, matches.len() as u64, "{request:?}");
        if let Some(order) = &request.sort_order {
            matches.sort_by(|(_, left), (_, right)| {
                let [left, right] = [left, right].map(|product| match order.attribute == "t" {
                    true => product.tag.as_deref().map(|tag| (tag, 0)),
                    false => product.number.map(|number| ("", number)),
                });
                let ordering = if order.is_descending {
                    right.cmp(&left)
                } else {
                    left.cmp(&right)
                };
                left.is_none().cmp(&right.is_none()).then(ordering)
            });
            let page = matches.iter().skip(request.offset).take(request.limit);
            let expected_keys = Vec::from_iter(page.map(|(key, _)| key.as_str()));
            assert_eq!(list_keys(&response), expected_keys, "{request:?}");
        }
        list_keys(&response)
    }
}

fn check_pages_under_churn(value_count: i32) {
    let options = create_vector_options(VectorAlgorithm::Flat, 1);
    let mut catalog = Catalog {
        fixture: Fixture::new(options, StorageConfig::Memory),
        products: BTreeMap::new(),
        random: SmallRng::seed_from_u64(value_count as u64),
        value_count,
    };
    catalog.replace_products(2 * KEY_COUNT);
    let store = catalog.fixture.store.clone();
    for write_count in [3, 100, 3000, 0, 500, 20] {
        let requests = Vec::from_iter((0..50).map(|_| catalog.generate_request()));
        let hit_keys = Vec::from_iter(requests.iter().flat_map(|own| catalog.check_search(own)));
        let commands = Vec::from_iter(
            requests
                .into_iter()
                .map(|own| ReadCommand::Search(own.into())),
        );
        let expected_replies = store.read(&commands).replies;
        let source = PinnedSource::pin_position(&store, &commands).unwrap();
        // The hits have the bounds of their blocks, which the next searches must tighten.
        catalog.delete_products(&hit_keys);
        catalog.replace_products(write_count);
        let replies = source.execute_commands(&commands).unwrap().replies;
        for ((actual, expected), command) in replies.iter().zip(&expected_replies).zip(&commands) {
            assert_eq!(actual, expected, "{command:?}");
        }
    }
}

#[test]
fn order_pages_in_which_most_values_tie() {
    check_pages_under_churn(3);
}

#[test]
fn order_pages_in_which_some_values_tie() {
    check_pages_under_churn(60);
}

#[test]
fn order_pages_of_distinct_values() {
    check_pages_under_churn(1_000_000);
}
