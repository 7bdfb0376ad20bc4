//! The table that takes bad records.
//!
//! A batch's rejects are committed together with its rows and its offset, so each record has one fate.
//! Nothing about a record may keep its dead letter from being saved: not its size, nor its time.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{
    ArrayRef, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use bytes::Bytes;
use chrono::Utc;
use krafka::ConsumerRecord;

use super::{
    cluster::Cluster,
    decoder::{Refusal, Reject},
    mapping::lacks_its_time,
};

const COLUMNS: &str = "kafka_topic TEXT, kafka_partition INT, kafka_offset BIGINT, \
                       produced TIMESTAMP, key TEXT, value TEXT, error TEXT";

/// A key or a value is cut short here, so that every dead letter fits in a batch.
const LONGEST_VALUE_BYTES: usize = 1 << 20;

/// Makes the table unless it exists.
pub async fn create(cluster: &Cluster, table: &str) -> Result<()> {
    if cluster.table(table).await?.is_none() {
        let name = tallyfold_sql::full_name(table);
        let create = format!("CREATE TABLE IF NOT EXISTS {name} ({COLUMNS})");
        cluster.execute(&create).await.context(create)?;
    }
    Ok(())
}

/// How dead letters are written.
#[derive(Clone, Copy)]
pub struct Form {
    /// Keys, values and errors are cut short here.
    pub longest_bytes: usize,
    /// Those from before this get the present time, since their table's retention would take them.
    pub oldest_micros: i64,
}

impl Form {
    pub const USUAL: Self = Self { longest_bytes: LONGEST_VALUE_BYTES, oldest_micros: i64::MIN };
}

pub fn rows(rejects: &[Reject], form: Form) -> Result<RecordBatch> {
    let printable = |bytes: &Bytes| printable(bytes, form.longest_bytes);
    let now = Utc::now().timestamp_micros();
    let is_restamped = |record: &ConsumerRecord| {
        lacks_its_time(record) || micros(record.timestamp).is_some_and(|it| it < form.oldest_micros)
    };
    let error = |Reject { record, refusal: Refusal { why, .. } }: &Reject| {
        let why = why[..why.floor_char_boundary(form.longest_bytes)].replace('\0', "\\0");
        match is_restamped(record) {
            true => format!("{why} (its own timestamp was {} ms)", record.timestamp),
            false => why,
        }
    };
    let records = || rejects.iter().map(|reject| &reject.record);
    let topics = StringArray::from_iter_values(records().map(|it| &*it.topic));
    let partitions = Int32Array::from_iter_values(records().map(|it| it.partition));
    let offsets = Int64Array::from_iter_values(records().map(|it| it.offset));
    let time =
        |it: &ConsumerRecord| if is_restamped(it) { Some(now) } else { micros(it.timestamp) };
    let times = TimestampMicrosecondArray::from_iter(records().map(time));
    let keys = StringArray::from_iter(records().map(|it| it.key.as_ref().map(printable)));
    let values = StringArray::from_iter(records().map(|it| it.value.as_ref().map(printable)));
    let errors = rejects.iter().map(error);
    let columns: [(_, ArrayRef); 7] = [
        ("kafka_topic", Arc::new(topics)),
        ("kafka_partition", Arc::new(partitions)),
        ("kafka_offset", Arc::new(offsets)),
        ("produced", Arc::new(times)),
        ("key", Arc::new(keys)),
        ("value", Arc::new(values)),
        ("error", Arc::new(StringArray::from_iter_values(errors))),
    ];
    Ok(RecordBatch::try_from_iter(columns)?)
}

/// A producer may give its record any time or none, and that must not make its dead letter a bad row.
fn micros(millis: i64) -> Option<i64> {
    const YEAR_10000_MILLIS: i64 = 253_402_300_800_000;
    (0..YEAR_10000_MILLIS).contains(&millis).then(|| millis * 1000)
}

/// Bytes that a `TEXT` cannot hold are written as PostgreSQL writes a `BYTEA`.
fn printable(bytes: &Bytes, longest_bytes: usize) -> String {
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains('\0') => text[..text.floor_char_boundary(longest_bytes)].into(),
        _ => format!("\\x{}", hex::encode(&bytes[..bytes.len().min(longest_bytes)])),
    }
}
