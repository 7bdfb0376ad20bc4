//! What a stream's scan makes of its rows. Each core sorts its own, into runs of one file.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, BooleanBufferBuilder, UInt32Array},
    buffer::BooleanBuffer,
    compute::{filter_record_batch, partition, take},
};
use tallyfold_codec::{Expression, Level, Slice, Tile, spelled_out};
use tallyfold_model::Result;

use super::{
    scan::{Appetite, Fold},
    stored_sides::WantedKeys,
    strays::StraySet,
};
use crate::{
    error::OrModelError,
    fold::{BestSoFar, Selected},
    messages::Share,
    sort::{Entries, Sorter, coded_batch},
    stream::StreamPlan,
    tuning::{sort::FEWEST_ROWS_A_SERIES, worker::ROWS_AT_ONCE},
};

/// Sorts the rows of a scan that belong to one share.
pub struct SortFold {
    pub stream: Arc<StreamPlan>,
    pub sorter: Sorter,
    pub best_so_far: Option<BestSoFar>,
    /// What that may take.
    pub spare_bytes: usize,
    pub is_fork: bool,
    pub share: Share,
    /// Columns of the input, each with its strays. A row is private if one of its values is not listed.
    /// `None` if all rows are private.
    pub strays: Option<Vec<(usize, Arc<StraySet>)>>,
    pub wanted: Option<WantedKeys>,
}

