//! Writes to a table with a primary key.
//!
//! A new row for a key supersedes the old one, as in any batch, so an `UPDATE` removes nothing. A
//! transaction adds one row for each key, and [notes](super::reads) what each key had before.

use std::{cmp::Ordering, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, Int64Array, RecordBatch, make_comparator},
    compute::{SortOptions, sort_to_indices, take_record_batch},
    datatypes::Int64Type,
    util::display::array_value_to_string,
};
use futures::{StreamExt, TryStreamExt};
use hashbrown::{HashMap, HashSet};
use tallyfold_model::{Catalog, Code, Error, PrimaryKey, Reason, Result, Snapshot};
use tallyfold_query::Overlay;
use tallyfold_sql::{Given, OnConflict, Part, RowSet, Verb, batch_bytes, row_hashes};

use super::{
    buffer::joined,
    held::{HeldRows, columns_at, rows_where, too_large},
    reads::{Reads, digest, times_of},
    statement::{Changes, Writer, second_time},
};

/// Some rows that are to be inserted, and what stands in their way.
pub(super) struct Proposed {
    rows: RecordBatch,
    /// Of their keys.
    hashes: Vec<u128>,
    /// Whether each one's key has no row, nor had an earlier one of these.
    are_fresh: Vec<bool>,
    /// The committed rows that have any of the keys, and the snapshot at which they do.
    committed: RecordBatch,
    snapshot: Snapshot,
    _memory: Option<HeldRows>,
}

