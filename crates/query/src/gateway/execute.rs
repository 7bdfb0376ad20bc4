//! Runs the tree of steps that the planner made for a fragment.
//!
//! The executor chooses nothing. A step ends with rows or with a [`Stop`], and what follows a stop
//! is written in the plan, or was chosen by the client.

use std::{sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use tallyfold_model::{Code, Error, PartitionId, Result, TimeSpan};
use tallyfold_sql::{Fragment, Shape};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{
    cache::{Definition, Method, Request, Served},
    gathering::{Fanout, Gathering},
    planner::{self, FragmentPlan, Reason, Statistics, Step},
    rounds,
    run::Run,
    validity::{Footprint, ReadPoint},
};
use crate::{error::log_hidden, plan::Plan, stream::Rows, tuning::gateway::BRIEF_VALUES};

/// Why a step has no rows to give.
#[derive(Clone, Debug)]
pub enum Stop {
    /// See [`Reason::GaveUp`].
    GaveUp,
    /// See [`Reason::TooLarge`]. The error is the query's if the plan has no fallback.
    TooLarge(Error),
    /// Some partitions did not answer. The client's `on_unreachable` says what follows.
    Unreachable(Vec<(PartitionId, Error)>),
    /// The query fails.
    Failed(Error),
}

pub type Attempt<T> = Result<T, Stop>;

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        if error.code == Code::TooLarge { Self::TooLarge(error) } else { Self::Failed(error) }
    }
}

impl Stop {
    fn reason(&self) -> Option<Reason> {
        match self {
            Self::GaveUp => Some(Reason::GaveUp),
            Self::TooLarge(_) => Some(Reason::TooLarge),
            Self::Unreachable(_) | Self::Failed(_) => None,
        }
    }
}

enum Output {
    /// Finished groups, or plain rows, that have yet to be sorted and filtered.
    InMemory(Vec<RecordBatch>),
    Streamed(Rows),
}

/// What one step did, with the steps below it, for `EXPLAIN ANALYZE`.
pub struct Actual<'a> {
    pub step: &'a Step,
    /// The number of its rows, unless they are streamed.
    pub rows: Attempt<Option<usize>>,
    pub bytes: u64,
    pub elapsed: Duration,
}

struct Execution<'a, 'r, 'b> {
    run: &'r mut Run<'b>,
    planned: &'a FragmentPlan,
    statistics: &'a Statistics,
    may_advance: bool,
    /// See [`Run::fragment_or_regrouped`].
    regrouping: &'r mut Option<Bytes>,
    /// Present under `EXPLAIN ANALYZE`.
    actuals: Option<Vec<Actual<'a>>>,
}

/// The rows, or else `otherwise` if it turns out that there are none.
fn or_if_empty(rows: Rows, otherwise: RecordBatch) -> Rows {
    let next = async |(mut rows, mut otherwise): (Rows, Option<RecordBatch>)| {
        let Some(batch) = rows.try_next().await? else {
            return Ok(otherwise.map(|batch| (batch, (stream::empty().boxed(), None))));
        };
        otherwise.take_if(|_| batch.num_rows() > 0);
        Ok(Some((batch, (rows, otherwise))))
    };
    stream::try_unfold((rows, Some(otherwise)), next).boxed()
}

