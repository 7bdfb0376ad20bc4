//! Turns tiles back into batches, each with its rows in the order in which they were sent.

use std::{ops::Range, sync::Arc};

use tallyfold_model::Result;

use super::{Axis, Batches, BlockReader, Level, codes::Encoded, order::Order, write::starts_of};
use crate::{
    corrupt,
    scan::{Slice, Tile},
    unpacked::Unpacked,
};

/// The wanted rows of one tile, with the place that each is to have.
struct Placed {
    slice: Slice,
    places: Vec<u32>,
}

impl Placed {
    fn places(&self) -> impl Iterator<Item = usize> + Clone {
        self.places.iter().map(|&place| place as usize)
    }
}

impl BlockReader {
    /// For each pair, fills the second batch of `into` from the first batch of this block.
    /// The block must have been opened with [`Self::untyped`].
    pub fn restore(self: &Arc<Self>, pairs: &[(usize, usize)], into: &mut Batches) -> Result<()> {
        into.expect_columns(&self.types)?;
        let ranges = pairs.iter().map(|&(from, to)| (from, into.ranges[to].clone()));
        let ranges: Vec<_> =
            ranges.map(|(from, it)| (from, it.start as u32..it.end as u32)).collect();
        let mut tiles = self.place_by_tick(&ranges)?;
        self.put_in_order(&ranges, &mut tiles)?;

        let used = tiles.iter().flat_map(|tile| tile.slice.series());
        let first_series = used.clone().min().copied().unwrap_or(0);
        let series: Vec<u32> = (first_series..=used.max().copied().unwrap_or(0)).collect();
        let ticks = tiles.iter().map(|tile| tile.slice.tile().head().batches.len());
        let tick_starts = starts_of(ticks.map(|ticks| ticks as u32));
        let ticks = tick_starts[tiles.len()] as usize;
        for (at, &level) in self.head.levels.iter().enumerate() {
            let column = &mut into.columns[at];
            let keeps_level = column.level == level || column.level == Level::Constant;
            match level {
                Level::Constant if column.level != Level::Row => {
                    let value = column.encode(self.shared_column(at)?.gather(None)?)?;
                    into.add_constant(at, &value, (series.len(), ticks), 0..0);
                }
                Level::Series if keeps_level => {
                    let values = column.encode(self.shared_column(at)?.gather(Some(&series))?)?;
                    column.level = level;
                    column.append(&values);
                }
                Level::Tick if keeps_level => {
                    column.level = level;
                    for tile in &tiles {
                        let values = column.encode(tile.slice.tile().column(at)?.gather(None)?)?;
                        column.append(&values);
                    }
                }
                _ => {
                    let column = into.spread_to_rows(at);
                    for tile in &tiles {
                        let values = column.encode(tile.slice.decode(at)?)?;
                        column.scatter(&values, tile.places());
                    }
                }
            }
        }

        for at in self.head.levels.len()..into.columns.len() {
            let places = Vec::from_iter(tiles.iter().flat_map(Placed::places));
            into.add_constant(at, &Encoded::one_null(), (series.len(), ticks), places.into_iter());
        }

        let Batches { by_series, by_tick, .. } = into;
        for (tile, first_tick) in tiles.iter().zip(tick_starts) {
            let rows = tile.slice.series_of_rows().into_iter().zip(tile.slice.ticks()?);
            for (place, (series, tick)) in tile.places().zip(rows) {
                by_series.of_row[place] = by_series.length as u32 + (series - first_series);
                by_tick.of_row[place] = by_tick.length as u32 + first_tick + tick;
            }
        }
        by_series.length += series.len();
        by_tick.length += ticks;
        Ok(())
    }

    /// Gives the rows of each wanted batch the places in its range, by tick and then by series.
    fn place_by_tick(self: &Arc<Self>, ranges: &[(usize, Range<u32>)]) -> Result<Vec<Placed>> {
        let misfit = || corrupt("a batch has another number of rows than it should");
        let mut free = vec![None; self.head.batches];
        for (batch, range) in ranges {
            *free.get_mut(*batch).ok_or_else(misfit)? = Some(range.clone());
        }
        let is_wanted: Vec<bool> = free.iter().map(Option::is_some).collect();
        let mut tiles = Vec::new();
        // Tiles are in order of time, and so are the ticks of one batch within a tile.
        for mut tile in Tile::all_of(self, Some(&is_wanted), &[])? {
            let slice = tile.next_slice(usize::MAX)?;
            let ticks = slice.tile().head().batches.iter().zip(slice.tile().lengths(Axis::Tick)?);
            let mut next = Vec::new();
            let mut ends = Vec::new();
            for (&batch, &rows) in ticks {
                let own = match &mut free[batch as usize] {
                    Some(free) if free.len() < rows as usize => return Err(misfit()),
                    Some(free) => {
                        free.start += rows;
                        free.start - rows..free.start
                    }
                    None => 0..0,
                };
                next.push(own.start);
                ends.push(own.end);
            }
            let places = Vec::from_iter(slice.ticks()?.iter().map(|&tick| {
                next[tick as usize] += 1;
                next[tick as usize] - 1
            }));
            if next != ends {
                return Err(misfit());
            }
            tiles.push(Placed { slice, places });
        }
        free.iter().flatten().all(Range::is_empty).then_some(tiles).ok_or_else(misfit)
    }

    /// Moves the rows of the batches that were sent in another order than by tick.
    fn put_in_order(&self, ranges: &[(usize, Range<u32>)], tiles: &mut [Placed]) -> Result<()> {
        let orders = self.read(&self.head.orders)?;
        let orders = Order::of_each(&orders, self.head.batches)?;
        if ranges.iter().all(|(batch, _)| orders[*batch].is_by_tick()) {
            return Ok(());
        }
        let first = ranges.iter().map(|(_, range)| range.start).min().unwrap_or(0);
        let end = ranges.iter().map(|(_, range)| range.end).max().unwrap_or(0);
        let mut series = vec![0; (end - first) as usize];
        for tile in tiles.iter() {
            let rows = tile.places().zip(tile.slice.series_of_rows());
            rows.for_each(|(place, its_series)| series[place - first as usize] = its_series);
        }
        let mut times = Vec::new();
        if let Some(column) = ranges.iter().find_map(|(batch, _)| orders[*batch].time_column()) {
            times.resize(series.len(), 0);
            for tile in tiles.iter() {
                let own =
                    (column < self.types.len()).then(|| tile.slice.decode(column)).transpose()?;
                let own = own
                    .as_ref()
                    .and_then(Unpacked::integers)
                    .ok_or_else(|| corrupt("its order has no times"))?;
                tile.places()
                    .zip(own.0)
                    .for_each(|(place, &time)| times[place - first as usize] = time);
            }
        }
        let mut moved: Vec<u32> = (first..end).collect();
        for (batch, range) in ranges {
            let own = (range.start - first) as usize..(range.end - first) as usize;
            let times = times.get(own.clone()).unwrap_or_default();
            let positions =
                orders[*batch].positions(&series[own.clone()], times)?.into_iter().flatten();
            moved[own].iter_mut().zip(positions).for_each(|(place, at)| *place = range.start + at);
        }
        let places = tiles.iter_mut().flat_map(|tile| &mut tile.places);
        places.for_each(|place| *place = moved[(*place - first) as usize]);
        Ok(())
    }
}
