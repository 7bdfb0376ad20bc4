//! Transactions: several steps that take effect in one snapshot, or not at all.
//!
//! Concurrency control is optimistic. An open transaction is only a list of steps in its gateway's
//! memory, so it holds no lock, and nothing is left of it if that gateway dies. Each step was valid
//! when it was added. At the commit the ledger checks them all again, and if another transaction
//! has made one of them invalid, the result is a serialization failure.
//!
//! A table or a view gets its id at the commit. Until then the nth that a transaction creates goes
//! by the nth *pending* id, which only that transaction's steps and queries may use.
//!
//! A transaction's rows are [`Staged`] on the workers, and count after all its steps, in the same
//! snapshot. Another kind of write joins a transaction as another variant of [`Step`].

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Catalog, Code, Error, Predicate, Result, RetentionWatermark, Snapshot, Table, TableId,
    TableSpec, ViewId,
};

use super::{Advance, AlterTable, Dependencies, Records, Staged, State};

/// Far above any id that the ledger gives, and low enough to make a positive PostgreSQL oid.
pub const FIRST_PENDING_ID: u32 = 1 << 29;
/// Each statement of a transaction replays the steps before it.
const MOST_STEPS: usize = 1024;
/// A transaction is part of one log entry, and the batches behind it wait while that is replicated.
const MOST_BYTES: usize = 2 << 20;

/// One write of a transaction. The log stores these by position, so a new variant goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Makes a table, whose name must be free.
    CreateTable(TableSpec),
    /// Deletes a table for good, with its views. It must still exist, though it may be hidden.
    DropTable {
        /// The table. An id cannot hit a later table of the same name.
        id: TableId,
        /// Its name, for the error.
        name: String,
    },
    /// Makes a view, whose name must be free.
    CreateView {
        /// The view.
        name: String,
        /// The table that it summarises, which must still exist.
        table: TableId,
        /// How often that table had been altered when the query was checked.
        alterations: usize,
        /// Its query.
        select: String,
    },
    /// Drops a materialized or a plain view, which must still exist.
    DropView {
        /// The view.
        id: ViewId,
        /// Its name, for the error.
        name: String,
    },
    /// Makes a plain view, whose name must be free unless it replaces another.
    CreatePlainView {
        /// The view.
        name: String,
        /// Its query.
        select: String,
        /// Whether a plain view of that name gives way.
        or_replace: bool,
    },
    /// Drops whichever plain view has this name. This is only read, from logs of format 3.
    DropPlainView(String),
    /// Drops a table, which must still exist, so that it can be brought back with its views.
    SoftDropTable {
        /// The table.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// How long it is kept.
        grace: Duration,
    },
    /// Brings back a dropped table. Its name and those of its views must be free.
    UndropTable {
        /// The table.
        id: TableId,
        /// Its name.
        name: String,
    },
    /// Changes the declaration of a table, which nobody else may have changed meanwhile.
    AlterTable(AlterTable),
    /// Stands where rows were inserted into a table, which must still have its name. Another
    /// transaction may have altered it otherwise, since rows fit every later declaration of their table.
    Insert {
        /// The table.
        id: TableId,
        /// Its name, for the error.
        name: String,
    },
    /// Changes nothing, but fails if a table's rows have changed since the transaction read them.
    Unchanged {
        /// The table.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// The snapshot that was read.
        since: Snapshot,
    },
    /// Removes rows from all the batches before the transaction. This is only read, from logs that
    /// were written before a removal was held to what its statement saw.
    Delete {
        /// The table, which must still exist.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// Which rows, unless all.
        predicate: Option<Predicate>,
    },
    /// Moves a producer's offset, which must be at the start of the range, over the transaction's rows.
    Advance {
        /// The move.
        advance: Advance,
        /// The table's name, for the error.
        name: String,
        /// How often the table had been altered when the rows were read.
        alterations: usize,
    },
    /// Removes the rows that a `DELETE` has counted.
    DeleteCounted(CountedRows),
    /// Removes all the batches before the transaction.
    Truncate {
        /// The table, which must still exist.
        id: TableId,
        /// Its name.
        name: String,
        /// The snapshot of a statement that has answered before its commit. Batches that have been
        /// confirmed since must not be taken, so the step fails if there are any.
        since: Option<Snapshot>,
    },
    /// Changes nothing, but fails if a name that the transaction has read, or the name of a column
    /// under it, has been given up since.
    SameNames {
        /// Of tables and views.
        names: BTreeSet<String>,
        /// The snapshot that was read.
        since: Snapshot,
    },
    /// Gives a table that is being restored a watermark, below which it must have no batch.
    InheritWatermark {
        /// The table, which must still exist.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// The watermark.
        watermark: RetentionWatermark,
    },
    /// Changes nothing, but fails if what a new plain view reads has changed, or if a plain view has
    /// been made that may read what is dropped or replaced.
    SameDependencies(Dependencies),
    /// Changes nothing, but fails if a table has had a loss since the transaction read or counted its rows.
    NoLoss {
        /// The table.
        id: TableId,
        /// Its name, for the error.
        name: String,
        /// The snapshot that was read.
        since: Snapshot,
    },
    /// Changes nothing, but fails if the steps before it have grown the catalog to more memory than
    /// this. The gateway names the limit, so replicas agree whatever their own settings are.
    CatalogWithin(u64),
}

