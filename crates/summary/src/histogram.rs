//! Every distinct value with its count: exact percentiles.
//!
//! Measurements tend to be integers that crowd into a narrow range. That range is kept as a
//! *window* of plain counters, where a row costs one increment and a merge is a vector addition.
//! All other values are appended to a list. Each time that list has doubled it is *settled*: sorted,
//! its duplicates folded, and the window widened or chosen afresh. Which form holds a value never shows.

use std::{iter, mem, ops::Range};

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

use crate::{
    Remainder, Statistic,
    count::add_counts,
    mode, percentile,
    summary::Summary,
    value::{Raw, Value},
    wire,
};

/// A value is worth this many empty counters around it: 4 in memory, and as many again for speed.
const COUNTERS_PER_VALUE: i64 = 8;
/// A shorter list is not worth settling.
const SETTLE_FROM_ENTRIES: usize = 32;
/// Fewer rows stay a plain list. Most groups of a fine `GROUP BY` never have more, and would only be sorted
/// and given a window again and again.
const WINDOW_FROM_ROWS: u64 = 160;
/// A list that settling did not shorten is left alone until it is this many times as long.
const DEFERRAL: usize = 16;

/// A value, and how many rows it stands for.
pub type Entry<V> = (V, u64);

/// A multiset of values.
#[derive(Clone, Default)]
pub struct Histogram<V> {
    rows: u64,
    /// The counts of `base`, `base` + 1 and so on. Empty unless `rows` fits a counter.
    window: Box<[u32]>,
    base: i64,
    /// All values outside the window. The first `settled` rise; the rest are in any order.
    outside: Vec<Entry<V>>,
    settled: usize,
    /// The memory that the values in `outside` own.
    value_bytes: usize,
    /// The list is not settled again until it has so many entries.
    deferred_until: usize,
}

impl<V: Value> Histogram<V> {
    /// The histogram of entries that rise, and have no count of zero.
    pub fn of(mut entries: Vec<Entry<V>>) -> Self {
        let rows = entries.iter().fold(0, |rows, entry| add_counts(rows, entry.1));
        let integer = |entry: &Entry<V>| V::to_integer(entry.0.raw()).expect("it is in a window");
        let crowd = if (WINDOW_FROM_ROWS..=u32::MAX.into()).contains(&rows) {
            most_crowded(&entries)
        } else {
            0..0
        };
        let (mut window, mut base) = (Box::default(), 0);
        if let [first, .., last] = &entries[crowd.clone()] {
            base = integer(first);
            let mut counters = vec![0; (integer(last) - base) as usize + 1];
            for entry in entries.drain(crowd) {
                counters[(integer(&entry) - base) as usize] = entry.1 as u32;
            }
            window = counters.into();
        }
        entries.shrink_to_fit();
        let value_bytes = entries.iter().map(|entry| V::heap_bytes(entry.0.raw())).sum();
        Self {
            rows,
            window,
            base,
            settled: entries.len(),
            outside: entries,
            value_bytes,
            deferred_until: 0,
        }
    }

    /// The same for entries in any order, of which several may have one value.
    pub fn of_unordered(entries: Vec<Entry<V>>) -> Self {
        Self::of(sorted(entries, 0))
    }

    /// How many rows it stands for.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// Each distinct value with its count, in rising order.
    pub fn entries(&self) -> Vec<Entry<V>> {
        self.with_window(sorted(self.outside.clone(), self.settled))
    }

    /// The same in any order, and perhaps with a value more than once.
    pub fn unordered(&self) -> impl Iterator<Item = Entry<V>> {
        self.counted(0..self.window.len()).chain(self.outside.iter().cloned())
    }

