//! What a store holds of a shard, and the readers by which it is scanned.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use arrow::{array::ArrayRef, buffer::BooleanBuffer};
use tallyfold_host::{Class, Turn};
use tallyfold_model::{
    Attempt, Entry, Error, Result, RetentionWatermark, Shard, Snapshot, Span, Watermarks,
};

use tokio::time::Instant;

use super::{Store, not_held};
use crate::{
    effort::{Effort, WaitingRead},
    folder::Folder,
    reader::ShardReader,
    resolver::has_series,
    segment_handle::Segment,
    shard::LocalShard,
    shard_state::{ShardState, Status},
};

impl Store {
    /// Waits until a shard holds every batch through a snapshot. `batches` is how many the asker's
    /// ledger counts by then: a second lock on the door, should the feed ever drop an entry, and
    /// the verification that the same batches have expired here as there.
    pub async fn reader(
        &self,
        shard: Shard,
        through: Snapshot,
        batches: u64,
    ) -> Result<ShardReader> {
        self.reader_without((Snapshot::EMPTY, false), shard, through, batches).await
    }

    /// The same for an asker that wants no row that was removed through `erased` and is gone, and that may be a
    /// dashboard or a lookup.
    async fn reader_without(
        &self,
        (erased, is_pressing): (Snapshot, bool),
        shard: Shard,
        through: Snapshot,
        batches: u64,
    ) -> Result<ShardReader> {
        let local = self.local(shard)?;
        let (folder, mut held_since) = (&local.folder, None);
        loop {
            let advanced = folder.advanced.notified();
            if folder.removed.is_cancelled() {
                return Err(not_held(shard));
            }
            let is_keyed = matches!(folder.key_columns(), Ok(Some(_)));
            let mut is_ready = |shard_state: &ShardState| {
                // The asker may take a row that it is given for one that this erasure has spared.
                let has_heard = shard_state.is_fed && shard_state.removals.erasing() >= erased;
                let is_held = has_heard && shard_state.followed() >= through;
                let is_ready = is_held && readable(folder, shard_state, is_keyed) >= through;
                if is_held && !is_ready {
                    folder.expected.note_asked();
                    held_since.get_or_insert_with(Instant::now);
                    folder.superseded.wanted.notify_one();
                }
                is_ready
            };
            let reader =
                Some(folder.shard_state.lock()).filter(|it| is_ready(it)).map(|shard_state| {
                    let watermarks = shard_state.watermarks().clone();
                    (
                        ShardReader::new(&local, &shard_state, through),
                        shard_state.count(through),
                        watermarks,
                    )
                });
            if let Some((reader, (counted, uncounted), watermarks)) = reader {
                let reader = reader.past_erasure(erased).ok_or_else(|| {
                    Error::unavailable(format!("{shard} has erased rows of {through}"))
                })?;
                let held = count_rest(&local, counted, uncounted, through, &watermarks).await?;
                if held == batches {
                    return Ok(reader.asked_for_at(held_since.unwrap_or_else(Instant::now)));
                }
                // With more, the news of an expiry is on its way. With fewer, the asker's is.
                if held < batches {
                    return Err(Error::unavailable(format!(
                        "{shard} has {held} batches at {through}, and the asker's ledger {batches}"
                    )));
                }
            }
            let waits = is_pressing && held_since.is_some();
            let _waiting = waits.then(|| WaitingRead::of(&folder.superseded.effort));
            advanced.await;
        }
    }

    /// The same as [`Self::reader`], but a table that expires by row must be under the asker's very
    /// watermark, since the same count of batches proves nothing there. `erased` is the last removal
    /// of whose rows the asker has found that it wants none.
    pub async fn reader_under(
        &self,
        (watermark, erased): (RetentionWatermark, Snapshot),
        shard: Shard,
        through: Snapshot,
        batches: u64,
    ) -> Result<ShardReader> {
        let local = self.local(shard)?;
        loop {
            let advanced = local.folder.advanced.notified();
            let asker = (erased, Turn::current().class <= Class::Lookup);
            let reader = self.reader_without(asker, shard, through, batches).await?;
            if reader.watermark() == watermark || !local.folder.table()?.spec.expires_by_row() {
                return Ok(reader);
            } else if reader.watermark() > watermark {
                let message =
                    format!("rows of {shard} have expired that the asker's ledger counts");
                return Err(Error::unavailable(message));
            }
            advanced.await;
        }
    }

    /// How many batches are committed through a snapshot that is not past the shard's cursor.
    pub async fn count(&self, shard: Shard, through: Snapshot) -> Result<u64> {
        let local = self.local(shard)?;
        let folder = &local.folder;
        let ((counted, uncounted), watermarks) = {
            let shard_state = folder.shard_state.lock();
            (shard_state.count(through), shard_state.watermarks().clone())
        };
        count_rest(&local, counted, uncounted, through, &watermarks).await
    }

    /// Reads a shard as far as it is [followed](Self::followed) now, and knows which rows count.
    pub fn local_reader(&self, shard: Shard) -> Result<ShardReader> {
        let local = self.local(shard)?;
        let folder = &local.folder;
        let is_keyed = matches!(folder.key_columns(), Ok(Some(_)));
        let shard_state = folder.shard_state.lock();
        Ok(ShardReader::new(&local, &shard_state, readable(folder, &shard_state, is_keyed)))
    }

    /// The snapshot after which [`Self::follow`] must go on. It goes back if entries are lost.
    pub fn cursor(&self, shard: Shard) -> Snapshot {
        self.inspect(shard, ShardState::cursor).unwrap_or_default()
    }

    /// The snapshot through which the disk has been handed the entries of all of a shard's batches.
    pub fn recorded(&self, shard: Shard) -> Snapshot {
        let recorded = |it: &ShardState| if it.has_news() { it.recorded } else { it.cursor() };
        self.inspect(shard, recorded).unwrap_or_default()
    }

