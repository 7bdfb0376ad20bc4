//! Writes a shard from batches that a migration has read out of older files, while no store is open.
//!
//! Each span takes the usual way, through the log into a verified segment. The spans need not be
//! contiguous, and nothing runs in the background. Whatever a kill leaves, a start reads like any
//! other folder.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_host::Host;
use tallyfold_model::{
    Attempt, Digest, Entry, Result, RetentionWatermark, Shard, Snapshot, Span, Table,
};

use crate::{
    BatchCopy, Erasure, Store, StoreConfig, TrimmedDigest, Wanted,
    batch::{Batch, Listing},
    compaction::write_units,
    folder::{Folder, Surroundings},
    log::LogCopy,
    recovery::folder_path,
    segment::Segment,
    source::Source,
};
pub use crate::{
    frame::{Framing, HEADER_BYTES, OVERHEAD_BYTES},
    log::read_whole,
    parity::mend_unopened,
    verification::decode,
};

/// A shard that is being written.
#[derive(Clone)]
pub struct ShardImport {
    around: Arc<Surroundings>,
    shard: Shard,
    erasure: Erasure,
}

/// One span of such a shard.
pub struct SpanImport {
    folder: Arc<Folder>,
    span: Span,
}

impl ShardImport {
    /// Records how far the shard's rows have been erased, and in which of the ledger's timelines.
    /// Without its table no row can be verified, and all stay in the log. Blocks.
    pub fn begin(
        (host, config): (Host, StoreConfig),
        shard: Shard,
        table: Option<Arc<Table>>,
        erasure: Erasure,
        timeline_ids: BTreeMap<u32, Snapshot>,
    ) -> Result<Self> {
        let around = Arc::new(Surroundings::new(host, config));
        around.tables.get_or_init(|| Box::new(move |_| table.clone()));
        let import = Self { around, shard, erasure };
        let folder = import.empty_folder();
        folder.shard_state.lock().erasure.ordered = timeline_ids;
        folder.raise_notice(erasure.erasing)?;
        folder.record_timeline_ids()?;
        folder.shard_state.lock().erasure.restore(erasure.clean, erasure.erasing);
        folder.mend_mark().map(|()| import)
    }

    fn empty_folder(&self) -> Arc<Folder> {
        let path = folder_path(self.shard, 1);
        Arc::new(Folder::new(self.around.clone(), self.shard, path, Vec::new()))
    }

    /// The spans that already have their segments. Blocks.
    pub fn flushed(&self) -> Result<Vec<Span>> {
        Ok(self.empty_folder().files()?.iter().filter_map(|path| Segment::span_of(path)).collect())
    }

    /// Begins a span, whose batches are just these.
    pub fn span(&self, span: Span, entries: &[Entry]) -> SpanImport {
        let folder = self.empty_folder();
        let mut state = folder.shard_state.lock();
        state.erasure.restore(self.erasure.clean, self.erasure.erasing);
        state.is_fed = true;
        // The log must vouch for no snapshot before the span.
        state.recorded = span.after;
        let batches = Batch::from_entries(entries.iter());
        state.learn(Listing { span: Span::through(span.through), batches });
        drop(state);
        SpanImport { folder, span }
    }
}

impl SpanImport {
    /// Makes copies durable, like [`Store::put_copy`], together with the span's entries. Blocks.
    pub fn put(&self, copies: Vec<(Attempt, Digest, BatchCopy)>) -> Result<()> {
        let named = |(attempt, Digest(digest), copy)| LogCopy { name: (attempt, digest), copy };
        self.folder.append(&Vec::from_iter(copies.into_iter().map(named)))
    }

    /// Moves the span from the log into a segment. All its batches must have been put.
    pub async fn flush(&self) -> Result<()> {
        let folder = self.folder.clone();
        let writer = write_units(&folder, self.span, RetentionWatermark::NONE, None).await?;
        let finish = move || {
            let clean = folder.shard_state.lock().erasure().clean;
            writer
                .finish(|path, metadata, file| folder.prepare_name(path, metadata, file, clean))?;
            let logs = folder.log.lock().seal();
            logs.iter().try_for_each(|log| folder.delete(&log.path))
        };
        self.folder.around.host.io(finish).await
    }
}

/// The span of a segment, and its trimmed batches, each with its count of rows and their digest.
pub type TrimmedBatches = (Span, Vec<(Wanted, u32, TrimmedDigest)>);

impl Store {
    /// What erasures have left in each of a shard's segments, for a holder that migrates later.
    pub async fn trimmed_batches(&self, shard: Shard) -> Result<Vec<TrimmedBatches>> {
        let Ok(folder) = self.folder(shard) else { return Ok(Vec::new()) };
        let erased = Span::through(self.erasure(shard).clean);
        let segments = Vec::from_iter(folder.shard_state.lock().segments(erased).cloned());
        let list = move |segment: &Arc<Segment>| {
            let source = Source::open(&folder, segment)?;
            let contents = source.contents()?;
            let trimmed = contents.listing.batches.iter().filter(|it| it.rows < it.saved_rows);
            let emptied = |batch: &Batch| TrimmedDigest::of_emptied(batch.id.digest);
            let digest = |it: &Batch| contents.trimmed_digest(it).unwrap_or_else(|| emptied(it));
            Ok((segment.span(), trimmed.map(|it| (it.id, it.rows, digest(it))).collect()))
        };
        self.around.host.io(move || segments.iter().map(list).collect()).await
    }
}
