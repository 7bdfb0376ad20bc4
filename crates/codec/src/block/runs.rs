//! An integer column that is bit-packed series by series, each in its own frame of reference.
//!
//! A meter's readings stay near its own level, so a run needs fewer bits than the column as a whole.
//! A run's base and width follow from its stored minimum and maximum, and cost nothing more. Many
//! meters count in steps, such as 10 Wh, so each series may also have a *unit* that its run is divided by.
//! A home draws little for hours and then much, so a run may be cut into *groups* with widths of their own.

use std::{borrow::Cow, ops::Range, sync::Arc};

use arrow::buffer::NullBuffer;
use bytes::Bytes;
use tallyfold_model::Result;

use super::{Totals, codes::Encoded, write::starts_of};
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

/// A scan that wants few of a tile's series still has to make all this, so it is kept small.
pub struct PackedRuns {
    pub nulls: Option<NullBuffer>,
    bytes: Bytes,
    /// The minimum of each series is its base.
    bounds: Arc<Totals>,
    units: Option<Vec<u32>>,
    /// The position of each series' first group, if the runs are cut so. Otherwise each run is one group.
    first_groups: Option<Vec<u32>>,
    /// Those of each group, series by series.
    offsets: Vec<u32>,
    widths: Vec<u8>,
}

impl PackedRuns {
    pub fn read(
        part: Bytes,
        (has_nulls, packing): (bool, Packing),
        starts: &[u32],
        bounds: Arc<Totals>,
    ) -> Result<Self> {
        let mut input = Reader::new(&part);
        let rows = starts[starts.len() - 1] as usize;
        let are_valid = has_nulls.then(|| input.counts(rows, 1)).transpose()?;
        let nulls = are_valid.map(|each| each.iter().map(|&is_valid| is_valid == 1).collect());
        let units = packing.has_units.then(|| input.counts(starts.len() - 1, usize::MAX));
        let mut units = units.transpose()?;
        units.iter_mut().flatten().for_each(|unit| *unit = (*unit).max(1));
        let lengths = starts.array_windows().map(|&[start, end]| (end - start) as usize);
        let groups = lengths.clone().map(|rows| rows.div_ceil(GROUP_VALUES) as u32);
        let first_groups = packing.has_groups.then(|| starts_of(groups));
        let widths: Vec<u8> = match (&first_groups, &units) {
            (Some(firsts), _) => {
                let widths = input.counts(firsts[firsts.len() - 1] as usize, u64::BITS as usize)?;
                widths.iter().map(|&width| width as u8).collect()
            }
            (None, units) => {
                let unit = |series: usize| units.as_ref().map_or(1, |units| units[series]);
                let each = bounds.least.iter().zip(&bounds.greatest).enumerate();
                each.map(|(series, (&least, &most))| width(least, most, unit(series))).collect()
            }
        };
        let bytes = part.slice(part.len() - input.remaining()..);

        // Each group's count of rows becomes its offset. Only the last group of a series may be short.
        let mut offsets: Vec<u32> = match &first_groups {
            None => lengths.map(|rows| rows as u32).collect(),
            Some(firsts) => {
                let mut counts = vec![GROUP_VALUES as u32; widths.len()];
                for (rows, &end) in lengths.zip(&firsts[1..]).filter(|(rows, _)| *rows > 0) {
                    counts[end as usize - 1] = ((rows - 1) % GROUP_VALUES + 1) as u32;
                }
                counts
            }
        };
        let mut end = 0;
        for (offset, &width) in offsets.iter_mut().zip(&widths) {
            let count = std::mem::replace(offset, end as u32);
            end += packing::packed_bytes(count as usize, width);
        }
        if end + WINDOW_BYTES != bytes.len() {
            return Err(corrupt("its runs do not fit it"));
        }
        Ok(Self { nulls, bytes, bounds, units, first_groups, offsets, widths })
    }

    /// The packed values, with which its part ends.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// What the values of each series are counted from.
    pub fn bases(&self) -> &[i64] {
        &self.bounds.least
    }

    /// The step in which they are counted.
    #[inline]
    pub fn unit(&self, series: usize) -> u32 {
        self.units.as_ref().map_or(1, |units| units[series])
    }

    pub fn has_units(&self) -> bool {
        self.units.iter().flatten().any(|&unit| unit != 1)
    }

    pub fn has_groups(&self) -> bool {
        self.first_groups.is_some()
    }

    #[inline]
    fn first_group(&self, series: usize) -> usize {
        self.first_groups.as_ref().map_or(series, |firsts| firsts[series] as usize)
    }

    /// Where the run of a series begins. It must have rows.
    pub fn offset(&self, series: usize) -> u32 {
        self.offsets[self.first_group(series)]
    }

    /// Gives the width of each group in a series' run of so many rows, or the only one.
    pub fn each_width(&self, series: usize, rows: usize, each: impl FnMut(u8)) {
        let groups = if self.has_groups() { rows.div_ceil(GROUP_VALUES) } else { 1 };
        self.widths[self.first_group(series)..][..groups].iter().copied().for_each(each);
    }

    /// Makes `values` those of some series, each in some rows that are counted from the start of its run.
    pub fn unpack(
        &self,
        wanted: impl Iterator<Item = (usize, Range<usize>)>,
        values: &mut Vec<i64>,
    ) {
        let mut stretches = Vec::with_capacity(wanted.size_hint().0);
        for (series, mut rows) in wanted {
            let (base, unit, start) =
                (self.bases()[series], self.unit(series), self.first_group(series));
            let mut add = |group: usize, first: usize, count: usize| {
                let width = self.widths[group];
                let bit = self.offsets[group] as usize * 8 + first * usize::from(width);
                stretches.push(Stretch { bit, count, width, base, unit });
            };
            if !self.has_groups() {
                add(start, rows.start, rows.len());
                continue;
            }
            while !rows.is_empty() {
                let (group, first) = (rows.start / GROUP_VALUES, rows.start % GROUP_VALUES);
                let count = rows.len().min(GROUP_VALUES - first);
                add(start + group, first, count);
                rows.start += count;
            }
        }
        packing::unpack(&self.bytes, &stretches, values);
    }
}
