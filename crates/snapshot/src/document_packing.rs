//! Leaves repeated field names out of a key range on the wire, and groups its values by field, so that
//! a compressor finds similar bytes together.
//!
//! ```text
//! packed = string(entry*) string(value*)*    the value columns
//! entry  = varint(byte_count << 1) document | 0x01 header
//! value  = field_header content | 0x01 u32 slot
//! ```
//!
//! The second form has the field names of the last document in the first form. The value of its field
//! `n` is the next one in column `n % VALUE_COLUMN_COUNT`. The second form of a value repeats the
//! column's last vector field or payload layout, with another last slot.

use vecgraft_state::document::Document;
use vecgraft_state::varint::{push_string, push_varint, take_bytes, take_string, take_varint};

/// More columns would each be too short for a Huffman table of their own.
const VALUE_COLUMN_COUNT: usize = 16;
/// Copying this many bytes takes two instructions, where a copy of variable length is a call.
const SHORT_COPY_BYTES: usize = 16;

/// Begins the second form of an entry or of a value. No valid field has this header.
const SHORT_FORM_TAG: u8 = 1;
const SLOT_BYTES: usize = size_of::<u32>();

/// Moves `byte_count` bytes from `input` to `output`.
#[inline(always)]
fn move_bytes(input: &mut &[u8], byte_count: usize, output: &mut Vec<u8>) -> Option<()> {
    let first_bytes = input.first_chunk::<SHORT_COPY_BYTES>();
    let bytes = input.split_off(..byte_count)?;
    match first_bytes.filter(|_| byte_count <= SHORT_COPY_BYTES) {
        Some(first_bytes) => {
            output.extend_from_slice(first_bytes);
            output.truncate(output.len() - SHORT_COPY_BYTES + byte_count);
        }
        None => output.extend_from_slice(bytes),
    }
    Some(())
}

/// Returns an encoded value without its last slot, if it has one.
#[inline(always)]
fn strip_slot(value: &[u8]) -> Option<&[u8]> {
    let (prefix, _) = value.split_last_chunk::<SLOT_BYTES>()?;
    (prefix.first()? & 1 == 1).then_some(prefix)
}

/// `last_prefix` is the last result of [`strip_slot`] in the column.
#[inline(always)]
fn pack_value<'a>(
    fields: &mut &'a [u8],
    last_prefix: &mut &'a [u8],
    column: &mut Vec<u8>,
) -> Option<()> {
    let value = take_value(&mut { *fields })?;
    if let Some(prefix) = strip_slot(value)
        && std::mem::replace(last_prefix, prefix) == prefix
    {
        column.push(SHORT_FORM_TAG);
        *fields = &fields[prefix.len()..];
        return move_bytes(fields, SLOT_BYTES, column);
    }
    move_bytes(fields, value.len(), column)
}

#[inline(always)]
fn unpack_value<'a>(
    column: &mut &'a [u8],
    last_prefix: &mut &'a [u8],
    output: &mut Vec<u8>,
) -> Option<()> {
    if let Some(slot_bytes) = column.strip_prefix(&[SHORT_FORM_TAG]) {
        *column = slot_bytes;
        output.extend_from_slice(last_prefix);
        return move_bytes(column, SLOT_BYTES, output);
    }
    let value = take_value(&mut { *column })?;
    *last_prefix = strip_slot(value).unwrap_or(last_prefix);
    move_bytes(column, value.len(), output)
}

/// Removes one encoded item from `input` by calling `take`, and returns the item's bytes.
#[inline]
fn take_encoded<'a, Item>(
    input: &mut &'a [u8],
    take: impl FnOnce(&mut &'a [u8]) -> Option<Item>,
) -> Option<&'a [u8]> {
    let start = *input;
    take(input)?;
    Some(&start[..start.len() - input.len()])
}

#[inline]
fn take_value<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    take_encoded(input, |input| {
        let field_header = take_varint(input)?;
        take_bytes(input, field_header >> 1)
    })
}

/// The encoded field names of one document.
#[derive(Default)]
struct FieldNames<'a> {
    /// Each name is the start of a slice that extends to the end of its document.
    names: Vec<(&'a [u8], usize)>,
}

