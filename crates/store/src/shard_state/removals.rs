//! What the account knows of a shard's removals.
//!
//! Like the watermark they are not kept on disk. The ledger has all those that some worker has yet
//! to erase, and names them again after a restart. The shard answers only as far as it knows them
//! all.

use std::{collections::BTreeMap, sync::Arc};

use arrow::datatypes::SchemaRef;
use tallyfold_model::{
    RemovalId, Removals, ShardChange, Snapshot, Span, Taken, TimeSpan, Tombstone, ZoneMap,
};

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
    /// Oldest first.
    tombstones: Vec<Retraction>,
    /// The same snapshots, by the position of the batch.
    retracted: BTreeMap<Position, Snapshot>,
    tombstones_through: Snapshot,
    /// What the removals that await their erasure have been found to take.
    pub taken: BTreeMap<RemovalId, Option<Taken>>,
    /// Held while somebody finds that out.
    pub search: Arc<tokio::sync::Mutex<()>>,
}

/// What is kept of a tombstone.
#[derive(Clone)]
struct Retraction {
    snapshot: Snapshot,
    batch: Position,
    rows: u32,
    zone_map: ZoneMap,
}

/// The removals that one step of a resolver takes in.
pub struct StepRemovals {
    /// The step reads the rows that are left at this snapshot.
    pub as_of: Snapshot,
    /// Its removals through that one, which count as made at its first snapshot.
    pub first: Rivals,
    /// When each batch is retracted that it still reads.
    pub later: BTreeMap<Position, Snapshot>,
    pub all: Rivals,
    pub retracted_rows: u64,
}

/// The removals of some span, as they bear on the rows that the removed ones had superseded.
pub struct Rivals {
    /// The times of the retracted batches, by the snapshot that had saved them.
    retracted: BTreeMap<Snapshot, TimeSpan>,
    /// The last snapshot from which each deletion takes rows, and the deletion's own.
    deleted: Vec<Span>,
}

impl Rivals {
    pub fn is_empty(&self) -> bool {
        self.retracted.is_empty() && self.deleted.is_empty()
    }

    /// Whether a row of one snapshot may have been removed, and one with its key of another snapshot not.
    /// A deletion takes all the versions that it has read, so it spares only those that came while it ran.
    pub fn may_have(&self, winner: Snapshot, loser: Snapshot) -> bool {
        self.retracted.contains_key(&winner)
            || self.deleted.iter().any(|ran| winner <= ran.after && ran.contains(loser))
    }

    /// Whether that may be so of some losers in a span, with these times and no winner after `newest`.
    pub fn may_have_outranked(
        &self,
        losers: Span,
        times: Option<TimeSpan>,
        newest: Snapshot,
    ) -> bool {
        let meets = |retracted: TimeSpan| times.is_some_and(|times| times.overlaps(retracted));
        self.retracted.range(..=newest).any(|(_, times)| meets(*times))
            || self.deleted.iter().any(|ran| ran.overlaps(losers))
    }
}

impl KnownRemovals {
    pub fn state(&self) -> &Removals {
        &self.state
    }

    pub fn erasing(&self) -> Snapshot {
        self.state.erasing
    }

    /// The last snapshot of a span that may have had a deletion with a predicate, and whose digests may
    /// have no date. Of one that was erased without this shard there is no telling.
    pub fn last_undated_deletion_in(&self, span: Span) -> Option<Snapshot> {
        if self.erasing() < span.through {
            return Some(span.through);
        }
        Some(self.state.erased).filter(|&erased| span.after < erased)
    }

    /// The deletions of one snapshot that have predicates.
    pub fn filters_at(&self, at: Snapshot) -> Vec<Arc<Filter>> {
        self.filters.iter().filter(|filter| filter.snapshot() == at).cloned().collect()
    }

    /// The snapshot through which no tombstone is missing here.
    pub fn complete_through(&self) -> Snapshot {
        let none_before = self.state.tombstones_after.unwrap_or(Snapshot(u64::MAX));
        none_before.max(self.tombstones_through)
    }

