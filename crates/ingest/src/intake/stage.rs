//! The batches of SQL transactions, which are copied to their replicas now and committed later.
//!
//! Each table has one producer for each incarnation of the gateway, whose seqs count upwards. That
//! costs the ledger far less than a producer for each transaction would. Tables do not share a
//! name, since a restore brings one table's identities into another.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::{array::RecordBatch, compute::filter_record_batch};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tallyfold_codec::Reader;
use tallyfold_host::{Host, Reservation};
use tallyfold_ledger::Commit;
use tallyfold_model::{
    Attempt, BatchId, Code, Error, NodeId, Result, RowOrigin, Shard, Snapshot, Table, TableId,
};
use tallyfold_store::{Erasure, Wanted};

use super::{
    Intake, Shared,
    write::{Copier, Copies, Parcel, Transfer},
    writer::{CopiedRows, OpenAttempt},
};
use crate::{
    Format, Permit, Placed, budget,
    copies::{self, Fetch},
};

/// A producer remembers so many origins for a table, and then takes another number.
const MOST_ORIGINS_A_NUMBER: usize = 1024;

/// A batch that is durable on its replicas, and counts once a transaction commits it. The replicas
/// keep it for as long as this value lives.
pub struct StagedBatch {
    copies: Copies,
    /// The table as the transaction saw it.
    table: Arc<Table>,
    provenance: Provenance,
}

/// What a batch of updated rows takes over from the rows that they replace.
#[derive(Clone, Debug, Default)]
pub struct Provenance {
    /// Its identity names this.
    pub origin: Option<RowOrigin>,
    /// The batch lasts as if it also had a row of this time.
    pub lasts_until: Option<i64>,
    /// An erasure of these does not spare the batch.
    pub copied: Option<CopiedRows>,
}

impl Provenance {
    /// What a transaction is told whose batch has been given up, or may not be staged.
    pub fn overtaken_by_erasure() -> Error {
        let message = "an erasure could not wait for the rows that this transaction has written";
        Error::new(Code::SerializationFailure, message)
    }
}

impl StagedBatch {
    /// The time that it was given to expire by, if any.
    pub fn lasts_until(&self) -> Option<i64> {
        self.provenance.lasts_until
    }

    /// Where its rows were first saved, unless they are new.
    pub fn origin(&self) -> Option<&RowOrigin> {
        self.provenance.origin.as_ref()
    }

    fn require_kept(&self) -> Result<()> {
        let is_given_up = self.copies.attempts.iter().any(OpenAttempt::is_given_up);
        (!is_given_up).then_some(()).ok_or_else(Provenance::overtaken_by_erasure)
    }

    /// What the transaction must ask of the ledger: one commit for each part.
    pub fn commits(&self) -> impl Iterator<Item = &Commit> + Clone {
        self.copies.parts.iter()
    }

    /// Says that its transaction has committed.
    pub fn note_committed(&self) {
        self.copies.attempts.iter().for_each(OpenAttempt::committed);
    }
}

impl Parcel {
    /// The same without the rows that it counts as expired.
    fn without_expired(self, table: &Table) -> Result<Self> {
        let Some(times) = &self.times else { return Ok(self) };
        let least = if table.is_keyed() { table.limit } else { table.watermark };
        let rows = copies::read(&table.spec, Reader::new(&self.copy))?;
        let kept = filter_record_batch(&rows, &least.spares(times));
        Self::of(table, self.batch, kept.map_err(|_| Error::met_a_bug())?)
    }
}

/// Names the batches that come from SQL.
pub struct SqlProducer {
    node: NodeId,
    host: Host,
    names: Mutex<BTreeMap<TableId, Names>>,
}

/// The identities that have been given to one table's batches.
struct Names {
    writer: String,
    last_seq: u64,
    /// Rewritten batches share a number until an origin comes again. Those of one producer then have one
    /// producer again, and are stored together.
    number: u64,
    origins: BTreeSet<Arc<BatchId>>,
}

impl SqlProducer {
    pub fn new(node: NodeId, host: &Host) -> Self {
        Self { node, host: host.clone(), names: Mutex::default() }
    }

