//! A column of times as each row's distance from the least value of its tick.
//!
//! The rows of a topic's batch arrived within seconds of each other, and its tile has an hour. So
//! their times take far fewer bits this way than among the other times of their series. The few
//! *outliers*, from clocks that are wrong, are stored apart.

use tallyfold_model::Result;

use super::TileReader;
use crate::{Reader, Writer, corrupt, packing};

/// The offsets must save this many bits a row to be worth finding each row's tick.
const LEAST_SAVING_BITS: usize = 2;
/// A tick's usual values, and the steps within series, are estimated from so many.
const TICK_GLANCES: usize = 16;
const SERIES_GLANCES: usize = 256;
/// A value is an outlier if it lies so many times as far from its tick's quartiles as they lie apart.
const REACH: u64 = 4;
/// What an outlier takes, about.
const OUTLIER_BITS: usize = 80;

/// For each tick, the least and the greatest of its values that are no outliers.
pub struct Ranges(Vec<(i64, i64)>);

impl Ranges {
    /// Those of a column, if this coding suits it. It is given by series, with each one's first row
    /// and then the end, and by tick, with each one's number of rows.
    pub fn of(
        (values, starts): (&[i64], &[u32]),
        (by_tick, lengths): (&[i64], &[u32]),
    ) -> Option<Self> {
        let runs = starts.array_windows().step_by(starts.len() / SERIES_GLANCES + 1);
        let steps = runs
            .flat_map(|&[start, end]| values[start as usize..end as usize].array_windows().take(8));
        let widths =
            Vec::from_iter(steps.map(|&[a, b]| usize::from(packing::width(a.abs_diff(b)))));
        let step_bits = widths.iter().sum::<usize>().checked_div(widths.len())?;
        let most_bits = step_bits.checked_sub(LEAST_SAVING_BITS)? * values.len();
        let (mut rest, mut bits, mut ranges) = (by_tick, 0, Vec::new());
        for &rows in lengths {
            let own = rest.split_off(..rows as usize)?;
            let (range @ (least, greatest), outliers) = usual_range(own)?;
            let width = usize::from(packing::width(greatest.abs_diff(least)));
            bits += width * own.len() + OUTLIER_BITS * (outliers + 1);
            // Most columns are given up after a few ticks.
            (bits <= most_bits / values.len() * (values.len() - rest.len()) + most_bits / 16)
                .then_some(())?;
            ranges.push(range);
        }
        (bits <= most_bits).then_some(Self(ranges))
    }
}

/// The least and the greatest of some values that are no outliers, and how many are.
fn usual_range(values: &[i64]) -> Option<((i64, i64), usize)> {
    let mut sample =
        Vec::from_iter(values.iter().copied().step_by(values.len() / TICK_GLANCES + 1));
    sample.sort_unstable();
    let [low, high] = [*sample.get(sample.len() / 4)?, sample[sample.len() * 3 / 4]];
    let reach = high.abs_diff(low).saturating_mul(REACH);
    let usual = low.saturating_sub_unsigned(reach)..=high.saturating_add_unsigned(reach);
    let (mut range, mut outliers) = ((low, high), 0);
    for &value in values {
        match usual.contains(&value) {
            true => range = (range.0.min(value), range.1.max(value)),
            false => outliers += 1,
        }
    }
    Some((range, outliers))
}

/// `ticks` has the tick of each value.
pub fn write(values: &[i64], ticks: &[u32], Ranges(ranges): &Ranges) -> Writer {
    let (mut outlier_rows, mut outliers) = (Vec::new(), Vec::new());
    let offsets =
        Vec::from_iter((0..).zip(values.iter().zip(ticks)).map(|(row, (&value, &tick))| {
            let (least, greatest) = ranges[tick as usize];
            if (least..=greatest).contains(&value) {
                return value.wrapping_sub(least);
            }
            outlier_rows.push(row);
            outliers.push(value);
            0
        }));
    let mut out = Writer::for_tiles();
    out.quick_ints(&Vec::from_iter(ranges.iter().map(|(least, _)| *least)));
    out.ints(&offsets);
    out.varint(outliers.len() as u64);
    out.counts(&outlier_rows);
    out.quick_ints(&outliers);
    out
}

/// What [`write`] has stored.
pub struct Offsets {
    /// For each tick.
    pub least: Vec<i64>,
    /// For each row.
    pub offsets: Vec<i64>,
    /// Their rows, in order, and their values.
    pub outliers: (Vec<u32>, Vec<i64>),
}

impl Offsets {
    /// Those of a column that is offset by tick.
    pub fn of(tile: &TileReader, column: usize) -> Result<Self> {
        let head = tile.head();
        Self::read(&tile.block.read(&head.columns[column].values)?, head.rows, head.batches.len())
    }

    fn read(part: &[u8], rows: usize, ticks: usize) -> Result<Self> {
        let mut input = Reader::new(part);
        let (least, offsets) = (input.ints(ticks)?, input.ints(rows)?);
        let count = Some(input.count()?).filter(|&count| count <= rows);
        let count = count.ok_or_else(|| corrupt("it has more outliers than rows"))?;
        let outliers = (input.counts(count, rows - 1)?, input.ints(count)?);
        input.finish().map(|()| Self { least, offsets, outliers })
    }
}

/// The inverse of [`write`], for a tile of so many ticks.
pub fn read(part: &[u8], ticks: &[u32], tick_count: usize) -> Result<Vec<i64>> {
    let Offsets { least, offsets: mut values, outliers: (rows, outliers) } =
        Offsets::read(part, ticks.len(), tick_count)?;
    values
        .iter_mut()
        .zip(ticks)
        .for_each(|(value, &tick)| *value = value.wrapping_add(least[tick as usize]));
    rows.into_iter().zip(outliers).for_each(|(row, value)| values[row as usize] = value);
    Ok(values)
}
