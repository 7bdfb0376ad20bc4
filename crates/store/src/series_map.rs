//! Where a block has the series of its shard's [table](crate::series_table).
//!
//! Both list a producer's series in the order in which it sends them, so a few runs of numbers do for an index.

use tallyfold_codec::Tile;
use tallyfold_model::Result;

use crate::{
    cache::{BlockId, Subject},
    folder::Folder,
    key::{Fingerprint, KeyColumns, series_of},
    series_table::{Cursor, KeysState, Number, SeriesKeys},
};

pub struct SeriesMap {
    /// See [`SeriesKeys::edition`].
    edition: u64,
    /// In the order of their numbers, and apart.
    runs: Vec<Run>,
    /// The places of the series that had no number, in order. So are the further ones of a key, which has several
    /// if a meter's other attributes change.
    others: Vec<(Fingerprint, u32)>,
}

struct Run {
    number: Number,
    place: u32,
    length: u32,
}

/// The key of each series of a tile's block, unless rows have their own.
pub fn keys_of(tile: &Tile, columns: &KeyColumns) -> Result<Option<Vec<Fingerprint>>> {
    let values = columns.series.iter().map(|&column| tile.by_series(column));
    let values = values.collect::<Result<Option<Vec<_>>>>()?;
    Ok(values.map(|values| series_of(&values, tile.series_in_block())))
}

impl SeriesMap {
    pub fn of(keys: &[Fingerprint], table: &SeriesKeys) -> Self {
        let (mut cursor, mut runs, mut others) = (Cursor::default(), Vec::<Run>::new(), Vec::new());
        for (place, &series) in (0..).zip(keys) {
            match (table.find(&mut cursor, series), runs.last_mut()) {
                (Some(number), Some(run))
                    if (number, place) == (run.number + run.length, run.place + run.length) =>
                {
                    run.length += 1
                }
                (Some(number), _) => runs.push(Run { number, place, length: 1 }),
                (None, _) => others.push((series, place)),
            }
        }
        runs.sort_unstable_by_key(|run| run.number);
        let mut end = 0;
        runs.retain_mut(|Run { number, place, length }| {
            let repeated = Number::saturating_sub(end, *number).min(*length);
            others.extend((*place..*place + repeated).map(|it| (keys[it as usize], it)));
            (*number, *place, *length) =
                (*number + repeated, *place + repeated, *length - repeated);
            end = end.max(*number + *length);
            *length > 0
        });
        others.sort_unstable();
        others.shrink_to_fit();
        runs.shrink_to_fit();
        Self { edition: table.edition, runs, others }
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.runs[..]) + size_of_val(&self.others[..])
    }

    /// The places of one series. The table must be of the map's edition.
    pub fn places_of(
        &self,
        series: Fingerprint,
        table: &SeriesKeys,
    ) -> impl Iterator<Item = usize> {
        let numbered = table.number_of(series).and_then(|number| {
            let run = self.runs[..self.runs.partition_point(|it| it.number <= number)].last()?;
            (number - run.number < run.length).then(|| (run.place + (number - run.number)) as usize)
        });
        numbered.into_iter().chain(self.other_places(series))
    }

    fn other_places(&self, series: Fingerprint) -> impl Iterator<Item = usize> {
        let later = &self.others[self.others.partition_point(|it| it.0 < series)..];
        later.iter().take_while(move |it| it.0 == series).map(|it| it.1 as usize)
    }

    /// Each place that it has for a wanted series, with which of them that is, in order.
    fn places(&self, wanted: &mut WantedSeries, table: &SeriesKeys) -> Vec<(usize, usize)> {
        let (mut runs, mut numbers, mut places) =
            (&self.runs[..], wanted.numbers(table), Vec::new());
        while let ([run, ..], &[(number, nth), ..]) = (runs, numbers) {
            if number < run.number {
                numbers = &numbers[numbers.partition_point(|it| it.0 < run.number)..];
            } else if number < run.number + run.length {
                places.push(((run.place + (number - run.number)) as usize, nth));
                numbers = &numbers[1..];
            } else {
                runs = &runs[runs.partition_point(|it| it.number + it.length <= number)..];
            }
        }
        if wanted.series.len() <= self.others.len() {
            for (nth, &series) in wanted.series.iter().enumerate() {
                places.extend(self.other_places(series).map(|place| (place, nth)));
            }
        } else if !self.others.is_empty() {
            let sorted = wanted.sorted();
            for &(series, place) in &self.others {
                let later = &sorted[sorted.partition_point(|it| it.0 < series)..];
                let same = later.iter().take_while(|it| it.0 == series);
                places.extend(same.map(|&(_, nth)| (place as usize, nth)));
            }
        }
        places.sort_unstable();
        places
    }
}

/// Some series that are looked for in several blocks.
pub struct WantedSeries {
    series: Vec<Fingerprint>,
    /// The same in order, each with which it is, once that has been needed.
    sorted: Vec<(Fingerprint, usize)>,
    /// Their numbers in some [state](SeriesKeys::state) of the table, in order, each with which series it is.
    numbers: Option<(KeysState, Vec<(Number, usize)>)>,
}

impl FromIterator<Fingerprint> for WantedSeries {
    fn from_iter<All: IntoIterator<Item = Fingerprint>>(series: All) -> Self {
        Self { series: series.into_iter().collect(), sorted: Vec::new(), numbers: None }
    }
}

impl WantedSeries {
    fn sorted(&mut self) -> &[(Fingerprint, usize)] {
        if self.sorted.is_empty() {
            self.sorted.extend(self.series.iter().copied().zip(0..));
            self.sorted.sort_unstable();
        }
        &self.sorted
    }

    fn numbers(&mut self, table: &SeriesKeys) -> &[(Number, usize)] {
        self.numbers.take_if(|(state, _)| *state != table.state());
        let find = || {
            let each = self.series.iter().enumerate();
            let mut numbers =
                Vec::from_iter(each.filter_map(|(nth, &it)| Some((table.number_of(it)?, nth))));
            numbers.sort_unstable();
            (table.state(), numbers)
        };
        &self.numbers.get_or_insert_with(find).1
    }
}

/// Each place that a block has for one of some series, with which of them that is. It is `None` if the block's
/// series do not go by the key. `read` gives [their keys](keys_of), unless the cache has the block's map. It blocks.
pub fn places_in(
    folder: &Folder,
    block: BlockId,
    wanted: &mut WantedSeries,
    read: impl FnOnce() -> Result<Option<Vec<Fingerprint>>>,
) -> Result<Option<Vec<(usize, usize)>>> {
    let (cache, subject) = (&folder.context.guides, (folder.shard, Subject::Series(block)));
    if let Some(known) = cache.get::<Option<SeriesMap>>(&subject) {
        let (Some(map), table) = (&*known, folder.series.read().keys()) else { return Ok(None) };
        if map.edition == table.edition {
            return Ok(Some(map.places(wanted, &table)));
        }
    }
    let keys = read()?;
    let table = folder.series.read().keys();
    let map = keys.map(|keys| SeriesMap::of(&keys, &table));
    let found = map.as_ref().map(|map| map.places(wanted, &table));
    if !matches!(block, BlockId::Copy(..)) {
        let bytes = map.as_ref().map_or(0, SeriesMap::heap_bytes);
        cache.insert(subject, map, bytes);
    }
    Ok(found)
}
