//! One measure of a batch, in the shortest of three codings.
//!
//! A counter, a clock or a temperature is near its thing's last value, so the *difference* is
//! written. A consumption or a latency scatters round its thing's usual level, by a *ratio* that has
//! the shape of a bell. Anything else is written as a plain column.

use arrow::{
    array::{Array, ArrayRef},
    datatypes::DataType,
};
use tallyfold_model::Result;

use super::{bell, numbers::Frame, order::Walk, quick_writer};
use crate::{Reader, Writer, corrupt};

const PLAIN: u8 = 0;
const DIFFERENCES: u8 = 1;
const RATIOS: u8 = 2;

/// What each thing's next value is expected to be. Coding a column brings them up to date.
pub(super) struct Guesses<'a> {
    of_slot: &'a mut Vec<i64>,
    walk: &'a Walk,
}

impl<'a> Guesses<'a> {
    pub fn of(of_slot: &'a mut Vec<i64>, walk: &'a Walk) -> Self {
        of_slot.resize(walk.known + walk.first_rows.len(), 0);
        Self { of_slot, walk }
    }

    pub fn write(mut self, column: &dyn Array, out: &mut Writer) -> Result<()> {
        let mut plain = quick_writer();
        plain.u8(PLAIN);
        plain.column(column)?;
        let Some((frame, values)) = varying(column) else {
            out.raw(&plain.out);
            return Ok(());
        };
        let slots = frame.present(&self.walk.slots);
        let begin = |coding| {
            let mut out = quick_writer();
            out.u8(coding);
            frame.write(&mut out);
            out
        };

        let (mut ratios, mut levels) = (begin(RATIOS), self.of_slot.clone());
        let before = slots.iter().zip(&values).map(|(&slot, &value)| {
            let level = &mut levels[slot as usize];
            std::mem::replace(level, blend(*level, value))
        });
        let fits = bell::write(&values, &before.collect::<Vec<_>>(), &mut ratios);

        // New things have large differences, and would widen all the others if they stood together.
        let (mut differences, mut sorts) = (begin(DIFFERENCES), [Vec::new(), Vec::new()]);
        for ((&slot, &value), is_new) in slots.iter().zip(&values).zip(self.news(&slots)) {
            sorts[usize::from(is_new)].push(value.wrapping_sub(self.replace(slot, value)));
        }
        sorts.iter().for_each(|sort| differences.ints(sort));

        let mut best = if differences.len() < plain.len() { differences } else { plain };
        if fits && ratios.len() < best.len() {
            (best, *self.of_slot) = (ratios, levels);
        }
        out.raw(&best.out);
        Ok(())
    }

    /// The inverse of [`Self::write`].
    pub fn read(mut self, data_type: &DataType, input: &mut Reader) -> Result<ArrayRef> {
        let (coding, rows) = (input.u8()?, self.walk.slots.len());
        if coding == PLAIN {
            let column = input.column(data_type, rows)?;
            if let Some((frame, values)) = varying(&column) {
                for (slot, value) in frame.present(&self.walk.slots).into_iter().zip(values) {
                    self.replace(slot, value);
                }
            }
            return Ok(column);
        }
        let frame = Frame::read(data_type, rows, input)?;
        let slots = frame.present(&self.walk.slots);
        let mut values = Vec::with_capacity(slots.len());
        match coding {
            DIFFERENCES => {
                let news = self.news(&slots);
                let count = news.iter().filter(|&&is_new| is_new).count();
                let sorts = [input.ints(slots.len() - count)?, input.ints(count)?];
                let mut sorts = sorts.map(Vec::into_iter);
                for (slot, is_new) in slots.into_iter().zip(news) {
                    let guess = &mut self.of_slot[slot as usize];
                    let difference = sorts[usize::from(is_new)].next();
                    *guess = guess.wrapping_add(difference.expect("both sorts were counted"));
                    values.push(*guess);
                }
            }
            RATIOS => {
                let mut ratios = bell::Decoder::new(input)?;
                for slot in slots {
                    let level = &mut self.of_slot[slot as usize];
                    let value = ratios.next(*level)?;
                    *level = blend(*level, value);
                    values.push(value);
                }
            }
            _ => return Err(corrupt("a measure has no known coding")),
        }
        frame.fill(data_type, values)
    }

    fn replace(&mut self, slot: u32, value: i64) -> i64 {
        std::mem::replace(&mut self.of_slot[slot as usize], value)
    }

    /// Whether each row is the first of a new thing. Those come in the order of their slots.
    fn news(&self, slots: &[u32]) -> Vec<bool> {
        let mut unseen = self.walk.known as u32;
        let is_new = |&slot: &u32| {
            let is_new = slot >= unseen;
            unseen = unseen.max(slot + 1);
            is_new
        };
        slots.iter().map(is_new).collect()
    }
}

/// A column's numbers, unless it has none or one throughout, which plain coding does best.
fn varying(column: &dyn Array) -> Option<(Frame, Vec<i64>)> {
    Frame::of(column).filter(|(_, values)| values.iter().any(|&value| value != values[0]))
}

/// A thing's level after one more value. A zero is a pause, and says nothing about the level.
fn blend(level: i64, value: i64) -> i64 {
    match (level > 0, value > 0) {
        (true, true) => level + (value - level) / 4,
        (true, false) => level,
        (false, _) => value,
    }
}