    /// Counts these values, and leaves settling to the caller.
    #[inline]
    pub fn push(&mut self, values: &[Raw<'_, V>]) {
        self.expect_rows(values.len() as u64);
        if self.window.is_empty() {
            self.outside.reserve(if values.len() > 2 { values.len() } else { 0 });
            return values.iter().for_each(|&value| self.put_outside(value, 1));
        }
        // With the window in a local, the compiler keeps its place and length in registers.
        let mut window = mem::take(&mut self.window);
        let base = self.base;
        // Eight values are loaded before any counter is stored, so that no load waits for a store.
        let (eights, rest) = values.as_chunks::<8>();
        for &eight in eights {
            for value in eight {
                self.count(&mut window, base, value);
            }
        }
        for &value in rest {
            self.count(&mut window, base, value);
        }
        self.window = window;
    }

    /// It is no closure, since the compiler may leave one as a call for each row.
    #[inline(always)]
    fn count(&mut self, window: &mut [u32], base: i64, value: Raw<'_, V>) {
        let place = V::to_integer(value).map(|integer| integer.wrapping_sub(base) as usize);
        match place.and_then(|place| window.get_mut(place)) {
            Some(counter) => *counter += 1,
            None => self.put_stray(value),
        }
    }

    #[cold]
    #[inline(never)]
    fn put_stray(&mut self, value: Raw<'_, V>) {
        self.put_outside(value, 1);
    }

    /// Counts another histogram's values, and leaves settling to the caller.
    pub fn absorb(&mut self, other: &Self) {
        if self.rows == 0 {
            return self.clone_from(other);
        }
        self.expect_rows(other.rows);
        // Where our window lies within theirs, counted in their counters.
        let offset = i128::from(self.base) - i128::from(other.base);
        let clamp = |at: i128| at.clamp(0, other.window.len() as i128) as usize;
        let shared = clamp(offset)..clamp(offset + self.window.len() as i128);
        if !shared.is_empty() {
            let ours = &mut self.window[(shared.start as i128 - offset) as usize..];
            ours.iter_mut().zip(&other.window[shared.clone()]).for_each(|(a, b)| *a += b);
        }
        let unshared = other.counted(0..shared.start);
        for (value, count) in unshared.chain(other.counted(shared.end..other.window.len())) {
            self.put(value.raw(), count);
        }
        self.outside.reserve(if self.window.is_empty() { other.outside.len() } else { 0 });
        for (value, count) in &other.outside {
            self.put(value.raw(), *count);
        }
    }

    /// Uncounts another histogram's values. Says whether it had them all; if not, it is left in disorder.
    fn take_out(&mut self, removed: &Self) -> bool {
        let Some(rows) = self.rows.checked_sub(removed.rows) else { return false };
        self.rows = rows;
        let mut has_zeros = false;
        for (value, count) in removed.unordered() {
            let place = V::to_integer(value.raw()).map(|it| it.wrapping_sub(self.base) as usize);
            if let Some(counter) = place.and_then(|place| self.window.get_mut(place)) {
                let Some(rest) = u64::from(*counter).checked_sub(count) else { return false };
                *counter = rest as u32;
                continue;
            }
            if self.settled < self.outside.len() {
                self.outside = sorted(mem::take(&mut self.outside), self.settled);
                self.settled = self.outside.len();
            }
            let found = self.outside.binary_search_by(|entry| entry.0.cmp(&value));
            let Some(entry) = found.ok().map(|at| &mut self.outside[at]) else { return false };
            let Some(rest) = entry.1.checked_sub(count) else { return false };
            entry.1 = rest;
            has_zeros |= rest == 0;
        }
        if has_zeros {
            self.outside.retain(|entry| entry.1 > 0);
            self.settled = self.outside.len();
            self.value_bytes = self.outside.iter().map(|entry| V::heap_bytes(entry.0.raw())).sum();
        }
        true
    }

    /// If it is time, settles the list. Should there be over `most_values` distinct values, `reduce`
    /// may then change the entries while they are sorted.
    #[inline]
    pub fn settle_if_due(&mut self, most_values: usize, reduce: impl FnOnce(&mut Vec<Entry<V>>)) {
        // Settling reads the whole window, so a large one must wait for more strays.
        let due = 2 * self.settled + self.window.len() / 8 + SETTLE_FROM_ENTRIES;
        if self.outside.len() >= due.max(self.deferred_until) && self.rows >= WINDOW_FROM_ROWS {
            self.settle(most_values, reduce);
        }
    }

    #[inline(never)]
    fn settle(&mut self, most_values: usize, reduce: impl FnOnce(&mut Vec<Entry<V>>)) {
        let listed = self.outside.len();
        self.outside = sorted(mem::take(&mut self.outside), self.settled);
        let counted = self.window.iter().filter(|&&count| count > 0).count();
        let is_too_many = counted + self.outside.len() > most_values;
        // A window that has most of the values is only widened, which spares listing them.
        if !is_too_many && counted > self.outside.len() {
            return self.widen();
        }
        let outside = mem::take(&mut self.outside);
        let mut entries = self.with_window(outside);
        if is_too_many {
            reduce(&mut entries);
        }
        *self = Self::of(entries);
        // Values that neither repeat nor crowd, as doubles tend to be, gain nothing by being sorted.
        if self.outside.len() == listed {
            self.deferred_until = most_values.min(listed * DEFERRAL);
        }
    }

    /// Extends the window over those of its neighbours in the sorted list that crowd enough.
    fn widen(&mut self) {
        let integer = |entry: &Entry<V>| V::to_integer(entry.0.raw());
        let base = V::from_integer(self.base).expect("it is in a window");
        let last = self.base + (self.window.len() - 1) as i64;
        let split = self.outside.partition_point(|entry| entry.0 < base);
        let below = crowding(self.base, self.outside[..split].iter().rev().map(integer));
        let above = crowding(last, self.outside[split..].iter().map(integer));
        let taken = Vec::from_iter(self.outside.drain(split - below..split + above));
        let taken = taken.iter().map(|it| (integer(it).expect("it crowds a window"), it.1));

        let new_base = taken.clone().fold(self.base, |least, (value, _)| least.min(value));
        let new_last = taken.clone().fold(last, |greatest, (value, _)| greatest.max(value));
        let mut counters = vec![0; (new_last - new_base) as usize + 1];
        let offset = (self.base - new_base) as usize;
        counters[offset..][..self.window.len()].copy_from_slice(&self.window);
        taken.for_each(|(value, count)| counters[(value - new_base) as usize] = count as u32);
        self.window = counters.into();
        self.base = new_base;
        self.settled = self.outside.len();
        self.outside.shrink_to_fit();
        self.value_bytes = self.outside.iter().map(|entry| V::heap_bytes(entry.0.raw())).sum();
    }

    /// The value of the row with this rank, counted from 1, if there is such a row.
    pub fn value_at(&self, mut rank: u64) -> Option<V> {
        const STRIDE: usize = 64;
        // Only the side of the window on which the rank falls needs sorting, and often neither.
        let base = V::from_integer(self.base).filter(|_| !self.window.is_empty());
        let is_below = |entry: &Entry<V>| base.as_ref().is_none_or(|base| entry.0 < *base);
        let side = |below: bool| self.outside.iter().filter(move |entry| is_below(entry) == below);
        let rows_below = side(true).fold(0, |rows, entry| add_counts(rows, entry.1));
        if rank <= rows_below {
            return select(&mut side(true).collect::<Vec<_>>(), rank);
        }
        rank -= rows_below;
        for (start, counts) in (0..).step_by(STRIDE).zip(self.window.chunks(STRIDE)) {
            let rows = counts.iter().sum::<u32>().into();
            if rank <= rows {
                let entries: Vec<_> = self.counted(start..start + counts.len()).collect();
                return select(&mut entries.iter().collect::<Vec<_>>(), rank);
            }
            rank -= rows;
        }
        select(&mut side(false).collect::<Vec<_>>(), rank)
    }

    /// Gives up the window before a counter could overflow.
    #[inline]
    fn expect_rows(&mut self, more: u64) {
        let rows = add_counts(self.rows, more);
        if rows > u32::MAX.into() && !self.window.is_empty() {
            self.outside = self.entries();
            (self.settled, self.window) = (self.outside.len(), Box::default());
        }
        self.rows = rows;
    }

    #[inline(always)]
    fn put(&mut self, value: Raw<'_, V>, count: u64) {
        let place = V::to_integer(value).map(|integer| integer.wrapping_sub(self.base) as usize);
        match place.and_then(|place| self.window.get_mut(place)) {
            Some(counter) => *counter += count as u32,
            None => self.put_outside(value, count),
        }
    }

    #[inline(always)]
    fn put_outside(&mut self, value: Raw<'_, V>, count: u64) {
        if self.outside.capacity() == 0 {
            // A `Vec` would begin with room for four, and many groups have one row.
            self.outside.reserve_exact(2);
        }
        self.value_bytes += V::heap_bytes(value);
        self.outside.push((V::own(value), count));
    }

    /// The entries in a stretch of the window.
    fn counted(&self, places: Range<usize>) -> impl Iterator<Item = Entry<V>> {
        let counted = iter::zip(places.clone(), &self.window[places]).filter(|(_, n)| **n > 0);
        counted.filter_map(|(at, &n)| Some((V::from_integer(self.base + at as i64)?, n.into())))
    }

    fn with_window(&self, mut sorted: Vec<Entry<V>>) -> Vec<Entry<V>> {
        if let Some(base) = V::from_integer(self.base).filter(|_| !self.window.is_empty()) {
            let above = sorted.split_off(sorted.partition_point(|entry| entry.0 < base));
            sorted.reserve(self.window.len() + above.len());
            self.counted(0..self.window.len()).chain(above).for_each(|entry| sorted.push(entry));
        }
        sorted
    }
}

/// The value of the row with this rank, counted from 1, among entries in any order.
fn select<V: Value>(entries: &mut [&Entry<V>], rank: u64) -> Option<V> {
    if entries.is_empty() {
        return None;
    }
    let (below, middle, above) =
        entries.select_nth_unstable_by(entries.len() / 2, |a, b| a.0.cmp(&b.0));
    let rows_below = below.iter().fold(0, |rows, entry| add_counts(rows, entry.1));
    match rank.saturating_sub(rows_below) {
        0 => select(below, rank),
        rest if rest <= middle.1 => Some(middle.0.clone()),
        rest => select(above, rest - middle.1),
    }
}

/// Sorts entries of which the first `settled` rise already, and folds equal values into one.
fn sorted<V: Value>(mut entries: Vec<Entry<V>>, settled: usize) -> Vec<Entry<V>> {
    if !sort_by_counting(&mut entries, settled) {
        entries[settled..].sort_unstable_by(|a, b| a.0.cmp(&b.0));
    }
    if settled > 0 {
        // The stable sort finds the two runs, and only merges them.
        entries.sort_by(|a, b| a.0.cmp(&b.0));
    }
    entries.dedup_by(|next, kept| {
        let same = next.0 == kept.0;
        kept.1 = add_counts(kept.1, if same { next.1 } else { 0 });
        same
    });
    entries
}

/// Sorts and folds the entries from the `first` on, and says whether it has. It does if they are many integers of a
/// narrow range.
fn sort_by_counting<V: Value>(entries: &mut Vec<Entry<V>>, first: usize) -> bool {
    const FEWEST_ENTRIES: usize = 256;
    const MOST_COUNTERS_AN_ENTRY: u64 = 16;
    let unsorted = &entries[first..];
    if unsorted.len() < FEWEST_ENTRIES {
        return false;
    }
    let mut bounds = (i64::MAX, i64::MIN, 0u64);
    for (value, count) in unsorted {
        let Some(it) = V::to_integer(value.raw()).filter(|_| *count > 0) else { return false };
        bounds = (bounds.0.min(it), bounds.1.max(it), bounds.2.saturating_add(*count));
    }
    let (least, greatest, rows) = bounds;
    let range = greatest.abs_diff(least);
    if range >= MOST_COUNTERS_AN_ENTRY * unsorted.len() as u64 || rows > u32::MAX.into() {
        return false;
    }
    let (mut counters, mut used) =
        (vec![0u32; range as usize + 1], vec![0u64; range as usize / 64 + 1]);
    for (value, count) in entries.drain(first..) {
        let place = V::to_integer(value.raw()).map_or(0, |it| it.abs_diff(least) as usize);
        counters[place] += count as u32;
        used[place / 64] |= 1 << (place % 64);
    }
    for (nth, mut word) in used.into_iter().enumerate() {
        while word != 0 {
            let place = nth * 64 + word.trailing_zeros() as usize;
            let value = V::from_integer(least + place as i64).expect("it was a value");
            entries.push((value, counters[place].into()));
            word &= word - 1;
        }
    }
    true
}

/// How many of some values, which lead away from a window's edge, gain most by joining the window.
fn crowding(edge: i64, values: impl Iterator<Item = Option<i64>>) -> usize {
    let gain = |(count, value): (usize, i64)| {
        (count as i128 * i128::from(COUNTERS_PER_VALUE) - i128::from(value.abs_diff(edge)), count)
    };
    let gains = (1..).zip(values.map_while(|value| value)).map(gain);
    gains.chain([(0, 0)]).max().map_or(0, |(_, count)| count)
}

/// The stretch of rising entries that gains most by becoming a window (Kadane's algorithm).
fn most_crowded<V: Value>(entries: &[Entry<V>]) -> Range<usize> {
    let (mut best, mut best_gain) = (0..0, 0);
    let (mut start, mut gain, mut previous) = (0, 0i64, None);
    for (at, entry) in entries.iter().enumerate() {
        let integer = V::to_integer(entry.0.raw());
        let gap = integer.zip(previous).and_then(|(this, previous)| this.checked_sub(previous));
        previous = integer;
        gain += COUNTERS_PER_VALUE - gap.unwrap_or(i64::MAX);
        if gain < 0 {
            (start, gain) = (at, 0);
        } else if gain > best_gain {
            (best, best_gain) = (start..at + 1, gain);
        }
    }
    best
}

impl<V: Value> Summary for Histogram<V> {
    type Input = V;

