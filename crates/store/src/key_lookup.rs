//! Finds the rows of a tile that have certain keys.
//!
//! Where the key is a series and a tick, that costs a probe for each wanted key. Elsewhere, as in a
//! copy, the rows are first sifted by their series.

use std::{
    hash::BuildHasher,
    sync::{Arc, OnceLock},
};

use arrow::{array::BooleanArray, buffer::BooleanBuffer};
use hashbrown::{DefaultHashBuilder, HashMap, HashTable};
use tallyfold_codec::{Condition, Expression, Tile};
use tallyfold_model::Result;

use crate::{
    cache::{BlockId, Subject},
    folder::Folder,
    key::{Fingerprint, Key, KeyColumns, SCRAMBLER, hash_of, series_of, times_of},
};

/// So many keys are computed at a time.
const SLICE_ROWS: usize = 1 << 16;
/// The size of the table by which unwanted series are ruled out.
const SLOTS_PER_KEY: usize = 32;
const MOST_SLOTS: usize = 1 << 20;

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
    series: OnceLock<Arc<Option<SeriesIndex>>>,
}

/// The series of a block by their keys. Several have one key if a meter's other attributes change.
struct SeriesIndex {
    keys: Vec<Fingerprint>,
    places: HashTable<u32>,
    hasher: DefaultHashBuilder,
}

impl SeriesIndex {
    fn of(tile: &Tile, columns: &KeyColumns) -> Result<Option<Self>> {
        let values = columns.series.iter().map(|&column| tile.by_series(column));
        let Some(values) = values.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };
        let keys = series_of(&values, tile.series_in_block());
        let hasher = DefaultHashBuilder::default();
        let hash = |&series: &u32| hasher.hash_one(keys[series as usize]);
        let mut places = HashTable::with_capacity(keys.len());
        for series in 0..keys.len() as u32 {
            places.insert_unique(hash(&series), series, hash);
        }
        Ok(Some(Self { keys, places, hasher }))
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.keys[..]) + self.places.allocation_size()
    }

    /// The series that have one of some keys of one time, each with that key.
    fn matches(&self, wanted: &[Key]) -> Vec<(usize, Key)> {
        if self.keys.len() < wanted.len() {
            let find = |series| wanted.binary_search_by_key(series, |key| key.series).ok();
            let series = self.keys.iter().enumerate();
            return series.filter_map(|(at, series)| Some((at, wanted[find(series)?]))).collect();
        }
        let candidates = wanted.iter().flat_map(|&key| {
            let places = self.places.iter_hash(self.hasher.hash_one(key.series));
            places.map(move |&series| (series as usize, key))
        });
        candidates.filter(|(series, key)| self.keys[*series] == key.series).collect()
    }
}

/// Those of some sorted keys that have this time.
fn at_time(keys: &[Key], time: i64) -> &[Key] {
    let later = &keys[keys.partition_point(|key| key.time < time)..];
    &later[..later.partition_point(|key| key.time == time)]
}

impl KeyLookup {
    pub fn new(folder: &Arc<Folder>, block: BlockId) -> Self {
        Self { folder: folder.clone(), block, series: OnceLock::new() }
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
        let keys_of = |(&batch, is_wanted)| if is_wanted { wanted(batch) } else { &[][..] };
        let mut by_tick = Vec::from_iter(batches.iter().zip(tile.are_ticks_wanted()).map(keys_of));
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
        let Some(index) = self.index(tile, columns)?.filter(|_| are_times_of_ticks) else {
            let mut is_wanted = vec![false; batches.iter().max().map_or(0, |last| last + 1)];
            batches.iter().zip(&by_tick).for_each(|(&it, keys)| is_wanted[it] |= !keys.is_empty());
            let read = (0..is_wanted.len()).filter(|&batch| is_wanted[batch]);
            let condition = may_be_among(columns, read.flat_map(&wanted).map(|key| key.series));
            return find_by_row(
                tile.shared(Some(&is_wanted), condition.as_slice())?,
                columns,
                wanted,
            );
        };
        // Each producer of a block has a tick for a time, and mostly the same keys are wanted of all.
        let (mut hits, mut matches) = (Vec::new(), HashMap::new());
        for (tick, (keys, batch)) in by_tick.into_iter().zip(batches).enumerate() {
            if keys.is_empty() {
                continue;
            }
            let known = matches.entry(keys.as_ptr_range());
            for &mut (series, key) in known.or_insert_with(|| index.matches(keys)) {
                hits.extend(tile.cell(series, tick)?.map(|row| Hit { row, batch, key }));
            }
        }
        hits.sort_unstable_by_key(|hit| hit.row);
        Ok(hits)
    }

