//! Copy, then commit, until the ledger has decided about the batch.
//!
//! Every try is a new attempt, under the layout as it is then. Whatever an earlier try left on some
//! disks was never committed, so it does not count and will be collected.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tallyfold_ledger::{Clause, Commit, Outcome};
use tallyfold_model::{
    BatchId, Code, Digest, Error, Extent, Layout, NodeId, Partition, Placement, Result, Shard,
    Table,
};

use super::{
    Receipt, Shared, conflict,
    delta::{Audience, Delta},
    place::place,
    window::Turn,
};
use crate::copies::{Form, Keep, Kept, until};

const MOST_TRIES: u32 = 6;
/// How long replicas that answer, but are slow to sync, are waited for at the first try.
const PATIENCE: Duration = Duration::from_secs(2);
const SLOWEST_BYTES_PER_SECOND: f64 = 2e6;

/// A checked batch, ready to travel.
pub struct Parcel {
    pub batch: BatchId,
    pub digest: Digest,
    pub rows: u32,
    pub extent: Extent,
    pub copy: Bytes,
}

impl Shared {
    pub(super) async fn write(
        &self,
        table: &Arc<Table>,
        parcel: Parcel,
        clause: Option<&Clause>,
        turn: Turn<'_>,
    ) -> Result<Receipt> {
        let Parcel { ref batch, digest, rows, ref extent, ref copy } = parcel;
        let home = match table.spec.placement {
            Placement::Packed => self.ledger.home(table.id, batch, extent, rows).await?,
            Placement::Scattered => None,
        };
        let (mut failures, mut turn) = (BTreeMap::new(), Some(turn));
        let mut last_error = Error::unavailable("the cluster kept changing under this batch");
        for tries in 0..MOST_TRIES {
            let attempt = self.ledger.begin_attempt().await?;
            let layout = self.ledger.layout();
            let handicap = |id, it: &_| (!self.seems_reachable(it), failures.get(&id).copied());
            let (id, partition) = place(&layout, home, batch, handicap)
                .ok_or_else(|| Error::unavailable("the cluster has no workers"))?;
            let (shard, epoch) = (Shard { table: table.id, partition: id }, partition.epoch);

            let since = epoch.max(table.created);
            let form = Form::Whole { digest, copy: copy.clone() };
            let keep = Keep { shard, attempt: attempt.name, since, form };
            let mut delta = None;
            if failures.is_empty() && partition.replicas != [self.net.me()] {
                let audience = self.audience(partition);
                self.deltas.forget_dropped_tables(&self.ledger.catalog());
                delta = self.deltas.encode(table, shard, attempt.name, &parcel, audience).await;
            }
            if let Err(error) = self.copy(&layout, partition, &keep, delta.as_ref(), tries).await {
                delta.iter().for_each(Delta::break_chain);
                last_error = error.at(format_args!("too few replicas of partition {id} took it"));
                if last_error.code == Code::UnknownTable {
                    break;
                }
                *failures.entry(id).or_insert(0) += 1;
                tokio::time::sleep(Duration::from_millis(20) * tries).await;
                continue;
            }

            turn.take().into_iter().for_each(Turn::arrived);
            let (name, extent) = (attempt.name, extent.clone());
            let commit =
                Commit { shard, epoch, batch: batch.clone(), attempt: name, digest, rows, extent };
            match self.ledger.commit(commit, clause.cloned()).await? {
                Outcome::Saved(snapshot) => {
                    attempt.committed();
                    return Ok(Receipt { snapshot, rows, duplicate: false });
                }
                Outcome::Duplicate(snapshot) => {
                    return Ok(Receipt { snapshot, rows, duplicate: true });
                }
                Outcome::Conflict => return Err(conflict(batch)),
                Outcome::Stale => self.ledger.newest().await?,
                Outcome::Fenced => self.ledger.was_fenced(name).await,
            }
        }
        Err(last_error)
    }

    /// Sends a copy to every replica, and returns once a quorum has made it durable.
    async fn copy(
        &self,
        layout: &Layout,
        to: &Partition,
        keep: &Keep,
        delta: Option<&Delta>,
        tries: u32,
    ) -> Result<()> {
        let bytes = keep.form.bytes().len();
        let travel = Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
        let timeout = PATIENCE * (tries + 1) + travel;
        let send = |&node| self.send(node, keep, delta, timeout).map(move |reply| (node, reply));
        let mut replies: FuturesUnordered<_> = to.replicas.iter().map(send).collect();
        let (mut awaited, mut needed) = (to.replicas.clone(), to.write_quorum());
        while needed > 0 {
            let is_better_elsewhere = || {
                self.answering(&awaited) < needed
                    && layout.partitions.values().any(|other| self.seems_reachable(other))
            };
            let (node, reply) = tokio::select! {
                biased;
                Some(reply) = replies.next() => reply,
                () = until(is_better_elsewhere) => {
                    return Err(Error::unavailable("they do not answer"));
                }
            };
            awaited.retain(|&other| other != node);
            match reply {
                Ok(()) => needed -= 1,
                Err(error) if awaited.len() < needed => return Err(error),
                Err(_) => {}
            }
        }
        // The last copy has a budget of its own, so that a stalled worker cannot use up the room of
        // new batches. If it is dropped here, its replica fetches it from the others.
        if let Ok(room) = self.stragglers.admit(bytes) {
            self.host.spawn(replies.count().map(|_| drop(room)));
        }
        Ok(())
    }

    /// Has one replica make a copy durable: from the delta, or else from one against the producer's
    /// base, or else from the whole copy.
    fn send(
        &self,
        to: NodeId,
        whole: &Keep,
        delta: Option<&Delta>,
        timeout: Duration,
    ) -> impl Future<Output = Result<()>> + use<> {
        let net = self.net.clone();
        let whole = whole.clone();
        // A replica on this node takes the whole copy, which costs no network and no decoding.
        let delta = delta.filter(|_| to != net.me()).cloned();
        async move {
            let offer = async |form| net.call(to, &Keep { form, ..whole.clone() }, timeout).await;
            if let Some(delta) = delta {
                if offer(delta.form.clone()).await? == Kept::Durable {
                    return Ok(());
                }
                delta.was_undecodable(&delta.form);
                if let Some(form) = delta.against_base().await {
                    if offer(form.clone()).await? == Kept::Durable {
                        return Ok(());
                    }
                    delta.was_undecodable(&form);
                }
            }
            match net.call(to, &whole, timeout).await? {
                Kept::Durable => Ok(()),
                Kept::Undecodable => Err(Error::corrupt(format!("{to} refuses a whole copy"))),
            }
        }
    }

    fn audience(&self, partition: &Partition) -> Audience {
        Audience {
            includes_us: partition.replicas.contains(&self.net.me()),
            all_answer: self.answering(&partition.replicas) == partition.replicas.len(),
        }
    }

    pub(super) fn seems_reachable(&self, partition: &Partition) -> bool {
        self.answering(&partition.replicas) >= partition.write_quorum()
    }

    fn answering(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|&&node| !self.net.is_suspect(node)).count()
    }
}