    #[inline]
    fn add(&mut self, values: &[Raw<'_, V>]) {
        self.push(values);
        self.settle_if_due(usize::MAX, |_| ());
    }

    fn merge(&mut self, other: &Self) {
        self.absorb(other);
        self.settle_if_due(usize::MAX, |_| ());
    }

    fn is_empty(&self) -> bool {
        self.rows == 0
    }

    fn subtract(&mut self, removed: &Self) -> Remainder {
        let is_exact = self.take_out(removed);
        if !is_exact || self.rows == 0 {
            *self = Self::default();
        }
        Remainder::exact_if(is_exact)
    }

    fn heap_bytes(&self) -> usize {
        let list_bytes = self.outside.capacity() * size_of::<Entry<V>>();
        size_of_val(&*self.window) + list_bytes + self.value_bytes
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        let lists: Vec<_> = states.iter().map(|state| state.entries()).collect();
        wire::write_sorted(lists.iter().map(|list| list.iter().map(|entry| &entry.0)), writer);
        wire::write_counts(lists.iter().flatten().map(|entry| entry.1), writer);
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let lists = wire::read_sorted::<V>(groups, reader)?;
        let counts = wire::read_counts(lists.iter().map(Vec::len).sum(), reader)?;
        if counts.contains(&0) {
            return Err(Error::corrupt("a histogram lists a value that it has not seen"));
        }
        let mut counts = counts.into_iter();
        Ok(lists.into_iter().map(|list| Self::of(iter::zip(list, &mut counts).collect())).collect())
    }

    fn finish(states: &[&Self], statistic: &Statistic, input: &DataType) -> Result<ArrayRef> {
        match *statistic {
            Statistic::Mode { descending } => mode::finish(states, descending, input),
            _ => percentile::finish(states, statistic, input),
        }
    }
}
