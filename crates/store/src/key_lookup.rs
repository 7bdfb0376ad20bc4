//! Finds the rows of a tile that have certain keys.
//!
//! Where the key is a series and a tick, that costs a probe for each wanted key. Elsewhere, as in a
//! copy, the rows are first sifted by their series.

use std::sync::Arc;

use arrow::{array::BooleanArray, buffer::BooleanBuffer};
use hashbrown::HashMap;
use tallyfold_codec::{Condition, Expression, IntegerSet, Tile};
use tallyfold_model::Result;

use crate::{
    cache::BlockId,
    folder::Folder,
    key::{Fingerprint, Key, KeyColumns, SeriesSieve, series_of, times_of},
    series_map::{keys_of, places_in},
};

/// So many keys are computed at a time.
const SLICE_ROWS: usize = 1 << 16;

/// A row that has one of the wanted keys.
#[derive(Clone, Copy)]
pub struct Hit {
    /// Its position in its tile.
    pub row: u32,
    /// The place of its batch in the block.
    pub batch: usize,
    pub key: Key,
}

/// What the lookups in the tiles of one block share.
pub struct KeyLookup {
    folder: Arc<Folder>,
    block: BlockId,
}

/// Those of some sorted keys that have this time.
fn at_time(keys: &[Key], time: i64) -> &[Key] {
    let later = &keys[keys.partition_point(|key| key.time < time)..];
    &later[..later.partition_point(|key| key.time == time)]
}

impl KeyLookup {
    pub fn new(folder: &Arc<Folder>, block: BlockId) -> Self {
        Self { folder: folder.clone(), block }
    }

    /// The rows, in order, of which some may fail the tile's conditions. `wanted` gives the sorted keys that
    /// are looked for in the batch at a place of the block.
    pub fn find<'a>(
        &self,
        tile: &Tile,
        columns: &KeyColumns,
        wanted: impl Fn(usize) -> &'a [Key],
    ) -> Result<Vec<Hit>> {
        let batches = Vec::from_iter(tile.batches().iter().map(|&batch| batch as usize));
        let of_tick = |(&batch, is_wanted)| if is_wanted { wanted(batch) } else { &[][..] };
        let mut by_tick = Vec::from_iter(batches.iter().zip(tile.are_ticks_wanted()).map(of_tick));
        if by_tick.iter().all(|keys| keys.is_empty()) {
            return Ok(Vec::new());
        }
        let times = columns.time.map(|column| tile.by_tick(column)).transpose()?;
        let are_times_of_ticks = !matches!(times, Some(None));
        if are_times_of_ticks {
            let times = times_of(times.flatten(), batches.len());
            by_tick.iter_mut().zip(times).for_each(|(keys, time)| *keys = at_time(keys, time));
        }
        if by_tick.iter().all(|keys| keys.is_empty()) {
            return Ok(Vec::new());
        }
        // Each producer of a block has a tick for a time, and mostly the same keys are wanted of all.
        let mut ticks_of = HashMap::<_, Vec<usize>>::new();
        let mut lists = Vec::new();
        for (tick, keys) in
            by_tick.iter().enumerate().filter(|it| are_times_of_ticks && !it.1.is_empty())
        {
            let ticks = ticks_of.entry(keys.as_ptr_range()).or_default();
            lists.extend(ticks.is_empty().then_some(*keys));
            ticks.push(tick);
        }
        let keys = lists.iter().map(|keys| (keys, &ticks_of[&keys.as_ptr_range()]));
        let keys = Vec::from_iter(
            keys.flat_map(|(keys, ticks)| keys.iter().map(move |&key| (key, ticks))),
        );
        let mut series = keys.iter().map(|(key, _)| key.series).collect();
        let read = || keys_of(tile, columns);
        let places =
            are_times_of_ticks.then(|| places_in(&self.folder, self.block, &mut series, read));
        let Some(places) = places.transpose()?.flatten() else {
            let mut is_wanted = vec![false; batches.iter().max().map_or(0, |last| last + 1)];
            batches.iter().zip(&by_tick).for_each(|(&it, keys)| is_wanted[it] |= !keys.is_empty());
            let read = (0..is_wanted.len()).filter(|&batch| is_wanted[batch]);
            let mut lists = Vec::from_iter(read.map(&wanted));
            lists.dedup_by_key(|keys| keys.as_ptr_range());
            let series = lists.into_iter().flatten().map(|key| key.series);
            if let Some(hits) = find_in_copy(tile, columns, series.clone(), &wanted)? {
                return Ok(hits);
            }
            let condition = may_be_among(columns, series);
            return find_by_row(
                tile.shared(Some(&is_wanted), condition.as_slice())?,
                columns,
                wanted,
            );
        };
        let mut hits = Vec::new();
        for (series, nth) in places {
            let (key, ticks) = keys[nth];
            for &tick in ticks {
                hits.extend(tile.cell(series, tick)?.map(|row| Hit {
                    row,
                    batch: batches[tick],
                    key,
                }));
            }
        }
        hits.sort_unstable_by_key(|hit| hit.row);
        Ok(hits)
    }
}

