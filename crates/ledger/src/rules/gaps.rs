//! What erasures take from earlier snapshots, so that a look back is refused only if it needs some of that.
//!
//! A predicate is forgotten with its rows, since it may spell out the erased value. What stays is a
//! [`Gap`]: the snapshots that held the rows, their times, and the columns by which they were picked. A
//! table has only so many gaps, and the two that are most alike then become one. That refuses more, and
//! never less.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    ClusterKey, Criterion, Deletion, KeySet, Snapshot, TableSpec, Taken, TimeSpan, ZoneMap,
};

const MOST_GAPS: usize = 512;

/// Rows that some snapshots held, and that are erased or will be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gap {
    /// The first of their removals. None is erased before that one is.
    pub first_removed: Snapshot,
    /// From this snapshot on, none of them counts.
    pub last_removed: Snapshot,
    /// What they span.
    pub rows: Taken,
    /// What holds of each of their removals, if all are `DELETE`s that went by the same columns.
    pub criterion: Option<Criterion>,
    /// None of those had counted its rows more than so many snapshots before it took effect.
    pub lag: u64,
}

impl Gap {
    /// The gap that one removal leaves.
    pub fn new(first_saved: Snapshot, removed: Snapshot, rows: ZoneMap) -> Self {
        let rows = Taken::within(first_saved, rows);
        Self { first_removed: removed, last_removed: removed, rows, criterion: None, lag: 0 }
    }

    /// The gap that a deletion leaves if it takes these rows.
    pub(super) fn of(deletion: &Deletion, rows: Taken) -> Self {
        let &Deletion { snapshot, through, ref predicate } = deletion;
        let criterion = predicate.as_ref().and_then(|it| it.criterion.clone());
        let lag = snapshot.0.saturating_sub(through.0);
        Self { first_removed: snapshot, last_removed: snapshot, rows, criterion, lag }
    }

    /// Whether a batch with these times may have had one of the rows.
    pub fn may_touch(&self, times: Option<TimeSpan>) -> bool {
        times.is_none_or(|times| self.rows.times.overlap(times) || self.rows.times.hull().is_none())
    }

    /// A snapshot through `at`, all of whose rows were tested by each of its deletions that came after `at`.
    pub fn tested_through(&self, at: Snapshot) -> Snapshot {
        let first_later = self.first_removed.0.max(at.0.saturating_add(1));
        at.min(Snapshot(first_later.saturating_sub(self.lag)))
    }

    /// The measure of the snapshots and times that it and another cover together.
    fn area_with(&self, other: &Self) -> f64 {
        let snapshots = self.last_removed.max(other.last_removed).0 as f64
            - self.rows.first_saved.min(other.rows.first_saved).0 as f64;
        let times =
            [self, other].into_iter().filter_map(|it| it.rows.times.hull()).reduce(TimeSpan::hull);
        snapshots * times.map_or(1.0, |times| times.last as f64 - times.first as f64 + 1.0)
    }

    /// Two gaps of one kind keep a criterion when they become one, and it is for all times if theirs were.
    fn kind(&self) -> Option<(&[usize], bool)> {
        self.criterion.as_ref().map(|it| (&it.columns[..], it.times.is_some()))
    }

    fn include(&mut self, other: &Self) {
        self.first_removed = self.first_removed.min(other.first_removed);
        self.last_removed = self.last_removed.max(other.last_removed);
        self.rows = self.rows.clone().hull(other.rows.clone());
        self.lag = self.lag.max(other.lag);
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

/// The gaps of one table, in about the order of their removals.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gaps(Vec<Arc<Gap>>);

impl Gaps {
    pub fn add(&mut self, gap: Gap) {
        self.0.push(Arc::new(gap));
        if self.0.len() > MOST_GAPS {
            let (earlier, later) = self.most_alike();
            let later = self.0.remove(later);
            Arc::make_mut(&mut self.0[earlier]).include(&later);
        }
    }

    /// Among the neighbours of each kind, the two whose hull adds the least.
    fn most_alike(&self) -> (usize, usize) {
        let mut last_of_kind = BTreeMap::new();
        let pairs = self.0.iter().enumerate().filter_map(|(later, b)| {
            let earlier = last_of_kind.insert(b.kind(), later)?;
            let a = &self.0[earlier];
            Some(((earlier, later), a.area_with(b) - a.area_with(a).max(b.area_with(b))))
        });
        pairs.min_by(|a, b| a.1.total_cmp(&b.1)).map_or((0, 1), |(pair, _)| pair)
    }

    /// Those that a snapshot has, once the removals through `erasing` are erased.
    pub fn of(&self, at: Snapshot, erasing: Snapshot) -> impl Iterator<Item = &Arc<Gap>> {
        self.0.iter().filter(move |gap| {
            gap.first_removed <= erasing
                && (gap.rows.first_saved..gap.last_removed.min(erasing)).contains(&at)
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
            own.any(|gap| gap.rows.times.overlap(during(time)))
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
        let any = tallyfold_model::Predicate::new(Vec::new(), ZoneMap::EVERYTHING);
        let predicate = Some(tallyfold_model::Predicate { criterion: criterion.clone(), ..any });
        let mut gaps = Gaps::default();
        for at in (10..10_000).step_by(10) {
            let (snapshot, through) = (Snapshot(at), Snapshot(at - 3));
            let all = Taken::within(Snapshot::EMPTY, ZoneMap::EVERYTHING);
            gaps.add(Gap::of(&Deletion { snapshot, through, predicate: predicate.clone() }, all));
            gaps.add(Gap::new(snapshot, Snapshot(at + 1), ZoneMap::EVERYTHING));
        }
        let of = |at| gaps.of(Snapshot(at), Snapshot(u64::MAX));
        assert!(of(5).count() > 0 && of(5).all(|gap| gap.criterion == criterion));
        assert_eq!(
            of(4999).map(|it| it.tested_through(Snapshot(4999))).min(),
            Some(Snapshot(4997))
        );
    }
}
