//! One hour of the deep scale, without its late batches: 200,000 series of 180 readings.
//!
//! The measure is one column, series after series. A cell is 0 if the reading is missing, and else
//! one more than its distance from the series' least. Series are sorted by their width and then by
//! tariff, so that neighbours pack alike. A second file has a row for each series.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;

use crate::{Column, Format, scan, show, timed};

pub const SERIES: usize = 200_000;
pub const TIMES: usize = 180;
pub const MISSING: u16 = u16::MAX;
pub const Q5_TARIFF: u16 = 2;
pub const Q5_ABOVE: usize = 200;
/// The series that is looked up.
pub const WANTED: usize = 123_456;

/// The columns of the file of series.
const ID: usize = 0;
const DISTRICT: usize = 1;
const FEEDER: usize = 2;
const TARIFF: usize = 3;
const LEAST: usize = 4;
const COUNT: usize = 5;
const SUM: usize = 6;

pub struct Series {
    pub id: u32,
    pub district: u16,
    pub feeder: u16,
    pub tariff: u16,
    pub wh: Vec<u16>,
}

impl Series {
    pub fn present(&self) -> impl Iterator<Item = (usize, u16)> {
        self.wh.iter().copied().enumerate().filter(|&(_, wh)| wh != MISSING)
    }

    pub fn count_and_sum(&self) -> [u64; 2] {
        [self.present().count() as u64, self.present().map(|(_, wh)| u64::from(wh)).sum()]
    }
}

/// The benchmark's distribution, at the middle of its daily curve.
pub fn generate() -> Vec<Series> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let levels = LogNormal::new(250f32.ln(), 0.6).unwrap();
    let noise = LogNormal::new(0f32, 0.5).unwrap();
    let ids = rand::seq::index::sample(&mut random, 40_000_000, SERIES);
    let series = ids.into_iter().enumerate().map(|(nth, id)| {
        let level = random.sample(levels) * 0.85;
        let reading = |_| match random.random_range(0..100) {
            0..2 => MISSING,
            2..5 => 0,
            _ => (level * random.sample(noise) + 0.5).min(60_000.0) as u16,
        };
        Series {
            wh: (0..TIMES).map(reading).collect(),
            id: id as u32 + 1,
            district: (nth / 2_000 % 2) as u16,
            feeder: (nth / 800) as u16,
            tariff: random.random_range(0..5),
        }
    });
    series.collect()
}

/// How often each value was read. The moments and quantiles of a group follow from it.
pub fn histograms(groups: usize) -> Vec<Vec<u32>> {
    vec![vec![0; 1 << 16]; groups]
}

pub fn true_q5(data: &[Series]) -> Vec<Vec<u32>> {
    let mut truth = histograms(2);
    for series in data.iter().filter(|series| series.tariff == Q5_TARIFF) {
        for (_, wh) in series.present().filter(|&(_, wh)| usize::from(wh) > Q5_ABOVE) {
            truth[usize::from(series.district)][usize::from(wh)] += 1;
        }
    }
    truth
}

fn lay_out(data: &[Series]) -> ([Column; 7], [Column; 1]) {
    let framed = data.iter().map(|series| {
        let least = series.wh.iter().copied().min().unwrap();
        let most = series.wh.iter().map(|wh| wh.wrapping_add(1)).max().unwrap();
        (u16::BITS - (most - least).leading_zeros(), least, series)
    });
    let mut framed: Vec<_> = framed.collect();
    framed.sort_by_key(|&(width, _, series)| (width, series.tariff));

    let mut cells = Vec::with_capacity(SERIES * TIMES);
    let mut counts = Vec::new();
    let mut sums = Vec::new();
    for &(_, least, series) in &framed {
        cells.extend(series.wh.iter().map(|&wh| if wh == MISSING { 0 } else { wh - least + 1 }));
        let [count, sum] = count_and_sum(&cells[cells.len() - TIMES..], least);
        counts.push(count as u16);
        sums.push(sum as u32);
    }
    let narrow = |of: fn(&Series) -> u16| Column::U16(framed.iter().map(|it| of(it.2)).collect());
    let series = [
        Column::U32(framed.iter().map(|it| it.2.id).collect()),
        narrow(|series| series.district),
        narrow(|series| series.feeder),
        narrow(|series| series.tariff),
        Column::U16(framed.iter().map(|it| it.1).collect()),
        Column::U16(counts),
        Column::U32(sums),
    ];
    (series, [Column::U16(cells)])
}

