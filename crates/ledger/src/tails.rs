//! Which history a worker's rows are of, where its [high-water mark](crate::high_water_mark) does
//! not say.
//!
//! A worker is beyond its high-water mark after a migration, after a power loss, and if the file is
//! lost. So before it takes its first page it shows the ledger the *tail* of each such shard: its
//! newest batches. Two histories that have parted never meet again, so a tail that the ledger lists
//! too vouches for all before it.
//!
//! Sealed batches are compared with the fingerprints in their timelines.

#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Entry, NodeId, Result, Shard, Snapshot, Span, Table, TableId, ViewId};

use crate::{
    cluster::message,
    node::Node,
    rules::State,
    storage::{EpochTimeline, View, fingerprint},
};

/// How long a replica may take to read what it compares a tail with.
pub(crate) const COMPARISON_TIMEOUT: Duration = Duration::from_secs(5);

/// The newest stretch of a shard on a worker's disk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tail {
    /// The shard.
    pub shard: Shard,
    /// It ends where the worker's knowledge does.
    pub span: Span,
    /// Every batch that the worker lists in the span.
    pub entries: Vec<Entry>,
}

/// Asks whether the ledger is known to list other batches than a tail.
#[derive(Serialize, Deserialize)]
pub(crate) struct Compare {
    pub tail: Tail,
    /// That of the worker's first page, which has all that was committed before its start.
    pub newest: Snapshot,
}
message!(Compare => bool, 19, Maintenance, cancellable: true);

pub(crate) fn serve(node: &Arc<Node>) {
    node.serve(
        |node, worker, compare: Compare| async move { differs(&node, worker, &compare).await },
    );
}

async fn differs(node: &Arc<Node>, worker: NodeId, compare: &Compare) -> Result<bool> {
    let Tail { shard, span, ref entries } = compare.tail;
    let view = node.read_view(compare.newest, |view| Ok(view.clone()))?;
    let state = &view.head.state;
    if entries.iter().any(|entry| was_never_fed(state, worker, shard, entry)) {
        return Ok(true);
    }
    if state.definitions.table(shard.table).is_none() {
        return Ok(false);
    }
    let known = Span { through: span.through.min(compare.newest), ..span };
    let open = Span { after: span.after.max(state.seals.of(shard).sealed), ..known };
    let is_open = |it: &Entry| open.contains(it.snapshot) && state.counts(shard, it);
    let is_sealed = open != known && !entries.iter().any(is_open);
    drop(view);

    let (reader, tail, newest) = (node.clone(), compare.tail.clone(), compare.newest);
    let read = move || reader.read_view(newest, |view| sealed_part_differs(view, &tail));
    if is_sealed && node.host.io(read).await? {
        return Ok(true);
    }
    let listed = list(node, shard, open).await?;
    contradicts(node, compare, Span { after: open.after, ..span }, &listed)
}

/// Whether a batch is of a shard that this ledger did not give the worker at that time. The worker would
/// delete such a shard as one that it has been released from.
fn was_never_fed(state: &State, worker: NodeId, shard: Shard, entry: &Entry) -> bool {
    let Some(partition) = state.membership.layout.partitions.get(&shard.partition) else {
        return true;
    };
    let placed = state.membership.stamps.partitions.get(&shard.partition);
    let is_after_release =
        !partition.is_held_by(worker) && placed.is_some_and(|&at| at < entry.snapshot);
    let is_after_drop = state.definitions.table(shard.table).is_none()
        && state.definitions.catalog.version < entry.snapshot;
    was_never_a_table(state, shard.table) || is_after_release || is_after_drop
}

/// Tables and views take their ids from one count.
fn was_never_a_table(state: &State, TableId(id): TableId) -> bool {
    state.definitions.names_made <= id
        || state.definitions.catalog.views.contains_key(&ViewId(id))
        || state.definitions.catalog.plain_views.values().any(|view| view.id == ViewId(id))
}

fn sealed_part_differs(view: &View, tail: &Tail) -> Result<bool> {
    let (state, shard) = (&view.head.state, tail.shard);
    let is_sealed = |it: &&Entry| it.snapshot <= state.seals.of(shard).sealed;
    let counted = tail.entries.iter().filter(is_sealed).filter(|it| state.counts(shard, it));
    let mut unmatched = Vec::from_iter(counted);
    for epoch in view.counting_epochs(shard, tail.span) {
        let epoch = epoch?;
        // So many batches have come since that epoch that the tail's later ones have decided long ago.
        let Some(timeline) = view.timeline(shard, &epoch)? else {
            unmatched.retain(|entry| !epoch.span.contains(entry.snapshot));
            continue;
        };
        unmatched.retain(|entry| !timeline.has(entry));
        if state
            .definitions
            .table(shard.table)
            .is_some_and(|table| lacks_any(tail, table, &timeline))
        {
            return Ok(true);
        }
    }
    Ok(!unmatched.is_empty())
}

/// Whether a tail lacks a batch that has surely neither expired nor been given up.
fn lacks_any(tail: &Tail, table: &Table, timeline: &EpochTimeline) -> bool {
    let name = |entry: &Entry| (entry.snapshot, fingerprint(entry));
    let listed = BTreeSet::from_iter(tail.entries.iter().map(name));
    let losses = || table.losses_in(tail.shard.partition);
    let singles = BTreeSet::from_iter(losses().flat_map(|it| it.singles.keys()).map(|it| it.0));
    timeline.marks.iter().zip(&timeline.fingerprints).any(|(mark, &fingerprint)| {
        tail.span.contains(mark.snapshot)
            && !listed.contains(&(mark.snapshot, fingerprint))
            && table.watermark_of(mark.snapshot) <= mark.outlasts
            && !singles.contains(&mark.snapshot)
            && !losses().any(|loss| loss.has_all_of(mark.snapshot))
    })
}

async fn list(node: &Arc<Node>, shard: Shard, mut span: Span) -> Result<Vec<Entry>> {
    let mut all = Vec::new();
    while !span.is_empty() {
        let entries = node.entries(shard, span, 1024).await?;
        span.after = entries.last().map_or(span.through, |last| last.snapshot);
        all.extend(entries);
    }
    Ok(all)
}

/// Either side may list batches that have expired or been given up, so only those that count now are compared.
fn contradicts(node: &Node, compare: &Compare, span: Span, listed: &[Entry]) -> Result<bool> {
    let Compare { tail, newest } = compare;
    let view = node.read_view(*newest, |view| Ok(view.clone()))?;
    let counts = |it: &&Entry| span.contains(it.snapshot) && view.head.state.counts(tail.shard, it);
    let names = |entries: &[Entry]| {
        let counted = entries.iter().filter(counts);
        BTreeSet::from_iter(counted.map(|it| (it.snapshot, it.attempt, it.digest.0)))
    };
    Ok(names(&tail.entries) != names(listed))
}
