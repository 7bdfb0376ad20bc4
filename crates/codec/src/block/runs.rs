//! An integer column that is bit-packed series by series, each in its own frame of reference.
//!
//! A meter's readings stay near its own level, so a run needs fewer bits than the column as a whole.
//! A run's base and width follow from its stored minimum and maximum, and cost nothing more. Many
//! meters count in steps, such as 10 Wh, so each series may also have a *unit* that its run is divided by.
//! A home draws little for hours and then much, so a run may be cut into *groups* with widths of their own.

use std::{borrow::Cow, ops::Range};

use arrow::buffer::NullBuffer;
use bytes::Bytes;
use tallyfold_model::Result;

use super::codes::Encoded;
use crate::{
    Reader, Writer, corrupt,
    groups::{self, GROUP_VALUES},
    packing::{self, Stretch, WINDOW_BYTES},
    survey::common_step,
};

/// Differences between neighbours must save this many bits to be worth their slower decoding.
const SMOOTH_BITS: u32 = 4;
const GLANCES: usize = 64;
/// Groups must save one part in so many to be worth their slower decoding.
const LEAST_GROUP_SAVING: usize = 11;

/// The least and the greatest value of each series.
pub type Bounds<'a> = (&'a [i64], &'a [i64]);

/// How a column is packed, beyond what its bounds say.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packing {
    pub has_units: bool,
    pub has_groups: bool,
}

fn width(least: i64, greatest: i64, unit: u32) -> u8 {
    let range = greatest.abs_diff(least);
    packing::width(if unit == 1 { range } else { range / u64::from(unit) })
}

fn unit_of(run: &[i64], least: i64) -> u32 {
    u32::try_from(common_step(run, least)).unwrap_or(1).max(1)
}

/// Whether this coding suits a column. Counters and timestamps are better stored as differences.
pub fn suits(values: &[i64], starts: &[u32], (least, greatest): Bounds) -> bool {
    let mut packed_bits = 0;
    let mut step_bits = 0;
    for series in (0..least.len()).step_by(least.len().div_ceil(GLANCES)) {
        let run = &values[starts[series] as usize..starts[series + 1] as usize];
        let width = width(least[series], greatest[series], unit_of(run, least[series]));
        for &[a, b] in run.array_windows().take(GLANCES) {
            packed_bits += u32::from(width);
            step_bits += u32::from(packing::width(a.abs_diff(b))) + SMOOTH_BITS;
        }
    }
    packed_bits <= step_bits
}

pub fn write(column: &Encoded, starts: &[u32], (least, greatest): Bounds) -> (Writer, Packing) {
    let mut out = Writer::for_scans();
    let mut values = Cow::Borrowed(&column.codes[..]);
    let runs = starts.array_windows().map(|&[start, end]| start as usize..end as usize);
    if let Some(nulls) = &column.nulls {
        out.counts(&Vec::from_iter(nulls.iter().map(u32::from)));
        for (rows, &base) in runs.clone().zip(least) {
            rows.filter(|&row| nulls.is_null(row)).for_each(|row| values.to_mut()[row] = base);
        }
    }
    let unit_at = |series: usize| {
        unit_of(&values[starts[series] as usize..starts[series + 1] as usize], least[series])
    };
    let mut units =
        match (0..least.len()).step_by(least.len().div_ceil(4 * GLANCES)).any(|it| unit_at(it) > 1)
        {
            true => (0..least.len()).map(unit_at).collect(),
            false => vec![1; least.len()],
        };
    let bytes_in = |unit: &dyn Fn(usize) -> u32| {
        let width = |series: usize| width(least[series], greatest[series], unit(series));
        runs.clone()
            .enumerate()
            .map(|(series, rows)| packing::packed_bytes(rows.len(), width(series)))
            .sum()
    };
    let mut listed = Writer::for_scans();
    listed.counts(&units);
    let [divided, whole]: [usize; 2] = [bytes_in(&|series| units[series]), bytes_in(&|_| 1)];
    let has_units = divided + listed.len() < whole;
    match has_units {
        true => out.raw(&listed.out),
        false => units.fill(1),
    }
    for (series, rows) in runs.clone().enumerate().filter(|(series, _)| units[*series] > 1) {
        let (base, unit) = (least[series], u64::from(units[series]));
        let divide =
            |value: &mut i64| *value = base.wrapping_add_unsigned(value.abs_diff(base) / unit);
        values.to_mut()[rows].iter_mut().for_each(divide);
    }

    let groups = runs
        .clone()
        .zip(least)
        .flat_map(|(rows, &base)| values[rows].chunks(GROUP_VALUES).map(move |it| (it, base)));
    let width_of = |(group, base)| groups::width(group, base);
    let grouped_bytes = |every: usize| {
        let sizes =
            groups.clone().step_by(every).map(|it| packing::packed_bytes(it.0.len(), width_of(it)));
        // A width takes about half a byte.
        every * sizes.map(|bytes| 2 * bytes + 1).sum::<usize>() / 2
    };
    let ungrouped = if has_units { divided } else { whole };
    let has_groups = grouped_bytes((values.len() / (GROUP_VALUES << 10)) | 1)
        < ungrouped - ungrouped / LEAST_GROUP_SAVING;
    if has_groups {
        let widths = Vec::from_iter(groups.clone().map(|group| u32::from(width_of(group))));
        out.counts(&widths);
        groups.zip(widths).for_each(|((group, base), width)| {
            packing::pack(group, base, width as u8, &mut out.out)
        });
    } else {
        for (series, rows) in runs.enumerate() {
            let width = width(least[series], greatest[series], units[series]);
            packing::pack(&values[rows], least[series], width, &mut out.out);
        }
    }
    out.raw(&[0; WINDOW_BYTES]);
    (out, Packing { has_units, has_groups })
}

