//! What is known of one measure of one series, and how each value changes that.
//!
//! Nothing here branches or looks into a table, apart from the search for a unit. So a loop over many
//! series becomes SIMD instructions.

use std::hint::select_unpredictable as select;

use super::grades::{DOUBLING, log};
use crate::survey::gcd;

/// A level is the mean of all values so far, and later of about so many.
const LEVEL_MEMORY: i32 = 16;
/// A value so far from its level begins a new one.
const SURPRISE: i32 = 10 * DOUBLING;
/// A unit is used once the chance that the values fit it by luck is this many quarters of a bit.
const ENOUGH_EVIDENCE: i32 = 26;
/// A series without a unit is tried for one at so many of its first values.
const FIRST_TRIES: i32 = 4;

/// The classes of the last value's distance from the level, of the usual step and of the level.
pub const LASTS: i32 = 19;
const STEPS: i32 = 6;
const LEVELS: i32 = 12;
pub const CONTEXTS_PER_LAST: i32 = STEPS * LEVELS;
const NO_LAST: i32 = LASTS - 1;
const LAST_WAS_ZERO: i32 = LASTS - 2;

/// A [`Prediction`] as it is kept.
#[derive(Clone, Copy, Default)]
pub struct Packed(pub [u32; 3]);

impl Packed {
    const IS_TAKEN: u32 = 1 << 31;

    /// Its words, unless they have been taken since it was last written.
    #[inline(always)]
    pub fn take(&mut self) -> Option<[u32; 3]> {
        let words = self.0;
        self.0[2] |= Self::IS_TAKEN;
        (words[2] < Self::IS_TAKEN).then_some(words)
    }

