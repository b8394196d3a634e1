//! The difference between two versions of a document, which a record carries in place of the new one.
//!
//! ```text
//! patch = u64 old_digest, u64 new_digest, varint(new_byte_count) string(edit*) body
//! edit  = varint(kept_count) varint(removed_count) varint(inserted_count)
//! body  = a document with the new header, and the inserted fields of all edits
//! ```
//!
//! The edits consume the old fields in order, and the rest of them is kept. Neither they nor the
//! digests depend on the value of a kept field.
//!
//! Invariant: a patch changes only the version that has `old_digest`. So every document of a torn
//! copy is a version that the primary has had, and the redo continues from it once it gets there.
//! That requires each document to reach the copy, unless a later record stores or deletes it whole.

use crate::document::Document;
use crate::varint::*;
use smallvec::SmallVec;
use std::iter::from_fn;

/// A transfer omits a larger document if it changes in transit, so records store it whole.
pub const MAX_PATCHED_DOCUMENT_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug)]
pub struct DocumentPatch<'a> {
    bytes: &'a [u8],
    /// The results of [`Document::compute_digest`] before and after the patch.
    pub old_digest: u64,
    pub new_digest: u64,
    pub new_byte_count: usize,
    edits: &'a [u8],
    /// The new header, and the fields that are new or have a new value.
    pub body: Document<'a>,
}

/// Counts of consecutive fields.
#[derive(Clone, Copy, Default)]
struct Edit {
    kept_count: u64,
    removed_count: u64,
    inserted_count: u64,
}

impl<'a> DocumentPatch<'a> {
    /// Appends the patch between two documents, each with its digest. Returns false, and appends
    /// nothing, if the record must store the new one whole or is shorter that way.
    pub fn encode_patch(
        (old, old_digest): (Document, u64),
        (new, new_digest): (Document, u64),
        output: &mut Vec<u8>,
    ) -> bool {
        let new_byte_count = new.get_bytes().len();
        // A snapshot omits a document from a later catalog than its own.
        if old.get_catalog_version() != new.get_catalog_version()
            || old.get_bytes().len().max(new_byte_count) > MAX_PATCHED_DOCUMENT_BYTES
        {
            return false;
        }
        let (header, new_fields) = split_document(new);
        let (edits, inserted_fields) = compare_fields(split_document(old).1, new_fields);
        let start = output.len();
        output.extend(old_digest.to_le_bytes());
        output.extend(new_digest.to_le_bytes());
        push_varint(output, new_byte_count as u64);
        let counts = (edits.iter())
            .flat_map(|edit| [edit.kept_count, edit.removed_count, edit.inserted_count]);
        let count_varint_bytes = |count: u64| u64::from((count | 1).ilog2() / 7 + 1);
        push_varint(output, counts.clone().map(count_varint_bytes).sum());
        counts.for_each(|count| push_varint(output, count));
        output.extend_from_slice(header);
        (inserted_fields.iter()).for_each(|field| output.extend_from_slice(field));
        let is_shorter = output.len() - start < new_byte_count;
        if !is_shorter {
            output.truncate(start);
        }
        is_shorter
    }

    /// Returns `None` unless `bytes` is exactly one patch.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let input = &mut { bytes };
        Some(Self {
            bytes,
            old_digest: u64::from_le_bytes(take_array(input)?),
            new_digest: u64::from_le_bytes(take_array(input)?),
            new_byte_count: (usize::try_from(take_varint(input)?).ok())
                .filter(|&byte_count| byte_count <= MAX_PATCHED_DOCUMENT_BYTES)?,
            edits: take_string(input)?,
            body: Document::parse(input)?,
        })
    }

    pub fn get_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    #[inline]
    pub fn get_key(&self) -> &'a [u8] {
        self.body.get_key()
    }

    /// Appends the new document to `output`, and returns it. `old` must have `old_digest`. Returns
    /// `None` if the patch is malformed.
    pub fn apply_to<'o>(&self, old: Document, output: &'o mut Vec<u8>) -> Option<Document<'o>> {
        let (header, mut inserted_fields) = split_document(self.body);
        let (mut old_fields, edits) = (split_document(old).1, &mut { self.edits });
        let start = output.len();
        output.extend_from_slice(header);
        while !edits.is_empty() {
            output.extend_from_slice(take_fields(&mut old_fields, take_varint(edits)?)?);
            take_fields(&mut old_fields, take_varint(edits)?)?;
            output.extend_from_slice(take_fields(&mut inserted_fields, take_varint(edits)?)?);
        }
        output.extend_from_slice(old_fields);
        let new = Document::from_valid_bytes(&output[start..]);
        (new.get_bytes().len() == self.new_byte_count && new.compute_digest() == self.new_digest)
            .then_some(new)
    }
}

fn split_document(document: Document<'_>) -> (&[u8], &[u8]) {
    Document::split_header(document.get_bytes()).expect("document bytes must be valid")
}

/// Returns the bytes of the next `field_count` encoded fields.
#[inline]
fn take_fields<'a>(fields: &mut &'a [u8], field_count: u64) -> Option<&'a [u8]> {
    let start = *fields;
    for _ in 0..field_count {
        take_string(fields)?;
        let byte_count = take_varint(fields)? >> 1;
        take_bytes(fields, byte_count)?;
    }
    Some(&start[..start.len() - fields.len()])
}

