//! Times one shard of meter readings on a real disk, for each shape of traffic: coding, saving,
//! compaction, starting, and reading whole columns into Arrow.
//!
//! `cargo run --release -p tallyfold-store --example shard [-- PART OF A NAME]`

#[path = "../tests/store/meters.rs"]
mod meters;

use std::{error::Error, time::Duration, time::Instant};

use futures::future::try_join_all;
use meters::{Traffic, copy_of, table};
use tallyfold_host::{Host, LocalMachine};
use tallyfold_model::*;
use tallyfold_store::{Scan, Store, StoreConfig};

const SHARD: Shard = Shard { table: TableId(1), partition: PartitionId(0) };

/// A store that takes less CPU than this in a few seconds has nothing left to do.
const IDLE: Duration = Duration::from_millis(20);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    for (name, traffic, batches) in [
        ("live", Traffic::LIVE, 8192),
        ("live, 250 collectors", Traffic { collectors: 250, ..Traffic::LIVE }, 8192),
        (
            "live, 2,000 rows",
            Traffic { meters_each: 2000, collectors: 25, ..Traffic::LIVE },
            25_600,
        ),
        ("history", Traffic::HISTORY, 800),
        ("scattered", Traffic::SCATTERED, 8000),
        ("shuffled", Traffic::SHUFFLED, 8192),
    ] {
        if std::env::args().nth(1).is_none_or(|wanted| name.contains(&wanted)) {
            println!("{name}");
            measure(traffic, batches).await?;
        }
    }
    Ok(())
}

async fn open(host: Host) -> Result<Store, Box<dyn Error>> {
    let store = Store::open(host, StoreConfig::default()).await?;
    store.verify_by(Box::new(|id| {
        Some(tallyfold_model::Table::new(id, Default::default(), table()).into())
    }));
    Ok(store)
}

async fn measure(traffic: Traffic, batches: usize) -> Result<(), Box<dyn Error>> {
    let (folder, mut coding) = (tempfile::tempdir()?, Duration::ZERO);
    let copies = traffic.batches().take(batches).map(|(entry, rows)| {
        let (began, copy) = (Instant::now(), copy_of(&rows));
        coding += began.elapsed();
        (entry, copy)
    });
    let (entries, copies): (Vec<_>, Vec<_>) = copies.unzip();
    let rows: f64 = entries.iter().map(|entry| f64::from(entry.rows)).sum();
    let bytes: usize = copies.iter().map(|copy| copy.len()).sum();
    let nanos = |time: Duration| time.as_nanos() as f64 / rows;
    println!("  as copies: {:.2} B and {:.0} ns a row", bytes as f64 / rows, nanos(coding));

    let host = Host::new(LocalMachine::new(folder.path(), 1, 2 << 20)?);
    let (store, began) = (open(host.clone()).await?, Instant::now());
    for (entries, copies) in entries.chunks(64).zip(copies.chunks(64)) {
        let puts = entries.iter().zip(copies);
        try_join_all(puts.map(|(e, copy)| store.put(SHARD, e.attempt, e.digest, copy.clone())))
            .await?;
    }
    println!(
        "  saving, 64 at a time: {:.0} batches/s",
        batches as f64 / began.elapsed().as_secs_f64()
    );
    let (all, before) = (Span::through(Snapshot(batches as u64)), time_on_cores()?);
    store.follow(SHARD, all, &entries)?;
    let mut worked = Duration::ZERO;
    while worked == Duration::ZERO || time_on_cores()? - before > worked + IDLE {
        worked = time_on_cores()? - before;
        tokio::time::sleep(Duration::from_secs(4)).await;
    }
    let (flushed, rewritten) = store.written_bytes();
    let amplification = (flushed + rewritten) as f64 / flushed as f64;
    println!(
        "  flushes and merges: {:.0} ns a row, written {amplification:.2} times",
        nanos(worked)
    );
    host.stop();

    let (host, began) = (Host::new(LocalMachine::new(folder.path(), 1, 2 << 20)?), Instant::now());
    let store = open(host).await?;
    let disk_bytes = store.status(SHARD).map_or(0, |status| status.disk_bytes);
    println!("  starting: {:?}; on disk: {:.2} B a row", began.elapsed(), disk_bytes as f64 / rows);

    let (reader, schema) = (store.local_reader(SHARD)?, table().arrow_schema());
    print!("  scanning, M rows/s:");
    for columns in (0..6).map(|at| vec![at]).chain([vec![], vec![0, 1, 3, 4, 5]]) {
        let names: Vec<_> = columns.iter().map(|&at| schema.field(at).name().as_str()).collect();
        let (scan, began) =
            (Scan { span: all, times: None, keys: KeySet::Any, columns }, Instant::now());
        reader.scan(scan, &schema).try_for_each(|rows| rows.map(drop))?;
        print!(" [{}] {:.0}", names.join(" "), 1e3 / nanos(began.elapsed()));
    }
    println!();
    Ok(())
}

fn time_on_cores() -> nix::Result<Duration> {
    use nix::sys::{resource, time::TimeValLike};
    let usage = resource::getrusage(resource::UsageWho::RUSAGE_SELF)?;
    Ok(Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64))
}