/// The rows that a `DELETE` has counted. No other transaction may have deleted any of them since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountedRows {
    /// The table, which must still exist.
    pub id: TableId,
    /// Its name.
    pub name: String,
    /// Which rows.
    pub predicate: Predicate,
    /// Whether every row matches, so that the table is truncated if it has no later batches.
    pub are_all: bool,
    /// The snapshot of the count. Later batches keep their rows.
    pub through: Snapshot,
}

impl Step {
    /// Whether the commit has to know the time.
    pub(crate) fn needs_clock(&self) -> bool {
        match self {
            Self::CreateTable(spec) | Self::AlterTable(AlterTable { spec, .. }) => {
                spec.retention.is_some()
            }
            other => matches!(other, Self::SoftDropTable { .. }),
        }
    }

    /// What must hold too, if it rests on a reading of rows. That is a step of its own, since older logs
    /// have commits that would fail it.
    pub(crate) fn guard(&self) -> Option<Self> {
        match self {
            Self::Unchanged { id, name, since }
            | Self::DeleteCounted(CountedRows { id, name, through: since, .. }) => {
                Some(Self::NoLoss { id: *id, name: name.clone(), since: *since })
            }
            _ => None,
        }
    }

    /// Whether it needs space in the catalog. `DROP` and `UNDROP` never do.
    pub(crate) fn declares(&self) -> bool {
        matches!(
            self,
            Self::CreateTable(_)
                | Self::CreateView { .. }
                | Self::CreatePlainView { .. }
                | Self::AlterTable(_)
        )
    }

    /// The table that it adds rows to, removes rows from or drops, and the name by which it did so.
    fn target(&self) -> Option<(TableId, &str)> {
        match self {
            Self::DropTable { id, name }
            | Self::SoftDropTable { id, name, .. }
            | Self::Insert { id, name }
            | Self::Truncate { id, name, .. }
            | Self::DeleteCounted(CountedRows { id, name, .. }) => Some((*id, name)),
            _ => None,
        }
    }
}

/// The steps of a transaction that has not been committed. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    steps: Arc<Vec<Step>>,
    /// The last committed catalog that these steps were applied to, and the result. A sandbox is sent
    /// each catalog once, so a run of statements should see the very same one.
    applied: Arc<Mutex<Option<[Arc<Catalog>; 2]>>>,
    /// Kept, since a session asks for it after each message.
    bytes: OnceLock<usize>,
}

impl From<Step> for Transaction {
    fn from(step: Step) -> Self {
        Self { steps: Arc::new(vec![step]), ..Self::default() }
    }
}

impl Transaction {
    /// Whether an id stands for a table that some transaction has yet to commit, and so has no rows.
    pub fn is_pending(table: TableId) -> bool {
        table.0 >= FIRST_PENDING_ID
    }

    /// The steps so far, in order.
    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    /// About the memory that its steps take.
    pub fn bytes(&self) -> usize {
        *self.bytes.get_or_init(|| {
            postcard::to_stdvec(&self.steps).expect("steps are plain data").len()
                + size_of_val(&self.steps[..])
        })
    }

    /// Adds a step, unless the transaction would grow too large.
    pub fn push(&mut self, step: Step) -> Result<()> {
        let bytes = postcard::to_stdvec(&(&self.steps, &step)).expect("steps are plain data").len();
        let counted = self.steps.iter().filter(|it| !matches!(it, Step::SameDependencies(_)));
        if counted.count() >= MOST_STEPS || bytes > MOST_BYTES {
            let limit = format!("{MOST_STEPS} changes, of {} MiB in all", MOST_BYTES >> 20);
            return Err(Error::new(Code::TooLarge, format!("a transaction may make {limit}")));
        }
        Arc::make_mut(&mut self.steps).push(step);
        (self.applied, self.bytes) = Default::default();
        Ok(())
    }

