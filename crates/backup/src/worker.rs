//! A worker's share of a backup: it writes a part from its own disk, straight to the destination.
//!
//! Batches never change, and rows are only ever removed from them. So a list of batches and the number
//! of rows that are left of them identify a part's contents, even once the ledger has forgotten a `DELETE`.

use std::{sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_ingest::{CopyDecoder, Original, PredicateCompiler};
use tallyfold_ledger::{Follower, ShardStatus};
use tallyfold_model::{Entry, Error, KeySet, Removals, Result, Snapshot, Span, Table};
use tallyfold_net::{Method, Net, Purpose, Request};
use tallyfold_store::{Scan, ShardReader, Store, Wanted};
use tokio::{sync::Semaphore, time::timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Part, PartName, PartReply, PartRequest, Position, manifest::last_rename, part_file::PartWriter,
};

/// A file is made in memory, and ends with the batch that takes it past this size.
const PART_BYTES: usize = 32 << 20;
const PARTS_AT_ONCE: usize = 2;
/// Copies are read and encoded in steps of about this size, between which a call can be cancelled.
const STEP_BYTES: usize = 256 << 10;
/// A worker that is further behind the ledger than this leaves the part to another.
const CATCH_UP: Duration = Duration::from_secs(5);

/// Asks a holder for a part with the first of some batches, and as many more as fit.
#[derive(Serialize, Deserialize)]
pub(crate) struct WritePart {
    pub request: PartRequest,
    pub table: Table,
    /// The shard at the backup's snapshot, by which the worker proves that it holds all of it.
    pub status: ShardStatus,
    pub removals: Arc<Removals>,
    pub batches: Vec<ListedBatch>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListedBatch {
    pub entry: Entry,
    pub original: Original,
}

impl Request for WritePart {
    type Reply = PartReply;
    const METHOD: Method = Method { id: 97, purpose: Purpose::Upkeep, cancellable: true };
}

/// Writes parts for the gateways.
pub struct PartWorker {
    host: Host,
    store: Store,
    follower: Follower,
    compiler: PredicateCompiler,
    turns: Semaphore,
}

impl PartWorker {
    /// Serves until the host stops.
    pub fn start(
        host: Host,
        net: &Net,
        store: Store,
        follower: Follower,
        compiler: PredicateCompiler,
    ) {
        let worker = Self { host, store, follower, compiler, turns: Semaphore::new(PARTS_AT_ONCE) };
        net.serve_with(Arc::new(worker), |worker, _, task: WritePart| async move {
            worker.write(Arc::new(task)).await
        });
    }

    async fn write(&self, task: Arc<WritePart>) -> Result<PartReply> {
        let _turn = self.turns.acquire().await;
        let WritePart { request, status, .. } = &*task;
        self.follower.expect(status.changed);
        let reader =
            timeout(CATCH_UP, self.store.reader(request.shard, status.changed, status.batches));
        let reader = reader.await.map_err(|_| Error::unavailable("it is behind the ledger"))??;

        if !request.existing.is_empty() {
            let fingerprint = self.fingerprint(&task, task.batches.len(), &reader).await?;
            if let Some(file) =
                request.existing.iter().find(|it| it.name.fingerprint == fingerprint)
            {
                return Ok(PartReply::Kept(task.part(task.batches.len(), file.name, file.bytes)));
            }
        }
        let location = request.location.clone();
        let destination = self.host.io(move || location.open()).await?;
        let file = self.encode(&task).await?;
        let count = file.batches();
        let rows = file.rows();
        let finish = move || file.finish().map(|bytes| (PartName::checksum_of(&bytes), bytes));
        let (checksum, bytes) = self.host.background(finish).await?;
        let name = PartName {
            partition: request.shard.partition,
            through: Position::of(&task.batches[count - 1].entry),
            rows,
            fingerprint: self.fingerprint(&task, count, &reader).await?,
            checksum,
        };
        let part = task.part(count, name, bytes.len() as u64);
        destination.write_part(&request.table_name, name, bytes).await?;
        Ok(PartReply::Written(part))
    }

    /// A file with as many of the batches as fit.
    async fn encode(&self, task: &Arc<WritePart>) -> Result<PartWriter> {
        let shard = task.request.shard;
        let decoder = CopyDecoder::new(
            Arc::new(task.table.clone()),
            task.removals.clone(),
            task.request.snapshot,
            &self.compiler,
        );
        let decoder = Arc::new(decoder);
        let mut file = PartWriter::new(task.table.spec.arrow_schema())?;
        while file.batches() < task.batches.len() && file.heap_bytes() < PART_BYTES {
            let rest = task.batches[file.batches()..].iter();
            let wanted = rest.map(|batch| Wanted::from(&batch.entry)).collect();
            let was_suited = self.store.suits(shard, decoder.erasure());
            let copies = self.store.read(shard, wanted, STEP_BYTES).await;
            if copies.is_empty() || !was_suited || !self.store.suits(shard, decoder.erasure()) {
                return Err(Error::unavailable("its erasures are not those of the ledger"));
            }
            let task = task.clone();
            let decoder = decoder.clone();
            let step = move || -> Result<_> {
                for copy in copies {
                    let ListedBatch { entry, original } = &task.batches[file.batches()];
                    let lacking = || Error::unavailable(format!("it lacks batch {}", entry.batch));
                    let rows = match original.is_removed() {
                        true => RecordBatch::new_empty(task.table.spec.arrow_schema()),
                        false => decoder.rows(entry, &copy.ok_or_else(lacking)?)?,
                    };
                    let is_intact = !original.is_removed()
                        && rows.num_rows() == entry.rows as usize
                        && !entry.digest.is_of_remains();
                    file.add(entry.batch.clone(), (!is_intact).then_some(*original), &rows)?;
                    if file.heap_bytes() >= PART_BYTES {
                        break;
                    }
                }
                Ok(file)
            };
            file = self.host.background(step).await?;
        }
        Ok(file)
    }

    /// The fingerprint of a part with the first `count` batches.
    async fn fingerprint(
        &self,
        task: &Arc<WritePart>,
        count: usize,
        reader: &ShardReader,
    ) -> Result<u64> {
        let task = task.clone();
        let reader = reader.clone();
        let hash = move || {
            let batches = &task.batches[..count];
            let listed = Vec::from_iter(batches.iter().map(|it| (&it.entry.batch, it.original)));
            let contents =
                (listed, rows_left(batches, &task.table, &reader)?, last_rename(&task.table));
            Ok(xxh3_64(&postcard::to_stdvec(&contents).expect("they are plain data")))
        };
        self.host.io(hash).await
    }
}

/// How many rows are left of all the batches that share a snapshot with some of these.
fn rows_left(batches: &[ListedBatch], table: &Table, reader: &ShardReader) -> Result<usize> {
    let [Some(first), Some(last)] = [batches.first(), batches.last()] else { return Ok(0) };
    let span = Span { after: Snapshot(first.entry.snapshot.0 - 1), through: last.entry.snapshot };
    let scan = Scan { span, times: None, keys: KeySet::Any, columns: Vec::new() };
    reader.scan(scan, &table.spec.arrow_schema()).map(|rows| Ok(rows?.num_rows())).sum()
}

impl WritePart {
    /// The part that has the first `count` batches.
    fn part(&self, count: usize, file: PartName, bytes: u64) -> Part {
        let ends = self.batches[..count].iter().filter_map(|batch| batch.entry.extent.times);
        Part { file, bytes, after: self.request.after, first_end: ends.map(|it| it.last).min() }
    }
}
