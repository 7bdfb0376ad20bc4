//! Decimals, dates and times, written straight into a buffer as Arrow's formatter would write them.

use std::{cell::Cell, ops::RangeInclusive};

use chrono::{Datelike, NaiveDate};
use tallyfold_model::TimeSpan;

/// The days from 1970 of the years that have four digits. Others have a sign, and are left to Arrow.
pub const PLAIN_DAYS: RangeInclusive<i64> = -719_528..=2_932_896;

/// The two digits of each number below 100.
static PAIRS: [[u8; 2]; 100] = {
    let (mut pairs, mut number) = ([[0; 2]; 100], 0);
    while number < 100 {
        pairs[number] = [b'0' + number as u8 / 10, b'0' + number as u8 % 10];
        number += 1;
    }
    pairs
};

/// Appends a number with at least so many digits.
#[inline]
fn digits(mut number: u64, width: usize, out: &mut Vec<u8>) {
    let (start, length) = (out.len(), width.max(number.checked_ilog10().unwrap_or(0) as usize + 1));
    // To append a fixed length and then cut it needs no call.
    out.extend_from_slice(&[b'0'; 20]);
    out.truncate(start + length);
    let (odd, pairs) = out[start..].as_rchunks_mut::<2>();
    for pair in pairs.iter_mut().rev() {
        *pair = PAIRS[(number % 100) as usize];
        number /= 100;
    }
    if let [first] = odd {
        *first += number as u8;
    }
}

/// `scale` is at most 18.
#[inline]
pub fn decimal(units: i64, scale: u32, out: &mut Vec<u8>) {
    if units < 0 {
        out.push(b'-');
    }
    if scale == 0 {
        return digits(units.unsigned_abs(), 1, out);
    }
    let one = 10u64.pow(scale);
    digits(units.unsigned_abs() / one, 1, out);
    out.push(b'.');
    digits(units.unsigned_abs() % one, scale as usize, out);
}

/// One of the [plain days](PLAIN_DAYS).
pub fn date(days: i64, out: &mut Vec<u8>) {
    thread_local! {
        /// Neighbouring rows mostly have the same day.
        static LAST: Cell<(i64, [u8; 10])> = const { Cell::new((0, *b"1970-01-01")) };
    }
    let (last_days, mut text) = LAST.get();
    if days != last_days {
        let date = NaiveDate::from_epoch_days(days as i32).expect("its year has four digits");
        let year = date.year() as u32;
        for (at, part) in [(0, year / 100), (2, year % 100), (5, date.month()), (8, date.day())] {
            text[at..at + 2].copy_from_slice(&PAIRS[part as usize]);
        }
        LAST.set((days, text));
    }
    out.extend_from_slice(&text);
}

/// A time of day in whole seconds.
#[inline]
pub fn clock(seconds: u64, out: &mut Vec<u8>) {
    let mut text = *b"00:00:00";
    for (at, part) in [(0, seconds / 3600), (3, seconds / 60 % 60), (6, seconds % 60)] {
        text[at..at + 2].copy_from_slice(&PAIRS[part as usize]);
    }
    out.extend_from_slice(&text);
}

/// A time without its zone, on one of the [plain days](PLAIN_DAYS).
pub fn time(micros: i64, out: &mut Vec<u8>) {
    date(micros.div_euclid(TimeSpan::MICROS_PER_DAY), out);
    let micros = micros.rem_euclid(TimeSpan::MICROS_PER_DAY) as u64;
    out.push(b'T');
    clock(micros / 1_000_000, out);
    let fraction = micros % 1_000_000;
    if fraction > 0 {
        out.push(b'.');
        match fraction % 1000 {
            0 => digits(fraction / 1000, 3, out),
            _ => digits(fraction, 6, out),
        }
    }
}
