//! Erasure: takes removed rows off the disk.
//!
//! A batch stays in its segment's list when it loses some or all of its rows, so replicas go on
//! counting the same batches however far each has come. A *pass* goes like this:
//!
//! 1. Older batches that are still in the log are flushed.
//! 2. Each older segment is searched. One that has removed rows is compacted, and searched again.
//! 3. Replaced files are deleted, and the log is rewritten without its dead copies.
//! 4. The name of a file, the [mark](crate::mark), records how far the folder is clean.
//!
//! The ledger forgets a removal once every worker has its mark. So from then on nothing may enter a
//! folder that is less clean than the mark says, which [`Erasure`] sees to.
//!
//! A pass cannot end while an older batch is lacking, since that may yet arrive with removed rows.
//! Meanwhile it erases what is there: it trims the copies in the log that it cannot flush.

use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_codec::Reader;
use tallyfold_model::{Digest, Error, Result, Snapshot, Span};

use crate::{
    Wanted,
    batch::{Batch, Position},
    folder::Folder,
    log::{LogCopy, Place},
    removed::Removed,
    segment::Segment,
    source::Source,
};

/// How far a copy of a shard has been erased. Whoever asks another for rows sends its own along.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    /// It has no row that was removed through this snapshot.
    pub clean: Snapshot,
    /// It has every row that was not removed through this one.
    pub erasing: Snapshot,
}

impl Erasure {
    /// Whether a batch of this snapshot may have lost rows, and then no longer hashes to its digest.
    pub fn may_have_trimmed(self, batch: Snapshot) -> bool {
        batch < self.erasing
    }

    /// What a holder must [suit](crate::Store::suits) to give one batch. A removal takes rows only
    /// from earlier batches, so a later one may come from a holder whose own pass is held up.
    pub fn for_batch(self, batch: Snapshot) -> Self {
        Self { clean: if batch < self.clean { self.clean } else { Snapshot::EMPTY }, ..self }
    }

    /// The digest under which a batch's copy is [put](crate::Store::put), if it comes from a holder
    /// that [suits](crate::Store::suits) this erasure. A batch that has been through a pass goes by
    /// another than the ledger's, so that a late or leftover copy with all its rows never counts.
    pub fn digest_of(self, batch: &Wanted) -> Digest {
        let salt = if batch.snapshot < self.clean { self.clean.0 } else { 0 };
        Digest((u128::from_le_bytes(batch.digest.0) ^ u128::from(salt)).to_le_bytes())
    }
}

impl Folder {
    /// Searches segments until one has to be written anew, or none is left.
    pub fn vet_for_erasure(self: &Arc<Self>) -> Result<()> {
        // An idle shard must record them too. Should it fail, so does whatever stores rows next.
        let _ = self.record_timeline_ids();
        while !self.removed.is_cancelled() {
            let Some(segment) = self.shard_state.lock().next_unvetted() else { break };
            let is_clean = self.is_clean(&segment)?;
            self.shard_state.lock().note_vetted(&segment, is_clean);
            if !is_clean {
                break;
            }
        }
        self.trim_log()
    }

    /// Puts trimmed copies in the place of those that a pass which is held up cannot flush.
    fn trim_log(&self) -> Result<()> {
        let untrimmed = self.shard_state.lock().untrimmed_in_log();
        for (batch, place) in untrimmed {
            let shard_state = self.shard_state.lock();
            let name = shard_state.copy_name(&batch.id);
            let through = batch.id.snapshot;
            let span = Span { after: Snapshot(through.0.saturating_sub(1)), through };
            let removed = shard_state.removed_from(span, shard_state.erasure_goal());
            drop(shard_state);
            let trim = || {
                let copy = self.verify_anew(&batch, &place)?;
                match removed.rows_left(&batch, &copy)? as usize {
                    rows if rows >= Reader::new(&copy).row_count()? => Ok(None),
                    0 => removed.empty_copy().map(Some),
                    _ => removed.trimmed_copy(&batch, &copy).map(Some),
                }
            };
            if let Some(trimmed) = trim()? {
                // The hash comes first, so that the second trimming checks all that it vouches for.
                let trimmed = LogCopy::hashed(name, trimmed);
                if trim()?.as_ref() != Some(&trimmed.bytes) {
                    return Err(Error::corrupt("two trimmings of a batch differ"));
                }
                self.append(&[trimmed])?;
                self.shard_state.lock().rewrites_ordered += 1;
            }
            self.shard_state.lock().note_trimmed(&batch);
        }
        Ok(())
    }

    fn is_clean(self: &Arc<Self>, segment: &Arc<Segment>) -> Result<bool> {
        let shard_state = self.shard_state.lock();
        let removed = shard_state.removed_from(segment.span(), shard_state.erasure_goal());
        // The ledger no longer tells which of the expired batches were retracted.
        let mut is_clean = shard_state.watermark() <= segment.metadata.first_expiry;
        drop(shard_state);
        if is_clean {
            removed.visit_trimmed(
                &Source::open(self, segment)?,
                |_| true,
                |_, _| {
                    is_clean = false;
                    ControlFlow::Break(())
                },
            )?;
        }
        Ok(is_clean)
    }

    /// How many rows are left of each batch in the log that has fewer than its entry says.
    pub fn rows_left_in_log(
        &self,
        logged: &[(Batch, Place)],
        removed: &Removed,
    ) -> Result<BTreeMap<Position, u32>> {
        let erasure = self.shard_state.lock().erasure();
        let mut rows_left = BTreeMap::new();
        for (batch, place) in logged.iter().filter(|it| erasure.may_have_trimmed(it.0.id.snapshot))
        {
            let copy = self.verify_anew(batch, place)?;
            let rows = removed.rows_left(batch, &copy)?;
            if rows != batch.rows || rows as usize != Reader::new(&copy).row_count()? {
                rows_left.insert(batch.id.position(), rows);
            }
        }
        Ok(rows_left)
    }
}
