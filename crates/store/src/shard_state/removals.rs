//! What the account knows of a shard's removals.
//!
//! Like the watermark they are not kept on disk. The ledger has all those that some worker has yet
//! to erase, and names them again after a restart. The shard answers only as far as it knows them
//! all.

use std::{collections::BTreeMap, sync::Arc};

use arrow::datatypes::SchemaRef;
use tallyfold_model::{Removals, ShardChange, Snapshot, Span, Tombstone, ZoneMap};

use super::{ShardState, positions};
use crate::{
    batch::Position,
    removed::{Filter, Locations, RemovalNews, Removed},
};

#[derive(Default)]
pub struct KnownRemovals {
    state: Arc<Removals>,
    schema: Option<SchemaRef>,
    /// For each of the deletions that has a predicate.
    filters: Vec<Arc<Filter>>,
    /// The snapshot of each tombstone and the zone map of its batch, oldest first.
    tombstones: Vec<(Snapshot, ZoneMap)>,
    /// The same snapshots, by the position of the batch.
    retracted: BTreeMap<Position, Snapshot>,
    tombstones_through: Snapshot,
}

impl KnownRemovals {
    pub fn state(&self) -> &Removals {
        &self.state
    }

    pub fn erasing(&self) -> Snapshot {
        self.state.erasing
    }

    /// The snapshot through which no tombstone is missing here.
    pub fn complete_through(&self) -> Snapshot {
        let none_before = self.state.tombstones_after.unwrap_or(Snapshot(u64::MAX));
        none_before.max(self.tombstones_through)
    }

    /// See [`crate::ShardReader::last_removal`].
    pub fn last_through(&self, through: Snapshot) -> Snapshot {
        let span = Span::through(through);
        let retracted = self.tombstones_in(span).last().map(|(snapshot, _)| *snapshot);
        let deleted = self.state.deletions_in(span).last().map(|deletion| deletion.snapshot);
        retracted.max(deleted).unwrap_or_default().max(self.erasing().min(through))
    }

    pub fn learn_tombstones(&mut self, span: Span, tombstones: Vec<Tombstone>) {
        let new = Span { after: self.complete_through(), ..span };
        if new.after < span.after || new.is_empty() {
            return;
        }
        for tombstone in tombstones.into_iter().filter(|it| new.contains(it.snapshot)) {
            self.retracted.insert(tombstone.position(), tombstone.snapshot);
            self.tombstones.push((tombstone.snapshot, tombstone.zone_map()));
        }
        self.tombstones_through = span.through;
    }

    fn tombstones_in(&self, span: Span) -> &[(Snapshot, ZoneMap)] {
        let end = |at| self.tombstones.partition_point(|(snapshot, _)| *snapshot <= at);
        &self.tombstones[end(span.after)..end(span.through.max(span.after))]
    }

    fn update(&mut self, RemovalNews { removals, compile, .. }: RemovalNews) {
        let erased = removals.erased;
        self.filters.retain(|filter| erased < filter.snapshot());
        let new = Span { after: self.state.version, through: removals.version };
        let new = removals.deletions_in(new).filter_map(|it| Filter::new(it, compile.clone()));
        self.filters.extend(new.map(Arc::new));
        if erased > self.state.erased {
            self.tombstones.retain(|(snapshot, _)| erased < *snapshot);
            self.retracted.retain(|_, snapshot| erased < *snapshot);
        }
        self.state = removals;
    }
}

impl ShardState {
    /// Says whether there is an erasure of which this incarnation had not heard.
    pub fn learn_removals(&mut self, news: RemovalNews) -> bool {
        self.removals.schema = Some(news.schema.clone());
        if news.removals.version <= self.removals.state.version {
            return false;
        }
        let erasing_before = self.removals.erasing();
        self.removals.update(news);
        self.catch_up_with_erasures();
        erasing_before < self.removals.erasing()
    }

    /// The removals through `as_of` of rows that the batches of a span may still have on this disk.
    pub fn removed_from(&self, batches: Span, as_of: Snapshot, locations: Locations) -> Removed {
        let KnownRemovals { state, schema, filters, retracted, .. } = &self.removals;
        let applied = Span { after: self.erasure().clean.max(batches.after), through: as_of };
        let retracted = retracted.range(positions(batches));
        let retracted = retracted.filter(|(_, snapshot)| applied.contains(**snapshot));
        let filters = filters.iter().filter(|filter| applied.contains(filter.snapshot()));
        let filters = filters.map(|filter| filter.with(locations));
        let mut filters = Vec::from_iter(filters.filter(|it| it.zone_map().is_some()));
        filters.sort_by_key(|filter| filter.through());
        Removed {
            truncated: state.last_truncation(as_of),
            retracted: retracted.map(|(position, _)| *position).collect(),
            filters,
            schema: schema.clone(),
        }
    }

    /// Whether the shard is to erase just the removals through a snapshot, and knows them all.
    pub fn knows_removals_through(&self, erasing: Snapshot) -> bool {
        self.is_fed
            && self.removals.erasing() == erasing
            && erasing <= self.removals.complete_through()
    }

    /// The retractions and deletions of a span.
    pub fn removals_in(&self, span: Span) -> Vec<ShardChange> {
        let removals = &self.removals;
        if span.is_empty() {
            return Vec::new();
        }
        let known = self.cursor.min(removals.complete_through());
        let is_truncated = span.after < removals.state.last_truncation(span.through);
        if span.after < removals.state.erased || known < span.through || is_truncated {
            return vec![ShardChange::ANY_REMOVAL];
        }
        let retracted = removals.tombstones_in(span).iter().map(|(_, zone_map)| zone_map.clone());
        let filters = removals.filters.iter().filter(|filter| span.contains(filter.snapshot()));
        let deleted = filters.filter_map(|filter| filter.zone_map().cloned());
        retracted.map(ShardChange::Retraction).chain(deleted.map(ShardChange::Deletion)).collect()
    }

    /// The first deletion whose rows can still be looked for, and have not been.
    pub fn unlocated(&self, through: Snapshot) -> Option<Arc<Filter>> {
        let span = Span { after: self.removals.erasing(), through };
        let mut filters = self.removals.filters.iter();
        filters.find(|it| span.contains(it.snapshot()) && !it.is_located()).cloned()
    }
}
