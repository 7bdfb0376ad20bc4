//! Folds a shard's expiring rows into the batches of a view's state table.
//!
//! Every replica must make the very same batches, however its files are laid out and whatever memory it
//! has. So the states are ones that the order of the rows cannot show in, groups leave in the order of
//! their keys, and only their contents decide where a batch ends. If the groups do not fit in memory, a
//! pass keeps those with the least keys, and the next pass goes on from there.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch},
    compute::concat_batches,
    row::{OwnedRow, RowConverter, Rows, SortField},
};
use futures::{
    StreamExt, TryFutureExt,
    stream::{self, BoxStream},
};
use tallyfold_codec::{Condition, Expression, Tile};
use tallyfold_host::{Class, Work};
use tallyfold_ledger::{ExpiringRows, FoldedPart};
use tallyfold_model::{Error, Result, Snapshot, Table};
use tallyfold_sql::{Shape, row_hashes};
use tallyfold_store::ShardReader;
use tallyfold_summary::Statistic;
use tokio::sync::Notify;

use super::{
    Worker,
    folder::{Folder, rows_for},
    scan::{Appetite, Fold},
};
use crate::{
    error::OrModelError,
    fold::{Cells, batch_of},
    memory::Grant,
    plan::Plan,
};

/// A batch ends with this many rows, or with the row that takes its texts past this size. Replicas that
/// differ in these make other batches, and then cannot agree.
const BATCH_ROWS: usize = 1 << 16;
const BATCH_TEXT_BYTES: usize = 4 << 20;
/// So many groups are turned into rows at a time.
const GROUPS_AT_ONCE: usize = 1 << 13;

impl Worker {
    /// The batches that a state table gains when some rows expire, from a part of them. `progress` is
    /// notified of each tile that is read.
    pub fn fold_expiring(
        self: Arc<Self>,
        rows: ExpiringRows,
        part: FoldedPart,
        states: Arc<Table>,
        progress: Arc<Notify>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let batches = Batches::begin(self, rows, part, states, progress).map_ok(|batches| {
            stream::try_unfold(batches, |mut batches| async move {
                Ok(batches.next().await?.map(|it| (it, batches)))
            })
        });
        Work::new(Class::Scan).read(batches.try_flatten_stream().boxed()).boxed()
    }
}

/// What all the passes over some expiring rows share.
struct Job {
    worker: Arc<Worker>,
    rows: ExpiringRows,
    part: FoldedPart,
    reader: ShardReader,
    plan: Plan,
    folder: Folder,
    /// What each column of states holds.
    columns: Vec<Statistic>,
    states: Arc<Table>,
    keys: RowConverter,
    progress: Arc<Notify>,
}

struct Batches {
    job: Arc<Job>,
    /// The groups of the last pass.
    cells: Arc<Cells>,
    /// Those that have yet to leave, with the greatest key first.
    waiting: Vec<usize>,
    grant: Option<Grant>,
    /// Present while a pass is still to be made: its least key, unless it is the first.
    next_pass: Option<Option<OwnedRow>>,
    /// The rows that the last batch had no room for.
    rest: Option<RecordBatch>,
}

