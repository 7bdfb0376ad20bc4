//! No write overwrites what was confirmed after it read: the check that comes just before a commit.
//!
//! | table | what must hold | how it is known |
//! | --- | --- | --- |
//! | with a key | each key that was written has the row that it had, or still has none | its rows are read again |
//! | without | no later removal has taken a row that was removed here | the rows that match both are counted |
//!
//! Neither takes a query unless the ledger shows a change at the same times. If others are writing to the
//! table, the last check is made under a short [lock](tallyfold_ledger::Lock), so they cannot starve it.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tallyfold_host::aside;
use tallyfold_ledger::{
    CheckedWrites, CountedRows, Lock, LockRequest, Step, Transaction, conflict,
};
use tallyfold_model::{Code, Error, Predicate, Result, Snapshot, Span, Table, TimeSpan};
use tallyfold_query::{Overlay, QueryRequest};

use super::{
    Writes,
    reads::{KeysRead, Reads, digest},
};
use crate::Front;

const QUERIES_AT_ONCE: usize = 4;

/// How far the check of one transaction has come.
pub(super) struct Validation<'a> {
    front: &'a Front,
    request: &'a QueryRequest,
    through: Snapshot,
    needs_lock: bool,
    lock_request: LockRequest,
    lock: Option<Lock>,
}

impl<'a> Validation<'a> {
    pub fn new(front: &'a Front, request: &'a QueryRequest, lock: Option<Lock>) -> Self {
        Self {
            front,
            request,
            through: Snapshot::EMPTY,
            needs_lock: false,
            lock_request: front.locker.request(),
            lock,
        }
    }

    /// The transaction's steps, after those that tell the ledger what has been checked.
    pub async fn checked_steps(&mut self, writes: &Writes) -> Result<Transaction> {
        let ledger = &self.front.ledger;
        let written =
            writes.reads.values().filter_map(|reads| Some((reads, reads.written.as_ref()?)));
        let written = Vec::from_iter(written);
        let mut steps = writes.steps.clone();
        while !written.is_empty() {
            let through = ledger.applied();
            let mut checks = Vec::new();
            for &(reads, (set, first_read)) in &written {
                let table = self.front.gateway.committed_table(set.table)?;
                self.check(&table, reads, &writes.steps, through).await?;
                self.needs_lock |= self.is_written_since(&table, *first_read)?;
                let (id, name) = (table.id, table.spec.name.clone());
                checks.extend(reads.unread_keys.map(|since| Step::Unchanged {
                    id,
                    name: name.clone(),
                    since,
                }));
                checks.push(Step::NoLoss { id, name, since: *first_read });
                let lock = self.lock.as_ref().map(Lock::id);
                let overwrites = reads.overwrites && table.spec.primary_key.is_some();
                checks.push(Step::Checked(CheckedWrites {
                    writes: set.clone(),
                    through,
                    lock,
                    overwrites,
                }));
            }
            self.through = through;
            if self.lock.is_some() || !self.needs_lock {
                steps.put_first(checks);
                break;
            }
            self.lock = self.lock_request.try_take(writes.write_sets()).await?;
            if self.lock.is_none() {
                self.front.pause().await;
            }
        }
        Ok(steps)
    }

    /// The commit has failed, so the next try needs a lock, and this one has none any more.
    pub fn note_refused(&mut self) {
        (self.needs_lock, self.lock) = (true, None);
    }

    pub fn note_committed(self) {
        self.lock.into_iter().for_each(Lock::note_committed);
    }

    /// Whether the table has had a write of a kind that the ledger would refuse an unlocked commit for.
    fn is_written_since(&self, table: &Table, since: Snapshot) -> Result<bool> {
        let ledger = &self.front.ledger;
        Ok(since < ledger.removals(table.id).last()
            || table.spec.primary_key.is_some()
                && ledger.shards(table.id, ledger.applied())?.iter().any(|it| since < it.changed))
    }

    async fn check(
        &self,
        table: &Arc<Table>,
        reads: &Reads,
        steps: &Transaction,
        through: Snapshot,
    ) -> Result<()> {
        let unchecked =
            |read: Snapshot| Span { after: read.max(self.through).min(through), through };
        let checks = match &table.spec.primary_key {
            Some(key) => {
                let check = |it: &'_ Arc<KeysRead>| {
                    self.check_keys(table, &key.columns, it.clone(), unchecked(it.since))
                        .left_future()
                };
                Vec::from_iter(reads.keys.iter().map(check))
            }
            None => {
                let check = |it| {
                    self.check_removal(table, it, reads.overwrites, unchecked(it.through))
                        .right_future()
                };
                Vec::from_iter(steps.deletions(table.id).map(check))
            }
        };
        stream::iter(checks).buffer_unordered(QUERIES_AT_ONCE).try_collect().await
    }

    async fn check_keys(
        &self,
        table: &Arc<Table>,
        columns: &[usize],
        read: Arc<KeysRead>,
        span: Span,
    ) -> Result<()> {
        let gateway = &self.front.gateway;
        if gateway.has_same_rows(table, read.times, span) {
            return Ok(());
        }
        let listing = async { Overlay::default().among(table, columns, read.keys()?.into()) };
        let overlay = aside(read.is_long(), listing).await?;
        let mut rows = gateway.rows(self.request, table, overlay, span.through).await?;
        let mut found = 0_u128;
        while let Some(piece) = rows.try_next().await? {
            found = found.wrapping_add(aside(read.is_long(), async { digest(&piece) }).await?);
        }
        let changed = || conflict(format!("written to the same keys of {:?}", table.spec.name));
        (found == read.digest).then_some(()).ok_or_else(changed)
    }

    /// A row that is only deleted may as well have been retracted. One that is updated would come back.
    async fn check_removal(
        &self,
        table: &Table,
        rows: &CountedRows,
        overwrites: bool,
        span: Span,
    ) -> Result<()> {
        let Front { ledger, .. } = self.front;
        let taken = || conflict(format!("deleted or updated the same rows of {:?}", rows.name));
        let times = rows.predicate.zone_map.times.unwrap_or(TimeSpan::ALL);
        if overwrites && ledger.has_retracted(table.id, times, span)? {
            return Err(conflict(format!("retracted or replaced a batch of {:?}", rows.name)));
        }
        let Some(removals) = ledger.removals(table.id).state() else { return Ok(()) };
        if span.after < removals.erased {
            return Err(taken());
        }
        for later in removals.deletions_in(span) {
            let predicate = later.predicate.as_ref().ok_or_else(taken)?;
            if predicate.may_overlap(&rows.predicate)
                && self.may_share_rows(table, rows, predicate).await?
            {
                return Err(taken());
            }
        }
        Ok(())
    }

    async fn may_share_rows(
        &self,
        table: &Table,
        rows: &CountedRows,
        other: &Predicate,
    ) -> Result<bool> {
        let gateway = &self.front.gateway;
        let both = Overlay::default()
            .matching(gateway, table, &rows.predicate)?
            .matching(gateway, table, other)?;
        if both.leaves_nothing_of(table) {
            return Ok(false);
        }
        match gateway.count(self.request, table, both, rows.through).await {
            // The other predicate has not been tried on these rows.
            Err(Error { code: Code::BadValue | Code::Overflow | Code::TooLarge, .. }) => Ok(true),
            counted => Ok(counted? > 0),
        }
    }
}
