//! How a dataset is stored on a server: the index, the keys and the fields.

use crate::client::Connection;
use crate::client::resp::{Reply, encode_command, parse_number};
use crate::dataset::filter::Filter;
use crate::dataset::{Dataset, DatasetSpec, find_category};
use crate::history::{ABSENT, Content, Document};
use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const INDEX_NAME: &str = "products";
const KEY_PREFIX: &str = "p:";
/// Holds the `DatasetSpec` as JSON. It is written last, so it also marks a complete load.
const SPEC_KEY: &str = "bench:dataset";

/// The fields of a `Content`, in the order that `parse_content` takes. The first
/// `DOCUMENT_FIELD_COUNT` are those of a `Document`.
pub const CONTENT_FIELDS: [&[u8]; 9] = [
    b"row",
    b"price",
    b"stock",
    b"v",
    b"cat",
    b"taxonomy",
    b"brand",
    b"title",
    b"payload",
];
pub const DOCUMENT_FIELD_COUNT: usize = 3;
/// The fields that `format_row_fields` returns.
const ROW_FIELDS: &[&[u8]] = CONTENT_FIELDS.split_at(DOCUMENT_FIELD_COUNT + 1).1;

pub fn format_key(key: u32) -> String {
    format!("{KEY_PREFIX}{key}")
}

pub fn parse_key(bytes: &[u8]) -> Result<u32> {
    let digits = bytes.strip_prefix(KEY_PREFIX.as_bytes());
    parse_number(digits.with_context(|| format!("unknown key \"{}\"", bytes.escape_ascii()))?)
}

pub fn parse_brand(bytes: &[u8]) -> Result<u32> {
    let digits = bytes.strip_prefix(b"b");
    parse_number(digits.with_context(|| format!("unknown brand \"{}\"", bytes.escape_ascii()))?)
}

pub fn create_index(
    connection: &mut Connection,
    spec: &DatasetSpec,
    target_recall: Option<f64>,
) -> Result<()> {
    let mut attributes = format!(
        "TYPE FLOAT32 DIM {} DISTANCE_METRIC {}",
        spec.dimension,
        spec.metric.get_name()
    );
    attributes.extend(target_recall.map(|recall| format!(" TARGET_RECALL {recall}")));
    attributes.extend((spec.compression).map(|bits| format!(" COMPRESSION {}", bits.get_name())));
    let attribute_count = attributes.split(' ').count();
    let mut command = format!(
        "FT.CREATE {INDEX_NAME} ON HASH PREFIX 1 {KEY_PREFIX} SCHEMA v VECTOR HNSW {attribute_count} {attributes}"
    );
    if spec.has_fields {
        command.push_str(" cat TAG price NUMERIC taxonomy NUMERIC brand TAG title TEXT");
    }
    connection
        .call_command(&Vec::from_iter(command.split(' ')))
        .map(drop)
}

pub fn store_spec(connection: &mut Connection, spec: &DatasetSpec) -> Result<()> {
    connection
        .call_command(&["HSET", SPEC_KEY, "spec", &serde_json::to_string(spec)?])
        .map(drop)
}

/// Returns `None` unless a load was completed.
pub fn fetch_spec(connection: &mut Connection) -> Result<Option<DatasetSpec>> {
    match connection.call_command(&["HGET", SPEC_KEY, "spec"])? {
        Reply::Nil => Ok(None),
        reply => serde_json::from_slice(reply.get_bytes()?).with_context(|| {
            format!(
                "{SPEC_KEY} is from another version: run `vecgraft bench load` on an empty server"
            )
        }),
    }
}

/// Returns the number of documents in the index that match `filter`.
pub fn fetch_match_count(connection: &mut Connection, filter: Filter) -> Result<usize> {
    let query = filter.to_string();
    let reply = connection.call_command(&["FT.SEARCH", INDEX_NAME, &query, "LIMIT", "0", "0"])?;
    parse_match_count(&reply)
}

/// Returns the number of documents within `radius` of `vector`.
pub fn fetch_range_match_count(
    connection: &mut Connection,
    vector: &[f32],
    radius: f32,
) -> Result<usize> {
    let query = format!("@v:[VECTOR_RANGE {radius} $q]");
    let words = [
        "FT.SEARCH",
        INDEX_NAME,
        &query,
        "LIMIT",
        "0",
        "0",
        "PARAMS",
        "2",
        "q",
    ];
    let mut arguments = Vec::from(words.map(str::as_bytes));
    arguments.push(bytemuck::cast_slice(vector));
    parse_match_count(&connection.call_binary_command(&arguments)?)
}

pub fn parse_match_count(reply: &Reply) -> Result<usize> {
    Ok(reply
        .get_elements()?
        .first()
        .context("search reply is empty")?
        .get_integer()? as usize)
}

/// The `vector_fields` entry of `FT.INFO`.
#[derive(serde::Serialize)]
pub struct VectorStatistics {
    pub live_count: u64,
    pub dead_count: u64,
    pub slot_count: u64,
    /// `None` while searches are exact.
    pub search_effort: Option<u64>,
}

pub fn fetch_vector_statistics(connection: &mut Connection) -> Result<VectorStatistics> {
    let info = connection.call_command(&["FT.INFO", INDEX_NAME])?;
    let fields = info.find_entry("vector_fields")?.get_elements()?;
    let field = fields.first().context("FT.INFO lists no vector field")?;
    let get_count = |name| anyhow::Ok(field.find_entry(name)?.get_integer()? as u64);
    Ok(VectorStatistics {
        live_count: get_count("live_count")?,
        dead_count: get_count("dead_count")?,
        slot_count: get_count("slot_count")?,
        search_effort: get_count("search_effort").ok(),
    })
}

