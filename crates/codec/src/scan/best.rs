//! Finds the few rows of each entry that rank first by a column: a meter's last reading, or its peak.
//!
//! The latest row is looked up in the latest ticks, with no column decoded. A peak is searched for among
//! plain integers. Only the rows that are found are then spelled out.

use std::{cmp::Reverse, ops::Range};

use multiversion::multiversion;
use tallyfold_model::Result;

use super::Slice;
use crate::block::Level;

/// Entries must have so many times the rows that are wanted, or the search costs more than it saves.
const LEAST_SAVING: usize = 3;

/// The first rows in the order of one column.
#[derive(Clone, Copy, Debug)]
pub struct Best {
    /// The position of that column in the table.
    pub column: usize,
    /// Whether the greatest values come first.
    pub is_descending: bool,
    /// How many rows are wanted, at least one. Those that tie with the last of them are wanted too.
    pub rows: usize,
}

impl Best {
    /// A number that is the greater, the earlier a value comes.
    #[inline(always)]
    pub fn merit(self, value: i64) -> i64 {
        if self.is_descending { value } else { !value }
    }
}

/// Some of a slice's rows by their positions, and how many of them each entry has.
#[derive(Default)]
pub(super) struct Picked {
    pub rows: Vec<u32>,
    pub counts: Vec<u32>,
}

impl Slice {
    /// Fewer rows, among which are the best of each entry. It is `None` if that would
    /// not pay, or if the column has NULLs or is not stored as integers.
    pub fn best(&self, best: Best) -> Result<Option<Self>> {
        let counts = self.entries().counts();
        if self.rows() <= counts.len().saturating_mul(best.rows).saturating_mul(LEAST_SAVING) {
            return Ok(None);
        }
        if let Some(picked) = self.best_by_ticks(best)? {
            return Ok(Some(self.only(picked)));
        }
        let mut picked = Picked::default();
        let mut start = 0;
        let has_integers = self.visit_integers(best.column, |entries, values| {
            pick_best(values, &counts[entries], best, start, &mut picked);
            start += values.len() as u32;
        })?;
        Ok(has_integers.then(|| self.only(picked)))
    }

    /// Fewer rows, among which are the best of the whole slice that are no worse than `cutoff`. It is `None` if
    /// the column has NULLs or is not stored as integers, or if most rows would be left.
    pub fn best_of_all(&self, best: Best, cutoff: Option<i64>) -> Result<Option<Self>> {
        let Some((values, None)) = self.integers(best.column)? else { return Ok(None) };
        let mut least = cutoff.map_or(i64::MIN, |cutoff| best.merit(cutoff));
        let mut merits =
            Vec::from_iter(values.iter().map(|&it| best.merit(it)).filter(|&it| it >= least));
        if let Some(beyond) = merits.len().checked_sub(best.rows) {
            least = *merits.select_nth_unstable(beyond).1;
        }
        Ok(self.thinned(|row| best.merit(values[row]) >= least))
    }

    /// Only the rows that pass a test, unless those are so many that it would not pay.
    pub fn thinned(&self, keeps: impl Fn(usize) -> bool) -> Option<Self> {
        let (mut picked, mut start) = (Picked::default(), 0);
        for &count in self.entries().counts() {
            let before = picked.rows.len();
            picked.rows.extend((start..start + count).filter(|&row| keeps(row as usize)));
            picked.counts.push((picked.rows.len() - before) as u32);
            start += count;
        }
        (picked.rows.len() * LEAST_SAVING < self.rows()).then(|| self.only(picked))
    }

    /// Looks for each entry's rows in the best tick, and then in the next best, until it has enough.
    fn best_by_ticks(&self, best: Best) -> Result<Option<Picked>> {
        let tile = self.tile();
        let Some(runs) = self.unfiltered_runs().filter(|_| tile.level(best.column) == Level::Tick)
        else {
            return Ok(None);
        };
        let values = tile.column(best.column)?.gather(None)?;
        let Some((values, None)) = values.integers() else { return Ok(None) };
        let all_ticks = || (0..values.len() as u32).collect();
        let mut ticks: Vec<u32> = self.entries().stretch.ticks.clone().unwrap_or_else(all_ticks);
        ticks.sort_by_key(|&tick| Reverse(best.merit(values[tick as usize])));

        let (presence, starts) = (tile.presence()?, tile.series_starts()?);
        let (mut picked, mut runs, mut own) = (Picked::default(), runs.iter(), Vec::new());
        // The search is given up once it has cost about as much as a look at every row would.
        let mut steps_left = self.rows();
        let mut start = 0;
        for (&series, &count) in self.series().iter().zip(self.entries().counts()) {
            let end = start + count;
            own.clear();
            while start < end {
                let (_, run) = runs.next().expect("the runs have the rows of the entries");
                own.push((start, run.start as u32..run.end as u32));
                start += run.len() as u32;
            }
            let series = series as usize;
            let rows = starts[series]..starts[series + 1];
            let band = presence.band(series, &rows);
            let first = picked.rows.len();
            for tied in ticks.chunk_by(|&a, &b| values[a as usize] == values[b as usize]) {
                let Some(left) = steps_left.checked_sub(tied.len()) else { return Ok(None) };
                steps_left = left;
                for &tick in tied.iter().filter(|tick| band.contains(tick)) {
                    let [from, until] =
                        [tick, tick + 1].map(|it| presence.rows_before(series, &rows, it));
                    picked.rows.extend(positions_among(&own, from..until));
                }
                if picked.rows.len() - first >= best.rows.min(count as usize) {
                    break;
                }
            }
            picked.rows[first..].sort_unstable();
            picked.counts.push((picked.rows.len() - first) as u32);
        }
        tile.note_work(self.rows() - steps_left);
        Ok(Some(picked))
    }
}

/// The positions in a slice of some rows of a series. Each of its runs is given with its first position.
fn positions_among(runs: &[(u32, Range<u32>)], rows: Range<u32>) -> impl Iterator<Item = u32> {
    let first = runs.partition_point(|(_, run)| run.end <= rows.start);
    let touching = runs[first..].iter().take_while(move |(_, run)| run.start < rows.end);
    touching.flat_map(move |(position, run)| {
        let shared = run.start.max(rows.start)..run.end.min(rows.end);
        shared.map(move |row| position + (row - run.start))
    })
}

/// Appends the best rows of consecutive runs with these lengths. The first row has the position `start`.
#[multiversion(targets = "simd")]
fn pick_best(mut values: &[i64], lengths: &[u32], best: Best, mut start: u32, picked: &mut Picked) {
    const STRIDE: usize = 16;
    let flip = best.merit(0);
    let mut merits = Vec::new();
    for &length in lengths {
        let run;
        (run, values) = values.split_at(length as usize);
        let least_wanted = match best.rows {
            1 => run.iter().fold(i64::MIN, |most, value| most.max(value ^ flip)),
            wanted => {
                merits.clear();
                merits.extend(run.iter().map(|value| value ^ flip));
                *merits.select_nth_unstable(run.len().saturating_sub(wanted)).1
            }
        };
        let before = picked.rows.len();
        for (stride, first) in run.chunks(STRIDE).zip((start..).step_by(STRIDE)) {
            let mut wanted = 0u32;
            for (bit, value) in stride.iter().enumerate() {
                wanted |= u32::from(value ^ flip >= least_wanted) << bit;
            }
            while wanted != 0 {
                picked.rows.push(first + wanted.trailing_zeros());
                wanted &= wanted - 1;
            }
        }
        picked.counts.push((picked.rows.len() - before) as u32);
        start += length;
    }
}
