//! Grouping sets: each row counts in one group of each set, and all those groups are in one table.
//!
//! A group's first key is the number of its set, and the keys that the set leaves out are NULL. So
//! merging, spilling and caching treat these groups like any others.
//!
//! A tile is read once, and folded once for each set that no other contains. The sets that such a one
//! contains are merged from its groups. `ROLLUP` and `CUBE` therefore fold each row once.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, BooleanArray, Int32Array, new_null_array},
    buffer::BooleanBuffer,
    compute::nullif,
};
use tallyfold_codec::Expression;
use tallyfold_model::Result;
use tallyfold_sql::GroupingSet;

use super::{CellTypes, Cells};

/// The grouping sets of a fragment. A plain `GROUP BY` has none.
#[derive(Clone, Default)]
pub struct GroupingSets(Arc<[GroupingSet]>);

/// One fold of a tile.
pub struct Pass {
    /// The keys of its set, with constants for the set's number and for those that it leaves out.
    pub keys: Vec<Expression>,
    /// The numbers of its own set and of those that are merged from it.
    pub sets: Vec<usize>,
}

impl GroupingSets {
    pub fn new(sets: &[GroupingSet]) -> Self {
        Self(sets.into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Calls `take` with the keys that some rows have in each set. Without sets, it passes them on once.
    pub fn for_each(
        &self,
        keys: &[ArrayRef],
        mut take: impl FnMut(&[ArrayRef]) -> Result<()>,
    ) -> Result<()> {
        if self.is_empty() {
            return take(keys);
        }
        (0..self.0.len()).try_for_each(|set| take(&self.keys_in(set, keys)))
    }

    /// The numbers of the sets that have no keys, and so have a group even of no rows.
    pub fn grand_totals(&self, key_count: usize) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(move |&set| self.0[set].left_out.len() + 1 == key_count)
    }

    /// The folds that make all the sets. `keys` are the fragment's.
    pub fn passes(&self, keys: &[Expression], types: &CellTypes) -> Vec<Pass> {
        let mut finest_first = Vec::from_iter(0..self.0.len());
        finest_first.sort_by_key(|&set| self.0[set].left_out.len());
        let mut passes: Vec<Pass> = Vec::new();
        for set in finest_first {
            let left_out = &self.0[set].left_out;
            // The last that contains it has the fewest keys.
            match passes.iter_mut().rfind(|it| self.0[it.sets[0]].left_out.is_subset(left_out)) {
                Some(pass) => pass.sets.push(set),
                None => {
                    passes.push(Pass { keys: self.expressions(set, keys, types), sets: vec![set] })
                }
            }
        }
        passes
    }

    /// Merges the groups of a pass into those of all its sets.
    pub fn merge(&self, pass: &Pass, finest: &Cells, into: &mut Cells) -> Result<()> {
        let groups = Vec::from_iter(0..finest.keys().len());
        let keys = finest.keys().columns(&groups)?;
        for &set in &pass.sets {
            into.merge_under(&self.keys_in(set, &keys), finest.states(), &groups)?;
        }
        Ok(())
    }

    fn keys_in(&self, set: usize, keys: &[ArrayRef]) -> Vec<ArrayRef> {
        // A new array of NULL texts has no buffer, and `memcmp` is very slow on its dangling pointer.
        let hidden = |key: &ArrayRef| {
            let everywhere = BooleanArray::new(BooleanBuffer::new_set(key.len()), None);
            nullif(key, &everywhere).expect("the two have one length")
        };
        let key = |(at, key): (usize, &ArrayRef)| match at {
            0 => set_numbers(set, key.len()),
            _ if self.0[set].left_out.contains(&at) => hidden(key),
            _ => key.clone(),
        };
        keys.iter().enumerate().map(key).collect()
    }

    fn expressions(&self, set: usize, keys: &[Expression], types: &CellTypes) -> Vec<Expression> {
        let mut keys = keys.to_vec();
        keys[0] = Expression::new(Vec::new(), move |_, rows| Ok(set_numbers(set, rows)));
        for &at in &self.0[set].left_out {
            let of = types.keys[at].clone();
            keys[at] = Expression::new(Vec::new(), move |_, rows| Ok(new_null_array(&of, rows)));
        }
        keys
    }
}

fn set_numbers(set: usize, rows: usize) -> ArrayRef {
    Arc::new(Int32Array::from_value(set as i32, rows))
}
