//! Time zones, which convert between instants and wall-clock times.
//!
//! The rules come from the IANA database that is compiled into the binary. They never come from
//! the machine, so that every node of a cluster has the same.

use arrow::datatypes::IntervalMonthDayNano as Interval;
use jiff::{
    Timestamp,
    tz::{AmbiguousOffset, Offset, TimeZone},
};

use super::calendar::{self, DAY, SECOND};
use crate::scalar::Evaluated;

/// Abbreviations, with their hours east of Greenwich. PostgreSQL looks for an abbreviation before
/// it looks in the database, so `CET` has no summer time although the database's `CET` does.
const ABBREVIATIONS: [(&str, i32); 17] = [
    ("Z UT UTC GMT WET", 0),
    ("BST CET MET", 1),
    ("CEST MEST EET", 2),
    ("EEST", 3),
    ("AWST HKT", 8),
    ("JST", 9),
    ("AEST", 10),
    ("AEDT", 11),
    ("NZST", 12),
    ("NZDT", 13),
    ("EDT", -4),
    ("EST CDT", -5),
    ("CST MDT", -6),
    ("MST PDT", -7),
    ("PST AKDT", -8),
    ("AKST", -9),
    ("HST", -10),
];

/// The calendar repeats after 400 years, weekdays included.
const CYCLE: i64 = 146_097 * DAY;

pub(super) struct Zone(TimeZone);

impl Zone {
    /// An abbreviation, a name in the database, or an offset as POSIX writes it. In that form
    /// the sign is the opposite of ISO 8601's: `+02` and `UTC+2` are west of Greenwich.
    pub(super) fn named(name: &str) -> Option<Self> {
        let is_listed = |names: &str| names.split(' ').any(|it| it.eq_ignore_ascii_case(name));
        if let Some((_, hours)) = ABBREVIATIONS.into_iter().find(|(names, _)| is_listed(names)) {
            return Self::fixed(hours * 3600);
        }
        match TimeZone::get(name) {
            Ok(zone) if !zone.is_unknown() => Some(Self(zone)),
            _ => {
                let offset = name.trim_start_matches(|letter: char| letter.is_ascii_alphabetic());
                Self::fixed(-offset_seconds(offset)?)
            }
        }
    }

    /// The same after a time, where an offset may follow only a zone's name: `PM+01` is none.
    pub(super) fn named_after_time(name: &str) -> Option<Self> {
        Self::named(name.trim_end_matches(|sign: char| !sign.is_ascii_alphabetic()))?;
        Self::named(name)
    }

    /// An offset as ISO 8601 writes it after a time: `+02`, `+0530` or `-03:30`.
    pub(super) fn of_iso_offset(offset: &str) -> Option<Self> {
        let seconds = match offset.len() {
            4 | 5 if !offset.contains(':') => {
                let (hours, minutes) = offset.split_at_checked(offset.len() - 2)?;
                offset_seconds(&format!("{hours}:{minutes}"))?
            }
            _ => offset_seconds(offset)?,
        };
        Self::fixed(seconds).filter(|_| seconds.abs() < 16 * 3600)
    }

    /// The zone that lies this far east of Greenwich.
    pub(super) fn of_interval(east: Interval) -> Option<Self> {
        let seconds = (east.nanoseconds / 1000 / SECOND).try_into().ok()?;
        Self::fixed(seconds).filter(|_| east.months == 0 && east.days == 0)
    }

    fn fixed(seconds_east: i32) -> Option<Self> {
        Some(Self(TimeZone::fixed(Offset::from_seconds(seconds_east).ok()?)))
    }

    /// What the zone's clocks show at an instant.
    pub(super) fn wall_clock_at(&self, instant: i64) -> Evaluated<i64> {
        let offset = self.0.to_offset(with_the_same_rules(instant)?);
        calendar::timestamp((instant + micros(offset)).into())
    }

    /// When the zone's clocks show a time. Around a change of the clocks there are two readings,
    /// and PostgreSQL takes the later: a skipped 02:30 is 03:30, and a repeated one is the second.
    pub(super) fn instant_of(&self, wall_clock: i64) -> Evaluated<i64> {
        let shown = Offset::UTC.to_datetime(with_the_same_rules(wall_clock)?);
        let (AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. }) =
            self.0.to_ambiguous_timestamp(shown).offset();
        calendar::timestamp((wall_clock - micros(offset)).into())
    }
}

/// A time within the library's range at which every zone has the offset that it has at `time`.
/// From the year 2370 on, each zone only repeats its last rule.
fn with_the_same_rules(time: i64) -> Evaluated<Timestamp> {
    let time = calendar::timestamp(time.into())?;
    let near = if time < CYCLE { time } else { CYCLE + time % CYCLE };
    Ok(Timestamp::from_second(near.div_euclid(SECOND)).expect("it is between 4714 BC and 2770"))
}

fn micros(offset: Offset) -> i64 {
    i64::from(offset.seconds()) * SECOND
}

/// Reads `[+|-]hours[:minutes[:seconds]]`.
fn offset_seconds(text: &str) -> Option<i32> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let mut units = [3600, 60, 1].into_iter();
    let mut seconds = 0;
    for part in unsigned.split(':') {
        let amount = super::text::digits(part, 1..=2).filter(|&amount| amount < 60)?;
        seconds += amount as i32 * units.next()?;
    }
    Some(if text.starts_with('-') { -seconds } else { seconds })
}
