//! Fetches the committed batches that the store lacks, from whoever has them.
//!
//! The replica that lacks a batch is the one that acts: it alone knows exactly what it lacks, so
//! nobody compares lists and a healthy cluster sends nothing. From each holder in turn it first
//! takes the files that are worth [`shipping`](super::shipping), and then single batches: those in the
//! holder's log, and small gaps.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{TryFutureExt, future::join_all};
use tallyfold_model::{Attempt, Code, Error, NodeId, Result, Shard, Snapshot, Table};
use tallyfold_store::{CopyHash, Erasure, Wanted};
use tokio::time::sleep;

use super::Replica;
use crate::{
    controller::correction::Correct,
    copies::{self, Fetch},
    verification::{self, Evidence, Standing},
};

/// With [`Fetch::PAGE_BYTES`], this bounds what repair takes of memory and of the disk's queue.
pub const PAGES_AT_ONCE: usize = 2;
const PAGE_BATCHES: usize = 512;
/// The third copy of a batch may be a little behind the news of its commit.
const GRACE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const CORRECTION_TIMEOUT: Duration = Duration::from_secs(10);

impl Replica {
    pub(super) async fn repair_damage(self: Arc<Self>) {
        loop {
            self.store.damage_found().await;
            self.start_repairs();
        }
    }

    /// Each shard has its own task, so that one whose holders are away delays no other.
    pub(super) fn start_repairs(self: &Arc<Self>) {
        self.start_first_deep_scrubs();
        for shard in self.store.shards() {
            if self.needs_repair(shard).is_some() && self.repairing.lock().insert(shard) {
                self.host.spawn(self.clone().repair(shard));
            }
        }
    }

    /// The shard's table, if it lacks batches or has had wrong ones. A former replica goes on fetching until it is released,
    /// since it may be the only holder that can answer for the partition.
    fn needs_repair(&self, shard: Shard) -> Option<Arc<Table>> {
        if self.store.uncorrected(shard).is_none() {
            self.store.lacking(shard, None, 1).first()?;
        }
        let view = self.view.borrow();
        view.layout.partitions.get(&shard.partition).filter(|it| it.is_held_by(self.net.me()))?;
        view.catalog.tables.get(&shard.table).cloned()
    }

    async fn repair(self: Arc<Self>, shard: Shard) {
        let (mut pause, mut slowness) = (GRACE, 0);
        while let Some(table) = self.needs_repair(shard) {
            let through = self.store.cursor(shard);
            sleep(pause).await;
            let timeout = Fetch::TIMEOUTS[slowness.min(Fetch::TIMEOUTS.len() - 1)];
            let sweep = Sweep { replica: &self, table, shard, timeout };
            let outcome = sweep.run(through, pause == LONGEST_PAUSE).await;
            pause = if outcome.is_ok() { GRACE } else { LONGEST_PAUSE.min(pause * 2) };
            slowness = match outcome {
                Err(error) if error.code == Code::Timeout => slowness + 1,
                _ => 0,
            };
        }
        self.repairing.lock().remove(&shard);
        // Stale copies were kept for as long as their batches were lacking.
        let view = self.view.borrow();
        self.store.collect(view.through, |attempt| view.fences.covers(attempt));
    }
}

/// Where some copies have come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// A holder, which can be asked for them again.
    Holder,
    /// A store that is quarantined, which has given the same ones twice.
    Quarantined,
}

/// One try for each batch that a shard lacks.
pub(super) struct Sweep<'a> {
    pub replica: &'a Replica,
    pub table: Arc<Table>,
    pub shard: Shard,
    pub timeout: Duration,
}

