//! Folds the batches that a rollup's pages lack into them, and subtracts the rows that no longer count, one bounded step at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use arrow::{array::AsArray, datatypes::TimestampMicrosecondType};
use parking_lot::RwLockWriteGuard;
use tallyfold_model::{Code, Error, Result, RetentionWatermark, Snapshot, Span, TimeSpan};
use tallyfold_store::ShardReader;
use tokio::time::{Instant, timeout};

use super::{
    PageCells, Rollup,
    pages::{Contents, Page, PageKey, PageTable, Position},
};
use crate::{
    fold::Cells,
    worker::{
        folder::Folder,
        revision::{Delta, Lack, Limit, Reviser, too_large},
        summaries::{Step, Stride},
    },
};

/// The cells of one step should take no more than this part of the budget for rollups.
const STEPS_IN_BUDGET: f64 = 8.0;
/// A step is cut off after this long, since all other maintenance waits for it. It is meant to take
/// a quarter.
const LONGEST_STEP: Duration = Duration::from_secs(10);
/// The rollup then rests. Each further overrun in a row doubles that, so many times.
const FIRST_REST: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 7;

#[derive(Default)]
pub struct Progress {
    stride: Stride,
    /// How many steps in a row have been cut off, and when the next may begin.
    overruns: u32,
    rests_until: Option<Instant>,
    /// Whether the newest batches are more than a step away.
    pub is_behind: bool,
    /// The rows that have been folded since the last checkpoint.
    pub unsaved_rows: u64,
    /// Whether anything has changed since the last checkpoint.
    pub is_changed: bool,
}

impl Progress {
    fn note_overrun(&mut self, step: Step) {
        self.stride.adapt(step, f64::INFINITY);
        self.rests_until = Some(Instant::now() + FIRST_REST * (1 << self.overruns));
        self.overruns = MOST_DOUBLINGS.min(self.overruns + 1);
        self.is_behind = true;
    }
}

/// The next step of some pages.
#[derive(Clone, Copy)]
pub struct Task {
    pub step: Step,
    /// The range of the pages, or `None` for all those that are as far as the rollup.
    times: Option<TimeSpan>,
    from: Position,
    to: Position,
    /// How many snapshots the pages lack.
    pub remaining: u64,
}

impl Task {
    /// Whether it only follows new batches, as opposed to backfilling.
    pub fn is_routine(&self) -> bool {
        self.times.is_none() && self.step.is_last
    }
}

/// Some cells, and which of them go to each page.
struct Sorted {
    cells: Cells,
    by_page: BTreeMap<PageKey, Vec<usize>>,
}

/// What a step does to the pages.
struct Update {
    added: Sorted,
    removed: Sorted,
    /// What is left of the cells that have lost rows, with the added rows too.
    revised: Cells,
    is_approximate: bool,
}

impl Rollup {
    pub fn is_empty(&self) -> bool {
        self.table.read().position().through == Snapshot::EMPTY
    }

    /// What is to do: at most one task for the newest batches and removals, and one for pages that are
    /// being recomputed. Doing either may make the other void.
    pub fn tasks(&self, reader: &ShardReader) -> Vec<Task> {
        let table = self.table.read();
        let position = table.position();
        if table.watermark != reader.watermark() || reader.through() < position.counted_at() {
            return Vec::new();
        }
        let mut progress = self.progress.lock();
        if progress.rests_until.is_some_and(|until| Instant::now() < until) {
            return Vec::new();
        }
        let as_of = position.as_of.max(reader.last_removal());
        let task = |times, from: Position, through: Snapshot| {
            let lacking = Span { after: from.through, through: through.max(from.through) };
            let step =
                progress.stride.next(lacking).unwrap_or(Step { span: lacking, is_last: true });
            let to = Position { through: step.span.through, as_of };
            let remaining = lacking.through.0 - lacking.after.0;
            (from != to).then_some(Task { step, times, from, to, remaining })
        };
        let newest = task(None, position, reader.changed());
        // No page may get ahead of the table.
        let lagging = table.lagging().filter(|_| position.as_of == as_of);
        let lagging = lagging.and_then(|(times, from)| task(Some(times), from, position.through));
        progress.is_behind = newest.is_some_and(|task| !task.is_routine());
        newest.into_iter().chain(lagging).collect()
    }

    /// Drops the pages that have expired or been lost, and those that have rows which cannot be subtracted.
    pub async fn prune(self: &Arc<Self>, reader: &ShardReader) {
        let (watermark, erasing) = (reader.watermark(), reader.erasing());
        let has_invalid_pages = {
            let table = self.table.read();
            watermark > table.watermark || table.pages.values().any(|it| it.has_traces_of(erasing))
        };
        if has_invalid_pages || !self.lost.lock().is_empty() {
            let rollup = self.clone();
            self.context.host.compute(move || rollup.drop_invalid_pages(watermark, erasing)).await;
        }
        self.drop_stale(reader, true).await;
    }

