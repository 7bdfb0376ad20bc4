//! What has become of a row that was saved as half a line.
//!
//! The whole line replaces the half's batch, so the row must still be there. An `UPDATE`
//! would otherwise be undone, and after a `DELETE` the row would come back.

use std::slice;

use anyhow::Result;
use arrow::{array::RecordBatch, util::display::array_value_to_string};
use tallyfold_client::{Client, Listed, QueryRequest};
use tallyfold_model::{BatchId, Code};
use tallyfold_sql::{full_name, quoted, quoted_name};

use super::{
    Loader,
    identity::{Record, Span},
    key_order::distinct_keys,
    recognition::parts_of,
};
use crate::connect::is_refusal;

#[derive(Clone, Copy, PartialEq)]
pub enum Half {
    /// Its batch has it, unless it has expired. A replacement takes it.
    InBatch,
    /// The same, and it has the whole line's primary key. So that line supersedes it anyway.
    WithWholeKey,
    /// A statement has deleted it, or written it anew.
    Taken,
}

/// How a half has left its batch.
pub enum Moved {
    /// Its row cannot be fetched any more, so the whole line at least loses nothing.
    OutOfReach,
    /// It has become this row.
    Updated(RecordBatch),
    Deleted,
}

impl Loader {
    /// `last_statement` is the last snapshot at which SQL has written rows to the table.
    pub(super) async fn find_half(
        &self,
        half: &Span,
        line: &RecordBatch,
        last_statement: u64,
    ) -> Result<Half> {
        let row = match self.first_row_of(&half.batch).await {
            Err(error) if error.downcast_ref().is_some_and(|it| is_refusal(it, Code::Expired)) => {
                return Ok(Half::InBatch);
            }
            fetched => fetched?.0,
        };
        let Some(row) = row else {
            return Ok(match self.follow_half(&half.batch, None).await? {
                Moved::OutOfReach => Half::InBatch,
                Moved::Updated(_) | Moved::Deleted => Half::Taken,
            });
        };
        Ok(match &self.table.key {
            Some(key) if key.iter().all(|it| row.column_by_name(it) == line.column_by_name(it)) => {
                Half::WithWholeKey
            }
            // A keyed table leaves an updated row in its batch, and adds a later version.
            Some(_) if half.snapshot < last_statement && !self.has_row(&row).await? => Half::Taken,
            _ => Half::InBatch,
        })
    }

    async fn has_row(&self, row: &RecordBatch) -> Result<bool> {
        let mut tests = Vec::new();
        for (field, column) in row.schema_ref().fields().iter().zip(row.columns()) {
            let name = quoted_name(field.name());
            tests.push(match column.is_null(0) {
                true => format!("{name} IS NULL"),
                false => format!("{name} = {}", quoted(&array_value_to_string(column, 0)?)),
            });
        }
        let table = full_name(&self.table.spec.name);
        let request = &QueryRequest::new(format!(
            "SELECT 1 FROM {table} WHERE {} LIMIT 1",
            tests.join(" AND ")
        ));
        let ask = |to: &Client| {
            let to = to.clone();
            async move { to.ask(request).await }
        };
        Ok(!self.gateways.request(ask).await.outcome?.rows.is_empty())
    }

    /// What had become of the half in an emptied batch at a snapshot, or else now.
    pub(super) async fn follow_half(&self, half: &BatchId, snapshot: Option<u64>) -> Result<Moved> {
        let rewrites = self.list().await?.rewrites_of(half);
        let Some((_, holder)) = rewrites.last() else { return Ok(Moved::Deleted) };
        Ok(match self.rows_left(holder, snapshot).await?.map(|mut parts| parts.pop()) {
            Some(None) => Moved::Deleted,
            Some(Some(row)) => Moved::Updated(row),
            None => Moved::OutOfReach,
        })
    }

    /// Whether a batch is known to have no row left at a snapshot, or else now.
    pub(super) async fn is_empty(&self, batch: &BatchId, snapshot: Option<u64>) -> Result<bool> {
        Ok(self.rows_left(batch, snapshot).await?.is_some_and(|parts| parts.is_empty()))
    }

    /// How many of the rows that a batch was `sent` with are left, with those that statements have written
    /// anew, unless that cannot be told.
    pub(super) async fn count_left(
        &self,
        batch: &BatchId,
        sent: &RecordBatch,
        saved: &Record,
    ) -> Result<Option<u64>> {
        // A batch may or may not keep the rows that others of it replace, so keys are counted.
        let count = |parts: &[RecordBatch]| {
            let rows = parts.iter().map(RecordBatch::num_rows).sum();
            distinct_keys(parts, &self.table).map_or(rows, |it| it.len())
        };
        let mut rows = sent.num_rows() - count(slice::from_ref(sent));
        for holder in [batch].into_iter().chain(saved.rewrites.get(batch).into_iter().flatten()) {
            let Some(parts) = self.rows_left(holder, None).await? else { return Ok(None) };
            rows += count(&parts);
        }
        Ok(Some(rows as u64))
    }

    /// Those of a batch's parts that have rows then, unless it cannot be fetched any more.
    pub(super) async fn rows_left(
        &self,
        batch: &BatchId,
        snapshot: Option<u64>,
    ) -> Result<Option<Vec<RecordBatch>>> {
        let batch =
            &Listed { producer: batch.producer.clone(), seq: batch.seq, ..Listed::default() };
        let table = &self.table.spec.name;
        let fetch = |to: &Client| {
            let to = to.clone();
            async move {
                match snapshot {
                    Some(snapshot) => to.fetch_at(table, batch, None, snapshot).await,
                    None => to.fetch(table, &batch.producer, batch.seq).await,
                }
            }
        };
        match self.gateways.request(fetch).await.outcome {
            Err(failure) if !failure.is_retryable() => Ok(None),
            body => {
                Ok(Some(parts_of(&body?)?.into_iter().filter(|it| it.num_rows() > 0).collect()))
            }
        }
    }
}
