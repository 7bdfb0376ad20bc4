//! Which batches of a keyed table's file must wait for which.
//!
//! Of a file's rows with one key the last must win, so a batch is sent only once the earlier ones that have any of
//! its keys are saved. Most files have each key once, and their batches go side by side. That also holds across runs:
//! a batch that an interrupted run has left unsaved has no key of a later one that is saved.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
};

use anyhow::Result;
use arrow::{
    array::RecordBatch,
    row::{RowConverter, SortField},
};
use xxhash_rust::xxh3::xxh3_128;

use crate::connect::KnownTable;

/// The positions of the columns of a table's primary key, if it has one.
pub fn key_columns(table: &KnownTable) -> Option<Vec<usize>> {
    let position = |name: &String| table.stored.spec.columns.iter().position(|it| it.name == *name);
    Some(table.key.as_ref()?.iter().filter_map(position).collect())
}

/// A hash of each row's key.
pub fn key_hashes(rows: &RecordBatch, key: &[usize]) -> Result<Vec<u128>> {
    let keys = rows.project(key)?;
    let types = keys.columns().iter().map(|it| SortField::new(it.data_type().clone()));
    let keys = RowConverter::new(types.collect())?.convert_columns(keys.columns())?;
    Ok(keys.iter().map(|key| xxh3_128(key.data())).collect())
}

/// The keys of a batch's parts, unless they were saved under a declaration that lacks a column of the key.
pub fn distinct_keys(parts: &[RecordBatch], table: &KnownTable) -> Option<HashSet<u128>> {
    let (key, mut keys) = (table.key.as_ref()?, HashSet::new());
    for part in parts {
        let columns = key.iter().map(|name| part.schema_ref().index_of(name).ok());
        keys.extend(key_hashes(part, &columns.collect::<Option<Vec<_>>>()?).ok()?);
    }
    Some(keys)
}

/// The keys of one batch, as hashes that rise. By default they are not known, and may be any.
#[derive(Clone, Default)]
pub struct Keys(Option<Arc<[u64]>>);

impl Keys {
    pub fn of(rows: &RecordBatch, key: &[usize]) -> Result<Self> {
        // Rows that were saved under an earlier declaration may lack a column, and 0 is the same key as -0.
        let is_plain =
            |&at: &usize| rows.columns().get(at).is_some_and(|it| !it.data_type().is_floating());
        if !key.iter().all(is_plain) {
            return Ok(Self::default());
        }
        let mut hashes = Vec::from_iter(key_hashes(rows, key)?.into_iter().map(|hash| hash as u64));
        hashes.sort_unstable();
        Ok(Self(Some(hashes.into())))
    }

    fn may_meet(&self, other: &Self) -> bool {
        let (Some(ours), Some(theirs)) = (&self.0, &other.0) else { return true };
        let (mut at, mut their_at) = (0, 0);
        while let (Some(one), Some(other)) = (ours.get(at), theirs.get(their_at)) {
            if one == other {
                return true;
            }
            (at, their_at) = (at + usize::from(one < other), their_at + usize::from(other < one));
        }
        false
    }
}

/// The last few batches, which may still be on their way, each with a means to wait for it.
pub struct InFlight<T> {
    batches: VecDeque<(Keys, T)>,
    /// No batch is begun before the one so many places earlier is saved.
    most: usize,
}

impl<T: Clone> InFlight<T> {
    pub fn new(most: usize) -> Self {
        Self { batches: VecDeque::new(), most }
    }

    /// Adds the next batch, and gives those that it must wait for.
    pub fn push(&mut self, keys: Keys, batch: T) -> Vec<T> {
        if self.batches.len() == self.most {
            self.batches.pop_front();
        }
        let rivals = self.batches.iter().filter(|(earlier, _)| earlier.may_meet(&keys));
        let rivals = rivals.map(|(_, earlier)| earlier.clone()).collect();
        self.batches.push_back((keys, batch));
        rivals
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn a_batch_waits_for_just_those_in_flight_that_have_one_of_its_keys() {
        let keys = |meters: &[i64]| {
            let meters = Arc::new(Int64Array::from(meters.to_vec()));
            Keys::of(&RecordBatch::try_from_iter([("meter", meters as _)]).unwrap(), &[0]).unwrap()
        };
        let mut in_flight = InFlight::new(3);
        assert_eq!(in_flight.push(keys(&[1, 2, 3]), 'a'), [' '; 0]);
        assert_eq!(in_flight.push(keys(&[4, 5, 5]), 'b'), [' '; 0]);
        assert_eq!(in_flight.push(keys(&[9, 3, 8]), 'c'), ['a']);
        assert_eq!(in_flight.push(keys(&[1, 5, 8]), 'd'), ['b', 'c']);
        assert_eq!(in_flight.push(Keys::default(), 'e'), ['c', 'd']);
        assert_eq!(in_flight.push(keys(&[7]), 'f'), ['e']);
    }
}