impl Run<'_> {
    /// Plans a fragment and runs it. It is planned again whenever partitions were out of reach.
    pub async fn fragment(&mut self, fragment: &Fragment) -> Result<Rows> {
        self.fragment_or_regrouped(fragment, &mut None).await
    }

    /// The same. If it takes the encoded regrouping, its rows are what that has made of the groups.
    pub async fn fragment_or_regrouped(
        &mut self,
        fragment: &Fragment,
        regrouping: &mut Option<Bytes>,
    ) -> Result<Rows> {
        self.follow_expiry(fragment)?;
        let (is_lookup, may_cache) = (Box::pin(self.note_keys(fragment)).await?, self.may_cache);
        self.may_cache &= !is_lookup;
        let rows = self.plan_and_run(fragment, is_lookup, regrouping).await;
        self.may_cache = may_cache;
        rows
    }

    async fn plan_and_run(
        &mut self,
        fragment: &Fragment,
        is_lookup: bool,
        regrouping: &mut Option<Bytes>,
    ) -> Result<Rows> {
        let may_advance = !std::mem::replace(&mut self.is_snapshot_fixed, true);
        if is_lookup
            && !self.overlay.needs_cursors()
            && let Some(rows) = Box::pin(self.point_query(fragment)).await?
        {
            return self.admitter.metered(stream::iter([Ok(rows)]).boxed(), &self.stats);
        }
        loop {
            self.stats.costs().partitions_with_rows = None;
            let mut statistics = self.probed_statistics(fragment).await?;
            if is_lookup {
                // The estimate of its rows counts every other key's too.
                statistics.rounds.from_entries = u64::MAX as _;
            }
            let planned = planner::plan(&self.gateway.planner, fragment, &statistics)?;
            self.check_retained(fragment, &statistics.table)?;
            self.tables.insert(fragment.table);

            let admitting = self.admitter.admit(&planned, &statistics, &self.stats, self.deadline);
            let (admission, stats) = (admitting.await?, self.stats.clone());
            let actuals = self.stats.costs().profile.as_ref().map(|_| Vec::new());
            let mut execution = Execution {
                run: self,
                planned: &planned,
                statistics: &statistics,
                may_advance,
                regrouping,
                actuals,
            };
            let outcome = match admission {
                Some(admission) => admission.run(&stats, execution.step(&planned.root)).await,
                None => execution.step(&planned.root).await,
            };
            let Execution { actuals, .. } = execution;
            if let Some(actuals) = actuals {
                self.add_to_profile(fragment, &planned, &actuals)?;
            }
            let rows = match outcome {
                Ok(Output::Streamed(rows)) => rows,
                Ok(Output::InMemory(batches)) => {
                    let plan = planned.plan.clone();
                    // A pushdown's expressions may have to be evaluated in a sandbox.
                    let values = batches.iter().map(|it| it.num_rows() * it.num_columns());
                    let is_brief = plan.fragment.pushdown.is_open()
                        && plan.groups().is_some()
                        && values.sum::<usize>() <= BRIEF_VALUES;
                    let present = move || plan.present(&batches);
                    let rows = self.gateway.tree.host.compute_unless(is_brief, present);
                    stream::iter([Ok(rows.await?)]).boxed()
                }
                Err(Stop::Unreachable(unreached)) => {
                    self.react(unreached).await?;
                    continue;
                }
                Err(Stop::TooLarge(_)) if matches!(fragment.shape, Shape::Rows { .. }) => {
                    Box::pin(super::stream::open_first_rows(self, &planned.plan)).await?
                }
                Err(Stop::TooLarge(error) | Stop::Failed(error)) => return Err(error),
                Err(Stop::GaveUp) => return Err(Error::met_a_bug()),
            };
            let rows = self.admitter.metered(rows, &self.stats)?;
            self.note_covered(&planned.plan, &planned.plan.region, &statistics);
            return Ok(match planned.plan.grand_totals_of_nothing()? {
                Some(totals) => or_if_empty(rows, totals),
                None => rows,
            });
        }
    }

    /// All that the planner needs and the gateway has at hand.
    pub fn statistics(&self, fragment: &Fragment) -> Result<Statistics> {
        let gateway = self.gateway;
        let table = self.table_of(fragment)?;
        let may_cache = self.may_cache && gateway.cache.is_enabled();
        let cached = may_cache.then(|| gateway.cache.partials(&table, &self.left_out));
        let shards = self.pins.shards(gateway, &table, self.snapshot)?;
        Ok(Statistics {
            holders: self.pins.holders(gateway, &table, fragment, &shards)?,
            shards,
            left_out: self.left_out.clone(),
            may_cache,
            cached: cached.unwrap_or_default(),
            fragments: may_cache.then(|| gateway.cache.fragments.clone()),
            gap_end: None,
            rounds: gateway.tree.config.rounds,
            table,
        })
    }

    /// The same, with those that are read from the data. A plan can do without them.
    async fn probed_statistics(&self, fragment: &Fragment) -> Result<Statistics> {
        let compiler = &self.gateway.planner;
        let mut statistics = self.statistics(fragment)?;
        if let Some(probe) = planner::count_probe(compiler, fragment, &statistics)? {
            self.probe(&probe).await;
            statistics = self.statistics(fragment)?;
        }
        if let Some(probe) = planner::gap_probe(compiler, fragment, &statistics)?
            && let Some(served) = self.probe(&probe).await
        {
            statistics.gap_end = planner::gap_end(fragment, &probe, &served.sheet.rows);
        }
        Ok(statistics)
    }

    async fn probe(&self, probe: &Arc<Definition>) -> Option<Served> {
        let request = Request {
            point: ReadPoint {
                snapshot: self.snapshot,
                may_advance: false,
                earliest: self.snapshot,
                last_ddl: self.catalog.last_ddl,
                assumed_unchanged: vec![],
            },
            method: Method::Deltas,
            extension: Vec::new(),
            is_own: true,
            stats: self.stats.clone(),
        };
        self.gateway.cache.entry(probe).read(self.gateway, request).await.ok()
    }

    fn fanout(&self) -> Fanout<'_> {
        Fanout {
            gateway: self.gateway,
            snapshot: self.snapshot,
            left_out: &self.left_out,
            survivors: &self.survivors,
            pins: &self.pins,
            may_cache: self.may_cache,
            stats: &self.stats,
            cutoff: CancellationToken::new(),
        }
    }

    /// While it waits for some partitions, it keeps what the others have sent.
    pub async fn gather(&mut self, plan: &Arc<Plan>) -> Attempt<Vec<RecordBatch>> {
        let mut gathering = Gathering::new(self.gateway, plan.clone())?;
        loop {
            match gathering.cover(&self.fanout(), &[]).await {
                Err(Stop::Unreachable(unreached)) => self.react(unreached).await?,
                outcome => break outcome?,
            }
        }
        self.counted.extend(gathering.partitions());
        self.stats.costs().partitions_with_rows = Some(gathering.partitions_with_rows());
        Ok(self.gateway.tree.host.compute(move || gathering.take_changes()).await?.rows)
    }
}

