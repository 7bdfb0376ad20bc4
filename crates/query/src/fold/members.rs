//! Distinct values as a bitmap, for a worker that has numbered all the values of a column.
//!
//! A district's meters were numbered together, so an hour's set of them is a few runs: exact, and
//! far smaller than a sketch. The numbers mean nothing on another node, and never travel.

use arrow::{
    array::{Array, AsArray},
    datatypes::UInt32Type,
};
use roaring::RoaringBitmap;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

/// What a bitmap's containers take besides their values.
const CONTAINER_BYTES: usize = 32;

/// A set of numbers for each group.
#[derive(Default)]
pub struct Members {
    sets: Vec<RoaringBitmap>,
    owned_bytes: usize,
}

impl Members {
    pub fn of(&self, group: usize) -> &RoaringBitmap {
        &self.sets[group]
    }

    pub fn grow(&mut self, groups: usize) {
        self.sets.resize_with(groups, RoaringBitmap::new);
    }

    pub fn heap_bytes(&self) -> usize {
        self.sets.capacity() * size_of::<RoaringBitmap>() + self.owned_bytes
    }

    pub fn bytes_of(&self, group: usize) -> usize {
        size_of::<RoaringBitmap>() + owned_bytes(&self.sets[group])
    }

    pub fn write(&self, groups: &[usize], out: &mut Writer) -> Result<()> {
        let mut bytes = Vec::new();
        groups.iter().try_for_each(|&group| self.sets[group].serialize_into(&mut bytes))?;
        out.bytes(&bytes);
        Ok(())
    }

    pub fn read(groups: usize, input: &mut Reader) -> Result<Self> {
        let mut bytes = input.bytes()?;
        let sets = (0..groups).map(|_| RoaringBitmap::deserialize_from(&mut bytes));
        let sets = sets.collect::<Result<Vec<_>, _>>()?;
        Ok(Self { owned_bytes: sets.iter().map(owned_bytes).sum(), sets })
    }

    /// Gives the number in row i to group `groups[i]`, unless it is NULL.
    pub fn add(&mut self, groups: &[usize], numbers: &dyn Array) {
        let values = numbers.as_primitive::<UInt32Type>().values();
        let mut add_rows = |(mut start, end): (usize, usize)| {
            for run in groups[start..end].chunk_by(|a, b| a == b) {
                let stretches = values[start..][..run.len()].chunk_by(|a, b| a + 1 == *b);
                self.change(run[0], |set| {
                    for stretch in stretches {
                        match *stretch {
                            [first, _, _, .., last] => _ = set.insert_range(first..=last),
                            _ => stretch.iter().for_each(|&number| _ = set.insert(number)),
                        }
                    }
                });
                start += run.len();
            }
        };
        match numbers.nulls() {
            Some(nulls) => nulls.valid_slices().for_each(add_rows),
            None => add_rows((0, groups.len())),
        }
    }

    pub fn include(&mut self, group: usize, more: &RoaringBitmap) {
        self.change(group, |set| *set |= more);
    }

    fn change(&mut self, group: usize, change: impl FnOnce(&mut RoaringBitmap)) {
        let set = &mut self.sets[group];
        let before = owned_bytes(set);
        change(set);
        self.owned_bytes = self.owned_bytes + owned_bytes(set) - before;
    }
}

fn owned_bytes(set: &RoaringBitmap) -> usize {
    if set.is_empty() { 0 } else { set.serialized_size() + CONTAINER_BYTES }
}
