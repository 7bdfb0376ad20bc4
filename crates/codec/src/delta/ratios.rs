//! Numbers that scatter round their series' levels by some factor, in as few bits as that allows.
//!
//! A number is cut like a float, into a *grade*, of which there are four to each doubling, and low
//! bits. The low bits are noise, and are stored as they are. How many grades a number lies above its
//! level follows a bell curve, and is entropy coded. A batch is too short to pay for a table of
//! frequencies, so four bytes describe the bell and both sides work the table out.

use std::hint::select_unpredictable;

use multiversion::multiversion;
use tallyfold_model::Result;

use super::{
    rans::{self, SYMBOLS, Shares},
    slots::Slots,
};
use crate::{
    Reader, Writer, corrupt,
    packing::{self, Bits},
};

/// The symbols are the distances in grades, from `-REACH` to `REACH`, and then one for a zero.
const REACH: i32 = 63;
const ZERO: u8 = 2 * REACH as u8 + 1;
/// One load gets this many low bits, wherever they start.
const MOST_LOW_BITS: u8 = 56;
const HIGHEST_GRADE: u8 = 4 * MOST_LOW_BITS + 7;

/// Zero for a number that is not positive.
#[inline(always)]
fn grade(value: i64) -> u8 {
    let value = value.max(0);
    let low_bits = 61 - (value | 4).leading_zeros();
    (4 * i64::from(low_bits) + (value >> low_bits)) as u8
}

#[inline(always)]
fn low_bits(grade: u8) -> u8 {
    (grade / 4).saturating_sub(1)
}

/// How much one value moves its series' level: by the difference, halved so many times.
#[derive(Clone, Copy)]
pub(super) struct Smoothing(u8);

impl Smoothing {
    /// A young level must forget its first value quickly. An older one averages more noise away.
    pub fn after(rounds: u8) -> Self {
        Self(if rounds < 10 { 2 } else { 3 })
    }

    /// A level after one more value. A zero is a pause, and says nothing about the level.
    #[inline(always)]
    fn blend(self, level: i64, value: i64) -> i64 {
        let step = value.wrapping_sub(level).wrapping_add(1 << (self.0 - 1)) >> self.0;
        let moved = select_unpredictable(value > 0, level.wrapping_add(step), level);
        select_unpredictable(level > 0, moved, value)
    }
}

#[derive(Clone, Copy)]
struct Bell {
    /// The grade to expect of a series that has no level yet.
    usual: u8,
    /// How many grades the numbers lie above their levels, on average.
    shift: i8,
    /// The standard deviation, in eighths of a grade.
    width: u8,
    /// The part of the numbers that is zero, in 256ths.
    zeros: u8,
}

impl Bell {
    /// From the grades of the numbers and of their levels.
    #[inline(always)]
    fn fitted(grades: &[u8], levels: &[u8]) -> Self {
        let usual = mean(grades, levels, |grade, _| (grade > 0, grade.into()));
        let shift = mean(grades, levels, |grade, level| {
            (grade.min(level) > 0, i32::from(grade) - i32::from(level))
        });
        let zeros = mean(grades, levels, |grade, _| (true, (grade == 0).into()));
        let bell = Self {
            usual: usual.round() as u8,
            shift: shift.round() as i8,
            width: 0,
            zeros: (256.0 * zeros).ceil() as u8,
        };
        let variance = mean(grades, levels, |grade, level| {
            (grade > 0, (i32::from(grade) - bell.middle(level)).clamp(-REACH, REACH).pow(2))
        });
        Self { width: (8.0 * variance.sqrt()) as u8, ..bell }
    }

    /// The grade to expect at a level of this grade.
    #[inline(always)]
    fn middle(self, level: u8) -> i32 {
        let shifted = i32::from(level) + i32::from(self.shift);
        select_unpredictable(level > 0, shifted, self.usual.into())
    }

    /// The curve is Student's, whose tails forgive an outlier, and which needs only arithmetic that
    /// rounds alike on every machine.
    fn shares(self) -> Shares {
        let mut heights: [f64; SYMBOLS] = std::array::from_fn(|symbol| {
            let distance = 8.0 * f64::from(symbol as i32 - REACH) / f64::from(self.width.max(1));
            (0..4).fold(1.0 / (1.0 + distance * distance / 29.0), |power, _| power * power)
        });
        let zeros = f64::from(self.zeros) / 256.0;
        let scale = (1.0 - zeros) / heights[..ZERO.into()].iter().sum::<f64>();
        heights.iter_mut().for_each(|height| *height *= scale);
        heights[usize::from(ZERO)] = zeros;
        Shares::of(heights)
    }
}