impl<'a> Execution<'a, '_, '_> {
    fn step<'s>(&'s mut self, step: &'a Step) -> BoxFuture<'s, Attempt<Output>> {
        let profiled = async move {
            if self.actuals.is_none() {
                return self.dispatch(step).await;
            }
            let began = Instant::now();
            let bytes_before = self.run.stats.bytes_moved();
            let outcome = self.dispatch(step).await;
            let rows = outcome.as_ref().map_err(Stop::clone).map(|output| match output {
                Output::InMemory(batches) => Some(batches.iter().map(RecordBatch::num_rows).sum()),
                Output::Streamed(_) => None,
            });
            let bytes = self.run.stats.bytes_moved() - bytes_before;
            let actual = Actual { step, rows, bytes, elapsed: began.elapsed() };
            self.actuals.get_or_insert_default().push(actual);
            outcome
        };
        profiled.boxed()
    }

    async fn dispatch(&mut self, step: &'a Step) -> Attempt<Output> {
        let plan = &self.planned.plan;
        Ok(Output::InMemory(match step {
            Step::Gather => self.run.gather(plan).await?,
            Step::Rounds => {
                let (rows, _) = rounds::run(&self.run.fanout(), plan, None).await?;
                self.run.count_all_partitions();
                rows
            }
            Step::ReadPartial(definition) => {
                self.read(definition, Method::Deltas, &[], true).await?.rows
            }
            Step::ReadRounds(definition, history) => {
                self.read(definition, Method::Rounds(history.clone()), &[], true).await?.rows
            }
            Step::ExtendPartial(definition, extension) => {
                self.read(definition, Method::Deltas, extension, true).await?.rows
            }
            Step::ProjectPartial { definition, projection, is_own } => {
                let sheet = self.read(definition, Method::Deltas, &[], *is_own).await?.sheet;
                let projection = projection.clone();
                let is_brief = projection.is_brief(&sheet);
                let apply = move || projection.apply(&sheet);
                let rows = self.run.gateway.tree.host.compute_unless(is_brief, apply);
                // An error may lie in a group that the query does not ask about.
                let rows = rows.await.inspect_err(|it| log_hidden("projecting a partial", it));
                vec![rows.ok().flatten().ok_or(Stop::GaveUp)?]
            }
            Step::Union(parts) => {
                self.run.earliest = None;
                let mut rows = Vec::new();
                for part in parts {
                    let Output::InMemory(more) = self.step(part).await? else {
                        unreachable!("the planner puts no shuffle under a union")
                    };
                    rows.extend(more);
                }
                rows
            }
            Step::CountByValue => self.run.count_by_value(plan).await?,
            Step::Shuffle => {
                let rows = self.run.shuffled_or_regrouped(plan, self.regrouping);
                return Ok(Output::Streamed(rows.await?));
            }
            Step::Stream(stream) => {
                return Ok(Output::Streamed(super::stream::open(self.run, plan, stream).await?));
            }
            Step::Fallback(first, others) => {
                let mut outcome = self.step(first).await;
                for (reason, step) in others {
                    if outcome.as_ref().err().and_then(Stop::reason) == Some(*reason) {
                        outcome = self.step(step).await;
                    }
                }
                return outcome;
            }
        }))
    }

