//! What goes in comes out, in few bytes; and what never went in does no harm.

use std::sync::Arc;

use arrow::{array::*, compute::cast, datatypes::*};
use proptest::{
    collection::vec, prelude::*, sample::Index, strategy::ValueTree, test_runner::TestRunner,
};
use tallyfold_codec::{Reader, Writer, digest, without_null_columns};
use tallyfold_mutate::{Mutator, for_cases};

/// Columns that favour each coding in turn.
fn ints() -> impl Strategy<Value = Vec<i64>> {
    let length = || prop_oneof![0..30usize, 0..400usize];
    let within = move |bits: u32| {
        length().prop_flat_map(move |n| vec(any::<i64>().prop_map(move |v| v >> (64 - bits)), n))
    };
    let noise = (1..=64u32).prop_flat_map(within);
    (noise, 0..6, any::<i64>()).prop_map(|(noise, pattern, seed)| {
        let mut sum = seed;
        let values = noise.iter().enumerate().map(|(at, &value)| match pattern {
            0 => value,
            1 => noise[at / 9],
            2 => value.wrapping_mul(3_600_000_000).wrapping_add(seed >> 8),
            3 => (value & i64::MAX) >> (at % 60),
            4 => [i64::MIN, i64::MAX, 0][at % 3],
            _ => {
                sum = sum.wrapping_add(value.wrapping_abs());
                sum
            }
        });
        values.collect()
    })
}

/// One column of every table type and then several of other types, all made from `ints`.
fn rows_from(ints: &[i64], null_each: usize) -> RecordBatch {
    let present = |at: usize| null_each == 0 || !at.is_multiple_of(null_each);
    let values = || ints.iter().enumerate().map(|(at, &value)| present(at).then_some(value));
    macro_rules! column {
        ($array:ty, $make:expr) => {
            Arc::new(values().map(|value| value.map($make)).collect::<$array>()) as ArrayRef
        };
    }
    let text = column!(StringArray, |v| format!("é{}", "ab".repeat(v as usize % 13)));
    let list = values().map(|value| value.map(|v| vec![Some(v); v as usize % 3]));
    let field = Arc::new(Field::new("word", DataType::Utf8, true));
    let columns = [
        column!(BooleanArray, |v| v % 2 == 0),
        column!(Int32Array, |v| v as i32),
        column!(Int64Array, |v| v),
        column!(Decimal128Array, i128::from),
        column!(Decimal128Array, |v| i128::from(v).wrapping_mul(i128::MAX / 77)),
        column!(Float64Array, |v| v as f64 / 100.0),
        column!(Float64Array, |v| f64::from_bits(v as u64)),
        column!(Date32Array, |v| v as i32),
        column!(TimestampMicrosecondArray, |v| v),
        column!(StringArray, |v| format!("meter {v}")),
        text.clone(),
        column!(StringArray, |v| "é".repeat(v as usize % 4)),
        column!(UInt8Array, |v| v as u8),
        column!(Int16Array, |v| v as i16),
        column!(UInt64Array, |v| v as u64),
        column!(Float64Array, nearly_decimal),
        column!(Float32Array, |v| v as f32),
        cast(&text, &DataType::Utf8View).unwrap(),
        Arc::new(NullArray::new(ints.len())),
        Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(list)),
        Arc::new(StructArray::from(vec![(field, text)])),
    ];
    let named = columns.into_iter().enumerate().map(|(at, column)| (at.to_string(), column, true));
    RecordBatch::try_from_iter_with_nullable(named).unwrap()
}

/// A price times a quantity, or now and then something that is no decimal at all.
fn nearly_decimal(value: i64) -> f64 {
    let odd = [-0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::MIN, f64::MIN_POSITIVE];
    let product = (value % 1000) as f64 / 100.0 * (value % 7).abs().max(1) as f64;
    odd.get(value as usize % 101).copied().unwrap_or(product)
}

fn written(write: impl FnOnce(&mut Writer)) -> Vec<u8> {
    let mut writer = Writer::new();
    write(&mut writer);
    writer.into_bytes()
}

