//! Topics of changes to a keyed table: Debezium's events, and the records and tombstones of a compacted topic.
//!
//! A deletion is saved as a row with only its key and a mark, which supersedes that key's row as any correction does.
//! So it commits with its offset, and earlier snapshots keep the row.
//!
//! One thing names the row that a record changes: its key in Kafka, or with `--whole-before` Debezium's `before`. That is
//! read of every record, so keys that do not fit the table stop the consumer at its first row, before a deletion is lost.

use std::{borrow::Cow, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::{
    array::{Array, AsArray, BooleanArray, RecordBatch, make_comparator},
    compute::{SortOptions, interleave_record_batch},
};
use krafka::ConsumerRecord;
use tallyfold_model::{Column, ColumnType, TableSpec};
use tallyfold_sql::Planner;

use super::{
    changes::Change,
    decoder::{RecordFormat, Refusal},
    mapping::{Envelope, Mapping},
    registry::{Schemas, framed},
    rewriter::quoted,
    staging::{Columns, Staging, rows_of},
};
use crate::{
    connect::KnownTable,
    load::{column_named, members},
};

const KEY_ADVICE: &str = "Kafka's key must give the table's whole primary key. Say how with --field, --transform, \
                          --integer-keys or --schema-registry, or add --whole-before if Debezium's \"before\" is the whole row";

pub struct Changes {
    table: TableSpec,
    key: Vec<String>,
    deleted_column: String,
    whole_before: bool,
    /// It reads Debezium's operation, if the records have one.
    operation: Option<Staging>,
    row: Staging,
    /// It reads the key and the version of the row that a record changes.
    identity: Staging,
    /// With `--whole-before`, it reads the same of the row that an update leaves.
    new_identity: Option<Staging>,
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
            &deleted.context("--deleted-column must name a BOOLEAN column outside the key")?.name;
        // A deletion has these of its own, and they are later than its row's.
        let ordered = ["@timestamp", "@offset"].map(|it| mapping.columns_that_read(it));
        let ordered = ordered.into_iter().flatten().filter_map(|it| column_named(spec, it));
        let ordered = Vec::from_iter(ordered.map(|it| &it.name));
        if let Some(name) = ordered.iter().find(|it| key.contains(it)) {
            bail!(
                "the primary key's column {name:?} reads @timestamp or @offset, so no deletion would name its row. \
                 Take it from a field of Kafka's key, or use a table whose primary key lacks it"
            );
        }
        if let Some(version) = version_column {
            ensure!(
                ordered.contains(&version),
                "a deletion has no value for the version column, and would not count; {}",
                from_time(version)
            );
        }

        let within = |field: &str| Mapping {
            root: [&mapping.root[..], &[field.into()]].concat(),
            ..mapping.clone()
        };
        let (row, operation) = match envelope {
            Envelope::Upsert => (mapping.clone(), None),
            Envelope::Debezium => {
                let op =
                    Column { name: "op".into(), column_type: ColumnType::Text, nullable: true };
                let outer = Mapping { ignore_extra_fields: true, ..mapping.clone() };
                let outer = Mapping { fields: Vec::new(), transforms: Vec::new(), ..outer };
                let events = TableSpec::plain("events", vec![op]);
                (within("after"), Some(Staging::new(planner, &events, outer, |_| true)?))
            }
        };
        let whole_before = mapping.whole_before;
        ensure!(
            !whole_before || operation.is_some(),
            "--whole-before is only for Debezium's events"
        );
        let identity = match whole_before {
            true => within("before"),
            false => Mapping { root: Vec::new(), is_of_keys: true, ..mapping.clone() },
        };
        let names_row = |name: &str| key.iter().chain(version_column).any(|it| it == name);
        let naming = |mapping| {
            let mapping = Mapping { ignore_extra_fields: true, key_parts: key.clone(), ..mapping };
            Staging::new(planner, &without_defaults(spec, names_row), mapping, names_row)
        };
        let changes = Self {
            operation,
            row: Staging::new(planner, &without_defaults(spec, |it| it == deleted), row, |_| true)?,
            identity: naming(identity)?,
            new_identity: whole_before.then(|| naming(within("after"))).transpose()?,
            table: spec.clone(),
            deleted_column: deleted.clone(),
            whole_before,
            key,
        };
        let no_deletions = changes.identity.read(RecordFormat::Json, &Schemas::new(), []);
        no_deletions.and_then(|it| changes.marked(it, true)).map_err(|why| {
            anyhow!(
                "a deletion has only its key, and the table cannot take that: {why}. \
                 Give the column a constant DEFAULT, or DROP NOT NULL"
            )
        })?;
        Ok(changes)
    }

    /// A row for each record, in their order. An update that changes its key has a deletion before that.
    pub fn read(
        &self,
        format: RecordFormat,
        schemas: &Schemas,
        records: &[ConsumerRecord],
    ) -> Result<RecordBatch, Refusal> {
        let mut changes = self.changes(format, schemas, records)?;
        let with_rows = records.iter().zip(&changes).filter(|it| it.1.has_row()).map(|it| it.0);
        let rows = self.row.read_changes(format, schemas, with_rows);
        let rows = rows.and_then(|(rows, removals)| Ok((self.marked(rows, false)?, removals)));
        let (rows, removals) = rows.map_err(|why| match (records, &changes[..]) {
            ([record], [Change::Update]) if !self.keeps_its_key(format, schemas, record) => {
                Refusal { why: format!("it may delete its old key, and {why}"), stops: true }
            }
            _ => why.into(),
        })?;
        for (change, removal) in changes.iter_mut().filter(|it| it.has_row()).zip(removals) {
            *change = removal.unwrap_or(*change);
        }
        if changes.contains(&Change::Truncation) {
            let why = "the source was truncated; remove its rows from the table too".into();
            return Err(Refusal { why, stops: true });
        }
        let is_named =
            |change| !self.whole_before || matches!(change, Change::Update | Change::Deletion);
        let stop = |why: String| match self.whole_before {
            true => Refusal { why: format!("its \"before\" names no row: {why}"), stops: true },
            false => {
                Refusal { why: format!("its key names no row: {why}\n{KEY_ADVICE}"), stops: true }
            }
        };
        let named = records.iter().zip(&changes).filter(|it| is_named(*it.1)).map(|it| it.0);
        let deletions = self.identity.read(format, schemas, named);
        let deletions = deletions.and_then(|it| self.marked(it, true)).map_err(stop)?;

        let comparator =
            |name: &String| make_comparator(&rows[name], &deletions[name], SortOptions::default());
        let comparators = self.key.iter().map(comparator).collect::<Result<Vec<_>, _>>();
        let comparators = comparators.map_err(|error| error.to_string())?;
        let (mut next_rows, mut next_deletions, mut places) = (0.., 0.., Vec::new());
        for &change in &changes {
            let row = change.has_row().then(|| next_rows.next()).flatten();
            let mut deletion = is_named(change).then(|| next_deletions.next()).flatten();
            if let Some((row, named)) = row.zip(deletion) {
                match comparators.iter().position(|compare| compare(row, named).is_ne()) {
                    None => deletion = None,
                    Some(_) if self.whole_before => {}
                    Some(at) => {
                        return Err(stop(format!("its value has another {:?}", self.key[at])));
                    }
                }
            }
            places.extend(deletion.map(|at| (0, at)).into_iter().chain(row.map(|at| (1, at))));
        }
        Ok(interleave_record_batch(&[&deletions, &rows], &places)
            .map_err(|error| error.to_string())?)
    }

    /// Whether an update is known to leave its row under the same key, whatever else is wrong with it.
    fn keeps_its_key(
        &self,
        format: RecordFormat,
        schemas: &Schemas,
        update: &ConsumerRecord,
    ) -> bool {
        let Some(new_identity) = &self.new_identity else { return true };
        let key = |staging: &Staging| {
            let mut columns = staging.read(format, schemas, [update]).ok()?;
            columns.retain(|it| self.key.contains(&it.0));
            Some(columns)
        };
        key(&self.identity).is_some_and(|old| Some(old) == key(new_identity))
    }

    fn changes(
        &self,
        format: RecordFormat,
        schemas: &Schemas,
        records: &[ConsumerRecord],
    ) -> Result<Vec<Change>, String> {
        let by_value =
            |it: &ConsumerRecord| it.value.as_ref().map_or(Change::Tombstone, |_| Change::Update);
        let mut changes = Vec::from_iter(records.iter().map(by_value));
        let Some(operation) = &self.operation else { return Ok(changes) };
        let valued = records.iter().filter(|it| it.value.is_some());
        let (operations, removals) = operation.read_changes(format, schemas, valued).map_err(|why| {
            format!("{why}; Debezium's events have a field \"op\", and those within a \"payload\" take --format connect")
        })?;
        let mut operations = operations[0].1.as_string::<i32>().iter();
        for (change, removal) in changes.iter_mut().filter(|it| it.has_row()).zip(removals) {
            *change = match removal {
                Some(removal) => removal,
                None => match operations.next().flatten().unwrap_or_default() {
                    "c" | "r" => Change::Insertion,
                    "u" => Change::Update,
                    "d" => Change::Deletion,
                    "t" => Change::Truncation,
                    other => {
                        return Err(format!(
                            "Debezium's operation {other:?} is no change of one row"
                        ));
                    }
                },
            };
        }
        Ok(changes)
    }

    /// A row that has the mark as a field of its own keeps that.
    fn marked(&self, mut columns: Columns, is_deleted: bool) -> Result<RecordBatch, String> {
        let is_needed = |name: &String| is_deleted || self.key.contains(name);
        if let Some((name, _)) = columns.iter().find(|it| is_needed(&it.0) && it.1.null_count() > 0)
        {
            return Err(format!("it has no value for the column {name:?}"));
        }
        let rows = columns[0].1.len();
        let own = columns.extract_if(.., |it| it.0 == self.deleted_column).last().map(|it| it.1);
        let is_own =
            |row| own.as_ref().is_some_and(|it| it.is_valid(row) && it.as_boolean().value(row));
        let marks = BooleanArray::from_iter((0..rows).map(|row| Some(is_deleted || is_own(row))));
        columns.push((self.deleted_column.clone(), Arc::new(marks)));
        rows_of(&self.table, columns)
    }
}

