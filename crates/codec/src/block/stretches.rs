//! How rows point into a roster: by stretches of consecutive places.
//!
//! A producer that always reports in one order gives a stretch for each gap in its report. One
//! that shuffles its rows gives a stretch for each row.

use std::ops::Range;

use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt};

/// Rows of a page, from `row` on, whose tuples lie side by side in the roster.
pub struct Stretch {
    pub row: usize,
    pub places: Range<usize>,
}

/// Each stretch is its distance from the end of the one before, and its length.
pub fn write(out: &mut Writer, places: &[u32]) {
    let mut end = 0;
    let stretches = places.chunk_by(|a, b| a + 1 == *b).map(|stretch| {
        let (start, length) = (i64::from(stretch[0]), stretch.len() as i64);
        (start - std::mem::replace(&mut end, start + length), length)
    });
    let (jumps, lengths): (Vec<_>, Vec<_>) = stretches.unzip();
    out.varint(jumps.len() as u64);
    out.ints(&jumps);
    out.ints(&lengths);
}

/// The stretches of the `wanted` ones of a page's `rows`.
pub fn read(
    input: &mut Reader,
    rows: usize,
    roster_rows: usize,
    wanted: &[Range<usize>],
) -> Result<Vec<Stretch>> {
    let misfit = || corrupt("its stretches do not fit it");
    let count = Some(input.count()?).filter(|&count| count <= rows).ok_or_else(misfit)?;
    input.afford(count, size_of::<Stretch>())?;
    let (jumps, lengths) = (input.ints(count)?, input.ints(count)?);
    let (mut parts, mut wanted) = (Vec::with_capacity(count), wanted);
    let (mut row, mut end) = (0, 0usize);
    for (jump, length) in jumps.into_iter().zip(lengths) {
        let (start, length) = (end.wrapping_add(jump as usize), length as usize);
        end = start.checked_add(length).filter(|&end| end <= roster_rows).ok_or_else(misfit)?;
        while wanted.first().is_some_and(|range| range.end <= row) {
            wanted = &wanted[1..];
        }
        for range in wanted.iter().take_while(|range| range.start < row + length) {
            let (from, to) = (range.start.saturating_sub(row), length.min(range.end - row));
            parts.push(Stretch { row: row + from, places: start + from..start + to });
        }
        row += length;
    }
    (row == rows).then_some(parts).ok_or_else(misfit)
}
