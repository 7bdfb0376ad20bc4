//! Replicas of a keyed shard agree with a naive model about which rows count, whatever befalls them.

mod limits;
mod marks;
mod model;
mod pace;
mod points;
mod proofs;
mod replica;
mod scans;
mod shipping;
mod stories;
mod wholesale;

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use tallyfold_host::MemoryMachine;
use tallyfold_model::*;
use tallyfold_store::StoreConfig;

use self::{model::*, replica::*};
use crate::world::{SHARD, rest, runtime, tiny};

const METERS_EACH: i64 = 24;

/// One replica is sent every batch and keeps its disk. The other is unlucky.
struct Story {
    random: Random,
    model: Model,
    steady: Replica,
    unlucky: Replica,
    clock: i64,
    values: i64,
    asks_for_proofs: bool,
    /// If the replicas take each other's lists, how often they have.
    lists_shipped: Option<usize>,
}

impl Story {
    async fn new(seed: u64, key: &[usize]) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let mut start = async || {
            let config = StoreConfig {
                block_rows: [16, 400, 1 << 20][random.random_range(0..3)],
                tile_rows: [100, 1 << 19][random.random_range(0..2)],
                segment_batches: [4, 16][random.random_range(0..2)],
                masks_budget_bytes: [1 << 10, 16 << 10, 64 << 20][random.random_range(0..3)],
                ..tiny()
            };
            Replica::start(MemoryMachine::new(random.random()), config).await
        };
        let (steady, unlucky) = (start().await, start().await);
        let model = Model::new(key, (!seed.is_multiple_of(3)).then_some(VERSION));
        Self {
            random,
            model,
            steady,
            unlucky,
            clock: 0,
            values: 0,
            asks_for_proofs: false,
            lists_shipped: None,
        }
    }

    fn row(&mut self, meter: i64, time: i64, is_usual: bool) -> Row {
        self.values += 1;
        let version = [Some(1), None, Some(0), Some(2), Some(1)]
            [if is_usual { 0 } else { self.random.random_range(0..5) }];
        let district = if is_usual { meter / METERS_EACH } else { self.random.random_range(0..3) };
        Row { value: self.values, meter, time, version, district }
    }

    /// A collector's round, which may be late or come again, and may have corrections.
    async fn save(&mut self) {
        let producer = self.random.random_range(0..2);
        let (is_usual, earliest) =
            (self.random.random_bool(0.7), self.model.table.watermark.0.max(0));
        self.clock += i64::from(is_usual);
        let time =
            if is_usual { self.clock } else { self.random.random_range(earliest..=self.clock) };
        let mut rows = Vec::new();
        let share = [0.95, 0.95, 0.95, 0.1][self.random.random_range(0..4)];
        for meter in producer * METERS_EACH..(producer + 1) * METERS_EACH {
            if rows.is_empty() || self.random.random_bool(share) {
                rows.push(self.row(meter, time, is_usual));
            }
        }
        for _ in 0..[0, 0, 1, 3][self.random.random_range(0..4)] {
            let other = rows[self.random.random_range(0..rows.len())];
            let (meter, time) = (
                self.random.random_range(0..2 * METERS_EACH),
                self.random.random_range(earliest..=self.clock),
            );
            let row = match self.random.random_range(0..6) {
                0 => other,
                1 => self.row(other.meter, other.time, false),
                _ => self.row(meter, time, false),
            };
            rows.insert(self.random.random_range(0..=rows.len()), row);
        }
        let batch = self.model.save(producer as u64, rows);
        self.steady.put(batch).await;
        if self.random.random_bool(0.85) {
            self.unlucky.put(batch).await;
        }
    }

    /// Adds a snapshot to the ledger.
    async fn commit(&mut self) {
        let Self { random, model, .. } = self;
        let before = model.newest;
        model.newest.0 += random.random_range(1..3);
        let any_batch =
            (!model.batches.is_empty()).then(|| random.random_range(0..model.batches.len()));
        let key = model.table.spec.primary_key.as_ref().unwrap();
        let (has_meter, has_time) = (key.columns != [TIME], key.columns.contains(&TIME));
        match (random.random_range(0..100), any_batch) {
            (0..12, Some(nth)) => {
                model.retract(if random.random() {
                    nth
                } else {
                    nth.max(model.batches.len().saturating_sub(3))
                });
                if random.random() {
                    self.save().await;
                }
            }
            (12..20, _) if has_meter => {
                let read = Snapshot(before.0.saturating_sub(random.random_range(0..12)));
                model.delete(Some(random.random_range(0..2 * METERS_EACH)), read);
            }
            (20, _) if random.random_bool(0.3) => model.delete(None, model.newest.previous()),
            (21..24, _) if model.removals.erased == model.removals.erasing => model.order_erasure(),
            (24..32, _) if self.steady.erased() == model.removals.erasing => model.forget_erased(),
            (32..34, _) if has_time => {
                let watermark = RetentionWatermark(random.random_range(0..=self.clock / 2));
                model.table.watermark = model.table.watermark.max(watermark);
            }
            (34, Some(nth)) if model.batches[nth].retracted.is_none() => model.give_up(nth),
            (35, _) => model.add_column(),
            _ => {
                for _ in 0..[1, 1, 1, 3][random.random_range(0..4)] {
                    self.save().await;
                }
            }
        }
    }

    async fn run(&mut self) {
        let mut old_disk = self.unlucky.machine.image();
        self.steady.feed(&self.model);
        for _ in 0..60 {
            self.commit().await;
            let Self { random, model, steady, unlucky, asks_for_proofs, lists_shipped, .. } = self;
            steady.feed(model);
            let through = random.random_range(model.removals.erasing.0..=model.newest.0);
            let through = if random.random() { through } else { model.newest.0 };
            let after = random
                .random_range(model.removals.erasing.0..=through)
                .max(through.saturating_sub([3, 999][random.random_range(0..2)]));
            let span = Span { after: Snapshot(after), through: Snapshot(through) };
            match random.random_range(0..24) {
                0..4 => steady.check(model, span).await.unwrap(),
                4..8 => {
                    unlucky.feed(model);
                    unlucky.repair(steady).await;
                    let _ = unlucky.check(model, span).await;
                }
                8..11 => unlucky.feed(model),
                11..15 => {
                    tokio::time::sleep(Duration::from_millis(random.random_range(0..2500))).await
                }
                15 => {
                    steady.restart(steady.machine.power_loss()).await;
                    steady.feed(model);
                }
                16 => unlucky.restart(unlucky.machine.power_loss()).await,
                17 => old_disk = unlucky.machine.image(),
                18 if random.random() => {
                    unlucky.restart(unlucky.machine.restart_from(old_disk.clone())).await
                }
                19 => {
                    let files = unlucky.machine.image().files.into_keys();
                    let files = Vec::from_iter(
                        files.filter(|it| it.contains("superseded/") || it.ends_with(".segment")),
                    );
                    files
                        .get(random.random_range(0..=files.len()))
                        .map(|path| unlucky.machine.flip_bit(path));
                }
                _ => {}
            }
            if let Some(count) = lists_shipped.as_mut().filter(|_| random.random_bool(0.5)) {
                if random.random_bool(0.1) {
                    unlucky.restart(MemoryMachine::new(random.random())).await;
                }
                if random.random() {
                    unlucky.feed(model);
                    unlucky.repair(steady).await;
                }
                tokio::time::sleep(Duration::from_millis(random.random_range(1..900))).await;
                let (to, from) = if random.random_bool(0.8) {
                    (&*unlucky, &*steady)
                } else {
                    (&*steady, &*unlucky)
                };
                *count += usize::from(to.take_marks(from).await.is_ok());
            }
            if *asks_for_proofs {
                steady.proven_meters(model).await;
                unlucky.feed(model);
                unlucky.proven_meters(model).await;
            }
        }
        let Self { model, steady, unlucky, .. } = &*self;
        rest().await;
        unlucky.check_recovers(model, steady).await;
        steady.check_recovers(model, steady).await;
        assert_eq!(steady.erased(), model.removals.erasing);
        for replica in [steady, unlucky] {
            let reader = replica.store.local_reader(SHARD).unwrap();
            (0..model.newest.0)
                .step_by(7)
                .for_each(|since| check_reports(model, &reader, Snapshot(since)));
        }
    }
}

