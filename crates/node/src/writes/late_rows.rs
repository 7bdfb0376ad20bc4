//! The rows that lie below a watermark in batches that outlast it, which are mostly few.
//!
//! Each chunk of a long update may need those of every step, so its statement reads them only once.

use std::collections::{BTreeMap, btree_map::Entry};

use futures::{TryStreamExt, future::BoxFuture, stream::BoxStream};
use hashbrown::HashMap;
use tallyfold_model::{Result, RetentionWatermark};
use tallyfold_sandbox::Reservation;
use tallyfold_sql::Sandboxed;

/// With more than these, each chunk asks about its own rows instead.
const MOST_ROWS: usize = 1 << 20;

/// The hashes of some rows, piece by piece.
pub(super) type Hashes = BoxStream<'static, Result<Vec<u128>>>;

/// Those that one statement has read.
#[derive(Default)]
pub(super) struct LateRows {
    by_watermark: BTreeMap<RetentionWatermark, (Vec<u128>, Option<Reservation>)>,
    count: usize,
}

impl LateRows {
    /// The hashes of one watermark's rows, unless there are too many to keep. `read` is run only the first time.
    pub async fn at(
        &mut self,
        watermark: RetentionWatermark,
        read: BoxFuture<'_, Result<Hashes>>,
        memory: &Sandboxed,
    ) -> Result<Option<&[u128]>> {
        let unknown = match self.by_watermark.entry(watermark) {
            Entry::Occupied(known) => return Ok(Some(&known.into_mut().0)),
            Entry::Vacant(_) if self.count > MOST_ROWS => return Ok(None),
            Entry::Vacant(unknown) => unknown,
        };
        let (mut pieces, mut hashes) = (read.await?, Vec::new());
        while let Some(piece) = pieces.try_next().await? {
            self.count += piece.len();
            if self.count > MOST_ROWS {
                return Ok(None);
            }
            hashes.extend(piece);
        }
        hashes.shrink_to_fit();
        let reservation = memory.reserve_bytes(size_of_val(&hashes[..])).await?;
        Ok(Some(&unknown.insert((hashes, reservation)).0))
    }
}

/// Adds one to the count of each row that is among some hashes.
pub(super) fn count_copies(copies: &mut HashMap<u128, u64>, hashes: &[u128]) {
    hashes.iter().for_each(|&hash| _ = copies.entry(hash).and_modify(|count| *count += 1));
}
