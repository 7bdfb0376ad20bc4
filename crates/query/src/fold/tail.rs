//! The rows of small groups, kept beside their states in case they are the smaller of the two.
//!
//! Every row is folded. A group's rows are kept as well, until it has more than a limit: it is then
//! *hot*, and only its states can be sent. The table of groups is there anyway, so a counter in it
//! finds the hot keys exactly, and more cheaply than a sketch would.

use arrow::{
    array::{ArrayRef, UInt32Array},
    compute::take_arrays,
};
use hashbrown::HashMap;
use tallyfold_model::Result;

use super::{concat_rows, pick_all};
use crate::error::OrModelError;

/// The count of a group that has rows which were never seen here.
const HOT: u32 = u32::MAX;
/// Fewer rows cost too little to be worth a review.
const FIRST_REVIEW_ROWS: usize = 16_384;
/// About what a kept row takes in memory.
const ROW_BYTES: usize = 24;

pub struct Tail {
    most_rows: u32,
    /// How many rows each group has had.
    counts: Vec<u32>,
    /// Rows, by column, with the group of each. Some of those groups have since grown hot.
    kept: Vec<(Vec<ArrayRef>, Vec<u32>)>,
    kept_bytes: usize,
    rows_until_review: usize,
}

impl Default for Tail {
    fn default() -> Self {
        let (counts, kept, rows_until_review) = (Vec::new(), Vec::new(), FIRST_REVIEW_ROWS);
        Self { most_rows: HOT - 1, counts, kept, kept_bytes: 0, rows_until_review }
    }
}

impl Tail {
    pub fn most_rows(&self) -> u32 {
        self.most_rows
    }

    /// How many rows a group has, if they are all here.
    pub fn rows_in(&self, group: usize) -> Option<u32> {
        self.counts.get(group).copied().filter(|count| (1..=self.most_rows).contains(count))
    }

    pub fn heap_bytes(&self) -> usize {
        self.counts.capacity() * size_of::<u32>() + self.kept_bytes
    }

    pub fn bytes_of(&self, group: usize) -> usize {
        self.rows_in(group).map_or(0, |rows| rows as usize * ROW_BYTES)
    }

    /// Whether the rows have doubled since the limit was last set.
    pub fn is_due(&self) -> bool {
        self.rows_until_review == 0
    }

    pub fn grow(&mut self, groups: usize) {
        self.counts.resize(groups, 0);
    }

    /// For groups that have taken in states.
    pub fn make_hot(&mut self, groups: impl Iterator<Item = usize>) {
        groups.for_each(|group| self.counts[group] = HOT);
    }

    /// Whether any of some groups would still be small after so many more rows.
    pub fn would_keep(&self, groups: &[usize], rows: &[u32]) -> bool {
        let mut counts = HashMap::new();
        for (&group, &rows) in groups.iter().zip(rows) {
            if self.counts[group] <= self.most_rows {
                let count = counts.entry(group).or_insert(self.counts[group]);
                *count = count.saturating_add(rows);
            }
        }
        counts.values().any(|&count| count <= self.most_rows)
    }

    /// Counts so many more rows for each of some groups, and says whether any of them is still small.
    pub fn count(&mut self, groups: &[usize], rows: &[u32]) -> bool {
        let mut least = HOT;
        for (&group, &rows) in groups.iter().zip(rows) {
            self.counts[group] = self.counts[group].saturating_add(rows);
            least = least.min(self.counts[group]);
        }
        least <= self.most_rows && groups.iter().any(|&group| self.counts[group] <= self.most_rows)
    }

    /// Keeps those of some counted rows whose groups are small. Row i belongs to `groups[i]`.
    pub fn add(
        &mut self,
        groups: &[usize],
        pick: impl FnOnce(&[u32]) -> Result<Vec<ArrayRef>>,
    ) -> Result<()> {
        let kept = self.keep(groups.iter().copied(), pick)?;
        self.rows_until_review = self.rows_until_review.saturating_sub(kept);
        Ok(())
    }

    /// Takes in another table's tail, whose group i is our `groups[i]`.
    pub fn absorb(&mut self, other: Self, groups: &[usize]) -> Result<()> {
        self.most_rows = self.most_rows.min(other.most_rows);
        for (&group, count) in groups.iter().zip(other.counts) {
            self.counts[group] = self.counts[group].saturating_add(count);
        }
        for (columns, theirs) in other.kept {
            let kept =
                self.keep(theirs.iter().map(|&group| groups[group as usize]), pick_from(columns))?;
            self.rows_until_review = self.rows_until_review.saturating_sub(kept);
        }
        Ok(())
    }

    /// Lets go of the rows of all groups that have more than so many.
    pub fn limit(&mut self, most_rows: u32) -> Result<()> {
        (self.most_rows, self.kept_bytes) = (most_rows.min(self.most_rows), 0);
        let mut rows = 0;
        for (columns, groups) in std::mem::take(&mut self.kept) {
            rows += self.keep(groups.iter().map(|&group| group as usize), pick_from(columns))?;
        }
        self.rows_until_review = rows.max(FIRST_REVIEW_ROWS);
        Ok(())
    }

    fn keep(
        &mut self,
        groups: impl Iterator<Item = usize>,
        pick: impl FnOnce(&[u32]) -> Result<Vec<ArrayRef>>,
    ) -> Result<usize> {
        let small = (0u32..).zip(groups).filter(|&(_, group)| self.counts[group] <= self.most_rows);
        let (rows, groups): (Vec<u32>, Vec<u32>) = small.map(|(row, it)| (row, it as u32)).unzip();
        let count = rows.len();
        if count > 0 {
            let columns = pick(&rows)?;
            self.kept_bytes += columns.iter().map(|it| it.get_array_memory_size()).sum::<usize>();
            self.kept_bytes += groups.capacity() * size_of::<u32>();
            self.kept.push((columns, groups));
        }
        Ok(count)
    }

    /// All the rows of some groups, none of them hot, one group after another, as coded columns.
    pub fn rows_of(&self, groups: &[usize]) -> Result<Vec<ArrayRef>> {
        let (mut next, mut rows) = (vec![None; self.counts.len()], 0);
        for &group in groups {
            next[group] = Some(rows);
            rows += self.rows_in(group).expect("a hot group has no rows to give");
        }
        let (mut places, mut parts) = (vec![0; rows as usize], Vec::new());
        let mut taken = 0;
        for (columns, groups) in &self.kept {
            let mut own = Vec::with_capacity(groups.len().min(places.len()));
            for (row, &group) in (0u32..).zip(groups) {
                if let Some(place) = &mut next[group as usize] {
                    places[*place as usize] = taken;
                    own.push(row);
                    *place += 1;
                    taken += 1;
                }
            }
            if !own.is_empty() {
                parts.push(pick_all(columns, own)?);
            }
        }
        let joined = if parts.len() == 1 { parts.remove(0) } else { concat_rows(&parts)? };
        pick_all(&joined, places)
    }
}

/// Picks rows from some columns, which need no copy if all the rows stay.
pub fn pick_from(columns: Vec<ArrayRef>) -> impl FnOnce(&[u32]) -> Result<Vec<ArrayRef>> {
    |rows| match columns.first().is_some_and(|column| column.len() == rows.len()) {
        true => Ok(columns),
        false => take_arrays(&columns, &UInt32Array::from(rows.to_vec()), None).or_model(),
    }
}
