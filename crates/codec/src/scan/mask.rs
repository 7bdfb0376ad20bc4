//! Rows that a scan leaves out of a tile by their positions, because they do not count.
//!
//! They are cut out of its runs. If they are few, the tile also keeps its totals, by a [patch](super::patch).

use std::{
    ops::Range,
    sync::{Arc, Mutex, OnceLock},
};

use tallyfold_model::Result;

use super::{
    passing::WORD_BITS,
    patch::{Patch, Patched},
    runs::Runs,
};
use crate::{
    block::{TileReader, Totals},
    packing,
};

/// A mask is sparse if it has at most one row in so many.
const SPARSE_ONE_IN: usize = 4;

pub(super) struct Mask {
    pub patch: Box<dyn Patch>,
    /// Its rows, which a scan of nothing but totals never needs.
    ranges: OnceLock<Vec<Range<u32>>>,
    holes: OnceLock<Holes>,
    pub is_sparse: bool,
    /// What the patch has given so far. A tile that is read in slices asks for it again and again.
    pub totals: Mutex<Vec<(Patched, Option<Arc<Totals>>)>>,
}

/// A bit for each of some rows, which is set if the row is masked. A word of zeros follows.
pub(super) struct Holes(Vec<u64>);

impl Holes {
    fn none(rows: usize) -> Self {
        Self(vec![0; rows / WORD_BITS + 2])
    }

    /// The bits of a row and of those after it.
    #[inline(always)]
    fn from(&self, row: usize) -> u64 {
        let [low, high] = [self.0[row / WORD_BITS], self.0[row / WORD_BITS + 1]].map(u128::from);
        ((high << WORD_BITS | low) >> (row % WORD_BITS)) as u64
    }

    /// Sets the bits of some rows. `bits` gives those of one of them and of the rows after it.
    #[inline(always)]
    fn set(&mut self, rows: Range<usize>, bits: impl Fn(usize) -> u64) {
        let mut row = rows.start;
        while row < rows.end {
            let count = (rows.end - row).min(WORD_BITS);
            let placed = u128::from(bits(row) & packing::mask(count as u8)) << (row % WORD_BITS);
            self.0[row / WORD_BITS] |= placed as u64;
            self.0[row / WORD_BITS + 1] |= (placed >> WORD_BITS) as u64;
            row += WORD_BITS;
        }
    }

    /// Takes them out of a bitmap that begins at the `first` row.
    pub fn clear(&self, first: usize, bitmap: &mut [u64]) {
        let rows = (first..).step_by(WORD_BITS);
        bitmap.iter_mut().zip(rows).for_each(|(word, row)| *word &= !self.from(row));
    }
}

impl Mask {
    pub fn new(patch: Box<dyn Patch>, tile_rows: usize) -> Self {
        let is_sparse = patch.rows() * SPARSE_ONE_IN <= tile_rows;
        let (ranges, holes, totals) = Default::default();
        Self { patch, ranges, holes, is_sparse, totals }
    }

    fn ranges(&self) -> &[Range<u32>] {
        self.ranges.get_or_init(|| self.patch.ranges())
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
        let mut later = self.ranges();
        series.retain(|&series| {
            let (start, end) = (starts[series as usize], starts[series as usize + 1]);
            while later.first().is_some_and(|range| range.end <= start) {
                later = &later[1..];
            }
            later.first().is_none_or(|range| start < range.start || range.end < end)
        });
        Ok(self.cut(tile, starts, &Runs::of(tile, Some(&series), ticks)?))
    }

    /// What it leaves of some runs, which are in order. `starts` has the first row of each series.
    pub fn cut(&self, tile: &TileReader, starts: &[u32], runs: &Runs) -> Runs {
        let mut later = self.ranges();
        if let Some((series, run)) = runs.iter().next() {
            let first = starts[series] + run.start as u32;
            later = &later[later.partition_point(|it| it.end <= first)..];
        }
        let mut kept = Runs::with_capacity(runs.series.len() + later.len().min(runs.rows() / 2));
        let mut are_whole = true;
        for (series, run) in runs.iter() {
            let start = starts[series];
            let (mut next, end) = (start + run.start as u32, start + run.end as u32);
            let before = kept.series.len();
            while let Some(hole) = later.first().filter(|hole| hole.start < end) {
                kept.push(series as u32, next - start..hole.start.max(next) - start);
                next = hole.end.clamp(next, end);
                if end < hole.end {
                    break;
                }
                later = &later[1..];
            }
            kept.push(series as u32, next - start..end - start);
            are_whole &= kept.lengths[before..].iter().all(|it| start + it == starts[series + 1]);
        }
        if are_whole {
            kept.skipped = None;
        }
        tile.note_work(kept.series.len());
        kept
    }

    /// Its rows among those of some runs, which are counted from the first of the first run.
    pub fn holes_among(&self, starts: &[u32], runs: &Runs) -> Holes {
        let all = self.holes.get_or_init(|| {
            let mut all = Holes::none(starts[starts.len() - 1] as usize);
            let ranges = self.ranges().iter();
            ranges.for_each(|it| all.set(it.start as usize..it.end as usize, |_| u64::MAX));
            all
        });
        let (mut holes, mut taken) = (Holes::none(runs.rows()), 0);
        for (series, run) in runs.iter() {
            let first = starts[series] as usize + run.start;
            holes.set(taken..taken + run.len(), |row| all.from(first + row - taken));
            taken += run.len();
        }
        holes
    }

    /// Which of some rising positions it leaves.
    pub fn spared(&self, positions: &[u32]) -> Vec<u32> {
        let (mut spared, mut next) = (Vec::with_capacity(positions.len()), 0);
        for hole in self.ranges() {
            let start = next + positions[next..].partition_point(|&it| it < hole.start);
            spared.extend(next as u32..start as u32);
            next = start + positions[start..].iter().take_while(|&&it| it < hole.end).count();
        }
        spared.extend(next as u32..positions.len() as u32);
        spared
    }

    /// Its own rows, as runs.
    pub fn holes(&self, starts: &[u32]) -> Runs {
        let (mut holes, mut series) = (Runs::with_capacity(self.ranges().len()), 0);
        for Range { mut start, end } in self.ranges().iter().cloned() {
            while start < end {
                while starts[series + 1] <= start {
                    series += 1;
                }
                let stop = end.min(starts[series + 1]);
                holes.push(series as u32, start - starts[series]..stop - starts[series]);
                start = stop;
            }
        }
        holes
    }
}
