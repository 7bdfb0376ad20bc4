//! One core's part of an aggregation: a hash table, and a buffer of rows that wait to be sorted.

use std::{
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use arrow::array::ArrayRef;
use tallyfold_codec::{Level, Tile, spelled_out};
use tallyfold_model::Result;

use super::{
    Progress,
    recurrence::TableLimit,
    strategy::{Mode, Probe, Strategy},
};
use crate::{
    fold::{
        Cells, Keys, MergedRuns, SortedGroups, TEXT_BYTES_A_SLICE, Tail, columns_bytes,
        concat_rows, pick_all,
    },
    memory::Grant,
    tuning::shuffle::{LARGEST_SORTED_GROUP_BYTES, SLICES_PER_RUN},
    worker::scan::{Appetite, Fold},
};

/// A table of this part of a slice is about as large as a core's cache.
const TRIAL_AT_ONE_IN: usize = 8;
/// One in so many of the rows that are to be sorted is looked up in the table.
const PROBED_ONE_IN: usize = 64;
/// A shorter probe would cost more than the few rows that it is taken from.
const FEWEST_PROBED_ROWS: usize = 16;
/// A key with more rows in one buffer is folded, since a range cannot be cut within a key.
const HOT_ROWS: usize = 1024;
/// A tile whose series have so many rows each is cheap to sort.
const SHORTEST_MEAN_RUN: usize = 3;

pub struct Aggregator {
    progress: Arc<Progress>,
    table: Cells,
    limit: TableLimit,
    strategy: Strategy,
    /// Batches in the plan's layout.
    buffer: Vec<Vec<ArrayRef>>,
    buffer_bytes: usize,
    /// How many rows its tiles have had, and how many of those have passed the filter.
    seen_rows: usize,
    passed_rows: usize,
    grant: Arc<Grant>,
    /// What a fork may take beside the pool. `None` for the fold that the scan began with.
    own_bytes: Option<usize>,
}

impl Aggregator {
    pub fn first(progress: &Arc<Progress>, table: Cells) -> Self {
        let mut first = Self::new(progress, table, progress.grant.clone(), None);
        // Nothing says how many rows the groups of a rollup stand for.
        if first.table.keys().len() > 0 {
            first.strategy.mode = Mode::Folding;
        }
        first
    }

    fn new(
        progress: &Arc<Progress>,
        table: Cells,
        grant: Arc<Grant>,
        own_bytes: Option<usize>,
    ) -> Self {
        let states = progress.export.folder.plan.types.states.iter();
        Self {
            progress: progress.clone(),
            table,
            limit: TableLimit::new(progress.tree.config.slice_bytes),
            strategy: Strategy::new(&Vec::from_iter(states.map(|(kind, _)| *kind))),
            buffer: Vec::new(),
            buffer_bytes: 0,
            seen_rows: 0,
            passed_rows: 0,
            grant,
            own_bytes,
        }
    }

    /// Its table, which is empty if the groups are in runs.
    pub fn finish(mut self) -> Result<Cells> {
        self.close().map(|()| self.table)
    }

    fn buffer_rows(&mut self, tile: &mut Tile, most_rows: usize) -> Result<()> {
        let layout = &self.progress.export.folder.plan.rows;
        let has_sources = self.table.tail().is_some();
        let texts = layout.expressions(has_sources).iter();
        let texts = texts.map(|it| tile.longest_texts(it).saturating_add(it.shared_bytes()));
        let fitting = TEXT_BYTES_A_SLICE / texts.fold(1, usize::saturating_add);
        let slice = tile.next_slice(most_rows.min(fitting))?;
        self.passed_rows += tile.take_rows_passed();
        if slice.rows() == 0 {
            return Ok(());
        }
        let rows = layout.of_slice(&slice, has_sources)?;
        if slice.rows() >= PROBED_ONE_IN * FEWEST_PROBED_ROWS {
            self.probe(&rows, slice.rows() / PROBED_ONE_IN)?;
        }
        self.buffer_bytes += columns_bytes(&rows);
        self.buffer.push(rows);
        if self.strategy.mode == Mode::Folding {
            self.take_buffer().iter().try_for_each(|rows| self.fold_rows(rows))?;
        }
        Ok(())
    }

    fn probe(&mut self, rows: &[ArrayRef], count: usize) -> Result<()> {
        let plan = &self.progress.export.folder.plan;
        let keys = plan.rows.inputs[..plan.types.keys.len()].iter();
        let keys = keys.map(|&at| spelled_out(&rows[at].slice(0, count)));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let mut distinct = Keys::new(&plan.types.keys)?;
        distinct.number(&keys)?;
        let hits = self.table.keys().search(&keys)?.into_iter().flatten().count();
        let passing_share = self.passed_rows as f64 / self.seen_rows.max(self.passed_rows) as f64;
        self.strategy.note_probe(
            Probe { rows: count, distinct_keys: distinct.len(), hits },
            self.table.keys().len(),
            passing_share * self.progress.most_rows as f64,
        );
        Ok(())
    }

    fn take_buffer(&mut self) -> Vec<Vec<ArrayRef>> {
        self.buffer_bytes = 0;
        mem::take(&mut self.buffer)
    }

    fn fold_rows(&mut self, rows: &[ArrayRef]) -> Result<()> {
        self.strategy.note_folded(rows[0].len());
        self.progress.export.folder.add_rows(&mut self.table, rows)
    }

    fn fold_pairs(&mut self, tile: &mut Tile, most_rows: usize) -> Result<()> {
        let progress = self.progress.clone();
        let folder = &progress.export.folder;
        folder.plan.selection.for_each_pair(tile, most_rows, |pairs| {
            self.strategy.note_folded(pairs.rows);
            folder.add_pairs(&mut self.table, pairs)?;
            progress.scanner.note_progress();
            self.fit()
        })
    }

    /// Makes a run of the buffer, apart from its hot keys.
    fn sort_buffer(&mut self) -> Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let (progress, batches) = (self.progress.clone(), self.take_buffer());
        let plan = &progress.export.folder.plan;
        let keys = plan.rows.sort_keys(plan.types.states.len());
        let (rows, starts) = if let Some(merged) = MergedRuns::of(&batches, &keys)? {
            let rows = merged.all()?;
            let starts = merged.key_starts(&rows);
            drop(batches);
            (rows, starts)
        } else {
            let rows = concat_rows(&batches)?;
            drop(batches);
            let sorted =
                SortedGroups::by(&Vec::from_iter(keys.iter().map(|&(at, _)| rows[at].clone())))?;
            (pick_all(&rows, sorted.rows)?, sorted.starts)
        };
        let (count, groups) = (rows[0].len(), starts.len() - 1);
        self.strategy.note_sorted(count, groups);
        let all_rows = progress.sorted_rows.fetch_add(count, Relaxed) + count;
        progress.note_groups(groups.max(self.strategy.fewest_groups(all_rows)));
        let keys = || starts.array_windows().map(|&[start, end]| start..end);
        let those = |are_hot: bool| keys().filter(move |rows| (rows.len() > HOT_ROWS) == are_hot);
        match those(true).count() {
            0 => self.add_run(&rows, groups),
            hot if hot == groups => self.fold_rows(&rows),
            hot => {
                self.fold_rows(&pick_all(&rows, those(true).flatten().collect())?)?;
                self.add_run(&pick_all(&rows, those(false).flatten().collect())?, groups - hot)
            }
        }
    }

    fn add_run(&self, rows: &[ArrayRef], groups: usize) -> Result<()> {
        let runs = self.progress.runs();
        runs.keep_rows_up_to(self.table.tail().map_or(0, Tail::most_rows));
        runs.add_rows(rows, groups)
    }

    /// Makes a run of the table.
    fn sort_table(&mut self) -> Result<()> {
        self.strategy.note_full(self.table.keys().len(), self.may_sort_rows());
        self.limit.note_run(self.table.keys())?;
        let empty = self.empty_table()?;
        self.progress.runs().add_table(&mem::replace(&mut self.table, empty))
    }

    fn empty_table(&self) -> Result<Cells> {
        self.progress.export.folder.empty_like(&self.table)
    }

    /// A row has a key in each grouping set and each pair, and large values are better kept once in a table.
    fn may_sort_rows(&self) -> bool {
        let plan = &self.progress.export.folder.plan;
        plan.sets.is_empty()
            && !plan.selection.makes_pairs()
            && self.table.heap_bytes() <= LARGEST_SORTED_GROUP_BYTES * self.table.keys().len()
    }

    /// Keeps to its memory, after it has grown.
    fn fit(&mut self) -> Result<()> {
        let progress = self.progress.clone();
        let slice_bytes = progress.tree.config.slice_bytes;
        progress.note_groups(self.table.keys().len());
        progress.export.review(&mut self.table)?;
        if self.strategy.mode == Mode::Trying
            && self.table.heap_bytes() >= slice_bytes / TRIAL_AT_ONE_IN
        {
            match self.may_sort_rows() {
                true => self.end_trial()?,
                false => self.strategy.mode = Mode::Folding,
            }
        }
        let is_granted = self.reserve()?;
        if !is_granted || self.buffer_bytes >= slice_bytes {
            self.sort_buffer()?;
        }
        let table_bytes = self.table.heap_bytes();
        if self.spills()
            && (self.limit.is_reached(self.table.keys(), table_bytes)?
                || !is_granted && table_bytes >= self.own_bytes() / 2)
        {
            self.sort_table()?;
        }
        if self.heap_bytes() >= slice_bytes / 2 {
            progress.is_large.store(true, Relaxed);
        }
        Ok(())
    }

    fn end_trial(&mut self) -> Result<()> {
        let groups = self.table.keys().len();
        self.strategy.end_trial(groups);
        if self.strategy.mode == Mode::Sorting && self.strategy.has_runs {
            self.progress.export.trim_tail(&mut self.table)?;
            // Where the usual group is better sent as states, the few others are not worth carrying each row's sources.
            let most_rows = self.table.tail().map_or(0, Tail::most_rows);
            if self.strategy.rows_a_group(groups) > 1.5 * f64::from(most_rows) {
                self.table.limit_tail(0)?;
            }
        }
        Ok(())
    }

    /// Whether a tile's rows come in runs of one value of the first key.
    fn has_runs(&self, tile: &Tile) -> bool {
        let first_key = &self.progress.export.folder.plan.inputs[0];
        tile.level(first_key) == Level::Series && tile.series() * SHORTEST_MEAN_RUN <= tile.rows()
    }

    /// What it may take beside the pool.
    fn own_bytes(&self) -> usize {
        let Progress { permit, tree, .. } = &*self.progress;
        let permitted = || permit.get().map_or(0, |_| SLICES_PER_RUN * tree.config.slice_bytes);
        self.own_bytes.unwrap_or_else(permitted)
    }

    /// Asks the pool for the rest, and says whether it has that. Forks take only what no query will miss.
    fn reserve(&self) -> Result<bool> {
        let bytes = self.heap_bytes().saturating_sub(self.own_bytes());
        if self.own_bytes.is_some() {
            return Ok(!self.spills() || self.grant.resize_modestly(bytes));
        }
        match self.grant.resize(bytes) {
            Ok(()) => Ok(true),
            Err(_) if self.progress.outgrow_pool() => Ok(false),
            Err(error) => Err(error),
        }
    }
}

