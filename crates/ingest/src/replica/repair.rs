//! Fetches the committed batches that the store lacks, from whoever has them.
//!
//! The replica that lacks a batch is the one that acts: it alone knows exactly what it lacks, so
//! nobody compares lists and a healthy cluster sends nothing. From each holder in turn it first
//! takes the files that are worth [`shipping`](super::shipping), and then single batches: those in the
//! holder's log, and small gaps.

use std::{sync::Arc, time::Duration};

use futures::{TryFutureExt, future::join_all};
use tallyfold_ledger::TakeInventory;
use tallyfold_model::{Code, Error, NodeId, Result, Shard, Snapshot, Span, Table};
use tallyfold_store::{BatchCopy, Erasure, Wanted};
use tokio::time::sleep;

use super::Replica;
use crate::{
    controller::correction::{ClaimReadmitted, Correct, Readmit},
    copies::{self, Fetch},
    intake::KEYS_IN_A_COMMAND,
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
        for shard in self.store.shards() {
            if self.needs_repair(shard).is_some() && self.repairing.lock().insert(shard) {
                self.host.spawn(self.clone().repair(shard));
            }
            self.start_shipping_marks(shard);
        }
    }

    /// A shard's other holders, the nearest first.
    pub(super) fn peers(&self, shard: Shard) -> Vec<NodeId> {
        let mut holders = copies::holders(&self.net, &self.view.borrow().layout, shard);
        holders.retain(|&holder| holder != self.net.me());
        holders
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

    /// Has the ledger void all that has been worked out from a shard.
    pub(super) async fn record_correction(&self, shard: Shard) -> Result<()> {
        let ledger =
            self.follower.source().ok_or_else(|| Error::unavailable("no ledger is in reach"));
        self.net.call(ledger?, &Correct(shard), CORRECTION_TIMEOUT).await
    }

    async fn repair(self: Arc<Self>, shard: Shard) {
        let (mut pause, mut slowness) = (GRACE, 0);
        let watchdog =
            self.host.watchdog("copies of {table} are not repaired", Some(shard.table.0));
        while let Some(table) = self.needs_repair(shard) {
            let through = self.store.cursor(shard);
            sleep(pause).await;
            let timeout = Fetch::TIMEOUTS[slowness.min(Fetch::TIMEOUTS.len() - 1)];
            let sweep = Sweep { replica: &self, table, shard, timeout };
            let outcome = sweep.run(through, pause == LONGEST_PAUSE).await;
            watchdog.note(outcome.as_ref().err().map(Error::for_log));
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
        self.link_back().await;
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
        self.readmit(through).await?;
        if self.next_page(None, through).is_empty() { Ok(()) } else { Err(failure) }
    }

    /// Tells the ledger if answers from the shard may have been wrong.
    async fn correct(&self) -> Result<()> {
        let store = &self.replica.store;
        let Some(corruptions) = store.uncorrected(self.shard) else { return Ok(()) };
        self.replica.record_correction(self.shard).await?;
        store.note_corrected(self.shard, corruptions);
        Ok(())
    }

    /// Lets old files count again on an operator's order, once the ledger has recorded that and knows their keys.
    async fn readmit(&self, through: Snapshot) -> Result<()> {
        let Replica { net, store, follower, view, .. } = self.replica;
        if store.awaits_readmission(self.shard) && store.lacking_count(self.shard) > 0 {
            self.require_no_other_readmitter().await?;
            self.require_no_better_copy(through).await?;
            let readmit = Readmit(self.shard, store.spans_to_readmit(self.shard));
            let (recorded, retracted) =
                net.call(self.ledger()?, &readmit, CORRECTION_TIMEOUT).await?;
            // The store would set aside whatever it took in before it has heard of that record.
            follower.expect(recorded);
            let _ = view.subscribe().wait_for(|view| recorded <= view.through).await;
            store.readmit(self.shard, retracted);
        }
        for keys in store.unclaimed_old_keys(self.shard).chunks(KEYS_IN_A_COMMAND) {
            let claim = ClaimReadmitted(self.shard, keys.to_vec());
            let owners = net.call(self.ledger()?, &claim, CORRECTION_TIMEOUT).await?;
            store.note_old_keys_claimed(self.shard, claim.1.into_iter().zip(owners));
        }
        Ok(())
    }

    /// Fails unless every other holder says that it has none of the lacking batches. One that kept a batch as an
    /// erasure has left it would give other answers than this replica, and the two could never agree on the next.
    async fn require_no_better_copy(&self, through: Snapshot) -> Result<()> {
        let Replica { net, store, .. } = self.replica;
        let request = TakeInventory(self.shard, Span::through(through), false);
        let mut lacking = store.lacking(self.shard, None, usize::MAX);
        lacking.retain(|batch| batch.snapshot <= through);
        for holder in self.peers() {
            let inventory = net.call(holder, &request, self.timeout).await;
            let inventory = inventory.map_err(|error| Self::awaiting(holder, &error))?;
            if lacking.iter().any(|batch| inventory.holds(batch.snapshot, batch.attempt)) {
                return Err(Error::unavailable(format!(
                    "{holder} has better copies than the old files"
                )));
            }
        }
        Ok(())
    }

    /// Why `readmit` cannot go on, after a call to another holder has failed.
    pub(super) fn awaiting(holder: NodeId, error: &Error) -> Error {
        let message = match error.code {
            Code::Unsupported => "`readmit` waits for `cluster finalize`".into(),
            _ => format!(
                "`readmit` waits for {holder}, which may have better copies and does not answer; \
                 if its disk is gone, start it on an empty one"
            ),
        };
        Error::new(error.code, message)
    }

    fn ledger(&self) -> Result<NodeId> {
        self.replica.follower.source().ok_or_else(|| Error::unavailable("no ledger is in reach"))
    }

    pub(super) fn peers(&self) -> Vec<NodeId> {
        self.replica.peers(self.shard)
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
            let page = Vec::from_iter(fetch.wanted.into_iter().zip(reply));
            after = page.last().map(|(batch, _)| *batch);
            let copies = page.into_iter().filter_map(|(batch, copy)| Some((batch, copy?)));
            let copies = Vec::from_iter(copies);
            let bytes = copies.iter().map(|(_, copy)| copy.bytes.len() as u64).sum();
            self.verify_and_put(copies, erasure).await?;
            replica.throttle.admit(bytes).await;
        }
    }

    /// Stores those of a holder's copies that match their digests.
    pub(super) async fn verify_and_put(
        &self,
        copies: Vec<(Wanted, BatchCopy)>,
        erasure: Erasure,
    ) -> Result<()> {
        let Self { replica: Replica { store, disk, .. }, shard, .. } = *self;
        for page in copies.chunks(PAGE_BATCHES) {
            let verified = self.verified(page.to_vec(), erasure).await;
            if verified.len() < page.len() {
                tracing::warn!(%shard, "a holder may have other rows than were saved");
            }
            // Wrong rows are mended only once the ledger has heard of them.
            if store.uncorrected(shard).is_some() {
                break;
            }
            let put = |(it, copy): (Wanted, BatchCopy)| {
                disk.watch(
                    copy.bytes.len(),
                    store.put_copy(shard, it.attempt, store.digest_of(shard, erasure, &it), copy),
                )
            };
            join_all(verified.into_iter().map(put)).await.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    /// Those of some copies that match their digests.
    pub(super) async fn verified(
        &self,
        mut copies: Vec<(Wanted, BatchCopy)>,
        erasure: Erasure,
    ) -> Vec<(Wanted, BatchCopy)> {
        let table = self.table.clone();
        let verify = move || {
            copies.retain(|(batch, copy)| {
                copies::verified_rows(&table, batch, copy, erasure).is_ok()
            });
            copies
        };
        self.replica.host.bulk(verify).await
    }
}
