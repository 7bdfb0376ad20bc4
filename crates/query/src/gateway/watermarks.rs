//! Keeps a query and retention from crossing.
//!
//! A query is planned under its tables' watermarks, and the ledger and the workers know only their
//! newest. So whatever is read from the ledger for a plan is followed by a look at the watermark.
//! If that has risen, the query fails with `Expired` and begins again. A worker under another
//! watermark needs no telling: it counts other batches than the query does, and refuses. Batches
//! that are given up go the same way, and so does a snapshot whose removed rows are being erased.
//!
//! A stream whose rows have begun to go out cannot begin again. It goes on under the new watermark if it wants
//! none of the expired rows, and so does a query between two of its fragments. One that wants them, and is
//! overtaken again and again, has them [pinned](super::pins).
//!
//! A look back cannot move on. It is answered if it wants none of the erased rows, and tells the workers
//! of which erasures it has found that. One that has begun a later erasure refuses.

use std::{mem::replace, sync::Arc};

use tallyfold_ledger::{Gap, Statuses, Transaction};
use tallyfold_model::{Catalog, Code, Error, Result, Snapshot, Span, Table, TableId, TimeSpan};
use tallyfold_sql::{Fragment, PlannedQuery};

use super::{
    Missing, OnUnreachable, Shared,
    names::plan_again,
    overtaken::{rows_gone, with_first_row},
    pins::{OVERTAKINGS_BEFORE_PINS, Pins},
    run::Run,
    session::Session,
};
use crate::{
    messages::{Piece, RowWatermark, Task},
    plan::Plan,
    region::Region,
    stream::Rows,
};