impl Batches {
    async fn begin(
        worker: Arc<Worker>,
        rows: ExpiringRows,
        part: FoldedPart,
        states: Arc<Table>,
        progress: Arc<Notify>,
    ) -> Result<Self> {
        let ExpiringRows { shard, through, batches, generation, .. } = rows;
        worker.follower.expect(through.max(generation.last_loss.unwrap_or_default()));
        let reader = worker
            .readiness
            .reader((generation.watermark, Snapshot::EMPTY), shard, through, batches)
            .await
            .transpose()?;
        let reader = reader
            .ok_or_else(|| Error::unavailable(format!("it has not caught up with {shard}")))?;
        let table = worker.table_in(&worker.follower.catalog(), shard.table)?;
        let mut fragment = worker.planner.state_fragment(&states, &table)?;
        fragment.keep_to(worker.net.versions().usable());
        let Shape::Groups { measures, .. } = &mut fragment.shape else {
            return Err(Error::met_a_bug());
        };
        let columns = Vec::from_iter(measures.iter().map(|it| it.statistic.clone()));
        measures.iter_mut().for_each(|it| it.statistic = it.statistic.order_independent());
        let mut plan = Plan::compile(&worker.planner, table, fragment)?;
        if part.divisor > 1 {
            plan.conditions.push(is_in_part(part, plan.selection.reads.clone()));
        }
        let groups = plan.groups().ok_or_else(Error::met_a_bug)?;
        let folder = Folder::new(groups, vec![None; groups.types.states.len()]);
        let keys =
            RowConverter::new(groups.types.keys.iter().cloned().map(SortField::new).collect())
                .or_model()?;
        let cells = Arc::new(folder.empty()?);
        let job = Arc::new(Job {
            worker,
            rows,
            part,
            reader,
            plan,
            folder,
            columns,
            states,
            keys,
            progress,
        });
        Ok(Self { job, cells, waiting: Vec::new(), grant: None, next_pass: Some(None), rest: None })
    }

    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let (mut pieces, mut rows, mut text_bytes) = (Vec::new(), 0, 0);
        while let Some(piece) = self.next_rows().await? {
            let texts =
                Vec::from_iter(piece.columns().iter().filter_map(|it| it.as_string_opt::<i32>()));
            let last = (0..piece.num_rows()).find(|&row| {
                rows += 1;
                text_bytes += texts
                    .iter()
                    .filter(|it| it.is_valid(row))
                    .map(|it| it.value(row).len())
                    .sum::<usize>();
                rows == BATCH_ROWS || text_bytes >= BATCH_TEXT_BYTES
            });
            let taken = last.map_or(piece.num_rows(), |last| last + 1);
            pieces.push(piece.slice(0, taken));
            if last.is_some() {
                self.rest = Some(piece.slice(taken, piece.num_rows() - taken));
                break;
            }
        }
        (rows > 0).then(|| concat_batches(&pieces[0].schema(), &pieces).or_model()).transpose()
    }

    async fn next_rows(&mut self) -> Result<Option<RecordBatch>> {
        if self.rest.is_some() {
            return Ok(self.rest.take());
        }
        while self.waiting.is_empty() {
            let Some(from) = self.next_pass.take() else { return Ok(None) };
            self.pass(from).await?;
        }
        let mut groups = self.waiting.split_off(self.waiting.len().saturating_sub(GROUPS_AT_ONCE));
        groups.reverse();
        let (job, cells) = (self.job.clone(), self.cells.clone());
        self.job.worker.tree.host.bulk(move || job.rows_of(&cells, &groups)).await.map(Some)
    }

    async fn pass(&mut self, from: Option<OwnedRow>) -> Result<()> {
        let Job { worker, rows, reader, plan, folder, .. } = &*self.job;
        (self.cells, self.grant) = (Arc::new(folder.empty()?), None);
        let span = self.job.part.span;
        let grant = worker.tree.memory.grant();
        let mut pass = Pass {
            job: self.job.clone(),
            cells: folder.empty()?,
            from,
            until: None,
            grant,
            trimmed_bytes: 0,
        };
        let [going, staying] = reader.split_at(rows.limit);
        if plan.table.spec.expires_by_row() {
            let morsels = rows_for(plan, &staying, span, Some(rows.limit.times_below()));
            pass = worker.scanner.fold(span, pass, morsels, Ok).await?.0;
        }
        // A row without a time goes with its batch.
        let morsels = rows_for(plan, &going, span, None);
        let sorted = |pass: Pass| Ok((pass.sorted()?.0, pass));
        let ((mut groups, pass), _) = worker.scanner.fold(span, pass, morsels, sorted).await?;
        groups.reverse();
        (self.cells, self.waiting, self.grant) = (Arc::new(pass.cells), groups, Some(pass.grant));
        self.next_pass = pass.until.map(Some);
        reader.check_generation()
    }
}

