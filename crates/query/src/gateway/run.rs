//! One query at one snapshot: which pieces it needs, and what to do about those out of reach.

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use tallyfold_host::aside;
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{Catalog, Code, Error, PartitionId, Result, Shard, Snapshot, Span, TableId};
use tallyfold_sql::{Fragment, PlannedQuery, Weight};
use tokio::time::{Instant, timeout_at};

use super::{
    Answer, Missing, OnUnreachable, Question, RETRY, Shared, Stats,
    cache::{Outcome, Served, Wanted},
    gathering::{Gathering, Reached},
    repeats::Shortcut,
    session::Session,
    shuffle::Rows,
};
use crate::{plan::Plan, region::within};

/// What a value of text is taken to weigh.
const TEXT_BYTES: usize = 8;
/// A question about so few is cheap enough to be asked afresh by everyone at once.
const FEW_PARTITIONS: usize = 8;

/// What all fragments of a query share.
pub struct Run<'a> {
    pub gateway: &'a Arc<Shared>,
    pub catalog: Arc<Catalog>,
    /// Until a fragment has been read, the cache may move it on to a newer one.
    pub snapshot: Snapshot,
    pub may_cache: bool,
    pub on_unreachable: OnUnreachable,
    pub deadline: Instant,
    pub stats: Stats,
    /// The partitions that a partial answer does without, in every fragment alike.
    pub left_out: BTreeSet<PartitionId>,
    /// The partitions that some fragment has counted.
    pub counted: BTreeSet<PartitionId>,
    /// The tables read so far.
    pub tables: BTreeSet<TableId>,
    /// Why the query is waiting, for the error if it times out.
    pub waiting_for: Option<Error>,
}

impl<'a> Run<'a> {
    pub fn new(
        gateway: &'a Arc<Shared>,
        question: &Question,
        catalog: Arc<Catalog>,
        newest: Snapshot,
        deadline: Instant,
        stats: Stats,
    ) -> Result<Self> {
        let snapshot = question.as_of.unwrap_or(newest);
        if newest < snapshot {
            let message = format!("as_of: the newest snapshot is {newest}, not {snapshot}");
            return Err(Error::new(Code::BadRequest, message));
        }
        Ok(Self {
            gateway,
            catalog,
            snapshot,
            may_cache: question.may_cache(),
            on_unreachable: question.on_unreachable,
            deadline,
            stats,
            left_out: BTreeSet::new(),
            counted: BTreeSet::new(),
            tables: BTreeSet::new(),
            waiting_for: None,
        })
    }

    pub async fn answer(
        mut self,
        query: &PlannedQuery,
        question: &Question,
        session: Session,
    ) -> Result<Answer> {
        // A look back is held to nothing that the session has seen, and adds nothing to it.
        let is_look_back = question.as_of.is_some();
        let seen = if is_look_back { Session::default() } else { session.clone() };
        let outcome =
            timeout_at(self.deadline, self.under_one_floor(query, &seen, is_look_back)).await;
        let (rows, missing) = outcome
            .map_err(|_| self.waiting_for.take().unwrap_or_else(|| question.too_late()))??;
        let session = match is_look_back || self.tables.is_empty() {
            true => session,
            false => session.after(self.snapshot, self.left_out.iter().copied()),
        };
        Ok(Answer {
            columns: query.columns.clone(),
            rows,
            snapshot: self.snapshot,
            missing,
            tables: self.tables.iter().map(|id| self.catalog.tables[id].clone()).collect(),
            session: session.to_string(),
            stats: self.stats,
            uncommitted: None,
        })
    }

    /// Runs a query to its rows. If a partition drops out after one fragment has counted it, the
    /// query begins again, so that no part of the answer knows more than another.
    pub async fn query(&mut self, query: &PlannedQuery) -> Result<Rows> {
        loop {
            self.counted.clear();
            let mut query = query.clone();
            while !query.is_at_last_stage() {
                let rows = self.finish(&query).await?;
                query.supply(rows).await?;
            }
            let rows = self.finish(&query).await?;
            if self.left_out.is_disjoint(&self.counted) {
                return Ok(rows);
            }
        }
    }

