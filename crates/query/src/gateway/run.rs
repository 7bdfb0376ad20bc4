//! One query at one snapshot: which pieces it needs, and what to do about those out of reach.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_host::aside;
use tallyfold_ledger::Transaction;
use tallyfold_model::{
    Catalog, Code, Error, PartitionId, Reason, Result, Snapshot, Table, TableId,
};
use tallyfold_sql::{
    Accuracy, Caveat, Fragment, OutputColumn, PlannedQuery, Shape, Weight, may_match_several,
};
use tokio::time::{Instant, timeout_at};

use super::{
    Answer, Missing, OnUnreachable, Overlay, QueryRequest, ReadAt, Shared, Stats,
    admitter::Admitter,
    joins::{PlannedSide, holding, small_side, stored_side},
    later_folds::LaterFolds,
    overtaken::for_reader,
    pins::Pins,
    planner::Statistics,
    session::Session,
    statement::Statement,
    stream::{LongTexts, PageReservation},
    survivors::Survivors,
    validity::Footprint,
};
use crate::{plan::Plan, region::Region, stream::Rows, tuning::gateway::TEXT_BYTES};

/// What all fragments of a query share.
pub struct Run<'a> {
    pub gateway: &'a Arc<Shared>,
    pub catalog: Arc<Catalog>,
    pub at: ReadAt,
    /// Until a fragment has been read, the cache may move it on to a newer one.
    pub snapshot: Snapshot,
    /// The cache may also move it back as far as this, if no other read has to follow it there.
    pub earliest: Option<Snapshot>,
    /// If the snapshot must stay, how far the ledger had come when the query last began. It reads
    /// around the erasures that had been ordered by then.
    pub began: Snapshot,
    pub later_folds: Option<LaterFolds>,
    pub survivors: Survivors,
    pub pins: Pins,
    pub may_cache: bool,
    pub overlay: Overlay,
    pub sees_all_tables: bool,
    pub on_unreachable: OnUnreachable,
    pub deadline: Instant,
    pub stats: Stats,
    pub admitter: Admitter<'a>,
    pub page_reservation: PageReservation,
    /// The partitions that a partial answer does without, in every fragment alike.
    pub left_out: BTreeSet<PartitionId>,
    /// The partitions that some fragment has counted.
    pub counted: BTreeSet<PartitionId>,
    /// The tables read so far.
    pub tables: BTreeSet<TableId>,
    /// The rows that the fragments of its stages may have read.
    pub regions: Vec<(TableId, Region)>,
    /// Whether rows have been read that hold only at this very snapshot.
    pub is_snapshot_fixed: bool,
    /// The rows that small sides were made of. The snapshot may move on only while these stay the same.
    pub assumed_unchanged: Vec<Footprint>,
    /// The sides of its joins that workers fetch from each other.
    pub stored_sides: Vec<Arc<PlannedSide>>,
    /// Why the query is waiting, for the error if it times out.
    pub waiting_for: Option<Error>,
}

impl<'a> Run<'a> {
    pub fn new(statement: &Statement<'a>, admitter: Admitter<'a>) -> Result<Self> {
        let &Statement { gateway, request, deadline, .. } = statement;
        let (newest, at) = (statement.newest(), statement.binding.at);
        let snapshot = at.fixed().unwrap_or(newest);
        if newest < snapshot {
            let message = format!("as_of: the newest snapshot is {newest}, not {snapshot}");
            return Err(Error::new(Code::BadRequest, message));
        }
        Ok(Self {
            gateway,
            catalog: statement.catalog.clone(),
            at,
            snapshot,
            earliest: at.fixed().is_none().then_some(statement.binding.required),
            began: Snapshot::EMPTY,
            later_folds: None,
            survivors: Survivors::default(),
            pins: Pins::default(),
            may_cache: statement.may_cache(),
            overlay: statement.binding.overlay.clone(),
            sees_all_tables: request.rights.scope().is_none(),
            on_unreachable: request.on_unreachable,
            deadline,
            stats: statement.stats.clone(),
            admitter,
            page_reservation: PageReservation::new(&gateway.tree.memory, deadline),
            left_out: BTreeSet::new(),
            counted: BTreeSet::new(),
            tables: BTreeSet::new(),
            regions: Vec::new(),
            is_snapshot_fixed: false,
            assumed_unchanged: Vec::new(),
            stored_sides: Vec::new(),
            waiting_for: None,
        })
    }

