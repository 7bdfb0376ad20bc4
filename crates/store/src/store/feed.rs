//! What the ledger tells a store: which batches count, and which no longer do.

use tallyfold_model::{
    Attempt, Entry, Error, Loss, Result, Shard, Snapshot, Span, Tombstone, Version, Watermarks,
};

use super::Store;
use crate::{
    batch::{Batch, Listing},
    effort::Effort,
    removed::RemovalNews,
    resolver::note_committed,
};

impl Store {
    /// Takes in *all* the entries that the ledger has for a shard in a span. It may overlap what is
    /// known, but must not begin after [`Self::cursor`]. Their table's watermark goes to
    /// [`Self::expire`] first, and its losses to [`Self::give_up`].
    pub fn follow(&self, shard: Shard, span: Span, entries: &[Entry]) -> Result<()> {
        let folder = self.make(shard).local.folder.clone();
        let mut shard_state = folder.shard_state.lock();
        let cursor = shard_state.cursor();
        if span.after > cursor {
            let message =
                format!("{shard} is known through {cursor}, and cannot go on with {span}");
            return Err(Error::unavailable(message));
        }
        let new = Span { after: cursor, ..span };
        let batches =
            Batch::from_entries(entries.iter().filter(|entry| new.contains(entry.snapshot)));
        let rows = batches.iter().map(|batch| u64::from(batch.rows)).sum();
        if let Some(bulk) = batches.iter().rfind(|batch| batch.rows >= Effort::FEWEST_BULK_ROWS) {
            folder.superseded.effort.lock().newest_bulk = bulk.id.snapshot;
        }
        shard_state.learn(Listing { span, batches });
        shard_state.quarantine.hear_ledger();
        let was_fed = std::mem::replace(&mut shard_state.is_fed, true);
        note_committed(&folder, rows);
        if shard_state.has_news() || !was_fed {
            folder.may_need_maintenance.notify_one();
        }
        folder.advanced.notify_waiters();
        Ok(())
    }

    /// Forgets the batches below their watermarks, and soon frees the disk of them.
    pub fn expire(&self, shard: Shard, watermarks: impl Into<Watermarks>) {
        let folder = self.make(shard).local.folder.clone();
        let mut shard_state = folder.shard_state.lock();
        if shard_state.expire(watermarks.into()) {
            folder.may_need_maintenance.notify_one();
            folder.advanced.notify_waiters();
        }
    }

    /// Forgets the batches that have been given up. `losses` are all that its table has ever had.
    pub fn give_up(&self, shard: Shard, losses: &[Loss]) {
        let folder = self.make(shard).local.folder.clone();
        let own = losses.iter().filter(|loss| loss.partition() == Some(shard.partition));
        if folder.shard_state.lock().give_up(own) {
            folder.may_need_maintenance.notify_one();
            folder.advanced.notify_waiters();
        }
    }

    /// Takes in a table's removals, which must be no older than the entries that are followed next.
    /// Says whether there is an erasure of which the shard has not heard since the start.
    pub fn remove_rows(&self, shard: Shard, news: RemovalNews) -> bool {
        let folder = self.make(shard).local.folder.clone();
        let must_erase = folder.shard_state.lock().learn_removals(news);
        if must_erase {
            folder.may_need_maintenance.notify_one();
            folder.advanced.notify_waiters();
        }
        must_erase
    }

    /// Takes in *all* of a shard's tombstones in a span, unless that leaves a gap. Gives the snapshot
    /// after which they must go on. They are not kept on disk, so after a start that may be far back.
    pub fn follow_tombstones(
        &self,
        shard: Shard,
        span: Span,
        tombstones: Vec<Tombstone>,
    ) -> Snapshot {
        let folder = self.make(shard).local.folder.clone();
        let mut shard_state = folder.shard_state.lock();
        let before = shard_state.removals.complete_through();
        shard_state.removals.learn_tombstones(span, tombstones);
        if shard_state.removals.complete_through() > before {
            folder.advanced.notify_waiters();
        }
        shard_state.removals.complete_through()
    }

    /// Notes a snapshot after which no batch is committed on the word of this store's earlier
    /// incarnations. Until a shard has come that far, it keeps each file of its log that it has not
    /// read whole.
    pub fn end_earlier_incarnations(&self, at: Snapshot) {
        self.context.earlier_incarnations_end.get_or_init(|| at);
    }

    /// Drops the uncommitted copies whose attempts the ledger had fenced by the snapshot `as_of`,
    /// in each shard whose entries are known that far. That is the ledger's newest when it was last
    /// heard, so it also tells a shard that it has caught up. From version 13 on, a copy goes only once the shard has
    /// been [audited](Self::audit) that far.
    pub fn collect(&self, as_of: Snapshot, is_fenced: impl Fn(Attempt) -> bool) {
        let has_audits = self.context.version.get().is_some_and(|it| Version::V13 <= it());
        for folder in self.shards().into_iter().filter_map(|shard| self.folder(shard).ok()) {
            if folder.shard_state.lock().collect(as_of, &is_fenced, has_audits) {
                folder.may_need_maintenance.notify_one();
            }
        }
    }
}
