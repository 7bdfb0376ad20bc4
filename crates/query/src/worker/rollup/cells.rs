//! One shard's cells for one view.

use arrow::{
    array::{RecordBatch, TimestampMicrosecondArray},
    compute::{filter_record_batch, is_null, kernels::cmp::gt_eq, or_kleene},
};
use tallyfold_model::{Floor, Result, Snapshot, Span};

use super::{RollupPlan, shedding::Buckets};
use crate::{cell_shape::Fit, error::OrModelError, fold::Cells, worker::folder::Folder};

const KEYS_PER_PAGE: usize = 8192;

/// The fold of every batch of a shard up to some snapshot, under some floor.
pub struct RollupCells {
    through: Snapshot,
    floor: Floor,
    kept: Buckets,
    /// The keys once more, as pages of a table that questions can filter.
    key_pages: Vec<RecordBatch>,
}

impl RollupCells {
    pub fn new(empty: Cells, floor: Floor) -> Self {
        Self { through: Snapshot::EMPTY, floor, kept: Buckets::all(empty), key_pages: Vec::new() }
    }

    pub fn through(&self) -> Snapshot {
        self.through
    }

    pub fn floor(&self) -> Floor {
        self.floor
    }

    pub fn len(&self) -> usize {
        self.kept.cells.keys().len()
    }

    pub fn heap_bytes(&self) -> usize {
        let keys = self.key_pages.iter().map(RecordBatch::get_array_memory_size);
        self.kept.cells.heap_bytes() + keys.sum::<usize>()
    }

    /// The time from which on the cells are right under a floor, if there is one.
    pub fn right_since(&self, view: &RollupPlan, floor: Floor) -> Option<i64> {
        if floor == self.floor {
            return Some(self.kept.since);
        }
        let whole = view.age_grain()?.round_up(floor.max(self.floor).0)?;
        // A row without a time may have been in any batch, and no edge would find it.
        let are_all_timed = self.key_pages.iter().all(|page| page.column(0).null_count() == 0);
        are_all_timed.then_some(whole.max(self.kept.since))
    }

    /// Takes in the fold of the batches that come next. `news` must start no earlier than these
    /// cells are right under its floor.
    pub fn extend(
        &mut self,
        (view, folder): (&RollupPlan, &Folder),
        (span, floor): (Span, Floor),
        news: Buckets,
        room_bytes: usize,
    ) -> Result<()> {
        assert_eq!(span.after, self.through, "a rollup takes each batch once, in order");
        let since = self.kept.since;
        if self.through == Snapshot::EMPTY {
            self.kept = news;
        } else {
            self.kept.cells.merge(&news.cells)?;
            if news.since > since {
                self.kept.shed(folder, news.since)?;
            }
        }
        (self.through, self.floor) = (span.through.max(span.after), floor);
        let cells = self.len();
        let squeezed = self.kept.squeeze(view, folder, room_bytes);
        // Shedding numbers the cells anew.
        if self.kept.since > since || self.len() < cells {
            self.key_pages.clear();
        }
        if self.key_pages.iter().map(RecordBatch::num_rows).sum::<usize>() < self.len() {
            self.key_pages.pop_if(|page| page.num_rows() < KEYS_PER_PAGE);
            for first in (self.key_pages.len() * KEYS_PER_PAGE..self.len()).step_by(KEYS_PER_PAGE) {
                let cells: Vec<usize> = (first..self.len().min(first + KEYS_PER_PAGE)).collect();
                let keys = self.kept.cells.keys().columns(&cells)?;
                self.key_pages.push(view.shape.page(keys, first)?);
            }
        }
        squeezed
    }

    /// Merges some states of the cells that a question wants, from a time on, into its groups.
    pub fn answer(&self, fit: &Fit, since: i64, states: &[usize], into: &mut Cells) -> Result<()> {
        for page in &self.key_pages {
            let (chosen, keys) = fit.choose(&from(since, page).or_model()?)?;
            let states = states.iter().map(|&state| &self.kept.cells.states()[state]);
            into.merge_under(&keys, states, &chosen)?;
        }
        Ok(())
    }
}

fn from(since: i64, page: &RecordBatch) -> arrow::error::Result<RecordBatch> {
    if since == i64::MIN {
        return Ok(page.clone());
    }
    let (starts, since) = (page.column(0), TimestampMicrosecondArray::new_scalar(since));
    filter_record_batch(page, &or_kleene(&is_null(starts)?, &gt_eq(starts, &since)?)?)
}