    pub async fn answer(
        mut self,
        query: &PlannedQuery,
        request: &QueryRequest,
        session: Session,
    ) -> Result<Answer> {
        let reads_once = query.fragments.len() == 1
            && query.is_at_last_stage()
            && query.join_inputs().is_empty();
        self.earliest.take_if(|_| !reads_once);
        // A look back is held to nothing that the session has seen, and adds nothing to it.
        let is_look_back = self.at.look_back().is_some();
        let seen = if is_look_back { Session::default() } else { session.clone() };
        let outcome = timeout_at(self.deadline, self.under_one_watermark(query, &seen)).await;
        let (rows, missing) = outcome
            .map_err(|_| self.waiting_for.take().unwrap_or_else(|| request.too_late()))??;
        let session = match is_look_back || self.tables.is_empty() {
            true => session,
            false => session.after(self.snapshot, self.left_out.iter().copied()),
        };
        let (columns, caveats) = promises(query, &missing);
        Ok(Answer {
            columns,
            caveats,
            rows: for_reader(rows, request.is_part),
            missing,
            tables: self.tables.iter().map(|id| self.catalog.tables[id].clone()).collect(),
            names: query.names.clone(),
            is_read: true,
            ..Answer::without_rows(self.snapshot, session.to_string(), self.stats)
        })
    }

    /// Runs a query to its rows, with its joins where they move the fewest bytes.
    pub async fn query(&mut self, query: &PlannedQuery) -> Result<Rows> {
        if query.join_inputs().is_empty() {
            return self.stages(query).await;
        }
        Box::pin(self.with_joins(query)).await
    }

    /// Runs each stage of a query. If a partition drops out after one fragment has counted it, the
    /// query begins again, so that no part of the answer knows more than another.
    pub(super) async fn stages(&mut self, query: &PlannedQuery) -> Result<Rows> {
        if let Some(profile) = &mut self.stats.costs().profile {
            profile.extend(query.join_steps().iter().cloned());
        }
        loop {
            match self.each_stage(query).await {
                Ok(_) if !self.left_out.is_disjoint(&self.counted) => {}
                Err(error) if error.is(Reason::OutdatedSides) => {}
                outcome => return outcome,
            }
        }
    }

    async fn each_stage(&mut self, query: &PlannedQuery) -> Result<Rows> {
        self.counted.clear();
        self.stored_sides.clear();
        let mut query = query.clone();
        let (mut sides, mut stored) = (Vec::new(), Vec::new());
        while !query.is_at_last_stage() {
            if let Some((metadata, schema)) = query.small_side()
                && let Some(version) = stored_side(self, &query, metadata, schema)?
            {
                query.supply_stored_side(*stored.push_mut(version)).await?;
            } else if let Some(stage) = query.small_side() {
                let side = Box::pin(small_side(self, &query, stage)).await?;
                query.supply_side(sides.push_mut(side)).await?;
            } else {
                let rows = self.finish(&query).await?;
                query.supply(rows).await?;
            }
        }
        let rows = self.finish(&query).await?;
        Ok(holding(self, sides, stored, rows))
    }

    /// Notes that the query rests on a fragment's rows as an earlier query read them.
    pub fn note_reused(&mut self, fragment: &Fragment) -> Result<()> {
        let table = self.table_of(fragment)?;
        self.check_retained(fragment, &table)?;
        self.tables.insert(table.id);
        self.count_all_partitions();
        Ok(())
    }

    /// The table that a fragment reads, if the query may read it at its snapshot.
    pub fn table_of(&self, fragment: &Fragment) -> Result<Arc<Table>> {
        let table = self.catalog.tables[&fragment.table].clone();
        if !table.was_visible_at(self.snapshot) && !Transaction::is_pending(table.id) {
            let name = &table.spec.name;
            let message = format!("there was no table {name:?} at snapshot {}", self.snapshot);
            return Err(Error::new(Code::UnknownTable, message));
        }
        Ok(table)
    }

    pub fn count_all_partitions(&mut self) {
        // No other query ever leaves a partition out.
        if self.on_unreachable == OnUnreachable::Partial {
            let layout = self.gateway.ledger.layout();
            self.counted.extend(layout.partitions.keys().filter(|it| !self.left_out.contains(it)));
        }
    }

