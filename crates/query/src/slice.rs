//! Slices of the key space: how a result that no node can hold is cut up.
//!
//! A slice is a range of keys, not a bucket of hashes. Neighbouring keys then stay together and
//! cost a bit or two each on the wire, and slices laid end to end are the result in key order. The
//! cuts come from samples of the groups, weighted by size, so no skew of the keys can unbalance them.

use std::{iter, ops::Range};

use arrow::{
    array::ArrayRef,
    row::{RowConverter, Rows, SortField},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::Result;

use crate::{error::OrModelError, tuning::shuffle::CUT_BYTES};

/// Keys as bytes that compare as the keys do.
pub fn sort_keys(keys: &[ArrayRef]) -> Result<Rows> {
    let fields = keys.iter().map(|key| SortField::new(key.data_type().clone())).collect();
    RowConverter::new(fields).and_then(|it| it.convert_columns(keys)).or_model()
}

/// Enough of a sort key's start to tell it from its neighbours, and from the keys between it and them.
/// It takes at most `extra_bytes` more than [`CUT_BYTES`].
pub fn shortened(key: &[u8], neighbours: &[&[u8]], extra_bytes: usize) -> Bytes {
    let shared = |other: &&[u8]| {
        iter::zip(key, *other).take(extra_bytes).take_while(|(a, b)| a == b).count()
    };
    let length = neighbours.iter().map(shared).max().unwrap_or(0) + CUT_BYTES;
    Bytes::copy_from_slice(&key[..key.len().min(length)])
}

/// What a key that was [`shortened`] takes beyond [`CUT_BYTES`].
pub fn extra_bytes(key: &Bytes) -> usize {
    key.len().saturating_sub(CUT_BYTES)
}

/// The first of so many positions that fails a test, which all before it pass and none after it does.
pub fn partition_point(count: usize, passes: impl Fn(usize) -> Result<bool>) -> Result<usize> {
    let mut unknown = 0..count;
    while !unknown.is_empty() {
        let middle = unknown.start.midpoint(unknown.end);
        match passes(middle)? {
            true => unknown.start = middle + 1,
            false => unknown.end = middle,
        }
    }
    Ok(unknown.end)
}

/// The sort keys from one cut up to the next. The only way to make slices is [`Slice::tile`], so
/// every key lies in exactly one of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slice {
    from: Bytes,
    until: Option<Bytes>,
}

impl Slice {
    pub const ALL: Self = Self { from: Bytes::new(), until: None };

    /// All keys, in order, in at most `count` slices of about equal weight.
    pub fn tile(samples: &[Sample], count: usize) -> Vec<Self> {
        let weighted = samples.iter().flat_map(|it| it.keys.iter().map(|key| (key, it.key_bytes)));
        let mut weighted: Vec<_> = weighted.collect();
        weighted.sort_unstable();
        let total = u128::from(Sample::total_bytes(samples));
        let (mut cuts, mut before, mut reached) = (vec![Bytes::new()], 0, 0);
        for (key, bytes) in weighted {
            let share = (before * count as u128 / total.max(1)).min(count as u128 - 1);
            if share > reached && cuts.last() < Some(key) {
                cuts.push(key.clone());
                reached = share;
            }
            before += u128::from(bytes);
        }
        let ends = cuts.iter().skip(1).cloned().map(Some).chain([None]);
        cuts.iter().cloned().zip(ends).map(|(from, until)| Self { from, until }).collect()
    }

    /// Whether it is sure to start after the key of which this is the [`shortened`] form.
    pub fn starts_after(&self, key: &[u8]) -> bool {
        *key < *self.from && (key.len() < CUT_BYTES || !self.from.starts_with(key))
    }

    /// Whether it is sure to end before that key.
    pub fn ends_before(&self, key: &[u8]) -> bool {
        self.until.as_ref().is_some_and(|until| **until <= *key)
    }

