//! Takes those removed rows out of a rollup that cannot be subtracted, since they cannot be read.
//!
//! That is so after a `TRUNCATE`, or if their erasure has overtaken the rollup. The buckets that they
//! touch are cut out of their pages and become empty pages of their own, which are then behind like any
//! others: a query scans their times, and `advance` folds them again.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::{Error, Result, Snapshot, TimeSpan, ZoneMap};
use tallyfold_store::ShardReader;

use super::{
    PageCells, Rollup,
    pages::{Contents, Page, PageTable, Position},
};
use crate::{effect::Effect, grain::Grain, worker::revision::effect_since};

/// The buckets that have some of the times of these rows, in order, with no two ranges that overlap.
pub fn touched_buckets(grain: Option<Grain>, removed: &[ZoneMap]) -> Vec<TimeSpan> {
    let Some(grain) = grain else { return Vec::new() };
    let widened = removed.iter().filter_map(|zone_map| zone_map.times).map(|times| TimeSpan {
        first: grain.round_down(times.first).unwrap_or(i64::MIN),
        last: grain.bucket_of(times.last).map_or(i64::MAX, |bucket| bucket.last),
    });
    let mut ranges = Vec::from_iter(widened.filter(|range| range.first <= range.last));
    ranges.sort_by_key(|range| range.first);
    ranges.dedup_by(|next, kept| {
        let overlaps = kept.overlaps(*next);
        *kept = if overlaps { kept.hull(*next) } else { *kept };
        overlaps
    });
    ranges
}

/// The parts of `times` that lie in none of some ranges, which are in order.
pub fn outside(times: TimeSpan, ranges: &[TimeSpan]) -> Vec<TimeSpan> {
    let mut parts = Vec::new();
    let mut first = Some(times.first);
    for range in ranges.iter().filter(|range| range.overlaps(times)) {
        let before = first.filter(|&first| first < range.first);
        parts.extend(before.map(|first| TimeSpan { first, last: range.first - 1 }));
        first = range.last.checked_add(1);
    }
    let rest = first.filter(|&first| first <= times.last);
    parts.extend(rest.map(|first| TimeSpan { first, ..times }));
    parts
}

impl Rollup {
    /// What the removals through a reader's snapshot mean for the pages at a position.
    pub(super) fn effect_at(&self, position: Position, reader: &ShardReader) -> Effect {
        let plan = &self.layout.view.plan;
        match position.through == Snapshot::EMPTY || reader.last_removal() <= position.as_of {
            true => Effect::default(),
            false => effect_since(reader, position.counted_at(), plan, &plan.region),
        }
    }

    /// Leaves no page that lacks a removal which cannot be subtracted. Until that is done queries leave
    /// out the same buckets themselves, so they may see any of the steps.
    pub(super) async fn drop_stale(self: &Arc<Self>, reader: &ShardReader, may_subtract: bool) {
        let (newest, positions) = {
            let table = self.table.read();
            (table.position(), BTreeSet::from_iter(table.pages.values().map(|it| it.position)))
        };
        let as_of = reader.last_removal();
        for position in positions.into_iter().rev().filter(|it| it.as_of < as_of) {
            let effect = self.effect_at(position, reader);
            let (mut as_of, mut must_reset) = (as_of, false);
            if may_subtract && effect.stale.is_empty() && effect.has_stale_rows() {
                as_of = reader.erasing();
            } else if effect.has_stale_rows() {
                let removed = effect.without_subtraction().stale;
                must_reset = position != newest || self.cut_out(&removed).await.is_err();
            }
            if position.as_of < as_of || must_reset {
                let rollup = self.clone();
                let change = move || rollup.move_pages(position, (!must_reset).then_some(as_of));
                self.context.host.compute(change).await;
            }
        }
    }

    /// Takes the pages at a position past some removals, or else empties them.
    fn move_pages(&self, position: Position, as_of: Option<Snapshot>) {
        let mut table = self.table.write();
        if as_of.is_none() && position == table.position() {
            *table = PageTable::new(self.layout.view.age_grain(), table.watermark);
        }
        for page in table.pages.values_mut().filter(|page| page.position == position) {
            match as_of {
                Some(as_of) => page.position.as_of = as_of,
                None => *page = Page::default(),
            }
        }
        self.progress.lock().is_changed = true;
    }

