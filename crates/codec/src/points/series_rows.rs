//! For each series of a tile: its rows, their ticks, and where its packed runs lie.
//!
//! ```text
//! stripe:  which series have rows: u16 | first row | band of ticks | offset of each packed column | record ...
//! record:  the gaps in that band, or else all its ticks | for each packed column: base, unit, widths
//! ```
//!
//! All but the first are varints, so a series is found by a walk through its *stripe* of sixteen.

use std::ops::Range;

use tallyfold_model::Result;

use crate::{
    Reader, Writer,
    block::{PackedRuns, TileReader},
    groups::GROUP_VALUES,
    packing::{self, Stretch},
};

const STRIPE_SERIES: usize = u16::BITS as usize;

pub struct SeriesRows {
    /// Where each stripe begins in `bytes`, and where the last one ends.
    starts: Vec<u32>,
    bytes: Vec<u8>,
    packed: Vec<PackedColumn>,
}

struct PackedColumn {
    least: i64,
    has_units: bool,
    /// So many values share a width.
    group_values: usize,
}

/// The rows of one series.
pub struct Run<'a> {
    all: &'a SeriesRows,
    /// Their positions in the tile.
    pub rows: Range<u32>,
    band: Range<u32>,
    steps: Steps<'a>,
    /// The rest of its record.
    frames: Reader<'a>,
    /// Where its values begin in the packed column that it was found for.
    offset: usize,
}

/// The numbers that say which ticks a series has, each as a step from the last.
struct Steps<'a> {
    count: u32,
    /// Whether they name its ticks, and not the gaps in its stripe's band.
    are_ticks: bool,
    bytes: &'a [u8],
}

impl<'a> Steps<'a> {
    fn write(ticks: &[u32], band: &Range<u32>, scratch: &mut Writer, out: &mut Writer) {
        let gaps = band.len().checked_sub(ticks.len()).filter(|&gaps| gaps < ticks.len());
        let (gaps, mut last) = (gaps.filter(|_| ticks.is_sorted_by(|a, b| a < b)), band.start);
        scratch.out.clear();
        let mut name =
            |tick: u32| scratch.varint((tick - std::mem::replace(&mut last, tick)).into());
        match gaps {
            Some(0) => {}
            Some(_) => {
                let mut next = band.start;
                for &tick in ticks {
                    if tick != next {
                        (next..tick).for_each(&mut name);
                    }
                    next = tick + 1;
                }
                (next..band.end).for_each(name);
            }
            None => ticks.iter().for_each(|&tick| name(tick)),
        }
        let count = gaps.unwrap_or(ticks.len());
        let has_long_steps = scratch.len() > count;
        out.varint(
            (4 * count + 2 * usize::from(has_long_steps) + usize::from(gaps.is_none())) as u64,
        );
        has_long_steps.then(|| out.varint((scratch.len() - count) as u64));
        out.raw(&scratch.out);
    }

    /// It takes no longer for many than for one.
    #[inline]
    fn read(input: &mut Reader<'a>) -> Result<Self> {
        let head = input.varint()?;
        let (count, further_bytes) = (head / 4, if head & 2 != 0 { input.varint()? } else { 0 });
        let bytes = input.raw((count + further_bytes) as usize)?;
        Ok(Self { count: count as u32, are_ticks: head & 1 != 0, bytes })
    }

    fn rows(&self, band: &Range<u32>) -> u32 {
        if self.are_ticks { self.count } else { band.end - band.start - self.count }
    }
}

