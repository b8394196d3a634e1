//! LEB128 integers and length-prefixed byte strings, as used by documents and records.
//!
//! Every `take_*` function advances `input` and returns `None` if it is too short.

#[inline]
pub fn push_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline]
pub fn count_varint_bytes(value: usize) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

#[inline]
pub fn push_string(output: &mut Vec<u8>, string: &[u8]) {
    push_varint(output, string.len() as u64);
    output.extend_from_slice(string);
}

#[inline(always)]
pub fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = u64::from(*input.split_off_first()?);
    if value < 0x80 {
        return Some(value);
    }
    value &= 0x7f;
    for shift in (7..u64::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[inline]
pub(crate) fn take_varint_u32(input: &mut &[u8]) -> Option<u32> {
    take_varint(input)?.try_into().ok()
}

#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8], byte_count: u64) -> Option<&'a [u8]> {
    input.split_off(..usize::try_from(byte_count).ok()?)
}

#[inline]
pub(crate) fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    take_bytes(input, N as u64)?.try_into().ok()
}

#[inline]
pub fn take_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let byte_count = take_varint(input)?;
    take_bytes(input, byte_count)
}
