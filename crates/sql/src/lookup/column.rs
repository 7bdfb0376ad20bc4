//! A column of a small side. One with few different values is kept as a dictionary, which takes
//! less memory and lets a scan group by its codes.

use arrow::{
    array::{Array, ArrayRef, UInt32Array, new_empty_array, new_null_array},
    buffer::NullBuffer,
    compute::{concat, take},
    datatypes::DataType,
};
use tallyfold_model::{Code, Error, Result};

use super::{distinct::Numbering, failed, index::NONE};
use crate::size::{total_bytes, widest_bytes};

/// The most that the values looked up for one batch may take.
pub(crate) const MOST_TAKEN_BYTES: usize = 64 << 20;
/// A column with more different values than this has no dictionary.
const MOST_CODES: usize = 1 << 12;

pub(super) struct SideColumn {
    /// Each row's value, or with `codes` the different values followed by a NULL.
    values: ArrayRef,
    codes: Option<Vec<u16>>,
    /// The size of its largest value.
    pub(super) widest_bytes: usize,
}

impl SideColumn {
    pub(super) fn plain(values: ArrayRef) -> Self {
        Self { widest_bytes: widest_bytes(&values), values, codes: None }
    }

    pub(super) fn data_type(&self) -> &DataType {
        self.values.data_type()
    }

    pub(super) fn heap_bytes(&self) -> usize {
        total_bytes(&self.values) + self.codes.as_ref().map_or(0, |codes| size_of_val(&codes[..]))
    }

    /// Its value in each of some rows, with NULL for [`NONE`].
    pub(super) fn take(&self, rows: &[u32]) -> Result<ArrayRef> {
        let coded = self.codes_of(rows);
        let positions = coded.as_deref().unwrap_or(rows);
        let found = positions.iter().filter(|&&at| at != NONE);
        if self.widest_bytes.saturating_mul(rows.len()) > MOST_TAKEN_BYTES
            && found.map(|&at| total_bytes(&self.values.slice(at as usize, 1))).sum::<usize>()
                > MOST_TAKEN_BYTES
        {
            return Err(Error::new(Code::TooLarge, "the values that a join repeats are too large"));
        }
        if self.values.is_empty() {
            return Ok(new_null_array(self.data_type(), rows.len()));
        }
        let nulls = positions
            .contains(&NONE)
            .then(|| NullBuffer::from_iter(positions.iter().map(|&at| at != NONE)));
        let positions = positions.iter().map(|&at| if at == NONE { 0 } else { at });
        take(&self.values, &UInt32Array::new(positions.collect(), nulls), None).map_err(failed)
    }

    /// The same as a dictionary and a code for each row, if that has fewer values than there are rows.
    pub(super) fn take_coded(&self, rows: &[u32]) -> Option<(ArrayRef, Vec<u32>)> {
        (self.values.len() <= rows.len())
            .then(|| self.codes_of(rows))?
            .map(|codes| (self.values.clone(), codes))
    }

    fn codes_of(&self, rows: &[u32]) -> Option<Vec<u32>> {
        let codes = self.codes.as_ref()?;
        let null = self.values.len() as u32 - 1;
        Some(
            rows.iter()
                .map(|&row| codes.get(row as usize).map_or(null, |&code| code.into()))
                .collect(),
        )
    }
}

/// Collects a column a batch at a time.
pub(super) struct ColumnBuilder {
    /// The values so far, or while there is a dictionary the different ones. The first is empty.
    pieces: Vec<ArrayRef>,
    dictionary: Option<(Numbering, Vec<u16>)>,
}

impl ColumnBuilder {
    pub(super) fn new(data_type: &DataType, may_have_dictionary: bool) -> Result<Self> {
        let numbering =
            may_have_dictionary.then(|| Numbering::new([data_type.clone()])).transpose()?;
        Ok(Self {
            pieces: vec![new_empty_array(data_type)],
            dictionary: numbering.map(|it| (it, Vec::new())),
        })
    }

    pub(super) fn push(&mut self, values: &ArrayRef) -> Result<()> {
        if let Some((numbering, codes)) = &mut self.dictionary {
            let numbered = numbering.number(std::slice::from_ref(values))?;
            if numbering.len() <= MOST_CODES {
                codes.extend(numbered.numbers.iter().map(|&number| number as u16));
                self.pieces.push(
                    take(values, &UInt32Array::from(numbered.new_rows), None).map_err(failed)?,
                );
                return Ok(());
            }
            let codes = UInt32Array::from_iter_values(codes.iter().map(|&code| code.into()));
            self.pieces = vec![take(&concatenated(&self.pieces)?, &codes, None).map_err(failed)?];
            self.dictionary = None;
        }
        // A batch's own buffers may hold a far larger reservation in the sandboxes' budget.
        self.pieces.push(concatenated(&[new_empty_array(values.data_type()), values.clone()])?);
        Ok(())
    }

    pub(super) fn heap_bytes(&self) -> usize {
        let codes = self.dictionary.as_ref().map_or(0, |(_, codes)| size_of_val(&codes[..]));
        codes + self.pieces.iter().map(|piece| total_bytes(piece)).sum::<usize>()
    }

    pub(super) fn into_values(self) -> Result<ArrayRef> {
        concatenated(&self.pieces)
    }

    pub(super) fn finish(mut self) -> Result<SideColumn> {
        let codes = self.dictionary.take().map(|(_, codes)| codes);
        if codes.is_some() {
            self.pieces.push(new_null_array(self.pieces[0].data_type(), 1));
        }
        Ok(SideColumn { codes, ..SideColumn::plain(self.into_values()?) })
    }
}

fn concatenated(pieces: &[ArrayRef]) -> Result<ArrayRef> {
    concat(&Vec::from_iter(pieces.iter().map(|piece| &**piece))).map_err(failed)
}