impl SeriesRows {
    pub fn of(tile: &TileReader, packed: &[&PackedRuns]) -> Result<Self> {
        let (row_starts, presence) = (tile.series_starts()?, tile.presence()?);
        let columns = Vec::from_iter(packed.iter().map(|runs| PackedColumn {
            least: runs.bases().iter().copied().min().unwrap_or(0),
            has_units: runs.has_units(),
            group_values: if runs.has_groups() { GROUP_VALUES } else { usize::MAX },
        }));
        let (mut out, mut starts, mut ticks) = (Writer::new(), vec![0], Vec::new());
        let mut scratch = Writer::new();
        for first in (0..row_starts.len() - 1).step_by(STRIPE_SERIES) {
            let stripe = first..(first + STRIPE_SERIES).min(row_starts.len() - 1);
            let runs = stripe.map(|series| (series, row_starts[series]..row_starts[series + 1]));
            let runs = runs.filter(|(_, rows)| !rows.is_empty());
            let bands = runs.clone().map(|(series, rows)| presence.band(series, &rows));
            let band = bands.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
            if let Some((band, (leader, rows))) = band.zip(runs.clone().next()) {
                let present: u16 = runs.clone().map(|(series, _)| 1 << (series - first)).sum();
                out.raw(&present.to_le_bytes());
                [rows.start, band.start, band.end - band.start]
                    .iter()
                    .for_each(|&it| out.varint(it.into()));
                packed.iter().for_each(|runs| out.varint(runs.offset(leader).into()));
                for (series, rows) in runs {
                    ticks.clear();
                    presence.push_ticks(series, rows.start, 0..rows.end - rows.start, &mut ticks);
                    Steps::write(&ticks, &band, &mut scratch, &mut out);
                    for (runs, column) in packed.iter().zip(&columns) {
                        out.varint(runs.bases()[series].abs_diff(column.least));
                        column.has_units.then(|| out.varint(runs.unit(series).into()));
                        runs.each_width(series, rows.len(), |width| out.u8(width));
                    }
                }
            }
            starts.push(out.len() as u32);
        }
        let mut bytes = out.into_bytes();
        bytes.shrink_to_fit();
        starts.shrink_to_fit();
        Ok(Self { starts, bytes, packed: columns })
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.starts[..]) + self.bytes.len()
    }

    /// The rows of a series, if it has any, with their place in one of the packed columns.
    pub fn run(&self, series: usize, nth_packed: usize) -> Result<Option<Run<'_>>> {
        let (stripe, bit) = (series / STRIPE_SERIES, 1u16 << (series % STRIPE_SERIES));
        let bytes = &self.bytes[self.starts[stripe] as usize..self.starts[stripe + 1] as usize];
        let Some((&present, rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let (present, mut input) = (u16::from_le_bytes(present), Reader::new(rest));
        if present & bit == 0 {
            return Ok(None);
        }
        let (mut row, first_tick) = (input.varint()? as u32, input.varint()? as u32);
        let (band, mut offset) = (first_tick..first_tick + input.varint()? as u32, 0);
        for nth in 0..self.packed.len() {
            let own = input.varint()? as usize;
            offset = if nth == nth_packed { own } else { offset };
        }
        for _ in 0..(present & (bit - 1)).count_ones() {
            let rows = Steps::read(&mut input)?.rows(&band);
            for (nth, column) in self.packed.iter().enumerate() {
                let (.., widths) = column.frame(&mut input, rows)?;
                offset += if nth == nth_packed { column.bytes(widths, rows as usize) } else { 0 };
            }
            row += rows;
        }
        let steps = Steps::read(&mut input)?;
        let rows = row..row + steps.rows(&band);
        Ok(Some(Run { all: self, rows, band, steps, frames: input, offset }))
    }
}

impl PackedColumn {
    /// The base, the unit and the widths of a run of so many rows.
    #[inline]
    fn frame<'a>(&self, input: &mut Reader<'a>, rows: u32) -> Result<(i64, u32, &'a [u8])> {
        let base = self.least.wrapping_add_unsigned(input.varint()?);
        let unit = if self.has_units { input.varint()? as u32 } else { 1 };
        let groups =
            if self.group_values == GROUP_VALUES { rows.div_ceil(GROUP_VALUES as u32) } else { 1 };
        Ok((base, unit, input.raw(groups as usize)?))
    }

    /// What some groups of a run of so many rows take, from its first on.
    #[inline]
    fn bytes(&self, widths: &[u8], mut rows: usize) -> usize {
        let each = widths.iter().map(|&width| {
            let own = rows.min(self.group_values);
            rows -= own;
            packing::packed_bytes(own, width)
        });
        each.sum()
    }
}

impl Run<'_> {
    /// Gives the position and the tick of each row.
    #[inline]
    pub fn each_tick(&self, mut each: impl FnMut(u32, u32)) -> Result<()> {
        let (mut input, mut rows) = (Reader::new(self.steps.bytes), self.rows.clone());
        let mut give =
            |ticks: Range<u32>| ticks.zip(&mut rows).for_each(|(tick, row)| each(row, tick));
        let (mut named, mut next) = (self.band.start, self.band.start);
        for _ in 0..self.steps.count {
            named += input.varint()? as u32;
            give(if self.steps.are_ticks { named..named + 1 } else { next..named });
            next = named + 1;
        }
        give(next..self.band.end);
        Ok(())
    }

    /// Where the value of one of its rows lies in the packed column that it was found for.
    pub fn stretch(&self, nth_packed: usize, row: u32) -> Result<Stretch> {
        let (mut input, columns) = (self.frames.clone(), &self.all.packed);
        let rows = self.rows.end - self.rows.start;
        columns[..nth_packed].iter().try_for_each(|it| it.frame(&mut input, rows).map(drop))?;
        let (column, within) = (&columns[nth_packed], (row - self.rows.start) as usize);
        let (base, unit, widths) = column.frame(&mut input, rows)?;
        let (group, nth) = (within / column.group_values, within % column.group_values);
        let offset = self.offset + column.bytes(&widths[..group], rows as usize);
        let width = widths[group];
        Ok(Stretch { bit: offset * 8 + nth * usize::from(width), count: 1, width, base, unit })
    }
}
