//! Rollups: the states of a materialized view, which each worker keeps for its own shards.
//!
//! A rollup is the fold of a shard's batches through some snapshot, and stays a moment behind the
//! ledger on purpose. A question takes the cells and then scans the few batches that came after
//! them, up to its own snapshot. So an answer is never stale however far the rollup lags, and a
//! late or repeated batch cannot inflate it: the rollup reads the same committed batches as a scan.
//! A rollup is only ever a shortcut. One that is missing, too large or too new is passed over.

mod cells;
mod fit;
mod shape;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::{Mutex, RwLock};
use tallyfold_host::Host;
use tallyfold_ledger::Follower;
use tallyfold_model::{
    Catalog, Code, Error, KeySet, Result, Shard, Snapshot, Span, Table, TimeSpan, View, ViewId,
};
use tallyfold_sql::{Planner, Shape};
use tallyfold_store::{Scan, ShardReader, Store};

use self::{cells::RollupCells, fit::Fit, shape::RollupShape};
use crate::{
    fold::{Cells, Grouping},
    plan::{Plan, Target},
    scan::{Appetite, Scanner},
};

/// How far rollups stay behind, so that questions already on their way can still use them.
const LAG: Duration = Duration::from_secs(1);

/// All of one worker's rollups.
pub struct Rollups {
    host: Host,
    scanner: Scanner,
    planner: Arc<Planner>,
    budget_bytes: usize,
    /// `None` for one that was given up on.
    kept: Mutex<BTreeMap<(Shard, ViewId), Option<Rollup>>>,
}

#[derive(Clone)]
struct Rollup {
    shape: Arc<RollupShape>,
    cells: Arc<RwLock<RollupCells>>,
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
        shard: Shard,
        at: Snapshot,
    ) -> Result<Option<Taken>> {
        let of_shard = (shard, ViewId(0))..=(shard, ViewId(u32::MAX));
        let rollups: Vec<_> =
            self.kept.lock().range(of_shard).flat_map(|(_, r)| r.clone()).collect();
        let (plan, planner) = (plan.clone(), self.planner.clone());
        let take = move || {
            let Target::Groups(_, types) = &plan.target else { return Ok(None) };
            let fitting = rollups.iter().filter_map(|rollup| {
                let fit = Fit::find(&planner, &rollup.shape, &plan)?;
                let cells = rollup.cells.read();
                (Snapshot::EMPTY < cells.through() && cells.through() <= at).then_some((fit, cells))
            });
            let best = fitting.min_by_key(|(fit, cells)| (fit.edges.len(), cells.len()));
            let Some((fit, cells)) = best else { return Ok(None) };
            let (through, cells) = (cells.through(), cells.answer(&fit, types)?);
            Ok(Some(Taken { cells, through, edges: fit.edges }))
        };
        self.host.compute(take).await
    }

    /// Builds a rollup for each view of each shard, and keeps it close behind the ledger.
    pub async fn keep_up(self: Arc<Self>, store: Store, follower: Follower) {
        loop {
            let shards = store.shards();
            let readers = shards.iter().filter_map(|&s| Some((s, store.local_reader(s).ok()?)));
            let readers: Vec<_> = readers.collect();
            tokio::time::sleep(LAG).await;
            let catalog = follower.catalog();
            let is_wanted =
                |shard, view| shards.contains(&shard) && catalog.views.contains_key(&view);
            self.kept.lock().retain(|&(shard, view), _| is_wanted(shard, view));
            for (shard, reader) in readers {
                for view in catalog.views_of(shard.table) {
                    match self.advance(&catalog, view, shard, &reader).await {
                        Err(error) if !error.code.is_retryable() => {
                            tracing::warn!(view = view.name, %shard, %error, "not keeping a rollup");
                            self.kept.lock().insert((shard, view.id), None);
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    async fn advance(
        &self,
        catalog: &Catalog,
        view: &View,
        shard: Shard,
        reader: &ShardReader,
    ) -> Result<()> {
        let table = &catalog.tables[&shard.table];
        let known = self.kept.lock().get(&(shard, view.id)).cloned();
        let Rollup { shape, cells } = match known {
            Some(Some(rollup)) => rollup,
            Some(None) => return Ok(()),
            None => {
                let rollup = self.begin(view, table)?;
                self.kept.lock().insert((shard, view.id), Some(rollup.clone()));
                rollup
            }
        };
        let span = Span { after: cells.read().through(), through: reader.changed() };
        if span.is_empty() {
            return Ok(());
        }
        let columns = shape.selection.reads.clone();
        let scan = Scan { span, times: None, keys: KeySet::Any, columns };
        let rows = reader.scan(scan, &table.spec.arrow_schema());
        let (empty, room_bytes) = (Cells::new(&shape.types)?, self.room_bytes());
        let add = move |news: &mut Cells, batch| {
            shape.fold(news, &batch)?;
            if news.heap_bytes() > room_bytes {
                return Err(Error::new(Code::TooLarge, "it does not fit the budget for rollups"));
            }
            Ok(Appetite::More)
        };
        let news = self.scanner.fold(empty, rows, add).await?;
        self.host.compute(move || cells.write().extend(span, news)).await
    }

    fn begin(&self, view: &View, table: &Table) -> Result<Rollup> {
        let fragment = self.planner.view_fragment(view, table)?;
        let Shape::Groups { keys, measures } = &fragment.shape else {
            return Err(Error::new(Code::Unsupported, "it has no groups"));
        };
        let grouping = Grouping::new(keys, measures);
        let shape = Arc::new(RollupShape::new(&self.planner, table, fragment.filter, grouping)?);
        Ok(Rollup { cells: Arc::new(RwLock::new(RollupCells::new(shape.clone())?)), shape })
    }

    fn room_bytes(&self) -> usize {
        let kept = self.kept.lock();
        let used = kept.values().flatten().map(|rollup| rollup.cells.read().heap_bytes());
        self.budget_bytes.saturating_sub(used.sum())
    }
}
