//! What is left of damaged files, for when no replica has a good copy of some batch.
//!
//! Replicas are seldom damaged in the same bytes. Their copies in the log are equal, and so are their
//! [segments](crate::alignment).

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use tallyfold_model::Result;

use crate::{
    parity::{Page, write_pages},
    segment::OpenSegment,
    segment_handle::Segment,
    shard::LocalShard,
    shipping::SegmentId,
};

/// A hole has at most so many pages, which take at most 1 MiB.
const MOST_PAGES: usize = 256;

/// Some bad pages in a row, which a segment's parity cannot mend.
pub struct Hole {
    shard: Arc<LocalShard>,
    segment: Arc<Segment>,
    pages: Vec<Page>,
}

impl Hole {
    /// The holes that have been found in a shard's segments since the last call.
    pub(crate) fn take_all(shard: &Arc<LocalShard>) -> Vec<Self> {
        let unmended = shard.folder.shard_state.lock().unmended();
        let mut holes = Vec::new();
        for segment in unmended {
            let pages = std::mem::take(&mut *segment.bad_pages.lock());
            let runs = pages.chunk_by(|page, next| page.range.end == next.range.start);
            holes.extend(runs.flat_map(|run| run.chunks(MOST_PAGES)).map(|pages| Self {
                shard: shard.clone(),
                segment: segment.clone(),
                pages: pages.to_vec(),
            }));
        }
        holes
    }

    /// The name of its segment, and where it lies in that.
    pub fn place(&self) -> (SegmentId, Range<u64>) {
        let id =
            SegmentId { span: self.segment.span(), size_bytes: self.segment.metadata.size_bytes };
        (id, self.pages[0].range.start..self.pages[self.pages.len() - 1].range.end)
    }

    /// Writes those pages of another replica's bytes that have the checksums which they must have here.
    pub async fn fill(&self, bytes: Bytes) -> Result<()> {
        let start = self.pages[0].range.start;
        let patch = |page: &Page| {
            let own = bytes
                .get((page.range.start - start) as usize..(page.range.end - start) as usize)?;
            page.is(own).then(|| (page.clone(), own.to_vec()))
        };
        let patches = Vec::from_iter(self.pages.iter().filter_map(patch));
        let _claim = self.shard.segments.span_in_compaction.lock().await;
        let (folder, segment) = (self.shard.folder.clone(), self.segment.clone());
        let write = move || {
            let is_current = !patches.is_empty() && folder.shard_state.lock().is_current(&segment);
            // A file that has taken its name is not the one that the checksums are of.
            let open = OpenSegment::open(&folder.context.host, &segment.path)?;
            if is_current
                && open
                    .is_some_and(|it| it.metadata.fingerprint() == segment.metadata.fingerprint())
            {
                let file = folder.context.host.open(&segment.path)?;
                write_pages(&*file, &patches)?;
                file.sync()?;
            }
            Ok(())
        };
        self.shard.folder.context.host.io(write).await
    }
}
