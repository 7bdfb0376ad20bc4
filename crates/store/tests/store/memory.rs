//! What is coded together is bounded by what it takes when it is unpacked, whichever batch comes first.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use tallyfold_codec::Writer;
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::*;
use tallyfold_store::StoreConfig;

use crate::world::*;

const BLOCK_ROWS: usize = 10_000;

fn numbers(rows: usize) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(0..rows as i64))
}

/// Saves batches, which are flushed so many at a time, and gives the most rows that a tile then has.
async fn largest_tile(batches: &[Vec<ArrayRef>], segment_batches: usize) -> usize {
    let config = StoreConfig {
        block_rows: BLOCK_ROWS,
        segment_batches,
        merge_fan_in: 4,
        ..StoreConfig::default()
    };
    let column = |values: &ArrayRef| Column {
        name: String::new(),
        column_type: ColumnType::from_arrow(values.data_type()).unwrap(),
        nullable: true,
    };
    let columns = batches.last().unwrap().iter().map(column).collect();
    let table = TableSpec { columns, time_column: None, cluster_by: None, ..table() };
    let schema = table.arrow_schema();
    let store = open_store(Host::new(MemoryMachine::new(0)), config, table).await;
    for (serial, columns) in (1..).zip(batches) {
        let rows = columns[0].len();
        let mut copy = Writer::new();
        copy.columns(rows, columns).unwrap();
        let entry = Entry {
            batch: BatchId { producer: "p".into(), seq: serial },
            snapshot: Snapshot(serial),
            digest: tallyfold_codec::digest(
                &RecordBatch::try_from_iter(columns.iter().map(|it| ("", it.clone()))).unwrap(),
            ),
            rows: rows as u32,
            zone_map: ZoneMap { times: None, keys: KeySet::Any },
            ..Copy::new(serial).entry
        };
        store.put(SHARD, entry.attempt, entry.digest, copy.into_bytes().into()).await.unwrap();
        store.follow(SHARD, Span::through(entry.snapshot), &[entry]).unwrap();
    }
    rest().await;
    assert_eq!(store.status(SHARD).unwrap().segments, 1);

    let reader = store.local_reader(SHARD).unwrap();
    let morsels =
        reader.scan_where(everything(Span::through(reader.through())), &schema, Vec::new());
    std::iter::from_fn(|| morsels.next_tile().unwrap()).map(|tile| tile.rows()).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn long_texts_behind_a_batch_with_short_ones_are_not_all_unpacked_at_once() {
    let batch = |nth: usize| {
        let text = |row| format!("{nth} {row} {}", ".".repeat(if nth == 0 { 0 } else { 20_000 }));
        vec![numbers(10), Arc::new(StringArray::from_iter_values((0..10).map(text)))]
    };
    let rows = largest_tile(&Vec::from_iter((0..20).map(batch)), 20).await;
    assert!(rows <= 30, "{rows} rows");
}

#[tokio::test(start_paused = true)]
async fn neither_a_flush_nor_a_merge_gives_many_narrow_rows_the_columns_of_a_few_wide_ones() {
    let narrow = vec![numbers(1000)];
    let batches = [narrow.clone(), narrow.clone(), narrow, vec![numbers(2); 250]];
    let batches = Vec::from_iter(batches.into_iter().flat_map(|batch| [batch.clone(), batch]));
    for segment_batches in [8, 2] {
        assert_eq!(largest_tile(&batches, segment_batches).await, 1000);
    }
}
