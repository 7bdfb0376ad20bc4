//! Checks the batches that a shard lists against the ledger's own record, so that no replica is whole on its own word.
//!
//! An *audit* asks the ledger for a count and a digest of what has come since the last. It takes one small call for a
//! partition, and is made only for someone who needs it: a survey, a former holder that would delete its copies, a peer
//! that would take a list of superseded rows, or the collection of fenced copies.
//!
//! A *comparison* goes through the batches one by one: the sealed ones with this worker's manifests, after each start,
//! and the others with the ledger's list if an audit has found a difference. Batches that were skipped become lacking,
//! and repair fetches them. One that only this worker lists stays, and so does the difference.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_ledger::Tally;
use tallyfold_model::{Entry, Error, Result, Shard, Snapshot, Span, Table, Version};
use tallyfold_net::{Method, Purpose, Request};
use tallyfold_store::Auditor;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::Replica;
use crate::Relay;

/// The least time between two rounds of audits.
const PAUSE: Duration = Duration::from_millis(20);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);
/// How long a peer's request waits for an audit.
const PATIENCE: Duration = Duration::from_secs(1);
/// A manifest that turns out to be damaged must be fetched first.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(60);
/// If the ledger is too far away to answer within a survey, an audit of at most this age stands for the next.
const FRESH_FOR: Duration = Duration::from_secs(10);

/// Asks a holder whether it has every batch of a shard through a snapshot, as an audit confirms.
#[derive(Serialize, Deserialize)]
pub(super) struct AskWhole(pub Shard, pub Snapshot);

impl Request for AskWhole {
    type Reply = bool;
    const METHOD: Method = Method { id: 112, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V13;
}

#[derive(Default)]
pub(super) struct Audits {
    wanted: Notify,
    /// When each shard last agreed with the ledger.
    agreed_at: Mutex<BTreeMap<Shard, Instant>>,
    /// The shards for which a comparison is running.
    comparing: Mutex<BTreeSet<Shard>>,
    /// The shards with skipped batches for which the ledger has voided all that was worked out without those.
    corrected: Mutex<BTreeSet<Shard>>,
}

impl Audits {
    pub fn want(&self) {
        self.wanted.notify_one();
    }

    pub fn forget(&self, shard: Shard) {
        self.agreed_at.lock().remove(&shard);
        self.corrected.lock().remove(&shard);
    }
}

impl Replica {
    pub(super) fn has_audits(&self) -> bool {
        self.net.versions().has(Version::V13)
    }

    /// Whether a shard agrees with the ledger through a snapshot. If that is not known, it has an audit made.
    pub(super) fn agrees(&self, shard: Shard, through: Snapshot) -> bool {
        let audited = self.store.audited(shard);
        let agrees = !self.has_audits() || through <= audited.agreed && !audited.disagrees;
        if !agrees && (through <= self.store.cursor(shard) || audited.disagrees) {
            self.audits.want();
        }
        agrees
    }

    /// Whether it did so a moment ago, at least through an earlier snapshot.
    pub(super) fn has_just_agreed(&self, shard: Shard, at_least: Snapshot) -> bool {
        let agreed_at = self.audits.agreed_at.lock().get(&shard).copied();
        agreed_at.is_some_and(|it| it.elapsed() < FRESH_FOR) && self.agrees(shard, at_least)
    }

    /// Whether a shard has sealed batches through a snapshot that it could compare, and has yet to.
    pub(super) fn has_uncompared(&self, shard: Shard, through: Snapshot) -> bool {
        let audited = self.store.audited(shard);
        let has_any =
            audited.compared < audited.agreed.min(through) && !self.follower.lacks_manifests(shard);
        if has_any && !self.audits.comparing.lock().contains(&shard) {
            self.audits.want();
        }
        has_any
    }

    /// Whether a shard holds the ledger's very batches through a snapshot. It waits a little for an audit.
    async fn is_whole(&self, shard: Shard, through: Snapshot) -> bool {
        let is_held = || through <= self.store.followed(shard);
        let is_compared =
            || self.agrees(shard, through) && through <= self.store.audited(shard).compared;
        let deadline = Instant::now() + PATIENCE;
        while is_held() && !is_compared() && Instant::now() < deadline {
            self.audits.want();
            sleep(PAUSE).await;
        }
        is_held() && is_compared()
    }

