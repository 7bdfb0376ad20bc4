//! The times of a Parquet file that its types leave open: those in text, and those without a zone.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::{
    array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray},
    compute::{CastOptions, cast, cast_with_options, concat_batches},
    datatypes::{DataType, Int64Type, TimeUnit},
    ipc::reader::StreamReader,
};
use jiff::{SignedDuration, tz::TimeZone};
use tallyfold_model::{ColumnType, TableSpec};

use super::{
    Dialect, Field,
    times::{clock_at, means_always, offset_at},
};
use crate::load::{meanings::ticks_a_second, piece::arrow_stream, repeated_hour::HourAt};

impl Dialect {
    /// Whether values of some type are not passed to a column as they are.
    pub(super) fn rewrites_typed(&self, from: &DataType, to: ColumnType) -> bool {
        match from {
            DataType::Utf8 | DataType::Binary => to.arrow().is_temporal(),
            DataType::Timestamp(_, None) | DataType::Date32 | DataType::Date64 => {
                to == ColumnType::Timestamp && self.times.zone().is_some()
            }
            _ => false,
        }
    }

    /// An Arrow stream whose rows begin with `first_row` of the file, counted from 1.
    pub fn rewrite_arrow(
        &self,
        rows: &[u8],
        first_row: u64,
        table: &TableSpec,
        hour_at: HourAt,
    ) -> Result<Vec<u8>> {
        let reader = StreamReader::try_new(rows, None)?;
        let schema = reader.schema();
        let rows = concat_batches(&schema, &reader.collect::<Result<Vec<_>, _>>()?)?;
        // The columns of its folders come last, and are spelled already.
        let own = self.parquet_names.iter().flatten().count();
        let mut columns = Vec::new();
        for (at, (field, values)) in schema.fields().iter().zip(rows.columns()).enumerate() {
            let to = Field::of(table, field.name());
            let values = match at < own && self.rewrites_typed(field.data_type(), to.column_type) {
                true => self.rewrite_times(values, first_row, to, hour_at)?,
                false => values.clone(),
            };
            columns.push((field.name(), values, true));
        }
        let rows = RecordBatch::try_from_iter_with_nullable(columns)?;
        Ok(arrow_stream(&rows.schema(), &[rows])?.into())
    }

    fn rewrite_times(
        &self,
        values: &ArrayRef,
        first_row: u64,
        to: Field,
        hour_at: HourAt,
    ) -> Result<ArrayRef> {
        let place = |row: u64| format!("row {row}: column {:?}", to.name);
        let strictly = CastOptions { safe: false, ..CastOptions::default() };
        let unit = match values.data_type() {
            DataType::Timestamp(unit, _) => *unit,
            DataType::Date32 | DataType::Date64 => TimeUnit::Millisecond,
            _ => {
                let texts = cast_with_options(values, &DataType::Utf8, &strictly)?;
                let respell = |(row, text): (u64, Option<&str>)| {
                    let Some(text) = text else { return Ok(None) };
                    let hour = |zone: &TimeZone| hour_at(row, to.name, zone);
                    let time =
                        self.times.respell(text.trim_ascii(), to.name, to.column_type, &hour);
                    time.map(|it| Some(it.into_owned())).with_context(|| place(row))
                };
                let texts = (first_row..).zip(texts.as_string::<i32>()).map(respell);
                return Ok(Arc::new(texts.collect::<Result<StringArray>>()?));
            }
        };
        let (kind, per_second) = (DataType::Timestamp(unit, None), ticks_a_second(unit));
        let ticks = cast(&cast_with_options(values, &kind, &strictly)?, &DataType::Int64)?;
        let zone = self.times.zone().expect("only a zone changes typed times");
        let in_zone = |row: u64, ticks: i64| {
            let clock = clock_at(SignedDuration::from_secs(ticks.div_euclid(per_second)))?;
            let offset = offset_at(&clock, clock, zone, &|zone| hour_at(row, to.name, zone))?;
            let shift = -i64::from(offset.seconds()) * per_second;
            let instant = ticks.checked_add(shift).context("the time is out of range")?;
            let [first, end] =
                [-62_135_596_800, 253_402_300_800].map(|it| per_second.saturating_mul(it));
            let within = if clock.year() > 0 { instant.clamp(first, end - 1) } else { instant };
            ensure!(
                within == instant || means_always(clock),
                "{clock} lies outside the years 1 to 9999 in UTC"
            );
            Ok(within)
        };
        let instants = (first_row..).zip(ticks.as_primitive::<Int64Type>()).map(|(row, ticks)| {
            ticks.map(|ticks| in_zone(row, ticks).with_context(|| place(row))).transpose()
        });
        Ok(cast(&instants.collect::<Result<Int64Array>>()?, &kind)?)
    }
}
