//! The aggregation of a whole piece, whether its groups are few or far too many for memory.
//!
//! 1. Each core folds rows into a table of its own, or [sorts them](strategy) if that table would not pay.
//!    A table or a buffer that is full becomes a [run](run) in the order of its keys.
//! 2. If there is no run at the end, the tables are merged, and that is all.
//! 3. Otherwise samples of the runs cut the keys into ranges that fit the cache, and any core
//!    [merges](crate::fold::Merge) any range. Ranges are joined into one table if that can be sent at once.
//!    If not, the runs wait on disk, and a shuffle pulls the ranges one by one.
//!
//! A gateway learns only from a refusal that it must shuffle. So an aggregation [outlives](unclaimed) the call
//! that began it, and the next call takes it over: no row is read twice.

mod aggregator;
mod recurrence;
mod run;
mod runs;
mod strategy;
mod unclaimed;

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, Shared},
    stream,
};
use parking_lot::Mutex;
use tallyfold_host::{Place, Work};
use tallyfold_model::{Result, Span};
use tallyfold_sql::SmallSide;
use tallyfold_store::Morsels;
use tokio_util::sync::CancellationToken;

use self::aggregator::Aggregator;
pub use self::{
    runs::Runs,
    unclaimed::{Subject, Unclaimed},
};
use super::{Worker, export::Export, scan::Scanner};
use crate::{
    fold::Cells,
    memory::{Grant, too_many_groups},
    tree::Tree,
};

/// The first range is taken to have at most so many times the groups of the others.
const UNEVENNESS: f64 = 1.5;

/// What an aggregation starts from.
pub struct Input {
    pub subject: Subject,
    pub export: Arc<Export>,
    /// What a rollup has given.
    pub cells: Cells,
    /// The rows that it lacks, each with the span that their scan is scheduled as.
    pub scans: Vec<(Span, Morsels)>,
    pub sides: Vec<Arc<SmallSide>>,
    /// If so, its caller is refused as soon as the groups are too many to be sent at once.
    pub sends_every_group: bool,
    /// Its turn at spilling, if it is begun for a shuffle.
    pub permit: Option<Place>,
}

pub struct Aggregation {
    subject: Subject,
    progress: Arc<Progress>,
    /// Gives how many rows it has read.
    scan: Shared<BoxFuture<'static, Result<u64>>>,
}

/// What the cores of one aggregation share.
struct Progress {
    tree: Tree,
    scanner: Scanner,
    export: Arc<Export>,
    sends_every_group: bool,
    /// At most how many rows the scan reads.
    most_rows: u64,
    sorted_rows: AtomicUsize,
    runs: OnceLock<Arc<Runs>>,
    /// After the scan, the groups that are in no run.
    table: Mutex<Option<Cells>>,
    /// For that table, and for the first core's until then.
    grant: Arc<Grant>,
    /// With this the first core has memory beside the pool.
    permit: OnceLock<Place>,
    /// Cancelled once the groups are known to need a shuffle.
    needs_shuffle: CancellationToken,
    /// Whether they are so many that they may yet.
    is_large: AtomicBool,
}

impl Progress {
    fn runs(&self) -> &Arc<Runs> {
        self.runs.get_or_init(|| Arc::new(Runs::new(&self.tree, &self.export.folder)))
    }

    /// Whether all groups will end up in runs.
    fn is_partitioned(&self) -> bool {
        self.runs.get().is_some() || self.needs_shuffle.is_cancelled()
    }

    /// There are at least so many groups.
    fn note_groups(&self, groups: usize) {
        if self.sends_every_group && self.export.check_groups(groups).is_err() {
            self.needs_shuffle.cancel();
        }
    }

    /// The pool is empty. Says whether the aggregation has a permit to go on without it.
    fn outgrow_pool(&self) -> bool {
        self.needs_shuffle.cancel();
        self.permit.get().is_some()
            || self.tree.memory.spilling.try_enter(1).is_some_and(|it| self.permit.set(it).is_ok())
    }
}

