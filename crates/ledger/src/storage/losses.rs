//! Counting a shard at a snapshot that had only some of the batches of a later loss.
//!
//! Workers count none of a loss's batches, at any snapshot. A loss knows only the amount of them all, so the
//! share of an earlier snapshot is worked out from its spans and its single batches.

use std::sync::Arc;

use tallyfold_model::{Amount, Code, Error, LostBatches, Result, Shard, Snapshot, Span, Table};

use super::View;
use crate::ShardStatus;

impl View {
    /// Takes off the batches of a snapshot that have been given up, even if that was later.
    pub(super) fn without_losses(
        &self,
        mut status: ShardStatus,
        table: &Table,
        at: Snapshot,
    ) -> Result<ShardStatus> {
        let lost =
            self.lost_amount(table, Shard { table: table.id, partition: status.partition }, at)?;
        status.batches -= lost.batches;
        status.rows -= lost.rows;
        let is_taken_off =
            |it: &&Arc<LostBatches>| it.were_all_saved_by(at) || it.touches(Span::through(at));
        for loss in table.losses_in(status.partition).filter(is_taken_off) {
            status.changed = status.changed.max(loss.snapshot.min(at));
        }
        Ok(status)
    }

    /// Those of a shard's [`Self::amount`] that have been given up.
    pub(crate) fn lost_amount(&self, table: &Table, shard: Shard, at: Snapshot) -> Result<Amount> {
        let losses = || table.losses_in(shard.partition);
        if losses().all(|loss| loss.were_all_saved_by(at)) {
            return Ok(losses().map(|loss| loss.amount(table.watermark)).sum());
        }
        // A later loss's spans may have the batches of an earlier one again.
        let mut spans = Vec::from_iter(losses().flat_map(|loss| &loss.spans));
        spans.sort_by_key(|span| span.after);
        let (mut amount, mut counted) = (Amount::default(), Snapshot::EMPTY);
        for span in spans {
            let new = Span { after: span.after.max(counted), through: span.through.min(at) };
            if !new.is_empty() {
                [new.after, new.through]
                    .into_iter()
                    .try_for_each(|end| self.require_countable(table, shard, end))?;
                amount += self.amount(shard, new.through)?;
                amount -= self.amount(shard, new.after)?;
                counted = new.through;
            }
        }
        for (&(saved, _), &(rows, outlasts)) in losses().flat_map(|loss| &loss.singles) {
            if saved <= at
                && table.watermark_of(saved) <= outlasts
                && !losses().any(|it| it.has_all_of(saved))
            {
                amount += Amount::of_batch(rows);
            }
        }
        Ok(amount)
    }

    /// A snapshot at which a shard had the same batches as at this one, but for lost ones. No manifest is left
    /// to say how many of a lost span's batches had come by some snapshot within it.
    pub(crate) fn countable_for(
        &self,
        table: &Table,
        shard: Shard,
        at: Snapshot,
    ) -> Result<Snapshot> {
        let spans = table.losses_in(shard.partition).filter_map(|loss| loss.span_with(at));
        let start =
            spans.filter(|span| at < span.through).map(|span| span.after).min().unwrap_or(at);
        self.require_countable(table, shard, start).map(|()| start)
    }

    /// Fails for good if a snapshot lies within an outlined epoch that has lost the records of some batches.
    fn require_countable(&self, table: &Table, shard: Shard, at: Snapshot) -> Result<()> {
        let mut spans = table.losses_in(shard.partition).flat_map(|loss| &loss.spans).peekable();
        if spans.peek().is_none() {
            return Ok(());
        }
        let Some(epoch) = self.epoch_to_recall(shard, at)? else { return Ok(()) };
        if !spans.any(|span| span.overlaps(epoch.span)) {
            return Ok(());
        }
        let message = format!(
            "a loss has removed the record of what {:?} held at snapshots {}; ask at a later snapshot",
            table.spec.name, epoch.span
        );
        Err(Error::new(Code::Expired, message))
    }

    /// The batches that had been retracted or truncated by such a snapshot, and have not been given up.
    pub(crate) fn removed_amid_loss(
        &self,
        table: &Table,
        shard: Shard,
        truncated: Snapshot,
        at: Snapshot,
    ) -> Result<Amount> {
        let mut amount = self.amount(shard, truncated.previous())?;
        amount -= self.lost_amount(table, shard, truncated.previous())?;
        for tombstone in self.tombstones(shard, Span { after: truncated, through: at }) {
            amount += Amount::of_batch(tombstone?.rows);
        }
        Ok(amount)
    }
}
