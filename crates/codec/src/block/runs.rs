//! An integer column that is bit-packed series by series, each in its own frame of reference.
//!
//! A meter's readings stay near its own level, so a run needs fewer bits than the column as a whole.
//! A run's base and width follow from its stored minimum and maximum, and cost nothing more.

use std::ops::Range;

use arrow::buffer::NullBuffer;
use bytes::Bytes;
use tallyfold_model::Result;

use super::codes::Encoded;
use crate::{
    Reader, Writer, corrupt,
    packing::{self, Stretch, WINDOW_BYTES},
};

/// Differences between neighbours must save this many bits to be worth their slower decoding.
const SMOOTH_BITS: u32 = 4;
const GLANCES: usize = 64;

/// The least and the greatest value of each series.
pub type Bounds<'a> = (&'a [i64], &'a [i64]);

fn width(least: i64, greatest: i64) -> u8 {
    packing::width(greatest.abs_diff(least))
}

/// Whether this coding suits a column. Counters and timestamps are better stored as differences.
pub fn suits(values: &[i64], starts: &[u32], (least, greatest): Bounds) -> bool {
    let widths = least.iter().zip(greatest).map(|(&least, &greatest)| width(least, greatest));
    let mut packed_bits = 0;
    let mut step_bits = 0;
    let runs = starts.array_windows().zip(widths);
    for (&[start, end], width) in runs.step_by(least.len().div_ceil(GLANCES)) {
        for &[a, b] in values[start as usize..end as usize].array_windows().take(GLANCES) {
            packed_bits += u32::from(width);
            step_bits += u32::from(packing::width(a.abs_diff(b))) + SMOOTH_BITS;
        }
    }
    packed_bits <= step_bits
}

pub fn write(column: &Encoded, starts: &[u32], (least, greatest): Bounds) -> Writer {
    let mut out = Writer::for_scans();
    let mut filled = Vec::new();
    if let Some(nulls) = &column.nulls {
        out.counts(&Vec::from_iter(nulls.iter().map(u32::from)));
    }
    for (series, &[start, end]) in starts.array_windows().enumerate() {
        let rows = start as usize..end as usize;
        let base = least[series];
        let mut run = &column.codes[rows.clone()];
        if let Some(nulls) = &column.nulls {
            filled.clear();
            filled
                .extend(rows.map(|row| if nulls.is_null(row) { base } else { column.codes[row] }));
            run = &filled;
        }
        packing::pack(run, base, width(base, greatest[series]), &mut out.out);
    }
    out.raw(&[0; WINDOW_BYTES]);
    out
}

pub struct PackedRuns {
    pub nulls: Option<NullBuffer>,
    bytes: Bytes,
    bases: Vec<i64>,
    /// For each series, the offset of its run and its width.
    frames: Vec<(u32, u8)>,
}

impl PackedRuns {
    pub fn read(
        part: Bytes,
        has_nulls: bool,
        starts: &[u32],
        (least, greatest): Bounds,
    ) -> Result<Self> {
        let mut input = Reader::new(&part);
        let rows = starts[starts.len() - 1] as usize;
        let are_valid = has_nulls.then(|| input.counts(rows, 1)).transpose()?;
        let nulls = are_valid.map(|each| each.iter().map(|&is_valid| is_valid == 1).collect());
        let bytes = part.slice(part.len() - input.remaining()..);
        let mut offset = 0;
        let frames = starts.array_windows().zip(least.iter().zip(greatest));
        let frames = frames.map(|(&[start, end], (&least, &greatest))| {
            let frame = (offset as u32, width(least, greatest));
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
            let (offset, width) = self.frames[series];
            let bit = offset as usize * 8 + rows.start * usize::from(width);
            Stretch { bit, count: rows.len(), width, base: self.bases[series] }
        });
        packing::unpack(&self.bytes, &Vec::from_iter(stretches), values);
    }
}
