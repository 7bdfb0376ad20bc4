//! Arrow arrays of any compatible type, turned into a table's own types.
//!
//! Arrow's casts truncate and wrap where we must round or refuse. So only the conversions that are
//! plainly exact, and those of [`numbers`], are done on whole arrays; for the rest each value is spelled out and parsed as CSV
//! would be, which makes the formats agree by construction.

use std::{fmt::Display, ops::RangeInclusive, sync::Arc};

use arrow::{
    array::{
        Array, ArrayRef, AsArray, PrimitiveArray, RecordBatch, make_array, new_empty_array,
        new_null_array,
    },
    compute::{cast, concat, take},
    datatypes::{
        ArrowPrimitiveType, DataType, Date32Type, Decimal32Type, Decimal64Type, Decimal128Type,
        Decimal256Type, Float32Type, Float64Type, Int32Type, Int64Type, Schema, TimeUnit,
        TimestampMicrosecondType, UInt64Type,
    },
    util::display::array_value_to_string,
};
use tallyfold_model::{
    Column, ColumnType, Error, Result, TableSpec, TimeSpan,
    time::{Zone, clock_text},
};

use super::{
    Budget, Matcher, bad,
    builder::{ColumnBuilder, misfit, null_refused},
    numbers, place_of, text,
};

/// Whether values that have their column's type must also lie within its range.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Values {
    Checked,
    Stored,
}

/// Gathers the record batches of one body.
pub(super) struct Gatherer<'a> {
    table: &'a TableSpec,
    /// The table's position for each of the body's columns.
    present: Vec<usize>,
    /// The converted arrays of each of the table's columns.
    pieces: Vec<Vec<ArrayRef>>,
    rows: usize,
    /// Rows that were gathered elsewhere, and that errors count too.
    pub rows_before: usize,
    pub values: Values,
    budget: Budget,
}

impl<'a> Gatherer<'a> {
    /// What an array costs to keep, however few rows it has.
    const PIECE_BYTES: usize = 256;

    pub fn new(table: &'a TableSpec, schema: &Schema, budget: Budget) -> Result<Self> {
        let (mut matcher, mut present) = (Matcher::new(table), Vec::new());
        for field in schema.fields() {
            let at = matcher.position(field.name())?;
            let (from, column) = (field.data_type(), &table.columns[at]);
            if !(converts(from, column.column_type) || table.rules(at).is_time && is_clock(from)) {
                let what = format!("values of type {from} do not fit {}", table.type_name(at));
                return Err(bad(what).at(place_of(column)));
            }
            present.push(at);
        }
        matcher.finish()?;
        Ok(Self {
            table,
            present,
            pieces: vec![Vec::new(); table.columns.len()],
            rows: 0,
            rows_before: 0,
            values: Values::Checked,
            budget,
        })
    }

