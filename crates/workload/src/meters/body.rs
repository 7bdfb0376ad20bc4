//! A batch's rows in Arrow's form, the cheapest to write and to read.

use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::error::ArrowError;

use super::{Batch, Fleet, TARIFFS, district_name};

/// The columns of the table, as `CREATE TABLE` lists them.
pub const COLUMNS: &str = "meter_id BIGINT NOT NULL, district TEXT NOT NULL, feeder INT, \
                           tariff TEXT, ts TIMESTAMP NOT NULL, kwh DECIMAL(12,3)";

/// The rows of a batch.
pub fn record_batch(fleet: &Fleet, batch: &Batch) -> Result<RecordBatch, ArrowError> {
    let capacity = usize::from(batch.rounds) * fleet.size().meters_each as usize;
    let (mut rows, mut micros) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
    for time_s in batch.times_s() {
        fleet.read(batch, time_s, |reading| rows.push(reading));
        micros.resize(rows.len(), time_s * 1_000_000);
    }

    let ids = rows.iter().map(|row| i64::from(fleet.meter_id(row.meter)));
    let district = district_name(batch.district);
    let feeders = rows.iter().map(|row| row.feeder as i32);
    let tariffs = rows.iter().map(|row| TARIFFS[usize::from(row.tariff)]);
    let kwh = Decimal128Array::from_iter_values(rows.iter().map(|row| row.wh.into()));
    let columns: [(_, ArrayRef); _] = [
        ("meter_id", Arc::new(Int64Array::from_iter_values(ids))),
        ("district", Arc::new(StringArray::from_iter_values(repeat_n(&district, rows.len())))),
        ("feeder", Arc::new(Int32Array::from_iter_values(feeders))),
        ("tariff", Arc::new(StringArray::from_iter_values(tariffs))),
        ("ts", Arc::new(TimestampMicrosecondArray::from(micros))),
        ("kwh", Arc::new(kwh.with_precision_and_scale(12, 3)?)),
    ];
    RecordBatch::try_from_iter(columns)
}
