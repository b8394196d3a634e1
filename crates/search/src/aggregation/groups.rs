//! Groups rows and reduces their numbers.
//!
//! Invariant: the result does not depend on the order of the rows, which differs between nodes.

use super::Property;
use hashbrown::HashMap;
use smallvec::SmallVec;
use std::borrow::Cow;
use vecgraft_filter::parse_numeric;
use vecgraft_model::{CommandError, Grouping, SearchResponse, Statistic};
use vecgraft_state::reply_budget::ReplyCharge;
use xsum::{Xsum, XsumSmall};

/// Approximate bytes of a group, without its key and its accumulators.
const GROUP_BYTES: usize = 128;
/// The limit on the memory of all groups, as on that of a reply.
const MAX_TABLE_BYTES: usize = 256 << 20;
/// In a key, it precedes a value's length. A missing value has no such byte, and so sorts first.
const PRESENT_MARKER: u8 = 1;

enum Accumulator {
    Minimum(f64),
    Maximum(f64),
    /// The sum is exact until it is read.
    Sum {
        sum: Box<XsumSmall>,
        count: u64,
    },
}

pub(super) struct GroupTable<'a> {
    grouping: &'a Grouping,
    /// The properties of `grouping`, and the inputs of its reducers other than `COUNT`.
    pub keys: Vec<Property>,
    pub inputs: Vec<Property>,
    group_indexes: HashMap<Box<[u8]>, u32>,
    row_counts: Vec<u64>,
    /// For each group in turn, one for each of `inputs`.
    accumulators: Vec<Accumulator>,
    key_buffer: Vec<u8>,
    byte_count: usize,
    charge: ReplyCharge,
}

impl<'a> GroupTable<'a> {
    pub fn new(
        grouping: &'a Grouping,
        bind_property: impl Fn(&[u8]) -> Result<Property, CommandError>,
    ) -> Result<Self, CommandError> {
        let inputs = (grouping.reducers.iter()).filter_map(|reducer| reducer.input.as_ref());
        Ok(Self {
            grouping,
            keys: (grouping.properties.iter().map(|name| bind_property(name)))
                .collect::<Result<_, _>>()?,
            inputs: (inputs.map(|(_, name)| bind_property(name))).collect::<Result<_, _>>()?,
            group_indexes: HashMap::new(),
            row_counts: Vec::new(),
            accumulators: Vec::new(),
            key_buffer: Vec::new(),
            byte_count: 0,
            charge: ReplyCharge::default(),
        })
    }

