//! One measure of a batch.
//!
//! A value that all rows share, such as their time, is written as its distance from the last such. So is
//! one that all but the [exceptions](super::exceptions) share.
//! Other numbers go through the model of [`values`](super::values), less what their [`Plan`] takes
//! from them. Anything else is sent as its copy has it, and so is a column that is already tiny.

use std::ops::Range;

use arrow::datatypes::DataType;
use tallyfold_model::Result;

use super::{
    column::{Column, Numbers},
    exceptions::{Distances, put_back, without},
    grades::{DOUBLING, log},
    nulls::Nulls,
    numbers::{Naturals, RoundNumbers},
    plan::Plan,
    prediction::Packed,
    rans::Coder,
    table::Table,
    values::{self, Common, Rows, Values},
};
use crate::{corrupt, series::reserve_gently, survey::common_unit};

const AS_IN_COPY: usize = 0;
const CONSTANT: usize = 1;
/// Modelled, in the same frame as last time. That is mostly empty, or says how many decimals doubles have.
const MODELLED: usize = 2;
const MODELLED_IN_A_NEW_FRAME: usize = 3;
const NEARLY_CONSTANT: usize = 4;
/// Added to a kind that is modelled.
const WITH_NULLS: usize = 8;
/// A longer frame has corrections, and is not remembered.
const LONGEST_KEPT_FRAME: usize = 8;

/// The last value of a series that has had none.
const NO_VALUE: i64 = i64::MIN;
/// What all of a batch's values have in common is estimated from about so many.
const GLANCES: usize = 128;
const SHARED_PREDICTIONS: usize = 32;
/// A batch's shift is a multiple of this, which is half a grade.
const SHIFT_STEP: i32 = 32;

/// All that a stream has learned about one measure.
#[derive(Default)]
pub struct Measure {
    pub plan: Plan,
    /// By slot. It is as long as has been needed.
    predictions: Vec<Packed>,
    /// By slot, each series' last value, once a plan has needed that.
    lasts: Vec<i64>,
    /// For the plans that do not tell series apart. Rows take turns at them, so that they make waves too.
    of_all: [Packed; SHARED_PREDICTIONS],
    /// It is made when it is first needed.
    values: Option<Box<Values>>,
    /// The last constant, or the last of what a plan has taken from all values.
    constant: i64,
    /// The last [`Common::level`].
    level: Option<i32>,
    frame: Vec<u8>,
    settings: Box<Settings>,
}

/// The models of what is written once for a batch.
#[derive(Default)]
struct Settings {
    kinds: Table,
    plans: Naturals,
    lengths: Naturals,
    constants: RoundNumbers,
    exceptions: Distances,
    nulls: Nulls,
    units: RoundNumbers,
    signs: Table,
    shifts: Naturals,
    levels: Naturals,
    /// A series' first value, as its distance from the row before.
    firsts: Naturals,
}

impl Measure {
    pub fn heap_bytes(&self) -> usize {
        size_of::<Settings>()
            + self.settings.exceptions.heap_bytes()
            + self.settings.nulls.heap_bytes()
            + self.predictions.capacity() * size_of::<Packed>()
            + self.lasts.capacity() * size_of::<i64>()
            + self.values.as_ref().map_or(0, |it| size_of::<Values>() + it.heap_bytes())
    }

    /// Gives the slots from `first` on what another stream has learned of some of its own.
    pub fn inherit(&mut self, first: usize, donor: &Self, slots: Range<usize>) {
        fn copy<T: Copy>(from: &[T], slots: &Range<usize>, to: &mut Vec<T>, first: usize, none: T) {
            if let Some(known) = from.get(slots.clone()) {
                grow(to, first + known.len(), none);
                to[first..][..known.len()].copy_from_slice(known);
            }
        }
        if self.values.is_none() {
            self.plan = donor.plan;
        }
        copy(&donor.predictions, &slots, &mut self.predictions, first, Packed::default());
        copy(&donor.lasts, &slots, &mut self.lasts, first, NO_VALUE);
    }