    #[inline(always)]
    pub fn unpack(self) -> Prediction {
        let [last, halves, bytes] = self.0;
        let byte = |at: u32| (bytes >> (8 * at) & 0xff) as i32;
        Prediction {
            last: last as i32,
            unit: Unit(halves & 0xffff),
            level: halves as i32 >> 16,
            last_grade: byte(0),
            step: byte(1),
            count: byte(2),
            evidence: byte(3),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Prediction {
    /// The low bits of its last value.
    pub last: i32,
    pub last_grade: i32,
    unit: Unit,
    /// The mean logarithm of its magnitudes, less their biases.
    level: i32,
    /// The mean distance from one grade to the next, in eighths.
    step: i32,
    /// How many values other than 0 it has had, while that is under [`LEVEL_MEMORY`].
    count: i32,
    evidence: i32,
}

/// A number of 13 bits times a power of ten, or 0 for none.
#[derive(Clone, Copy, PartialEq)]
struct Unit(u32);

impl Unit {
    fn of(number: u64) -> Self {
        let fits = |&(_, power): &_| number.is_multiple_of(power) && number / power < 1 << 13;
        let found = (0..8).map(|zeros| (zeros, 10u64.pow(zeros))).find(fits);
        Self(found.map_or(0, |(zeros, power)| ((number / power) as u32) << 3 | zeros))
    }

    #[inline(always)]
    fn get(self) -> u64 {
        let factor = |zeros: u32| select(self.0 & zeros == 0, 1, 10u32.pow(zeros));
        u64::from(self.0 >> 3) * u64::from(factor(1) * factor(2) * factor(4))
    }
}

impl Prediction {
    #[inline(always)]
    pub fn pack(self) -> Packed {
        let halves = (self.level as u32) << 16 | self.unit.0;
        let bytes =
            self.last_grade | (self.step & 0xff) << 8 | self.count << 16 | self.evidence << 24;
        Packed([self.last as u32, halves, bytes as u32])
    }

    /// The mean logarithm of its magnitudes, if it has had any.
    #[inline(always)]
    pub fn level(self) -> Option<i32> {
        (self.count > 0).then_some(self.level)
    }

    /// The mean of a few values is mostly chance, so it is drawn towards the level of all series.
    #[inline(always)]
    pub fn expected_level(self, usual_level: i32) -> i32 {
        let weight = whole(4096.0 / (2 * self.count + 1) as f32);
        self.level + (((usual_level - self.level) * weight) >> 12)
    }

    /// The number that all its values are taken to be multiples of, or 0.
    #[inline(always)]
    pub fn unit(self) -> u64 {
        select(self.evidence >= ENOUGH_EVIDENCE, self.unit, Unit(0)).get()
    }

    /// Which table codes its next value, which is expected at the grade `centre`. If the batch
    /// `is_pooled`, the series' own past counts for nothing.
    #[inline(always)]
    pub fn context(self, centre: i32, is_pooled: bool) -> i32 {
        let distance = self.last_grade - centre;
        let far = class(distance.abs(), [6, 8, 11, 15]) + distance.abs().min(4);
        let last = 8 + select(distance < 0, -far, far);
        let last = select(self.last_grade == 0, LAST_WAS_ZERO, last);
        let last = select((self.count == 0) | is_pooled, NO_LAST, last);
        let step =
            select((self.count < 4) | is_pooled, STEPS - 1, class(self.step, [6, 12, 24, 48]));
        let level = class(centre, [3, 20, 24]) + (centre >> 1).min(8);
        (last * STEPS + step) * LEVELS + level
    }

    /// Whether a value with this logarithm and this grade begins a new level.
    #[inline(always)]
    pub fn is_surprised(self, log: i32, grade: i32) -> bool {
        (grade > 0) & ((self.count == 0) | ((log - self.level).abs() > SURPRISE))
    }

    /// Moves its level and its step towards a value that has this logarithm and this grade.
    #[inline(always)]
    pub fn after(self, value: i64, log: i32, grade: i32) -> Self {
        // The weight is in 4,096ths. Every machine rounds this division alike, and can do many at once.
        // A zero is a pause, and says nothing about the level.
        let weight = select(grade > 0, whole(4096.0 / (self.count + 1) as f32), 0);
        let distance = (grade - self.last_grade).abs().min(31);
        let level = self.level + (((log - self.level) * weight + 2048) >> 12);
        let step = self.step + (((8 * distance - self.step) * 2 * weight + 2048) >> 12);
        let count = self.count + i32::from((grade > 0) & (self.count + 1 < LEVEL_MEMORY));
        let is_surprised = self.is_surprised(log, grade);
        Self {
            last: value as i32,
            last_grade: grade,
            level: select(is_surprised, log, level),
            step: select(is_surprised, self.step, step),
            count: select(is_surprised, 1, count),
            ..self
        }
    }

    /// Whether its next value should be [tried for a unit](Self::seek_unit).
    #[inline(always)]
    pub fn is_seeking(self) -> bool {
        (self.evidence < ENOUGH_EVIDENCE) & ((self.unit != Unit(0)) | (self.count < FIRST_TRIES))
    }

    /// Takes in that a value was no multiple of its unit.
    pub fn doubt_unit(&mut self) {
        self.evidence = 0;
    }

    /// Narrows the unit that it may have by one more magnitude, or counts that as evidence for it.
    pub fn seek_unit(&mut self, magnitude: u64, common_unit: u64) {
        let last = u64::from(self.last.unsigned_abs());
        if self.evidence >= ENOUGH_EVIDENCE || magnitude == 0 || last == 0 || magnitude == last {
            return;
        }
        let known = self.unit.get();
        let unit = gcd(if known == 0 { last } else { known }, magnitude);
        let evidence = (log(unit) - log(common_unit)) / (DOUBLING / 4);
        let before = if unit == known { self.evidence } else { 0 };
        self.unit = if evidence > 0 { Unit::of(unit) } else { Unit(0) };
        // Two values alone prove no unit, however large their common divisor is.
        let evidence = evidence.clamp(0, ENOUGH_EVIDENCE - 1);
        self.evidence = if self.unit == Unit(0) { 0 } else { before + evidence };
    }
}

/// How many of some thresholds a number has reached.
#[inline(always)]
fn class<const COUNT: usize>(number: i32, thresholds: [i32; COUNT]) -> i32 {
    let mut reached = 0;
    for threshold in &thresholds {
        reached += i32::from(number >= *threshold);
    }
    reached
}

/// The integer that is nearest to a small positive number. A cast would guard against overflow, one
/// lane at a time.
#[inline(always)]
fn whole(number: f32) -> i32 {
    const NO_FRACTION: f32 = (1 << 23) as f32;
    ((number + NO_FRACTION).to_bits() - NO_FRACTION.to_bits()) as i32
}