impl Sweep<'_> {
    /// Fails if some batch through that snapshot is still lacking afterwards. Once the holders have failed
    /// for a while, the repair `is_stuck`, and asks every worker for what it has quarantined.
    async fn run(&self, through: Snapshot, is_stuck: bool) -> Result<()> {
        self.correct().await?;
        let mut failure = Error::unavailable("no holder has it");
        let mut note = |taken: Result<()>| match taken {
            Err(error) if error.code == Code::Timeout => failure = error,
            _ => {}
        };
        let own_stores = self.replica.quarantine(self.shard).len();
        note(self.take_back(self.replica.net.me(), own_stores, through).await);
        for holder in self.peers() {
            if self.next_page(None, through).is_empty() {
                break;
            }
            note(self.ship_from(holder).and_then(|()| self.fetch_from(holder, through)).await);
        }
        if is_stuck && !self.next_page(None, through).is_empty() {
            for (worker, stores) in self.quarantined_elsewhere().await {
                note(self.take_back(worker, stores, through).await);
            }
        }
        self.fill_holes().await?;
        self.outvote_damage().await?;
        if self.next_page(None, through).is_empty() { Ok(()) } else { Err(failure) }
    }

    /// Tells the ledger if answers from the shard may have been wrong.
    async fn correct(&self) -> Result<()> {
        let Replica { net, store, follower, .. } = self.replica;
        let Some(corruptions) = store.uncorrected(self.shard) else { return Ok(()) };
        let source =
            follower.source().ok_or_else(|| Error::unavailable("no ledger is in reach"))?;
        net.call(source, &Correct(self.shard), CORRECTION_TIMEOUT).await?;
        store.note_corrected(self.shard, corruptions);
        Ok(())
    }

    pub(super) fn peers(&self) -> Vec<NodeId> {
        let Replica { net, view, .. } = self.replica;
        let mut holders = copies::holders(net, &view.borrow().layout, self.shard);
        holders.retain(|&holder| holder != net.me());
        holders
    }

    /// The next lacking batches, apart from those whose copies are on their way to the disk.
    pub(super) fn next_page(&self, mut after: Option<Wanted>, through: Snapshot) -> Vec<Wanted> {
        let Replica { store, arriving, .. } = self.replica;
        loop {
            let mut page = store.lacking(self.shard, after, PAGE_BATCHES);
            page.retain(|batch| batch.snapshot <= through);
            after = page.last().copied();
            page.retain(|batch| !arriving.lock().contains(&batch.attempt));
            if after.is_none() || !page.is_empty() {
                return page;
            }
        }
    }

    /// Asks a holder once for each lacking batch.
    async fn fetch_from(&self, holder: NodeId, through: Snapshot) -> Result<()> {
        let Self { replica, shard, timeout, .. } = *self;
        let mut after = None;
        loop {
            let _page = replica.repair_pages.acquire().await;
            let erasure = replica.store.erasure(shard);
            let fetch = Fetch { shard, wanted: self.next_page(after, through), erasure };
            if fetch.wanted.is_empty() {
                return Ok(());
            }
            let reply = fetch.ask(&replica.net, holder, timeout).await?;
            let page = Vec::from_iter(fetch.wanted.into_iter().zip(reply.copies));
            after = page.last().map(|(batch, _)| *batch);
            let copies = page.into_iter().filter_map(|(batch, copy)| Some((batch, copy?)));
            let copies = Vec::from_iter(copies);
            let bytes = copies.iter().map(|(_, copy)| copy.len() as u64).sum();
            self.verify_and_put(Origin::Holder, copies, erasure).await?;
            replica.throttle.admit(bytes).await;
        }
    }

    /// Stores those of a holder's copies that are [upheld](Self::upheld).
    pub(super) async fn verify_and_put(
        &self,
        origin: Origin,
        copies: Vec<(Wanted, Bytes)>,
        erasure: Erasure,
    ) -> Result<()> {
        let Self { replica, shard, .. } = *self;
        for page in copies.chunks(PAGE_BATCHES) {
            // The hashes come first, so that they cannot vouch for a change after the comparison.
            let trimmed = page.iter().filter(|(it, _)| erasure.may_have_trimmed(it.snapshot));
            let hashes =
                BTreeMap::from_iter(trimmed.map(|(it, copy)| (it.attempt, CopyHash::of(copy))));
            let upheld = self.upheld(origin, page.to_vec(), erasure).await;
            let put = |(it, copy): (Wanted, Bytes)| {
                let (bytes, hash) = (copy.len(), hashes.get(&it.attempt).copied());
                let saved =
                    replica.store.put_hashed(shard, it.attempt, erasure.digest_of(&it), copy, hash);
                replica.disk.watch(bytes, saved)
            };
            join_all(upheld.into_iter().map(put)).await.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    /// Those of some copies that hash to the ledger's digests, or that erasure has trimmed and that
    /// [stand](Evidence::stands_beside) beside the holders'.
    pub(super) async fn upheld(
        &self,
        origin: Origin,
        mut copies: Vec<(Wanted, Bytes)>,
        erasure: Erasure,
    ) -> Vec<(Wanted, Bytes)> {
        let Self { replica: Replica { store, .. }, shard, .. } = *self;
        let compared =
            self.compare(copies.clone(), &BTreeSet::new(), self.peers(), erasure, false).await;
        let (mut is_any_wrong, mut is_unattested) = (false, false);
        copies.retain(|(batch, _)| {
            let uncontradicted = compared
                .get(&batch.attempt)
                .filter(|(own, others)| !own.is_contradicted(others, erasure));
            let Some((own, others)) = uncontradicted else {
                is_any_wrong = true;
                return false;
            };
            let is_unconfirmed = own.standing(others) == Standing::Unconfirmed;
            let stands =
                own.stands_beside(others) || is_unconfirmed && origin == Origin::Quarantined;
            is_unattested |= stands && is_unconfirmed;
            stands
        });
        if is_any_wrong {
            tracing::warn!(%shard, "a holder may have other rows than were saved");
        }
        let is_unnoted = is_unattested && store.note_unattested(shard).await.is_err();
        // Wrong rows are mended only once the ledger has heard of them.
        if is_unnoted || store.uncorrected(shard).is_some() { Vec::new() } else { copies }
    }

    /// The evidence for each of some copies that is not seen to be wrong, and for those of some
    /// peers unless it is verified and not `doubted`. A holder's copies have no vote here, since it
    /// is asked again.
    pub(super) async fn compare(
        &self,
        copies: Vec<(Wanted, Bytes)>,
        doubted: &BTreeSet<Attempt>,
        peers: Vec<NodeId>,
        erasure: Erasure,
        have_votes: bool,
    ) -> BTreeMap<Attempt, (Evidence, Vec<Evidence>)> {
        let own = self.examine(copies, erasure).await;
        let unverified =
            own.iter().filter(|it| !it.1.is_verified || doubted.contains(&it.0.attempt));
        let unverified = Vec::from_iter(unverified.map(|it| it.0));
        let mut others = BTreeMap::<Attempt, Vec<Evidence>>::new();
        for other in peers {
            let mut rest = &unverified[..];
            while !rest.is_empty() {
                let fetch = Fetch { shard: self.shard, wanted: rest.to_vec(), erasure };
                let Ok(reply) = fetch.ask(&self.replica.net, other, self.timeout).await else {
                    break;
                };
                rest = rest.get(reply.copies.len()..).unwrap_or_default();
                let page = fetch.wanted.into_iter().zip(reply.copies);
                let page = page.filter_map(|(it, copy)| Some((it, copy?))).collect();
                for (batch, mut evidence) in self.examine(page, erasure).await {
                    evidence.has_vote = !reply.is_unattested;
                    others.entry(batch.attempt).or_default().push(evidence);
                }
            }
        }
        let beside_others = |(batch, mut own): (Wanted, Evidence)| {
            own.has_vote = have_votes;
            (batch.attempt, (own, others.remove(&batch.attempt).unwrap_or_default()))
        };
        own.into_iter().map(beside_others).collect()
    }

    /// The evidence for each of some copies, but for those that are seen to be wrong.
    pub(super) async fn examine(
        &self,
        copies: Vec<(Wanted, Bytes)>,
        erasure: Erasure,
    ) -> Vec<(Wanted, Evidence)> {
        let Replica { host, store, .. } = self.replica;
        let (table, store, shard) = (self.table.clone(), store.clone(), self.shard);
        let examine = move |(batch, copy): (Wanted, Bytes)| {
            let examined = verification::examine(
                &table,
                &copy,
                &batch,
                store.saved_rows(shard, &batch),
                erasure,
            );
            Some((batch, examined.ok()?.1))
        };
        host.bulk(move || copies.into_iter().filter_map(examine).collect()).await
    }
}
