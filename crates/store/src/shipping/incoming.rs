//! A segment file on its way here: gathered a chunk at a time, checked, and then installed.
//!
//! Each chunk is synced before the next is written. So whatever ended a transfer, only the last chunk
//! in the file is in doubt, and the next try begins with that one. The rename is the step that makes
//! the file count, and from there on all is as after a compaction.

use std::{io::ErrorKind, ops::Range, sync::Arc};

use bytes::Bytes;
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, Result};

use super::{
    offer::SegmentId,
    unpacker::{CopyTest, Flaw, Unpacker},
};
use crate::{
    batch::Batch, erasure_progress::Erasure, segment::OpenSegment, segment_handle::Segment,
    segment_set::INCOMING_SUFFIX, shard::LocalShard, shard_state::is_given_up, source::Source,
};

/// About what an entry takes in the log.
const ENTRY_BYTES: u64 = 24;

/// A file that is being received.
pub struct Incoming {
    shard: Arc<LocalShard>,
    id: SegmentId,
    path: String,
    file: Arc<dyn File>,
    received_bytes: u64,
    erasure: Erasure,
}

/// What has become of a file that has arrived whole.
pub enum Arrival {
    /// It is now one of the shard's segments.
    Installed,
    /// It cannot be one, but may still have some of the lacking batches.
    Unfit(Unpacker, Flaw),
}

impl Incoming {
    pub(crate) async fn open(
        shard: Arc<LocalShard>,
        id: SegmentId,
        erasure: Erasure,
    ) -> Result<Self> {
        let path = format!(
            "{}.{}{INCOMING_SUFFIX}",
            Segment::path(&shard.folder.path, id.span),
            id.size_bytes
        );
        let host = shard.folder.context.host.clone();
        let open = move || {
            let host = &shard.folder.context.host;
            let file = host.open(&path).or_else(|_| host.create(&path))?;
            host.sync_folder(&shard.folder.path)?;
            let chunk_bytes = shard.folder.context.config.shipping_chunk_bytes;
            let written_bytes = file.size()?.min(id.size_bytes);
            let received_bytes = written_bytes.saturating_sub(1) / chunk_bytes * chunk_bytes;
            tracing::debug!(path, received_bytes, "receiving a segment");
            let incoming = Self { shard, id, path, file, received_bytes, erasure };
            // Creating the file may have made the folder again after its shard was removed.
            if incoming.shard.folder.removed.is_cancelled() {
                incoming.shard.folder.delete(&incoming.shard.folder.path)?;
                return Err(incoming.shard.folder.overtaken());
            }
            Ok(incoming)
        };
        host.io(open).await
    }

    /// Installs a hard link to a file on a disk of this node, as [`Self::finish`] would, if all its batches pass a test.
    pub(crate) async fn link(
        shard: Arc<LocalShard>,
        (source, from): (Host, String),
        id: SegmentId,
        erasure: Erasure,
        passes: CopyTest,
    ) -> Result<()> {
        // No transfer goes on under this name, so none can write into the source's file.
        let path = format!("{}.link{INCOMING_SUFFIX}", Segment::path(&shard.folder.path, id.span));
        let (folder, staged) = (shard.folder.clone(), path.clone());
        let host = folder.context.host.clone();
        let link = move || {
            let host = &shard.folder.context.host;
            shard.folder.delete(&path)?;
            host.link(&*source, &from, &path)?;
            // That may have made the folder again after its shard was removed.
            if shard.folder.removed.is_cancelled() {
                shard.folder.delete(&shard.folder.path)?;
                return Err(shard.folder.overtaken());
            }
            let file = host.open(&path)?;
            Result::<_>::Ok(Self { shard, id, path, file, received_bytes: id.size_bytes, erasure })
        };
        let arrival = host.io(link).await?.finish_if(passes).await;
        host.io(move || folder.delete(&staged)).await?;
        arrival.map(drop)
    }

    /// The chunks that have yet to be appended, in order.
    pub fn missing_chunks(&self) -> impl Iterator<Item = Range<u64>> + Send + use<> {
        let chunk_bytes = self.shard.folder.context.config.shipping_chunk_bytes;
        let end = self.id.size_bytes;
        let starts = (self.received_bytes..end).step_by(chunk_bytes as usize);
        starts.map(move |start| start..end.min(start.saturating_add(chunk_bytes)))
    }

    /// Makes the first of the missing chunks durable. If the disk refuses it the whole file is
    /// deleted, since new copies need the space more.
    pub async fn append(mut self, chunk: Bytes) -> Result<Self> {
        let expected_bytes = self.missing_chunks().next().map(|range| range.end - range.start);
        if expected_bytes != Some(chunk.len() as u64) {
            return Err(Error::corrupt("a chunk of a segment has the wrong length"));
        }
        let host = self.shard.folder.context.host.clone();
        let write = move || {
            let written = self.file.write_at(self.received_bytes, &chunk);
            if let Err(error) = written.and_then(|()| self.file.sync()) {
                let _ = self.shard.folder.delete(&self.path);
                return Err(Error::from(error).at(&self.path));
            }
            self.received_bytes += chunk.len() as u64;
            Ok(self)
        };
        host.io(write).await
    }

    /// Checks the whole file, and installs it if it is sound, has just the batches that the ledger
    /// lists for its span, and cuts through none of the shard's own segments. Each batch must also
    /// match its digest, since a value may have gone wrong before it got its checksum.
    pub async fn finish(self) -> Result<Arrival> {
        self.finish_if(Arc::new(|_, _| true)).await
    }

