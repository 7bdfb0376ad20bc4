//! The way of a batch (check, place, copy, commit) and the maintenance of its copies ever after.
//!
//! - [`check`] turns a client's bytes into a table's rows.
//! - The [`Intake`], on each gateway and worker, copies them to a partition's workers and has the
//!   ledger commit them. A worker reaches the ledger by a [`Relay`] through its site's gateway.
//! - The [`Replica`], on each worker, takes the copies, learns from the ledger which of them count,
//!   and fetches those that it lacks.
//! - The [`Fetcher`], on each gateway, gives a saved batch's rows back.
//! - Rows that a view outlives are [folded](expiry) into batches of states before they expire.
//! - The [`PlacementController`], on the ledger's leader, decides which workers keep which
//!   partition, and when they erase removed rows.
//!
//! This crate must not know about HTTP or SQL, nor how a disk is laid out.

mod budget;
mod cache;
mod check;
mod controller;
mod copies;
mod dictionaries;
mod expiry;
mod fetcher;
mod intake;
mod long_calls;
mod permits;
pub mod positions;
mod relay;
mod replica;
mod slices;
mod table_tasks;

use std::{sync::Arc, time::Duration};

use tallyfold_codec::Condition;
use tallyfold_model::{Predicate, Result, Table};
use tallyfold_store::CompilePredicate;

pub use check::{
    CheckEvaluator, CsvRecords, FillEvaluator, Format, check, conform, parse_timestamp,
    require_one_parquet_file,
};
pub use controller::{
    ClusterStatus, ErasureStatus, NodeStatus, PartitionStatus, PlacementController,
    erasure::ProbeKeyErasure, stalls::serve_stalls,
};
pub use copies::{ask_holder, encode as encode_copy, read as read_copy};
pub use dictionaries::Dictionaries;
pub use expiry::serve_folds;
pub use fetcher::{CopyDecoder, Fetcher};
pub use intake::{
    CopiedRows, Intake, KeyedBatch, Original, Provenance, Receipt, Restored, RestoredRun,
    RoutingCounts, StagedBatch, Standing, Ticket, with_token,
};
pub use permits::{Permit, Permits};
pub use positions::Placed;
pub use relay::Relay;
pub use replica::Replica;
pub use slices::Slices;

/// Turns the predicate of a `DELETE` into its conjuncts, which takes knowing SQL.
pub type PredicateCompiler =
    Arc<dyn Fn(&Table, &Predicate) -> Result<Vec<Condition>> + Send + Sync>;

/// What an operator may tune.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where producers reach this node. Without it, the node is never named as their home.
    pub url: Option<String>,
    /// The largest body that is taken as a batch.
    pub largest_batch_bytes: usize,
    /// The most memory that one batch's rows may take, and all that are unpacked at once.
    pub unpacked_bytes: usize,
    /// The most that a gateway, or a worker, holds of batches on their way. It refuses the next.
    pub budget_bytes: usize,
    /// The most that a gateway, or a worker, remembers of earlier batches so that the next travel in
    /// fewer bytes. A series takes about 45, and 20 more for each further measure.
    pub delta_contexts_budget_bytes: usize,
    /// How long a worker may be down before its partitions are given to others.
    pub replace_after: Duration,
    /// How long removed rows may stay on the disks. Their erasure begins after between one third and
    /// two thirds of this.
    pub erase_within: Duration,
    /// How fast a worker rereads its disk to find rot. With 0 it does not.
    pub scrub_bytes_per_second: u64,
    /// How fast a worker takes what it lacks from others. With 0 there is no limit.
    pub repair_bytes_per_second: u64,
    /// A shard that lacks this many batches learns of no more until it has fetched some. Each takes
    /// about 300 bytes of memory. A segment with more batches than this cannot be shipped.
    pub most_lacking_batches: usize,
    /// An update gives the rows of so many batches new ones of their own. Those of further batches share theirs.
    pub most_origins_apart: usize,
    /// Whether the node has quarantined data when a loss of the ledger was accepted.
    pub has_quarantined: bool,
    /// Whether rows that an earlier process has spilled could not be deleted. Erasures then wait.
    pub has_undeleted_spills: bool,
    /// What holds batches to their tables' `CHECK`s.
    pub checks: CheckEvaluator,
    /// Computes the fills of older rows.
    pub fills: FillEvaluator,
}

impl Config {
    /// How long what a client keeps open may hold up an erasure: half of the time for its rewriting.
    pub fn erasure_grace(&self) -> Duration {
        self.erase_within / 6
    }

    /// The default for [`Self::largest_batch_bytes`]. A batch of this size can be restored on any node.
    pub const USUAL_BATCH_BYTES: usize = 64 << 20;
}

impl Default for Config {
    fn default() -> Self {
        Self {
            url: None,
            largest_batch_bytes: Self::USUAL_BATCH_BYTES,
            unpacked_bytes: 256 << 20,
            budget_bytes: 256 << 20,
            delta_contexts_budget_bytes: 384 << 20,
            replace_after: Duration::from_secs(60),
            erase_within: Duration::from_secs(24 * 3600),
            scrub_bytes_per_second: 1 << 20,
            repair_bytes_per_second: 64 << 20,
            most_lacking_batches: 160_000,
            most_origins_apart: 1 << 14,
            has_quarantined: false,
            has_undeleted_spills: false,
            checks: CheckEvaluator::default(),
            fills: FillEvaluator::default(),
        }
    }
}

fn compiler_for(compiler: &PredicateCompiler, table: &Arc<Table>) -> CompilePredicate {
    let compiler = compiler.clone();
    let table = table.clone();
    Arc::new(move |predicate| compiler(&table, predicate))
}
