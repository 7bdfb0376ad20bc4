//! A shard says of which series it has rows, and never on the word of a row that is not there for good.

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::{ArrayRef, Int64Array};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use tallyfold_host::MemoryMachine;
use tallyfold_model::*;
use tallyfold_store::StoreConfig;

use super::{model::*, replica::*};
use crate::world::{SHARD, rest, tiny};

const SECOND: i64 = 1_000_000;

/// Commits one reading of some meters, and gives the batch's place in the model.
async fn save(model: &mut Model, replica: &Replica, meters: &[i64], seconds: i64) -> usize {
    let row = |&meter| Row { value: 0, meter, time: seconds * SECOND, version: None, district: 0 };
    model.newest.0 += 1;
    replica.put(model.save(0, meters.iter().map(row).collect())).await;
    model.batches.len() - 1
}

async fn start(machine: u64) -> (Model, Replica) {
    let config = StoreConfig { block_rows: 1000, ..tiny() };
    (Model::new(&[METER, TIME], None), Replica::start(MemoryMachine::new(machine), config).await)
}

#[tokio::test(start_paused = true)]
async fn only_a_committed_copy_proves_its_series() {
    let (mut model, replica) = start(0).await;
    save(&mut model, &replica, &[1, 2], 10).await;
    replica.feed(&model);
    save(&mut model, &replica, &[2, 3], 20).await;
    rest().await;
    assert_eq!(replica.proven_meters(&model).await, BTreeSet::from([1, 2]));
    replica.feed(&model);
    rest().await;
    assert_eq!(replica.proven_meters(&model).await, BTreeSet::from([1, 2, 3]));
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_proves_nothing_by_rows_that_have_been_erased_since() {
    let (mut model, mut replica) = start(0).await;
    for round in 0..9 {
        save(&mut model, &replica, &[1, 2, 3], 10 + round).await;
    }
    replica.check_recovers(&model, &replica).await;
    replica.restart(replica.machine.power_loss()).await;
    model.newest.0 += 1;
    model.delete(Some(2), model.newest.previous());
    model.order_erasure();
    // The question comes before the ledger has been heard.
    let feed = async {
        rest().await;
        replica.feed(&model);
    };
    assert_eq!(tokio::join!(replica.proven_meters(&model), feed).0, BTreeSet::from([1, 3]));
    replica.check_recovers(&model, &replica).await;
    assert_eq!(replica.proven_meters(&model).await, BTreeSet::from([1, 3]));
}

#[tokio::test(start_paused = true)]
async fn a_proof_ends_in_the_moment_in_which_its_erasure_is_ordered() {
    let (mut model, replica) = start(0).await;
    save(&mut model, &replica, &[1, 2], 10).await;
    replica.check_recovers(&model, &replica).await;
    let meter: [ArrayRef; 1] = [Arc::new(Int64Array::from(vec![2]))];
    assert!(replica.store.has_series(SHARD, &meter, 1).await.value(0));
    model.newest.0 += 1;
    model.delete(Some(2), model.newest.previous());
    model.order_erasure();
    replica.feed(&model);
    assert!(!replica.store.has_series(SHARD, &meter, 1).await.value(0));
}

/// The shard is asked at once after each change, and with so few rows it must know of just the right meters.
#[tokio::test(start_paused = true)]
async fn proofs_follow_erasures_expiry_losses_and_restarts() {
    for seed in 0..20 {
        let ((mut model, mut replica), mut random) =
            (start(seed).await, Random::seed_from_u64(seed));
        for seconds in 10..70 {
            let meters = [0; 3].map(|_| random.random_range(0..40));
            let newest = save(&mut model, &replica, &meters, seconds).await;
            replica.check_recovers(&model, &replica).await;
            model.newest.0 += 1;
            let any = random.random_range(0..=newest);
            match random.random_range(0..8) {
                0 => model.delete(Some(meters[0]), model.newest.previous()),
                1 => model.retract(any),
                2 if model.batches[any].retracted.is_none() => model.give_up(any),
                3 => {
                    let watermark = RetentionWatermark(random.random_range(0..seconds) * SECOND);
                    model.table.watermark = model.table.watermark.max(watermark);
                }
                4 => replica.restart(replica.machine.power_loss()).await,
                _ => {}
            }
            model.order_erasure();
            replica.feed(&model);
            replica.proven_meters(&model).await;
            rest().await;
            let left = model.meters_left_at(model.newest);
            assert_eq!(replica.proven_meters(&model).await, left, "seed {seed}");
        }
    }
}