    /// Fails unless all that a shard has worked out so far is known to have passed no batch by, as it must be before
    /// another replica takes it. Nothing is known so before version 13.
    pub(super) async fn require_audited(&self, shard: Shard) -> Result<()> {
        match self.has_audits() && self.is_whole(shard, self.store.followed(shard)).await {
            true => Ok(()),
            false => Err(Error::unavailable("it has yet to agree with the ledger")),
        }
    }

    /// Whether any fenced copy is kept until the next audit.
    pub(super) fn awaits_audit(&self) -> bool {
        self.store.shards().into_iter().any(|shard| self.store.awaits_audit(shard))
    }

    pub(super) async fn keep_auditing(self: Arc<Self>) {
        self.net.serve_with(self.clone(), |replica, _, AskWhole(shard, through)| async move {
            Ok(replica.is_whole(shard, through).await)
        });
        loop {
            self.audits.wanted.notified().await;
            let outcome = self.audit_all().await;
            if let Err(error) = &outcome {
                tracing::debug!(%error, "an audit of the shards has failed");
            }
            if self.awaits_audit() {
                let view = self.view.borrow();
                self.collect(view.through, &view.fences);
            }
            // A copy that is still kept has asked for the next round at once.
            let is_stuck = outcome.is_err() || self.awaits_audit();
            sleep(if is_stuck { PAUSE_AFTER_FAILURE } else { PAUSE }).await;
        }
    }

    /// The shards of a partition mostly have one span, and so share a call.
    async fn audit_all(self: &Arc<Self>) -> Result<()> {
        let mut by_span = BTreeMap::<_, Vec<_>>::new();
        let held = self.view.borrow().cursor.clone();
        for shard in self.store.shards().into_iter().filter(|it| held.contains_key(&it.partition)) {
            let (audited, auditor) = (self.store.audited(shard), self.store.audit(shard)?);
            let settled = audited.agreed.min(auditor.span.after);
            let since = if audited.disagrees { Snapshot::EMPTY } else { settled };
            if since < auditor.span.through {
                let asked = (shard.partition, since, auditor.span);
                by_span.entry(asked).or_default().push((shard, auditor));
            }
        }
        let mut outcome = Ok(());
        for ((partition, since, span), shards) in by_span {
            let tallies = self.follower.tallies(partition, since, span).await;
            let Ok(tallies) = tallies.map_err(|error| outcome = Err(error)) else { continue };
            for (shard, auditor) in shards {
                let tally = tallies.get(&shard.table).copied();
                outcome = outcome.and(self.audit(shard, auditor, tally).await);
            }
        }
        outcome
    }

    /// A shard without a tally has had no batch since it last agreed.
    async fn audit(
        self: &Arc<Self>,
        shard: Shard,
        auditor: Auditor,
        tally: Option<Tally>,
    ) -> Result<()> {
        let table = self.table_as_stored(shard)?;
        // The feed is about to bring the difference, or the ledger's replica to apply it.
        if tally.is_some_and(|it| it.generation != table.generation() || it.batches.is_none()) {
            return Ok(());
        }
        let (span, sealed) = (auditor.span, tally.map_or(Snapshot::EMPTY, |it| it.sealed));
        let open = Span { after: span.after.max(sealed), ..span };
        let mut entries = auditor.entries(open).await?;
        entries.retain(|entry| table.counts(shard.partition, entry));
        let agrees = match tally {
            Some(Tally { batches, digest, .. }) => {
                entries.iter().map(Tally::hash).fold(0, u64::wrapping_add) == digest
                    && Some(auditor.count().await?) == batches
            }
            None => entries.is_empty(),
        };
        if !self.is_current(&table) {
            return Ok(());
        }
        if agrees && open == span {
            auditor.note_compared(span.through)?;
        }
        auditor.note_agreement(agrees)?;
        if agrees {
            self.audits.agreed_at.lock().insert(shard, Instant::now());
        }
        if !self.store.audited(shard).has_skipped {
            self.audits.corrected.lock().remove(&shard);
        }
        let through = if agrees { sealed } else { span.through };
        if span.after < through && self.audits.comparing.lock().insert(shard) {
            self.host.spawn(self.clone().compare(shard, sealed, through));
        }
        Ok(())
    }

