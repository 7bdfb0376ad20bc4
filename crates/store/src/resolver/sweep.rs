//! Takes the marks of erased and expired rows out of the superseded list, a page at a time. It blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyfold_model::{Result, RetentionWatermark, ShardChange, Snapshot, Span, TimeSpan};

use super::{
    rows::Rows,
    search::{Quest, Search},
};
use crate::{
    batch::{Position, last_of},
    key::Key,
    superseded::{Page, Progress},
};

/// One round through the pages.
pub struct Sweep {
    pub erasing: Snapshot,
    watermark: RetentionWatermark,
    /// The times of the rows that are being erased.
    removed: Vec<TimeSpan>,
    /// The pages through this batch are done.
    after: Position,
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
            after: last_of(Snapshot::EMPTY),
            has_written: false,
        }
    }

    /// Sweeps the next page that needs it, and says whether there was one.
    pub fn advance(&mut self, search: &Search) -> Result<bool> {
        let rows = search.rows;
        let list = &rows.shard.folder.superseded;
        let is_erased = |span: Span, page: Page| {
            let times = page.times.map(|times| rows.columns.times_of_rows(times));
            span.after < self.erasing
                && times.is_some_and(|times| self.removed.iter().any(|it| it.overlaps(times)))
        };
        let is_expired = |time: i64| rows.columns.time.is_some() && time < self.watermark.0;
        let is_due = |span, page: Page| {
            is_erased(span, page) || page.times.is_some_and(|times| is_expired(times.first))
        };
        let Some((range, page)) = list.next_page(self.after, is_due) else {
            list.advance(|progress| progress.erased = self.erasing);
            return Ok(false);
        };
        list.advance(|Progress { exact_from, generation, .. }| {
            *exact_from = rows.as_of.max(*exact_from);
            generation.watermark = self.watermark.max(generation.watermark);
        });

        // The erased rows may be gone already, so it is the others that are looked for.
        let (mut marks, span) = (list.marks_of_page(range)?, range.span());
        let searched = Span { through: span.through.min(self.erasing), ..span };
        let mut remaining = BTreeMap::<Position, Vec<Key>>::new();
        let is_searched = is_erased(span, page);
        if is_searched {
            let old = marks.iter().filter(|((snapshot, _), _)| searched.contains(*snapshot));
            let keys = BTreeSet::from_iter(old.flat_map(|(_, marks)| marks.keys()));
            let rows = &Rows { range: Some(range), table: rows.table.clone(), ..*rows };
            let search = Search { rows, ..*search };
            search.run(&Vec::from_iter(keys), (searched, Quest::All), |row| {
                let repeat = marks.get(&row.batch).and_then(|marks| marks.winner_of(row.key));
                if !row.marks.is_empty() || repeat.is_some() {
                    remaining.entry(row.batch).or_default().push(row.key);
                }
                Ok(())
            })?;
            remaining.values_mut().for_each(|keys| keys.sort_unstable());
        }
        let mut is_changed = false;
        marks.retain(|&batch, marks| {
            let may_be_erased = is_searched && searched.contains(batch.0);
            let remaining = remaining.remove(&batch).unwrap_or_default();
            let stays = |key: Key| {
                !is_expired(key.time) && (!may_be_erased || remaining.binary_search(&key).is_ok())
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
            list.replace_page(range, marks)?;
            self.has_written = true;
        }
        self.after = range.through;
        Ok(true)
    }
}
