//! Corrections among many rows find their rivals by point reads, and get the winners of the plain model.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use tallyfold_host::MemoryMachine;
use tallyfold_model::*;
use tallyfold_store::StoreConfig;

use super::{model::*, replica::*};
use crate::world::{rest, tiny};

const METERS_EACH: i64 = 900;
const ROUNDS_A_BATCH: i64 = 10;

struct Fleet {
    model: Model,
    replica: Replica,
    random: Random,
    rounds: i64,
    values: i64,
}

impl Fleet {
    /// Two collectors, each of which has sent two batches of many rounds.
    async fn new(seed: u64, model: Model, is_flushed: bool) -> Self {
        let config = StoreConfig {
            block_rows: 1 << 17,
            segment_batches: if is_flushed { 4 } else { 1000 },
            quiet_segment_bytes: u64::MAX,
            ..tiny()
        };
        let replica = Replica::start(MemoryMachine::new(seed), config).await;
        let random = Random::seed_from_u64(seed);
        let mut fleet = Self { model, replica, random, rounds: 0, values: 0 };
        for _ in 0..2 {
            fleet.report(ROUNDS_A_BATCH).await;
        }
        rest().await;
        fleet
    }

    fn row(&mut self, meter: i64, time: i64, version: i64) -> Row {
        self.values += 1;
        let value = self.values * self.values * 7919 % 1_000_003;
        Row { value, meter, time, version: Some(version), district: meter / METERS_EACH }
    }

    /// Some lose to the rows that they correct, and a few correct each other.
    fn corrections(&mut self, count: usize) -> Vec<Row> {
        let correction = |_| {
            let meter = self.random.random_range(0..2 * METERS_EACH) / 20 * 20;
            let (time, version) =
                (self.random.random_range(0..self.rounds), self.random.random_range(0..3));
            self.row(meter, time, version)
        };
        (0..count).map(correction).collect()
    }

    async fn save(&mut self, producer: u64, rows: Vec<Row>) {
        self.model.newest.0 += 1;
        self.replica.put(self.model.save(producer, rows)).await;
        self.replica.feed(&self.model);
    }

