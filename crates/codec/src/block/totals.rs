//! The count, sum, sum of squares, minimum and maximum of some sets of integers.
//!
//! A tile stores them for each series and for each tick. A scan that wants only some of a set's rows
//! computes them with the same code, so both ways give the same bits.

use std::borrow::Cow;

use arrow::buffer::NullBuffer;
use multiversion::multiversion;
use tallyfold_model::Result;

use super::{
    MOST_BLOCK_ROWS,
    codes::Encoded,
    head::{Body, Part, TotalsParts},
};
use crate::{Reader, Writer};

/// Values below 2 to this power are summed in 64 bits, and their squares in 128.
pub const SUMMABLE_BITS: u32 = 63 - MOST_BLOCK_ROWS.ilog2();
/// Values below 2 to this power have their squares summed in 64 bits as well.
const SMALL_BITS: u32 = SUMMABLE_BITS / 2;
/// Sets with fewer rows than this on average have no stored totals, which would outweigh them.
pub const FEWEST_ROWS_FOR_SUMS: usize = 8;
const FEWEST_ROWS_FOR_SQUARES: usize = 32;

/// Which totals are wanted. The counts always come along.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Total {
    /// The sums.
    Sum,
    /// The sums and the sums of squares.
    Squares,
    /// The minima and the maxima.
    Bounds,
}

/// Totals of some sets of values, one entry for each set. Those that were not wanted are empty.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Totals {
    /// How many values are not NULL.
    pub counts: Vec<u32>,
    /// Σx.
    pub sums: Vec<i64>,
    /// Σx².
    pub squares: Vec<u128>,
    /// The minimum, which means nothing where the count is 0.
    pub least: Vec<i64>,
    /// The maximum, likewise.
    pub greatest: Vec<i64>,
}

impl Totals {
    /// The totals of consecutive runs with these lengths, unless the values are too large to sum.
    pub fn of_runs(
        values: &[i64],
        nulls: Option<&NullBuffer>,
        lengths: &[u32],
        wanted: Total,
    ) -> Option<Self> {
        let (mut totals, mut counts) = (Self::default(), Cow::Borrowed(lengths));
        let mut values = Cow::Borrowed(values);
        if let Some(nulls) = nulls {
            let mut start = 0;
            for count in counts.to_mut() {
                let length = *count as usize;
                *count = nulls.inner().slice(start, length).count_set_bits() as u32;
                start += length;
            }
            values = nulls.valid_indices().map(|row| values[row]).collect();
        }
        add_runs(&values, &counts, wanted, &mut totals).then_some(totals)
    }

    /// The totals of sets whose rows are mixed: row i belongs to set `sets[i]`, and `sizes` has the
    /// number of rows in each. It is `None` if the values are too large to sum.
    pub fn of_sets(
        values: &[i64],
        nulls: Option<&NullBuffer>,
        (sets, sizes): (&[u32], &[u32]),
        wanted: Total,
    ) -> Option<Self> {
        let mut totals = Self { counts: sizes.to_vec(), ..Self::default() };
        let rows = sets.iter().map(|&set| set as usize).zip(values.iter().copied());
        let Some(nulls) = nulls else {
            return totals.scatter(rows, magnitude_bits(values), wanted).then_some(totals);
        };
        (!nulls.inner()).set_indices().for_each(|row| totals.counts[sets[row] as usize] -= 1);
        let rows = rows.zip(nulls).filter_map(|(row, is_valid)| is_valid.then_some(row));
        totals.scatter(rows, magnitude_bits(values), wanted).then_some(totals)
    }

    fn scatter(
        &mut self,
        rows: impl Iterator<Item = (usize, i64)>,
        bits: u32,
        wanted: Total,
    ) -> bool {
        let sets = self.counts.len();
        match wanted {
            Total::Bounds => {
                self.least = vec![i64::MAX; sets];
                self.greatest = vec![i64::MIN; sets];
                rows.for_each(|(set, value)| {
                    self.least[set] = self.least[set].min(value);
                    self.greatest[set] = self.greatest[set].max(value);
                });
            }
            _ if bits > SUMMABLE_BITS => return false,
            Total::Sum => {
                let mut sums = vec![0i64; sets];
                rows.for_each(|(set, value)| sums[set] = sums[set].wrapping_add(value));
                self.sums = sums;
            }
            Total::Squares => {
                self.sums = vec![0; sets];
                self.squares = vec![0; sets];
                rows.for_each(|(set, value)| {
                    self.sums[set] = self.sums[set].wrapping_add(value);
                    self.squares[set] += square(value);
                });
            }
        }
        true
    }

