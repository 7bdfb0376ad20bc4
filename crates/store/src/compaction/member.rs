//! One batch of a segment that is about to be written: where it lies now, and how it will be listed.

use bytes::Bytes;
use tallyfold_codec::{BatchRows, Reader};
use tallyfold_model::{Error, Result};

use crate::{
    batch::Batch,
    batch_copy::{BatchCopy, TrimmedDigest},
    erasure::TrimPlan,
    index_verification::zone_map_of,
    log::Place,
    shard::LocalShard,
};

/// A row of a narrow table has at most so many columns, and takes at most so much in a copy.
const NARROW_COLUMNS: usize = 8;
pub const NARROW_BYTES: u32 = 16;
/// It has at most this much text before compression, so that a block's dictionaries hold all of it.
const NARROW_TEXT_BYTES: usize = 48;

/// Where a batch lies.
pub enum Origin {
    Log(Place),
    Segment {
        source: usize,
        unit: usize,
        place: usize,
    },
    /// All its rows are erased, and this copy has none.
    Emptied(Bytes),
}

/// A batch as the new segment will list it.
pub struct Member {
    pub batch: Batch,
    pub weight: u32,
    /// The weight of what must be read for it, which is more if it has yet to be trimmed.
    pub input_weight: u32,
    pub trimmed: Option<TrimmedDigest>,
    pub origin: Origin,
}

impl Member {
    /// The new segment is verified against all that is taken from the copy here.
    pub fn in_log(shard: &LocalShard, mut batch: Batch, place: Place) -> Result<(Self, usize)> {
        let BatchCopy { bytes, trimmed } = shard.wal.read_committed(&batch, &place)?;
        let found = zone_map_of(&shard.folder.table()?.spec, &BatchRows::of(&bytes));
        // A trimmed copy's count of rows is relied on, and one that cannot be decoded must be reported.
        if trimmed.is_some() || found.is_err() {
            shard.wal.verify_anew(&batch, &place)?;
            batch.rows = Reader::new(&bytes).row_count()? as u32;
        }
        let batch = batch.with_zone_map(found?);
        let columns = Reader::new(&bytes).column_count().unwrap_or(0);
        let weight = weight_of(batch.rows, &bytes, columns);
        Ok((
            Self { batch, weight, input_weight: weight, trimmed, origin: Origin::Log(place) },
            columns,
        ))
    }

    /// Makes it what a plan says. If it must be trimmed for that, it gives the batch as it was.
    pub fn follow(&mut self, plan: &TrimPlan) -> Result<Option<Batch>> {
        // A repair may have brought another copy since the plan was made.
        let outdated = || Error::unavailable("a batch has changed since its erasure was planned");
        let position = self.batch.id.position();
        let planned = plan.outcome.0.get(&position).ok_or_else(outdated)?;
        if std::mem::replace(&mut self.trimmed, planned.clone()) == *planned {
            return Ok(None);
        }
        let remainder = plan.remainders.get(&position).ok_or_else(outdated)?;
        let before = self.batch.clone();
        (self.batch.rows, self.batch.keys) = (remainder.rows, remainder.keys.clone().into());
        self.weight = remainder.weight;
        if remainder.rows == 0 {
            (self.input_weight, self.origin) = (0, Origin::Emptied(plan.removed.empty_copy()?));
        }
        Ok((remainder.rows > 0).then_some(before))
    }
}

pub fn by_columns(rows: u32, columns: usize) -> u32 {
    rows.saturating_mul(columns.div_ceil(NARROW_COLUMNS).max(1) as u32)
}

/// The [weight](Contents::weights) of a batch in the log. Its texts must be decoded to be measured, since
/// they may compress to almost nothing.
pub fn weight_of(rows: u32, copy: &[u8], columns: usize) -> u32 {
    if rows == 0 {
        return 0;
    }
    let by_text = Reader::new(copy).text_bytes().unwrap_or(0) / NARROW_TEXT_BYTES;
    let by_bytes = copy.len() / NARROW_BYTES as usize;
    by_columns(rows, columns).max(by_text.max(by_bytes).try_into().unwrap_or(u32::MAX))
}