    /// Puts the checks of its own steps before them, as the last thing before its commit. They do not
    /// count against its size. Its earlier checks stay in front, since these may drop a table anew.
    pub fn put_first(&mut self, checks: Vec<Step>) {
        use Step::{SameDependencies, SameNames, Unchanged};
        let is_check =
            |it: &&Step| matches!(it, Unchanged { .. } | SameNames { .. } | SameDependencies(_));
        let (earlier, own) = self.steps.split_at(self.steps.iter().take_while(is_check).count());
        *self = Self { steps: Arc::new([earlier, &checks, own].concat()), ..Self::default() };
    }

    /// Lets it commit only if the rows of a table are still those of a snapshot.
    pub fn require_unchanged(&mut self, table: &Table, since: Snapshot) -> Result<()> {
        if !Self::is_pending(table.id) {
            self.push(Step::Unchanged { id: table.id, name: table.spec.name.clone(), since })?;
            // The check comes before the transaction's own changes.
            Arc::make_mut(&mut self.steps).rotate_right(1);
        }
        Ok(())
    }

    /// Lets it commit only if some names still stand for what they did at a snapshot.
    pub fn require_same_names(&mut self, names: BTreeSet<String>, since: Snapshot) -> Result<()> {
        self.push(Step::SameNames { names, since })?;
        Arc::make_mut(&mut self.steps).rotate_right(1);
        Ok(())
    }

    /// Lets it go on only while the dependencies of its latest statement hold, too.
    pub fn depend_on(&mut self, mut dependencies: Dependencies) {
        if dependencies.is_empty() {
            return;
        }
        let steps = Arc::make_mut(&mut self.steps);
        steps.retain_mut(|step| {
            let Step::SameDependencies(earlier) = step else { return true };
            dependencies.add_earlier(std::mem::take(earlier));
            false
        });
        // The check comes before the transaction's own changes.
        steps.insert(0, Step::SameDependencies(dependencies));
        (self.applied, self.bytes) = Default::default();
    }

    /// Whether it has added rows to a table.
    pub fn has_inserted(&self, table: TableId) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Insert { id, .. } if *id == table))
    }

    /// Whether it has truncated a table.
    pub fn has_truncated(&self, table: TableId) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Truncate { id, .. } if *id == table))
    }

    /// Whether it takes all of a committed table's rows away from under that table's name.
    pub fn displaces(&self, table: &Table) -> bool {
        self.steps.iter().any(|step| match step {
            Step::DropTable { id, .. }
            | Step::SoftDropTable { id, .. }
            | Step::Truncate { id, .. } => *id == table.id,
            Step::AlterTable(alter) => alter.id == table.id && alter.spec.name != table.spec.name,
            _ => false,
        })
    }

    /// What its `DELETE`s take from a table, in order.
    pub fn deletions(&self, table: TableId) -> impl Iterator<Item = &CountedRows> {
        self.steps.iter().filter_map(move |step| match step {
            Step::DeleteCounted(rows) if rows.id == table => Some(rows),
            _ => None,
        })
    }

    /// The catalog as this transaction sees it: the committed one, with the steps applied. The
    /// result keeps the committed catalog's version, so nothing may be cached under that version.
    pub fn applied_to(&self, committed: Arc<Catalog>) -> Result<Arc<Catalog>> {
        if self.steps.is_empty() {
            return Ok(committed);
        }
        let mut applied = self.applied.lock();
        if let Some([_, result]) = applied.as_ref().filter(|[it, _]| Arc::ptr_eq(it, &committed)) {
            return Ok(result.clone());
        }
        let mut draft =
            State { catalog: committed.clone(), names_made: FIRST_PENDING_ID, ..State::default() };
        draft.take_steps(committed.version, &self.steps, &BTreeMap::new(), None)?;
        *applied = Some([committed, draft.catalog.clone()]);
        Ok(draft.catalog)
    }
}

impl State {
    /// Takes all the steps and counts all the batches, or does nothing. `now_micros` is given if a
    /// step [needs it](Step::needs_clock).
    pub(super) fn transact(
        &mut self,
        at: Snapshot,
        steps: &[Step],
        staged: Staged,
        now_micros: Option<i64>,
        records: &mut impl Records,
    ) -> Result<()> {
        steps.iter().try_for_each(|step| self.check_removal(at, step))?;
        let mut draft = self.clone();
        draft.take_steps(at, steps, &staged.reserved, now_micros)?;
        draft.require_space(&self.catalog)?;
        draft.note_ddl(at, &self.catalog);
        for (shard, record) in draft.count_staged(at, staged.commits)? {
            records.add(shard, record);
        }
        *self = draft;
        Ok(())
    }

