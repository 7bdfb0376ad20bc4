//! A worker's side of a query: fold its own shards, and merge others' partials.
//!
//! All else that it keeps (rollups, key dictionaries, memos, plans, lists of strays) is a shortcut,
//! and is made again from its rows or fetched again from the gateway. So any replica can take over a
//! cached partial at any point.

mod aggregation;
mod aggregation_bypass;
mod cursors;
mod dictionary;
mod expiring;
mod export;
mod export_removals;
mod focus;
mod folder;
mod folds;
mod holders;
mod known;
mod margin;
mod memo;
mod memos;
mod piece;
mod pins;
mod point;
mod readiness;
mod revision;
mod rollup;
mod scan;
mod side_changes;
mod sides;
mod sort_fold;
mod spilled;
mod stored_sides;
mod strays;
mod summaries;
mod venn;
mod whole;

use std::sync::Arc;

use futures::{FutureExt, future::try_join};
use tallyfold_host::{Admitted, Backlog, Class, Host, Turn, aside, rest};
use tallyfold_ledger::Follower;
use tallyfold_model::{Catalog, Code, Error, Result, Shard, Snapshot, Table, TableId, Version};
use tallyfold_net::Net;
use tallyfold_sql::{Fragment, Planner, Weight};
use tallyfold_store::{ShardReader, Store};
use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) use self::rollup::RollupPlan;
use self::{
    aggregation::Unclaimed,
    cursors::Cursors,
    memos::Memos,
    piece::Folding,
    pins::PinnedReaders,
    point::PointPlans,
    readiness::Readiness,
    scan::Scanner,
    sides::{ShardScan, SideShares, sides_for},
    spilled::SpillStore,
    strays::StrayLists,
    summaries::{Maintenance, ShardSummaries, Summaries},
};
pub use self::{aggregation_bypass::AggregationBypass, scan::ScanConfig, summaries::SummaryConfig};
use crate::{
    Memory, QueryConfig,
    cache_budget::CacheBudget,
    error::contained,
    log::{Log, QueryId},
    merger::write_rows,
    messages::{
        DirectoryRefresh, Fold, FoldWithStrays, Folded, Health, Listed, Merge, MergeSlice, Merged,
        OpenRows, Origin, Piece, Probe, Pulse, Recall, RowWatermark, SpillGroups, Task, Wording,
    },
    partial::encode_no_groups,
    plan::Plan,
    point::PointQuery,
    recent::Recent,
    scheduled::serve_scheduled,
    tree::{Gathered, Tree},
    tuning::worker::{BUSY_AFTER, HOUSEKEEPING, MOST_PLANS, PLANS_BYTES, RECALL_TIMEOUT},
};

