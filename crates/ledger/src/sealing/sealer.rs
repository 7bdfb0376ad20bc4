//! Closes and seals epochs. Every replica has a sealer, but only the leader's acts.
//!
//! It keeps nothing that matters. Its commands are harmless when they are late or repeated, so a
//! deposed leader's can do no wrong, and a new leader goes on from whatever the ledger says.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tallyfold_host::{Watchdog, rest};
use tallyfold_model::{Error, NodeId, Partition, Result, Shard, Snapshot, Span, ZoneMap};
use tokio::time::{Instant, timeout};

use super::{
    manifest,
    messages::{MakeManifest, ReadResealed, TIMEOUT, Verify},
};
use crate::{
    Epoch,
    node::Node,
    rules::{Closing, Command, Record, State},
    storage::{EpochTimeline, Mark, View, fingerprint},
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const SHARDS_AT_ONCE: usize = 8;
/// So many epochs of one shard may be closed and wait for their seal.
const MOST_PENDING: usize = 16;
/// A manifest must fit a message. It has the positions of its parts' rows, so large keyed batches end an epoch early.
const MOST_POSITIONS_BYTES: usize = 4 << 20;
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(2);

/// What a holder has said about a shard's pending epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verification {
    /// It has the manifests of the first so many.
    Holds(usize),
    Silent,
    /// It has been silent for so long that its copies are not counted on.
    Dead,
}

/// How many of a shard's pending epochs may be sealed.
///
/// Every holder that is not dead must have the manifest, since any of them may have the rows. So must
/// a write quorum of the replicas, which is as many as a batch is acknowledged on.
pub(super) fn sealable(
    partition: &Partition,
    verification: impl Fn(NodeId) -> Verification,
) -> usize {
    let held = |node| match verification(node) {
        Verification::Holds(epochs) => epochs,
        Verification::Silent | Verification::Dead => 0,
    };
    let alive = partition.holders().filter(|&node| verification(node) != Verification::Dead);
    let by_all = alive.map(held).min().unwrap_or(0);
    let replicas = partition.replicas.iter().filter(|&&node| held(node) >= by_all).count();
    if replicas >= partition.write_quorum() { by_all } else { 0 }
}

pub(crate) fn start(node: &Arc<Node>) {
    node.host.spawn(super::listed::keep_asking(node.clone()));
    node.serve(|node, _, MakeManifest(shard, epoch)| async move {
        let view = node.view()?;
        let made = node.host.io(move || view.manifest(shard, &epoch)).await;
        node.suspect_index(made)
    });
    node.serve(|node, _, ReadResealed(shard, through)| async move {
        let view = node.view()?;
        let read = node.host.io(move || view.resealing(shard, through)).await;
        Ok(node.suspect_index(read)?.map(|it| (it.epoch, it.manifest)))
    });
    node.host.spawn(Sealer { node: node.clone(), silent_since: Mutex::default() }.run());
}

