//! Joins [coded columns](tallyfold_codec::coded_text) end to end, and sorts their rows into groups.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, UInt32Array},
    compute::{SortOptions, concat, take},
    datatypes::DataType,
};
use tallyfold_codec::{coded_text, spelled_out, words_and_codes};
use tallyfold_model::Result;

use super::{Order, column::ColumnValues};
use crate::error::OrModelError;

/// The rows of one or more columns. Text becomes one dictionary whose words rise, so its codes sort as it does.
pub fn concat_ranked<'a>(parts: impl IntoIterator<Item = &'a ArrayRef>) -> Result<ArrayRef> {
    let parts = Vec::from_iter(parts);
    if *parts[0].data_type() != DataType::Utf8 && words_and_codes(parts[0]).is_none() {
        return match parts.iter().all(|part| part.data_type() == parts[0].data_type()) {
            true => concat(&Vec::from_iter(parts.iter().map(|part| part.as_ref()))).or_model(),
            false => concat_spelled(&parts),
        };
    }
    let mut words = ColumnValues::new(&DataType::Utf8)?;
    let mut codes = Vec::with_capacity(parts.iter().map(|part| part.len()).sum());
    for part in parts {
        match words_and_codes(part) {
            Some((own_words, own_codes)) => {
                let numbers = words.number(&(Arc::new(own_words.clone()) as ArrayRef))?;
                codes.extend(own_codes.values().iter().map(|&code| numbers[code as usize]));
            }
            None => codes.extend(words.number(part)?),
        }
    }
    let mut rising = Vec::from_iter(0..words.len());
    words.sort(&mut rising);
    if !rising.is_sorted() {
        let mut ranks = vec![0; rising.len()];
        rising.iter().zip(0..).for_each(|(&word, rank)| ranks[word] = rank);
        codes.iter_mut().for_each(|code| *code = ranks[*code as usize]);
    }
    coded_text(words.array(&rising)?, codes)
}

/// The same, but a text stays a dictionary only if its words repeat.
pub fn concat_coded(parts: &[&ArrayRef]) -> Result<ArrayRef> {
    let is_text = *parts[0].data_type() == DataType::Utf8 || words_and_codes(parts[0]).is_some();
    let words = parts.iter().map(|it| words_and_codes(it).map_or(it.len(), |it| it.0.len()));
    match is_text && 2 * words.sum::<usize>() > parts.iter().map(|it| it.len()).sum() {
        true => concat_spelled(parts),
        false => concat_ranked(parts.iter().copied()),
    }
}

fn concat_spelled(parts: &[&ArrayRef]) -> Result<ArrayRef> {
    let parts = parts.iter().copied().map(spelled_out).collect::<Result<Vec<_>>>()?;
    concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref))).or_model()
}

/// A column that sorts as a result of [`concat_ranked`] does, and is no dictionary.
pub fn ranks_of(column: &ArrayRef) -> ArrayRef {
    words_and_codes(column).map_or_else(|| column.clone(), |(_, codes)| Arc::new(codes.clone()))
}

/// Some rows of a column. Neighbours in their order are not copied.
pub fn pick(column: &ArrayRef, rows: &UInt32Array) -> Result<ArrayRef> {
    let places = rows.values();
    match places.first() {
        Some(&first) if places.array_windows().all(|[one, next]| one + 1 == *next) => {
            Ok(column.slice(first as usize, places.len()))
        }
        _ => take(column, rows, None).or_model(),
    }
}

/// The same of several.
pub fn pick_all(columns: &[ArrayRef], rows: Vec<u32>) -> Result<Vec<ArrayRef>> {
    let rows = UInt32Array::from(rows);
    columns.iter().map(|column| pick(column, &rows)).collect()
}

/// Rows in the order of their keys, with NULL first.
pub struct SortedGroups {
    /// The position that each row had.
    pub rows: Vec<u32>,
    /// Where each key's rows begin among those, and where the last one's end.
    pub starts: Vec<u32>,
}

impl SortedGroups {
    /// Each column must be a result of [`concat_ranked`].
    pub fn by(keys: &[ArrayRef]) -> Result<Self> {
        let ranks = Vec::from_iter(keys.iter().map(ranks_of));
        let mut order = Order::new(keys[0].len());
        order.refine_by(ranks.iter().map(|key| (key, SortOptions::default())))?;
        Ok(Self { starts: order.starts(), rows: order.positions() })
    }

    /// How many distinct keys there are.
    pub fn len(&self) -> usize {
        self.starts.len() - 1
    }

    /// The rows of each of some groups.
    pub fn iter(&self, groups: Range<usize>) -> impl Iterator<Item = &[u32]> {
        let starts = self.starts[groups.start..=groups.end].array_windows();
        starts.map(|&[start, end]| &self.rows[start as usize..end as usize])
    }

    /// One row that has the key of a group.
    pub fn head(&self, group: usize) -> u32 {
        self.rows[self.starts[group] as usize]
    }
}