fn count_and_sum(cells: &[u16], least: u16) -> [u64; 2] {
    let count = u64::from(cells.iter().map(|&cell| u16::from(cell != 0)).sum::<u16>());
    let sum = u64::from(cells.iter().map(|&cell| u32::from(cell)).sum::<u32>());
    [count, sum + count * u64::from(least) - count]
}

struct Segment<'a, F: Format> {
    format: &'a F,
    series: F::File,
    cells: F::File,
}

impl<F: Format> Segment<'_, F> {
    fn attribute(&self, column: usize) -> Vec<u16> {
        let mut all = Vec::with_capacity(SERIES);
        self.format.scan(&self.series, &[column], 0..SERIES, &mut |_, it| all.extend(it[0].u16s()));
        all
    }

    /// Visits the series' number, the place of the first cell in its run, and a part of that run.
    fn runs(&self, series: Range<usize>, mut visit: impl FnMut(usize, usize, &[u16])) {
        let rows = series.start * TIMES..series.end * TIMES;
        self.format.scan(&self.cells, &[0], rows, &mut |mut row, chunks| {
            let mut cells = chunks[0].u16s();
            while !cells.is_empty() {
                let (run, rest) = cells.split_at((TIMES - row % TIMES).min(cells.len()));
                visit(row / TIMES, row % TIMES, run);
                row += run.len();
                cells = rest;
            }
        });
    }

    /// The histogram of each group. Distinct meters would come from the file of series alone.
    fn stats(&self, key: usize, groups: usize, ranges: &[Range<usize>]) -> Vec<Vec<u32>> {
        let keys = self.attribute(key);
        let leasts = self.attribute(LEAST);
        let mut histograms = histograms(groups);
        for range in ranges {
            self.runs(range.clone(), |series, _, run| {
                let histogram: &mut [u32; 1 << 16] =
                    histograms[usize::from(keys[series])].as_mut_slice().try_into().unwrap();
                // A missing reading is counted just below the least, and then taken back.
                let below = leasts[series].wrapping_sub(1);
                let before = histogram[usize::from(below)];
                run.iter().for_each(|&cell| histogram[usize::from(cell.wrapping_add(below))] += 1);
                histogram[usize::from(below)] = before;
            });
        }
        histograms
    }

    fn q5(&self) -> Vec<Vec<u32>> {
        let mut ranges = Vec::new();
        let mut first = 0;
        for alike in self.attribute(TARIFF).chunk_by(|a, b| a == b) {
            if alike[0] == Q5_TARIFF {
                ranges.push(first..first + alike.len());
            }
            first += alike.len();
        }
        let mut histograms = self.stats(DISTRICT, 2, &ranges);
        histograms.iter_mut().for_each(|histogram| histogram[..=Q5_ABOVE].fill(0));
        histograms
    }

    fn sums_from_cells(&self) -> [[u64; 2]; 5] {
        let tariffs = self.attribute(TARIFF);
        let leasts = self.attribute(LEAST);
        let mut groups = [[0; 2]; 5];
        self.runs(0..SERIES, |series, _, run| {
            add(&mut groups[usize::from(tariffs[series])], count_and_sum(run, leasts[series]));
        });
        groups
    }

    fn sums_from_series(&self) -> [[u64; 2]; 5] {
        let mut groups = [[0; 2]; 5];
        self.format.scan(&self.series, &[TARIFF, COUNT, SUM], 0..SERIES, &mut |_, it| {
            for ((&tariff, &count), &sum) in it[0].u16s().iter().zip(it[1].u16s()).zip(it[2].u32s())
            {
                add(&mut groups[usize::from(tariff)], [count.into(), sum.into()]);
            }
        });
        groups
    }

    fn top(&self) -> Vec<(u32, u32)> {
        let mut sums = Vec::with_capacity(SERIES);
        self.format.scan(&self.series, &[SUM, ID], 0..SERIES, &mut |_, it| {
            sums.extend(it[0].u32s().iter().copied().zip(it[1].u32s().iter().copied()));
        });
        top_100(sums)
    }

    fn sums_by_minute(&self) -> Vec<[u64; 2]> {
        let leasts = self.attribute(LEAST);
        let mut counts = [0u32; TIMES];
        let mut sums = [0u32; TIMES];
        self.runs(0..SERIES, |series, first, run| {
            let below = leasts[series].wrapping_sub(1);
            for ((count, sum), &cell) in counts[first..].iter_mut().zip(&mut sums[first..]).zip(run)
            {
                *count += u32::from(cell != 0);
                *sum += u32::from(if cell == 0 { 0 } else { cell.wrapping_add(below) });
            }
        });
        let mut minutes = vec![[0; 2]; 60];
        (0..TIMES).for_each(|at| add(&mut minutes[at / 3], [counts[at].into(), sums[at].into()]));
        minutes
    }

    /// It has no index of keys, so it reads all ids.
    fn find(&self, id: u32) -> usize {
        let mut found = None;
        self.format.scan(&self.series, &[ID], 0..SERIES, &mut |first, it| {
            if it[0].u32s().contains(&id) {
                found = it[0].u32s().iter().position(|&other| other == id).map(|at| first + at);
            }
        });
        found.unwrap()
    }

    fn one_series(&self, series: usize) -> [u64; 2] {
        let mut least = 0;
        let row = series..series + 1;
        self.format.scan(&self.series, &[LEAST], row.clone(), &mut |_, it| least = it[0].u16s()[0]);
        let mut total = [0; 2];
        self.runs(row, |_, _, run| add(&mut total, count_and_sum(run, least)));
        total
    }
}

