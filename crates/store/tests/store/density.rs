//! Budgets: the bytes that a stored row takes, and the bytes that a scan reads.
//!
//! Most of these have only ten readings of each meter, as a flush has, so what a segment keeps for each
//! series weighs much. Merged segments have hundreds.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray, BooleanArray, RecordBatch, StringArray},
    datatypes::TimestampMicrosecondType,
};
use tallyfold_codec::{Condition, Expression, digest};
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::*;
use tallyfold_store::{BatchCopy, Scan, Store, StoreConfig, Wanted};

use crate::{
    meters::{HOUR_MICROS, Traffic, copy_of, table},
    world::{SHARD, everything, open_store, rest},
};

struct Flushed {
    machine: MemoryMachine,
    store: Store,
    entries: Vec<Entry>,
}

impl Flushed {
    /// Saves batches in some bursts with a pause after each, and checks that all come back.
    async fn new(traffic: Traffic, batches: usize, bursts: usize) -> Self {
        Self::of(traffic.batches().take(batches), batches / bursts).await
    }

    async fn of(batches: impl Iterator<Item = (Entry, RecordBatch)>, burst_batches: usize) -> Self {
        let machine = MemoryMachine::new(0);
        let store = open_store(Host::new(machine.clone()), StoreConfig::default(), table()).await;
        let (mut entries, mut copies) = (Vec::new(), Vec::new());
        for (entry, rows) in batches {
            let copy = copy_of(&rows);
            store.put(SHARD, entry.attempt, entry.digest, copy.clone()).await.unwrap();
            store
                .follow(SHARD, Span::through(entry.snapshot), std::slice::from_ref(&entry))
                .unwrap();
            entries.push(entry);
            copies.push(Some(BatchCopy::whole(copy)));
            if entries.len() % burst_batches == 0 {
                rest().await;
            }
        }
        let wanted = entries.iter().map(Wanted::from).collect();
        assert!(store.read(SHARD, wanted, usize::MAX).await == copies);
        // Until a unit has been compared with its hash, a scan reads all of it.
        while !store.scrub().await.round_ended {}
        Self { machine, store, entries }
    }

    fn assert_bytes_a_row(&self, budget: f64) {
        let rows: u32 = self.entries.iter().map(|entry| entry.rows).sum();
        let parity_bytes = self.parity_bytes();
        let each = (self.machine.used_bytes() - parity_bytes) as f64 / f64::from(rows);
        assert!(each <= budget, "a row takes {each:.3} B");
    }

    /// Parity has a budget of its own, for each stripe of 4 MiB that a segment has begun.
    fn parity_bytes(&self) -> u64 {
        let files = self.machine.image().files;
        let sizes =
            |suffix| files.iter().filter(move |it| it.0.ends_with(suffix)).map(|it| it.1.len());
        let stripes: usize = sizes(".segment").map(|bytes| bytes.div_ceil(4 << 20)).sum();
        let bytes: usize = sizes(".parity").sum();
        assert!(bytes <= stripes * 12_500, "{stripes} stripes have {bytes} bytes of parity");
        bytes as u64
    }

    /// Scans, checks that it got the right rows, and says how much of the disk it read.
    fn share_read(&self, times: Option<TimeSpan>, keys: KeySet) -> f64 {
        let wanted = self.entries.iter().filter(|Entry { zone_map, .. }| {
            times.is_none_or(|times| zone_map.times.unwrap().overlaps(times))
                && keys.overlaps(&zone_map.keys)
        });
        let expected: usize = wanted.map(|entry| entry.rows as usize).sum();
        let reader = self.store.local_reader(SHARD).unwrap();
        let before = self.machine.read_bytes();
        let scan = Scan { span: Span::through(reader.through()), times, keys, columns: vec![0, 5] };
        let conditions = times.map(|TimeSpan { first, last }| {
            let test = Expression::new(vec![4], move |columns, _| {
                let times = columns[0].as_primitive::<TimestampMicrosecondType>();
                Ok(Arc::new(BooleanArray::from_unary(times, |time| (first..=last).contains(&time))))
            });
            Condition { range: Some(first..=last), ..Condition::new(test) }
        });
        let morsels = reader.scan_where(scan, &table().arrow_schema(), Vec::from_iter(conditions));
        let mut rows = 0;
        while let Some(mut tile) = morsels.next_tile().unwrap() {
            let slice = tile.next_slice(usize::MAX).unwrap();
            rows += slice.column(0, None).and(slice.column(5, None)).unwrap().len();
        }
        assert_eq!(rows, expected);
        let stored_bytes = self.machine.used_bytes() - self.parity_bytes();
        (self.machine.read_bytes() - before) as f64 / stored_bytes as f64
    }
}

