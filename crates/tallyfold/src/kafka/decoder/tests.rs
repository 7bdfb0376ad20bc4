use arrow::{array::AsArray, datatypes::Int32Type};
use tallyfold_model::{Column, ColumnType};

use super::*;
use crate::kafka::{mapping::field_named, registry::Schema};

fn decoder(format: RecordFormat, columns: Option<Vec<String>>) -> Result<Decoder> {
    let n = Column { name: "n".into(), column_type: ColumnType::Int, nullable: false };
    let note = Column { name: "note".into(), column_type: ColumnType::Text, nullable: true };
    let spec = TableSpec::plain("t", vec![n, note]);
    Decoder::new(KnownTable::plain(spec), format, columns, Mapping::default(), None)
}

/// Decodes the values with every length of batch, and expects the same rows and rejects of each.
fn check_every_cut(format: RecordFormat, values: &[&str], numbers: &[i32], bad: &[i64]) {
    let decoder = decoder(format, None).unwrap();
    let record = |(offset, value): (i64, &&str)| {
        ConsumerRecord::new("topic", 0, offset, None, Some(value.to_string().into()))
    };
    let records = Vec::from_iter((0..).zip(values).map(record));
    for length in 1..=records.len() {
        let mut saved: Vec<i32> = Vec::new();
        let mut rejected = Vec::new();
        for batch in records.chunks(length) {
            let Decoded { rows, rejects, .. } =
                decoder.decode_by(&Schemas::new(), batch).unwrap().unwrap();
            saved.extend(rows.column(0).as_primitive::<Int32Type>().values());
            rejected.extend(rejects.iter().map(|reject| reject.record.offset));
        }
        assert_eq!((&saved[..], &rejected[..]), (numbers, bad), "in batches of {length}");
    }
}

#[test]
fn a_json_record_is_judged_by_itself() {
    let values = [
        "{\"n\": 1}",
        "{\"n\":",
        "2}",
        "{\n  \"n\": 3\n}\n",
        "{\"n\": 4}\n{\"n\": 5}",
        "{\"n\": 6}\n{\"n\": null}",
        "{\"n\": 7, \"note\": \"raw\nbreak\"}",
        " ",
        "{\"n\": 8}\r\n",
        "[{\"n\": 9},\n {\"n\":\n 10}]",
        "[{\"n\": 11}, 12]",
        "[]",
    ];
    check_every_cut(RecordFormat::Json, &values, &[1, 3, 4, 5, 8, 9, 10], &[1, 2, 5, 6, 10]);
}

#[test]
fn an_open_quote_does_not_reach_into_the_next_record() {
    let values = ["1,\"open", "2,shut\"", "3,\"a\nb\"", "4,\n5,\n", "6", "7,\"x\"\r\n"];
    check_every_cut(RecordFormat::Csv, &values, &[2, 3, 4, 5, 7], &[0, 4]);
}

#[test]
fn fields_that_go_by_place_do_not_follow_names_that_are_swapped() {
    for columns in [None, Some(vec!["n".into(), "note".into()])] {
        let are_named = columns.is_some();
        let decoder = decoder(RecordFormat::Csv, columns).unwrap();
        let mut spec = decoder.table.spec.clone();
        spec.columns[0].name = "note".into();
        spec.columns[1].name = "n".into();
        let swapped = KnownTable::plain(spec);
        assert_eq!(decoder.for_table(swapped).is_ok(), are_named);
    }
}

