//! Which history a worker's rows are of, where its [witness](crate::witness) does not say.
//!
//! A worker is beyond its witness after the upgrade, after a power loss, and if the file is lost. So before
//! it takes its first page it shows the ledger the *tail* of each such shard: its newest batches. Two
//! histories that have parted never meet again, so a tail that the ledger lists too vouches for all before it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Entry, NodeId, Result, Shard, Snapshot, Span};
use tokio::time::timeout;

use crate::{cluster::message, node::Node, storage::View};

/// How long the ledger looks for the manifests of a tail that is sealed.
pub(crate) const MANIFEST_WAIT: Duration = Duration::from_secs(5);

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
message!(Compare => bool, 19, Upkeep, cancellable: true);

pub(crate) fn serve(node: &Arc<Node>) {
    node.serve(
        |node, worker, compare: Compare| async move { differs(&node, worker, &compare).await },
    );
}

async fn differs(node: &Arc<Node>, worker: NodeId, compare: &Compare) -> Result<bool> {
    let Tail { shard, span, ref entries } = compare.tail;
    let view = node.read_view(compare.newest, |view| Ok(view.clone()))?;
    let state = &view.head.state;
    let partition = state.layout.partitions.get(&shard.partition);
    if state.table(shard.table).is_none() || !partition.is_some_and(|it| it.is_held_by(worker)) {
        return Ok(false);
    }
    let known = Span { through: span.through.min(compare.newest), ..span };
    let open = Span { after: span.after.max(state.seals(shard).sealed), ..known };
    let is_open = |it: &Entry| open.contains(it.snapshot) && state.counts(shard, it);
    let needs_manifests = open != known && !entries.iter().any(is_open);
    drop(view);

    if needs_manifests {
        match timeout(MANIFEST_WAIT, list(node, shard, known)).await {
            Ok(Ok(listed)) => return contradicts(node, compare, span, &listed),
            // A manifest may be lost for good, and only workers that are fed can bring one back.
            _ => tracing::warn!(%worker, %shard, "sealed batches are compared without a manifest"),
        }
        let (reader, tail, newest) = (node.clone(), compare.tail.clone(), compare.newest);
        let read = move || reader.read_view(newest, |view| is_off_the_timelines(view, &tail));
        if node.host.io(read).await? {
            return Ok(true);
        }
    }
    let listed = list(node, shard, open).await?;
    contradicts(node, compare, Span { after: open.after, ..span }, &listed)
}

/// Whether a tail has a batch where the ledger has sealed none that is as large. An erasure under
/// format 3 may have left a worker's list with fewer rows than were saved, but never with more.
fn is_off_the_timelines(view: &View, tail: &Tail) -> Result<bool> {
    let (state, shard) = (&view.head.state, tail.shard);
    let mut most_rows = BTreeMap::<Snapshot, u32>::new();
    for epoch in view.with_manifests(shard, view.sealed_epochs(shard, tail.span)) {
        for mark in view.timeline(shard, &epoch?)?.marks {
            let most = most_rows.entry(mark.snapshot).or_default();
            *most = mark.rows.max(*most);
        }
    }
    let is_sealed = |it: &&Entry| it.snapshot <= state.seals(shard).sealed;
    let mut counted = tail.entries.iter().filter(is_sealed).filter(|it| state.counts(shard, it));
    Ok(counted.any(|it| most_rows.get(&it.snapshot).is_none_or(|&most| most < it.rows)))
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
