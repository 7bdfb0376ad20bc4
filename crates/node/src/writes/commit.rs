//! `COMMIT`: the one moment at which a transaction can take effect.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tallyfold_ingest::CopiedRows;
use tallyfold_ledger::{Lock, Staged, Step, conflict};
use tallyfold_model::{Catalog, Code, Error, Reason, Result, Rights, Snapshot, Table};
use tallyfold_query::{Answer, QueryRequest, Stats, authorize_step, check_renames};

use super::{PendingRows, Writes, reads::Reads, redo::Redo, validation::Validation};
use crate::{Front, ask::before};

/// What is left in the buffers is small.
const BATCHES_AT_ONCE: usize = 32;

impl Front {
    /// Commits a transaction, with a query's rights and timeout. After `InDoubt` it may yet take
    /// effect, as a whole. After any other error it never will.
    pub async fn commit(&self, writes: Writes, request: &QueryRequest) -> Result<Snapshot> {
        self.commit_under(None, writes, None, request).await
    }

    /// The same for a transaction of one statement that may read the newest rows. If keys had to be
    /// [redone](super::redo), it gives the statement's new answer. It fails if that would not have the count
    /// which the client has been `told`.
    pub async fn commit_lone(
        &self,
        writes: Writes,
        request: &QueryRequest,
        told: Option<u64>,
    ) -> Result<Option<Answer>> {
        let mut answer = Answer::without_rows(Snapshot::EMPTY, String::new(), Stats::default());
        let is_redone = self.commit_redoing(None, writes, request, told, &mut answer).await?;
        Ok(is_redone.then_some(answer))
    }

    /// Brings the answer of a transaction's only statement up to its commit, and says whether keys were redone.
    pub(super) async fn commit_redoing(
        &self,
        lock: Option<Lock>,
        mut writes: Writes,
        request: &QueryRequest,
        told: Option<u64>,
        answer: &mut Answer,
    ) -> Result<bool> {
        writes.is_unannounced = told.is_none();
        let lone = writes.lone.take().filter(|_| request.pinned.is_none());
        let mut redo = lone.as_ref().map(|it| Redo::new(self, it, request, told));
        answer.snapshot = self.commit_under(lock, writes, redo.as_mut(), request).await?;
        let Some(redo) = redo else { return Ok(false) };
        // Whatever fails from here on, the statement must not run again.
        Box::pin(redo.amend(answer)).await.map_err(Error::in_doubt)
    }

    /// The lock may have been taken before the transaction read.
    async fn commit_under(
        &self,
        lock: Option<Lock>,
        mut writes: Writes,
        redo: Option<&mut Redo<'_>>,
        request: &QueryRequest,
    ) -> Result<Snapshot> {
        writes.guard_later_batches(self.ledger.catalog())?;
        writes.check_unread_versions(&self.ledger.catalog());
        let outcome = self.stage_and_commit(lock, &mut writes, redo, request).await;
        if outcome.as_ref().is_err_and(|error| error.code == Code::Expired) {
            writes.reads.values().try_for_each(|it| it.require_unexpired(&self.ledger))?;
        }
        outcome.map_err(|error| writes.without_hidden_names(error, &request.rights))
    }

