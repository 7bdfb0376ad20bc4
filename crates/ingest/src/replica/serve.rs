//! What a worker answers: a new copy, a peer's call for old ones, the placement controller's probe.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_ledger::{AskListed, FindUnlisted, Inventory, TakeInventory, UnlistedCopy};
use tallyfold_model::{
    Attempt, Code, Digest, Entry, Error, NodeId, Result, Shard, Snapshot, Span, Table, TableId,
    ZoneMap,
};
use tallyfold_store::{BatchCopy, CopyHash};
use tokio::time::timeout;

use super::{
    Replica, View, backpressure::AdmitRetraction, deltas::EXPANSION, pacing::AwaitTurn,
    resent::FindRivals,
};
use crate::{
    Relay, budget,
    controller::{
        erasure::ProbeErasure,
        forecasts::AskForecast,
        keys::ListKeys,
        sizes::ProbeSizes,
        survey::{Probe, ProbeFitness},
        taken,
    },
    copies::{self, Fetch, Form, Keep, Kept, TakePages},
};

/// How long a copy waits for this worker to hear of a new table or layout.
const NEWS_TIMEOUT: Duration = Duration::from_secs(3);

impl Replica {
    pub(super) fn serve(self: &Arc<Self>) {
        let replica = self.clone();
        self.net.serve(move |from, keep: Keep| replica.clone().keep(from, keep));
        let replica = self.clone();
        self.net.serve(move |_, pages: TakePages| replica.clone().take_pages(pages));
        let replica = self.clone();
        self.net.serve(move |_, probe: Probe| replica.clone().report_briefly(probe));
        self.net.serve_with(self.clone(), |replica, _, ProbeFitness(probe)| {
            std::future::ready(Ok(replica.report(&probe.0)))
        });
        self.net.serve_with(self.clone(), |replica, _, find: FindRivals| replica.rivals(find));
        self.net.serve_with(self.clone(), |replica, _, find: FindUnlisted| replica.unlisted(find));
        let store = self.store.clone();
        self.net.serve(move |_, ProbeSizes| std::future::ready(Ok(ProbeSizes::answer(&store))));
        let store = self.store.clone();
        self.net.serve(move |_, Fetch { shard, wanted, erasure }| {
            let store = store.clone();
            async move {
                let needs = Vec::from_iter(wanted.iter().map(|it| erasure.for_batch(it.snapshot)));
                let suited = Vec::from_iter(needs.iter().map(|&need| store.suits(shard, need)));
                let mut copies = store.read(shard, wanted, Fetch::PAGE_BYTES).await;
                for ((copy, need), suited) in copies.iter_mut().zip(needs).zip(suited) {
                    if !suited || !store.suits(shard, need) {
                        *copy = None;
                    }
                }
                Ok(copies)
            }
        });
        let replica = self.clone();
        self.net.serve(move |_, ProbeErasure(table)| std::future::ready(Ok(replica.erased(table))));
        let replica = self.clone();
        self.net.serve(move |_, take: TakeInventory| replica.clone().inventory(take));
        self.net.serve_with(self.clone(), |replica, _, AskForecast| {
            std::future::ready(Ok(replica.forecast()))
        });
        self.net.serve_with(self.clone(), |replica, _, ask: AwaitTurn| async move {
            Ok(replica.give_turn(ask).await)
        });
        self.net.serve_with(self.clone(), |replica, _, ask: AdmitRetraction| async move {
            Ok(replica.admit_retraction(ask).await)
        });
        self.net.serve_with(self.store.clone(), |store, _, AskListed| {
            std::future::ready(Ok(store.shards().into_iter().map(|it| store.recorded(it)).min()))
        });
        self.serve_absent_keys();
        taken::serve(&self.net, &self.store);
        self.net.serve_with(
            self.store.clone(),
            |store, _, ListKeys { shard, erased }| async move {
                store.remaining_keys(shard, erased).await
            },
        );
    }

