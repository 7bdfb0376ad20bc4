//! Checks a history against the promises.
//!
//! The closing listings say which snapshot first held each batch. They are the cluster's own word,
//! so `writes` first holds them against what the producers sent and were told. From then on they
//! settle what every answer of the run had to contain.

mod answers;
mod order;
mod removals;
mod service;
#[cfg(test)]
mod tests;
mod transactions;
mod truth;
mod writes;

use std::fmt;

use serde::Serialize;

pub use answers::{
    Complaint, Errors, check_columns, check_coverage, check_gaps, check_misses, check_rows,
};
pub use service::was_served;
pub use truth::Truth;
pub use writes::Batch;

use super::history::{History, replies};

/// Something that Tallyfold promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// An acknowledged batch is kept, once, and nothing is kept that was not sent.
    Durable,
    /// A replay gets the same snapshot and is called a duplicate; other rows get a conflict.
    Replay,
    /// A query counts every batch acknowledged before it was asked.
    Fresh,
    /// Exact values equal a recomputation over precisely the batches that the answer names.
    Exact,
    /// Estimates state their bounds and keep them.
    Bounded,
    /// Neither a session nor the run of complete answers ever loses a batch.
    Monotonic,
    /// An answer is partial only by request, and says truly what it lacks.
    Coverage,
    /// A removal is answered the same when it is repeated, and its rows never count again.
    Removed,
    /// A transaction counts as a whole or not at all, and `REPEATABLE READ` reads one snapshot.
    Atomic,
    /// Requests fail only when, and how, a fault allows it.
    Available,
}

/// One broken promise.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// Where, and how.
    pub detail: String,
}

/// What the checker found, and how much it had to go on.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// Empty if every promise was kept.
    pub violations: Vec<Violation>,
    /// Batches in the closing listings.
    pub batches: usize,
    /// Answers recomputed.
    pub answers: usize,
    /// Those of them that were partial.
    pub partial_answers: usize,
    /// Different estimates held against their bounds.
    pub estimates: usize,
    /// Transactions that were seen to have committed.
    pub transactions: usize,
}

impl Verdict {
    /// Adds a violation.
    pub fn broken(&mut self, promise: Promise, detail: String) {
        self.violations.push(Violation { promise, detail });
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MOST_SHOWN: usize = 12;
        let Self { violations, batches, answers, partial_answers, estimates, transactions } = self;
        for Violation { promise, detail } in violations.iter().take(MOST_SHOWN) {
            writeln!(f, "BROKEN {promise:?}: {detail}")?;
        }
        match violations.len() {
            0 => write!(f, "every promise kept")?,
            count => write!(f, "{count} violations")?,
        }
        write!(
            f,
            " over {batches} batches, {transactions} transactions, {answers} answers ({partial_answers} partial)"
        )?;
        write!(f, " and {estimates} estimates")
    }
}

/// Checks every promise.
pub fn check(history: &History) -> Verdict {
    let mut verdict = Verdict::default();
    if let Some(saved) = writes::check(history, &mut verdict) {
        verdict.batches = saved.values().map(Vec::len).sum();
        verdict.answers = replies(&history.asks).count();
        verdict.partial_answers = replies(&history.asks).filter(|(_, got)| !got.complete).count();
        answers::check(history, &saved, &mut verdict);
        order::check(history, &saved, &mut verdict);
    }
    removals::check(history, &mut verdict);
    transactions::check(history, &mut verdict);
    service::check(history, &mut verdict);
    verdict
}
