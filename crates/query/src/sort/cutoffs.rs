//! Keeps out of a sort most of the rows that cannot be among the first of their key.
//!
//! For each key it has the smallest few *prefixes* so far: the first 16 bytes of what ranks a row.
//! A row whose prefix is larger than all of those has enough rows ahead of it, and is dropped. Any
//! other is a candidate. So this may forget all that it knows at any time, and no answer changes.
//!
//! Most candidates are overtaken by later rows. So they are held for a while, and checked again.

use std::mem;

use arrow::{
    array::{BooleanArray, RecordBatch},
    buffer::BooleanBuffer,
    compute::filter_record_batch,
    row::RowConverter,
};
use tallyfold_codec::{PREFETCH_ROWS, prefetch};
use tallyfold_model::Result;
use tallyfold_sql::{RankFunction, SortKey, Top, batch_bytes};

use super::{RowFormat, columns_of, converter_of};
use crate::{error::OrModelError, fold::Keys, tuning::sort::MOST_CUTOFF_RANKS};

pub struct Cutoffs {
    top: Top,
    key_columns: Vec<SortKey>,
    /// `None` if all rows have the same key.
    keys: Option<Keys>,
    rank_columns: Vec<SortKey>,
    converter: RowConverter,
    /// `top.limit` prefixes for each key, in ascending order. Those not yet seen are `u128::MAX`.
    smallest: Vec<u128>,
    held: Vec<Candidates>,
    held_bytes: usize,
}

/// Some rows, with the key's number and the prefix of each.
struct Candidates {
    rows: RecordBatch,
    groups: Vec<usize>,
    prefixes: Vec<u128>,
}

impl Cutoffs {
    /// `None` unless a few rows of each key are wanted, and something ranks them.
    pub fn new(format: &RowFormat) -> Result<Option<Self>> {
        let Some(top) = format.top.filter(|top| (1..=MOST_CUTOFF_RANKS).contains(&top.limit))
        else {
            return Ok(None);
        };
        let (key_columns, rest) = format.layout.split_at(top.keys);
        let ranking = match format.sort_keys - top.keys {
            // Without an order, rows are numbered as their other columns sort.
            0 if top.ranking == RankFunction::RowNumber => rest.len().min(2),
            count => count,
        };
        if ranking == 0 {
            return Ok(None);
        }
        let key_types = format.key_types(top.keys);
        Ok(Some(Self {
            top,
            key_columns: key_columns.to_vec(),
            keys: (top.keys > 0).then(|| Keys::new(&key_types)).transpose()?,
            rank_columns: rest[..ranking].to_vec(),
            converter: converter_of(&format.schema, &rest[..ranking])?,
            smallest: Vec::new(),
            held: Vec::new(),
            held_bytes: 0,
        }))
    }

    pub fn heap_bytes(&self) -> usize {
        self.smallest.capacity() * size_of::<u128>()
            + self.keys.as_ref().map_or(0, Keys::heap_bytes)
            + self.held_bytes
    }

    /// The memory of the candidates that it holds.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Takes note of all the rows first, so that a key whose rows get ever better keeps only its last.
    pub fn offer(&mut self, rows: &RecordBatch) -> Result<()> {
        let limit = self.top.limit;
        let groups = match &mut self.keys {
            Some(keys) => keys.number(&columns_of(rows, &self.key_columns))?,
            None => vec![0; rows.num_rows()],
        };
        self.smallest.resize(self.keys.as_ref().map_or(1, Keys::len) * limit, u128::MAX);
        let ranks = self.converter.convert_columns(&columns_of(rows, &self.rank_columns));
        let prefixes = Vec::from_iter(ranks.or_model()?.iter().map(|row| prefix(row.data())));
        let are_ties_one = self.top.ranking == RankFunction::DenseRank;
        for (row, (&group, &prefix)) in groups.iter().zip(&prefixes).enumerate() {
            if let Some(ahead) = groups.get(row + PREFETCH_ROWS) {
                prefetch(&self.smallest[(ahead + 1) * limit - 1]);
            }
            let smallest = &mut self.smallest[group * limit..][..limit];
            if prefix < smallest[limit - 1] {
                let place = smallest.partition_point(|&other| other < prefix);
                if !(are_ties_one && smallest[place] == prefix) {
                    smallest[place..].rotate_right(1);
                    smallest[place] = prefix;
                }
            }
        }
        self.hold(Candidates { rows: rows.clone(), groups, prefixes })
    }

    /// Holds those of some rows that are still candidates.
    fn hold(&mut self, Candidates { rows, groups, prefixes }: Candidates) -> Result<()> {
        let limit = self.top.limit;
        let is_candidate =
            |row: usize| prefixes[row] <= self.smallest[(groups[row] + 1) * limit - 1];
        let passing = BooleanBuffer::collect_bool(groups.len(), is_candidate);
        let (groups, prefixes): (Vec<_>, Vec<_>) =
            passing.set_indices().map(|row| (groups[row], prefixes[row])).unzip();
        if !groups.is_empty() {
            let rows = filter_record_batch(&rows, &BooleanArray::from(passing)).or_model()?;
            self.held_bytes +=
                batch_bytes(&rows) + size_of_val(&groups[..]) + size_of_val(&prefixes[..]);
            self.held.push(Candidates { rows, groups, prefixes });
        }
        Ok(())
    }

    /// Drops the rows that have been overtaken since they were offered.
    pub fn recheck(&mut self) -> Result<()> {
        self.held_bytes = 0;
        mem::take(&mut self.held).into_iter().try_for_each(|candidates| self.hold(candidates))
    }

    /// Hands over the rows that it holds.
    pub fn take_held(&mut self) -> impl Iterator<Item = RecordBatch> + use<> {
        self.held_bytes = 0;
        mem::take(&mut self.held).into_iter().map(|candidates| candidates.rows)
    }
}

/// The first 16 bytes, padded with zeros.
fn prefix(row: &[u8]) -> u128 {
    let first = &row[..row.len().min(size_of::<u128>())];
    let padding_bits = 8 * (size_of::<u128>() - first.len()) as u32;
    // Two words that may overlap are much quicker than a copy of unknown length.
    match first.first_chunk().zip(first.last_chunk()) {
        Some((&head, &tail)) => {
            let [head, tail] = [head, tail].map(|word| u128::from(u64::from_be_bytes(word)));
            head << u64::BITS | tail << padding_bits
        }
        None => first
            .iter()
            .fold(0, |so_far, &byte| so_far << 8 | u128::from(byte))
            .unbounded_shl(padding_bits),
    }
}