    fn next_batch(&self, table: TableId, origin: Option<&RowOrigin>) -> BatchId {
        let mut all = self.names.lock();
        let names = all.entry(table).or_insert_with(|| Names {
            writer: BatchId::statement_writer(self.node, self.host.random()),
            last_seq: 0,
            number: 0,
            origins: BTreeSet::new(),
        });
        if let Some(origin @ RowOrigin::Batch(first, _)) = origin {
            if names.origins.len() == MOST_ORIGINS_A_NUMBER || names.origins.contains(first) {
                names.number += 1;
                names.origins.clear();
            }
            names.origins.insert(first.clone());
            return origin.identity(&names.writer, names.number);
        }
        names.last_seq += 1;
        match origin {
            Some(several) => several.identity(&names.writer, names.last_seq),
            None => BatchId { producer: names.writer.clone(), seq: names.last_seq },
        }
    }

    /// Gives up a name that another writer has used.
    fn abandon(&self, table: TableId, writer: &str) {
        self.names.lock().retain(|&id, names| id != table || names.writer != writer);
    }
}

impl Intake {
    /// Memory for rows that a transaction holds back, to make fewer and larger batches of them.
    /// If there is none, it must stage all but a few at once.
    pub fn reserve_buffer(&self, bytes: usize) -> Option<Reservation> {
        self.0.buffers.try_reserve(bytes)
    }

    /// Makes some rows durable on the replicas of a partition. The table may have columns that only
    /// the transaction knows of, but its id must be the ledger's.
    ///
    /// The batches of a keyed table count in the order in which these calls are first polled, once
    /// they have been through [`Self::restage`].
    pub async fn stage(&self, table: &Arc<Table>, rows: RecordBatch) -> Result<StagedBatch> {
        self.stage_updated(table, rows, Provenance::default()).await
    }

    /// The same for rows that may replace others.
    pub async fn stage_updated(
        &self,
        table: &Arc<Table>,
        rows: RecordBatch,
        provenance: Provenance,
    ) -> Result<StagedBatch> {
        let reserved = self.0.reserve_attempts(table).await?;
        let batch = self.free_identity(table, &provenance).await?;
        let size_bytes = rows.get_array_memory_size();
        let _reservation = budget::wait_for(&self.0.budget, size_bytes).await;
        let packed_table = table.clone();
        let pack = move || Parcel::of(&packed_table, batch, rows);
        let mut parcel = self.0.host.bulk_of(size_bytes, pack).await?;
        parcel.outlast(provenance.lasts_until);
        self.0.require_all_retained(table, &parcel, Code::Expired).await?;
        // Unlike a batch's reply, a statement's has no way to say that some rows never count.
        if parcel.expired_rows > 0 {
            let message =
                format!("some rows are older than the retention of {:?}", table.spec.name);
            return Err(Error::new(Code::Expired, message));
        }
        let mut copier = Copier::new(&self.0, table, &parcel, Transfer::Staged).await?;
        copier.reserved = reserved;
        let copies = copier.copy().await?;
        copies.attempts.iter().for_each(|attempt| attempt.staged(provenance.copied));
        Ok(StagedBatch { copies, table: table.clone(), provenance })
    }

    async fn free_identity(&self, table: &Table, provenance: &Provenance) -> Result<BatchId> {
        let mut origin = provenance.origin.clone();
        // A batch that ends with its origin notes no time, so that it can share its producer with others.
        if let Some(RowOrigin::Batch(_, last_time)) = &mut origin
            && (*last_time == provenance.lasts_until || table.spec.time_column.is_none())
        {
            *last_time = None;
        }
        loop {
            let batch = self.0.sql_producer.next_batch(table.id, origin.as_ref());
            if !self.abandon_if_taken(table.id, &batch).await {
                return Ok(batch);
            }
        }
    }

    /// As [`Self::stage`], for a client's Arrow stream, which is checked and bounded as a batch is. The rows that
    /// would never count are left out, which may be all of them. It also gives their number.
    pub async fn stage_stream(
        &self,
        table: &Arc<Table>,
        body: &Bytes,
    ) -> Result<(Option<StagedBatch>, u32)> {
        let batch = self.0.sql_producer.next_batch(table.id, None);
        let _reservation = budget::admit(&self.0.budget, body.len())?;
        let (mut parcel, _reservation) =
            self.0.packer.pack(table, self.0.ledger.catalog(), &batch, Format::Arrow, body).await?;
        self.0.require_all_retained(table, &parcel, Code::Expired).await?;
        let Parcel { rows, expired_rows, .. } = parcel;
        if table.limit.is_above(parcel.zone_map.times) {
            return Ok((None, rows));
        } else if expired_rows > 0 {
            let (table, bytes) = (table.clone(), parcel.heap_bytes());
            parcel = self.0.host.bulk_of(bytes, move || parcel.without_expired(&table)).await?;
        }
        let mut copier = Copier::new(&self.0, table, &parcel, Transfer::Staged).await?;
        copier.is_patient = false;
        let staged = StagedBatch {
            copies: copier.copy().await?,
            table: table.clone(),
            provenance: Provenance::default(),
        };
        Ok((Some(staged), expired_rows))
    }

