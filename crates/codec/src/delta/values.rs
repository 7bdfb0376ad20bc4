//! The model of a measure's values. It learns all that it knows from what it codes.
//!
//! Each series has a [`Prediction`]: its *unit*, if all its values are multiples of one, its usual
//! level, its last value, and how far it tends to move. A value is divided by the unit, and the
//! symbol for it says how many grades it lies from the level. Which [`Table`] codes that symbol
//! depends on the rest of the prediction. So the tables find out by themselves whether values
//! scatter round their level, stay near the last one, or switch between a few states.
//!
//! Rows of different series do not depend on each other. So they are coded in *waves*, one step for
//! all rows at a time, and only the entropy coder goes row by row.

use std::hint::select_unpredictable as select;

use multiversion::multiversion;

use super::{
    grades::{DOUBLING, HIGHEST_GRADE, grade, grade_at, least_of, log, low_bits},
    numbers::Naturals,
    prediction::{CONTEXTS_PER_LAST, LASTS, Packed, Prediction},
    rans::Coder,
    table::{Prior, SYMBOLS, Table, blend},
};
use crate::survey::SetBits;

const ZERO: i32 = 0;
/// The same magnitude as the series' last.
const SAME: i32 = 1;
/// A multiple of the unit, but too far from the level to have a symbol.
const FAR: i32 = 2;
/// No multiple of the series' unit.
const MISFIT: i32 = 3;
/// The other symbols are the grades within a window round the level.
const FIRST_GRADE: i32 = 4;
const WINDOW: i32 = SYMBOLS as i32 - FIRST_GRADE;

const WAVE_ROWS: usize = 64;
/// One value in so many is tried for a unit, although its series has shown none.
const RETRY_EVERY: usize = 127;
/// So many symbols weigh as much as what a pool expects of itself.
const PRIOR_WEIGHT: u32 = 32;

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

/// Some rows of a batch.
pub struct Rows<'a> {
    pub slots: &'a [u32],
    /// The decoder fills them in.
    pub values: &'a mut [i64],
    /// The values of the measure's partner, if it has one.
    pub others: &'a [i64],
}

#[derive(Clone)]
pub struct Values {
    /// For each context, the position of its table. The first table stands for one that is not yet made.
    places: Vec<u16>,
    tables: Vec<Table>,
    /// By the class of the last value, what all tables have seen. Each expects the same, until it has seen otherwise.
    pooled: Vec<[u16; SYMBOLS]>,
    /// For each table, its counts when it last added to its pool.
    told: Vec<[u16; SYMBOLS]>,
    /// By the sign of the last value, and by whether it was small.
    signs: [Table; 6],
    escapes: Naturals,
    /// The level to expect of a series that has none.
    usual_level: i32,
    coded_rows: usize,
}

impl Default for Values {
    fn default() -> Self {
        Self {
            places: vec![0; (LASTS * CONTEXTS_PER_LAST) as usize],
            tables: vec![Table::UNTAUGHT],
            pooled: vec![[0; SYMBOLS]; LASTS as usize],
            told: vec![[0; SYMBOLS]],
            signs: Default::default(),
            escapes: Naturals::default(),
            usual_level: 0,
            coded_rows: 0,
        }
    }
}

/// Codes some rows' values. If there are `others`, each is expected to be in proportion to its own.
#[multiversion(targets = "simd")]
pub fn code<C: Coder>(
    model: &mut Values,
    coder: &mut C,
    predictions: &mut [Packed],
    rows: Rows<'_>,
    common: Common,
) {
    let Rows { mut slots, mut values, mut others } = rows;
    let mut wave = Wave::EMPTY;
    while !slots.is_empty() {
        // The first waves are short, so that the usual level is soon known.
        let most_rows = (model.coded_rows / 2).clamp(1, slots.len());
        wave.take(predictions, &slots[..most_rows]);
        let count = wave.rows;
        let own_slots = slots.split_off(..count).expect("the wave has been taken from them");
        let own_values = values.split_off_mut(..count).expect("each slot has a value");
        wave.expect(model, common, others.split_off(..count).unwrap_or_default());
        if C::IS_ENCODER {
            wave.choose_symbols(own_values);
        }
        wave.code_symbols(model, coder);
        wave.code_magnitudes(model, coder, common);
        wave.code_signs(model, coder, common, own_values);
        wave.learn(model, common, own_values);
        for (row, &slot) in own_slots.iter().enumerate().take(WAVE_ROWS) {
            predictions[slot as usize] = wave.packed(row);
        }
    }
}

type Lanes<T> = [T; WAVE_ROWS];

/// Some rows that are all of different series.
struct Wave {
    rows: usize,
    predictions: [Lanes<u32>; 3],
    /// How far each row's logarithm is expected to lie above its series' level.
    biases: Lanes<i32>,
    units: Lanes<u64>,
    /// The grades that are expected.
    centres: Lanes<i32>,
    contexts: Lanes<i32>,
    symbols: Lanes<i32>,
    grades: Lanes<i32>,
    /// The magnitudes in their units.
    multiples: Lanes<u64>,
    magnitudes: Lanes<u64>,
}

