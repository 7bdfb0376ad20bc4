//! What the ledger keeps of each batch of a closed epoch.

use tallyfold_codec::Reader;
use tallyfold_ledger::{Epoch, storage::Mark};
use tallyfold_model::{Result, RetentionWatermark};

pub struct Timeline {
    /// Format 3 gave each batch the watermark of its TTL bucket, and not that of its own second.
    pub marks: Vec<Mark>,
    /// One for each mark, or none if the epoch was closed before they were kept.
    pub fingerprints: Vec<[u8; 4]>,
}

impl Timeline {
    pub fn decode(epoch: &Epoch, bytes: &[u8]) -> Result<Self> {
        let count = epoch.batches as usize;
        let mut input = Reader::new(bytes);
        let (steps, rows, outlasted) = (input.ints(count)?, input.ints(count)?, input.ints(count)?);
        let mut snapshot = epoch.span.after;
        let marks = (0..count).map(|at| {
            snapshot.0 = snapshot.0.wrapping_add(steps[at] as u64);
            Mark { snapshot, rows: rows[at] as u32, outlasts: RetentionWatermark(outlasted[at]) }
        });
        // Format 3 ended here, and format 4 went on with a zero.
        let fingerprints = input.raw(input.remaining())?.get(1..).unwrap_or_default();
        Ok(Self { marks: marks.collect(), fingerprints: fingerprints.as_chunks().0.to_vec() })
    }
}
