//! Version 11 knows no [fills](tallyfold_model::Fill), so until an upgrade from it is finalized, an `ALTER TABLE`
//! that fills a column writes the table anew batch by batch. This module goes with that version.
//!
//! Each batch gets a [successor](tallyfold_model::BatchId::successor) with the same rows in the same order, which listings,
//! fetches and retractions take for it. Without a key the old rows are then removed. With one, the successors
//! have the superseded rows too and keep the order of their batches, so the same rows count as before, and a
//! retraction brings back rows that have the new values.
//!
//! Where that cannot be done, the fill is an `UPDATE` like any other.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use hashbrown::HashMap;
use tallyfold_host::aside;
use tallyfold_ingest::StagedBatch;
use tallyfold_ledger::{AlterTable, Step, Transaction, conflict};
use tallyfold_model::{Code, Entry, Error, Result, RowOrigin, Snapshot, Table};
use tallyfold_query::{Answer, Change, Order, QueryRequest};
use tallyfold_sql::{Part, RowSet, batch_bytes, row_hashes, stored_rows};

use super::{
    Lifetime, Lineage, Reads, Writes,
    batchwise::{Group, Parts, cut_for_queries},
    buffer::joined,
    held::{HeldRows, columns_at, rows_where},
    keyed::key_hashes,
    lifetime::rows_at,
    own_rows::{Piece, read_back},
    reads::times_of,
    statement::{Changes, QUICK_BYTES, Writer},
};
use crate::Front;

/// A successor may be twice as large as its batch, or this large. Whoever reads a batch holds all of it.
const GROWN_BYTES: usize = 16 << 20;
const STAGED_AT_ONCE: usize = 32;

impl Front {
    /// Carries out the update that follows an `ALTER TABLE` if each batch can have a successor, and says if it has.
    pub(super) async fn fill_by_successors(
        &self,
        writes: &mut Writes,
        order: Option<&Order>,
        answer: &mut Answer,
        request: &QueryRequest,
    ) -> Result<bool> {
        let Some(Order { binding, change: Change::Write(table, write) }) = order else {
            return Ok(false);
        };
        let mut draft = writes.clone();
        let mut writer = Writer::new(self, &mut draft, table, Some(write), binding, request);
        match writer.rewrite(&write.parts[0], answer).await {
            Ok(true) => *writes = draft,
            // The fault may lie with a superseded row or with a batch's size, which an update does not meet.
            Ok(false)
            | Err(Error {
                code:
                    Code::BadValue | Code::Overflow | Code::BadRow | Code::TooLarge | Code::Expired,
                ..
            }) => return Ok(false),
            Err(error) => return Err(error),
        }
        Ok(true)
    }
}

impl Writes {
    /// Fails if it has rewritten a table, which is now to get a fill of the other kind.
    pub(super) fn require_one_kind_of_fill(&self, alter: &AlterTable) -> Result<()> {
        if alter.spec.stamp_column().is_some() && self.successors(alter.id).next().is_some() {
            return Err(conflict("finalized the upgrade".into()));
        }
        Ok(())
    }
}

