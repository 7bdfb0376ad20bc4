//! A batch's rows in Arrow's form, the cheapest to write and to read.

use std::sync::{Arc, LazyLock};

use arrow::array::{
    ArrayRef, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::error::ArrowError;

use super::{Batch, DISTRICTS, Fleet, Reading, TARIFFS, district_name};

/// The columns of the table, as `CREATE TABLE` lists them.
pub const COLUMNS: &str = "meter_id BIGINT NOT NULL, district TEXT NOT NULL, feeder INT, \
                           tariff TEXT, ts TIMESTAMP NOT NULL, kwh DECIMAL(12,3)";

static DISTRICT_NAMES: LazyLock<Vec<String>> =
    LazyLock::new(|| (0..DISTRICTS).map(district_name).collect());

/// The rows of a batch, and after them its corrections.
pub fn record_batch(
    fleet: &Fleet,
    batch: &Batch,
    corrections: &[Reading],
) -> Result<RecordBatch, ArrowError> {
    let capacity = usize::from(batch.rounds.count) * fleet.size().meters_each as usize;
    let mut rows = Vec::with_capacity(capacity);
    fleet.read(batch, |reading| rows.push(reading));
    rows.extend(corrections);

    let ids = rows.iter().map(|row| fleet.meter_id(row.meter) as i64);
    let districts = rows.iter().map(|row| &DISTRICT_NAMES[usize::from(row.district)]);
    let micros = rows.iter().map(|row| row.time_ms * 1_000);
    let feeders = rows.iter().map(|row| row.feeder as i32);
    let tariffs = rows.iter().map(|row| TARIFFS[usize::from(row.tariff)]);
    let kwh = Decimal128Array::from_iter_values(rows.iter().map(|row| row.wh.into()));
    let columns: [(_, ArrayRef); _] = [
        ("meter_id", Arc::new(Int64Array::from_iter_values(ids))),
        ("district", Arc::new(StringArray::from_iter_values(districts))),
        ("feeder", Arc::new(Int32Array::from_iter_values(feeders))),
        ("tariff", Arc::new(StringArray::from_iter_values(tariffs))),
        ("ts", Arc::new(TimestampMicrosecondArray::from_iter_values(micros))),
        ("kwh", Arc::new(kwh.with_precision_and_scale(12, 3)?)),
    ];
    RecordBatch::try_from_iter(columns)
}
