//! A gateway's side of rounds: see [`crate::rounds`].
//!
//! Rounds are only ever a shortcut. Whatever stops them, the groups are merged in full instead. If a
//! partition drops out between two of them, the query begins again, as it does between fragments.

mod by_value;
mod narrowing;
mod rent;
mod thresholds;

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use tallyfold_model::{Code, Coverage, Result};
use tallyfold_sql::Fragment;

pub use self::rent::Rent;
use super::{
    Shared,
    gathering::{Gathering, Scope},
    repeats::Shortcut,
    run::Run,
};
use crate::{
    partial::Partial,
    plan::{GroupPlan, Plan},
    rounds::{Focus, Method},
};

/// The rounds of one fragment.
struct Rounds<'a, 'b> {
    run: &'a mut Run<'b>,
    plan: &'a Arc<Plan>,
    groups: &'a Arc<GroupPlan>,
}

/// The rounds that a question will try, unless it is small or already stands.
pub fn method<'a>(gateway: &Shared, plan: &'a Plan, scope: &Scope) -> Option<&'a Method> {
    let from_rows = gateway.tree.config.rounds.from_entries as u64;
    let is_large = rows_covered(plan, scope).any(|rows| rows >= from_rows);
    plan.groups()?.rounds.as_ref().filter(|_| is_large && scope.asked.len() > 1)
}

/// About how many in each partition.
fn rows_covered(plan: &Plan, scope: &Scope) -> impl Iterator<Item = u64> {
    scope.asked.iter().map(|it| plan.region.rows_in(it) as u64)
}

impl Run<'_> {
    /// The fragment's needed groups, if rounds are the way to get them.
    pub async fn in_rounds(
        &mut self,
        fragment: &Fragment,
        plan: &Arc<Plan>,
        or_later: bool,
    ) -> Result<Option<Vec<RecordBatch>>> {
        let gateway = self.gateway;
        let Some(groups) = plan.groups().filter(|it| it.rounds.is_some()) else {
            let splits = gateway.tree.config.rounds.splits_every_set;
            return if splits { self.by_value(plan).await } else { Ok(None) };
        };
        let stands = |run: &Self| run.may_cache && gateway.cache.has(gateway, plan);
        if stands(self) {
            return Ok(None);
        }
        let scope = Scope::of(gateway, plan, self.snapshot, |it| !self.left_out.contains(&it))?;
        let Some(method) = method(gateway, plan, &scope) else { return Ok(None) };
        let may_move_to = |later| Ok(or_later && gateway.holds_at(fragment, plan, later)?);
        let turn = match self.take_turn(plan, may_move_to).await? {
            Shortcut::Known(rows) => return Ok(Some(rows)),
            // The one before has given rounds up.
            Shortcut::Ask(_) if stands(self) => return Ok(None),
            Shortcut::Ask(turn) => turn,
        };
        if turn.rent(Rent::take_if_enough_to_buy) {
            return Ok(None);
        }
        let bytes_before = self.stats.bytes_moved();
        let mut rounds = Rounds { run: self, plan, groups };
        let rows = match method {
            Method::Thresholds(goal) => rounds.thresholds(goal).await,
            Method::Narrowing(histograms) => rounds.narrowing(histograms).await,
        };
        if let Ok(Some(rows)) = &rows {
            let bytes = self.stats.bytes_moved() - bytes_before;
            turn.rent(|rent| rent.pay(bytes, rows_covered(plan, &scope).sum()));
            self.end_turn(turn, plan, rows);
        }
        match rows {
            // One partition's part of a sum may overflow where the whole does not.
            Err(error) if error.code == Code::Overflow => Ok(None),
            rows => rows,
        }
    }
}

impl Rounds<'_, '_> {
    async fn round(&mut self, focus: Focus) -> Result<(Partial, Coverage)> {
        let run = &mut *self.run;
        let mut gathering = Gathering::focused(run.gateway, self.plan.clone(), focus)?;
        loop {
            let wanted = |partition| !run.left_out.contains(&partition);
            match gathering.cover(run.gateway, run.snapshot, wanted, &run.stats).await? {
                Err(unreached) => run.react(unreached).await?,
                Ok(expected) => {
                    run.counted.extend(gathering.partitions());
                    return Ok((gathering.take_partial(), expected));
                }
            }
        }
    }

    /// One from each partition.
    async fn notes(&mut self, focus: Focus) -> Result<Vec<Bytes>> {
        let (partial, expected) = self.round(focus).await?;
        partial.into_notes(&expected)
    }

    /// Every partition's note, if enough of them think that rounds will pay.
    async fn survey(&mut self) -> Result<Option<Vec<Bytes>>> {
        let mut notes = self.notes(Focus::Survey { insists: false }).await?;
        let willing = notes.iter().filter(|note| !note.is_empty()).count();
        // Those that are not may only be small, as where a hot value spills into a few partitions.
        if 0 < willing && willing < notes.len() {
            notes = self.notes(Focus::Survey { insists: true }).await?;
        }
        Ok(complete(notes))
    }

    fn limit_bytes(&self) -> usize {
        self.run.gateway.tree.config.groups_budget_bytes
    }
}

fn complete(notes: Vec<Bytes>) -> Option<Vec<Bytes>> {
    (!notes.is_empty() && !notes.iter().any(Bytes::is_empty)).then_some(notes)
}