impl Writer<'_> {
    /// Says whether it could. Otherwise the transaction has some of the changes, and must be given up.
    async fn rewrite(&mut self, fill: &Part, outcome: &mut Answer) -> Result<bool> {
        let (front, table) = (self.front, self.table);
        if Transaction::is_pending(table.id) {
            return Ok(false);
        }
        let count = format!("SELECT count(*) FROM {}", stored_rows(&table.spec.name));
        let counted = self.count_by(&count.into(), outcome).await?;
        let (committed, at) = (front.gateway.committed_table(table.id)?, self.snapshot());
        let Some(batches) = self.batches_to_rewrite(&committed).await? else { return Ok(false) };
        let mut fetched = self.fetch_each(&committed, batches);
        let mut own = self.writes.pieces(table, &front.intake, |_| true);
        self.writes.forget_rows(table.id);
        let (mut group, mut rows, mut removed) = (Group::default(), 0, None);
        while let Some((batch, found)) = fetched.try_next().await? {
            // An earlier fill has copied the rows of such a batch into shared ones, which would keep them.
            let is_mixed =
                table.is_keyed() && committed.was_rewritten_since(Snapshot(batch.snapshot.0 + 1));
            let piece = (lineage_of_successor(table, batch), found);
            if piece.1.num_rows() == 0 {
                continue;
            } else if is_mixed {
                return Ok(false);
            }
            let reads = self.writes.reads.entry(table.id).or_default();
            reads.note_write(table, times_of(table, &piece.1), None, at);
            reads.overwrites = true;
            rows += piece.1.num_rows();
            removed = Some(rows_at(&piece.1, &[0])?);
            self.fill(fill, group.add(piece)).await?;
        }
        while let Some(piece) = own.try_next().await? {
            rows += piece.1.num_rows();
            self.fill(fill, group.add(piece)).await?;
        }
        self.fill(fill, group.pieces).await?;
        if let Some(any_row) = removed.filter(|_| !table.is_keyed()) {
            self.remove_committed(&any_row, &[], at).await?;
        }
        front.shrink_buffers(self.writes, table.id, &self.request).await?;
        Ok(table.is_keyed() || rows as u64 == counted)
    }

    /// The committed batches that still need successors, if all can have one.
    async fn batches_to_rewrite(&self, committed: &Table) -> Result<Option<Vec<Parts>>> {
        let (steps, id) = (&self.writes.steps, committed.id);
        // It fails if another has altered the table, whose rows would then not fit.
        steps.applied_to(self.front.ledger.catalog())?;
        let fills = steps.steps().iter().filter_map(|step| match step {
            Step::AlterTable(alter) if alter.id == id => alter.spec.declared.last_filled,
            _ => None,
        });
        let earlier = fills.filter(|&it| Some(it) < self.table.spec.declared.last_filled).max();
        if !self.sees_committed_rows() {
            return Ok(Some(Vec::new()));
        } else if committed.is_keyed() && earlier > committed.spec.declared.last_filled {
            let own = self.writes.successors(id).find_map(|it| it.successor()?.succeeded());
            return Ok((own.map(|(filled, _)| filled) == earlier).then(Vec::new));
        }
        let emptied = steps.deletions(id).filter(|it| it.are_all).map(|it| it.through).max();
        let mut batches = self.front.current_batches(committed, self.snapshot(), |_| true).await?;
        batches.iter_mut().for_each(|all| all.retain(|it| emptied < Some(it[0].1.snapshot)));
        // The commit extends the deletion of a key to later versions, and would miss their successors.
        let first_deletion = steps.deletions(id).map(|it| it.through).min();
        if let Some(since) = first_deletion.filter(|_| committed.is_keyed())
            && batches.iter().flatten().any(|it| since < it[0].1.snapshot)
        {
            return Err(conflict(format!("changed the rows of {:?}", committed.spec.name)));
        }
        Ok(batches)
    }

    /// Adds some pieces to the transaction with their new values.
    async fn fill(&mut self, fill: &Part, pieces: Vec<Piece>) -> Result<()> {
        let (front, table) = (self.front, self.table);
        let Some(filled) = table.spec.declared.last_filled.filter(|_| !pieces.is_empty()) else {
            return Ok(());
        };
        let old = joined(&table.spec, pieces.iter().map(|(_, rows)| rows))?;
        let sizes = pieces.into_iter().map(|(it, rows)| (it, rows.num_rows(), batch_bytes(&rows)));
        let sizes = Vec::from_iter(sizes);
        let mut held = HeldRows::new(&front.sandboxed);
        for some in cut_for_queries(&old) {
            let some = some?;
            let new = aside(batch_bytes(&some) > QUICK_BYTES, self.filled(fill, &some)).await?;
            held.push(new).await?;
        }
        drop(old);
        let new = held.take()?.ok_or_else(Error::met_a_bug)?;
        if let Some(key) = &table.spec.primary_key {
            let own_keys = &mut self.writes.reads.entry(table.id).or_default().own_keys;
            own_keys.set(&key_hashes(key, &new)?, true, &front.sandboxed).await?;
        }
        let (mut successors, mut plain, mut start) = (Vec::new(), Vec::new(), 0);
        for (mut lineage, count, old_bytes) in sizes {
            let rows = match count == new.num_rows() {
                true => new.clone(),
                false => rows_at(&new, &Vec::from_iter(start..start + count))?,
            };
            start += count;
            let Some(batch) = &mut lineage.successor else {
                plain.push((lineage, rows));
                continue;
            };
            if batch_bytes(&rows) > GROWN_BYTES.max(2 * old_bytes) {
                return Err(Error::new(Code::TooLarge, format!("batch {batch} grows too much")));
            }
            *batch = batch.successor(filled).into();
            successors.push((lineage, rows));
        }
        let staged = self.stage_successors(successors).await?;
        self.writes.pending_rows(table)?.staged.extend(staged);
        self.add_pieces(plain, &front.checks).await
    }

    /// Some rows with their new values, in the same order. They have passed the table's checks.
    async fn filled(&self, fill: &Part, rows: &RecordBatch) -> Result<RecordBatch> {
        let (front, table) = (self.front, self.table);
        let mut held = self.changes_among(fill, rows).await?;
        let changes = Changes { verb: fill.verb, rows: held.take()?.ok_or_else(Error::met_a_bug)? };
        let [Some(old), Some(new)] = self.old_and_new(&changes)? else {
            return Err(Error::met_a_bug());
        };
        // The query promises no order, so each old row is found again by its values.
        let places =
            HashMap::<u128, usize>::from_iter(row_hashes(old.columns())?.into_iter().zip(0..));
        let order = row_hashes(rows.columns())?.into_iter().map(|it| places.get(&it).copied());
        let new = rows_at(&new, &order.collect::<Option<Vec<_>>>().ok_or_else(Error::met_a_bug)?)?;
        let catalog = self.writes.steps.applied_to(front.ledger.catalog())?;
        let (test, table) = (front.checks.0.clone(), table.clone());
        front
            .host
            .bulk_of(batch_bytes(&new), move || test(&table, &catalog, &new).map(|()| new))
            .await
    }

    /// Each is staged whole, since its identity stands for one batch.
    async fn stage_successors(&mut self, pieces: Vec<Piece>) -> Result<Vec<Arc<StagedBatch>>> {
        let (front, table) = (self.front, self.table);
        let copied = self.writes.reads.get(&table.id).and_then(Reads::copied);
        self.writes.pending_rows(table)?.successor_bytes +=
            pieces.iter().map(|(_, rows)| batch_bytes(rows)).sum::<usize>();
        let staging = pieces.into_iter().map(|(it, rows)| front.stage(table, it, rows, copied));
        stream::iter(Vec::from_iter(staging)).buffered(STAGED_AT_ONCE).try_collect().await
    }

    /// Takes the rows that agree with one of these in some columns out of the transaction's successors.
    pub(super) async fn remove_from_successors(
        &mut self,
        rows: &RecordBatch,
        columns: &[usize],
    ) -> Result<()> {
        let former = Vec::from_iter(self.writes.successors(self.table.id).cloned());
        if rows.num_rows() == 0 || former.is_empty() {
            return Ok(());
        }
        let (removed, mut kept) = (RowSet::new(&columns_at(rows, columns))?, Vec::new());
        for batch in &former {
            let (lineage, own) = read_back(batch, self.table, &self.front.intake).await?;
            let found = removed.positions(&columns_at(&own, columns))?;
            let left = rows_where(&own, |row| found[row].is_none())?;
            if left.num_rows() == own.num_rows() {
                kept.push(batch.clone());
                continue;
            }
            let bytes = &mut self.writes.pending_rows(self.table)?.successor_bytes;
            // The size is an estimate, and must not say that there are no rows while some are left.
            *bytes = bytes.saturating_sub(batch_bytes(&own)).max(1);
            if left.num_rows() > 0 {
                kept.extend(self.stage_successors(vec![(lineage, left)]).await?);
            }
        }
        self.writes.pending_rows(self.table)?.staged.splice(..former.len(), kept);
        Ok(())
    }
}

/// It still has the identity of the batch itself.
fn lineage_of_successor(table: &Table, batch: Entry) -> Lineage {
    let mut lineage = if table.is_keyed() {
        Lineage::INSERTED
    } else {
        Lineage::of_committed(&batch, RowOrigin::of(&batch))
    };
    // A row may still count though a new batch that ended with it would be too old.
    if let Lifetime::Until(last) = &mut lineage.lifetime
        && table.spec.expires_by_row()
    {
        *last = table.limit.0.max(*last);
    }
    Lineage { successor: Some(batch.batch.into()), ..lineage }
}
