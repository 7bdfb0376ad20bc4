//! The ledger's own record of a shard, by which a worker checks what the feed has told it.
//!
//! A worker lists the batches that the feed has brought, and cannot know of one that it was never told of. So
//! before it calls a shard whole it asks for a [`Tally`], which is worked out from the records without the feed's
//! pages. Sealed batches are in the tally's count. Their digests are in the manifests, which the worker has.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Entry, Error, Generation, PartitionId, Result, Shard, Snapshot, Span, TableId, Version,
};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Follower,
    cluster::{Message, message},
    node::Node,
    rules::{Finding, LogPosition},
    storage::{View, encode},
};

const TIMEOUT: Duration = Duration::from_secs(5);
/// How long a replica may take to get as far as the worker has.
const CATCH_UP_WAIT: Duration = Duration::from_millis(300);
const PAGE_ENTRIES: usize = 4096;

/// What the ledger has of one shard at the end of a span.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tally {
    /// That of the table. It says which batches have expired or been given up, and so are left out.
    pub generation: Generation,
    /// The snapshot through which the shard is sealed.
    pub sealed: Snapshot,
    /// How many batches it has in all. It is `None` if the span ends among the sealed ones.
    pub batches: Option<u64>,
    /// The sum of the [hashes](Self::hash) of the span's batches that are not sealed.
    pub digest: u64,
}

impl Tally {
    /// A hash of what names a batch and its rows.
    pub fn hash(entry: &Entry) -> u64 {
        xxh3_64(&encode(&(entry.snapshot, entry.attempt, entry.digest)))
    }
}

/// Asks for a tally of each of a partition's shards that has had a batch after a snapshot.
#[derive(Serialize, Deserialize)]
struct TakeTallies(PartitionId, Snapshot, Span, LogPosition);
message!(TakeTallies => BTreeMap<TableId, Tally>, 110, Maintenance, cancellable: true, {
    const SINCE: Version = Version::V13;
});

/// Asks for the [first entries](crate::Ledger::entries) of a span.
#[derive(Serialize, Deserialize)]
struct ListEntries(Shard, Span, LogPosition);
message!(ListEntries => Vec<Entry>, 111, Repair, cancellable: true, {
    const SINCE: Version = Version::V13;
});

pub(crate) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, TakeTallies(partition, since, span, seen)| async move {
        require_history(&node, span.through, seen).await?;
        let read = move |view: &Arc<View>| {
            let changed = view.head.state.shards.changed_shards(partition, since);
            changed.map(|shard| Ok((shard.table, tally(view, shard, span)?))).collect()
        };
        node.read_at_length(span.through, read).await
    });
    node.serve(|node, _, ListEntries(shard, span, seen)| async move {
        require_history(&node, span.through, seen).await?;
        let entries = node.entries(shard, span, PAGE_ENTRIES).await?.into_iter();
        Ok(entries.map(|entry| Entry { part: None, ..entry }).collect())
    });
}

/// Fails unless this replica has the history that the worker has followed. Another's batches would pass for skipped.
async fn require_history(node: &Node, through: Snapshot, seen: LogPosition) -> Result<()> {
    let _ = timeout(CATCH_UP_WAIT, node.reached(through)).await;
    node.check_memory()?;
    match node.state(|state| state.timeline_ids.find(seen)) {
        Finding::Held => Ok(()),
        _ => Err(Error::unavailable("this replica of the ledger is behind")),
    }
}

fn tally(view: &View, shard: Shard, span: Span) -> Result<Tally> {
    let state = &view.head.state;
    let table = state.definitions.table(shard.table);
    let table = table.ok_or_else(|| Error::unavailable("the table has been dropped"))?;
    let sealed = state.seals.of(shard).sealed;
    let batches = (sealed <= span.through).then(|| view.batches(table, shard, span.through));
    let add = |sum: u64, entry: Result<Entry>| entry.map(|it| sum.wrapping_add(Tally::hash(&it)));
    Ok(Tally {
        generation: table.generation(),
        sealed,
        batches: batches.transpose()?,
        digest: view.live_entries(shard, span).try_fold(0, add)?,
    })
}

impl Follower {
    /// A tally of each of a partition's shards that has had a batch after `since`.
    pub async fn tallies(
        &self,
        partition: PartitionId,
        since: Snapshot,
        span: Span,
    ) -> Result<BTreeMap<TableId, Tally>> {
        self.ask_source(|seen| TakeTallies(partition, since, span, seen)).await
    }

    /// The [first entries](crate::Ledger::entries) of a span, without their parts.
    pub async fn entries(&self, shard: Shard, span: Span) -> Result<Vec<Entry>> {
        self.ask_source(|seen| ListEntries(shard, span, seen)).await
    }

    async fn ask_source<M: Message>(
        &self,
        message: impl FnOnce(LogPosition) -> M,
    ) -> Result<M::Reply> {
        let source = self.source().ok_or_else(|| Error::unavailable("no ledger is in reach"))?;
        let cluster = self.cluster();
        cluster.call(source, message(cluster.high_water_mark.seen()), TIMEOUT).await
    }
}
