//! States as the columns of a table.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, StringArray},
    compute::{cast, concat},
    datatypes::DataType,
};
use tallyfold_summary::{Kind, Regression, Statistic};

use crate::{data, finish, fold, random, round_trip, share};

fn stored(column: &Statistic, values: &dyn Array) -> ArrayRef {
    fold(column.order_independent().kind(), values).stored_column(column, &[0]).unwrap()
}

fn merged(column: &Statistic, parts: &dyn Array) -> ArrayRef {
    let merger = column.merger();
    finish(&round_trip(&fold(merger.kind(), parts), parts.data_type()), &merger).unwrap()
}

#[test]
fn stored_parts_finish_as_the_whole_does() {
    use Kind::*;
    for (seed, kind) in (0..).zip([
        Moments,
        DistinctValues,
        DistinctSketch,
        Histogram,
        Quantiles,
        Frequent,
        ArgMin,
        ArgMax,
        Comoments,
    ]) {
        for input in data::types(kind) {
            let values = data::column(&input, 120, &mut random(seed));
            for statistic in
                data::statistics(kind).iter().filter(|it| it.result_type(&input).is_ok())
            {
                let layout = statistic.stored_columns(&input);
                let column = |column: &Statistic| {
                    let parts = [(0, 50), (50, 0), (50, 70)]
                        .map(|(first, rows)| stored(column, &values.slice(first, rows)));
                    merged(column, &concat(&parts.each_ref().map(AsRef::as_ref)).unwrap())
                };
                // A count or a sum is its own column.
                if layout != [statistic.clone()] {
                    let finished =
                        statistic.finish_stored(&input, &Vec::from_iter(layout.iter().map(column)));
                    assert_eq!(
                        finished,
                        finish(&fold(kind, &values), statistic),
                        "{statistic:?} of {input}"
                    );
                }
            }
        }
    }
}

/// A statistic for each kind, with values that reach each form of its state.
fn golden_cases() -> Vec<(Statistic, ArrayRef)> {
    use DataType::{Decimal128, Float64, Int64, Utf8};
    use Statistic::*;
    let values = |rows: i64, data_type: DataType| {
        cast(
            &Int64Array::from_iter_values((0..rows).map(|nth| nth * nth * 7919 % 1_000_003 - 5000)),
            &data_type,
        )
        .unwrap()
    };
    let pairs = |first, second| {
        Arc::new(data::pairs(values(9, first), values(12, second).slice(3, 9))) as ArrayRef
    };
    vec![
        (Avg, values(9, Float64)),
        (Sum, values(9, Decimal128(38, 2))),
        (VarSamp, values(9, Float64)),
        (VarPop, values(9, Int64)),
        (CountDistinct, values(40, Utf8)),
        (CountDistinct, values(40, Decimal128(38, 2))),
        (ApproxCountDistinct, values(20, Utf8)),
        (ApproxCountDistinct, values(300, Int64)),
        (ApproxCountDistinct, values(1000, Int64)),
        (PercentileCont(share(0.3)), values(40, Float64)),
        (ApproxQuantile(share(0.9)), values(1500, Int64)),
        (ApproxTopK(3), values(40, Utf8)),
        (ArgMin, pairs(Utf8, Float64)),
        (ArgMax, pairs(Decimal128(12, 3), Int64)),
        (Regression(self::Regression::Slope), pairs(Int64, Int64)),
        (Regression(self::Regression::Corr), pairs(Float64, Int64)),
    ]
}

/// Disks and backups have texts like those in `stored-1.txt`, so that file must never change. Each is
/// merged with a fresh state of the same values, which also shows that a sketch's hash is still the same.
#[test]
fn texts_of_the_first_version_keep_their_meaning() {
    let golden = Vec::from_iter(include_str!("stored-1.txt").lines());
    assert_eq!(golden.len(), golden_cases().len());
    for (old, (statistic, values)) in golden.into_iter().zip(golden_cases()) {
        let (input, column) =
            (values.data_type(), statistic.stored_columns(values.data_type()).remove(0));
        let new = stored(&column, &values);
        let new = new.as_string::<i32>().value(0);
        let finished = |texts: &[&str]| {
            statistic
                .finish_stored(input, &[merged(&column, &StringArray::from(texts.to_vec()))])
                .unwrap()
        };
        assert_eq!(&finished(&[old]), &finished(&[new]), "{statistic:?} of {input}");
        assert_eq!(&finished(&[old, new]), &finished(&[new, new]), "{statistic:?} of {input}");
    }
}

#[test]
fn damaged_texts_fail_their_query() {
    let merger = Statistic::Stored(Kind::Stored);
    let golden = Vec::from_iter(include_str!("stored-1.txt").lines());
    for texts in
        [vec!["?"], vec![""], vec!["AgAD"], vec![&golden[0][..8]], vec![golden[0], golden[4]]]
    {
        let state =
            round_trip(&fold(Kind::Stored, &StringArray::from(texts.clone())), &DataType::Utf8);
        assert!(finish(&state, &merger).is_err(), "{texts:?}");
    }
}
