//! From the values of records to a table's rows, by the rules that the cluster has for any batch.
//!
//! A record is good or bad by itself, whatever its neighbours are, since another consumer will cut the
//! log elsewhere. Records of one line each are read as one body, which is much faster. If that fails,
//! they are split until each bad record stands alone.

use std::{
    borrow::Cow,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use arrow::{array::RecordBatch, compute::concat_batches};
use krafka::ConsumerRecord;
use serde_json::value::RawValue;
use tallyfold_ingest::{Format, check, conform};
use tallyfold_model::{Error, TableSpec};
use tallyfold_sql::Planner;
use tokio::task::spawn_blocking;

use super::{
    avro,
    json::Rewriter,
    mapping::Mapping,
    registry::{Registry, Schemas},
};
use crate::connect::KnownTable;

/// Some records that do not read as one body are split into so many parts.
const PARTS: usize = 16;
/// The memory that the rows of one body may take.
const LARGEST_ROWS_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RecordFormat {
    /// An object, an array of objects, or an object on each line
    Json,
    /// One or more rows, with no header
    Csv,
    /// JSON in Kafka Connect's envelope of a schema and a payload
    Connect,
    /// Avro, with the id of its schema in a registry
    Avro,
}

#[derive(Clone)]
pub struct Decoder {
    pub table: KnownTable,
    format: RecordFormat,
    /// What stands before the records in a body.
    header: String,
    /// The header's names, if they were taken from the table because the fields go by place.
    by_place: Vec<String>,
    /// Where the table stored those columns at the start.
    first_positions: Vec<usize>,
    mapping: Mapping,
    registry: Option<Arc<Registry>>,
    /// It holds rows to the table's `CHECK`s.
    planner: Arc<Planner>,
}

pub struct Decoded {
    pub rows: RecordBatch,
    pub rejects: Vec<Reject>,
}

/// A record that gives no rows, because some part of it does not fit the table.
pub struct Reject {
    pub record: ConsumerRecord,
    pub why: String,
}

impl Decoder {
    pub fn new(
        table: KnownTable,
        format: RecordFormat,
        columns: Option<Vec<String>>,
        mapping: Mapping,
        registry: Option<Registry>,
    ) -> Result<Self> {
        ensure!(columns.is_none() || format == RecordFormat::Csv, "--columns is only for CSV");
        ensure!(
            mapping == Mapping::default() || format != RecordFormat::Csv,
            "a CSV record has no named fields to map"
        );
        ensure!(
            registry.is_none() || format == RecordFormat::Avro,
            "--schema-registry is only for --format avro"
        );
        let goes_by_place = format == RecordFormat::Csv && columns.is_none();
        let all = table.spec.columns.iter().map(|column| column.name.clone());
        let by_place = Vec::from_iter(all.filter(|_| goes_by_place));
        let header = match format {
            RecordFormat::Json | RecordFormat::Connect | RecordFormat::Avro => String::new(),
            RecordFormat::Csv => header_of(columns.as_ref().unwrap_or(&by_place)),
        };
        Self {
            first_positions: table.stored.spec.shown().into_iter().map(|(at, _)| at).collect(),
            table,
            format,
            header,
            by_place,
            mapping,
            registry: registry.map(Arc::new),
            planner: Arc::default(),
        }
        .checked()
    }

    /// The same for a table whose columns may have changed.
    pub fn for_table(&self, table: KnownTable) -> Result<Self> {
        let mut pairs = table.spec.columns.iter().zip(&self.by_place);
        ensure!(
            !pairs.any(|(now, was)| now.name != *was && self.by_place.contains(&now.name)),
            "the table's columns have swapped names; say which field is which with --columns"
        );
        let present = &table.stored.spec;
        let place = |at| present.rules(at).place.unwrap_or(at);
        let renames = || table.stored.history.alterations.iter().flat_map(|it| &it.former_names);
        let heir = |at| present.shown().into_iter().find(|it| place(it.0) == place(at));
        for (name, &at) in self.by_place.iter().zip(&self.first_positions) {
            let has_followed = self.table.spec.columns.iter().all(|it| it.name != *name);
            let is_replaced = !has_followed && heir(at).is_none();
            let namesake = present.columns.iter().position(|it| it.name == *name);
            ensure!(
                is_replaced || namesake.is_none_or(|it| place(it) == place(at)),
                "a new column has the former name {name:?} of another; say which field is which with --columns"
            );
        }
        let present_name = |(name, &at): (&String, &usize)| {
            let is_renamed = present.columns.iter().all(|it| it.name != *name)
                && renames().any(|it| (it.0, &it.1) == (at, name));
            heir(at).filter(|_| is_renamed).map_or(name, |it| &it.1.name).clone()
        };
        let names =
            Vec::from_iter(self.by_place.iter().zip(&self.first_positions).map(present_name));
        let header = if names.is_empty() { self.header.clone() } else { header_of(&names) };
        Self { table, header, ..self.clone() }.checked()
    }

    /// The same by any declaration that the table has had, with its dropped columns.
    pub fn under(&self, spec: TableSpec) -> Self {
        let mut decoder = self.clone();
        decoder.table.spec = spec;
        decoder
    }

    /// A header or a mapping that does not fit is no record's fault.
    fn checked(self) -> Result<Self> {
        self.mapping.check(&self.table.spec)?;
        self.read_body([]).context("the columns of the records do not fit the table")?;
        Ok(self)
    }

    /// Decodes some of these records, each of which must have a value. Gives nothing if their rows together would
    /// take too much memory.
    pub async fn decode(
        self: Arc<Self>,
        all: Arc<Vec<ConsumerRecord>>,
        positions: Range<usize>,
    ) -> Result<Option<Decoded>> {
        self.mapping.check_is_known(&all[positions.clone()])?;
        let schemas = match &self.registry {
            Some(registry) => registry.schemas_of(&all[positions.clone()]).await?,
            None => Schemas::new(),
        };
        spawn_blocking(move || self.decode_by(&schemas, &all[positions])).await?
    }

    fn decode_by(&self, schemas: &Schemas, records: &[ConsumerRecord]) -> Result<Option<Decoded>> {
        let mut rejects = Vec::new();
        let rows = self.rows_of(schemas, records, &mut rejects)?;
        Ok(rows.map(|rows| Decoded { rows, rejects }))
    }

    fn rows_of(
        &self,
        schemas: &Schemas,
        records: &[ConsumerRecord],
        rejects: &mut Vec<Reject>,
    ) -> Result<Option<RecordBatch>> {
        let schema = self.table.spec.arrow_schema();
        match (self.read(schemas, records), records) {
            (Ok(rows), _) => return Ok(Some(rows)),
            (Err(why), [record]) => {
                rejects.push(Reject { record: record.clone(), why });
                return Ok(Some(RecordBatch::new_empty(schema)));
            }
            (Err(_), _) => {}
        }
        let mut parts = Vec::new();
        let mut bytes = 0;
        for part in records.chunks(records.len().div_ceil(PARTS)) {
            let Some(rows) = self.rows_of(schemas, part, rejects)? else { return Ok(None) };
            bytes += tallyfold_sql::batch_bytes(&rows);
            if bytes > LARGEST_ROWS_BYTES {
                return Ok(None);
            }
            parts.push(rows);
        }
        Ok(Some(concat_batches(&schema, &parts)?))
    }

    /// The rows of all these records, or why they cannot be read together.
    fn read(&self, schemas: &Schemas, records: &[ConsumerRecord]) -> Result<RecordBatch, String> {
        let read = || match self.format {
            RecordFormat::Avro => self.read_avro(schemas, records),
            RecordFormat::Json | RecordFormat::Csv if self.mapping == Mapping::default() => {
                self.read_plain(records)
            }
            _ => self.read_mapped(records),
        };
        // A library may answer a malformed record with a panic.
        let rows = catch_unwind(AssertUnwindSafe(read)).map_err(|_| "it is malformed")??;
        self.planner
            .check_rows(&self.table.spec, &rows)
            .map(|()| rows)
            .map_err(|error| error.message)
    }

    fn read_plain(&self, records: &[ConsumerRecord]) -> Result<RecordBatch, String> {
        let texts = || records.iter().map(|record| self.text_of(record));
        if let [record] = records {
            let text = self.text_of(record);
            let text = as_lines(text)
                .filter(|_| self.format == RecordFormat::Json)
                .map_or(Cow::Borrowed(text), Cow::Owned);
            return self.read_body([&*text]).map_err(|error| reason(error, !text.contains(&b'\n')));
        }
        // A line gives at most one row, and fewer if an open quote has swallowed its neighbour.
        let rows = (!texts().any(|text| text.contains(&b'\n')))
            .then(|| self.read_body(texts()).ok())
            .flatten();
        rows.filter(|rows| rows.num_rows() == records.len())
            .ok_or_else(|| "they are not one row each".into())
    }

    fn read_mapped(&self, records: &[ConsumerRecord]) -> Result<RecordBatch, String> {
        let has_envelope = self.format == RecordFormat::Connect;
        let rewriter = Rewriter { table: &self.table.spec, mapping: &self.mapping, has_envelope };
        let lines = records
            .iter()
            .map(|it| rewriter.lines(it, self.text_of(it)))
            .collect::<Result<String, _>>()?;
        self.read_body([lines.as_bytes()])
            .map_err(|error| reason(error, lines.lines().nth(1).is_none()))
    }

    fn read_avro(
        &self,
        schemas: &Schemas,
        records: &[ConsumerRecord],
    ) -> Result<RecordBatch, String> {
        let (table, mut parts) = (&self.table.spec, Vec::new());
        for alike in records.chunk_by(|one, next| avro::schema_id(one) == avro::schema_id(next)) {
            let id =
                avro::schema_id(&alike[0]).ok_or("it does not begin with the id of a schema")?;
            let schema =
                schemas.get(&id).ok_or_else(|| format!("the registry has no Avro schema {id}"))?;
            let schema = Result::as_ref(schema)
                .map_err(|why| format!("its schema {id} is not supported: {why}"))?;
            let rows = avro::rows(alike, schema, table, &self.mapping)?;
            parts.push(conform(table, &rows, 0).map_err(|error| error.message)?);
        }
        concat_batches(&table.arrow_schema(), &parts).map_err(|error| error.to_string())
    }

    /// A record's value, without the line break that many producers put at its end. JSON describes itself, so the id
    /// of a registered schema is passed over.
    fn text_of<'a>(&self, record: &'a ConsumerRecord) -> &'a [u8] {
        let value = record.value.as_deref().unwrap_or_default();
        let value = avro::framed(value)
            .filter(|_| self.format != RecordFormat::Csv)
            .map_or(value, |(_, rest)| rest);
        value.strip_suffix(b"\n").unwrap_or(value)
    }

    fn read_body<'a>(
        &self,
        texts: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<RecordBatch, Error> {
        let mut body = self.header.clone().into_bytes();
        for text in texts {
            body.extend_from_slice(text);
            body.push(b'\n');
        }
        let format = if self.format == RecordFormat::Csv { Format::Csv } else { Format::Ndjson };
        check(&self.table.spec, format, &body.into(), LARGEST_ROWS_BYTES)
    }
}