    async fn finish_if(self, passes: CopyTest) -> Result<Arrival> {
        let shard = self.shard.clone();
        let span = self.id.span;
        let context = &shard.folder.context;
        let mut checked = context.host.io(move || self.check()).await?;
        for unit in 0..checked.open.units().map_or(0, <[_]>::len) {
            if checked.flaw.is_some() {
                break;
            }
            let (unpacker, passes) = (checked.unpacker.clone(), passes.clone());
            checked.flaw = context.host.io(move || unpacker.flaw_in(unit, &passes)).await?;
        }
        // Compaction runs at a low priority, so repair waits for it only if their spans overlap.
        let mut claim = shard.segments.span_in_compaction.lock().await;
        let _permit;
        if claim.is_some_and(|claimed| claimed.overlaps(span)) {
            drop(claim);
            _permit = context.compacting.lock().await;
            claim = shard.segments.span_in_compaction.lock().await;
        }
        let arrival = context.host.io(move || checked.install()).await;
        drop(claim);
        arrival
    }

    fn check(self) -> Result<Checked> {
        let open = OpenSegment::open(&self.shard.folder.context.host, &self.path)?;
        let open = open.filter(|open| open.metadata.span == self.id.span);
        let Some(((is_damaged, lost), open)) = open.as_ref().and_then(OpenSegment::check).zip(open)
        else {
            self.shard.folder.delete(&self.path)?;
            return Err(Error::corrupt(format!("{} has no sound index", self.path)));
        };
        let staged = Arc::new(Segment::new(self.path.clone(), open.metadata.clone()));
        Ok(Checked {
            unpacker: Unpacker::new(&self.shard.folder, &staged, &lost)?,
            shard: self.shard,
            path: self.path,
            open,
            flaw: is_damaged.then_some(Flaw::Damaged),
            erasure: self.erasure,
        })
    }
}

/// An incoming file, of which every byte has been read and compared with its checksum.
struct Checked {
    shard: Arc<LocalShard>,
    path: String,
    open: OpenSegment,
    flaw: Option<Flaw>,
    unpacker: Unpacker,
    erasure: Erasure,
}

impl Checked {
    fn install(self) -> Result<Arrival> {
        let LocalShard { folder, segments, .. } = &*self.shard;
        if self.flaw.is_some() || !self.fits()? {
            let flaw = self.flaw.unwrap_or(Flaw::Misfit);
            let why = format!("{flaw:?}").to_lowercase();
            tracing::info!(path = self.path, why, "unpacking a shipped segment");
            return Ok(Arrival::Unfit(self.unpacker, flaw));
        }
        // A file in the trash may overlap this one, and a restart might keep that instead.
        segments.empty_trash()?;
        let metadata = self.open.metadata;
        let span = metadata.span;
        let path = Segment::path(&folder.path, span);
        let host = &folder.context.host;
        // A new mark deletes the files that are on their way, which is no fault of the disk.
        let file = match host.open(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(folder.overtaken()),
            file => file?,
        };
        let prepared = segments.prepare_name(&path, &metadata, &*file, self.erasure.clean);
        prepared.inspect_err(|_| segments.abandon(span))?;
        let renamed = host.rename(&self.path, &path).and_then(|()| host.sync_folder(&folder.path));
        renamed.inspect_err(|_| segments.abandon(span))?;
        tracing::debug!(path, "installed a shipped segment");
        let entries_bytes = metadata.batches * ENTRY_BYTES;
        segments.put_to_use(Segment::new(path, metadata), self.erasure.clean);
        folder.shard_state.lock().dead_bytes += entries_bytes;
        folder.may_need_maintenance.notify_one();
        segments.delete_needless_incoming();
        Ok(Arrival::Installed)
    }

    /// Whether the file can take the place of all that the shard has in its span.
    ///
    /// The two lists are compared under this node's watermark. So the file may have batches that
    /// have expired here, but is refused if its holder's watermark is ahead and it has dropped some
    /// that have not.
    fn fits(&self) -> Result<bool> {
        let span = self.open.metadata.span;
        let shard_state = self.shard.folder.shard_state.lock();
        if !shard_state.knows(span)
            || shard_state.is_straddled(span)
            || shard_state.erasure().clean != self.erasure.clean
        {
            return Ok(false);
        }
        let watermarks = shard_state.watermarks().clone();
        let losses = shard_state.losses().to_vec();
        let segments = Vec::from_iter(shard_state.segments(span).cloned());
        let mut known = Vec::from_iter(shard_state.loose(span).map(|(batch, _)| batch.clone()));
        drop(shard_state);
        for segment in segments {
            let source = Source::open(&self.shard.folder, &segment)?;
            known.extend_from_slice(&source.contents()?.listing.batches);
        }
        known.sort_by_key(|batch| batch.id.position());
        // A batch that is damaged in its segment is loose as well.
        known.dedup_by_key(|batch| batch.id);
        let shipped = self.open.contents().into_iter().flat_map(|it| &it.listing.batches);
        let counts =
            |batch: &&Batch| !batch.has_expired(&watermarks) && !is_given_up(&losses, batch);
        // Erasure leaves a batch fewer rows and keys, and replicas do not erase in step.
        let comparable = Batch::entry;
        Ok(shipped.filter(counts).map(comparable).eq(known.iter().filter(counts).map(comparable)))
    }
}
