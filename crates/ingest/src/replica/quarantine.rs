//! Repair from the stores that workers quarantined when a loss of the ledger was accepted.
//!
//! A ledger that has gone back may not know that a partition had moved, so any worker may have
//! quarantined the last copies. Such a store never hears the ledger, and may have batches and
//! erasures that the ledger has forgotten. So it is asked only for batches that the ledger lists,
//! and the asker judges each copy. The shard of a [released](super::released) holder is used likewise.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_codec::without_null_columns;
use tallyfold_ledger::Quarantined;
use tallyfold_model::{Error, NodeId, Result, Shard, Snapshot, Span};
use tallyfold_net::{Method, Purpose, Request};
use tallyfold_store::{BatchCopy, Erasure, Store, Wanted};

use super::{Replica, repair::Sweep};
use crate::copies::{Fetch, ask_holder, verified_rows};

/// Asks a worker how many of the stores that it has quarantined have a shard.
#[derive(Serialize, Deserialize)]
struct CountQuarantined(Shard);

impl Request for CountQuarantined {
    type Reply = usize;
    const METHOD: Method = Method { id: 48, purpose: Purpose::Repair, cancellable: true };
}

/// Asks for copies from the nth of those stores.
#[derive(Serialize, Deserialize)]
struct FetchQuarantined {
    shard: Shard,
    nth: usize,
    wanted: Vec<Wanted>,
}

#[derive(Serialize, Deserialize)]
struct Page {
    /// As in the reply to a [`Fetch`].
    copies: Vec<Option<BatchCopy>>,
    /// The snapshot through which the store's mark says that it was erased.
    clean: Snapshot,
    /// The last removal whose rows those copies may lack.
    trimmed: Snapshot,
    /// See [`Store::timeline_ids`].
    timeline_ids: BTreeMap<u32, Snapshot>,
}

impl Request for FetchQuarantined {
    type Reply = Page;
    const METHOD: Method = Method { id: 49, purpose: Purpose::Repair, cancellable: true };
}

impl Replica {
    /// Those of the stores that this node has quarantined which have a shard.
    pub(super) fn quarantine(&self, shard: Shard) -> Vec<Store> {
        let released = self.released_from(&self.follower.layout(), shard).map(|_| &self.store);
        self.former_stores
            .iter()
            .chain(released)
            .filter(|it| it.shards().contains(&shard))
            .cloned()
            .collect()
    }

    /// What those stores have in a span, for the search for lost batches.
    pub(super) async fn list_quarantined(
        &self,
        shard: Shard,
        span: Span,
        wants_entries: bool,
    ) -> Result<Quarantined> {
        let mut all = Quarantined::default();
        for store in self.quarantine(shard) {
            // A batch from which a forgotten removal has taken rows can never be taken back.
            let shared = match self.follower.catalog().has_accepted_loss() {
                true => self.follower.shared_with(&store.timeline_ids(shard)),
                false => store.trimmed_through(shard),
            };
            let harmed = store.emptied_or_trimmed_after(shard, span, shared).await?;
            let mut attempts = &store.attempts(shard, span).await? - &harmed;
            // Nor can a batch that has missed an erasure here.
            if let Some(removals) = self.follower.removals(shard.table)
                && store.erasure(shard).clean < removals.erased
            {
                let stale = Span { through: span.through.min(removals.erased.previous()), ..span };
                for entry in store.entries(shard, span).await? {
                    if stale.contains(entry.snapshot) {
                        attempts.remove(&entry.attempt);
                    }
                }
            }
            all.attempts.extend(attempts);
            if wants_entries {
                all.entries.extend(store.entries(shard, span).await?);
            }
        }
        Ok(all)
    }

    pub(super) fn serve_quarantined(self: &Arc<Self>) {
        let replica = self.clone();
        self.net.serve(move |_, CountQuarantined(shard)| {
            std::future::ready(Ok(replica.quarantine(shard).len()))
        });
        let replica = self.clone();
        self.net.serve(move |_, FetchQuarantined { shard, nth, wanted }| {
            let store = replica.quarantine(shard).into_iter().nth(nth);
            let follower = replica.follower.clone();
            async move {
                let store = store.ok_or_else(|| Error::unavailable("it is no longer set aside"))?;
                let mut copies = store.read(shard, wanted, Fetch::PAGE_BYTES).await;
                let (mut trimmed, timeline_ids) =
                    (store.trimmed_through(shard), store.timeline_ids(shard));
                // A forgotten removal has harmed only the batches that it has emptied or dated.
                let shared = follower.shared_with(&timeline_ids);
                if shared < trimmed {
                    for copy in &mut copies {
                        copy.take_if(|it| it.is_emptied() || it.last_deletion() > Some(shared));
                    }
                    let dates = copies.iter().flatten().filter_map(BatchCopy::last_deletion);
                    trimmed = dates.fold(store.last_undated_deletion(shard), Snapshot::max);
                }
                Ok(Page { copies, clean: store.erasure(shard).clean, trimmed, timeline_ids })
            }
        });
    }
}