    /// Codes all of a column but its numbers. The decoder is given no column, and no plan.
    pub fn code_head(
        &mut self,
        coder: &mut impl Coder,
        given: Option<(Column, Plan)>,
        data_type: &DataType,
        (slots, slot_count): (&[u32], usize),
        exceptions: &[usize],
    ) -> Result<Column> {
        let settings = &mut *self.settings;
        let (kind, bytes, constant) = match &given {
            Some((Column::AsInCopy(coded), _)) => (AS_IN_COPY, coded.clone(), 0),
            Some((Column::Constant(value), _)) => (CONSTANT, Vec::new(), *value),
            Some((Column::NearlyConstant(usual, _), _)) => (NEARLY_CONSTANT, Vec::new(), *usual),
            Some((Column::Numbers(numbers), _)) => {
                let frame = numbers.frame();
                (if frame == self.frame { MODELLED } else { MODELLED_IN_A_NEW_FRAME }, frame, 0)
            }
            None => Default::default(),
        };
        let nulls = match &given {
            Some((Column::Numbers(numbers), _)) => numbers.nulls.clone(),
            _ => None,
        };
        let kind =
            settings.kinds.code_any(coder, kind | if nulls.is_some() { WITH_NULLS } else { 0 });
        let frame = match kind & !WITH_NULLS {
            AS_IN_COPY => return settings.lengths.bytes(coder, &bytes).map(Column::AsInCopy),
            CONSTANT => return Ok(Column::Constant(self.code_constant(coder, constant))),
            NEARLY_CONSTANT => {
                let usual = self.code_constant(coder, constant);
                let mut own = match given {
                    Some((Column::NearlyConstant(_, own), _)) => own,
                    _ => exceptions.iter().map(|&row| (row, usual)).collect(),
                };
                for (_, value) in &mut own {
                    *value = self.settings.exceptions.code(coder, usual, *value);
                }
                return Ok(Column::NearlyConstant(usual, own));
            }
            MODELLED => self.frame.clone(),
            MODELLED_IN_A_NEW_FRAME => settings.lengths.bytes(coder, &bytes)?,
            _ => return Err(corrupt("a measure has no known coding")),
        };
        if frame.len() <= LONGEST_KEPT_FRAME {
            self.frame.clone_from(&frame);
        }
        let plan = given.as_ref().map_or(0, |(_, plan)| plan.number());
        self.plan = Plan::numbered(settings.plans.count(coder, plan, usize::MAX));
        let has_nulls = kind & WITH_NULLS != 0;
        let nulls =
            has_nulls.then(|| self.settings.nulls.code(coder, nulls.as_ref(), (slots, slot_count)));
        match given {
            Some((column, _)) => Ok(column),
            None => Numbers::framed(&frame, data_type, slots.len(), nulls).map(Column::Numbers),
        }
    }

    fn code_constant(&mut self, coder: &mut impl Coder, value: i64) -> i64 {
        let step = self.settings.constants.code(coder, value.wrapping_sub(self.constant));
        self.constant = self.constant.wrapping_add(step);
        self.constant
    }

