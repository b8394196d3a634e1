//! The number of lines that a single JSON Lines export declares, so that an import notices a cut.
//!
//! It is written in binary, as spaces and tabs before the first object. JSON readers skip white space,
//! whereas they would return a header line or an added member as data.

pub const MARK_BYTES: usize = 48;
const DIGITS: [u8; 2] = *b" \t";

/// The mark begins with a tab and a space, which no indentation of this length does.
const SIGNATURE: u64 = 0b10 << (MARK_BYTES - 2);

pub fn encode_mark(line_count: u64) -> Vec<u8> {
    let bit_indexes = (0..MARK_BYTES).rev();
    Vec::from_iter(
        bit_indexes.map(|index| DIGITS[((SIGNATURE | line_count) >> index & 1) as usize]),
    )
}

/// `head` is the first `MARK_BYTES` of a file.
pub fn decode_mark(head: &[u8]) -> Option<u64> {
    let append_digit =
        |bits: u64, byte| Some(bits << 1 | DIGITS.iter().position(|digit| digit == byte)? as u64);
    let line_count = head
        .iter()
        .try_fold(0, append_digit)?
        .checked_sub(SIGNATURE)?;
    (line_count < SIGNATURE / 2).then_some(line_count)
}
