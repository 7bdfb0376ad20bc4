//! The batches in the golden folder. Nothing here may change, since old code has written them.

use std::sync::Arc;

use arrow::array::*;
use bytes::Bytes;
use tallyfold_codec::{Writer, digest};
use tallyfold_model::*;

/// Each shard has three segments of eight batches, and the rest in its log.
pub const BATCHES: u64 = 28;
/// The last two are acknowledged, and the store has not heard of their commits.
pub const FOLLOWED: u64 = BATCHES - 2;

pub struct History {
    pub shard: Shard,
    pub table: TableSpec,
    pub batches: Vec<(Entry, Bytes)>,
}

/// Meter readings, which have series, and a web log, which has none.
pub fn histories() -> [History; 2] {
    let kwh = ColumnType::Decimal { precision: 12, scale: 3 };
    let meter = [("meter", ColumnType::BigInt), ("tariff", ColumnType::Text), ("kwh", kwh)];
    let visit =
        [("url", ColumnType::Text), ("seconds", ColumnType::Double), ("ok", ColumnType::Boolean)];
    [history(1, meter, readings), history(2, visit, visits)]
}

fn readings(serial: u64, rows: u64) -> Vec<ArrayRef> {
    let meters = || {
        (0..rows).map(|row| serial % 2 * 100 + row).filter(|it| !(it + serial).is_multiple_of(11))
    };
    let tariff = |meter: u64| [Some("night"), Some("solar"), None][meter as usize % 3];
    let kwh = |meter: u64| {
        (!noise(serial, meter).is_multiple_of(9)).then(|| noise(meter, serial) as i128 % 900)
    };
    vec![
        Arc::new(Int64Array::from_iter_values(meters().map(|it| noise(it, 0) as i64))),
        Arc::new(StringArray::from_iter(meters().map(tariff))),
        Arc::new(
            Decimal128Array::from_iter(meters().map(kwh)).with_precision_and_scale(12, 3).unwrap(),
        ),
    ]
}

fn visits(serial: u64, rows: u64) -> Vec<ArrayRef> {
    let draws = || (0..rows / 4).map(|row| noise(serial, row));
    let url = |draw: u64| (!draw.is_multiple_of(5)).then(|| format!("/päge/{draw}"));
    let seconds =
        |draw: u64| [Some(draw as f64 / 7.0), Some(-0.0), Some(f64::NAN), None][draw as usize % 4];
    vec![
        Arc::new(StringArray::from_iter(draws().map(url))),
        Arc::new(Float64Array::from_iter(draws().map(seconds))),
        Arc::new(BooleanArray::from_iter(draws().map(|it| (it % 7 > 0).then_some(it % 3 > 0)))),
    ]
}

fn noise(first: u64, second: u64) -> u64 {
    ((first * 7919 + second + 1).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15)) >> 44
}

fn history(
    id: u32,
    columns: [(&str, ColumnType); 3],
    values: fn(u64, u64) -> Vec<ArrayRef>,
) -> History {
    let columns = columns.into_iter().chain([("ts", ColumnType::Timestamp)]);
    let column =
        |(name, column_type): (&str, _)| Column { name: name.into(), column_type, nullable: true };
    let table = TableSpec {
        name: format!("t{id}"),
        columns: columns.map(column).collect(),
        time_column: Some(3),
        cluster_by: None,
        retention: None,
        placement: Placement::Packed,
        primary_key: None,
        expiry: Default::default(),
        declared: Default::default(),
    };
    let batches = (1..=BATCHES).map(|serial| {
        // Some batches are empty, some are late, and some have no time.
        let mut arrays = values(serial, if serial % 10 == 5 { 0 } else { 24 });
        let time =
            (serial % 13 > 0).then_some(serial as i64 * if serial % 7 == 0 { 1 } else { 60 });
        arrays.push(Arc::new(TimestampMicrosecondArray::from(vec![time; arrays[0].len()])));
        let rows = RecordBatch::try_new(table.arrow_schema(), arrays).unwrap();
        let entry = Entry {
            batch: BatchId { producer: format!("c{}", serial % 2), seq: serial },
            snapshot: Snapshot(serial),
            attempt: Attempt { writer: WriterId(id.into()), serial },
            digest: digest(&rows),
            rows: rows.num_rows() as u32,
            zone_map: ZoneMap::of(&table, &rows),
            part: None,
        };
        let mut copy = Writer::new();
        copy.rows(&rows).unwrap();
        (entry, copy.into_bytes().into())
    });
    let batches = batches.collect();
    History { shard: Shard { table: TableId(id), partition: PartitionId(0) }, table, batches }
}
