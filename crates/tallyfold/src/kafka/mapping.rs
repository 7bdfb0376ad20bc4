//! Which of a record's fields fills which column, whatever the record's format.

use anyhow::{Result, bail, ensure};
use jiff::{SignedDuration, Timestamp, civil::DateTime};
use krafka::{ConsumerRecord, TimestampType};
use tallyfold_model::{Column, TableSpec};

use super::changes::{FLAT_MARKS, check_is_given};
use crate::load::column_named;

/// The memory that the rows of one body may take.
pub const LARGEST_ROWS_BYTES: usize = 256 << 20;
pub const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

#[derive(Clone, Default, PartialEq, clap::Args)]
#[group(skip)]
pub struct Mapping {
    /// Fill a column from a field of another name, such as meterId or reading.kwh, or from @key, @timestamp,
    /// @partition or @offset; may be repeated
    #[arg(long = "field", value_name = "COLUMN=FIELD", value_parser = field_named)]
    pub fields: Vec<(String, Source)>,
    /// Compute a column by an SQL expression, in which each field is a text, as in 'kwh=wh::numeric / 1000'; may be
    /// repeated
    #[arg(long = "transform", value_name = "COLUMN=SQL", value_parser = transform_named)]
    pub transforms: Vec<(String, String)>,
    /// Make a row of each item of the array in this field, and of each array on the way to it
    #[arg(long, value_name = "FIELD", value_delimiter = '.', action = clap::ArgAction::Set)]
    pub unnest: Vec<String>,
    /// The records are changes to a keyed table, and may delete a key
    #[arg(long, requires = "deleted_column", conflicts_with = "unnest")]
    pub envelope: Option<Envelope>,
    /// The BOOLEAN column that is true of a deleted key
    #[arg(long, value_name = "COLUMN", requires = "envelope")]
    pub deleted_column: Option<String>,
    /// Debezium's `before` is the whole row, as with REPLICA IDENTITY FULL, and names it instead of Kafka's key
    #[arg(long, requires = "envelope")]
    pub whole_before: bool,
    /// Kafka's keys are binary integers, as its IntegerSerializer and LongSerializer write them
    #[arg(long, requires = "envelope", conflicts_with = "whole_before")]
    pub integer_keys: bool,
    /// The row is this field of the record, such as after
    #[arg(long, value_name = "FIELD", value_delimiter = '.')]
    pub root: Vec<String>,
    /// Pass over the fields that fill no column, instead of taking their records for bad
    #[arg(long)]
    pub ignore_extra_fields: bool,
    /// A number for a TIMESTAMP column counts these since 1970
    #[arg(long, value_name = "UNIT")]
    pub epoch: Option<EpochUnit>,
    /// The columns that take any value as a text, since they are for a transform to read.
    #[arg(skip)]
    pub inputs: Vec<String>,
    /// Whether it reads the records' keys instead of their values.
    #[arg(skip)]
    pub is_of_keys: bool,
    /// The columns of the primary key, and the inputs of their transforms. A key that is one value fills no other.
    #[arg(skip)]
    pub key_parts: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Envelope {
    /// Debezium's events, with op, before and after, and its tombstones
    Debezium,
    /// A record is its key's row, and a tombstone deletes that
    Upsert,
}

/// Where a column's value comes from.
#[derive(Clone, PartialEq)]
pub enum Source {
    /// A field, within those before it.
    Path(Vec<String>),
    Kafka(Attribute),
}

impl Source {
    pub fn named(field: &str) -> Self {
        let attribute =
            field.strip_prefix('@').and_then(|it| clap::ValueEnum::from_str(it, false).ok());
        // A leading point is for a field that is called like one of those.
        let path =
            || Self::Path(field.trim_start_matches('.').split('.').map(String::from).collect());
        attribute.map_or_else(path, Self::Kafka)
    }

    pub fn path(&self) -> Option<&[String]> {
        match self {
            Self::Path(path) => Some(path),
            Self::Kafka(_) => None,
        }
    }
}

/// What Kafka knows of a record beside its value.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Attribute {
    Key,
    Timestamp,
    Partition,
    Offset,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum EpochUnit {
    S,
    Ms,
    Us,
    Ns,
}

pub fn field_named(flag: &str) -> Result<(String, Source), String> {
    let (column, field) = flag.split_once('=').ok_or("write COLUMN=FIELD")?;
    Ok((column.into(), Source::named(field)))
}

fn transform_named(flag: &str) -> Result<(String, String), String> {
    let (column, sql) = flag.split_once('=').ok_or("write COLUMN=SQL")?;
    Ok((column.trim().into(), sql.into()))
}

/// Whether Kafka's time for a record is its broker's. The library gives only the producer's.
pub fn lacks_its_time(record: &ConsumerRecord) -> bool {
    record.timestamp_type == TimestampType::LogAppendTime
}

impl Mapping {
    /// Fails if it takes a value from some records that cannot be known. That is no record's fault.
    pub fn check_is_known(&self, records: &[ConsumerRecord]) -> Result<()> {
        let takes_time = self.columns_that_read("@timestamp").next().is_some();
        match records.iter().find(|record| takes_time && lacks_its_time(record)) {
            Some(record) => bail!(
                "offset {}: the topic has message.timestamp.type=LogAppendTime, and @timestamp cannot \
                 read the broker's time. Take the time from a field of the records. A version may come from \
                 @offset if the topic has one partition; otherwise use a table without a version column",
                record.offset
            ),
            None => Ok(()),
        }
    }