/// The lowest grade that has a symbol, and how many symbols no grade needs below it. Near 0 those stand
/// for more grades above the centre.
#[inline(always)]
fn window(centre: i32) -> (i32, i32) {
    let lowest = (centre - WINDOW / 2).max(1);
    (lowest, lowest - (centre - WINDOW / 2))
}

impl Wave {
    const EMPTY: Self = Self {
        rows: 0,
        predictions: [[0; WAVE_ROWS]; 3],
        biases: [0; WAVE_ROWS],
        units: [0; WAVE_ROWS],
        centres: [0; WAVE_ROWS],
        contexts: [0; WAVE_ROWS],
        symbols: [0; WAVE_ROWS],
        grades: [0; WAVE_ROWS],
        multiples: [0; WAVE_ROWS],
        magnitudes: [0; WAVE_ROWS],
    };

    #[inline(always)]
    fn rows(&self) -> std::ops::Range<usize> {
        0..self.rows.min(WAVE_ROWS)
    }

    #[inline(always)]
    fn packed(&self, row: usize) -> Packed {
        let [first, second, third] = &self.predictions;
        Packed([first[row], second[row], third[row]])
    }

    #[inline(always)]
    fn series(&self, row: usize) -> Prediction {
        self.packed(row).unpack()
    }

    #[inline(always)]
    fn put(&mut self, row: usize, words: [u32; 3]) {
        let [first, second, third] = &mut self.predictions;
        [first[row], second[row], third[row]] = words;
    }

    /// Takes rows until it is full, or a series comes again.
    #[inline(always)]
    fn take(&mut self, predictions: &mut [Packed], slots: &[u32]) {
        let mut rows = 0;
        while rows < slots.len().min(WAVE_ROWS)
            && let Some(words) = predictions[slots[rows] as usize].take()
        {
            self.put(rows, words);
            rows += 1;
        }
        self.rows = rows;
    }

    #[inline(always)]
    fn expect(&mut self, model: &Values, common: Common, others: &[i64]) {
        self.biases = [common.shift; WAVE_ROWS];
        for (bias, other) in self.biases.iter_mut().zip(others) {
            *bias = log(other.unsigned_abs());
        }
        for row in self.rows() {
            let series = self.series(row);
            self.units[row] = series.unit().max(common.unit);
            let own_level = series.expected_level(model.usual_level) + self.biases[row];
            self.centres[row] = grade_at(common.level.unwrap_or(own_level) - log(self.units[row]));
        }
        for row in self.rows() {
            self.contexts[row] =
                self.series(row).context(self.centres[row], common.level.is_some());
        }
    }

    #[inline(always)]
    fn choose_symbols(&mut self, values: &[i64]) {
        let mut all_units = 0;
        for (row, value) in values[self.rows()].iter().enumerate() {
            self.magnitudes[row] = value.unsigned_abs();
            self.multiples[row] = value.unsigned_abs();
            all_units |= self.units[row];
        }
        if all_units > 1 {
            for row in self.rows() {
                self.multiples[row] /= self.units[row];
            }
        }
        for row in self.rows() {
            let (magnitude, multiple) = (self.magnitudes[row], self.multiples[row]);
            let (lowest, turn) = window(self.centres[row]);
            let place = grade(multiple) - lowest;
            let turned = select(place + turn < WINDOW, turn, turn - WINDOW) + place;
            let last = u64::from(self.series(row).last.unsigned_abs());
            let symbol = select((0..WINDOW).contains(&place), FIRST_GRADE + turned, FAR);
            let symbol = select(multiple == 0, ZERO, symbol);
            let symbol = select((magnitude == last) & (multiple >= 8), SAME, symbol);
            self.symbols[row] = select(multiple * self.units[row] == magnitude, symbol, MISFIT);
        }
    }

    #[inline(always)]
    fn code_symbols(&mut self, model: &mut Values, coder: &mut impl Coder) {
        for row in self.rows() {
            let context = self.contexts[row] as usize;
            let mut place = usize::from(model.places[context]);
            if model.tables[place].must_learn() {
                place = model.learn(context);
            }
            self.symbols[row] = model.tables[place].code(coder, self.symbols[row] as usize) as i32;
        }
    }

    /// Codes the low bits of each grade, and the magnitudes that have none.
    #[inline(always)]
    fn code_magnitudes<C: Coder>(&mut self, model: &mut Values, coder: &mut C, common: Common) {
        let mut widths = [0; WAVE_ROWS];
        for row in self.rows() {
            let (symbol, (lowest, turn)) = (self.symbols[row], window(self.centres[row]));
            let place = symbol - FIRST_GRADE - turn;
            let grade = (lowest + select(place < 0, place + WINDOW, place)).min(HIGHEST_GRADE);
            self.grades[row] = select(symbol < FIRST_GRADE, 0, grade);
            widths[row] = low_bits(self.grades[row]);
        }
        let rows = self.rows();
        coder.each_in_bits(&mut self.multiples[rows.clone()], &widths[rows]);
        if !C::IS_ENCODER {
            for row in self.rows() {
                let multiple = least_of(self.grades[row]) | self.multiples[row];
                self.magnitudes[row] = multiple.wrapping_mul(self.units[row]);
            }
        }
        for row in self.rows_with(|row| (SAME..=MISFIT).contains(&self.symbols[row])) {
            self.code_escape(model, coder, common, row);
        }
    }