    fn index(&self, tile: &Tile, columns: &KeyColumns) -> Result<Option<&SeriesIndex>> {
        if self.series.get().is_none() {
            let make = || {
                let index = SeriesIndex::of(tile, columns)?;
                let bytes = index.as_ref().map_or(0, SeriesIndex::bytes);
                Ok((index, bytes))
            };
            let index = match self.block {
                BlockId::Copy(..) => Arc::new(make()?.0),
                unit => self
                    .folder
                    .context
                    .cache
                    .get_or_make((self.folder.shard, Subject::Series(unit)), make)?,
            };
            self.series.get_or_init(|| index);
        }
        Ok(self.series.get().and_then(|index| index.as_ref().as_ref()))
    }
}

/// A condition that few rows meet other than those of some series. A scan tries it at the columns' own level.
fn may_be_among(
    columns: &KeyColumns,
    series: impl Iterator<Item = Fingerprint>,
) -> Option<Condition> {
    let hashes = Vec::from_iter(series.map(hash_of));
    if let (Some(column), &[only]) = (columns.integer, &hashes[..]) {
        return Some(Condition::within(column, only as i64..=only as i64));
    }
    let mut is_marked =
        vec![false; (hashes.len() * SLOTS_PER_KEY).next_power_of_two().min(MOST_SLOTS)];
    let shift = u64::BITS - is_marked.len().ilog2();
    let slot = move |hash: u64| (hash.wrapping_mul(SCRAMBLER) >> shift) as usize;
    hashes.into_iter().for_each(|hash| is_marked[slot(hash)] = true);
    let test = Expression::new(columns.series.clone(), move |values, rows| {
        let series = series_of(&values, rows);
        let marked = BooleanBuffer::collect_bool(rows, |row| is_marked[slot(hash_of(series[row]))]);
        Ok(Arc::new(BooleanArray::new(marked, None)))
    });
    (!columns.series.is_empty()).then(|| Condition::new(test))
}

fn find_by_row<'a>(
    tile: Option<Tile>,
    columns: &KeyColumns,
    wanted: impl Fn(usize) -> &'a [Key],
) -> Result<Vec<Hit>> {
    // Neighbouring rows mostly have one batch and one time.
    let (mut last, mut candidates) = (None, &[][..]);
    filter_rows(tile, columns, |batch, key| {
        if last.replace((batch, key.time)) != Some((batch, key.time)) {
            candidates = at_time(wanted(batch), key.time);
        }
        candidates.binary_search_by_key(&key.series, |it| it.series).is_ok()
    })
}

/// Computes the key of every row, and gives those that are wanted of the batch at some place of the block.
pub fn filter_rows(
    mut tile: Option<Tile>,
    columns: &KeyColumns,
    mut is_wanted: impl FnMut(usize, Key) -> bool,
) -> Result<Vec<Hit>> {
    let mut hits = Vec::new();
    while let Some(tile) = tile.as_mut().filter(|tile| !tile.is_finished()) {
        let slice = tile.next_slice(SLICE_ROWS)?;
        let keys = columns.keys(slice.rows(), |column| slice.column(column, None))?;
        let rows = keys.into_iter().zip(slice.batches()?).zip(slice.positions()?);
        let rows = rows.map(|((key, batch), row)| Hit { row, batch: batch as usize, key });
        hits.extend(rows.filter(|hit| is_wanted(hit.batch, hit.key)));
    }
    Ok(hits)
}
