//! Converts one value to the bytes of a hash field.

use crate::row::Value;
use crate::schema::FieldType;
use anyhow::{Context, Result, bail, ensure};
use half::{bf16, f16};
use std::borrow::Cow;
use vecgraft_model::{ElementType, VectorFormat, quote_bytes};

/// Returns `None` if the hash should lack the field. `field_type` is `None` if no index has it.
pub(crate) fn encode_field<'a>(
    value: &'a Value,
    field_type: Option<&FieldType>,
    is_named_as_vector: bool,
) -> Result<Option<Cow<'a, [u8]>>> {
    let bytes = match (value, field_type) {
        (Value::Missing, _) => return Ok(None),
        (Value::Texts(texts), _) if texts.is_empty() => return Ok(None),
        (Value::Floats(floats), _) if floats.is_empty() => return Ok(None),
        (Value::Text(text), Some(FieldType::Numeric | FieldType::Vector { .. }))
            if text.trim().is_empty() =>
        {
            return Ok(None);
        }
        (Value::Bytes(bytes), Some(FieldType::Vector { format, .. }))
            if bytes.len() == format.get_byte_count() =>
        {
            bytes.into()
        }
        (_, Some(FieldType::Vector { format, .. })) => encode_vector(value, Some(*format))?.into(),
        (Value::Bytes(bytes), _) => bytes.into(),
        (_, None) if is_named_as_vector || matches!(value, Value::Floats(_)) => {
            encode_vector(value, None)?.into()
        }
        (Value::Text(text), Some(FieldType::Numeric)) => text.trim().as_bytes().into(),
        (Value::Text(text), _) => text.as_bytes().into(),
        (Value::Boolean(is_true), Some(FieldType::Numeric)) => {
            vec![b'0' + u8::from(*is_true)].into()
        }
        (Value::Boolean(is_true), _) => is_true.to_string().into_bytes().into(),
        (Value::Texts(texts), _) => join_texts(texts, field_type)?.into(),
        (Value::Floats(floats), _) => join_texts(
            &Vec::from_iter(floats.iter().map(f32::to_string)),
            field_type,
        )?
        .into(),
    };
    Ok(Some(bytes))
}

fn join_texts(texts: &[String], field_type: Option<&FieldType>) -> Result<Vec<u8>> {
    let Some(FieldType::Tag { separator }) = field_type else {
        return Ok(texts.join(",").into());
    };
    if let Some(tag) = texts.iter().find(|tag| tag.contains(separator)) {
        let tag = quote_bytes(tag.as_bytes());
        bail!("the tag {tag} contains {separator:?}: give the TAG field another SEPARATOR");
    }
    Ok(texts.join(separator).into())
}

/// Bytes are packed floats, whose width follows from `dimension`.
pub(crate) fn parse_vector(value: &Value, dimension: Option<usize>) -> Result<Cow<'_, [f32]>> {
    Ok(match (value, dimension) {
        (Value::Floats(floats), _) => floats.into(),
        (Value::Texts(texts), _) => {
            let parse_element = |(index, text): (usize, &String)| {
                let describe = || {
                    format!(
                        "column {index} is {}: expected a number",
                        quote_bytes(text.as_bytes())
                    )
                };
                text.parse().with_context(describe)
            };
            texts
                .iter()
                .enumerate()
                .map(parse_element)
                .collect::<Result<_>>()?
        }
        (Value::Text(text), _) => serde_json::from_str::<Vec<f32>>(text)
            .with_context(|| format!("{} is not a list of numbers", quote_bytes(text.as_bytes())))?
            .into(),
        (Value::Bytes(bytes), Some(dimension)) if bytes.len() == size_of::<f32>() * dimension => {
            bytes
                .as_chunks()
                .0
                .iter()
                .map(|bytes| f32::from_le_bytes(*bytes))
                .collect()
        }
        (Value::Bytes(bytes), Some(dimension)) if bytes.len() == size_of::<f64>() * dimension => {
            bytes
                .as_chunks()
                .0
                .iter()
                .map(|bytes| f64::from_le_bytes(*bytes) as f32)
                .collect()
        }
        (Value::Bytes(bytes), Some(dimension)) => bail!(
            "it has {} bytes, which are not the {dimension} elements of the index's DIM in its TYPE, FLOAT32 or FLOAT64",
            bytes.len()
        ),
        (Value::Bytes(_), None) => {
            bail!("packed bytes do not tell their TYPE and DIM: create the index first")
        }
        (Value::Missing | Value::Boolean(_), _) => bail!("it is not a list of numbers"),
    })
}

/// Without a `format`, the elements are FLOAT32.
fn encode_vector(value: &Value, format: Option<VectorFormat>) -> Result<Vec<u8>> {
    let dimension = format.map(|format| format.dimension as usize);
    let floats = parse_vector(value, dimension)?;
    if let Some(dimension) = dimension {
        ensure!(
            floats.len() == dimension,
            "it has {} elements, but the index's DIM is {dimension}",
            floats.len()
        );
    }
    let (type_name, max_value) = match format.map(|format| format.element_type) {
        Some(ElementType::Float16) => ("FLOAT16", f16::MAX.to_f32()),
        Some(ElementType::BFloat16) => ("BFLOAT16", bf16::MAX.to_f32()),
        Some(ElementType::Float32) | None => ("FLOAT32", f32::MAX),
    };
    if let Some(index) = floats
        .iter()
        .position(|float| float.is_nan() || float.abs() > max_value)
    {
        bail!(
            "column {index} is {}: expected a finite value of {type_name}",
            floats[index]
        );
    }
    let floats = floats.iter().copied();
    Ok(match format.map(|format| format.element_type) {
        Some(ElementType::Float16) => floats
            .map(f16::from_f32)
            .flat_map(f16::to_le_bytes)
            .collect(),
        Some(ElementType::BFloat16) => floats
            .map(bf16::from_f32)
            .flat_map(bf16::to_le_bytes)
            .collect(),
        Some(ElementType::Float32) | None => floats.flat_map(f32::to_le_bytes).collect(),
    })
}
