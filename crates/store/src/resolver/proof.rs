//! Finds out which series a shard has rows of, after a start and after rows have gone for good.
//!
//! New rows prove their series as they are resolved. Stored ones are read once somebody asks in vain, which
//! only a home does. The series that still report have rows among the newest, so only those are read. A series
//! that is missed costs its writer a question to the ledger.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use arrow::{array::ArrayRef, buffer::BooleanBuffer};
use tallyfold_model::{KeySet, Result, Snapshot, Span};
use tokio::time::{Instant, timeout_at};

use super::{rows::Rows, sightings::Sightings};
use crate::{
    folder::Folder,
    key::series_of,
    morsels::Morsels,
    reader::{Scan, ShardReader},
    series_table::{Losses, ProofStatus},
    shard_state::ShardState,
};

/// The log is read, and segments until there are the rows of so many blocks. One turn reads as many.
const BLOCKS: u64 = 4;
/// Askers wait for a proof until this long after the first of them has. When all workers start at once, that
/// is cheaper than all of them asking the ledger.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// A reading that is under way.
pub struct Proof {
    losses: Losses,
    tiles: Morsels,
}

impl Proof {
    pub fn is_due(folder: &Folder, state: &ShardState) -> bool {
        folder.proof.lock().awaited_until.is_some() && state.removals.erasing() <= state.followed()
    }

    /// Begins one, or goes on with it, and gives it back if more is left. It blocks.
    pub fn advance(
        begun: Option<Self>,
        (rows, resolved): (&Rows, Snapshot),
        sightings: &mut Sightings,
    ) -> Option<Self> {
        let folder = &rows.shard.folder;
        let losses = Losses::of(&folder.shard_state.lock());
        if folder.proof.lock().done_under == Some(losses) {
            folder.proof.lock().awaited_until = None;
            return None;
        }
        let proof = begun.filter(|it| it.losses == losses).unwrap_or_else(|| Self::begin(rows));
        folder.series.write().prove_under(proof.losses);
        // Damage is reported where it is met, and leaves some series unproven.
        if proof.read_some((rows, resolved), sightings) == Ok(true) {
            return Some(proof);
        }
        *folder.proof.lock() = ProofStatus { done_under: Some(proof.losses), awaited_until: None };
        None
    }

    fn begin(Rows { shard, table, columns, .. }: &Rows) -> Self {
        let state = shard.folder.shard_state.lock();
        let all = Span::through(state.followed());
        let mut wanted = BLOCKS * shard.folder.context.config.block_rows as u64;
        wanted = wanted.saturating_sub(state.loose(all).map(|it| u64::from(it.0.rows)).sum());
        let mut after = Snapshot::EMPTY;
        for segment in Vec::from_iter(state.segments(all)).into_iter().rev() {
            if wanted == 0 {
                after = segment.span().through.min(all.through);
                break;
            }
            wanted = wanted.saturating_sub(segment.metadata.weight);
        }
        let (losses, reader) = (Losses::of(&state), ShardReader::new(shard, &state, all.through));
        drop(state);
        let (span, columns) = (Span { after, ..all }, columns.all().collect());
        let scan = Scan { span, times: None, keys: KeySet::Any, columns };
        let schema = table.spec.arrow_schema();
        let tiles = reader.with_unerased_rows().scan_where(scan, &schema, Vec::new());
        Self { losses, tiles: tiles.backwards_if(true) }
    }

    /// Says whether more may be left.
    fn read_some(
        &self,
        (rows, resolved): (&Rows, Snapshot),
        sightings: &mut Sightings,
    ) -> Result<bool> {
        let mut rows_left = BLOCKS as usize * rows.shard.folder.context.config.block_rows;
        while rows_left > 0 {
            let Some(tile) = self.tiles.next_tile()? else { return Ok(false) };
            rows_left = rows_left.saturating_sub(tile.rows());
            sightings.prove(tile, rows, resolved)?;
        }
        Ok(true)
    }
}

/// See [`crate::Store::has_series`].
pub async fn has_series(folder: &Folder, series_key: &[ArrayRef], rows: usize) -> BooleanBuffer {
    let series = series_of(series_key, rows);
    loop {
        let advanced = folder.advanced.notified();
        let (losses, watermark) = {
            let state = folder.shard_state.lock();
            if state.changed(state.cursor()) == Snapshot::EMPTY {
                return BooleanBuffer::new_unset(rows);
            }
            (state.is_fed.then(|| Losses::of(&state)), state.watermarks().of(Snapshot::EMPTY))
        };
        let is_complete = losses.is_some() && folder.proof.lock().done_under == losses;
        let found = match losses {
            Some(losses) => folder.series.read().are_proven(&series, (losses, watermark)).collect(),
            None => BooleanBuffer::new_unset(rows),
        };
        if found.count_set_bits() == rows || folder.superseded.is_incoming.load(Relaxed) {
            return found;
        } else if is_complete {
            // Rows that have gathered may prove more for the next batch.
            folder.superseded.wanted.notify_one();
            return found;
        }
        let deadline =
            *folder.proof.lock().awaited_until.get_or_insert(Instant::now() + LONGEST_WAIT);
        folder.superseded.wanted.notify_one();
        if deadline <= Instant::now() || folder.removed.is_cancelled() {
            return found;
        }
        // The answer is taken anew even then, since rows may have gone meanwhile.
        let _ = timeout_at(deadline, advanced).await;
    }
}
