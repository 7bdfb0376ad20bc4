//! The memory that a session holds, out of one budget for all of them.

use tallyfold_host::{Budget, Reservation};

use crate::report::{Report, Result};

/// So much needs no budget, so that greedy sessions cannot shut out ordinary ones.
const FREE_BYTES: usize = 64 << 10;

/// The default has no limit. A client that has not logged in can send only a little anyway.
#[derive(Default)]
pub struct Allowance {
    charge: Option<Reservation>,
    kept_bytes: usize,
    /// The last part of the budget is only for rows, so that idle sessions cannot stop a `COPY`.
    reserve_bytes: usize,
}

impl Allowance {
    pub fn within(budget: &Budget) -> Self {
        Self {
            charge: Some(budget.empty_reservation()),
            kept_bytes: 0,
            reserve_bytes: budget.total_bytes() / 2,
        }
    }

    /// The session keeps so much between two messages, and nothing else.
    pub fn keep(&mut self, bytes: usize) -> Result<()> {
        self.kept_bytes = bytes;
        self.work_on(0)
    }

    /// It holds so much besides, until the next call. It never waits, since others may hold theirs for ever.
    pub fn work_on(&mut self, bytes: usize) -> Result<()> {
        self.hold(bytes, self.reserve_bytes)
    }

    /// The same for the rows of a `COPY`.
    pub fn work_on_rows(&mut self, bytes: usize) -> Result<()> {
        self.hold(bytes, 0)
    }

    fn hold(&mut self, bytes: usize, spared_bytes: usize) -> Result<()> {
        let Some(charge) = &mut self.charge else { return Ok(()) };
        let wanted = (self.kept_bytes + bytes).saturating_sub(FREE_BYTES);
        let full =
            || Report::error("53200", "this gateway's sessions hold too much memory").fatal();
        charge.try_resize(wanted, spared_bytes).then_some(()).ok_or_else(full)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_and_messages_leave_room_for_the_rows_of_a_copy() {
        let budget = Budget::new(8 << 20);
        let mut sessions = [(); 16].map(|()| Allowance::within(&budget));
        assert!(sessions[1..].iter_mut().any(|session| session.keep(1 << 20).is_err()));
        assert!(sessions[0].work_on_rows(2 << 20).is_ok());
    }
}
