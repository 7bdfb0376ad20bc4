//! A worker's share of a backup: it writes a part from its own disk, straight to the destination.
//!
//! A part's fingerprint covers the values of its batches, and of what a `DELETE` has left of them. Ids,
//! snapshots and counts would not do: a cluster that was put back to an older copy of its disks uses
//! them again, and another table may have taken this one's name.

use std::{sync::Arc, time::Duration};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_ingest::{CopyDecoder, Original, PredicateCompiler};
use tallyfold_ledger::{Follower, ShardStatus};
use tallyfold_model::{Code, Digest, Entry, Error, Removals, Result, Snapshot, Table};
use tallyfold_net::{Method, Net, Purpose, Request};
use tallyfold_store::{BatchCopy, Store, Wanted};
use tokio::{sync::Semaphore, time::timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Destination, Part, PartName, PartReader, PartReply, PartRequest, Position, StoredFile,
    manifest::spec_at, part_file::PartWriter,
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
    const METHOD: Method = Method { id: 97, purpose: Purpose::Maintenance, cancellable: true };
}

/// Writes parts for the gateways.
pub struct PartWorker {
    host: Host,
    store: Store,
    follower: Follower,
    compiler: PredicateCompiler,
    permits: Semaphore,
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
        let worker =
            Self { host, store, follower, compiler, permits: Semaphore::new(PARTS_AT_ONCE) };
        net.serve_with(Arc::new(worker), |worker, _, task: WritePart| async move {
            worker.write(Arc::new(task)).await
        });
    }

    async fn write(&self, task: Arc<WritePart>) -> Result<PartReply> {
        let _permit = self.permits.acquire().await;
        let WritePart { request, status, .. } = &*task;
        self.follower.expect(status.changed);
        let reader =
            timeout(CATCH_UP, self.store.reader(request.shard, status.changed, status.batches));
        reader.await.map_err(|_| Error::unavailable("it is behind the ledger"))??;

        let location = request.location.clone();
        let destination = self.host.io(move || location.open()).await?;
        if let Some(file) = self.file_to_keep(&task, &destination).await? {
            return Ok(PartReply::Kept(Part { file: file.name, bytes: file.bytes }));
        }
        let (file, remains) = self.encode(&task).await?;
        let rows = file.rows();
        let generation = request.generation;
        let finish =
            move || file.finish(generation).map(|bytes| (PartName::checksum_of(&bytes), bytes));
        let (checksum, bytes) = self.host.background(finish).await?;
        let name = PartName {
            partition: request.shard.partition,
            through: Position::of(&task.batches[remains.len() - 1].entry),
            rows,
            fingerprint: task.fingerprint(&remains),
            checksum,
        };
        let part = Part { file: name, bytes: bytes.len() as u64 };
        destination.write_part(&request.table_name, name, bytes).await?;
        Ok(PartReply::Written(part))
    }

    /// An existing file that has all the batches as they are now, and is undamaged.
    async fn file_to_keep(
        &self,
        task: &Arc<WritePart>,
        destination: &Destination,
    ) -> Result<Option<StoredFile>> {
        let request = &task.request;
        if request.existing.is_empty() {
            return Ok(None);
        }
        let fingerprint = task.fingerprint(&self.remains(task).await?);
        for &file in request.existing.iter().filter(|it| it.name.fingerprint == fingerprint) {
            let read = destination.read_part(&request.table_name, file.name, file.bytes).await;
            match read.and_then(PartReader::new) {
                Ok(part)
                    if part.fits(&task.schema())
                        && (file.is_listed || part.generation == Some(request.generation)) =>
                {
                    return Ok(Some(file));
                }
                Err(error) if error.code != Code::Corrupt => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    /// What is left of each batch. Only those that are older than the last `DELETE` are read.
    async fn remains(&self, task: &Arc<WritePart>) -> Result<Vec<Remains>> {
        let deletions = task.removals.deletions.iter().map(|deletion| deletion.snapshot);
        let last_deletion = deletions.fold(task.removals.erased, Snapshot::max);
        let touched = task.batches.partition_point(|it| it.entry.snapshot <= last_deletion);
        let mut remains = Vec::new();
        while remains.len() < touched {
            let read = self.read(task, &task.batches[remains.len()..touched]).await?;
            let task = task.clone();
            let step = move || -> Result<_> {
                for rows in read.rows(&task.batches[remains.len()..]) {
                    remains.push(task.remains(remains.len(), &rows?));
                }
                Ok(remains)
            };
            remains = self.host.background(step).await?;
        }
        remains.resize(task.batches.len(), None);
        Ok(remains)
    }

    /// A file with as many of the batches as fit, and what is left of each of those.
    async fn encode(&self, task: &Arc<WritePart>) -> Result<(PartWriter, Vec<Remains>)> {
        let mut file = PartWriter::new(task.schema())?;
        let mut remains = Vec::new();
        while file.batches() < task.batches.len() && file.heap_bytes() < PART_BYTES {
            let read = self.read(task, &task.batches[file.batches()..]).await?;
            let task = task.clone();
            let step = move || -> Result<_> {
                for rows in read.rows(&task.batches[file.batches()..]) {
                    let rows = rows?;
                    let ListedBatch { entry, original } = &task.batches[file.batches()];
                    remains.push(task.remains(file.batches(), &rows));
                    let is_intact = !original.is_removed()
                        && rows.num_rows() == entry.rows as usize
                        && !entry.digest.is_of_remains();
                    file.add(entry.batch.clone(), (!is_intact).then_some(*original), &rows)?;
                    if file.heap_bytes() >= PART_BYTES {
                        break;
                    }
                }
                Ok((file, remains))
            };
            (file, remains) = self.host.background(step).await?;
        }
        Ok((file, remains))
    }

    /// The copies of the first of some batches, and of as many more as make a step.
    async fn read(&self, task: &WritePart, batches: &[ListedBatch]) -> Result<Copies> {
        let PartRequest { shard, snapshot, .. } = task.request;
        let table = Arc::new(task.table.clone());
        let decoder = CopyDecoder::new(table, task.removals.clone(), snapshot, &self.compiler);
        let wanted = batches.iter().map(|batch| Wanted::from(&batch.entry)).collect();
        let was_suited = self.store.suits(shard, decoder.erasure());
        let copies = self.store.read(shard, wanted, STEP_BYTES).await;
        if copies.is_empty() || !was_suited || !self.store.suits(shard, decoder.erasure()) {
            return Err(Error::unavailable("its erasures are not those of the ledger"));
        }
        Ok(Copies { copies, decoder, schema: task.schema() })
    }
}

/// The hash of the rows that a `DELETE` has left of a batch, if it has taken any.
type Remains = Option<Digest>;

/// What has been read of some consecutive batches.
struct Copies {
    copies: Vec<Option<BatchCopy>>,
    decoder: CopyDecoder,
    schema: SchemaRef,
}

impl Copies {
    /// Each one's rows, with the columns of the backup's snapshot. `batches` begins with the first.
    fn rows(&self, batches: &[ListedBatch]) -> impl Iterator<Item = Result<RecordBatch>> {
        self.copies.iter().zip(batches).map(|(copy, ListedBatch { entry, original })| {
            if original.is_removed() {
                return Ok(RecordBatch::new_empty(self.schema.clone()));
            }
            let lacking = || Error::unavailable(format!("it lacks batch {}", entry.batch));
            let rows = self.decoder.rows(entry, copy.as_ref().ok_or_else(lacking)?)?;
            let columns = rows.columns()[..self.schema.fields().len()].to_vec();
            RecordBatch::try_new(self.schema.clone(), columns).map_err(|_| Error::met_a_bug())
        })
    }
}

impl WritePart {
    fn schema(&self) -> SchemaRef {
        spec_at(&self.table, self.request.snapshot).arrow_schema()
    }

    fn remains(&self, nth: usize, rows: &RecordBatch) -> Remains {
        let ListedBatch { entry, original } = &self.batches[nth];
        let has_lost_rows = !original.is_removed() && rows.num_rows() != entry.rows as usize;
        has_lost_rows.then(|| tallyfold_codec::digest(&self.table.stored_form(rows.clone())))
    }

    /// That of a part with the first batches, of which this is left.
    fn fingerprint(&self, remains: &[Remains]) -> u64 {
        let listed = self.batches.iter().map(|it| (&it.entry.batch, it.entry.digest, it.original));
        let contents = Vec::from_iter(listed.zip(remains));
        xxh3_64(&postcard::to_stdvec(&contents).expect("they are plain data"))
    }
}