#[test]
fn fields_that_go_by_place_follow_a_renamed_and_retyped_column() {
    let decoder = decoder(RecordFormat::Csv, None).unwrap();
    let mut spec = decoder.table.spec.clone();
    spec.columns.push(Column { name: "remark".into(), ..spec.columns[1].clone() });
    spec.columns[1].name = ".dropped.1".into();
    spec.change_rules(1, |it| it.is_dropped = true);
    spec.change_rules(2, |it| it.place = Some(1));
    let mut table = KnownTable::plain(spec);
    assert!(decoder.for_table(table.clone()).is_err(), "another table has taken the name");
    table.stored.history.alterations.push(Arc::new(tallyfold_model::Alteration {
        snapshot: tallyfold_model::Snapshot(1),
        watermark: table.stored.watermark,
        former_width: 2,
        former_names: vec![(1, "note".into())],
        former_retention: None,
    }));
    let record = ConsumerRecord::new("topic", 0, 0, None, Some("1,x".into()));
    let followed = decoder.for_table(table.clone()).unwrap();
    let rows = followed.read(&Schemas::new(), &[record]).unwrap();
    assert_eq!(rows["remark"].as_string::<i32>().value(0), "x");

    table.stored.spec.columns.push(decoder.table.spec.columns[1].clone());
    table.spec = table.stored.spec.as_shown();
    assert!(followed.for_table(table.clone()).is_err(), "either column may be meant");
    assert!(decoder.for_table(table).is_err(), "also if no record came between");
}

/// The `note` of the row that one record gives, or why it is bad.
fn note_of(format: RecordFormat, schemas: &Schemas, value: Vec<u8>) -> Result<String, String> {
    let record = ConsumerRecord::new("topic", 0, 0, None, Some(value.into()));
    let rows = decoder(format, None).unwrap().read(schemas, &[record]).map_err(|it| it.why)?;
    Ok(rows.column(1).as_string::<i32>().value(0).into())
}

