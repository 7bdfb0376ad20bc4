//! What erasures take from earlier snapshots, so that a look back is refused only if it needs some of that.
//!
//! A predicate is forgotten with its rows, since it may spell out the erased value. What stays is a
//! [`Gap`]: the snapshots that held the rows, and their times. A table has only so many gaps, and the two
//! that are most alike then become one. That refuses more, and never less.
//!
//! From version 11 on, the gap of a `DELETE` also has a [`GapDetail`].

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    ClusterKey, Criterion, KeySet, Snapshot, Span, TableSpec, TimeSpan, TimeSpans, ZoneMap,
};

use super::findings::Awaited;

const MOST_GAPS: usize = 512;
/// These come on top, since a gap that has become one with another cannot be narrowed.
const MOST_PROVISIONAL_GAPS: usize = 2048;

/// The `cluster_by` values of some batches, by the snapshots that saved and retracted them.
pub type RetractedKeys = BTreeMap<(Snapshot, Snapshot), KeySet>;

/// Rows that some snapshots held, and that are erased or will be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gap {
    /// None of them was saved before this snapshot.
    pub first_saved: Snapshot,
    /// The first of their removals. None is erased before that one is.
    pub first_removed: Snapshot,
    /// From this snapshot on, none of them counts.
    pub last_removed: Snapshot,
    /// What they span.
    pub rows: ZoneMap,
    /// What narrows it.
    #[serde(with = "tallyfold_model::since_v12::or_skipped")]
    pub detail: GapDetail,
}

/// What tells a gap's rows from others within its zone map. By default nothing does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GapDetail {
    /// The rows' times, with the pauses between them.
    pub(super) times: Option<TimeSpans>,
    /// What holds of each of their removals, if all are `DELETE`s that went by the same columns.
    pub criterion: Option<Criterion>,
    /// None of those had tested its rows more than so many snapshots before it took effect.
    pub(super) lag: u64,
    /// Whether it cannot be narrowed [as in version 11](Gaps::narrow_retractions), which takes a single retraction.
    pub(super) is_final: bool,
    /// Given while it is [provisional](Gap::is_provisional).
    #[serde(default, with = "tallyfold_model::since_v12")]
    pub(super) awaited: Option<Awaited>,
    /// If its zone map has forgotten the rows' `cluster_by` values, since an erasure had left no row with one of
    /// them, those that other rows still had.
    #[serde(default, with = "tallyfold_model::since_v12")]
    pub remaining_keys: Option<KeySet>,
}

impl GapDetail {
    /// Two gaps of one kind lose no detail when they become one, unless their ranges of times differ.
    fn kind(&self) -> (bool, Option<(&[usize], bool)>) {
        let criterion = self.criterion.as_ref().map(|it| (&it.columns[..], it.times.is_some()));
        (self.times.is_some(), criterion)
    }

    fn include(&mut self, other: &Self) {
        match (&mut self.times, &other.times) {
            (Some(ours), Some(theirs)) => ours.include(theirs),
            _ => self.times = None,
        }
        (self.lag, self.is_final) = (self.lag.max(other.lag), true);
        self.criterion = match (self.criterion.take(), &other.criterion) {
            (Some(ours), Some(theirs)) if ours.columns == theirs.columns => {
                let times =
                    ours.times.into_iter().chain(theirs.times).reduce(TimeSpan::intersection);
                times.is_none_or(|it| it.first <= it.last).then_some(Criterion { times, ..ours })
            }
            _ => None,
        };
    }
}

impl Gap {
    /// The gap that one removal leaves.
    pub fn new(first_saved: Snapshot, removed: Snapshot, rows: ZoneMap) -> Self {
        Self {
            first_saved,
            first_removed: removed,
            last_removed: removed,
            rows,
            detail: GapDetail::default(),
        }
    }

    /// Whether one of its rows may lie at some times, or at any if none are given, and have one of some
    /// `cluster_by` values.
    pub fn meets(&self, times: Option<TimeSpan>, keys: &KeySet) -> bool {
        let is_in_time = |times| {
            self.rows.times.is_some_and(|all| all.overlaps(times))
                && self.detail.times.as_ref().is_none_or(|spans| spans.overlap(times))
        };
        times.is_none_or(is_in_time) && keys.overlaps(&self.rows.keys)
    }

    /// A snapshot through `at`, all of whose rows were tested by each of its deletions that came after `at`.
    pub fn tested_through(&self, at: Snapshot) -> Snapshot {
        let first_later = self.first_removed.0.max(at.0.saturating_add(1));
        at.min(Snapshot(first_later.saturating_sub(self.detail.lag)))
    }

