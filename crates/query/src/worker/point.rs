//! A worker's side of a [point query](crate::point): one job reads the rows, finishes them and encodes them.
//!
//! A key has a few rows in each of many tiles. A fold would evaluate its expressions and look up its groups
//! once for each tile, so here the rows are collected first, and folded at one stroke.

use std::sync::Arc;

use arrow::{array::RecordBatch, compute::concat_batches};
use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tallyfold_codec::{Slice, Tile, Writer};
use tallyfold_model::{Error, PartitionId, Result, Snapshot, Span};
use tallyfold_sql::batch_bytes;
use tallyfold_store::{Morsels, Scan, ShardReader};

use super::{Worker, folder::scan_of};
use crate::{
    error::OrModelError,
    fold::{Cells, FirstRows, RowLimit, Selected, Selection},
    memory::Grant,
    partial::finished,
    plan::GroupPlan,
    point::{KeyTest, MOST_TEMPLATES, PointPlan, PointQuery, PointResult, PointTarget},
};

/// A worker declines a query whose rows would take more memory. For sums by hour, that is some 9,000 rows.
const MOST_POINT_BYTES: usize = 3 << 19;
const POINT_VALUE_BYTES: usize = 16;

/// The templates that this worker has lately been sent.
pub struct PointPlans(Mutex<Cache<Bytes, Arc<PointPlan>>>);

impl Default for PointPlans {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MOST_TEMPLATES)))
    }
}

impl Worker {
    /// Gives nothing if the rows are too many, or take too long to find.
    pub(super) async fn point_query(
        self: Arc<Self>,
        query: PointQuery,
    ) -> Result<Option<PointResult>> {
        let _running = self.admit()?;
        // The reader comes first, since the catalog is new enough only once the shard has caught up.
        let terms = (query.watermark, Snapshot::EMPTY);
        let reader = self.reader(terms, query.shard, query.through, query.batches).await?;
        let point = self.point_plan(&query).await?;
        let out = if query.gateway == self.net.me() { Writer::unsent() } else { Writer::new() };
        let (grant, work) = (self.tree.memory.grant(), self.tree.config.scans.step_work);
        let job = move || {
            let partition = query.shard.partition;
            PointScan::new(&point, &reader, query, work, grant).run(&point.target, partition, out)
        };
        let result = self.tree.host.compute(job).await;
        self.scanner.note_progress();
        result
    }

    async fn point_plan(&self, query: &PointQuery) -> Result<Arc<PointPlan>> {
        let catalog = self.follower.catalog();
        let table = self.table_in(&catalog, query.shard.table)?;
        let known = self.point_plans.0.lock().get(&query.template).cloned();
        if let Some(known) = known.filter(|it| it.plan.table == table) {
            return Ok(known);
        }
        let plan = Box::pin(self.compile(&catalog, &table, &query.template)).await?;
        let point = PointPlan::of(plan).ok_or_else(|| Error::corrupt("it is no point query"))?;
        let point = Arc::new(point);
        // The request's own bytes may keep a whole packet alive.
        self.point_plans.0.lock().insert(Bytes::copy_from_slice(&query.template), point.clone());
        Ok(point)
    }
}

/// A scan that stops once it has used up its work or its memory.
struct PointScan<'a> {
    morsels: Morsels,
    selection: &'a Selection,
    /// How many columns the query reads, computes and yields.
    width: usize,
    work_left: u64,
    /// About what the rows so far will take in all those columns.
    bytes: usize,
    /// For those and the tile in hand.
    grant: Grant,
    is_cut_short: bool,
    rows_scanned: u64,
}

