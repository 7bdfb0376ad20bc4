//! Rollups: the states of a materialized view, which each worker keeps for its own shards.
//!
//! A rollup is the fold of a shard's batches through some snapshot, and stays a moment behind the
//! ledger on purpose. A question takes the cells and then scans the few batches that came after
//! them, up to its own snapshot. So an answer is never stale however far the rollup lags, and a
//! late or repeated batch cannot inflate it: the rollup reads the same committed batches as a scan.
//! A rollup is only ever a shortcut. One that is missing, too large or too new is passed over,
//! and `shedding` says how one does without its oldest part.

mod cells;
mod lag;
mod plan;
mod shedding;

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::{Mutex, RwLock};
use tallyfold_codec::Tile;
use tallyfold_host::Host;
use tallyfold_model::{
    Catalog, Floor, Result, Shard, Snapshot, Span, Table, TimeSpan, View, ViewId,
};
use tallyfold_sql::Planner;
use tallyfold_store::ShardReader;

use self::{cells::RollupCells, shedding::Buckets};
pub use self::{lag::Lag, plan::RollupPlan};
use super::{
    folder::{Folder, is_same, rows_for},
    lexicon::Lexicons,
    scan::{Appetite, Fold, Scanner},
};
use crate::{
    fold::{Cells, Need},
    plan::Plan,
};

/// `None` for one that was given up on.
type ByView = BTreeMap<(Shard, ViewId), Option<Arc<Rollup>>>;

/// All of one worker's rollups.
pub struct Rollups {
    host: Host,
    scanner: Scanner,
    planner: Arc<Planner>,
    budget_bytes: usize,
    kept: Mutex<ByView>,
}

struct Rollup {
    view: Arc<RollupPlan>,
    folder: Folder,
    cells: RwLock<RollupCells>,
}

/// What a rollup gave towards an answer: the batches up to `through`, less the rows in `edges`.
pub struct Taken {
    pub cells: Cells,
    pub through: Snapshot,
    pub edges: Vec<TimeSpan>,
}

impl Rollups {
    pub fn new(host: Host, scanner: Scanner, planner: Arc<Planner>, budget_bytes: usize) -> Self {
        Self { host, scanner, planner, budget_bytes, kept: Mutex::default() }
    }

    /// The best that a rollup can give towards a question about a shard at a snapshot.
    pub async fn take(
        &self,
        plan: &Arc<Plan>,
        folder: &Folder,
        shard: Shard,
        (at, floor): (Snapshot, Floor),
    ) -> Result<Option<Taken>> {
        let of_shard = (shard, ViewId(0))..=(shard, ViewId(u32::MAX));
        let rollups: Vec<_> =
            self.kept.lock().range(of_shard).flat_map(|(_, r)| r.clone()).collect();
        let (plan, folder, planner) = (plan.clone(), folder.clone(), self.planner.clone());
        let take = move || {
            let fitting = rollups.iter().filter_map(|rollup| {
                // Numbered values are exact, so they serve either kind of distinct count.
                let serves = |(ours, had): (usize, &Need), (theirs, need): (usize, &Need)| {
                    let lexicon = &folder.lexicons[theirs];
                    is_same(&rollup.folder.lexicons[ours], lexicon)
                        && (had.includes(need)
                            || lexicon.is_some() && had.argument == need.argument)
                };
                let (mut fit, states) = rollup.view.fit(&planner, &plan, serves)?;
                let cells = rollup.cells.read();
                let since = cells.right_since(&rollup.view, floor)?;
                fit.edges = with_shed_times(&fit.edges, since, plan.region.times);
                let is_in_time = Snapshot::EMPTY < cells.through() && cells.through() <= at;
                is_in_time.then_some((fit, since, states, cells))
            });
            let best = fitting.min_by_key(|(fit, .., cells)| (fit.edges.len(), cells.len()));
            let Some((fit, since, states, kept)) = best else { return Ok(None) };
            let mut cells = folder.empty()?;
            kept.answer(&fit, since, &states, &mut cells)?;
            Ok(Some(Taken { cells, through: kept.through(), edges: fit.edges }))
        };
        self.host.compute(take).await
    }

    /// Brings a rollup for each view of each shard up to what the readers see, and drops all others.
    pub async fn advance(
        &self,
        catalog: &Catalog,
        readers: &[(Shard, ShardReader)],
        lexicons: &Lexicons,
    ) {
        let is_held = |shard| readers.iter().any(|(held, _)| *held == shard);
        self.kept
            .lock()
            .retain(|&(shard, view), _| is_held(shard) && catalog.views.contains_key(&view));
        for (shard, reader) in readers {
            for view in catalog.views_of(shard.table) {
                let table = &catalog.tables[&shard.table];
                if let Err(error) = self
                    .advance_one(table, view, *shard, &reader.under_newest_floor(), lexicons)
                    .await
                    && !error.code.is_retryable()
                {
                    tracing::warn!(view = view.name, %shard, %error, "not keeping a rollup");
                    self.kept.lock().insert((*shard, view.id), None);
                }
            }
        }
    }

