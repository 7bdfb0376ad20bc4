//! Point reads in a large copy of the log, such as a batch of many rounds. All that is here blocks.
//!
//! To read and sift all of such a copy for a few keys takes as long as a hundred point reads. So its columns are
//! kept packed in memory until it leaves the log, with a [map](SeriesMap) of its rows for each time.

use std::{ops::RangeInclusive, sync::Arc};

use tallyfold_codec::{CopyPoints, KeptCopy};
use tallyfold_model::{Result, Shard};

use super::{finds::Finds, search::Search};
use crate::{
    batch::Batch,
    cache::{LogFileId, Subject},
    key::{Key, series_of},
    log::Place,
    series_map::SeriesMap,
};

/// A smaller copy is sifted in microseconds, and a larger one would crowd the cache.
const ROWS: RangeInclusive<usize> = 1 << 13..=1 << 20;
/// A guide pays where a copy has so many rows for each key that is sought, and for each change of time.
const ROWS_A_KEY: usize = 32;
const MOST_BYTES_A_ROW: usize = 16;

struct CopyGuide {
    /// Each stretch of rows with one time, in the order of their times, with its first row.
    stretches: Vec<(i64, usize, SeriesMap)>,
    columns: KeptCopy,
}

impl Search<'_> {
    /// Offers the rows of a logged batch that have one of some sorted keys, and says whether it could.
    pub(super) fn by_copy_guide(
        &self,
        (batch, place): (&Batch, &Place),
        keys: &[Key],
        finds: &mut Finds,
    ) -> Result<bool> {
        let (folder, rows) = (&self.rows.shard.folder, batch.rows as usize);
        if !ROWS.contains(&rows) || rows < ROWS_A_KEY * keys.len() {
            return Ok(false);
        }
        // An erasure or a repair puts a batch in another place, so the place names the rows.
        let (path, offset, _) = place.name();
        let subject = (folder.shard, Subject::CopyGuide(LogFileId::of(path), offset));
        let edition = folder.series.read().keys().edition;
        let known = folder.context.cache.get::<(u64, Option<CopyGuide>)>(&subject);
        let known = match known.filter(|it| it.0 == edition) {
            Some(known) => known,
            None => self.make_guide((batch, place), edition, subject)?,
        };
        let (Some(guide), table) = (&known.1, folder.series.read().keys()) else {
            return Ok(false);
        };
        if table.edition != edition {
            return Ok(false);
        }
        let mut found = Vec::new();
        for &key in keys {
            let later = &guide.stretches[guide.stretches.partition_point(|it| it.0 < key.time)..];
            for (_, first, map) in later.iter().take_while(|it| it.0 == key.time) {
                found.extend(map.places_of(key.series, &table).map(|place| (key, first + place)));
            }
        }
        for (key, row) in found {
            finds.offer((key, batch), |column| guide.columns.value(column, row))?;
        }
        Ok(true)
    }

    fn make_guide(
        &self,
        (batch, place): (&Batch, &Place),
        edition: u64,
        subject: (Shard, Subject),
    ) -> Result<Arc<(u64, Option<CopyGuide>)>> {
        let (shard, key) = (self.rows.shard, self.rows.columns);
        let bytes = shard.wal.read_verified(batch, place)?.bytes;
        let (copy, micros) = (CopyPoints::of(&bytes)?, key.micros_a_time);
        let make = || -> Result<_> {
            let rows = copy.rows();
            let times = key.time.filter(|_| rows > 0).map(|at| copy.integers(at)).transpose()?;
            let Some(times) = times.flatten() else { return Ok(None) };
            let times = Vec::from_iter(times.chunk_by(|a, b| a == b).take(rows / ROWS_A_KEY + 1));
            if times.len() > rows / ROWS_A_KEY {
                return Ok(None);
            }
            let series = key.series.iter().map(|&at| copy.column(at));
            let series = series_of(&series.collect::<Result<Vec<_>>>()?, rows);
            let (columns, table, mut end) =
                (copy.kept(key.integer)?, shard.folder.series.read().keys(), 0);
            let mut stretches = Vec::from_iter(times.into_iter().map(|same| {
                let first = end;
                end += same.len();
                (same[0].saturating_mul(micros), first, SeriesMap::of(&series[first..end], &table))
            }));
            stretches.sort_unstable_by_key(|it| (it.0, it.1));
            let maps = stretches.iter().map(|it| size_of_val(it) + it.2.heap_bytes());
            let bytes = maps.sum::<usize>() + columns.heap_bytes();
            let is_good = bytes <= MOST_BYTES_A_ROW * rows && table.edition == edition;
            Ok(is_good.then_some((CopyGuide { stretches, columns }, bytes)))
        };
        let (guide, bytes) = make()?.unzip();
        Ok(shard.folder.context.cache.insert(subject, (edition, guide), bytes.unwrap_or(0)))
    }
}
