//! Which of a record's fields fills which column, whatever the record's format.

use anyhow::{Result, bail, ensure};
use arrow::datatypes::TimeUnit;
use jiff::{SignedDuration, Timestamp, civil::DateTime};
use krafka::{ConsumerRecord, TimestampType};
use tallyfold_model::{Column, TableSpec};

use crate::load::column_named;

pub const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

#[derive(Clone, Default, PartialEq, clap::Args)]
#[group(skip)]
pub struct Mapping {
    /// Fill a column from a field of another name, such as meterId or reading.kwh, or from @key, @timestamp,
    /// @partition or @offset; may be repeated
    #[arg(long = "field", value_name = "COLUMN=FIELD", value_parser = field_named)]
    pub fields: Vec<(String, Source)>,
    /// The row is this field of the record, such as after
    #[arg(long, value_name = "FIELD", value_delimiter = '.')]
    pub root: Vec<String>,
    /// Pass over the fields that fill no column, instead of taking their records for bad
    #[arg(long)]
    pub ignore_extra_fields: bool,
    /// A number for a TIMESTAMP column counts these since 1970
    #[arg(long, value_name = "UNIT")]
    pub epoch: Option<EpochUnit>,
}

/// Where a column's value comes from.
#[derive(Clone, PartialEq)]
pub enum Source {
    /// A field, within those before it.
    Path(Vec<String>),
    Kafka(Attribute),
}

impl Source {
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
    let attribute =
        field.strip_prefix('@').and_then(|it| clap::ValueEnum::from_str(it, false).ok());
    // A leading point is for a field that is called like one of those.
    let path =
        || Source::Path(field.trim_start_matches('.').split('.').map(String::from).collect());
    Ok((column.into(), attribute.map_or_else(path, Source::Kafka)))
}

/// Whether Kafka's time for a record is its broker's. The library gives only the producer's.
pub fn lacks_its_time(record: &ConsumerRecord) -> bool {
    record.timestamp_type == TimestampType::LogAppendTime
}

impl Mapping {
    /// Fails if it takes a value from some records that cannot be known. That is no record's fault.
    pub fn check_is_known(&self, records: &[ConsumerRecord]) -> Result<()> {
        let takes_time = self.fields.iter().any(|it| it.1 == Source::Kafka(Attribute::Timestamp));
        match records.iter().find(|record| takes_time && lacks_its_time(record)) {
            Some(record) => bail!(
                "offset {}: the topic has message.timestamp.type=LogAppendTime, and @timestamp cannot \
                 read the broker's time. Take the time from a field of the records",
                record.offset
            ),
            None => Ok(()),
        }
    }

    /// Fails unless each column that it names is the table's, and is named once.
    pub fn check(&self, table: &TableSpec) -> Result<()> {
        for (at, (name, _)) in self.fields.iter().enumerate() {
            ensure!(
                column_named(table, name).is_some(),
                "--field: the table has no column {name:?}"
            );
            ensure!(
                self.fields[..at].iter().all(|it| it.0 != *name),
                "--field: {name:?} is given twice"
            );
        }
        Ok(())
    }

    /// The columns that a row with these fields fills, each with its source.
    pub fn columns<'t, 'f>(
        &self,
        table: &'t TableSpec,
        fields: impl Iterator<Item = &'f str>,
    ) -> Result<Vec<(&'t Column, Source)>, String> {
        let named = self
            .fields
            .iter()
            .filter_map(|(name, source)| Some((column_named(table, name)?, source.clone())));
        let mut columns = Vec::from_iter(named);
        let (mapped, mut is_used) = (columns.len(), false);
        for field in fields {
            let is_mapped = columns[..mapped]
                .iter()
                .any(|it| matches!(&it.1, Source::Path(path) if path[0] == field));
            let column = column_named(table, field)
                .filter(|it| columns[..mapped].iter().all(|(other, _)| other != it));
            is_used |= is_mapped || column.is_some();
            match column {
                Some(column) => columns.push((column, Source::Path(vec![field.into()]))),
                None if is_mapped || self.ignore_extra_fields => {}
                None => return Err(fills_no_column(field)),
            }
        }
        // Otherwise a wrong --root would save a row of NULLs for each record.
        if is_used { Ok(columns) } else { Err("none of its fields fills a column".into()) }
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
        let is_null = fields.contains(&path[outer.len()]);
        if is_null || self.ignore_extra_fields {
            return Ok(());
        }
        let is_mapped = |field: &Vec<String>| {
            self.fields
                .iter()
                .any(|it| matches!(&it.1, Source::Path(path) if path.starts_with(field)))
        };
        let mut beside = fields.into_iter().map(|name| [outer, &[name]].concat());
        match beside.find(|field| !is_mapped(field)) {
            Some(field) => Err(fills_no_column(&field.join("."))),
            None => Ok(()),
        }
    }
}

/// Why a path cannot go on to the field with this name.
pub fn has_no_fields(name: &str) -> String {
    format!("the field {name:?} is sought in an array, a map or a plain value, which has no fields")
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
    pub fn arrow(self) -> TimeUnit {
        [TimeUnit::Second, TimeUnit::Millisecond, TimeUnit::Microsecond, TimeUnit::Nanosecond]
            [self as usize]
    }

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
