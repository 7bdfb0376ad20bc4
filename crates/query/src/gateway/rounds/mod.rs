//! A gateway's side of rounds: see [`crate::rounds`].
//!
//! Rounds are only ever a shortcut. When they give up, the plan falls back on a full merge.

mod by_value;
mod narrowing;
mod thresholds;

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use tallyfold_model::{Code, Error};

use self::{narrowing::Brackets, thresholds::Candidates};
use super::{
    directory::Holders,
    execute::{Attempt, Stop},
    gathering::{Fanout, Gathering},
};
use crate::{
    plan::{GroupPlan, Plan},
    rounds::{Focus, Method},
    tuning::rounds::{FREE_BYTES, MERGE_BYTES_A_ROW},
};

/// What the earlier runs of a fragment's rounds have learned.
#[derive(Clone, Default)]
pub struct History {
    seed: Option<Seed>,
    /// What the last run without a seed moved. A seed that costs more has drifted, and is dropped.
    unseeded_bytes: u64,
    /// What all runs have moved, beyond what deltas to a merged partial would have.
    excess_bytes: u64,
    /// About how many rows the fragment covered at the last run.
    rows: u64,
}

/// Where the next run starts. Every run proves its own result, so a poor seed costs only bytes.
#[derive(Clone)]
enum Seed {
    Candidates(Arc<Candidates>),
    Brackets(Arc<Brackets>),
}

impl History {
    pub fn has_seed(&self) -> bool {
        self.seed.is_some()
    }

    /// Rounds are paid for at every run, and a full merge only once. To switch when the rounds have
    /// cost as much as the merge is never much more than twice as dear as the best choice.
    pub fn would_have_paid_for_a_merge(&self) -> bool {
        self.excess_bytes > MERGE_BYTES_A_ROW * self.rows
    }

    pub fn heap_bytes(&self) -> usize {
        match &self.seed {
            Some(Seed::Candidates(candidates)) => candidates.heap_bytes(),
            Some(Seed::Brackets(brackets)) => brackets.heap_bytes(),
            None => 0,
        }
    }
}

/// The needed groups of a fragment that has a method of rounds, and the history with this run.
pub async fn run(
    fanout: &Fanout<'_>,
    plan: &Arc<Plan>,
    history: Option<&History>,
) -> Attempt<(Vec<RecordBatch>, History)> {
    let groups = plan.groups().ok_or(Stop::GaveUp)?;
    let shards = fanout.pins.shards(fanout.gateway, &plan.table, fanout.snapshot)?;
    let holders =
        Arc::new(fanout.pins.holders(fanout.gateway, &plan.table, &plan.fragment, &shards)?);
    // The planner has seen several partitions, but perhaps at another snapshot.
    let asked = holders.shards_in(&plan.region, &shards);
    if asked.filter(|shard| !fanout.left_out.contains(&shard.partition)).count() < 2 {
        return Err(Stop::GaveUp);
    }
    let rounds = Rounds { fanout, plan, groups, holders };
    let mut history = history.cloned().unwrap_or_default();
    let bytes_before = fanout.stats.bytes_moved();
    let seed = history.seed.take();
    let (found, was_seeded) = match rounds.find(seed.as_ref()).await {
        Err(Stop::GaveUp) if seed.is_some() => (rounds.find(None).await?, false),
        found => (found?, seed.is_some()),
    };

    let bytes = fanout.stats.bytes_moved() - bytes_before;
    if !was_seeded {
        history.unseeded_bytes = bytes;
    }
    history.seed = Some(found.seed).filter(|_| bytes <= history.unseeded_bytes);
    let rows = shards.iter().map(|shard| plan.region.rows_in(shard) as u64).sum::<u64>();
    let delta_bytes = MERGE_BYTES_A_ROW * rows.saturating_sub(history.rows);
    history.excess_bytes = (history.excess_bytes + bytes).saturating_sub(delta_bytes + FREE_BYTES);
    history.rows = rows;
    Ok((found.rows, history))
}

/// The rounds of one fragment.
struct Rounds<'a> {
    fanout: &'a Fanout<'a>,
    plan: &'a Arc<Plan>,
    groups: &'a Arc<GroupPlan>,
    holders: Arc<Holders>,
}

struct Found {
    rows: Vec<RecordBatch>,
    seed: Seed,
}

impl Rounds<'_> {
    async fn find(&self, seed: Option<&Seed>) -> Attempt<Found> {
        let found = match (self.groups.rounds.as_ref().ok_or(Stop::GaveUp)?, seed) {
            (Method::Thresholds(goal), Some(Seed::Candidates(last))) => {
                self.thresholds(goal, Some(last)).await
            }
            (Method::Thresholds(goal), _) => self.thresholds(goal, None).await,
            (Method::Narrowing(histograms), Some(Seed::Brackets(last))) => {
                self.within(histograms, last.clone()).await
            }
            (Method::Narrowing(histograms), _) => self.narrowing(histograms).await,
        };
        match found {
            // One partition's part of a sum may overflow where the whole does not.
            Err(Stop::Failed(Error { code: Code::Overflow, .. })) => Err(Stop::GaveUp),
            found => found,
        }
    }

    async fn round(&self, focus: Focus) -> Attempt<Gathering> {
        let mut gathering = Gathering::focused(
            self.fanout.gateway,
            self.plan.clone(),
            focus,
            self.holders.clone(),
        )?;
        gathering.cover(self.fanout, &[]).await?;
        Ok(gathering)
    }

    /// One from each partition. Gives up if any is empty.
    async fn notes(&self, focus: Focus) -> Attempt<Vec<Bytes>> {
        complete(self.round(focus).await?.notes(0)?)
    }

    /// Every partition's note. Gives up unless some of them think that rounds will pay.
    async fn survey(&self) -> Attempt<Vec<Bytes>> {
        let notes = self.round(Focus::Survey { insists: false }).await?.notes(0)?;
        let willing = notes.iter().filter(|note| !note.is_empty()).count();
        // Those that are not may only be small, as where a hot value spills into a few partitions.
        if 0 < willing && willing < notes.len() {
            return self.notes(Focus::Survey { insists: true }).await;
        }
        complete(notes)
    }

    fn limit_bytes(&self) -> usize {
        self.fanout.gateway.tree.config.groups_budget_bytes
    }
}

fn complete(notes: Vec<Bytes>) -> Attempt<Vec<Bytes>> {
    if notes.is_empty() || notes.iter().any(Bytes::is_empty) {
        Err(Stop::GaveUp)
    } else {
        Ok(notes)
    }
}