    /// Where a failure to read the next record batch lies.
    pub fn unreadable(&self, error: impl Display) -> Error {
        bad(error).at(format_args!("row {} or a later one", self.rows + 1))
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        self.budget.spend_rows(batch.num_rows())?;
        for (array, &at) in batch.columns().iter().zip(&self.present) {
            self.budget.spend(Self::PIECE_BYTES)?;
            let column = &self.table.columns[at];
            let conversion = Conversion {
                column,
                rows_before: self.rows_before + self.rows,
                values: self.values,
            };
            self.pieces[at].push(conversion.run(array, &mut self.budget)?);
        }
        self.rows += batch.num_rows();
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<ArrayRef>> {
        for (&at, rules) in self.table.declared.columns.range(..self.pieces.len()) {
            if rules.default.is_some() && !self.present.contains(&at) {
                let mut defaults = ColumnBuilder::new(&self.table.columns[at]);
                (0..self.rows).try_for_each(|_| defaults.push_absent(rules, &mut self.budget))?;
                self.pieces[at].push(defaults.finish());
            }
        }
        let join = |(column, pieces): (&Column, Vec<ArrayRef>)| match &pieces[..] {
            [] if self.rows == 0 => Ok(new_empty_array(&column.column_type.arrow())),
            [] => Ok(new_null_array(&column.column_type.arrow(), self.rows)),
            _ => concat(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>()).map_err(bad),
        };
        self.table.columns.iter().zip(self.pieces).map(join).collect()
    }
}

fn converts(from: &DataType, to: ColumnType) -> bool {
    use ColumnType::{BigInt, Boolean, Date, Decimal, Double, Int, Timestamp};
    match from {
        DataType::Dictionary(_, values) => converts(values, to),
        DataType::Null => true,
        DataType::Boolean => to == Boolean,
        DataType::Date32 | DataType::Date64 | DataType::Timestamp(..) => {
            matches!(to, Date | Timestamp)
        }
        _ if from.is_numeric() => matches!(to, Int | BigInt | Decimal { .. } | Double),
        _ => is_spelled(from),
    }
}

/// Whether its values are times of day, which only a `TIME` takes.
fn is_clock(from: &DataType) -> bool {
    match from {
        DataType::Dictionary(_, values) => is_clock(values),
        _ => matches!(from, DataType::Time32(_) | DataType::Time64(_)),
    }
}

/// Whether an array can be a column with no conversion, which one pass over its values shows. It
/// may say no because of what lies under a NULL. Text is left out, as it must be paid for.
fn is_valid_as_it_is(array: &dyn Array, to: ColumnType) -> bool {
    fn all_within<T: ArrowPrimitiveType>(
        array: &dyn Array,
        range: RangeInclusive<T::Native>,
    ) -> bool {
        array.as_primitive::<T>().values().iter().all(|value| range.contains(value))
    }
    *array.data_type() == to.arrow()
        && match to {
            ColumnType::Boolean | ColumnType::Int | ColumnType::BigInt => true,
            ColumnType::Decimal { precision, .. } => {
                all_within::<Decimal128Type>(array, text::decimal_range(precision))
            }
            // A NaN lies in no range, and is made canonical by the conversion.
            ColumnType::Double => {
                all_within::<Float64Type>(array, f64::NEG_INFINITY..=f64::INFINITY)
            }
            ColumnType::Date => {
                let day = |micros: &i64| (micros / TimeSpan::MICROS_PER_DAY) as i32;
                let days = day(text::TIMES_MICROS.start())..=day(text::TIMES_MICROS.end());
                all_within::<Date32Type>(array, days)
            }
            ColumnType::Timestamp => {
                all_within::<TimestampMicrosecondType>(array, text::TIMES_MICROS)
            }
            ColumnType::Text => false,
        }
}

fn is_spelled(data_type: &DataType) -> bool {
    use DataType::{Binary, BinaryView, LargeBinary};
    data_type.is_string() || matches!(data_type, Binary | LargeBinary | BinaryView)
}

/// A value of an array that [`is_spelled`], unless it is NULL.
fn spelling_at(array: &ArrayRef, at: usize) -> Option<&[u8]> {
    array.is_valid(at).then(|| match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().value(at).as_bytes(),
        DataType::LargeUtf8 => array.as_string::<i64>().value(at).as_bytes(),
        DataType::Utf8View => array.as_string_view().value(at).as_bytes(),
        DataType::Binary => array.as_binary::<i32>().value(at),
        DataType::LargeBinary => array.as_binary::<i64>().value(at),
        _ => array.as_binary_view().value(at),
    })
}

/// The conversion of one array, whose type [`converts`] to the column's.
struct Conversion<'a> {
    column: &'a Column,
    rows_before: usize,
    values: Values,
}