    /// See [`crate::ShardReader::last_removal`].
    pub fn last_through(&self, through: Snapshot) -> Snapshot {
        let span = Span::through(through);
        let retracted = self.tombstones_in(span).last().map(|it| it.snapshot);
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
            let (batch, zone_map) = (tombstone.position(), tombstone.zone_map());
            let Tombstone { snapshot, rows, .. } = tombstone;
            self.tombstones.push(Retraction { snapshot, batch, rows, zone_map });
        }
        self.tombstones_through = span.through;
    }

    fn tombstones_in(&self, span: Span) -> &[Retraction] {
        let end = |at| self.tombstones.partition_point(|it| it.snapshot <= at);
        &self.tombstones[end(span.after)..end(span.through.max(span.after))]
    }

    fn update(&mut self, RemovalNews { removals, compile, .. }: RemovalNews) {
        let erased = removals.erased;
        self.filters.retain(|filter| erased < filter.snapshot());
        let new = Span { after: self.state.version, through: removals.version };
        for together in
            Vec::from_iter(removals.deletions_in(new)).chunk_by(|a, b| a.snapshot == b.snapshot)
        {
            let filter =
                |(nth, deletion): (usize, &&_)| Filter::new(deletion, nth, compile.clone());
            self.filters.extend(together.iter().enumerate().filter_map(filter).map(Arc::new));
        }
        if erased > self.state.erased {
            self.tombstones.retain(|it| erased < it.snapshot);
            self.retracted.retain(|_, snapshot| erased < *snapshot);
        }
        self.taken.retain(|removal, _| removals.erasing < removal.at);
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

    /// The removals of the span `made`, of rows that the batches of a span may still have on this disk.
    pub fn removed_from(&self, batches: Span, made: Span, locations: Locations) -> Removed {
        let KnownRemovals { state, schema, filters, retracted, .. } = &self.removals;
        let applied =
            Span { after: self.erasure().clean.max(batches.after).max(made.after), ..made };
        let retracted = retracted.range(positions(batches));
        let retracted = retracted.filter(|(_, snapshot)| applied.contains(**snapshot));
        let filters = filters.iter().filter(|filter| applied.contains(filter.snapshot()));
        let filters = filters.map(|filter| filter.with(locations));
        let filters = Vec::from_iter(filters.filter(|it| it.zone_map().is_some()));
        let truncated = state.last_truncation(made.through);
        Removed {
            truncated: if made.contains(truncated) { truncated } else { Snapshot::EMPTY },
            retracted: retracted.map(|(position, _)| *position).collect(),
            filters,
            schema: schema.clone(),
        }
    }

    /// Whether a snapshot is known to have retracted batches of another, and none has expired or been given up.
    pub fn counts_retracted(&self, saved: Snapshot, removed: Snapshot) -> bool {
        let together = self.removals.tombstones_in(Span::only(removed));
        let mut own = together.iter().filter(|it| it.batch.0 == saved).peekable();
        own.peek().is_some()
            && own.all(|it| !self.watermarks().of(saved).is_above(it.zone_map.times))
            && !self.losses().iter().any(|loss| loss.touches(Span::only(saved)))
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
        let retracted = removals.tombstones_in(span).iter().map(|it| it.zone_map.clone());
        let filters = removals.filters.iter().filter(|filter| span.contains(filter.snapshot()));
        let deleted = filters.filter_map(|filter| filter.zone_map().cloned());
        retracted.map(ShardChange::Retraction).chain(deleted.map(ShardChange::Deletion)).collect()
    }

    /// The first part of a span that a resolver takes in one step. It lies in one segment or in the log,
    /// and has no deletion after its first snapshot, other than those that are being erased.
    pub fn next_step(&self, unresolved: Span) -> Span {
        let Self { removals, .. } = self;
        let first = Snapshot(unresolved.after.0 + 1);
        let later = Span { after: first.max(removals.erasing()), ..unresolved };
        let deleted = removals.state.deletions_in(later).next().map(|it| it.snapshot.previous());
        let segment = self.segments(unresolved).next().map(|segment| segment.span().through);
        Span {
            through: deleted.into_iter().chain(segment).fold(unresolved.through, Snapshot::min),
            ..unresolved
        }
    }

    /// The removals of a span that [`Self::next_step`] has given.
    pub fn removals_of_step(&self, step: Span) -> StepRemovals {
        let Self { removals, .. } = self;
        let deleted = removals.state.deletions_in(step).last().map(|it| it.snapshot);
        let applied = deleted.unwrap_or(step.after).max(removals.erasing());
        let later = removals.tombstones_in(Span { after: applied, ..step });
        let as_of = later.first().map_or(step.through, |it| it.snapshot.previous()).max(applied);
        StepRemovals {
            as_of,
            first: self.rivals_removed_in(Span { through: as_of.min(step.through), ..step }),
            later: later.iter().map(|it| (it.batch, it.snapshot)).collect(),
            all: self.rivals_removed_in(step),
            retracted_rows: removals.tombstones_in(step).iter().map(|it| u64::from(it.rows)).sum(),
        }
    }

    fn rivals_removed_in(&self, span: Span) -> Rivals {
        let mut retracted = BTreeMap::<_, TimeSpan>::new();
        for Retraction { batch, zone_map, .. } in self.removals.tombstones_in(span) {
            let times = zone_map.times.unwrap_or(TimeSpan::ALL);
            retracted.entry(batch.0).and_modify(|all| *all = all.hull(times)).or_insert(times);
        }
        let deletions = self.removals.state.deletions_in(span);
        let deleted = deletions.map(|it| Span { after: it.through, through: it.snapshot });
        Rivals { retracted, deleted: deleted.collect() }
    }

    /// The first deletion whose rows can still be looked for, and have not been.
    pub fn unlocated(&self, through: Snapshot) -> Option<Arc<Filter>> {
        let span = Span { after: self.removals.erasing(), through };
        let mut filters = self.removals.filters.iter();
        filters.find(|it| span.contains(it.snapshot()) && !it.is_located()).cloned()
    }
}
