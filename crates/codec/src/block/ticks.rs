//! Divides the rows of a block into ticks, and the ticks into tiles.
//!
//! Stored totals serve a query only if it wants the whole tile in one group. Windows and buckets begin
//! at whole hours and days, so tiles do too. Hours with few rows, as late batches make them, are pooled.
//!
//! A batch may also correct a few rows of other times. Each such *sparse* tick would be a gap in the band of
//! all its producer's series, so those ticks have tiles of their own, after the others.

use tallyfold_model::Version;

use super::Batches;
use crate::series::Comparable;

const HOUR_MICROS: i64 = 3_600_000_000;
/// The periods at whose starts a tile may begin.
const PERIODS_MICROS: [i64; 3] = [HOUR_MICROS, 24 * HOUR_MICROS, 32 * 24 * HOUR_MICROS];
/// Times with fewer rows than this each are not worth ticks of their own.
const FEWEST_ROWS_PER_TICK: usize = 8;
/// From version 12 on, that is not judged by fewer rows than this, since a block may begin with a few stray ones.
const FEWEST_JUDGED_ROWS: usize = 1 << 17;
/// A tick is sparse if another of its batch has over so many times its rows.
const SPARSE_ONE_IN: u32 = 8;
/// A period gets a tile of its own if it has this many rows, and this many for each series.
const THICK_ROWS: usize = 8192;
const THICK_ROWS_PER_SERIES: usize = 32;

#[derive(Clone, Copy, Default)]
pub struct Tick {
    pub batch: u32,
    /// The time of its rows, or of the earliest if they differ.
    pub time: i64,
    /// Whether its rows lie in more than one hour.
    pub is_straddling: bool,
    pub is_sparse: bool,
    pub rows: u32,
    pub first_row: u32,
}

/// The ticks of a block, ordered by batch, then with the sparse ones last, and then by time.
pub struct Ticks {
    pub all: Vec<Tick>,
    pub of_row: Vec<u32>,
}

impl Ticks {
    /// One tick for each batch.
    pub fn by_batch(batches: &Batches) -> Self {
        let mut ticks = Self { all: Vec::new(), of_row: Vec::with_capacity(batches.rows()) };
        for (batch, (metadata, rows)) in
            (0..).zip(batches.batch_metadata.iter().zip(&batches.ranges))
        {
            let time = metadata.times.map_or(i64::MIN, |times| times.first);
            let last = metadata.times.map_or(time, |times| times.last);
            let is_straddling = time.div_euclid(HOUR_MICROS) != last.div_euclid(HOUR_MICROS);
            let first_row = rows.start as u32;
            let count = rows.len() as u32;
            ticks.all.push(Tick {
                batch,
                time,
                is_straddling,
                is_sparse: false,
                rows: count,
                first_row,
            });
            ticks.of_row.resize(rows.end, batch);
        }
        ticks
    }

    /// One tick for each time in each batch, unless the times are irregular.
    pub fn by_time(batches: &Batches, times: &Comparable, version: Version) -> Option<Self> {
        let fewest_judged = if version >= Version::V12 { FEWEST_JUDGED_ROWS } else { 0 };
        let mut ticks = Self { all: Vec::new(), of_row: Vec::with_capacity(batches.rows()) };
        let mut distinct = Vec::new();
        for (batch, rows) in (0..).zip(&batches.ranges) {
            let runs: Vec<(i64, usize)> = match times.only_code(rows.clone()) {
                Some(time) => vec![(time, rows.len())],
                None => times
                    .slice(rows.clone())
                    .chunk_by(|a, b| a == b)
                    .map(|run| (run[0], run.len()))
                    .collect(),
            };
            distinct.clear();
            distinct.extend(runs.iter().map(|&(time, _)| time));
            distinct.sort_unstable();
            distinct.dedup();
            let first = ticks.all.len();
            let judged = rows.end.max(fewest_judged).min(batches.rows());
            if distinct.len() > 1 && (first + distinct.len()) * FEWEST_ROWS_PER_TICK > judged {
                return None;
            }
            let empty = |&time| Tick { batch, time, ..Tick::default() };
            ticks.all.extend(distinct.iter().map(empty));
            for (time, count) in runs {
                let tick = first + distinct.partition_point(|&other| other < time);
                let row = ticks.of_row.len();
                if ticks.all[tick].rows == 0 {
                    ticks.all[tick].first_row = row as u32;
                }
                ticks.all[tick].rows += count as u32;
                ticks.of_row.resize(row + count, tick as u32);
            }
        }
        ticks.put_sparse_ones_last();
        Some(ticks)
    }