    /// The totals of unions of the sets: set i is a part of union `unions[i]`, of which there are `count`.
    pub fn merged(&self, unions: &[u32], count: usize) -> Self {
        fn merged<T: Copy>(
            all: &[T],
            (unions, count): (&[u32], usize),
            identity: T,
            merge: impl Fn(T, T) -> T,
        ) -> Vec<T> {
            let mut merged = vec![identity; if all.is_empty() { 0 } else { count }];
            for (&union, &value) in unions.iter().zip(all) {
                merged[union as usize] = merge(merged[union as usize], value);
            }
            merged
        }
        // The bounds of an empty set mean nothing, and must not reach its union.
        let bounds = |all: &[i64], identity: i64| {
            let sets = all.iter().zip(&self.counts);
            Vec::from_iter(sets.map(|(&bound, &count)| if count > 0 { bound } else { identity }))
        };
        let into = (unions, count);
        Self {
            counts: merged(&self.counts, into, 0, u32::wrapping_add),
            sums: merged(&self.sums, into, 0, i64::wrapping_add),
            squares: merged(&self.squares, into, 0, u128::wrapping_add),
            least: merged(&bounds(&self.least, i64::MAX), into, i64::MAX, i64::min),
            greatest: merged(&bounds(&self.greatest, i64::MIN), into, i64::MIN, i64::max),
        }
    }

    /// Takes a value out of a set, and says whether it could. It cannot tell what follows an extreme.
    pub(crate) fn subtract(&mut self, set: usize, value: i64) -> bool {
        self.counts[set] = self.counts[set].wrapping_sub(1);
        if let Some(sum) = self.sums.get_mut(set) {
            *sum = sum.wrapping_sub(value);
        }
        if let Some(squares) = self.squares.get_mut(set) {
            *squares = squares.wrapping_sub(square(value));
        }
        self.least.get(set) != Some(&value) && self.greatest.get(set) != Some(&value)
    }

    /// The memory that it takes.
    pub fn heap_bytes(&self) -> usize {
        let Self { counts, sums, squares, least, greatest } = self;
        let words = sums.len() + least.len() + greatest.len();
        size_of_val(&counts[..]) + words * size_of::<i64>() + size_of_val(&squares[..])
    }

    /// The totals of each set together with the matching one of some others.
    pub(crate) fn joined(mut self, other: Self) -> Self {
        let sets = self.counts.len() as u32;
        self.counts.extend(other.counts);
        self.sums.extend(other.sums);
        self.squares.extend(other.squares);
        self.least.extend(other.least);
        self.greatest.extend(other.greatest);
        self.merged(&Vec::from_iter((0..sets).chain(0..sets)), sets as usize)
    }

    /// The totals of some of the sets.
    pub fn pick(&self, sets: &[u32]) -> Self {
        fn pick<T: Copy>(all: &[T], sets: &[u32]) -> Vec<T> {
            let sets = if all.is_empty() { &[] } else { sets };
            sets.iter().map(|&set| all[set as usize]).collect()
        }
        Self {
            counts: pick(&self.counts, sets),
            sums: pick(&self.sums, sets),
            squares: pick(&self.squares, sets),
            least: pick(&self.least, sets),
            greatest: pick(&self.greatest, sets),
        }
    }
}

fn square(value: i64) -> u128 {
    u128::from(value.unsigned_abs()) * u128::from(value.unsigned_abs())
}

/// The bits of the largest absolute value, or one less for a negative power of two.
#[multiversion(targets = "simd")]
fn magnitude_bits(values: &[i64]) -> u32 {
    i64::BITS - values.iter().fold(0, |bits, value| bits | value ^ (value >> 63)).leading_zeros()
}

/// Appends the wanted totals of runs that have so many values each, and says whether it could.
#[multiversion(targets = "simd")]
fn add_runs(values: &[i64], counts: &[u32], wanted: Total, totals: &mut Totals) -> bool {
    let bits = if wanted == Total::Bounds { 0 } else { magnitude_bits(values) };
    if bits > SUMMABLE_BITS {
        return false;
    }
    let mut rest = values;
    totals.counts.extend_from_slice(counts);
    for &count in counts {
        let run;
        (run, rest) = rest.split_at(count as usize);
        if wanted == Total::Bounds {
            // An empty run repeats its neighbour's minimum, which keeps the stored column narrow.
            let first = run.first().or(totals.least.last()).or(values.first());
            let first = first.copied().unwrap_or(0);
            totals.least.push(run.iter().fold(first, |least, &value| least.min(value)));
            totals.greatest.push(run.iter().fold(first, |greatest, &value| greatest.max(value)));
            continue;
        }
        totals.sums.push(run.iter().fold(0i64, |sum, &value| sum.wrapping_add(value)));
        if wanted == Total::Squares && bits <= SMALL_BITS {
            let squares = run.iter().map(|&value| i64::from(value as i32).pow(2) as u64);
            totals.squares.push(squares.sum::<u64>().into());
        } else if wanted == Total::Squares {
            totals.squares.push(run.iter().map(|&value| square(value)).sum());
        }
    }
    true
}

