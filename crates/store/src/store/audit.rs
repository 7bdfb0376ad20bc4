//! The store's side of an audit, which compares the batches that a shard lists with the ledger's own record.

use std::sync::Arc;

use tallyfold_model::{Entry, Result, Shard, Snapshot, Span};

use super::{Store, reads::count_rest};
use crate::{
    batch::Batch,
    shard::LocalShard,
    shard_state::{Audited, ShardState},
};

/// One audit of a shard. All of its steps fail once the shard has forgotten any entries.
pub struct Auditor {
    local: Arc<LocalShard>,
    rewinds: u64,
    /// The entries that are known and have yet to be [compared](Audited::compared).
    pub span: Span,
}

impl Store {
    /// What the audits of a shard have shown.
    pub fn audited(&self, shard: Shard) -> Audited {
        self.inspect(shard, |state| state.audit.findings).unwrap_or_default()
    }

    /// Whether a shard has fenced copies that it can [collect](Self::collect) only after an audit.
    pub fn awaits_audit(&self, shard: Shard) -> bool {
        self.inspect(shard, |state| !state.audit.fenced.is_empty()).unwrap_or_default()
    }

    /// Begins an audit.
    pub fn audit(&self, shard: Shard) -> Result<Auditor> {
        let local = self.local(shard)?;
        let state = local.folder.shard_state.lock();
        let span = Span { after: state.audit.findings.compared, through: state.listed() };
        let rewinds = state.audit.rewinds;
        drop(state);
        Ok(Auditor { local, rewinds, span })
    }
}

impl Auditor {
    fn with_state<T>(&self, act: impl FnOnce(&mut ShardState) -> T) -> Result<T> {
        let folder = &self.local.folder;
        let mut state = folder.shard_state.lock();
        match state.audit.rewinds == self.rewinds {
            true => Ok(act(&mut state)),
            false => Err(folder.overtaken()),
        }
    }

    /// The batches that the shard lists in a span, held or not, in order. Some may have ceased to count.
    pub async fn entries(&self, span: Span) -> Result<Vec<Entry>> {
        if self.with_state(|state| state.changed(span.through) <= span.after)? {
            return Ok(Vec::new());
        }
        let mut entries = self.local.io(move |local| local.entries(span)).await?;
        entries.sort_by_key(|entry| (entry.snapshot, entry.attempt));
        entries.dedup_by_key(|entry| (entry.snapshot, entry.attempt));
        self.with_state(|_| entries)
    }

    /// How many batches it lists in all, through the end of the audit's span.
    pub async fn count(&self) -> Result<u64> {
        let through = self.span.through;
        let ((counted, uncounted), watermarks) =
            self.with_state(|state| (state.count(through), state.watermarks().clone()))?;
        count_rest(&self.local, counted, uncounted, through, &watermarks).await
    }

    /// Notes that it lists the same batches as the ledger, from the start of the audit's span through a snapshot.
    pub fn note_compared(&self, through: Snapshot) -> Result<()> {
        self.amend(|audited| audited.compared = through.max(audited.compared))
    }

    /// Notes whether it [agrees](Audited::agreed) with the ledger through the end of the audit's span.
    pub fn note_agreement(&self, agrees: bool) -> Result<()> {
        self.amend(|audited| {
            audited.disagrees = !agrees;
            if agrees {
                audited.agreed = self.span.through.max(audited.agreed);
                audited.has_skipped &= audited.compared < self.span.through;
            }
        })
    }

    /// Notes that it lacks entries within the audit's span. It then answers for none of that span.
    pub fn note_skipped(&self) -> Result<()> {
        self.amend(|audited| {
            audited.agreed = audited.agreed.min(audited.compared);
            (audited.disagrees, audited.has_skipped) = (true, true);
        })
    }

    /// Takes in those entries, whose batches are then lacking like any others. All that was worked out without them
    /// must have been voided since they were [noted](Self::note_skipped).
    pub async fn add_skipped(&self, entries: &[Entry]) -> Result<()> {
        let LocalShard { folder, segments, .. } = &*self.local;
        // A segment that is being written would take their place.
        let _permit = folder.context.compacting.lock().await;
        let _claim = segments.span_in_compaction.lock().await;
        self.with_state(|state| state.add_skipped(Batch::from_entries(entries.iter())))?;
        folder.may_need_maintenance.notify_one();
        Ok(())
    }

    fn amend(&self, amend: impl FnOnce(&mut Audited)) -> Result<()> {
        let folder = &self.local.folder;
        let was_held_back = self.with_state(|state| {
            let was_held_back = state.audit.findings.has_skipped;
            amend(&mut state.audit.findings);
            was_held_back
        })?;
        if was_held_back {
            folder.advanced.notify_waiters();
        }
        Ok(())
    }
}