impl Story {
    /// The steady replica hears of many snapshots at once, a third of them retractions. Its steps may fail midway, and
    /// be overtaken by an erasure before they are tried again.
    async fn run_behind(&mut self) {
        self.steady.feed(&self.model);
        for _ in 0..8 {
            for _ in 0..self.random.random_range(1..24) {
                self.commit().await;
                let count = self.model.batches.len();
                if count > 0 && self.random.random_bool(0.4) {
                    let first = if self.random.random() { 0 } else { count.saturating_sub(4) };
                    self.model.newest.0 += 1;
                    self.model.retract(self.random.random_range(first..count));
                }
            }
            let Self { random, model, steady, .. } = self;
            if random.random() {
                steady
                    .machine
                    .fail_reads_at_random(["verdicts.sort", ".sort"][random.random_range(0..2)]);
                steady.feed(model);
                tokio::time::sleep(Duration::from_millis(random.random_range(400..1500))).await;
                if random.random() && model.removals.erased == model.removals.erasing {
                    model.newest.0 += 1;
                    let (before, last) = (model.removals.erasing, model.newest.0);
                    let through = Snapshot(random.random_range(before.0..last));
                    let retracted = model.batches.iter().filter_map(|batch| batch.retracted);
                    let erasing = retracted.filter(|at| *at <= through).fold(before, Snapshot::max);
                    (model.removals.erasing, model.removals.version) = (erasing, model.newest);
                }
                steady.machine.fail_reads(None);
            }
            steady.feed(model);
            rest().await;
            let first = model.removals.erasing.0;
            for through in first.max(model.newest.0.saturating_sub(40))..=model.newest.0 {
                let after = Snapshot(through.saturating_sub(random.random_range(1..6)).max(first));
                steady.check(model, Span { after, through: Snapshot(through) }).await.unwrap();
            }
        }
    }
}

