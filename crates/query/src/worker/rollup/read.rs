//! Answers a query from a rollup's pages, and says which rows must be scanned for the rest.

use std::sync::Arc;

use arrow::{
    array::{AsArray, BooleanArray},
    datatypes::TimestampMicrosecondType,
};
use futures::{StreamExt, stream};
use tallyfold_codec::{Condition, Expression};
use tallyfold_model::{Result, Snapshot, Span, TimeSpan};
use tallyfold_store::ShardReader;

use super::{
    Rollup,
    pages::{Contents, Page, PageTable, Position},
    removals::{outside, touched_buckets},
};
use crate::{
    cell_shape::Fit,
    checkpoint::BlobId,
    fold::{Cells, Need},
    plan::Plan,
    worker::{
        folder::{Folder, rows_for},
        revision::{Lack, effect_since},
        summaries::Context,
    },
};

/// How many pages one query loads side by side.
const LOADS_AT_ONCE: usize = 8;
/// Beyond so many cells, a rollup is used only if each stands for enough rows, since a cell costs far more
/// to read than a row. A lookup tests every cell, but finds its rows by their index.
const MANY_CELLS: u64 = 1 << 16;
const ROWS_WORTH_A_CELL: u64 = 16;
const ROWS_WORTH_A_CELL_IN_A_LOOKUP: u64 = 1024;

/// What a rollup gave towards an answer. With the rows of the `gaps` it is the whole answer.
pub struct Taken {
    pub cells: Cells,
    pub gaps: Vec<Gap>,
    /// If rows have been removed since, the signed delta that must be applied after the gaps.
    pub lack: Option<Lack>,
}

/// The rows of some batches, or only those within some times.
#[derive(Clone, Copy)]
pub struct Gap {
    pub span: Span,
    pub times: Option<TimeSpan>,
    /// Whether it may be much of the shard, as during a backfill, and must wait its turn with scans.
    pub is_long: bool,
}

impl Gap {
    /// All rows of a few batches.
    pub fn of(span: Span) -> Self {
        Self { span, times: None, is_long: false }
    }
}

/// A query about one shard.
struct Request {
    plan: Arc<Plan>,
    folder: Folder,
    reader: ShardReader,
    /// Otherwise the buckets that have lost rows are scanned.
    may_subtract: bool,
}

/// How a rollup's cells become a query's groups.
struct Mapping {
    rollup: Arc<Rollup>,
    fit: Fit,
    /// For each of the query's states, the rollup's that serves it.
    states: Vec<usize>,
}

/// Which pages a query uses, and what they leave out.
#[derive(Default)]
struct Cover<'a> {
    /// Each with the times at which its cells have expired, or differ by a removal.
    pages: Vec<(&'a Page, Vec<TimeSpan>)>,
    gaps: Vec<Gap>,
    lack: Option<Lack>,
}

/// An answer that has the pages which were in memory, and lacks those in `stored`.
struct Begun {
    mapping: Arc<Mapping>,
    taken: Taken,
    stored: Vec<(BlobId, Vec<TimeSpan>)>,
}

/// The best that one of these rollups can give towards a query of what a reader has.
pub async fn take(
    context: &Arc<Context>,
    rollups: Vec<Arc<Rollup>>,
    (plan, folder): (&Arc<Plan>, &Folder),
    reader: &ShardReader,
    may_subtract: bool,
) -> Result<Option<Taken>> {
    if reader.is_before_erasure() || reader.is_pinned() {
        return Ok(None);
    }
    let (plan, folder, reader) = (plan.clone(), folder.clone(), reader.clone());
    let request = Arc::new(Request { plan, folder, reader, may_subtract });
    loop {
        let (request, rollups) = (request.clone(), rollups.clone());
        let Some(begun) = context.host.compute(move || request.begin(rollups)).await? else {
            return Ok(None);
        };
        // A page that cannot be loaded is noted as lost, so the next try does without it.
        if let Some(taken) = begun.finish().await? {
            return Ok(Some(taken));
        }
    }
}

