//! What the flags make of records: their fields, their transforms, and the rows that their keys name.

use std::collections::BTreeMap;

use arrow::util::display::array_value_to_string;
use clap::Parser;
use tallyfold_model::{Column, ColumnDefault, ColumnType};

use super::*;
use crate::kafka::{protobuf, registry::Schema};

const UPSERT: &str = "--envelope=upsert|--deleted-column=deleted";
const DEBEZIUM: &str = "--envelope=debezium|--deleted-column=deleted";

#[derive(Parser)]
struct Flags {
    #[arg(long, default_value = "json")]
    format: RecordFormat,
    #[command(flatten)]
    mapping: Mapping,
}

/// A column's first letter gives its type. `*` puts it in the key, `!` makes it `NOT NULL`, and `=` gives it a default.
fn table(columns: &str) -> KnownTable {
    let (mut spec, mut key) = (TableSpec::plain("t", Vec::new()), Vec::new());
    for (at, column) in columns.split(' ').enumerate() {
        let (marked, default) =
            column.split_once('=').map_or((column, None), |(it, of)| (it, Some(of)));
        let name = marked.trim_end_matches(['*', '!']).to_owned();
        let column_type = match name.as_bytes()[0] {
            b'd' => ColumnType::Boolean,
            b't' => ColumnType::Timestamp,
            b'n' | b'q' => ColumnType::Text,
            _ => ColumnType::BigInt,
        };
        key.extend(marked.ends_with('*').then(|| name.clone()));
        spec.columns.push(Column { nullable: name == marked, name, column_type });
        spec.change_rules(at, |it| {
            it.default = default.map(|it| ColumnDefault::Constant(it.into()))
        });
    }
    let mut table = KnownTable::plain(spec);
    table.version_column = column_named(&table.spec, "version").map(|it| it.name.clone());
    table.key = Some(key).filter(|it| !it.is_empty());
    table
}

fn decoder(columns: &str, flags: &str) -> Result<Decoder> {
    let flags = Flags::parse_from(["kafka"].into_iter().chain(flags.split('|')));
    Decoder::new(table(columns), flags.format, None, flags.mapping, None)
}

/// The rows of some keys and values, of which an empty one is none, and then "bad" or "stop" for each reject.
fn read(columns: &str, flags: &str, schemas: Vec<Schema>, pairs: &[(&[u8], &[u8])]) -> String {
    let part = |it: &[u8]| (!it.is_empty()).then(|| it.to_vec().into());
    let record = |(at, &(key, value))| ConsumerRecord::new("t", 0, at, part(key), part(value));
    let records = Vec::from_iter((0..).zip(pairs).map(record));
    let schemas = (1..).zip(schemas.into_iter().map(|it| Ok(it).into())).collect();
    let Decoded { rows, rejects, .. } =
        decoder(columns, flags).unwrap().decode_by(&schemas, &records).unwrap().unwrap();
    let row = |at| {
        Vec::from_iter(rows.columns().iter().map(|it| array_value_to_string(it, at).unwrap()))
            .join(",")
    };
    let fates = rejects.iter().inspect(|it| println!("{:?}", it.refusal));
    let fates = fates.map(|it| if it.refusal.stops { "stop" } else { "bad" }.into());
    Vec::from_iter((0..rows.num_rows()).map(row).chain(fates)).join(" ")
}

fn read_json(columns: &str, flags: &str, pairs: &[(&str, &str)]) -> String {
    let pairs = pairs.iter().map(|(key, value)| (key.as_bytes(), value.as_bytes()));
    read(columns, flags, Vec::new(), &Vec::from_iter(pairs))
}