impl Writer<'_> {
    /// Gives the rows that have been written, in their order.
    pub(super) async fn insert_keys(
        &mut self,
        key: &PrimaryKey,
        proposed: Proposed,
        on_conflict: &OnConflict,
    ) -> Result<RecordBatch> {
        // As in PostgreSQL, a proposed row must keep every `CHECK` even if it is never written. No view sees it.
        if proposed.are_fresh.contains(&false) && !self.table.spec.declared.checks.is_empty() {
            let (test, table) = (self.front.checks.0.clone(), self.table.clone());
            let (bytes, rows) = (batch_bytes(&proposed.rows), proposed.rows.clone());
            self.front
                .host
                .bulk_of(bytes, move || test(&table, &Catalog::default(), &rows))
                .await?;
        }
        let written = match on_conflict {
            OnConflict::Fail => self.add_all(key, &proposed).await?,
            OnConflict::DoNothing => self.add_fresh(key, &proposed).await?,
            OnConflict::DoUpdate(part) => self.upsert(key, &proposed, part).await?,
        };
        // The commit checks only the keys that are written, so one that is passed over is a plain read.
        if written.num_rows() < proposed.rows.num_rows() && proposed.committed.num_rows() > 0 {
            self.request.reads.lock().note_table(self.table, proposed.snapshot);
        }
        Ok(written)
    }

    /// The old rows were found at this snapshot. To change a key is to delete one and to insert another.
    pub(super) async fn change_keys(
        &mut self,
        key: &PrimaryKey,
        all: &[Changes],
        snapshot: Snapshot,
    ) -> Result<()> {
        let spec = &self.table.spec;
        let [mut found, mut removed, mut replacing, mut inserted] = Default::default();
        let all_of = |pieces: &Vec<RecordBatch>| joined(spec, pieces);
        for changes in all {
            let [old, new] = self.old_and_new(changes)?;
            Vec::extend(&mut found, old.clone());
            let (Some(old), Some(new)) = (&old, &new) else {
                removed.extend(old);
                inserted.extend(new);
                continue;
            };
            let (before, after) = (key_hashes(key, old)?, key_hashes(key, new)?);
            let stays = |row: usize| before[row] == after[row];
            self.require_versions_kept(key, old, new, stays)?;
            replacing.push(rows_where(new, stays)?);
            removed.push(rows_where(old, |row| !stays(row))?);
            inserted.push(rows_where(new, |row| !stays(row))?);
        }
        let [found, removed, replacing, inserted] =
            [all_of(&found)?, all_of(&removed)?, all_of(&replacing)?, all_of(&inserted)?];

        let hashes = key_hashes(key, &found)?;
        let own_keys = &self.reads().own_keys;
        let own = rows_where(&found, |row| own_keys.get(hashes[row]) == Some(true))?;
        self.note_read(key, &found, &hashes, snapshot, digest).await?;
        self.remove_own(&own, &key.columns).await?;
        self.remove_committed(&removed, &key.columns, snapshot).await?;
        let memory = &self.front.sandboxed;
        self.reads().own_keys.set(&key_hashes(key, &removed)?, false, memory).await?;
        self.reads().own_keys.set(&key_hashes(key, &replacing)?, true, memory).await?;
        self.reads().overwrites |= replacing.num_rows() > 0;
        self.add(&replacing).await?;
        let proposed = self.look_up(key, inserted).await?;
        self.add_all(key, &proposed).await.map(drop)
    }

    fn reads(&mut self) -> &mut Reads {
        self.writes.reads.entry(self.table.id).or_default()
    }

    /// Notes that the keys of some rows are written. `had` gives the digest of what such rows' keys had.
    async fn note_read(
        &mut self,
        key: &PrimaryKey,
        rows: &RecordBatch,
        hashes: &[u128],
        snapshot: Snapshot,
        had: fn(&RecordBatch) -> Result<u128>,
    ) -> Result<()> {
        if rows.num_rows() == 0 || !self.sees_committed_rows() {
            return Ok(());
        }
        let (table, memory, reads) = (self.table, &self.front.sandboxed, self.reads());
        let times = times_of(table, rows);
        reads.note_write(table, times, Some(hashes), snapshot);
        let first = rows_where(rows, |row| reads.own_keys.get(hashes[row]).is_none())?;
        // After a `DELETE` of keys that were not read, the whole table must stay as it is.
        if first.num_rows() > 0 && reads.unread_keys.is_none() {
            let keys = columns_at(&first, &key.columns);
            reads.note_keys(&keys, times, snapshot, had(&first)?, memory).await?;
        }
        Ok(())
    }

    pub(super) async fn look_up(
        &mut self,
        key: &PrimaryKey,
        rows: RecordBatch,
    ) -> Result<Proposed> {
        let (hashes, snapshot) = (key_hashes(key, &rows)?, self.snapshot());
        let own_keys = &self.reads().own_keys;
        let unwritten = rows_where(&rows, |row| own_keys.get(hashes[row]).is_none())?;
        let memory = self.committed_rows(key, &unwritten, snapshot).await?;
        let proposed = self.propose(key, (rows, hashes), memory.pieces(), snapshot)?;
        Ok(Proposed { _memory: Some(memory), ..proposed })
    }

    /// The same for rows with the hashes of their keys, if the committed rows that have those are known.
    pub(super) fn propose(
        &mut self,
        key: &PrimaryKey,
        (rows, hashes): (RecordBatch, Vec<u128>),
        committed: &[RecordBatch],
        snapshot: Snapshot,
    ) -> Result<Proposed> {
        let committed = joined(&self.table.spec, committed)?;
        let mut taken = HashSet::<u128>::from_iter(key_hashes(key, &committed)?);
        let own_keys = &self.reads().own_keys;
        let is_fresh = |&hash: &u128| taken.insert(hash) && own_keys.get(hash) != Some(true);
        let are_fresh = hashes.iter().map(is_fresh).collect();
        Ok(Proposed { rows, hashes, are_fresh, committed, snapshot, _memory: None })
    }

    /// The committed rows that have the keys of some others.
    async fn committed_rows(
        &mut self,
        key: &PrimaryKey,
        rows: &RecordBatch,
        at: Snapshot,
    ) -> Result<HeldRows> {
        let (front, has_unread_keys) = (self.front, self.reads().unread_keys.is_some());
        let deletions =
            Vec::from_iter(self.writes.steps.deletions(self.table.id).filter(|_| has_unread_keys));
        if rows.num_rows() == 0
            || !self.sees_committed_rows()
            || deletions.iter().any(|it| it.are_all)
        {
            return Ok(HeldRows::new(&front.sandboxed));
        }
        let table = front.gateway.committed_table(self.table.id)?;
        let keys = Arc::new(RowSet::new(&columns_at(rows, &key.columns))?);
        let mut overlay = Overlay::default().among(&table, &key.columns, keys)?;
        for deleted in deletions {
            overlay = overlay.without(&front.gateway, &table, &deleted.predicate)?;
        }
        if table.spec.columns.len() > self.table.spec.columns.len() {
            return Err(tallyfold_ledger::conflict(format!(
                "altered the table {:?}",
                table.spec.name
            )));
        }
        self.request.reads.lock().note_lookup(self.table, at);
        let mut found = front.gateway.rows(&self.request, &table, overlay, at).await?;
        let found = HeldRows::read(&front.sandboxed, &mut found, usize::MAX).await?;
        if !found.pieces().is_empty() {
            self.request.reads.lock().note_covered(at);
        }
        Ok(found)
    }

    async fn add_all(&mut self, key: &PrimaryKey, proposed: &Proposed) -> Result<RecordBatch> {
        let Some(row) = proposed.are_fresh.iter().position(|is_fresh| !is_fresh) else {
            return self.add_fresh(key, proposed).await;
        };
        let (name, taken) = (&key.name, self.written_key(key, &proposed.rows, row));
        let message = format!(
            "duplicate key value violates unique constraint {name:?}: {taken} already exists"
        );
        Err(Error::new(Code::Conflict, message))
    }

    async fn add_fresh(&mut self, key: &PrimaryKey, proposed: &Proposed) -> Result<RecordBatch> {
        let (fresh, hashes) =
            (rows_where(&proposed.rows, |row| proposed.are_fresh[row])?, proposed.fresh_hashes());
        self.note_read(key, &fresh, &hashes, proposed.snapshot, |_| Ok(0)).await?;
        let memory = &self.front.sandboxed;
        self.reads().own_keys.set(&hashes, true, memory).await?;
        self.add(&fresh).await.map(|()| fresh)
    }

    async fn upsert(
        &mut self,
        key: &PrimaryKey,
        proposed: &Proposed,
        part: &Part,
    ) -> Result<RecordBatch> {
        let Proposed { hashes, are_fresh, snapshot, .. } = proposed;
        // It reads the transaction's rows beside committed ones, as a query does.
        if !std::mem::replace(&mut self.has_checked_keys, true)
            && self.sees_committed_rows()
            && let Some(own_rows) = &self.request.own_rows
        {
            let (gateway, id) = (&self.front.gateway, self.table.id);
            own_rows.require_same_keys(gateway, &self.request, id, *snapshot).await?;
        }
        let (spec, memory) = (&self.table.spec, &self.front.sandboxed);
        let (fresh, taken): (Vec<_>, Vec<_>) = (0..hashes.len()).partition(|&row| are_fresh[row]);
        self.upserted.set(&proposed.fresh_hashes(), true, memory).await?;
        if taken.iter().any(|&row| self.upserted.get(hashes[row]).is_some()) {
            return Err(second_time("ON CONFLICT DO UPDATE"));
        }
        let mut held = self.updates(key, proposed, &taken, part).await?;
        let mut written = vec![self.add_fresh(key, proposed).await?];
        let mut order = Vec::from_iter(fresh.iter().map(|&row| row as i64));
        if let Some(rows) = held.take()? {
            let numbers =
                rows.column(rows.num_columns() - 1).as_primitive::<Int64Type>().values().clone();
            let last_with_key =
                HashMap::<u128, usize>::from_iter(taken.iter().map(|&row| (hashes[row], row)));
            if numbers.iter().any(|&row| last_with_key[&hashes[row as usize]] != row as usize) {
                return Err(second_time("ON CONFLICT DO UPDATE"));
            }
            self.upserted
                .set(&Vec::from_iter(numbers.iter().map(|&row| hashes[row as usize])), true, memory)
                .await?;
            let changes = [Changes { verb: Verb::Update, rows }];
            self.change_keys(key, &changes, *snapshot).await?;
            let [_, new] = self.old_and_new(&changes[0])?;
            written.extend(new);
            order.extend(&numbers);
        }
        let order = sort_to_indices(&Int64Array::from(order), None, None).map_err(too_large)?;
        take_record_batch(&joined(spec, &written)?, &order).map_err(too_large)
    }

    /// What `DO UPDATE` makes of the proposed rows at some positions, whose keys are taken.
    async fn updates(
        &mut self,
        key: &PrimaryKey,
        proposed: &Proposed,
        taken: &[usize],
        part: &Part,
    ) -> Result<HeldRows> {
        let (table, sandboxed) = (self.table, &self.front.sandboxed);
        if taken.is_empty() {
            return Ok(HeldRows::new(sandboxed));
        }
        let own_keys = &self.reads().own_keys;
        let mut holders = proposed.committed.clone();
        if taken.iter().any(|&row| own_keys.get(proposed.hashes[row]).is_some()) {
            holders = joined(&table.spec, [&holders, &self.own_rows().await?])?;
        }
        let holders = self.front.filled(table, &holders).await?;
        let holder_of =
            HashMap::<u128, usize>::from_iter(key_hashes(key, &holders)?.into_iter().zip(0..));
        let numbers = Int64Array::from_iter_values(taken.iter().map(|&row| row as i64));
        let held_by = Int64Array::from_iter_values(
            taken.iter().map(|&row| holder_of[&proposed.hashes[row]] as i64),
        );
        let numbered = |rows: &RecordBatch, picked: &Int64Array| {
            let picked = take_record_batch(rows, picked).map_err(too_large)?;
            Result::<_>::Ok([picked.columns(), &[Arc::new(numbers.clone()) as ArrayRef]].concat())
        };
        let overlay = Overlay::default()
            .giving(Given::Proposed, table, numbered(&proposed.rows, &numbers)?)?
            .giving(Given::Conflicting, table, numbered(&holders, &held_by)?)?;
        let rows = self.read(part.select()?, overlay).await?.rows;
        let mut changes =
            rows.and_then(|it| std::future::ready(part.changes(&table.spec, &it))).boxed();
        HeldRows::read(sandboxed, &mut changes, usize::MAX).await
    }

    /// A row with a lower version would not take the place of the old one.
    fn require_versions_kept(
        &self,
        key: &PrimaryKey,
        old: &RecordBatch,
        new: &RecordBatch,
        stays: impl Fn(usize) -> bool,
    ) -> Result<()> {
        let Some(at) = key.version_column else { return Ok(()) };
        let nulls_first = SortOptions::new(false, true);
        let compare =
            make_comparator(new.column(at), old.column(at), nulls_first).map_err(too_large)?;
        let Some(row) =
            (0..old.num_rows()).find(|&row| stays(row) && compare(row, row) == Ordering::Less)
        else {
            return Ok(());
        };
        let (name, of) = (&self.table.spec.columns[at].name, self.written_key(key, old, row));
        let message =
            format!("the version {name:?} cannot be lowered for {of}; DELETE the row first");
        Err(Error::new(Code::BadValue, message).because(Reason::BrokenCheck))
    }

    /// Such as `(meter_id, ts)=(7, 2026-01-01T00:00:00)`.
    fn written_key(&self, key: &PrimaryKey, rows: &RecordBatch, row: usize) -> String {
        let names =
            Vec::from_iter(key.columns.iter().map(|&at| self.table.spec.columns[at].name.as_str()));
        let values = key
            .columns
            .iter()
            .map(|&at| array_value_to_string(rows.column(at), row).unwrap_or_default());
        format!("({})=({})", names.join(", "), Vec::from_iter(values).join(", "))
    }
}

impl Proposed {
    fn fresh_hashes(&self) -> Vec<u128> {
        self.hashes
            .iter()
            .zip(&self.are_fresh)
            .filter(|(_, is_fresh)| **is_fresh)
            .map(|(hash, _)| *hash)
            .collect()
    }
}

pub(super) fn key_hashes(key: &PrimaryKey, rows: &RecordBatch) -> Result<Vec<u128>> {
    row_hashes(&columns_at(rows, &key.columns))
}