fn table_digest(rows: &RecordBatch) -> [u8; 16] {
    digest(&rows.project(&Vec::from_iter(0..11)).unwrap()).0
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(400))]

    #[test]
    fn numbers_come_back(values in ints(), small: u64, signed: i64) {
        let bytes = written(|writer| {
            writer.varint(small);
            writer.ints(&values);
            writer.signed(signed);
        });
        let mut reader = Reader::new(&bytes);
        prop_assert_eq!(reader.varint()?, small);
        prop_assert_eq!(reader.ints(values.len())?, values);
        prop_assert!(reader.clone().finish().is_err());
        prop_assert_eq!(reader.signed()?, signed);
        reader.finish()?;
    }

    #[test]
    fn rows_come_back_whole_or_projected(values in ints(), null_each in 0..5usize, skip: Index) {
        let skip = skip.index(values.len() + 1);
        let rows = rows_from(&values, null_each).slice(skip, values.len() - skip);
        let bytes = written(|writer| writer.rows(&rows).unwrap());
        let back = Reader::new(&bytes).rows(&rows.schema(), None)?;
        prop_assert_eq!(&back, &rows);
        prop_assert_eq!(table_digest(&back), table_digest(&rows));
        for wanted in [&[10, 2, 2][..], &[]] {
            let back = Reader::new(&bytes).rows(&rows.schema(), Some(wanted))?;
            prop_assert_eq!(back, rows.project(wanted)?);
        }
    }
}

#[test]
fn damaged_bytes_never_panic() {
    let mut runner = TestRunner::deterministic();
    let sample = |at: usize| rows_from(&ints().new_tree(&mut runner).unwrap().current(), at % 4);
    let samples: Vec<_> = (0..256).map(sample).collect();
    let damage_columns = |rows: &RecordBatch, mutator: &mut Mutator, with_pco: bool| {
        for column in rows.columns() {
            let bytes = written(|writer| writer.column(column).unwrap());
            if bytes.windows(4).any(|magic| magic == b"pco!") != with_pco {
                continue;
            }
            for bytes in [(); 12].map(|()| mutator.bytes(&bytes)) {
                let mut reader = Reader::with_limit(&bytes, 1 << 20);
                let back = reader.column(column.data_type(), column.len());
                assert!(back.ok().is_none_or(|back| back.len() == column.len()));
            }
        }
    };
    for_cases(1000, 64 << 20, |mut mutator| {
        let rows = mutator.pick(&samples);
        let bytes = written(|writer| writer.rows(rows).unwrap());
        for _ in 0..12 {
            Reader::with_limit(&mutator.bytes(&bytes), 1 << 20).rows(&rows.schema(), None).ok();
        }
        damage_columns(rows, &mut mutator, false);
    });
    // Whatever our limit, pco grants a dictionary and a window of up to 256 MiB each.
    for_cases(1000, (512 + 64) << 20, |mut mutator| {
        damage_columns(mutator.pick(&samples), &mut mutator, true);
    });
}

#[test]
fn a_few_bytes_cannot_claim_a_huge_column() {
    let constant = written(|writer| writer.ints(&[7, 7]));
    assert!(Reader::new(&constant).ints(1 << 40).is_err());
    let word = "w".repeat(1000);
    let text = written(|writer| writer.column(&StringArray::new_repeated(word, 2000)).unwrap());
    assert!(Reader::with_limit(&text, 1 << 20).column(&DataType::Utf8, 2000).is_err());
    assert!(Reader::with_limit(&text, 1 << 21).column(&DataType::Utf8, 2000).is_ok());
}

#[test]
fn the_digest_sees_values_order_and_nulls() {
    let of = |ints: &[i64], null_each| table_digest(&rows_from(ints, null_each));
    let mut digests = vec![of(&[0, 2], 0), of(&[2, 0], 0), of(&[0, 2], 2), of(&[0, 3], 0)];
    for words in [["ab", "c"], ["a", "bc"]] {
        let column = Arc::new(StringArray::from(words.to_vec())) as ArrayRef;
        digests.push(digest(&RecordBatch::try_from_iter([("text", column)]).unwrap()).0);
    }
    assert_eq!(digests.iter().collect::<std::collections::BTreeSet<_>>().len(), digests.len());
}