    /// A reader takes each batch's ticks to be in the order of their tiles.
    fn put_sparse_ones_last(&mut self) {
        for own in self.all.chunk_by_mut(|a, b| a.batch == b.batch) {
            let most_rows = own.iter().map(|tick| tick.rows).max().unwrap_or(0);
            own.iter_mut().for_each(|tick| tick.is_sparse = tick.rows * SPARSE_ONE_IN < most_rows);
        }
        if self.all.iter().any(|tick| tick.is_sparse) {
            let mut sorted = Vec::from_iter(self.all.drain(..).enumerate());
            sorted.sort_by_key(|(_, tick)| (tick.batch, tick.is_sparse));
            let mut places = vec![0; sorted.len()];
            (0..).zip(&sorted).for_each(|(place, (old, _))| places[*old] = place);
            self.of_row.iter_mut().for_each(|tick| *tick = places[*tick as usize]);
            self.all.extend(sorted.into_iter().map(|(_, tick)| tick));
        }
    }

    /// The tiles, each as its ticks in rising order. Only a tile of one tick has over `most_rows`.
    pub fn tiles(&self, series: usize, most_rows: usize) -> Vec<Vec<u32>> {
        let mut by_time: Vec<u32> = (0..self.all.len() as u32).collect();
        // A batch of a topic that crosses an hour must not make a whole tile cross it.
        let is_apart = |tick: &Tick| tick.is_straddling && series > 1;
        by_time.sort_by_key(|&tick| {
            let tick = &self.all[tick as usize];
            (tick.is_sparse, tick.time.div_euclid(HOUR_MICROS), is_apart(tick), tick.time)
        });
        // Where a block is too short for any period to be thick, its main period still stands alone.
        let thick_rows = (series * THICK_ROWS_PER_SERIES).min(self.of_row.len() / 3);
        let cutter = Cutter {
            ticks: &self.all,
            is_apart: &is_apart,
            thick_rows: thick_rows.max(THICK_ROWS),
            most_rows,
        };
        let mut tiles = Vec::new();
        let dense = by_time.partition_point(|&tick| !self.all[tick as usize].is_sparse);
        cutter.by_period(&by_time[..dense], &PERIODS_MICROS, &mut tiles);
        cutter.by_period(&by_time[dense..], &PERIODS_MICROS, &mut tiles);
        tiles.iter_mut().for_each(|tile| tile.sort_unstable());
        tiles
    }
}

struct Cutter<'a> {
    ticks: &'a [Tick],
    is_apart: &'a dyn Fn(&Tick) -> bool,
    thick_rows: usize,
    most_rows: usize,
}

impl Cutter<'_> {
    fn rows(&self, ticks: &[u32]) -> usize {
        ticks.iter().map(|&tick| self.ticks[tick as usize].rows as usize).sum()
    }

    /// Gives each thick period its tiles, and cuts what lies between them by the next longer period.
    fn by_period(&self, ticks: &[u32], periods: &[i64], tiles: &mut Vec<Vec<u32>>) {
        let [period, longer @ ..] = periods else { return self.by_size(ticks, tiles) };
        let period_of = |&tick: &u32| {
            let tick = &self.ticks[tick as usize];
            (tick.time.div_euclid(*period), *period == HOUR_MICROS && (self.is_apart)(tick))
        };
        let mut thin = 0..0;
        for together in ticks.chunk_by(|a, b| period_of(a) == period_of(b)) {
            let end = thin.end + together.len();
            if self.rows(together) >= self.thick_rows {
                self.by_period(&ticks[thin], longer, tiles);
                self.by_size(together, tiles);
                thin = end..end;
            } else {
                thin.end = end;
            }
        }
        self.by_period(&ticks[thin], longer, tiles);
    }

    /// Cuts ticks into the fewest tiles that are small enough, all of about one size.
    fn by_size(&self, ticks: &[u32], tiles: &mut Vec<Vec<u32>>) {
        let rows = self.rows(ticks);
        let even_rows = rows.div_ceil(rows.div_ceil(self.most_rows).max(1));
        let mut tile_rows = usize::MAX;
        for &tick in ticks {
            let more = self.rows(&[tick]);
            if tile_rows >= even_rows || tile_rows + more > self.most_rows {
                tiles.push(Vec::new());
                tile_rows = 0;
            }
            tiles.last_mut().expect("a tile has been begun").push(tick);
            tile_rows += more;
        }
    }
}
