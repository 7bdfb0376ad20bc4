//! Taking the rows that a statement has found out of a table: the transaction's own, and committed ones.
//!
//! Without a key, a row is named by its values. All rows with the same values meet the same conditions,
//! so a statement has found all of them or none.

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::{Array, ArrayRef, RecordBatch};
use tallyfold_ingest::CheckEvaluator;
use tallyfold_ledger::{CountedRows, Step, TestedBy, Transaction};
use tallyfold_model::{Criterion, PartitionId, Result, RowKeys, Snapshot};
use tallyfold_query::predicate_among;
use tallyfold_sql::{RowSet, Verb, Write, row_hashes, unnamed_rows};

use super::{
    Lineage,
    buffer::joined,
    held::{columns_at, rows_where},
    reads::times_of,
    statement::{Changes, Writer},
};

/// Up to so many rows are listed whole, which is what conflicts least with others and prunes best.
const FEW_ROWS: usize = 4096;
/// The same in bytes. A list is part of the commit, of which it may take only a share.
const FEW_BYTES: usize = 256 << 10;

/// Whether a list of these rows would be too long.
pub(super) fn is_long(columns: &[ArrayRef]) -> bool {
    let bytes = |it: &ArrayRef| it.to_data().get_slice_memory_size().unwrap_or(FEW_BYTES);
    columns[0].len() > FEW_ROWS || columns.iter().map(bytes).sum::<usize>() > FEW_BYTES
}