pub struct PackedRuns {
    pub nulls: Option<NullBuffer>,
    bytes: Bytes,
    series: Vec<Frame>,
    /// Each group's offset and width, series by series. There are none unless the runs are cut so.
    groups: Vec<(u32, u8)>,
}

/// How one series is packed.
#[derive(Clone, Copy)]
pub struct Frame {
    pub base: i64,
    pub unit: u32,
    /// The offset of its run, or else the position of its first group.
    start: u32,
    width: u8,
}

impl PackedRuns {
    pub fn read(
        part: Bytes,
        (has_nulls, packing): (bool, Packing),
        starts: &[u32],
        (least, greatest): Bounds,
    ) -> Result<Self> {
        let mut input = Reader::new(&part);
        let rows = starts[starts.len() - 1] as usize;
        let are_valid = has_nulls.then(|| input.counts(rows, 1)).transpose()?;
        let nulls = are_valid.map(|each| each.iter().map(|&is_valid| is_valid == 1).collect());
        let units = packing.has_units.then(|| input.counts(least.len(), usize::MAX)).transpose()?;
        let lengths = starts.array_windows().map(|&[start, end]| (end - start) as usize);
        let count = || lengths.clone().map(|rows| rows.div_ceil(GROUP_VALUES)).sum();
        let widths =
            packing.has_groups.then(|| input.counts(count(), u64::BITS as usize)).transpose()?;
        let bytes = part.slice(part.len() - input.remaining()..);

        let (mut offset, mut groups) = (0, Vec::with_capacity(widths.as_ref().map_or(0, Vec::len)));
        let frame = |(series, rows): (usize, usize)| {
            let (base, unit) =
                (least[series], units.as_ref().map_or(1, |units| units[series].max(1)));
            let Some(widths) = &widths else {
                let (start, width) = (offset as u32, width(base, greatest[series], unit));
                offset += packing::packed_bytes(rows, width);
                return Frame { base, unit, start, width };
            };
            let start = groups.len() as u32;
            for first in (0..rows).step_by(GROUP_VALUES) {
                let width = widths[groups.len()] as u8;
                groups.push((offset as u32, width));
                offset += packing::packed_bytes(GROUP_VALUES.min(rows - first), width);
            }
            Frame { base, unit, start, width: 0 }
        };
        let series = lengths.enumerate().map(frame).collect();
        if offset + WINDOW_BYTES != bytes.len() {
            return Err(corrupt("its runs do not fit it"));
        }
        Ok(Self { nulls, bytes, series, groups })
    }

    /// The packed values, with which its part ends.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn frames(&self) -> &[Frame] {
        &self.series
    }

    pub fn has_groups(&self) -> bool {
        !self.groups.is_empty()
    }

    /// Where the run of a series begins. It must have rows.
    pub fn offset(&self, series: usize) -> u32 {
        let start = self.series[series].start;
        if self.has_groups() { self.groups[start as usize].0 } else { start }
    }

    /// Gives the width of each group in a series' run of so many rows, or the only one.
    pub fn each_width(&self, series: usize, rows: usize, mut each: impl FnMut(u8)) {
        let Frame { start, width, .. } = self.series[series];
        if !self.has_groups() {
            return each(width);
        }
        self.groups[start as usize..][..rows.div_ceil(GROUP_VALUES)]
            .iter()
            .for_each(|it| each(it.1));
    }

    /// Makes `values` those of some series, each in some rows that are counted from the start of its run.
    pub fn unpack(
        &self,
        wanted: impl Iterator<Item = (usize, Range<usize>)>,
        values: &mut Vec<i64>,
    ) {
        let mut stretches = Vec::with_capacity(wanted.size_hint().0);
        for (series, mut rows) in wanted {
            let Frame { base, unit, start, width } = self.series[series];
            let mut add = |(offset, width): (u32, u8), first: usize, count: usize| {
                let bit = offset as usize * 8 + first * usize::from(width);
                stretches.push(Stretch { bit, count, width, base, unit });
            };
            if self.groups.is_empty() {
                add((start, width), rows.start, rows.len());
                continue;
            }
            while !rows.is_empty() {
                let (group, first) = (rows.start / GROUP_VALUES, rows.start % GROUP_VALUES);
                let count = rows.len().min(GROUP_VALUES - first);
                add(self.groups[start as usize + group], first, count);
                rows.start += count;
            }
        }
        packing::unpack(&self.bytes, &stretches, values);
    }
}
