//! Times one shard of meter readings on a real disk: coding, saving, starting and scanning.
//!
//! `cargo run --release -p tallyfold-store --example speed -- ROWS_A_BATCH BATCHES`

use std::{error::Error, sync::Arc, time::Duration, time::Instant};

use arrow::array::*;
use bytes::Bytes;
use futures::future::try_join_all;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyfold_codec::{Writer, digest};
use tallyfold_host::{Host, LocalMachine};
use tallyfold_model::*;
use tallyfold_store::{Scan, Store, StoreConfig};

const SHARD: Shard = Shard { table: TableId(1), partition: PartitionId(0) };
const COLLECTORS: u64 = 250;

/// A collector reports the same meters each time, in the order of their ids.
fn readings(serial: u64, rows: usize) -> RecordBatch {
    let (collector, round) = (serial % COLLECTORS, (serial / COLLECTORS) as i64);
    let (mut fleet, mut chance) =
        (SmallRng::seed_from_u64(collector), SmallRng::seed_from_u64(serial));
    let mut meters: Vec<i64> = (0..rows).map(|_| fleet.random_range(1..40_000_000)).collect();
    meters.sort_unstable();
    let tariffs =
        (0..rows).map(|_| ["flat", "night", "peak", "solar", "business"][fleet.random_range(0..5)]);
    let watt_hours = (0..rows)
        .map(|_| (4.0 + 2.0 * (chance.random::<f64>() + chance.random::<f64>())).exp() as i128);
    let feeders = meters.iter().map(|meter| (collector as i64 * 3 + meter % 3) as i32);
    let columns: [(_, ArrayRef); 6] = [
        ("feeder", Arc::new(Int32Array::from_iter_values(feeders))),
        ("meter_id", Arc::new(Int64Array::from(meters))),
        (
            "district",
            Arc::new(StringArray::new_repeated(format!("district-{}", collector % 9), rows)),
        ),
        ("tariff", Arc::new(StringArray::from_iter_values(tariffs))),
        ("ts", Arc::new(TimestampMicrosecondArray::from(vec![round * 20_000_000; rows]))),
        ("kwh", Arc::new(Decimal128Array::from_iter_values(watt_hours))),
    ];
    RecordBatch::try_from_iter(columns).expect("the columns are equally long")
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let number = |at| std::env::args().nth(at).unwrap_or_default().parse::<u64>();
    let (rows, batches) = (number(1)? as usize, number(2)?);
    let (folder, all_rows) = (tempfile::tempdir()?, rows as f64 * batches as f64);
    let (mut coding, mut copies) = (Duration::ZERO, Vec::new());
    for serial in 0..batches {
        let (rows, began, mut writer) = (readings(serial, rows), Instant::now(), Writer::new());
        writer.rows(&rows)?;
        let entry = Entry {
            batch: BatchId { producer: format!("c{}", serial % COLLECTORS), seq: serial },
            snapshot: Snapshot(serial + 1),
            attempt: Attempt { writer: WriterId(1), serial },
            digest: digest(&rows),
            rows: rows.num_rows() as u32,
            extent: Extent::default(),
        };
        coding += began.elapsed();
        copies.push((entry, Bytes::from(writer.into_bytes())));
    }
    println!("coding and hashing: {:?} a batch", coding / batches as u32);

    let host = Host::new(LocalMachine::new(folder.path(), 1)?);
    let (store, began) = (Store::open(host.clone(), StoreConfig::default()).await?, Instant::now());
    for group in copies.chunks(64) {
        let puts =
            group.iter().map(|(e, bytes)| store.put(SHARD, e.attempt, e.digest, bytes.clone()));
        try_join_all(puts).await?;
        let entries: Vec<_> = group.iter().map(|(entry, _)| entry.clone()).collect();
        store.follow(SHARD, Span::through(entries[entries.len() - 1].snapshot), &entries)?;
    }
    println!(
        "saving, 64 at a time: {:.0} batches/s",
        batches as f64 / began.elapsed().as_secs_f64()
    );
    tokio::time::sleep(Duration::from_secs(5)).await;
    host.stop();

    let (host, began) = (Host::new(LocalMachine::new(folder.path(), 1)?), Instant::now());
    let store = Store::open(host, StoreConfig::default()).await?;
    let disk_bytes = store.status(SHARD).map_or(0, |status| status.disk_bytes);
    println!("starting: {:?}; {:.2} B a row", began.elapsed(), disk_bytes as f64 / all_rows);

    let (reader, schema) = (store.local_reader(SHARD)?, readings(0, 1).schema());
    for columns in (0..6).map(|at| vec![at]).chain([vec![], vec![1, 2, 3, 4, 5]]) {
        let names: Vec<_> = columns.iter().map(|&at| schema.field(at).name()).collect();
        let scan =
            Scan { span: Span::through(reader.through()), times: None, keys: KeySet::Any, columns };
        let began = Instant::now();
        reader.scan(scan, &schema).try_for_each(|rows| rows.map(drop))?;
        println!(
            "scanning {names:?}: {:.0}M rows/s",
            all_rows / began.elapsed().as_secs_f64() / 1e6
        );
    }
    Ok(())
}