impl Request {
    fn begin(&self, rollups: Vec<Arc<Rollup>>) -> Result<Option<Begun>> {
        let mappings = rollups.into_iter().filter_map(|rollup| self.map(rollup));
        let costed = mappings.filter_map(|mapping| {
            let cost @ (_, _, cells) = self.cover(&mapping, &mapping.rollup.table.read())?.cost();
            self.are_worth_reading(cells as u64)
                .then(|| ((cost, mapping.fit.rests_on_clocks()), mapping))
        });
        let Some((_, mapping)) = costed.min_by_key(|(cost, _)| *cost) else { return Ok(None) };
        let Mapping { rollup, fit, states } = &mapping;

        let table = rollup.table.read();
        let Some(Cover { pages, gaps, lack }) = self.cover(&mapping, &table) else {
            return Ok(None);
        };
        let mut cells = self.folder.empty()?;
        let mut stored = Vec::new();
        for (page, skipped) in pages {
            match &page.contents {
                Contents::Empty => {}
                Contents::Dirty(page) => page.answer(fit, states, &skipped, &mut cells)?,
                Contents::Stored(page) => stored.push((page.blob, skipped)),
            }
        }
        drop(table);

        let mut uncached = Vec::new();
        for (blob, skipped) in stored {
            match rollup.cached(blob) {
                Some(page) => page.answer(fit, states, &skipped, &mut cells)?,
                None => uncached.push((blob, skipped)),
            }
        }
        let taken = Taken { cells, gaps, lack };
        Ok(Some(Begun { mapping: Arc::new(mapping), taken, stored: uncached }))
    }

    fn are_worth_reading(&self, cells: u64) -> bool {
        let rows = || {
            rows_for(&self.plan, &self.reader, Span::through(self.reader.through()), None)
                .most_rows()
        };
        let is_lookup = self.plan.conditions.iter().any(|it| it.key_hashes.is_some());
        let worth = if is_lookup { ROWS_WORTH_A_CELL_IN_A_LOOKUP } else { ROWS_WORTH_A_CELL };
        cells <= MANY_CELLS || cells * worth <= rows()
    }

    fn map(&self, rollup: Arc<Rollup>) -> Option<Mapping> {
        // Numbered values are exact, so they serve either kind of distinct count.
        let serves = |(ours, had): (usize, &Need), (theirs, need): (usize, &Need)| {
            let lineage = self.folder.dictionaries[theirs].as_ref().map(|it| it.lineage);
            rollup.layout.lineages[ours] == lineage
                && (had.includes(need) || lineage.is_some() && had.argument == need.argument)
        };
        let (fit, states) = rollup.layout.view.fit(&rollup.context.planner, &self.plan, serves)?;
        Some(Mapping { rollup, fit, states })
    }

    /// `None` if the rollup has nothing to give.
    fn cover<'a>(&self, mapping: &Mapping, table: &'a PageTable) -> Option<Cover<'a>> {
        let Mapping { rollup, fit, .. } = mapping;
        let grain = rollup.layout.view.age_grain();
        let at = self.reader.through();
        let since = table.right_since(grain, self.reader.watermark())?;
        let newest = table.position();
        let cut = newest.through.min(at);
        let effect_at = |position: Position| {
            // Between its removals and its last batch, nothing was removed.
            let since = position.counted_at().min(position.as_of.max(at));
            effect_since(&self.reader, since, &self.plan, &self.plan.region)
        };
        let effect = effect_at(newest);
        let subtracts = self.may_subtract && effect.stale.is_empty() && effect.has_stale_rows();
        let removed = if subtracts { Vec::new() } else { effect.without_subtraction().stale };
        let touched = touched_buckets(grain, &removed);
        let lost = rollup.lost.lock();
        // The snapshot through which a page can stand in for rows.
        let reach = |page: &Page| {
            let is_useless = page.blob().is_some_and(|blob| lost.contains(&blob))
                || page.changed > cut
                || page.has_traces_of(self.reader.erasing())
                || page.position != newest
                    && page.position.through > Snapshot::EMPTY
                    && effect_at(page.position).has_stale_rows();
            if is_useless { Snapshot::EMPTY } else { page.position.through.min(cut) }
        };
        let mut cover = Cover::default();
        // The times whose rows come from pages that lack the removals.
        let mut outdated = Vec::new();

        // No row without a time passes a window of time.
        if grain.is_none() || self.plan.region.times.is_none() {
            let untimed = &table.pages[&None];
            // An empty page has lost no rows, but it may lack some that were removed after `at`.
            let is_untouched = removed.is_empty()
                || untimed.cells() == 0
                    && newest.as_of <= at
                    && !rollup.layout.view.may_revive_untimed_rows();
            (is_untouched && reach(untimed) > Snapshot::EMPTY).then_some(())?;
            cover.pages.push((untimed, Vec::new()));
        }
        let window = self.plan.region.times.unwrap_or(TimeSpan::ALL);
        let expired = since.checked_sub(1).map(|last| TimeSpan { last, ..TimeSpan::ALL });
        if let Some(expired) = expired {
            cover.add_gap(Span::through(cut), expired.intersection(window), false);
        }
        for (nth, (range, page)) in table.timed().enumerate() {
            let times = TimeSpan { first: range.first.max(since), ..range }.intersection(window);
            if times.first > times.last {
                continue;
            }
            let reach = reach(page);
            if reach == Snapshot::EMPTY {
                cover.add_gap(Span::through(cut), times, true);
                continue;
            }
            let mut skipped =
                Vec::from_iter(touched.iter().copied().filter(|it| it.overlaps(range)));
            for &buckets in &skipped {
                let is_long = buckets.first == i64::MIN || buckets.last == i64::MAX;
                cover.add_gap(Span::through(cut), buckets.intersection(times), is_long);
            }
            for times in outside(times, &skipped) {
                cover.add_gap(Span { after: reach, through: cut }, times, true);
                for edge in &fit.edges {
                    cover.add_gap(Span::through(reach), edge.intersection(times), false);
                }
            }
            if page.position == newest {
                outdated.extend(outside(times, &fit.edges));
            }
            skipped.extend(expired.filter(|_| nth == 0 || range.first < since));
            cover.pages.push((page, skipped));
        }
        let (span, is_long) = (Span { after: cut, through: at }, rollup.progress.lock().is_behind);
        if subtracts {
            let column = self.plan.table.spec.time_column.filter(|_| grain.is_some());
            cover.lack = Some(Lack {
                scheduled_as: if is_long { Span::through(at) } else { span },
                since: Some(newest.counted_at()),
                outdated: column.map(|column| null_or_within(column, outdated)),
                ..Lack::of(span)
            });
        } else if cut < at {
            cover.gaps.push(Gap { is_long, ..Gap::of(span) });
        }
        (!cover.pages.is_empty()).then_some(cover)
    }
}

