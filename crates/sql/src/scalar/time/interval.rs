//! Intervals: months, days and time, which are kept apart because months and days vary in length.

use arrow::datatypes::IntervalMonthDayNano as Interval;
use tallyfold_model::time::{self, digits};

use super::{
    calendar::{DAY, HOUR, MINUTE, SECOND},
    unit,
};
use crate::{
    error::{invalid_value, overflow},
    scalar::Evaluated,
};

const DAYS_PER_MONTH: i64 = 30;

/// An interval's length, counting a month as 30 days. Intervals compare, sort and group by it.
pub(crate) fn length_micros(interval: Interval) -> i128 {
    let days = i64::from(interval.months) * DAYS_PER_MONTH + i64::from(interval.days);
    i128::from(days) * i128::from(DAY) + i128::from(interval.nanoseconds / 1000)
}

/// Scales each part. A fraction of a month spills into the days, and one of a day into the time.
/// The steps are PostgreSQL's, since each of them rounds.
pub(crate) fn scale(interval: Interval, apply: impl Fn(f64) -> f64) -> Evaluated<Interval> {
    const SECONDS_PER_DAY: f64 = (DAY / SECOND) as f64;
    let to_six_places = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let months = apply(interval.months.into());
    let days = apply(interval.days.into());
    let spilled_days = to_six_places(months.fract() * DAYS_PER_MONTH as f64);
    let spilled_seconds =
        to_six_places((days.fract() + spilled_days - spilled_days.trunc()) * SECONDS_PER_DAY);
    let days = days.trunc() + spilled_days.trunc() + (spilled_seconds / SECONDS_PER_DAY).trunc();
    let micros =
        apply((interval.nanoseconds / 1000) as f64) + spilled_seconds % SECONDS_PER_DAY * 1e6;
    let most = f64::from(i32::MAX);
    // A double holds every count of microseconds below 2^53, so that negation is exact.
    if !(months.abs() < most && days.abs() < most && micros.abs() < 2f64.powi(53)) {
        return Err(overflow("INTERVAL"));
    }
    Ok(Interval::new(months as i32, days as i32, micros.round_ties_even() as i64 * 1000))
}

/// The interval in PostgreSQL's own style, where a part that follows a negative one has a sign.
pub(crate) fn as_text(interval: Interval) -> String {
    let Interval { months, days, nanoseconds } = interval;
    let mut words = Vec::new();
    let mut follows_negative = false;
    for (amount, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if amount != 0 {
            let sign = if follows_negative && amount > 0 { "+" } else { "" };
            words.push(format!("{sign}{amount} {unit}{}", if amount == 1 { "" } else { "s" }));
            follows_negative = amount < 0;
        }
    }
    if nanoseconds != 0 || words.is_empty() {
        let sign = if follows_negative && nanoseconds > 0 { "+" } else { "" };
        words.push(format!("{sign}{}", time::clock_text(nanoseconds / 1000)));
    }
    words.join(" ")
}

/// Reads `1 day 2 hours`, `15m`, `1.5 weeks ago`, `1 day 02:30:00`, `1-6` and `P1DT2H`.
pub(crate) fn parse(text: &str) -> Option<Interval> {
    let mut sum = Sum::default();
    let text = text.strip_prefix('@').unwrap_or(text).trim();
    let ago = text.strip_suffix(" ago");
    match text.strip_prefix('P') {
        Some(period) => sum.add_iso_8601(period)?,
        None => sum.add_words(ago.unwrap_or(text))?,
    }
    let sign = if ago.is_some() { -1 } else { 1 };
    Some(Interval::new(
        (sign * sum.months).try_into().ok()?,
        (sign * sum.days).try_into().ok()?,
        (sign * sum.micros * 1000).try_into().ok()?,
    ))
}

/// An interval's text in whole months, days and microseconds, which Arrow reads as we do.
pub(crate) fn plain(text: &str) -> Evaluated<String> {
    let Interval { months, days, nanoseconds } =
        parse(text).ok_or_else(|| invalid_value(format!("\"{text}\" is not a valid INTERVAL")))?;
    Ok(format!("{months} months {days} days {} microseconds", nanoseconds / 1000))
}

/// The parts of an interval that have been read so far.
#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    units: Vec<&'static str>,
}

