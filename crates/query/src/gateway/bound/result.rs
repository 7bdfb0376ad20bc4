//! A plan's latest result, and how it is kept up to date.
//!
//! A statement that finds the result too old *refreshes* it: it asks the ledger whether anything has
//! changed, and runs the plan if so. The others wait for that. So a text runs once at a time, at the
//! newest snapshot, and the more clients ask it, the more each run answers.

use std::sync::Arc;

use arrow::{array::RecordBatch, compute::concat_batches};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tallyfold_model::{Catalog, Result, Snapshot, Table};
use tallyfold_sql::{OutputColumn, PlannedQuery, Weight, batch_bytes};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::{CachedRows, entry::Entry};
use crate::{
    error::OrModelError,
    gateway::{Answer, statement::Statement, validity::Footprint},
    region::Region,
    tuning::results::LONGEST_SHARED,
};

/// About what a column takes in a plan and in a batch, besides its name and values.
const COLUMN_BYTES: usize = 512;

pub struct CachedQuery {
    pub plan: PlannedQuery,
    /// All the rows that the plan can read.
    footprints: Vec<Footprint>,
    plan_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    latest: Option<Version>,
    refresh: Option<Refresh>,
    /// Whether a result has been too large to keep. Nobody waits for another after that.
    is_too_large: bool,
}

/// The complete result at one snapshot.
#[derive(Clone)]
struct Version {
    snapshot: Snapshot,
    rows: Arc<RecordBatch>,
    /// The tables as the run last saw them. It may have met a loss after its statement began.
    tables: Vec<Arc<Table>>,
    rows_covered: u64,
    row_bytes: u64,
}

#[derive(Clone)]
struct Refresh {
    began: Instant,
    /// Becomes true if it succeeds. Its sender is dropped when it ends in any way.
    has_succeeded: watch::Receiver<bool>,
}

/// What a statement does next.
enum Next {
    Serve(Version),
    Wait(Refresh),
    Refresh(watch::Sender<bool>),
    Stream,
}

impl CachedQuery {
    pub fn new(plan: PlannedQuery, catalog: &Catalog) -> Self {
        let first = plan.fragments.iter().map(|it| Footprint::of(&catalog.tables[&it.table], it));
        // The filters of later stages are not known until the earlier ones have run.
        let later = plan
            .later_tables()
            .iter()
            .map(|id| &catalog.tables[id])
            .map(|table| Footprint { table: table.clone(), region: Region::ALL });
        let scans = plan
            .join_inputs()
            .iter()
            .map(|it| Footprint::of(&catalog.tables[&it.count.table], &it.count));
        let footprints =
            if scans.len() > 0 { scans.collect() } else { first.chain(later).collect() };
        let column_bytes = |column: &OutputColumn| COLUMN_BYTES + 2 * column.name.len();
        let columns_bytes: usize = plan.columns.iter().map(column_bytes).sum();
        Self {
            footprints,
            plan_bytes: columns_bytes + Weight::of(&plan.fragments).compiled_bytes(),
            state: Mutex::default(),
            plan,
        }
    }

    pub fn bytes(&self) -> usize {
        let state = self.state.lock();
        self.plan_bytes + state.latest.as_ref().map_or(0, |it| it.rows.get_array_memory_size())
    }

    pub async fn answer(&self, entry: &Arc<Entry>, mut statement: Statement<'_>) -> Result<Answer> {
        let refreshing = loop {
            match self.next(statement.binding.required) {
                Next::Serve(version) => return Ok(self.serve(entry, version, &statement)),
                Next::Stream => return statement.run(&self.plan).await,
                Next::Refresh(has_succeeded) => break Some(has_succeeded),
                Next::Wait(refresh) => {
                    statement.leave_place();
                    if !refresh.succeeds_in_time_for(&statement).await {
                        break None;
                    }
                }
            }
        };
        let answer = match self.unchanged(&statement) {
            Some(version) => Ok(self.keep_and_serve(entry, version, &statement)),
            None => self.run(entry, &mut statement).await,
        };
        match &answer {
            Ok(Answer { cached: Some(_), .. }) => _ = refreshing.map(|it| it.send_replace(true)),
            _ => entry.reweigh(),
        }
        answer
    }

    fn next(&self, required: Snapshot) -> Next {
        let mut state = self.state.lock();
        if let Some(version) = state.latest.as_ref().filter(|it| it.snapshot >= required) {
            return Next::Serve(version.clone());
        }
        if state.is_too_large {
            return Next::Stream;
        }
        if let Some(refresh) = state.refresh.as_ref().filter(|it| it.is_under_way()) {
            return Next::Wait(refresh.clone());
        }
        let (sender, has_succeeded) = watch::channel(false);
        state.refresh = Some(Refresh { began: Instant::now(), has_succeeded });
        Next::Refresh(sender)
    }

