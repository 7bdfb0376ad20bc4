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
    batch::{Batch, Listing, Wanted},
    batch_copy::{BatchCopy, TrimmedDigest},
    compaction::write_units,
    config::StoreConfig,
    context::StoreContext,
    erasure_progress::Erasure,
    folder::Folder,
    log::LogCopy,
    recovery::folder_path,
    segment_handle::Segment,
    shard::LocalShard,
    source::Source,
    store::Store,
};
pub use crate::{
    batch_copy::decode,
    frame::{Framing, HEADER_BYTES, OVERHEAD_BYTES},
    log::read_whole,
    parity::mend_unopened,
};

/// A shard that is being written.
#[derive(Clone)]
pub struct ShardImport {
    context: Arc<StoreContext>,
    shard: Shard,
    erasure: Erasure,
}

/// One span of such a shard.
pub struct SpanImport {
    shard: Arc<LocalShard>,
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
        let context = Arc::new(StoreContext::new(host, config));
        context.tables.get_or_init(|| Box::new(move |_| table.clone()));
        let import = Self { context, shard, erasure };
        let shard = import.empty_shard();
        shard.notice.note_ordered(timeline_ids);
        shard.notice.raise(erasure.erasing)?;
        shard.segments.mark.mend().map(|()| import)
    }

    fn empty_shard(&self) -> Arc<LocalShard> {
        let folder =
            Folder::new(self.context.clone(), self.shard, folder_path(self.shard, 1), Vec::new());
        folder.shard_state.lock().erasure.restore(self.erasure.clean);
        LocalShard::new(folder)
    }

    /// The spans that already have their segments. Blocks.
    pub fn flushed(&self) -> Result<Vec<Span>> {
        Ok(self
            .empty_shard()
            .folder
            .files()?
            .iter()
            .filter_map(|path| Segment::span_of(path))
            .collect())
    }

    /// Begins a span, whose batches are just these.
    pub fn span(&self, span: Span, entries: &[Entry]) -> SpanImport {
        let shard = self.empty_shard();
        let mut state = shard.folder.shard_state.lock();
        state.is_fed = true;
        // The log must vouch for no snapshot before the span.
        state.recorded = span.after;
        let batches = Batch::from_entries(entries.iter());
        state.learn(Listing { span: Span::through(span.through), batches });
        drop(state);
        SpanImport { shard, span }
    }
}

impl SpanImport {
    /// Makes copies durable, like [`Store::put_copy`], together with the span's entries. Blocks.
    pub fn put(&self, copies: Vec<(Attempt, Digest, BatchCopy)>) -> Result<()> {
        let named = |(attempt, Digest(digest), copy)| LogCopy { name: (attempt, digest), copy };
        self.shard.wal.append(&Vec::from_iter(copies.into_iter().map(named)))
    }

    /// Moves the span from the log into a segment. All its batches must have been put.
    pub async fn flush(&self) -> Result<()> {
        let writer = write_units(&self.shard, self.span, RetentionWatermark::NONE, None).await?;
        let finish = move |shard: &Arc<LocalShard>| {
            let clean = shard.folder.shard_state.lock().erasure().clean;
            writer.finish(|path, metadata, file| {
                shard.segments.prepare_name(path, metadata, file, clean)
            })?;
            shard.wal.delete_all()
        };
        self.shard.io(finish).await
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
        self.context.host.io(move || segments.iter().map(list).collect()).await
    }
}