    async fn finish(&mut self, query: &PlannedQuery) -> Result<Rows> {
        let weight = Weight::of(&query.fragments);
        let _reserved = self.gateway.planner.sandboxed().reserve(weight).await?;
        let mut inputs = Vec::new();
        for fragment in &query.fragments {
            inputs.push(aside(weight.is_heavy(), self.fragment(fragment)).await?);
        }
        query.finish(inputs).await
    }

    async fn fragment(&mut self, fragment: &Fragment) -> Result<Rows> {
        let is_first = self.tables.is_empty();
        if let Some(gap) = self.gap(fragment).await {
            let rows = self.as_written(&gap.narrowed, is_first).await?;
            if self.is_still_there(&gap).await {
                return Ok(rows);
            }
        }
        self.as_written(fragment, is_first).await
    }

    async fn as_written(&mut self, fragment: &Fragment, is_first: bool) -> Result<Rows> {
        let (plan, shards) = self.gateway.compile(&self.catalog, self.snapshot, fragment)?;
        self.gateway.check_retained(&plan, self.snapshot)?;
        self.tables.insert(fragment.table);
        let rows = match self.in_memory(fragment, &plan, &shards, is_first).await {
            Err(error) if error.code == Code::TooLarge && plan.groups().is_some() => {
                match self.by_value(&plan).await? {
                    Some(held) => self.present(&plan, held).await?,
                    None => self.shuffled(&plan).await?,
                }
            }
            held => self.present(&plan, held?).await?,
        };
        self.note_covered(&plan, &shards);
        Ok(rows)
    }

    /// All of a fragment's result at once, by the cheapest way that is open.
    async fn in_memory(
        &mut self,
        fragment: &Fragment,
        plan: &Arc<Plan>,
        shards: &[ShardStatus],
        or_later: bool,
    ) -> Result<Vec<RecordBatch>> {
        if let Some(held) = self.in_rounds(fragment, plan, or_later).await? {
            return Ok(held);
        }
        if let Some(held) = self.cached(fragment, plan, shards, or_later).await? {
            return Ok(held);
        }
        self.gathered(plan).await
    }

    async fn present(&self, plan: &Arc<Plan>, held: Vec<RecordBatch>) -> Result<Rows> {
        let plan = plan.clone();
        let rows = self.gateway.tree.host.compute(move || plan.present(&held)).await?;
        Ok(stream::iter([Ok(rows)]).boxed())
    }

    /// The fragment's groups from a standing question, and from rows where its window cuts a bucket.
    async fn cached(
        &mut self,
        fragment: &Fragment,
        plan: &Arc<Plan>,
        shards: &[ShardStatus],
        or_later: bool,
    ) -> Result<Option<Vec<RecordBatch>>> {
        let gateway = self.gateway;
        if !self.may_cache || !self.left_out.is_empty() {
            return Ok(None);
        }
        // When a wave is held up, the cluster is often just busy, and hundreds of first askings of
        // hundreds of partitions would keep it so. A wide question that may wait therefore does.
        let is_wide =
            shards.iter().filter(|it| plan.region.meets(&it.extent)).count() > FEW_PARTITIONS;
        let is_patient = is_wide && self.on_unreachable == OnUnreachable::Wait;
        let wanted = Wanted { snapshot: self.snapshot, or_later, is_patient };
        let members =
            if or_later && self.may_share() { self.widen(plan).await } else { Vec::new() };
        let Served { snapshot, rows, edges } = loop {
            match gateway.cache.serve(gateway, plan, wanted, &self.stats).await? {
                Outcome::Ready(served) => break served,
                Outcome::OutOfReach(partition) if is_patient => {
                    let why = format!("partition {partition} is out of reach");
                    self.waiting_for = Some(Error::unavailable(why));
                    self.rule_out_expiry().await?;
                    tokio::time::sleep(RETRY).await;
                }
                _ => return Ok(None),
            }
        };
        self.weigh(plan, members);
        if snapshot != self.snapshot && !gateway.holds_at(fragment, plan, snapshot)? {
            return Ok(None);
        }
        // `plan` holds at either snapshot, so whatever goes wrong below may fall back on it.
        self.snapshot = snapshot;
        self.counted.extend(gateway.ledger.layout().partitions.keys());
        let mut rows = vec![rows];
        for (edge, column) in
            edges.into_iter().zip(plan.table.spec.time_column_name().into_iter().cycle())
        {
            let mut fragment = plan.fragment.clone();
            fragment.filter.extend(within(column, edge));
            let (plan, _) = gateway.compile(&self.catalog, snapshot, &fragment)?;
            rows.extend(match self.take_turn(&plan, |_| Ok(false)).await? {
                Shortcut::Known(rows) => rows,
                Shortcut::Ask(turn) => {
                    let rows = self.gathered(&plan).await?;
                    self.end_turn(turn, &plan, &rows);
                    rows
                }
            });
        }
        Ok(Some(rows))
    }

