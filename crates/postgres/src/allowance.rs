//! The memory that a session holds, out of one budget for all of them.
//!
//! Half of it is only for rows, so that idle sessions cannot stop a `COPY`. A session may hold its part
//! for ever, so no token but an admin's gets more than three quarters of the whole, or of the other half.

use tallyfold_host::{Budget, Reservation};
use tallyfold_model::{Code, Error};
use tallyfold_sql::LONG_TEXT_BYTES;

use crate::report::{Report, Result};

/// So much needs no budget, so that greedy sessions cannot shut out ordinary ones.
const FREE_BYTES: usize = 64 << 10;

/// What the sessions of a gateway share.
pub struct SessionPool {
    whole: Budget,
    without_rows: Budget,
}

/// What a session has of a budget, if it has one.
#[derive(Default)]
struct Charge(Option<Reservation>);

/// The default has no limit. A client that has not logged in can send only a little anyway.
#[derive(Default)]
pub struct Allowance {
    whole: Charge,
    without_rows: Charge,
    kept_bytes: usize,
    working_bytes: usize,
}

impl SessionPool {
    pub fn new(memory: &Budget, bytes: usize) -> Self {
        Self { whole: memory.for_use(bytes), without_rows: Budget::new(bytes / 2) }
    }

    /// For a new session. `token` is `None` for an admin's.
    pub fn allowance(&self, token: Option<u64>) -> Allowance {
        let charge = |budget: &Budget| {
            Charge(Some(budget.ration(token, budget.total_bytes() / 4 * 3).empty_reservation()))
        };
        let (whole, without_rows) = (charge(&self.whole), charge(&self.without_rows));
        Allowance { whole, without_rows, ..Allowance::default() }
    }
}

impl Charge {
    fn try_resize(&mut self, bytes: usize) -> bool {
        self.0.iter_mut().all(|part| part.try_resize(bytes.saturating_sub(FREE_BYTES), 0))
    }
}

impl Allowance {
    /// The session keeps so much between two messages, and nothing else.
    pub fn keep(&mut self, bytes: usize) -> Result<()> {
        self.kept_bytes = bytes;
        self.work_on(0)
    }

    /// It holds so much besides, until the next call. It never waits, since others may hold theirs for ever.
    pub fn work_on(&mut self, bytes: usize) -> Result<()> {
        self.hold(bytes, 0)
    }

    /// The same for the rows of a `COPY`.
    pub fn work_on_rows(&mut self, bytes: usize) -> Result<()> {
        self.hold(0, bytes)
    }

    /// A short message may stand for a long statement, which then counts as if it had been sent.
    /// Without space only that statement fails.
    pub fn work_on_text(&mut self, sql: &str) -> Result<()> {
        let before = self.working_bytes;
        if sql.len() <= LONG_TEXT_BYTES || self.work_on(before.max(2 * sql.len())).is_ok() {
            return Ok(());
        }
        self.work_on(before)?;
        Err(Error::new(Code::Overloaded, "this gateway holds too many long statements").into())
    }

    fn hold(&mut self, working_bytes: usize, rows_bytes: usize) -> Result<()> {
        self.working_bytes = working_bytes;
        let bytes = self.kept_bytes + working_bytes;
        let has_capacity =
            self.without_rows.try_resize(bytes) && self.whole.try_resize(bytes + rows_bytes);
        let full =
            || Report::error("53200", "this gateway's sessions hold too much memory").fatal();
        has_capacity.then_some(()).ok_or_else(full)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::Severity;

    #[test]
    fn statements_and_messages_leave_space_for_the_rows_of_a_copy() {
        let session_pool = SessionPool::new(&Budget::new(usize::MAX), 8 << 20);
        let mut sessions = [(); 16].map(|()| session_pool.allowance(None));
        assert!(sessions[1..].iter_mut().any(|session| session.keep(1 << 20).is_err()));
        assert!(sessions[0].work_on_rows(2 << 20).is_ok());
    }

    #[test]
    fn one_token_leaves_space_for_the_statements_and_rows_of_others() {
        let session_pool = SessionPool::new(&Budget::new(usize::MAX), 64 << 20);
        let mut greedy = Vec::new();
        for hold in [Allowance::keep, Allowance::work_on_rows] {
            let one_more = || {
                let mut session = session_pool.allowance(Some(1));
                hold(&mut session, 256 << 10).ok().map(|()| session)
            };
            greedy.extend(std::iter::from_fn(one_more));
        }
        let [mut querying, mut copying] =
            [Some(2), None].map(|token| session_pool.allowance(token));
        assert!(querying.work_on(4 << 20).is_ok() && copying.work_on_rows(8 << 20).is_ok());
    }

    #[test]
    fn a_text_without_space_costs_its_statement_and_holds_nothing() {
        let session_pool = SessionPool::new(&Budget::new(usize::MAX), 8 << 20);
        let [mut first, mut second] = [(); 2].map(|()| session_pool.allowance(Some(1)));
        let text = "x".repeat(1 << 20);
        first.work_on_text(&text).unwrap();
        first.work_on_text("COMMIT").unwrap();
        assert_eq!(second.work_on_text(&text).unwrap_err().severity, Severity::Error);
        first.keep(0).unwrap();
        second.work_on_text(&text).unwrap();
    }
}
