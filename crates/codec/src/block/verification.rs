//! Compares what a block says about its rows with those rows. A scan takes the zone maps, the totals
//! and the keys in place of the rows, so it is not enough that the rows come back.

use std::sync::Arc;

use tallyfold_model::Result;

use super::{
    Axis, Batches, BlockReader, Level, SUMMABLE_BITS, Total, Totals, Zone,
    codes::{CodeColumn, Encoded},
    write::key_hashes,
};
use crate::{scan::Slice, unpacked::bounds};

impl BlockReader {
    /// [Restores](Self::restore) all its batches into space that is still empty, and says whether all
    /// its zone maps and stored totals are true of their rows.
    pub fn read_back(self: &Arc<Self>, into: &mut Batches) -> Result<bool> {
        assert_eq!(into.width(), 0, "no batch has been filled in");
        let (pairs, mut is_true) = (Vec::from_iter((0..into.ranges.len()).zip(0..)), true);
        self.restore_and_show(&pairs, into, |slice, at, column, values| {
            is_true &= is_true_of(slice, at, column, values)?;
            Ok(())
        })?;
        Ok(is_true && pairs.len() == self.batches())
    }

    /// What [`Block::keys`](super::Block::keys) must list for a column, unless it cannot be indexed.
    /// The block must have been opened with [`Self::untyped`].
    pub fn key_hashes(&self, at: usize) -> Result<Option<Vec<u64>>> {
        if !self.head.levels.get(at).is_some_and(|level| level.is_shared_by_tiles()) {
            return Ok(None);
        }
        let mut column = CodeColumn::new(self.types[at].clone());
        let values = column.encode(self.shared_column(at)?.gather(None)?)?;
        Ok(key_hashes(at, &column, &values))
    }
}

/// The totals of one series or one tick. They share no code with those that were written.
#[derive(Clone, Copy)]
struct Tally {
    least: i64,
    greatest: i64,
    sum: i64,
    count: u32,
    squares: u128,
}

impl Tally {
    const EMPTY: Self = Self { least: i64::MAX, greatest: i64::MIN, sum: 0, count: 0, squares: 0 };

    #[inline(always)]
    fn add(&mut self, value: i64) {
        (self.least, self.greatest) = (self.least.min(value), self.greatest.max(value));
        (self.sum, self.count) = (self.sum.wrapping_add(value), self.count + 1);
        self.squares = self.squares.wrapping_add((i128::from(value) * i128::from(value)) as u128);
    }

    /// The bounds of an empty set mean nothing. Sums must be of values that cannot make them overflow.
    fn agrees_with(&self, stored: &Totals, set: usize) -> bool {
        let is = |all: &[i64], own: i64| all.get(set).is_none_or(|&stored| stored == own);
        let is_summable =
            || self.least >> SUMMABLE_BITS >= -1 && self.greatest >> SUMMABLE_BITS <= 0;
        stored.counts[set] == self.count
            && (self.count == 0
                || is(&stored.least, self.least) && is(&stored.greatest, self.greatest))
            && (stored.sums.is_empty() || is(&stored.sums, self.sum) && is_summable())
            && stored.squares.get(set).is_none_or(|&stored| stored == self.squares)
    }
}

