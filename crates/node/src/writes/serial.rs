//! Numbers for `SERIAL` columns.
//!
//! A column's counter is the offset of a producer of its table, so it is durable, and is backed up and dropped with
//! that table. It moves at once and outside the transaction, as a sequence does: a rollback leaves a gap.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, AsArray, Int64Array, RecordBatch, new_null_array},
    compute::{CastOptions, cast_with_options},
    datatypes::{DataType, Int64Type},
};
use tallyfold_ledger::{Advance, Step};
use tallyfold_model::{BatchId, Code, Error, Reason, Result, Table, TableId};
use tokio::time::Instant;

use super::held::too_large;
use crate::{Front, ask::before};

impl Front {
    /// Gives the next numbers to the rows that lack a serial column, or have NULL there. `id` is the table's in the ledger.
    pub(super) async fn numbered(
        &self,
        mut rows: RecordBatch,
        table: &Table,
        id: TableId,
        deadline: Instant,
    ) -> Result<RecordBatch> {
        for at in Vec::from_iter(table.spec.declared.serials()) {
            let (name, count) = (&table.spec.columns[at].name, rows.num_rows());
            let given = rows.schema().index_of(name).map_or_else(
                |_| new_null_array(&DataType::Int64, count),
                |it| rows.remove_column(it),
            );
            let numbers = match given.logical_null_count() {
                0 => given,
                lacking => {
                    let strict = CastOptions { safe: false, ..CastOptions::default() };
                    let given = cast_with_options(&given, &DataType::Int64, &strict);
                    let given = given.map_err(|_| {
                        Error::new(Code::BadRow, format!("column {name:?} is NOT NULL"))
                            .because(Reason::NullRefused)
                    })?;
                    let taking = self.take_numbers(id, at, lacking as u64);
                    let mut taken = before(deadline, taking).await?.map(|it| it as i64 + 1);
                    Arc::new(Int64Array::from_iter(
                        given
                            .as_primitive::<Int64Type>()
                            .iter()
                            .map(|it| it.or_else(|| taken.next())),
                    ))
                }
            };
            let others = rows
                .schema_ref()
                .fields()
                .iter()
                .zip(rows.columns())
                .map(|(it, values)| (it.name(), values.clone(), true));
            rows = RecordBatch::try_from_iter_with_nullable(others.chain([(name, numbers, true)]))
                .map_err(too_large)?;
        }
        Ok(rows)
    }

    async fn take_numbers(&self, table: TableId, column: usize, count: u64) -> Result<Range<u64>> {
        let producer = format!("{}{column}", BatchId::SERIAL_PREFIX);
        // Only one of all who race for a counter wins, so a gateway's statements take turns.
        let turn = self.serial_turns.portion(Some(table.0.into()), 1);
        let _turn = turn.enter().await;
        loop {
            self.ledger.newest().await?;
            let committed = self.gateway.committed_table(table)?;
            let from = self.ledger.offsets(table).get(&producer).map_or(0, |offset| offset.next);
            if from.saturating_add(count) > i64::MAX as u64 {
                let message =
                    format!("a serial column of {:?} has no numbers left", committed.spec.name);
                return Err(Error::new(Code::Overflow, message));
            }
            let advance = Advance { table, producer: producer.clone(), from, to: from + count };
            let (name, alterations) =
                (committed.spec.name.clone(), committed.history.alterations.len());
            // Only a step refuses a rival that asks for the very same range. A table that is not committed yet has no rival.
            let moved = match committed.is_visible() {
                true => {
                    self.ledger.transact(Step::Advance { advance, name, alterations }.into()).await
                }
                false => self.ledger.advance(advance).await,
            };
            match moved {
                Err(Error { code: Code::Conflict | Code::SerializationFailure, .. }) => {
                    self.pause().await
                }
                moved => return moved.map(|_| from..from + count),
            }
        }
    }
}