struct Sealer {
    node: Arc<Node>,
    silent_since: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Sealer {
    async fn run(self) {
        let (node, mut watchdogs) = (&self.node, BTreeMap::new());
        loop {
            rest(LOOK_EVERY).await;
            if *node.leader.borrow() != Some(node.config.me.id) {
                self.silent_since.lock().clear();
                watchdogs.clear();
                continue;
            }
            let shards = node.state(|state| shards_with_work(state, node.config.epoch_batches));
            watchdogs = BTreeMap::from_iter(shards.into_iter().map(|shard| {
                let new =
                    || node.host.watchdog("batches of {table} are not sealed", Some(shard.table.0));
                (shard, watchdogs.remove(&shard).unwrap_or_else(new))
            }));
            let work = Vec::from_iter(watchdogs.iter().map(|(&shard, it)| self.tend(shard, it)));
            stream::iter(work).buffer_unordered(SHARDS_AT_ONCE).count().await;
        }
    }

    /// Whatever fails is found still to do at the next look.
    async fn tend(&self, shard: Shard, watchdog: &Watchdog) {
        let outcome =
            timeout(2 * TIMEOUT, async { self.seal(shard).await.and(self.close(shard).await) });
        let outcome =
            outcome.await.unwrap_or_else(|_| Err(Error::unavailable("it takes too long")));
        watchdog.note(outcome.as_ref().err().map(Error::for_log));
    }

    async fn close(&self, shard: Shard) -> Result<()> {
        let node = self.node.clone();
        let batches = node.config.epoch_batches;
        let list = move || node.read_view(Snapshot::EMPTY, |view| view.closings(shard, batches));
        let closings = self.node.host.io(list).await?;
        if !closings.is_empty() {
            self.node.submit(closings.into_iter().map(Command::Close).collect()).await?;
        }
        Ok(())
    }

    async fn seal(&self, shard: Shard) -> Result<()> {
        let node = &self.node;
        let (view, pending) = node
            .read_view(Snapshot::EMPTY, |view| Ok((view.clone(), view.pending_epochs(shard)?)))?;
        let seals = view.head.state.seals.of(shard);
        let mut through = seals.closed;
        if !pending.is_empty() {
            let partition = view.head.state.membership.layout.partitions.get(&shard.partition);
            let Some(partition) = partition else { return Ok(()) };
            let ask = async |holder| (holder, self.verification(holder, shard, &pending).await);
            let verifications = BTreeMap::from_iter(join_all(partition.holders().map(ask)).await);
            let first_left = pending.get(sealable(partition, |holder| verifications[&holder]));
            through = first_left.map_or(through, |epoch| epoch.span.after);
            let lacking =
                verifications.iter().filter(|it| !matches!(it.1, Verification::Holds(1..)));
            if through <= seals.sealed
                && let Some(nodes) = NodeId::list(lacking.map(|it| *it.0))
            {
                return Err(Error::unavailable(format!("their manifest has not reached {nodes}")));
            }
        }
        if through > seals.sealed {
            node.submit(vec![Command::Seal(shard, through)]).await?;
            tracing::debug!(%shard, %through, "sealed");
        }
        Ok(())
    }

    async fn verification(&self, holder: NodeId, shard: Shard, epochs: &[Epoch]) -> Verification {
        let reply = self
            .node
            .cluster
            .call(holder, Verify(shard, epochs.to_vec()), VERIFICATION_TIMEOUT)
            .await;
        let mut silent_since = self.silent_since.lock();
        if let Ok(held) = reply {
            silent_since.remove(&holder);
            return Verification::Holds(held);
        }
        let silence = silent_since.entry(holder).or_insert_with(Instant::now).elapsed();
        if silence >= self.node.config.seal_without_after {
            Verification::Dead
        } else {
            Verification::Silent
        }
    }
}

fn shards_with_work(state: &State, epoch_batches: u64) -> Vec<Shard> {
    let shards = state.shards.0.iter().flat_map(|(&table, statuses)| {
        statuses.keys().map(move |&partition| Shard { table, partition })
    });

    let has_work = |&shard: &Shard| {
        let seals = state.seals.of(shard);
        seals.sealed < seals.closed
            || closable_through(state, shard, seals.closed_batches, epoch_batches).is_some()
    };
    shards.filter(has_work).collect()
}

/// The running count of a shard's batches through which its next epoch may go, if that is due. The
/// newest half epoch stays open, so that retries and fresh caches seldom have to ask a worker.
fn closable_through(state: &State, shard: Shard, closed: u64, epoch_batches: u64) -> Option<u64> {
    let status = state.shards.of(shard)?;
    let kept_open = epoch_batches / 2;
    let last = status.batches_ever().saturating_sub(kept_open);
    (status.batches > kept_open && last.saturating_sub(closed) >= epoch_batches).then_some(last)
}

impl View {
    /// The epochs that are closed and not sealed, and need a manifest.
    pub(crate) fn pending_epochs(&self, shard: Shard) -> Result<Vec<Epoch>> {
        let seals = self.head.state.seals.of(shard);
        let span = Span { after: seals.sealed, through: seals.closed };
        self.with_manifests(shard, self.epochs(shard, span)).collect()
    }

