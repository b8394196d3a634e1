//! Leaves repeated field names out of a documents chunk on the wire.
//!
//! ```text
//! packed = entry*
//! entry  = varint(byte_count << 1) document                               empty for a free slot
//!        | varint(byte_count << 1 | 1) string(header) (field_header payload)*
//! ```
//!
//! The second form has the field names of the last document in the first form. `byte_count` is that
//! of the whole document.

use vecgraft_state::document::Document;
use vecgraft_state::varint::{push_string, push_varint, take_bytes, take_string, take_varint};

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

/// Replaces `names` by the encoded field names of `document`. A free slot leaves them unchanged.
/// It stops at damage, equally on both sides, and leaves that for the loader to report.
fn collect_names<'a>(document: &'a [u8], names: &mut Vec<&'a [u8]>) -> Option<()> {
    let (_, mut fields) = Document::split_header(document)?;
    names.clear();
    while !fields.is_empty() {
        names.push(take_encoded(&mut fields, take_string)?);
        take_value(&mut fields)?;
    }
    Some(())
}

/// Returns `None`, after appending any bytes, unless the fields of `document` have `names`.
#[inline]
fn push_values(document: &[u8], names: &[&[u8]], output: &mut Vec<u8>) -> Option<()> {
    let (header, mut fields) = Document::split_header(document)?;
    push_varint(output, (document.len() as u64) << 1 | 1);
    push_string(output, header);
    for name in names {
        fields = fields.strip_prefix(*name)?;
        output.extend_from_slice(take_value(&mut fields)?);
    }
    fields.is_empty().then_some(())
}

/// Appends the packed form of a documents chunk.
pub fn pack_documents(mut chunk: &[u8], output: &mut Vec<u8>) {
    let mut names = Vec::new();
    while let Some(document) = take_string(&mut chunk) {
        let start = output.len();
        if push_values(document, &names, output).is_none() {
            output.truncate(start);
            push_varint(output, (document.len() as u64) << 1);
            output.extend_from_slice(document);
            collect_names(document, &mut names);
        }
    }
}

/// Appends the chunk that [`pack_documents`] received. Returns `None` if `packed` is malformed.
pub fn unpack_documents(mut packed: &[u8], output: &mut Vec<u8>) -> Option<()> {
    let mut names = Vec::new();
    while !packed.is_empty() {
        let tag = take_varint(&mut packed)?;
        push_varint(output, tag >> 1);
        let start = output.len();
        if tag & 1 == 0 {
            let document = take_bytes(&mut packed, tag >> 1)?;
            output.extend_from_slice(document);
            collect_names(document, &mut names);
            continue;
        }
        output.extend_from_slice(take_string(&mut packed)?);
        for name in &names {
            output.extend_from_slice(name);
            output.extend_from_slice(take_value(&mut packed)?);
        }
        ((output.len() - start) as u64 == tag >> 1).then_some(())?;
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use vecgraft_state::document::DocumentBuilder;

    /// An empty list of names stands for a free slot.
    fn create_chunk(name_lists: &[&[&str]]) -> Vec<u8> {
        let mut chunk = Vec::new();
        for (index, names) in name_lists.iter().enumerate() {
            let (mut document, expiry) = (Vec::new(), (index % 3 == 0).then_some(7));
            if !names.is_empty() {
                let mut builder = DocumentBuilder::begin_document(
                    &mut document,
                    b"key",
                    1,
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
        let (mut packed, mut unpacked) = (Vec::new(), Vec::new());
        pack_documents(chunk, &mut packed);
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
