//! Topics of changes to a keyed table: Debezium's events, and the records and tombstones of a compacted topic.
//!
//! A deletion is saved as a row with only its key and a mark, which supersedes that key's row as any correction does.
//! So it commits with its offset, and earlier snapshots keep the row.

use std::{iter::repeat_n, sync::Arc};

use anyhow::{Context, Result, ensure};
use arrow::{
    array::{Array, AsArray, BooleanArray, RecordBatch},
    compute::interleave_record_batch,
};
use krafka::ConsumerRecord;
use serde_json::json;
use tallyfold_model::{Column, ColumnType, TableSpec};
use tallyfold_sql::Planner;

use super::{
    decoder::RecordFormat,
    mapping::{Attribute, Envelope, Mapping, Source},
    registry::{Schemas, framed},
    staging::{Columns, Staging, rows_of},
};
use crate::{connect::KnownTable, load::column_named};

const OPERATION: &str = "op";
/// The field in which a plain key is handed to the reader of JSON.
const PLAIN_KEY: &str = "key";

/// Where a record has its row.
#[derive(Clone, Copy, PartialEq)]
enum Change {
    Row,
    /// A deletion of the row in Debezium's `before`.
    Before,
    /// A tombstone whose key has fields, in this format.
    Key(RecordFormat),
    /// A tombstone whose key is one text or number.
    PlainKey,
}

pub struct Changes {
    table: TableSpec,
    key: Vec<String>,
    deleted_column: String,
    /// It reads Debezium's operation, if the records have one.
    operation: Option<Staging>,
    row: Staging,
    before: Staging,
    key_fields: Staging,
    plain_key: Staging,
}

impl Changes {
    pub fn new(
        planner: &Planner,
        table: &KnownTable,
        envelope: Envelope,
        mapping: &Mapping,
    ) -> Result<Self> {
        let KnownTable { spec, key, version_column, .. } = table;
        let key = key.clone().context("--envelope needs a table with a primary key")?;
        let deleted = mapping.deleted_column.as_deref().and_then(|it| column_named(spec, it));
        let deleted =
            deleted.filter(|it| it.column_type == ColumnType::Boolean && !key.contains(&it.name));
        let deleted =
            deleted.context("--deleted-column must name a BOOLEAN column outside the key")?;
        let source_of = |column: &String| {
            let is_own = |name: &str| column_named(spec, name).is_some_and(|it| it.name == *column);
            mapping.fields.iter().find(|it| is_own(&it.0)).map(|it| &it.1)
        };
        if let Some(version) = version_column {
            ensure!(
                matches!(
                    source_of(version),
                    Some(Source::Kafka(Attribute::Offset | Attribute::Timestamp))
                ),
                "a deletion has no value for the version column, and would not count; \
                 give it one with --field {version}=@offset or @timestamp"
            );
        }

        let names_row = |name: &str| key.iter().chain(version_column).any(|it| it == name);
        let of_key = |mapping| {
            Staging::new(planner, spec, Mapping { ignore_extra_fields: true, ..mapping }, names_row)
        };
        let within = |field: &str| Mapping {
            root: [&mapping.root[..], &[field.into()]].concat(),
            ..mapping.clone()
        };
        let in_key = Mapping { root: Vec::new(), may_lack_fields: true, ..mapping.clone() };
        let mut in_plain_key = in_key.clone();
        if let [only] = &key[..]
            && !matches!(source_of(only), Some(Source::Kafka(_)))
            && !mapping.transforms.iter().any(|it| it.0 == *only)
        {
            in_plain_key.fields.retain(|it| matches!(it.1, Source::Kafka(_)));
            in_plain_key.fields.push((only.clone(), Source::named(PLAIN_KEY)));
        }
        let (row, operation) = match envelope {
            Envelope::Upsert => (mapping.clone(), None),
            Envelope::Debezium => {
                let column = Column {
                    name: OPERATION.into(),
                    column_type: ColumnType::Text,
                    nullable: true,
                };
                let (root, events) =
                    (mapping.root.clone(), TableSpec::plain("events", vec![column]));
                let outer = Mapping {
                    root,
                    ignore_extra_fields: true,
                    may_lack_fields: true,
                    ..Mapping::default()
                };
                (within("after"), Some(Staging::new(planner, &events, outer, |_| true)?))
            }
        };
        Ok(Self {
            operation,
            row: Staging::new(planner, spec, row, |name| name != deleted.name)?,
            before: of_key(within("before"))?,
            key_fields: of_key(in_key)?,
            plain_key: of_key(in_plain_key)?,
            table: spec.clone(),
            deleted_column: deleted.name.clone(),
            key,
        })
    }

