//! All that saving a batch needs from the ledger, whichever kind of node it is saved on.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_ledger::{
    Beat, Clause, Commit, HomeRequest, Ledger, LogPosition, Outcome, Parts, Placed,
};
use tallyfold_model::{
    Attempt, BatchId, Catalog, Entry, Error, Layout, NodeId, PartitionId, Result, Snapshot, TableId,
};
use tallyfold_net::Net;

use super::{
    homes::Values,
    relayed::Relayed,
    timetable::CommitTiming,
    writer::{OpenAttempt, Writer},
};
use crate::replica::resent;

/// The methods without a comment are those of [`Ledger`].
pub enum LedgerClient {
    /// A gateway has a replica of the ledger, and is a writer.
    Gateway { ledger: Ledger, writer: Arc<Writer> },
    /// A worker has the catalog and layout from its feed, and asks a gateway for all else.
    Worker(Box<Relayed>),
}

impl LedgerClient {
    pub fn catalog(&self) -> Arc<Catalog> {
        match self {
            Self::Gateway { ledger, .. } => ledger.catalog(),
            Self::Worker(worker) => worker.relay.follower.catalog(),
        }
    }

    pub fn layout(&self) -> Arc<Layout> {
        match self {
            Self::Gateway { ledger, .. } => ledger.layout(),
            Self::Worker(worker) => worker.relay.follower.layout(),
        }
    }

    /// Returns once the catalog and layout have every change that was acknowledged before the call.
    pub async fn newest(&self) -> Result<()> {
        match self {
            Self::Gateway { ledger, .. } => ledger.newest().await.map(drop),
            Self::Worker(worker) => worker.newest().await,
        }
    }

    pub async fn retention_micros(&self) -> Result<i64> {
        match self {
            Self::Gateway { ledger, .. } => ledger.retention_micros().await,
            Self::Worker(worker) => worker.retention_micros().await,
        }
    }

    pub fn beat(&self) -> Option<Beat> {
        match self {
            Self::Gateway { ledger, .. } => ledger.beat(),
            Self::Worker(worker) => worker.beat(),
        }
    }

    /// Whether rows of a table have been erased, or are being.
    pub fn has_erased(&self, table: TableId) -> bool {
        let removals = match self {
            Self::Gateway { ledger, .. } => ledger.removals(table).state(),
            Self::Worker(worker) => worker.relay.follower.removals(table),
        };
        removals.is_some_and(|removals| removals.erasing > Snapshot::EMPTY)
    }

    pub async fn wall_micros(&self) -> Result<i64> {
        match self {
            Self::Gateway { ledger, .. } => ledger.wall_micros().await,
            Self::Worker(worker) => worker.wall_micros().await,
        }
    }

    /// Whether it is worth a [`find`](Self::find) to spare a replay its copies.
    pub fn may_be_replay(&self, table: TableId, batch: &BatchId) -> bool {
        match self {
            Self::Gateway { .. } => true,
            Self::Worker(worker) => worker.may_be_replay(table, batch),
        }
    }

    pub async fn find(
        &self,
        table: TableId,
        batch: &BatchId,
    ) -> Result<Option<(PartitionId, Entry)>> {
        match self {
            Self::Gateway { ledger, .. } => ledger.find(table, batch).await,
            Self::Worker(worker) => worker.find(table, batch).await,
        }
    }

    pub async fn verdict_if_barred(
        &self,
        parts: Parts,
        clause: Option<Clause>,
    ) -> Result<Option<Outcome>> {
        match self {
            Self::Gateway { ledger, .. } => ledger.verdict_if_barred(parts, clause).await,
            Self::Worker(worker) => worker.verdict_if_barred(parts, clause).await,
        }
    }

    pub async fn home(
        &self,
        table: TableId,
        producer: &str,
        values: Values<'_>,
        request: HomeRequest,
    ) -> Result<Option<Placed>> {
        match self {
            Self::Gateway { ledger, .. } => ledger.home(table, request).await,
            Self::Worker(worker) => match worker.remembered_home(table, producer, values) {
                None => worker.place(table, request).await,
                home => Ok(home),
            },
        }
    }

    pub fn home_of_producer(&self, table: TableId, producer: &str) -> Option<PartitionId> {
        match self {
            Self::Gateway { ledger, .. } => ledger.home_of_producer(table, producer),
            Self::Worker(worker) => worker.home_of_producer(table, producer),
        }
    }

    /// The batch is stale if the ledger lacks one of the `provisional` positions, of which a gateway has none.
    pub async fn commit(
        &self,
        net: &Net,
        parts: Parts,
        clause: Option<Clause>,
        provisional: BTreeSet<LogPosition>,
        timing: CommitTiming,
    ) -> Result<Outcome> {
        match self {
            Self::Gateway { ledger, .. } => {
                timing.arrival.scope(Box::pin(resent::commit(net, ledger, parts, clause))).await
            }
            Self::Worker(worker) => worker.commit(parts, clause, provisional, timing).await,
        }
    }

    pub async fn retract(&self, table: TableId, batch: &BatchId) -> Result<Snapshot> {
        match self {
            Self::Gateway { ledger, .. } => ledger.removals(table).retract(batch).await,
            Self::Worker(worker) => worker.retract(table, batch).await,
        }
    }

    /// Gives consecutive names to so many new attempts.
    pub async fn begin_attempts(&self, count: usize) -> Result<Vec<OpenAttempt>> {
        match self {
            Self::Gateway { writer, .. } => writer.begin(count).await,
            Self::Worker(worker) => worker.next_attempts(count).await,
        }
    }

    /// Whether an attempt is known to be fenced. A worker learns that only from its commit.
    pub fn is_fenced(&self, attempt: Attempt) -> bool {
        matches!(self, Self::Gateway { ledger, .. } if ledger.fences().covers(attempt))
    }

    /// The same of a commit that the ledger would refuse for the owners of its rows.
    pub fn is_misrouted(&self, commit: &Commit) -> bool {
        matches!(self, Self::Gateway { ledger, .. } if ledger.is_misrouted(commit))
    }

    /// Says that the ledger has refused an attempt as fenced, so that the next gets a better name.
    pub async fn was_fenced(&self, attempt: Attempt) {
        match self {
            Self::Gateway { writer, .. } => writer.was_fenced(attempt.writer).await,
            Self::Worker(worker) => worker.was_fenced(attempt).await,
        }
    }

    /// Returns only on a node that is cut off from the ledger, whose producers had better go elsewhere.
    pub async fn cut_off(&self) -> Error {
        match self {
            Self::Gateway { ledger, .. } => return ledger.isolated().await,
            Self::Worker(worker) => worker.relay.cut_off().await,
        }
        Error::unavailable("this worker can reach no gateway; send the batch to one")
    }

    /// The gateway that a worker's commits go through.
    pub fn relaying_gateway(&self) -> Option<NodeId> {
        match self {
            Self::Gateway { .. } => None,
            Self::Worker(worker) => worker.relay.gateways().first().copied(),
        }
    }
}
