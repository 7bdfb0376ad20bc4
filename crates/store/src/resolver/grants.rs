//! The memory that the chores of all of a node's resolvers take while they run.
//!
//! A chore keeps to a few times the budget for masks, but a node may have thousands of shards. So each waits for a
//! grant from the node's pool. Long steps have a line of their own, so that they hold up no table's live batches.

use tallyfold_host::{Budget, Host, Reservation};

use crate::config::ELECTION_BYTES;

/// Each line has room for so many times the budget for masks, and the elections of one step take so many at most.
const LINE_BUDGETS: usize = 4;
const STEP_BUDGETS: usize = 2;
/// Any chore may open a block or write a page, which is counted as this part of that budget.
const CHORES_A_BUDGET: usize = 4;
/// A step is long if its rows are more than so many searches can find.
const SHORT_SEARCHES: usize = 8;
/// About what a row's key takes in a batch that is decoded whole.
const DECODED_BYTES: usize = 16;

pub struct Grants {
    budget_bytes: usize,
    short: Budget,
    long: Budget,
}

impl Grants {
    pub fn new(host: &Host, budget_bytes: usize) -> Self {
        let line = |guaranteed_bytes| {
            host.memory().child(guaranteed_bytes, budget_bytes.saturating_mul(LINE_BUDGETS))
        };
        Self { budget_bytes, short: line(budget_bytes / 2), long: line(0) }
    }

    /// Waits until a chore may run that adds or removes so many rows.
    pub async fn reserve(&self, rows: u64) -> Reservation {
        let (rows, budget_bytes) = (rows as usize, self.budget_bytes);
        let electing_bytes = rows.saturating_mul(ELECTION_BYTES);
        let is_long = electing_bytes / SHORT_SEARCHES > budget_bytes;
        let bytes = electing_bytes.saturating_add(budget_bytes / CHORES_A_BUDGET);
        let bytes = bytes.min(budget_bytes.saturating_mul(STEP_BUDGETS));
        match is_long {
            true => self.long.reserve(bytes.max(rows.saturating_mul(DECODED_BYTES))).await,
            false => self.short.reserve(bytes).await,
        }
    }
}