    async fn stage_and_commit(
        &self,
        lock: Option<Lock>,
        writes: &mut Writes,
        mut redo: Option<&mut Redo<'_>>,
        request: &QueryRequest,
    ) -> Result<Snapshot> {
        let steps = writes.steps.steps();
        steps.iter().try_for_each(|step| authorize_step(&request.rights, step))?;
        let deadline = request.deadline();
        // What is staged from here on must not bring a row back to the disks that has been erased.
        if writes.reads.values().filter_map(Reads::copied).any(|it| it.may_be_erased(&self.ledger))
        {
            let early = Validation::new(self, request, None);
            before(deadline, Box::pin(early.check_all(writes, None, self.ledger.applied())))
                .await?;
        }
        before(deadline, self.stage_all(writes)).await?;
        let mut validation =
            Validation::new(self, request, lock.filter(|it| it.covers(&writes.write_sets())));
        loop {
            check_renames(&self.ledger, writes.steps.steps())?;
            let checking = validation.checked_steps(writes, redo.as_deref_mut());
            let steps = before(deadline, Box::pin(checking)).await?;
            let committing = self.ledger.transact_with(steps, writes.staged());
            writes.set_may_be_committed(true);
            let outcome = request.commit_sent.during(before(deadline, committing)).await;
            writes
                .set_may_be_committed(!outcome.as_ref().is_err_and(|it| it.code != Code::InDoubt));
            match outcome {
                Ok(snapshot) => {
                    let batches = writes.rows.values().flat_map(|rows| &rows.staged);
                    batches.for_each(|batch| batch.note_committed());
                    validation.note_committed();
                    return Ok(snapshot);
                }
                Err(error) if error.is(Reason::RivalWrites) => validation.note_refused(),
                Err(error) if error.code == Code::SerializationFailure => {
                    validation.note_refused();
                    if !before(deadline, self.stage_all(writes)).await? {
                        return Err(error);
                    }
                }
                Err(error) if error.code == Code::Expired => {
                    // This replica may have yet to hear of the expiry that has refused the commit.
                    before(deadline, self.ledger.newest()).await?;
                    return Err(error);
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Leaves every row in a staged batch that the ledger would take, and says if that took any work.
    async fn stage_all(&self, writes: &mut Writes) -> Result<bool> {
        let staging = writes.rows.values_mut().map(|rows| rows.stage_all(self));
        match try_join_all(Vec::from_iter(staging)).await {
            Err(error) if error.code == Code::UnknownTable => {
                Err(conflict("purged a table that this one writes to".into()))
            }
            staged => Ok(staged?.contains(&true)),
        }
    }
}

impl PendingRows {
    async fn stage_all(&mut self, front: &Front) -> Result<bool> {
        let has_restaged = front.intake.restage(&mut self.staged).await?;
        let has_staged = !self.buffers.is_empty();
        self.stage_buffers(None, front).await?;
        Ok(has_restaged || has_staged)
    }

    /// Stages the buffered rows of every lineage.
    pub(super) async fn stage_buffers(
        &mut self,
        copied: Option<CopiedRows>,
        front: &Front,
    ) -> Result<()> {
        let mut staging = Vec::new();
        while let Some(lineage) = self.buffers.keys().next().cloned() {
            staging.push(self.take_batch(lineage, copied, front).await?);
        }
        let staged: Vec<_> = stream::iter(staging).buffered(BATCHES_AT_ONCE).try_collect().await?;
        self.staged.extend(staged);
        Ok(())
    }
}

impl Writes {
    /// To purge a table, or to drop it and give its name to another, is like a `TRUNCATE`: it must not
    /// take the batches that were confirmed after its statement had answered. Nor may a purge take a
    /// table that another has dropped or brought back since.
    fn guard_later_batches(&mut self, committed: Arc<Catalog>) -> Result<()> {
        if self.claimed.is_empty() {
            return Ok(());
        }
        let after = self.steps.applied_to(committed.clone())?;
        let mut guards = Vec::new();
        for (&id, &since) in &self.claimed {
            let Some(table) = committed.tables.get(&id) else { continue };
            let name = &table.spec.name;
            let is_replaced = |it: &Arc<Table>| !it.is_visible() && after.table(name).is_ok();
            if !after.tables.get(&id).is_none_or(is_replaced) {
                continue;
            }
            if table.is_visible() && !table.was_visible_at(since) {
                return Err(conflict(format!("brought back the table {name:?}")));
            }
            guards.push(Step::Unchanged { id, name: name.clone(), since });
            if !after.tables.contains_key(&id) {
                guards.extend(not_brought_back(table, since, &committed));
            }
        }
        self.steps.put_first(guards);
        Ok(())
    }

    /// A conflict names what has changed, which may lie behind a security barrier.
    fn without_hidden_names(&self, error: Error, rights: &Rights) -> Error {
        let is_hidden = |step: &Step| match step {
            Step::Unchanged { name, .. } => !rights.reaches(name),
            Step::SameNames { names, .. } => !names.iter().all(|it| rights.reaches(it)),
            _ => false,
        };
        match error.code == Code::SerializationFailure && self.steps.steps().iter().any(is_hidden) {
            true => conflict("changed what this one has used".into()),
            false => error,
        }
    }

    fn set_may_be_committed(&self, may_be_committed: bool) {
        let reserved = self.rows.values().flat_map(|rows| &rows.reserved);
        reserved.for_each(|table| table.set_may_be_committed(may_be_committed));
    }

    fn staged(&self) -> Staged {
        let ids = self.rows.iter().map(|(&known_as, rows)| (known_as, rows.table.id));
        let batches = self.rows.values().flat_map(|rows| &rows.staged);
        Staged {
            reserved: ids.filter(|(known_as, id)| known_as != id).collect(),
            commits: batches.flat_map(|batch| batch.commits().cloned()).collect(),
        }
    }
}

/// Steps that fail if a table, which is about to be purged, is brought back before the ledger takes them.
fn not_brought_back(table: &Table, since: Snapshot, committed: &Catalog) -> Vec<Step> {
    let (id, name) = (table.id, &table.spec.name);
    let views = table.dropped_views().unwrap_or_default().iter().map(|view| &view.name);
    match [name].into_iter().chain(views).find(|it| committed.has_name(it)) {
        // Whoever has a name that an `UNDROP` needs would have to give it up first, be that the table itself.
        Some(taken) => vec![Step::SameNames { names: [taken.clone()].into(), since }],
        // Only a table that is still dropped can be brought back and dropped again.
        None => vec![
            Step::UndropTable { id, name: name.clone() },
            Step::SoftDropTable { id, name: name.clone(), grace: Duration::ZERO },
        ],
    }
}