/// The rows of a tile of one batch, if its key is an integer and a time that are stored row by row.
fn find_in_copy<'a>(
    tile: &Tile,
    columns: &KeyColumns,
    series: impl Iterator<Item = Fingerprint>,
    wanted: impl Fn(usize) -> &'a [Key],
) -> Result<Option<Vec<Hit>>> {
    let (&[batch], Some(column)) = (tile.batches(), columns.integer) else { return Ok(None) };
    let ids = IntegerSet::of(series.map(|series| series.low as i64));
    let Some(found) = tile.rows_among(column, &ids)? else { return Ok(None) };
    let (rows, batch) = (Vec::from_iter(found.iter().map(|it| it.0 as u32)), batch as usize);
    let times = match columns.time.map(|at| tile.by_row(at, &rows)).transpose()? {
        Some(None) => return Ok(None),
        times => times_of(times.flatten(), rows.len()),
    };
    let hits = found.into_iter().zip(times).map(|((row, id), time)| Hit {
        row: row as u32,
        batch,
        key: Key { time, series: i128::from(id).into() },
    });
    Ok(Some(hits.filter(|hit| wanted(batch).binary_search(&hit.key).is_ok()).collect()))
}

/// A condition that few rows meet other than those of some series. A scan tries it at the columns' own level.
fn may_be_among(
    columns: &KeyColumns,
    series: impl Iterator<Item = Fingerprint>,
) -> Option<Condition> {
    let series = Vec::from_iter(series);
    if let (Some(column), &[Fingerprint { low: only, .. }]) = (columns.integer, &series[..]) {
        return Some(Condition::within(column, only as i64..=only as i64));
    }
    let sieve = SeriesSieve::of(series.into_iter());
    let test = Expression::new(columns.series.clone(), move |values, rows| {
        let series = series_of(&values, rows);
        let marked = BooleanBuffer::collect_bool(rows, |row| sieve.passes(series[row]));
        Ok(Arc::new(BooleanArray::new(marked, None)))
    });
    (!columns.series.is_empty()).then(|| Condition::new(test))
}

fn find_by_row<'a>(
    mut tile: Option<Tile>,
    columns: &KeyColumns,
    wanted: impl Fn(usize) -> &'a [Key],
) -> Result<Vec<Hit>> {
    // Neighbouring rows mostly have one batch and one time.
    let (mut last, mut candidates) = (None, &[][..]);
    filter_rows(&mut tile, (columns, usize::MAX), |batch, key| {
        if last.replace((batch, key.time)) != Some((batch, key.time)) {
            candidates = at_time(wanted(batch), key.time);
        }
        candidates.binary_search_by_key(&key.series, |it| it.series).is_ok()
    })
}

/// Computes the keys of a tile's next rows, and gives those that are wanted of the batch at some place of the block.
/// It stops at the tile's end, or once it has about so many.
pub fn filter_rows(
    tile: &mut Option<Tile>,
    (columns, most_hits): (&KeyColumns, usize),
    mut is_wanted: impl FnMut(usize, Key) -> bool,
) -> Result<Vec<Hit>> {
    let mut hits = Vec::new();
    while let Some(tile) = tile.as_mut().filter(|it| !it.is_finished() && hits.len() < most_hits) {
        let slice = tile.next_slice(SLICE_ROWS.min(most_hits))?;
        let keys = columns.keys(slice.rows(), |column| slice.column(column, None))?;
        let rows = keys.into_iter().zip(slice.batches()?).zip(slice.positions()?);
        let rows = rows.map(|((key, batch), row)| Hit { row, batch: batch as usize, key });
        hits.extend(rows.filter(|hit| is_wanted(hit.batch, hit.key)));
    }
    Ok(hits)
}