fn hours(first: i64, end: i64) -> Option<TimeSpan> {
    Some(TimeSpan { first: first * HOUR_MICROS, last: end * HOUR_MICROS - 1 })
}

#[tokio::test(start_paused = true)]
async fn history_is_dense_and_a_scan_reads_little_more_than_its_hours_or_its_district() {
    let flushed = Flushed::new(Traffic { collectors: 30, ..Traffic::HISTORY }, 240, 1).await;
    flushed.assert_bytes_a_row(1.6);
    let share = flushed.share_read(hours(42, 48), KeySet::Any);
    assert!(share < 0.5, "a quarter of one of two days reads {share:.2}");
    let share = flushed.share_read(None, KeySet::Only([ClusterKey::Text("d03".into())].into()));
    assert!(share < 0.3, "a fifth of the districts reads {share:.2}");
}

#[tokio::test(start_paused = true)]
async fn live_batches_are_dense_and_late_ones_do_not_spoil_the_pruning() {
    let flushed = Flushed::new(Traffic::LIVE, 1000, 1).await;
    flushed.assert_bytes_a_row(2.7);
    let share = flushed.share_read(hours(-48, 0), KeySet::Any);
    assert!(share < 0.4, "the late twentieth reads {share:.2}");
}

#[tokio::test(start_paused = true)]
async fn long_runs_take_little_more_than_their_entropy() {
    Flushed::new(Traffic { collectors: 5, ..Traffic::LIVE }, 1800, 1).await.assert_bytes_a_row(1.7);
}

#[tokio::test(start_paused = true)]
async fn a_trickle_becomes_dense_as_its_segments_merge() {
    Flushed::new(Traffic::LIVE, 800, 8).await.assert_bytes_a_row(2.8);
}

#[tokio::test(start_paused = true)]
async fn rows_in_no_steady_order_still_share_their_series() {
    Flushed::new(Traffic::SHUFFLED, 1000, 1).await.assert_bytes_a_row(3.8);
}

#[tokio::test(start_paused = true)]
async fn scattered_batches_share_what_they_can() {
    Flushed::new(Traffic { collectors: 250, ..Traffic::SCATTERED }, 1000, 1)
        .await
        .assert_bytes_a_row(3.4);
}

#[tokio::test(start_paused = true)]
async fn texts_that_compress_well_and_outgrow_one_dictionary_still_make_blocks() {
    const BATCHES: usize = 100;
    let with_messages = |(entry, rows): (Entry, RecordBatch)| {
        let message = |row| format!("{} {row} {}", entry.snapshot, "served ".repeat(600));
        let mut columns = rows.columns().to_vec();
        columns[3] = Arc::new(StringArray::from_iter_values((0..rows.num_rows()).map(message)));
        let rows = RecordBatch::try_new(rows.schema(), columns).unwrap();
        (Entry { digest: digest(&rows), ..entry }, rows)
    };
    let batches = Traffic { collectors: 1, ..Traffic::LIVE }.batches().take(BATCHES);
    let flushed = Flushed::of(batches.map(with_messages), BATCHES).await;
    let reader = flushed.store.local_reader(SHARD).unwrap();
    let scan = everything(Span::through(reader.through()));
    let morsels = reader.scan_where(scan, &table().arrow_schema(), Vec::new());
    let tiles = std::iter::from_fn(|| morsels.next_tile().unwrap()).count();
    assert!(tiles < BATCHES / 10, "{tiles} tiles");
}

#[tokio::test(start_paused = true)]
async fn a_bulk_load_is_packed_once_and_a_slow_one_is_flushed_as_it_comes() {
    let traffic = Traffic { collectors: 2, meters_each: 20_000, ..Traffic::LIVE };
    let batches =
        Vec::from_iter(traffic.batches().take(160).map(|(it, rows)| (it, copy_of(&rows))));
    for (batches_a_second, is_bulk) in [(130, true), (16, false)] {
        let machine = MemoryMachine::new(0);
        let config = StoreConfig { segment_bytes: 4 << 20, ..StoreConfig::default() };
        let store = open_store(Host::new(machine.clone()), config, table()).await;
        for second in batches.chunks(batches_a_second) {
            for (entry, copy) in second {
                store.put(SHARD, entry.attempt, entry.digest, copy.clone()).await.unwrap();
                store
                    .follow(SHARD, Span::through(entry.snapshot), std::slice::from_ref(entry))
                    .unwrap();
            }
            tokio::time::sleep(std::time::Duration::from_millis(1200)).await;
        }
        tokio::time::sleep(std::time::Duration::from_secs(30)).await;
        let segments =
            machine.image().files.keys().filter(|path| path.ends_with(".segment")).count();
        assert!(if is_bulk { segments == 1 } else { segments >= 4 }, "{segments}");
        assert!(machine.used_bytes() < 7 << 20, "the log has been freed");
    }
}
