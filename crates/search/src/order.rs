//! The order of hits: by a column, with documents that lack it last, and then by key.

use crate::range::RangeMatches;
use crate::{Hit, Search};
use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::Range;
use vecgraft_filter::parse_field_key;
use vecgraft_model::CommandError;
use vecgraft_state::catalog::IndexEntry;
use vecgraft_state::document::Document;
use vecgraft_state::pin::ReadError;
use vecgraft_state::reply_budget::{check_read_memory, reserve_read_bytes};

#[derive(Clone, Copy)]
pub(crate) enum SortColumn {
    KnnDistance,
    RangeDistance {
        range_index: usize,
    },
    Number {
        field_index: usize,
    },
    /// A TAG or TEXT field, compared bytewise and, unless it has `UNF`, with ASCII letters in lower case.
    Text {
        field_index: usize,
    },
}

#[derive(Clone, Copy)]
pub(crate) struct SortPlan {
    pub column: SortColumn,
    pub is_descending: bool,
}

/// A document's value in the sort column. Smaller values come first.
#[derive(Clone, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum SortValue<'a> {
    Integer(u64),
    Text(SortText<'a>),
    Missing,
}

impl SortValue<'_> {
    pub const MIN: Self = Self::Integer(0);

    pub fn from_integer(integer: u64, is_descending: bool) -> Self {
        Self::Integer(if is_descending { !integer } else { integer })
    }

    fn from_optional_integer(integer: Option<u64>, is_descending: bool) -> Self {
        integer.map_or(Self::Missing, |integer| {
            Self::from_integer(integer, is_descending)
        })
    }
}

#[derive(Clone)]
pub(crate) struct SortText<'a> {
    pub bytes: Cow<'a, [u8]>,
    pub is_case_sensitive: bool,
    pub is_descending: bool,
}

impl Ord for SortText<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        let (left, right) = (&self.bytes[..], &other.bytes[..]);
        let folded_ordering = || {
            (left.iter().zip(right))
                .find(|(left, right)| left != right && !left.eq_ignore_ascii_case(right))
                .map_or(left.len().cmp(&right.len()), |(left, right)| {
                    left.to_ascii_lowercase().cmp(&right.to_ascii_lowercase())
                })
        };
        let ordering = if self.is_case_sensitive {
            left.cmp(right)
        } else {
            folded_ordering()
        };
        if self.is_descending {
            ordering.reverse()
        } else {
            ordering
        }
    }
}

impl PartialOrd for SortText<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for SortText<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for SortText<'_> {}

/// A document's rank among the hits.
#[derive(Clone, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct SortKey<'a> {
    pub value: SortValue<'a>,
    pub key: Cow<'a, [u8]>,
}

impl SortKey<'_> {
    /// Fails before it copies a text that does not fit the budget of reads.
    pub fn into_owned(self) -> Result<SortKey<'static>, CommandError> {
        let text_bytes = match &self.value {
            SortValue::Text(text) => text.bytes.len(),
            _ => 0,
        };
        reserve_read_bytes(text_bytes + self.key.len())?;
        let value = match self.value {
            SortValue::Integer(integer) => SortValue::Integer(integer),
            SortValue::Text(text) => SortValue::Text(SortText {
                bytes: Cow::Owned(text.bytes.into_owned()),
                is_case_sensitive: text.is_case_sensitive,
                is_descending: text.is_descending,
            }),
            SortValue::Missing => SortValue::Missing,
        };
        Ok(SortKey {
            value,
            key: Cow::Owned(self.key.into_owned()),
        })
    }
}

/// Maps a distance to an integer with the same order.
pub(crate) fn encode_distance(distance: f32) -> u64 {
    let bits = (distance + 0.0).to_bits();
    u64::from(if bits >> 31 == 0 {
        bits | 1 << 31
    } else {
        !bits
    })
}

