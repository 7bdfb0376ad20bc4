//! A list that was shipped is as good as one that was worked out, and one that may not be is refused.

use std::time::Duration;

use bytes::Bytes;
use tallyfold_host::MemoryMachine;
use tallyfold_model::*;
use tallyfold_store::StoreConfig;

use super::{
    Story,
    model::*,
    replica::*,
    stories::{corrected, files_of_list, paged},
};
use crate::world::{SHARD, rest, runtime};

#[test]
fn replicas_that_take_each_others_lists_have_the_models_winners() {
    let keys = [&[METER, TIME][..], &[TIME, NAME, METER], &[NAME], &[TIME]];
    let mut shipped = 0;
    for (seed, key) in super::seeds().zip(keys.into_iter().cycle()) {
        println!("seed {seed}");
        runtime().block_on(async {
            let mut story = Story { lists_shipped: Some(0), ..Story::new(seed, key).await };
            story.run().await;
            shipped += story.lists_shipped.unwrap();
        });
    }
    assert!(shipped > 50, "{shipped}");
}

/// A holder with many pages, and a new replica that has heard of its batches.
async fn holder_and_newcomer() -> (Model, Replica, Replica) {
    let config = StoreConfig { block_rows: 100, ..paged() };
    let (model, holder) = corrected(20, 64, config.clone()).await;
    let newcomer = Replica::start(MemoryMachine::new(1), config).await;
    newcomer.feed(&model);
    rest().await;
    (model, holder, newcomer)
}

#[tokio::test(start_paused = true)]
async fn a_new_replica_answers_by_a_shipped_list_without_resolving_and_after_a_restart() {
    let (model, holder, mut newcomer) = holder_and_newcomer().await;
    assert!(newcomer.store.has_fallen_behind(SHARD) && !holder.store.has_fallen_behind(SHARD));
    newcomer.take_marks(&holder).await.unwrap();
    assert!(!newcomer.store.has_fallen_behind(SHARD));
    newcomer.repair(&holder).await;
    assert_eq!(newcomer.store.resolved(SHARD), model.newest);
    rest().await;
    assert!(files_of_list(&newcomer).len() > 4);
    newcomer.restart(newcomer.machine.power_loss()).await;
    newcomer.feed(&model);
    newcomer.check(&model, Span::through(model.newest)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn replicas_that_want_each_others_lists_do_not_wait_for_each_other() {
    let (_, holder, _) = holder_and_newcomer().await;
    let incoming = holder.store.receive_marks(SHARD).await.unwrap();
    let offer = tokio::time::timeout(Duration::from_secs(1), holder.store.offer_marks(SHARD));
    assert_eq!(offer.await.unwrap().unwrap_err().code, Code::Unavailable);
    drop(incoming);
    holder.store.offer_marks(SHARD).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_incomplete_list_is_refused_and_the_resolver_goes_on() {
    let (model, holder, newcomer) = holder_and_newcomer().await;
    let flipped = |bytes: &Bytes, at: usize| {
        let mut bytes = bytes.to_vec();
        bytes[at] ^= 1;
        Bytes::from(bytes)
    };
    let offer = holder.store.offer_marks(SHARD).await.unwrap();
    let mut incoming = newcomer.store.receive_marks(SHARD).await.unwrap();
    for at in 0..offer.len() {
        assert_eq!(incoming.consider(flipped(&offer, at)).await.unwrap_err().code, Code::Corrupt);
        assert!(incoming.install().is_err());
    }
    incoming.consider(offer).await.unwrap();
    for (nth, hash) in incoming.missing_pages().await.unwrap().into_iter().enumerate() {
        let page = holder.store.read_marks(SHARD, hash).await.unwrap().unwrap();
        assert_eq!(incoming.put(hash, flipped(&page, 0)).await.unwrap_err().code, Code::Corrupt);
        if nth > 0 {
            incoming.put(hash, page).await.unwrap();
        }
    }
    assert!(incoming.install().is_err());
    drop(incoming);
    newcomer.check_recovers(&model, &holder).await;
}

#[tokio::test(start_paused = true)]
async fn a_list_waits_until_its_receiver_has_heard_what_the_holder_has() {
    let events: [fn(&mut Model); 4] = [
        |model| model.newest.0 += 1,
        |model| model.table.watermark = RetentionWatermark(9),
        |model| model.give_up(5),
        |model| model.order_erasure(),
    ];
    for (nth, event) in events.into_iter().enumerate() {
        let (mut model, holder, newcomer) = holder_and_newcomer().await;
        model.newest.0 += 1;
        model.retract(3);
        model.newest.0 += 1;
        newcomer.feed(&model);
        event(&mut model);
        holder.feed(&model);
        rest().await;
        assert!(newcomer.take_marks(&holder).await.is_err(), "event {nth}");
        newcomer.feed(&model);
        rest().await;
        newcomer.take_marks(&holder).await.unwrap();
        newcomer.check_recovers(&model, &holder).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_erased_a_key_takes_no_list_that_may_have_it() {
    let (mut model, holder, newcomer) = holder_and_newcomer().await;
    newcomer.repair(&holder).await;
    model.newest.0 += 1;
    model.delete(Some(0), model.newest.previous());
    model.newest.0 += 1;
    model.order_erasure();
    newcomer.feed(&model);
    rest().await;
    assert_eq!(newcomer.erased(), model.removals.erasing);
    assert!(newcomer.take_marks(&holder).await.is_err());
    rest().await;
    assert_eq!((newcomer.erased(), files_of_list(&newcomer).len()), (model.removals.erasing, 1));
}

#[tokio::test(start_paused = true)]
async fn a_list_that_has_passed_over_expired_rows_waits_for_that_watermark() {
    let (mut model, holder, newcomer) = holder_and_newcomer().await;
    model.table.watermark = RetentionWatermark(9);
    // The holder has no time to sweep its list, which would record the watermark.
    holder.feed(&model);
    assert!(newcomer.take_marks(&holder).await.is_err());
    newcomer.check_recovers(&model, &holder).await;
}

#[tokio::test(start_paused = true)]
async fn no_list_is_offered_amid_a_step_that_has_failed() {
    let (mut model, holder, newcomer) = holder_and_newcomer().await;
    let rows = model.batches.iter().flat_map(|batch| &batch.rows);
    let edits = Vec::from_iter(rows.map(|row| Row { value: row.value + 2_000_000, ..*row }));
    model.newest.0 += 1;
    holder.put(model.save(1, edits)).await;
    holder.machine.set_capacity(Some(0));
    holder.feed(&model);
    newcomer.feed(&model);
    rest().await;
    assert!(holder.store.resolved(SHARD) < model.newest);
    assert!(newcomer.take_marks(&holder).await.is_err());
    holder.machine.set_capacity(None);
    newcomer.check_recovers(&model, &holder).await;
}