    /// Returns the index of the group with one value for each of `keys`, and adds it if it is new.
    pub fn open_group<'v>(
        &mut self,
        values: impl Iterator<Item = Option<&'v [u8]>>,
    ) -> Result<u32, CommandError> {
        let key = &mut self.key_buffer;
        key.clear();
        for (property, value) in self.keys.iter().zip(values) {
            let value = match property.is_numeric {
                true => (value.and_then(parse_numeric))
                    .map(|number| format_number(number).into_bytes().into()),
                false => value.map(Cow::Borrowed),
            };
            match value {
                Some(value) => {
                    key.push(PRESENT_MARKER);
                    key.extend((value.len() as u32).to_le_bytes());
                    key.extend_from_slice(&value);
                }
                None => key.push(0),
            }
        }
        if let Some(&group_index) = self.group_indexes.get(&key[..]) {
            return Ok(group_index);
        }
        self.byte_count += GROUP_BYTES + 2 * key.len() + self.inputs.len() * size_of::<XsumSmall>();
        if self.byte_count > MAX_TABLE_BYTES {
            return Err(CommandError::LimitExceeded(format!(
                "{} groups exceed the limit of {MAX_TABLE_BYTES} bytes: narrow the query",
                self.row_counts.len()
            )));
        }
        self.charge.grow_to(self.byte_count)?;
        let group_index = self.row_counts.len() as u32;
        self.group_indexes.insert(key[..].into(), group_index);
        self.row_counts.push(0);
        let inputs = (self.grouping.reducers.iter()).filter_map(|reducer| reducer.input.as_ref());
        self.accumulators
            .extend(inputs.map(|(statistic, _)| match statistic {
                Statistic::Minimum => Accumulator::Minimum(f64::INFINITY),
                Statistic::Maximum => Accumulator::Maximum(f64::NEG_INFINITY),
                Statistic::Sum | Statistic::Average => Accumulator::Sum {
                    sum: Box::default(),
                    count: 0,
                },
            }));
        Ok(group_index)
    }

    #[inline]
    pub fn count_rows(&mut self, group_index: u32, row_count: u32) {
        self.row_counts[group_index as usize] += u64::from(row_count);
    }

    #[inline]
    pub fn add_number(&mut self, group_index: u32, input_index: usize, number: f64) {
        match &mut self.accumulators[group_index as usize * self.inputs.len() + input_index] {
            Accumulator::Minimum(minimum) => *minimum = minimum.min(number),
            Accumulator::Maximum(maximum) => *maximum = maximum.max(number),
            Accumulator::Sum { sum, count } => {
                sum.add(number);
                *count += 1;
            }
        }
    }

    /// Adds a hit of `rows`, whose fields have the names of `keys` and `inputs`.
    pub fn add_row(&mut self, rows: &SearchResponse, row_index: usize) -> Result<(), CommandError> {
        let find_value = |property: &Property| rows.find_field(row_index, &property.name);
        let values: SmallVec<[_; 4]> = self.keys.iter().map(find_value).collect();
        let group_index = self.open_group(values.into_iter())?;
        self.count_rows(group_index, 1);
        for input_index in 0..self.inputs.len() {
            if let Some(number) = find_value(&self.inputs[input_index]).and_then(parse_numeric) {
                self.add_number(group_index, input_index, number);
            }
        }
        Ok(())
    }

    /// Returns one row for each group, ordered by the bytes of their values.
    pub fn into_rows(mut self) -> SearchResponse {
        let (grouping, mut rows) = (self.grouping, SearchResponse::default());
        let groups = self.group_indexes.iter();
        let mut groups =
            Vec::from_iter(groups.map(|(key, &index)| (abbreviate_key(key), key, index)));
        groups.sort_unstable_by(|left, right| {
            (left.0.cmp(&right.0)).then_with(|| split_key(left.1).cmp(split_key(right.1)))
        });
        for (_, key, group_index) in groups {
            rows.push_hit(&[]);
            for (name, value) in grouping.properties.iter().zip(split_key(key)) {
                value.inspect(|value| rows.push_field(name, value));
            }
            let mut accumulators =
                self.accumulators[group_index as usize * self.inputs.len()..].iter_mut();
            for reducer in &grouping.reducers {
                let number = match &reducer.input {
                    Some((statistic, _)) => (accumulators.next())
                        .expect("each input must have an accumulator")
                        .compute_statistic(*statistic),
                    None => self.row_counts[group_index as usize] as f64,
                };
                rows.push_field(&reducer.alias, format_number(number).as_bytes());
            }
        }
        rows.total_count = rows.get_hit_count() as u64;
        rows
    }

    /// Returns the properties of the rows of `into_rows`.
    pub fn list_outputs(&self) -> Vec<Property> {
        let keys = self.grouping.properties.iter().zip(&self.keys);
        let reducers = self.grouping.reducers.iter();
        (keys.map(|(name, key)| (name, key.is_numeric)))
            .chain(reducers.map(|reducer| (&reducer.alias, true)))
            .map(|(name, is_numeric)| Property {
                name: name.clone(),
                source_name: name.clone(),
                is_numeric,
            })
            .collect()
    }
}

impl Accumulator {
    fn compute_statistic(&mut self, statistic: Statistic) -> f64 {
        match self {
            Self::Minimum(number) | Self::Maximum(number) => *number,
            Self::Sum { count: 0, .. } => f64::NAN,
            Self::Sum { sum, count } if statistic == Statistic::Average => {
                sum.sum() / *count as f64
            }
            Self::Sum { sum, .. } => sum.sum(),
        }
    }
}

/// Returns the first 16 bytes of the first value, which decide most comparisons.
fn abbreviate_key(key: &[u8]) -> u128 {
    let (value, mut bytes) = (split_key(key).next().flatten().unwrap_or_default(), [0; 16]);
    (bytes.iter_mut().zip(value)).for_each(|(byte, source)| *byte = *source);
    u128::from_be_bytes(bytes)
}

fn split_key(mut key: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    std::iter::from_fn(move || {
        if *key.split_off_first()? != PRESENT_MARKER {
            return Some(None);
        }
        let (length, rest) = key.split_first_chunk()?;
        let value;
        (value, key) = rest.split_at(u32::from_le_bytes(*length) as usize);
        Some(Some(value))
    })
}

/// Returns the shortest decimal that identifies `number`, and `inf`, `-inf` or `nan`.
fn format_number(number: f64) -> String {
    match number.is_nan() {
        true => "nan".into(),
        false => (zmij::Buffer::new()
            .format(number + 0.0)
            .trim_end_matches(".0"))
        .into(),
    }
}