impl Sweep<'_> {
    /// The other workers that answer, each with how many of the stores that it has quarantined have
    /// the shard.
    pub(super) async fn quarantined_elsewhere(&self) -> Vec<(NodeId, usize)> {
        let Replica { net, view, .. } = self.replica;
        let layout = view.borrow().layout.clone();
        let count = |worker| async move {
            let stores = ask_holder(net, worker, &CountQuarantined(self.shard), self.timeout).await;
            Some((worker, stores.ok()?))
        };
        let counts = Vec::from_iter(layout.workers().filter(|&it| it != net.me()).map(count));
        join_all(counts).await.into_iter().flatten().collect()
    }

    /// Takes back by hard links those of this worker's own segments in which the ledger has forgotten nothing. Copies
    /// would need their space a second time. Whatever cannot be linked is left to [`Self::take_back`].
    pub(super) async fn link_back(&self) {
        let (Replica { store, former_stores, follower, .. }, shard) = (self.replica, self.shard);
        for former in former_stores {
            let Some(first) = store.lacking(shard, None, 1).pop() else { return };
            let span = Span { after: first.snapshot.previous(), through: store.cursor(shard) };
            for offer in former.offers(shard, span) {
                self.replica.await_entries(shard, offer.id.span.through).await;
                let (erasure, timeline_ids) = (store.erasure(shard), former.timeline_ids(shard));
                let shared = follower.shared_with(&timeline_ids);
                let clean = former.erasure(shard).clean.min(shared);
                if erasure.erasing.min(shared) < former.trimmed_through(shard)
                    || clean < erasure.for_batch(Snapshot(offer.id.span.after.0 + 1)).clean
                    || !store.is_worth_shipping(shard, &offer)
                    || store.uncorrected(shard).is_some()
                {
                    continue;
                }
                let erasing =
                    if timeline_ids.is_empty() { Snapshot::EMPTY } else { erasure.erasing };
                // A copy that has a forgotten column fails this too.
                let table = self.table.clone();
                let passes = move |batch: &Wanted, copy: &BatchCopy| {
                    verified_rows(&table, batch, copy, Erasure { erasing, ..erasure }).is_ok()
                };
                let linking = store.link(shard, (former, offer.id), erasure, Arc::new(passes));
                let _permit = self.replica.shipments.acquire().await;
                if let Err(error) = linking.await {
                    tracing::info!(%shard, %error, "a segment that was set aside must be copied");
                }
            }
        }
    }

    /// Looks once for each lacking batch in each of so many stores that a worker has quarantined.
    pub(super) async fn take_back(
        &self,
        worker: NodeId,
        stores: usize,
        through: Snapshot,
    ) -> Result<()> {
        let Self { replica, shard, timeout, .. } = *self;
        for nth in 0..stores {
            let mut after = None;
            loop {
                let _page = replica.repair_pages.acquire().await;
                let erasure = replica.store.erasure(shard);
                let fetch = FetchQuarantined { shard, nth, wanted: self.next_page(after, through) };
                if fetch.wanted.is_empty() {
                    break;
                }
                let page = ask_holder(&replica.net, worker, &fetch, timeout).await?;
                let copies = Vec::from_iter(fetch.wanted.into_iter().zip(page.copies));
                let Some((last, _)) = copies.last() else { break };
                after = Some(*last);
                let copies = copies.into_iter().filter_map(|(batch, copy)| Some((batch, copy?)));
                let mut copies = Vec::from_iter(copies);
                let bytes = copies.iter().map(|(_, copy)| copy.bytes.len() as u64).sum();

                // Later snapshots have been given out again, to other removals.
                let shared = replica.follower.shared_with(&page.timeline_ids);
                let clean = page.clean.min(shared);
                copies.retain(|(batch, _)| erasure.for_batch(batch.snapshot).clean <= clean);
                // After an erasure that the ledger has forgotten, only whole batches are the right
                // ones.
                let is_remembered =
                    !page.timeline_ids.is_empty() && page.trimmed <= erasure.erasing.min(shared);
                let erasing = if is_remembered { erasure.erasing } else { Snapshot::EMPTY };
                let copies = self.without_forgotten_columns(copies).await;
                self.verify_and_put(copies, Erasure { erasing, ..erasure }).await?;
                if worker != replica.net.me() {
                    replica.throttle.admit(bytes).await;
                }
            }
        }
        Ok(())
    }

    /// A copy has NULLs in the further columns of the batches with which it has shared a block. The ledger may
    /// have forgotten those columns, or have given their positions to others since.
    async fn without_forgotten_columns(
        &self,
        mut copies: Vec<(Wanted, BatchCopy)>,
    ) -> Vec<(Wanted, BatchCopy)> {
        let width = self.table.original_width();
        let narrow = move || {
            for (_, copy) in &mut copies {
                // A damaged copy is left for its verification to refuse.
                if let Ok(bytes) = without_null_columns(&copy.bytes, width) {
                    copy.bytes = bytes.into();
                }
            }
            copies
        };
        self.replica.host.bulk(narrow).await
    }
}
