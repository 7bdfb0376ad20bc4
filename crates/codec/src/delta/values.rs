//! The model of a measure's values. It learns all that it knows from what it codes.
//!
//! Each series has a [`Prediction`]: its *unit*, if all its values are multiples of one, its usual
//! level, its last value, and how far it tends to move. A value is divided by the unit, and the
//! symbol for it says how many grades it lies from the level. Which [`Table`] codes that symbol
//! depends on the rest of the prediction. So the tables find out by themselves whether values
//! scatter round their level, stay near the last one, or switch between a few states.

use std::hint::select_unpredictable;

use super::{
    grades::{DOUBLING, HIGHEST_GRADE, grade, grade_at, least_of, log, low_bits},
    numbers::Naturals,
    rans::Coder,
    table::{Prior, SYMBOLS, Table, blend},
};
use crate::survey::gcd;

const ZERO: usize = 0;
/// The same magnitude as the series' last.
const SAME: usize = 1;
/// A multiple of the unit, but too far from the level to have a symbol.
const FAR: usize = 2;
/// No multiple of the series' unit.
const MISFIT: usize = 3;
/// The other symbols are the grades within a window round the level.
const FIRST_GRADE: usize = 4;
const WINDOW: i32 = (SYMBOLS - FIRST_GRADE) as i32;

/// A level is the mean of all values so far, and later of about so many.
const LEVEL_MEMORY: usize = 16;
/// A value so far from its level begins a new one.
const SURPRISE: i32 = 10 * DOUBLING;
/// A unit is used once the chance that the values fit it by luck is this many quarters of a bit.
const ENOUGH_EVIDENCE: u8 = 26;
/// A series without a unit is tried for one at its first values, and then one value in so many is.
const FIRST_TRIES: u8 = 4;
const RETRY_EVERY: u32 = 127;

/// The classes of the last value's distance from the level, of the usual step and of the level.
const LASTS: usize = 19;
const STEPS: usize = 6;
const LEVELS: usize = 12;
const NO_LAST: usize = LASTS - 1;
const LAST_WAS_ZERO: usize = LASTS - 2;
/// So many symbols weigh as much as what a table expects of itself.
const PRIOR_WEIGHT: u32 = 32;

/// What is known of one measure of one series.
#[derive(Clone, Copy, Default)]
pub struct Prediction {
    /// The low bits of its last value.
    last: i32,
    unit: Unit,
    /// The mean logarithm of its magnitudes, less their biases.
    level: i16,
    last_grade: u8,
    /// The mean distance from one grade to the next, in eighths.
    step: u8,
    /// How many values other than 0 it has had, up to [`LEVEL_MEMORY`].
    count: u8,
    evidence: u8,
}

impl Prediction {
    /// The mean logarithm of its magnitudes, if it has had any.
    pub fn level(&self) -> Option<i32> {
        (self.count > 0).then_some(self.level.into())
    }
}

/// A number of 13 bits times a power of ten, or 0 for none.
#[derive(Clone, Copy, Default, PartialEq)]
struct Unit(u16);

impl Unit {
    const POWERS: [u32; 8] = [1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000];

    fn of(number: u64) -> Self {
        let fits =
            |(_, power): &(u16, u64)| number.is_multiple_of(*power) && number / power < 1 << 13;
        let found = (0..).zip(Self::POWERS.map(u64::from)).find(fits);
        Self(found.map_or(0, |(zeros, power)| ((number / power) as u16) << 3 | zeros))
    }

    #[inline(always)]
    fn get(self) -> u64 {
        u64::from(self.0 >> 3) * u64::from(Self::POWERS[usize::from(self.0 & 7)])
    }
}

/// What all the values of one batch have in common.
#[derive(Clone, Copy)]
pub struct Common {
    /// A number that divides them all, and is not 0.
    pub unit: u64,
    pub has_negatives: bool,
    /// How far their logarithms lie above their levels, as they do at the peak of the day.
    pub shift: i32,
    /// The level of them all, if that is a better guess than each series' own.
    pub level: Option<i32>,
}

#[derive(Clone)]
pub struct Values {
    /// For each context, the position of its table. The first table stands for one that is not yet made.
    places: Vec<u16>,
    tables: Vec<Table>,
    /// By the class of the last value, what young tables have seen. A new one expects the same.
    pooled: Vec<[u16; SYMBOLS]>,
    /// By the sign of the last value, and by whether it was small.
    signs: [Table; 6],
    escapes: Naturals,
    /// The level to expect of a series that has none.
    usual_level: i32,
    turn: u32,
}

