//! Distinct values as a bitmap, for a worker that has numbered all the values of a column.
//!
//! A district's meters were numbered together, so an hour's set of them is a few runs: exact, and
//! far smaller than a sketch. The numbers mean nothing on another node, and never travel.
//!
//! In a long scan a value comes again and again, nearly always in the same group. Remembering the
//! last group of each number turns those rows away for a tenth of what the bitmap would take.

use arrow::{
    array::{Array, AsArray},
    datatypes::UInt32Type,
};
use roaring::RoaringBitmap;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

/// What a bitmap's containers take besides their values.
const CONTAINER_BYTES: usize = 32;
/// Rows that are added singly before groups are remembered: fewer would not repay the memory.
const REMEMBER_FROM_ROWS: usize = 1 << 13;
/// Nor would numbers that are this many times more than the rows.
const NUMBERS_PER_ROW: usize = 32;
/// So many first rows of one group are added as they come.
const FEWEST_ALIKE_ROWS: usize = 64;

/// A set of numbers for each group.
#[derive(Default)]
pub struct Members {
    sets: Vec<RoaringBitmap>,
    owned_bytes: usize,
    /// How many rows have been added singly.
    single_rows: usize,
    /// For some numbers, one more than a group that has it, or else 0.
    last_groups: Vec<u16>,
}

impl Members {
    pub fn of(&self, group: usize) -> &RoaringBitmap {
        &self.sets[group]
    }

    pub fn grow(&mut self, groups: usize) {
        self.sets.resize_with(groups, RoaringBitmap::new);
    }

    pub fn heap_bytes(&self) -> usize {
        self.sets.capacity() * size_of::<RoaringBitmap>()
            + self.owned_bytes
            + self.last_groups.capacity() * size_of::<u16>()
    }

    pub fn bytes_of(&self, group: usize) -> usize {
        size_of::<RoaringBitmap>() + owned_bytes(&self.sets[group])
    }

    pub fn write(&self, groups: &[usize], out: &mut Writer) -> Result<()> {
        let mut bytes = Vec::new();
        for &group in groups {
            // Numbers that were added one by one are still single bits, however they run.
            let mut set = self.sets[group].clone();
            set.optimize();
            set.serialize_into(&mut bytes)?;
        }
        out.bytes(&bytes);
        Ok(())
    }

    pub fn read(groups: usize, input: &mut Reader) -> Result<Self> {
        let mut bytes = input.bytes()?;
        let sets = (0..groups).map(|_| RoaringBitmap::deserialize_from(&mut bytes));
        let sets = sets.collect::<Result<Vec<_>, _>>()?;
        Ok(Self { owned_bytes: sets.iter().map(owned_bytes).sum(), sets, ..Self::default() })
    }

    /// Gives the number in row i to group `groups[i]`, unless it is NULL.
    pub fn add(&mut self, groups: &[usize], numbers: &dyn Array) {
        let values = numbers.as_primitive::<UInt32Type>().values();
        // A batch's rows mostly share a group and are numbered in a row. Only its corrections need sorting.
        let first = groups.first().filter(|_| numbers.null_count() == 0);
        let alike = first.map_or(0, |first| groups.iter().take_while(|&it| it == first).count());
        if self.single_rows < REMEMBER_FROM_ROWS && alike >= FEWEST_ALIKE_ROWS {
            let (own, rest) = (&values[..alike], numbers.slice(alike, groups.len() - alike));
            self.insert(groups[0], own);
            return self.add_mixed(&groups[alike..], &rest);
        }
        self.add_mixed(groups, numbers);
    }

    fn add_mixed(&mut self, groups: &[usize], numbers: &dyn Array) {
        let values = numbers.as_primitive::<UInt32Type>().values();
        if self.single_rows >= REMEMBER_FROM_ROWS {
            let end = values.iter().max().map_or(0, |&last| last as usize + 1);
            let end = end.min(self.single_rows * NUMBERS_PER_ROW);
            self.last_groups.resize(end.max(self.last_groups.len()), 0);
        }
        let mut news: Vec<(usize, u32)> = Vec::new();
        let mut note_rows = |(start, end): (usize, usize)| {
            let rows = groups[start..end].iter().copied().zip(values[start..end].iter().copied());
            news.extend(rows.filter(|&(group, number)| {
                let last = self.last_groups.get_mut(number as usize);
                let known = last.zip(u16::try_from(group + 1).ok());
                known.is_none_or(|(last, mark)| std::mem::replace(last, mark) != mark)
            }));
        };
        match numbers.nulls() {
            Some(nulls) => nulls.valid_slices().for_each(note_rows),
            None => note_rows((0, groups.len())),
        }
        // Each change of a set costs as much as many numbers, so mixed groups are sorted out first.
        news.sort_by_key(|&(group, _)| group);
        let numbers: Vec<u32> = news.iter().map(|&(_, number)| number).collect();
        let mut rest = &numbers[..];
        for run in news.chunk_by(|a, b| a.0 == b.0) {
            let own;
            (own, rest) = rest.split_at(run.len());
            self.insert(run[0].0, own);
        }
    }

    fn insert(&mut self, group: usize, numbers: &[u32]) {
        let mut singles = Vec::new();
        self.change(group, |set| {
            for stretch in numbers.chunk_by(|a, b| a + 1 == *b) {
                match *stretch {
                    [first, _, _, .., last] => _ = set.insert_range(first..=last),
                    _ => singles.extend(stretch.iter().copied()),
                }
            }
            // Each number that comes out of order would shift all the greater ones of a sparse set.
            match singles.len() < FEWEST_ALIKE_ROWS {
                true => set.extend(&singles),
                false => {
                    singles.sort_unstable();
                    *set |= RoaringBitmap::from_iter(&singles);
                }
            }
        });
        self.single_rows += singles.len();
    }

    pub fn include(&mut self, group: usize, more: &RoaringBitmap) {
        self.change(group, |set| *set |= more);
    }

    pub fn exclude(&mut self, group: usize, known: &RoaringBitmap) {
        self.last_groups.clear();
        // To subtract a large set directly would visit each of its runs.
        self.change(group, |set| *set -= &*set & known);
    }

    pub fn clear(&mut self, group: usize) {
        self.last_groups.clear();
        self.change(group, RoaringBitmap::clear);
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

#[cfg(test)]
mod tests {
    use arrow::array::UInt32Array;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn a_long_scan_gives_each_group_just_its_numbers() {
        const GROUPS: [usize; 5] = [0, 1, 65_534, 65_535, 65_536];
        let (mut members, mut expected) = (Members::default(), vec![RoaringBitmap::new(); 65_537]);
        members.grow(expected.len());
        for batch in 0..40u64 {
            let chances = (0..2000).map(|row| xxh3_64(&(batch << 32 | row).to_le_bytes()));
            let rows = chances.enumerate().map(|(row, chance)| {
                let number = (chance >> 32) as u32 % if chance % 50 == 1 { 1 << 30 } else { 9000 };
                (GROUPS[row / 70 % 5], (chance % 50 > 0 || batch % 2 == 0).then_some(number))
            });
            let (groups, numbers): (Vec<_>, Vec<_>) = rows.unzip();
            groups.iter().zip(&numbers).for_each(|(&group, &it)| expected[group].extend(it));
            members.add(&groups, &UInt32Array::from(numbers));
        }
        assert!(members.sets == expected && !members.last_groups.is_empty());
    }
}