    pub async fn gathered(&mut self, plan: &Arc<Plan>) -> Result<Vec<RecordBatch>> {
        let mut gathering = Gathering::new(self.gateway, plan.clone(), None)?;
        loop {
            let wanted = |partition| !self.left_out.contains(&partition);
            match gathering.reach(self.gateway, self.snapshot, wanted, &self.stats).await? {
                Reached::Short(unreached) => self.react(unreached).await?,
                Reached::Whole { rows, .. } => {
                    self.counted.extend(gathering.partitions());
                    return Ok(rows);
                }
            }
        }
    }

    fn note_covered(&self, plan: &Plan, shards: &[ShardStatus]) {
        let rows = shards.iter().map(|shard| plan.region.rows_in(shard)).sum::<f64>() as u64;
        let tested = plan.conditions.iter().flat_map(|condition| condition.test.columns());
        let read = BTreeSet::from_iter(tested.chain(&plan.selection.reads)).into_iter();
        let read = read.map(|&at| plan.table.spec.columns[at].column_type.arrow());
        let width: usize =
            read.map(|data_type| data_type.primitive_width().unwrap_or(TEXT_BYTES)).sum();
        let mut costs = self.stats.costs();
        (costs.rows_covered, costs.row_bytes) =
            (costs.rows_covered + rows, costs.row_bytes + rows * width as u64);
    }

    pub async fn react(&mut self, unreached: Vec<(PartitionId, Error)>) -> Result<()> {
        self.rule_out_expiry().await?;
        let (partition, why) = &unreached[0];
        let error = Error::unavailable(format!("partition {partition} is out of reach ({why})"));
        match self.on_unreachable {
            OnUnreachable::Refuse => return Err(error),
            OnUnreachable::Partial => self.left_out.extend(unreached.iter().map(|(at, _)| *at)),
            OnUnreachable::Wait => {
                self.waiting_for = Some(error);
                tokio::time::sleep(RETRY).await;
            }
        }
        Ok(())
    }

    /// What the answer lacks, unless the session has already been shown some of it.
    pub fn missing(&self, session: &Session) -> Result<Vec<Missing>> {
        let ledger = &self.gateway.ledger;
        let mut missing = Vec::new();
        for table in self.tables.iter().filter(|_| !self.left_out.is_empty()) {
            let shards =
                self.gateway.shards(&self.catalog.tables[table], self.snapshot)?.into_iter();
            for shard in shards.filter(|shard| self.left_out.contains(&shard.partition)) {
                let partition = shard.partition;
                let seen = Span::through(session.covered(partition));
                if !ledger.extents(Shard { table: *table, partition }, seen, 1)?.is_empty() {
                    let message = format!(
                        "partition {partition} is out of reach, and this session has seen its \
                         batches; ask without a session to accept an answer that lacks them"
                    );
                    return Err(Error::new(Code::WouldGoBackwards, message));
                }
                missing.push(Missing {
                    table: self.catalog.tables[table].clone(),
                    partition,
                    after: Snapshot::EMPTY,
                    batches: shard.batches,
                    rows: shard.rows,
                    extent: shard.extent,
                });
            }
        }
        Ok(missing)
    }
}