    /// Codes a column's numbers, which the decoder fills in. `slots` has each row's, of `slot_count`
    /// in all, and `others` the values of its plan's partner.
    pub fn code_numbers(
        &mut self,
        coder: &mut impl Coder,
        numbers: &mut Numbers,
        (slots, slot_count): (&[u32], usize),
        others: &[i64],
        exceptions: &[usize],
    ) {
        if !matches!(self.plan, Plan::AfterRow | Plan::AboveLeast) {
            grow(&mut self.predictions, slot_count, Packed::default());
        }
        if self.plan.needs_last() || !self.lasts.is_empty() {
            grow(&mut self.lasts, slot_count, NO_VALUE);
        }
        let Numbers { values, nulls, .. } = numbers;
        // An exception is as near its series' level as any row is, but not near the values just before it.
        let exceptions =
            if matches!(self.plan, Plan::Level | Plan::Like(_)) { &[] } else { exceptions };
        if nulls.is_none() && exceptions.is_empty() {
            return self.code_rows(coder, Rows { slots, values, others });
        }
        let is_null = |row: &usize| nulls.as_ref().is_some_and(|it| it.is_null(*row));
        let mut apart = exceptions.to_vec();
        if let Some(nulls) = &*nulls {
            apart.extend((!nulls.inner()).set_indices());
            apart.sort();
            apart.dedup();
        }
        let mut usual = without(values, &apart);
        let (own_slots, others) = (&without(slots, &apart), &without(others, &apart));
        self.code_rows(coder, Rows { slots: own_slots, values: &mut usual, others });
        put_back(values, &apart, &usual);
        for row in exceptions.iter().copied().filter(|row| !is_null(row)) {
            let last = self.lasts.get(slots[row] as usize);
            let last = last.filter(|&&last| last != NO_VALUE && self.plan.needs_last());
            let anchor = last.or(usual.last()).copied().unwrap_or(0);
            values[row] = self.settings.exceptions.code(coder, anchor, values[row]);
        }
    }

    fn code_rows<C: Coder>(&mut self, coder: &mut C, rows: Rows) {
        let Rows { slots, values, others } = rows;
        let offset = match self.plan {
            Plan::AboveLeast | Plan::AfterStep => {
                let offset = if C::IS_ENCODER { self.offset(slots, values) } else { 0 };
                self.code_constant(coder, offset)
            }
            _ => 0,
        };
        // A row that has nothing to be set against is coded apart, so as not to mislead the model.
        let firsts = self.firsts(slots);
        let mut first_values = Vec::from_iter(firsts.iter().map(|&row| values[row]));
        let mut before = if self.plan == Plan::AfterRow { self.constant } else { 0 };
        for value in &mut first_values {
            before =
                before.wrapping_add(self.settings.firsts.signed(coder, value.wrapping_sub(before)));
            *value = before;
        }
        if self.plan == Plan::AfterRow {
            self.constant = before;
        }

        let rows = Rows { slots, values, others };
        let mut rests = match C::IS_ENCODER {
            true => self.take_anchors(&rows, offset, &firsts),
            false => vec![0; slots.len()],
        };
        let common = self.code_common(coder, slots, &rests);
        let likes = if matches!(self.plan, Plan::Like(_)) { others } else { &[] };
        self.code_rests(coder, Rows { slots, values: &mut rests, others: likes }, &firsts, common);
        if !C::IS_ENCODER {
            firsts.iter().zip(first_values).for_each(|(&row, value)| rests[row] = value);
            self.add_anchors(rows, offset, &firsts, &rests);
        }
    }

    /// Codes what is left of the values, but for those of `firsts`.
    fn code_rests(&mut self, coder: &mut impl Coder, rows: Rows, firsts: &[usize], common: Common) {
        let model = &mut **self.values.get_or_insert_default();
        let turns: Vec<u32>;
        let (predictions, rows) = match self.plan {
            Plan::AfterRow | Plan::AboveLeast => {
                turns =
                    (0..rows.slots.len()).map(|row| (row % SHARED_PREDICTIONS) as u32).collect();
                (&mut self.of_all[..], Rows { slots: &turns, ..rows })
            }
            _ => (&mut self.predictions[..], rows),
        };
        let Some(order) = in_rounds(rows.slots, firsts) else {
            return values::code(model, coder, predictions, rows, common);
        };
        fn ordered<T: Copy>(all: &[T], order: &[usize]) -> Vec<T> {
            order.iter().map_while(|&row| all.get(row).copied()).collect()
        }
        let (slots, others) = (&ordered(rows.slots, &order), &ordered(rows.others, &order));
        let mut rests = ordered(rows.values, &order);
        values::code(model, coder, predictions, Rows { slots, values: &mut rests, others }, common);
        order.into_iter().zip(rests).for_each(|(row, rest)| rows.values[row] = rest);
    }

