//! Takes the marks of erased and expired rows out of the superseded list, a page at a time. It blocks.

use std::{collections::BTreeSet, sync::Arc};

use hashbrown::HashSet;
use tallyfold_model::{Result, RetentionWatermark, ShardChange, Snapshot, Span, TimeSpan};

use super::search::{Appetite, Order, Search};
use crate::{key::Key, superseded::Progress};

/// One round through the pages.
pub struct Sweep {
    pub erasing: Snapshot,
    watermark: RetentionWatermark,
    /// The times of the rows that are being erased.
    removed: Vec<TimeSpan>,
    /// The pages through this snapshot are done.
    after: Snapshot,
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
            after: Snapshot::EMPTY,
            has_written: false,
        }
    }

    /// Sweeps the next page that needs it, and says whether there was one.
    pub fn advance(&mut self, search: &Search) -> Result<bool> {
        let rows = search.rows;
        let list = &rows.shard.folder.superseded;
        let is_erased = |span: Span, times: TimeSpan| {
            let times = rows.columns.times_of_rows(times);
            span.after < self.erasing && self.removed.iter().any(|it| it.overlaps(times))
        };
        let is_expired = |time: i64| rows.columns.time.is_some() && time < self.watermark.0;
        let pages = list.pages(Span { after: self.after, through: Snapshot(u64::MAX) });
        let mut pages = pages.into_iter().filter_map(|(span, page)| Some((span, page.times?)));
        let next = pages.find(|&(span, times)| {
            self.after < span.through && (is_erased(span, times) || is_expired(times.first))
        });
        let Some((span, times)) = next else {
            list.advance(|progress| progress.erased = self.erasing);
            return Ok(false);
        };
        list.advance(|Progress { exact_from, generation, .. }| {
            *exact_from = rows.as_of.max(*exact_from);
            generation.watermark = self.watermark.max(generation.watermark);
        });

        // The erased rows may be gone already, so it is the others that are looked for.
        let mut marks = list.marks_of_page(span)?;
        let searched = Span { through: span.through.min(self.erasing), ..span };
        let mut remaining = HashSet::new();
        let is_searched = is_erased(span, times);
        if is_searched {
            let old = marks.iter().filter(|((snapshot, _), _)| searched.contains(*snapshot));
            let keys = BTreeSet::from_iter(old.flat_map(|(_, marks)| marks.keys()));
            search.run(keys.into_iter().collect(), (searched, Order::OldestFirst), |version| {
                if version.marks.is_some() {
                    remaining.insert((version.batch.position(), version.key));
                }
                Ok(Appetite::More)
            })?;
        }
        let mut is_changed = false;
        marks.retain(|&batch, marks| {
            let may_be_erased = is_searched && searched.contains(batch.0);
            let stays = |key: Key| {
                !is_expired(key.time) && (!may_be_erased || remaining.contains(&(batch, key)))
            };
            if !marks.keys().all(stays) {
                is_changed = true;
                let marks = Arc::make_mut(marks);
                marks.marks.retain(|mark| stays(mark.key));
                marks.repeats.retain(|repeat| stays(repeat.key));
            }
            marks.len() > 0
        });
        if is_changed {
            list.replace_page(span, marks)?;
            self.has_written = true;
        }
        self.after = span.through;
        Ok(true)
    }
}