impl Run<'_> {
    /// Partitions may seem out of reach only because their workers heard of an expiry or an erasure sooner.
    pub async fn rule_out_expiry(&self) -> Result<()> {
        let tables = Vec::from_iter(self.tables.iter().map(|id| &self.catalog.tables[id]));
        let ledger = &self.gateway.ledger;
        let may_discard = |table: &&Arc<Table>| {
            table.spec.retention.is_some() || ledger.removals(table.id).state().is_some()
        };
        if tables.iter().any(may_discard) {
            ledger.newest().await?;
        }
        tables.iter().try_for_each(|table| self.gateway.check_not_purged(table))?;
        tables.iter().try_for_each(|table| self.check_not_overtaken(table))?;
        tables.into_iter().try_for_each(|table| self.gateway.check_generation(table))
    }

    /// Fails if an erasure has been ordered since the query began, for which it must begin again.
    pub(super) fn check_not_overtaken(&self, table: &Table) -> Result<()> {
        match self.gateway.ledger.removals(table.id).state() {
            Some(it) if self.began < it.erasing_since => {
                self.gateway.check_unerased(table, self.snapshot)
            }
            _ => Ok(()),
        }
    }

    /// Fails if a row that the fragment may want has gone since the snapshot.
    pub(super) fn check_retained(&mut self, fragment: &Fragment, table: &Table) -> Result<()> {
        if Transaction::is_pending(table.id)
            || self.later_folds.is_some_and(|it| it.table == table.id)
        {
            return Ok(());
        }
        self.check_gaps(&fragment.filter, table)?;
        let (at, region) = (self.snapshot, Region::of(&fragment.filter, &table.spec));
        if self.pins.has(table)
            || !self.gateway.has_lost(table.id, &region, at)?
            || self.survivors.is_searching
        {
            return Ok(());
        }
        let name = &table.spec.name;
        let is_loss = table.real_losses().last().is_some_and(|loss| at < loss.snapshot());
        let cause = if is_loss { "a loss" } else { "retention" };
        let message = format!(
            "{cause} has removed batches that {name:?} held at snapshot {at}; ask about later \
             times, or at a later snapshot"
        );
        Err(Error::new(Code::Expired, message))
    }

    /// Takes a later fragment's table to its newest watermark, if the fragment wants none of the rows that have
    /// expired. Otherwise a query whose fragments together outlast a step of the retention would never end.
    pub(super) fn follow_expiry(&mut self, fragment: &Fragment) -> Result<()> {
        let table = &self.catalog.tables[&fragment.table];
        if self.is_snapshot_fixed
            && !self.pins.has(table)
            && self.gateway.check_generation(table).is_err()
            && let Some(raised) = self.gateway.raised(&self.catalog)
        {
            let (raised, region) =
                (&raised.tables[&table.id], Region::of(&fragment.filter, &table.spec));
            if self.gateway.has_same_rows([table, raised], &region, self.snapshot)? {
                Arc::make_mut(&mut self.catalog).tables.insert(raised.id, raised.clone());
            }
        }
        Ok(())
    }

    /// Has the ledger fetch what it no longer keeps of an old snapshot.
    async fn recall(&mut self, query: &PlannedQuery) -> Result<()> {
        for &table in &query.names.tables {
            let folds = self.later_folds.filter(|it| it.states == table);
            let at = folds.map_or(self.snapshot, |it| it.last);
            self.recall_table(table, at).await?;
        }
        Ok(())
    }

    pub(super) async fn recall_table(&mut self, table: TableId, at: Snapshot) -> Result<()> {
        while let Err(error) = self.gateway.ledger.recall(table, at).await {
            self.wait_after(error).await?;
        }
        Ok(())
    }

    /// Pauses before another try, or gives the error back if the query is not to wait.
    async fn wait_after(&mut self, error: Error) -> Result<()> {
        if self.on_unreachable != OnUnreachable::Wait || !error.code.is_retryable() {
            return Err(error);
        }
        self.waiting_for = Some(error);
        self.admitter.stand_aside().await
    }

    /// A query's rows. If it is refused for erased rows that it may not need, that is looked into.
    async fn around_gaps(&mut self, query: &PlannedQuery) -> Result<Rows> {
        loop {
            let refusal = match self.query(query).await {
                Err(error) if error.code == Code::Expired && !self.may_cache => error,
                outcome => return outcome,
            };
            let is_provisional = std::mem::take(&mut self.survivors.is_provisional);
            if Box::pin(self.find_survivors()).await? {
                continue;
            } else if !is_provisional {
                return Err(refusal);
            }
            let message = "a partition has yet to tell which rows an erasure takes from it";
            self.wait_after(Error::unavailable(message)).await?;
        }
    }

    /// See [`Shared::check_readable`].
    pub(super) fn check_readable(&self, plan: &Plan) -> Result<Snapshot> {
        self.gateway.check_readable(
            plan,
            self.snapshot,
            self.survivors.cleared(&plan.table),
            &self.pins,
        )
    }

    /// Takes a query as far as its first row, after which it cannot begin again.
    async fn attempt(
        &mut self,
        query: &PlannedQuery,
        session: &Session,
    ) -> Result<(Rows, Vec<Missing>)> {
        let at_first = self.catalog.clone();
        let rows = self.around_gaps(query).await?;
        self.waiting_for = None;
        let missing = match self.pins.missing(&self.left_out) {
            Some(missing) => missing,
            None => {
                // The ledger cannot say what an earlier fragment lacked if a later one has followed an expiry.
                let read = self.tables.iter().filter(|_| !self.left_out.is_empty());
                let mut read = read.filter_map(|id| at_first.tables.get(id));
                read.try_for_each(|table| self.gateway.check_generation(table))?;
                Box::pin(self.missing(session)).await?
            }
        };
        Ok((with_first_row(self.with_sources(query, self.pins.held_by(rows))).await?, missing))
    }

    /// A query's rows and what they lack, however often it must begin again.
    pub async fn under_one_watermark(
        &mut self,
        query: &PlannedQuery,
        session: &Session,
    ) -> Result<(Rows, Vec<Missing>)> {
        let keeps_snapshot = self.at.fixed().is_some();
        let (mut overtakings, mut patience) = (0, OVERTAKINGS_BEFORE_PINS);
        loop {
            if keeps_snapshot {
                self.began = self.gateway.ledger.applied();
                self.later_folds = self.at.look_back().and_then(|_| self.find_later_folds(query));
                Box::pin(self.recall(query)).await?;
            }
            let at_first = self.catalog.clone();
            let outcome = self.attempt(query, session).await;
            let code = outcome.as_ref().err().map(|error| error.code);
            // With the shortcuts that pins rule out, it may fit, and may yet end between two steps.
            let regrets_pins = code == Some(Code::TooLarge) && !self.pins.is_empty();
            patience = if regrets_pins { u32::MAX } else { patience };
            let has_expired = code == Some(Code::Expired) || regrets_pins;
            let raised = has_expired.then(|| self.gateway.raised(&at_first)).flatten();
            let is_erased = |table: &Arc<Table>| self.check_not_overtaken(table).is_err();
            let is_overtaken = has_expired && self.catalog.tables.values().any(is_erased);
            if raised.is_none() && !is_overtaken && !regrets_pins {
                // An earlier fragment has lacked given-up rows even if they have expired since, so the answer names them.
                for table in at_first.tables.values().filter(|it| it.real_losses().next().is_some())
                {
                    if self.catalog.tables.get(&table.id).is_some_and(|it| !Arc::ptr_eq(it, table))
                    {
                        Arc::make_mut(&mut self.catalog).tables.insert(table.id, table.clone());
                    }
                }
                return outcome;
            }
            self.catalog = raised.unwrap_or_else(|| self.catalog.clone());
            if !keeps_snapshot {
                self.snapshot =
                    self.snapshot.max(self.catalog.version).max(self.gateway.ledger.applied());
                if !self.gateway.has_no_ddl_after(self.catalog.last_ddl) {
                    return Err(plan_again());
                }
            }
            (self.survivors, self.earliest) = Default::default();
            let left_out = std::mem::take(&mut self.left_out);
            self.tables.clear();
            self.is_snapshot_fixed = false;
            self.assumed_unchanged.clear();
            self.pins = Default::default();
            overtakings += 1;
            if overtakings >= patience
                && !keeps_snapshot
                && let Err(error) = Box::pin(self.pin_tables(query, session, left_out)).await
            {
                tracing::debug!(why = error.for_log(), "a long query goes on without pins");
                // A partition may be out of reach, which only an ordinary attempt can deal with.
                patience = 2 * (overtakings + 1);
                self.left_out.clear();
            }
        }
    }
}

