//! The rows that were lately superseded or revived, so that a refresh looks at no others.
//!
//! Every cached result and every view that had a superseded row must subtract it. The resolver has just read
//! that row, so it is kept here for a while, and none of them has to open its block again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Weak},
};

use arrow::array::RecordBatch;
use tallyfold_model::{KeySet, Snapshot, Span, TimeSpan, ZoneMap};

use crate::{
    allowance::Allowance,
    batch::{Position, positions},
    context::StoreContext,
    key::Key,
};

/// At most about so many changes are remembered. A reader that is further behind looks at all marks.
const MOST_CHANGES: usize = 32_768;
/// Changes are reported in at most so many zone maps.
const MOST_ZONE_MAPS: usize = 16;

/// Which rows of a delta to read. A row that came and went in between is among neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// Those that count now and did not then: the winners of new batches, and revived rows.
    Began,
    /// Those that counted then and do not now: deleted, retracted and superseded rows.
    Ceased,
}

/// A zone map of rows of one batch that were superseded or revived at one snapshot.
#[derive(Clone)]
pub struct Change {
    pub at: Snapshot,
    pub sign: Sign,
    pub batch: Position,
    pub times: TimeSpan,
    pub keys: Arc<KeySet>,
    /// Whether its row had no mark before.
    pub is_first: bool,
    /// If it is about one row, and that was kept: its key, and where its values are while they last.
    pub row: Option<(Key, Weak<RecordBatch>, usize)>,
}

impl Change {
    /// Widens its times to stand for another too, and says whether the two are alike enough for that.
    pub fn absorb(&mut self, other: &Self) -> bool {
        let is_alike = (self.at, self.sign, self.batch, &self.keys)
            == (other.at, other.sign, other.batch, &other.keys)
            && self.row.is_none();
        if is_alike {
            self.times = self.times.hull(other.times);
        }
        is_alike
    }
}

/// A superseded row that is in memory.
pub struct KeptRow {
    pub batch: Position,
    pub key: Key,
    pub values: Arc<RecordBatch>,
    pub row: usize,
    /// Whether it is known to have counted at the beginning of the span that it was wanted for, and not at the end.
    pub is_certain: bool,
}

pub struct Changes {
    by_snapshot: BTreeMap<Snapshot, Vec<Change>>,
    count: usize,
    /// The last change that is not remembered.
    forgotten: Snapshot,
    /// No row has begun to count again after this snapshot.
    last_revival: Snapshot,
    /// The values that changes point to, oldest first, each with the snapshot of the last such change.
    kept: VecDeque<(Snapshot, Arc<RecordBatch>)>,
    kept_bytes: usize,
    /// What those may take, and what the changes themselves may.
    allowance: Allowance,
    count_allowance: Allowance,
}

impl Changes {
    /// For a list whose last change was at this snapshot.
    pub fn after(forgotten: Snapshot, context: &StoreContext) -> Self {
        let (by_snapshot, kept) = Default::default();
        Self {
            by_snapshot,
            count: 0,
            forgotten,
            last_revival: forgotten,
            kept,
            kept_bytes: 0,
            allowance: context.kept_rows.clone(),
            count_allowance: context.changes.clone(),
        }
    }

    /// Takes in some changes, and the values that they point to.
    pub fn add(&mut self, changes: Vec<Change>, values: Option<Arc<RecordBatch>>) {
        let last = changes.iter().map(|change| change.at).max().unwrap_or_default();
        self.kept_bytes += values.as_ref().map_or(0, |it| it.get_array_memory_size());
        self.kept.extend(values.map(|values| (last, values)));
        changes.into_iter().for_each(|change| self.add_one(change));
        while (self.count_allowance.is_exceeded_by(self.count * size_of::<Change>())
            || self.count > MOST_CHANGES)
            && let Some((oldest, changes)) = self.by_snapshot.pop_first()
        {
            self.forgotten = oldest;
            self.count -= changes.len();
        }
        while let is_exceeded = self.allowance.is_exceeded_by(self.kept_bytes)
            && let Some((_, oldest)) =
                self.kept.pop_front_if(|it| is_exceeded || it.0 <= self.forgotten)
        {
            self.kept_bytes -= oldest.get_array_memory_size();
        }
    }

