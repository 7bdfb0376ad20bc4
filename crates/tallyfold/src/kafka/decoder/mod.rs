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

use anyhow::{Context, Result, bail, ensure};
use arrow::{
    array::{AsArray, RecordBatch},
    compute::concat_batches,
};
use krafka::ConsumerRecord;
use serde_json::value::RawValue;
use tallyfold_ingest::{Format, check};
use tallyfold_model::{Error, TableSpec};
use tallyfold_sql::Planner;
use tokio::task::spawn_blocking;

use super::{
    changes,
    envelope::{Changes, from_time},
    mapping::{LARGEST_ROWS_BYTES, Mapping},
    reader::has_value,
    registry::{Registry, Schemas, framed},
    staging::{Staging, rows_of},
};
use crate::{connect::KnownTable, load::column_named};

/// Some records that do not read as one body are split into so many parts.
const PARTS: usize = 16;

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
    /// Protobuf, likewise
    Protobuf,
}

impl RecordFormat {
    pub fn has_registry(self) -> bool {
        matches!(self, Self::Avro | Self::Protobuf)
    }
}

/// How the records become rows.
enum Reading {
    /// They are the lines of a batch as they are.
    Plain,
    Staged(Box<Staging>),
    Changes(Box<Changes>),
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
    reading: Arc<Reading>,
    registry: Option<Arc<Registry>>,
    /// It holds rows to the table's `CHECK`s.
    planner: Arc<Planner>,
}

pub struct Decoded {
    pub rows: RecordBatch,
    pub rejects: Vec<Reject>,
    /// How many records were passed over, since they have no value.
    pub empty: usize,
}

/// A record that gives no rows, because some part of it does not fit the table.
pub struct Reject {
    pub record: ConsumerRecord,
    pub refusal: Refusal,
}

/// Why some records give no rows.
#[derive(Debug)]
pub struct Refusal {
    pub why: String,
    /// Whether a deletion may be lost, which a dead letter would hide.
    pub stops: bool,
}

