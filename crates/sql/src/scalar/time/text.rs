//! Dates, times of day and timestamps as text, written as PostgreSQL does.

use std::ops::RangeInclusive;

use chrono::Datelike;
use tallyfold_model::time::{Zone, offset_text};

use super::calendar::{self, DAY, SECOND, civil};
use crate::{scalar::Evaluated, spelling};

/// The days of the years 1 to 9999.
const COMMON_DAYS: RangeInclusive<i64> = -719_162..=*spelling::PLAIN_DAYS.end();

/// A timestamp as a `TIMESTAMP` shows it.
pub(crate) fn wall_clock(micros: i64, out: &mut Vec<u8>) -> Evaluated<()> {
    dated(micros, |out| clock(micros, out), out)
}

/// A timestamp as a `TIMESTAMPTZ` shows it in a zone.
pub(super) fn instant(micros: i64, zone: &Zone, out: &mut Vec<u8>) -> Evaluated<()> {
    let shown = calendar::in_range(zone.wall_clock_at(micros))?;
    let time = |out: &mut Vec<u8>| {
        clock(shown, out);
        offset(((shown - micros) / SECOND) as i32, out);
    };
    dated(shown, time, out)
}

pub(crate) fn date(days: i32, out: &mut Vec<u8>) -> Evaluated<()> {
    dated(i64::from(calendar::date(days.into())?) * DAY, |_| (), out)
}

fn clock(micros: i64, out: &mut Vec<u8>) {
    out.push(b' ');
    spelling::clock((micros.rem_euclid(DAY) / SECOND) as u64, out);
    let (mut fraction, mut unit) = (micros.rem_euclid(SECOND), SECOND);
    out.extend((fraction > 0).then_some(b'.'));
    while fraction > 0 {
        unit /= 10;
        out.push(b'0' + (fraction / unit) as u8);
        fraction %= unit;
    }
}

fn offset(seconds: i32, out: &mut Vec<u8>) {
    if seconds % 3600 != 0 || seconds.abs() >= 100 * 3600 {
        return out.extend(offset_text(seconds).bytes());
    }
    let hours = (seconds.abs() / 3600) as u8;
    out.extend([if seconds < 0 { b'-' } else { b'+' }, b'0' + hours / 10, b'0' + hours % 10]);
}

fn dated(micros: i64, time: impl FnOnce(&mut Vec<u8>), out: &mut Vec<u8>) -> Evaluated<()> {
    let mut is_common_era = true;
    if COMMON_DAYS.contains(&micros.div_euclid(DAY)) {
        spelling::date(micros.div_euclid(DAY), out);
    } else {
        let date = civil(micros)?;
        let year;
        (is_common_era, year) = date.year_ce();
        out.extend(format!("{year:04}-{:02}-{:02}", date.month(), date.day()).bytes());
    }
    time(out);
    if !is_common_era {
        out.extend(b" BC");
    }
    Ok(())
}