    pub fn take_steps(
        &mut self,
        at: Snapshot,
        steps: &[Step],
        reserved: &BTreeMap<TableId, TableId>,
        now_micros: Option<i64>,
    ) -> Result<()> {
        // Each step that creates something takes the next id, so pending ids map to ids in order.
        let first_id = self.names_made;
        let resolve = |id: u32| match (reserved.get(&TableId(id)), id.checked_sub(FIRST_PENDING_ID))
        {
            (Some(reserved), _) => reserved.0,
            (None, Some(nth)) => first_id.saturating_add(nth),
            (None, None) => id,
        };
        let before = self.catalog.clone();
        for step in steps.iter().cloned() {
            if let Some((id, name)) = step.target() {
                self.require_named(TableId(resolve(id.0)), name)?;
            }
            match step {
                Step::CreateTable(spec) => {
                    self.require_free(&spec.name)?;
                    let limit = now_micros.zip(spec.retention);
                    let limit = limit.map_or(RetentionWatermark::NONE, |(now, kept)| {
                        RetentionWatermark::at(now, kept)
                    });
                    match reserved.get(&TableId(FIRST_PENDING_ID + (self.names_made - first_id))) {
                        Some(&id) => {
                            self.next_id();
                            self.create_reserved(at, id, spec, limit)?;
                        }
                        None => self.create_table(at, spec, limit)?,
                    }
                }
                Step::DropTable { id, name } => {
                    let id = TableId(resolve(id.0));
                    if !self.catalog.tables.contains_key(&id) {
                        return Err(conflict(format!("dropped the table {name:?}")));
                    }
                    self.drop_table(at, id);
                }
                Step::SoftDropTable { id, name, grace } => {
                    let id = self.require_visible(TableId(resolve(id.0)), &name)?.id;
                    self.soft_drop(at, id, now_micros.unwrap_or(i64::MAX), grace);
                }
                Step::UndropTable { id, name } => self.undrop(at, TableId(resolve(id.0)), &name)?,
                Step::AlterTable(alter) => {
                    let id = TableId(resolve(alter.id.0));
                    self.alter_table(at, AlterTable { id, ..alter }, now_micros)?;
                }
                Step::Unchanged { id, name, since } => {
                    if self.has_changed(id, since) {
                        return Err(conflict(format!("changed the rows of {name:?}")));
                    }
                }
                Step::NoLoss { id, name, since } => {
                    if since < self.last_loss(id) {
                        return Err(conflict(format!("given up or corrected rows of {name:?}")));
                    }
                }
                Step::SameNames { names, since } => self.require_same_names(&names, since)?,
                Step::SameDependencies(dependencies) => dependencies.check(&self.catalog)?,
                // Nobody can drop the tables that abandoned transactions have reserved.
                Step::CatalogWithin(bytes) => self.require_memory(&before, bytes, |table| {
                    table.history.hidden.is_none() || table.dropped_views().is_some()
                })?,
                Step::Insert { id, name } => {
                    self.require_visible(TableId(resolve(id.0)), &name)?;
                }
                Step::CreateView { name, table, alterations, select } => {
                    let table =
                        self.require_unaltered(TableId(resolve(table.0)), alterations, &name)?.id;
                    self.require_free(&name)?;
                    self.create_view(at, name, table, select)?;
                }
                Step::Delete { id, name, predicate } => {
                    let id = self.require_visible(TableId(resolve(id.0)), &name)?.id;
                    self.delete(at, id, predicate.map(|it| (it, at.previous())))?;
                }
                Step::DeleteCounted(CountedRows { id, name, predicate, are_all, through }) => {
                    let id = self.require_visible(TableId(resolve(id.0)), &name)?.id;
                    let truncates = are_all && !self.has_batches_after(id, through);
                    self.delete(at, id, (!truncates).then_some((predicate, through)))?;
                }
                Step::Truncate { id, name, .. } => {
                    let id = self.require_visible(TableId(resolve(id.0)), &name)?.id;
                    self.delete(at, id, None)?;
                }
                Step::DropView { id, name } => {
                    let id = ViewId(resolve(id.0));
                    if self.catalog.views.contains_key(&id) {
                        self.drop_view(at, id);
                    } else if self
                        .catalog_mut(at)
                        .plain_views
                        .remove(&name)
                        .is_none_or(|it| it.id != id)
                    {
                        return Err(conflict(format!("dropped the view {name:?}")));
                    }
                }
                Step::CreatePlainView { name, select, or_replace } => {
                    if or_replace {
                        self.catalog_mut(at).plain_views.remove(&name);
                    }
                    self.require_free(&name)?;
                    self.create_plain_view(at, name, select)?;
                }
                Step::Advance { advance, name, alterations } => {
                    self.require_unaltered(advance.table, alterations, &name)?;
                    self.advance_once(at, advance)?;
                }
                Step::InheritWatermark { id, name, watermark } => {
                    let table = self.require_visible(id, &name)?.clone();
                    self.inherit_watermark(at, table, watermark)?;
                }
                Step::DropPlainView(name) => {
                    if self.catalog_mut(at).plain_views.remove(&name).is_none() {
                        return Err(conflict(format!("dropped the view {name:?}")));
                    }
                }
            }
        }
        Ok(())
    }

