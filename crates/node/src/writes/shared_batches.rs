//! The rows of an update that meets very many batches share new ones, and each records its origin.
//!
//! They are sorted only by the step in which their old batches end. It is a step of the retention, or of the shortest
//! one that would still keep them, since the table may get that later. The origins go to a hidden column, which a
//! table gains when it first needs one, and by which a retraction deletes its batch's rows.

use std::{sync::Arc, time::Duration};

use arrow::array::{AsArray, RecordBatch, StringArray};
use tallyfold_ledger::{AlterTable, Step, TestOrigins};
use tallyfold_model::{
    Code, ColumnType, Error, Reason, Result, RetentionWatermark, RowOrigin, TableId,
};
use tallyfold_query::predicate_of_origins;
use tallyfold_sql::unnamed_rows;

use super::{
    Lifetime, MOST_BATCHES_WITH_LINEAGES, origins::grouped, own_rows::Piece, statement::Writer,
};
use crate::Front;

/// A transaction that has so many batches goes by the steps of the present retention, which need fewer.
const MOST_BATCHES_FOR_SHORT_STEPS: usize = MOST_BATCHES_WITH_LINEAGES / 8 * 5;

impl Writer<'_> {
    /// The new forms of some rows by their batches' lineages, given the origin and the lifetime of each, and how
    /// many batches the table has got so far.
    pub(super) async fn in_shared_batches(
        &self,
        rows: &RecordBatch,
        origins: &[&Option<RowOrigin>],
        lifetimes: &[Lifetime],
        batches: usize,
    ) -> Result<Vec<Piece>> {
        let (table, ledger) = (self.table, &self.front.ledger);
        let rows = self.with_origins(rows, origins).await?;

        let shards = ledger.shards(table.id, self.snapshot())?;
        let newest = shards.iter().filter_map(|it| Some(it.zone_map.times?.last)).max();
        let retention = table.spec.retention.unwrap_or(Duration::MAX);
        let may_split = table.spec.time_column.is_some()
            && !table.spec.expires_by_row()
            && batches < MOST_BATCHES_FOR_SHORT_STEPS;
        // If the voters are slow to tell the time, the newest row is the best guess at it.
        let now = if may_split { ledger.retention_micros().await.ok().or(newest) } else { None };
        let by_step = |lifetime: &Lifetime| match *lifetime {
            Lifetime::Until(last) => {
                // Under a retention that is a step shorter than its age, the whole step has expired.
                let age = now.map(|now| Duration::from_micros(now.abs_diff(last) / 24 * 23));
                let shortest = age.map_or(retention, |age| age.min(retention));
                let end = RetentionWatermark::over(last, shortest).0 - 1;
                Lifetime::Until(end.min(newest.unwrap_or(last)).max(last))
            }
            other => other,
        };
        let [shared, untraced] = [RowOrigin::Shared, RowOrigin::Untraced].map(Some);
        let origins = origins.iter().map(|origin| match origin {
            None => &None,
            Some(origin) if origin.may_hide_others() => &untraced,
            Some(_) => &shared,
        });
        grouped(&rows, lifetimes.iter().map(by_step).zip(origins))
    }

    /// Some rows, each with its origin in the hidden column.
    async fn with_origins(
        &self,
        rows: &RecordBatch,
        origins: &[&Option<RowOrigin>],
    ) -> Result<RecordBatch> {
        let table = self.table;
        let Some(at) = table.spec.declared.origin_column else {
            self.front.add_origin_column(table.id).await?;
            let message =
                "the table had to be prepared for an update of so many batches; try again";
            return Err(Error::new(Code::SerializationFailure, message).because(Reason::Redefined));
        };
        // A row that comes from a shared batch has its origin already.
        let recorded = rows.column(at).as_string::<i32>().iter().zip(origins);
        let recorded = recorded.map(|(own, origin)| {
            own.map(String::from).or_else(|| origin.as_ref().and_then(RowOrigin::in_row))
        });
        let mut columns = rows.columns().to_vec();
        columns[at] = Arc::new(StringArray::from_iter(recorded));
        table.spec.padded(&unnamed_rows(columns)?)
    }
}

impl Front {
    /// It commits by itself, since it changes nothing that a client or a view can see.
    async fn add_origin_column(&self, id: TableId) -> Result<()> {
        self.ledger.newest().await?;
        let (table, catalog) = (self.gateway.committed_table(id)?, self.ledger.catalog());
        if table.spec.declared.origin_column.is_some() {
            return Ok(());
        }
        let mut spec = table.spec.clone();
        let at = spec.add_hidden_column(ColumnType::Text);
        Arc::make_mut(&mut spec.declared).origin_column = Some(at);
        let views =
            catalog.views_of(id).map(|it| (it.name.clone(), it.select.clone(), it.select.clone()));
        let (views, alterations) = (views.collect(), table.history.alterations.len());
        let alter = AlterTable { id, alterations, spec, views, only_renames: true };
        self.ledger.transact(Step::AlterTable(alter).into()).await.map(drop)
    }

    /// Has it make the predicate with which its own gateway retracts a batch that has rows in shared ones.
    pub(crate) fn serve_tests_of_origins(&self) {
        self.net.serve_with(self.clone(), |front, _, TestOrigins(table, origins)| async move {
            predicate_of_origins(&*front.gateway.committed_table(table)?, origins)
        });
    }
}