impl Aggregation {
    /// It runs only while somebody waits for it.
    pub fn new(worker: &Worker, input: Input) -> Self {
        let Input { subject, export, cells, scans, sides, sends_every_group, permit } = input;
        let progress = Arc::new(Progress {
            tree: worker.tree.clone(),
            scanner: worker.scanner.clone(),
            export,
            sends_every_group,
            most_rows: scans.iter().map(|(_, rows)| rows.most_rows()).fold(0, u64::saturating_add),
            sorted_rows: AtomicUsize::new(0),
            runs: OnceLock::new(),
            table: Mutex::new(None),
            grant: Arc::new(worker.tree.memory.grant()),
            permit: permit.map_or_else(OnceLock::new, OnceLock::from),
            needs_shuffle: CancellationToken::new(),
            is_large: AtomicBool::new(false),
        });
        if progress.permit.get().is_some() {
            progress.needs_shuffle.cancel();
        }
        let shared = progress.clone();
        let scan = async move {
            let (mut fold, mut rows_read) = (Aggregator::first(&shared, cells), 0);
            for (scheduled_as, rows) in scans {
                let rows_of_scan;
                (fold, rows_of_scan) = shared.scanner.fold(scheduled_as, fold, rows, Ok).await?;
                rows_read += rows_of_scan;
            }
            drop(sides);
            let is_brief = !super::scan::Fold::spills(&fold);
            let table = shared.tree.host.compute_unless(is_brief, || fold.finish()).await?;
            *shared.table.lock() = Some(table);
            Ok(rows_read)
        };
        Self { subject, progress, scan: Work::inherit(scan).boxed().shared() }
    }

    /// All groups in one table, and how many rows were read. It fails with `TooLarge` if they need a shuffle.
    /// `check` may say so too, given a part of the groups and how many times more there are in all.
    pub async fn gathered(
        &self,
        check: impl FnOnce(&Cells, f64) -> Result<()> + Send + 'static,
    ) -> Result<(Cells, u64)> {
        let Progress { needs_shuffle, table, runs, .. } = &*self.progress;
        let scan = needs_shuffle.run_until_cancelled(self.scan.clone()).await;
        let rows_read =
            scan.filter(|_| !needs_shuffle.is_cancelled()).ok_or_else(too_many_groups)??;
        let Some(runs) = runs.get().filter(|runs| runs.bytes() > 0) else {
            return Ok((table.lock().take().expect("the scan has left a table"), rows_read));
        };
        let joined = self.joined(runs, check).await;
        if joined.is_err() {
            needs_shuffle.cancel();
            self.progress.grant.resize(0)?;
        }
        joined.inspect(|_| runs.clear()).map(|cells| (cells, rows_read))
    }

    async fn joined(
        &self,
        runs: &Arc<Runs>,
        check: impl FnOnce(&Cells, f64) -> Result<()> + Send + 'static,
    ) -> Result<Cells> {
        let Progress { tree, scanner, grant, export, .. } = &*self.progress;
        let mut ranges = runs.ranges().into_iter();
        let range_bytes = runs.bytes() / ranges.len();
        let times = (ranges.len() as f64 / UNEVENNESS).max(1.0);
        let (from, first) = (runs.clone(), ranges.next().expect("there is always a range"));
        let first = move || from.read(&first).and_then(|it| check(&it, times).map(|()| it));
        let mut tables = vec![tree.shuffle_step(range_bytes, first).await?];
        grant.resize((tables[0].heap_bytes() as f64 * times) as usize)?;
        let read = |range| {
            let runs = runs.clone();
            tree.shuffle_step(range_bytes, move || runs.read(&range))
        };
        let mut rest = stream::iter(ranges).map(read).buffered(tree.host.background_width());
        while let Some(table) = rest.try_next().await? {
            tables.push(table);
            grant.resize(tables.iter().map(Cells::heap_bytes).sum())?;
            scanner.note_progress();
        }
        let empty = export.folder.empty()?;
        tree.host.compute(move || empty.joined(tables)).await
    }

    /// Takes back what [`Self::gathered`] gave, for another call of the same query.
    pub fn put_back(&self, cells: Cells) {
        *self.progress.table.lock() = Some(cells);
        self.progress.is_large.store(true, Relaxed);
    }

    /// All groups in runs on disk, and how many rows were read.
    pub async fn spilled(self) -> Result<(Arc<Runs>, u64)> {
        let Self { progress, scan, .. } = self;
        progress.needs_shuffle.cancel();
        let rows_read = scan.await?;
        let table = progress.table.lock().take().expect("the scan has left a table");
        let (bytes, runs) = (table.heap_bytes(), progress.runs().clone());
        let spill = move || runs.add_table(&table).and_then(|()| runs.spill()).map(|()| runs);
        let runs = progress.tree.shuffle_step(bytes, spill).await?;
        progress.grant.resize(0)?;
        let runs = runs.condensed(&progress.export, || progress.scanner.note_progress()).await?;
        Ok((runs, rows_read))
    }

    /// Whether its query is likely to ask for it again, once the call that began it has ended.
    fn is_worth_keeping(&self) -> bool {
        let has_failed = self.scan.peek().is_some_and(Result::is_err);
        !has_failed && (self.progress.is_partitioned() || self.progress.is_large.load(Relaxed))
    }
}
