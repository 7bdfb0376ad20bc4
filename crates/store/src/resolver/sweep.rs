//! Takes the marks of erased and expired rows out of the superseded list, a page at a time, and those that ended
//! before any snapshot that can still be read. It blocks.
//!
//! A row counts again if it loses its mark, so a mark goes only on proof: its time lies below the list's watermark,
//! or a search that could not have missed its row has not found it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyfold_model::{Result, RetentionWatermark, ShardChange, Snapshot, Span, TimeSpan};

use super::{
    rows::Rows,
    search::{Quest, Search},
    sightings::Sightings,
};
use crate::{
    batch::{BatchRange, Position},
    key::Key,
    superseded::{Mark, Marks, Page, PageRange, Place, Progress},
};

/// One round through the pages.
pub struct Sweep {
    pub erasing: Snapshot,
    watermark: RetentionWatermark,
    /// The times of the rows that are being erased.
    removed: Vec<TimeSpan>,
    /// The pages before this place are done.
    next: Place,
    /// Whether it has left files that only a checkpoint deletes.
    pub has_written: bool,
}

impl Sweep {
    /// `removed` are the removals that the list has not been swept for.
    pub fn new(
        erasing: Snapshot,
        watermark: RetentionWatermark,
        removed: Vec<ShardChange>,
    ) -> Self {
        let removed = removed.into_iter().map(|change| match change {
            ShardChange::Retraction(rows) | ShardChange::Deletion(rows) => {
                rows.times.unwrap_or(TimeSpan::ALL)
            }
            _ => TimeSpan::ALL,
        });
        Self {
            erasing,
            watermark,
            removed: removed.collect(),
            next: PageRange::ALL.start,
            has_written: false,
        }
    }

    /// Sweeps the next page that needs it, and says whether there was one.
    pub fn advance(&mut self, rows: &Rows) -> Result<bool> {
        let folder = &rows.shard.folder;
        let list = &folder.superseded;
        let is_below = |watermark: RetentionWatermark, time: i64| {
            rows.columns.time.is_some() && time < watermark.0
        };
        let is_due = |span: Span, page: Page| {
            page.times.is_some_and(|times| {
                is_below(self.watermark, times.first)
                    || span.after < self.erasing && self.may_have_removed(rows, times)
            })
        };
        let Some(range) = list.next_page(self.next, is_due) else {
            list.advance(|progress| progress.erased = self.erasing);
            return Ok(false);
        };
        let mut marks = list.marks_of_page(range)?;
        let missing = self.missing_rows(rows, range.batches(), &marks)?;
        // The search has passed over what has expired since. Such a key may be erased and must not stay on the
        // disk, but it may also be a row of an older read, so the list stops serving those.
        let newest = folder.shard_state.lock().watermark();
        let is_in_doubt =
            |key: &Key| is_below(newest, key.time) && !is_below(self.watermark, key.time);
        if missing.values().flatten().any(is_in_doubt) {
            self.watermark = newest;
        }
        list.advance(|Progress { exact_from, generation, .. }| {
            *exact_from = rows.as_of.max(*exact_from);
            generation.watermark = self.watermark.max(generation.watermark);
        });

        let mut is_changed = false;
        marks.retain(|&batch, marks| {
            let missing = missing.get(&batch).map_or(&[][..], Vec::as_slice);
            let stays = |key: Key| {
                !is_below(self.watermark, key.time) && missing.binary_search(&key).is_err()
            };
            let matters = |mark: &Mark| self.erasing.max(mark.from) < mark.until;
            if !marks.keys().all(stays) || !marks.marks.iter().all(matters) {
                is_changed = true;
                let marks = Arc::make_mut(marks);
                marks.marks.retain(|mark| stays(mark.key) && matters(mark));
                marks.repeats.retain(|repeat| stays(repeat.key));
            }
            marks.len() > 0
        });
        if is_changed {
            list.replace_page(range, marks)?;
            self.has_written = true;
        }
        self.next = range.end;
        Ok(true)
    }

    /// Whether the removals may have taken a row whose key has one of some times.
    fn may_have_removed(&self, rows: &Rows, times: TimeSpan) -> bool {
        let times = rows.columns.times_of_rows(times);
        self.removed.iter().any(|it| it.overlaps(times))
    }

    /// The sorted keys of the marked rows that the removals may have taken, and that are removed or have expired. Those
    /// may be gone already, so it is the others that are looked for.
    fn missing_rows(
        &self,
        rows: &Rows,
        range: BatchRange,
        marks: &Marks,
    ) -> Result<BTreeMap<Position, Vec<Key>>> {
        let searched = Span { through: range.span().through.min(self.erasing), ..range.span() };
        let old = marks.iter().filter(|((snapshot, _), _)| searched.contains(*snapshot));
        let mut missing = BTreeMap::new();
        for (&batch, marks) in old {
            let mut keys = Vec::from_iter(marks.keys());
            keys.sort_unstable();
            keys.dedup();
            let by_time = keys.chunk_by(|a, b| a.time == b.time).filter(|same| {
                self.may_have_removed(rows, TimeSpan { first: same[0].time, last: same[0].time })
            });
            missing.insert(batch, Vec::from_iter(by_time.flatten().copied()));
        }
        let keys = Vec::from_iter(BTreeSet::from_iter(missing.values().flatten().copied()));
        // The resolver's index of recent keys lacks the batches that were retracted before it was made.
        let sightings = &Sightings::new(&rows.shard.folder);
        let rows = &Rows { range: Some(range), table: rows.table.clone(), ..*rows };
        let mut found = BTreeMap::<Position, Vec<Key>>::new();
        Search { rows, sightings, keeps_values: false }.run(
            &keys,
            (searched, Quest::All),
            |row| {
                if missing.get(&row.batch).is_some_and(|own| own.binary_search(&row.key).is_ok()) {
                    found.entry(row.batch).or_default().push(row.key);
                }
                Ok(())
            },
        )?;
        for (batch, keys) in &mut missing {
            let mut found = found.remove(batch).unwrap_or_default();
            found.sort_unstable();
            keys.retain(|key| found.binary_search(key).is_err());
        }
        Ok(missing)
    }
}
