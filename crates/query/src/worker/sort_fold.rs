//! What a stream's scan makes of its rows. Each core sorts its own, into runs of one file.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, BooleanBufferBuilder, RecordBatch, UInt32Array},
    buffer::BooleanBuffer,
    compute::{filter_record_batch, partition, take},
};
use tallyfold_codec::{Level, Slice, Tile, spelled_out};
use tallyfold_model::Result;

use super::{
    scan::{Appetite, Fold},
    stored_sides::WantedKeys,
    strays::StraySet,
};
use crate::{
    error::OrModelError,
    fold::BestSoFar,
    messages::Share,
    sort::{Sorter, coded_batch},
    stream::StreamPlan,
    tuning::{sort::NARROW_ROW_BYTES, worker::ROWS_AT_ONCE},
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
            // The tile itself bounds what its own columns take.
            let mut columns = self.stream.columns.expressions(false).iter();
            let are_stored = columns.all(|it| {
                it.as_column().is_some() && tile.longest_texts(it) <= NARROW_ROW_BYTES / 4
            });
            return tile.next_slice(most_rows.min(ROWS_AT_ONCE * if are_stored { 4 } else { 1 }));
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

    fn keep(&mut self, rows: RecordBatch) -> Result<()> {
        let rows = self.own_share(rows)?;
        // A row that was confirmed must be sent whatever its size, but a computed one may be refused.
        let _copies =
            if self.stream.is_as_stored { None } else { self.sorter.reserve_for(&rows)? };
        self.sorter.add(&rows)
    }

    fn own_share(&self, rows: RecordBatch) -> Result<RecordBatch> {
        let Some(strays) = &self.strays else { return Ok(rows) };
        let mut is_stray = BooleanBuffer::new_set(rows.num_rows());
        for (at, listed) in strays {
            is_stray &= &are_listed(&spelled_out(rows.column(*at))?, listed)?;
        }
        let is_own = if self.share == Share::Strays { is_stray } else { !&is_stray };
        filter_record_batch(&rows, &is_own.into()).or_model()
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
        if let Some(joins) = self.stream.joins.clone() {
            joins.for_each_pair(tile, most_rows, |it| {
                self.keep(coded_batch(it.columns, it.rows)?)
            })?;
        } else if let slice = self.candidates(tile, most_rows)?
            && slice.rows() > 0
        {
            let layout = &self.stream.columns;
            let distinct = layout.of_slice(&slice, false)?;
            let columns = layout.inputs.iter().map(|&at| distinct[at].clone()).collect();
            let rows = coded_batch(columns, slice.rows())?;
            drop((distinct, slice));
            self.keep(rows)?;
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