    /// The rows of a staged batch, read back from its replicas.
    pub async fn staged_rows(&self, staged: &StagedBatch) -> Result<RecordBatch> {
        staged.require_kept()?;
        let mut parts = Vec::new();
        for commit in staged.commits() {
            let rows = self.staged_part(&staged.table, commit).await?;
            parts.push(rows.within(commit.part().map(Arc::as_ref))?);
        }
        Placed::merged(&staged.table.spec.arrow_schema(), parts)
    }

    async fn staged_part(&self, table: &Arc<Table>, commit: &Commit) -> Result<Placed> {
        let Commit { shard, attempt, digest, .. } = *commit;
        // It will be committed after every snapshot that there is, so no erasure has touched it.
        let wanted = Wanted { snapshot: Snapshot(u64::MAX), attempt, digest };
        let fetch = Fetch { shard, wanted: vec![wanted], erasure: Erasure::default() };
        let Shared { host, net, ledger, .. } = &*self.0;
        let permit = &mut Permit::default();
        fetch.rows(host, net, &ledger.layout(), table, permit).await.ok_or_else(|| {
            let message = "rows that the transaction has written are out of reach";
            Error::new(Code::SerializationFailure, message)
        })
    }

    /// Stages again those batches that are not fit to commit, and says whether there were any.
    ///
    /// The ledger refuses a batch whose partition has other replicas by now, whose gateway has been
    /// taken for dead, whose identity is taken, or whose keys have moved. It cannot know that copies
    /// have been lost, which nobody repairs before a commit, nor that a keyed table's are out of order.
    pub async fn restage(&self, batches: &mut [Arc<StagedBatch>]) -> Result<bool> {
        batches.iter().try_for_each(|staged| staged.require_kept())?;
        let mut by_shard = BTreeMap::<Shard, Vec<&Commit>>::new();
        for commit in batches.iter().flat_map(|staged| staged.commits()) {
            by_shard.entry(commit.shard).or_default().push(commit);
        }
        let checks = by_shard.iter().map(|(&shard, commits)| self.not_durable(shard, commits));
        let not_durable = join_all(Vec::from_iter(checks)).await.concat();

        let mut has_restaged = false;
        let mut previous = None;
        for staged in batches {
            let Commit { shard, attempt, ref batch, .. } = staged.copies.parts.first;
            let ledger = &self.0.ledger;
            let is_fenced = staged.commits().any(|commit| ledger.is_fenced(commit.attempt));
            if is_fenced {
                ledger.was_fenced(attempt).await;
            }
            if is_fenced
                || staged.commits().any(|commit| ledger.is_misrouted(commit))
                || staged.table.is_keyed() && Some(attempt) < previous
                || staged.commits().any(|commit| not_durable.contains(&commit.attempt))
                || self.abandon_if_taken(shard.table, batch).await
            {
                let rows = self.staged_rows(staged).await?;
                let provenance = staged.provenance.clone();
                *staged = Arc::new(self.stage_updated(&staged.table, rows, provenance).await?);
                has_restaged = true;
            }
            previous = Some(staged.copies.parts.first.attempt);
        }
        Ok(has_restaged)
    }

    /// Says whether another writer may have used an identity, and if so gives its name up. That also
    /// spares the wait for a manifest that is out of reach.
    async fn abandon_if_taken(&self, table: TableId, batch: &BatchId) -> bool {
        let is_taken = !matches!(self.0.ledger.find(table, batch).await, Ok(None));
        if is_taken {
            self.0.sql_producer.abandon(table, batch.writer());
        }
        is_taken
    }

    /// The attempts that no write quorum of a shard's present replicas is seen to have.
    async fn not_durable(&self, shard: Shard, commits: &[&Commit]) -> Vec<Attempt> {
        let layout = self.0.ledger.layout();
        let Some(partition) = layout.partitions.get(&shard.partition) else {
            return commits.iter().map(|commit| commit.attempt).collect();
        };
        let of_epoch = |is_present| {
            let alike = commits.iter().filter(|it| (it.epoch == partition.epoch) == is_present);
            Vec::from_iter(alike.map(|commit| commit.attempt))
        };
        let (net, asked) = (&self.0.net, &partition.replicas);
        let lacking = copies::short_of_a_quorum(net, shard, partition, asked, of_epoch(true)).await;
        [of_epoch(false), lacking].concat()
    }
}
