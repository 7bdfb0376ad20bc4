//! Copy, then commit, until the ledger has decided about the batch.
//!
//! Every try is a new attempt, under the layout as it is then. Whatever an earlier try left on some
//! disks was never committed, so it does not count and will be collected.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tallyfold_ledger::{Clause, Commit, Outcome};
use tallyfold_model::{
    Attempt, BatchId, Code, Digest, Error, Layout, NodeId, Partition, PartitionId, Placement,
    Result, Shard, Snapshot, Table, WriterId, ZoneMap,
};

use super::{
    Receipt, Shared, conflict,
    delta::{Audience, Delta},
    place::place,
    window::Permit,
    writer::OpenAttempt,
};
use crate::{
    budget,
    copies::{self, Form, Keep, Kept, until},
};

const MOST_TRIES: u32 = 6;
/// How long replicas that answer, but are slow to sync, are waited for at the first try.
const PATIENCE: Duration = Duration::from_secs(2);
const SLOWEST_BYTES_PER_SECOND: f64 = 2e6;

/// A checked batch, ready to travel.
pub struct Parcel {
    pub batch: BatchId,
    pub digest: Digest,
    pub rows: u32,
    pub zone_map: ZoneMap,
    pub copy: Bytes,
}

impl Parcel {
    /// `rows` have the table's schema.
    pub fn of(table: &Table, batch: BatchId, rows: RecordBatch) -> Result<Self> {
        let zone_map = ZoneMap::of(&table.spec, &rows);
        let rows = table.stored_form(rows);
        Ok(Self {
            batch,
            digest: tallyfold_codec::digest(&rows),
            rows: rows.num_rows() as u32,
            zone_map,
            copy: copies::encode(&rows)?,
        })
    }
}

/// What kind of batch is copied.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Transfer {
    /// One that a producer has sent. It may travel as a delta, and is committed at once.
    Produced,
    /// One of a transaction, which may see its table otherwise than the replicas do.
    Staged,
}

/// The tries at making one batch durable.
pub struct Copier<'a> {
    intake: &'a Shared,
    table: &'a Arc<Table>,
    parcel: &'a Parcel,
    transfer: Transfer,
    home: Option<PartitionId>,
    tries: Range<u32>,
    failures: BTreeMap<PartitionId, u32>,
}

impl<'a> Copier<'a> {
    pub(super) async fn new(
        intake: &'a Shared,
        table: &'a Arc<Table>,
        parcel: &'a Parcel,
        transfer: Transfer,
    ) -> Result<Self> {
        let Parcel { batch, rows, zone_map, .. } = parcel;
        let home = match table.spec.placement {
            Placement::Packed => intake.ledger.home(table.id, batch, zone_map, *rows).await?,
            Placement::Scattered => None,
        };
        let tries = 0..MOST_TRIES;
        Ok(Self { intake, table, parcel, transfer, home, tries, failures: BTreeMap::new() })
    }

    /// Makes the batch durable in some partition, under a new attempt, and gives its commit.
    pub async fn copy(&mut self) -> Result<(OpenAttempt, Commit)> {
        let Self { intake, table, parcel, .. } = *self;
        let mut last_error = Error::unavailable("the cluster kept changing under this batch");
        while let Some(tries) = self.tries.next() {
            let attempt = intake.ledger.begin_attempt().await?;
            let layout = intake.ledger.layout();
            let handicap =
                |id, it: &_| (!intake.seems_reachable(it), self.failures.get(&id).copied());
            let (id, partition) = place(&layout, self.home, &parcel.batch, handicap)
                .ok_or_else(|| Error::unavailable("the cluster has no workers"))?;
            let shard = Shard { table: table.id, partition: id };
            let epoch = self.epoch_for_commit(partition)?;

            let since = epoch.max(table.created);
            let keep = Keep { shard, attempt: attempt.name, since, form: self.whole_form() };
            let mut delta = None;
            // A replica stores a delta under the hash of its rows, which the digest of remains is not.
            if self.transfer == Transfer::Produced
                && !parcel.digest.is_of_remains()
                && self.failures.is_empty()
                && partition.replicas != [intake.net.me()]
            {
                let audience = intake.audience(partition);
                intake.deltas.forget_dropped_tables(&intake.ledger.catalog());
                delta = intake.deltas.encode(table, shard, attempt.name, parcel, audience).await;
            }
            let Err(error) = intake.copy(&layout, partition, &keep, delta.as_ref(), tries).await
            else {
                let Parcel { batch, digest, rows, zone_map, .. } = parcel;
                let commit = Commit {
                    shard,
                    epoch,
                    batch: batch.clone(),
                    attempt: attempt.name,
                    digest: *digest,
                    rows: *rows,
                    zone_map: zone_map.clone(),
                };
                return Ok((attempt, commit));
            };
            delta.iter().for_each(Delta::break_chain);
            last_error = error.at(format_args!("too few replicas of partition {id} took it"));
            if last_error.code == Code::UnknownTable {
                break;
            }
            *self.failures.entry(id).or_insert(0) += 1;
            tokio::time::sleep(Duration::from_millis(20) * tries).await;
        }
        Err(last_error)
    }