    fn code_escape(
        &mut self,
        model: &mut Values,
        coder: &mut impl Coder,
        common: Common,
        row: usize,
    ) {
        let (mut series, mut unit) = (self.series(row), self.units[row]);
        if self.symbols[row] == MISFIT {
            unit = common.unit;
            series.doubt_unit();
            self.put(row, series.pack().0);
        }
        self.magnitudes[row] = match self.symbols[row] {
            SAME => series.last.unsigned_abs().into(),
            _ => model.escapes.code(coder, self.magnitudes[row] / unit).wrapping_mul(unit),
        };
        self.grades[row] = grade(self.magnitudes[row] / unit);
    }

    #[inline(always)]
    fn code_signs(
        &self,
        model: &mut Values,
        coder: &mut impl Coder,
        common: Common,
        values: &mut [i64],
    ) {
        if !common.has_negatives {
            for (value, &magnitude) in values.iter_mut().zip(&self.magnitudes) {
                *value = magnitude as i64;
            }
            return;
        }
        for (row, value) in values.iter_mut().enumerate() {
            let (series, magnitude) = (self.series(row), self.magnitudes[row] as i64);
            let was_small = usize::from(series.last_grade < self.centres[row]);
            let signs = &mut model.signs[(series.last.signum() + 1) as usize * 2 + was_small];
            let is_negative = magnitude != 0 && signs.code_any(coder, usize::from(*value < 0)) != 0;
            *value = select(is_negative, magnitude.wrapping_neg(), magnitude);
        }
    }

    /// Brings the predictions up to date with the rows' values.
    #[inline(always)]
    fn learn(&mut self, model: &mut Values, common: Common, values: &[i64]) {
        let retried = RETRY_EVERY - 1 - model.coded_rows % RETRY_EVERY;
        model.coded_rows += self.rows;
        for row in self.rows_with(|row| self.series(row).is_seeking() | (row == retried)) {
            let mut series = self.series(row);
            series.seek_unit(self.magnitudes[row], common.unit);
            self.put(row, series.pack().0);
        }
        let (mut are_new, mut is_any_new) = ([false; WAVE_ROWS], false);
        for (row, &value) in values[self.rows()].iter().enumerate() {
            let (series, grade) = (self.series(row), self.grades[row]);
            let log = log(self.magnitudes[row]) - self.biases[row];
            are_new[row] = series.is_surprised(log, grade);
            is_any_new |= are_new[row];
            self.put(row, series.after(value, log, grade).pack().0);
        }
        if is_any_new {
            for level in
                self.rows_with(|row| are_new[row]).filter_map(|row| self.series(row).level())
            {
                let is_usual = (level - model.usual_level).abs() < 4 * DOUBLING;
                model.usual_level += (level - model.usual_level) / if is_usual { 32 } else { 2 };
            }
        }
    }

    /// The rows that pass a test. All are tested at once, so only those cost a branch.
    #[inline(always)]
    fn rows_with(&self, test: impl Fn(usize) -> bool) -> SetBits {
        let mut mask = 0;
        for row in self.rows() {
            mask |= u64::from(test(row)) << row;
        }
        SetBits(mask)
    }
}

impl Values {
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.places)
            + size_of_val(&*self.pooled)
            + self.tables.capacity() * size_of::<(Table, Prior)>()
    }

    /// Brings a context's table up to date, and gives its position.
    #[cold]
    fn learn(&mut self, context: usize) -> usize {
        /// Most grades lie near the level.
        const BELL: Prior = [
            12, 8, 8, 2, 1, 1, 2, 2, 3, 4, 6, 8, 12, 17, 25, 34, 44, 52, 56, 52, 44, 34, 25, 17,
            12, 8, 6, 4, 3, 2, 2, 1,
        ];
        if self.places[context] == 0 {
            self.places[context] = self.tables.len() as u16;
            crate::series::reserve_gently(&mut self.tables, 1);
            self.tables.push(Table::UNTAUGHT);
            crate::series::reserve_gently(&mut self.told, 1);
            self.told.push([0; SYMBOLS]);
        }
        let place = usize::from(self.places[context]);
        let table = &mut self.tables[place];
        let pooled = &mut self.pooled[context / CONTEXTS_PER_LAST as usize];
        if pooled.iter().any(|&count| count > 4096) {
            pooled.iter_mut().for_each(|count| *count /= 2);
        }
        for ((pooled, count), told) in pooled.iter_mut().zip(table.counts()).zip(self.told[place]) {
            *pooled += count - told;
        }
        let prior = blend(pooled, &BELL, PRIOR_WEIGHT);
        table.learn(&prior, table.weight_of(&prior));
        self.told[place] = *table.counts();
        place
    }
}