impl From<String> for Refusal {
    fn from(why: String) -> Self {
        Self { why, stops: false }
    }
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
            registry.is_none() || format.has_registry() || mapping.names_rows_by_keys(),
            "--schema-registry is only for --format avro or protobuf, and for the keys of --envelope"
        );
        let goes_by_place = format == RecordFormat::Csv && columns.is_none();
        let all = table.spec.columns.iter().map(|column| column.name.clone());
        let by_place = Vec::from_iter(all.filter(|_| goes_by_place));
        let header = match format {
            RecordFormat::Csv => header_of(columns.as_ref().unwrap_or(&by_place)),
            _ => String::new(),
        };
        Self {
            first_positions: table.stored.spec.shown().into_iter().map(|(at, _)| at).collect(),
            table,
            format,
            header,
            by_place,
            mapping,
            reading: Arc::new(Reading::Plain),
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
    pub fn under(&self, spec: TableSpec) -> Result<Self> {
        let mut decoder = self.clone();
        decoder.table.spec = spec;
        decoder.with_reading()
    }

    /// A header or a mapping that does not fit is no record's fault.
    fn checked(self) -> Result<Self> {
        self.mapping.check(&self.table.spec)?;
        self.read_body([]).context("the columns of the records do not fit the table")?;
        self.with_reading()
    }

    /// Fails if the table's versions are offsets, which are in order only within one partition.
    pub fn check_takes_several_logs(&self) -> Result<()> {
        let is_version = |name: &String| {
            column_named(&self.table.spec, name).map(|it| &it.name)
                == self.table.version_column.as_ref()
        };
        match self.mapping.columns_that_read("@offset").find(|it| is_version(it)) {
            Some(name) => bail!(
                "@offset is no version where a table has several partitions or topics, since each counts by itself; {}",
                from_time(name)
            ),
            None => Ok(()),
        }
    }

    fn with_reading(self) -> Result<Self> {
        let Self { planner, table, mapping, .. } = &self;
        let reading = match (self.format, mapping.envelope) {
            (RecordFormat::Json | RecordFormat::Csv, _) if *mapping == Mapping::default() => {
                Reading::Plain
            }
            (_, Some(envelope)) => {
                Reading::Changes(Changes::new(planner, table, envelope, mapping)?.into())
            }
            _ => Reading::Staged(
                Staging::new(planner, &table.spec, mapping.clone(), |_| true)?.into(),
            ),
        };
        Ok(Self { reading: reading.into(), ..self })
    }

    /// Whether a record is read at all.
    fn may_give_rows(&self, record: &ConsumerRecord) -> bool {
        has_value(record) || record.value.is_none() && self.mapping.names_rows_by_keys()
    }

    /// The refusal of some rows that have been read.
    pub fn refusal_of(&self, rows: &RecordBatch, why: String) -> Refusal {
        let deleted = self.mapping.deleted_column.as_deref();
        let deleted = deleted.and_then(|it| column_named(&self.table.spec, it));
        match deleted.is_some_and(|it| rows[&it.name].as_boolean().true_count() > 0) {
            true => Refusal { why: format!("its deletion cannot be saved: {why}"), stops: true },
            false => why.into(),
        }
    }

    /// Decodes some of these records. Gives nothing if their rows together would take too much memory.
    pub async fn decode(
        self: Arc<Self>,
        all: Arc<Vec<ConsumerRecord>>,
        positions: Range<usize>,
    ) -> Result<Option<Decoded>> {
        self.mapping.check_is_known(&all[positions.clone()])?;
        if all.first().is_some_and(|it| it.partition > 0) {
            self.check_takes_several_logs()?;
        }
        let schemas = match &self.registry {
            Some(registry) => {
                let read = all[positions.clone()].iter().filter(|it| self.may_give_rows(it));
                let has_keys = self.mapping.names_rows_by_keys() && !self.mapping.integer_keys;
                let parts =
                    read.flat_map(|it| [it.value.as_ref(), it.key.as_ref().filter(|_| has_keys)]);
                registry.schemas_of(parts.filter_map(|it| Some(framed(it?)?.0)).collect()).await?
            }
            None => Schemas::new(),
        };
        spawn_blocking(move || self.decode_by(&schemas, &all[positions])).await?
    }

    fn decode_by(&self, schemas: &Schemas, records: &[ConsumerRecord]) -> Result<Option<Decoded>> {
        let mut rejects = Vec::new();
        let mut valued = Cow::Borrowed(records);
        if !records.iter().all(|it| self.may_give_rows(it)) {
            valued = records.iter().filter(|it| self.may_give_rows(it)).cloned().collect();
        }
        if self.table.key.is_some() && self.mapping.envelope.is_none() {
            let reject = |it: &ConsumerRecord| Reject {
                record: it.clone(),
                refusal: changes::TOMBSTONE.to_owned().into(),
            };
            rejects.extend(records.iter().filter(|it| it.value.is_none()).map(reject));
        }
        let empty = records.len() - valued.len() - rejects.len();
        let rows = match valued.is_empty() {
            true => Some(RecordBatch::new_empty(self.table.spec.arrow_schema())),
            false => self.rows_of(schemas, &valued, &mut rejects)?,
        };
        rejects.sort_by_key(|it| it.record.offset);
        Ok(rows.map(|rows| Decoded { rows, rejects, empty }))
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
            (Err(refusal), [record]) => {
                rejects.push(Reject { record: record.clone(), refusal });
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
    fn read(&self, schemas: &Schemas, records: &[ConsumerRecord]) -> Result<RecordBatch, Refusal> {
        let read = || match &*self.reading {
            Reading::Plain => {
                let rows = self.read_plain(records)?;
                Ok(changes::check_values_are_given(&rows).map(|()| rows)?)
            }
            Reading::Staged(staging) => {
                Ok(rows_of(&self.table.spec, staging.read(self.format, schemas, records)?)?)
            }
            Reading::Changes(changes) => changes.read(self.format, schemas, records),
        };
        // A library may answer a malformed record with a panic.
        let rows =
            catch_unwind(AssertUnwindSafe(read)).map_err(|_| "it is malformed".to_owned())??;
        let checked = self.planner.check_rows(&self.table.spec, &rows);
        checked.map_err(|error| self.refusal_of(&rows, error.message)).map(|()| rows)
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

    /// A record's value, without the line break that many producers put at its end. JSON describes itself, so the id
    /// of a registered schema is passed over.
    fn text_of<'a>(&self, record: &'a ConsumerRecord) -> &'a [u8] {
        let value = record.value.as_deref().unwrap_or_default();
        let value = framed(value)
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
pub fn reason(Error { message, .. }: Error, is_one_line: bool) -> String {
    match message.split_once("): ") {
        Some((_row_and_line, why)) if is_one_line => why.into(),
        _ => message,
    }
}

#[cfg(test)]
mod mapping_tests;
#[cfg(test)]
mod tests;