impl Shared {
    /// The shards of a table at a snapshot, under that very watermark.
    pub(super) fn shards(&self, table: &Table, at: Snapshot) -> Result<Statuses> {
        if Transaction::is_pending(table.id) {
            return Ok(Statuses::default());
        }
        let shards = self.ledger.shared_shards(table.id, at)?;
        self.check_generation(table).map(|()| shards)
    }

    /// Follows each reading of the key directories. A directory refresh from after an erasure lacks
    /// keys of the snapshots before it, and a worker that has yet to hear of that erasure would
    /// still answer. It gives the [`Task::erased`](crate::messages::Task::erased) that holds by now.
    ///
    /// The plan is known to want none of the rows that were removed through `cleared`.
    pub(super) fn check_readable(
        &self,
        plan: &Plan,
        at: Snapshot,
        cleared: Snapshot,
        pins: &Pins,
    ) -> Result<Snapshot> {
        if !pins.has(&plan.table) {
            self.check_generation(&plan.table)?;
        }
        self.vouch_for_erasures(plan, at, cleared)
    }

    /// The part of [`Self::check_readable`] that is about erasures.
    fn vouch_for_erasures(&self, plan: &Plan, at: Snapshot, cleared: Snapshot) -> Result<Snapshot> {
        let erasing = self.ledger.removals(plan.table.id).erasing();
        if erasing <= at {
            return Ok(Snapshot::EMPTY);
        }
        if self
            .gaps(plan.table.id, &plan.region, at)
            .iter()
            .any(|it| cleared < it.last_removed.min(erasing))
        {
            self.check_unerased(&plan.table, at)?;
        }
        Ok(erasing)
    }

