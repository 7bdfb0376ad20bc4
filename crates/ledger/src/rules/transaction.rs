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
//! Another kind of write joins a transaction as another variant of [`Step`].

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{Catalog, Code, Error, Floor, Result, Snapshot, TableId, TableSpec, ViewId};

use super::State;

/// Far above any id that the ledger gives, and low enough to make a positive PostgreSQL oid.
const FIRST_PENDING_ID: u32 = 1 << 29;
/// Each statement of a transaction replays the steps before it.
const MOST_STEPS: usize = 1024;
/// A transaction is part of one log entry, and the batches behind it wait while that is replicated.
const MOST_BYTES: usize = 2 << 20;

/// One write of a transaction. The log stores these by position, so a new variant goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Makes a table, whose name must be free.
    CreateTable(TableSpec),
    /// Drops a table, which must still exist, with its views.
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
        /// Its query.
        select: String,
    },
    /// Drops a view, which must still exist.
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
    /// Drops the plain view with this name, which must exist.
    DropPlainView(String),
}

/// The steps of a transaction that has not been committed. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    steps: Arc<Vec<Step>>,
}

impl From<Step> for Transaction {
    fn from(step: Step) -> Self {
        Self { steps: Arc::new(vec![step]) }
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

    /// Adds a step, unless the transaction would grow too large.
    pub fn push(&mut self, step: Step) -> Result<()> {
        let bytes = postcard::to_stdvec(&(&self.steps, &step)).expect("steps are plain data").len();
        if self.steps.len() >= MOST_STEPS || bytes > MOST_BYTES {
            let limit = format!("{MOST_STEPS} changes, of {} MiB in all", MOST_BYTES >> 20);
            return Err(Error::new(Code::TooLarge, format!("a transaction may make {limit}")));
        }
        Arc::make_mut(&mut self.steps).push(step);
        Ok(())
    }

    /// Forgets all but the first `count` steps.
    pub fn truncate(&mut self, count: usize) {
        Arc::make_mut(&mut self.steps).truncate(count);
    }

    /// The catalog as this transaction sees it: the committed one, with the steps applied. The
    /// result keeps the committed catalog's version, so nothing may be cached under that version.
    pub fn applied_to(&self, committed: Arc<Catalog>) -> Result<Arc<Catalog>> {
        if self.steps.is_empty() {
            return Ok(committed);
        }
        let at = committed.version;
        let mut draft =
            State { catalog: committed, names_made: FIRST_PENDING_ID, ..State::default() };
        draft.take_steps(at, &self.steps, None)?;
        Ok(draft.catalog)
    }
}

impl State {
    /// Takes all the steps or none. `now_micros` sets the floors of new tables with a retention.
    pub(super) fn transact(
        &mut self,
        at: Snapshot,
        steps: &[Step],
        now_micros: Option<i64>,
    ) -> Result<()> {
        let mut draft = self.clone();
        draft.take_steps(at, steps, now_micros)?;
        *self = draft;
        Ok(())
    }

    fn take_steps(&mut self, at: Snapshot, steps: &[Step], now_micros: Option<i64>) -> Result<()> {
        // Each step that creates something takes the next id, so pending ids map to ids in order.
        let first_id = self.names_made;
        let resolve = |id: u32| match id.checked_sub(FIRST_PENDING_ID) {
            Some(nth) => first_id.saturating_add(nth),
            None => id,
        };
        for step in steps.iter().cloned() {
            match step {
                Step::CreateTable(spec) => {
                    self.require_free(&spec.name)?;
                    let floor = now_micros.zip(spec.retention);
                    let floor = floor.map_or(Floor::NONE, |(now, kept)| Floor::at(now, kept));
                    self.create_table(at, spec, floor, false)?;
                }
                Step::DropTable { id, name } => {
                    let id = TableId(resolve(id.0));
                    if !self.catalog.tables.contains_key(&id) {
                        return Err(conflict(format!("dropped the table {name:?}")));
                    }
                    self.drop_table(at, id);
                }
                Step::CreateView { name, table, select } => {
                    let table = TableId(resolve(table.0));
                    if !self.catalog.tables.contains_key(&table) {
                        return Err(conflict(format!("dropped the table that {name:?} reads")));
                    }
                    self.require_free(&name)?;
                    self.create_view(at, name, table, select, false)?;
                }
                Step::DropView { id, name } => {
                    let id = ViewId(resolve(id.0));
                    if !self.catalog.views.contains_key(&id) {
                        return Err(conflict(format!("dropped the view {name:?}")));
                    }
                    self.drop_view(at, id);
                }
                Step::CreatePlainView { name, select, or_replace } => {
                    if or_replace {
                        self.catalog_mut(at).plain_views.remove(&name);
                    }
                    self.require_free(&name)?;
                    self.create_plain_view(at, name, select)?;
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

    fn require_free(&self, name: &str) -> Result<()> {
        match self.catalog.has_name(name) {
            true => Err(conflict(format!("created {name:?}"))),
            false => Ok(()),
        }
    }
}

fn conflict(what: String) -> Error {
    let message = format!("another transaction has {what} meanwhile, so this one changes nothing");
    Error::new(Code::SerializationFailure, message)
}
