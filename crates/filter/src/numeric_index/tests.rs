use super::*;

#[test]
fn parse_infinities_but_not_nan_or_blanks() {
    assert_eq!(parse_numeric(b"-1.5e3"), Some(-1500.0));
    assert_eq!(parse_numeric(b"+inf"), Some(f64::INFINITY));
    for value in ["nan", "", " 1", "1x"] {
        assert_eq!(parse_numeric(value.as_bytes()), None, "value {value:?}");
    }
}

#[test]
fn treat_both_zeros_as_equal() {
    let mut index = NumericIndex::new();
    index.set_value(0, Some(-0.0));
    let count_range = |lower, upper| index.count_range(&encode_key_range(lower, upper));
    assert_eq!(count_range(Bound::Included(0.0), Bound::Included(0.0)), 1);
    assert_eq!(count_range(Bound::Unbounded, Bound::Excluded(0.0)), 0);
}

fn list_offsets(index: &NumericIndex, range: &RangeInclusive<u64>) -> Vec<u32> {
    let mut offsets = Vec::new();
    index.visit_entries(&[range.clone()].into_iter().collect(), |entries| {
        offsets.extend(entries.iter().map(|entry| entry % SEGMENT_ROW_COUNT));
    });
    offsets.sort_unstable();
    offsets
}

#[test]
fn select_the_same_documents_after_a_bulk_build_and_later_writes() {
    let get_number = |offset: u32| f64::from(offset.wrapping_mul(2_654_435_761) % 700);
    let values = (0..9000)
        .step_by(3)
        .map(|offset| (offset, get_number(offset)));
    let mut expected = NumericIndex::new();
    (values.clone()).for_each(|(offset, number)| expected.set_value(offset, Some(number)));
    let mut builder = NumericIndexBuilder::default();
    values.for_each(|(offset, number)| builder.push_value(offset, number));
    let mut actual = builder.build_index();
    for offset in (0..10_000).step_by(5) {
        let number = (offset % 2 == 0).then(|| get_number(offset + 1) - 50.0);
        expected.set_value(offset, number);
        actual.set_value(offset, number);
        let lower = f64::from(offset % 800) - 60.0;
        let range = encode_key_range(Bound::Included(lower), Bound::Excluded(lower + 90.0));
        assert_eq!(
            list_offsets(&actual, &range),
            list_offsets(&expected, &range)
        );
    }
}

#[test]
fn keep_the_bucket_count_level_while_values_drift() {
    let mut index = NumericIndex::new();
    for timestamp in 0..200_000_u32 {
        index.set_value(timestamp % 2_000, Some(f64::from(timestamp)));
    }
    assert!(index.buckets.len() <= 2 * 2_000 / (MAX_BUCKET_LENGTH / 2) + 1);
}