impl Sum {
    fn add_words(&mut self, mut rest: &str) -> Option<()> {
        loop {
            // A sign may stand apart from its digits, as in `1 month - 1 day`.
            let (mark, unmarked) = rest.split_at(usize::from(rest.starts_with(['+', '-'])));
            let (figures, after) =
                leading(unmarked.trim_ascii_start(), |sign| "+-.:0123456789".contains(sign));
            let number = &format!("{mark}{figures}");
            let (unit, after) = leading(after.trim_start(), |sign| sign.is_ascii_alphabetic());
            rest = after.trim_start();
            let (sign, unsigned) = signed(number);
            match (unit, unsigned.split_once('-')) {
                ("", None) if number.contains(':') && rest.is_empty() => {
                    self.micros += i128::from(sign * time::parse_clock(unsigned)?);
                }
                ("", Some((years, months))) => {
                    let months = digits(months, 1..=2).filter(|&months| months < 12)?;
                    self.months += i128::from(sign * (digits(years, 1..=9)? * 12 + months));
                }
                // A number without a unit is seconds at the end, and days before a time.
                ("", None) if rest.is_empty() => self.add(number, "second")?,
                ("", None) if rest.contains(':') => self.add(number, "day")?,
                _ => self.add(number, unit::named(unit)?)?,
            }
            if rest.is_empty() {
                return Some(());
            }
        }
    }

    fn add_iso_8601(&mut self, period: &str) -> Option<()> {
        let (date, time) = period.split_once('T').unwrap_or((period, ""));
        let of_date = [('Y', "year"), ('M', "month"), ('W', "week"), ('D', "day")];
        let of_time = [('H', "hour"), ('M', "minute"), ('S', "second")];
        for (mut rest, units) in [(date, &of_date[..]), (time, &of_time[..])] {
            for &(letter, unit) in units {
                if let Some((number, after)) = rest.split_once(letter) {
                    self.add(number, unit)?;
                    rest = after;
                }
            }
            rest.is_empty().then_some(())?;
        }
        (!self.units.is_empty()).then_some(())
    }

    /// Adds an amount of a unit that has not been named yet. A fraction spills into finer parts.
    fn add(&mut self, number: &str, unit: &'static str) -> Option<()> {
        if self.units.contains(&unit) || !number.contains(|sign: char| sign.is_ascii_digit()) {
            return None;
        }
        self.units.push(unit);
        let (sign, unsigned) = signed(number);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let whole = i128::from(sign * digits(&format!("0{whole}"), 1..=19)?);
        let fraction = sign as f64 * time::fraction(fraction)?;
        match unit {
            "microsecond" => self.add_micros(whole, fraction, 1),
            "millisecond" => self.add_micros(whole, fraction, 1000),
            "second" => self.add_micros(whole, fraction, SECOND),
            "minute" => self.add_micros(whole, fraction, MINUTE),
            "hour" => self.add_micros(whole, fraction, HOUR),
            "day" => self.add_days(whole, fraction, 1),
            "week" => self.add_days(whole, fraction, 7),
            "month" => {
                self.months += whole;
                self.add_days(0, fraction, DAYS_PER_MONTH);
            }
            "year" => self.add_years(whole, fraction, 1),
            "decade" => self.add_years(whole, fraction, 10),
            "century" => self.add_years(whole, fraction, 100),
            "millennium" => self.add_years(whole, fraction, 1000),
            _ => return None,
        }
        Some(())
    }

    /// Half a microsecond is rounded toward zero.
    fn add_micros(&mut self, whole: i128, fraction: f64, micros_each: i64) {
        let spilled = fraction * micros_each as f64;
        let rounded = if spilled.fract().abs() > 0.5 { spilled.round() } else { spilled.trunc() };
        self.micros += whole * i128::from(micros_each) + rounded as i128;
    }

    fn add_days(&mut self, whole: i128, fraction: f64, days_each: i64) {
        let spilled = fraction * days_each as f64;
        self.days += whole * i128::from(days_each) + spilled as i128;
        self.add_micros(0, spilled.fract(), DAY);
    }

    /// A fraction of a year is rounded to whole months.
    fn add_years(&mut self, whole: i128, fraction: f64, years_each: i32) {
        let spilled = (fraction * f64::from(years_each) * 12.0).round_ties_even();
        self.months += whole * i128::from(years_each) * 12 + spilled as i128;
    }
}

fn leading(text: &str, belongs: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|sign| !belongs(sign)).unwrap_or(text.len()))
}

fn signed(number: &str) -> (i64, &str) {
    let sign = if number.starts_with('-') { -1 } else { 1 };
    (sign, number.strip_prefix(['+', '-']).unwrap_or(number))
}
