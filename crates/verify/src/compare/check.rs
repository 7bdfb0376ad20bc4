//! Holds the rows of an answer against those of some runs, and notes what differs.

use std::{collections::BTreeMap, ops::Range};

use serde_json::Value;
use tallyfold_client::Answer;

use super::{
    Row, Runs,
    bounds::{Alike, is_within},
};
use crate::{
    cell::Cell,
    leeway::{Leeway, Picked, Values},
    verdict::{MOST_SHOWN, Verdict},
};

pub(super) struct Check<'a> {
    pub answer: &'a Answer,
    pub given: &'a [Row],
    /// For each column, whether its values must be the recomputed ones.
    pub compared: Vec<bool>,
    pub verdict: Verdict,
}

fn exact_part<'a>(compared: &[bool], row: &'a Row) -> Vec<&'a Cell> {
    row.iter()
        .zip(compared)
        .filter(|(_, is_compared)| **is_compared)
        .map(|(cell, _)| cell)
        .collect()
}

/// What the row in some place was sorted by, which follows its so many columns.
fn sort_keys(rows: &[Row], place: Option<usize>, width: usize) -> Option<&[Cell]> {
    Some(&rows.get(place?)?[width..])
}

/// How many of so many rows a `LIMIT` keeps.
fn kept_of(rows: usize, kept: &Range<usize>) -> usize {
    kept.end.min(rows).saturating_sub(kept.start)
}

pub(super) fn shown(answer: &Answer, row: usize) -> String {
    format!("row {}, {}", row + 1, Value::from(&answer.rows[row][..]))
}

impl<'a> Check<'a> {
    /// Checks all that no open choice changes. `runs` are of the plan as written, and `wider` of the leeway's.
    pub fn within(
        &mut self,
        leeway: &Leeway,
        runs: &Runs,
        wider: &Runs,
        kept: &Range<usize>,
        is_order_sure: bool,
    ) {
        let width = self.compared.len();
        if leeway.is_count_fixed {
            self.count(runs.truth.len(), kept);
        } else if self.given.len() > kept.len() {
            self.verdict.mismatches.push("the answer has more rows than its LIMIT allows".into());
        }
        let are_keys_fixed = leeway.columns[width..].iter().all(|&it| it == Values::Fixed);
        let is_order_sure = is_order_sure && are_keys_fixed && leeway.picked == Picked::All;
        let first_place = is_order_sure.then_some(kept.start);
        if leeway.picked != Picked::Unknown {
            self.exact_columns(&wider.truth, first_place);
        }
        if leeway.picked == Picked::ByThreshold {
            self.threshold(runs, kept);
        }
        for at in (0..width).filter(|&at| leeway.columns[at] == Values::Shuffled) {
            let mut left = BTreeMap::<_, isize>::new();
            wider.truth.iter().for_each(|row| *left.entry(&row[at]).or_default() += 1);
            self.given.iter().for_each(|row| *left.entry(&row[at]).or_default() -= 1);
            if left.values().any(|&left| left < 0) {
                let name = &self.answer.columns[at].name;
                self.verdict.mismatches.push(format!("{name} has numbers that no order gives"));
            }
        }
        self.all_estimates(wider, first_place, |at| {
            leeway.picked != Picked::Unknown && leeway.columns[at] == Values::Estimated
        });
    }

    /// A row that both ends of an estimate's bound pick must be there, and one that neither picks must not.
    fn threshold(&mut self, runs: &Runs, kept: &Range<usize>) {
        let mut counts = BTreeMap::<_, [usize; 3]>::new();
        for (side, rows) in [self.given, &runs.least, &runs.greatest].into_iter().enumerate() {
            rows.iter().for_each(|row| {
                counts.entry(exact_part(&self.compared, row)).or_default()[side] += 1
            });
        }
        let total = |of: fn(&[usize; 3]) -> usize| counts.values().map(of).sum::<usize>();
        let lacking = match *kept == (0..usize::MAX) {
            true => total(|&[given, low, high]| low.min(high).saturating_sub(given)),
            false => kept_of(total(|&[_, low, high]| low.min(high)), kept)
                .saturating_sub(self.given.len()),
        };
        let surplus = total(|&[given, low, high]| given.saturating_sub(low.max(high)));
        let missed = &mut self.verdict.missed_bounds;
        missed.extend(vec![
            "a row is missing that any estimate within its bound picks".into();
            lacking
        ]);
        missed
            .extend(vec!["a row is there that no estimate within its bound picks".into(); surplus]);
        self.verdict.estimates += total(|&[given, low, high]| given.max(low).max(high));
    }

