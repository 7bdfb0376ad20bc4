//! Which columns name the series that a row belongs to. No table declares that, so it is found by trial.

use std::borrow::Borrow;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, StringArray},
    datatypes::{DataType, Schema},
};
use multiversion::multiversion;
use tallyfold_model::Result;
use xxhash_rust::xxh3::xxh3_64;

use super::DeltaContext;
use crate::{Writer, is_uniform, text::short_word};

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
    /// none if plain rows are nearly as short. A change costs every delta context, so those `in_use`
    /// are kept unless others are clearly better.
    pub fn find(
        in_use: Option<Self>,
        earlier: &RecordBatch,
        later: &RecordBatch,
    ) -> Result<Option<Self>> {
        let [earlier, later] =
            [earlier, later].map(|it| it.slice(0, it.num_rows().min(TRIAL_ROWS)));
        let trial = |labels| -> Result<(usize, Self)> {
            let (_, context) = DeltaContext::default().encode(labels, &earlier)?;
            Ok((context.encode(labels, &later)?.0.len(), labels))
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
    let mut hashes = vec![0; rows];
    for column in columns.iter().map(Borrow::borrow) {
        let data = column.to_data();
        let hashes = &mut hashes;
        match (column.data_type(), column.data_type().primitive_width()) {
            (DataType::Boolean, _) => {
                absorb(hashes, column, column.as_boolean().values().iter().map(u64::from));
            }
            (_, Some(4)) => {
                absorb(hashes, column, data.buffer::<u32>(0).iter().map(|&it| it.into()))
            }
            (_, Some(8)) => absorb(hashes, column, data.buffer::<u64>(0).iter().copied()),
            (_, Some(_)) => {
                absorb(hashes, column, data.buffer::<i128>(0).iter().map(|&it| fold(it as u128)));
            }
            (_, None) if is_uniform(column) => {
                let hash = word_hashes(&column.as_string().slice(0, 1))[0];
                absorb(hashes, column, (0..rows).map(|_| hash));
            }
            (_, None) => absorb(hashes, column, word_hashes(column.as_string()).into_iter()),
        }
    }
    hashes
}

fn word_hashes(text: &StringArray) -> Vec<u64> {
    let bytes = text.value_data();
    let mut hashes = vec![0; text.len()];
    for (hash, &[start, end]) in hashes.iter_mut().zip(text.value_offsets().array_windows()) {
        let word = start as usize..end as usize;
        *hash = short_word(bytes, word.clone()).map_or_else(|| xxh3_64(&bytes[word]), fold);
    }
    hashes
}

/// Mixes one number for each row of a column into the rows' hashes.
#[multiversion(targets = "simd")]
fn absorb<I: Iterator<Item = u64>>(hashes: &mut [u64], column: &dyn Array, numbers: I) {
    const NULL: u64 = 0x6a09_e667_f3bc_c908;
    let pairs = hashes.iter_mut().zip(numbers);
    match column.nulls() {
        None => {
            for (hash, number) in pairs {
                *hash = mix(*hash ^ number);
            }
        }
        Some(nulls) => {
            for ((hash, number), is_valid) in pairs.zip(nulls) {
                *hash = mix(*hash ^ if is_valid { number } else { NULL });
            }
        }
    }
}

#[inline(always)]
fn fold(number: u128) -> u64 {
    mix((number >> 64) as u64) ^ number as u64
}

/// A cheap shuffle of the bits. Two series with one hash cost only a whole copy.
#[inline(always)]
fn mix(bits: u64) -> u64 {
    let product = (bits ^ 0x243f_6a88_85a3_08d3).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}
