//! Lists what has happened to a shard between two snapshots, for a gateway's caches.

use tallyfold_model::{KeySet, Result, Shard, ShardChange, Span, ZoneMap};

use crate::{Ledger, storage::View};

/// With more retractions than this in a span, any row is taken to have been removed.
const MOST_RETRACTIONS: usize = 64;

impl Ledger {
    /// The appends, retractions and deletions of a span. Those that cannot concern rows with one of
    /// some `cluster_by` values may be left out. One append stands for all if there are `most_batches`
    /// or more, so with 0 no record of a batch is read.
    ///
    /// Expired batches are not listed: the caller must then check that the table is still of the
    /// [generation](tallyfold_model::Generation) that it means.
    pub fn changes(
        &self,
        shard: Shard,
        span: Span,
        keys: &KeySet,
        most_batches: usize,
    ) -> Result<Vec<ShardChange>> {
        if span.is_empty() {
            return Ok(Vec::new());
        }
        self.0.read_view(span.through.max(self.catalog().version), |view| {
            let state = &view.head.state;
            state.statuses(shard.table).map(drop)?;
            let mut changes = view.removals_in(shard, span)?;
            let spec = &state.definitions.catalog.tables[&shard.table].spec;
            let stays_in_its_cluster = spec.primary_key.as_ref().is_none_or(|key| {
                spec.cluster_by.is_some_and(|column| key.columns.contains(&column))
            });
            let keys = if stays_in_its_cluster { keys } else { &KeySet::Any };
            if state.shards.of(shard).is_none_or(|it| it.key_spans.may_have(span, keys)) {
                changes.extend(view.appends_in(shard, span, most_batches)?);
            }
            let erasing_since = state.removals.of(shard.table).map(|it| it.erasing_since);
            changes.extend(
                erasing_since.filter(|&it| span.contains(it)).and(Some(ShardChange::Erasure)),
            );
            Ok(changes.into_iter().map(|change| change.in_table(spec)).collect())
        })
    }
}

impl View {
    fn appends_in(&self, shard: Shard, span: Span, limit: usize) -> Result<Vec<ShardChange>> {
        let batches = if limit == 0 { Vec::new() } else { self.zone_maps(shard, span, limit)? };
        Ok(match batches.len() < limit {
            true => batches.into_iter().map(ShardChange::Append).collect(),
            false => vec![ShardChange::ANY_APPEND],
        })
    }

    fn removals_in(&self, shard: Shard, span: Span) -> Result<Vec<ShardChange>> {
        let state = &self.head.state;
        let removals = state.removals.of(shard.table);
        let Some(removals) = removals.filter(|_| span.after < state.last_removal(shard.table))
        else {
            return Ok(Vec::new());
        };
        let tombstones = self.live_tombstones(shard, span).take(MOST_RETRACTIONS);
        let mut retracted: Vec<_> =
            tombstones.map(|it| Ok(it?.entry.zone_map())).collect::<Result<_>>()?;
        if span.after < removals.erased.max(removals.last_truncation(span.through)) {
            return Ok(vec![ShardChange::ANY_REMOVAL]);
        } else if retracted.len() >= MOST_RETRACTIONS {
            retracted = vec![ZoneMap::EVERYTHING];
        }
        let deletions = removals
            .deletions_in(span)
            .filter(|it| it.concerns(shard.partition))
            .map(|it| ShardChange::Deletion(it.zone_map()));
        Ok(retracted.into_iter().map(ShardChange::Retraction).chain(deletions).collect())
    }
}
