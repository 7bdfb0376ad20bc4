//! What erasures take from earlier snapshots, so that a look back is refused only if it needs some of that.
//!
//! A predicate is forgotten with its rows, since it may spell out the erased value. What stays is a
//! [`Gap`]: the snapshots that held the rows, and their times. A table has only so many gaps, and the two
//! that are most alike then become one. That refuses more, and never less.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{ClusterKey, KeySet, Snapshot, Span, TableSpec, TimeSpan, ZoneMap};

const MOST_GAPS: usize = 512;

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
}

impl Gap {
    /// The gap that one removal leaves.
    pub fn new(first_saved: Snapshot, removed: Snapshot, rows: ZoneMap) -> Self {
        Self { first_saved, first_removed: removed, last_removed: removed, rows }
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
        self.rows.include(&other.rows);
    }
}

/// The gaps of one table, in about the order of their removals.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gaps(Vec<Arc<Gap>>);

impl Gaps {
    pub fn add(&mut self, gap: Gap) {
        self.0.push(Arc::new(gap));
        if self.0.len() > MOST_GAPS {
            let growth =
                |[a, b]: &[Arc<Gap>; 2]| a.area_with(b) - a.area_with(a).max(b.area_with(b));
            let pairs = self.0.array_windows().map(growth).enumerate();
            let (at, _) = pairs.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there are several");
            let later = self.0.remove(at + 1);
            Arc::make_mut(&mut self.0[at]).include(&later);
        }
    }

    /// Those that a snapshot has, once the removals through `erasing` are erased.
    pub fn of(&self, at: Snapshot, erasing: Snapshot) -> impl Iterator<Item = &Gap> {
        self.0.iter().map(Arc::as_ref).filter(move |gap| {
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

    /// Leaves no trace of some `cluster_by` values.
    pub(super) fn forget_keys(&mut self, is_erased: impl Fn(&ClusterKey) -> bool) {
        for gap in &mut self.0 {
            if gap.rows.keys.values().is_some_and(|keys| keys.iter().any(&is_erased)) {
                Arc::make_mut(gap).rows.keys = KeySet::Any;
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
}