/// How a version column gets a record's time.
pub fn from_time(column: &str) -> String {
    format!(
        "give it the record's time with --field {column}=@timestamp, or if it is a number with \
         --transform '{column}=extract(epoch FROM \"@timestamp\"::timestamptz) * 1000'"
    )
}

/// A table in which some columns are NULL if a record leaves them out.
fn without_defaults(table: &TableSpec, is_meant: impl Fn(&str) -> bool) -> TableSpec {
    let mut loose = table.clone();
    for at in (0..table.columns.len()).filter(|&at| is_meant(&table.columns[at].name)) {
        loose.columns[at].nullable = true;
        loose.change_rules(at, |it| (it.default, it.is_required) = (None, false));
    }
    loose
}

/// A record's key and its format, which need not be that of the `values`. A plain text or integer is given as JSON.
pub fn key_of<'r>(
    record: &'r ConsumerRecord,
    values: RecordFormat,
    schemas: &Schemas,
    mapping: &Mapping,
) -> Result<(RecordFormat, Cow<'r, [u8]>), String> {
    let key = record.key.as_deref().ok_or("it has none")?;
    let plain =
        |text: &str| Ok((RecordFormat::Json, quoted(text).into_owned().into_bytes().into()));
    if mapping.integer_keys {
        let int = key.try_into().map(|it| i32::from_be_bytes(it).into());
        let number = int.or_else(|_| key.try_into().map(i64::from_be_bytes));
        return plain(&number.map_err(|_| "it has neither 4 bytes nor 8")?.to_string());
    }
    let text = match framed(key) {
        Some((id, _)) if values.has_registry() || schemas.get(&id).is_some_and(|it| it.is_ok()) => {
            // The schema itself says whether it is Avro or Protobuf.
            return Ok((RecordFormat::Avro, key.into()));
        }
        framed => framed.map_or(key, |(_, rest)| rest),
    };
    let text = str::from_utf8(text).ok().filter(|it| !it.contains('\0')).ok_or("it is not text")?;
    match members(text.as_bytes()).as_deref() {
        Some([(one, _), (other, _)])
            if [one, other].iter().all(|it| ["schema", "payload"].contains(&it.as_str())) =>
        {
            Ok((RecordFormat::Connect, text.as_bytes().into()))
        }
        Some(_) => Ok((RecordFormat::Json, text.as_bytes().into())),
        None => plain(serde_json::from_str::<String>(text).as_deref().unwrap_or(text)),
    }
}
