//! Whether a gateway's result from one snapshot holds at another.
//!
//! It holds if the changes that the ledger lists between the two have no [`Effect`] on the result's
//! footprint. No timer and no message from a worker takes part in that decision.

use std::{collections::BTreeSet, sync::Arc};

use quick_cache::sync::Cache;
use tallyfold_model::{
    ClusterKey, Code, Error, Result, Shard, Snapshot, Span, Table, TableId, TimeSpan,
};
use tallyfold_sql::Fragment;

use super::Shared;
use crate::{
    effect::Effect,
    region::Region,
    tuning::cache::{MOST_BATCHES_LOOKED_AT, MOST_KEYS_IN_A_VERDICT, MOST_VERDICTS},
};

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
        let message =
            format!("others have changed {name:?} since this transaction removed or updated rows");
        Error::new(Code::SerializationFailure, message)
    }
}

/// Whether some spans have left some footprints unchanged. All who wait for one refresh ask the same.
pub struct Verdicts(Cache<Question, bool>);

#[derive(Clone, PartialEq, Eq, Hash)]
struct Question {
    table: TableId,
    times: Option<TimeSpan>,
    keys: Option<BTreeSet<ClusterKey>>,
    span: Span,
    /// A verdict lasts only until the next entry, which may be an expiry or an erasure.
    applied: Snapshot,
}

impl Default for Verdicts {
    fn default() -> Self {
        Self(Cache::new(MOST_VERDICTS))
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
        let span = Span { after: one.min(other), through: one.max(other) };
        let keys = region.keys.values();
        let question = keys.is_none_or(|it| it.len() <= MOST_KEYS_IN_A_VERDICT).then(|| Question {
            table: table.id,
            times: region.times,
            keys: keys.cloned(),
            span,
            applied: self.ledger.applied(),
        });
        let known = question.as_ref().and_then(|it| self.verdicts.0.get(it));
        let verdict = known.map_or_else(|| self.has_no_effect(table, region, span), Ok)?;
        self.check_generation(table)?;
        if let (Some(question), None) = (question, known) {
            self.verdicts.0.insert(question, verdict);
        }
        Ok(verdict)
    }

    fn has_no_effect(&self, table: &Table, region: &Region, span: Span) -> Result<bool> {
        for effect in self.effects_by_shard(table, region, span)? {
            if !effect?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// What the changes of a span, in all shards, mean for a result with this footprint.
    pub fn effect(&self, Footprint { table, region }: &Footprint, span: Span) -> Result<Effect> {
        let mut all = Effect::default();
        for effect in self.effects_by_shard(table, region, span)? {
            all.include(effect?);
        }
        Ok(all)
    }

    fn effects_by_shard(
        &self,
        table: &Table,
        region: &Region,
        span: Span,
    ) -> Result<impl Iterator<Item = Result<Effect>>> {
        let shards = self.shards(table, span.through)?;
        // An erasure takes values out of a zone map, of which an earlier snapshot had rows.
        let is_narrowed = span.after < self.ledger.removals(table.id).erasing();
        Ok((0..shards.len()).filter_map(move |at| {
            let status = &shards[at];
            let shard = Shard { table: table.id, partition: status.partition };
            let span = Span { through: status.changed, ..span };
            (span.after < span.through && (is_narrowed || region.meets(&status.zone_map)))
                .then(|| self.effect_in(shard, region, span, MOST_BATCHES_LOOKED_AT))
        }))
    }

    /// The same for one shard, after a look at up to `most_batches` of its new batches. The caller
    /// must check the table's generation afterwards.
    pub fn effect_in(
        &self,
        shard: Shard,
        region: &Region,
        span: Span,
        most_batches: usize,
    ) -> Result<Effect> {
        Ok(Effect::of(self.ledger.changes(shard, span, &region.keys, most_batches)?, region))
    }
}

/// The snapshot at which a query reads, and how far that may move.
#[derive(Clone)]
pub struct ReadPoint {
    pub snapshot: Snapshot,
    /// Whether the query has yet to read any rows, so that a later snapshot would do as well.
    pub may_advance: bool,
    /// If so, an earlier one does too, back to this.
    pub earliest: Snapshot,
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
        if computed == self.snapshot || self.may_move_to(gateway, computed)? {
            return Ok(Some(computed));
        }
        Ok(gateway.is_unchanged(result, computed, self.snapshot)?.then_some(self.snapshot))
    }

    fn may_move_to(&self, gateway: &Shared, other: Snapshot) -> Result<bool> {
        if !self.may_advance || other < self.earliest || !gateway.has_no_ddl_after(self.last_ddl) {
            return Ok(false);
        }
        for footprint in &self.assumed_unchanged {
            if !gateway.is_unchanged(footprint, self.snapshot, other)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
