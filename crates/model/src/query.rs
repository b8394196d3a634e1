//! A parsed `FT.SEARCH` request, with all parameters substituted, and its result.

use crate::{Affix, Position, Scoring, TextForm};
use bytes::Bytes;
use std::ops::{Bound, Range};
use std::time::Duration;
use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};

/// Name of the last field of every hit that has fields. Schemas and documents cannot use it.
pub const POSITION_FIELD: &[u8] = b"__position";

/// The name under which `RETURN` yields a hit's key, unless the document has such a field.
pub const KEY_FIELD: &[u8] = b"__key";

/// Returns whether a backslash before `byte` is an escape, in queries and in TEXT values.
pub fn is_escapable(byte: u8) -> bool {
    byte.is_ascii_punctuation() || byte.is_ascii_whitespace()
}

/// Returns whether `character` is not ASCII and separates words, in queries and in TEXT values.
pub fn is_unicode_separator(character: char) -> bool {
    const ZERO_WIDTH_SPACE: char = '\u{200b}';
    !character.is_ascii()
        && !character.is_alphabetic()
        && (character.is_whitespace()
            || character.is_control()
            || character == ZERO_WIDTH_SPACE
            || character.general_category_group() == GeneralCategoryGroup::Punctuation)
}

/// Returns whether `character` counts as space between a query's tokens and around a tag: Unicode's
/// white space, and the zero-width spaces, byte order marks and direction marks of pasted text.
pub fn is_space_character(character: char) -> bool {
    match character {
        '\0'..='\x7f' => character.is_ascii_whitespace(),
        '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{2060}' | '\u{feff}' => true,
        '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => true,
        _ => character.is_whitespace(),
    }
}

/// Removes the backslash of each escape, and keeps every other backslash.
pub fn remove_escapes(escaped: &[u8]) -> Vec<u8> {
    let mut bytes = escaped.iter().copied().peekable();
    std::iter::from_fn(|| {
        let byte = bytes.next()?;
        let escaped_byte = bytes.next_if(|&next| byte == b'\\' && is_escapable(next));
        Some(escaped_byte.unwrap_or(byte))
    })
    .collect()
}

/// Predicate over the documents of an index. `attribute` names a field of its schema.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Filter {
    All,
    And(Vec<Filter>),
    Or(Vec<Filter>),
    Not(Box<Filter>),
    /// Matches documents that have any of `tags`.
    Tag {
        attribute: Bytes,
        tags: Vec<Bytes>,
    },
    Numeric {
        attribute: Bytes,
        lower: Bound<f64>,
        upper: Bound<f64>,
    },
    /// Matches the consecutive words of `phrase`, in one of `attributes` or else any TEXT field.
    /// `phrase` keeps its backslash escapes, as a TEXT value does.
    Text {
        attributes: Vec<Bytes>,
        phrase: Bytes,
        form: TextForm,
    },
    Missing {
        attribute: Bytes,
    },
    VectorRange {
        attribute: Bytes,
        vector: Bytes,
        radius: f32,
        score_field: Option<Bytes>,
    },
    /// Matches documents that have a tag of which `part` is the `affix`.
    PartialTag {
        attribute: Bytes,
        part: Bytes,
        affix: Affix,
    },
    /// Matches every document, and adds the score of its operand.
    Optional(Box<Filter>),
    /// Multiplies the score of its operand.
    Weighted(Box<Filter>, f64),
    Geo {
        attribute: Bytes,
        center: crate::GeoPoint,
        radius_meters: f64,
    },
    /// `INKEYS`. Only one operand of the outermost `And` can be it.
    Keys(Vec<Bytes>),
    /// A whole query beside the conditions that restrict it. It matches what it would match alone.
    Query(Box<Filter>),
}

impl Filter {
    /// A radius becomes about this many ranges.
    pub const GEO_TERM_COUNT: usize = 64;

    pub fn get_operands(&self) -> &[Self] {
        match self {
            Self::And(operands) | Self::Or(operands) => operands,
            Self::Not(operand)
            | Self::Optional(operand)
            | Self::Weighted(operand, _)
            | Self::Query(operand) => std::slice::from_ref(operand),
            _ => &[],
        }
    }

