//! The columns that several summaries write: counts, and a sorted list of values for each group.

use hashbrown::HashSet;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

use crate::value::Value;

/// A column of counts, without its length.
pub fn write_counts(counts: impl Iterator<Item = u64>, writer: &mut Writer) {
    writer.ints(&counts.map(|count| count as i64).collect::<Vec<_>>());
}

/// The inverse of [`write_counts`].
pub fn read_counts(length: usize, reader: &mut Reader) -> Result<Vec<u64>> {
    let natural = |count| u64::try_from(count).map_err(|_| Error::corrupt("a count is negative"));
    reader.ints(length)?.into_iter().map(natural).collect()
}

/// Lists in rising order, as three columns: their lengths, their first values, and all the gaps.
pub fn write_sorted<'a, V: Value>(
    lists: impl Iterator<Item = impl Iterator<Item = &'a V>>,
    writer: &mut Writer,
) {
    let (mut lengths, mut firsts, mut gaps) = (Vec::new(), Vec::new(), Vec::new());
    for list in lists {
        let (mut previous, mut length) = (None, 0);
        for value in list {
            match previous.replace(value) {
                None => firsts.push(value.clone()),
                Some(previous) => gaps.push(value.gap_from(previous)),
            }
            length += 1;
        }
        lengths.push(length);
    }
    writer.ints(&lengths);
    V::write(&firsts, writer);
    V::write(&gaps, writer);
}

/// The inverse of [`write_sorted`]. The values of each list are sure to rise.
pub fn read_sorted<V: Value>(lists: usize, reader: &mut Reader) -> Result<Vec<Vec<V>>> {
    let lengths = read_counts(lists, reader)?;
    let filled = lengths.iter().filter(|&&length| length > 0).count();
    let values = lengths.iter().fold(0usize, |sum, &length| sum.saturating_add(length as usize));
    let mut firsts = V::read_back(filled, reader)?.into_iter();
    let mut gaps = V::read_back(values - filled, reader)?.into_iter();
    let next_list = |length: u64| {
        let mut list = Vec::with_capacity(length as usize);
        list.extend(firsts.by_ref().take(usize::from(length > 0)));
        for gap in gaps.by_ref().take((length as usize).saturating_sub(1)) {
            list.push(list[list.len() - 1].after_gap(gap));
        }
        let rises = list.is_sorted_by(|a, b| a < b);
        rises.then_some(list).ok_or_else(|| Error::corrupt("a state's values are out of order"))
    };
    lengths.into_iter().map(next_list).collect()
}

/// The members of a set in rising order, so that equal sets are written as equal bytes.
pub fn rising<V: Ord>(set: &HashSet<V>) -> impl Iterator<Item = &V> {
    let mut members: Vec<_> = set.iter().collect();
    members.sort_unstable();
    members.into_iter()
}
