//! The batches of SQL transactions, which are copied to their replicas now and committed later.
//!
//! They all have one producer for each life of the gateway, whose seqs count upwards in each table.
//! That costs the ledger far less than a producer for each transaction would.

use std::{collections::BTreeMap, sync::Arc};

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_ledger::Commit;
use tallyfold_model::{BatchId, Code, Error, NodeId, Result, Snapshot, Table, TableId};
use tallyfold_store::{Erasure, Wanted};
use tokio::sync::OwnedSemaphorePermit;

use super::{
    Intake, Shared,
    write::{Copier, Parcel, Transfer},
    writer::OpenAttempt,
};
use crate::copies::Fetch;

/// A batch that is durable on its replicas, and counts once a transaction commits it. The replicas
/// keep it for as long as this value lives.
pub struct StagedBatch {
    /// What the transaction must ask of the ledger.
    pub commit: Commit,
    /// The table as the transaction saw it.
    table: Arc<Table>,
    attempt: OpenAttempt,
}

impl StagedBatch {
    /// Says that its transaction has committed.
    pub fn note_committed(&self) {
        self.attempt.committed();
    }
}

/// Names the batches that come from SQL.
pub struct SqlProducer {
    name: String,
    next_seqs: Mutex<BTreeMap<TableId, u64>>,
}

impl SqlProducer {
    pub fn new(node: NodeId, host: &Host) -> Self {
        Self { name: format!("sql-{node}-{:016x}", host.random()), next_seqs: Mutex::default() }
    }

    fn next_batch(&self, table: TableId) -> BatchId {
        let mut next_seqs = self.next_seqs.lock();
        let seq = next_seqs.entry(table).or_default();
        *seq += 1;
        BatchId { producer: self.name.clone(), seq: *seq }
    }
}

impl Intake {
    /// Memory for rows that a transaction holds back, to make fewer and larger batches of them.
    /// If there is none, it must stage them at once.
    pub fn reserve_buffer(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.0.buffers.admit_exactly(bytes).ok()
    }

    /// Makes some rows durable on the replicas of a partition. The table may have columns that only
    /// the transaction knows of, but its id must be the ledger's.
    pub async fn stage(&self, table: &Arc<Table>, rows: RecordBatch) -> Result<StagedBatch> {
        let batch = self.0.sql_producer.next_batch(table.id);
        let size_bytes = rows.get_array_memory_size();
        let _room = self.0.budget.wait_for(size_bytes).await;
        let packed_table = table.clone();
        let pack = move || Parcel::of(&packed_table, batch, rows);
        let parcel = self.0.host.bulk_of(size_bytes, pack).await?;
        let mut copier = Copier::new(&self.0, table, &parcel, Transfer::Staged).await?;
        let (attempt, commit) = copier.copy().await?;
        Ok(StagedBatch { commit, table: table.clone(), attempt })
    }

    /// The rows of a staged batch, read back from its replicas.
    pub async fn staged_rows(&self, staged: &StagedBatch) -> Result<RecordBatch> {
        let Commit { shard, attempt, digest, .. } = staged.commit;
        // It will be committed after every snapshot that there is, so no erasure has touched it.
        let wanted = Wanted { snapshot: Snapshot(u64::MAX), attempt, digest };
        let fetch = Fetch { shard, wanted: vec![wanted], erasure: Erasure::default() };
        let Shared { host, net, ledger, .. } = &*self.0;
        fetch.rows(host, net, &ledger.layout(), &staged.table).await.ok_or_else(|| {
            let message = "rows that the transaction has written are out of reach";
            Error::new(Code::SerializationFailure, message)
        })
    }

    /// Stages a batch again, if the ledger would refuse it as it is: its partition has other
    /// replicas by now, or this gateway has been taken for dead.
    pub async fn restage(&self, staged: &StagedBatch) -> Result<Option<StagedBatch>> {
        let Commit { shard, epoch, attempt, .. } = staged.commit;
        let ledger = &self.0.ledger;
        let has_moved =
            ledger.layout().partitions.get(&shard.partition).map(|it| it.epoch) != Some(epoch);
        if ledger.is_fenced(attempt) {
            ledger.was_fenced(attempt).await;
        } else if !has_moved {
            return Ok(None);
        }
        self.stage(&staged.table, self.staged_rows(staged).await?).await.map(Some)
    }
}