impl Fold for Aggregator {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        if tile.is_untouched() {
            self.seen_rows += tile.rows();
            self.strategy.has_runs |= self.has_runs(tile);
        }
        if self.progress.export.folder.plan.selection.makes_pairs() {
            self.fold_pairs(tile, most_rows)?;
        } else if self.strategy.mode == Mode::Sorting {
            self.buffer_rows(tile, most_rows)?;
        } else {
            self.progress.export.folder.add(&mut self.table, tile, most_rows)?;
            let rows = tile.take_rows_passed();
            self.passed_rows += rows;
            self.strategy.note_folded(rows);
        }
        self.fit().map(|()| Appetite::More)
    }

    fn fork(&self, full_bytes: usize) -> Result<Option<Self>> {
        let grant = Arc::new(self.progress.tree.memory.grant());
        let mut fork = Self::new(&self.progress, self.empty_table()?, grant, Some(full_bytes));
        if self.strategy.mode == Mode::Folding {
            fork.strategy.mode = Mode::Folding;
        }
        Ok(Some(fork))
    }

    fn spills(&self) -> bool {
        self.strategy.mode == Mode::Sorting || self.progress.is_partitioned()
    }

    fn close(&mut self) -> Result<()> {
        self.sort_buffer()?;
        if self.progress.is_partitioned() {
            self.sort_table()?;
            self.grant.resize(0)?;
        }
        Ok(())
    }

    fn absorb(&mut self, mut fork: Self) -> Result<()> {
        fork.close()?;
        self.strategy.note_folded(fork.passed_rows);
        self.table.absorb(fork.table)?;
        self.fit()
    }

    /// To sort a buffer takes two more copies of it.
    fn heap_bytes(&self) -> usize {
        self.table.heap_bytes() + SLICES_PER_RUN * self.buffer_bytes
    }
}
