//! Sorts rows by several columns, as integers and with no comparator.
//!
//! Each column becomes numbers of as few bits as tell its values apart. As many of those bits as fit are
//! packed above a row's position into one word, and the words are sorted. Rows that still tie are sorted by
//! the next bits, so a column that no tie needs is never looked at.

use std::ops::Range;

use arrow::{
    array::{Array, ArrayRef, AsArray, UInt64Array},
    compute::{SortOptions, cast, take},
    datatypes::{DataType, Decimal64Type, Decimal128Type, Float64Type, Int32Type, Int64Type},
};
use tallyfold_model::Result;

use super::column::ColumnValues;
use crate::error::OrModelError;

/// Words that rise in no more stretches than this are merged.
const FEW_RUNS: usize = 8;
/// If no more than one in so many rows tie, only those are looked at in the next column.
const FEW_TIED_ONE_IN: usize = 4;
const RADIX_BITS: u32 = 11;
/// A radix sort beats comparisons from so many words on.
const RADIX_FROM_WORDS: usize = 2048;
/// It goes by so many more of their highest bits than it takes to count them, which leaves few ties.
const SPARE_RADIX_BITS: u32 = 2;

/// For each row a number that sorts as its value does, and has at most so many bits.
pub struct Digits {
    numbers: Vec<u64>,
    bits: u32,
}

impl Digits {
    /// From any numbers. What all have in common at either end is dropped.
    pub(super) fn new(mut numbers: Vec<u64>) -> Self {
        let first = numbers.first().copied().unwrap_or(0);
        let (mut least, mut greatest, mut varying) = (first, first, 0);
        for &number in &numbers {
            (least, greatest) = (least.min(number), greatest.max(number));
            varying |= number ^ first;
        }
        let zeros = varying.trailing_zeros() % u64::BITS;
        numbers.iter_mut().for_each(|number| *number = (*number - least) >> zeros);
        Self { numbers, bits: u64::BITS - ((greatest - least) >> zeros).leading_zeros() }
    }

    pub(super) fn of_integers(values: impl Iterator<Item = i64>) -> Self {
        Self::new(values.map(|value| value.abs_diff(i64::MIN)).collect())
    }

    /// The ranks of some of a column's values among themselves.
    pub(super) fn ranks(column: &ColumnValues, values: Vec<u32>) -> Self {
        let mut ranks = vec![0u32; column.len()];
        let is_new = |value: &usize| std::mem::replace(&mut ranks[*value], 1) == 0;
        let mut distinct = Vec::from_iter(values.iter().map(|&it| it as usize).filter(is_new));
        column.sort(&mut distinct);
        distinct.iter().zip(0..).for_each(|(&value, rank)| ranks[value] = rank);
        let numbers = values.iter().map(|&value| ranks[value as usize].into()).collect();
        Self { numbers, bits: distinct.len().next_power_of_two().ilog2() }
    }

    /// Whether each row is NULL if any is, and then its value.
    fn of_column(column: &ArrayRef, options: SortOptions) -> Result<Vec<Self>> {
        use DataType::{Boolean, Date32, Decimal64, Decimal128, Float64, Int32, Int64, Timestamp};
        let is_narrow = |value: &i128| i128::from(*value as i64) == *value;
        let mut digits = match column.data_type() {
            Boolean => Self::new(column.as_boolean().values().iter().map(u64::from).collect()),
            Int32 | Date32 => {
                let integers = cast(column, &Int32).or_model()?;
                let integers = integers.as_primitive::<Int32Type>().values().iter();
                Self::of_integers(integers.map(|&integer| integer.into()))
            }
            Int64 | Timestamp(..) => {
                let integers = cast(column, &Int64).or_model()?;
                Self::of_integers(integers.as_primitive::<Int64Type>().values().iter().copied())
            }
            Decimal64(..) => {
                Self::of_integers(column.as_primitive::<Decimal64Type>().values().iter().copied())
            }
            Decimal128(..)
                if let values = column.as_primitive::<Decimal128Type>().values()
                    && values.iter().all(is_narrow) =>
            {
                Self::of_integers(values.iter().map(|&value| value as i64))
            }
            Float64 => {
                let bits = column.as_primitive::<Float64Type>().values().iter();
                let bits = bits.map(|double| double.to_bits() as i64);
                Self::of_integers(bits.map(|bits| bits ^ ((bits >> 63) & i64::MAX)))
            }
            other => {
                let mut values = ColumnValues::new(other)?;
                let numbers = values.number(column)?;
                Self::ranks(&values, numbers)
            }
        };
        if options.descending {
            let greatest = u64::MAX.unbounded_shr(u64::BITS - digits.bits);
            digits.numbers.iter_mut().for_each(|number| *number ^= greatest);
        }
        let Some(nulls) = column.nulls().filter(|nulls| nulls.null_count() > 0) else {
            return Ok(vec![digits]);
        };
        (!nulls.inner()).set_indices().for_each(|row| digits.numbers[row] = 0);
        let are_later = nulls.iter().map(|is_valid| u64::from(is_valid == options.nulls_first));
        Ok(vec![Self { numbers: are_later.collect(), bits: 1 }, digits])
    }
}