    fn add_one(&mut self, change: Change) {
        if change.sign == Sign::Began {
            self.last_revival = self.last_revival.max(change.at);
        }
        if change.at <= self.forgotten {
            return;
        }
        let others = self.by_snapshot.entry(change.at).or_default();
        if !others.last_mut().is_some_and(|last| last.absorb(&change)) {
            others.push(change);
            self.count += 1;
        }
    }

    /// A snapshot after which nothing has changed until this one.
    pub fn last_through(&self, through: Snapshot) -> Snapshot {
        let last = self.by_snapshot.range(..=through).next_back();
        last.map_or(self.forgotten.min(through), |(at, _)| *at)
    }

    fn within(&self, span: Span) -> Option<impl Iterator<Item = &Change>> {
        let later = self.by_snapshot.range(span.after..).skip_while(move |it| *it.0 == span.after);
        let within = later.take_while(move |it| *it.0 <= span.through).flat_map(|it| it.1);
        (self.forgotten <= span.after || span.is_empty()).then_some(within)
    }

    /// The changes of a span that a read wants. Those of a batch come from memory if all of them can, and
    /// unless that batch is read `is_whole`.
    pub fn wanted(
        &self,
        span: Span,
        is_wanted: impl Fn(&Change) -> bool,
        is_whole: impl Fn(Position) -> bool,
    ) -> Changed {
        let Some(changes) = self.within(span) else {
            return Changed { batches: None, kept: Vec::new() };
        };
        let (mut batches, mut kept) = (BTreeSet::new(), Vec::new());
        let has_no_revivals = self.last_revival <= span.after;
        for &Change { batch, is_first, ref row, .. } in
            changes.filter(|it| is_wanted(it) && !is_whole(it.batch))
        {
            let is_certain = is_first && has_no_revivals;
            match row.as_ref().and_then(|(key, values, row)| Some((*key, values.upgrade()?, *row)))
            {
                Some((key, values, row)) => {
                    kept.push(KeptRow { batch, key, values, row, is_certain })
                }
                None => drop(batches.insert(batch)),
            }
        }
        kept.retain(|row| !batches.contains(&row.batch));
        Changed { batches: Some(batches), kept }
    }

    /// Zone maps of all the rows that were superseded or revived in a span.
    pub fn zone_maps(&self, span: Span) -> Vec<ZoneMap> {
        let Some(changes) = self.within(span) else { return vec![ZoneMap::EVERYTHING] };
        let mut all = Vec::from_iter(changes.map(|change| (change.times, &change.keys)));
        all.sort_unstable_by_key(|(times, _)| times.first);
        // They are cut apart where their times have the widest gaps.
        let gap = |a: &(TimeSpan, _), b: &(TimeSpan, _)| b.0.first.abs_diff(a.0.first);
        let mut gaps = Vec::from_iter(all.array_windows().map(|[a, b]| gap(a, b)));
        let joined = gaps.len().checked_sub(MOST_ZONE_MAPS);
        let widest_joined = joined.map(|nth| *gaps.select_nth_unstable(nth).1);
        let zone_map = |near: &[(TimeSpan, &Arc<KeySet>)]| {
            let mut keys = (**near[0].1).clone();
            let others = near.array_windows().filter(|[a, b]| !Arc::ptr_eq(a.1, b.1));
            others.for_each(|[_, next]| keys.include(next.1));
            ZoneMap { times: near.iter().map(|it| it.0).reduce(TimeSpan::hull), keys }
        };
        all.chunk_by(|a, b| Some(gap(a, b)) <= widest_joined).map(zone_map).collect()
    }
}

/// Where a read finds the rows that were superseded, or else revived, in some span.
pub struct Changed {
    /// The batches that must be opened for them. It is `None` if that span is too long ago to tell.
    batches: Option<BTreeSet<Position>>,
    /// Those of the other batches, some of them perhaps twice, or revived since.
    pub kept: Vec<KeptRow>,
}

impl Changed {
    pub const NONE: Self = Self { batches: Some(BTreeSet::new()), kept: Vec::new() };

    /// The batches of a span that must be opened, if they are known.
    pub fn within(&self, span: Span) -> Option<impl Iterator<Item = Position>> {
        Some(self.batches.as_ref()?.range(positions(span)).copied())
    }

    pub fn must_open(&self, batch: Position) -> bool {
        self.batches.as_ref().is_none_or(|batches| batches.contains(&batch))
    }
}
