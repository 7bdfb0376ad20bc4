//! An integer column that is bit-packed series by series, each in its own frame of reference.
//!
//! A meter's readings stay near its own level, so a run needs fewer bits than the column as a whole.
//! A run's base and width follow from its stored minimum and maximum, and cost nothing more. Many
//! meters count in steps, such as 10 Wh, so each series may also have a *unit* that its run is divided by.

use std::{borrow::Cow, ops::Range};

use arrow::buffer::NullBuffer;
use bytes::Bytes;
use tallyfold_model::Result;

use super::codes::Encoded;
use crate::{
    Reader, Writer, corrupt,
    packing::{self, Stretch, WINDOW_BYTES},
    survey::common_step,
};

/// Differences between neighbours must save this many bits to be worth their slower decoding.
const SMOOTH_BITS: u32 = 4;
const GLANCES: usize = 64;

/// The least and the greatest value of each series.
pub type Bounds<'a> = (&'a [i64], &'a [i64]);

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

/// The part, and whether its series have units.
pub fn write(column: &Encoded, starts: &[u32], (least, greatest): Bounds) -> (Writer, bool) {
    let mut out = Writer::for_scans();
    let mut values = Cow::Borrowed(&column.codes[..]);
    let runs = starts.array_windows().map(|&[start, end]| start as usize..end as usize);
    if let Some(nulls) = &column.nulls {
        out.counts(&Vec::from_iter(nulls.iter().map(u32::from)));
        for (rows, &base) in runs.clone().zip(least) {
            rows.filter(|&row| nulls.is_null(row)).for_each(|row| values.to_mut()[row] = base);
        }
    }
    let mut units =
        Vec::from_iter(runs.clone().zip(least).map(|(rows, &base)| unit_of(&values[rows], base)));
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
    let mut quotients = Vec::new();
    for (series, (rows, unit)) in runs.zip(units).enumerate() {
        let (run, base) = (&values[rows], least[series]);
        let width = width(base, greatest[series], unit);
        if unit == 1 {
            packing::pack(run, base, width, &mut out.out);
            continue;
        }
        quotients.clear();
        quotients.extend(run.iter().map(|value| (value.abs_diff(base) / u64::from(unit)) as i64));
        packing::pack(&quotients, 0, width, &mut out.out);
    }
    out.raw(&[0; WINDOW_BYTES]);
    (out, has_units)
}

pub struct PackedRuns {
    pub nulls: Option<NullBuffer>,
    bytes: Bytes,
    bases: Vec<i64>,
    /// For each series, the offset of its run, its width and its unit.
    frames: Vec<(u32, u8, u32)>,
}

impl PackedRuns {
    pub fn read(
        part: Bytes,
        (has_nulls, has_units): (bool, bool),
        starts: &[u32],
        (least, greatest): Bounds,
    ) -> Result<Self> {
        let mut input = Reader::new(&part);
        let rows = starts[starts.len() - 1] as usize;
        let are_valid = has_nulls.then(|| input.counts(rows, 1)).transpose()?;
        let nulls = are_valid.map(|each| each.iter().map(|&is_valid| is_valid == 1).collect());
        let units = if has_units { input.counts(least.len(), usize::MAX)? } else { Vec::new() };
        let mut units = units.into_iter();
        let bytes = part.slice(part.len() - input.remaining()..);
        let mut offset = 0;
        let frames = starts.array_windows().zip(least.iter().zip(greatest));
        let frames = frames.map(|(&[start, end], (&least, &greatest))| {
            let unit = units.next().unwrap_or(1).max(1);
            let frame = (offset as u32, width(least, greatest, unit), unit);
            offset += packing::packed_bytes((end - start) as usize, frame.1);
            frame
        });
        let frames = frames.collect();
        if offset + WINDOW_BYTES != bytes.len() {
            return Err(corrupt("its runs do not fit it"));
        }
        Ok(Self { nulls, bytes, bases: least.to_vec(), frames })
    }

    /// Makes `values` those of some series, each in some rows that are counted from the start of its run.
    pub fn unpack(
        &self,
        wanted: impl Iterator<Item = (usize, Range<usize>)>,
        values: &mut Vec<i64>,
    ) {
        let stretches = wanted.map(|(series, rows)| {
            let (offset, width, unit) = self.frames[series];
            let bit = offset as usize * 8 + rows.start * usize::from(width);
            Stretch { bit, count: rows.len(), width, base: self.bases[series], unit }
        });
        packing::unpack(&self.bytes, &Vec::from_iter(stretches), values);
    }
}