impl<'a> PointScan<'a> {
    fn new(
        PointPlan { plan, schema, target }: &'a PointPlan,
        reader: &ShardReader,
        query: PointQuery,
        work: u64,
        grant: Grant,
    ) -> Self {
        let (scan, others) = scan_of(plan, Span::through(query.through), query.times);
        let scan = Scan { keys: query.cluster_keys, ..scan };
        let conditions = query.tests.into_iter().map(KeyTest::into_condition).chain(others);
        let wants_latest = matches!(target,
            PointTarget::Rows(RowLimit { best: Some(best), .. }) if best.is_descending);
        Self {
            morsels: reader
                .scan_where(scan, schema, conditions.collect())
                .backwards_if(wants_latest),
            selection: &plan.selection,
            width: 1 + plan.selection.types.len() + plan.output.fields().len(),
            work_left: work,
            bytes: 0,
            grant,
            is_cut_short: false,
            rows_scanned: 0,
        }
    }

    fn run(
        mut self,
        target: &PointTarget,
        partition: PartitionId,
        mut out: Writer,
    ) -> Result<Option<PointResult>> {
        let encoded = match target {
            PointTarget::Groups(plan) => {
                let Some(cells) = self.groups(plan)? else { return Ok(None) };
                let all = Vec::from_iter(0..cells.keys().len());
                let mut needed = finished::needed(plan, &cells, &all)?;
                cells.keys().sort(&mut needed);
                finished::write(plan, &cells, &needed, 0, partition, out)?
            }
            PointTarget::Rows(wanted) => {
                let Some(first) = self.first_rows(wanted)? else { return Ok(None) };
                out.rows(&first.best()?)?;
                out.into_bytes().into()
            }
        };
        Ok(Some(PointResult { encoded, rows_scanned: self.rows_scanned }))
    }

    fn groups(&mut self, plan: &GroupPlan) -> Result<Option<Cells>> {
        let mut pieces = Vec::new();
        while let Some(rows) = self.next_rows(Tile::next_slice)? {
            pieces.push(rows);
        }
        if self.is_cut_short {
            return Ok(None);
        }
        let mut cells = Cells::new(&plan.types, |_| false)?;
        if let Some(first) = pieces.first() {
            let rows = concat_batches(first.schema_ref(), &pieces).or_model()?;
            cells.add(&self.selection.apply(&rows)?.columns, &[])?;
        }
        Ok(Some(cells))
    }

    fn first_rows(&mut self, wanted: &RowLimit) -> Result<Option<FirstRows>> {
        let mut first = FirstRows::new(wanted);
        while !first.is_full()
            && let Some(rows) =
                self.next_rows(|tile, most_rows| first.candidates(tile, most_rows))?
        {
            let Selected { columns, rows } = self.selection.apply(&rows)?;
            first.add(columns, rows)?;
        }
        Ok((!self.is_cut_short).then_some(first))
    }

    /// The selection's input for some more rows, which `take` takes from a tile.
    fn next_rows(
        &mut self,
        take: impl Fn(&mut Tile, usize) -> Result<Slice>,
    ) -> Result<Option<RecordBatch>> {
        while let Some(mut tile) = self.next_tile()? {
            self.rows_scanned += tile.take_rows_covered() as u64;
            let most_rows = MOST_POINT_BYTES / POINT_VALUE_BYTES / self.width + 1;
            let slice = (!tile.is_finished()).then(|| take(&mut tile, most_rows)).transpose()?;
            let rows = slice.filter(|it| it.rows() > 0).map(|it| self.selection.input_of(&it));
            self.work_left = self.work_left.saturating_sub(tile.take_work() as u64);
            if !tile.is_finished() {
                self.morsels.put_back(tile);
            }
            if let Some(rows) = rows.transpose()? {
                self.bytes +=
                    self.width * batch_bytes(&rows).max(rows.num_rows() * POINT_VALUE_BYTES);
                self.is_cut_short = self.bytes > MOST_POINT_BYTES;
                return Ok((!self.is_cut_short).then_some(rows));
            }
        }
        Ok(None)
    }

    fn next_tile(&mut self) -> Result<Option<Tile>> {
        let tile = self.morsels.next_tile_if(|tile_bytes| {
            self.is_cut_short = self.grant.resize(self.bytes + tile_bytes).is_err();
            !self.is_cut_short
        })?;
        self.is_cut_short |= tile.is_some() && self.work_left == 0;
        Ok(tile.filter(|_| !self.is_cut_short))
    }
}
