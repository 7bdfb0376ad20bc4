//! Rows as strings of bytes, laid end to end.

use arrow::row::Rows;

/// Only so many of a row's first bytes are searched for the ones that tell rows apart.
const SEARCHED_BYTES: usize = 96;
/// With a row's number, these fill a `u128`.
const ABBREVIATED_BYTES: usize = 12;

#[derive(Default)]
pub struct Page {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Page {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// What its rows take, without any spare capacity.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ends[..])
    }

    pub fn row(&self, at: usize) -> &[u8] {
        let start = at.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.bytes[start..self.ends[at]]
    }

    pub fn rows(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len()).map(|at| self.row(at))
    }

    pub fn push(&mut self, row: &[u8]) {
        self.bytes.extend_from_slice(row);
        self.ends.push(self.bytes.len());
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