#[test]
fn an_avro_value_is_read_as_its_schema_says_or_is_bad() {
    let read = |kind: &str, value: &[u8]| {
        let fields =
            format!(r#"{{"name": "n", "type": "int"}}, {{"name": "note", "type": {kind}}}"#);
        let schema = format!(r#"{{"type": "record", "name": "R", "fields": [{fields}]}}"#);
        let schemas = Schemas::from([(1, Schema::of_avro(&schema).into())]);
        note_of(RecordFormat::Avro, &schemas, [b"\0\0\0\0\x01\x02", value].concat())
    };
    let serial = r#"{"type": "fixed", "name": "S", "size": 16}"#;
    assert_eq!(read(serial, b"1ESY116000012345").unwrap(), "1ESY116000012345");
    let uuid = serial.replace('}', r#", "logicalType": "uuid"}"#);
    assert_eq!(read(&uuid, &[0; 16]).unwrap(), uuid::Uuid::nil().to_string());
    let spelled = r#"{"type": "string", "logicalType": "uuid"}"#;
    let highest = format!("\x48{:X}", uuid::Uuid::max());
    assert_eq!(read(spelled, highest.as_bytes()).unwrap(), uuid::Uuid::max().to_string());
    let day = r#"["null", {"type": "int", "connect.name": "io.debezium.time.Date"}]"#;
    assert_eq!(read(day, b"\x02\x04").unwrap(), "1970-01-03");
    assert!(read(day, b"\x0a\x04").unwrap_err().contains("not one value"));
    let decimal = r#"{"type": "record", "name": "io.debezium.data.VariableScaleDecimal",
        "fields": [{"name": "scale", "type": "int"}, {"name": "value", "type": "bytes"}]}"#;
    assert_eq!(read(decimal, b"\x04\x04\x30\x39").unwrap(), "123.45");
    assert!(read(r#"["null", "R"]"#, b"\0").unwrap_err().contains("refers to itself"));
}

#[test]
fn a_nested_field_under_another_name_makes_its_record_bad() {
    let schema = r#"{"type": "record", "name": "R", "fields": [{"name": "n", "type": "int"},
        {"name": "a", "type": {"type": "record", "name": "A", "fields": [{"name": "c", "type": "int"}]}}]}"#;
    let schemas = Schemas::from([(1, Schema::of_avro(schema).into())]);
    let refusal = |format, value: &'static [u8], ignore_extra_fields| {
        let fields = vec![field_named("note=a.b.text").unwrap()];
        let mapping = Mapping { fields, ignore_extra_fields, ..Mapping::default() };
        let table = decoder(format, None).unwrap().table;
        let record = ConsumerRecord::new("topic", 0, 0, None, Some(value.into()));
        Decoder::new(table, format, None, mapping, None)
            .unwrap()
            .read(&schemas, &[record])
            .err()
            .map(|it| it.why)
    };
    for (format, value, field) in [
        (RecordFormat::Json, &br#"{"n": 1, "a": {"b": {"Text": "x"}}}"#[..], "a.b.Text"),
        (RecordFormat::Json, br#"{"n": 1, "a": {"c": {"text": "x"}}}"#, "a.c"),
        (RecordFormat::Avro, b"\0\0\0\0\x01\x02\x02", "a.c"),
    ] {
        assert!(refusal(format, value, false).unwrap().contains(field));
        assert_eq!(refusal(format, value, true), None);
    }
    for sound in [
        r#"{"n": 1}"#,
        r#"{"n": 1, "a": {"b": null}}"#,
        r#"{"n": 1, "a": {"b": null, "c": 2}}"#,
        r#"{"n": 1, "a": {"b": {}, "c": 2}}"#,
        r#"{"n": 1, "a": {"b": {"text": "x", "unit": "kWh"}}}"#,
    ] {
        assert_eq!(refusal(RecordFormat::Json, sound.as_bytes(), false), None, "{sound}");
    }
}

#[test]
fn connects_logical_types_are_spelled_as_in_a_batch() {
    let read = |name: &str, value: &str| {
        let field =
            format!(r#"{{"field": "note", "name": "{name}", "parameters": {{"scale": "3"}}}}"#);
        let record = format!(
            r#"{{"schema": {{"fields": [{field}]}}, "payload": {{"n": 1, "note": {value}}}}}"#
        );
        note_of(RecordFormat::Connect, &Schemas::new(), record.into())
    };
    for (name, value, expected) in [
        ("io.debezium.data.VariableScaleDecimal", r#"{"scale": 2, "value": "MDk="}"#, "123.45"),
        ("org.apache.kafka.connect.data.Decimal", r#""+w==""#, "-0.005"),
        ("io.debezium.time.Date", "2932896", "9999-12-31"),
        ("io.debezium.time.Timestamp", "253402300799000", "9999-12-31T23:59:59Z"),
    ] {
        assert_eq!(read(name, value).unwrap(), expected);
    }
    assert!(read("", r#""a", "note": "b""#).unwrap_err().contains("twice"));
}

#[test]
fn columns_that_no_record_could_satisfy_are_refused_at_once() {
    for columns in ["note", "n,nothing"] {
        let columns = columns.split(',').map(String::from).collect();
        assert!(decoder(RecordFormat::Csv, Some(columns)).is_err());
    }
}

/// The `note` that one record gives with some `--field`s and `--ignore-extra-fields`, or why it is bad.
fn mapped(fields: &[&str], avro_fields: Option<&str>, value: &[u8]) -> Result<String, String> {
    let fields = fields.iter().map(|it| field_named(it).unwrap()).collect();
    let mapping = Mapping { fields, ignore_extra_fields: true, ..Mapping::default() };
    let schema = avro_fields.map(|rest| {
        let all = format!(r#"{{"name": "n", "type": "int"}}, {rest}"#);
        let schema = format!(r#"{{"type": "record", "name": "R", "fields": [{all}]}}"#);
        (1, Schema::of_avro(&schema).into())
    });
    let (format, head) = match avro_fields {
        Some(_) => (RecordFormat::Avro, &b"\0\0\0\0\x01\x02"[..]),
        None => (RecordFormat::Json, &b""[..]),
    };
    let record = ConsumerRecord::new("topic", 0, 0, None, Some([head, value].concat().into()));
    let decoder = Decoder { mapping, ..decoder(format, None).unwrap() }.checked().unwrap();
    let rows = decoder.read(&Schemas::from_iter(schema), &[record]).map_err(|it| it.why)?;
    Ok(rows.column(1).as_string::<i32>().value(0).into())
}

#[test]
fn a_path_through_a_value_without_fields_makes_its_record_bad() {
    let point = r#"{"type": "record", "name": "P", "fields": [{"name": "b", "type": "string"}]}"#;
    let read = |kind: &str, value| {
        mapped(&["note=a.b"], Some(&format!(r#"{{"name": "a", "type": {kind}}}"#)), value)
    };
    assert_eq!(read(point, b"\x02x").unwrap(), "x");
    assert_eq!(read(r#"{"type": "map", "values": "string"}"#, b"\x02\x02b\x02x\0").unwrap(), "x");
    assert_eq!(read(&format!(r#"["int", {point}]"#), b"\x02\x02x").unwrap(), "x");
    for refused in [
        read(&format!(r#"{{"type": "array", "items": {point}}}"#), b"\x02\x02x\0"),
        read(&format!(r#"["int", {point}]"#), b"\0\x02"),
        read(r#""string""#, b"\x02x"),
        mapped(&["note=a.b"], None, br#"{"n": 1, "a": [{"b": "x"}]}"#),
    ] {
        assert!(refused.unwrap_err().contains("has no fields"));
    }
}

#[test]
fn debeziums_placeholder_is_no_value_in_any_format() {
    use base64::{Engine, prelude::BASE64_STANDARD};
    let word = "__debezium_unavailable_value";
    let plain = |format, value: String| note_of(format, &Schemas::new(), value.into());
    let avro = |kind| {
        let field = format!(r#"{{"name": "note", "type": "{kind}"}}"#);
        mapped(&[], Some(&field), format!("\x38{word}").as_bytes())
    };
    for refused in [
        plain(RecordFormat::Csv, format!("1,{word}")),
        plain(RecordFormat::Csv, format!("1,{}", hex::encode(word))),
        plain(RecordFormat::Json, format!(r#"{{"n": 1, "note": "{word}"}}"#)),
        plain(
            RecordFormat::Connect,
            format!(r#"{{"payload": {{"n": 1, "note": "{}"}}}}"#, BASE64_STANDARD.encode(word)),
        ),
        avro("string"),
        avro("bytes"),
    ] {
        assert!(refused.unwrap_err().contains("REPLICA IDENTITY"));
    }
    assert!(plain(RecordFormat::Csv, format!("1,it says {word}")).is_ok());
}

#[test]
fn a_deletion_is_no_row_unless_a_column_keeps_its_mark() {
    let json = |fields, value: &str| mapped(fields, None, value.as_bytes());
    let mark = |kind| format!(r#"{{"name": "__deleted", "type": {kind}}}"#);
    for refused in [
        json(&[], r#"{"n": 0, "__deleted": "true"}"#),
        json(&[], r#"{"n": 0, "__op": "d"}"#),
        json(&["n=payload.n"], r#"{"payload": {"n": 0, "__deleted": true}}"#),
        json(&["n=before.n"], r#"{"before": {"n": 0}, "after": null, "op": "d"}"#),
        mapped(&[], Some(&mark(r#"["null", "string"]"#)), b"\x02\x08true"),
        mapped(&[], Some(&mark(r#""boolean""#)), b"\x01"),
    ] {
        assert!(refused.unwrap_err().contains("was deleted"));
    }
    assert!(json(&[], r#"{"n": 1, "__deleted": "false", "__op": "u", "op": "d"}"#).is_ok());
    let kept = json(&["note=__deleted"], r#"{"n": 0, "__deleted": "true", "__op": "d"}"#);
    assert_eq!(kept.unwrap(), "true");
}

#[test]
fn a_tombstone_is_bad_only_for_a_keyed_table() {
    let values = [Some("x"), None, Some(""), Some("1,a"), None];
    let record = |(at, value): (i64, Option<&'static str>)| {
        ConsumerRecord::new("t", 0, at, None, value.map(Into::into))
    };
    let records = Vec::from_iter((0..).zip(values).map(record));
    let fates = |decoder: &Decoder, records| {
        let Decoded { rows, rejects, empty } =
            decoder.decode_by(&Schemas::new(), records).unwrap().unwrap();
        (rows.num_rows(), Vec::from_iter(rejects.iter().map(|it| it.record.offset)), empty)
    };
    let mut decoder = decoder(RecordFormat::Csv, None).unwrap();
    assert_eq!(fates(&decoder, &records), (1, vec![0], 3));
    decoder.table.key = Some(vec!["n".into()]);
    assert_eq!(fates(&decoder, &records), (1, vec![0, 1, 4], 1));
    assert_eq!(fates(&decoder, &records[1..3]), (0, vec![1], 1));
}
