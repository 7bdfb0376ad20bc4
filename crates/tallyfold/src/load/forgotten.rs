//! The rows that an earlier version may have loaded, and whose batch has expired.
//!
//! That version marked no cuts, so such rows look new, and would come back in one batch with
//! newer ones. That batch can only begin with a time that has expired, and that is no newer than the
//! table was at the upgrade. The first load after that notes how new it is, as a producer's offset.

use anyhow::{Result, ensure};
use tallyfold_client::{Client, Failure, OldTimes};
use tallyfold_ledger::UPGRADE_NOTE;
use tallyfold_model::{RetentionWatermark, TimeSpan};

use super::piece::Batch;
use crate::connect::{Connection, KnownTable};

/// The times with which such a file of one table may begin.
#[derive(Clone, Copy)]
pub struct Forgotten {
    time_column: usize,
    below: i64,
    limit: RetentionWatermark,
}

impl Forgotten {
    /// Asked after the batches are listed, so that it covers all which that listing lacks.
    pub async fn of(connection: &Connection, table: &KnownTable) -> Result<Option<Self>> {
        if !table.has_times() {
            return Ok(None);
        }
        let name = &table.spec.name;
        let found = connection.tables().await?.into_iter().find(|it| it.name == *name);
        let old = found.and_then(|it| {
            let time = it.time_column?;
            let time_column = it.columns.iter().position(|column| column.name == time);
            time_column.filter(|&at| at < table.spec.columns.len()).zip(it.old_times)
        });
        let Some((time_column, OldTimes { watermark, limit, newest })) = old else {
            return Ok(None);
        };
        let beyond = newest.saturating_add(1).max(1) as u64;
        let noted = connection.request(async |to| note_upgrade(to, name, beyond).await).await?;
        let below = noted.try_into().map_or(watermark, |noted| watermark.min(noted));
        Ok(Some(Self { time_column, below, limit: RetentionWatermark(limit) }))
    }

    /// Fails if a batch that is not saved, and that the table would take, may begin with expired rows.
    pub fn check(&self, batch: &Batch) -> Result<()> {
        let times = batch.values.column(self.time_column);
        let first = (0..times.len()).find_map(|row| TimeSpan::of(&times.slice(row, 1)));
        ensure!(
            self.limit.is_above(TimeSpan::of(times))
                || first.is_none_or(|it| it.first >= self.below),
            "{} begin with rows that may have been loaded before the upgrade, and have expired.\n\
             If they have never been loaded, add --never-loaded. If they have, first load a copy of the file, \
             under the same name, that ends where it did then.",
            batch.place,
        );
        Ok(())
    }
}

/// The time that a table has noted, or else this one, which it then notes. Any run's time will do.
async fn note_upgrade(to: &Client, table: &str, time: u64) -> Result<u64, Failure> {
    if let Some(noted) = to.offsets(table, Some(UPGRADE_NOTE)).await?.first() {
        return Ok(noted.offset);
    }
    match to.advance(table, UPGRADE_NOTE, 0..time).await {
        // A rival was first, or there is no space. A later time only lets fewer files through.
        Err(Failure::Refused(_)) => Ok(time),
        outcome => outcome.map(|()| time),
    }
}