    /// A shard's table, of whose expiries and losses the store has heard.
    fn table_as_stored(&self, shard: Shard) -> Result<Arc<Table>> {
        let table = self.view.borrow().catalog.tables.get(&shard.table).cloned();
        table.ok_or_else(|| Error::unavailable("the table has been dropped"))
    }

    /// Whether it can have heard of no later ones.
    fn is_current(&self, table: &Table) -> bool {
        let catalog = self.follower.catalog();
        catalog.tables.get(&table.id).is_some_and(|now| now.generation() == table.generation())
    }

    async fn compare(self: Arc<Self>, shard: Shard, sealed: Snapshot, through: Snapshot) {
        while let Ok(auditor) = self.store.audit(shard)
            && auditor.span.after < through.min(auditor.span.through)
        {
            if let Err(error) = self.compare_next(shard, &auditor, sealed, through).await {
                tracing::debug!(%shard, %error, "a comparison with the ledger has ended early");
                sleep(PAUSE_AFTER_FAILURE).await;
                break;
            }
        }
        self.audits.comparing.lock().remove(&shard);
        self.audits.want();
    }

    /// Compares one sealed epoch, or one page of the ledger's records.
    async fn compare_next(
        self: &Arc<Self>,
        shard: Shard,
        auditor: &Auditor,
        sealed: Snapshot,
        through: Snapshot,
    ) -> Result<()> {
        let mut span = Span { through: through.min(auditor.span.through), ..auditor.span };
        let table = self.table_as_stored(shard)?;
        let (end, mut recorded) = if span.after < sealed {
            let manifest = timeout(MANIFEST_TIMEOUT, self.follower.replay(shard, span.after)).await;
            let (epoch, entries) =
                manifest.map_err(|_| Error::unavailable("it lacks a manifest"))??;
            (epoch.through, entries)
        } else {
            let page = self.follower.entries(shard, span).await?;
            (page.last().map_or(span.through, |last| last.snapshot), page)
        };
        span.through = span.through.min(end);
        let mut listed = auditor.entries(span).await?;
        if !self.is_current(&table) {
            sleep(PAUSE).await;
            return Ok(());
        }
        let counts = |it: &Entry| span.contains(it.snapshot) && table.counts(shard.partition, it);
        recorded.retain(counts);
        listed.retain(counts);
        let mut unrecorded = BTreeSet::from_iter(listed.iter().map(Tally::hash));
        recorded.retain(|entry| !unrecorded.remove(&Tally::hash(entry)));
        match (recorded.is_empty(), unrecorded.is_empty()) {
            (true, true) => auditor.note_compared(span.through),
            (false, _) => self.take_in_skipped(shard, auditor, &recorded).await,
            (true, false) => {
                auditor.note_agreement(false)?;
                Err(Error::unavailable(format!(
                    "it lists batches in {span} that the ledger does not"
                )))
            }
        }
    }

    /// Rollups and the list of superseded rows have passed those batches by. So they are voided first, as after a
    /// wrong value, and a crash meanwhile leaves the batches to be found again.
    async fn take_in_skipped(
        self: &Arc<Self>,
        shard: Shard,
        auditor: &Auditor,
        skipped: &[Entry],
    ) -> Result<()> {
        auditor.note_skipped()?;
        if !self.audits.corrected.lock().contains(&shard) {
            self.record_correction(shard).await?;
            Relay::new(self.net.clone(), self.follower.clone()).catch_up().await?;
            let newest = self.follower.catalog().version;
            let _ = self.view.subscribe().wait_for(|view| newest <= view.through).await;
            self.audits.corrected.lock().insert(shard);
        }
        auditor.add_skipped(skipped).await?;
        tracing::warn!(%shard, batches = skipped.len(), "committed batches were skipped, and will be fetched");
        self.feed_must_rewind.notify_one();
        self.start_repairs();
        Ok(())
    }
}
