//! Bodies made to hurt. An allocation that fails would end the whole test process.

use arrow::{
    array::{DictionaryArray, Int8Array, Int64Array, NullArray, StringArray, StringViewArray},
    datatypes::Int8Type,
};
use tallyfold_mutate::for_cases;

use super::*;

#[test]
fn a_binary_body_cut_off_anywhere_is_refused() {
    for (format, body) in sample_bodies() {
        if matches!(format, Format::Arrow | Format::Parquet) {
            for length in 0..body.len() {
                assert!(
                    read(&every_type(), format, &body[..length]).is_err(),
                    "{format:?} {length}"
                );
            }
        }
    }
}

#[test]
fn a_small_body_cannot_unpack_to_a_large_one() {
    let long = "x".repeat(100_000);
    let keys = Int8Array::from(vec![0; 100_000]);
    let repeated =
        DictionaryArray::<Int8Type>::new(keys, Arc::new(StringArray::from(vec![&*long])));
    let texts = batch_of("v", StringArray::from(vec![&*long; 100]));
    let zeros = [batch_of("n", Int64Array::from(vec![0; 1 << 20]))];
    let zstd = Compression::ZSTD(Default::default());
    let bombs = [
        (Format::Arrow, arrow_stream(&[batch_of("v", repeated)], None)),
        (Format::Arrow, arrow_stream(&zeros, Some(CompressionType::ZSTD))),
        (Format::Arrow, arrow_stream(&[batch_of("v", NullArray::new(1 << 22))], None)),
        (Format::Parquet, parquet_file(&texts, zstd, false)),
        (Format::Parquet, parquet_file(&texts, zstd, true)),
        (Format::Parquet, parquet_file(&zeros[0], zstd, false)),
        (Format::Ndjson, "{}\n".repeat(400_000).into()),
    ];
    let table = table(&[("v", ColumnType::Text), ("n", ColumnType::BigInt)]);
    for (at, (format, body)) in bombs.into_iter().enumerate() {
        assert!(body.len() < LIMIT_BYTES / 3);
        assert_eq!(read(&table, format, body).err().map(|e| e.code), Some(Code::TooLarge), "{at}");
    }
}

#[test]
fn mutated_bodies_give_rows_or_a_refusal() {
    let (table, bodies) = (every_type(), sample_bodies());
    for_cases(18_000, 16 * LIMIT_BYTES, |mut mutator| {
        let (format, body) = mutator.pick(&bodies);
        if let Err(error) = read(&table, *format, mutator.bytes(body)) {
            assert!(matches!(error.code, Code::BadRow | Code::TooLarge), "{error}");
        }
    });
}

#[test]
fn a_parquet_footer_cannot_hide_a_count_in_a_field_of_the_wrong_type() {
    // A version and an empty schema; then the row groups, marked as a double, whose eight bytes
    // read as a list of two billion.
    let footer = b"\x15\x02\x19\x1c\x48\x01r\0\x16\0\x17\xfc\xff\xff\xff\xff\x07\0\0\0";
    let file = [b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat();
    assert_bad_row(read(&every_type(), Format::Parquet, file), "malformed");
}

#[test]
fn an_arrow_schema_cannot_repeat_a_long_name_for_nothing() {
    let stream = stream_of_schema(Endianness::Little, &"x".repeat(100_000), 200);
    assert_bad_row(read(&every_type(), Format::Arrow, stream), "malformed");
}

#[test]
fn a_long_spelling_is_paid_for_each_time_that_it_is_read() {
    let spelling = format!("{}1", " ".repeat(100_000));
    let keys = Int8Array::from(vec![0; 1000]);
    let values = StringViewArray::from(vec![&*spelling]);
    let views = arrow::compute::take(&values, &keys, None).unwrap();
    let dictionary = DictionaryArray::new(keys, Arc::new(StringArray::from(vec![spelling])));
    for rows in [batch_of("v", dictionary), batch_of("v", views)] {
        let outcome =
            read(&table(&[("v", ColumnType::Int)]), Format::Arrow, arrow_stream(&[rows], None));
        assert_eq!(outcome.err().map(|error| error.code), Some(Code::TooLarge));
    }
}

#[test]
fn a_parquet_dictionary_cannot_claim_more_values_than_its_page_holds() {
    let mut file = int96_file(&[Int96::from(vec![0, 0, 2_440_588])]);
    // The page's header ends with a struct whose first field is the count, which becomes 63.
    let count = file.windows(3).position(|it| it == b"\x4c\x15\x02").unwrap() + 2;
    file[count] = 126;
    let table = table(&[("v", ColumnType::Timestamp)]);
    assert_bad_row(read(&table, Format::Parquet, file), "cut off or malformed");
}