    /// Brings a task and its pieces up to the expiries and erasures that have come since they were made, and says
    /// whether that changed them. Fails with `Expired` if rows have gone that the plan may want.
    pub(super) fn renew_terms(
        &self,
        plan: &Plan,
        at: Snapshot,
        task: &mut Task,
        pieces: &mut [Piece],
    ) -> Result<bool> {
        self.check_not_purged(&plan.table)?;
        let erased = self.vouch_for_erasures(plan, at, task.erased).map_err(|_| rows_gone())?;
        let mut is_changed = replace(&mut task.erased, erased) != erased;
        let catalog = self.ledger.catalog();
        let now = catalog.tables.get(&plan.table.id);
        if let Some(now) = now.filter(|now| now.generation() != plan.table.generation()) {
            // They are counted first, so that the check covers every expiry that the counts reflect.
            let shards = self.ledger.shards(now.id, at)?;
            if !self.has_same_rows([&plan.table, now], &plan.region, at)? {
                return Err(rows_gone());
            }
            let watermark = RowWatermark::of(now);
            is_changed |= replace(&mut task.watermark, watermark).get() != watermark.get();
            for piece in pieces {
                let shard = shards.iter().find(|shard| shard.partition == piece.partition);
                let batches = shard.map_or(0, |shard| shard.batches);
                is_changed |= replace(&mut piece.batches, batches) != batches;
            }
        }
        Ok(is_changed)
    }

    /// Whether a region of a snapshot has the same rows in a table's earlier generation as in its newest.
    fn has_same_rows(
        &self,
        [then, now]: [&Table; 2],
        region: &Region,
        at: Snapshot,
    ) -> Result<bool> {
        let has_same_losses = then.last_loss_of_rows() == now.last_loss_of_rows();
        Ok(has_same_losses && !self.has_lost(now.id, region, at)?)
    }

    /// Whether rows that a snapshot may have held in a region have expired or been given up.
    pub(super) fn has_lost(&self, table: TableId, region: &Region, at: Snapshot) -> Result<bool> {
        let times = region.times.unwrap_or(TimeSpan::ALL);
        let lost = self.ledger.lost_during(table, Span::through(at), times)?;
        Ok(lost.iter().any(|zone_map| region.meets(zone_map)))
    }

    /// A worker cannot tell a purged table from one that it has yet to hear of, and only asks for a retry.
    fn check_not_purged(&self, table: &Table) -> Result<()> {
        if Transaction::is_pending(table.id) || self.ledger.catalog().tables.contains_key(&table.id)
        {
            return Ok(());
        }
        let message =
            format!("table {:?} was purged while the query was reading it", table.spec.name);
        Err(Error::new(Code::UnknownTable, message))
    }

    /// What erasures may have taken from a region of a snapshot.
    pub(super) fn gaps(&self, table: TableId, region: &Region, at: Snapshot) -> Vec<Arc<Gap>> {
        let mut gaps = self.ledger.erased(table, at);
        gaps.retain(|gap| gap.meets(region.times, &region.keys));
        // The gap of a truncation, or of a deletion that no replica has looked into, has no beginning.
        if !gaps.is_empty() && self.ledger.shards(table, at).is_ok_and(|shards| shards.is_empty()) {
            gaps.clear();
        }
        gaps
    }

    pub(super) fn check_generation(&self, table: &Table) -> Result<()> {
        match self.ledger.catalog().tables.get(&table.id) {
            Some(now) if now.generation() != table.generation() => {
                Err(Error::new(Code::Expired, "the retention watermark has risen under this query"))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn check_unerased(&self, table: &Table, at: Snapshot) -> Result<()> {
        let oldest = self.ledger.removals(table.id).erasing();
        if oldest <= at {
            return Ok(());
        }
        let message = format!(
            "rows that were removed from {:?} after snapshot {at} have been erased; ask about \
             other times, or at snapshot {oldest} or later",
            table.spec.name
        );
        Err(Error::new(Code::Expired, message))
    }

    /// The same tables under their newest watermarks, if any has risen.
    fn raised(&self, catalog: &Catalog) -> Option<Arc<Catalog>> {
        let (newest, mut raised) = (self.ledger.catalog(), catalog.clone());
        for table in raised.tables.values_mut() {
            // The query was planned for these columns, whatever they are called by now.
            if let Some(now) = newest.tables.get(&table.id) {
                let spec = table.spec.clone();
                let history = table.history.clone();
                *table = Arc::new(Table { spec, history, ..Table::clone(now) });
            }
        }
        (raised != *catalog).then(|| Arc::new(Catalog { version: newest.version, ..raised }))
    }
}