/// Rows in the order of the columns that it has been given so far. Ties keep their earlier order.
pub struct Order {
    /// A row's position in the lowest bits, and above it the bits that it has yet to be sorted by.
    words: Vec<u64>,
    position_bits: u32,
    packed_bits: u32,
    /// The stretches of two rows or more that nothing has told apart.
    ties: Vec<Range<usize>>,
}

impl Order {
    pub fn new(rows: usize) -> Self {
        Self {
            words: (0..rows as u64).collect(),
            position_bits: rows.next_power_of_two().ilog2(),
            packed_bits: 0,
            ties: Vec::from_iter((rows > 1).then_some(0..rows)),
        }
    }

    /// Sorts the rows that tie by some columns, which are of no nested type unless their options are the
    /// default. The order is that of Arrow's row format.
    pub fn refine_by<'a>(
        &mut self,
        columns: impl IntoIterator<Item = (&'a ArrayRef, SortOptions)>,
    ) -> Result<()> {
        for (column, options) in columns {
            // To rank a text costs far more than to sort by it, so first it is seen which rows need that.
            if !column.data_type().is_primitive() && *column.data_type() != DataType::Boolean {
                self.sort_ties();
            }
            if self.ties.is_empty() {
                break;
            }
            self.digits_of(column, options)?.into_iter().for_each(|digits| self.append(digits));
        }
        self.sort_ties();
        Ok(())
    }

    /// A column's digits, which are right at least for the rows that tie.
    fn digits_of(&self, column: &ArrayRef, options: SortOptions) -> Result<Vec<Digits>> {
        if self.ties.iter().map(Range::len).sum::<usize>() * FEW_TIED_ONE_IN > self.words.len() {
            return Digits::of_column(column, options);
        }
        let tied = self.ties.iter().flat_map(|tie| &self.words[tie.clone()]);
        let tied = UInt64Array::from_iter_values(tied.map(|word| word % (1 << self.position_bits)));
        let spread = |Digits { numbers: few, bits }| {
            let mut numbers = vec![0; self.words.len()];
            tied.values().iter().zip(few).for_each(|(&row, number)| numbers[row as usize] = number);
            Digits { numbers, bits }
        };
        let digits = Digits::of_column(&take(column, &tied, None).or_model()?, options)?;
        Ok(digits.into_iter().map(spread).collect())
    }

    pub(super) fn refine(&mut self, columns: impl IntoIterator<Item = Digits>) {
        let mut columns = columns.into_iter();
        while !self.ties.is_empty()
            && let Some(digits) = columns.next()
        {
            self.append(digits);
        }
        self.sort_ties();
    }

    /// Packs a column's digits into the words, and sorts those whenever they are full.
    fn append(&mut self, Digits { numbers, mut bits }: Digits) {
        while bits > 0 && !self.ties.is_empty() {
            let taken = bits.min(u64::BITS - self.position_bits - self.packed_bits);
            bits -= taken;
            self.pack(&numbers, bits, taken);
            if self.position_bits + self.packed_bits == u64::BITS {
                self.sort_ties();
            }
        }
    }

    /// Appends to each tied word `taken` bits of its row's number, which has `rest` more below them.
    fn pack(&mut self, numbers: &[u64], rest: u32, taken: u32) {
        let shift = self.position_bits;
        let (positions, digit) = ((1 << shift) - 1, (1 << taken) - 1);
        for tie in &self.ties {
            for word in &mut self.words[tie.clone()] {
                let position = *word & positions;
                let more = numbers[position as usize] >> rest & digit;
                *word = (*word ^ position) << taken | more << shift | position;
            }
        }
        self.packed_bits += taken;
    }

    fn sort_ties(&mut self) {
        let (shift, bits) = (self.position_bits, std::mem::take(&mut self.packed_bits));
        if bits == 0 {
            return;
        }
        for tie in std::mem::take(&mut self.ties) {
            let mut start = tie.start;
            let words = &mut self.words[tie];
            sort_words(words, shift);
            for alike in words.chunk_by(|a, b| (a ^ b) >> shift == 0) {
                self.ties.extend((alike.len() > 1).then_some(start..start + alike.len()));
                start += alike.len();
            }
            words.iter_mut().for_each(|word| *word &= (1 << shift) - 1);
        }
    }

    /// The rows' positions in this order, unless that is the order in which they came.
    pub fn into_positions(self) -> Option<Vec<u64>> {
        (!self.words.is_sorted()).then_some(self.words)
    }

    /// The rows' positions in this order.
    pub fn positions(&self) -> Vec<u32> {
        self.words.iter().map(|&word| word as u32).collect()
    }

    /// Where each stretch of equal rows begins in this order, and where the last one ends.
    pub fn starts(&self) -> Vec<u32> {
        let (mut starts, mut next) = (Vec::with_capacity(self.words.len() + 1), 0);
        for tie in &self.ties {
            starts.extend(next..tie.start as u32 + 1);
            next = tie.end as u32;
        }
        starts.extend(next..self.words.len() as u32 + 1);
        starts
    }

