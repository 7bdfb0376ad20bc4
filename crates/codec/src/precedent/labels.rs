//! Which columns say what a row is about. No table declares that, so it is found by trial.

use std::borrow::Borrow;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch},
    datatypes::{DataType, Schema},
};
use tallyfold_model::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Precedent;
use crate::Writer;

/// A trial looks at the first so many rows of each batch.
const TRIAL_ROWS: usize = 2048;

/// A set of a table's first 64 columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Labels(pub(super) u64);

impl Labels {
    /// A first guess, from the types alone.
    pub fn guess(schema: &Schema) -> Self {
        let is_name = |at: &usize| {
            matches!(
                schema.field(*at).data_type(),
                DataType::Utf8 | DataType::Int32 | DataType::Int64
            )
        };
        Self((0..schema.fields().len().min(64)).filter(is_name).map(|at| 1 << at).sum())
    }

    /// The labels under which a producer's `later` batch is shortest after its `earlier` one, or
    /// none if plain rows are nearly as short. A change costs every precedent, so those `in_use`
    /// are kept unless others are clearly better.
    pub fn find(
        in_use: Option<Self>,
        earlier: &RecordBatch,
        later: &RecordBatch,
    ) -> Result<Option<Self>> {
        let [earlier, later] =
            [earlier, later].map(|it| it.slice(0, it.num_rows().min(TRIAL_ROWS)));
        let trial = |labels| -> Result<(usize, Self)> {
            let (_, precedent) = Precedent::default().encode(labels, &earlier)?;
            Ok((precedent.encode(labels, &later)?.0.len(), labels))
        };
        // Twice over, since a column such as a group's name pays only once the member's is a label.
        let (mut best, columns) = (trial(Self::default())?, 0..later.num_columns().min(64));
        for column in columns.clone().chain(columns) {
            let other = trial(Self(best.1.0 ^ (1 << column)))?;
            best = if other.0 < best.0 { other } else { best };
        }
        let mut plain = Writer::new();
        plain.rows(&later)?;
        let is_clear = |bytes: usize, other_bytes: usize| 5 * bytes < 4 * other_bytes;
        let kept = in_use.map(trial).transpose()?.filter(|kept| !is_clear(best.0, kept.0));
        Ok(match kept {
            Some((bytes, labels)) => (bytes < plain.len()).then_some(labels),
            None => is_clear(best.0, plain.len()).then_some(best.1),
        })
    }

    fn has(self, column: usize) -> bool {
        column < 64 && self.0 >> column & 1 == 1
    }

    /// Of one item for each column, those of the labels and those of the measures.
    pub(super) fn split<T>(self, items: &[T]) -> (Vec<&T>, Vec<&T>) {
        let those = |wanted| (0..items.len()).filter(move |&at| self.has(at) == wanted);
        (those(true).map(|at| &items[at]).collect(), those(false).map(|at| &items[at]).collect())
    }

    /// The inverse of [`Self::split`].
    pub(super) fn join<T>(self, labels: Vec<T>, measures: Vec<T>) -> Vec<T> {
        let columns = 0..labels.len() + measures.len();
        let mut sorts = [measures.into_iter(), labels.into_iter()];
        columns.filter_map(|at| sorts[usize::from(self.has(at))].next()).collect()
    }
}

/// A hash of each row's values in these columns, which have the types that a table's can have.
pub(super) fn hashes(columns: &[impl Borrow<ArrayRef>], rows: usize) -> Vec<u64> {
    fn mix<'a>(hashes: &mut [u64], column: &dyn Array, value: impl Fn(usize) -> &'a [u8]) {
        let nulls = column.nulls();
        for (row, hash) in hashes.iter_mut().enumerate() {
            let is_null = nulls.is_some_and(|nulls| nulls.is_null(row));
            *hash =
                if is_null { !hash.rotate_left(1) } else { xxh3_64_with_seed(value(row), *hash) };
        }
    }
    let mut hashes = vec![0; rows];
    for column in columns {
        let (column, data) = (column.borrow(), column.borrow().to_data());
        if let Some(width) = column.data_type().primitive_width() {
            let values = &data.buffers()[0][data.offset() * width..];
            mix(&mut hashes, column, |row| &values[row * width..][..width]);
        } else if let Some(bits) = column.as_boolean_opt() {
            mix(&mut hashes, column, |row| if bits.value(row) { &[1] } else { &[0] });
        } else {
            let text = column.as_string::<i32>();
            mix(&mut hashes, column, |row| text.value(row).as_bytes());
        }
    }
    hashes
}
