//! The one rule that says whether a result from one snapshot holds at another.
//!
//! It holds if the ledger shows that no batch or removal between the two snapshots can have a row in
//! the result's footprint. No timer and no message from a worker takes part in that decision. Anything
//! else that can change a result has to be detected here.

use std::sync::Arc;

use tallyfold_model::{Code, Error, PartitionId, Result, Shard, Snapshot, Span, Table};
use tallyfold_sql::Fragment;

use super::Shared;
use crate::{region::Region, tuning::cache::MOST_BATCHES_LOOKED_AT};

/// The rows that a result can depend on.
#[derive(Clone, Debug, PartialEq)]
pub struct Footprint {
    /// The table, with the retention watermark that the result was computed under.
    pub table: Arc<Table>,
    pub region: Region,
}

impl Footprint {
    pub fn of(table: &Arc<Table>, fragment: &Fragment) -> Self {
        Self { table: table.clone(), region: Region::of(&fragment.filter, &table.spec) }
    }

    /// The failure of a transaction that can go on only while these rows stay the same.
    pub fn changed_meanwhile(&self) -> Error {
        let name = &self.table.spec.name;
        let message = format!("others have changed {name:?} since this transaction's DELETE");
        Error::new(Code::SerializationFailure, message)
    }
}

impl Shared {
    /// Whether two snapshots, in either order, have the same rows within a footprint. Fails with
    /// `Expired` if the table's retention watermark has risen, or batches have been given up.
    pub fn is_unchanged(
        &self,
        Footprint { table, region }: &Footprint,
        one: Snapshot,
        other: Snapshot,
    ) -> Result<bool> {
        for shard in self.shards(table, one.max(other))? {
            let span = Span { after: one.min(other), through: shard.changed };
            // An erasure takes values out of the zone map, of which the earlier snapshot had rows.
            let is_narrowed = || span.after < self.ledger.removals(table.id).erasing();
            if span.after < span.through
                && (region.meets(&shard.zone_map) || is_narrowed())
                && (self.may_have_rows(table, region, shard.partition, span)?
                    || self.may_have_removals(table, region, shard.partition, span)?)
            {
                return Ok(false);
            }
        }
        self.check_watermark(table).map(|()| true)
    }

    /// Whether the batches of a span may have a row within a footprint.
    pub fn may_have_gained(
        &self,
        Footprint { table, region }: &Footprint,
        span: Span,
    ) -> Result<bool> {
        self.in_any_shard(table, span, |it| self.may_have_rows(table, region, it, span))
    }

    /// Whether the removals of a span may have taken one.
    pub fn may_have_lost(
        &self,
        Footprint { table, region }: &Footprint,
        span: Span,
    ) -> Result<bool> {
        self.in_any_shard(table, span, |it| self.may_have_removals(table, region, it, span))
    }

    /// Whether something holds of any partition in which a table has changed during a span.
    fn in_any_shard(
        &self,
        table: &Table,
        span: Span,
        holds: impl Fn(PartitionId) -> Result<bool>,
    ) -> Result<bool> {
        for shard in self.shards(table, span.through)? {
            if span.after < shard.changed && holds(shard.partition)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether some batches of a partition may have a row in a region. The caller must check the
    /// retention watermark afterwards.
    pub fn may_have_rows(
        &self,
        table: &Table,
        region: &Region,
        partition: PartitionId,
        span: Span,
    ) -> Result<bool> {
        let shard = Shard { table: table.id, partition };
        if !self.ledger.may_have_keys(shard, span, &region.keys) {
            return Ok(false);
        }
        let zone_maps = self.ledger.zone_maps(shard, span, MOST_BATCHES_LOOKED_AT)?;
        Ok(zone_maps.len() >= MOST_BATCHES_LOOKED_AT
            || zone_maps.iter().any(|zone_map| region.meets(zone_map)))
    }

    /// Whether the removals in a span may have taken a row of a region from a partition. Nothing can
    /// be subtracted from a state, so a result that had such a row must be computed again.
    pub fn may_have_removals(
        &self,
        table: &Table,
        region: &Region,
        partition: PartitionId,
        span: Span,
    ) -> Result<bool> {
        let removals = self.ledger.removals(table.id);
        let zone_maps = removals.zone_maps(partition, span, MOST_BATCHES_LOOKED_AT)?;
        Ok(zone_maps.iter().any(|zone_map| region.meets(zone_map)))
    }
}

/// The snapshot at which a query reads, and how far that may move.
#[derive(Clone)]
pub struct ReadPoint {
    pub snapshot: Snapshot,
    /// Whether the query has yet to read any rows, so that a later snapshot would do as well.
    pub may_advance: bool,
    /// That of the catalog which it was planned under.
    pub last_ddl: Snapshot,
    /// The query's plan, and the small sides that it has read, hold only while these gain no rows.
    pub assumed_unchanged: Vec<Footprint>,
}

impl ReadPoint {
    /// The snapshot that the query's answer names if it uses a result that was computed at another,
    /// or `None` if it cannot use that result.
    pub fn served_by(
        &self,
        gateway: &Shared,
        result: &Footprint,
        computed: Snapshot,
    ) -> Result<Option<Snapshot>> {
        if computed == self.snapshot || self.may_advance_to(gateway, computed)? {
            return Ok(Some(computed));
        }
        Ok(gateway.is_unchanged(result, computed, self.snapshot)?.then_some(self.snapshot))
    }

    fn may_advance_to(&self, gateway: &Shared, later: Snapshot) -> Result<bool> {
        if !self.may_advance || later < self.snapshot || !gateway.has_no_ddl_after(self.last_ddl) {
            return Ok(false);
        }
        for footprint in &self.assumed_unchanged {
            if !gateway.is_unchanged(footprint, self.snapshot, later)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