/// The totals that a tile stores along one axis, before they are written.
pub struct StoredTotals {
    bounds: Totals,
    sums: Option<Totals>,
    has_nulls: bool,
}

impl StoredTotals {
    /// `None` if the runs are too short to be worth it.
    pub fn of(values: &[i64], nulls: Option<&NullBuffer>, lengths: &[u32]) -> Option<Self> {
        let wanted = Self::worth_storing(values.len(), lengths.len())?;
        Some(Self {
            bounds: Totals::of_runs(values, nulls, lengths, Total::Bounds)?,
            sums: Totals::of_runs(values, nulls, lengths, wanted),
            has_nulls: nulls.is_some(),
        })
    }

    /// The same for runs that come one by one, and so stay in the CPU's cache. They have so many `rows` in all.
    pub fn of_each(runs: impl ExactSizeIterator<Item = Encoded>, rows: usize) -> Option<Self> {
        let wanted = Self::worth_storing(rows, runs.len())?;
        let mut all =
            Self { bounds: Totals::default(), sums: Some(Totals::default()), has_nulls: false };
        for Encoded { mut codes, nulls } in runs {
            if let Some(nulls) = nulls {
                (codes, all.has_nulls) =
                    (nulls.valid_indices().map(|row| codes[row]).collect(), true);
            }
            let count = [codes.len() as u32];
            add_runs(&codes, &count, Total::Bounds, &mut all.bounds);
            all.sums.take_if(|sums| !add_runs(&codes, &count, wanted, sums));
        }
        Some(all)
    }

    fn worth_storing(rows: usize, sets: usize) -> Option<Total> {
        match rows / sets {
            ..FEWEST_ROWS_FOR_SUMS => None,
            FEWEST_ROWS_FOR_SUMS..FEWEST_ROWS_FOR_SQUARES => Some(Total::Sum),
            _ => Some(Total::Squares),
        }
    }

    /// The least and the greatest value of each set.
    pub fn extremes(&self) -> (&[i64], &[i64]) {
        (&self.bounds.least, &self.bounds.greatest)
    }

    pub fn write(&self, body: &mut Body) -> TotalsParts {
        let mut add = |columns: &[&[i64]], counts: bool| {
            let mut out = Writer::for_scans();
            columns.iter().for_each(|column| out.long_tailed_ints(column));
            if counts && self.has_nulls {
                out.counts(&self.bounds.counts);
            }
            body.add(out)
        };
        let bounds = add(&[&self.bounds.least, &self.bounds.greatest], true);
        let Some(Totals { sums, squares, .. }) = &self.sums else {
            return TotalsParts { bounds, sums: Part::default(), squares: Part::default() };
        };
        let half = |shift: u32| Vec::from_iter(squares.iter().map(|it| (it >> shift) as i64));
        TotalsParts {
            bounds,
            sums: add(&[sums], true),
            squares: add(&[&half(0), &half(64)], false),
        }
    }
}

/// Reads the stored totals of sets with these numbers of rows. `read` gives the bytes of a part.
pub fn read<Bytes: AsRef<[u8]>>(
    parts: &TotalsParts,
    wanted: Total,
    (lengths, has_nulls): (&[u32], bool),
    read: impl Fn(&Part) -> Result<Bytes>,
) -> Result<Totals> {
    let sets = lengths.len();
    let mut totals = Totals::default();
    let part = read(if wanted == Total::Bounds { &parts.bounds } else { &parts.sums })?;
    let mut input = Reader::new(part.as_ref());
    if wanted == Total::Bounds {
        totals.least = input.ints(sets)?;
        totals.greatest = input.ints(sets)?;
    } else {
        totals.sums = input.ints(sets)?;
    }
    totals.counts = if has_nulls { input.counts(sets, MOST_BLOCK_ROWS)? } else { lengths.to_vec() };
    if wanted == Total::Squares {
        let part = read(&parts.squares)?;
        let mut input = Reader::new(part.as_ref());
        let halves = input.ints(sets)?.into_iter().zip(input.ints(sets)?);
        let join = |(low, high)| u128::from(high as u64) << 64 | u128::from(low as u64);
        totals.squares = halves.map(join).collect();
    }
    Ok(totals)
}

impl TotalsParts {
    pub fn has(&self, wanted: Total) -> bool {
        let part = match wanted {
            Total::Sum => &self.sums,
            Total::Squares => &self.squares,
            Total::Bounds => &self.bounds,
        };
        !part.is_absent()
    }
}
