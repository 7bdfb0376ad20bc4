//! In a bulk load the log grows to many flushes' worth. A power loss then costs no more than at other times.

use std::{sync::Arc, time::Duration};

use arrow::array::{Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use tallyfold_codec::{Writer, digest};
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::*;
use tallyfold_store::{Store, StoreConfig};
use xxhash_rust::xxh3::xxh3_64;

use crate::world::*;

const BATCH_ROWS: u64 = 16_384;
/// They take 12 MiB, which is well past the start of a burst.
const BATCHES: u64 = 96;
const FLUSH_BYTES: u64 = 1 << 20;

fn ids_of(serial: u64) -> impl Iterator<Item = i64> {
    (serial * BATCH_ROWS..(serial + 1) * BATCH_ROWS).map(|row| xxh3_64(&row.to_le_bytes()) as i64)
}

fn copy(serial: u64) -> Copy {
    let (count, mut writer) = (BATCH_ROWS as usize, Writer::new());
    let rows = RecordBatch::try_new(
        table().arrow_schema(),
        vec![
            Arc::new(Int64Array::from_iter_values(ids_of(serial))),
            Arc::new(StringArray::new_repeated("d", count)),
            Arc::new(TimestampMicrosecondArray::from(vec![serial as i64; count])),
        ],
    )
    .unwrap();
    writer.rows(&rows).unwrap();
    let entry = Entry {
        snapshot: Snapshot(serial + 1),
        digest: digest(&rows),
        rows: count as u32,
        zone_map: ZoneMap::of(&table(), &rows),
        ..Copy::new(serial).entry
    };
    Copy { entry, bytes: writer.into_bytes().into() }
}

async fn open(machine: &MemoryMachine) -> (Host, Store) {
    let config = StoreConfig { segment_bytes: FLUSH_BYTES, ..StoreConfig::default() };
    let host = Host::new(machine.clone());
    (host.clone(), open_store(host, config, table()).await)
}

fn commit(store: &Store, copies: &[Copy]) {
    let span = Span { after: store.cursor(SHARD), through: Snapshot(copies.len() as u64) };
    let entries = copies[span.after.0 as usize..].iter().map(|copy| copy.entry.clone());
    store.follow(SHARD, span, &Vec::from_iter(entries)).unwrap();
}

/// Saves most copies at once and the rest over some seconds, and gives those that were acknowledged.
async fn load<'a>(store: &Store, copies: &'a [Copy]) -> &'a [Copy] {
    for (nth, copy) in copies.iter().enumerate() {
        if copy.put(store).await.is_err() {
            return &copies[..nth];
        }
        commit(store, &copies[..=nth]);
        if nth >= copies.len() / 8 * 7 {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
    copies
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_within_a_burst_or_its_flush_loses_nothing() {
    let copies = Vec::from_iter((0..BATCHES).map(copy));
    let (mut were_flushed, mut steps) = (Vec::new(), 0);
    loop {
        let machine = MemoryMachine::new(steps);
        let (host, store) = open(&machine).await;
        // The first loss comes while copies still arrive, and the others at steps of the flush.
        machine.halt_after(if steps == 0 { 2 * BATCHES - 1 } else { u64::MAX });
        let saved = load(&store, &copies).await;
        assert_eq!(saved.len() < copies.len(), steps == 0);
        assert!(machine.used_bytes() > 10 * FLUSH_BYTES);
        assert_eq!(store.status(SHARD).unwrap().segments, 0, "there has been no burst");
        if steps > 0 {
            machine.halt_after(steps);
            rest().await;
        }
        let (has_halted, machine) = (machine.has_halted(), machine.power_loss());
        host.stop();

        let (host, store) = open(&machine).await;
        commit(&store, saved);
        were_flushed.push(store.status(SHARD).unwrap().segments > 0);
        let (reader, all) = (store.local_reader(SHARD).unwrap(), Snapshot(saved.len() as u64));
        let (mut rows, mut sum) = (0, 0i64);
        for found in reader.scan(everything(Span::through(all)), &table().arrow_schema()) {
            let ids = Int64Array::from(found.unwrap().column(0).to_data());
            rows += ids.len() as u64;
            sum = sum.wrapping_add(arrow::compute::sum(&ids).unwrap());
        }
        let expected = (0..all.0).flat_map(ids_of).fold(0, i64::wrapping_add);
        assert_eq!((rows, sum), (all.0 * BATCH_ROWS, expected), "after {steps} steps");
        host.stop();
        if !has_halted {
            break;
        }
        steps += 2;
    }
    assert!(
        were_flushed.starts_with(&[false; 3]) && were_flushed.ends_with(&[true; 3]),
        "{were_flushed:?}"
    );
}
