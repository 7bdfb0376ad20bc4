//! One measure of a batch, in the shortest of four codings.
//!
//! A counter, a clock or a temperature is near its series' last value, so the *difference* is
//! written. A consumption or a latency scatters round its series' usual level, so the *ratio* is
//! written. A time that all rows share is a *constant*, written as its distance from the last such.
//! Anything else is written as a plain column.

use std::ops::Range;

use arrow::{
    array::{Array, ArrayRef},
    datatypes::DataType,
};
use tallyfold_model::Result;

use super::{
    numbers::{self, Frame},
    ratios::{self, Smoothing},
    slots::Slots,
    walk::Walk,
};
use crate::{Reader, Writer, corrupt};

const PLAIN: u8 = 0;
const DIFFERENCES: u8 = 1;
const RATIOS: u8 = 2;
const CONSTANT: u8 = 3;

/// What a measure's next values are expected to be. Coding a column brings them up to date.
pub(super) struct Predictions {
    pub of_slot: Vec<i64>,
    /// The value of the last batch in which all rows had the same.
    pub constant: i64,
}

impl Predictions {
    pub fn write(
        &mut self,
        walk: &Walk,
        smoothing: Smoothing,
        column: &dyn Array,
        out: &mut Writer,
    ) -> Result<()> {
        self.of_slot.resize(walk.slot_count(), 0);
        if let Some(constant) = numbers::constant(column) {
            out.u8(CONSTANT);
            out.signed(constant.wrapping_sub(self.constant));
            self.constant = constant;
            return Ok(());
        }
        let mut plain = Writer::for_scans();
        plain.u8(PLAIN);
        plain.column(column)?;
        let Some((frame, values)) = varying(column) else {
            out.raw(&plain.out);
            return Ok(());
        };
        let slots = frame.present_slots(&walk.slots);
        let begin = |coding| {
            let mut out = Writer::for_scans();
            out.u8(coding);
            frame.write(&mut out);
            out
        };

        let mut ratios = begin(RATIOS);
        let levels = ratios::write(&values, &slots, &self.of_slot, smoothing, &mut ratios);

        let mut differences = begin(DIFFERENCES);
        let mut lists = [Vec::with_capacity(values.len()), Vec::new()];
        let mut rest = &values[..];
        for (list, run) in old_and_new(&slots, walk.known) {
            let values = rest.split_off(..run.len()).expect("each slot has a value");
            let last = &mut self.of_slot[run];
            lists[list].extend(values.iter().zip(&*last).map(|(new, old)| new.wrapping_sub(*old)));
            last.copy_from_slice(values);
        }
        lists.iter().for_each(|list| differences.ints(list));

        let mut best = if differences.len() < plain.len() { differences } else { plain };
        if let Some(levels) = levels.filter(|_| ratios.len() < best.len()) {
            best = ratios;
            self.of_slot = levels;
        }
        out.raw(&best.out);
        Ok(())
    }

    /// The inverse of [`Self::write`].
    pub fn read(
        &mut self,
        walk: &Walk,
        smoothing: Smoothing,
        data_type: &DataType,
        input: &mut Reader,
    ) -> Result<ArrayRef> {
        self.of_slot.resize(walk.slot_count(), 0);
        let rows = walk.slots.len();
        let coding = input.u8()?;
        if coding == CONSTANT {
            self.constant = self.constant.wrapping_add(input.signed()?);
            return Frame::default().fill(data_type, vec![self.constant; rows]);
        }
        if coding == PLAIN {
            let column = input.column(data_type, rows)?;
            if let Some((frame, values)) = varying(&column) {
                for (run, rows) in frame.present_slots(&walk.slots).placed_runs() {
                    self.of_slot[run].copy_from_slice(&values[rows]);
                }
            }
            return Ok(column);
        }
        let frame = Frame::read(data_type, rows, input)?;
        let slots = frame.present_slots(&walk.slots);
        let values = match coding {
            DIFFERENCES => self.read_differences(walk, &slots, input)?,
            RATIOS => ratios::read(&slots, &mut self.of_slot, smoothing, input)?,
            _ => return Err(corrupt("a measure has no known coding")),
        };
        frame.fill(data_type, values)
    }

    fn read_differences(
        &mut self,
        walk: &Walk,
        slots: &Slots,
        input: &mut Reader,
    ) -> Result<Vec<i64>> {
        let mut counts = [0, 0];
        old_and_new(slots, walk.known).for_each(|(list, run)| counts[list] += run.len());
        let mut lists = [input.ints(counts[0])?, input.ints(counts[1])?].map(Vec::into_iter);
        let mut values = Vec::with_capacity(slots.len());
        for (list, run) in old_and_new(slots, walk.known) {
            let pairs = self.of_slot[run].iter_mut().zip(&mut lists[list]);
            values.extend(pairs.map(|(last, difference)| {
                *last = last.wrapping_add(difference);
                *last
            }));
        }
        Ok(values)
    }
}

/// The slots in runs, each with the list that its differences belong in: 1 for the first values of
/// new series, and 0 for all others. First values are large, and would widen the others in one list.
fn old_and_new(slots: &Slots, known: usize) -> impl Iterator<Item = (usize, Range<usize>)> {
    let mut first_unseen = known;
    let split = move |run: Range<usize>| {
        let cut = first_unseen.clamp(run.start, run.end);
        first_unseen = first_unseen.max(run.end);
        [(0, run.start..cut), (1, cut..run.end)]
    };
    slots.runs().flat_map(split).filter(|(_, run)| !run.is_empty())
}

/// A column's numbers, unless it has none or is one value throughout, which is best left plain.
fn varying(column: &dyn Array) -> Option<(Frame, Vec<i64>)> {
    Frame::of(column).filter(|(_, values)| values.iter().any(|&value| value != values[0]))
}