    /// The next epochs of a shard that are due.
    fn closings(&self, shard: Shard, epoch_batches: u64) -> Result<Vec<Closing>> {
        let state = &self.head.state;
        let mut seals = state.seals.of(shard);
        let mut closings = Vec::new();
        let Some(table) = state.definitions.table(shard.table) else { return Ok(closings) };
        for _ in self.pending_epochs(shard)?.len()..MOST_PENDING {
            let Some(last) = closable_through(state, shard, seals.closed_batches, epoch_batches)
            else {
                break;
            };
            let open = Span { after: seals.closed, through: self.head.snapshot() };
            let (mut records, mut positions_bytes) = (Vec::<Record>::new(), 0);
            for record in self.live_records(shard, open) {
                let record = record?;
                let is_enough = records.len() as u64 >= epoch_batches
                    || record.batches > last
                    || positions_bytes >= MOST_POSITIONS_BYTES;
                let snapshot = record.entry.snapshot;
                let previous = records.last().map(|it| it.entry.snapshot);
                if is_enough && previous < Some(snapshot)
                    || previous.is_some_and(|it| table.has_floor_between(it, snapshot))
                {
                    break;
                }
                positions_bytes +=
                    record.entry.part.as_ref().map_or(0, |part| part.positions.len());
                records.push(record);
            }
            let Some(closing) = closing(state, shard, seals.closed, &records) else { break };
            seals.closed = closing.epoch.span.through;
            seals.closed_batches = closing.epoch.total_batches;
            closings.push(closing);
        }
        Ok(closings)
    }

    /// An epoch's manifest, unless some of its records are not here yet, or no longer.
    pub(crate) fn manifest(&self, shard: Shard, epoch: &Epoch) -> Result<Option<Bytes>> {
        let records = self.records(shard, epoch.span).map(|record| Ok(record?.entry));
        let mut entries: Vec<_> = records.collect::<Result<_>>()?;
        let table = self.head.state.definitions.table(shard.table);
        entries.retain(|entry| table.is_some_and(|table| epoch.takes(table, entry)));
        Ok(manifest::with_digest(entries, epoch.digest).map(|entries| manifest::write(&entries)))
    }
}

/// The epoch of some records, unless there are none.
pub(crate) fn closing(
    state: &State,
    shard: Shard,
    after: Snapshot,
    records: &[Record],
) -> Option<Closing> {
    let table = state.definitions.table(shard.table)?;
    let last = records.last()?;
    let entries = || records.iter().map(|record| &record.entry);
    let marks = Vec::from_iter(entries().map(|entry| Mark::of(table, entry)));
    let mut zone_map = ZoneMap::default();
    entries().for_each(|it| {
        zone_map.include(&ZoneMap { times: it.zone_map.times, ..ZoneMap::default() })
    });
    let epoch = Epoch {
        span: Span { after, through: last.entry.snapshot },
        watermark: table.watermark_of(last.entry.snapshot),
        batches: records.len() as u64,
        rows: entries().map(|entry| u64::from(entry.rows)).sum(),
        digest: manifest::digest(entries()),
        times: zone_map.times,
        first_expiry: marks.iter().map(|mark| mark.outlasts).min()?,
        last_expiry: marks.iter().map(|mark| mark.outlasts).max()?,
        total_batches: last.batches,
        total_rows: last.rows,
    };
    let fingerprints = Vec::from_iter(entries().map(fingerprint));
    Some(Closing { shard, epoch, timeline: EpochTimeline::encode(&marks, &fingerprints, after) })
}
