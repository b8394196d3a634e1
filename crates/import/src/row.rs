//! A row of any source, before the index has decided how each value is stored.

use std::sync::Arc;

pub(crate) type ColumnName = Arc<[u8]>;

#[derive(Clone)]
pub(crate) enum Value {
    /// A null.
    Missing,
    /// A string, or a number in decimal.
    Text(String),
    Bytes(Vec<u8>),
    Boolean(bool),
    /// A list with a floating-point type or a fraction.
    Floats(Vec<f32>),
    /// Any other list of scalars.
    Texts(Vec<String>),
}

#[derive(Default)]
pub(crate) struct Row {
    /// The row's index in its file, or its line's number, for messages.
    pub number: u64,
    /// Members of structures have names such as `metadata.color`.
    pub values: Vec<(ColumnName, Value)>,
    /// Only Redis gives a whole key and an expiry.
    pub key: Option<Vec<u8>>,
    pub expiry_unix_ms: Option<u64>,
}

impl Row {
    pub fn format_columns(&self) -> String {
        let names = self
            .values
            .iter()
            .map(|(name, _)| String::from_utf8_lossy(name));
        format!("{:?}", Vec::from_iter(names))
    }
}

pub(crate) fn join_names(parent: Option<&str>, name: &str) -> String {
    parent.map_or_else(|| name.to_owned(), |parent| format!("{parent}.{name}"))
}

/// Returns true if `inner_name` is `outer_name` or names one of its members.
pub(crate) fn is_within(inner_name: &[u8], outer_name: &[u8]) -> bool {
    matches!(inner_name.strip_prefix(outer_name), Some([] | [b'.', ..]))
}
