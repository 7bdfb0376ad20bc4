//! What a partial answer lacks, and whether its session may be given such an answer.

use std::sync::Arc;

use tallyfold_ledger::ShardStatus;
use tallyfold_model::{
    Amount, Code, Error, Result, Shard, Snapshot, Span, Table, TimeSpan, ZoneMap,
};

use super::{Missing, run::Run, session::Session};
use crate::recent::Recent;

/// More shards than this are seldom out of reach at once.
const MOST_REMEMBERED: usize = 4096;

/// A shard, its last change, and how many batches it has in all and has had removed.
type ShardVersion = (Shard, Snapshot, u64, u64);

/// The times of shards that are out of reach. They take a reading of the ledger's index, and seldom change.
pub struct MissingTimes(Recent<ShardVersion, Option<TimeSpan>>);

impl Default for MissingTimes {
    fn default() -> Self {
        Self(Recent::new(MOST_REMEMBERED))
    }
}

impl Run<'_> {
    /// Whether a session may have been shown rows that now lie in a shard.
    fn may_have_seen(&self, session: &Session, shard: Shard) -> Result<bool> {
        let (ledger, covered) = (&self.gateway.ledger, session.covered(shard.partition));
        let has_batch_of = |shard, span| ledger.zone_maps(shard, span, 1).map(|it| !it.is_empty());
        let has_batch_in = |span| has_batch_of(shard, span);
        // An `UPDATE` or an `ALTER` removes rows and saves them anew, perhaps in another partition.
        let after = session.blind_since(shard.partition);
        let rewrites_of = |table| {
            let through = ledger.removals(table).last().min(self.snapshot);
            (Snapshot::EMPTY < after && after < through).then_some(Span { after, through })
        };
        if has_batch_in(Span::through(covered))?
            || rewrites_of(shard.table).map_or(Ok(false), has_batch_in)?
        {
            return Ok(true);
        }
        // States have later snapshots than the rows that they stand for.
        let Some(source) = self.catalog.tables[&shard.table].state_source() else {
            return Ok(false);
        };
        let rows = Shard { table: source.table, ..shard };
        // A batch that has not expired may then have left states, which outlast even its removal.
        let expires_by_row =
            self.catalog.tables.get(&source.table).is_some_and(|it| it.spec.expires_by_row());
        let has_folded = |saved_by| -> Result<bool> {
            Ok(ledger.has_expired_batch(rows, saved_by)
                || expires_by_row && has_batch_of(rows, Span::through(saved_by))?)
        };
        Ok(has_folded(covered)?
            || rewrites_of(source.table).map_or(Ok(false), |it| has_folded(it.through))?
                && has_batch_in(Span { after, through: self.snapshot })?)
    }

    /// What the answer lacks, unless the session has already been shown some of it.
    pub async fn missing(&self, session: &Session) -> Result<Vec<Missing>> {
        let ledger = &self.gateway.ledger;
        let mut missing = Vec::new();
        for table in self.tables.iter().filter(|_| !self.left_out.is_empty()) {
            let shards = self.gateway.shards(&self.catalog.tables[table], self.snapshot)?;
            let removals = ledger.removals(*table);
            let has_deleted = removals.state().is_some_and(|it| it.may_have_trimmed(self.snapshot));
            for shard in shards.iter().filter(|shard| self.left_out.contains(&shard.partition)) {
                let partition = shard.partition;
                let removed = removals.amount(partition, self.snapshot)?;
                if shard.batches <= removed.batches {
                    continue;
                }
                if self.may_have_seen(session, Shard { table: *table, partition })? {
                    let message = format!(
                        "partition {partition} is out of reach, and this session has seen its \
                         batches; ask without a session to accept an answer that lacks them"
                    );
                    return Err(Error::new(Code::WouldGoBackwards, message));
                }
                let times = self.missing_times(&self.catalog.tables[table], shard, removed).await?;
                missing.push(Missing {
                    table: self.catalog.tables[table].clone(),
                    partition,
                    after: Snapshot::EMPTY,
                    batches: shard.batches - removed.batches,
                    rows: shard.rows.saturating_sub(removed.rows),
                    may_have_fewer_rows: has_deleted
                        || self.catalog.tables[table].spec.expires_by_row(),
                    zone_map: Arc::new(ZoneMap { times, keys: shard.zone_map.keys.clone() }),
                });
            }
        }
        Ok(missing)
    }

    /// The times that a shard's rows span at the query's snapshot. Its zone map would not do, since that only grows.
    async fn missing_times(
        &self,
        table: &Table,
        status: &ShardStatus,
        removed: Amount,
    ) -> Result<Option<TimeSpan>> {
        let shard = Shard { table: table.id, partition: status.partition };
        let MissingTimes(known) = &self.gateway.missing_times;
        let version = (shard, status.changed, status.batches, removed.batches);
        let times = match known.get(&version) {
            Some(times) => times,
            None => {
                let times = self.gateway.ledger.counted_times(shard, self.snapshot).await?;
                self.gateway.check_generation(table)?;
                known.put(version, times, 1);
                times
            }
        };
        let oldest = table.spec.row_expiry_column().map_or(i64::MIN, |_| table.watermark.0);
        Ok(times
            .filter(|it| oldest <= it.last)
            .map(|it| TimeSpan { first: it.first.max(oldest), ..it }))
    }
}