    /// The newest snapshot through which every batch of a shard is held.
    pub fn followed(&self, shard: Shard) -> Snapshot {
        self.inspect(shard, ShardState::followed).unwrap_or_default()
    }

    /// The snapshot through which it also knows which of their rows count, and so can answer.
    pub fn resolved(&self, shard: Shard) -> Snapshot {
        let Ok(folder) = self.folder(shard) else { return Snapshot::EMPTY };
        let is_keyed = matches!(folder.key_columns(), Ok(Some(_)));
        readable(&folder, &folder.shard_state.lock(), is_keyed)
    }

    /// For each of so many values of its table's series key, whether a shard is known to have a committed row
    /// that has not expired, been given up, or been ordered erased. A `false` proves nothing.
    ///
    /// After a start, an erasure or a loss, it may wait some seconds for the newest rows to be read again.
    pub async fn has_series(
        &self,
        shard: Shard,
        series_key: &[ArrayRef],
        rows: usize,
    ) -> BooleanBuffer {
        match self.folder(shard) {
            Ok(folder) => has_series(&folder, series_key, rows).await,
            Err(_) => BooleanBuffer::new_unset(rows),
        }
    }

    /// Has a shard resolve its rows without its usual pause.
    pub fn hasten_resolver(&self, shard: Shard) {
        if let Ok(folder) = self.folder(shard) {
            folder.superseded.wanted.notify_one();
        }
    }

    /// About how long its oldest batch that is not [resolved](Self::resolved) has been held.
    pub fn resolver_lag(&self, shard: Shard) -> Duration {
        self.folder(shard).map_or(Duration::ZERO, |folder| folder.superseded.lag.lock().get())
    }

    /// What a keyed shard's resolver and readers have spent.
    pub fn effort(&self, shard: Shard) -> Effort {
        self.folder(shard).map(|folder| *folder.superseded.effort.lock()).unwrap_or_default()
    }

    /// The newest time among a shard's committed rows.
    pub fn newest_time(&self, shard: Shard) -> Option<i64> {
        self.inspect(shard, ShardState::newest_time)?
    }

    /// How a shard stands, if it is here.
    pub fn status(&self, shard: Shard) -> Option<Status> {
        self.inspect(shard, ShardState::status)
    }

    /// The attempts of which there is a good copy here: all those in a span, and perhaps others. It
    /// does not matter whether their entries are known. It fails while a file of the log is unopened.
    pub async fn attempts(&self, shard: Shard, span: Span) -> Result<BTreeSet<Attempt>> {
        let Ok(local) = self.local(shard) else { return Ok(BTreeSet::new()) };
        local.io(move |local| local.attempts(span)).await
    }

    /// The attempts of those batches in a span's segments of which an erasure has left no row, or whose
    /// [date](crate::BatchCopy::last_deletion) lies after a snapshot.
    pub async fn emptied_or_trimmed_after(
        &self,
        shard: Shard,
        span: Span,
        after: Snapshot,
    ) -> Result<BTreeSet<Attempt>> {
        let Ok(local) = self.local(shard) else { return Ok(BTreeSet::new()) };
        local.io(move |local| local.segments.emptied_or_trimmed_after(span, after)).await
    }

    /// The batches of a span that are known here, held or not, in no order and some twice.
    pub async fn entries(&self, shard: Shard, span: Span) -> Result<Vec<Entry>> {
        let Ok(local) = self.local(shard) else { return Ok(Vec::new()) };
        local.io(move |local| local.entries(span)).await
    }

    /// The newest batches after a snapshot, about `limit` of them, and a span in which there are no others.
    /// It reads the lists of the last segments, and no rows.
    pub async fn tail(
        &self,
        shard: Shard,
        after: Snapshot,
        limit: usize,
    ) -> Result<(Span, Vec<Entry>)> {
        let mut span = self.folder(shard)?.shard_state.lock().last_stretch(after, limit);
        if span.is_empty() {
            return Ok((span, Vec::new()));
        }
        let mut entries = self.entries(shard, span).await?;
        // A segment that was quarantined meanwhile has left a gap.
        let now = self.folder(shard)?.shard_state.lock().last_stretch(after, limit);
        if now != span {
            return Err(Error::unavailable(format!("{shard} has changed while it was listed")));
        }
        entries.sort_by_key(|entry| entry.snapshot);
        if let Some(older) = entries.iter().rev().nth(limit) {
            let newest = entries.last().map_or(span.through, |last| last.snapshot);
            span.after = older.snapshot.min(Snapshot(newest.0.saturating_sub(1)));
        }
        entries.retain(|entry| span.contains(entry.snapshot));
        Ok((span, entries))
    }
}

/// The snapshot through which a shard holds every batch, and knows which of their rows count.
fn readable(folder: &Folder, shard_state: &ShardState, is_keyed: bool) -> Snapshot {
    let resolved = || folder.resolved(shard_state).map_or(Snapshot::EMPTY, |list| list.through);
    if is_keyed { shard_state.followed().min(resolved()) } else { shard_state.followed() }
}

/// Adds to a count the batches of the segments whose lists must be read for it.
pub(super) async fn count_rest(
    local: &Arc<LocalShard>,
    counted: u64,
    uncounted: Vec<Arc<Segment>>,
    through: Snapshot,
    watermarks: &Watermarks,
) -> Result<u64> {
    if uncounted.is_empty() {
        return Ok(counted);
    }
    let watermarks = watermarks.clone();
    let rest = local.io(move |local| local.segments.count_in(&uncounted, through, &watermarks));
    Ok(counted.saturating_add(rest.await?))
}