fn seeds() -> std::ops::Range<u64> {
    std::env::var("SEEDS").map_or(0..8, |range| {
        let (first, end) = range.split_once("..").expect("SEEDS is a range");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

fn for_seeds(key: &[usize]) {
    for seed in seeds() {
        println!("seed {seed}");
        runtime().block_on(async { Story::new(seed, key).await.run().await });
    }
}

#[test]
fn a_meter_and_a_time_have_one_winner() {
    for_seeds(&[METER, TIME]);
}

#[test]
fn a_step_with_many_retractions_is_right_about_each_of_its_snapshots() {
    for seed in seeds() {
        println!("seed {seed}");
        let key: &[usize] = if seed.is_multiple_of(2) { &[METER, TIME] } else { &[NAME] };
        runtime().block_on(async { Story::new(seed, key).await.run_behind().await });
    }
}

#[test]
fn no_fault_lets_a_row_that_has_gone_prove_its_series() {
    for seed in 0..8 {
        runtime().block_on(async {
            Story { asks_for_proofs: true, ..Story::new(seed, &[METER, TIME]).await }.run().await
        });
    }
}

#[test]
fn a_key_of_texts_and_numbers_has_one_winner() {
    for_seeds(&[TIME, NAME, METER]);
}

#[test]
fn a_key_without_a_time_has_one_winner() {
    for_seeds(&[NAME]);
}

#[test]
fn a_key_that_is_only_a_time_has_one_winner() {
    for_seeds(&[TIME]);
}
