//! Which history a worker's rows are of, where its [high-water mark](crate::high_water_mark) does
//! not say.
//!
//! A worker is beyond its high-water mark after the upgrade, after a power loss, and if the file is
//! lost. So before it takes its first page it shows the ledger the *tail* of each such shard: its
//! newest batches. Two histories that have parted never meet again, so a tail that the ledger lists
//! too vouches for all before it.
//!
//! Sealed batches are compared with the fingerprints in their timelines. An epoch from before those were
//! kept needs its manifest, or a holder's list with the same digest. The worker waits until one is found, or
//! every holder has said that it has no manifest.

#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Entry, NodeId, Result, Shard, Snapshot, Span, Table, TableId, ViewId};

use crate::{
    Epoch,
    cluster::message,
    node::Node,
    rules::State,
    storage::{EpochTimeline, View, fingerprint},
};

/// How long a holder has to give the manifest of an epoch that has no fingerprints.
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
    if state.table(shard.table).is_none() {
        return Ok(false);
    }
    let known = Span { through: span.through.min(compare.newest), ..span };
    let open = Span { after: span.after.max(state.seals(shard).sealed), ..known };
    let is_open = |it: &Entry| open.contains(it.snapshot) && state.counts(shard, it);
    let is_sealed = open != known && !entries.iter().any(is_open);
    drop(view);

    if is_sealed && sealed_part_differs(node, worker, compare).await? {
        return Ok(true);
    }
    let listed = list(node, shard, open).await?;
    contradicts(node, compare, Span { after: open.after, ..span }, &listed)
}

/// Whether a batch is of a shard that this ledger did not give the worker at that time. The worker would
/// delete such a shard as one that it has been released from.
fn was_never_fed(state: &State, worker: NodeId, shard: Shard, entry: &Entry) -> bool {
    let Some(partition) = state.layout.partitions.get(&shard.partition) else { return true };
    let placed = state.stamps.partitions.get(&shard.partition);
    let is_after_release =
        !partition.is_held_by(worker) && placed.is_some_and(|&at| at < entry.snapshot);
    let is_after_drop =
        state.table(shard.table).is_none() && state.catalog.version < entry.snapshot;
    was_never_a_table(state, shard.table) || is_after_release || is_after_drop
}

/// Tables and views take their ids from one count.
fn was_never_a_table(state: &State, TableId(id): TableId) -> bool {
    state.names_made <= id
        || state.catalog.views.contains_key(&ViewId(id))
        || state.catalog.plain_views.values().any(|view| view.id == ViewId(id))
}

/// It fails, and the worker asks again, while a silent holder may have a manifest that would tell.
async fn sealed_part_differs(node: &Arc<Node>, worker: NodeId, compare: &Compare) -> Result<bool> {
    let Tail { shard, span, .. } = compare.tail;
    let (reader, tail, newest) = (node.clone(), compare.tail.clone(), compare.newest);
    let read = move || reader.read_view(newest, |it| Ok((it.clone(), by_timelines(it, &tail)?)));
    let (view, Verdict::FitsBut(in_doubt)) = node.host.io(read).await? else { return Ok(true) };
    let fetch = |&epoch| node.entries_unless_lost(&view, shard, epoch, MANIFEST_WAIT);
    let mut outcome = Ok(false);
    for (epoch, listed) in in_doubt.iter().zip(join_all(in_doubt.iter().map(fetch)).await) {
        let after = span.after.max(epoch.span.after);
        let part = Span { after, through: span.through.min(epoch.span.through) };
        match listed {
            Ok(Some(listed)) if contradicts(node, compare, part, &listed)? => return Ok(true),
            Ok(Some(_)) => {}
            // Only workers that are fed can bring a lost manifest back.
            Ok(None) => tracing::warn!(%worker, %shard, "batches are compared without a manifest"),
            Err(error) => outcome = Err(error),
        }
    }
    outcome.inspect_err(|error| tracing::warn!(%worker, %shard, %error, "a worker must wait"))
}

/// What the timelines say of a tail.
enum Verdict {
    Differs,
    /// These epochs have no fingerprints, so only their manifests can make sure.
    FitsBut(Vec<Epoch>),
}

fn by_timelines(view: &View, tail: &Tail) -> Result<Verdict> {
    let (state, shard) = (&view.head.state, tail.shard);
    let is_sealed = |it: &&Entry| it.snapshot <= state.seals(shard).sealed;
    let counted = tail.entries.iter().filter(is_sealed).filter(|it| state.counts(shard, it));
    let mut unmatched = Vec::from_iter(counted);
    let mut in_doubt = Vec::new();
    for epoch in view.with_manifests(shard, view.sealed_epochs(shard, tail.span)) {
        let epoch = epoch?;
        let timeline = view.timeline(shard, &epoch)?;
        unmatched.retain(|entry| !timeline.may_have(entry));
        if state.table(shard.table).is_some_and(|table| lacks_any(tail, table, &timeline)) {
            return Ok(Verdict::Differs);
        }
        if timeline.fingerprints.is_empty() && view.count_in(shard, &epoch, tail.span)?.batches > 0
        {
            in_doubt.push(epoch);
        }
    }
    Ok(if unmatched.is_empty() { Verdict::FitsBut(in_doubt) } else { Verdict::Differs })
}

/// Whether a tail lacks a batch that has a fingerprint, and has surely neither expired nor been given up.
fn lacks_any(tail: &Tail, table: &Table, timeline: &EpochTimeline) -> bool {
    let name = |entry: &Entry| (entry.snapshot, fingerprint(entry));
    let listed = BTreeSet::from_iter(tail.entries.iter().map(name));
    let losses = || table.losses_in(tail.shard.partition);
    let singles = BTreeSet::from_iter(losses().flat_map(|it| it.singles.keys()).map(|it| it.0));
    timeline.marks.iter().zip(&timeline.fingerprints).any(|(mark, &fingerprint)| {
        tail.span.contains(mark.snapshot)
            && !listed.contains(&(mark.snapshot, fingerprint))
            && table.watermark <= mark.outlasts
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