/// Ledgers keep digests for as long as they keep batches, so these bytes must be hashed for ever.
#[test]
fn the_digest_is_blake3_of_a_layout_that_never_changes() {
    for rows in [0usize, 3, 4094, 10_000] {
        let ints = Vec::from_iter((0..rows).map(|row| row as i64 * 7919));
        let words = Vec::from_iter((0..rows).map(|row| (row % 3 > 0).then(|| row.to_string())));
        let header = |nulls: usize| [rows as u64, nulls as u64].map(u64::to_le_bytes).concat();
        let mut layout = header(0);
        layout.extend(ints.iter().flat_map(|int| int.to_le_bytes()));
        layout.extend(header(rows.div_ceil(3)));
        layout.extend(words.iter().map(|word| u8::from(word.is_some())));
        layout.extend(words.iter().flatten().flat_map(|word| (word.len() as u32).to_le_bytes()));
        layout.extend(words.iter().flatten().flat_map(|word| word.bytes()));
        layout.extend(header(0));
        layout.extend(vec![1; rows]);
        layout.extend(header(0));
        layout.extend(f64::NAN.to_le_bytes().repeat(rows));

        let columns: [(_, ArrayRef); 4] = [
            ("ints", Arc::new(Int64Array::from(ints))),
            ("words", Arc::new(StringArray::from(words))),
            ("flags", Arc::new(BooleanArray::from(vec![true; rows]))),
            ("doubles", Arc::new(Float64Array::from_value(-f64::NAN, rows))),
        ];
        let found = digest(&RecordBatch::try_from_iter(columns).unwrap());
        assert_eq!(found.0, blake3::hash(&layout).as_bytes()[..16]);
    }
}

#[test]
fn columns_keep_to_their_byte_budgets() {
    let size = |values: Vec<i64>| written(|writer| writer.ints(&values)).len();
    let scrambled = |at: i64| at * at * 7919 % 1009;
    assert_eq!(size(vec![5]), 1);
    assert_eq!(size(vec![5; 100_000]), 2);
    assert!(size((0..24).map(|hour| 1_798_761_600_000_000 + hour * 3_600_000_000).collect()) <= 18);
    assert!(size((0..24).map(|at| 1_000_000 + scrambled(at)).collect()) <= 4 + 30);
    assert!(size((0..2400).map(|at| at / 24).collect()) <= 12);
    let volts: Vec<_> = (0..200).map(|at| (2200 + scrambled(at) % 200) as f64 / 10.0).collect();
    assert!(written(|writer| writer.floats(&volts)).len() <= 204);
    let mut degrees: Vec<_> =
        volts.iter().map(|volts| ((volts - 225.0) * 10.0).round() / 10.0).collect();
    (degrees[50], degrees[150]) = (-0.0, f64::NAN);
    assert!(written(|writer| writer.floats(&degrees)).len() <= 260);
    let thrice: Vec<_> = volts.iter().map(|volts| volts * 3.0).collect();
    assert!(written(|writer| writer.floats(&thrice)).len() <= 260);
}

#[test]
fn null_columns_at_the_end_go_without_a_schema() {
    let coded = |rows: usize, columns: &[ArrayRef]| {
        let mut out = Writer::new();
        out.columns(rows, columns).unwrap();
        out.into_bytes()
    };
    let nulls = |data_type| new_null_array(&data_type, 2);
    let columns = [
        nulls(DataType::Int32),
        Arc::new(StringArray::from(vec![None, Some("north")])),
        nulls(DataType::Int64),
        nulls(DataType::Utf8),
        nulls(DataType::Float64),
        nulls(DataType::Boolean),
        nulls(DataType::Decimal128(20, 4)),
    ];
    let empty = columns.each_ref().map(|column| column.slice(0, 0));
    for (least_width, width) in [(1, 2), (3, 3), (9, 7)] {
        let narrowed = without_null_columns(&coded(2, &columns), least_width);
        assert_eq!(narrowed, Ok(coded(2, &columns[..width])));
    }
    assert_eq!(without_null_columns(&coded(0, &empty), 1), Ok(coded(0, &empty[..1])));
}
