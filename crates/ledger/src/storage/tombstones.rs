//! Reading a shard's tombstones, which are all in the index.

use tallyfold_model::{Amount, Result, Shard, Snapshot, Span, Tombstone};

use super::View;
use crate::rules::Record;

impl View {
    /// The tombstones of a span whose batches have neither expired nor been given up, oldest first.
    pub(crate) fn tombstones(
        &self,
        shard: Shard,
        span: Span,
    ) -> impl Iterator<Item = Result<Tombstone>> {
        let is_void = move |it: &Tombstone| !self.head.state.tombstone_counts(shard, it);
        let all = self.sequence(shard, span).map(|record| Ok(record?.entry));
        all.filter(move |it: &Result<_>| !it.as_ref().is_ok_and(is_void))
    }

    /// The records of the tombstones of a span that have not expired, with those of given-up batches.
    pub(crate) fn live_tombstones(
        &self,
        shard: Shard,
        span: Span,
    ) -> impl DoubleEndedIterator<Item = Result<Record<Tombstone>>> + use<> {
        let watermarks = self.head.state.definitions.watermarks(shard.table);
        let has_expired = move |record: &Record<Tombstone>| {
            watermarks.of(record.entry.saved_at).is_above(record.entry.times)
        };
        self.sequence(shard, span).filter(move |record| !record.as_ref().is_ok_and(&has_expired))
    }

    /// How many batches of a shard had been retracted by a snapshot and have not expired since.
    pub(crate) fn retracted_amount(&self, shard: Shard, at: Snapshot) -> Result<Amount> {
        let Some(now) = self.head.state.retracted.of(shard) else { return Ok(Amount::default()) };
        if now.changed <= at {
            return Ok(Amount { batches: now.batches, rows: now.rows });
        }
        let expired = now.ages.expired;
        let live = || self.live_tombstones(shard, Span::through(at));
        match live().next_back().transpose()? {
            Some(last) if expired.last < last.entry.snapshot => Ok(Amount {
                batches: last.batches - expired.batches,
                rows: last.rows - expired.rows,
            }),
            // The running totals take in some of the expired tombstones, and nothing says how many.
            _ => live().map(|record| Ok(Amount::of_batch(record?.entry.rows))).sum(),
        }
    }
}