impl SortPlan {
    fn compute_value<'a>(
        self,
        index: &IndexEntry,
        hit: Hit,
        ranges: &[RangeMatches],
        document: Document<'a>,
    ) -> SortValue<'a> {
        let is_descending = self.is_descending;
        let find_value = |field_index: usize| {
            document.find_inline_value(&index.definition.fields[field_index].identifier)
        };
        let integer = match self.column {
            SortColumn::KnnDistance => Some(encode_distance(hit.distance)),
            SortColumn::RangeDistance { range_index } => ranges[range_index]
                .distances
                .get(&hit.document_id)
                .copied()
                .map(encode_distance),
            SortColumn::Number { field_index } => {
                let kind = &index.definition.fields[field_index].kind;
                find_value(field_index).and_then(|value| parse_field_key(kind, value))
            }
            SortColumn::Text { field_index } => {
                return find_value(field_index).map_or(SortValue::Missing, |value| {
                    SortValue::Text(SortText {
                        bytes: value.into(),
                        is_case_sensitive: index.definition.fields[field_index]
                            .options
                            .is_unnormalized,
                        is_descending,
                    })
                });
            }
        };
        SortValue::from_optional_integer(integer, is_descending)
    }
}

/// Returns the rank of `hit` by `sort_plan`, or by key alone.
pub(crate) fn compute_sort_key<'a>(
    sort_plan: Option<SortPlan>,
    index: &IndexEntry,
    hit: Hit,
    ranges: &[RangeMatches],
    document: Document<'a>,
) -> SortKey<'a> {
    SortKey {
        value: sort_plan.map_or(SortValue::Missing, |sort_plan| {
            sort_plan.compute_value(index, hit, ranges, document)
        }),
        key: document.get_key().into(),
    }
}

impl Search<'_> {
    /// Orders the first `hit_count` of `context.hits` by their documents at the pinned position. Those
    /// before `offset` stay unsorted.
    pub(crate) fn sort_by_plan(
        &mut self,
        offset: usize,
        hit_count: usize,
    ) -> Result<(), ReadError> {
        let (hits, sort_plan) = (&mut self.context.hits[..hit_count], self.plan.sort_plan);
        reserve_read_bytes(hits.len() * size_of::<(SortKey, Hit)>())?;
        let mut ranked_hits = Vec::with_capacity(hits.len());
        let get_id = |hit: &Hit| hit.document_id;
        (self.undo).visit_documents(self.store, hits, get_id, |index, document, _| {
            let document = document.expect("a hit's document must exist");
            let key = compute_sort_key(sort_plan, self.index, hits[index], &self.ranges, document);
            ranked_hits.push((key.into_owned()?, hits[index]));
            Ok(())
        })?;
        let compare = |left: &(SortKey, Hit), right: &(SortKey, Hit)| left.0.cmp(&right.0);
        if offset < hit_count {
            let (_, _, later_hits) = ranked_hits.select_nth_unstable_by(offset, compare);
            later_hits.sort_unstable_by(compare);
        }
        (hits.iter_mut().zip(ranked_hits)).for_each(|(hit, (_, ranked_hit))| *hit = ranked_hit);
        Ok(())
    }

    /// Puts the first `hit_count` of `context.hits` in order. It reads keys only to break ties.
    pub(crate) fn sort_by_distance(&mut self, hit_count: usize) -> Result<(), ReadError> {
        let get_rank = |hit: &Hit| encode_distance(hit.distance);
        self.context.hits.sort_unstable_by_key(get_rank);
        let mut start = 0;
        while start < hit_count {
            let hits = &self.context.hits[start..];
            let is_tied = |hit: &&Hit| get_rank(hit) == get_rank(&hits[0]);
            let tie_count = hits.iter().take_while(is_tied).count();
            if tie_count > 1 {
                self.sort_by_key(start..start + tie_count)?;
            }
            start += tie_count;
        }
        Ok(())
    }

    /// Allocates nothing once the context's buffers have grown.
    pub(crate) fn sort_by_key(&mut self, range: Range<usize>) -> Result<(), ReadError> {
        let context = &mut *self.context;
        let (hits, keys, keyed_hits) = (
            &mut context.hits[range],
            &mut context.tied_keys,
            &mut context.tied_hits,
        );
        keys.clear();
        keyed_hits.clear();
        let get_id = |hit: &Hit| hit.document_id;
        (self.undo).visit_documents(self.store, hits, get_id, |index, document, _| {
            let start = keys.len();
            keys.extend_from_slice(document.expect("a hit's document must exist").get_key());
            keyed_hits.push((start..keys.len(), hits[index]));
            Ok(check_read_memory()?)
        })?;
        keyed_hits.sort_unstable_by_key(|(key_bytes, _)| &keys[key_bytes.clone()]);
        (hits.iter_mut().zip(keyed_hits)).for_each(|(hit, (_, keyed_hit))| *hit = *keyed_hit);
        Ok(())
    }
}
