//! Decimals, dates and times, written straight into a buffer as Arrow's formatter would write them.

use std::ops::RangeInclusive;

use chrono::{Datelike, NaiveDate};
use tallyfold_model::TimeSpan;

/// The days from 1970 of the years that have four digits. Others have a sign, and are left to Arrow.
pub const PLAIN_DAYS: RangeInclusive<i64> = -719_528..=2_932_896;

/// Appends a number with at least so many digits.
#[inline]
fn digits(mut number: u64, width: usize, out: &mut Vec<u8>) {
    let mut text = [b'0'; 20];
    let mut start = text.len();
    while number > 0 {
        start -= 1;
        text[start] += (number % 10) as u8;
        number /= 10;
    }
    out.extend_from_slice(&text[start.min(text.len() - width)..]);
}

/// `scale` is at most 18.
pub fn decimal(units: i64, scale: u32, out: &mut Vec<u8>) {
    out.extend((units < 0).then_some(b'-'));
    digits(units.unsigned_abs(), scale as usize + 1, out);
    if scale > 0 {
        out.insert(out.len() - scale as usize, b'.');
    }
}

pub fn date(days: i64, out: &mut Vec<u8>) {
    let date = NaiveDate::from_epoch_days(days as i32).expect("its year has four digits");
    digits(date.year() as u64, 4, out);
    for part in [date.month(), date.day()] {
        out.extend([b'-', b'0' + (part / 10) as u8, b'0' + (part % 10) as u8]);
    }
}

pub fn time(micros: i64, out: &mut Vec<u8>) {
    date(micros.div_euclid(TimeSpan::MICROS_PER_DAY), out);
    let micros = micros.rem_euclid(TimeSpan::MICROS_PER_DAY) as u64;
    let seconds = micros / 1_000_000;
    for (before, part) in [(b'T', seconds / 3600), (b':', seconds / 60 % 60), (b':', seconds % 60)]
    {
        out.extend([before, b'0' + (part / 10) as u8, b'0' + (part % 10) as u8]);
    }
    let fraction = micros % 1_000_000;
    if fraction > 0 {
        out.push(b'.');
        match fraction % 1000 {
            0 => digits(fraction / 1000, 3, out),
            _ => digits(fraction, 6, out),
        }
    }
    out.push(b'Z');
}
