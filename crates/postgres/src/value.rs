//! Values in PostgreSQL's two forms, text and binary.

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, RecordBatch},
    datatypes::*,
    error::ArrowError,
};
use bytes::BufMut;
use tallyfold_model::{Code, Error, Result, TimeSpan, time::Zone};
use tallyfold_query::EncodedRows;
use tallyfold_sql::{client_text, postgres_type};

/// PostgreSQL counts time from the start of 2000.
pub const EPOCH_DAYS: i32 = 10_957;
pub const EPOCH_MICROS: i64 = EPOCH_DAYS as i64 * TimeSpan::MICROS_PER_DAY;
/// The sign of a negative `NUMERIC`.
pub const NEGATIVE: u16 = 0x4000;

pub fn unwritable(why: ArrowError) -> Error {
    Error::new(Code::Overflow, format!("a value cannot be written: {why}"))
}

/// Each row as a whole message of some type: a `DataRow`, or the `CopyData` of a binary `COPY`.
/// `forms` has the SQL type of each column, and whether it is wanted in binary.
pub fn rows(
    batch: &RecordBatch,
    forms: &[(DataType, bool)],
    zone: &Zone,
    message_type: u8,
) -> Result<EncodedRows> {
    let encode = |(column, (sql_type, is_binary)): (_, &(_, bool))| match is_binary {
        true => binary(column, sql_type),
        false => text(column, sql_type, zone),
    };
    let columns: Result<Vec<_>, _> = batch.columns().iter().zip(forms).map(encode).collect();
    let columns = columns.map_err(unwritable)?;
    EncodedRows::write(batch.num_rows(), |row, out| {
        let values_bytes: usize =
            columns.iter().map(|cells| 4 + cell(cells, row).map_or(0, <[u8]>::len)).sum();
        let too_long = |_| Error::new(Code::TooLarge, "a row is too long for a message");
        out.put_u8(message_type);
        out.put_i32(i32::try_from(4 + 2 + values_bytes).map_err(too_long)?);
        out.put_i16(columns.len() as i16);
        columns.iter().for_each(|cells| put(out, cell(cells, row)));
        Ok(())
    })
}

fn cell(cells: &BinaryArray, row: usize) -> Option<&[u8]> {
    cells.is_valid(row).then(|| cells.value(row))
}

fn put(out: &mut impl BufMut, cell: Option<&[u8]>) {
    out.put_i32(cell.map_or(-1, |bytes| bytes.len() as i32));
    out.put_slice(cell.unwrap_or_default());
}

fn each<B: AsRef<[u8]>>(
    column: &ArrayRef,
    write: impl Fn(usize) -> Result<B, ArrowError>,
) -> Result<BinaryArray, ArrowError> {
    (0..column.len()).map(|row| column.is_valid(row).then(|| write(row)).transpose()).collect()
}

fn text(column: &ArrayRef, sql_type: &DataType, zone: &Zone) -> Result<BinaryArray, ArrowError> {
    Ok(client_text(column, sql_type, zone)?.into())
}

fn binary(column: &ArrayRef, sql_type: &DataType) -> Result<BinaryArray, ArrowError> {
    fn fixed<T: ArrowPrimitiveType, B: AsRef<[u8]>>(
        column: &ArrayRef,
        write: impl Fn(T::Native) -> B,
    ) -> Result<BinaryArray, ArrowError> {
        each(column, |row| Ok(write(column.as_primitive::<T>().value(row))))
    }
    match sql_type {
        DataType::Boolean => each(column, |row| Ok([u8::from(column.as_boolean().value(row))])),
        DataType::Binary => Ok(column.as_binary().clone()),
        DataType::Int32 => fixed::<Int32Type, _>(column, i32::to_be_bytes),
        DataType::Int64 => fixed::<Int64Type, _>(column, i64::to_be_bytes),
        DataType::Float64 => fixed::<Float64Type, _>(column, f64::to_be_bytes),
        &DataType::Decimal128(_, scale) => {
            fixed::<Decimal128Type, _>(column, |it| numeric(it, scale.unsigned_abs().into()))
        }
        DataType::Date32 => {
            fixed::<Date32Type, _>(column, |days| days.saturating_sub(EPOCH_DAYS).to_be_bytes())
        }
        DataType::Time64(_) => fixed::<Time64MicrosecondType, _>(column, i64::to_be_bytes),
        DataType::Timestamp(..) => fixed::<TimestampMicrosecondType, _>(column, |it| {
            it.saturating_sub(EPOCH_MICROS).to_be_bytes()
        }),
        DataType::Interval(_) => fixed::<IntervalMonthDayNanoType, _>(column, |it| {
            [
                &(it.nanoseconds / 1000).to_be_bytes()[..],
                &it.days.to_be_bytes(),
                &it.months.to_be_bytes(),
            ]
            .concat()
        }),
        DataType::List(item) => each(column, |row| {
            let items = column.as_list::<i32>().value(row);
            let oid = postgres_type(item.data_type()).oid;
            let cells = binary(&items, item.data_type())?;
            // Dimensions, whether any is NULL, their type, and then how many from which index.
            let header = [
                (!cells.is_empty()).into(),
                (cells.null_count() > 0).into(),
                oid,
                cells.len() as u32,
                1,
            ];
            let header = &header[..if cells.is_empty() { 3 } else { 5 }];
            let mut out: Vec<_> = header.iter().flat_map(|it| it.to_be_bytes()).collect();
            cells.iter().for_each(|cell| put(&mut out, cell));
            Ok(out)
        }),
        DataType::Struct(fields) => {
            let parts = column.as_struct().columns().iter().zip(fields);
            let parts = parts.map(|(part, field)| binary(part, field.data_type()));
            let parts = parts.collect::<Result<Vec<_>, _>>()?;
            each(column, |row| {
                let mut out = (fields.len() as u32).to_be_bytes().to_vec();
                for (field, part) in fields.iter().zip(&parts) {
                    out.put_u32(postgres_type(field.data_type()).oid);
                    put(&mut out, cell(part, row));
                }
                Ok(out)
            })
        }
        _ => text(column, sql_type, &Zone::UTC),
    }
}

/// A `NUMERIC` is a list of digits in base 10,000, after their count, the power of the first, the
/// sign, and the scale.
fn numeric(value: i128, scale: usize) -> Vec<u8> {
    let padding = scale.next_multiple_of(4) - scale;
    let decimal = format!("{}{}", value.unsigned_abs(), "0".repeat(padding));
    let digit = |four: &[u8]| four.iter().fold(0, |sum, byte| sum * 10 + u16::from(byte - b'0'));
    let mut digits: Vec<_> = decimal.as_bytes().rchunks(4).rev().map(digit).collect();
    let power = if value == 0 { 0 } else { digits.len() as i16 - 1 - scale.div_ceil(4) as i16 };
    while digits.pop_if(|last| *last == 0).is_some() {}
    let header =
        [digits.len() as u16, power as u16, if value < 0 { NEGATIVE } else { 0 }, scale as u16];
    header.into_iter().chain(digits).flat_map(u16::to_be_bytes).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decimal_of_any_size_and_scale_survives_the_binary_form() {
        for value in [0, 1, -7, 10_000, 120_000_000, 10i128.pow(38) - 1, -(10i128.pow(37))] {
            for scale in 0..=38 {
                let written = Decimal128Type::format_decimal(value, 38, scale as i8);
                let read = crate::parameter::constant(1700, Some(&numeric(value, scale)), true);
                assert_eq!(read.unwrap(), format!("CAST({written} AS NUMERIC)"));
            }
        }
    }
}
