//! A worker's share of a backup: it writes a part from its own disk, straight to the destination.
//!
//! A part's fingerprint covers the values of its batches, and of what a `DELETE` has left of them. If superseded
//! rows are set apart, it also covers which those are. Ids, snapshots and counts would not do: a cluster that was
//! put back to an older copy of its disks uses them again, and another table may have taken this one's name.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use arrow::{
    array::{ArrayRef, RecordBatch, new_null_array},
    datatypes::SchemaRef,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_ingest::{
    CopyDecoder, FillEvaluator, Original, Placed, PredicateCompiler, Slices, positions,
};
use tallyfold_ledger::{Follower, ShardStatus};
use tallyfold_model::{
    self as model, Digest, Entry, Error, Misfit, Removals, Result, Snapshot, Table, TableSpec,
    TimeSpan,
};
use tallyfold_net::{Method, Net, Purpose, Request};
use tallyfold_store::{BatchCopy, ShardReader, Store, Wanted};
use tokio::{sync::Semaphore, time::timeout};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{
    BatchRecord, Destination, ETags, Part, PartFile, PartName, PartReader, PartReply, PartRequest,
    Position, StoredFile,
    manifest::spec_at,
    part_file::{MOST_TEXT_BYTES, PartWriter, Unfill},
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

/// The rows that a snapshot has of one batch.
struct Rows {
    /// All that are not set apart.
    counting: Placed,
    /// Present if superseded rows are set apart.
    superseded: Option<Placed>,
    /// Whether they may have had values in dropped columns, which are NULL here, or have been given those of fills.
    are_blanked: bool,
    /// Given if they are still as they are stored, since their fills may make them too large to have at once.
    unfilled: Option<Arc<Columns>>,
}

impl Rows {
    /// Some of them as they are backed up.
    fn slices(&self, some: &Placed) -> impl Iterator<Item = Result<RecordBatch>> {
        let whole = self.unfilled.is_none().then(|| Ok(some.rows.clone()));
        let filled =
            |columns: Arc<Columns>| Slices::new(some.rows.clone(), move |it| columns.filled(it));
        whole.into_iter().chain(self.unfilled.clone().map(filled).into_iter().flatten())
    }

    fn all(&self) -> impl Iterator<Item = &Placed> {
        [&self.counting].into_iter().chain(&self.superseded)
    }

    fn count(&self) -> usize {
        self.all().map(|placed| placed.rows.num_rows()).sum()
    }
}

/// The table's columns at the backup's snapshot.
struct Columns {
    schema: SchemaRef,
    spec: TableSpec,
    fills: FillEvaluator,
    /// See [`WritePart::dropped_columns`].
    dropped: Vec<(usize, Snapshot)>,
}

impl Columns {
    /// The dropped ones, but for the stamp.
    fn blanks(&self) -> impl Iterator<Item = usize> {
        self.dropped.iter().map(|it| it.0).filter(|&at| Some(at) != self.spec.stamp_column())
    }

    fn blanked(&self, mut columns: Vec<ArrayRef>) -> Result<RecordBatch> {
        for at in self.blanks() {
            columns[at] = new_null_array(columns[at].data_type(), columns[at].len());
        }
        RecordBatch::try_new(self.schema.clone(), columns).map_err(|_| Error::met_a_bug())
    }

    fn filled(&self, stored: &RecordBatch) -> Result<RecordBatch> {
        let mut columns = (self.fills.0)(&self.spec, stored, Misfit::IsNull)?.columns().to_vec();
        self.spec.stamp(&mut columns);
        self.blanked(columns)
    }
}

/// What has been read of some consecutive batches.
struct Copies {
    copies: Vec<Option<BatchCopy>>,
    decoder: CopyDecoder,
    columns: Arc<Columns>,
    /// The batches before it never count again, and are restored without any later column.
    last_rewrite: Option<Snapshot>,
    /// Tells which rows of a keyed table are superseded, if those are set apart.
    keyed: Option<ShardReader>,
}

impl Copies {
    /// Each one's rows, with the columns of the backup's snapshot. `batches` begins with the first.
    fn rows(&self, batches: &[ListedBatch]) -> impl Iterator<Item = Result<Rows>> {
        let Columns { schema, spec, dropped, .. } = &*self.columns;
        self.copies.iter().zip(batches).map(move |(copy, ListedBatch { entry, original })| {
            if original.is_removed() {
                let rows = RecordBatch::new_empty(schema.clone());
                return Ok(Rows {
                    counting: Placed { rows, positions: Vec::new() },
                    superseded: None,
                    are_blanked: false,
                    unfilled: None,
                });
            }
            let lacking = || Error::unavailable(format!("it lacks batch {}", entry.batch));
            let Placed { rows, positions } =
                self.decoder.rows(entry, copy.as_ref().ok_or_else(lacking)?)?;
            let mask = self.keyed.as_ref().map(|it| it.superseded(entry, &rows)).transpose()?;
            let stored = rows.project(&Vec::from_iter(0..spec.columns.len()));
            let stored = stored.map_err(|_| Error::met_a_bug())?;
            let is_filled = spec.needs_fill(&stored) && self.last_rewrite <= Some(entry.snapshot);
            // A restored part does not show whether it has been blanked before.
            let are_blanked = is_filled
                || entry.part.is_some() && dropped.iter().any(|&(_, since)| entry.snapshot < since)
                || self.columns.blanks().any(|at| stored.column(at).null_count() < rows.num_rows());
            let unfilled = is_filled.then(|| self.columns.clone());
            let rows =
                if is_filled { stored } else { self.columns.blanked(stored.columns().to_vec())? };
            let all = Placed { rows, positions };
            let (counting, superseded) = match mask {
                None => (all, None),
                Some(mask) => (all.only(!&mask)?, Some(all.only(mask)?)),
            };
            Ok(Rows { counting, superseded, are_blanked, unfilled })
        })
    }
}

/// The files of a part while they are made.
struct Files {
    counting: PartWriter,
    superseded: PartWriter,
    /// One for each batch so far.
    remains: Vec<Remains>,
}

impl Files {
    fn text_bytes(&self) -> usize {
        self.counting.text_bytes + self.superseded.text_bytes
    }

    fn are_full(&self, task: &WritePart) -> bool {
        let bytes = self.counting.heap_bytes() + self.superseded.heap_bytes();
        let are_large = task.most_bytes <= bytes || MOST_TEXT_BYTES <= self.text_bytes();
        self.remains.len() == task.batches.len() || !self.remains.is_empty() && are_large
    }

    /// Adds the next batch.
    fn add(&mut self, task: &WritePart, rows: &Rows) -> Result<()> {
        let ListedBatch { entry, original } = &task.batches[self.remains.len()];
        let text_bytes_before = self.text_bytes();
        let mut writers = [&mut self.counting, &mut self.superseded];
        let write = |nth: usize, slice: &RecordBatch| writers[nth].write(slice);
        self.remains.push(task.remains(self.remains.len(), rows, write)?);
        let is_swollen = self.text_bytes() - text_bytes_before > MOST_TEXT_BYTES;
        let unfill = rows.unfilled.as_ref().filter(|_| is_swollen);
        let unfill = unfill.and_then(|it| Unfill::of(&it.spec, rows.all().map(|it| &it.rows)));
        // A batch outlasts its rows if a statement has rewritten them, or a restore has kept its identity.
        let ends_with_its_rows = entry.zone_map.times.map(|it| it.last) == task.last_time(rows);
        let has_all_rows = !original.is_removed() && rows.count() == entry.rows as usize;
        let is_intact = has_all_rows
            && !rows.are_blanked
            && ends_with_its_rows
            && (task.table.is_keyed() || !entry.digest.is_of_remains());
        let record = |Placed { rows, positions }: &Placed, removed_rows| {
            let part = || model::Part {
                batch_digest: entry.batch_digest(),
                batch_rows: entry.part.as_ref().map_or(entry.rows, |part| part.batch_rows),
                positions: positions::encode(positions),
            };
            BatchRecord {
                batch: entry.batch.clone(),
                rows: rows.num_rows(),
                original: (!is_intact).then_some(*original),
                within: task.table.is_keyed().then(|| (Position::of(entry), part())),
                removed_rows,
                unfill: unfill.clone(),
                has_all_rows: has_all_rows && !is_intact && !task.table.is_keyed(),
            }
        };
        if let Some(superseded) = rows.superseded.as_ref().filter(|it| !it.positions.is_empty()) {
            self.superseded.end_batch(record(superseded, None));
        }
        let removed_rows = NonZeroUsize::new((entry.rows as usize).saturating_sub(rows.count()));
        let removed_rows = removed_rows.filter(|_| task.table.is_keyed());
        self.counting.end_batch(record(&rows.counting, removed_rows));
        Ok(())
    }

    /// The part, and the contents of each of its files.
    fn finish(self, task: &WritePart) -> Result<(Part, Vec<Bytes>)> {
        let finish = |file: PartWriter, superseded| {
            let (rows, bytes) = (file.rows(), file.finish(task.request.generation, superseded)?);
            let name = PartName {
                partition: task.request.shard.partition,
                through: Position::of(&task.batches[self.remains.len() - 1].entry),
                has_all_versions: task.request.has_all_versions,
                rows,
                fingerprint: task.fingerprint(&self.remains),
                checksum: PartName::checksum_of(&bytes),
            };
            Result::<_>::Ok(((name, bytes.len() as u64), bytes))
        };
        let has_superseded = self.superseded.rows() > 0;
        let other = has_superseded.then(|| finish(self.superseded, None)).transpose()?;
        let (superseded, other) = other.unzip();
        let ((file, bytes), own) = finish(self.counting, superseded)?;
        Ok((
            Part { file, bytes, superseded, times: None },
            [own].into_iter().chain(other).collect(),
        ))
    }
}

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