    fn drop_invalid_pages(&self, watermark: RetentionWatermark, erasing: Snapshot) {
        let grain = self.layout.view.age_grain();
        let mut table = self.table.write();
        let lost = mem::take(&mut *self.lost.lock());
        let is_lost = |page: &Page| page.blob().is_some_and(|blob| lost.contains(&blob));
        while let Some((&key, _)) = table.pages.iter().find(|(_, page)| is_lost(page)) {
            tracing::warn!(view = %self.layout.id, ?key, "a page of a rollup must be recomputed");
            table.invalidate(grain, key);
        }
        while let Some((&key, _)) = table.pages.iter().find(|(_, it)| it.has_traces_of(erasing)) {
            table.invalidate(grain, key);
        }
        if watermark > table.watermark {
            table.raise(grain, watermark);
        }
        self.progress.lock().is_changed = true;
    }

    /// Does a task that [`Self::tasks`] has just given. `folder` must number as the layout says.
    pub async fn advance(
        self: &Arc<Self>,
        task: Task,
        folder: Folder,
        reader: &ShardReader,
    ) -> Result<()> {
        let (step, context) = (task.step, &*self.context);
        let effect = self.effect_at(task.from, reader);
        if !effect.stale.is_empty() {
            return Err(Error::unavailable("a rollup has yet to drop its removed rows"));
        }
        let mut reviser = Reviser {
            host: &context.host,
            scanner: &context.scanner,
            planner: &context.planner,
            plan: &self.layout.view.plan,
            reader,
            folder,
            limit: Limit::Bytes(context.rollups_budget_bytes),
            rows_scanned: 0,
        };
        let began = Instant::now();
        let since = effect.has_stale_rows().then_some(task.from.counted_at());
        let update = timeout(LONGEST_STEP, self.update(task, since, &mut reviser)).await;
        let update = update
            .unwrap_or_else(|_| Err(Error::new(Code::Timeout, "a step of a rollup took too long")));
        let update = match update {
            // A shorter step would have as many removed rows, but their buckets can be folded again in steps.
            Err(Error { code: Code::TooLarge | Code::Timeout, .. }) if since.is_some() => {
                self.drop_stale(reader, false).await;
                return Ok(());
            }
            Err(error) if error.code == Code::Timeout => {
                tracing::warn!(view = %self.layout.id, "a step of a rollup took too long, so it rests");
                self.progress.lock().note_overrun(step);
                return Err(error);
            }
            Err(Error { code: Code::TooLarge, .. })
                if step.span.through.0 > step.span.after.0 + 1 =>
            {
                self.progress.lock().stride.adapt(step, f64::INFINITY);
                return Ok(());
            }
            update => update?,
        };
        let by_time = began.elapsed().div_duration_f64(LONGEST_STEP / 4);
        let by_rows = reviser.rows_scanned as f64 / context.config.step_rows as f64;
        let added_bytes = update.added.cells.heap_bytes() as f64;
        let by_memory = added_bytes * STEPS_IN_BUDGET / context.rollups_budget_bytes as f64;
        {
            let mut progress = self.progress.lock();
            if !step.span.is_empty() {
                progress.stride.adapt(step, by_rows.max(by_memory).max(by_time));
            }
            progress.overruns = 0;
            progress.unsaved_rows += reviser.rows_scanned;
            progress.is_changed = true;
        }
        let rollup = self.clone();
        context.host.compute(move || rollup.apply(task, &update)).await
    }

    /// Works out a step, and loads the pages that it changes. Queries meanwhile see the same cells, so
    /// those that have lost rows are revised in a copy.
    async fn update(
        self: &Arc<Self>,
        task: Task,
        since: Option<Snapshot>,
        reviser: &mut Reviser<'_>,
    ) -> Result<Update> {
        let Task { step, times, from, to, .. } = task;
        let lack = Lack { scheduled_as: step.scheduled_as(), since, times, ..Lack::of(step.span) };
        let Delta { added, removed } = reviser.delta(lack).await?;
        let (host, rollup) = (&self.context.host, self.clone());
        let sort = move || -> Result<_> {
            Ok((rollup.sort_by_page(added, from)?, rollup.sort_by_page(removed, from)?))
        };
        let (added, removed) = host.compute(sort).await?;
        let pages =
            BTreeSet::from_iter(added.by_page.keys().chain(removed.by_page.keys()).copied());
        let loaded = self.load_for_writing(pages.into_iter()).await?;
        let revised = self.layout.empty_cells()?;
        let mut update = Update { added, removed, revised, is_approximate: false };
        if loaded.is_empty() && update.removed.by_page.is_empty() {
            return Ok(update);
        }
        let rollup = self.clone();
        let copy = move || rollup.copy_touched(loaded, &mut update).map(|delta| (update, delta));
        let (update, delta) = host.compute(copy).await?;
        if update.removed.by_page.is_empty() {
            return Ok(update);
        }
        let (revised, _, doubts) = reviser.apply(update.revised, delta, to.through).await?;
        Ok(Update { revised, is_approximate: doubts.is_approximate, ..update })
    }