    /// What the plan takes from all values: their least, or their median step.
    fn offset(&self, slots: &[u32], values: &[i64]) -> i64 {
        if self.plan == Plan::AboveLeast {
            return values.iter().copied().min().unwrap_or(0);
        }
        // In a batch of several rounds, only a series' first row follows what is known of it here.
        let mut recent = hashbrown::HashMap::new();
        let steps = slots.iter().zip(values).take(8 * GLANCES).filter_map(|(&slot, &value)| {
            let last = recent.insert(slot, value).unwrap_or(self.lasts[slot as usize]);
            (last != NO_VALUE).then(|| value.wrapping_sub(last))
        });
        let mut steps = Vec::from_iter(steps.take(GLANCES));
        steps.sort_unstable();
        steps.get(steps.len() / 2).copied().unwrap_or(0)
    }

    /// The rows from which the plan can take nothing.
    fn firsts(&mut self, slots: &[u32]) -> Vec<usize> {
        match self.plan {
            Plan::AfterRow => Vec::from_iter((!slots.is_empty()).then_some(0)),
            plan if plan.needs_last() => {
                let is_first = |&row: &usize| {
                    let last = &mut self.lasts[slots[row] as usize];
                    let is_first = *last == NO_VALUE;
                    *last = if is_first { 0 } else { *last };
                    is_first
                };
                (0..slots.len()).filter(is_first).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Calls `visit` with each row, in order, and what the plan takes from its value. That returns the value.
    #[inline(always)]
    fn each_anchor(
        &mut self,
        (slots, others): (&[u32], &[i64]),
        offset: i64,
        firsts: &[usize],
        mut visit: impl FnMut(usize, Option<i64>) -> i64,
    ) {
        let (mut firsts, mut before) = (firsts.iter().peekable(), 0);
        for (row, &slot) in slots.iter().enumerate() {
            let last = self.lasts.get_mut(slot as usize);
            let known = last.as_deref().copied().unwrap_or(0);
            let anchor = match self.plan {
                Plan::Level | Plan::Like(_) | Plan::AboveLeast => offset,
                Plan::AfterRow => before,
                Plan::AfterLast | Plan::AfterStep => known.wrapping_add(offset),
                Plan::SumOf(_) => known.wrapping_add(others[row]),
            };
            before = visit(row, firsts.next_if(|&&first| first == row).is_none().then_some(anchor));
            last.into_iter().for_each(|last| *last = before);
        }
    }

    fn has_no_anchors(&self) -> bool {
        matches!(self.plan, Plan::Level | Plan::Like(_)) && self.lasts.is_empty()
    }

    /// What is left of each value, with 0 for those of `firsts`.
    fn take_anchors(&mut self, rows: &Rows, offset: i64, firsts: &[usize]) -> Vec<i64> {
        let mut rests = rows.values.to_vec();
        if !self.has_no_anchors() {
            self.each_anchor((rows.slots, rows.others), offset, firsts, |row, anchor| {
                rests[row] = anchor.map_or(0, |anchor| rows.values[row].wrapping_sub(anchor));
                rows.values[row]
            });
        }
        rests
    }

    /// The inverse of [`Self::take_anchors`], given the values of `firsts` among the rests.
    fn add_anchors(&mut self, rows: Rows, offset: i64, firsts: &[usize], rests: &[i64]) {
        rows.values.copy_from_slice(rests);
        if !self.has_no_anchors() {
            self.each_anchor((rows.slots, rows.others), offset, firsts, |row, anchor| {
                rows.values[row] = rests[row].wrapping_add(anchor.unwrap_or(0));
                rows.values[row]
            });
        }
    }

    fn code_common<C: Coder>(&mut self, coder: &mut C, slots: &[u32], rests: &[i64]) -> Common {
        let rests = if C::IS_ENCODER { rests } else { &[] };
        // A few values have a common divisor by chance, which would only blur their grades.
        let unit = common_unit(rests.iter().map(|rest| rest.unsigned_abs()));
        let unit = if rests.len() < 8 { 1 } else { unit };
        let has_negatives = rests.iter().fold(0, |bits, rest| bits | rest) < 0;
        let (shift, level) = self.shift_and_level(slots, rests);
        let settings = &mut self.settings;
        let steps = |steps: i64| steps.clamp(-1024, 1024) as i32 * SHIFT_STEP;
        let level = settings.levels.count(
            coder,
            level.map_or(0, |it| 1 + (it / SHIFT_STEP) as usize),
            1024,
        );
        self.level = level.checked_sub(1).map(|level| steps(level as i64));
        Common {
            unit: (settings.units.code(coder, unit as i64) as u64).max(1),
            has_negatives: settings.signs.code_any(coder, has_negatives.into()) != 0,
            shift: steps(settings.shifts.signed(coder, (shift / SHIFT_STEP).into())),
            level: self.level,
        }
    }

    /// Estimates [`Common::shift`] and [`Common::level`].
    fn shift_and_level(&self, slots: &[u32], rests: &[i64]) -> (i32, Option<i32>) {
        if matches!(self.plan, Plan::AfterRow | Plan::AboveLeast | Plan::Like(_)) {
            return (0, None);
        }
        // The sums, and the sums of squares, of the logarithms and of their distances from the levels.
        let (mut sums, mut squares, mut count) = ([0i64; 2], [0i64; 2], 0);
        for (&slot, rest) in slots.iter().zip(rests).step_by(rests.len() / GLANCES + 1) {
            if let Some(level) =
                self.predictions[slot as usize].unpack().level().filter(|_| *rest != 0)
            {
                let log = log(rest.unsigned_abs());
                for (at, term) in [log, log - level].map(i64::from).into_iter().enumerate() {
                    sums[at] += term;
                    squares[at] += term * term;
                }
                count += 1;
            }
        }
        if count < 16 {
            return (0, self.level);
        }
        let [mean, shift] = sums.map(|sum| (sum / count) as i32);
        let [pooled, apart] = [0, 1].map(|at| squares[at] - sums[at].pow(2) / count);
        // Neither is changed for a difference that may be chance, since the tables would have to learn anew.
        let is_pooled = 8 * pooled < apart * if self.level.is_some() { 10 } else { 8 };
        let level = self.level.filter(|level| (level - mean).abs() < DOUBLING).unwrap_or(mean);
        (if sums[1].pow(2) > 9 * squares[1] { shift } else { 0 }, is_pooled.then_some(level))
    }
}

/// The rows that are not among `firsts`: the first of each run of one series, then the second of each, and
/// so on. A series then comes again as late as it can. It is `None` if the rows are well as they are.
fn in_rounds(slots: &[u32], firsts: &[usize]) -> Option<Vec<usize>> {
    let repeats: u32 = slots.array_windows().map(|[one, next]| u32::from(one == next)).sum();
    (!firsts.is_empty() || repeats as usize > slots.len() / 32).then_some(())?;
    let goes_on = |row: usize| row > 0 && slots.get(row) == Some(&slots[row - 1]);
    let mut order = Vec::from_iter((0..slots.len()).filter(|&row| !goes_on(row)));
    for at in 0..slots.len() {
        let next = order[at] + 1;
        order.extend(goes_on(next).then_some(next));
    }
    order.retain(|row| firsts.binary_search(row).is_err());
    Some(order)
}

fn grow<T: Copy>(items: &mut Vec<T>, length: usize, blank: T) {
    reserve_gently(items, length.saturating_sub(items.len()));
    items.resize(length.max(items.len()), blank);
}
