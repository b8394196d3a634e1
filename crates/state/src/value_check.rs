//! Validates the field values of writes, and query vectors, against schemas.

use crate::catalog::Catalog;
use vecgraft_distance::{decode_vector, is_finite_vector};
use vecgraft_model::{
    CommandError, ElementType, FieldKind, Metric, POSITION_FIELD, VectorFormat, VectorOptions,
    quote_bytes,
};

/// Checks a value that a client writes against every index that matches `key`.
pub fn check_written_field(
    catalog: &Catalog,
    key: &[u8],
    name: &[u8],
    value: &[u8],
) -> Result<(), CommandError> {
    if name == POSITION_FIELD {
        return Err(CommandError::Invalid(
            "field name '__position' is reserved".to_owned(),
        ));
    }
    for index in catalog.list_matching_indexes(key) {
        for field in index
            .definition
            .fields
            .iter()
            .filter(|field| field.identifier == name)
        {
            check_value(&field.kind, value).map_err(|reason| {
                let (name, index_name) = (quote_bytes(name), quote_bytes(&index.definition.name));
                CommandError::Invalid(format!("field {name} of index {index_name} {reason}"))
            })?;
        }
    }
    Ok(())
}

/// The error continues the sentence "field … of index …".
pub fn check_value(kind: &FieldKind, value: &[u8]) -> Result<(), String> {
    match kind {
        FieldKind::Vector(options) => check_vector(options, value),
        _ => vecgraft_filter::check_field_value(kind, value),
    }
}

pub fn check_vector(options: &VectorOptions, vector: &[u8]) -> Result<(), String> {
    check_elements(options.format, options.metric == Metric::Cosine, vector)
}

pub fn check_elements(format: VectorFormat, is_cosine: bool, vector: &[u8]) -> Result<(), String> {
    if vector.len() != format.get_byte_count() {
        let type_name = format.element_type.get_name();
        return Err(format!(
            "has {} bytes: expected {} bytes for {} {type_name} elements",
            vector.len(),
            format.get_byte_count(),
            format.dimension
        ));
    }
    if !is_finite_vector(format, vector) {
        let mut values = Vec::new();
        decode_vector(format, vector, &mut values);
        let index = values
            .iter()
            .position(|value| !value.is_finite())
            .unwrap_or(0);
        return Err(format!(
            "has {} at element {index}: expected a finite value",
            values[index]
        ));
    }
    // In every element type the sign is the top bit of the last byte.
    let is_zero = |element: &[u8]| {
        if format.element_type == ElementType::Float64 {
            return element
                .try_into()
                .is_ok_and(|bytes| f64::from_le_bytes(bytes) as f32 == 0.0);
        }
        element
            .split_last()
            .is_some_and(|(last, rest)| last & 0x7f == 0 && rest.iter().all(|byte| *byte == 0))
    };
    if is_cosine
        && vector
            .chunks(vector.len() / format.dimension as usize)
            .all(is_zero)
    {
        return Err("is a zero vector: expected a non-zero norm under COSINE".to_owned());
    }
    Ok(())
}