    /// Fails a removal that would take other rows than its statement saw.
    fn check_removal(&self, at: Snapshot, step: &Step) -> Result<()> {
        match step {
            Step::DeleteCounted(rows) if self.may_have_deleted(rows) => {
                Err(conflict(format!("deleted rows from {:?}", rows.name)))
            }
            // A truncation spares its own snapshot, which an earlier command of the entry may share.
            Step::Truncate { id, name, since }
                if self.has_batches_after(*id, since.unwrap_or(at.previous())) =>
            {
                let mut error = conflict(format!("added rows to {name:?}"));
                error.message += "; unlike TRUNCATE, DELETE can leave such rows where they are";
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Whether a deletion since their count may have taken some of these rows.
    fn may_have_deleted(&self, rows: &CountedRows) -> bool {
        let Some(removals) = self.removals(rows.id) else { return false };
        let mut later = removals.deletions.iter().filter(|it| rows.through < it.snapshot);
        rows.through < removals.erased
            || later
                .any(|it| it.predicate.as_ref().is_none_or(|it| it.may_overlap(&rows.predicate)))
    }

    fn has_batches_after(&self, id: TableId, snapshot: Snapshot) -> bool {
        self.statuses(id).is_ok_and(|mut all| all.any(|status| status.changed > snapshot))
    }

    /// Fails if a table is there under another name.
    fn require_named(&self, id: TableId, name: &str) -> Result<()> {
        match self.catalog.tables.get(&id).is_some_and(|table| table.spec.name != name) {
            true => Err(conflict(format!("renamed the table {name:?}"))),
            false => Ok(()),
        }
    }

    /// Whether a table has gained or lost rows since a snapshot, or has been dropped.
    fn has_changed(&self, id: TableId, since: Snapshot) -> bool {
        self.was_written_since(id, since)
            || self.statuses(id).is_ok_and(|mut all| all.any(|it| it.ages.last_expiry > since))
    }

    /// The same, leaving the rows aside that have expired.
    pub fn was_written_since(&self, id: TableId, since: Snapshot) -> bool {
        let hidden = self.catalog.tables.get(&id).and_then(|table| table.history.hidden.as_ref());
        hidden.is_some_and(|hidden| hidden.since > since)
            || self.last_removal(id) > since
            || self.statuses(id).map_or(true, |mut all| all.any(|it| it.changed > since))
    }

    fn require_visible(&self, id: TableId, name: &str) -> Result<&Table> {
        let table = self.catalog.tables.get(&id).filter(|table| table.is_visible());
        table
            .map(Arc::as_ref)
            .ok_or_else(|| conflict(format!("dropped the table that {name:?} stands for")))
    }

    pub(super) fn require_unaltered(
        &self,
        id: TableId,
        alterations: usize,
        name: &str,
    ) -> Result<&Table> {
        let table = self.require_visible(id, name)?;
        match table.history.alterations.len() == alterations {
            true => Ok(table),
            false => Err(conflict(format!("altered the table {:?}", table.spec.name))),
        }
    }

    pub(super) fn require_free(&self, name: &str) -> Result<()> {
        match self.catalog.has_name(name) {
            true => Err(conflict(format!("created {name:?}"))),
            false => Ok(()),
        }
    }
}

/// The error of a transaction that has lost to a rival, which has done `what`.
pub fn conflict(what: String) -> Error {
    let message = format!("another transaction has {what} meanwhile, so this one changes nothing");
    Error::new(Code::SerializationFailure, message)
}
