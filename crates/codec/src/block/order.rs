//! The order in which each batch had its rows, so that it comes back as it was sent.
//!
//! Tiles give a batch's rows by tick and then by series. Most producers send them so, or by series
//! and then by tick. For any other batch the position of each row is stored.

use std::ops::Range;

use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt};

const BY_TICK: &[u8] = &[];
const BY_SERIES: &[u8] = &[0];
const LISTED: u8 = 1;

/// Returns all rows, sorted by tick and then by series, and the part that restores their order.
pub fn sort(batches: &[Range<usize>], ticks: &[u32], series: &[u32]) -> (Vec<u32>, Writer) {
    let by_tick = |row: usize| u64::from(ticks[row]) << 32 | u64::from(series[row]);
    let mut sorted: Vec<u32> = (0..ticks.len() as u32).collect();
    let mut part = Writer::new();
    let mut are_all_by_tick = true;
    for rows in batches {
        if rows.clone().map(by_tick).is_sorted() {
            part.bytes(BY_TICK);
            continue;
        }
        are_all_by_tick = false;
        let sorted = &mut sorted[rows.clone()];
        sorted.sort_by_key(|&row| by_tick(row as usize));
        if rows.clone().map(|row| (series[row], ticks[row])).is_sorted() {
            part.bytes(BY_SERIES);
            continue;
        }
        let mut listed = Writer::for_scans();
        listed.u8(LISTED);
        listed.counts(&Vec::from_iter(sorted.iter().map(|row| row - rows.start as u32)));
        part.bytes(&listed.out);
    }
    (sorted, if are_all_by_tick { Writer::new() } else { part })
}

/// The stored order of one batch.
#[derive(Clone, Copy)]
pub struct Order<'a>(&'a [u8]);

impl<'a> Order<'a> {
    pub fn of_each(part: &'a [u8], batches: usize) -> Result<Vec<Self>> {
        if part.is_empty() {
            return Ok(vec![Self(BY_TICK); batches]);
        }
        let mut input = Reader::new(part);
        (0..batches).map(|_| input.bytes().map(Self)).collect()
    }

    pub fn is_by_tick(self) -> bool {
        self.0 == BY_TICK
    }

    /// Given the series of the batch's sorted rows, says where each row stood, unless none has moved.
    pub fn positions(self, series: &[u32]) -> Result<Option<Vec<u32>>> {
        match self.0 {
            BY_TICK => Ok(None),
            BY_SERIES => {
                let mut by_series: Vec<usize> = (0..series.len()).collect();
                by_series.sort_by_key(|&row| series[row]);
                let mut positions = vec![0; series.len()];
                (0..).zip(by_series).for_each(|(position, row)| positions[row] = position);
                Ok(Some(positions))
            }
            [LISTED, listed @ ..] => {
                Reader::new(listed).counts(series.len(), series.len() - 1).map(Some)
            }
            _ => Err(corrupt("its order is not known")),
        }
    }
}