impl SortFold {
    /// Takes some of a tile's rows, and leaves out those that a better one of their run rules out.
    fn candidates(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Slice> {
        let Some((keys, best)) = &self.stream.best else {
            tile.cut_by(&[], &[]);
            let is_packed = self.is_by_series(|it| tile.level(it));
            return tile.next_slice(if is_packed {
                most_rows
            } else {
                most_rows.min(ROWS_AT_ONCE)
            });
        };
        let so_far = self.best_so_far.as_mut().filter(|it| it.suits(tile));
        if let Some(so_far) = so_far.as_ref().filter(|_| tile.is_untouched()) {
            so_far.narrow(tile)?;
        }
        tile.cut_by(&Vec::from_iter(keys), &[]);
        if !keys.iter().all(|key| matches!(tile.level(key), Level::Constant | Level::Series)) {
            return tile.next_slice(most_rows.min(ROWS_AT_ONCE));
        }
        let slice = tile.next_slice(most_rows)?;
        let slice = slice.best(*best)?.unwrap_or(slice);
        if let Some(so_far) =
            so_far.filter(|it| slice.rows() > 0 && it.heap_bytes() < self.spare_bytes)
        {
            so_far.note(&slice)?;
        }
        Ok(slice)
    }

    fn add_rows(&mut self, tile: &mut Tile, most_rows: usize) -> Result<()> {
        let (slice, layout) = (self.candidates(tile, most_rows)?, &self.stream.columns);
        let rows = slice.rows();
        if rows == 0 {
            return Ok(());
        }
        let entries = slice.entries().counts().len();
        if rows >= FEWEST_ROWS_A_SERIES * entries && self.is_by_series(|it| slice.level(it)) {
            let all = layout.expressions(false);
            let kept = slice.keep_values(layout.inputs.iter().map(|&at| &all[at]))?;
            let wanted = match self.own_share(entries, |at| kept.by_entry(at))? {
                Some(are_own) => are_own.set_indices_u32().collect(),
                None => (0..entries as u32).collect(),
            };
            return self.sorter.add_series(Entries::new(
                kept,
                wanted,
                self.rank_of(tile).unwrap_or(0),
            ));
        }
        let distinct = layout.of_slice(&slice, false)?;
        let columns = layout.inputs.iter().map(|&at| distinct[at].clone()).collect();
        drop((distinct, slice));
        self.keep(Selected { columns, rows })
    }

    fn keep(&mut self, Selected { columns, rows }: Selected) -> Result<()> {
        let mut batch = coded_batch(columns, rows)?;
        if let Some(are_own) = self.own_share(rows, |at| spelled_out(batch.column(at)))? {
            batch = filter_record_batch(&batch, &are_own.into()).or_model()?;
        }
        // A row that was confirmed must be sent whatever its size, but a computed one may be refused.
        let _copies =
            if self.stream.is_as_stored { None } else { self.sorter.reserve_for(&batch)? };
        self.sorter.add(&batch)
    }

    /// Whether the series decides a row's first sort key and its share. Computed texts may be of any length,
    /// so they are not made for so many rows at once.
    fn is_by_series(&self, level: impl Fn(&Expression) -> Level) -> bool {
        let layout = &self.stream.columns;
        let all = layout.expressions(false);
        let strays = self.strays.iter().flatten().map(|&(at, _)| at);
        let level_at = |at: usize| level(&all[layout.inputs[at]]);
        self.sorter.takes_series()
            && level_at(self.stream.input().layout()[0].0) == Level::Series
            && strays.map(level_at).all(|it| matches!(it, Level::Constant | Level::Series))
            && all
                .iter()
                .zip(layout.types())
                .all(|(it, of)| it.as_column().is_some() || of.is_primitive())
    }

    /// Where a tile ends in the first sort key that varies within a series, which is mostly time.
    fn rank_of(&self, tile: &Tile) -> Option<i64> {
        let layout = &self.stream.columns;
        let keys = self.stream.input().layout().iter();
        let mut keys =
            keys.map(|&(at, options)| (&layout.expressions(false)[layout.inputs[at]], options));
        let (key, options) =
            keys.find(|(key, _)| matches!(tile.level(key), Level::Tick | Level::Row))?;
        let last = *tile.range_of(key.as_column()?)?.end();
        Some(if options.descending { !last } else { last })
    }

    /// Which of so many rows belong to its share, unless all do. `column` gives one of their columns.
    fn own_share(
        &self,
        rows: usize,
        column: impl Fn(usize) -> Result<ArrayRef>,
    ) -> Result<Option<BooleanBuffer>> {
        let Some(strays) = &self.strays else { return Ok(None) };
        let mut is_stray = BooleanBuffer::new_set(rows);
        for (at, listed) in strays {
            is_stray &= &are_listed(&column(*at)?, listed)?;
        }
        Ok(Some(if self.share == Share::Strays { is_stray } else { !&is_stray }))
    }
}

/// A tile has long runs of each key, so only the first row of each run is looked up.
fn are_listed(keys: &ArrayRef, strays: &StraySet) -> Result<BooleanBuffer> {
    if strays.is_empty() {
        return Ok(BooleanBuffer::new_unset(keys.len()));
    }
    let runs = partition(std::slice::from_ref(keys)).or_model()?.ranges();
    let heads = UInt32Array::from_iter_values(runs.iter().map(|run| run.start as u32));
    let heads = take(keys, &heads, None).or_model()?;
    let mut are_listed = BooleanBufferBuilder::new(keys.len());
    for (run, is_listed) in runs.iter().zip(strays.has_each(&heads)?) {
        are_listed.append_n(run.len(), is_listed);
    }
    Ok(are_listed.finish())
}

impl Fold for SortFold {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        if let Some(wanted) = self.wanted.as_ref().filter(|_| tile.is_untouched()) {
            wanted.narrow(tile);
        }
        match self.stream.selection.clone() {
            joined if joined.makes_pairs() => {
                joined.for_each_pair(tile, most_rows, |pairs| self.keep(pairs))?
            }
            _ => self.add_rows(tile, most_rows)?,
        }
        Ok(if self.is_fork && self.sorter.has_wide_rows() {
            Appetite::Enough
        } else {
            Appetite::More
        })
    }

    fn fork(&self, full_bytes: usize) -> Result<Option<Self>> {
        // Rows that are not narrow may be huge, and each core would have some in hand.
        if self.sorter.has_wide_rows() {
            return Ok(None);
        }
        Ok(Some(Self {
            stream: self.stream.clone(),
            sorter: self.sorter.fork()?,
            best_so_far: self.stream.best_so_far()?,
            spare_bytes: full_bytes,
            is_fork: true,
            share: self.share,
            strays: self.strays.clone(),
            wanted: self.wanted.clone(),
        }))
    }

    fn spills(&self) -> bool {
        true
    }

    fn close(&mut self) -> Result<()> {
        self.sorter.close()
    }

    fn absorb(&mut self, fork: Self) -> Result<()> {
        self.sorter.absorb(fork.sorter)
    }

    fn heap_bytes(&self) -> usize {
        self.sorter.heap_bytes()
    }
}