    /// A row for each record, in their order.
    pub fn read(
        &self,
        format: RecordFormat,
        schemas: &Schemas,
        records: &[ConsumerRecord],
    ) -> Result<RecordBatch, String> {
        // The records of one kind are read together, since few neighbours need be alike.
        let mut kinds: Vec<(Change, Vec<ConsumerRecord>)> = Vec::new();
        let mut places = Vec::new();
        for (record, change) in records.iter().zip(self.changes(format, schemas, records)?) {
            let nth = kinds.iter().position(|it| it.0 == change).unwrap_or(kinds.len());
            kinds.extend((nth == kinds.len()).then(|| (change, Vec::new())));
            places.push((nth, kinds[nth].1.len()));
            let value = match (change, &record.key) {
                (Change::PlainKey, Some(key)) => Some(with_name(key)?.into()),
                (Change::Key(_), key) => key.clone(),
                _ => record.value.clone(),
            };
            kinds[nth].1.push(record.clone());
            kinds[nth].1.last_mut().into_iter().for_each(|it| it.value = value.clone());
        }
        let mut parts = Vec::new();
        for (change, records) in &kinds {
            let (staging, format) = match *change {
                Change::Row => (&self.row, format),
                Change::Before => (&self.before, format),
                Change::Key(format) => (&self.key_fields, format),
                Change::PlainKey => (&self.plain_key, RecordFormat::Json),
            };
            let is_deleted = *change != Change::Row;
            let rows = one_each(staging, format, schemas, records)
                .and_then(|it| self.marked(it, is_deleted));
            parts.push(rows.map_err(|why| {
                if is_deleted { format!("it is a deletion, but {why}") } else { why }
            })?);
        }
        interleave_record_batch(&Vec::from_iter(&parts), &places).map_err(|error| error.to_string())
    }

    fn changes(
        &self,
        format: RecordFormat,
        schemas: &Schemas,
        records: &[ConsumerRecord],
    ) -> Result<Vec<Change>, String> {
        let valued = Vec::from_iter(records.iter().filter(|it| it.value.is_some()).cloned());
        let operations =
            self.operation.as_ref().map(|it| one_each(it, format, schemas, &valued)).transpose()?;
        let mut operations = operations.iter().flat_map(|it| it[0].1.as_string::<i32>());
        let change = |record: &ConsumerRecord| match (&record.value, &record.key) {
            (None, None) => Err("it is a tombstone without a key".to_owned()),
            (None, Some(key)) => Ok(kind_of_key(key, format)),
            (Some(_), _) => match operations.next() {
                None | Some(Some("c" | "r" | "u")) => Ok(Change::Row),
                Some(Some("d")) => Ok(Change::Before),
                Some(Some(other)) => {
                    Err(format!("Debezium's operation {other:?} is no change of one row"))
                }
                Some(None) => Err(format!(
                    "it lacks Debezium's field {OPERATION:?}; an event within a \"payload\" takes --format connect"
                )),
            },
        };
        records.iter().map(change).collect()
    }

    fn marked(&self, mut columns: Columns, is_deleted: bool) -> Result<RecordBatch, String> {
        if let Some((name, _)) =
            columns.iter().find(|it| self.key.contains(&it.0) && it.1.null_count() > 0)
        {
            return Err(format!("it has no value for the key's column {name:?}"));
        }
        let marks = BooleanArray::from_iter(repeat_n(Some(is_deleted), columns[0].1.len()));
        columns.push((self.deleted_column.clone(), Arc::new(marks)));
        rows_of(&self.table, columns)
    }
}

/// An array or several lines would be several changes, and `[]` none.
fn one_each(
    staging: &Staging,
    format: RecordFormat,
    schemas: &Schemas,
    records: &[ConsumerRecord],
) -> Result<Columns, String> {
    let is_array =
        |it: &ConsumerRecord| it.value.as_deref().is_some_and(|it| !unframed(it).starts_with(b"{"));
    let columns = staging.read(format, schemas, records)?;
    let is_one_each = columns[0].1.len() == records.len()
        && (format.has_registry() || !records.iter().any(is_array));
    is_one_each.then_some(columns).ok_or_else(|| "it is not one object".into())
}

fn unframed(text: &[u8]) -> &[u8] {
    framed(text).map_or(text, |(_, rest)| rest).trim_ascii_start()
}

fn kind_of_key(key: &[u8], format: RecordFormat) -> Change {
    match (format.has_registry(), unframed(key).starts_with(b"{")) {
        (true, _) if framed(key).is_some() => Change::Key(format),
        (true, true) => Change::Key(RecordFormat::Json),
        (false, true) => Change::Key(format),
        (_, false) => Change::PlainKey,
    }
}

/// An object with a plain key as its one field. A key in JSON's quotes is the text within them.
fn with_name(key: &[u8]) -> Result<String, String> {
    let text = str::from_utf8(key).map_err(|_| "it is a tombstone whose key is not text")?;
    let text = serde_json::from_str(text).unwrap_or_else(|_| text.to_owned());
    Ok(json!({PLAIN_KEY: text}).to_string())
}
