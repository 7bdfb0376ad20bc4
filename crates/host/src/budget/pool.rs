//! The top of the hierarchy: all of a node's memory.
//!
//! No table says who gets what. Each part claims its memory from the pool when it starts, so a node pays
//! only for the roles that it has, and a larger cache leaves less to borrow.
//!
//! - A cache counts and evicts for itself, so its whole size is [set aside](Budget::set_aside).
//! - A kind of request has a [budget](Budget::for_use). Half of that is guaranteed, so that no use ever waits
//!   for the space of another, and half is borrowed.

use super::Budget;

/// The most that one kind of request may hold on a node with so much memory, since none can be made to give
/// any back. Only groups get more, as they can spill. The largest batch is of this size, so it fits every use.
pub fn limit_of_a_use(memory_bytes: usize) -> usize {
    memory_bytes / 16
}

impl Budget {
    /// A [child](Self::child) that can count on half of its size.
    pub fn for_use(&self, most_bytes: usize) -> Self {
        self.child(most_bytes / 2, most_bytes)
    }

    /// Takes so much for good, even if that overdraws the budget.
    pub fn set_aside(&self, bytes: usize) {
        self.amend(|books| books.record(self.client, 0, bytes));
    }
}
