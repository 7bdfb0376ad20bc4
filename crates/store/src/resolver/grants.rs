//! The memory that the chores of all of a node's resolvers take while they run.
//!
//! A chore keeps to a few times the budget for masks, but a node may have thousands of shards. So each waits for a
//! grant from the node's pool. A step cannot be interrupted, so there is a line for each length of chore, and none
//! waits for one that is expected to be many times as long.

use tallyfold_host::{Budget, Host, Reservation};
use tallyfold_model::Span;

use crate::{config::ELECTION_BYTES, key::KeyColumns, shard_state::ShardState};

/// Each line has room for so many times the budget for masks, and the elections of one step take so many at most.
const LINE_BUDGETS: usize = 4;
const STEP_BUDGETS: usize = 2;
/// Any chore may open a block or write a page, which is counted as this part of that budget.
const CHORES_A_BUDGET: usize = 4;
/// The first line is for half the rows that one search can find, and each further one for so many times more.
const GROWTH: usize = 8;
const LINES: usize = 5;
/// About what a row's key takes in a batch that is decoded whole.
const DECODED_BYTES: usize = 16;

/// What a chore is expected to take. The default is for all but steps.
#[derive(Clone, Copy, Default)]
pub struct Estimate {
    rows: u64,
    largest_batch_rows: u64,
}

impl Estimate {
    pub fn of_step(
        (state, columns): (&ShardState, &KeyColumns),
        span: Span,
        mut retracted_rows: u64,
    ) -> Self {
        // A key without a time may have a row in every batch, and a recount reads them all.
        if retracted_rows > 0 && columns.time.is_none() {
            let all = Span::through(span.through);
            let stored = state.segments(all).map(|segment| segment.metadata.batches);
            let batches = stored.sum::<u64>() + state.loose(all).count() as u64;
            let history = retracted_rows.saturating_mul(batches).min(state.weight_in(all));
            retracted_rows = retracted_rows.max(history);
        }
        let new_rows = state.weight_in(span);
        let stored = state.segments(span).map(|segment| segment.metadata.weight.min(new_rows));
        let logged = state.loose(span).map(|(batch, _)| u64::from(batch.rows));
        let largest_batch_rows = stored.chain(logged).max().unwrap_or(0);
        Self { rows: new_rows.saturating_add(retracted_rows), largest_batch_rows }
    }
}

pub struct Grants {
    budget_bytes: usize,
    lines: [Budget; LINES],
}

impl Grants {
    pub fn new(host: &Host, budget_bytes: usize) -> Self {
        let line = |nth| {
            let guaranteed_bytes = if nth == 0 { budget_bytes / 2 } else { 0 };
            host.memory().child(guaranteed_bytes, budget_bytes.saturating_mul(LINE_BUDGETS))
        };
        Self { budget_bytes, lines: std::array::from_fn(line) }
    }

    /// Waits until a chore may run.
    pub async fn reserve(&self, Estimate { rows, largest_batch_rows }: Estimate) -> Reservation {
        let budget_bytes = self.budget_bytes;
        let electing_bytes = (rows as usize).saturating_mul(ELECTION_BYTES);
        let bounds = std::iter::successors(Some(budget_bytes / 2), |it| it.checked_mul(GROWTH));
        let nth = bounds.take(LINES - 1).filter(|&bound| bound < electing_bytes).count();
        let bytes = electing_bytes.saturating_add(budget_bytes / CHORES_A_BUDGET);
        let bytes = bytes.min(budget_bytes.saturating_mul(STEP_BUDGETS));
        let decoded_bytes = (largest_batch_rows as usize).saturating_mul(DECODED_BYTES);
        self.lines[nth].reserve(bytes.max(decoded_bytes)).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tallyfold_host::MemoryMachine;

    use super::*;

    #[tokio::test]
    async fn long_steps_take_turns_and_hold_up_no_shorter_one() {
        let grants = Grants::new(&Host::new(MemoryMachine::new(0)), 4 << 20);
        let grant = |rows, largest_batch_rows| {
            grants.reserve(Estimate { rows, largest_batch_rows }).now_or_never()
        };
        let mut held = Vec::new();
        for (rows, at_once) in [(3_500_000, 1), (400_000, 2), (70_000, 2), (20_000, 2), (100, 15)] {
            let before = held.len();
            held.extend(std::iter::from_fn(|| grant(rows, rows)));
            assert_eq!(held.len() - before, at_once, "steps of {rows} rows");
        }
        held.clear();
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| grant(3_500_000, 1000))).len(), 2);
    }
}