    async fn inventory(self: Arc<Self>, take: TakeInventory) -> Result<Inventory> {
        let TakeInventory(shard, span, wants_entries) = take;
        let store = &self.store;
        // A worker that has just started or woken may not know yet that it has been released, and would
        // not list its copies among the quarantined ones.
        if !span.is_empty() && store.status(shard).is_some() {
            Relay::new(self.net.clone(), self.follower.clone()).catch_up().await?;
        }
        let manifested = self.follower.manifested(shard);
        let followed = store.followed(shard);
        let rest = Span { after: span.after.max(followed), ..span };
        let attempts = store.attempts(shard, rest).await?;
        let entries = if wants_entries { store.entries(shard, span).await? } else { Vec::new() };
        let files_quarantined = store.files_quarantined(shard);
        let quarantined = self.list_quarantined(shard, span, wants_entries).await?;
        Ok(Inventory { followed, manifested, attempts, entries, files_quarantined, quarantined })
    }

    async fn unlisted(self: Arc<Self>, find: FindUnlisted) -> Result<Vec<UnlistedCopy>> {
        let table = self.follower.catalog().tables.get(&find.shard.table).cloned();
        let table = table.ok_or_else(|| Error::unavailable("it has not heard of the table"))?;
        let shard = find.shard;
        let found = self.store.unlisted(shard, move |attempt, digest| find.wants(attempt, digest));
        let found = found.await.into_iter().filter_map(move |(attempt, digest, copy)| {
            let rows = copies::read(&table.spec, Reader::new(&copy.bytes)).ok()?;
            copy.is_verified_by(&table, digest, &rows).then_some(())?;
            Some(UnlistedCopy { attempt, digest, times: ZoneMap::of(&table.spec, &rows).times })
        });
        Ok(self.host.bulk(move || found.collect()).await)
    }

    async fn rivals(self: Arc<Self>, find: FindRivals) -> Result<Vec<Entry>> {
        let FindRivals { shard, copy, span } = find;
        self.follower.expect(span.through);
        self.await_resolver(shard, NEWS_TIMEOUT, || span.through <= self.store.resolved(shard))
            .await;
        self.store.rivals(shard, copy, span).await
    }

    async fn keep(self: Arc<Self>, from: NodeId, keep: Keep) -> Result<Kept> {
        let _reservation = budget::admit(&self.budget, keep.form.bytes().len())?;
        let attempt = keep.attempt;
        self.arriving.lock().insert(attempt);
        let kept = self.check_and_put(from, keep).await;
        self.arriving.lock().remove(&attempt);
        kept.map_err(|error| error.at(self.net.me()))
    }

    async fn check_and_put(&self, from: NodeId, keep: Keep) -> Result<Kept> {
        let Keep { shard, attempt, since, form, .. } = keep;
        // Were the copy stored first, an older view could yet arrive and have it deleted.
        if self.view.borrow().through < since {
            self.follower.expect(since);
            let mut views = self.view.subscribe();
            let heard = timeout(NEWS_TIMEOUT, views.wait_for(|view| view.through >= since)).await;
            heard.map(drop).map_err(|_| Error::unavailable("it is behind the ledger"))?;
        }
        let table = self.view.borrow().table_to_keep(self.net.me(), shard)?;
        let (table, digest, copy) = match form {
            Form::Whole { digest, copy } if self.is_verified_elsewhere(from, shard) => {
                return self
                    .put_new(shard, attempt, digest, copy, None)
                    .await
                    .map(|()| Kept::Durable);
            }
            Form::Whole { digest, copy } => (table, digest, copy),
            Form::Uncommitted { table, digest, copy } => (table, digest, copy),
            Form::DeltaOfVersion11(_) => return Ok(Kept::Lacking(Vec::new())),
            Form::Delta { message, may_overtake_opening } => {
                return self
                    .keep_delta(from, table, shard, attempt, message, may_overtake_opening)
                    .await;
            }
        };
        let values = Reader::new(&copy).row_count()?.saturating_mul(table.spec.columns.len());
        let work_bytes = values.saturating_mul(size_of::<i64>()).max(EXPANSION * copy.len());
        let check = move || {
            let hash = CopyHash::of(&copy);
            copies::verify(&table, &copy, digest).map(|()| (copy, hash))
        };
        let (copy, hash) = self.host.bulk_of(work_bytes, check).await?;
        self.put_new(shard, attempt, digest, copy, Some(hash)).await.map(|()| Kept::Durable)
    }