/// The condition that the hash of some columns puts a row in a part.
fn is_in_part(part: FoldedPart, mut columns: Vec<usize>) -> Condition {
    columns.sort_unstable();
    Condition::new(Expression::new(columns, move |values, rows| {
        let hashes = if values.is_empty() { vec![0; rows] } else { row_hashes(&values)? };
        let is_in = |hash: u128| hash as u16 % part.divisor == part.remainder;
        Ok(Arc::new(BooleanArray::from(Vec::from_iter(hashes.into_iter().map(is_in)))))
    }))
}

impl Job {
    fn rows_of(&self, cells: &Cells, groups: &[usize]) -> Result<RecordBatch> {
        let mut columns: Vec<ArrayRef> = cells.keys().columns(groups)?;
        columns.retain(|_| self.plan.has_group_by());
        for (column, (_, state)) in self.columns.iter().zip(&self.folder.plan.grouping.statistics) {
            columns.push(cells.states()[*state].summaries().stored_column(column, groups)?);
        }
        batch_of(&self.states.spec.arrow_schema(), columns, groups.len())
    }
}

/// One scan, for the groups within a range of keys.
struct Pass {
    job: Arc<Job>,
    /// Those outside the range may lack rows, and are thrown away.
    cells: Cells,
    from: Option<OwnedRow>,
    /// The range ends before this key. It is lowered whenever memory runs out.
    until: Option<OwnedRow>,
    grant: Grant,
    /// What the cells took when they were last trimmed.
    trimmed_bytes: usize,
}

impl Pass {
    /// The groups within the range, in the order of their keys, and the keys of all groups.
    fn sorted(&self) -> Result<(Vec<usize>, Rows)> {
        let keys = self.job.keys.convert_columns(&self.cells.keys().all()?).or_model()?;
        let is_within = |&group: &usize| {
            self.from.as_ref().is_none_or(|from| from.row() <= keys.row(group))
                && self.until.as_ref().is_none_or(|until| keys.row(group) < until.row())
        };
        let mut groups = Vec::from_iter((0..keys.num_rows()).filter(is_within));
        groups.sort_by_key(|&group| keys.row(group));
        Ok((groups, keys))
    }

    /// Keeps the first groups of the range that take half the memory, and at least one.
    fn trim(&mut self) -> Result<()> {
        let ((mut groups, keys), sizes) = (self.sorted()?, self.cells.sizes());
        let mut room = sizes.iter().sum::<usize>() / 2;
        let fitting = groups
            .iter()
            .take_while(|&&group| room.checked_sub(sizes[group]).map(|left| room = left).is_some());
        let kept = fitting.count().max(1);
        if let Some(&next) = groups.get(kept) {
            self.until = Some(keys.row(next).owned());
            groups.truncate(kept);
        }
        let mut cells = self.job.folder.empty()?;
        cells.merge_some(&self.cells, &groups)?;
        (self.trimmed_bytes, self.cells) = (cells.heap_bytes(), cells);
        self.job.worker.tree.memory.check_slice(self.trimmed_bytes)
    }
}

impl Fold for Pass {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        self.job.folder.add(&mut self.cells, tile, most_rows)?;
        self.job.progress.notify_one();
        let bytes = self.cells.heap_bytes();
        // However busy the pool is, a pass may take one slice, or the passes would be countless.
        let least_bytes = self.job.worker.tree.config.slice_bytes.max(self.trimmed_bytes / 2 * 3);
        if !self.grant.resize_modestly(bytes) && least_bytes < bytes {
            self.trim()?;
        }
        Ok(Appetite::More)
    }

    /// Nobody waits for an expiry, so it takes one core.
    fn fork(&self, _: usize) -> Result<Option<Self>> {
        Ok(None)
    }

    fn absorb(&mut self, _: Self) -> Result<()> {
        unreachable!("it has no forks")
    }

    fn heap_bytes(&self) -> usize {
        self.cells.heap_bytes()
    }
}
