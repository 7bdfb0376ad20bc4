//! The batches of an old shard, as verified copies.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_host::Host;
use tallyfold_model::{Attempt, Result, Shard, Span};
use tallyfold_store::{BatchCopy, Erasure, TrimmedDigest, import::decode};

use super::{Facts, OLD_ROOT};
use crate::format4::store::{Batch, OldShard, OpenSegment, Segment};

pub struct OldRows {
    pub host: Host,
    pub shard: Shard,
    pub files: OldShard,
    pub(super) facts: Facts,
    pub erasure: Erasure,
}

/// A span of an old shard that one file lists.
pub enum Piece {
    Segment(Segment),
    Logged(Arc<OpenSegment>),
}

impl Piece {
    pub fn span(&self) -> Span {
        match self {
            Self::Segment(segment) => segment.span,
            Self::Logged(logged) => logged.listing.span,
        }
    }

    /// It is `None` if its list is damaged beyond what its parity mends. Blocks.
    pub fn open(&self, host: &Host) -> Result<Option<Arc<OpenSegment>>> {
        match self {
            Self::Segment(segment) => {
                segment.mend(host);
                Ok(segment.open(host)?.map(Arc::new))
            }
            Self::Logged(logged) => Ok(Some(logged.clone())),
        }
    }
}

impl OldRows {
    /// Blocks.
    pub(super) fn read(host: Host, shard: Shard, folders: &[String], facts: Facts) -> Result<Self> {
        let files = OldShard::read(&host, OLD_ROOT, folders)?;
        // Format 3 did not note that it had begun an erasure.
        let erasure =
            Erasure { erasing: files.erasure.erasing.max(facts.erasing), ..files.erasure };
        Ok(Self { host, shard, files, facts, erasure })
    }

    /// All that its files list outside some spans: its segments in order, and then its log.
    pub fn pieces_outside(&self, done: &[Span]) -> Vec<Piece> {
        let mut segments = self.files.segments.clone();
        segments.retain(|segment| !done.iter().any(|span| span.overlaps(segment.span)));
        let taken = Vec::from_iter(segments.iter().map(|it| it.span).chain(done.iter().copied()));
        let logged = self.files.listings_outside(&taken).into_iter().map(OpenSegment::without_rows);
        segments
            .into_iter()
            .map(Piece::Segment)
            .chain(logged.map(|it| Piece::Logged(it.into())))
            .collect()
    }

    /// The name under which a log has the copy of a batch that counts.
    pub fn name_of(&self, batch: &Batch) -> (Attempt, [u8; 16]) {
        (batch.entry.attempt, self.erasure.digest_of(&batch.id()).0)
    }

    /// A batch's rows from its segment or else from the log, with their number, unless both are wrong.
    pub fn verified(&self, batch: &Batch, stored: Option<Bytes>) -> Option<(BatchCopy, u32)> {
        let logged = self.files.log.copies.get(&self.name_of(batch)).cloned();
        stored.into_iter().chain(logged).find_map(|bytes| self.verify(batch, bytes))
    }

    fn verify(&self, batch: &Batch, bytes: Bytes) -> Option<(BatchCopy, u32)> {
        let mut copy = BatchCopy::whole(bytes);
        // Such a shard is only kept until the running node has deleted or quarantined it.
        let Some(table) = &self.facts.table else { return Some((copy, batch.stored_rows)) };
        let rows = decode(table, Reader::new(&copy.bytes)).ok()?;
        let count = rows.num_rows() as u32;
        if !copy.is_verified_by(table, batch.entry.digest, &rows) {
            let may_have_lost_rows = count < batch.entry.rows || !batch.is_entry_whole;
            (may_have_lost_rows && self.erasure.may_have_trimmed(batch.entry.snapshot))
                .then_some(())?;
            copy.trimmed = Some(TrimmedDigest::of(batch.entry.digest, &rows));
        }
        Some((copy, count))
    }
}