/// The test that a timestamp is NULL or lies in one of some ranges, which are in order.
fn null_or_within(column: usize, ranges: Vec<TimeSpan>) -> Condition {
    Condition::new(Expression::new(vec![column], move |columns, _| {
        let is_within = |time| {
            let next = ranges.partition_point(|range| range.last < time);
            ranges.get(next).is_some_and(|range| range.first <= time)
        };
        let times = columns[0].as_primitive::<TimestampMicrosecondType>().iter();
        Ok(Arc::new(BooleanArray::from_iter(times.map(|time| Some(time.is_none_or(is_within))))))
    }))
}

impl Cover<'_> {
    /// Joins the gap to the last one if it can, so that both are one scan.
    fn add_gap(&mut self, span: Span, times: TimeSpan, is_long: bool) {
        if span.is_empty() || times.first > times.last {
            return;
        }
        match self.gaps.last_mut() {
            Some(Gap { span: same, times: Some(before), is_long: was_long })
                if *same == span && before.last.checked_add(1) == Some(times.first) =>
            {
                before.last = times.last;
                *was_long |= is_long;
            }
            _ => self.gaps.push(Gap { span, times: Some(times), is_long }),
        }
    }

    /// The less the better.
    fn cost(&self) -> (bool, usize, usize) {
        let edges = self.gaps.iter().filter(|gap| gap.times.is_some()).count();
        (
            self.gaps.iter().any(|gap| gap.is_long),
            edges,
            self.pages.iter().map(|(page, _)| page.cells()).sum(),
        )
    }
}

impl Begun {
    /// Loads and merges the remaining pages. Gives `None` if one of them is gone.
    async fn finish(self) -> Result<Option<Taken>> {
        let Self { mapping, mut taken, stored } = self;
        let rollup = &mapping.rollup;
        let load = |(blob, skipped)| async move { Some((rollup.load(blob).await?, skipped)) };
        let mut loads = stream::iter(stored).map(load).buffered(LOADS_AT_ONCE);
        while let Some(loaded) = loads.next().await {
            let Some((page, skipped)) = loaded else { return Ok(None) };
            let mapping = mapping.clone();
            let merge = move || {
                page.answer(&mapping.fit, &mapping.states, &skipped, &mut taken.cells)
                    .map(|()| taken)
            };
            taken = rollup.context.host.compute(merge).await?;
            rollup.context.scanner.note_progress();
        }
        Ok(Some(taken))
    }
}
