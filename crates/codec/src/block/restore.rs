//! Turns tiles back into batches, each with its rows in the order in which they were sent.

use std::{iter, sync::Arc};

use tallyfold_model::Result;

use super::{Axis, Batches, BlockReader, Level, order::Order, write::starts_of};
use crate::{
    corrupt,
    scan::{Slice, Tile},
};

/// The wanted rows of one tile, with the place of each among the wanted batches' sorted rows.
struct Placed {
    slice: Slice,
    places: Vec<u32>,
}

impl BlockReader {
    /// For each pair, fills the second batch of `into` from the first batch of this block.
    /// The block must have been opened with [`Self::untyped`].
    pub fn restore(self: &Arc<Self>, pairs: &[(usize, usize)], into: &mut Batches) -> Result<()> {
        let starts = starts_of(pairs.iter().map(|&(_, to)| into.ranges[to].len() as u32));
        let (tiles, series) = self.place_rows(pairs, &starts)?;

        let orders = self.read(&self.head.orders)?;
        let orders = Order::of_each(&orders, self.head.batches)?;
        let mut targets = Vec::with_capacity(series.len());
        for (&(from, to), &[start, end]) in pairs.iter().zip(starts.array_windows()) {
            let first = into.ranges[to].start as u32;
            match orders[from].positions(&series[start as usize..end as usize])? {
                Some(positions) => targets.extend(positions.iter().map(|at| first + at)),
                None => targets.extend(first..first + (end - start)),
            }
        }

        let target = |place: &u32| targets[*place as usize] as usize;
        let all_targets = targets.iter().map(|&row| row as usize);
        for (at, column) in into.columns_of(&self.types)?.iter_mut().enumerate() {
            let level = self.head.levels[at];
            if level.is_shared_by_tiles() {
                let values = column.encode(self.shared_column(at)?)?;
                let of_series = series.iter().map(|&series| series as usize);
                match level {
                    Level::Constant => column.fill(&values, iter::repeat(0).zip(all_targets.clone())),
                    _ => column.fill(&values, of_series.zip(all_targets.clone())),
                }
                continue;
            }
            for Placed { slice, places } in &tiles {
                let targets = places.iter().map(target);
                if level == Level::Tick {
                    let values = column.encode(slice.tile().column(at)?)?;
                    let ticks = slice.ticks()?.iter().map(|&tick| tick as usize);
                    column.fill(&values, ticks.zip(targets));
                } else {
                    let values = column.encode(&slice.decode(at)?)?;
                    column.fill(&values, targets.enumerate());
                }
            }
        }
        Ok(())
    }

    /// Lays the wanted batches end to end from `starts`, each by tick and then by series.
    /// Returns their rows in each tile, and the series at each place.
    fn place_rows(
        self: &Arc<Self>,
        pairs: &[(usize, usize)],
        starts: &[u32],
    ) -> Result<(Vec<Placed>, Vec<u32>)> {
        let misfit = || corrupt("a batch has another number of rows than it should");
        let mut free = vec![None; self.head.batches];
        for (&(from, _), &[start, end]) in pairs.iter().zip(starts.array_windows()) {
            *free.get_mut(from).ok_or_else(misfit)? = Some(start..end);
        }
        let is_wanted: Vec<bool> = free.iter().map(Option::is_some).collect();
        let mut series = vec![0; starts[pairs.len()] as usize];
        let mut tiles = Vec::new();
        // Tiles are in order of time, and so are the ticks of one batch within a tile.
        for mut tile in Tile::all_of(self, Some(&is_wanted), &[])? {
            let slice = tile.next_slice(usize::MAX)?;
            let ticks = slice.tile().head().batches.iter().zip(slice.tile().lengths(Axis::Tick)?);
            let mut room = Vec::new();
            for (&batch, &rows) in ticks {
                room.push(match &mut free[batch as usize] {
                    Some(free) if free.len() < rows as usize => return Err(misfit()),
                    Some(free) => {
                        free.start += rows;
                        free.start - rows..free.start
                    }
                    None => 0..0,
                });
            }
            let mut places = vec![0; slice.rows()];
            let rows = slice.ticks()?.iter().zip(slice.series_of_rows());
            for (place, (&tick, its_series)) in places.iter_mut().zip(rows) {
                *place = room[tick as usize].next().ok_or_else(misfit)?;
                series[*place as usize] = its_series;
            }
            tiles.push(Placed { slice, places });
        }
        let placed: usize = tiles.iter().map(|tile| tile.places.len()).sum();
        (placed == series.len()).then_some((tiles, series)).ok_or_else(misfit)
    }
}
