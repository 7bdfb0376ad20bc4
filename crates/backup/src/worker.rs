//! A worker's share of a backup: it writes a part from its own disk, straight to the destination.
//!
//! A part's fingerprint covers the values of its batches, and of what a `DELETE` has left of them. If superseded
//! rows are set apart, it also covers which those are. Ids, snapshots and counts would not do: a cluster that was
//! put back to an older copy of its disks uses them again, and another table may have taken this one's name.

mod files;
mod rows;

use std::{sync::Arc, time::Duration};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_ingest::{CopyDecoder, FillEvaluator, Original, PredicateCompiler};
use tallyfold_ledger::{Follower, ShardStatus};
use tallyfold_model::{Digest, Entry, Error, Removals, Result, Snapshot, Table, TimeSpan};
use tallyfold_net::{Method, Net, Purpose, Request};
use tallyfold_store::{ShardReader, Store, Wanted};
use tokio::{sync::Semaphore, time::timeout};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use self::{
    files::Files,
    rows::{Columns, Copies, Rows},
};
use crate::{
    Destination, ETags, Part, PartFile, PartReader, PartReply, PartRequest, StoredFile,
    manifest::spec_at, part_file::PartWriter,
};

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
    /// The part ends with the batch that takes it past this size.
    pub most_bytes: usize,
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
    fills: FillEvaluator,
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
        fills: FillEvaluator,
    ) {
        let permits = Semaphore::new(PARTS_AT_ONCE);
        let worker = Self { host, store, follower, compiler, fills, permits };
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
        let reader = reader.await.map_err(|_| Error::unavailable("it is behind the ledger"))??;

        let location = request.location.clone();
        let destination = self.host.io(move || location.open()).await?;
        if let Some(reply) = self.part_to_keep(&task, &reader, &destination).await? {
            return Ok(reply);
        }
        let files = self.encode(&task, &reader).await?;
        let finishing = task.clone();
        let (part, contents) = self.host.background(move || files.finish(&finishing)).await?;
        let mut etags = ETags::new();
        // The first file names the other, and so is written last.
        for (file, bytes) in Vec::from_iter(part.files().zip(contents)).into_iter().rev() {
            etags.extend(destination.write_part(&request.table_name, file, bytes).await?);
        }
        Ok(Self::tagged(PartReply::Written(part), etags))
    }

    fn tagged(reply: PartReply, etags: ETags) -> PartReply {
        match etags.is_empty() {
            true => reply,
            false => PartReply::Tagged(reply.into(), etags),
        }
    }

    /// An existing part that has all the batches as they are now, and is undamaged.
    async fn part_to_keep(
        &self,
        task: &Arc<WritePart>,
        reader: &ShardReader,
        destination: &Destination,
    ) -> Result<Option<PartReply>> {
        let request = &task.request;
        let fingerprint = match &request.existing[..] {
            [] => return Ok(None),
            [only] if only.is_untouched => only.name.fingerprint,
            _ => task.fingerprint(&self.remains(task, reader).await?),
        };
        for &file in request.existing.iter().filter(|it| it.name.fingerprint == fingerprint) {
            if file.is_unchanged {
                return Ok(Some(PartReply::Unchanged(file.name)));
            }
            // A file that cannot be read, for whatever reason, is of no more use than a damaged one.
            if let Ok(Some((part, etags))) = task.sound_part(file, destination).await {
                return Ok(Some(Self::tagged(PartReply::Kept(part), etags)));
            }
        }
        Ok(None)
    }

    /// What is left of each batch. If it expires whole, only those that are older than the last `DELETE` are
    /// read, unless a column has been dropped.
    async fn remains(&self, task: &Arc<WritePart>, reader: &ShardReader) -> Result<Vec<Remains>> {
        let deletions = task.removals.deletions.iter().map(|deletion| deletion.snapshot);
        let last_deletion = deletions.fold(task.removals.erased, Snapshot::max);
        let has_dropped = !task.dropped_columns().is_empty();
        let is_touched = |it: &ListedBatch| {
            task.table.spec.expires_by_row() || has_dropped || it.entry.snapshot <= last_deletion
        };
        let touched = task.batches.partition_point(is_touched);
        let mut remains = Vec::new();
        while remains.len() < touched {
            let read = self.read(task, reader, &task.batches[remains.len()..touched]).await?;
            let task = task.clone();
            let step = move || -> Result<_> {
                for rows in read.rows(&task.batches[remains.len()..]) {
                    remains.push(task.remains(remains.len(), &rows?, |_, _| Ok(()))?);
                }
                Ok(remains)
            };
            remains = self.host.background(step).await?;
        }
        remains.resize(task.batches.len(), None);
        Ok(remains)
    }

    /// Files with as many of the batches as fit.
    async fn encode(&self, task: &Arc<WritePart>, reader: &ShardReader) -> Result<Files> {
        let [counting, superseded] = [(); 2].map(|()| PartWriter::new(task.schema()));
        let mut files = Files { counting: counting?, superseded: superseded?, remains: Vec::new() };
        while !files.are_full(task) {
            let read = self.read(task, reader, &task.batches[files.remains.len()..]).await?;
            let task = task.clone();
            let step = move || -> Result<_> {
                for rows in read.rows(&task.batches[files.remains.len()..]) {
                    files.add(&task, &rows?)?;
                    if files.are_full(&task) {
                        break;
                    }
                }
                Ok(files)
            };
            files = self.host.background(step).await?;
        }
        Ok(files)
    }

    /// The copies of the first of some batches, and of as many more as make a step.
    async fn read(
        &self,
        task: &WritePart,
        reader: &ShardReader,
        batches: &[ListedBatch],
    ) -> Result<Copies> {
        let PartRequest { shard, snapshot, .. } = task.request;
        let table = Arc::new(task.table.clone());
        let decoder = CopyDecoder::new(table, task.removals.clone(), snapshot, &self.compiler);
        let wanted = batches.iter().map(|batch| Wanted::from(&batch.entry)).collect();
        let was_suited = self.store.suits(shard, decoder.erasure());
        let copies = self.store.read(shard, wanted, STEP_BYTES).await;
        if copies.is_empty() || !was_suited || !self.store.suits(shard, decoder.erasure()) {
            return Err(Error::unavailable("its erasures are not those of the ledger"));
        }
        let keyed =
            (task.table.is_keyed() && !task.request.has_all_versions).then(|| reader.clone());
        Ok(Copies {
            copies,
            decoder,
            columns: Arc::new(Columns {
                schema: task.schema(),
                spec: spec_at(&task.table, snapshot),
                fills: self.fills.clone(),
                dropped: task.dropped_columns(),
            }),
            last_rewrite: task.table.last_rewrite(),
            keyed,
        })
    }
}