    /// Whether a record's key says which row it changes.
    pub fn names_rows_by_keys(&self) -> bool {
        self.envelope.is_some() && !self.whole_before
    }

    /// The columns whose `--field` or `--transform` reads an attribute, such as `@offset`.
    pub fn columns_that_read(&self, attribute: &str) -> impl Iterator<Item = &String> {
        let (source, quoted) = (Source::named(attribute), format!("{attribute:?}"));
        let fields = self.fields.iter().filter(move |it| it.1 == source).map(|it| &it.0);
        fields
            .chain(self.transforms.iter().filter(move |it| it.1.contains(&quoted)).map(|it| &it.0))
    }

    /// Those that `--field` names, or a transform reads.
    pub fn paths(&self) -> impl Iterator<Item = &[String]> {
        self.fields.iter().filter_map(|it| it.1.path())
    }

    /// Whether one of those is this path, or lies within it.
    fn reads(&self, path: &[String]) -> bool {
        self.paths().any(|it| it.starts_with(path))
    }

    /// Fails unless each column that it names is the table's, and is named once.
    pub fn check(&self, table: &TableSpec) -> Result<()> {
        let fields = self.fields.iter().map(|it| ("--field", &it.0));
        let transforms = self.transforms.iter().map(|it| ("--transform", &it.0));
        let deleted = self.deleted_column.iter().map(|it| ("--deleted-column", it));
        let mut filled = Vec::new();
        for (flag, name) in fields.chain(transforms).chain(deleted) {
            let Some(column) = column_named(table, name) else {
                bail!("{flag}: the table has no column {name:?}")
            };
            ensure!(!filled.contains(&column), "{flag}: {name:?} is given twice");
            filled.push(column);
        }
        Ok(())
    }

    /// Fails if all the rows of a record would be the same.
    pub fn check_unnest_is_read(&self) -> Result<()> {
        ensure!(
            self.unnest.is_empty() || self.reads(&self.unnest),
            "--unnest: no column reads the items; name their fields as in --field COLUMN={}.FIELD",
            self.unnest.join(".")
        );
        Ok(())
    }

    /// How many of a path's first names are those of the unnested one, and so stand for items.
    pub fn unnested_depth(&self, path: &[String]) -> usize {
        path.iter().zip(&self.unnest).take_while(|(own, unnested)| own == unnested).count()
    }

    /// For a record that lacks the unnested field at this depth, and so gives no row: fails if one of the `fields`
    /// beside it is read by no column, since that may be the array under another name.
    pub fn check_has_no_items<'f>(
        &self,
        table: &TableSpec,
        depth: usize,
        mut fields: impl Iterator<Item = &'f str>,
    ) -> Result<(), String> {
        let is_read = |field: &str| {
            column_named(table, field).is_some()
                || self.reads(&[&self.unnest[..depth], &[field.into()]].concat())
        };
        fields.all(is_read).then_some(()).ok_or_else(|| self.lacks_items())
    }

    pub fn lacks_items(&self) -> String {
        format!("it has no field {:?} to unnest", self.unnest.join("."))
    }