impl<'a> FieldNames<'a> {
    /// It stops at damage, equally on both sides, and leaves that for the loader to report.
    fn collect_names(&mut self, document: &'a [u8]) -> Option<()> {
        let (_, mut fields) = Document::split_header(document)?;
        self.names.clear();
        while !fields.is_empty() {
            let start = fields;
            (self.names).push((start, take_encoded(&mut fields, take_string)?.len()));
            take_value(&mut fields)?;
        }
        Some(())
    }

    /// Returns the header and the fields of `document`, if those have these names.
    #[inline]
    fn match_document<'b>(&self, document: &'b [u8]) -> Option<(&'b [u8], &'b [u8])> {
        let parts @ (_, mut fields) = Document::split_header(document)?;
        for &(name, length) in &self.names {
            let is_equal = (fields.split_off(..length)?.iter().zip(name)).all(|(a, b)| a == b);
            (is_equal && fields.first() != Some(&SHORT_FORM_TAG))
                .then(|| take_value(&mut fields))??;
        }
        fields.is_empty().then_some(parts)
    }
}

/// Holds the buffers of [`Self::pack_chunk`].
#[derive(Default)]
pub struct DocumentPacker {
    entries: Vec<u8>,
    columns: [Vec<u8>; VALUE_COLUMN_COUNT],
}

impl DocumentPacker {
    /// Replaces a key range by its packed form. Returns the offset at which each column ends.
    pub fn pack_chunk(&mut self, chunk: &mut Vec<u8>) -> Vec<usize> {
        let (mut names, mut input) = (FieldNames::default(), &chunk[..]);
        let mut last_prefixes = [&[][..]; VALUE_COLUMN_COUNT];
        while let Some(document) = take_string(&mut input) {
            let Some((header, mut fields)) = names.match_document(document) else {
                push_varint(&mut self.entries, (document.len() as u64) << 1);
                self.entries.extend_from_slice(document);
                names.collect_names(document);
                continue;
            };
            self.entries.push(SHORT_FORM_TAG);
            self.entries.extend_from_slice(header);
            for (index, &(_, length)) in names.names.iter().enumerate() {
                fields = &fields[length..];
                let index = index % VALUE_COLUMN_COUNT;
                pack_value(
                    &mut fields,
                    &mut last_prefixes[index],
                    &mut self.columns[index],
                );
            }
        }
        chunk.clear();
        let columns = std::iter::once(&mut self.entries).chain(&mut self.columns);
        for column in columns.filter(|column| !column.is_empty()) {
            push_string(chunk, column);
            column.clear();
        }
        list_column_ends(chunk)
    }
}

/// Returns the offset at which each column of a valid packed chunk ends.
pub fn list_column_ends(packed: &[u8]) -> Vec<usize> {
    let mut rest = packed;
    let take_column = || take_string(&mut rest).map(|_| packed.len() - rest.len());
    std::iter::from_fn(take_column).collect()
}

