//! Every form of key is checked against a sorted map of Arrow's row format.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{Int64Array, StringArray},
    compute::cast,
    datatypes::TimeUnit,
};

use super::{index::mix, *};
use crate::slice::sort_keys;

/// Numbers some batches, and checks all that the table says after each.
fn check(batches: impl IntoIterator<Item = Vec<ArrayRef>>) {
    let mut table = None;
    let mut known = BTreeMap::new();
    for batch in batches {
        let types = Vec::from_iter(batch.iter().map(|column| column.data_type().clone()));
        let keys = table.get_or_insert_with(|| Keys::new(&types).unwrap());
        let rows = Vec::from_iter(sort_keys(&batch).unwrap().iter().map(|row| row.data().to_vec()));
        let found = Vec::from_iter(rows.iter().map(|row| known.get(row).copied()));
        assert_eq!(keys.search(&batch).unwrap(), found);
        assert_eq!(keys.find(&batch).is_ok(), !found.contains(&None));
        assert_eq!(
            keys.find_while_known(&batch).unwrap(),
            Vec::from_iter(found.into_iter().map_while(|it| it))
        );

        let expected = Vec::from_iter(rows.into_iter().map(|row| {
            let next = known.len();
            *known.entry(row).or_insert(next)
        }));
        assert_eq!(keys.number(&batch).unwrap(), expected);
        assert_eq!(keys.find(&batch).unwrap(), expected);
        assert_eq!(keys.columns(&expected).unwrap(), batch);
        assert_eq!(keys.sorted(), Vec::from_iter(known.values().copied()));
    }
}

fn integers(values: impl IntoIterator<Item = Option<i64>>) -> ArrayRef {
    Arc::new(Int64Array::from_iter(values))
}

/// Integers below `bound`, and some NULLs.
fn drawn(seed: u64, bound: u64) -> impl Iterator<Item = Option<i64>> {
    let chances = (0..1500).map(move |row| mix(mix(seed << 32 | row)));
    chances.map(move |chance| (chance >> 58 > 0).then_some((chance % bound) as i64))
}

#[test]
fn sparse_integers_get_the_same_numbers_in_any_order() {
    let value = |at: u64| (at != 5000).then(|| (at as i64 - 5001).wrapping_mul(i64::MAX / 77));
    check((0..).zip([1, 2, 1, 9, 60, 200, 9000, 3, 1]).map(|(seed, longest_step)| {
        let mut at = 0;
        vec![integers((0..6000).map(|row| {
            let chance = mix(seed << 32 | row);
            at += 1 + chance % longest_step;
            value(if chance >> 58 == 0 { (chance >> 8) % 9000 } else { at % 9000 })
        }))]
    }));
}

#[test]
fn integers_keep_their_numbers_as_their_range_fills_and_widens() {
    for origin in [0, i64::MIN, i64::MAX - 3000] {
        let bounds = [1, 100, 300, 3000, 3000, 3000, 20_000, u64::MAX];
        check((0..).zip(bounds).map(|(seed, bound)| {
            vec![integers(drawn(seed, bound).map(|value| Some(origin.wrapping_add(value?))))]
        }));
    }
    check([[None, None], [Some(0), None], [Some(-1), Some(0)]].map(|batch| vec![integers(batch)]));
}

#[test]
fn texts_are_told_apart_and_sorted_at_every_length() {
    let text = |value: i64| {
        let ending = ["", "\0", "\0\0", "a", "é", "ab", "b"][value as usize % 7];
        "a".repeat(value as usize / 7) + ending
    };
    let batch = |(seed, bound)| StringArray::from_iter(drawn(seed, bound).map(|it| it.map(text)));
    check(
        (0..)
            .zip([1, 100, 300, 3000])
            .map(|it| vec![Arc::new(batch(it).slice(3, 1400)) as ArrayRef]),
    );
}

#[test]
fn keys_of_several_columns_sort_by_each_in_turn() {
    use DataType::*;
    let types = [
        Boolean,
        Utf8,
        Date32,
        Float64,
        Decimal128(9, 2),
        Timestamp(TimeUnit::Microsecond, None),
        Int32,
    ];
    // The ranks of twenty columns do not fit one word. The first ones go together, so they leave ties.
    for (columns, bound) in [(2, 40), (7, 2), (20, 500)] {
        check((0..3).map(|batch| {
            let column = |(at, data_type): (u64, &DataType)| {
                let values =
                    drawn(batch + 10 * at.saturating_sub(if columns > 7 { 15 } else { 0 }), bound);
                cast(&integers(values), data_type).unwrap()
            };
            (0..columns).zip(types.iter().cycle()).map(column).collect()
        }));
    }
}

#[test]
fn a_dictionary_adds_only_the_values_that_its_rows_have() {
    let mut keys = Keys::new(&[DataType::Int64]).unwrap();
    let values = integers([7, 8, 9, 7].map(Some));
    let column = Evaluated { values, codes: Codes::Each(vec![2, 0, 3]), count: 3 };
    assert_eq!(keys.number_coded(vec![column]).unwrap(), [0, 1, 1]);
    assert_eq!(keys.len(), 2);
}

#[test]
fn clusters_of_integers_keep_their_numbers_when_scattered_ones_follow() {
    let clusters = |from: i64| {
        let value = |at: i64| (at % 777 != 0).then_some((at / 50 - 90) * 1_000_003 + at % 50);
        vec![integers((from..from + 6000).map(value))]
    };
    let scattered = (0..4).map(|seed| vec![integers(drawn(seed, u64::MAX))]);
    check([0, 3000, 8000, 0].map(clusters).into_iter().chain(scattered).chain([clusters(12_000)]));
}