impl Default for Values {
    fn default() -> Self {
        Self {
            places: vec![0; LASTS * STEPS * LEVELS],
            tables: vec![Table::UNTAUGHT],
            pooled: vec![[0; SYMBOLS]; LASTS],
            signs: Default::default(),
            escapes: Naturals::default(),
            usual_level: 0,
            turn: 0,
        }
    }
}

impl Values {
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.places)
            + size_of_val(&*self.pooled)
            + self.tables.capacity() * size_of::<Table>()
    }

    /// Codes a value, whose logarithm is expected to lie `bias` above its series' level.
    #[inline(always)]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        series: &mut Prediction,
        common: Common,
        bias: i32,
        value: i64,
    ) -> i64 {
        let is_unit_proven = series.evidence >= ENOUGH_EVIDENCE;
        let unit = select_unpredictable(is_unit_proven, series.unit.get(), 0).max(common.unit);
        let level = if series.count == 0 { self.usual_level } else { series.level.into() };
        let centre = grade_at(common.level.unwrap_or(level + bias) - log(unit));
        // Near 0, the symbols that no grade needs below the centre stand for more above it.
        let lowest = (centre - WINDOW / 2).max(1);
        let turn = lowest - (centre - WINDOW / 2);
        let last = u64::from(series.last.unsigned_abs());

        let (mut symbol, mut magnitude, mut units) = (ZERO, 0, 0);
        if C::IS_ENCODER {
            magnitude = value.unsigned_abs();
            units = magnitude / unit;
            let place = grade(units) - lowest;
            let turned = select_unpredictable(place + turn < WINDOW, turn, turn - WINDOW) + place;
            symbol = match () {
                () if units * unit != magnitude => MISFIT,
                () if magnitude == last && units >= 8 => SAME,
                () if !(0..WINDOW).contains(&place) && units > 0 => FAR,
                () => select_unpredictable(
                    units == 0,
                    ZERO,
                    FIRST_GRADE.wrapping_add(turned as usize),
                ),
            };
        }
        let symbol = self.code_symbol(coder, series, centre, common.level.is_some(), symbol);
        let found = match symbol {
            SAME => {
                magnitude = last;
                grade(last / unit)
            }
            FAR | MISFIT => {
                let unit_here = if symbol == FAR { unit } else { common.unit };
                magnitude = self.escapes.code(coder, magnitude / unit_here).wrapping_mul(unit_here);
                series.evidence *= u8::from(symbol == FAR);
                grade(magnitude / unit_here)
            }
            _ => {
                let place = symbol as i32 - FIRST_GRADE as i32 - turn;
                let place = select_unpredictable(place < 0, place + WINDOW, place);
                let found = (lowest + place).min(HIGHEST_GRADE);
                let found = select_unpredictable(symbol == ZERO, 0, found);
                magnitude =
                    (least_of(found) | coder.bits(units, low_bits(found))).wrapping_mul(unit);
                found
            }
        };

        let mut coded = magnitude as i64;
        if common.has_negatives && magnitude != 0 {
            let was_small = usize::from(i32::from(series.last_grade) < centre);
            let signs = &mut self.signs[(series.last.signum() + 1) as usize * 2 + was_small];
            let is_negative = signs.code_any(coder, usize::from(value < 0)) != 0;
            coded = select_unpredictable(is_negative, coded.wrapping_neg(), coded);
        }
        self.turn += 1;
        if series.evidence < ENOUGH_EVIDENCE
            && (series.unit != Unit(0) || series.count < FIRST_TRIES || self.turn >= RETRY_EVERY)
        {
            self.turn %= RETRY_EVERY;
            seek_unit(series, magnitude, common.unit);
        }
        self.turn = self.turn.min(RETRY_EVERY);
        self.follow(series, log(magnitude) - bias, found);
        series.last = coded as i32;
        coded
    }

    #[inline(always)]
    fn code_symbol(
        &mut self,
        coder: &mut impl Coder,
        series: &Prediction,
        centre: i32,
        is_pooled: bool,
        symbol: usize,
    ) -> usize {
        const OF_DISTANCE: [u8; 31] = [
            0, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 4, 5, 6, 7, 8, 9, 10, 11, 12, 12, 13, 13, 14, 14, 14,
            15, 15, 15, 15, 16,
        ];
        const OF_CENTRE: [u8; 25] =
            [0, 0, 1, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8, 8, 9, 9, 9, 9, 10, 10, 10, 10, 11];
        let distance = (i32::from(series.last_grade) - centre).clamp(-15, 15);
        let last = usize::from(OF_DISTANCE[(distance + 15) as usize]);
        let last = select_unpredictable(series.last_grade == 0, LAST_WAS_ZERO, last);
        let last = if series.count == 0 || is_pooled { NO_LAST } else { last };
        let step = (u8::BITS - (series.step / 6).leading_zeros()) as usize;
        let step = if series.count < 4 || is_pooled { STEPS - 1 } else { step.min(STEPS - 2) };
        let level = usize::from(OF_CENTRE[centre.clamp(0, 24) as usize]);

        let context = (last * STEPS + step) * LEVELS + level;
        let mut place = usize::from(self.places[context]);
        if self.tables[place].must_learn() {
            place = self.learn(context, last);
        }
        self.tables[place].code(coder, symbol)
    }

    /// Brings a context's table up to date, and gives its position.
    #[inline(never)]
    fn learn(&mut self, context: usize, last: usize) -> usize {
        /// Most grades lie near the level.
        const BELL: Prior = [
            12, 8, 8, 2, 1, 1, 2, 2, 3, 4, 6, 8, 12, 17, 25, 34, 44, 52, 56, 52, 44, 34, 25, 17,
            12, 8, 6, 4, 3, 2, 2, 1,
        ];
        if self.places[context] == 0 {
            self.places[context] = self.tables.len() as u16;
            crate::series::reserve_gently(&mut self.tables, 1);
            self.tables.push(Table::UNTAUGHT);
        }
        let place = usize::from(self.places[context]);
        let (table, pooled) = (&mut self.tables[place], &mut self.pooled[last]);
        // Each time adds all of the table's counts, so the pool is halved before it could overflow.
        let add = |(pooled, &count): (&mut u16, &u16)| *pooled += count / 4;
        if pooled.iter().any(|&count| count > 4096) {
            pooled.iter_mut().for_each(|count| *count /= 2);
        }
        pooled.iter_mut().zip(table.counts()).for_each(add);
        table.learn(&blend(pooled, &BELL, PRIOR_WEIGHT), PRIOR_WEIGHT);
        place
    }

    /// Moves a series' level and step towards a value that has this logarithm and this grade.
    #[inline(always)]
    fn follow(&mut self, series: &mut Prediction, log: i32, grade: i32) {
        /// The weight of a series' next value, in 4,096ths.
        const WEIGHTS: [i32; LEVEL_MEMORY] = {
            let (mut weights, mut count) = ([0; LEVEL_MEMORY], 0);
            while count < LEVEL_MEMORY {
                weights[count] = 4096 / (count as i32 + 1);
                count += 1;
            }
            weights
        };
        let distance = (grade - i32::from(series.last_grade)).abs().min(31);
        series.last_grade = grade as u8;
        let excess = log - i32::from(series.level);
        if grade > 0 && (series.count == 0 || excess.abs() > SURPRISE) {
            let is_usual = (log - self.usual_level).abs() < 4 * DOUBLING;
            self.usual_level += (log - self.usual_level) / if is_usual { 32 } else { 2 };
            (series.level, series.count) = (log as i16, 1);
            return;
        }
        // A zero is a pause, and says nothing about the level.
        let count = usize::from(series.count) % LEVEL_MEMORY;
        let weight = select_unpredictable(grade > 0, WEIGHTS[count], 0);
        series.level += ((excess * weight + 2048) >> 12) as i16;
        let step = i32::from(series.step);
        series.step = (step + (((8 * distance - step) * 2 * weight + 2048) >> 12)) as u8;
        series.count += u8::from((grade > 0) & (count + 1 < LEVEL_MEMORY));
    }
}

/// Narrows the unit that a series may have by one more magnitude, or counts that as evidence for it.
#[inline(never)]
fn seek_unit(series: &mut Prediction, magnitude: u64, common_unit: u64) {
    let last = u64::from(series.last.unsigned_abs());
    if magnitude == 0 || last == 0 || magnitude == last {
        return;
    }
    let known = series.unit.get();
    let unit = gcd(if known == 0 { last } else { known }, magnitude);
    let evidence = (log(unit) - log(common_unit)) / (DOUBLING / 4);
    let before = if unit == known { series.evidence } else { 0 };
    series.unit = if evidence > 0 { Unit::of(unit) } else { Unit(0) };
    // Two values alone prove no unit, however large their common divisor is.
    let evidence = evidence.clamp(0, i32::from(ENOUGH_EVIDENCE) - 1) as u8;
    series.evidence = if series.unit == Unit(0) { 0 } else { before + evidence };
}
