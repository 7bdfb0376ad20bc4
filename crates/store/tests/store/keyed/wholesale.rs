//! Updates of more rows than a few searches can find.

use super::*;

const METERS: i64 = 40;
const TIMES: i64 = 24;

/// A search takes 32 keys, so a step sorts none or more than 256.
fn cramped() -> StoreConfig {
    StoreConfig { masks_budget_bytes: 16 << 10, ..tiny() }
}

async fn save(model: &mut Model, replica: &Replica, keys: impl Iterator<Item = (i64, i64)>) {
    let first = model.batches.len() as i64 * 100_000;
    let row = |((meter, time), value)| Row { value, meter, time, version: None, district: 0 };
    replica.put(model.save(0, keys.zip(first..).map(row).collect())).await;
}

/// The readings of some meters at all times.
fn day(meters: std::ops::Range<i64>) -> impl Iterator<Item = (i64, i64)> {
    meters.flat_map(|meter| (1..=TIMES).map(move |time| (meter, time)))
}

/// One step has an update in several batches, and before and after it corrections, repeats, late rows and removals.
async fn update_amid_others(model: &mut Model, replica: &Replica, random: &mut Random) {
    let update = random.random_range(0..3);
    for nth in 0..3 {
        model.newest.0 += 1;
        if nth == update {
            let (meters, share) =
                (random.random_range(1..=3) * METERS, random.random_range(0.5..1.0));
            for first in (0..meters).step_by(20) {
                let keys = day(first..first + 20).filter(|_| random.random_bool(share));
                save(model, replica, keys).await;
            }
        } else if random.random_bool(0.1) {
            model.delete(Some(random.random_range(0..METERS)), model.newest.previous());
        } else if random.random_bool(0.1) && !model.batches.is_empty() {
            model.retract(random.random_range(0..model.batches.len()));
        }
        for _ in 0..random.random_range(0..3) {
            let any = |_| (random.random_range(0..METERS), random.random_range(0..TIMES + 3));
            save(model, replica, (0..30).map(any)).await;
        }
    }
}

#[test]
fn updates_amid_other_changes_leave_one_winner_at_every_snapshot() {
    for seed in seeds() {
        println!("seed {seed}");
        runtime().block_on(async {
            let mut random = Random::seed_from_u64(seed);
            let mut model = Model::new(&[METER, TIME], None);
            let config = StoreConfig { block_rows: [100, 1 << 20][seed as usize % 2], ..cramped() };
            let mut replica = Replica::start(MemoryMachine::new(seed), config).await;
            for _ in 0..5 {
                let after = model.newest;
                update_amid_others(&mut model, &replica, &mut random).await;
                replica.feed(&model);
                for through in (after.0 + 1..=model.newest.0).rev().map(Snapshot) {
                    replica.check(&model, Span { after, through }).await.unwrap();
                }
                match random.random_range(0..4) {
                    0 => rest().await,
                    1 => replica.restart(replica.machine.power_loss()).await,
                    _ => {}
                }
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_of_a_day_reads_neither_its_rows_twice_nor_the_updates_before_the_last() {
    let costs = async |version_column| {
        let mut model = Model::new(&[METER, TIME], version_column);
        let sizes = StoreConfig { quiet_segment_bytes: u64::MAX, ..StoreConfig::default() };
        let config = StoreConfig { masks_budget_bytes: 64 << 10, ..sizes };
        let replica = Replica::start(MemoryMachine::new(0), config).await;
        let mut costs = Vec::new();
        for _ in 0..6 {
            model.newest.0 += 1;
            // Its batches share their cohorts and times, so the index takes each for a rival of the others.
            let batches = if model.batches.is_empty() { 1 } else { 4 };
            for nth in 0..batches {
                let keys = day(0..5 * METERS).filter(|(meter, _)| meter % batches == nth);
                save(&mut model, &replica, keys).await;
            }
            let before = replica.machine.read_bytes();
            replica.feed(&model);
            replica.reader(&model, model.newest).await.unwrap();
            costs.push(replica.machine.read_bytes() - before);
        }
        costs
    };
    let (wholesale, sorted) = (costs(None).await, costs(Some(VERSION)).await);
    assert!(2 * wholesale[5] < sorted[5], "{wholesale:?} and {sorted:?}");
    assert!(wholesale[5] < 2 * wholesale[1], "{wholesale:?}");
}