    async fn advance_one(
        &self,
        table: &Arc<Table>,
        view: &View,
        shard: Shard,
        reader: &ShardReader,
        lexicons: &Lexicons,
    ) -> Result<()> {
        let known = self.kept.lock().get(&(shard, view.id)).cloned();
        let (plan, known) = match known {
            Some(None) => return Ok(()),
            Some(Some(rollup)) => (rollup.view.clone(), Some(rollup)),
            None => (Arc::new(RollupPlan::new(&self.planner, view, table)?), None),
        };
        let mut numbered = Vec::new();
        for need in &plan.groups.grouping.needs {
            numbered.push(match need.counted_column(&table.spec) {
                Some(column) => lexicons.get(table, shard, column, reader).await?,
                None => None,
            });
        }
        // If a lexicon has been given up, so are the cells that were numbered by it.
        let folder = Folder::new(&plan.groups, numbered);
        let (floor, known) = (reader.floor(), known.filter(|it| it.folder.numbers_like(&folder)));
        let since = known.as_ref().and_then(|it| it.cells.read().right_since(&plan, floor));
        let (rollup, since) = match known.zip(since) {
            Some(known) => known,
            None => {
                let cells = RwLock::new(RollupCells::new(folder.empty()?, floor));
                let rollup = Arc::new(Rollup { view: plan, folder: folder.clone(), cells });
                self.kept.lock().insert((shard, view.id), Some(rollup.clone()));
                (rollup, i64::MIN)
            }
        };
        let span = Span { after: rollup.cells.read().through(), through: reader.changed() };
        if span.is_empty() && rollup.cells.read().floor() == floor {
            return Ok(());
        }
        let (buckets, room_bytes) =
            (Buckets { cells: folder.empty()?, since }, self.room_for(&rollup));
        let rows = rows_for(&rollup.view.plan, reader, span, None);
        let extend = move |News { rollup, buckets, .. }| {
            let Rollup { view, folder, cells } = &*rollup;
            cells.write().extend((view, folder), (span, floor), buckets, room_bytes)
        };
        self.scanner.fold(span, News { rollup, buckets, room_bytes }, rows, extend).await.map(drop)
    }

    fn room_for(&self, rollup: &Arc<Rollup>) -> usize {
        let kept = self.kept.lock();
        let others = kept.values().flatten().filter(|other| !Arc::ptr_eq(other, rollup));
        self.budget_bytes.saturating_sub(others.map(|it| it.cells.read().heap_bytes()).sum())
    }
}

/// The cells of the batches that a rollup lacks.
struct News {
    rollup: Arc<Rollup>,
    buckets: Buckets,
    room_bytes: usize,
}

impl Fold for News {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        let Rollup { view, folder, .. } = &*self.rollup;
        folder.add(&mut self.buckets.cells, tile, most_rows)?;
        self.buckets.squeeze(view, folder, self.room_bytes)?;
        Ok(Appetite::More)
    }

    /// A fork sheds nothing.
    fn fork(&self) -> Result<Option<Self>> {
        let buckets = Buckets::all(self.rollup.folder.empty()?);
        Ok(Some(Self { rollup: self.rollup.clone(), buckets, room_bytes: usize::MAX }))
    }

    fn absorb(&mut self, fork: Self) -> Result<()> {
        self.buckets.cells.absorb(fork.buckets.cells)?;
        self.buckets.squeeze(&self.rollup.view, &self.rollup.folder, self.room_bytes)
    }

    fn heap_bytes(&self) -> usize {
        self.buckets.cells.heap_bytes()
    }
}

/// A question's edges, if no cell before `since` can be used.
fn with_shed_times(edges: &[TimeSpan], since: i64, window: Option<TimeSpan>) -> Vec<TimeSpan> {
    let shed = since.checked_sub(1).map(|last| TimeSpan { last, ..TimeSpan::ALL });
    let shed = shed.map(|shed| shed.intersection(window.unwrap_or(TimeSpan::ALL)));
    let later = edges.iter().map(|edge| TimeSpan { first: edge.first.max(since), ..*edge });
    shed.into_iter().chain(later).filter(|edge| edge.first <= edge.last).collect()
}
