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
};

use parking_lot::Mutex;

use tallyfold_model::{Catalog, Code, Error, Result, Snapshot, Table, TableId};

use super::{
    catalog::Definitions,
    dependencies::Dependencies,
    state::State,
    step::{CountedRows, FIRST_PENDING_ID, Step},
};
use crate::storage::encoded_bytes;

/// Each statement of a transaction replays the steps before it.
const MOST_STEPS: usize = 1024;
/// A transaction is part of one log entry, and the batches behind it wait while that is replicated.
const MOST_BYTES: usize = 2 << 20;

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
        *self.bytes.get_or_init(|| encoded_bytes(&self.steps) + size_of_val(&self.steps[..]))
    }

    /// Adds a step, unless the transaction would grow too large.
    pub fn push(&mut self, step: Step) -> Result<()> {
        let bytes = encoded_bytes(&(&self.steps, &step));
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
        use Step::{SameDependencies, SameNames, SameSchema, Unchanged};
        let is_check = |it: &&Step| {
            matches!(
                it,
                Unchanged { .. } | SameNames { .. } | SameDependencies(_) | SameSchema { .. }
            )
        };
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
        if let Some((name, exists)) = dependencies.schema.take()
            && !self
                .steps
                .iter()
                .any(|it| matches!(it, Step::SameSchema { name: it, .. } if *it == name))
        {
            Arc::make_mut(&mut self.steps).insert(0, Step::SameSchema { name, exists });
            (self.applied, self.bytes) = Default::default();
        }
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

    /// Whether it has a [`Step::TrimExpired`] for a table.
    pub(crate) fn has_trimmed(&self, table: TableId) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::TrimExpired(id) if *id == table))
    }

    /// Whether it takes all of a committed table's rows away from under that table's name, or the values
    /// of a column from under that column's.
    pub fn displaces(&self, table: &Table) -> bool {
        self.steps.iter().any(|step| step.displaces(table))
    }

    /// What its `DELETE`s take from a table, in order.
    pub fn deletions(&self, table: TableId) -> impl Iterator<Item = &CountedRows> {
        self.steps.iter().filter_map(move |step| match step {
            Step::DeleteCounted(rows) if rows.id == table => Some(rows),
            _ => None,
        })
    }

    /// The same, to be changed just before the commit.
    pub fn deletions_mut(&mut self, table: TableId) -> impl Iterator<Item = &mut CountedRows> {
        (self.applied, self.bytes) = Default::default();
        Arc::make_mut(&mut self.steps).iter_mut().filter_map(move |step| match step {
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
        let definitions = Definitions { catalog: committed.clone(), names_made: FIRST_PENDING_ID };
        let mut draft = State { definitions, ..State::default() };
        draft.take_steps(committed.version, &self.steps, &BTreeMap::new(), None)?;
        *applied = Some([committed, draft.definitions.catalog.clone()]);
        Ok(draft.definitions.catalog)
    }
}