    pub async fn finish(&mut self, query: &PlannedQuery) -> Result<Rows> {
        let fragments = self.overlay.fragments(&query.fragments);
        let weight = Weight::of(fragments.iter());
        let _reserved = self.gateway.planner.sandboxed().reserve(weight).await?;
        let (mut inputs, mut regrouped) = (Vec::new(), None);
        for fragment in &query.fragments {
            self.regions.extend(self.region_of(fragment));
        }
        for (at, fragment) in fragments.iter().enumerate() {
            // A stream would meet a row with several matches only when it is too late for another plan.
            if matches!(fragment.shape, Shape::Stream(_)) && may_match_several(fragment) {
                let count = Fragment::count(fragment.table, fragment.filter.clone());
                drop(aside(weight.is_heavy(), Box::pin(self.fragment(&count))).await?);
            }
            let folds = self.later_folds.filter(|it| it.states == fragment.table);
            let own = folds.map(|it| std::mem::replace(&mut self.snapshot, it.last));
            let mut regrouping = query.regrouping_of(at).cloned();
            let rows = self.fragment_or_regrouped(fragment, &mut regrouping);
            let rows = aside(weight.is_heavy(), rows).await;
            if regrouping.is_none() && query.regrouping_of(at).is_some() {
                regrouped = Some(query.regrouped());
            }
            self.snapshot = own.unwrap_or(self.snapshot);
            inputs.push(rows?);
        }
        let query = regrouped.as_ref().unwrap_or(query);
        inputs.extend(query.own_inputs()?);
        let Some(stand_ins) = query.stand_ins(&inputs) else { return query.finish(inputs).await };
        let texts = LongTexts::new(&self.gateway.tree.host);
        let inputs = (0..).zip(inputs).map(|(at, rows)| match stand_ins.inputs.get(&at) {
            Some(columns) => texts.within(columns).set_aside(rows),
            None => rows,
        });
        let rows = query.finish(inputs.collect()).await?;
        Ok(texts.within(&stand_ins.output).put_back(rows, query.schema(), &self.page_reservation))
    }

    /// The region is the plan's, unless that is a template.
    pub fn note_covered(&self, plan: &Plan, region: &Region, statistics: &Statistics) {
        let shards = statistics.holders.shards_in(region, &statistics.shards);
        let rows = shards.map(|shard| region.rows_in(shard)).sum::<f64>().round() as u64;
        let time = region.times.and(plan.table.spec.time_column);
        let tested = plan.conditions.iter().flat_map(|condition| condition.test.columns());
        let read = BTreeSet::from_iter(tested.chain(&plan.selection.reads).chain(time.as_ref()))
            .into_iter();
        let read = read.map(|&at| plan.table.spec.columns[at].column_type.arrow());
        let width: usize =
            read.map(|data_type| data_type.primitive_width().unwrap_or(TEXT_BYTES)).sum();
        let mut costs = self.stats.costs();
        (costs.rows_covered, costs.row_bytes) =
            (costs.rows_covered + rows, costs.row_bytes + rows * width as u64);
    }

    pub async fn react(&mut self, unreached: Vec<(PartitionId, Error)>) -> Result<()> {
        self.rule_out_expiry().await?;
        self.gateway.places.note_away(unreached.iter().map(|(partition, _)| *partition));
        let (partition, why) = &unreached[0];
        let error = Error::unavailable(format!("partition {partition} is out of reach ({why})"));
        match self.on_unreachable {
            OnUnreachable::Refuse => return Err(error),
            OnUnreachable::Partial => {
                Box::pin(self.rule_out_sides()).await?;
                self.left_out.extend(unreached.iter().map(|(at, _)| *at));
            }
            OnUnreachable::Wait => {
                self.waiting_for = Some(error);
                self.admitter.stand_aside().await?;
            }
        }
        Ok(())
    }
}

/// What the columns and the rows of an answer promise, given what it lacks.
fn promises(query: &PlannedQuery, missing: &[Missing]) -> (Vec<OutputColumn>, Vec<Caveat>) {
    let (mut columns, mut caveats) = (query.columns.clone(), query.caveats.clone());
    let may_invent_rows = missing.iter().any(|gap| query.absence.tested.contains(&gap.table.id));
    if may_invent_rows {
        columns.iter_mut().for_each(|column| column.bound = Accuracy::Derived);
    }
    if may_invent_rows || query.absence.picks_by_others && !missing.is_empty() {
        caveats.push(Caveat::PickedByPartialData);
    }
    (columns, caveats)
}