    pub(super) fn apply(self, items: &mut [usize]) {
        if let Some(positions) = self.into_positions() {
            let sorted = Vec::from_iter(positions.into_iter().map(|at| items[at as usize]));
            items.copy_from_slice(&sorted);
        }
    }
}

/// Sorts words whose lowest `shift` bits rise already among those that are otherwise equal.
fn sort_words(words: &mut [u64], shift: u32) {
    if words.len() < RADIX_FROM_WORDS {
        return words.sort_unstable();
    }
    let (mut falls, mut fallen_bits) = (0, 0);
    for [word, next] in words.array_windows() {
        falls += usize::from(word > next);
        fallen_bits |= if word > next { word ^ next } else { 0 };
    }
    if falls < FEW_RUNS {
        return if falls > 0 {
            words.sort()
        };
    }
    // The bits above the highest that ever falls are in order, as a tile's meters are.
    let mut sorted_from = fallen_bits.ilog2() + 1;
    let varying = words[0] ^ words[words.len() - 1];
    if varying.unbounded_shr(sorted_from) == 0 {
        let wanted = (words.len().ilog2() + 1 + SPARE_RADIX_BITS).next_multiple_of(RADIX_BITS);
        let bits = wanted.min(sorted_from - shift);
        sorted_from -= bits;
        sort_by_radix(words, sorted_from, bits);
    }
    if sorted_from > shift {
        for alike in words.chunk_by_mut(|a, b| (a ^ b) >> sorted_from == 0) {
            if alike.len() > 1 {
                sort_words(alike, shift);
            }
        }
    }
}

/// A stable sort by so many bits above the lowest `shift`.
fn sort_by_radix(words: &mut [u64], shift: u32, bits: u32) {
    let passes = bits.div_ceil(RADIX_BITS);
    let mut spare = vec![0; words.len()];
    let (mut from, mut into) = (&mut *words, &mut spare[..]);
    let pass_bits = bits.div_ceil(passes);
    for pass in 0..passes {
        let low = shift + pass * pass_bits;
        let digit =
            |word: u64| (word >> low) as usize & ((1 << pass_bits) - 1) & ((1 << RADIX_BITS) - 1);
        let mut starts = [0; 1 << RADIX_BITS];
        from.iter().for_each(|&word| starts[digit(word)] += 1);
        let mut end = 0;
        starts.iter_mut().for_each(|start| (*start, end) = (end, end + *start));
        for &word in from.iter() {
            into[starts[digit(word)]] = word;
            starts[digit(word)] += 1;
        }
        (from, into) = (into, from);
    }
    if passes % 2 == 1 {
        words.copy_from_slice(&spare);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::{BooleanArray, Decimal128Array, Float64Array, Int64Array, StringArray},
        row::{RowConverter, SortField},
    };
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    fn any_column(seed: u64, rows: u64) -> (ArrayRef, SortOptions) {
        let chance = |number: u64| xxh3_64_with_seed(&number.to_le_bytes(), seed);
        let choice = chance(u64::MAX);
        let distinct = [1, 3, 700, u64::MAX][choice as usize % 4];
        let values = (0..rows).map(|row| {
            let is_null = choice & 4 == 0 && chance(row) >> 60 == 0;
            let value = chance(row) % distinct;
            (!is_null).then_some(if choice & 8 == 0 { value } else { chance(value) } as i64)
        });
        let column: ArrayRef = match (choice >> 8) % 6 {
            0 => Arc::new(BooleanArray::from_iter(values.map(|it| it.map(|it| it % 2 == 0)))),
            1 => {
                Arc::new(Float64Array::from_iter(values.map(|it| Some(f64::from_bits(it? as u64)))))
            }
            2 => Arc::new(StringArray::from_iter(values.map(|it| it.map(|it| it.to_string())))),
            3 => Arc::new(Decimal128Array::from_iter(values.map(|it| Some(i128::from(it?) * 3)))),
            _ => Arc::new(Int64Array::from_iter(values)),
        };
        (column, SortOptions::new(choice & 16 == 0, choice & 32 == 0))
    }

    #[test]
    fn rows_are_sorted_as_arrows_row_format_sorts_them() {
        for seed in 0..200 {
            let rows = [0, 1, 2, 50, 4096][seed as usize % 5];
            let columns = Vec::from_iter((0..=seed % 4).map(|at| any_column(seed * 4 + at, rows)));
            let mut order = Order::new(rows as usize);
            order.refine_by(columns.iter().map(|(column, options)| (column, *options))).unwrap();

            let field =
                |(it, by): &(ArrayRef, _)| SortField::new_with_options(it.data_type().clone(), *by);
            let converter = RowConverter::new(columns.iter().map(field).collect()).unwrap();
            let keys = Vec::from_iter(columns.into_iter().map(|(column, _)| column));
            let keys = converter.convert_columns(&keys).unwrap();
            let mut expected = Vec::from_iter(0..rows);
            expected.sort_by_key(|&row| keys.row(row as usize));
            assert_eq!(
                order.into_positions().unwrap_or((0..rows).collect()),
                expected,
                "seed {seed}"
            );
        }
    }
}
