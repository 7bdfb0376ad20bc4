//! Turns tiles back into batches, each with its rows in the order in which they were sent.
//!
//! The rows of a batch are first put by tick and then by series. Those of a batch that was sent in
//! another order are then moved among themselves.

use std::{ops::Range, sync::Arc};

use tallyfold_model::{Error, Result};

use super::{
    Axis, Batches, BlockReader, Level,
    codes::{CodeColumn, Encoded},
    order::Order,
};
use crate::{
    corrupt,
    scan::{Slice, Tile},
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
        self.restore_and_show(pairs, into, |_, _, _, _| Ok(()))
    }

    /// The same, and `show` is given each column of each tile as it has been decoded.
    pub(super) fn restore_and_show(
        self: &Arc<Self>,
        pairs: &[(usize, usize)],
        into: &mut Batches,
        mut show: impl FnMut(&Slice, usize, &CodeColumn, &Encoded) -> Result<()>,
    ) -> Result<()> {
        into.expect_columns(&self.types)?;
        let (tiles, series) = self.place_by_tick(pairs, into)?;
        let ticks = tiles.iter().map(|tile| tile.slice.tile().head().batches.len()).sum();
        let series = Vec::from_iter(series);
        for (at, &level) in self.head.levels.iter().enumerate() {
            let column = &mut into.columns[at];
            match level {
                _ if column.level == Level::Row => {
                    for tile in &tiles {
                        let values = column.encode(tile.slice.decode(at)?)?;
                        show(&tile.slice, at, column, &values)?;
                        column.scatter(&values, tile.places());
                    }
                }
                Level::Tick => {
                    column.level = level;
                    for tile in &tiles {
                        let values = column.encode(tile.slice.tile().column(at)?.gather(None)?)?;
                        show(&tile.slice, at, column, &values)?;
                        column.append(&values);
                    }
                }
                Level::Series => {
                    let values = column.encode(self.shared_column(at)?.gather(Some(&series))?)?;
                    column.level = level;
                    column.append(&values);
                }
                Level::Constant | Level::Row => {
                    let value = column.encode(self.shared_column(at)?.gather(None)?)?;
                    into.add_constant(at, &value, (series.len(), ticks), 0..0);
                }
            }
        }
        for at in self.head.levels.len()..into.columns.len() {
            let places = Vec::from_iter(tiles.iter().flat_map(Placed::places));
            into.add_constant(at, &Encoded::one_null(), (series.len(), ticks), places.into_iter());
        }
        self.put_in_order(pairs, into)
    }

    /// Gives the rows of each wanted batch their places, and points those to their series and ticks.
    /// It also returns the series that any of them may have.
    fn place_by_tick(
        self: &Arc<Self>,
        pairs: &[(usize, usize)],
        into: &mut Batches,
    ) -> Result<(Vec<Placed>, Range<u32>)> {
        // This comes first, while all rows point to values that the columns have.
        for (at, &level) in self.head.levels.iter().enumerate() {
            if into.columns[at].level.with(level) == Level::Row {
                into.spread_to_rows(at);
            }
        }
        let mut free = vec![None; self.head.batches];
        for &(from, to) in pairs {
            *free.get_mut(from).ok_or_else(misfit)? = Some(into.ranges[to].clone());
        }
        let is_wanted: Vec<bool> = free.iter().map(Option::is_some).collect();
        let tiles = Tile::all_of(self, Some(&is_wanted), &[])?.into_iter();
        let slices: Vec<Slice> =
            tiles.map(|mut it| it.next_slice(usize::MAX)).collect::<Result<_>>()?;
        let first = slices.iter().filter_map(|it| it.series().first()).min().copied().unwrap_or(0);
        let last = slices.iter().filter_map(|it| it.series().last()).max().copied().unwrap_or(0);

        let Batches { by_series, by_tick, .. } = into;
        let mut placed = Vec::new();
        // Tiles are in order of time, and so are the ticks of one batch within a tile.
        for slice in slices {
            let ticks = slice.tile().head().batches.iter().zip(slice.tile().lengths(Axis::Tick)?);
            let (mut next, mut ends) = (Vec::new(), Vec::new());
            for (&batch, &rows) in ticks {
                let own = match &mut free[batch as usize] {
                    Some(free) if free.len() < rows as usize => return Err(misfit()),
                    Some(free) => {
                        free.start += rows as usize;
                        free.start - rows as usize..free.start
                    }
                    None => 0..0,
                };
                next.push(own.start as u32);
                ends.push(own.end as u32);
                by_tick.of_row[own].fill(by_tick.length as u32);
                by_tick.length += 1;
            }
            let shift = (by_series.length as u32).wrapping_sub(first);
            let places = deal(&slice, slice.ticks()?, &mut next, &mut by_series.of_row, shift);
            placed.push(Placed {
                slice,
                places: places.filter(|_| next == ends).ok_or_else(misfit)?,
            });
        }
        by_series.length += (last + 1 - first) as usize;
        free.iter()
            .flatten()
            .all(Range::is_empty)
            .then_some((placed, first..last + 1))
            .ok_or_else(misfit)
    }

    /// Moves the rows of the batches that were sent in another order than by tick.
    fn put_in_order(&self, pairs: &[(usize, usize)], into: &mut Batches) -> Result<()> {
        let orders = self.read(&self.head.orders)?;
        let orders = Order::of_each(&orders, self.head.batches)?;
        for &(from, to) in pairs {
            let rows = into.ranges[to].clone();
            let mut times = Vec::new();
            if let Some(column) = orders[from].time_column() {
                if !into.columns.get(column).is_some_and(CodeColumn::is_integer) {
                    return Err(corrupt("its order has no times"));
                }
                times =
                    into.gather(column, &Vec::from_iter(rows.start as u32..rows.end as u32)).codes;
            }
            let series = &into.by_series.of_row[rows.clone()];
            if let Some(positions) = orders[from].positions(series, &times)? {
                into.reorder(rows, &positions);
            }
        }
        Ok(())
    }
}

/// Gives each row of a slice the `next` place of its tick, and notes its series there, with `shift` added.
#[inline(never)]
fn deal(
    slice: &Slice,
    ticks: &[u32],
    next: &mut [u32],
    series_of_place: &mut [u32],
    shift: u32,
) -> Option<Vec<u32>> {
    let mut places = ticks.to_vec();
    let mut rest = &mut places[..];
    for (series, &rows) in slice.series().iter().zip(slice.entries().counts()) {
        let series = series.wrapping_add(shift);
        for place in rest.split_off_mut(..rows as usize)? {
            let next = next.get_mut(*place as usize)?;
            *place = *next;
            *next += 1;
            *series_of_place.get_mut(*place as usize)? = series;
        }
    }
    Some(places)
}

fn misfit() -> Error {
    corrupt("a batch has another number of rows than it should")
}
