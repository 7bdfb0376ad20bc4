//! Answers questions: plan → scan → merge → finish.
//!
//! A [`Gateway`] plans a question, learns the newest snapshot from the ledger, and works out which
//! partitions may hold rows that matter. Each of those is folded by a [`Worker`] that has a copy,
//! from a rollup if one fits and from rows if not. The partials merge on their way up a tree, each
//! carrying its coverage, and the gateway finishes the result only if the coverage is whole.
//!
//! This crate must not know how batches are saved, nor which protocol a client speaks.

mod cell_shape;
mod error;
mod fingerprint;
mod fold;
mod gateway;
mod grain;
mod hedge;
mod log;
mod messages;
mod partial;
mod plan;
mod region;
mod sieve;
mod tree;
mod worker;

pub use gateway::{Answer, Gateway, Missing, OnUnreachable, Question, Stats};
pub use log::QueryId;
pub use messages::Edge;
pub use worker::Worker;

/// The limits that a node's queries run under.
#[derive(Clone, Debug)]
pub struct QueryConfig {
    /// The most partials that one node is sent for one question. At least 2.
    pub fan_in: usize,
    /// The most questions that a gateway takes at once, and the most tasks that a worker does.
    pub most_running: usize,
    /// The most memory that one question's groups may take on one node.
    pub groups_budget_bytes: usize,
    /// The most memory that a worker's rollups take. One that does not fit is not kept.
    pub rollups_budget_bytes: usize,
    /// The most memory that a worker's lists of each column's values take.
    pub lexicons_budget_bytes: usize,
    /// The most memory that standing questions take, on a gateway and on a worker. 0 keeps none.
    pub cache_budget_bytes: usize,
}

impl Default for QueryConfig {
    fn default() -> Self {
        Self {
            fan_in: 64,
            most_running: 256,
            groups_budget_bytes: 1 << 30,
            rollups_budget_bytes: 1 << 30,
            lexicons_budget_bytes: 192 << 20,
            cache_budget_bytes: 256 << 20,
        }
    }
}

impl QueryConfig {
    fn check_groups(&self, heap_bytes: usize) -> tallyfold_model::Result<()> {
        if heap_bytes <= self.groups_budget_bytes {
            return Ok(());
        }
        let budget = self.groups_budget_bytes >> 20;
        let message = format!("the groups of this query need more than {budget} MiB on one node");
        Err(tallyfold_model::Error::new(tallyfold_model::Code::TooLarge, message))
    }
}