/// Serves the parts of queries that gateways and other workers hand to this node.
pub struct Worker {
    tree: Tree,
    net: Net,
    scanner: Scanner,
    follower: Follower,
    planner: Arc<Planner>,
    readiness: Readiness,
    summaries: Summaries,
    memos: Memos,
    plans: Recent<(Origin, u32), Arc<Plan>>,
    point_plans: PointPlans,
    strays: StrayLists,
    side_shares: SideShares,
    unclaimed: Unclaimed,
    lot: SpillStore,
    cursors: Cursors,
    pins: PinnedReaders,
    running: Semaphore,
    /// The folds that no rollup serves.
    scans: Backlog,
    /// The folds that have the low priority of scans, from their arrival on.
    unhurried: Backlog,
    log: Log,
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
        memory: Arc<Memory>,
    ) -> Arc<Self> {
        let scanner = Scanner::new(host.clone(), config.scans);
        let worker = Arc::new(Self {
            readiness: Readiness::new(store.clone()),
            summaries: Summaries::new(
                host.clone(),
                store.clone(),
                scanner.clone(),
                planner.clone(),
                &config,
            ),
            memos: Memos::new(CacheBudget::new(config.cache_budget_bytes, &memory)),
            plans: Recent::new(PLANS_BYTES),
            point_plans: PointPlans::default(),
            strays: StrayLists::new(net.clone(), follower.clone()),
            side_shares: SideShares::default(),
            unclaimed: Unclaimed::default(),
            lot: SpillStore::default(),
            cursors: Cursors::default(),
            pins: PinnedReaders::default(),
            running: Semaphore::new(config.most_running),
            scans: Backlog::default(),
            unhurried: Backlog::default(),
            log: Log::new(),
            tree: Tree::new(host.clone(), net.clone(), config, memory),
            net: net.clone(),
            scanner,
            follower,
            planner,
        });
        host.spawn(worker.clone().keep_house());
        host.spawn(worker.clone().maintain_summaries());
        let [folder, learner, merger, counter] = [(); 4].map(|()| worker.clone());
        serve_scheduled(&net, &host, move |request: Fold| {
            let mut line = folder.log.begin(request.task.query(), "fold", None);
            folder.clone().fold(request).map(move |folded| line.note(folded))
        });
        serve_scheduled(&net, &host, move |FoldWithStrays(request, new)| {
            // This comes first, since the folds that follow it name the same strays and bring none.
            learner.strays.learn(&request.task, request.piece.partition, &new);
            let mut line = learner.log.begin(request.task.query(), "fold", None);
            learner.clone().fold(request).map(move |folded| line.note(folded))
        });
        serve_scheduled(&net, &host, move |request: Merge| {
            let mut line = merger.log.begin(request.0.query(), "merge", None);
            merger.clone().merge(request).map(move |merged| line.note(merged))
        });
        serve_scheduled(&net, &host, move |request| counter.clone().directory_refresh(request));
        let [spiller, keeper, server, slicer] = [(); 4].map(|()| worker.clone());
        serve_scheduled(&net, &host, move |request: SpillGroups| {
            let mut line = spiller.log.begin(request.1.query(), "park", None);
            spiller.clone().spill_groups(request).map(move |metadata| line.note(metadata))
        });
        serve_scheduled(&net, &host, move |request| {
            keeper.lot.keep(request);
            keeper.cursors.keep(request);
            keeper.pins.keep(request);
            std::future::ready(Ok(()))
        });
        serve_scheduled(&net, &host, move |request| server.clone().pull(request));
        serve_scheduled(&net, &host, move |request| slicer.clone().merge_slice(request));
        let [opener, reader, lister] = [(); 3].map(|()| worker.clone());
        serve_scheduled(&net, &host, move |request| lister.clone().side_changes(request));
        serve_scheduled(&net, &host, move |request: OpenRows| {
            let mut line = opener.log.begin(request.task.query(), "sort", None);
            opener.clone().open_rows(request).map(move |page| line.note(page))
        });
        serve_scheduled(&net, &host, move |request| reader.clone().next_rows(request));
        let [finder, pinner] = [(); 2].map(|()| worker.clone());
        serve_scheduled(&net, &host, move |request| {
            let pinner = pinner.clone();
            async move { pinner.pin_shard(request).await }
        });
        serve_scheduled(&net, &host, move |request| finder.clone().find_holders(request));
        let finder = worker.clone();
        serve_scheduled(&net, &host, move |query: PointQuery| {
            let id = QueryId { gateway: query.gateway, serial: query.serial };
            let mut line = finder.log.begin(id, "point query", None);
            finder.clone().point_query(query).map(move |result| line.note(result))
        });
        net.serve_with(worker.clone(), |worker, _, probe| {
            std::future::ready(Ok(worker.pulse(probe)))
        });
        worker
    }

    async fn keep_house(self: Arc<Self>) {
        SpillStore::sweep(&self.tree.host).await;
        loop {
            rest(HOUSEKEEPING).await;
            let forgetting = async {
                self.memos.forget_idle();
                self.plans.forget_idle();
                self.strays.forget_idle();
                self.planner.sides().forget_idle();
                self.lot.forget_idle();
                self.cursors.forget_idle();
                self.pins.forget_idle();
            };
            contained(forgetting).await.ok();
        }
    }

    async fn maintain_summaries(self: Arc<Self>) {
        let mut maintenance = Maintenance::new(&self.summaries);
        loop {
            maintenance.rest().await;
            if contained(maintenance.round(&self.follower.catalog())).await.is_err() {
                tracing::warn!("the maintenance of summaries has panicked, and goes on");
            }
            self.readiness.note_warm(maintenance.warm());
        }
    }

    fn pulse(&self, Probe(shard): Probe) -> Pulse {
        shard.into_iter().for_each(|(_, through)| self.follower.expect(through));
        let health = shard.map_or(Health::Fit, |(it, through)| self.readiness.health(it, through));
        let is_slow = self.unhurried.is_held_up() && self.net.versions().has(Version::V13);
        let health = if is_slow { health.min(Health::Slow) } else { health };
        Pulse { health, progress: self.scanner.progress() }
    }

    fn admit(&self) -> Result<SemaphorePermit<'_>> {
        let full = |_| format!("{} is running too many queries", self.net.me());
        self.running.try_acquire().map_err(|error| Error::new(Code::Overloaded, full(error)))
    }

    /// Its gateway has admitted it, so it is refused only if another replica would serve it better.
    fn admit_scan(&self, may_decline: bool) -> Result<Admitted<'_>> {
        if may_decline && self.scans.oldest() >= BUSY_AFTER {
            let behind = format!("{} is behind with its scans", self.net.me());
            return Err(Error::new(Code::Overloaded, behind));
        }
        Ok(self.scans.track())
    }

    async fn reader(
        &self,
        (watermark, erased): (RowWatermark, Snapshot),
        shard: Shard,
        through: Snapshot,
        batches: u64,
    ) -> Result<ShardReader> {
        self.follower.expect(through);
        self.readiness.reader((watermark.get(), erased), shard, through, batches).await.ok_or_else(
            || Error::unavailable(format!("{} has not caught up with {shard}", self.net.me())),
        )?
    }

    async fn summaries(&self, shard: Shard, reader: &ShardReader) -> Result<Arc<ShardSummaries>> {
        let catalog = self.follower.catalog();
        let table = self.table_in(&catalog, shard.table)?;
        Ok(self.summaries.of(shard, reader, &catalog, &table).await)
    }

    /// The caller's catalog may be newer than ours, so an unknown table is no fault of the query.
    fn table_in(&self, catalog: &Catalog, id: TableId) -> Result<Arc<Table>> {
        catalog.tables.get(&id).cloned().ok_or_else(|| {
            Error::unavailable(format!("{} does not know table {id}", self.net.me()))
        })
    }

    /// Positions become names and names become positions again, so the table must be that of the catalog.
    async fn compile(&self, catalog: &Catalog, table: &Arc<Table>, encoded: &[u8]) -> Result<Plan> {
        let decoding = async { self.planner.decode(encoded, catalog) };
        let fragment = aside(Fragment::is_slow_to_decode(encoded.len()), decoding).await?;
        if fragment.table != table.id {
            return Err(Error::corrupt("a task and its fragment name different tables"));
        }
        let weight = Weight::of([&fragment]);
        let _reserved = self.planner.sandboxed().reserve(weight).await?;
        let compiling = async { Plan::compile(&self.planner, table.clone(), fragment) };
        aside(weight.is_heavy(), compiling).await
    }

    async fn plan(&self, task: &Task) -> Result<Arc<Plan>> {
        let catalog = self.follower.catalog();
        let table = self.table_in(&catalog, task.table)?;
        let compile = async |encoded: &[u8]| self.compile(&catalog, &table, encoded).await;
        let number = match &task.fragment {
            Wording::Spelled(encoded)
            | Wording::Focused(encoded, _)
            | Wording::WithSuperseded(encoded)
            | Wording::Outlasting(encoded, _) => {
                return compile(encoded).await.map(Arc::new);
            }
            Wording::Counted(encoded) => return compile(encoded).await?.counting().map(Arc::new),
            Wording::Regrouped(encoded, regrouping) => {
                let plan = compile(encoded).await?;
                return plan.regrouped(&self.planner, regrouping.clone()).map(Arc::new);
            }
            Wording::Numbered(number) => *number,
        };
        if let Some(plan) = self.plans.get(&(task.origin, number)).filter(|it| it.table == table) {
            return Ok(plan);
        }
        let recall = Recall(task.origin, number);
        let encoded = self.net.call(task.origin.gateway, &recall, RECALL_TIMEOUT).await?;
        let plan = Arc::new(compile(&encoded).await?);
        self.plans.put(
            (task.origin, number),
            plan.clone(),
            plan.heap_bytes().max(PLANS_BYTES / MOST_PLANS),
        );
        Ok(plan)
    }

    /// Gives nothing if it is overloaded and may decline. On an error the caller's hedge would take this
    /// very request to the next replica, and the last of them would be free to decline it too.
    async fn fold(
        self: Arc<Self>,
        Fold { task, piece, may_decline }: Fold,
    ) -> Result<Option<Folded>> {
        let _running = self.admit()?;
        let _unhurried = (Turn::current().class == Class::Scan).then(|| self.unhurried.track());
        let folding = Folding { may_decline, ..self.folding(&task, piece).await? };
        match folding.run(&task).await {
            Err(error) if may_decline && error.code == Code::Overloaded => Ok(None),
            folded => folded.map(Some),
        }
    }

    async fn folding(&self, task: &Task, piece: Piece) -> Result<Folding<'_>> {
        let shard = Shard { table: task.table, partition: piece.partition };
        let reader = self.reader_of(task, &piece).await?;
        // A replica that takes over in a hurry must fetch both from the gateway, perhaps in another site.
        let (plan, strays) = try_join(self.plan(task), self.strays.of(task, &piece)).await?;
        let through = piece.span.through;
        let scan = ShardScan {
            worker: self,
            origin: task.origin,
            plan: &plan,
            shard,
            reader: &reader,
            through,
        };
        Ok(Folding {
            worker: self,
            sides: sides_for(&scan).await?,
            plan,
            strays,
            shard,
            summaries: self.summaries(shard, &reader).await?,
            reader,
            piece,
            query: (task.origin, task.serial),
            grant: Arc::new(self.tree.memory.grant()),
            aggregation: None,
            notes: Vec::new(),
            rows_scanned: 0,
            is_unregistered: false,
            may_decline: false,
        })
    }

    async fn merge_slice(self: Arc<Self>, request: MergeSlice) -> Result<Merged> {
        let _running = self.admit()?;
        self.tree.merge_slice(self.plan(&request.task).await?, &request, write_rows).await
    }

    async fn merge(self: Arc<Self>, Merge(task, pieces): Merge) -> Result<Folded> {
        let _running = self.admit()?;
        let (plan, layout) = (self.plan(&task).await?, self.follower.layout());
        let gathered =
            self.tree.gather(&plan, &task, &layout, &pieces, &Default::default()).await?;
        let Gathered {
            partial,
            notes,
            unreached,
            unregistered,
            mut empty,
            rows_scanned,
            edges: below,
        } = gathered;
        let (coverage, salt) = (partial.coverage().clone(), self.tree.host.random());
        let states = self.tree.host.compute(move || partial.encode(salt)).await?;
        let left_out = unreached.into_iter().map(|(partition, _)| partition).collect();
        empty.retain(|_| !task.may_cache && states != encode_no_groups());
        Ok(Folded { coverage, states, notes, left_out, unregistered, empty, rows_scanned, below })
    }

    async fn directory_refresh(
        self: Arc<Self>,
        DirectoryRefresh { shard, column, span, batches, watermark, wanted }: DirectoryRefresh,
    ) -> Result<Listed> {
        let _running = self.admit()?;
        let reader =
            self.reader((watermark, Snapshot::EMPTY), shard, span.through, batches).await?;
        let check_unerased = || match span.through < reader.erasing_since() {
            true => Err(Error::unavailable(format!("the keys of {shard} have been erased since"))),
            false => Ok(()),
        };
        check_unerased()?;
        let table = self.table_in(&self.follower.catalog(), shard.table)?;
        let summaries = self.summaries(shard, &reader).await?;
        let Some(keys) =
            summaries.dictionaries.keys_since(&table, column, wanted.since, &reader).await?
        else {
            return Ok(Listed::TooMany);
        };
        let mut listed = self.tree.host.compute(move || keys.list(span.after, wanted)).await?;
        // Only within the span is it proven that the caller's batches have not expired here.
        if let Listed::Values(values) = &mut listed
            && table.spec.retention.is_some()
        {
            values.through = span.through;
        }
        // Others may have taken the dictionary on to a later erasure or watermark meanwhile.
        check_unerased().and(reader.check_generation()).map(|()| listed)
    }
}