    pub fn all_estimates(
        &mut self,
        runs: &Runs,
        first_place: Option<usize>,
        is_bounded: impl Fn(usize) -> bool,
    ) {
        let mut bounded = Vec::new();
        for (at, column) in
            self.answer.columns.iter().enumerate().filter(|(_, column)| !column.exact)
        {
            match &column.bound {
                Some(bound) if bound.epsilon.is_some() && is_bounded(at) => bounded.push(at),
                Some(bound) if bound.epsilon.is_some() => {
                    self.verdict
                        .unchecked
                        .push(format!("{}, whose rows are left open", column.name));
                }
                _ => self
                    .verdict
                    .unchecked
                    .push(format!("{}, which is derived from estimates", column.name)),
            }
        }
        if bounded.is_empty() {
            return;
        }
        let is_order_kept = runs.agree_on_keys(self.compared.len());
        for alike in self.alike(runs, first_place) {
            let misses_before = self.verdict.missed_bounds.len();
            bounded.iter().for_each(|&column| self.estimates(column, &alike));
            let misses = self.verdict.missed_bounds.len() - misses_before;
            if alike.given.is_empty() || alike.least.len() < 2 {
                continue;
            }
            let is_aligned = is_order_kept && alike.is_aligned(&bounded);
            match is_aligned.then(|| alike.unmatched(&bounded)).flatten() {
                // Each miss that has been counted may have left one row over.
                Some(rows) => self.verdict.missed_bounds.extend(
                    rows[misses.min(rows.len())..].iter().map(|&row| {
                        format!(
                            "{}, whose estimates are not those of one true row",
                            shown(self.answer, row)
                        )
                    }),
                ),
                None => self.verdict.unchecked.push(
                    "which estimates belong to one row; select what tells the rows apart".into(),
                ),
            }
        }
    }

    pub fn count(&mut self, true_rows: usize, kept: &Range<usize>) {
        let given = self.given.len();
        let expected = kept_of(true_rows, kept);
        if given != expected {
            let mismatch =
                format!("the answer has {given} rows, and the true values give {expected}");
            self.verdict.mismatches.push(mismatch);
        }
    }

    /// If the order is sure, the answer's first row has `first_place` among the true ones.
    pub fn exact_columns(&mut self, truth: &[Row], first_place: Option<usize>) {
        let columns = &self.answer.columns;
        let compared = &self.compared;
        let keys = |place| sort_keys(truth, place, columns.len());
        let mut unclaimed = BTreeMap::new();
        for (at, row) in truth.iter().enumerate() {
            *unclaimed
                .entry((keys(first_place.and(Some(at))), exact_part(compared, row)))
                .or_insert(0usize) += 1;
        }
        for (at, row) in self.given.iter().enumerate() {
            let key = (keys(first_place.map(|first| first + at)), exact_part(compared, row));
            match unclaimed.get_mut(&key) {
                Some(left @ 1..) => {
                    *left -= 1;
                    self.verdict.exact_values += key.1.len();
                }
                _ => {
                    let differing = |other: &Row| {
                        let pairs = columns.iter().zip(compared).zip(row.iter().zip(other));
                        pairs
                            .filter(|((_, is_compared), (ours, theirs))| {
                                **is_compared && ours != theirs
                            })
                            .map(|((column, _), _)| column.name.as_str())
                            .collect::<Vec<_>>()
                    };
                    let nearest = (self.verdict.mismatches.len() < MOST_SHOWN)
                        .then(|| truth.iter().map(differing).min_by_key(Vec::len));
                    let fault = match nearest.flatten() {
                        Some(names) if names.is_empty() => "is out of place or repeated".into(),
                        Some(names) => {
                            format!("differs from the nearest true row in {}", names.join(", "))
                        }
                        None => "is not a true row".into(),
                    };
                    self.verdict.mismatches.push(format!("{} {fault}", shown(self.answer, at)));
                }
            }
        }
    }

    fn alike<'r>(&self, runs: &'r Runs, first_place: Option<usize>) -> Vec<Alike<'r>>
    where
        'a: 'r,
    {
        let mut alike: BTreeMap<_, [Vec<(usize, &Row)>; 4]> = BTreeMap::new();
        let from_the_top = first_place.and(Some(0));
        let sides = [
            (self.given, first_place),
            (&runs.least, from_the_top),
            (&runs.truth, from_the_top),
            (&runs.greatest, from_the_top),
        ];
        for (side, (rows, first_place)) in sides.into_iter().enumerate() {
            for (at, row) in rows.iter().enumerate() {
                let keys =
                    sort_keys(&runs.truth, first_place.map(|it| it + at), self.compared.len());
                let sides = alike.entry((keys, exact_part(&self.compared, row))).or_default();
                sides[side].push((at, row));
            }
        }
        let alike = alike.into_values().map(|[given, runs @ ..]| {
            let [least, truth, greatest] = runs.map(|run| run.iter().map(|it| it.1).collect());
            Alike { given, least, truth, greatest }
        });
        alike.collect()
    }

    /// Each estimate, from the smallest up, claims the lowest of the ranges that it lies in.
    fn estimates(&mut self, column: usize, alike: &Alike) {
        let mut given = Vec::from_iter(alike.given.iter().map(|&(at, row)| (&row[column], at)));
        given.sort();
        let [least, greatest] = [&alike.least, &alike.greatest].map(|rows| {
            let mut ends = Vec::from_iter(rows.iter().map(|row| &row[column]));
            ends.sort();
            ends
        });
        let ranges = || least.iter().copied().zip(greatest.iter().copied());
        let mut unclaimed = ranges().peekable();
        for (estimate, row) in given {
            let name = &self.answer.columns[column].name;
            let place = format!("{name} in {}", shown(self.answer, row));
            if ranges().len() == 0 {
                self.verdict.unchecked.push(place);
                continue;
            }
            self.verdict.estimates += 1;
            let keeps_bound = match estimate {
                Cell::Many(_) => ranges().any(|(low, high)| is_within(estimate, low, high)),
                _ => {
                    while unclaimed.next_if(|&(_, high)| high < estimate).is_some() {}
                    unclaimed.next_if(|&(low, _)| low <= estimate).is_some()
                }
            };
            self.verdict.missed_bounds.extend((!keeps_bound).then_some(place));
        }
    }
}