/// Whether what a tile says of a column is true of its `values`. `slice` has all the tile's rows.
fn is_true_of(slice: &Slice, at: usize, column: &CodeColumn, values: &Encoded) -> Result<bool> {
    let (tile, zone) = (slice.tile(), &slice.tile().head().columns[at].zone);
    let stored = [Axis::Series, Axis::Tick].map(|axis| {
        // The sums come along with the squares.
        let sums =
            if tile.has_totals(at, axis, Total::Squares) { Total::Squares } else { Total::Sum };
        let stored = [sums, Total::Bounds].into_iter().filter(|&it| tile.has_totals(at, axis, it));
        stored.map(|wanted| tile.totals(at, axis, wanted)).collect::<Option<Vec<_>>>()
    });
    let [Some(of_series), Some(of_ticks)] = stored else { return Ok(false) };
    let stored = [of_series, of_ticks];
    if zone.as_ref().is_some_and(|zone| !column.is_integer() || !encloses(zone, values)) {
        return Ok(false);
    } else if stored.iter().all(Vec::is_empty) {
        return Ok(true);
    } else if !column.is_integer() || tile.level(at) != Level::Row {
        return Ok(false);
    }
    let mut by_tick = vec![Tally::EMPTY; tile.head().batches.len()];
    let rows = (&values.codes[..], slice.ticks()?);
    let by_series = match (tile.lengths(Axis::Series)?, &values.nulls) {
        (lengths, None) => tally(rows, lengths, &mut by_tick, |_| true),
        (lengths, Some(nulls)) => tally(rows, lengths, &mut by_tick, |row| nulls.is_valid(row)),
    };
    Ok(stored.iter().zip([by_series, by_tick]).all(|(stored, found)| {
        stored
            .iter()
            .all(|stored| found.iter().enumerate().all(|(set, it)| it.agrees_with(stored, set)))
    }))
}

/// Tallies some rows by their ticks, and returns the tallies of their series, which have these `lengths`.
#[inline(never)]
fn tally(
    (values, ticks): (&[i64], &[u32]),
    lengths: &[u32],
    by_tick: &mut [Tally],
    is_valid: impl Fn(usize) -> bool,
) -> Vec<Tally> {
    let (mut by_series, mut rows) = (Vec::with_capacity(lengths.len()), 0..0);
    for &length in lengths {
        rows = rows.end..rows.end + length as usize;
        let mut own = Tally::EMPTY;
        for (row, (&value, &tick)) in
            rows.clone().zip(values[rows.clone()].iter().zip(&ticks[rows.clone()]))
        {
            if is_valid(row) {
                own.add(value);
                by_tick[tick as usize].add(value);
            }
        }
        by_series.push(own);
    }
    by_series
}

fn encloses(zone: &Zone, Encoded { codes, nulls }: &Encoded) -> bool {
    match nulls {
        None => {
            let (least, greatest) = bounds(codes);
            *zone.values.start() <= least && greatest <= *zone.values.end()
        }
        Some(nulls) => {
            zone.has_nulls && nulls.valid_indices().all(|row| zone.values.contains(&codes[row]))
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};
    use bytes::Bytes;

    use super::{super::head::Head, *};
    use crate::{BatchMetadata, Block, Writer};

    #[test]
    fn a_wrong_total_under_a_good_checksum_is_found() {
        let space = || Batches::new(vec![BatchMetadata { rows: 40, times: None }; 40]).unwrap();
        let mut batches = space();
        for batch in 0..40 {
            let meters = (0..40).map(|row| row * 7_654_321 % 40_000_000).collect();
            let readings = (0..40).map(|row| (batch * 40 + row) * 37 % 101).collect();
            let columns =
                [meters, readings].map(|it: Vec<i64>| Arc::new(Int64Array::from(it)) as ArrayRef);
            let mut out = Writer::new();
            out.columns(40, &columns).unwrap();
            batches.fill_from_copy(batch as usize, &out.into_bytes()).unwrap();
        }
        let block = Block::write(&batches, 10_000).unwrap();
        for which in 0..5 {
            let (mut head, mut body) = (Head::read(&block.head).unwrap(), block.body.to_vec());
            let column = &mut head.tiles[0].columns[1];
            let (series, ticks) = (&mut column.by_series, &mut column.by_tick);
            let parts = [
                &mut series.sums,
                &mut series.squares,
                &mut ticks.bounds,
                &mut ticks.sums,
                &mut ticks.squares,
            ];
            body[parts[which].range.end - 2] ^= 1;
            parts[which].checksum = crc32c::crc32c(&body[parts[which].range.clone()]);
            let reader = BlockReader::untyped(&head.write(), Arc::new(Bytes::from(body))).unwrap();
            assert_eq!(reader.read_back(&mut space()), Ok(false), "{which}");
        }
    }
}