    /// Makes the loaded pages dirty. Copies the cells that have lost rows, and gives their part of the delta.
    fn copy_touched(
        &self,
        loaded: Vec<(PageKey, PageCells)>,
        update: &mut Update,
    ) -> Result<Delta> {
        let mut table = self.table.write();
        for (key, cells) in loaded {
            table.pages.entry(key).or_default().contents = Contents::Dirty(Box::new(cells));
        }
        let table = RwLockWriteGuard::downgrade(table);
        let Update { added, removed, revised, .. } = update;
        let mut delta =
            Delta { added: self.layout.empty_cells()?, removed: self.layout.empty_cells()? };
        for (key, chosen) in &removed.by_page {
            let Some(page) = table.pages[key].dirty() else { continue };
            let keys = removed.cells.keys().columns(chosen)?;
            page.copy_into(&keys, revised)?;
            delta.removed.merge_some(&removed.cells, chosen)?;
            let with_new_rows = added.cells.keys().search(&keys)?.into_iter().flatten();
            delta.added.merge_some(&added.cells, &Vec::from_iter(with_new_rows))?;
        }
        Ok(delta)
    }

    /// Leaves out the cells of buckets that have expired, and of pages that are at another position.
    fn sort_by_page(&self, cells: Cells, position: Position) -> Result<Sorted> {
        let buckets = match self.layout.view.age_grain() {
            Some(_) => {
                cells.keys().all()?[0].as_primitive::<TimestampMicrosecondType>().iter().collect()
            }
            None => vec![None; cells.keys().len()],
        };
        let table = self.table.read();
        let mut by_page = BTreeMap::<_, Vec<_>>::new();
        for (cell, bucket) in buckets.into_iter().enumerate() {
            if let Some(key) =
                table.key_of(bucket).filter(|key| table.pages[key].position == position)
            {
                by_page.entry(key).or_default().push(cell);
            }
        }
        Ok(Sorted { cells, by_page })
    }

    /// The cells of those pages that are not dirty yet. Pages that are lost, or would pass the budget,
    /// are left out and fall behind. The first is always taken, so that a step gets somewhere.
    async fn load_for_writing(
        self: &Arc<Self>,
        keys: impl Iterator<Item = PageKey>,
    ) -> Result<Vec<(PageKey, PageCells)>> {
        let mut loaded = Vec::new();
        let mut loaded_bytes = 0;
        for key in keys {
            let has_capacity = loaded_bytes <= self.context.rollups_budget_bytes;
            let blob = match self.table.read().pages[&key].contents {
                Contents::Empty => None,
                Contents::Stored(stored) if has_capacity => Some(stored.blob),
                _ => continue,
            };
            let cells = match blob {
                None => Some(PageCells::new(&self.layout)?),
                Some(blob) => self.load_owned(blob).await,
            };
            loaded_bytes += cells.as_ref().map_or(0, PageCells::heap_bytes);
            loaded.extend(cells.map(|cells| (key, cells)));
        }
        Ok(loaded)
    }

    fn apply(&self, task: Task, update: &Update) -> Result<()> {
        let mut table = self.table.write();
        let applied = catch_unwind(AssertUnwindSafe(|| self.merge(&mut table, task, update)));
        let applied = applied.unwrap_or_else(|_| Err(Error::met_a_bug()));
        // A page may have taken in only a part of the step, and no query may see that.
        applied.inspect_err(|_| table.invalidate(self.layout.view.age_grain(), None))
    }

    fn merge(&self, table: &mut PageTable, task: Task, update: &Update) -> Result<()> {
        let Update { added, removed, revised, is_approximate } = update;
        let is_in_task = |key: PageKey| match task.times {
            Some(times) => key.is_some_and(|start| (times.first..=times.last).contains(&start)),
            None => true,
        };
        for (key, page) in &mut table.pages {
            if page.position != task.from || !is_in_task(*key) {
                continue;
            }
            match (added.by_page.get(key), removed.by_page.get(key), &mut page.contents) {
                (None, None, _) => {}
                (with_new_rows, with_fewer_rows, Contents::Dirty(cells)) => {
                    if let Some(chosen) = with_new_rows {
                        cells.merge(&self.layout, &added.cells, chosen)?;
                        page.changed = task.to.through;
                    }
                    if let Some(chosen) = with_fewer_rows {
                        let keys = removed.cells.keys().columns(chosen)?;
                        cells.replace(&self.layout, &keys, revised)?;
                        let since = is_approximate.then_some(task.from.counted_at());
                        page.approximate_since = page.approximate_since.or(since);
                    }
                }
                _ if key.is_none() => {
                    return Err(Error::corrupt("a rollup has lost its untimed page"));
                }
                _ => continue,
            }
            page.position = task.to;
        }
        for &start in added.by_page.keys().flatten() {
            table.split(&self.layout, start, self.context.page_bytes())?;
        }
        if table.pages.values().any(|page| page.dirty_bytes() > self.context.rollups_budget_bytes) {
            return Err(too_large());
        }
        Ok(())
    }
}
