//! Ranks sorted rows within their keys, and keeps the first of each key.

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch, UInt64Array},
    compute::{concat, filter_record_batch, partition},
};
use tallyfold_model::Result;
use tallyfold_sql::{RankFunction, SortKey, Top};

use super::{RowFormat, columns_of};
use crate::error::OrModelError;

pub struct Ranker {
    top: Top,
    order: Vec<SortKey>,
    /// The last row of the batch before.
    previous: Option<RecordBatch>,
    row_number: u64,
    rank: u64,
}

impl Ranker {
    /// `None` if all rows are wanted.
    pub fn new(format: &RowFormat) -> Option<Self> {
        let order = format.layout[..format.sort_keys].to_vec();
        Some(Self { top: format.top?, order, previous: None, row_number: 0, rank: 0 })
    }

    /// Whether no later row can be wanted.
    pub fn is_finished(&self) -> bool {
        self.top.keys == 0 && self.rank > self.top.limit as u64
    }

    /// Those of the next rows that are wanted, and the rank of each.
    pub fn keep_first(&mut self, rows: &RecordBatch) -> Result<(RecordBatch, UInt64Array)> {
        let count = rows.num_rows();
        if count == 0 {
            return Ok((rows.clone(), UInt64Array::new_null(0)));
        }
        let (keys, order) = self.order.split_at(self.top.keys);
        let is_new_key = self.changes(rows, keys)?;
        let is_new_value = match self.top.ranking {
            RankFunction::RowNumber => vec![true; count],
            RankFunction::Rank | RankFunction::DenseRank => self.changes(rows, order)?,
        };
        let mut ranks = Vec::new();
        let mut is_wanted = Vec::with_capacity(count);
        for (is_new_key, is_new_value) in is_new_key.into_iter().zip(is_new_value) {
            self.row_number = if is_new_key { 1 } else { self.row_number + 1 };
            self.rank = match self.top.ranking {
                _ if is_new_key => 1,
                _ if !is_new_value => self.rank,
                RankFunction::DenseRank => self.rank + 1,
                RankFunction::RowNumber | RankFunction::Rank => self.row_number,
            };
            let is_within = self.rank <= self.top.limit as u64;
            is_wanted.push(is_within);
            ranks.extend(is_within.then_some(self.rank));
        }
        self.previous = Some(rows.slice(count - 1, 1));
        let wanted = filter_record_batch(rows, &BooleanArray::from(is_wanted)).or_model()?;
        Ok((wanted, ranks.into()))
    }

    /// For each row, whether it differs from the one before in some columns, or is the very first.
    fn changes(&self, rows: &RecordBatch, keys: &[SortKey]) -> Result<Vec<bool>> {
        let mut changes = vec![false; rows.num_rows()];
        changes[0] = self.previous.is_none();
        if keys.is_empty() {
            return Ok(changes);
        }
        let before = self.previous.clone().unwrap_or_else(|| rows.slice(0, 1));
        let pairs = columns_of(&before, keys).into_iter().zip(columns_of(rows, keys));
        let columns = pairs.map(|(before, column)| concat(&[&before, &column]).or_model());
        let columns = columns.collect::<Result<Vec<ArrayRef>>>()?;
        for run in &partition(&columns).or_model()?.ranges()[1..] {
            changes[run.start - 1] = true;
        }
        Ok(changes)
    }
}
