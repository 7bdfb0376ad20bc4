//! Rows that a scan leaves out of a tile by their positions, because they do not count.
//!
//! A few such *holes* do not cost the tile its stored totals: their values are looked up and subtracted.
//! Many are simply cut out of its runs.

use std::{ops::Range, sync::Arc};

use tallyfold_model::Result;

use super::{Slice, runs::Runs};
use crate::block::{TileReader, Total, Totals};

/// A mask is sparse if it has at most one row in so many.
const SPARSE_ONE_IN: usize = 4;

/// Ranges of a tile's rows, in order and apart.
pub(super) struct Mask {
    ranges: Vec<Range<u32>>,
    pub is_sparse: bool,
}

/// Some runs, cut apart by a mask.
pub(super) struct Cut {
    pub kept: Runs,
    /// The series of each of the runs that has rows left, and how many.
    pub series: Vec<u32>,
    pub counts: Vec<u32>,
    /// What those have lost.
    pub holes: Holes,
}

/// The rows that some entries have lost.
#[derive(Default)]
pub(super) struct Holes {
    runs: Runs,
    /// For each of the rows, the position of its entry, or [`Self::NO_ENTRY`].
    entries: Vec<u32>,
}

impl Mask {
    pub fn new(ranges: Vec<Range<u32>>, tile_rows: usize) -> Self {
        let rows: usize = ranges.iter().map(Range::len).sum();
        Self { ranges, is_sparse: rows * SPARSE_ONE_IN <= tile_rows }
    }

    /// Its parts that lie within some rows.
    fn within(&self, rows: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let first = self.ranges.partition_point(|it| it.end <= rows.start);
        let touching = self.ranges[first..].iter().take_while(move |it| it.start < rows.end);
        touching.map(move |it| it.start.max(rows.start)..it.end.min(rows.end))
    }

    /// The rows that it leaves of some series in some ticks. `None` stands for all.
    pub fn runs_left(
        &self,
        tile: &TileReader,
        series: Option<&[u32]>,
        ticks: Option<&[u32]>,
    ) -> Result<Runs> {
        let starts = tile.series_starts()?;
        let mut series = series.map_or_else(|| (0..starts.len() as u32 - 1).collect(), Vec::from);
        let mut later = &self.ranges[..];
        series.retain(|&series| {
            let (start, end) = (starts[series as usize], starts[series as usize + 1]);
            while later.first().is_some_and(|range| range.end <= start) {
                later = &later[1..];
            }
            later.first().is_none_or(|range| start < range.start || range.end < end)
        });
        Ok(self.cut(tile, &Runs::of(tile, Some(&series), ticks)?)?.kept)
    }

    /// The holes are listed only if it is sparse.
    pub fn cut(&self, tile: &TileReader, runs: &Runs) -> Result<Cut> {
        let starts = tile.series_starts()?;
        let (kept, series, counts, holes) = Default::default();
        let mut cut = Cut { kept, series, counts, holes };
        for (series, run) in runs.iter() {
            let start = starts[series];
            let rows = start + run.start as u32..start + run.end as u32;
            let (mut next, mut count) = (rows.start, 0);
            for hole in self.within(rows.clone()).chain(std::iter::once(rows.end..rows.end)) {
                cut.kept.push(series as u32, next - start..hole.start - start);
                count += hole.start - next;
                next = hole.end;
            }
            if count == 0 {
                continue;
            }
            if self.is_sparse && (count as usize) < run.len() {
                for hole in self.within(rows) {
                    cut.holes.runs.push(series as u32, hole.start - start..hole.end - start);
                    cut.holes.entries.extend(hole.map(|_| cut.counts.len() as u32));
                }
            }
            cut.series.push(series as u32);
            cut.counts.push(count);
        }
        let is_whole = |(series, run): (usize, Range<usize>)| {
            starts[series] + run.len() as u32 == starts[series + 1]
        };
        if cut.kept.iter().all(is_whole) {
            cut.kept.skipped = None;
        }
        tile.note_work(cut.kept.series.len());
        Ok(cut)
    }

    /// Takes its rows off the number that each tick has, and gives them with their ticks as entries.
    pub fn cut_ticks(&self, tile: &Arc<TileReader>, lengths: &mut [u32]) -> Result<Holes> {
        let mut runs = Runs::default();
        for (series, &[start, end]) in (0..).zip(tile.series_starts()?.array_windows()) {
            self.within(start..end)
                .for_each(|it| runs.push(series, it.start - start..it.end - start));
        }
        let entries =
            Slice::new(tile.clone(), runs.clone(), None, Arc::default())?.ticks()?.to_vec();
        for &tick in &entries {
            lengths[tick as usize] = lengths[tick as usize].saturating_sub(1);
        }
        Ok(Holes { runs, entries })
    }
}

impl Holes {
    const NO_ENTRY: u32 = u32::MAX;

    /// Keeps only these entries of so many, and numbers them anew.
    pub fn among(mut self, kept: &[u32], count: usize) -> Self {
        let mut renumbered = vec![Self::NO_ENTRY; count];
        (0..).zip(kept).for_each(|(new, &old)| renumbered[old as usize] = new);
        self.entries.iter_mut().for_each(|entry| *entry = renumbered[*entry as usize]);
        self
    }

    /// The totals of the entries without these rows, from those with them. A minimum cannot be had so.
    pub fn subtracted(
        &self,
        tile: &Arc<TileReader>,
        (column, wanted): (usize, Total),
        stored: Arc<Totals>,
    ) -> Option<Arc<Totals>> {
        if self.entries.is_empty() {
            return Some(stored);
        }
        (wanted != Total::Bounds).then_some(())?;
        let lost = Slice::new(tile.clone(), self.runs.clone(), None, Arc::default()).ok()?;
        let (values, nulls) = lost.integers(column).ok()??;
        let mut totals = Arc::unwrap_or_clone(stored);
        for (row, (&entry, &value)) in self.entries.iter().zip(values).enumerate() {
            if entry != Self::NO_ENTRY && nulls.is_none_or(|nulls| nulls.is_valid(row)) {
                totals.subtract(entry as usize, value);
            }
        }
        Some(Arc::new(totals))
    }
}
