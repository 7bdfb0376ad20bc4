//! Rows as strings of bytes, laid end to end.

use std::{borrow::Cow, cmp::Ordering, sync::Arc};

use arrow::row::Rows;
use tallyfold_host::Host;
use tallyfold_model::Result;

use super::run::{RunWriter, SpilledRow};
use crate::{
    memory::Grant,
    tuning::sort::{LARGE_ROW_BYTES, RUN_PAGE_BYTES},
};

/// Only so many of a row's first bytes are searched for the ones that tell rows apart.
const SEARCHED_BYTES: usize = 96;
/// With a row's number, these fill a `u128`.
const ABBREVIATED_BYTES: usize = 12;

/// A large row fills any page but a sort's buffer, so only the last row of a sorted page can be large.
#[derive(Default)]
pub struct Page {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    /// The last row, if `bytes` has only its beginning.
    pub(super) spilled: Option<Arc<SpilledRow>>,
    /// For a large row that waits in memory.
    _grant: Option<Grant>,
}

impl Page {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// What its rows take once they are all in memory, without any spare capacity.
    pub fn size_bytes(&self) -> usize {
        self.heap_bytes() + self.spilled.as_ref().map_or(0, |row| row.bytes - RUN_PAGE_BYTES)
    }

    /// The same without what is on disk.
    pub fn heap_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ends[..])
    }

    /// Of a spilled row, only the beginning.
    pub(super) fn row(&self, at: usize) -> &[u8] {
        let start = at.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.bytes[start..self.ends[at]]
    }

    pub(super) fn rows(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len()).map(|at| self.row(at))
    }

    pub(super) fn push(&mut self, row: &[u8]) {
        assert!(self.spilled.is_none(), "a spilled row is the last of its page");
        self.bytes.extend_from_slice(row);
        self.ends.push(self.bytes.len());
    }

    /// Adds a row of another page. One that is spilled stays where it is.
    pub(super) fn push_from(&mut self, other: &Self, at: usize) {
        self.push(other.row(at));
        self.spilled = other.spilled_at(at).cloned();
    }

    fn spilled_at(&self, at: usize) -> Option<&Arc<SpilledRow>> {
        self.spilled.as_ref().filter(|_| at + 1 == self.len())
    }

    pub fn has_large_row(&self) -> bool {
        self.spilled.is_some()
            || !self.is_empty() && self.row(self.len() - 1).len() > LARGE_ROW_BYTES
    }

    /// The same page, fit to wait: its large row is granted memory, or else spilled. It blocks.
    pub fn set_aside(self, host: &Host, grant: Grant) -> Result<Self> {
        if !self.has_large_row() {
            Ok(self)
        } else if grant.resize_modestly(self.heap_bytes()) {
            Ok(Self { _grant: Some(grant), ..self })
        } else {
            self.spill_last_row(&mut RunWriter::new(host.clone()))
        }
    }

    /// A copy of a page whose last row is large and in memory.
    pub(super) fn spill_last_row(&self, writer: &mut RunWriter) -> Result<Self> {
        let last = self.row(self.len() - 1);
        let mut page = Self::default();
        self.rows().take(self.len() - 1).for_each(|row| page.push(row));
        page.push(&last[..RUN_PAGE_BYTES]);
        page.spilled = Some(Arc::new(writer.write_row(last)?));
        Ok(page)
    }

    /// How one of its rows sorts beside one of another page. It blocks if their beginnings do not tell.
    pub(super) fn compare(&self, at: usize, other: &Self, other_at: usize) -> Result<Ordering> {
        if self.spilled.is_none() && other.spilled.is_none() {
            return Ok(self.row(at).cmp(other.row(other_at)));
        }
        for number in 0.. {
            let ours = self.chunk(at, number)?;
            let order = ours.cmp(&other.chunk(other_at, number)?);
            if order.is_ne() || ours.is_empty() {
                return Ok(order);
            }
        }
        unreachable!("a row has an end")
    }

    /// A part of a row, as it would be cut to be spilled. Those beyond its end are empty.
    fn chunk(&self, at: usize, number: usize) -> Result<Cow<'_, [u8]>> {
        Ok(match self.spilled_at(at).filter(|_| number > 0) {
            Some(row) => row.chunk(number)?.into(),
            None => self.row(at).chunks(RUN_PAGE_BYTES).nth(number).unwrap_or_default().into(),
        })
    }

    pub fn extend(&mut self, rows: &Rows) {
        rows.iter().for_each(|row| self.push(row.data()));
    }

    /// The positions of its rows, from the smallest row to the largest.
    ///
    /// Most bytes of a row are the same in all rows: the high bytes of an id, of a time or of a decimal.
    /// So each row is abbreviated to the first few bytes that do vary, and is sorted as one integer.
    /// Only rows with the same abbreviation are compared in full.
    pub fn sorted_positions(&self) -> impl Iterator<Item = usize> + use<> {
        let varying = self.varying_offsets();
        let abbreviated = |(at, row): (usize, &[u8])| {
            let mut key = (at as u128).to_be_bytes();
            key.iter_mut().zip(&varying).for_each(|(byte, &offset)| *byte = row[offset]);
            u128::from_be_bytes(key)
        };
        let mut keys = Vec::from_iter(self.rows().enumerate().map(abbreviated));
        keys.sort_unstable();
        let position = |key: u128| key as u32 as usize;
        for tied in keys.chunk_by_mut(|one, next| one >> u32::BITS == next >> u32::BITS) {
            tied.sort_unstable_by_key(|&key| self.row(position(key)));
        }
        keys.into_iter().map(position)
    }

    /// The first offsets that every row has, and at which some rows differ.
    fn varying_offsets(&self) -> Vec<usize> {
        let Some(first) = self.rows().next() else { return Vec::new() };
        let mut differences = vec![0; first.len().min(SEARCHED_BYTES)];
        for row in self.rows() {
            differences.truncate(row.len());
            for ((difference, ours), theirs) in differences.iter_mut().zip(first).zip(row) {
                *difference |= ours ^ theirs;
            }
        }
        let varying = (0..differences.len()).filter(|&offset| differences[offset] != 0);
        varying.take(ABBREVIATED_BYTES).collect()
    }
}