    /// See [`Commit::epoch`]. The partition must have been looked up before the call, so that its
    /// epoch cannot vouch for an `ALTER` that the batch was read without.
    fn epoch_for_commit(&self, partition: &Partition) -> Result<Snapshot> {
        if self.transfer == Transfer::Staged {
            return Ok(partition.epoch);
        }
        let altered = self.table.history.last_altered();
        match self.intake.ledger.catalog().tables.get(&self.table.id) {
            Some(now) if now.history.last_altered() != altered => {
                Err(Error::new(Code::SerializationFailure, "the table has been altered meanwhile"))
            }
            _ => Ok(partition.epoch.max(altered)),
        }
    }

    fn whole_form(&self) -> Form {
        let digest = self.parcel.digest;
        let copy = self.parcel.copy.clone();
        let is_as_created = self.table.history.alterations.is_empty();
        match self.transfer {
            Transfer::Staged if !is_as_created => {
                Form::Uncommitted { table: self.table.clone(), digest, copy }
            }
            Transfer::Staged | Transfer::Produced => Form::Whole { digest, copy },
        }
    }
}

impl Shared {
    /// Fails with `SerializationFailure` if the table has been altered since the batch was read.
    pub(super) async fn write(
        &self,
        table: &Arc<Table>,
        parcel: Parcel,
        clause: Option<&Clause>,
        permit: Permit<'_>,
    ) -> Result<Receipt> {
        let rows = parcel.rows;
        let mut copier = Copier::new(self, table, &parcel, Transfer::Produced).await?;
        let mut permit = Some(permit);
        loop {
            let (attempt, commit) = copier.copy().await?;
            permit.take().into_iter().for_each(Permit::arrived);
            match self.ledger.commit(commit, clause.cloned()).await? {
                Outcome::Saved(snapshot) => {
                    attempt.committed();
                    return Ok(Receipt { snapshot, rows, duplicate: false });
                }
                Outcome::Duplicate(snapshot) => {
                    return Ok(Receipt { snapshot, rows, duplicate: true });
                }
                Outcome::Conflict => return Err(conflict(&parcel.batch)),
                Outcome::Stale => self.ledger.newest().await?,
                Outcome::Fenced => self.ledger.was_fenced(attempt.name).await,
            }
        }
    }

    /// Has the ledger judge a batch with a clause, when it has one of that identity. No copy is made,
    /// so the attempt is one that no writer can have, and that can never be committed.
    pub(super) async fn replay(
        &self,
        shard: Shard,
        parcel: Parcel,
        clause: Option<&Clause>,
    ) -> Result<Receipt> {
        let Parcel { batch, digest, rows, zone_map, .. } = parcel;
        let attempt = Attempt { writer: WriterId(0), serial: 0 };
        let epoch = Snapshot::EMPTY;
        let commit = Commit { shard, epoch, batch: batch.clone(), attempt, digest, rows, zone_map };
        match self.ledger.commit(commit, clause.cloned()).await? {
            Outcome::Duplicate(snapshot) => Ok(Receipt { snapshot, rows, duplicate: true }),
            Outcome::Conflict => Err(conflict(&batch)),
            _ => Err(Error::unavailable(format!(
                "batch {batch} has just ceased to count; send it again"
            ))),
        }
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
        // The last copy has a budget of its own, so that a stalled worker cannot use up the space
        // of new batches. If it is dropped here, its replica fetches it from the others.
        if let Ok(reservation) = budget::admit(&self.stragglers, bytes) {
            self.host.spawn(replies.count().map(|_| drop(reservation)));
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
