//! A batch's rows, a slice at a time. [Fills](tallyfold_model::Fill) may make them any number of times larger
//! than they are stored, so those are computed only for the slice that is asked for.

use arrow::{array::RecordBatch, compute::concat_batches};
use tallyfold_model::{Code, Error, Result};

const SLICE_BYTES: usize = 256 << 10;
/// Nothing tells beforehand how much rows will grow. So the first slice is short, and each is at most so many
/// times the last.
const FIRST_ROWS: usize = 256;
const MOST_GROWTH: usize = 16;

type Finish = dyn Fn(&RecordBatch) -> Result<RecordBatch> + Send + Sync;

/// Gives at least one slice, which may be empty. It may block.
pub struct Slices {
    /// The stored rows that are yet to come.
    rest: Option<RecordBatch>,
    next_rows: usize,
    finish: Box<Finish>,
}

impl Slices {
    /// `finish` makes a slice of some stored rows, with one row for each.
    pub fn new(
        stored: RecordBatch,
        finish: impl Fn(&RecordBatch) -> Result<RecordBatch> + Send + Sync + 'static,
    ) -> Self {
        let next_rows = rows_of_a_slice(&stored).min(FIRST_ROWS);
        Self { rest: Some(stored), next_rows, finish: Box::new(finish) }
    }

    /// The stored rows that are yet to come, unless the last slice has been given.
    pub fn rest(&self) -> Option<&RecordBatch> {
        self.rest.as_ref()
    }

    /// All the slices as one.
    pub fn joined(self) -> Result<RecordBatch> {
        let slices = self.collect::<Result<Vec<_>>>()?;
        let schema = slices.first().ok_or_else(Error::met_a_bug)?.schema_ref();
        concat_batches(schema, &slices).map_err(|why| Error::new(Code::TooLarge, why.to_string()))
    }
}

impl Iterator for Slices {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let rest = self.rest.take()?;
        let mut count = self.next_rows.min(rest.num_rows());
        let slice = loop {
            match (self.finish)(&rest.slice(0, count)) {
                Ok(slice) => break slice,
                Err(error) if error.code == Code::TooLarge && count > 1 => {
                    count = count.div_ceil(MOST_GROWTH)
                }
                Err(error) => return Some(Err(error)),
            }
        };
        self.next_rows = rows_of_a_slice(&slice).min(count * MOST_GROWTH);
        self.rest = (count < rest.num_rows()).then(|| rest.slice(count, rest.num_rows() - count));
        Some(Ok(slice))
    }
}

/// How many rows like these make a slice.
fn rows_of_a_slice(rows: &RecordBatch) -> usize {
    let sizes = rows.columns().iter().map(|it| it.to_data().get_slice_memory_size().unwrap_or(0));
    (rows.num_rows() * SLICE_BYTES / sizes.sum::<usize>().max(1)).max(1)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::{ArrayRef, AsArray, Int32Array, StringArray},
        datatypes::Int32Type,
    };

    use super::*;

    #[test]
    fn rows_come_once_and_in_small_slices_however_much_they_grow() {
        for (count, added_bytes) in
            [(0, 1), (1, 1 << 20), (100_000, 0), (20_000, 150), (300, 100_000)]
        {
            let numbers = Arc::new(Int32Array::from_iter_values(0..count)) as ArrayRef;
            let finish = move |rows: &RecordBatch| {
                if rows.num_rows() * added_bytes > 2 << 20 {
                    return Err(Error::new(Code::TooLarge, "no memory"));
                }
                let notes = StringArray::new_repeated("n".repeat(added_bytes), rows.num_rows());
                let columns =
                    [("k", rows.column(0).clone()), ("note", Arc::new(notes) as ArrayRef)];
                Ok(RecordBatch::try_from_iter(columns).unwrap())
            };
            let slices = Slices::new(RecordBatch::try_from_iter([("k", numbers)]).unwrap(), finish);
            let slices = Vec::from_iter(slices.map(Result::unwrap));
            assert!((1..200).contains(&slices.len()));
            assert!(slices.iter().skip(1).all(|it| it.num_rows() * added_bytes <= SLICE_BYTES));
            let numbers =
                slices.iter().flat_map(|it| it.column(0).as_primitive::<Int32Type>().values());
            assert!(numbers.copied().eq(0..count));
        }
    }
}