    /// The columns that a row fills, each with its source. It has these fields at each of its levels, from the record's
    /// own down to an item's. A level that is no object has none.
    pub fn columns<'t>(
        &self,
        table: &'t TableSpec,
        levels: &[Option<Vec<String>>],
    ) -> Result<Vec<(&'t Column, Source)>, String> {
        let named =
            |(name, source): &(String, Source)| Some((column_named(table, name)?, source.clone()));
        let mut columns = Vec::from_iter(self.fields.iter().filter_map(named));
        if levels[0].is_none() {
            // A key that is one value stands for the only field that names a row.
            columns.retain(|it| it.1.path().is_none());
            let is_taken = columns.iter().any(|it| it.1 == Source::Kafka(Attribute::Key));
            let parts = table.columns.iter().filter(|it| self.key_parts.contains(&it.name));
            let open = parts.filter(|it| !is_taken && columns.iter().all(|of| of.0 != *it));
            let open = Vec::from_iter(open);
            columns.extend(open.iter().map(|&it| (it, Source::Path(Vec::new()))));
            let why = "it is no object with a field for each column";
            return (self.is_of_keys && open.len() < 2)
                .then_some(columns)
                .ok_or_else(|| why.into());
        }
        let (mapped, mut is_used) = (columns.len(), self.is_of_keys);
        for (depth, fields) in levels.iter().enumerate() {
            for field in fields.iter().flatten() {
                let path = [&self.unnest[..depth], std::slice::from_ref(field)].concat();
                let is_read = self.reads(&path);
                // An item's `id` that `--field` has given another column is not also the record's `id`.
                let is_renamed = depth > 0
                    && self
                        .fields
                        .iter()
                        .any(|it| it.1.path() == Some(&path) && !self.inputs.contains(&it.0));
                let column = column_named(table, field).filter(|_| !is_renamed);
                let rival = columns.iter().position(|it| Some(it.0) == column);
                is_used |= is_read || column.is_some() && rival.is_none();
                match (column, rival) {
                    // It may be the item's own, or stand for one that this record has left out.
                    (Some(Column { name, .. }), None)
                        if depth > 0 && self.paths().any(|it| it == path) =>
                    {
                        return Err(format!(
                            "the column {name:?} may or may not be meant for a field that a transform reads; \
                             choose with --field {name}={} or --field {name}={field}",
                            path.join(".")
                        ));
                    }
                    (Some(column), None) => columns.push((column, Source::Path(path))),
                    _ if is_read => {}
                    (Some(Column { name, .. }), Some(at)) if at >= mapped => {
                        return Err(format!(
                            "the column {name:?} is given twice; choose a field with --field"
                        ));
                    }
                    _ if self.ignore_extra_fields => {}
                    _ if self.envelope.is_some() && FLAT_MARKS.contains(&&**field) => {}
                    _ => return Err(fills_no_column(&path.join("."))),
                }
            }
        }
        // Otherwise a wrong --root would save a row of NULLs for each record.
        is_used.then_some(columns).ok_or_else(|| "none of its fields fills a column".into())
    }

    /// For a path that finds nothing: fails if it breaks off beside a field that fills no column, which may
    /// be the same one under another name. `fields_at` gives the names in the object at a path.
    pub fn check_is_left_out(
        &self,
        path: &[String],
        fields_at: impl Fn(&[String]) -> Option<Vec<String>>,
    ) -> Result<(), String> {
        let mut outers = (1..path.len()).rev().map(|depth| &path[..depth]);
        let innermost = outers.find_map(|outer| Some((outer, fields_at(outer)?)));
        let Some((outer, fields)) = innermost else { return Ok(()) };
        fields.iter().try_for_each(|it| check_is_given(&outer.join("."), it))?;
        let is_null = fields.contains(&path[outer.len()]);
        // The fields of an unnested level have been matched to columns.
        if is_null || self.ignore_extra_fields || self.unnest.starts_with(outer) {
            return Ok(());
        }
        let mut beside = fields.into_iter().map(|name| [outer, &[name]].concat());
        match beside.find(|field| !self.reads(field)) {
            Some(field) => Err(fills_no_column(&field.join("."))),
            None => Ok(()),
        }
    }
}

/// Fails if rows take so many bytes. Each item repeats the fields around it, so a small record may give such rows.
pub fn check_size(bytes: usize) -> Result<(), String> {
    let refusal = || format!("its rows take over {LARGEST_ROWS_BYTES} bytes");
    (bytes <= LARGEST_ROWS_BYTES).then_some(()).ok_or_else(refusal)
}

fn fills_no_column(field: &str) -> String {
    format!("the field {field:?} fills no column")
}

impl Attribute {
    /// Its value for a record, as a CSV batch would spell it.
    pub fn text(self, record: &ConsumerRecord) -> Result<Option<String>, String> {
        Ok(match self {
            Self::Key => {
                let text = |key: &[u8]| {
                    str::from_utf8(key).ok().filter(|it| !it.contains('\0')).map(String::from)
                };
                record
                    .key
                    .as_deref()
                    .map(|key| text(key).ok_or("its key is not text"))
                    .transpose()?
            }
            Self::Timestamp => Timestamp::from_millisecond(record.timestamp)
                .ok()
                .filter(|_| record.timestamp >= 0)
                .map(|it| it.to_string()),
            Self::Partition => Some(record.partition.to_string()),
            Self::Offset => Some(record.offset.to_string()),
        })
    }
}

impl EpochUnit {
    /// The time in UTC for a number of these, which may have a fraction or an exponent.
    pub fn instant(self, number: &str) -> Option<DateTime> {
        use arrow::{compute::kernels::cast_utils::parse_decimal, datatypes::Decimal128Type};
        number.parse::<f64>().ok().filter(|it| it.abs() < 1e21)?;
        let nanos = parse_decimal::<Decimal128Type>(number, 38, 9 - 3 * self as i8).ok()?;
        // A `Timestamp` ends before the last day of 9999, which often stands for "for ever".
        let since = SignedDuration::try_from_nanos_i128(nanos)?;
        EPOCH.checked_add(since).ok()
    }
}