    /// Its `cluster_by` values, apart from those of which no row was left.
    fn known_keys(&self) -> &KeySet {
        self.detail.remaining_keys.as_ref().unwrap_or(&self.rows.keys)
    }

    /// The snapshots that saved and removed its rows, if it is the gap of a single retraction.
    fn life(&self) -> Option<(Snapshot, Snapshot)> {
        (!self.detail.is_final).then_some((self.first_saved, self.last_removed))
    }

    /// The measure of the snapshots and times that it and another cover together.
    fn area_with(&self, other: &Self) -> f64 {
        let snapshots = self.last_removed.max(other.last_removed).0 as f64
            - self.first_saved.min(other.first_saved).0 as f64;
        let times = self.rows.times.into_iter().chain(other.rows.times).reduce(TimeSpan::hull);
        snapshots * times.map_or(1.0, |times| times.last as f64 - times.first as f64 + 1.0)
    }

    fn include(&mut self, other: &Self) {
        self.first_saved = self.first_saved.min(other.first_saved);
        self.first_removed = self.first_removed.min(other.first_removed);
        self.last_removed = self.last_removed.max(other.last_removed);
        if self.detail.remaining_keys.is_some() || other.detail.remaining_keys.is_some() {
            let mut keys = self.known_keys().clone();
            keys.include(other.known_keys());
            self.detail.remaining_keys = Some(keys).filter(|keys| *keys != KeySet::Any);
        }
        self.rows.include(&other.rows);
        self.detail.include(&other.detail);
    }
}

/// The gaps of one table, in about the order of their removals.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gaps(pub(super) Vec<Arc<Gap>>);

impl Gaps {
    pub fn add(&mut self, gap: Gap) {
        self.0.push(Arc::new(gap));
        self.limit();
    }

    /// Makes the newest of too many provisional ones final, and joins final ones until those are few enough.
    pub(super) fn limit(&mut self) {
        for gap in self.0.iter_mut().filter(|it| it.is_provisional()).skip(MOST_PROVISIONAL_GAPS) {
            Arc::make_mut(gap).detail.awaited = None;
        }
        for _ in MOST_GAPS..self.finals().count() {
            let (earlier, later) = self.most_alike();
            let later = self.0.remove(later);
            Arc::make_mut(&mut self.0[earlier]).include(&later);
        }
    }

    /// Those that are not provisional, with their places.
    fn finals(&self) -> impl Iterator<Item = (usize, &Arc<Gap>)> {
        self.0.iter().enumerate().filter(|(_, gap)| !gap.is_provisional())
    }