fn header_of(names: &[String]) -> String {
    let quoted = |name: &String| format!("\"{}\"", name.replace('"', "\"\""));
    Vec::from_iter(names.iter().map(quoted)).join(",") + "\n"
}

/// If the text is one JSON value: that value, or each of its items if it is an array, on a line.
fn as_lines(text: &[u8]) -> Option<Vec<u8>> {
    let values: Vec<&RawValue> = match text.trim_ascii_start().starts_with(b"[") {
        true => serde_json::from_slice(text).ok()?,
        false => vec![serde_json::from_slice(text).ok()?],
    };
    // In valid JSON a line break can only be white space.
    let lines = values.iter().map(|value| value.get().replace('\n', " "));
    Some(Vec::from_iter(lines).join("\n").into_bytes())
}

/// An error's message, which need not say where in a single line it was found.
fn reason(Error { message, .. }: Error, is_one_line: bool) -> String {
    match message.split_once("): ") {
        Some((_row_and_line, why)) if is_one_line => why.into(),
        _ => message,
    }
}

#[cfg(test)]
mod tests {
    use arrow::{array::AsArray, datatypes::Int32Type};
    use tallyfold_model::{Column, ColumnType};

    use super::*;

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
                let Decoded { rows, rejects } =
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
        let rows = decoder(format, None).unwrap().read(schemas, &[record])?;
        Ok(rows.column(1).as_string::<i32>().value(0).into())
    }

    #[test]
    fn an_avro_value_is_read_as_its_schema_says_or_is_bad() {
        let read = |kind: &str, value: &[u8]| {
            let fields =
                format!(r#"{{"name": "n", "type": "int"}}, {{"name": "note", "type": {kind}}}"#);
            let schema = format!(r#"{{"type": "record", "name": "R", "fields": [{fields}]}}"#);
            let schemas = Schemas::from([(1, avro::Schema::new(1, schema).into())]);
            note_of(RecordFormat::Avro, &schemas, [b"\0\0\0\0\x01\x02", value].concat())
        };
        let serial = r#"{"type": "fixed", "name": "S", "size": 16}"#;
        assert_eq!(read(serial, b"1ESY116000012345").unwrap(), "1ESY116000012345");
        let uuid = serial.replace('}', r#", "logicalType": "uuid"}"#);
        assert_eq!(read(&uuid, &[0; 16]).unwrap(), uuid::Uuid::nil().to_string());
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
        let schemas = Schemas::from([(1, avro::Schema::new(1, schema.into()).into())]);
        let refusal = |format, value: &'static [u8], ignore_extra_fields| {
            let fields = vec![super::super::mapping::field_named("note=a.b.text").unwrap()];
            let mapping = Mapping { fields, ignore_extra_fields, ..Mapping::default() };
            let table = decoder(format, None).unwrap().table;
            let record = ConsumerRecord::new("topic", 0, 0, None, Some(value.into()));
            Decoder::new(table, format, None, mapping, None)
                .unwrap()
                .read(&schemas, &[record])
                .err()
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
}
