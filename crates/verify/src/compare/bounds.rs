//! Whether estimates lie between the least and the greatest values that their bounds allow.

use std::collections::BTreeMap;

use super::Row;
use crate::{cell::Cell, matching::unmatched};

/// A top-k list's counts may be off by one in this many rows. Chance takes them no further.
const ROWS_PER_MISCOUNT: i128 = 1000;

/// Rows that have the same exact columns and tie for their place, in the answer and in each run.
pub(super) struct Alike<'a> {
    /// With their places in the answer.
    pub given: Vec<(usize, &'a Row)>,
    pub least: Vec<&'a Row>,
    pub truth: Vec<&'a Row>,
    pub greatest: Vec<&'a Row>,
}

impl Alike<'_> {
    /// Whether the runs seem to give their rows in one order, as they do unless an estimate moves rows.
    pub fn is_aligned(&self, columns: &[usize]) -> bool {
        let count = self.truth.len();
        self.least.len() == count
            && self.greatest.len() == count
            && (0..count).all(|at| self.fits(self.truth[at], at, columns))
    }

    pub fn fits(&self, row: &Row, at: usize, columns: &[usize]) -> bool {
        let (low, high) = (self.least[at], self.greatest[at]);
        columns.iter().all(|&column| is_within(&row[column], &low[column], &high[column]))
    }

    /// The places of the given rows that no true one is left for. See [`unmatched`].
    pub fn unmatched(&self, columns: &[usize]) -> Option<Vec<usize>> {
        let mut given = self.given.clone();
        given.sort_by_key(|&(_, row)| row);
        let mut places = Vec::from_iter(0..self.truth.len());
        places.sort_by_key(|&at| self.greatest[at]);
        let fits = |row: usize, at: usize| self.fits(given[row].1, places[at], columns);
        Some(unmatched(given.len(), places.len(), fits)?.iter().map(|&row| given[row].0).collect())
    }
}

pub(super) fn is_within(estimate: &Cell, low: &Cell, high: &Cell) -> bool {
    match estimate {
        Cell::Many(top) => is_fair_top(top, low, high),
        _ => (low..=high).contains(&estimate),
    }
}

/// Whether the counts fall and are close to the truth, and no value is left out that must have been listed.
fn is_fair_top(listed: &[Cell], all: &Cell, true_top: &Cell) -> bool {
    fn counts(records: &[Cell]) -> BTreeMap<&Cell, i128> {
        let pairs = records.iter().filter_map(|record| match record {
            Cell::Many(fields) => match &fields[..] {
                [value, Cell::Whole(count)] => Some((value, *count)),
                _ => None,
            },
            _ => None,
        });
        pairs.collect()
    }
    let (Cell::Many(all), Cell::Many(true_top)) = (all, true_top) else { return false };
    let (given, truth) = (counts(listed), counts(all));
    let slack = truth.values().sum::<i128>() / ROWS_PER_MISCOUNT;
    let is_full = given.len() >= true_top.len();
    let bar = given.values().min().filter(|_| is_full).unwrap_or(&0) + slack;
    given.len() == listed.len()
        && given.len() <= true_top.len()
        && listed.chunks(1).flat_map(|it| counts(it).into_values()).is_sorted_by(|a, b| a >= b)
        && given.iter().all(|(value, count)| {
            truth.get(value).is_some_and(|real| (real - count).abs() <= slack)
        })
        && truth.iter().all(|(value, &real)| real <= bar || given.contains_key(value))
}
