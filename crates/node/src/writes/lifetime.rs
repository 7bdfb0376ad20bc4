//! An updated row expires when it would have, unless its time is changed.
//!
//! Without a key, a row lives as long as its batch, and an update moves it to a new one. That one's times are
//! widened to the last time of the row's [origin](super::origins).

use arrow::{
    array::{AsArray, RecordBatch, UInt32Array},
    compute::{cast, take_record_batch},
    datatypes::TimestampMicrosecondType,
};
use tallyfold_ingest::StagedBatch;
use tallyfold_model::{ColumnType, Result, Table};

use super::held::too_large;

/// When some rows of a transaction expire. Rows that differ in this share no batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lifetime {
    /// With the newest row of whichever batch they come to be in, as inserted rows do.
    OfNewBatch,
    /// With a row of this time.
    Until(i64),
    /// They have no time, and are from a batch that had none.
    Forever,
}

impl Lifetime {
    pub fn of(batch: &StagedBatch, table: &Table) -> Self {
        let is_timeless = batch.commits().all(|it| it.zone_map.times.is_none());
        match batch.lasts_until() {
            Some(time) => Self::Until(time),
            None if is_timeless && !table.is_keyed() && table.spec.time_column.is_some() => {
                Self::Forever
            }
            None => Self::OfNewBatch,
        }
    }

    /// The time that its batches must take in.
    pub fn last_time(self) -> Option<i64> {
        if let Self::Until(time) = self { Some(time) } else { None }
    }
}

/// The lifetime of each of some rows in its new form, given those of the old forms.
pub(super) fn lifetimes(
    table: &Table,
    [old, new]: [&RecordBatch; 2],
    former: impl Fn(usize) -> Lifetime,
) -> Result<Vec<Lifetime>> {
    let Some(column) = table.spec.time_column else {
        return Ok(vec![Lifetime::OfNewBatch; old.num_rows()]);
    };
    let times = times_in(old, column)?.into_iter().zip(times_in(new, column)?);
    let lifetime = |(row, (time, new_time))| match time {
        _ if time != new_time => Lifetime::OfNewBatch,
        // A row may still count though a new batch that ended with it would be too old.
        Some(time) if table.spec.expires_by_row() => match time < table.limit.0 {
            true => Lifetime::Until(table.limit.0),
            false => Lifetime::OfNewBatch,
        },
        // That holds without a retention too, since the table may get one.
        _ => former(row),
    };
    Ok(times.enumerate().map(lifetime).collect())
}

fn times_in(rows: &RecordBatch, column: usize) -> Result<Vec<Option<i64>>> {
    let times = cast(rows.column(column), &ColumnType::Timestamp.arrow()).map_err(too_large)?;
    Ok(times.as_primitive::<TimestampMicrosecondType>().iter().collect())
}

pub(super) fn rows_at(rows: &RecordBatch, positions: &[usize]) -> Result<RecordBatch> {
    let positions = UInt32Array::from_iter_values(positions.iter().map(|&row| row as u32));
    take_record_batch(rows, &positions).map_err(too_large)
}