/// Appends the chunk that [`DocumentPacker::pack_chunk`] received. Returns `None` if `packed` is malformed.
pub fn unpack_documents(mut packed: &[u8], output: &mut Vec<u8>) -> Option<()> {
    let mut columns = [&[][..]; 1 + VALUE_COLUMN_COUNT];
    for column in &mut columns {
        if !packed.is_empty() {
            *column = take_string(&mut packed)?;
        }
    }
    let ([mut entries, mut columns @ ..], mut names) = (columns, FieldNames::default());
    let (mut last_prefixes, mut document) = ([&[][..]; VALUE_COLUMN_COUNT], Vec::new());
    while !entries.is_empty() {
        let tag = take_varint(&mut entries)?;
        if tag != u64::from(SHORT_FORM_TAG) {
            let document = take_bytes(&mut entries, tag >> 1).filter(|_| tag & 1 == 0)?;
            push_string(output, document);
            names.collect_names(document);
            continue;
        }
        document.clear();
        let header_bytes = Document::split_header(entries)?.0.len();
        move_bytes(&mut entries, header_bytes, &mut document)?;
        for (index, &(mut name, length)) in names.names.iter().enumerate() {
            move_bytes(&mut name, length, &mut document)?;
            let index = index % VALUE_COLUMN_COUNT;
            unpack_value(
                &mut columns[index],
                &mut last_prefixes[index],
                &mut document,
            )?;
        }
        push_string(output, &document);
    }
    (packed.is_empty() && columns.iter().all(|column| column.is_empty())).then_some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use vecgraft_model::{SlotIndex, TableId};
    use vecgraft_state::document::{DocumentBuilder, VectorReference};
    use vecgraft_state::payload::{PayloadLayout, Run};

    /// An empty list of names stands for a free slot.
    fn create_chunk(name_lists: &[&[&str]]) -> Vec<u8> {
        let mut chunk = Vec::new();
        for (index, names) in name_lists.iter().enumerate() {
            let (mut document, expiry) = (Vec::new(), (index % 3 == 0).then_some(7));
            if !names.is_empty() {
                let mut builder = DocumentBuilder::begin_document(
                    &mut document,
                    b"key",
                    (1, 0),
                    expiry,
                    &[],
                    index as u64,
                );
                (names.iter()).for_each(|name| {
                    builder.push_inline_field(name.as_bytes(), &vec![1; 20 * index])
                });
            }
            push_string(&mut chunk, &document);
        }
        chunk
    }

    fn pack_and_compare(chunk: &[u8]) -> Vec<u8> {
        let (mut packed, mut unpacked) = (chunk.to_vec(), Vec::new());
        let column_ends = DocumentPacker::default().pack_chunk(&mut packed);
        assert_eq!(column_ends.last(), Some(&packed.len()));
        unpack_documents(&packed, &mut unpacked).unwrap();
        assert_eq!(unpacked, chunk);
        packed
    }

    #[test]
    fn send_repeated_names_once() {
        let names = &["category", "title"][..];
        let packed = pack_and_compare(&create_chunk(&[names, names, &[], names]));
        assert_eq!(
            packed.windows(5).filter(|bytes| bytes == b"title").count(),
            1
        );
    }

    #[test]
    fn send_only_the_slot_of_a_repeated_reference_or_layout() {
        let mut chunk = Vec::new();
        for number in 0..100 {
            let references = [VectorReference {
                table_id: TableId(number / 50),
                node_slot: SlotIndex(number),
            }];
            let run = Run {
                resident_count: 0,
                slot_index: 0,
                range: 0..1000,
            };
            let mut document = Vec::new();
            let mut builder =
                DocumentBuilder::begin_document(&mut document, b"key", (1, 0), None, &[], 0);
            builder.push_payload(&PayloadLayout::encode_layout(1, 7, &[run], &references));
            builder.push_vector_field(b"vector", &references);
            push_string(&mut chunk, &document);
        }
        assert!(pack_and_compare(&chunk).len() < 100 * 17);
    }

    #[test]
    fn restore_documents_with_more_fields_than_columns() {
        let names = Vec::from_iter((0..40).map(|index| "n".repeat(index)));
        pack_and_compare(&create_chunk(
            &[&Vec::from_iter(names.iter().map(String::as_str))[..]; 3],
        ));
    }

    #[test]
    fn pass_on_a_damaged_document_unchanged() {
        let chunk = create_chunk(&[&["a", "b"][..]; 3]);
        for offset in 1..=usize::from(chunk[0]) {
            let mut damaged = chunk.clone();
            damaged[offset] ^= 0x85;
            pack_and_compare(&damaged);
        }
    }

    #[test]
    fn restore_documents_with_other_names_and_survive_damage() {
        let chunk = create_chunk(&[
            &[],
            &["a", "b"],
            &["a"],
            &["a"],
            &["a", "b"],
            &["b", "a"],
            &["ba"],
            &["", "b"],
            &["", "b"],
        ]);
        let packed = pack_and_compare(&chunk);
        assert_eq!(
            unpack_documents(&packed[..packed.len() - 1], &mut Vec::new()),
            None
        );
        for offset in 0..packed.len() {
            let (mut damaged, mut unpacked) = (packed.clone(), Vec::new());
            damaged[offset] ^= 0x81;
            let result = unpack_documents(&damaged, &mut unpacked);
            assert!(result.is_none() || unpacked != chunk, "offset {offset}");
        }
    }
}
