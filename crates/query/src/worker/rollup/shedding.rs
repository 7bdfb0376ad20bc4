//! How a rollup does without its oldest buckets, when their batches expire or memory runs short.
//!
//! An expired batch has rows only below the floor, so a bucket that begins at or above the floor is
//! as it was. The others cannot be mended. They are dropped, and a question scans their times as it
//! does the edge of a window: after an expiry, only the few batches that straddle the floor are there.

use arrow::{
    array::{Array, AsArray, TimestampMicrosecondArray},
    datatypes::TimestampMicrosecondType,
};
use tallyfold_model::{Code, Error, Result};

use super::RollupPlan;
use crate::{fold::Cells, worker::folder::Folder};

/// Cells, of which only those count whose bucket is NULL or begins at `since` or later.
pub struct Buckets {
    pub cells: Cells,
    pub since: i64,
}

impl Buckets {
    pub fn all(cells: Cells) -> Self {
        Self { cells, since: i64::MIN }
    }

    /// Frees the cells from before a time.
    pub fn shed(&mut self, folder: &Folder, since: i64) -> Result<()> {
        self.since = self.since.max(since);
        let starts = self.starts()?;
        let stays = |&cell: &usize| starts.is_null(cell) || starts.value(cell) >= self.since;
        let (kept, mut cells) = (Vec::from_iter((0..starts.len()).filter(stays)), folder.empty()?);
        cells.merge_under(&self.cells.keys().columns(&kept)?, self.cells.states(), &kept)?;
        self.cells = cells;
        Ok(())
    }

    /// Sheds the oldest quarter of the cells, again and again, until the rest fit.
    pub fn squeeze(&mut self, view: &RollupPlan, folder: &Folder, room_bytes: usize) -> Result<()> {
        let too_large = || Error::new(Code::TooLarge, "it does not fit the budget for rollups");
        while self.cells.heap_bytes() > room_bytes {
            view.age_grain().ok_or_else(too_large)?;
            let mut starts: Vec<i64> = self.starts()?.iter().flatten().collect();
            starts.sort_unstable();
            let since = starts.iter().skip(starts.len() / 4).find(|&&start| start > starts[0]);
            self.shed(folder, *since.ok_or_else(too_large)?)?;
        }
        Ok(())
    }

    fn starts(&self) -> Result<TimestampMicrosecondArray> {
        let keys = self.cells.keys();
        let columns = keys.columns(&Vec::from_iter(0..keys.len()))?;
        Ok(columns[0].as_primitive::<TimestampMicrosecondType>().clone())
    }
}
