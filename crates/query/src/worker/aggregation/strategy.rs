//! Whether a core folds its rows into its hash table, or sorts them.
//!
//! A table that fits the cache costs a few nanoseconds a row. A larger one costs a cache miss for each column
//! and state, and its groups must be sorted afterwards all the same. So it pays only if each group gets
//! several rows. That is judged when the table outgrows the cache.
//!
//! Keys in random order, or meters that report in turn, have had one row each by then however many will
//! follow. But the table is a sample of the groups. A few of the sorted rows are looked up in it, and the
//! share that is found says how many rows each group will have in the end.
//!
//! Rows that come in runs of one series are [merged](crate::fold::MergedRuns) for less than a sort, so larger
//! groups are then worth it.

use tallyfold_summary::Kind;

/// In rows for each group.
#[derive(Clone, Copy)]
struct Thresholds {
    /// A table whose groups have so many early on gets them side by side, and stays cheap at any size.
    clustered: f64,
    /// A table pays for rows in any order if its groups get so many.
    scattered: f64,
}

const FIXED_STATES: Thresholds = Thresholds { clustered: 1.5, scattered: 4.0 };
/// A state that holds values is reallocated as it grows, where sorted rows fill it at one stroke.
const GROWING_STATES: Thresholds = Thresholds { clustered: 8.0, scattered: 256.0 };
/// The same two for rows in runs. The second holds for states that keep every row's value, and only once a table
/// has filled up: they are then written out and merged again and again.
const FIXED_IN_RUNS: Thresholds = Thresholds { clustered: 3.0, scattered: 4.0 };
const GROWING_IN_RUNS: Thresholds = Thresholds { clustered: 48.0, scattered: 768.0 };
/// Fewer keys that are found could be chance.
const TELLING_HITS: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Mode {
    /// It folds, and its table is still small.
    #[default]
    Trying,
    Folding,
    Sorting,
}

/// What has been found of some rows that are to be sorted.
pub struct Probe {
    pub rows: usize,
    pub distinct_keys: usize,
    /// How many of the rows have a key of the table.
    pub hits: usize,
}

pub struct Strategy {
    pub mode: Mode,
    /// Whether it has met rows in runs.
    pub has_runs: bool,
    /// Those without such runs, with them, and with them once a table has filled up.
    thresholds: [Thresholds; 3],
    has_filled: bool,
    folded_rows: usize,
    probed_rows: usize,
    hits: usize,
}

impl Strategy {
    pub fn new(states: &[Kind]) -> Self {
        let holding = || states.iter().filter(|it| it.holds_values());
        let thresholds = match holding().next() {
            Some(_) if holding().any(|it| !it.ignores_repeats()) => {
                [GROWING_STATES, GROWING_STATES, GROWING_IN_RUNS]
            }
            Some(_) => [GROWING_STATES; 3],
            None => [FIXED_STATES, FIXED_IN_RUNS, FIXED_IN_RUNS],
        };
        Self {
            mode: Mode::Trying,
            has_runs: false,
            thresholds,
            has_filled: false,
            folded_rows: 0,
            probed_rows: 0,
            hits: 0,
        }
    }

    fn thresholds(&self) -> Thresholds {
        self.thresholds[usize::from(self.has_runs) + usize::from(self.has_runs && self.has_filled)]
    }

    /// The mean of a table that has so many.
    pub fn rows_a_group(&self, groups: usize) -> f64 {
        self.folded_rows as f64 / groups as f64
    }

    pub fn note_folded(&mut self, rows: usize) {
        self.folded_rows += rows;
    }

    /// The table has outgrown the cache, and has so many groups.
    pub fn end_trial(&mut self, groups: usize) {
        let is_clustered = self.folded_rows as f64 >= self.thresholds().clustered * groups as f64;
        self.mode = if is_clustered { Mode::Folding } else { Mode::Sorting };
    }

    /// The table has so many `groups`, and the whole scan is expected to give so many rows.
    pub fn note_probe(&mut self, probe: Probe, groups: usize, all_rows: f64) {
        self.probed_rows += probe.rows;
        self.hits += probe.hits;
        let rows_of_table = self.hits as f64 / self.probed_rows as f64 * all_rows;
        let Thresholds { clustered, scattered } = self.thresholds();
        if probe.rows as f64 >= clustered * probe.distinct_keys as f64
            || self.hits >= TELLING_HITS && rows_of_table >= scattered * groups as f64
        {
            self.mode = Mode::Folding;
        }
    }

    /// So many rows have been sorted, and have so many keys.
    pub fn note_sorted(&mut self, rows: usize, groups: usize) {
        if rows as f64 >= self.thresholds().scattered * groups as f64 {
            self.mode = Mode::Folding;
        }
    }

    /// About the fewest groups that so many sorted rows have.
    pub fn fewest_groups(&self, sorted_rows: usize) -> usize {
        (sorted_rows as f64 / self.thresholds().scattered) as usize
    }

    /// The table has become a run with so many groups. If it filled up before its keys came again, so will
    /// the next, however many rows each group has in all.
    pub fn note_full(&mut self, groups: usize, may_sort: bool) {
        self.has_filled = true;
        if may_sort {
            self.end_trial(groups);
        }
        (self.folded_rows, self.probed_rows, self.hits) = (0, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mode after a trial of 30,000 groups, and ten probes of 256 rows.
    fn mode(kind: Kind, folded_rows: usize, hits: usize, all_rows: f64) -> Mode {
        let mut strategy = Strategy::new(&[kind]);
        strategy.note_folded(folded_rows);
        strategy.end_trial(30_000);
        for _ in 0..10 {
            strategy.note_probe(Probe { rows: 256, distinct_keys: 256, hits }, 30_000, all_rows);
        }
        strategy.mode
    }

    #[test]
    fn rows_are_sorted_only_if_their_groups_will_stay_small() {
        assert_eq!(mode(Kind::Sum, 360_000, 0, 1e6), Mode::Folding, "twelve rows in a row");
        assert_eq!(mode(Kind::Sum, 30_000, 0, 1e9), Mode::Sorting, "no key comes twice");
        assert_eq!(mode(Kind::Sum, 30_500, 8, 2e6), Mode::Sorting, "a million groups of 2");
        assert_eq!(mode(Kind::Sum, 30_500, 8, 1e8), Mode::Folding, "a million groups of 100");
        assert_eq!(mode(Kind::Histogram, 30_500, 8, 1e8), Mode::Sorting, "and their medians");
    }
}