    /// The latest result at the newest snapshot, if it is the same there. Whatever keeps the ledger
    /// from saying so, a run will meet and report.
    fn unchanged(&self, statement: &Statement) -> Option<Version> {
        let latest = self.state.lock().latest.clone()?;
        let snapshot = statement.newest().max(latest.snapshot);
        let is_unchanged = |footprint| {
            statement.gateway.is_unchanged(footprint, latest.snapshot, snapshot).unwrap_or(false)
        };
        self.footprints.iter().all(is_unchanged).then_some(Version { snapshot, ..latest })
    }

    /// Runs the plan, and keeps its result if that is complete and small.
    async fn run(&self, entry: &Arc<Entry>, statement: &mut Statement<'_>) -> Result<Answer> {
        let mut answer = statement.run(&self.plan).await?;
        if !answer.missing.is_empty() {
            return Ok(answer);
        }
        // A shuffle works only as fast as its client reads, so it must not be read ahead.
        if answer.stats.costs().slices > 0 {
            self.state.lock().is_too_large = true;
            return Ok(answer);
        }
        // With an empty batch among them, the others are always copied. Their own buffers may be
        // slices of much larger ones, or hold a reservation in the sandboxes' budget.
        let mut batches = vec![RecordBatch::new_empty(self.plan.schema().clone())];
        let mut bytes = 0;
        while let Some(batch) = answer.rows.next().await {
            bytes += batch.as_ref().map_or(0, batch_bytes);
            let is_too_large = bytes > statement.gateway.bound.largest_result_bytes;
            match batch {
                Ok(batch) if !is_too_large => batches.push(batch),
                last => {
                    self.state.lock().is_too_large |= is_too_large;
                    let taken = batches.into_iter().skip(1).map(Ok).chain([last]);
                    answer.rows = stream::iter(taken).chain(answer.rows).boxed();
                    return Ok(answer);
                }
            }
        }
        let version = Version {
            snapshot: answer.snapshot,
            rows: Arc::new(concat_batches(self.plan.schema(), &batches).or_model()?),
            tables: answer.tables,
            rows_covered: answer.stats.rows_covered(),
            row_bytes: answer.stats.row_bytes(),
        };
        let answer = self.keep_and_serve(entry, version, statement);
        entry.reweigh();
        Ok(answer)
    }

    fn keep_and_serve(
        &self,
        entry: &Arc<Entry>,
        version: Version,
        statement: &Statement,
    ) -> Answer {
        {
            let mut state = self.state.lock();
            if state.latest.as_ref().is_none_or(|latest| latest.snapshot < version.snapshot) {
                state.latest = Some(version.clone());
            }
        }
        self.serve(entry, version, statement)
    }

    fn serve(&self, entry: &Arc<Entry>, version: Version, statement: &Statement) -> Answer {
        let Version { snapshot, rows, tables, rows_covered, row_bytes } = version;
        let stats = statement.stats.clone();
        stats.costs().rows_covered = rows_covered;
        stats.costs().row_bytes = row_bytes;
        let session = statement.session.after(snapshot, std::iter::empty()).to_string();
        let batch = (rows.num_rows() > 0).then(|| rows.clone());
        Answer {
            tables,
            names: self.plan.names.clone(),
            columns: self.plan.columns.clone(),
            caveats: self.plan.caveats.clone(),
            rows: stream::iter(batch).map(|rows| Ok(RecordBatch::clone(&rows))).boxed(),
            cached: Some(CachedRows { entry: entry.clone(), rows }),
            is_read: true,
            ..Answer::without_rows(snapshot, session, stats)
        }
    }
}

impl Refresh {
    fn is_under_way(&self) -> bool {
        self.has_succeeded.has_changed().is_ok() && !*self.has_succeeded.borrow()
    }

    /// A statement keeps half of its time for running by itself.
    async fn succeeds_in_time_for(mut self, statement: &Statement<'_>) -> bool {
        let now = Instant::now();
        let halfway = now + statement.deadline.saturating_duration_since(now) / 2;
        let succeeding = self.has_succeeded.wait_for(|&has_succeeded| has_succeeded);
        let outcome = timeout_at(halfway.min(self.began + LONGEST_SHARED), succeeding).await;
        matches!(outcome, Ok(Ok(_)))
    }
}
