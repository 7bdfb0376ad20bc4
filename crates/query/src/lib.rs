//! Answers queries: plan → scan → merge → finish.
//!
//! A [`Gateway`] plans a query, learns the newest snapshot from the ledger, and works out which
//! partitions may hold rows that matter. Each of those is folded by a [`Worker`] that has a copy,
//! from a rollup if one fits and from rows if not. The partials merge on their way up a tree, each
//! carrying its coverage, and the gateway finishes the result only if the coverage is whole.
//! Groups that are too many for that are shuffled instead: spilled, and merged a slice at a time.
//! Plain rows and window functions are sorted on the workers, and streamed a page at a time.
//! Where few groups matter, as to a `LIMIT` or a median, rounds find out which. The gateway's
//! planner chooses among these steps, and among the partials in its cache.
//!
//! This crate must not know how batches are saved, nor which protocol a client speaks.

mod cache_budget;
mod cell_shape;
mod checkpoint;
mod effect;
mod error;
mod fingerprint;
mod fold;
mod gateway;
mod grain;
mod group_filter;
mod hedge;
mod local_clock;
mod log;
mod memory;
mod merger;
mod messages;
mod partial;
mod plan;
mod point;
mod predicate;
mod pushdown;
mod recent;
mod region;
mod regrouping;
mod rounds;
mod scheduled;
mod slice;
mod sort;
mod stream;
mod tree;
mod tuning;
mod windows;
mod worker;

pub use error::HIDDEN_BUGS;
pub use gateway::{
    Answer, Binding, CachedRows, Change, CommitSent, EncodedRows, Gateway, Missing, OnUnreachable,
    Order, Outcome, Overlay, OwnRows, QueryRequest, ReadAt, ReadSet, RefreshSharing, Stats,
    authorize_step, check_renames, shape_of,
};
pub use log::{QueryId, StatementLine};
pub use memory::Memory;
pub use messages::Edge;
pub use predicate::{
    compile_predicate, predicate_among, predicate_among_each, predicate_of_origins,
};
pub use rounds::RoundsConfig;
use tallyfold_host::limit_of_a_use;
use tallyfold_model::Roles;
pub use tallyfold_sql::{JoinLimits, JoinSite};
pub use worker::{AggregationBypass, ScanConfig, SummaryConfig, Worker};

/// The limits that a node's queries run under.
#[derive(Clone, Debug)]
pub struct QueryConfig {
    /// The most partials that one node is sent for one query. At least 2. A merger carries its share's bytes
    /// once more, and one node can take all that is not [shuffled](Self::gather_bytes), so it is best wide.
    pub fan_in: usize,
    /// The most lookups that a gateway runs at once, the most other queries, and the most tasks that a worker does.
    pub most_running: usize,
    /// The most memory that the groups of all queries take on one node.
    pub groups_budget_bytes: usize,
    /// A query is shuffled if its partials might take more memory than this between them.
    pub gather_bytes: usize,
    /// About the memory that one slice of a shuffle takes.
    pub slice_bytes: usize,
    /// When rows are sent in the place of states.
    pub aggregation_bypass: AggregationBypass,
    /// The most memory that a worker's rollups take. The pages that do not fit stay on disk.
    pub rollups_budget_bytes: usize,
    /// The most memory that a worker's key dictionaries take.
    pub dictionaries_budget_bytes: usize,
    /// The most memory that a gateway's key directories take. All but their strays can be on disk.
    pub directories_budget_bytes: usize,
    /// The most memory that cached partials take, on a gateway and on a worker. 0 keeps none.
    pub cache_budget_bytes: usize,
    /// Which gateways share the refreshes of cached partials.
    pub refresh_sharing: RefreshSharing,
    /// When a `LIMIT`, a `HAVING` or an exact percentile is answered in rounds.
    pub rounds: RoundsConfig,
    /// How much a join may move.
    pub joins: JoinLimits,
    /// For tests: where every join runs that can, whatever that moves.
    pub join_site: Option<JoinSite>,
    /// When a scan is long, and what it may then take.
    pub scans: ScanConfig,
    /// How rollups and key dictionaries are built and stored.
    pub summaries: SummaryConfig,
}

impl QueryConfig {
    /// The limits for a node with this much memory.
    pub fn within(memory_bytes: usize) -> Self {
        let use_bytes = limit_of_a_use(memory_bytes);
        let groups_bytes = 3 * use_bytes;
        Self {
            fan_in: 256,
            most_running: 256,
            groups_budget_bytes: groups_bytes,
            gather_bytes: groups_bytes / 2,
            // A larger one would keep a core from other work for too long.
            slice_bytes: (groups_bytes / 18).min(16 << 20),
            aggregation_bypass: AggregationBypass::default(),
            rollups_budget_bytes: memory_bytes / 64 * 3,
            dictionaries_budget_bytes: memory_bytes / 32,
            directories_budget_bytes: memory_bytes / 16,
            cache_budget_bytes: memory_bytes / 64,
            joins: JoinLimits {
                small_bytes: use_bytes as u64 / 4,
                budget_bytes: 3 * use_bytes as u64,
                own_keys_from_rows: 20_000,
            },
            refresh_sharing: RefreshSharing::default(),
            join_site: None,
            rounds: RoundsConfig::default(),
            scans: ScanConfig::with_budgets(memory_bytes / 64, use_bytes),
            summaries: SummaryConfig::default(),
        }
    }

    /// The memory that the queries of a node with these roles count for themselves, outside any budget of
    /// its pool: their caches, the steps of shuffles, and what the sides of joins do not borrow.
    pub fn own_memory_bytes(&self, roles: Roles) -> usize {
        let of_gateway = self.cache_budget_bytes + self.directories_budget_bytes;
        let of_worker = self.cache_budget_bytes
            + self.rollups_budget_bytes
            + self.dictionaries_budget_bytes
            + self.scans.forks_budget_bytes;
        let of_either = self.groups_budget_bytes / 2 + self.joins.budget_bytes as usize / 3;
        usize::from(roles.gateway) * of_gateway + usize::from(roles.worker) * of_worker + of_either
    }
}

/// What a node takes itself to have, unless it is told.
pub const DEFAULT_MEMORY_BYTES: usize = 4 << 30;

impl Default for QueryConfig {
    fn default() -> Self {
        Self::within(DEFAULT_MEMORY_BYTES)
    }
}
