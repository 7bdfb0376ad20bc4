//! Giving up batches whose every copy is destroyed.
//!
//! A loss is a part of its table in the catalog, so whatever was cached under the table as it was is
//! void. Nothing else changes: records and manifests still list the batches, tallies still count
//! them, and readers take the loss off both. Their identities are free again, unless a
//! removal may have touched them, which the sender of a commit looks up.

use std::sync::Arc;

use tallyfold_model::{
    BatchId, Code, Error, Loss, Result, Shard, Snapshot, Span, Table, TableId, Tombstone, Version,
    ZoneMap,
};

use super::State;
use crate::IdentitySet;
use crate::rules::{
    records::Records,
    refusals::{dropped, overtaken},
};

impl State {
    /// `last_loss` is the table's last when these were listed, and each has the snapshot at which that was.
    pub(super) fn give_up(
        &mut self,
        at: Snapshot,
        id: TableId,
        last_loss: Option<Snapshot>,
        losses: Vec<Loss>,
    ) -> Result<()> {
        let table = self.definitions.catalog.tables.get(&id).ok_or_else(|| dropped(id))?;
        if table.generation().last_loss != last_loss {
            return Err(Error::new(Code::Conflict, "other batches have been given up meanwhile"));
        }
        if losses.iter().any(|loss| loss.partition().is_some() && loss.snapshot() < self.last_split)
        {
            return Err(Error::unavailable(
                "batches have been counted anew since these were listed",
            ));
        }
        let mut table = Table::clone(table);
        // An `ALTER TABLE` bars retractions if only superseded rows are at odds with it. A loss cannot be barred.
        let barred =
            self.retractions_barred(id).filter(|_| self.membership.version.has(Version::V13));
        for mut loss in losses {
            if let Loss::Batches(lost) = &mut loss
                && barred.is_some_and(|barred| lost.touches(Span::through(barred)))
            {
                Arc::make_mut(lost).unproven_columns = table.spec.present_stamp() as usize;
            }
            table.losses.push(loss.recorded_at(at));
        }
        self.definitions.catalog_mut(at).tables.insert(id, Arc::new(table));
        Ok(())
    }

    /// Refuses losses of which a batch has been retracted after a snapshot. They would not count it as
    /// removed, and readers would take it off twice. The outer result fails only if `records` cannot be read.
    pub(super) fn check_tombstones(
        &self,
        id: TableId,
        losses: &[Loss],
        after: Snapshot,
        records: &impl Records,
    ) -> Result<Result<()>> {
        for loss in losses.iter().filter_map(Loss::batches) {
            let shard = Shard { table: id, partition: loss.partition };
            // A tombstone that does not count may have been swept on some replicas only.
            let is_of_loss = |it: &Tombstone| {
                loss.has(it.saved_at, it.attempt) && self.tombstone_counts(shard, it)
            };
            if records.any_tombstone_after(shard, after, is_of_loss)? {
                return Ok(Err(overtaken()));
            }
        }
        Ok(Ok(()))
    }

    /// Has every table name the forgotten entries, since any may have had batches or removals in them.
    pub fn give_up_forgotten(&mut self, at: Snapshot) {
        for table in self.definitions.catalog_mut(at).tables.values_mut() {
            Arc::make_mut(table).losses.push(Loss::Forgotten { snapshot: at });
        }
    }

    pub fn keep_taken(&mut self, table: TableId, identities: &IdentitySet) {
        if self.definitions.catalog.tables.contains_key(&table) {
            Arc::make_mut(self.kept_taken.entry(table).or_default()).include(identities);
        }
    }

    /// Whether a restored table keeps an identity [taken](State::kept_taken), even if its batch is given up.
    pub(crate) fn keeps_taken(&self, table: TableId, batch: &BatchId) -> bool {
        self.kept_taken.get(&table).is_some_and(|kept| kept.has(batch))
    }

    /// Whether a batch may have been given up, wholly or in part, before its table's backup was taken.
    pub(crate) fn was_lost_before_restore(&self, table: TableId, batch: &BatchId) -> bool {
        self.kept_taken.get(&table).is_some_and(|kept| kept.has_as_lost(batch))
    }

    /// The snapshot of a table's last loss. The sender of a commit must have seen it.
    pub(super) fn last_loss(&self, table: TableId) -> Snapshot {
        self.definitions
            .table(table)
            .and_then(|table| table.generation().last_loss)
            .unwrap_or_default()
    }

    /// Zone maps of the rows that counted at a span's end, and that a later loss of its batches bears on.
    pub fn given_up_since(&self, id: TableId, span: Span) -> Vec<ZoneMap> {
        let (Some(table), at) = (self.definitions.table(id), span.through) else {
            return Vec::new();
        };
        let later = table.lost_batches().filter(|it| at < it.snapshot && it.touches(span));
        let lacking = later.filter_map(|lost| {
            let were_removed = lost.counted_amount(table.watermark).batches == 0
                && table.last_rewrite() <= Some(at)
                && !self.removals.may_have_removed_since(id, at, &lost.zone_map);
            (!were_removed)
                .then(|| crate::rules::gaps::with_rivals(&table.spec, lost.zone_map.clone()))
        });
        lacking.collect()
    }
}
