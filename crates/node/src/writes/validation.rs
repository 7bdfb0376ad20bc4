//! No write overwrites what was confirmed after it read: the check that comes just before a commit.
//!
//! | table | what must hold | how it is known |
//! | --- | --- | --- |
//! | with a key | each key that was written has the row that it had, or still has none | its rows are read again |
//! | without | no later removal has taken a row that was removed here | the rows that match both are counted |
//!
//! Neither takes a query unless the ledger shows a change at the same times. If others are writing to the
//! table, the last check is made under a [lock](tallyfold_ledger::Lock), so they cannot starve it.
//!
//! A key may have gained versions that leave its row as it was. So the removal of a key takes all of its
//! versions through the snapshot that was checked, and not only those that its statement saw.

use std::{sync::Arc, time::Duration};

use futures::{
    StreamExt, TryStreamExt,
    future::{try_join, try_join3},
    stream,
};
use tallyfold_ledger::{
    CheckedWrites, CountedRows, Lock, LockRequest, Step, Transaction, conflict,
};
use tallyfold_model::{
    Catalog, Code, Error, Predicate, Result, Snapshot, Span, Table, TimeSpan, Tombstone,
};
use tallyfold_query::{Overlay, QueryRequest};
use tokio::time::{Instant, timeout};

use super::{
    Writes,
    reads::{QUERIES_AT_ONCE, Reads},
    redo::Redo,
    touched::Touched,
};
use crate::Front;

/// A large transaction asks for its lock once a check is this quick, or checks have ceased to get quicker.
const QUICK_CHECK: Duration = Duration::from_millis(100);
/// A check that takes longer goes on without its lock, and the next may take twice as long.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);