impl Writer<'_> {
    /// In a table without a key, a changed row is removed and another is added.
    pub(super) async fn change_rows(&mut self, all: &[Changes]) -> Result<()> {
        let (table, snapshot) = (self.table, self.snapshot());
        let pairs = all.iter().map(|it| self.old_and_new(it)).collect::<Result<Vec<_>>>()?;
        let old = joined(&table.spec, pairs.iter().flat_map(|[old, _]| old))?;
        let mut added = Vec::new();
        for pair in &pairs {
            match pair {
                [Some(old), Some(new)] => added.extend(self.by_lineage(old, new).await?),
                [_, new] => added.extend(new.clone().map(|rows| (Lineage::INSERTED, rows))),
            }
        }
        if self.had_own_rows {
            let columns = Vec::from_iter(0..old.num_columns());
            self.remove_own(&old, &columns).await?;
        }
        // A row with a value in a column that the transaction has added is one of its own.
        let width = self.front.gateway.committed_width(table);
        let old = rows_where(&old, |row| old.columns()[width..].iter().all(|it| it.is_null(row)))?;
        if old.num_rows() > 0 && self.sees_committed_rows() {
            let tested = self.write.filter(|_| is_long(old.columns())).map(|it| &it.tested_columns);
            let columns =
                Vec::from_iter((0..width).filter(|at| tested.is_none_or(|it| it.contains(at))));
            self.remove_committed(&old, &columns, snapshot).await?;
            let hashes = tested.is_none().then(|| row_hashes(old.columns())).transpose()?;
            let reads = self.writes.reads.entry(table.id).or_default();
            reads.note_write(table, times_of(table, &old), hashes.as_deref(), snapshot);
            reads.overwrites |= all.iter().any(|it| it.verb == Verb::Update);
        }
        self.add_pieces(added, &self.front.checks).await
    }

    /// Removes the committed rows that agree with one of these in some columns, through a snapshot.
    pub(super) async fn remove_committed(
        &mut self,
        rows: &RecordBatch,
        columns: &[usize],
        through: Snapshot,
    ) -> Result<()> {
        if rows.num_rows() == 0 || self.is_removed_by_where || !self.sees_committed_rows() {
            return Ok(());
        }
        let table = self.table;
        let removes_all_found = |verb| verb == Verb::Delete || table.spec.primary_key.is_none();
        let named_by = match table.is_keyed() {
            true => columns_at(rows, columns),
            false => rows.columns().to_vec(),
        };
        if let Some(write) =
            self.write.filter(|it| is_long(&named_by) && removes_all_found(it.verb))
            && self.remove_by_where(write, through).await?
        {
            return Ok(());
        }
        let listed =
            (!columns.is_empty()).then(|| RowSet::new(&columns_at(rows, columns))).transpose()?;
        let mut predicate = predicate_among(table, columns, listed.map(Into::into))?;
        predicate.partitions = self.owners_of(rows).await?;
        let (id, name, are_all) = (table.id, table.spec.name.clone(), columns.is_empty());
        let by_where = match self.write.filter(|it| it.verb == Verb::Delete) {
            Some(write) => {
                self.binding.rows_by_where(&self.request, self.table, write, through).await?
            }
            None => None,
        };
        // A list of keys takes all the rows of a key or none, whatever has picked them.
        let by_key = (table.is_keyed()
            && table.spec.time_column.is_none_or(|it| !columns.contains(&it))
            && !are_all)
            .then(|| TestedBy {
                criterion: Criterion { columns: columns.to_vec(), times: None },
                at: through,
            });
        let pushed = self.writes.steps.push(Step::DeleteCounted(CountedRows {
            id,
            name,
            predicate,
            are_all,
            through,
            tested_by: by_where.and_then(|it| it.tested_by).or(by_key),
        }));
        pushed.map_err(|error| error.at("the removed rows must be listed"))
    }

    /// Has the statement's own `WHERE` take the committed rows, and says whether the ledger can keep that.
    pub(super) async fn remove_by_where(
        &mut self,
        write: &Write,
        through: Snapshot,
    ) -> Result<bool> {
        if !self.is_removed_by_where
            && self.sees_committed_rows()
            && let Some(rows) =
                self.binding.rows_by_where(&self.request, self.table, write, through).await?
        {
            let nth = self.writes.steps.deletions(rows.id).count();
            self.writes.reads.entry(rows.id).or_default().deletions_by_where.insert(nth);
            self.writes.steps.push(Step::DeleteCounted(rows))?;
            self.is_removed_by_where = true;
        }
        Ok(self.is_removed_by_where)
    }

    /// The partitions that have every version of some rows' keys, if the table has a key.
    async fn owners_of(&self, rows: &RecordBatch) -> Result<Option<BTreeSet<PartitionId>>> {
        if self.table.spec.primary_key.is_none() || Transaction::is_pending(self.table.id) {
            return Ok(None);
        }
        let (ledger, id, keys) =
            (self.front.ledger.clone(), self.table.id, RowKeys::of(self.table, rows)?);
        let owners = self.front.host.io(move || ledger.owners_of_rows(id, &keys)).await?;
        // A row that the transaction has added itself may have no owner yet.
        Ok(owners.into_iter().collect())
    }

    /// The same for the rows that the transaction has added.
    pub(super) async fn remove_own(&mut self, rows: &RecordBatch, columns: &[usize]) -> Result<()> {
        if rows.num_rows() == 0 {
            return Ok(());
        }
        let removed = RowSet::new(&columns_at(rows, columns))?;
        let (mut kept, mut has_lost_rows) = (Vec::new(), false);
        for (lineage, own) in self.writes.pieces_of(self.table, &self.front.intake).await? {
            let found = removed.positions(&columns_at(&own, columns))?;
            has_lost_rows |= found.iter().any(Option::is_some);
            kept.push((lineage, rows_where(&own, |row| found[row].is_none())?));
        }
        if has_lost_rows {
            self.writes.forget_rows(self.table.id);
            // They are added anew, and so need the values of the fills that have come since.
            for (_, rows) in &mut kept {
                let mut columns = self.front.filled(self.table, rows).await?.columns().to_vec();
                self.table.spec.stamp(&mut columns);
                *rows = self.table.spec.padded(&unnamed_rows(columns)?)?;
            }
            // A check that has been added since as `NOT VALID` does not hold for them.
            self.add_pieces(kept, &CheckEvaluator(Arc::new(|_, _, _| Ok(())))).await?;
        }
        Ok(())
    }

    pub(super) async fn own_rows(&self) -> Result<RecordBatch> {
        self.writes.rows_of(self.table, &self.front.intake).await
    }
}
