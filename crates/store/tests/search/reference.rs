//! A direct implementation of search over plain documents, and random requests to compare it on.
//!
//! Vector elements are small integers, so every distance is exact and ties are common.

use crate::fixture::*;
use bytes::Bytes;
use rand::RngExt;
use rand::rngs::SmallRng;
use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use vecgraft_model::*;

/// Only four elements are used. The others make a few thousand vectors exceed 512 KiB, so that they are
/// not searched exactly.
pub const DIMENSION: usize = 31;

#[derive(Clone, Copy, Debug, Default)]
pub struct Document {
    pub vector: Option<[f32; DIMENSION]>,
    pub tag: Option<u8>,
    pub number: Option<i32>,
}

pub type Documents = BTreeMap<String, Document>;

pub fn generate_vector(random: &mut SmallRng) -> [f32; DIMENSION] {
    pad_vector(std::array::from_fn(|_| random.random_range(0..24) as f32))
}

pub fn pad_vector(values: [f32; 4]) -> [f32; DIMENSION] {
    std::array::from_fn(|index| values.get(index).copied().unwrap_or(0.0))
}

impl Document {
    pub fn list_fields(&self) -> Vec<(&'static str, Bytes)> {
        let fields = [
            ("n", self.number.map(|number| number.to_string().into())),
            ("t", self.tag.map(|tag| tag.to_string().into())),
            ("v", self.vector.map(|vector| encode_vector(&vector))),
        ];
        fields
            .into_iter()
            .filter_map(|(name, value)| Some((name, value?)))
            .collect()
    }

    pub fn compute_distance(&self, query: &[u8]) -> Option<f32> {
        let elements = query
            .as_chunks()
            .0
            .iter()
            .map(|bytes| f32::from_le_bytes(*bytes));
        Some(
            elements
                .zip(self.vector?)
                .map(|(left, right)| (left - right).powi(2))
                .sum(),
        )
    }

    pub fn matches_filter(&self, filter: &Filter) -> bool {
        match filter {
            Filter::All => true,
            Filter::And(operands) => operands.iter().all(|operand| self.matches_filter(operand)),
            Filter::Or(operands) => operands.iter().any(|operand| self.matches_filter(operand)),
            Filter::Not(operand) => !self.matches_filter(operand),
            Filter::Tag { tags, .. } => self
                .tag
                .is_some_and(|tag| tags.contains(&tag.to_string().into())),
            Filter::Numeric { lower, upper, .. } => self
                .number
                .is_some_and(|number| (*lower, *upper).contains(&f64::from(number))),
            Filter::Missing { .. } => self.vector.is_none(),
            Filter::VectorRange { vector, radius, .. } => self
                .compute_distance(vector)
                .is_some_and(|distance| distance <= *radius),
            _ => unreachable!("no request has the filter {filter:?}"),
        }
    }
}

pub fn generate_filter(random: &mut SmallRng, depth: u32, allows_ranges: bool) -> Filter {
    let generate_operands = |random: &mut SmallRng| {
        (0..2)
            .map(|_| generate_filter(random, depth - 1, allows_ranges))
            .collect()
    };
    match random.random_range(0..if depth == 0 { 9 } else { 16 }) {
        0 | 1 => Filter::All,
        2 | 3 => Filter::Tag {
            attribute: "t".into(),
            tags: vec![random.random_range(0..4).to_string().into()],
        },
        4 => Filter::Missing {
            attribute: "v".into(),
        },
        5 | 6 if allows_ranges => Filter::VectorRange {
            attribute: "v".into(),
            vector: encode_vector(&generate_vector(random)),
            radius: random.random_range(0..150) as f32,
            score_field: None,
        },
        5..9 => {
            let lower = random.random_range(-20..100);
            let upper = lower + random.random_range(0..100);
            Filter::Numeric {
                attribute: "number".into(),
                lower: Bound::Included(lower.into()),
                upper: Bound::Excluded(upper.into()),
            }
        }
        9..12 => Filter::And(generate_operands(random)),
        12..14 => Filter::Or(generate_operands(random)),
        _ => Filter::Not(generate_filter(random, depth - 1, allows_ranges).into()),
    }
}

/// Returns a request whose answer is exact on a FLAT index, and fully ordered.
pub fn generate_request(random: &mut SmallRng) -> SearchRequest {
    let filter = generate_filter(random, 2, true);
    let has_knn = random.random_bool(0.6);
    let mut request = match has_knn {
        true => create_knn_request(
            filter,
            &generate_vector(random),
            random.random_range(0..40),
            None,
        ),
        false => create_request(filter),
    };
    (request.offset, request.limit) = (random.random_range(0..5), random.random_range(0..40));
    if !has_knn || random.random_bool(0.3) {
        let attribute = ["number", "t", "score"][random.random_range(0..2 + usize::from(has_knn))];
        request.sort_order = Some(SortOrder {
            attribute: attribute.into(),
            is_descending: random.random(),
        });
    }
    request
}

/// Returns the total and the keys of the page.
pub fn search_directly(documents: &Documents, request: &SearchRequest) -> (u64, Vec<String>) {
    let mut hits: Vec<_> = documents
        .iter()
        .filter(|(_, document)| document.matches_filter(&request.filter))
        .collect();
    let get_distance = |document: &Document| {
        Some(document.compute_distance(&request.knn.as_ref()?.vector)? as i32)
    };
    if let Some(knn) = &request.knn {
        hits.retain(|(_, document)| document.vector.is_some());
        hits.sort_by_key(|(_, document)| get_distance(document));
        hits.truncate(knn.neighbor_count);
    }
    if let Some(order) = &request.sort_order {
        hits.sort_by_key(|&(key, document)| {
            let value = match &order.attribute[..] {
                b"number" => document.number,
                b"t" => document.tag.map(i32::from),
                _ => get_distance(document),
            };
            (
                value.is_none(),
                value.map(|value| if order.is_descending { -value } else { value }),
                key,
            )
        });
    }
    let keys = hits
        .iter()
        .skip(request.offset)
        .take(request.limit)
        .map(|(key, _)| key.to_string());
    (hits.len() as u64, keys.collect())
}

/// Asserts that every hit exists, matches the filter, and carries its own fields and distance.
pub fn check_hits(documents: &Documents, request: &SearchRequest, response: &SearchResponse) {
    for (hit_index, key) in list_keys(response).iter().enumerate() {
        let document = documents
            .get(key)
            .unwrap_or_else(|| panic!("{key} does not exist"));
        assert!(
            document.matches_filter(&request.filter),
            "{key} does not match {request:?}"
        );
        let mut expected_fields = document.list_fields();
        if let Some(knn) = &request.knn {
            expected_fields.push((
                "score",
                document
                    .compute_distance(&knn.vector)
                    .unwrap()
                    .to_string()
                    .into(),
            ));
        }
        let expected_fields: BTreeMap<_, _> = expected_fields
            .iter()
            .map(|(name, value)| (name.as_bytes(), &value[..]))
            .collect();
        assert_eq!(
            response.get_fields(hit_index).collect::<BTreeMap<_, _>>(),
            expected_fields,
            "{key}"
        );
    }
}