    /// Among the final neighbours of each kind, the two whose hull adds the least.
    fn most_alike(&self) -> (usize, usize) {
        let mut last_of_kind = BTreeMap::new();
        let pairs = self.finals().filter_map(|(later, b)| {
            let earlier = last_of_kind.insert(b.detail.kind(), later)?;
            let a = &self.0[earlier];
            Some(((earlier, later), a.area_with(b) - a.area_with(a).max(b.area_with(b))))
        });
        let oldest =
            || self.finals().map(|it| it.0).zip(self.finals().skip(1).map(|it| it.0)).next();
        let best = pairs.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(pair, _)| pair);
        best.or_else(oldest).expect("there are more than enough final gaps")
    }

    /// The detail of each, in their order.
    pub(super) fn details(&self) -> impl Iterator<Item = &GapDetail> {
        self.0.iter().map(|gap| &gap.detail)
    }

    pub(super) fn details_mut(&mut self) -> impl Iterator<Item = &mut GapDetail> {
        self.0.iter_mut().map(|gap| &mut Arc::make_mut(gap).detail)
    }

    /// Those that a snapshot has, once the removals through `erasing` are erased.
    pub fn of(&self, at: Snapshot, erasing: Snapshot) -> impl Iterator<Item = &Arc<Gap>> {
        self.0.iter().filter(move |gap| {
            gap.first_removed <= erasing
                && (gap.first_saved..gap.last_removed.min(erasing)).contains(&at)
        })
    }

    /// Those that may stem from the retraction of a batch which was saved within a span.
    pub fn of_batch_in(&self, saved: Span) -> impl Iterator<Item = &Gap> {
        self.0.iter().map(Arc::as_ref).filter(move |gap| {
            let is_merged = gap.first_removed < gap.last_removed;
            let last_saved = if is_merged { gap.last_removed } else { gap.first_saved };
            gap.first_saved <= saved.through && saved.after < last_saved
        })
    }

    /// Those with rows at some times that have been removed after a snapshot.
    pub fn since(&self, at: Snapshot, times: Option<TimeSpan>) -> impl Iterator<Item = &Gap> {
        self.0.iter().map(Arc::as_ref).filter(move |gap| {
            at < gap.last_removed && gap.rows.times.zip(times).is_none_or(|(a, b)| a.overlaps(b))
        })
    }

    /// The snapshots that saved and retracted the batches of a span's retractions, unless their gaps have become
    /// one with others.
    pub fn retractions_in(&self, span: Span) -> impl Iterator<Item = (Snapshot, Snapshot)> {
        self.0
            .iter()
            .filter_map(move |gap| gap.life().filter(|&(_, removed)| span.contains(removed)))
    }

    /// Gives those of the retractions after `erasing` the `cluster_by` values that their batches have.
    pub(super) fn narrow_retractions(&mut self, erasing: Snapshot, found: &RetractedKeys) {
        for gap in self.0.iter_mut().filter(|gap| erasing < gap.first_removed) {
            if let Some(keys @ KeySet::Only(_)) = gap.life().and_then(|life| found.get(&life)) {
                Arc::make_mut(gap).rows.keys = keys.clone();
            }
        }
    }

    /// Leaves no trace of the `cluster_by` values that are no longer listed. The others stay known if `are_gone`
    /// says that no row has such a value.
    pub(super) fn forget_keys(
        &mut self,
        is_unlisted: impl Fn(&ClusterKey) -> bool,
        are_gone: bool,
    ) {
        for gap in &mut self.0 {
            if let Some(keys) = gap.known_keys().values().filter(|it| it.iter().any(&is_unlisted)) {
                let listed = keys.iter().filter(|key| !is_unlisted(key)).cloned();
                let remaining = are_gone.then(|| KeySet::Only(listed.collect()));
                let gap = Arc::make_mut(gap);
                (gap.rows.keys, gap.detail.remaining_keys) = (KeySet::Any, remaining);
            }
        }
    }
}

/// A zone map of all the rows that count otherwise if some are gone. In a keyed table those are also
/// the rows that they had superseded, which agree with them only in the key.
pub fn with_rivals(spec: &TableSpec, rows: ZoneMap) -> ZoneMap {
    let Some(key) = &spec.primary_key else { return rows };
    let is_in_key = |column: Option<usize>| column.is_some_and(|it| key.columns.contains(&it));
    ZoneMap {
        times: if is_in_key(spec.time_column) { rows.times } else { Some(TimeSpan::ALL) },
        keys: if is_in_key(spec.cluster_by) { rows.keys } else { KeySet::Any },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_stream_of_removals_hides_none_and_bars_only_what_is_near() {
        let during = |time| TimeSpan { first: time, last: time };
        let mut gaps = Gaps::default();
        for nth in 1000..6000 {
            let rows = ZoneMap { times: Some(during(nth as i64)), keys: KeySet::Any };
            gaps.add(Gap::new(Snapshot(nth * 10), Snapshot(nth * 10 + 5), rows));
        }
        let bars = |at, erasing, time| {
            let mut own = gaps.of(Snapshot(at), Snapshot(erasing));
            own.any(|gap| gap.rows.times.unwrap().overlaps(during(time)))
        };
        assert_eq!(gaps.0.len(), MOST_GAPS);
        for nth in 1000..6000 {
            assert!(bars(nth * 10, nth * 10 + 5, nth as i64));
            assert!(!bars(nth * 10, nth * 10, nth as i64));
            assert!(!bars(nth * 10, u64::MAX, nth as i64 - 100));
        }
    }

    #[test]
    fn erased_meters_keep_their_criterion_among_any_number_of_retractions() {
        let criterion = Some(Criterion { columns: vec![0], times: None });
        let mut gaps = Gaps::default();
        for at in (10..10_000).step_by(10) {
            let detail = GapDetail { criterion: criterion.clone(), lag: 3, ..GapDetail::default() };
            gaps.add(Gap {
                detail,
                ..Gap::new(Snapshot::EMPTY, Snapshot(at), ZoneMap::EVERYTHING)
            });
            gaps.add(Gap::new(Snapshot(at), Snapshot(at + 1), ZoneMap::EVERYTHING));
        }
        let of = |at| gaps.of(Snapshot(at), Snapshot(u64::MAX));
        assert!(of(5).count() > 0 && of(5).all(|gap| gap.detail.criterion == criterion));
        assert_eq!(
            of(4999).map(|it| it.tested_through(Snapshot(4999))).min(),
            Some(Snapshot(4997))
        );
    }
}
