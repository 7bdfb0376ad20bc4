//! Passes over the series of a tile whose keys have had a better row than any that the tile can hold.
//!
//! A scan for each meter's last reading begins with the newest tiles. Of the older ones it then reads only the
//! list of their meters.

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Best, Expression, Level, Slice, Tile};
use tallyfold_model::Result;

use super::Keys;

/// For each key, how good its best row has been.
pub struct BestSoFar {
    columns: Vec<Expression>,
    best: Best,
    keys: Keys,
    merits: Vec<i64>,
}

impl BestSoFar {
    /// `None` unless one row is wanted for each key, and the keys are plain columns with these types.
    pub fn new(columns: &[Expression], types: &[DataType], best: Best) -> Result<Option<Self>> {
        let are_plain = !columns.is_empty() && columns.iter().all(|it| it.as_column().is_some());
        let keys = (are_plain && best.rows == 1).then(|| Keys::new(types)).transpose()?;
        Ok(keys.map(|keys| Self { columns: columns.to_vec(), best, keys, merits: Vec::new() }))
    }

    pub fn heap_bytes(&self) -> usize {
        self.keys.heap_bytes() + self.merits.capacity() * size_of::<i64>()
    }

    /// Whether a tile's series each have one key.
    pub fn suits(&self, tile: &Tile) -> bool {
        self.columns.iter().all(|key| matches!(tile.level(key), Level::Constant | Level::Series))
    }

    /// Drops the series that cannot win from a tile that it suits, and of which no row has been taken.
    pub fn narrow(&self, tile: &mut Tile) -> Result<()> {
        let Some(range) = tile.range_of(self.best.column) else { return Ok(()) };
        let reach = self.best.merit(*range.start()).max(self.best.merit(*range.end()));
        tile.retain_series(&self.columns, |keys: &[ArrayRef]| {
            let known = self.keys.search(keys)?.into_iter();
            Ok(known.map(|key| key.is_none_or(|key| self.merits[key] <= reach)).collect())
        })
    }

    /// Takes note of rows from a tile that it suits.
    pub fn note(&mut self, slice: &Slice) -> Result<()> {
        let Some((mut values, None)) = slice.integers(self.best.column)? else { return Ok(()) };
        let keys = self.columns.iter().map(|key| slice.entries().evaluate(key));
        let keys = self.keys.number_coded(keys.collect::<Result<_>>()?)?;
        self.merits.resize(self.keys.len(), i64::MIN);
        for (key, &count) in keys.into_iter().zip(slice.entries().counts()) {
            let own;
            (own, values) = values.split_at(count as usize);
            self.merits[key] =
                own.iter().fold(self.merits[key], |most, &it| most.max(self.best.merit(it)));
        }
        Ok(())
    }
}
