//! Dates, times of day and timestamps as text, written as PostgreSQL does.

use chrono::Datelike;
use tallyfold_model::time::{Zone, clock_text, offset_text};

use super::calendar::{self, DAY, SECOND, civil};
use crate::scalar::Evaluated;

/// A timestamp as a `TIMESTAMP` shows it.
pub(crate) fn wall_clock(micros: i64) -> Evaluated<String> {
    dated(micros, &format!(" {}", clock_text(micros.rem_euclid(DAY))))
}

/// A timestamp as a `TIMESTAMPTZ` shows it in a zone.
pub(super) fn instant(micros: i64, zone: &Zone) -> Evaluated<String> {
    let shown = calendar::in_range(zone.wall_clock_at(micros))?;
    let offset = offset_text(((shown - micros) / SECOND) as i32);
    dated(shown, &format!(" {}{offset}", clock_text(shown.rem_euclid(DAY))))
}

pub(crate) fn date(days: i32) -> Evaluated<String> {
    dated(i64::from(calendar::date(days.into())?) * DAY, "")
}

fn dated(micros: i64, time: &str) -> Evaluated<String> {
    let date = civil(micros)?;
    let (is_common_era, year) = date.year_ce();
    let era = if is_common_era { "" } else { " BC" };
    Ok(format!("{year:04}-{:02}-{:02}{time}{era}", date.month(), date.day()))
}
