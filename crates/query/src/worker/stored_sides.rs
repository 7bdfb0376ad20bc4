//! Picks out of a stored side the rows that another node [fetches](crate::tree::side_share).

use std::sync::Arc;

use arrow::array::{BooleanArray, BooleanBufferBuilder};
use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, Expression, Tile};
use tallyfold_model::Result;

use crate::fingerprint;

/// The keys whose rows another worker wants.
#[derive(Clone)]
pub struct WantedKeys {
    fingerprints: Arc<RoaringBitmap>,
    /// The key's column, if it is one of whole numbers.
    integers: Option<usize>,
    condition: Condition,
}

impl WantedKeys {
    pub fn new(key: Expression, is_integer: bool, encoded: &[u8]) -> Result<Self> {
        let fingerprints = Arc::new(RoaringBitmap::from_iter(fingerprint::decode(encoded)?));
        let (wanted, integers) = (fingerprints.clone(), key.as_column().filter(|_| is_integer));
        // Most rows are not wanted, and one bit tells that sooner than a search of the set does.
        let bits = (32 * wanted.len() as usize).next_power_of_two();
        let mut may_be_wanted = BooleanBufferBuilder::new(bits);
        may_be_wanted.append_n(bits, false);
        wanted.iter().for_each(|it| may_be_wanted.set_bit(it as usize & (bits - 1), true));
        let may_be_wanted = may_be_wanted.finish();
        let is_wanted =
            move |it: u32| may_be_wanted.value(it as usize & (bits - 1)) && wanted.contains(it);
        let test = Expression::new(key.columns().to_vec(), move |columns, rows| {
            let keys = key.apply(columns, rows)?;
            let are_wanted = fingerprint::of_column(&keys).map(&is_wanted);
            Ok(Arc::new(BooleanArray::from(Vec::from_iter(are_wanted))))
        });
        Ok(Self { fingerprints, integers, condition: Condition::new(test) })
    }

    /// Leaves a tile only the wanted rows. Small ids are their own fingerprints, so its zone map may
    /// show that it has none.
    pub fn narrow(&self, tile: &mut Tile) {
        let ids = self.integers.and_then(|column| tile.range_of(column)).and_then(|range| {
            Some(u32::try_from(*range.start()).ok()?..=u32::try_from(*range.end()).ok()?)
        });
        match ids.is_some_and(|ids| self.fingerprints.range_cardinality(ids) == 0) {
            true => tile.finish(),
            false => tile.require(self.condition.clone()),
        }
    }
}