    /// Makes a copy durable that its sender has yet to commit.
    pub(super) async fn put_new(
        &self,
        shard: Shard,
        attempt: Attempt,
        digest: Digest,
        copy: Bytes,
        verified: Option<CopyHash>,
    ) -> Result<()> {
        self.apply_backpressure(shard, digest, &copy).await?;
        self.follower.note_copy(shard, attempt, digest);
        let bytes = copy.len();
        let put = self.store.put_verified(
            shard,
            attempt,
            digest,
            BatchCopy::whole(copy.clone()),
            verified,
        );
        self.disk.take_space(bytes, || self.room_to_leave(shard, &copy))?;
        self.disk.watch(bytes, put).await
    }

    /// Whether a whole copy needs no check here. This node's own intake has just made the copy and
    /// its digest from the same rows, and cannot commit it until another replica has verified it.
    fn is_verified_elsewhere(&self, from: NodeId, shard: Shard) -> bool {
        let view = self.view.borrow();
        let partition = view.layout.partitions.get(&shard.partition);
        from == self.net.me() && partition.is_some_and(|partition| partition.write_quorum() > 1)
    }

    /// The snapshot through which no file on this node has a row that was removed from a table.
    fn erased(&self, table: TableId) -> Snapshot {
        let Some(removals) = self.follower.removals(table) else { return Snapshot::EMPTY };
        let view = self.view.borrow();
        let mut quarantine = self.former_stores.iter().flat_map(|it| it.shards());
        let is_quarantined = quarantine.any(|shard| shard.table == table);
        if view.through < removals.erasing_since || is_quarantined {
            return Snapshot::EMPTY;
        }
        // A copy that came after its fence would otherwise stay until a fence rises again.
        self.collect(view.through, &view.fences);
        self.dictionaries.keep_only(self.store.shards());
        let shards = self.store.shards().into_iter().filter(|shard| shard.table == table);
        let erased = shards.map(|shard| {
            self.dictionaries.erase(shard, removals.erasing_in(shard.partition));
            self.store.excuse(shard, |it| view.fences.was_staged_at(it, removals.erasing_since));
            self.store.erased(shard)
        });
        // A fold that was abandoned has left states of the removed rows in its view's log.
        let catalog = self.follower.catalog();
        let is_of_view = |shard: &Shard| {
            let source = catalog.tables.get(&shard.table).and_then(|it| it.state_source());
            source.is_some_and(|it| it.table == table)
        };
        let of_views = self.store.shards().into_iter().filter(is_of_view);
        let purged = of_views.map(|shard| self.store.purge_log(shard, removals.erasing));
        let erased = erased.chain(purged).fold(removals.erasing, Snapshot::min);
        // This is asked last, so that a shard which is removed meanwhile is in one list or the other.
        let lingers = self.store.undeleted_shards().iter().any(|shard| shard.table == table);
        let erased = self.dictionaries.lingering_after(table).map_or(erased, |it| it.min(erased));
        if lingers { Snapshot::EMPTY } else { erased }
    }
}

impl View {
    /// The shard's table, if it exists and this node is one of the partition's replicas.
    pub(super) fn table_to_keep(&self, me: NodeId, shard: Shard) -> Result<Arc<Table>> {
        let partition = self.layout.partitions.get(&shard.partition);
        if !partition.is_some_and(|partition| partition.replicas.contains(&me)) {
            return Err(Error::unavailable("it is no longer a replica"));
        }
        let table = self.catalog.tables.get(&shard.table).cloned();
        table.ok_or_else(|| Error::new(Code::UnknownTable, "the table has been dropped"))
    }
}
