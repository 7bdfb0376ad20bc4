//! The table that takes bad records.
//!
//! The rejects of a batch are saved before its rows, so none is lost if the consumer dies in between.
//! This table has offsets of its own, so its next life does not save them again. Such an offset says
//! that every record below it *which this decoder rejects* has been saved. After an `ALTER TABLE` other
//! records may be bad, so the decoder's fingerprint is part of the producer's name.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{
    ArrayRef, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use bytes::Bytes;
use tallyfold_workload::client::arrow_stream;

use super::{
    cluster::{Appended, Cluster, is_refusal},
    decoder::Reject,
};

const COLUMNS: &str = "kafka_topic TEXT, kafka_partition INT, kafka_offset BIGINT, \
                       produced TIMESTAMP, key TEXT, value TEXT, error TEXT";

/// A key or a value is cut short here, so that every dead letter fits in a batch.
const LONGEST_VALUE_BYTES: usize = 1 << 20;

pub struct DeadLetters {
    cluster: Arc<Cluster>,
    table: String,
}

impl DeadLetters {
    /// Makes the table unless it exists.
    pub async fn open(cluster: Arc<Cluster>, table: String) -> Result<Self> {
        if cluster.table(&table).await?.is_none() {
            let quoted = table.replace('"', "\"\"");
            let create = format!("CREATE TABLE IF NOT EXISTS \"{quoted}\" ({COLUMNS})");
            cluster.execute(&create).await.context(create)?;
        }
        Ok(Self { cluster, table })
    }

    /// Saves those of one partition's rejects, in order, that no consumer has saved yet.
    pub async fn save(&self, producer: &str, mut rejects: &[Reject]) -> Result<()> {
        let Self { cluster, table } = self;
        let mut most = rejects.len();
        let mut overtaken_at = None;
        loop {
            let from = cluster.offset(table, producer).await?;
            ensure!(
                overtaken_at != Some(from),
                "a batch of {producer:?} in {table:?} is in the way"
            );
            rejects = &rejects[rejects.partition_point(|it| (it.record.offset as u64) < from)..];
            let batch = &rejects[..most.min(rejects.len())];
            let Some(last) = batch.last() else { return Ok(()) };
            let offsets = from..last.record.offset as u64 + 1;
            match cluster.append(table, producer, &offsets, &arrow_stream(&rows(batch)?)?).await {
                Ok(Appended::Saved) if batch.len() == rejects.len() => return Ok(()),
                Ok(Appended::Saved) => {}
                Ok(Appended::Overtaken) => overtaken_at = Some(from),
                Err(failure) if is_refusal(&failure, "too_large") && batch.len() > 1 => {
                    most = batch.len() / 2;
                }
                Err(failure) => return Err(failure).context(format!("the table {table:?}")),
            }
        }
    }
}

fn rows(rejects: &[Reject]) -> Result<RecordBatch> {
    let records = || rejects.iter().map(|reject| &reject.record);
    let topics = StringArray::from_iter_values(records().map(|it| &*it.topic));
    let partitions = Int32Array::from_iter_values(records().map(|it| it.partition));
    let offsets = Int64Array::from_iter_values(records().map(|it| it.offset));
    let times = TimestampMicrosecondArray::from_iter(records().map(|it| micros(it.timestamp)));
    let keys = StringArray::from_iter(records().map(|it| it.key.as_ref().map(printable)));
    let values = StringArray::from_iter(records().map(|it| it.value.as_ref().map(printable)));
    let errors = rejects.iter().map(|reject| reject.why.replace('\0', "\\0"));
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
fn printable(bytes: &Bytes) -> String {
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains('\0') => {
            text[..text.floor_char_boundary(LONGEST_VALUE_BYTES)].into()
        }
        _ => format!("\\x{}", hex::encode(&bytes[..bytes.len().min(LONGEST_VALUE_BYTES)])),
    }
}