impl Conversion<'_> {
    fn run(&self, array: &ArrayRef, budget: &mut Budget) -> Result<ArrayRef> {
        let converted = self.convert(array, budget)?;
        let nulls = converted.nulls().filter(|_| !self.column.nullable);
        match nulls.and_then(|nulls| nulls.iter().position(|valid| !valid)) {
            Some(row) => Err(self.in_row(row, null_refused(self.column))),
            None => Ok(converted),
        }
    }

    fn convert(&self, array: &ArrayRef, budget: &mut Budget) -> Result<ArrayRef> {
        use ColumnType::{BigInt, Date, Decimal, Double, Int};
        let (from, to) = (array.data_type(), self.column.column_type);
        let cast = |array: &ArrayRef, to: &DataType| cast(array, to).map_err(bad);
        match (from, to) {
            (DataType::Null, _) => Ok(new_null_array(&to.arrow(), array.len())),
            _ if self.values == Values::Stored && from.is_primitive() && *from == to.arrow() => {
                Ok(array.clone())
            }
            _ if is_valid_as_it_is(array, to) => Ok(array.clone()),
            _ if let Some(converted) = numbers::converted(array, to) => Ok(converted),
            // A dictionary's long strings must not be copied before they are paid for.
            (DataType::Dictionary(_, values), _) if is_spelled(values) => {
                let dictionary = array.as_any_dictionary();
                let keys = cast(&make_array(dictionary.keys().to_data()), &DataType::UInt64)?;
                let spelling = |key: Option<u64>| spelling_at(dictionary.values(), key? as usize);
                self.parse(keys.as_primitive::<UInt64Type>().iter().map(spelling), budget)
            }
            (DataType::Dictionary(..), _) => {
                let dictionary = array.as_any_dictionary();
                let rows = take(dictionary.values(), dictionary.keys(), None).map_err(bad)?;
                self.convert(&rows, budget)
            }
            (DataType::Utf8, ColumnType::Text) => {
                budget.spend(array.as_string::<i32>().values().len())?;
                Ok(array.clone())
            }
            (DataType::LargeUtf8, ColumnType::Text) => {
                budget.spend(array.as_string::<i64>().values().len())?;
                cast(array, &DataType::Utf8)
            }
            _ if is_spelled(from) => {
                self.parse((0..array.len()).map(|row| spelling_at(array, row)), budget)
            }
            (DataType::Date32 | DataType::Date64 | DataType::Timestamp(..), _) => {
                let tick_nanos = i128::from(tick_nanos(from));
                let nanos = |ticks: i64| i128::from(ticks) * tick_nanos;
                let ticks = cast(array, &DataType::Int64)?;
                if to == Date {
                    let zone = zone_of(from).map_err(|error| error.at(place_of(self.column)))?;
                    self.map::<Int64Type, Date32Type>(&ticks, |it| day_in(zone.as_ref(), nanos(it)))
                } else {
                    self.map::<Int64Type, TimestampMicrosecondType>(&ticks, |it| {
                        text::micros_of(nanos(it))
                    })
                }
            }
            // The column's rules refuse what lies outside a day.
            (DataType::Time32(_) | DataType::Time64(_), _) => {
                let is_narrow = matches!(from, DataType::Time32(_));
                let ticks = if is_narrow { &cast(array, &DataType::Int32)? } else { array };
                let tick_nanos = i128::from(tick_nanos(from));
                self.spell::<Int64Type>(&cast(ticks, &DataType::Int64)?, budget, |ticks| {
                    let micros = text::micros_of(i128::from(ticks) * tick_nanos);
                    micros.map_or_else(|| format!("{ticks} ticks"), clock_text)
                })
            }
            (DataType::UInt64, _) => self.spell::<UInt64Type>(array, budget, |it| it.to_string()),
            _ if from.is_integer() => {
                let wide = cast(array, &DataType::Int64)?;
                match to {
                    BigInt => Ok(wide),
                    Int => self.map::<Int64Type, Int32Type>(&wide, |it| it.try_into().ok()),
                    _ if let Some(converted) = numbers::converted(&wide, to) => Ok(converted),
                    _ => self.spell::<Int64Type>(&wide, budget, |it| it.to_string()),
                }
            }
            (&DataType::Decimal128(_, theirs), Decimal { precision, scale })
                if theirs == scale as i8 =>
            {
                let range = text::decimal_range(precision);
                let fitting = |units| range.contains(&units).then_some(units);
                self.map::<Decimal128Type, Decimal128Type>(array, fitting)
            }
            (&DataType::Decimal32(_, scale), _) => {
                self.scale::<Decimal32Type>(array, scale, budget)
            }
            (&DataType::Decimal64(_, scale), _) => {
                self.scale::<Decimal64Type>(array, scale, budget)
            }
            (&DataType::Decimal128(_, scale), _) => {
                self.scale::<Decimal128Type>(array, scale, budget)
            }
            (&DataType::Decimal256(_, scale), _) => {
                self.scale::<Decimal256Type>(array, scale, budget)
            }
            // A float meant as a decimal is the shortest spelling that reads back as it: 0.1.
            (DataType::Float32, Decimal { .. }) => {
                self.spell::<Float32Type>(array, budget, |it| format!("{it:e}"))
            }
            _ => {
                let wide = cast(array, &DataType::Float64)?;
                if to == Double {
                    return self
                        .map::<Float64Type, Float64Type>(&wide, |it| Some(text::canonical(it)));
                }
                let whole = |it: f64| matches!(to, Int | BigInt) && it.fract() == 0.0;
                let spelling = |it| if whole(it) { format!("{it:.0}") } else { format!("{it:?}") };
                self.spell::<Float64Type>(&wide, budget, spelling)
            }
        }
    }

    fn map<From: ArrowPrimitiveType, To: ArrowPrimitiveType>(
        &self,
        array: &ArrayRef,
        convert: impl Fn(From::Native) -> Option<To::Native>,
    ) -> Result<ArrayRef> {
        let values = array.as_primitive::<From>();
        let converted: PrimitiveArray<To> =
            values.try_unary(|it| convert(it).ok_or(())).map_err(|()| {
                let refused = |value: Option<_>| value.is_some_and(|it| convert(it).is_none());
                let row = values.iter().position(refused).unwrap_or_default();
                let value = array_value_to_string(array, row).unwrap_or_default();
                self.in_row(row, misfit(self.column, &value))
            })?;
        Ok(Arc::new(converted.with_data_type(self.column.column_type.arrow())))
    }

    fn scale<T: ArrowPrimitiveType<Native: Display>>(
        &self,
        array: &ArrayRef,
        scale: i8,
        budget: &mut Budget,
    ) -> Result<ArrayRef> {
        self.spell::<T>(array, budget, |units| format!("{units}e{}", -i32::from(scale)))
    }

    fn spell<T: ArrowPrimitiveType>(
        &self,
        array: &ArrayRef,
        budget: &mut Budget,
        spelling: impl Fn(T::Native) -> String,
    ) -> Result<ArrayRef> {
        self.parse(array.as_primitive::<T>().iter().map(|value| value.map(&spelling)), budget)
    }

    fn parse(
        &self,
        values: impl Iterator<Item = Option<impl AsRef<[u8]>>>,
        budget: &mut Budget,
    ) -> Result<ArrayRef> {
        let mut builder = ColumnBuilder::new(self.column);
        for (row, value) in values.enumerate() {
            let pushed = match value {
                Some(value) => builder.push_bytes(value.as_ref(), budget),
                None => builder.push_null(),
            };
            pushed.map_err(|error| self.in_row(row, error))?;
        }
        let mut array = builder.finish();
        // A builder starts with space for many rows, and a body may have many tiny batches.
        array.shrink_to_fit();
        Ok(array)
    }

    fn in_row(&self, row: usize, error: Error) -> Error {
        error.at(format_args!("row {}", self.rows_before + row + 1))
    }
}