/// Returns the number of keys apart from the one that holds the spec.
pub fn fetch_key_count(connection: &mut Connection) -> Result<usize> {
    Ok((connection.call_command(&["DBSIZE"])?.get_integer()? as usize).saturating_sub(1))
}

/// Appends `prefix`, then the `HSET` that sets every field of `key` to its value for `row`.
pub fn encode_put(
    output: &mut Vec<u8>,
    prefix: &[&[u8]],
    dataset: &Dataset,
    key: u32,
    row: u32,
    vector: &[f32],
) {
    let (key, row_text) = (format_key(key), row.to_string());
    let mut arguments = prefix.to_vec();
    arguments.extend([
        b"HSET",
        key.as_bytes(),
        b"v",
        bytemuck::cast_slice(vector),
        b"row",
        row_text.as_bytes(),
    ]);
    let values = format_row_fields(dataset, row);
    for (name, value) in ROW_FIELDS.iter().zip(&values) {
        if !value.is_empty() {
            arguments.extend([name, value.as_bytes()]);
        }
    }
    let price = dataset.get_price(row).to_string();
    if dataset.spec.has_fields {
        arguments.extend([b"price", price.as_bytes()]);
    }
    encode_command(output, &arguments);
}

/// Returns the values of the fields that are written only together with the vector. An empty value
/// stands for an absent field.
fn format_row_fields(dataset: &Dataset, row: u32) -> [String; ROW_FIELDS.len()] {
    let payload = dataset.create_payload(row);
    if !dataset.spec.has_fields {
        return [
            String::new(),
            String::new(),
            String::new(),
            String::new(),
            payload,
        ];
    }
    let taxonomy = dataset.get_taxonomy(row);
    [
        format!("c{}", find_category(taxonomy)),
        taxonomy.to_string(),
        format!("b{}", dataset.get_brand(row)),
        dataset.create_title(row),
        payload,
    ]
}

fn hash_fields<'a>(values: impl Iterator<Item = &'a [u8]>) -> u32 {
    values.fold(0, |hash, value| xxh3_64_with_seed(value, hash)) as u32
}

/// Returns the `Content::row_hash` of an intact document. `vector` is empty for `ABSENT`.
pub fn compute_row_hash(dataset: &Dataset, row: u32, vector: &[f32]) -> u32 {
    let values = if row != ABSENT {
        format_row_fields(dataset, row)
    } else {
        Default::default()
    };
    hash_fields(
        std::iter::once(bytemuck::cast_slice(vector)).chain(values.iter().map(String::as_bytes)),
    )
}

/// Takes the values of `CONTENT_FIELDS`.
pub fn parse_content(values: [Option<&[u8]>; CONTENT_FIELDS.len()]) -> Result<Content> {
    let [row, price, stock, hashed_values @ ..] = values;
    Ok(Content {
        document: Document {
            row: row.map_or(Ok(ABSENT), parse_number)?,
            price: price.map_or(Ok(ABSENT), parse_number)?,
            stock: stock.map_or(Ok(ABSENT), parse_number)?,
        },
        row_hash: hash_fields(hashed_values.into_iter().map(Option::unwrap_or_default)),
    })
}

/// Appends `prefix`, then an `HMGET` of the first `field_count` of `CONTENT_FIELDS`.
pub fn encode_read(output: &mut Vec<u8>, prefix: &[&[u8]], key: u32, field_count: usize) {
    let key = format_key(key);
    encode_command(
        output,
        &[
            prefix,
            &[b"HMGET", key.as_bytes()],
            &CONTENT_FIELDS[..field_count],
        ]
        .concat(),
    );
}

/// Parses the reply to `encode_read` under `WITHPOSITION`.
pub fn parse_read(reply: &Reply, field_count: usize) -> Result<(u64, Content)> {
    let (position, reply) = reply.split_position()?;
    let elements = reply.get_elements()?;
    ensure!(
        elements.len() == field_count,
        "expected {field_count} values, got {elements:?}"
    );
    let mut values = [None; CONTENT_FIELDS.len()];
    for (value, element) in values.iter_mut().zip(elements) {
        *value = match element {
            Reply::Nil => None,
            Reply::String(bytes) => Some(&bytes[..]),
            other => bail!("expected a string or nil, got {other:?}"),
        };
    }
    Ok((position, parse_content(values)?))
}

/// Returns the bytes that a sync must move at least: for each document its vector, 128 bytes of
/// links, its key and the values of its other fields.
pub fn compute_raw_bytes(dataset: &Dataset, documents: &[Document]) -> usize {
    let count_digits = |number: u32| number.checked_ilog10().unwrap_or(0) as usize + 1;
    let compute_document_bytes = |(key, document): (usize, &Document)| {
        let numbers = [key as u32, document.row, document.price, document.stock];
        let numbers = numbers.into_iter().filter(|&number| number != ABSENT);
        let values = format_row_fields(dataset, document.row);
        4 * dataset.get_dimension()
            + 128
            + KEY_PREFIX.len()
            + numbers.map(count_digits).sum::<usize>()
            + values.iter().map(String::len).sum::<usize>()
    };
    documents
        .par_iter()
        .enumerate()
        .filter(|(_, document)| document.row != ABSENT)
        .map(compute_document_bytes)
        .sum()
}
