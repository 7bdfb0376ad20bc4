//! Arrow and Parquet columns whose types are not the table's own.

use arrow::{array::*, datatypes::*};
use tallyfold_model::ColumnType::*;

use super::*;

fn convert(rows: &RecordBatch, to: ColumnType) -> Result<RecordBatch> {
    read(&table(&[("v", to)]), Format::Arrow, arrow_stream(std::slice::from_ref(rows), None))
}

fn v(array: impl Array + 'static) -> RecordBatch {
    batch_of("v", array)
}

fn decimals(units: Vec<i128>, scale: i8) -> RecordBatch {
    v(Decimal128Array::from(units).with_precision_and_scale(20, scale).unwrap())
}

#[test]
fn other_types_give_what_their_csv_would() {
    let nanos = TimestampNanosecondArray::from(vec![1499, -1501]).with_timezone("+05:00");
    let cases = [
        (v(DictionaryArray::<Int8Type>::from_iter([Some("a"), None, Some("a")])), Text, "a\n\na"),
        (
            v(StringViewArray::from(vec!["longer than twelve bytes"])),
            Text,
            "longer than twelve bytes",
        ),
        (v(LargeStringArray::from(vec![""])), Text, "\"\""),
        (v(BinaryArray::from_vec(vec![b"a"])), Text, "a"),
        (v(StringArray::from(vec!["1.5"])), MONEY, "1.50"),
        (v(NullArray::new(2)), Date, "\n"),
        (v(UInt8Array::from(vec![Some(255), None])), Int, "255\n"),
        (v(UInt64Array::from(vec![5])), BigInt, "5"),
        (v(Int16Array::from(vec![-3])), MONEY, "-3"),
        (v(Float64Array::from(vec![2f64.powi(60)])), BigInt, "1152921504606846976"),
        (v(Float64Array::from(vec![1.005, 1e-7])), MONEY, "1.01\n0"),
        (v(Float32Array::from(vec![1.005])), MONEY, "1.01"),
        (v(Float64Array::from(vec![f64::from_bits(u64::MAX)])), Double, "NaN"),
        (decimals(vec![-12345], 3), MONEY, "-12.35"),
        (decimals(vec![12], -2), Int, "1200"),
        (decimals(vec![1], 1), Double, "0.1"),
        (v(nanos), Timestamp, "1970-01-01T00:00:00.000001\n1969-12-31T23:59:59.999998"),
        (v(TimestampSecondArray::from(vec![86_400])), Date, "1970-01-02"),
        (
            v(TimestampSecondArray::from(vec![-3600]).with_timezone("Europe/Zurich")),
            Date,
            "1970-01-01",
        ),
        (v(Date32Array::from(vec![-1])), Timestamp, "1969-12-31"),
        (v(Date64Array::from(vec![86_400_000])), Date, "1970-01-02"),
    ];
    for (rows, to, csv) in cases {
        let expected = read(&table(&[("v", to)]), Format::Csv, format!("v\n{csv}\n")).unwrap();
        assert_eq!(convert(&rows, to), Ok(expected), "{rows:?}");
    }
}

#[test]
fn a_value_that_would_be_bent_is_refused_with_its_row() {
    let cases = [
        (v(Int64Array::from(vec![1, 1 << 31])), Int),
        (v(UInt64Array::from(vec![1, u64::MAX])), BigInt),
        (v(Float64Array::from(vec![1.0, 1.5])), Int),
        (v(Float64Array::from(vec![1.0, f64::NAN])), MONEY),
        (decimals(vec![1, 1_000_000], 2), MONEY),
        (v(TimestampSecondArray::from(vec![1, i64::MAX])), Timestamp),
        (v(TimestampSecondArray::from(vec![0, 1])), Date),
        (v(TimestampNanosecondArray::from(vec![0, -1])), Date),
        (v(TimestampSecondArray::from(vec![18_000, 86_400]).with_timezone("-05:00")), Date),
        (v(BinaryArray::from_vec(vec![b"a", b"\xff"])), Text),
        // These have the column's own type, and lie just outside its range.
        (v(Date32Array::from(vec![2_932_896, 2_932_897])), Date),
        (v(Date32Array::from(vec![-719_162, -719_163])), Date),
        (v(TimestampMicrosecondArray::from(vec![0, 253_402_300_800_000_000])), Timestamp),
        (v(Decimal128Array::from(vec![-999_999, -1_000_000]).with_data_type(MONEY.arrow())), MONEY),
    ];
    for (rows, to) in cases {
        assert_bad_row(convert(&rows, to), "row 2: column \"v\"");
    }
}

#[test]
fn a_wrong_shape_is_refused() {
    assert_bad_row(convert(&v(Int32Array::from(vec![1])), Text), "column \"v\": values of type");
    let ids = |ids: Vec<Option<i64>>| {
        let ids: ArrayRef = Arc::new(Int64Array::from(ids));
        RecordBatch::try_from_iter_with_nullable([("id", ids, true)]).unwrap()
    };
    let stream = arrow_stream(&[ids(vec![Some(1)]), ids(vec![Some(2), None])], None);
    assert_bad_row(read(&every_type(), Format::Arrow, stream), "row 3: column \"id\"");

    let lists = ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(1)])]);
    let file = parquet_file(&batch_of("id", lists), Compression::SNAPPY, false);
    assert_bad_row(read(&every_type(), Format::Parquet, file), "nested");
}

#[test]
fn parquet_files_that_were_joined_are_refused() {
    let file = |text| parquet_file(&v(StringArray::from(vec![text])), Compression::SNAPPY, false);
    let table = table(&[("v", Text)]);
    assert_bad_row(read(&table, Format::Parquet, [file("a"), file("b")].concat()), "joined");
    read(&table, Format::Parquet, file("PAR1PAR1")).unwrap();
}

#[test]
fn a_column_left_out_is_null() {
    let file = parquet_file(&batch_of("id", Int8Array::from(vec![4])), Compression::SNAPPY, false);
    assert_eq!(
        read(&every_type(), Format::Parquet, file),
        read(&every_type(), Format::Csv, "id\n4")
    );
}

#[test]
fn a_big_endian_stream_is_refused() {
    let stream = stream_of_schema(Endianness::Big, "v", 1);
    assert_bad_row(read(&table(&[("v", BigInt)]), Format::Arrow, stream), "big-endian");
    let stream = stream_of_schema(Endianness::Little, "v", 1);
    read(&table(&[("v", BigInt)]), Format::Arrow, stream).unwrap();
}

#[test]
fn an_int96_is_rounded_like_any_other_time() {
    const JULIAN_1970: u32 = 2_440_588;
    let time = |nanos, days| Int96::from(vec![nanos, 0, JULIAN_1970 + days]);
    let file = int96_file(&[time(999, 0), time(1499, 0), time(500, 2_932_896)]);
    let csv =
        "v\n1970-01-01T00:00:00.000001\n1970-01-01T00:00:00.000001\n9999-12-31T00:00:00.000001";
    let table = table(&[("v", Timestamp)]);
    assert_eq!(read(&table, Format::Parquet, file), read(&table, Format::Csv, csv));
}
