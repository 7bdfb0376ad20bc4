//! What is remembered of deleted rows after their erasure, so that a look back can tell whether it needs one.
//!
//! None of it is a value of those rows, but for rough times and the `cluster_by` values that others share.

use serde::{Deserialize, Serialize};

use crate::{KeySet, Snapshot, TimeSpan, ZoneMap};

/// Enough for a reading each month, over the 28 months that settlement reaches back.
const MOST_SPANS: usize = 32;
/// Times that are closer than this become one span, so that single events cannot be read off.
const SHORTEST_PAUSE_MICROS: i64 = 3_600_000_000;

/// Names some removals of a table, so that its replicas can be asked what those have [`Taken`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RemovalId {
    /// The snapshot at which they took effect.
    pub at: Snapshot,
    /// They are the retractions of this snapshot's batches, or else the deletions that have predicates.
    pub retracted: Option<Snapshot>,
}

/// The rows that a removal has been found to take. In a keyed table they include those rows' other versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    /// The first snapshot that held any of them.
    pub first_saved: Snapshot,
    /// Their times. One row without any makes that all times.
    pub times: TimeSpans,
    /// Their `cluster_by` values.
    pub keys: KeySet,
}

impl Taken {
    /// Any rows within a zone map.
    pub fn within(first_saved: Snapshot, ZoneMap { times, keys }: ZoneMap) -> Self {
        Self { first_saved, times: TimeSpans(Vec::from_iter(times)), keys }
    }

    /// These and some others.
    pub fn hull(mut self, other: Self) -> Self {
        self.times.include(&other.times);
        self.keys.include(&other.keys);
        Self { first_saved: self.first_saved.min(other.first_saved), ..self }
    }
}

/// A [`Taken`] as version 10 sends and stores it, with one span for all its times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakenHull {
    first_saved: Snapshot,
    rows: ZoneMap,
}

impl From<Taken> for TakenHull {
    fn from(Taken { first_saved, times, keys }: Taken) -> Self {
        Self { first_saved, rows: ZoneMap { times: times.hull(), keys } }
    }
}

impl From<TakenHull> for Taken {
    fn from(TakenHull { first_saved, rows }: TakenHull) -> Self {
        Self::within(first_saved, rows)
    }
}

/// A few spans, in order and apart. Beyond that many the closest are joined, so no time is ever left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSpans(Vec<TimeSpan>);

impl TimeSpans {
    /// Whether one of them overlaps a span.
    pub fn overlap(&self, times: TimeSpan) -> bool {
        self.0.iter().any(|span| span.overlaps(times))
    }

    /// Takes in some others.
    pub fn include(&mut self, other: &Self) {
        self.extend(other.0.iter().copied());
    }

    /// From the first time to the last, if there is any.
    pub fn hull(&self) -> Option<TimeSpan> {
        Some(self.0.first()?.hull(*self.0.last()?))
    }
}

impl Extend<TimeSpan> for TimeSpans {
    fn extend<I: IntoIterator<Item = TimeSpan>>(&mut self, more: I) {
        let Self(spans) = self;
        spans.extend(more);
        spans.sort_by_key(|span| span.first);
        join_within(spans, SHORTEST_PAUSE_MICROS);
        if let Some(nth) = spans.len().checked_sub(MOST_SPANS + 1) {
            let mut pauses = Vec::from_iter(spans.array_windows().map(|[a, b]| pause(a, b)));
            join_within(spans, *pauses.select_nth_unstable(nth).1);
        }
        spans.shrink_to_fit();
    }
}

fn pause(earlier: &TimeSpan, later: &TimeSpan) -> i64 {
    later.first.saturating_sub(earlier.last)
}

fn join_within(spans: &mut Vec<TimeSpan>, micros: i64) {
    spans.dedup_by(|later, earlier| {
        let is_close = pause(earlier, later) <= micros;
        if is_close {
            *earlier = earlier.hull(*later);
        }
        is_close
    });
}

/// What a `DELETE` went by, without the values that it looked for. Of the rows at these times that agree in
/// these columns, it has taken all or none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Criterion {
    /// Their positions, in order. A filled column stands for the value that it shows.
    pub columns: Vec<usize>,
    /// `None` for all times, NULL included.
    pub times: Option<TimeSpan>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_keep_every_time_and_the_longest_pauses() {
        let day = |day| TimeSpan { first: TimeSpan::midnight(day), last: TimeSpan::midnight(day) };
        let days = || (0..100).chain(200..300).rev().map(day);
        let mut spans = TimeSpans::default();
        days().for_each(|day| spans.extend([day]));
        assert!(spans.0.len() <= MOST_SPANS && days().all(|day| spans.overlap(day)));
        assert!(!spans.overlap(day(100).hull(day(199))));
        spans.extend([TimeSpan::ALL]);
        assert_eq!(spans.0, [TimeSpan::ALL]);
    }
}