fn avro(fields: &[(&str, &str)]) -> Schema {
    let fields =
        fields.iter().map(|(name, kind)| format!(r#"{{"name": "{name}", "type": {kind}}}"#));
    let fields = Vec::from_iter(fields).join(",");
    Schema::of_avro(&format!(r#"{{"type": "record", "name": "R", "fields": [{fields}]}}"#)).unwrap()
}

#[test]
fn an_items_field_fills_its_column_or_is_bad() {
    let flags = "--unnest=all.points|--field=kwh=all.points.value";
    let read =
        |flags: &str, value: &str| read_json("id kwh quality=measured", flags, &[("", value)]);
    let points =
        r#"{"id": 7, "all": [{"points": [{"value": 1, "quality": "estimated"}, {"value": 2}]}]}"#;
    assert_eq!(read(flags, points), "7,1,estimated 7,2,measured");
    assert_eq!(read(flags, r#"{"all": [{"id": 8, "points": [{"value": 1}]}]}"#), "8,1,measured");
    let ignoring = &format!("{flags}|--ignore-extra-fields");
    for extra in [
        r#"{"all": [{"x": 8, "points": [{"value": 1}]}]}"#,
        r#"{"all": [{"points": [{"value": 1, "x": 8}]}]}"#,
    ] {
        assert_eq!((&*read(flags, extra), &*read(ignoring, extra)), ("bad", ",1,measured"));
    }
    let twice = r#"{"id": 7, "all": [{"points": [{"id": 1}]}]}"#;
    assert_eq!(read(ignoring, twice), "bad");
    assert_eq!(read("--unnest=all.points|--field=kwh=all.points.id", twice), "7,1,measured");
}

#[test]
fn a_transform_is_given_no_placeholder_in_any_form() {
    let word = "__debezium_unavailable_value";
    let forms = [
        format!("{word:?}"),
        format!("[ {word:?} ]"),
        format!("{:?}", word.as_bytes()),
        format!("{{{word:?}: {word:?}}}"),
    ];
    for form in forms {
        let value = format!(r#"{{"x": {form}}}"#);
        for flags in [
            "--transform=note=upper(x)",
            "--unnest=x|--transform=note=upper(x)",
            "--field=note=x.a|--ignore-extra-fields",
        ] {
            assert_eq!(read_json("note", flags, &[("", &value)]), "bad", "{form} {flags}");
        }
    }
}

#[test]
fn a_transforms_text_keeps_its_offset() {
    let value = r#"{"at": "2026-03-01T12:00:00+01:00"}"#;
    for sql in ["coalesce(at, other)", "at::timestamptz"] {
        assert_eq!(
            read_json("ts", &format!("--transform=ts={sql}"), &[("", value)]),
            "2026-03-01T11:00:00"
        );
    }
}

#[test]
fn each_branch_of_an_avro_union_has_its_own_value() {
    let union = r#"["null", "long", "double", {"type": "int", "logicalType": "date"}, {"type": "array", "items": "string"}]"#;
    let double = [&b"\0\0\0\0\x01\x04"[..], &2.5f64.to_le_bytes()].concat();
    let values: [&[u8]; _] = [
        b"\0\0\0\0\x01\0",
        b"\0\0\0\0\x01\x02\x0e",
        &double,
        b"\0\0\0\0\x01\x06\x02",
        b"\0\0\0\0\x01\x08\x02\x02,\0",
    ];
    let flags = "--format=avro|--transform=note=coalesce(x, 'none')";
    let rows = read("note", flags, vec![avro(&[("x", union)])], &values.map(|it| (&b""[..], it)));
    assert_eq!(rows, r#"none 7 2.5 1970-01-02 [","]"#);
}

#[test]
fn a_key_that_does_not_name_its_row_stops_the_consumer() {
    let read =
        |flags: &str, key, value| read_json("meter* register*=1 deleted", flags, &[(key, value)]);
    let (key, misnamed) = (r#"{"meter": 7, "register": 2}"#, r#"{"meter": 7, "registerNo": 2}"#);
    assert_eq!(read(UPSERT, key, key), "7,2,false");
    assert_eq!(read(UPSERT, key, ""), "7,2,true");
    assert_eq!(read(UPSERT, key, "[]"), "bad");
    for (key, value) in
        [(misnamed, key), (misnamed, ""), (key, r#"{"meter": 7}"#), ("", key), ("", ""), ("7", "")]
    {
        assert_eq!(read(UPSERT, key, value), "stop", "{key} {value}");
    }
    let either = &format!("{UPSERT}|--transform=register=coalesce(register, registerNo)");
    assert_eq!(
        (&*read(either, misnamed, key), &*read(either, misnamed, "")),
        ("7,2,false", "7,2,true")
    );
    assert_eq!(
        read_json("name* deleted", UPSERT, &[("Struct{name=M7}", r#"{"name": "M7"}"#)]),
        "stop"
    );
}

#[test]
fn a_key_is_read_by_its_own_form() {
    let connect = br#"{"schema": {"type": "int64"}, "payload": 7}"#;
    for key in
        [&b"7"[..], br#""7""#, br#"{"id": 7}"#, connect, b"\0\0\0\0\x02\x0e", b"\0\0\0\0\x01\x0e"]
    {
        let schemas = vec![avro(&[("id", r#""long""#)]), Schema::of_avro(r#""long""#).unwrap()];
        let pairs = [(key, &b"\0\0\0\0\x01\x0e"[..]), (key, b"")];
        assert_eq!(
            read("id* deleted", &format!("{UPSERT}|--format=avro"), schemas, &pairs),
            "7,false 7,true"
        );
    }
    for key in [&b"\n123"[..], b"\0\0\0\0\n123"] {
        let pair = [(key, &br#"{"id": 170996275}"#[..])];
        assert_eq!(read("id* deleted", UPSERT, Vec::new(), &pair), "stop");
        assert_eq!(
            read("id* deleted", &format!("{UPSERT}|--integer-keys"), Vec::new(), &pair),
            "170996275,false"
        );
    }
}

#[test]
fn before_names_a_row_only_if_it_is_said_to_be_whole() {
    let events = [
        r#"{"op": "c", "before": null, "after": {"meter": 7, "hour": 1}}"#,
        r#"{"op": "u", "before": {"meter": 7, "hour": 1}, "after": {"meter": 7, "hour": 1}}"#,
        r#"{"op": "u", "before": {"meter": 7, "hour": 1}, "after": {"meter": 7, "hour": 2}}"#,
        r#"{"op": "d", "before": {"meter": 7, "hour": 2}, "after": null}"#,
        "",
        r#"{"op": "u", "before": null, "after": {"meter": 7, "hour": 3}}"#,
    ];
    let read = |flags: &str| {
        read_json("meter* hour* deleted", flags, &events.map(|it| (r#"{"id": 1}"#, it)))
    };
    assert_eq!(read(DEBEZIUM), "stop stop stop stop stop stop");
    assert_eq!(
        read(&format!("{DEBEZIUM}|--whole-before")),
        "7,1,false 7,1,false 7,1,true 7,2,false 7,2,true stop"
    );
    let of_fillers = [("7", r#"{"op": "d", "before": {"meter": 0}}"#), ("7", r#"{"op": "t"}"#)];
    assert_eq!(read_json("meter* deleted", DEBEZIUM, &of_fillers), "7,true stop");
}

#[test]
fn a_table_in_which_a_deletion_would_not_count_is_refused_at_once() {
    let refusal = |columns, flags: &str| decoder(columns, flags).err().map(|it| it.to_string());
    assert!(refusal("id* note! deleted", UPSERT).unwrap().contains("NOT NULL"));
    assert_eq!(refusal("id* note!=none deleted!", UPSERT), None);
    for flags in [&*format!("{UPSERT}|--field=version=@offset"), "--field=version=@offset"] {
        let decoder = decoder("id* version deleted", flags).unwrap();
        assert!(decoder.check_takes_several_logs().unwrap_err().to_string().contains("no version"));
    }
    for flag in ["--field=ts=@timestamp", r#"--transform=ts=to_timestamp("@offset"::bigint)"#] {
        assert!(
            refusal("id* ts* deleted", &format!("{UPSERT}|{flag}"))
                .unwrap()
                .contains("no deletion")
        );
        assert_eq!(refusal("id* ts deleted", &format!("{UPSERT}|{flag}")), None);
    }
    let advice = from_time("version");
    let flags = format!("{UPSERT}|--transform={}", advice.rsplit('\'').nth(1).unwrap());
    let mut tombstone = ConsumerRecord::new("t", 0, 0, Some("7".into()), None);
    tombstone.timestamp = 1_772_366_400_001;
    let rows = decoder("id* version deleted", &flags).unwrap().read(&Schemas::new(), &[tombstone]);
    assert_eq!(array_value_to_string(&rows.unwrap()["version"], 0).unwrap(), "1772366400001");
}

#[test]
fn a_deletion_that_has_a_value_deletes_its_key() {
    let read = |flags: &str, value| read_json("id* kw deleted", flags, &[("7", value)]);
    assert_eq!(read(UPSERT, r#"{"id": 7, "kw": 1, "__deleted": "false"}"#), "7,1,false");
    for value in
        [r#"{"id": 0, "kw": "x", "y": 0, "__deleted": "true"}"#, r#"{"__op": "d"}"#, "null"]
    {
        assert_eq!(read(UPSERT, value), "7,,true", "{value}");
    }
    assert_eq!(read(UPSERT, r#"{"__deleted": true, "__op": "t"}"#), "stop");
    assert_eq!(read(&format!("{UPSERT}|--root=after"), r#"{"op": "d", "after": null}"#), "7,,true");
    let null = r#"{"schema": null, "payload": null}"#;
    assert_eq!(read(&format!("{UPSERT}|--format=connect"), null), "7,,true");
    assert_eq!(read(&format!("{DEBEZIUM}|--format=connect"), null), "7,,true");
    assert_eq!(read(&format!("{DEBEZIUM}|--format=connect|--whole-before"), null), "");
    let mixed =
        [("1", r#"{"id": 1}"#), ("2", r#"{"__op": "d"}"#), ("3", ""), ("4", r#"{"id": 4}"#)];
    assert_eq!(read_json("id* deleted", UPSERT, &mixed), "1,false 2,true 3,true 4,false");
    let union = vec![Schema::of_avro(r#"["null", "long"]"#).unwrap()];
    let flags = format!("{UPSERT}|--format=avro");
    assert_eq!(self::read("id* deleted", &flags, union, &[(b"7", b"\0\0\0\0\x01\0")]), "7,true");
}

#[test]
fn an_items_field_that_a_transform_reads_is_not_taken_for_the_records() {
    let flags = "--unnest=points|--transform=point=points.id::int";
    let values = [r#"{"id": 1, "points": [{"id": 5}]}"#, r#"{"points": [{"id": 6}]}"#];
    let read = |flags: &str| read_json("id point", flags, &values.map(|it| ("", it)));
    assert_eq!(read(flags), "1,5 bad");
    assert_eq!(read(&format!("{flags}|--field=id=id")), "1,5 ,6");
    assert_eq!(read(&format!("{flags}|--field=id=points.id|--ignore-extra-fields")), "5,5 6,6");
}

#[test]
fn a_plain_key_fills_one_part_of_the_primary_key_and_nothing_else() {
    let version = r#"--transform=version=coalesce(changed::bigint, "@offset"::bigint + 100)"#;
    for id in ["", "|--field=id=@key", "|--transform=id=number::int"] {
        let flags = format!("{UPSERT}|{version}{id}");
        assert_eq!(read_json("id* version deleted", &flags, &[("7", "")]), "7,100,true", "{id}");
    }
    let flags = format!("{UPSERT}|--field=id=@key");
    assert_eq!(read_json("id* register* deleted", &flags, &[("2", "")]), "stop");
}

#[test]
fn a_bad_update_is_put_aside_only_if_it_keeps_its_key() {
    let read = |after: &str| {
        let event = format!(r#"{{"op": "u", "before": {{"id": 7}}, "after": {after}}}"#);
        read_json("id* kw deleted", &format!("{DEBEZIUM}|--whole-before"), &[("", &event)])
    };
    let afters = [r#"{"id": 7, "kw": "x"}"#, r#"{"id": 8, "kw": "x"}"#, r#"{"id": "x"}"#, "null"];
    assert_eq!(afters.map(read), ["bad", "stop", "stop", "stop"]);
}

#[test]
fn a_key_may_be_avro_beside_a_value_of_json() {
    let key = b"\0\0\0\0\x01\x0e";
    let pairs: [(&[u8], &[u8]); _] = [(key, br#"{"id": 7}"#), (key, b"")];
    assert_eq!(
        read("id* deleted", UPSERT, vec![avro(&[("id", r#""int""#)])], &pairs),
        "7,false 7,true"
    );
}

#[test]
fn two_versions_of_an_import_matter_only_if_they_give_different_rows() {
    let read = |later: &str, message: &[u8]| {
        let text = |fields| format!(r#"syntax = "proto3"; message R {{ {fields} }}"#);
        let imports =
            BTreeMap::from([("r.proto".into(), vec![text("int32 wh = 1;"), text(later)])]);
        let own = r#"syntax = "proto3"; import "r.proto"; message V { R r = 1; }"#;
        let schema = Schema::of_protobuf(own, &imports, None).unwrap().unwrap();
        let value = [b"\0\0\0\0\x01\0\x0a", message].concat();
        read("wh", "--format=protobuf|--field=wh=r.wh", vec![schema], &[(b"", &value)])
    };
    let (wider, optional) = ("int32 wh = 1; int32 x = 2;", "optional int32 wh = 1;");
    assert_eq!(read(wider, b"\x02\x08\x07"), "7");
    assert_eq!(read(wider, b"\x04\x08\x07\x10\x01"), "7");
    assert_eq!(read(optional, b"\x02\x08\x07"), "7");
    assert_eq!(read(optional, b"\0"), "bad");
}

#[test]
fn no_field_of_an_event_is_lost_in_silence() {
    let own_mark = [("7", r#"{"id": 7, "deleted": true}"#)];
    assert_eq!(
        read_json("id* deleted", &format!("{UPSERT}|--ignore-extra-fields"), &own_mark),
        "7,true"
    );
    let event = [("7", r#"{"op": "c", "after": {"id": 7}, "source": {"ts_ms": 5}}"#)];
    assert_eq!(
        read_json("id* at deleted", &format!("{DEBEZIUM}|--field=at=source.ts_ms"), &event),
        "bad"
    );
    let map = r#"{"payload": {"m": {"a": "1234"}}, "schema": {"fields": [{"field": "m", "values":
        {"name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "0"}}}]}}"#;
    assert_eq!(read_json("kwh", "--format=connect|--field=kwh=m.a", &[("", map)]), "-2658824");
}

fn protobuf_json(
    text: &str,
    count_map_entries: Option<bool>,
    value: &[u8],
) -> Result<String, String> {
    protobuf::Schema::new(text.into(), BTreeMap::new(), count_map_entries).unwrap()?.json(value)
}

#[test]
fn a_nested_protobuf_message_is_the_one_that_its_producer_named() {
    let read = |tags: &str, counts, at: u8| {
        let text = format!(
            r#"syntax = "proto3"; message Site {{ {tags} message A {{ int32 a = 1; }} message B {{ int32 b = 1; }} }}"#
        );
        protobuf_json(&text, counts, &[4, 0, 2 * at]).map(|json| json[2..3].to_owned()).ok()
    };
    let declared = "repeated TagsEntry tags = 1; message TagsEntry { option map_entry = true; string key = 1; string value = 2; }";
    let map = "map<string, string> tags = 1;";
    for (tags, counts, expected) in [
        (declared, None, [None, Some("a"), Some("b")]),
        (map, None, [Some("a"), None, Some("b")]),
        (map, Some(true), [None, Some("a"), Some("b")]),
        (map, Some(false), [Some("a"), Some("b"), None]),
    ] {
        assert_eq!(
            [0, 1, 2].map(|at| read(tags, counts, at)),
            expected.map(|it| it.map(String::from))
        );
    }
}

#[test]
fn a_registrys_own_imports_are_known() {
    let names = protobuf::BUILT_IN.lines().map(|it| it.split(' ').next().unwrap());
    let imports = String::from_iter(names.map(|it| format!("import {it:?};")));
    let text = format!(
        r#"syntax = "proto3"; {imports} message V {{ google.type.Date d = 1; google.type.TimeOfDay t = 2;
        confluent.type.Decimal c = 3 [(confluent.field_meta) = {{ params: [{{ key: "a", value: "b" }}] }}]; google.type.Decimal g = 4; }}"#
    );
    let value = b"\0\x0a\x07\x08\xea\x0f\x10\x03\x18\x01\x12\x06\x08\x0c\x10\x1e\x18\x05\x1a\x06\x0a\x02\x30\x39\x18\x02\x22\x05\x0a\x032.5";
    let expected = r#"{"d":"2026-03-01","t":"12:30:05","c":"123.45","g":"2.5"}"#;
    assert_eq!(protobuf_json(&text, None, value).unwrap(), expected);
    assert!(
        protobuf::Schema::new(r#"import "other.proto";"#.into(), BTreeMap::new(), None).is_err()
    );
}

#[test]
fn a_protobuf_message_has_its_extensions_and_only_one_of_a_oneof() {
    let text = r#"syntax = "proto2"; message V { oneof o { int32 a = 1 [default = 5]; int32 b = 2; } extensions 3 to 9; }
        extend V { optional int32 c = 3; }"#;
    assert_eq!(
        protobuf_json(text, None, b"\0\x10\x01\x18\x02").unwrap(),
        r#"{"a":null,"b":1,"c":2}"#
    );
}