fn zone_of(time: &DataType) -> Result<Option<Zone>> {
    match time {
        DataType::Timestamp(_, Some(zone)) => {
            let unknown = || bad(format!("there is no time zone {}", text::quoted(zone)));
            Zone::of_arrow(zone).map(Some).ok_or_else(unknown)
        }
        _ => Ok(None),
    }
}

/// The day that begins at an instant, in a zone or else in UTC.
fn day_in(zone: Option<&Zone>, nanos: i128) -> Option<i32> {
    let Some(zone) = zone else { return text::day_of(nanos) };
    let instant = text::micros_of(nanos)?;
    text::day_of(nanos + i128::from(zone.wall_clock_at(instant)? - instant) * 1000)
}

/// Arrow counts from 1970 in UTC whatever time zone a type names, so only the unit matters.
fn tick_nanos(time: &DataType) -> i64 {
    match time {
        DataType::Date32 => TimeSpan::MICROS_PER_DAY * 1000,
        DataType::Timestamp(unit, _) | DataType::Time32(unit) | DataType::Time64(unit) => {
            match unit {
                TimeUnit::Second => 1_000_000_000,
                TimeUnit::Millisecond => 1_000_000,
                TimeUnit::Microsecond => 1000,
                TimeUnit::Nanosecond => 1,
            }
        }
        _ => 1_000_000,
    }
}
