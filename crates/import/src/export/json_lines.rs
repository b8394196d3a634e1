//! One JSON object for each document.

use crate::row::{BASE64_MEMBER, EXPIRY_COLUMN, KEY_COLUMN, OTHER_FIELDS_COLUMN, get_column_name};
use crate::scan::Document;
use crate::schema::{Index, decode_vector, is_refused_value};
use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::ser::{Serialize, SerializeMap, Serializer};

/// A string if it is UTF-8, and otherwise an object with its base64.
struct Binary<'a>(&'a [u8]);

impl Serialize for Binary<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(self.0) {
            Ok(text) => serializer.serialize_str(text),
            Err(_) => serializer.collect_map([(BASE64_MEMBER, BASE64_STANDARD.encode(self.0))]),
        }
    }
}

struct Element(f32);

impl Serialize for Element {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        /// JSON readers parse to 64 bits. Of all 32-bit floats, only this magnitude changes if its
        /// shortest text is rounded to 64 bits and then to 32.
        const DOUBLE_ROUNDING_EXCEPTION: f32 = 7.038531e-26;
        match self.0.abs() == DOUBLE_ROUNDING_EXCEPTION {
            true => serializer.serialize_f64(self.0.into()),
            false => serializer.serialize_f32(self.0),
        }
    }
}

pub fn encode_lines(documents: &[Document], indexes: &[Index]) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    for document in documents {
        let mut serializer = serde_json::Serializer::new(&mut output);
        let mut object = serializer.serialize_map(None)?;
        object.serialize_entry(KEY_COLUMN, &Binary(&document.key))?;
        if let Some(unix_ms) = document.expiry_unix_ms {
            object.serialize_entry(EXPIRY_COLUMN, &unix_ms)?;
        }
        let mut other_fields = Vec::new();
        for (name, value) in &document.fields {
            match (
                get_column_name(name),
                decode_vector(indexes, &document.key, name, value),
            ) {
                (Some(column), Some(floats)) => object
                    .serialize_entry(column, &Vec::from_iter(floats.into_iter().map(Element)))?,
                (Some(column), None) if !is_refused_value(indexes, &document.key, name, value) => {
                    object.serialize_entry(column, &Binary(value))?
                }
                _ => other_fields.push([Binary(name), Binary(value)]),
            }
        }
        if !other_fields.is_empty() {
            object.serialize_entry(OTHER_FIELDS_COLUMN, &other_fields)?;
        }
        object.end()?;
        output.push(b'\n');
    }
    Ok(output)
}
