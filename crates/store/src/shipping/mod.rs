//! Segment shipping: a replica that lacks much of a span takes another's sealed file for it.
//!
//! The holder makes [`Offer`]s of its segments, and reads chunks of them. It remembers nothing about
//! a transfer, so its restart interrupts one only for as long as it is down. The receiver gathers the
//! chunks in an [`Incoming`] file, which counts for nothing until it has been checked and renamed.
//!
//! Replicas flush and compact independently, so a file may end in the middle of one of the
//! receiver's own segments. Such a file is not installed but [unpacked](Unpacker) into copies, and so
//! is one that fails a check.

mod incoming;
mod unpacker;

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Result, Shard, Snapshot, Span};

pub(crate) use self::incoming::SUFFIX as INCOMING_SUFFIX;
pub use self::{
    incoming::{Arrival, Flaw, Incoming},
    unpacker::Unpacker,
};
use crate::{
    Blobs, Erasure, Store, compaction::NARROW_BYTES, segment::Segment, shard_state::ShardState,
};

/// A holder gives no larger chunk, whatever it is asked for.
const LARGEST_CHUNK_BYTES: u64 = 16 << 20;

/// Names one segment file. A file that is written anew for the same span nearly always has another
/// size. If it has not, a mixture of the two is caught by the checksums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The snapshots whose batches it has.
    pub span: Span,
    /// The length of the file.
    pub size_bytes: u64,
}

/// A segment that its holder can ship.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// Its file.
    pub id: SegmentId,
    batches: u64,
    /// The most that its batches can take as copies.
    copies_bytes: u64,
}

impl Offer {
    fn of(segment: &Segment) -> Self {
        let metadata = &segment.metadata;
        let id = SegmentId { span: metadata.span, size_bytes: metadata.size_bytes };
        let copies_bytes = metadata.weight.saturating_mul(NARROW_BYTES.into());
        Self { id, batches: metadata.batches, copies_bytes }
    }

    /// The one rule that chooses between a file and its batches: the file is shipped unless the
    /// lacking batches, at their share of the most that all can take, are fewer bytes. Repair thus
    /// moves no more than the file has.
    fn is_worth_shipping(&self, lacking: u64) -> bool {
        let all_bytes = u128::from(self.copies_bytes.max(self.id.size_bytes));
        let lacking_bytes = all_bytes * u128::from(lacking) / u128::from(self.batches.max(1));
        lacking > 0 && lacking_bytes >= self.id.size_bytes.into()
    }
}

impl Store {
    /// The segments of a shard that overlap a span and have no known damage, oldest first.
    pub fn offers(&self, shard: Shard, span: Span) -> Vec<Offer> {
        let offers = |shard_state: &ShardState| {
            let sound = shard_state.segments(span).filter(|segment| shard_state.is_sound(segment));
            sound.map(|segment| Offer::of(segment)).collect()
        };
        self.inspect(shard, offers).unwrap_or_default()
    }

    /// Some bytes of a segment's file, unchecked. It is `None` if they cannot be read, as when the
    /// segment has been compacted away or has expired.
    pub async fn read_chunk(
        &self,
        shard: Shard,
        id: SegmentId,
        range: Range<u64>,
    ) -> Option<Bytes> {
        let folder = self.folder(shard).ok()?;
        let segment = folder.shard_state.lock().segment_at(id.span.through).cloned();
        let segment = segment.filter(|segment| Offer::of(segment).id == id)?;
        let length = range.end.checked_sub(range.start).filter(|&it| it <= LARGEST_CHUNK_BYTES)?;
        (range.end <= id.size_bytes).then_some(())?;
        let host = folder.around.host.clone();
        let read = move || host.open(&segment.path)?.read_at(range.start, length as usize);
        folder.around.host.io(read).await.ok()
    }

    /// Whether a file is the cheaper way to what a shard lacks of its span. It is not as long as some
    /// entries of that span are unknown here, since the file could not be checked against them.
    pub fn is_worth_shipping(&self, shard: Shard, offer: &Offer) -> bool {
        let span = offer.id.span;
        let decide = |shard_state: &ShardState| {
            shard_state.knows(span) && offer.is_worth_shipping(shard_state.lacking_in(span) as u64)
        };
        self.inspect(shard, decide).unwrap_or_default()
    }

    /// Begins to receive a file, or goes on with one that was interrupted, even in an earlier
    /// incarnation. Its holder must [suit](Self::suits) the `erasure`, which this shard had when it
    /// asked.
    pub async fn receive(&self, shard: Shard, id: SegmentId, erasure: Erasure) -> Result<Incoming> {
        Incoming::open(self.folder(shard)?, id, erasure).await
    }

    /// How many committed batches a shard knows that it has no good copy of.
    pub fn lacking_count(&self, shard: Shard) -> usize {
        self.inspect(shard, ShardState::lacking_count).unwrap_or_default()
    }

    /// Whether a shard is being filled from nothing: it lacks its very first batch. Its summaries may
    /// still be replaced by those of another replica, since nobody reads them until it has a batch.
    pub fn is_unfilled(&self, shard: Shard) -> bool {
        let is_unfilled = |shard_state: &ShardState| {
            shard_state.lacking_count() > 0
                && shard_state.changed(shard_state.followed()) == Snapshot::EMPTY
        };
        self.inspect(shard, is_unfilled).unwrap_or_default()
    }

    /// The files in which others keep what they have worked out from a shard's rows.
    pub fn summaries(&self, shard: Shard) -> Result<Blobs> {
        Ok(self.local_reader(shard)?.summaries())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_shipped_unless_the_lacking_batches_are_surely_fewer_bytes() {
        let id = SegmentId { span: Span::through(Snapshot(9)), size_bytes: 1500 };
        let dense = Offer { id, batches: 100, copies_bytes: 15_000 };
        assert_eq!(
            [0, 9, 10, 100].map(|it| dense.is_worth_shipping(it)),
            [false, false, true, true]
        );
        let mostly_index = Offer { copies_bytes: 300, ..dense };
        assert_eq!([99, 100].map(|it| mostly_index.is_worth_shipping(it)), [false, true]);
    }
}