    /// Reads an entry of the cache, which fixes the query's snapshot.
    async fn read(
        &mut self,
        definition: &Arc<Definition>,
        method: Method,
        extension: &[TimeSpan],
        is_own: bool,
    ) -> Attempt<Served> {
        let gateway = self.run.gateway;
        let entry = gateway.cache.entry(definition);
        let footprint = |region| Footprint { table: self.statistics.table.clone(), region };
        let assumed_empty = self.planned.assumed_empty.iter().cloned().map(footprint);
        let point = ReadPoint {
            snapshot: self.run.snapshot,
            may_advance: self.may_advance,
            earliest: self.run.earliest.unwrap_or(self.run.snapshot),
            last_ddl: self.run.catalog.last_ddl,
            assumed_unchanged: assumed_empty.chain(self.run.assumed_unchanged.clone()).collect(),
        };
        let served = loop {
            let request = Request {
                point: point.clone(),
                method: method.clone(),
                extension: extension.to_vec(),
                is_own,
                stats: self.run.stats.clone(),
            };
            let reading = entry.read(gateway, request);
            let outcome = match entry.is_refreshing() {
                true => self.run.admitter.behind_another(reading).await?,
                false => reading.await,
            };
            match outcome {
                Ok(served) => break served,
                Err(Stop::Unreachable(unreached)) => self.check_only_slow(unreached)?,
                // What is too large for another fragment's partial may fit this one's.
                Err(Stop::TooLarge(_)) if !is_own => {
                    return Err(Stop::GaveUp);
                }
                Err(stop) => return Err(stop),
            }
        };
        self.run.snapshot = served.snapshot;
        self.may_advance = false;
        self.run.count_all_partitions();
        Ok(served)
    }

    /// Succeeds if a refresh is worth waiting for again, since it was only cut off for being slow.
    fn check_only_slow(&self, mut unreached: Vec<(PartitionId, Error)>) -> Attempt<()> {
        let needed = || self.statistics.shards_in(&self.planned.plan.region);
        unreached.retain(|(partition, _)| needed().any(|shard| shard.partition == *partition));
        if unreached.is_empty() {
            return Err(Stop::GaveUp);
        }
        unreached.retain(|(_, why)| !why.is(tallyfold_model::Reason::NotAwaited));
        if unreached.is_empty() { Ok(()) } else { Err(Stop::Unreachable(unreached)) }
    }
}