    /// Returns false only if no term has several words, or is compared with the whole vocabulary.
    pub fn may_scan_text(&self) -> bool {
        match self {
            Self::Text { phrase, form, .. } => {
                matches!(form, TextForm::Partial(_))
                    || !phrase.iter().all(u8::is_ascii_alphanumeric)
            }
            Self::PartialTag { .. } => true,
            _ => self.get_operands().iter().any(Self::may_scan_text),
        }
    }

    /// Returns whether a text term outside a negation can add to a score.
    pub fn has_scored_text(&self) -> bool {
        match self {
            Self::Text { .. } => true,
            Self::Not(_) => false,
            _ => self.get_operands().iter().any(Self::has_scored_text),
        }
    }

    pub fn has_vector_range(&self) -> bool {
        matches!(self, Self::VectorRange { .. })
            || self.get_operands().iter().any(Self::has_vector_range)
    }

    /// Counts each condition, negation and tag.
    pub fn count_terms(&self) -> usize {
        let operand_count = self.get_operands().iter().map(Self::count_terms).sum();
        match self {
            Self::And(_) | Self::Or(_) | Self::Query(_) => operand_count,
            Self::Tag { tags, .. } => 1 + tags.len(),
            Self::Keys(keys) => 1 + keys.len(),
            Self::Geo { .. } => Self::GEO_TERM_COUNT,
            Self::Text { attributes, .. } => attributes.len().max(1),
            _ => 1 + operand_count,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct KnnClause {
    pub attribute: Bytes,
    pub neighbor_count: usize,
    pub vector: Bytes,
    /// `AS` name; the default is `__<attribute>_score`.
    pub score_field: Option<Bytes>,
    pub ef_runtime: Option<u32>,
    /// Widens an `ef_runtime` beam to this fraction beyond the K-th distance. From 0 to 1.
    pub epsilon: f32,
}

impl KnnClause {
    /// The `ef_runtime` that asks for an exact search: `HYBRID_POLICY ADHOC_BF`.
    pub const EXACT_EFFORT: u32 = u32::MAX;
}

#[derive(Clone, Debug, PartialEq)]
pub struct ReturnField {
    pub name: Bytes,
    pub alias: Option<Bytes>,
}

/// The fields that each hit carries.
#[derive(Clone, Debug, PartialEq)]
pub enum Projection {
    AllFields,
    /// `NOCONTENT` or `RETURN 0`.
    KeysOnly,
    Fields(Vec<ReturnField>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct SortOrder {
    pub attribute: Bytes,
    pub is_descending: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SearchRequest {
    pub index_name: Bytes,
    pub filter: Filter,
    pub knn: Option<KnnClause>,
    pub projection: Projection,
    pub sort_order: Option<SortOrder>,
    pub offset: usize,
    pub limit: usize,
    /// The `TIMEOUT` option. Zero sets no limit.
    pub timeout: Option<Duration>,
    pub scoring: Scoring,
}

impl Default for SearchRequest {
    fn default() -> Self {
        Self {
            index_name: Bytes::new(),
            filter: Filter::All,
            knn: None,
            projection: Projection::AllFields,
            timeout: None,
            sort_order: None,
            offset: 0,
            limit: 10,
            scoring: Scoring::default(),
        }
    }
}

impl SearchRequest {
    pub fn has_vector_clause(&self) -> bool {
        self.knn.is_some() || self.filter.has_vector_range()
    }

    /// Returns whether the KNN clause asks for an exact search.
    pub fn is_exact(&self) -> bool {
        (self.knn.as_ref()).is_some_and(|knn| knn.ef_runtime == Some(KnnClause::EXACT_EFFORT))
    }
}

/// One page of hits. All byte strings share one buffer, so a response that is reused allocates
/// nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SearchResponse {
    pub position: Position,
    /// Number of matches, which can exceed the number of hits in this page.
    pub total_count: u64,
    /// False for `Projection::KeysOnly`.
    pub has_fields: bool,
    /// With `WITHSCORES`, one for each hit.
    pub scores: Option<Vec<f64>>,
    buffer: Vec<u8>,
    /// End offset in `buffer` of each string: a hit's key, then its field names and values.
    string_ends: Vec<usize>,
    /// Index in `string_ends` of each hit's key.
    hit_starts: Vec<usize>,
}

impl SearchResponse {
    pub fn clear_hits(&mut self) {
        self.buffer.clear();
        self.string_ends.clear();
        self.hit_starts.clear();
    }

    pub fn push_hit(&mut self, key: &[u8]) {
        self.hit_starts.push(self.string_ends.len());
        self.push_string(key);
    }

    /// Adds a field to the hit that was pushed last.
    pub fn push_field(&mut self, name: &[u8], value: &[u8]) {
        self.push_string(name);
        self.push_string(value);
    }

    /// Allocates what `push_field` needs for a name and a value of `byte_count` together.
    #[inline]
    pub fn reserve_field(&mut self, byte_count: usize) {
        self.buffer.reserve(byte_count);
    }

    /// Like `push_field` for a value that is not known yet. Returns the argument for
    /// `fill_blank_field`.
    pub fn push_blank_field(&mut self, name: &[u8], byte_count: usize) -> Range<usize> {
        self.push_string(name);
        let start = self.buffer.len();
        self.buffer.resize(start + byte_count, 0);
        self.string_ends.push(self.buffer.len());
        start..self.buffer.len()
    }

    pub fn fill_blank_field(&mut self, blank: Range<usize>, value: &[u8]) {
        self.buffer[blank].copy_from_slice(value);
    }

    /// Returns the total length of all keys, names and values.
    pub fn get_byte_count(&self) -> usize {
        self.buffer.len()
    }

    /// Includes the offsets, twice because their lists grow by doubling.
    pub fn get_memory_bytes(&self) -> usize {
        self.buffer.len()
            + self.scores.as_deref().map_or(0, size_of_val)
            + 2 * size_of::<usize>() * (self.string_ends.len() + self.hit_starts.len())
    }

    /// Returns an upper bound of the reply's size in either version of RESP.
    pub fn get_max_encoded_bytes(&self) -> usize {
        const REPLY_FRAME_BYTES: usize = 192;
        /// With the first digit of the length. Each further digit takes at least 10 bytes of content.
        const STRING_FRAME_BYTES: usize = 6;
        const MAX_FURTHER_DIGIT_COUNT: usize = 8;
        const HIT_FRAME_BYTES: usize = 22;
        /// The header of a hit's fields, and `__position` without its value.
        const FIELDS_FRAME_BYTES: usize = 54;
        /// The longest double, with its label and frame.
        const SCORE_BYTES: usize = 40;
        let position_bytes = self.position.0.max(1).ilog10() as usize + 1;
        let hit_bytes = HIT_FRAME_BYTES
            + usize::from(self.scores.is_some()) * SCORE_BYTES
            + usize::from(self.has_fields) * (FIELDS_FRAME_BYTES + position_bytes);
        let string_count = self.get_string_count();
        REPLY_FRAME_BYTES
            + self.buffer.len()
            + string_count * STRING_FRAME_BYTES
            + (self.buffer.len() / 10).min(string_count * MAX_FURTHER_DIGIT_COUNT)
            + self.get_hit_count() * hit_bytes
    }

    pub fn get_string_count(&self) -> usize {
        self.string_ends.len()
    }

    /// Reserves capacity for `byte_count` bytes of keys, names and values in all.
    pub fn reserve_bytes(&mut self, byte_count: usize) {
        (self.buffer).reserve_exact(byte_count.saturating_sub(self.buffer.len()));
    }

    pub fn get_hit_count(&self) -> usize {
        self.hit_starts.len()
    }

    pub fn get_key(&self, hit_index: usize) -> &[u8] {
        self.get_string(self.hit_starts[hit_index])
    }

    /// Returns the (name, value) pairs of a hit. `__position` is not among them.
    pub fn get_fields(&self, hit_index: usize) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        let next_start = self.hit_starts.get(hit_index + 1).copied();
        (self.hit_starts[hit_index] + 1..next_start.unwrap_or(self.string_ends.len()))
            .step_by(2)
            .map(|index| (self.get_string(index), self.get_string(index + 1)))
    }

    fn push_string(&mut self, string: &[u8]) {
        self.buffer.extend_from_slice(string);
        self.string_ends.push(self.buffer.len());
    }

    fn get_string(&self, index: usize) -> &[u8] {
        let start = index
            .checked_sub(1)
            .map_or(0, |previous| self.string_ends[previous]);
        &self.buffer[start..self.string_ends[index]]
    }
}
