//! Reads a column's keys from rows, and sorts them into the slots of a [`Presence`](super::presence).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arrow::{
    array::{ArrayRef, AsArray, Int64Array},
    datatypes::{Date32Type, Int64Type, TimestampMicrosecondType},
};
use roaring::RoaringBitmap;
use tallyfold_codec::{Expression, Slice, Tile};
use tallyfold_model::{Code, Error, Result, RetentionWatermark, TimeSpan};

use super::{KeyDictionary, presence::Seen};
use crate::{
    fingerprint,
    worker::scan::{Appetite, Fold},
};

/// A fold over one column. What it has seen counts only once the scan has ended, so a cancelled
/// scan leaves no trace but unused numbers.
pub struct KeyScan {
    /// Without one, keys are recorded by their fingerprints. All forks add to the same.
    pub dictionary: Option<Arc<KeyDictionary>>,
    pub column: usize,
    /// Made by [`slot_of_rows`].
    pub slot: Expression,
    /// The watermark that the scan reads under, which every batch that it sees outlasts.
    pub watermark: RetentionWatermark,
    /// The most memory that the dictionary and `seen` may take together.
    pub limit_bytes: usize,
    pub seen: Seen,
}

/// The highest watermark that does not pass a row's time, given the table's time column and
/// retention. It is NULL for a row without a time, and for all rows of a table that keeps them for
/// ever.
pub fn slot_of_rows(timed: Option<(usize, Duration)>) -> Expression {
    let Some((column, retention)) = timed else {
        return Expression::new(Vec::new(), |_, rows| Ok(Arc::new(Int64Array::new_null(rows))));
    };
    Expression::new(vec![column], move |columns, _| {
        let slot = |time| RetentionWatermark::under(time, retention).0;
        let midnight = |day: i32| i64::from(day).saturating_mul(TimeSpan::MICROS_PER_DAY);
        let slots: Int64Array = match columns[0].as_primitive_opt::<Date32Type>() {
            Some(days) => days.unary(|day| slot(midnight(day))),
            None => columns[0].as_primitive::<TimestampMicrosecondType>().unary(slot),
        };
        Ok(Arc::new(slots))
    })
}

impl KeyScan {
    fn keys_of(&self, values: &ArrayRef) -> Result<Vec<u32>> {
        match &self.dictionary {
            Some(dictionary) => dictionary.add(values),
            None => Ok(fingerprint::of_column(values).collect()),
        }
    }

    fn record(&mut self, slot: Option<i64>, keys: &[u32]) {
        if !keys.is_empty() {
            let watermark = slot.map_or(self.watermark, RetentionWatermark).max(self.watermark);
            insert_runs(self.seen.slots.entry(watermark).or_default(), keys);
            self.seen.has_untimed_rows |= slot.is_none();
        }
    }

    /// For rows that may lie in several slots, as those of late batches do.
    fn add_row_by_row(&mut self, slice: &Slice) -> Result<()> {
        let values = slice.evaluate(&Expression::column(self.column))?.without_unused()?;
        let keys = self.keys_of(&values.values)?;
        let slots = slice.evaluate(&self.slot)?.into_array()?;
        let mut by_slot = BTreeMap::<_, Vec<u32>>::new();
        for (row, slot) in slots.as_primitive::<Int64Type>().iter().enumerate() {
            let key = keys[values.code(row) as usize];
            let of_slot = by_slot.entry(slot).or_default();
            if of_slot.last() != Some(&key) {
                of_slot.push(key);
            }
        }
        by_slot.into_iter().for_each(|(slot, keys)| self.record(slot, &keys));
        Ok(())
    }

    fn check_limit(&self) -> Result<()> {
        let dictionary_bytes = self.dictionary.as_ref().map_or(0, |it| it.heap_bytes());
        if dictionary_bytes + self.seen.heap_bytes() > self.limit_bytes {
            return Err(Error::new(Code::TooLarge, "a column has too many values"));
        }
        Ok(())
    }
}

impl Fold for KeyScan {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        match tile.only_value(&self.slot) {
            Some(slot) => {
                let keys = self.keys_of(&tile.next_values(self.column, most_rows)?)?;
                self.record(slot.as_primitive::<Int64Type>().iter().next().flatten(), &keys);
            }
            None => self.add_row_by_row(&tile.next_slice(most_rows)?)?,
        }
        self.check_limit().map(|()| Appetite::More)
    }

    fn fork(&self, _: usize) -> Result<Option<Self>> {
        let dictionary = self.dictionary.clone();
        Ok(Some(Self { dictionary, slot: self.slot.clone(), seen: Seen::default(), ..*self }))
    }

    fn absorb(&mut self, fork: Self) -> Result<()> {
        self.seen.absorb(fork.seen);
        self.check_limit()
    }

    fn heap_bytes(&self) -> usize {
        self.seen.heap_bytes()
    }
}

/// Keys tend to come in the order in which they were numbered, and a run is inserted at once.
fn insert_runs(set: &mut RoaringBitmap, keys: &[u32]) {
    for run in keys.chunk_by(|a, b| a.checked_add(1) == Some(*b)) {
        match *run {
            [first, .., last] if !set.contains_range(first..=last) => {
                set.insert_range(first..=last);
            }
            [only] => _ = set.insert(only),
            _ => {}
        }
    }
}