    /// Those of so many rising keys that lie in it. `key_at` gives one as a single row.
    pub fn among(
        &self,
        count: usize,
        key_at: impl Fn(usize) -> Result<Vec<ArrayRef>>,
    ) -> Result<Range<usize>> {
        let count_before = |cut: &Bytes| match cut.is_empty() {
            true => Ok(0),
            false => {
                partition_point(count, |at| Ok(*sort_keys(&key_at(at)?)?.row(0).data() < **cut))
            }
        };
        let start = count_before(&self.from)?;
        Ok(start..self.until.as_ref().map_or(Ok(count), count_before)?.max(start))
    }
}

/// Sort keys that each stand for the same number of bytes of groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    key_bytes: u32,
    keys: Vec<Bytes>,
}

impl Sample {
    /// Draws `count` keys from groups in key order, given the size of each. Partitions that hold the same keys
    /// must not all draw the same ones, so each starts at a random offset.
    pub fn draw(
        sizes: &[usize],
        count: usize,
        salt: u64,
        extra_bytes: usize,
        keys_at: impl FnOnce(&[usize]) -> Result<Vec<ArrayRef>>,
    ) -> Result<Self> {
        let step = sizes.iter().sum::<usize>().div_ceil(count).max(1);
        let (mut drawn, mut next, mut passed) = (Vec::new(), salt as usize % step, 0);
        for (at, size) in sizes.iter().enumerate() {
            passed += size;
            while next < passed {
                drawn.push(at);
                next += step;
            }
        }
        // A huge key is drawn many times, and must be spelled out only once.
        let repeats = Vec::from_iter(drawn.chunk_by(|one, other| one == other));
        let keys = sort_keys(&keys_at(&Vec::from_iter(repeats.iter().map(|it| it[0])))?)?;
        let whole = Vec::from_iter(keys.iter().map(|key| key.data()));
        let keys = repeats.iter().enumerate().flat_map(|(at, repeats)| {
            let neighbours =
                [at.wrapping_sub(1), at + 1].map(|it| whole.get(it).copied().unwrap_or_default());
            iter::repeat_n(shortened(whole[at], &neighbours, extra_bytes), repeats.len())
        });
        Ok(Self { key_bytes: step.try_into().unwrap_or(u32::MAX), keys: keys.collect() })
    }

    /// See [`extra_bytes`].
    pub fn extra_bytes(&self) -> usize {
        self.keys.iter().map(extra_bytes).sum()
    }

    /// Cuts those bytes off. Keys that share more than the rest then fall into one slice.
    pub fn drop_extra_bytes(&mut self) {
        for key in self.keys.iter_mut().filter(|key| extra_bytes(key) > 0) {
            *key = shortened(key, &[], 0);
        }
    }

    pub fn total_bytes<'a>(samples: impl IntoIterator<Item = &'a Self>) -> u64 {
        let bytes = samples.into_iter().map(|it| u64::from(it.key_bytes) * it.keys.len() as u64);
        bytes.fold(0, u64::saturating_add)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn every_key_is_in_one_slice_and_skewed_keys_make_even_slices() {
        let keys: Vec<i64> = (-5000..5000_i64).map(|key| key.pow(3)).collect();
        let sizes: Vec<usize> = (0..keys.len()).map(|at| if at < 1000 { 50 } else { 5 }).collect();
        let column = |places: &[usize]| -> Result<Vec<ArrayRef>> {
            Ok(vec![Arc::new(Int64Array::from_iter_values(places.iter().map(|&at| keys[at])))])
        };
        let samples =
            [3, 500, 777, 1200].map(|salt| Sample::draw(&sizes, 64, salt, 0, column).unwrap());
        let all: Vec<usize> = (0..keys.len()).collect();
        let pick =
            |slice: &Slice| Vec::from_iter(slice.among(keys.len(), |at| column(&[at])).unwrap());
        let picked: Vec<_> = Slice::tile(&samples, 20).iter().map(pick).collect();
        assert_eq!((picked.len(), picked.concat()), (20, all));
        for slice in picked {
            let bytes: usize = slice.iter().map(|&at| sizes[at]).sum();
            assert!(bytes.abs_diff(95_000 / 20) < 1000, "{bytes}");
        }
    }
}
