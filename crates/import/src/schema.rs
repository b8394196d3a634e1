//! The definitions of a cluster's indexes, which decide how a value is stored and exported.

use anyhow::{Context, Result};
use bytes::Bytes;
use vecgraft_client::resp::Reply;
use vecgraft_client::{Connection, Refusal};
use vecgraft_model::{CommandError, ElementType, FieldKind, VectorFormat};
use vecgraft_state::value_check::{check_elements, check_value};

#[derive(Clone, Debug, PartialEq)]
pub enum FieldType {
    Vector {
        format: VectorFormat,
        metric: String,
    },
    Tag {
        separator: Bytes,
    },
    Numeric,
    Geo,
    Text,
}

impl FieldType {
    /// Fails with the reason for which a node refuses `value`.
    pub fn check_value(&self, value: &[u8]) -> Result<(), String> {
        match self {
            Self::Vector { format, metric } => check_elements(*format, metric == "COSINE", value),
            Self::Numeric => check_value(&FieldKind::Numeric, value),
            Self::Geo => check_value(&FieldKind::Geo, value),
            Self::Tag { .. } | Self::Text => Ok(()),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Index {
    pub name: Bytes,
    pub prefixes: Vec<Bytes>,
    /// By the name of the hash field.
    pub fields: Vec<(Bytes, FieldType)>,
}

impl Index {
    /// Returns the indexes in the order of their names.
    pub fn fetch_all(connection: &mut Connection) -> Result<Vec<Self>> {
        let mut indexes = Vec::new();
        for name in connection
            .call_binary_command(&[b"FT._LIST"])?
            .get_elements()?
        {
            indexes.extend(Self::fetch_one(connection, name.get_bytes()?)?);
        }
        indexes.sort_by_key(|index| index.name.clone());
        Ok(indexes)
    }

    /// Returns `None` if there is no index or alias of that name.
    pub fn fetch_one(connection: &mut Connection, name: &[u8]) -> Result<Option<Self>> {
        let is_unknown =
            |refusal: &Refusal| refusal.message == CommandError::UnknownIndex.to_string();
        let info = match connection.call_binary_command(&[b"FT.INFO", name]) {
            Err(error) if error.downcast_ref().is_some_and(is_unknown) => return Ok(None),
            result => result?,
        };
        let prefixes = info
            .find_entry("index_definition")?
            .find_entry("prefixes")?;
        let attributes = info.find_entry("attributes")?.get_elements()?;
        let parse_field = |entries: &Reply| {
            Ok((
                entries.find_entry("identifier")?.share_bytes()?,
                parse_type(entries)?,
            ))
        };
        Ok(Some(Self {
            name: info.find_entry("index_name")?.share_bytes()?,
            prefixes: (prefixes.get_elements()?.iter().map(Reply::share_bytes))
                .collect::<Result<_>>()?,
            fields: attributes.iter().map(parse_field).collect::<Result<_>>()?,
        }))
    }

    pub fn covers_key(&self, key: &[u8]) -> bool {
        self.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }

    /// Returns the hash field, the format and the metric of each vector field.
    pub fn list_vector_fields(&self) -> impl Iterator<Item = (&Bytes, VectorFormat, &str)> {
        self.fields
            .iter()
            .filter_map(|(name, field_type)| match field_type {
                FieldType::Vector { format, metric } => Some((name, *format, metric.as_str())),
                _ => None,
            })
    }
}

/// Returns each definition of `field` in the indexes that cover `key`.
pub fn list_definitions<'a>(
    indexes: &'a [Index],
    key: &[u8],
    field: &[u8],
) -> impl Iterator<Item = (&'a Index, &'a FieldType)> {
    let covering_indexes = indexes.iter().filter(move |index| index.covers_key(key));
    covering_indexes.flat_map(move |index| {
        let definitions = index.fields.iter().filter(move |(name, _)| name == field);
        definitions.map(move |(_, field_type)| (index, field_type))
    })
}

/// A hash can have such a value if it was written before the index or its field was created.
pub fn is_refused_value(indexes: &[Index], key: &[u8], field: &[u8], value: &[u8]) -> bool {
    list_definitions(indexes, key, field).any(|(_, own)| own.check_value(value).is_err())
}

fn parse_type(entries: &Reply) -> Result<FieldType> {
    use ElementType::{BFloat16, Float16, Float32, Float64};
    Ok(match entries.find_entry("type")?.get_text()? {
        "TAG" => FieldType::Tag {
            separator: entries.find_entry("SEPARATOR")?.share_bytes()?,
        },
        "NUMERIC" => FieldType::Numeric,
        "GEO" => FieldType::Geo,
        "VECTOR" => {
            let type_name = entries.find_entry("data_type")?.get_text()?;
            let element_type = [Float32, Float16, BFloat16, Float64]
                .into_iter()
                .find(|element_type| element_type.get_name() == type_name)
                .with_context(|| format!("the vector TYPE {type_name} is not supported"))?;
            let dimension = entries.find_entry("dim")?.get_integer()?.try_into()?;
            FieldType::Vector {
                format: VectorFormat {
                    element_type,
                    dimension,
                },
                metric: entries
                    .find_entry("distance_metric")?
                    .get_text()?
                    .to_owned(),
            }
        }
        _ => FieldType::Text,
    })
}

/// Returns the elements of `value` if importing them as a list restores its bytes, with or without
/// the same indexes: all covering indexes take it for a FLOAT32 vector, and it is a valid one.
pub fn decode_vector(
    indexes: &[Index],
    key: &[u8],
    field: &[u8],
    value: &[u8],
) -> Option<Vec<f32>> {
    let is_match = |(_, field_type): (_, &FieldType)| {
        matches!(field_type, FieldType::Vector { format, .. }
            if format.element_type == ElementType::Float32)
            && field_type.check_value(value).is_ok()
    };
    let mut definitions = list_definitions(indexes, key, field).peekable();
    if definitions.peek().is_none() || !definitions.all(is_match) {
        return None;
    }
    Some(Vec::from_iter(
        value.as_chunks().0.iter().copied().map(f32::from_le_bytes),
    ))
}
