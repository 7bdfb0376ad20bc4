//! Which of a measure's values are NULL.
//!
//! That is mostly a trait of the series, as only a meter with solar panels reports what it feeds back. So
//! each row is coded by whether its series' last value was NULL, and whether the row before is.

use arrow::buffer::NullBuffer;

use super::{rans::Coder, table::Table};
use crate::series::reserve_gently;

#[derive(Default)]
pub struct Nulls {
    /// By slot, as of the last batch with NULLs that had the series.
    were_null: Vec<bool>,
    rows: [[Table; 2]; 2],
}

impl Nulls {
    pub fn heap_bytes(&self) -> usize {
        self.were_null.capacity()
    }

    /// Codes those of some rows with these `slots`, of `slot_count` in all. The decoder is given none.
    pub fn code(
        &mut self,
        coder: &mut impl Coder,
        given: Option<&NullBuffer>,
        (slots, slot_count): (&[u32], usize),
    ) -> NullBuffer {
        let known = self.were_null.len();
        reserve_gently(&mut self.were_null, slot_count - known);
        self.were_null.resize(slot_count, false);
        let mut is_null = false;
        let are_valid = slots.iter().enumerate().map(|(row, &slot)| {
            let was_null = &mut self.were_null[slot as usize];
            let table = &mut self.rows[usize::from(*was_null)][usize::from(is_null)];
            is_null = table.code_any(coder, given.is_some_and(|it| it.is_null(row)).into()) != 0;
            *was_null = is_null;
            !is_null
        });
        are_valid.collect()
    }
}
