//! The checker, from outside: what it takes, what it refuses, and that nothing fells it.

mod hostile;
mod text_formats;
mod times;
mod typed_formats;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow_ipc::{
    CompressionType, Endianness,
    writer::{IpcWriteOptions, StreamWriter},
};
use bytes::Bytes;
use parquet::{
    arrow::ArrowWriter,
    basic::Compression,
    data_type::{Int96, Int96Type},
    file::{
        properties::{WriterProperties, WriterVersion},
        writer::SerializedFileWriter,
    },
    schema::parser::parse_message_type,
};
use tallyfold_ingest::{Format, check};
use tallyfold_model::{Code, Column, ColumnType, Result, TableSpec};

const LIMIT_BYTES: usize = 4 << 20;
const MONEY: ColumnType = ColumnType::Decimal { precision: 6, scale: 2 };

const SAMPLE_CSV: &str = "id,ok,n,money,x,name,day,ts
9007199254740993,true,-7,1234.50,0.1,\"a,\"\"b\"\"\né\",2027-01-01,2027-01-01T10:00:00.000001Z
2,,,,,,,
3,false,0,-0.01,NaN,\"\",1969-12-31,1969-12-31 23:59:59
";
const SAMPLE_NDJSON: &str = r#"{"ts":"2027-01-01T12:00:00.000001+02:00","id":9007199254740993,"ok":true,"n":-7,"money":1234.5,"x":1e-1,"name":"a,\"b\"\n\u00e9","day":"2027-01-01"}
{"id":2,"ok":null}
{"id":"3","ok":false,"n":0.0,"money":"-0.01","x":"-nan","name":"","day":"1969-12-31","ts":"1969-12-31T23:59:59Z"}"#;

/// A table in which only a column named `id` is `NOT NULL`.
fn table(columns: &[(&str, ColumnType)]) -> TableSpec {
    let column = |&(name, column_type): &(&str, _)| Column {
        name: name.into(),
        column_type,
        nullable: name != "id",
    };
    TableSpec {
        name: "t".into(),
        columns: columns.iter().map(column).collect(),
        time_column: None,
        cluster_by: None,
        retention: None,
        placement: Default::default(),
        primary_key: None,
        expiry: Default::default(),
        declared: Default::default(),
    }
}

fn every_type() -> TableSpec {
    use ColumnType::*;
    let numbers = [("id", BigInt), ("ok", Boolean), ("n", Int), ("money", MONEY), ("x", Double)];
    table(&[&numbers[..], &[("name", Text), ("day", Date), ("ts", Timestamp)]].concat())
}

fn read(table: &TableSpec, format: Format, body: impl AsRef<[u8]>) -> Result<RecordBatch> {
    check(table, format, &Bytes::copy_from_slice(body.as_ref()), LIMIT_BYTES)
}

fn sample() -> RecordBatch {
    read(&every_type(), Format::Csv, SAMPLE_CSV).unwrap()
}

fn batch_of(name: &str, array: impl arrow::array::Array + 'static) -> RecordBatch {
    RecordBatch::try_from_iter([(name, Arc::new(array) as ArrayRef)]).unwrap()
}

fn arrow_stream(batches: &[RecordBatch], compression: Option<CompressionType>) -> Vec<u8> {
    let options = IpcWriteOptions::default().try_with_compression(compression).unwrap();
    let mut writer =
        StreamWriter::try_new_with_options(Vec::new(), &batches[0].schema(), options).unwrap();
    batches.iter().for_each(|batch| writer.write(batch).unwrap());
    writer.into_inner().unwrap()
}

fn parquet_file(rows: &RecordBatch, compression: Compression, delta_coded: bool) -> Vec<u8> {
    let version = if delta_coded { WriterVersion::PARQUET_2_0 } else { WriterVersion::PARQUET_1_0 };
    let properties = WriterProperties::builder()
        .set_compression(compression)
        .set_writer_version(version)
        .set_dictionary_enabled(!delta_coded);
    let mut writer =
        ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties.build())).unwrap();
    writer.write(rows).unwrap();
    writer.into_inner().unwrap()
}

/// A stream without rows, whose schema lists one and the same field so many times.
fn stream_of_schema(endianness: Endianness, name: &str, times: usize) -> Vec<u8> {
    use arrow_ipc::*;
    let mut out = flatbuffers::FlatBufferBuilder::new();
    let name = Some(out.create_string(name));
    let type_ = Some(Null::create(&mut out, &NullArgs {}).as_union_value());
    let field =
        FieldArgs { name, nullable: true, type_type: Type::Null, type_, ..Default::default() };
    let fields = vec![Field::create(&mut out, &field); times];
    let schema =
        SchemaArgs { endianness, fields: Some(out.create_vector(&fields)), ..Default::default() };
    let header = Some(Schema::create(&mut out, &schema).as_union_value());
    let message = MessageArgs { header_type: MessageHeader::Schema, header, ..Default::default() };
    let message = Message::create(&mut out, &message);
    out.finish(message, None);
    let message = out.finished_data();
    [&(message.len() as u32).to_le_bytes(), message, &[0; 4]].concat()
}

/// A file whose column `v` has times as Hive writes them, in a dictionary.
fn int96_file(times: &[Int96]) -> Vec<u8> {
    let schema = parse_message_type("message m { required int96 v; }").unwrap().into();
    let mut file = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<Int96Type>().write_batch(times, None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    file.into_inner().unwrap()
}

/// The sample in every format, coding and compression.
fn sample_bodies() -> Vec<(Format, Vec<u8>)> {
    let rows = sample();
    let mut bodies = vec![(Format::Csv, SAMPLE_CSV.into()), (Format::Ndjson, SAMPLE_NDJSON.into())];
    for compression in [None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)] {
        let stream = arrow_stream(&[rows.slice(0, 1), rows.slice(1, 2)], compression);
        bodies.push((Format::Arrow, stream));
    }
    for (compression, delta_coded) in [
        (Compression::UNCOMPRESSED, false),
        (Compression::UNCOMPRESSED, true),
        (Compression::SNAPPY, false),
        (Compression::LZ4_RAW, false),
        (Compression::ZSTD(Default::default()), true),
        (Compression::GZIP(Default::default()), true),
        (Compression::BROTLI(Default::default()), false),
    ] {
        bodies.push((Format::Parquet, parquet_file(&rows, compression, delta_coded)));
    }
    bodies
}

#[track_caller]
fn assert_bad_row(result: Result<RecordBatch>, expected: &str) {
    let error = result.expect_err(expected);
    assert_eq!(error.code, Code::BadRow, "{error}");
    assert!(error.message.contains(expected), "{:?} lacks {expected:?}", error.message);
}

#[test]
fn equal_values_have_one_digest_in_every_format() {
    let rows = sample();
    assert_eq!(rows.num_rows(), 3);
    for (format, body) in sample_bodies() {
        let again = read(&every_type(), format, body).unwrap();
        assert_eq!(again, rows, "{format:?}");
        assert_eq!(tallyfold_codec::digest(&again), tallyfold_codec::digest(&rows), "{format:?}");
    }
}

#[test]
fn a_batch_may_be_empty() {
    let none = sample().slice(0, 0);
    for (format, body) in [
        (Format::Csv, b"id\n".to_vec()),
        (Format::Ndjson, b"\n".to_vec()),
        (Format::Arrow, arrow_stream(std::slice::from_ref(&none), None)),
        (Format::Parquet, parquet_file(&none, Compression::SNAPPY, false)),
    ] {
        assert_eq!(read(&every_type(), format, body).unwrap(), none, "{format:?}");
    }
}