    async fn report(&mut self, rounds: i64) {
        self.rounds += rounds;
        for collector in 0..2 {
            let mut rows = Vec::new();
            for time in self.rounds - rounds..self.rounds {
                for meter in collector * METERS_EACH..(collector + 1) * METERS_EACH {
                    if self.random.random_range(0..50) > 0 {
                        rows.push(self.row(meter, time, 1));
                    }
                }
            }
            rows.extend(self.corrections(30));
            self.save(collector as u64, rows).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn point_reads_find_the_winners_of_the_plain_model() {
    for seed in 0..6 {
        println!("seed {seed}");
        let key: &[usize] = if seed % 4 < 2 { &[METER, TIME] } else { &[TIME, NAME] };
        let model = Model::new(key, (seed < 4).then_some(VERSION));
        let mut fleet = Fleet::new(seed, model, seed % 2 == 0).await;
        for step in 0..8 {
            let Fleet { model, replica, .. } = &mut fleet;
            let after = model.newest;
            model.newest.0 += 1;
            match step {
                1 => model.delete(Some(40), after),
                2 => model.retract(model.batches.len() - 1),
                3 => replica.restart(replica.machine.power_loss()).await,
                4 => model.add_column(),
                5 => model.order_erasure(),
                _ => {}
            }
            fleet.replica.check_recovers(&fleet.model, &fleet.replica).await;
            let after = fleet.model.newest;
            fleet.report(1).await;
            let edits = fleet.corrections(100);
            fleet.save(2, edits).await;
            let span = Span { after, through: fleet.model.newest };
            fleet.replica.check(&fleet.model, span).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_reads_about_a_page_wherever_its_rival_lies() {
    for is_flushed in [false, true] {
        let mut fleet = Fleet::new(0, Model::new(&[METER, TIME], Some(VERSION)), is_flushed).await;
        let mut read_bytes = Vec::new();
        for meter in [1, 301] {
            let row = fleet.row(meter, 3, 2);
            fleet.save(2, vec![row]).await;
            let before = fleet.replica.machine.read_bytes();
            fleet.replica.reader(&fleet.model, fleet.model.newest).await.unwrap();
            read_bytes.push(fleet.replica.machine.read_bytes() - before);
        }
        assert!(read_bytes[1] < 2500, "{read_bytes:?}, flushed: {is_flushed}");
        let span = Span { after: Snapshot(4), through: fleet.model.newest };
        fleet.replica.check(&fleet.model, span).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn rivals_are_found_before_the_commit_and_again_if_anything_comes_between() {
    let mut read_bytes = Vec::new();
    for (between, is_flushed) in (0..7).flat_map(|it| [(it, false), (it, true)]) {
        println!("case {between}, flushed: {is_flushed}");
        let model = Model::new(&[METER, TIME], (!is_flushed).then_some(VERSION));
        let mut fleet = Fleet::new(0, model, is_flushed).await;
        let earlier = fleet.corrections(300);
        fleet.save(3, earlier).await;
        fleet.replica.reader(&fleet.model, fleet.model.newest).await.unwrap();
        let (after, mut edits) = (fleet.model.newest, fleet.corrections(400));
        edits.sort_by_key(|row| (row.meter, row.time));
        edits.dedup_by_key(|row| (row.meter, row.time));
        fleet.model.save(2, edits);
        let mut waiting = fleet.model.batches.pop().unwrap();
        fleet.replica.put(&waiting).await;
        rest().await;

        let (mut rivals, model) = (fleet.corrections(100), &mut fleet.model);
        // These need an election, which takes none of the rows that were found ahead.
        rivals.extend_from_within(..50);
        model.newest.0 += 1;
        match between {
            1 => fleet.replica.put(model.save(3, rivals)).await,
            2 | 3 => model.retract(model.batches.len() - 1),
            4 => model.delete(Some(40), after),
            5 => model.add_column(),
            6 => model.give_up(model.batches.len() - 1),
            _ => {}
        }
        let Fleet { model, replica, .. } = &mut fleet;
        if between == 3 {
            model.order_erasure();
        }
        replica.follow(model);
        replica.reader(model, model.newest).await.unwrap();
        model.newest.0 += 1;
        waiting.entry.snapshot = model.newest;
        let before = replica.machine.read_bytes();
        model.batches.push(waiting);
        replica.feed(model);
        replica.reader(model, model.newest).await.unwrap();
        read_bytes.extend(is_flushed.then(|| replica.machine.read_bytes() - before));
        for after in [after.max(model.removals.erasing), model.newest.previous()] {
            replica.check(model, Span { after, through: model.newest }).await.unwrap();
        }
    }
    assert!(2 * read_bytes[0] < read_bytes[5], "{read_bytes:?} after the commit");
}

#[tokio::test(start_paused = true)]
async fn a_page_of_marks_that_outgrows_the_cache_is_not_read_for_each_key() {
    const ROWS: i64 = 2000;
    for segment_batches in [2, 1000] {
        let config = StoreConfig { masks_budget_bytes: 192 << 10, block_rows: 1 << 17, ..tiny() };
        let config = StoreConfig { segment_batches, quiet_segment_bytes: u64::MAX, ..config };
        let replica = Replica::start(MemoryMachine::new(0), config).await;
        let (model, random) = (Model::new(&[METER, TIME], Some(VERSION)), Random::seed_from_u64(0));
        let mut fleet = Fleet { model, replica, random, rounds: 0, values: 0 };
        for version in 0..4 {
            // Marks of meters in a row would take hardly a byte.
            let meters = (0..ROWS).map(|nth| 1000 * nth + nth * nth % 997);
            let rows = meters.map(|meter| fleet.row(meter, 0, version)).collect();
            let before = fleet.replica.machine.read_bytes();
            fleet.save(0, rows).await;
            fleet.replica.reader(&fleet.model, fleet.model.newest).await.unwrap();
            let bytes_a_row = (fleet.replica.machine.read_bytes() - before) / ROWS as u64;
            assert!(bytes_a_row < 500, "{bytes_a_row} bytes a row");
            rest().await;
        }
        let span = Span { after: Snapshot(2), through: fleet.model.newest };
        fleet.replica.check(&fleet.model, span).await.unwrap();
    }
}