pub fn add(total: &mut [u64; 2], more: [u64; 2]) {
    total[0] += more[0];
    total[1] += more[1];
}

fn top_100(mut sums: Vec<(u32, u32)>) -> Vec<(u32, u32)> {
    sums.select_nth_unstable_by(100, |a, b| b.cmp(a));
    sums.truncate(100);
    sums.sort_unstable();
    sums
}

pub fn trial<F: Format>(form: &str, format: &F, data: &[Series]) {
    let rows: usize = data.iter().map(|series| series.present().count()).sum();
    let ((series, cells), lay_out_ns) = timed(3, || lay_out(data));
    let ([series, cells], write_ns) = timed(3, || [format.write(&series), format.write(&cells)]);
    show(form, "meters: B a row", (series.1 + cells.1) as f64 / rows as f64);
    show(form, "meters: laying out, ns a row", lay_out_ns / rows as f64);
    show(form, "meters: encoding, ns a row", write_ns / rows as f64);
    let open = || Segment { format, series: format.open(&series.0), cells: format.open(&cells.0) };
    let segment = open();

    let mut by_tariff = histograms(5);
    let mut by_feeder = histograms(250);
    let mut sums = [[0; 2]; 5];
    let mut minutes = vec![[0; 2]; 60];
    for series in data {
        add(&mut sums[usize::from(series.tariff)], series.count_and_sum());
        for (at, wh) in series.present() {
            by_tariff[usize::from(series.tariff)][usize::from(wh)] += 1;
            by_feeder[usize::from(series.feeder)][usize::from(wh)] += 1;
            add(&mut minutes[at / 3], [1, wh.into()]);
        }
    }
    let top = top_100(data.iter().map(|it| (it.count_and_sum()[1] as u32, it.id)).collect());
    let all = [0..SERIES];
    scan(form, "Q5", rows, &true_q5(data), || segment.q5());
    scan(form, "stats by tariff", rows, &by_tariff, || segment.stats(TARIFF, 5, &all));
    scan(form, "stats by feeder", rows, &by_feeder, || segment.stats(FEEDER, 250, &all));
    scan(form, "sums by tariff, from cells", rows, &sums, || segment.sums_from_cells());
    scan(form, "sums by tariff, from stored sums", rows, &sums, || segment.sums_from_series());
    scan(form, "top 100, from stored sums", rows, &top, || segment.top());
    scan(form, "sums by minute", rows, &minutes, || segment.sums_by_minute());

    let wanted = &data[WANTED];
    let (place, find_ns) = timed(21, || segment.find(wanted.id));
    let (total, read_ns) = timed(21, || open().one_series(place));
    assert_eq!(total, wanted.count_and_sum());
    show(form, "one meter: searching all ids, µs", find_ns / 1e3);
    show(form, "one meter: opening and reading, µs", read_ns / 1e3);
}
