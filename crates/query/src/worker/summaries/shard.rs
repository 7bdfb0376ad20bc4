//! The dictionaries and rollups of one shard, and the checkpoint that holds them together.

use std::{collections::BTreeMap, mem, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_host::{Watchdog, lock::Mutex};
use tallyfold_model::{Catalog, Code, Error, Generation, Result, Shard, Table, View, ViewId};
use tallyfold_store::ShardReader;
use tallyfold_summary::hash_seed;
use tokio::sync::OnceCell;

use super::{Context, Unsaved};
use crate::{
    checkpoint::{Checkpoint, Draft},
    effect::Effect,
    error::contained,
    plan::Plan,
    region::Region,
    worker::{
        dictionary::{Dictionaries, Lineage, StoredKeys},
        folder::Folder,
        rollup::{self, Layout, Rollup, RollupPlan, StoredRollup, Taken, Task},
    },
};

/// Rollups are numbered by dictionaries, and one manifest for both keeps them in step.
#[derive(Serialize, Deserialize)]
struct Manifest {
    hash_seed: u64,
    begun_in: Generation,
    dictionaries: Vec<StoredKeys>,
    rollups: Vec<StoredRollup>,
}

pub struct ShardSummaries {
    context: Arc<Context>,
    shard: Shard,
    /// The generation in which they were begun. Each dictionary and rollup follows expiries by itself.
    begun_in: Generation,
    checkpoint: Checkpoint,
    restored: OnceCell<()>,
    pub dictionaries: Dictionaries,
    /// `None` for a view that was given up on, which is not tried again until a restart.
    rollups: Mutex<BTreeMap<ViewId, Option<Arc<Rollup>>>>,
    /// For the rollups that have been given up, or whose last step took too long.
    setbacks: Mutex<BTreeMap<ViewId, Watchdog>>,
    /// The views that the checkpoint on the disk has.
    stored_views: Mutex<Vec<ViewId>>,
}

impl ShardSummaries {
    pub(super) fn new(context: Arc<Context>, shard: Shard, reader: &ShardReader) -> Self {
        Self {
            checkpoint: Checkpoint::new(context.host.clone(), reader.summaries()),
            dictionaries: Dictionaries::new(context.clone(), shard),
            context,
            shard,
            begun_in: reader.generation(),
            restored: OnceCell::new(),
            rollups: Mutex::default(),
            setbacks: Mutex::default(),
            stored_views: Mutex::default(),
        }
    }

    pub(super) fn is_removed(&self) -> bool {
        self.checkpoint.is_removed()
    }

    /// Whether they must begin again from nothing. A reader from before their time does not end them.
    pub(super) fn is_outdated_for(&self, reader: &ShardReader) -> bool {
        let now = reader.generation();
        self.begun_in.last_loss <= now.last_loss && !self.can_serve(now)
    }

    /// Whether any part of them holds in another generation.
    fn can_serve(&self, other: Generation) -> bool {
        !Effect::of(self.begun_in.changes_to(other), &Region::ALL).is_all_stale()
    }

    /// The best that a rollup can give towards a query of what a reader has. If that fails the query
    /// reads the rows, and meets the error there if it is its own.
    pub async fn take(
        &self,
        plan: &Arc<Plan>,
        folder: &Folder,
        reader: &ShardReader,
        may_subtract: bool,
    ) -> Option<Taken> {
        let taking =
            rollup::take(&self.context, self.rollups(), (plan, folder), reader, may_subtract);
        contained(taking).await.flatten().ok()?
    }

    pub fn has_rollups(&self) -> bool {
        self.rollups.lock().values().any(Option::is_some)
    }

    pub(super) fn rollups(&self) -> Vec<Arc<Rollup>> {
        self.rollups.lock().values().flatten().cloned().collect()
    }

    /// Begins a rollup for each new view, and drops what no view or query needs any more.
    pub(super) async fn follow_catalog(&self, catalog: &Catalog, table: &Arc<Table>) {
        self.rollups.lock().retain(|view, _| catalog.views.contains_key(view));
        self.setbacks.lock().retain(|view, _| catalog.views.contains_key(view));
        for view in catalog.views_of(table.id) {
            if self.rollups.lock().contains_key(&view.id) {
                continue;
            }
            let planning = async { RollupPlan::new(&self.context.planner, view, table, catalog) };
            match contained(planning).await.flatten() {
                Ok(plan) => {
                    let lineages = vec![None; plan.groups.grouping.needs.len()];
                    self.install(Layout { id: view.id, view: Arc::new(plan), lineages });
                }
                Err(error) => self.give_up(view.id, &error),
            }
        }
        let rollups = self.rollups();
        let needed = rollups.iter().flat_map(|rollup| &rollup.layout.lineages).flatten();
        self.dictionaries.drop_unused(&Vec::from_iter(needed.copied()));
    }

    /// Does one task of a rollup. One that fails for a reason that will not pass is given up.
    pub(super) async fn advance(
        &self,
        table: &Table,
        rollup: &Arc<Rollup>,
        task: Task,
        reader: &ShardReader,
    ) -> Result<()> {
        let outcome = contained(self.try_advance(table, rollup, task, reader)).await.flatten();
        match &outcome {
            Ok(()) => drop(self.setbacks.lock().remove(&rollup.layout.id)),
            Err(error) if error.code == Code::Timeout => self.note_setback(rollup.layout.id, error),
            Err(error) if error.code.is_retryable() => {}
            Err(error) => self.give_up(rollup.layout.id, error),
        }
        outcome
    }

    async fn try_advance(
        &self,
        table: &Table,
        rollup: &Arc<Rollup>,
        task: Task,
        reader: &ShardReader,
    ) -> Result<()> {
        let Layout { id, view, lineages } = &rollup.layout;
        let mut dictionaries = Vec::new();
        for (column, lineage) in view.counted_columns().zip(lineages) {
            // A rollup that has done without a dictionary is rebuilt only once queries use one.
            let is_numbered = |&column: &usize| {
                rollup.is_empty() || lineage.is_some() || self.dictionaries.is_built(column)
            };
            let through = task.step.span.through;
            dictionaries.push(match column.filter(is_numbered) {
                Some(column) => {
                    self.dictionaries.dictionary(table, column, reader, through).await?
                }
                None => None,
            });
        }
        let current = Vec::from_iter(dictionaries.iter().map(|it| Some(it.as_ref()?.lineage)));
        let folder = Folder::new(&view.groups, dictionaries);
        if current == *lineages {
            return rollup.advance(task, folder, reader).await;
        }
        // The cells mean nothing under other numbers, so the rollup begins again.
        let fresh = self.install(Layout { id: *id, view: view.clone(), lineages: current });
        fresh.prune(reader).await;
        let is_covered = |first: &Task| first.step.span.through <= task.step.span.through;
        match fresh.tasks(reader).into_iter().find(is_covered) {
            Some(first) => fresh.advance(first, folder, reader).await,
            None => Ok(()),
        }
    }

    fn install(&self, layout: Layout) -> Arc<Rollup> {
        let rollup = Arc::new(Rollup::new(self.context.clone(), self.checkpoint.clone(), layout));
        self.rollups.lock().insert(rollup.layout.id, Some(rollup.clone()));
        rollup
    }

    fn give_up(&self, view: ViewId, error: &Error) {
        tracing::warn!(%view, shard = %self.shard, error = error.for_log(), "not keeping a rollup");
        self.rollups.lock().insert(view, None);
        self.note_setback(view, error);
    }

    fn note_setback(&self, view: ViewId, error: &Error) {
        let effect = "queries scan {table} in the place of one of its materialized views";
        let new = || self.context.host.watchdog(effect, Some(self.shard.table.0));
        self.setbacks.lock().entry(view).or_insert_with(new).note(Some(error.for_log()));
    }

    /// Does some work on these summaries. If it panics, none of them is trusted any more.
    pub(super) async fn guarded<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        contained(work).await.inspect_err(|_| {
            tracing::warn!(shard = %self.shard, "not keeping summaries, after a panic");
            self.rollups.lock().values_mut().for_each(|rollup| *rollup = None);
            self.dictionaries.give_up();
        })
    }

    pub(super) fn is_restored(&self) -> bool {
        self.restored.initialized()
    }

    pub(super) async fn restore_once(&self, catalog: &Catalog, table: &Arc<Table>) {
        let restore = async || self.guarded(self.restore(catalog, table)).await.unwrap_or(());
        self.restored.get_or_init(restore).await;
    }

    async fn restore(&self, catalog: &Catalog, table: &Arc<Table>) {
        let manifest = self.checkpoint.manifest::<Manifest>().await;
        let Some(manifest) =
            manifest.filter(|it| self.can_serve(it.begun_in) && it.hash_seed == hash_seed())
        else {
            return;
        };
        let has_file = self.checkpoint.listing().await;
        for stored in manifest.dictionaries {
            self.dictionaries.restore(table, &self.checkpoint, stored).await;
        }
        for stored in &manifest.rollups {
            let view = catalog.views_of(table.id).find(|view| view.id == stored.view);
            if let Some(layout) =
                view.and_then(|view| self.stored_layout(catalog, table, view, stored))
            {
                self.install(layout).restore(stored, &has_file);
            }
        }
        *self.stored_views.lock() = manifest.rollups.iter().map(|it| it.view).collect();
    }

    /// `None` if a dictionary that the stored cells are numbered by has been lost.
    fn stored_layout(
        &self,
        catalog: &Catalog,
        table: &Arc<Table>,
        view: &View,
        stored: &StoredRollup,
    ) -> Option<Layout> {
        let plan = RollupPlan::new(&self.context.planner, view, table, catalog).ok()?;
        let lineage =
            |(state, column): (usize, Option<usize>)| match stored.is_numbered.get(state)? {
                true => self.dictionaries.lineage(column?).map(Some),
                false => Some(None),
            };
        let lineages = plan.counted_columns().enumerate().map(lineage).collect::<Option<_>>()?;
        Some(Layout { id: view.id, view: Arc::new(plan), lineages })
    }

    pub(super) fn unsaved(&self) -> Unsaved {
        let rollups = self.rollups();
        let mut unsaved = self.dictionaries.unsaved();
        rollups.iter().for_each(|rollup| unsaved.include(rollup.unsaved()));
        let is_kept = |view: &ViewId| rollups.iter().any(|rollup| rollup.layout.id == *view);
        unsaved.is_changed |= !self.stored_views.lock().iter().all(is_kept);
        unsaved
    }

    /// Takes the rows that are being erased out of all that the next checkpoint will have.
    pub(super) async fn erase(&self, table: &Table, reader: &ShardReader) -> Result<()> {
        for rollup in self.rollups() {
            rollup.erase(reader).await?;
        }
        self.dictionaries.erase(table, reader).await
    }

    /// Removes a checkpoint that has not been restored, and so cannot be gone through.
    pub(super) async fn discard_stored(&self) -> Result<()> {
        self.checkpoint.clear().await
    }

    /// Writes a checkpoint. No rollup may be advanced meanwhile.
    pub(super) async fn save(self: &Arc<Self>, table: &Table) -> Result<()> {
        let summaries = self.clone();
        let retention = table.spec.retention;
        let encode = move || {
            let mut draft = Draft::default();
            summaries.dictionaries.draft(retention, &mut draft).map(|keys| (draft, keys))
        };
        let (mut draft, mut keys) = self.context.host.compute(encode).await?;
        let mut manifest = Manifest {
            hash_seed: hash_seed(),
            begun_in: self.begun_in,
            dictionaries: mem::take(&mut keys.entries),
            rollups: Vec::new(),
        };
        let mut rollups = self.rollups();
        rollups.retain(|rollup| is_numbered_by(&rollup.layout, &keys.lineages));
        for rollup in &rollups {
            manifest.rollups.push(rollup.draft(&mut draft).await?);
        }
        self.checkpoint.commit(&manifest, draft).await?;

        self.dictionaries.note_committed(keys);
        *self.stored_views.lock() = manifest.rollups.iter().map(|it| it.view).collect();
        for (rollup, stored) in rollups.into_iter().zip(manifest.rollups) {
            self.context.host.compute(move || rollup.note_committed(&stored)).await;
        }
        Ok(())
    }
}

/// Whether every dictionary that a rollup's cells are numbered by is among these.
fn is_numbered_by(layout: &Layout, dictionaries: &[Lineage]) -> bool {
    layout.lineages.iter().flatten().all(|lineage| dictionaries.contains(lineage))
}
