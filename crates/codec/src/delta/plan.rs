//! What a measure's values are coded against, and how the sender chooses that.
//!
//! The sender remembers the last values of a sample of the series, and keeps a running estimate of
//! what each plan would have cost on them. The receiver is only told the choice.

use super::grades::{DOUBLING, log};
use crate::survey::common_unit;

/// The first series are all in the sample, and then one in so many.
const FIRST_SAMPLED: u32 = 64;
const SAMPLED_EVERY: u32 = 32;
/// At most so many rows of a batch are looked at.
const MOST_SAMPLES: usize = 256;
/// A measure is tried against so many on either side of it.
const NEIGHBOURS: usize = 3;
/// Estimates are halved once they rest on so many values.
const MEMORY: i64 = 2048;
/// A number takes about so much more than its logarithm, if it is never negative and if it may be.
const UNSIGNED_EXTRA: i64 = 330;
const SIGNED_EXTRA: i64 = 770;
/// The model of values makes up for about this much of what the last value would give.
const LEVEL_BONUS: i64 = 400;

/// What is taken from a value before it is coded.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Plan {
    /// Nothing: a consumption.
    #[default]
    Level,
    /// The batch's least value: a time that is a little late.
    AboveLeast,
    /// The value of the row before: a time of arrival.
    AfterRow,
    /// The series' last value: a counter or a temperature.
    AfterLast,
    /// The series' last value and the batch's usual step: a clock.
    AfterStep,
    /// The series' last value and this row's in another measure: a register that sums it.
    SumOf(usize),
    /// Nothing, but it rises and falls with another measure: reactive energy.
    Like(usize),
}

impl Plan {
    const PLAIN: [Self; 5] =
        [Self::Level, Self::AboveLeast, Self::AfterRow, Self::AfterLast, Self::AfterStep];

    pub fn number(self) -> usize {
        match self {
            Self::SumOf(other) => Self::PLAIN.len() + 2 * other,
            Self::Like(other) => Self::PLAIN.len() + 2 * other + 1,
            plain => Self::PLAIN.iter().position(|&it| it == plain).unwrap_or_default(),
        }
    }

    pub fn numbered(number: usize) -> Self {
        match number.checked_sub(Self::PLAIN.len()) {
            None => Self::PLAIN[number],
            Some(rest) if rest % 2 == 0 => Self::SumOf(rest / 2),
            Some(rest) => Self::Like(rest / 2),
        }
    }

    /// The measure that must be decoded first.
    pub fn partner(self) -> Option<usize> {
        match self {
            Self::SumOf(other) | Self::Like(other) => Some(other),
            _ => None,
        }
    }

    pub fn needs_last(self) -> bool {
        matches!(self, Self::AfterLast | Self::AfterStep | Self::SumOf(_))
    }
}

/// One value of a sampled series.
#[derive(Clone, Copy)]
struct Sample {
    value: i64,
    of_row_before: i64,
    last: Option<i64>,
}

/// The sender's notes on one measure.
#[derive(Default)]
pub struct Trials {
    /// The last value of each sampled series.
    lasts: Vec<Option<i64>>,
    /// For each plan that has been tried, the sum of its costs in 256ths of a bit, and their number.
    costs: Vec<(Plan, i64, i64)>,
}

impl Trials {
    pub fn heap_bytes(&self) -> usize {
        self.lasts.capacity() * size_of::<Option<i64>>()
    }

    /// `sampled` has some rows, each with its neighbour and its series' place in the sample.
    fn take(&mut self, sampled: &[[usize; 3]], values: &[i64]) -> Vec<Sample> {
        let samples = sampled.iter().map(|&[row, neighbour, place]| {
            self.lasts.resize(self.lasts.len().max(place + 1), None);
            let last = self.lasts[place].replace(values[row]);
            Sample { value: values[row], of_row_before: values[neighbour], last }
        });
        let mut samples: Vec<_> = samples.collect();
        samples.drain(..samples.len().saturating_sub(MOST_SAMPLES));
        samples
    }

    fn note(&mut self, plan: Plan, (cost, count): (i64, i64)) {
        let at = self.costs.iter().position(|it| it.0 == plan).unwrap_or_else(|| {
            self.costs.push((plan, 0, 0));
            self.costs.len() - 1
        });
        let (_, sum, total) = &mut self.costs[at];
        (*sum, *total) = (*sum + cost, *total + count);
        if *total > MEMORY {
            (*sum, *total) = (*sum / 2, *total / 2);
        }
    }

    /// The cheapest plan that `is_allowed`, and its cost. The one `in_use` stays unless another is
    /// clearly better, or if it was taken over with the series and has had no trial yet.
    fn best(&self, in_use: Plan, is_allowed: impl Fn(Plan) -> bool) -> (i64, Plan) {
        let tried = self.costs.iter().filter(|it| it.2 >= 8 && is_allowed(it.0));
        if is_allowed(in_use) && tried.clone().all(|it| it.0 != in_use) {
            return (0, in_use);
        }
        let handicap = |plan| if plan == in_use { 0 } else { i64::from(DOUBLING) / 4 };
        let costs = tried.map(|&(plan, sum, count)| (sum / count + handicap(plan), plan));
        costs.min_by_key(|(cost, _)| *cost).unwrap_or_default()
    }
}

