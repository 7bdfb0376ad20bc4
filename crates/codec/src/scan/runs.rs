//! Runs of neighbouring rows of a tile, each of one series, kept by column.

use std::ops::Range;

use tallyfold_model::Result;

use super::passing::compacted;
use crate::block::{Axis, Presence, TileReader};

#[derive(Clone, Default)]
pub struct Runs {
    pub series: Vec<u32>,
    /// None of them is 0.
    pub lengths: Vec<u32>,
    /// How many rows of its series lie before each run. `None` if each run is all of its series.
    pub skipped: Option<Vec<u32>>,
}

impl Runs {
    /// The rows of some series in some ticks. `None` stands for all.
    pub fn of(tile: &TileReader, series: Option<&[u32]>, ticks: Option<&[u32]>) -> Result<Self> {
        let all_lengths = tile.lengths(Axis::Series)?;
        let mut series = series.map_or_else(|| (0..all_lengths.len() as u32).collect(), Vec::from);
        if all_lengths.contains(&0) {
            series = compacted(&series, |nth| all_lengths[series[nth] as usize] > 0);
        }
        let Some(ticks) = ticks else {
            let lengths = series.iter().map(|&series| all_lengths[series as usize]).collect();
            return Ok(Self { series, lengths, skipped: None });
        };

        let presence = tile.presence()?;
        let starts = tile.series_starts()?;
        let stretches = ticks.chunk_by(|a, b| a + 1 == *b);
        if let Presence::Listed(of_row) = presence
            && of_row.len() < all_lengths.len() * stretches.clone().count()
        {
            let mut is_wanted = vec![false; tile.head().batches.len()];
            ticks.iter().for_each(|&tick| is_wanted[tick as usize] = true);
            return Ok(Self::row_by_row(tile, &series, starts, |row| {
                is_wanted[of_row[row] as usize]
            }));
        }
        let stretches: Vec<Range<u32>> = stretches.map(|it| it[0]..it[it.len() - 1] + 1).collect();
        let mut runs = Self::default();
        let mut skipped = Vec::new();
        for series in series {
            let at = series as usize;
            let rows = starts[at]..starts[at + 1];
            let band = presence.band(at, &rows);
            let rows_before = |tick: u32| match tick {
                _ if tick <= band.start => 0,
                _ if tick >= band.end => rows.end - rows.start,
                _ => presence.rows_before(at, &rows, tick),
            };
            let first = stretches.partition_point(|stretch| stretch.end <= band.start);
            for stretch in stretches[first..].iter().take_while(|it| it.start < band.end) {
                let run = rows_before(stretch.start)..rows_before(stretch.end);
                if !run.is_empty() {
                    runs.series.push(series);
                    runs.lengths.push(run.end - run.start);
                    skipped.push(run.start);
                }
            }
        }
        tile.note_work(skipped.len());
        Ok(Self { skipped: Some(skipped), ..runs })
    }

    /// The wanted rows of some series that have few.
    fn row_by_row(
        tile: &TileReader,
        series: &[u32],
        starts: &[u32],
        is_wanted: impl Fn(usize) -> bool,
    ) -> Self {
        let mut runs = Self::with_capacity(series.len());
        for &series in series {
            let (start, end) = (starts[series as usize], starts[series as usize + 1]);
            let mut first = 0;
            for row in (start..end).filter(|&row| !is_wanted(row as usize)) {
                runs.push(series, first..row - start);
                first = row - start + 1;
            }
            runs.push(series, first..end - start);
        }
        tile.note_work(runs.series.len());
        runs
    }

    /// No runs yet, and space for so many to be [pushed](Self::push).
    pub fn with_capacity(runs: usize) -> Self {
        let column = || Vec::with_capacity(runs);
        Self { series: column(), lengths: column(), skipped: Some(column()) }
    }

    /// Appends some rows of a series, which are counted from its first, to runs that were all made so.
    #[inline]
    pub fn push(&mut self, series: u32, rows: Range<u32>) {
        if !rows.is_empty() {
            self.series.push(series);
            self.lengths.push(rows.end - rows.start);
            self.skipped.get_or_insert_default().push(rows.start);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.series.is_empty()
    }

    pub fn rows(&self) -> usize {
        self.lengths.iter().sum::<u32>() as usize
    }

    /// Each run's series, and its rows among those of that series.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        self.series.iter().zip(&self.lengths).enumerate().map(|(at, (&series, &length))| {
            let start = self.skipped.as_ref().map_or(0, |skipped| skipped[at]) as usize;
            (series as usize, start..start + length as usize)
        })
    }

    /// The positions of its rows, if they rise and are most of those between the first and the last, as under a
    /// sparse mask. `starts` has the first row of each series.
    pub fn long_ranges(&self, starts: &[u32]) -> Option<Vec<Range<u32>>> {
        let position = |at: usize| {
            starts[self.series[at] as usize]
                + self.skipped.as_ref().map_or(0, |skipped| skipped[at])
        };
        let last = self.series.len().checked_sub(1)?;
        let hull = position(0)..position(last) + self.lengths[last];
        (hull.len() < 2 * self.rows()).then_some(())?;
        let (mut ranges, mut open) = (Vec::new(), hull.start..hull.start);
        for (at, length) in self.lengths.iter().enumerate() {
            let start = position(at);
            if start != open.end {
                (open.end < start).then_some(())?;
                ranges.push(std::mem::replace(&mut open, start..start));
            }
            open.end += length;
        }
        ranges.push(open);
        Some(ranges)
    }

    /// Takes as many whole runs as have at most so many rows, or else a part of the first.
    pub fn take_front(&mut self, most_rows: usize) -> Self {
        if self.rows() <= most_rows {
            return std::mem::take(self);
        }
        let mut space = most_rows as u32;
        let fits = |length: &&u32| space.checked_sub(**length).map(|rest| space = rest).is_some();
        let count = self.lengths.iter().take_while(fits).count();
        if count > 0 {
            let take = |all: &mut Vec<u32>| all.drain(..count).collect();
            let skipped = self.skipped.as_mut().map(take);
            return Self {
                series: take(&mut self.series),
                lengths: take(&mut self.lengths),
                skipped,
            };
        }
        let skipped = self.skipped.get_or_insert_with(|| vec![0; self.series.len()]);
        let front = vec![skipped[0]];
        skipped[0] += space;
        self.lengths[0] -= space;
        Self { series: vec![self.series[0]], lengths: vec![space], skipped: Some(front) }
    }
}