/// A hash of what a `DELETE` has left of a batch, if it has taken any rows or superseded ones are set apart.
/// A dropped column counts as such a loss.
type Remains = Option<Digest>;

impl WritePart {
    fn schema(&self) -> SchemaRef {
        spec_at(&self.table, self.request.snapshot).arrow_schema()
    }

    /// The position of each column that the backup's snapshot hides, and since when. A dropped one got its last
    /// name then. The stamp goes by the last filled column, which a restore has given its name.
    fn dropped_columns(&self) -> Vec<(usize, Snapshot)> {
        let (spec, history) = (spec_at(&self.table, self.request.snapshot), &self.table.history);
        let is_stamp = |at| Some(at) == spec.stamp_column();
        let dropped = (0..spec.columns.len()).filter(|&at| spec.rules(at).is_dropped);
        let dropped = dropped.filter(|&at| Some(at) != spec.declared.origin_column);
        let dated = dropped.map(|at| {
            let named = if is_stamp(at) { spec.present_stamp() as usize - 1 } else { at };
            let last = history.alterations.iter().rfind(|it| {
                it.former_width <= named || it.former_names.iter().any(|it| it.0 == named)
            });
            (at, last.map_or(Snapshot::EMPTY, |it| it.snapshot))
        });
        dated.filter(|&(at, since)| is_stamp(at) || since <= self.request.snapshot).collect()
    }

    /// `visit` is shown each slice of the rows, with 0 if they count and 1 if they are set apart.
    fn remains(
        &self,
        nth: usize,
        rows: &Rows,
        mut visit: impl FnMut(usize, &RecordBatch) -> Result<()>,
    ) -> Result<Remains> {
        let ListedBatch { entry, original } = &self.batches[nth];
        let has_lost_rows = !original.is_removed() && rows.count() != entry.rows as usize;
        let mut all = Vec::new();
        for (nth, some) in rows.all().enumerate() {
            let mut digests = Vec::new();
            for slice in rows.slices(some) {
                let slice = slice?;
                visit(nth, &slice)?;
                if has_lost_rows || rows.are_blanked {
                    digests.push(tallyfold_codec::digest(&self.table.stored_form(slice)));
                }
            }
            all.push((
                digests.into_iter().reduce(|some, next| digest_of(&(some, next))),
                &some.positions,
            ));
        }
        Ok(if rows.superseded.is_none() { all[0].0 } else { Some(digest_of(&all)) })
    }

    fn last_time(&self, rows: &Rows) -> Option<i64> {
        let column = self.table.spec.time_column?;
        rows.all().filter_map(|it| Some(TimeSpan::of(it.rows.column(column))?.last)).max()
    }

    /// The part of an existing file, if this backup may list it. Fails if a file of it is damaged.
    async fn sound_part(
        &self,
        file: StoredFile,
        destination: &Destination,
    ) -> Result<Option<(Part, ETags)>> {
        let PartRequest { table_name, generation, .. } = &self.request;
        let first = PartFile { name: file.name, bytes: file.bytes, is_superseded: false };
        let (contents, mut etags) = destination.read_tagged(table_name, first).await?;
        let read = PartReader::new(contents)?;
        let fits = self.schema().fields().starts_with(read.schema().fields());
        if !fits || !file.is_listed && read.generation != Some(*generation) {
            return Ok(None);
        }
        let part =
            Part { file: file.name, bytes: file.bytes, superseded: read.superseded, times: None };
        for other in part.files().skip(1) {
            etags.extend(destination.read_tagged(table_name, other).await?.1);
        }
        Ok(Some((part, etags)))
    }

    /// That of a part with the first batches, of which this is left.
    fn fingerprint(&self, remains: &[Remains]) -> u64 {
        let listed = self.batches.iter().map(|it| (&it.entry.batch, it.entry.digest, it.original));
        let contents = Vec::from_iter(listed.zip(remains));
        xxh3_64(&postcard::to_stdvec(&contents).expect("they are plain data"))
    }
}

fn digest_of(values: &impl Serialize) -> Digest {
    Digest(xxh3_128(&postcard::to_stdvec(values).expect("they are plain data")).to_le_bytes())
}