/// A comparison looks this far ahead to tell an inserted field from a replaced one.
const MAX_LOOKAHEAD_FIELD_COUNT: usize = 8;

/// Returns the edits and the fields that they insert, in linear time. They are minimal for what
/// commands do: replace a value, append a field, and remove one or move the last into its position.
fn compare_fields<'a>(
    mut old_fields: &[u8],
    mut new_fields: &'a [u8],
) -> (SmallVec<[Edit; 4]>, SmallVec<[&'a [u8]; 8]>) {
    let (mut edits, mut inserted_fields) = (SmallVec::new(), SmallVec::new());
    let mut edit = Edit::default();
    let has_equal_name =
        |mut old: &[u8], mut new: &[u8]| take_string(&mut old) == take_string(&mut new);
    let is_name_near = |field: &[u8], mut fields: &[u8]| {
        let mut near_fields =
            from_fn(|| take_fields(&mut fields, 1)).take(MAX_LOOKAHEAD_FIELD_COUNT);
        near_fields.any(|own| has_equal_name(field, own))
    };
    loop {
        let unconsumed_fields = old_fields;
        let Some(old_field) = take_fields(&mut old_fields, 1) else {
            break;
        };
        let mut later_fields = new_fields;
        let new_field = take_fields(&mut later_fields, 1);
        if new_field == Some(old_field) {
            if edit.removed_count + edit.inserted_count > 0 {
                edits.push(std::mem::take(&mut edit));
            }
            (edit.kept_count, new_fields) = (edit.kept_count + 1, later_fields);
            continue;
        }
        // A field that leaves the payload returns to its position among the others.
        if let Some(new_field) = new_field
            && !is_name_near(new_field, unconsumed_fields)
            && is_name_near(old_field, later_fields)
        {
            inserted_fields.push(new_field);
            (edit.inserted_count, new_fields, old_fields) =
                (edit.inserted_count + 1, later_fields, unconsumed_fields);
            continue;
        }
        edit.removed_count += 1;
        if let Some(new_field) = new_field
            && (has_equal_name(old_field, new_field) || has_equal_name(old_fields, later_fields))
        {
            inserted_fields.push(new_field);
            (edit.inserted_count, new_fields) = (edit.inserted_count + 1, later_fields);
        }
    }
    for new_field in from_fn(|| take_fields(&mut new_fields, 1)) {
        inserted_fields.push(new_field);
        edit.inserted_count += 1;
    }
    if edit.removed_count + edit.inserted_count > 0 {
        edits.push(edit);
    }
    (edits, inserted_fields)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::document::DocumentBuilder;

    /// Each letter of `names` is a field. An uppercase one is that of its lowercase with a new value.
    fn encode_document(catalog_version: u32, names: &str, value_bytes: usize) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut builder =
            DocumentBuilder::begin_document(&mut bytes, b"key", (catalog_version, 0), None, &[], 0);
        for name in names.bytes() {
            builder.push_inline_field(&[name.to_ascii_lowercase()], &vec![name; value_bytes]);
        }
        bytes
    }

    /// Returns the number of fields in the patch, once it has reproduced `new`.
    fn count_patched_fields(old: &[u8], new: &[u8]) -> Option<usize> {
        let [old, new] = [old, new].map(|bytes| Document::parse(bytes).unwrap());
        let [old_version, new_version] = [old, new].map(|own| (own, own.compute_digest()));
        let mut bytes = Vec::new();
        let is_patch = DocumentPatch::encode_patch(old_version, new_version, &mut bytes);
        assert_eq!(is_patch, !bytes.is_empty());
        let patch = is_patch.then(|| DocumentPatch::parse(&bytes).unwrap())?;
        assert_eq!(patch.apply_to(old, &mut vec![7]), Some(new));
        Some(patch.body.get_fields().count())
    }

    #[test]
    fn carry_only_the_fields_that_change() {
        let old = encode_document(1, "abcde", 100);
        let cases = [
            ("abCde", 1),
            ("AbcdE", 2),
            ("abcdefg", 2),
            ("bd", 0),
            ("acdeb", 1),
            ("aecd", 1),
            ("aCefb", 3),
            ("afgbcde", 2),
        ];
        for (names, expected_count) in cases {
            let field_count = count_patched_fields(&old, &encode_document(1, names, 100));
            assert_eq!(field_count, Some(expected_count), "{names}");
        }
    }

    #[test]
    fn store_a_document_whole_if_a_snapshot_can_omit_it_or_that_is_shorter() {
        let old = encode_document(1, "abc", 100);
        for new in [
            encode_document(2, "abC", 100),
            encode_document(1, "ABC", 100),
        ] {
            assert_eq!(count_patched_fields(&old, &new), None);
        }
        let [small, large] =
            ["a", "ab"].map(|names| encode_document(1, names, MAX_PATCHED_DOCUMENT_BYTES / 2));
        assert_eq!(count_patched_fields(&small, &large), None);
        assert_eq!(count_patched_fields(&large, &small), None);
    }
}