/// What some numbers would cost, and how many they are.
fn cost(numbers: impl Iterator<Item = i64>, unit: u64) -> (i64, i64) {
    let (mut sum, mut count, mut negatives) = (0, 0, 0);
    for number in numbers {
        sum += i64::from(log(number.unsigned_abs().saturating_add(unit)) - log(unit));
        count += 1;
        negatives += i64::from(number < 0);
    }
    let signed = (4 * negatives).min(count);
    (sum + signed * SIGNED_EXTRA + (count - signed) * UNSIGNED_EXTRA, count)
}

/// Brings the trials of some measures up to date with a batch, and chooses their plans. A measure
/// that has no `values` is not coded by a plan this time. A partner has no partner of its own.
pub fn choose(
    slots: &[u32],
    exceptions: &[usize],
    measures: &mut [(&mut Trials, Plan, Option<&[i64]>)],
) -> Vec<Plan> {
    let is_usual = |row: &usize| exceptions.binary_search(row).is_err();
    let mut sampled = Vec::new();
    for (row, &slot) in slots.iter().enumerate() {
        if (slot % SAMPLED_EVERY == 0 || slot < FIRST_SAMPLED) && is_usual(&row) {
            let neighbour =
                (0..row).rev().chain(row + 1..slots.len()).find(is_usual).unwrap_or(row);
            sampled.push([row, neighbour, slot.min(FIRST_SAMPLED + slot / SAMPLED_EVERY) as usize]);
        }
    }
    let samples =
        measures.iter_mut().map(|(trials, _, values)| Some(trials.take(&sampled, (*values)?)));
    let samples: Vec<Option<Vec<Sample>>> = samples.collect();
    let mut by_gain = Vec::new();
    for (at, (trials, in_use, _)) in measures.iter_mut().enumerate() {
        let Some(own) = &samples[at] else { continue };
        let near = at.saturating_sub(NEIGHBOURS)..samples.len().min(at + NEIGHBOURS + 1);
        let others =
            near.filter(|&it| it != at).filter_map(|it| Some((it, &samples[it].as_ref()?[..])));
        try_all(trials, own, others);
        let alone = trials.best(*in_use, |it| it.partner().is_none());
        by_gain.push((trials.best(*in_use, |_| true).0 - alone.0, at));
    }
    // Those that gain most by a partner choose first.
    by_gain.sort_unstable();
    let mut plans = vec![Plan::Level; measures.len()];
    for (_, at) in by_gain {
        let is_partner = plans.iter().any(|plan| plan.partner() == Some(at));
        let is_free = |other: usize| {
            samples.get(other).is_some_and(Option::is_some) && plans[other].partner().is_none()
        };
        let (trials, in_use, _) = &measures[at];
        plans[at] =
            trials.best(*in_use, |it| it.partner().is_none_or(|it| !is_partner && is_free(it))).1;
    }
    plans
}

fn try_all<'a>(
    trials: &mut Trials,
    own: &[Sample],
    others: impl Iterator<Item = (usize, &'a [Sample])>,
) {
    let Some(least) = own.iter().map(|it| it.value).min() else { return };
    let unit = common_unit(own.iter().map(|it| it.value.abs_diff(least))).max(1);
    let with_extra = |(sum, count): (i64, i64), extra: i64| (sum + count * extra, count);
    let level = cost(own.iter().map(|it| it.value), unit);
    let steps = Vec::from_iter(own.iter().filter_map(|it| Some(it.value.wrapping_sub(it.last?))));
    let after_row = own.iter().map(|it| it.value.wrapping_sub(it.of_row_before));
    let changes = steps.array_windows().map(|[before, step]| step.wrapping_sub(*before));
    trials.note(Plan::Level, with_extra(level, -LEVEL_BONUS));
    if own.len() >= 16 {
        trials
            .note(Plan::AboveLeast, cost(own.iter().map(|it| it.value.wrapping_sub(least)), unit));
    }
    trials.note(Plan::AfterRow, cost(after_row, unit));
    trials.note(Plan::AfterLast, cost(steps.iter().copied(), unit));
    trials.note(Plan::AfterStep, cost(changes, unit));

    let growth = |it: &Sample| Some(log(it.value.unsigned_abs()) - log(it.last?.unsigned_abs()));
    for (other, theirs) in others {
        let pairs = own.iter().zip(theirs);
        let rest = |(own, their): (&Sample, &Sample)| {
            Some(own.value.wrapping_sub(own.last?).wrapping_sub(their.value))
        };
        trials.note(Plan::SumOf(other), cost(pairs.clone().filter_map(rest), unit));
        // The gain is how much less the ratio of the two moves than this measure by itself.
        let (mut alone, mut together, mut count) = (1, 1, 0);
        for (own, their) in pairs.filter_map(|(own, their)| growth(own).zip(growth(their))) {
            alone += u64::from(own.unsigned_abs());
            together += u64::from(own.abs_diff(their));
            count += 1;
        }
        if count >= 8 {
            let gain = (log(alone) - log(together)).min(2 * DOUBLING) - DOUBLING / 2;
            trials.note(Plan::Like(other), with_extra(level, -LEVEL_BONUS - i64::from(gain)));
        }
    }
}
