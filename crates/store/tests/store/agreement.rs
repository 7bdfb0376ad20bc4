//! No replica deletes a row until another has worked out the same remains from its own disk.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use arrow::{
    array::{AsArray, BooleanArray},
    datatypes::Int64Type,
};
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use tallyfold_codec::{Condition, Expression};
use tallyfold_model::*;
use tallyfold_store::{Peers, RemovalNews, SegmentSpans, Store, TrimCheck, TrimVerdict};

use crate::{doubts::go_on_alone, erasure::*, world::*};

/// The other replicas, as one of them reaches them.
struct Wires {
    stores: Vec<Store>,
    me: NodeId,
    is_cut: Arc<AtomicBool>,
}

impl Peers for Wires {
    fn of(&self, _: Shard) -> Vec<NodeId> {
        (0..self.stores.len() as u32).map(NodeId).filter(|&peer| peer != self.me).collect()
    }

    fn ask(&self, peer: NodeId, check: TrimCheck) -> BoxFuture<'_, Result<TrimVerdict>> {
        match self.is_cut.load(Relaxed) {
            true => async { Err(Error::unavailable("it is out of reach")) }.boxed(),
            false => self.stores[peer.0 as usize].check_trim(self.me, check).boxed(),
        }
    }

    fn exchange_spans(&self, peer: NodeId, own: SegmentSpans) -> BoxFuture<'_, Result<Vec<Span>>> {
        let reply = match self.is_cut.load(Relaxed) {
            true => Err(Error::unavailable("it is out of reach")),
            false => Ok(self.stores[peer.0 as usize].exchange_spans(&own)),
        };
        async { reply }.boxed()
    }
}

/// Three empty replicas, and a switch that cuts them all off from each other.
async fn replicas() -> (Vec<World>, Arc<AtomicBool>) {
    let worlds = join_all((0..3).map(World::new)).await;
    let stores = Vec::from_iter(worlds.iter().map(|world| world.store.clone()));
    let is_cut = Arc::<AtomicBool>::default();
    for (store, me) in stores.iter().zip((0..).map(NodeId)) {
        store.agree_with(Box::new(Wires { stores: stores.clone(), me, is_cut: is_cut.clone() }));
    }
    (worlds, is_cut)
}

async fn go_on(worlds: &[World]) {
    join_all(worlds.iter().map(go_on_alone)).await;
}

/// Tells a store of a deletion, which it will always take to be of other ids.
fn mislead(world: &World, delete: &Delete, takes: fn(i64) -> bool) {
    let test = Expression::new(vec![0], move |columns, _| {
        Ok(Arc::new(BooleanArray::from_unary(columns[0].as_primitive::<Int64Type>(), takes)))
    });
    let news = RemovalNews {
        removals: Arc::new(delete.removals.clone()),
        schema: table().arrow_schema(),
        compile: Arc::new(move |_| Ok(vec![Condition::new(test.clone())])),
    };
    world.store.remove_rows(SHARD, news);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_always_picks_the_wrong_rows_erases_nothing_and_holds_up_no_other() {
    let mistakes: [fn(i64) -> bool; 3] = [|id| id == 0, |_| true, |_| false];
    // Two batches are still in the log, and four are in a segment.
    for (mistake, batches) in mistakes.into_iter().flat_map(|it| [(it, 2), (it, 4)]) {
        let (mut worlds, _) = replicas().await;
        join_all(worlds.iter_mut().map(|world| world.save(batches))).await;
        rest().await;
        let delete = Vec::from_iter(worlds.iter_mut().map(Delete::order)).remove(0);
        mislead(&worlds[0], &delete, mistake);
        worlds[1..].iter().for_each(|world| _ = delete.tell(world));
        go_on(&worlds).await;

        assert!((0..batches).all(|serial| is_on_disk(&worlds[0], serial)), "rows are lost");
        assert!(!delete.is_erased(&worlds[0]));
        for world in &worlds[1..] {
            assert!(delete.is_erased(world) && !is_on_disk(world, VICTIM));
            assert_eq!(answer(world), Some(rows_left(world)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_reaches_no_peer_goes_on_flushing_and_erases_once_it_does() {
    let (mut worlds, is_cut) = replicas().await;
    join_all(worlds.iter_mut().map(|world| world.save(2))).await;
    is_cut.store(true, Relaxed);
    let delete = Vec::from_iter(worlds.iter_mut().map(Delete::order)).remove(0);
    worlds.iter().for_each(|world| _ = delete.tell(world));
    join_all(worlds.iter_mut().map(|world| world.save(6))).await;
    go_on(&worlds).await;
    for world in &worlds {
        assert!(!delete.is_erased(world) && is_on_disk(world, VICTIM));
        assert_eq!(world.status().segments, 2);
        assert_eq!(answer(world), Some(rows_left(world)));
    }

    is_cut.store(false, Relaxed);
    go_on(&worlds).await;
    assert!(worlds.iter().all(|world| delete.is_erased(world) && !is_on_disk(world, VICTIM)));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_hears_late_is_checked_by_peers_that_have_no_removed_row_left() {
    let (mut worlds, _) = replicas().await;
    join_all(worlds.iter_mut().map(|world| world.save(6))).await;
    let delete = Vec::from_iter(worlds.iter_mut().map(Delete::order)).remove(0);
    for told in [&worlds[1..], &worlds[..1]] {
        told.iter().for_each(|world| _ = delete.tell(world));
        go_on(told).await;
        assert!(told.iter().all(|world| delete.is_erased(world) && !is_on_disk(world, VICTIM)));
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_copy_of_a_batch_is_trimmed_although_no_peer_can_check_it() {
    let (mut worlds, _) = replicas().await;
    worlds[0].save(6).await;
    worlds[1..].iter_mut().for_each(|world| world.miss(6));
    let delete = Vec::from_iter(worlds.iter_mut().map(Delete::order)).remove(0);
    worlds.iter().for_each(|world| _ = delete.tell(world));
    go_on(&worlds).await;
    assert!(delete.is_erased(&worlds[0]));
    assert_eq!(answer(&worlds[0]), Some(rows_left(&worlds[0])));
}