/// The mean of a term over the rows that count. The sum fits, as a batch has at most 2^16 rows.
#[inline(always)]
fn mean(grades: &[u8], levels: &[u8], counts_and_term: impl Fn(u8, u8) -> (bool, i32)) -> f64 {
    let mut sum = 0;
    let mut count = 0;
    for (&grade, &level) in grades.iter().zip(levels) {
        let (counts, term) = counts_and_term(grade, level);
        sum += if counts { term } else { 0 };
        count += i32::from(counts);
    }
    f64::from(sum) / f64::from(count.max(1))
}

/// Writes one value for each slot, and returns the new levels. Returns none, and writes nothing, if
/// a value is negative, huge or out of its level's reach.
#[multiversion(targets = "simd")]
pub(super) fn write(
    values: &[i64],
    slots: &Slots,
    levels: &[i64],
    smoothing: Smoothing,
    out: &mut Writer,
) -> Option<Vec<i64>> {
    let all_bits = values.iter().fold(0, |bits, &value| bits | value);
    if all_bits < 0 || grade(all_bits) > HIGHEST_GRADE {
        return None;
    }
    let mut levels = levels.to_vec();
    let mut grades = vec![0; values.len()];
    let mut level_grades = vec![0; values.len()];
    for (run, rows) in slots.placed_runs() {
        let pairs = levels[run].iter_mut().zip(&values[rows.clone()]);
        let graded = grades[rows.clone()].iter_mut().zip(&mut level_grades[rows]);
        for ((level, &value), (value_grade, level_grade)) in pairs.zip(graded) {
            *value_grade = grade(value);
            *level_grade = grade(*level);
            *level = smoothing.blend(*level, value);
        }
    }

    let bell = Bell::fitted(&grades, &level_grades);
    let mut symbols = vec![0; values.len()];
    let mut farthest = 0;
    for (symbol, (&grade, &level)) in symbols.iter_mut().zip(grades.iter().zip(&level_grades)) {
        let distance = i32::from(grade) - bell.middle(level);
        farthest = farthest.max(if grade > 0 { distance.abs() } else { 0 });
        *symbol = if grade > 0 { (distance + REACH) as u8 } else { ZERO };
    }
    if farthest > REACH {
        return None;
    }

    out.raw(&[bell.usual, bell.shift as u8, bell.width, bell.zeros]);
    rans::write(&bell.shares(), &symbols, out);
    let noise = values.iter().zip(&grades).map(|(&value, &grade)| {
        let width = low_bits(grade);
        (value as u64 & ((1 << width) - 1), width)
    });
    packing::pack_each(noise, low_bits(grade(all_bits)), &mut out.out);
    Some(levels)
}

/// The inverse of [`write`], which brings the levels up to date.
#[multiversion(targets = "simd")]
pub(super) fn read(
    slots: &Slots,
    levels: &mut [i64],
    smoothing: Smoothing,
    input: &mut Reader,
) -> Result<Vec<i64>> {
    let bell = Bell {
        usual: input.u8()?,
        shift: input.u8()? as i8,
        width: input.u8()?,
        zeros: input.u8()?,
    };
    let shares = bell.shares();
    let mut symbols = rans::Decoder::new(&shares, input)?;
    // The low bits say by themselves where they end.
    let most_bytes = packing::packed_bytes(slots.len(), MOST_LOW_BITS).min(input.remaining());
    let noise = Bits::new(input.clone().raw(most_bytes)?);
    let mut bit = 0;

    let mut values = vec![0; slots.len()];
    for (run, rows) in slots.placed_runs() {
        for (level, value) in levels[run].iter_mut().zip(&mut values[rows]) {
            let symbol = symbols.next();
            let found = bell.middle(grade(*level)) + i32::from(symbol) - REACH;
            let found = select_unpredictable(symbol == ZERO, 0, found);
            if !(0..=HIGHEST_GRADE.into()).contains(&found) || bit > 8 * most_bytes {
                return Err(corrupt("a number is out of range"));
            }
            let width = low_bits(found as u8);
            let high = i64::from(found) - 4 * i64::from(width);
            *value = high << width | (noise.from(bit) & ((1 << width) - 1)) as i64;
            *level = smoothing.blend(*level, *value);
            bit += usize::from(width);
        }
    }
    input.raw(bit.div_ceil(8))?;
    Ok(values)
}
