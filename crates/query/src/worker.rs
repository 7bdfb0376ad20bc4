//! A worker's side of a question: fold its own shards, and merge others' partials.

use std::{sync::Arc, time::Duration};

use arrow::{
    array::{AsArray, BooleanArray, RecordBatch},
    compute::filter_record_batch,
    datatypes::TimestampMicrosecondType,
};
use tallyfold_host::{Admitted, Backlog, Host};
use tallyfold_ledger::Follower;
use tallyfold_model::{Code, Coverage, Error, Result, Snapshot, Span, TimeSpan};
use tallyfold_net::Net;
use tallyfold_sql::Planner;
use tallyfold_store::{Scan, ShardReader, Store};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    QueryConfig,
    error::OrModelError,
    hedge::Hedger,
    messages::{Fold, Folded, Merge, Probe, Pulse},
    partial::{Draft, Partial},
    plan::Plan,
    rollup::{Rollups, Taken},
    scan::{Appetite, Scanner},
    tree::{Gathered, Tree},
};

/// How long a worker that is behind keeps a question waiting. The asker hedges long before.
const CATCH_UP: Duration = Duration::from_millis(1500);

/// Serves the parts of questions that gateways and other workers hand to this node.
pub struct Worker {
    tree: Tree,
    scanner: Scanner,
    store: Store,
    follower: Follower,
    planner: Arc<Planner>,
    rollups: Arc<Rollups>,
    running: Semaphore,
    /// The folds that no rollup serves.
    scans: Backlog,
}

impl Worker {
    /// Starts answering, and keeping rollups.
    pub fn start(
        host: Host,
        net: Net,
        store: Store,
        follower: Follower,
        planner: Arc<Planner>,
        config: QueryConfig,
    ) {
        let scanner = Scanner::new(host.clone());
        let rollups = Arc::new(Rollups::new(
            host.clone(),
            scanner.clone(),
            planner.clone(),
            config.rollups_budget_bytes,
        ));
        host.spawn(rollups.clone().keep_up(store.clone(), follower.clone()));
        let (running, scans) = (Semaphore::new(config.most_running), Backlog::default());
        let tree = Tree { host, hedger: Hedger::new(net.clone()), config };
        let worker =
            Arc::new(Self { tree, scanner, store, follower, planner, rollups, running, scans });
        let (folder, merger) = (worker.clone(), worker.clone());
        net.serve(move |_, request| folder.clone().fold(request));
        net.serve(move |_, request| merger.clone().merge(request));
        net.serve(move |_, probe| std::future::ready(Ok(worker.pulse(probe))));
    }

    fn pulse(&self, Probe(shard): Probe) -> Pulse {
        let is_caught_up =
            shard.is_none_or(|(shard, through)| self.store.followed(shard) >= through);
        Pulse { is_caught_up, progress: self.scanner.progress() }
    }

    fn admit(&self) -> Result<SemaphorePermit<'_>> {
        let full = format!("{} is running too many queries", self.tree.hedger.me());
        self.running.try_acquire().map_err(|_| Error::new(Code::Overloaded, full))
    }

    fn admit_scan(&self) -> Result<Admitted<'_>> {
        let behind = || format!("{} is behind with its scans", self.tree.hedger.me());
        self.scans.admit().ok_or_else(|| Error::new(Code::Overloaded, behind()))
    }

    fn compile(&self, fragment: &[u8]) -> Result<Arc<Plan>> {
        let catalog = self.follower.catalog();
        let fragment =
            self.planner.decode(fragment, &catalog).map_err(|error| match error.code {
                // The asker's catalog may be newer than ours.
                Code::UnknownTable => Error::unavailable(error.message),
                _ => error,
            })?;
        let table = catalog.tables[&fragment.table].clone();
        Plan::compile(&self.planner, table, fragment).map(Arc::new)
    }

    async fn merge(self: Arc<Self>, Merge { pieces, fragment }: Merge) -> Result<Folded> {
        let _running = self.admit()?;
        let (plan, layout) = (self.compile(&fragment)?, self.follower.layout());
        let gathered = self.tree.gather(&plan, &layout, &pieces, Gathered::nothing(&plan)?).await?;
        self.reply(gathered.partial, gathered.bytes_moved).await
    }

    async fn fold(self: Arc<Self>, Fold { shard, piece, fragment }: Fold) -> Result<Folded> {
        let _running = self.admit()?;
        self.follower.expect(piece.through);
        let reader = self.store.reader(shard, piece.through, piece.batches);
        let behind = format!("{} has not caught up with {shard}", self.tree.hedger.me());
        let reader = tokio::time::timeout(CATCH_UP, reader).await;
        let reader = reader.map_err(|_| Error::unavailable(behind))??;
        let plan = self.compile(&fragment)?;

        let (mut draft, mut after) = (Draft::new(&plan)?, Snapshot::EMPTY);
        let taken = self.rollups.take(&plan, shard, piece.through).await?;
        let _admitted = taken.is_none().then(|| self.admit_scan()).transpose()?;
        if let Some(Taken { cells, through, edges }) = taken {
            (draft, after) = (Draft::from_cells(&plan, cells), through);
            for edge in edges {
                draft = self.scan(&plan, draft, &reader, Span::through(after), Some(edge)).await?;
            }
        }
        let rest = Span { after, through: piece.through };
        let draft = self.scan(&plan, draft, &reader, rest, None).await?;
        self.reply(draft.seal(Coverage::of(shard.partition, Span::through(piece.through))), 0).await
    }

    /// Folds in the rows of some batches: all that the plan wants, or only those in `edge`.
    async fn scan(
        &self,
        plan: &Plan,
        draft: Draft,
        reader: &ShardReader,
        span: Span,
        edge: Option<TimeSpan>,
    ) -> Result<Draft> {
        let mut columns = plan.selection.reads.clone();
        columns.extend(plan.table.spec.time_column.filter(|_| edge.is_some()));
        let times = edge.or(plan.region.times);
        let scan = Scan { span, times, keys: plan.region.keys.clone(), columns };
        let rows = reader.scan(scan, &plan.table.spec.arrow_schema());
        let config = self.tree.config.clone();
        let add = move |draft: &mut Draft, batch| {
            draft.add(&match edge {
                Some(edge) => within(batch, edge)?,
                None => batch,
            })?;
            config.check_groups(draft.heap_bytes())?;
            Ok(if draft.is_full() { Appetite::Enough } else { Appetite::More })
        };
        self.scanner.fold(draft, rows, add).await
    }

    async fn reply(&self, partial: Partial, bytes_below: u64) -> Result<Folded> {
        let encode = move || {
            Ok(Folded {
                states: partial.encode()?,
                coverage: partial.coverage().clone(),
                bytes_below,
            })
        };
        self.tree.host.compute(encode).await
    }
}

/// The rows whose last column, a time, lies in the span; without that column.
fn within(mut batch: RecordBatch, span: TimeSpan) -> Result<RecordBatch> {
    let times = batch.remove_column(batch.num_columns() - 1);
    let times = times.as_primitive::<TimestampMicrosecondType>();
    let inside = BooleanArray::from_unary(times, |time| (span.first..=span.last).contains(&time));
    filter_record_batch(&batch, &inside).or_model()
}
