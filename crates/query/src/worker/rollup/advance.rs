//! Folds the batches that a rollup's pages lack into them, one bounded step at a time.

use std::{
    collections::BTreeMap,
    mem,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use arrow::{array::AsArray, datatypes::TimestampMicrosecondType};
use tallyfold_codec::Tile;
use tallyfold_model::{Code, Error, Result, RetentionWatermark, Snapshot, Span, TimeSpan};
use tallyfold_store::ShardReader;
use tokio::time::{Instant, timeout};

use super::{
    PageCells, Rollup,
    pages::{Contents, Page, PageKey, PageTable},
};
use crate::{
    fold::Cells,
    worker::{
        folder::{Folder, rows_for},
        scan::{Appetite, Fold},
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
    /// How many snapshots the pages lack.
    pub remaining: u64,
}

impl Task {
    /// Whether it only follows new batches, as opposed to backfilling.
    pub fn is_routine(&self) -> bool {
        self.times.is_none() && self.step.is_last
    }
}

/// The cells of a step, and which of them go to each page.
struct Delta {
    cells: Cells,
    by_page: BTreeMap<PageKey, Vec<usize>>,
}

impl Rollup {
    pub fn is_empty(&self) -> bool {
        self.table.read().through == Snapshot::EMPTY
    }

    /// What is to do: at most one task for the newest batches, and one for pages that are being
    /// recomputed. Doing either may make the other void.
    pub fn tasks(&self, reader: &ShardReader) -> Vec<Task> {
        let table = self.table.read();
        let has_same_removals = (reader.last_removal()..=reader.through()).contains(&table.as_of);
        if table.watermark != reader.watermark() || !has_same_removals {
            return Vec::new();
        }
        let mut progress = self.progress.lock();
        if progress.rests_until.is_some_and(|until| Instant::now() < until) {
            return Vec::new();
        }
        let task = |times, lacking: Span| {
            let lacking = Span { through: lacking.through.min(reader.changed()), ..lacking };
            let step = progress.stride.next(lacking)?;
            Some(Task { step, times, remaining: lacking.through.0 - lacking.after.0 })
        };
        let newest = task(None, Span { after: table.through, through: reader.changed() });
        let lagging = table.lagging().and_then(|(times, lacking)| task(Some(times), lacking));
        progress.is_behind = newest.is_some_and(|task| !task.is_routine());
        newest.into_iter().chain(lagging).collect()
    }

    /// Drops the pages that have expired or been lost, and the buckets that have lost rows.
    pub async fn prune(self: &Arc<Self>, reader: &ShardReader) {
        let watermark = reader.watermark();
        if !self.lost.lock().is_empty() || watermark > self.table.read().watermark {
            let rollup = self.clone();
            self.context.host.compute(move || rollup.drop_invalid_pages(watermark)).await;
        }
        self.drop_removed(reader).await;
    }

    fn drop_invalid_pages(&self, watermark: RetentionWatermark) {
        let grain = self.layout.view.age_grain();
        let mut table = self.table.write();
        let lost = mem::take(&mut *self.lost.lock());
        let is_lost = |page: &Page| page.blob().is_some_and(|blob| lost.contains(&blob));
        while let Some((&key, _)) = table.pages.iter().find(|(_, page)| is_lost(page)) {
            tracing::warn!(view = %self.layout.id, ?key, "a page of a rollup must be recomputed");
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
        let Task { step, times, .. } = task;
        let budget_bytes = self.context.rollups_budget_bytes;
        let fold = DeltaFold { cells: folder.empty()?, folder, limit_bytes: budget_bytes };
        let rows = rows_for(&self.layout.view.plan, reader, step.span, times);
        let rollup = self.clone();
        let sort = move |fold: DeltaFold| rollup.sort_by_page(fold.cells, step.span.after);
        let began = Instant::now();
        let folding = self.context.scanner.fold(step.scheduled_as(), fold, rows, sort);
        let Ok(folded) = timeout(LONGEST_STEP, folding).await else {
            tracing::warn!(view = %self.layout.id, "a step of a rollup took too long, so it rests");
            self.progress.lock().note_overrun(step);
            return Err(Error::new(Code::Timeout, "a step of a rollup took too long"));
        };
        let by_time = began.elapsed().div_duration_f64(LONGEST_STEP / 4);
        let (delta, rows) = match folded {
            Err(Error { code: Code::TooLarge, .. })
                if step.span.through.0 > step.span.after.0 + 1 =>
            {
                self.progress.lock().stride.adapt(step, f64::INFINITY);
                return Ok(());
            }
            folded => folded?,
        };
        let by_rows = rows as f64 / self.context.config.step_rows as f64;
        let by_memory = delta.cells.heap_bytes() as f64 * STEPS_IN_BUDGET / budget_bytes as f64;
        {
            let mut progress = self.progress.lock();
            progress.stride.adapt(step, by_rows.max(by_memory).max(by_time));
            progress.overruns = 0;
            progress.unsaved_rows += rows;
            progress.is_changed = true;
        }

        let loaded = self.load_for_writing(delta.by_page.keys().copied()).await?;
        let rollup = self.clone();
        self.context.host.compute(move || rollup.apply(task, &delta, loaded)).await
    }

    /// Leaves out the cells of buckets that have expired, and of pages that are not at `after`.
    fn sort_by_page(&self, cells: Cells, after: Snapshot) -> Result<Delta> {
        let all = Vec::from_iter(0..cells.keys().len());
        let buckets = match self.layout.view.age_grain() {
            Some(_) => cells.keys().columns(&all)?[0]
                .as_primitive::<TimestampMicrosecondType>()
                .iter()
                .collect(),
            None => vec![None; all.len()],
        };
        let table = self.table.read();
        let mut by_page = BTreeMap::<_, Vec<_>>::new();
        for (cell, bucket) in buckets.into_iter().enumerate() {
            if let Some(key) = table.key_of(bucket).filter(|key| table.pages[key].through == after)
            {
                by_page.entry(key).or_default().push(cell);
            }
        }
        Ok(Delta { cells, by_page })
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

    fn apply(&self, task: Task, delta: &Delta, loaded: Vec<(PageKey, PageCells)>) -> Result<()> {
        let mut table = self.table.write();
        for (key, cells) in loaded {
            table.pages.entry(key).or_default().contents = Contents::Dirty(Box::new(cells));
        }
        let applied = catch_unwind(AssertUnwindSafe(|| self.merge(&mut table, task, delta)));
        let applied = applied.unwrap_or_else(|_| Err(Error::met_a_bug()));
        // A page may have taken in only a part of the step, and no query may see that.
        applied.inspect_err(|_| table.invalidate(self.layout.view.age_grain(), None))
    }

    fn merge(&self, table: &mut PageTable, task: Task, delta: &Delta) -> Result<()> {
        let Span { after, through } = task.step.span;
        let is_in_task = |key: PageKey| match task.times {
            Some(times) => key.is_some_and(|start| (times.first..=times.last).contains(&start)),
            None => true,
        };
        for (key, page) in &mut table.pages {
            if page.through != after || !is_in_task(*key) {
                continue;
            }
            match (delta.by_page.get(key), &mut page.contents) {
                (None, _) => {}
                (Some(chosen), Contents::Dirty(cells)) => {
                    cells.merge(&self.layout, &delta.cells, chosen)?;
                    page.changed = through;
                }
                (Some(_), _) if key.is_none() => {
                    return Err(Error::corrupt("a rollup has lost its untimed page"));
                }
                (Some(_), _) => continue,
            }
            page.through = through;
        }
        table.through = table.through.max(through);
        for &start in delta.by_page.keys().flatten() {
            table.split(&self.layout, start, self.context.page_bytes())?;
        }
        if table.pages.values().any(|page| page.dirty_bytes() > self.context.rollups_budget_bytes) {
            return Err(too_large());
        }
        Ok(())
    }
}

fn too_large() -> Error {
    Error::new(Code::TooLarge, "a bucket or a batch does not fit the budget for rollups")
}

/// Folds the rows of one step.
struct DeltaFold {
    folder: Folder,
    cells: Cells,
    limit_bytes: usize,
}

impl DeltaFold {
    fn check_limit(&self) -> Result<()> {
        (self.cells.heap_bytes() <= self.limit_bytes).then_some(()).ok_or_else(too_large)
    }
}

impl Fold for DeltaFold {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        self.folder.add(&mut self.cells, tile, most_rows)?;
        self.check_limit().map(|()| Appetite::More)
    }

    fn fork(&self, _: usize) -> Result<Option<Self>> {
        Ok(Some(Self { folder: self.folder.clone(), cells: self.folder.empty()?, ..*self }))
    }

    fn absorb(&mut self, fork: Self) -> Result<()> {
        self.cells.absorb(fork.cells)?;
        self.check_limit()
    }

    fn heap_bytes(&self) -> usize {
        self.cells.heap_bytes()
    }
}