    /// Empties the buckets of some rows. If that fails, no page can be kept.
    async fn cut_out(self: &Arc<Self>, removed: &[ZoneMap]) -> Result<()> {
        let view = &self.layout.view;
        // A zone map does not say whether some of its rows had no time.
        if self.table.read().pages[&None].cells() > 0 || view.may_revive_untimed_rows() {
            return Err(Error::unavailable("rows without a time may have been removed"));
        }
        let touched = touched_buckets(view.age_grain(), removed);
        let ranges = Vec::from_iter(self.table.read().timed().map(|(range, _)| range));
        for (nth, range) in ranges.into_iter().enumerate() {
            // The first page may still have expired cells from before its range.
            let reach = if nth == 0 { TimeSpan { first: i64::MIN, ..range } } else { range };
            if touched.iter().any(|buckets| buckets.overlaps(reach)) {
                self.cut(range, &touched).await?;
            }
        }
        Ok(())
    }

    /// Leaves no cell with a row that is being erased.
    pub async fn erase(self: &Arc<Self>, reader: &ShardReader) -> Result<()> {
        self.prune(reader).await;
        let is_behind = |page: &Page| page.cells() > 0 && page.position.as_of < reader.erasing();
        if self.table.read().pages.values().any(is_behind) {
            return Err(Error::unavailable("a rollup has yet to drop its removed rows"));
        }
        // The first page may still have expired cells, and no deletion finds the rows of those.
        let first = self.table.read().timed().next().map(|(range, _)| range);
        match first.filter(|range| range.first > i64::MIN) {
            Some(range) => self.cut(range, &[]).await,
            None => Ok(()),
        }
    }

    /// Replaces a page by its parts outside some buckets, and by empty pages for the rest.
    async fn cut(self: &Arc<Self>, range: TimeSpan, touched: &[TimeSpan]) -> Result<()> {
        let key = Some(range.first);
        let mut kept = outside(range, touched);
        let blob = self.table.read().pages[&key].blob().filter(|_| !kept.is_empty());
        let stored = match blob {
            Some(blob) => self.load_owned(blob).await,
            None => None,
        };
        if blob.is_some() && stored.is_none() {
            kept.clear();
        }
        let rollup = self.clone();
        let split = move || {
            let mut table = rollup.table.write();
            let page = &table.pages[&key];
            let mut parts = vec![(key, Page::default())];
            for times in kept {
                let contents = match page.dirty().or(stored.as_ref()) {
                    Some(cells) => rollup.part_of(cells, times)?,
                    None => Contents::Empty,
                };
                parts.push((Some(times.first), Page { contents, ..*page }));
                parts.extend(
                    (times.last < range.last).then(|| (Some(times.last + 1), Page::default())),
                );
            }
            table.pages.extend(parts);
            Ok(())
        };
        self.context.host.compute(split).await
    }

    fn part_of(&self, cells: &PageCells, times: TimeSpan) -> Result<Contents> {
        let within =
            cells.buckets().enumerate().filter(|(_, it)| (times.first..=times.last).contains(it));
        Ok(match &Vec::from_iter(within.map(|(cell, _)| cell))[..] {
            [] => Contents::Empty,
            chosen => Contents::Dirty(Box::new(cells.copy(&self.layout, chosen)?)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn touched_buckets_and_the_rest_cover_a_range_once() {
        let second = 1_000_000;
        let span = |first, last| TimeSpan { first, last };
        let removed =
            [span(5 * second, 6 * second), span(i64::MIN, 7), span(6 * second + 1, 6 * second + 2)];
        let removed = removed.map(|times| ZoneMap { times: Some(times), ..ZoneMap::default() });
        let touched = touched_buckets(Some(Grain::SECOND), &removed);
        assert_eq!(touched, [span(i64::MIN, second - 1), span(5 * second, 7 * second - 1)]);
        let rest = [span(second, 5 * second - 1), span(7 * second, i64::MAX)];
        assert_eq!(outside(TimeSpan::ALL, &touched), rest);
        assert_eq!(outside(TimeSpan::ALL, &[TimeSpan::ALL]), []);
    }
}