/// How far the check of one transaction has come.
pub(super) struct Validation<'a> {
    front: &'a Front,
    request: &'a QueryRequest,
    through: Snapshot,
    needs_lock: bool,
    lock_request: LockRequest,
    lock: Option<Lock>,
    /// How long a check may keep others waiting.
    patience: Duration,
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
            patience: FIRST_PATIENCE,
        }
    }

    /// The transaction's steps, after those that tell the ledger what has been checked.
    pub async fn checked_steps(
        &mut self,
        writes: &mut Writes,
        mut redo: Option<&mut Redo<'_>>,
    ) -> Result<Transaction> {
        if writes.write_sets().is_empty() {
            return Ok(writes.steps.clone());
        }
        let is_large = redo.is_some() || writes.reads.values().any(Reads::has_many_keys);
        let mut last_time = Duration::MAX;
        loop {
            let (through, began) = (self.front.ledger.applied(), Instant::now());
            let mut lock = self.lock.take();
            let mut checking = Box::pin(self.check_all(writes, redo.as_deref_mut(), through));
            let in_time = match &mut lock {
                Some(lock) => lock.held_during(timeout(self.patience, &mut checking)).await,
                None => None,
            };
            let is_overdue = matches!(in_time, Some(Err(_)));
            let mut steps = match in_time {
                Some(Ok(steps)) => steps,
                _ => {
                    lock = None;
                    (&mut checking).await
                }
            }?;
            drop(checking);
            self.patience *= if is_overdue { 2 } else { 1 };
            (self.through, self.lock) = (through, lock);
            let checks = self.checks(writes)?;
            if self.lock.is_some() || !self.needs_lock {
                steps.put_first(checks);
                return Ok(steps);
            }
            // Each check covers the time that the last one took, so the lock waits while they get quicker.
            let (time, earlier) = (began.elapsed(), last_time);
            last_time = time;
            if is_large && QUICK_CHECK < time && time < earlier / 4 * 3 {
                continue;
            }
            self.lock = self.lock_request.try_take(writes.write_sets()).await?;
            if self.lock.is_none() {
                self.front.pause().await;
            }
        }
    }

    /// Checks or redoes every table's writes through a snapshot, and gives the steps that are to be committed then.
    pub async fn check_all(
        &self,
        writes: &mut Writes,
        redo: Option<&mut Redo<'_>>,
        through: Snapshot,
    ) -> Result<Transaction> {
        let mut is_redone = false;
        if let Some(redo) = redo {
            match redo.catch_up(writes, self.unchecked(redo.first_read(), through)).await {
                // Where the changes cannot be read, the keys themselves may still show that none was touched.
                Err(Error { code: Code::SerializationFailure, .. }) if !redo.has_redone() => {}
                outcome => is_redone = outcome.map(|()| true)?,
            }
        }
        let mut steps = writes.steps.clone();
        for (&id, reads) in writes.reads.iter().filter(|(_, it)| it.written.is_some()) {
            let table = self.front.gateway.committed_table(id)?;
            // A view may keep a removed row that has expired, and the ledger looks only past this check.
            let may_be_folded = writes.steps.deletions(id).next().is_some()
                && self.front.ledger.catalog().state_tables(id).next().is_some();
            if reads.overwrites || may_be_folded && table.is_keyed() {
                reads.require_unexpired(&self.front.ledger)?;
            }
            if !is_redone && !self.is_untouched(&table, reads, &writes.steps, through).await? {
                self.check(&table, reads, &writes.steps, through).await?;
            }
            if !table.is_keyed() && !writes.is_unannounced {
                for rows in writes.steps.deletions(id) {
                    self.require_none_replaced(&table, rows, through).await?;
                }
            }
            for rows in writes.steps.deletions(id).filter(|_| reads.only_deletes) {
                self.check_removal(&table, rows, false, self.unchecked(rows.through, through))
                    .await?;
                self.require_none_revived(&table, rows, through).await?;
            }
            // After a `DELETE` of unread keys and another write, the whole table must be unchanged.
            if !table.is_keyed() || reads.unread_keys.is_some() {
                continue;
            }
            let adds_rows = writes.steps.has_inserted(id);
            for (nth, rows) in steps.deletions_mut(id).enumerate() {
                if !reads.deletions_by_where.contains(&nth)
                    || self.matches_no_new_key(&table, rows, through).await?
                {
                    rows.through = rows.through.max(through);
                } else if adds_rows && has_versions(&table) {
                    // Later batches keep their rows, which might outrank a new one.
                    return Err(conflict(format!("written to the same keys of {:?}", rows.name)));
                } else {
                    self.require_none_revived(&table, rows, through).await?;
                }
            }
        }
        Ok(steps)
    }

    /// A deletion by `WHERE` spares later batches. This fails if those may bring one of its keys back: by an
    /// updated row, or by a version that was outranked when it came.
    async fn require_none_revived(
        &self,
        table: &Arc<Table>,
        rows: &CountedRows,
        through: Snapshot,
    ) -> Result<()> {
        let Front { gateway, ledger, .. } = self.front;
        let revived = || conflict(format!("written to the same keys of {:?}", rows.name));
        let times = rows.predicate.zone_map.times.unwrap_or(TimeSpan::ALL);
        if ledger.has_overwritten(table.id, rows.through) {
            return Err(revived());
        } else if !has_versions(table)
            || gateway.has_same_rows(table, times, self.unchecked(rows.through, through))
        {
            return Ok(());
        }
        let matching = Overlay::default().matching(gateway, table, &rows.predicate)?;
        let since = Span { after: rows.through.min(through), through };
        let count = |at| gateway.count_superseded(self.request, table, matching.clone(), at);
        match try_join(count(rows.through), count(through)).await {
            // A retraction may have taken as many superseded rows as have come.
            Ok((then, now)) if then == now && !ledger.has_retracted(table.id, times, since)? => {
                Ok(())
            }
            Err(error) if !is_untried(&error) => Err(error),
            _ => Err(revived()),
        }
    }

    /// A client that has heard of its deletion must not find the row again, in a batch that replaced the row's own
    /// before the commit. This fails if any batch was replaced, and some of the deletion's rows have gone.
    async fn require_none_replaced(
        &self,
        table: &Table,
        rows: &CountedRows,
        through: Snapshot,
    ) -> Result<()> {
        let Front { gateway, ledger, .. } = self.front;
        let span = self.unchecked(rows.through, through);
        let times = rows.predicate.zone_map.times.unwrap_or(TimeSpan::ALL);
        let is_replaced =
            |it: &Tombstone| it.replacement.is_some_and(|it| it != Tombstone::NO_REPLACEMENT);
        if !ledger.has_retracted(table.id, times, span)?
            || !ledger.retractions(table.id, TimeSpan::ALL, span)?.iter().any(is_replaced)
        {
            return Ok(());
        }
        let matching = Overlay::default().matching(gateway, table, &rows.predicate)?;
        let count = |at| gateway.count(self.request, table, matching.clone(), at);
        let added = async {
            let later = matching.clone().saved_after(span.after);
            let rows = gateway.rows(self.request, table, later, through).await?;
            rows.try_fold(0, |sum, it| std::future::ready(Ok(sum + it.num_rows() as u64))).await
        };
        match try_join3(count(span.after), count(through), added).await {
            Ok((then, now, added)) if then + added == now => Ok(()),
            Err(error) if !is_untried(&error) => Err(error),
            _ => Err(conflict(format!("replaced a batch of {:?}", rows.name))),
        }
    }

    /// The snapshots after a reading that no earlier check has covered.
    fn unchecked(&self, read: Snapshot, through: Snapshot) -> Span {
        Span { after: read.max(self.through).min(through), through }
    }

    /// The steps that tell the ledger what has been checked. Also learns whether they need a lock.
    fn checks(&mut self, writes: &Writes) -> Result<Vec<Step>> {
        let mut checks = Vec::new();
        for reads in writes.reads.values() {
            let (Some(set), Some((_, first_read))) = (reads.write_set(), &reads.written) else {
                continue;
            };
            let table = self.front.gateway.committed_table(set.table)?;
            self.needs_lock |= self.is_written_since(&table, *first_read)?;
            let (id, name) = (table.id, &table.spec.name);
            let unchanged = |since| Step::Unchanged { id, name: name.clone(), since };
            checks.extend(reads.unread_keys.filter(|_| !reads.only_deletes).map(unchanged));
            checks.push(Step::NoLoss { id, name: name.clone(), since: *first_read });
            if reads.overwrites && !table.is_keyed() {
                checks.push(Step::MoveRows { id, times: set.times });
            }
            checks.push(Step::Checked(CheckedWrites {
                writes: set,
                through: self.through,
                lock: self.lock.as_ref().map(Lock::id),
                overwrites: reads.overwrites && table.is_keyed(),
            }));
        }
        Ok(checks)
    }

    /// Whether a deletion by `WHERE` would take the same keys at a later snapshot. Those that it has found
    /// are known to be still there, so it is enough to count them.
    async fn matches_no_new_key(
        &self,
        table: &Arc<Table>,
        rows: &CountedRows,
        through: Snapshot,
    ) -> Result<bool> {
        let gateway = &self.front.gateway;
        let times = rows.predicate.zone_map.times.unwrap_or(TimeSpan::ALL);
        if gateway.has_same_rows(table, times, Span { after: rows.through.min(through), through }) {
            return Ok(true);
        }
        let matching = Overlay::default().matching(gateway, table, &rows.predicate)?;
        let count = |at| gateway.count(self.request, table, matching.clone(), at);
        match try_join(count(rows.through), count(through)).await {
            Err(error) if is_untried(&error) => Ok(false),
            counts => counts.map(|(then, now)| then == now),
        }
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

    /// Whether many keys, which have been checked before, are known to be as they were then.
    async fn is_untouched(
        &self,
        table: &Arc<Table>,
        reads: &Reads,
        steps: &Transaction,
        through: Snapshot,
    ) -> Result<bool> {
        let has_deleted = steps.deletions(table.id).next().is_some();
        if self.through == Snapshot::EMPTY || !reads.has_many_keys() || has_deleted {
            return Ok(false);
        }
        let search = async {
            let span = Span { after: self.through, through };
            let Touched { saved, removed } =
                self.front.touched(self.request, table, reads, span)?;
            saved.chain(removed).try_next().await
        };
        match search.await {
            Err(Error { code: Code::SerializationFailure, .. }) => Ok(false),
            found => Ok(found?.is_none()),
        }
    }

    async fn check(
        &self,
        table: &Arc<Table>,
        reads: &Reads,
        steps: &Transaction,
        through: Snapshot,
    ) -> Result<()> {
        let unchecked = |read| self.unchecked(read, through);
        if table.is_keyed() {
            return reads
                .require_same_keys(&self.front.gateway, self.request, table, unchecked)
                .await;
        }
        let check = |it| self.check_removal(table, it, reads.overwrites, unchecked(it.through));
        let checks = Vec::from_iter(steps.deletions(table.id).map(check));
        stream::iter(checks).buffer_unordered(QUERIES_AT_ONCE).try_collect().await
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
        for later in self.front.deletions_during(table, times, span)? {
            if later.may_overlap(&rows.predicate)
                && self.may_share_rows(table, rows, &later).await?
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
            Err(error) if is_untried(&error) => Ok(true),
            counted => Ok(counted? > 0),
        }
    }
}

impl Writes {
    /// Has a lone `DELETE` of unread keys checked too, where a later row may lose to one that it takes.
    pub(super) fn check_unread_versions(&mut self, committed: &Catalog) {
        for (id, reads) in self.reads.iter_mut().filter(|(_, it)| it.written.is_none()) {
            if let Some((table, since)) = committed.tables.get(id).zip(reads.unread_keys)
                && has_versions(table)
            {
                reads.note_write(table, TimeSpan::ALL, None, since);
                reads.only_deletes = true;
            }
        }
    }
}

fn has_versions(table: &Table) -> bool {
    table.spec.primary_key.iter().any(|it| it.version_column.is_some())
}

/// Whether a predicate has failed on rows that it had not been tried on.
pub(super) fn is_untried(error: &Error) -> bool {
    matches!(error.code, Code::BadValue | Code::Overflow | Code::TooLarge)
}
