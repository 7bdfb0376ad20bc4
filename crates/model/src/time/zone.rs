//! Time zones, which convert between instants and wall-clock times.
//!
//! The rules come from the IANA database that is compiled into the binary. They never come from
//! the machine, so that every node of a cluster has the same.

use jiff::{
    Timestamp,
    tz::{AmbiguousOffset, Offset, TimeZone},
};

use super::{DAY, SECOND, digits, timestamp};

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

/// A place's rules for its clocks, or a fixed offset.
#[derive(Clone, Debug)]
pub struct Zone(Rules);

#[derive(Clone, Debug)]
enum Rules {
    Fixed(Offset),
    Changing(TimeZone),
}

impl Zone {
    /// The zone whose wall-clock times are the instants themselves.
    pub const UTC: Self = Self(Rules::Fixed(Offset::UTC));

    /// An abbreviation, a name in the database, or an offset as POSIX writes it. In that form
    /// the sign is the opposite of ISO 8601's: `+02` and `UTC+2` are west of Greenwich.
    pub fn named(name: &str) -> Option<Self> {
        if let Some(hours) = abbreviation(name) {
            return Self::fixed(hours * 3600);
        }
        Self::in_database(name.strip_prefix(':').unwrap_or(name)).or_else(|| {
            let offset = name.trim_start_matches(|letter: char| letter.is_ascii_alphabetic());
            Self::fixed(-offset_seconds(offset)?)
        })
    }

    /// A name in the database, with a colon before it if it would be taken for an abbreviation.
    pub(super) fn unambiguous(name: &str) -> String {
        format!("{}{name}", if abbreviation(name).is_some() { ":" } else { "" })
    }

    /// As [`Self::named`] after a time, where an offset may follow only a zone's name: `PM+01` is none.
    pub(super) fn named_after_time(name: &str) -> Option<Self> {
        Self::named(name.trim_end_matches(|sign: char| !sign.is_ascii_alphabetic()))?;
        Self::named(name)
    }

    /// The zone in one of Arrow's types: an offset as in ISO 8601, or a name in the database.
    pub fn of_arrow(name: &str) -> Option<Self> {
        match name.starts_with(['+', '-']) {
            true => Self::of_iso_offset(name, 24),
            false => Self::in_database(name),
        }
    }

    fn in_database(name: &str) -> Option<Self> {
        let zone = TimeZone::get(name).ok().filter(|zone| !zone.is_unknown())?;
        Some(Self(Rules::Changing(zone)))
    }

    /// An offset as ISO 8601 writes it after a time: `+02`, `+0530` or `-03:30`.
    pub(super) fn of_iso_offset(offset: &str, limit_hours: i32) -> Option<Self> {
        let seconds = match digits(offset.get(1..)?, 3..=4) {
            Some(joined) if joined % 100 < 60 => {
                let seconds = (joined / 100 * 3600 + joined % 100 * 60) as i32;
                if offset.starts_with('-') { -seconds } else { seconds }
            }
            _ => offset_seconds(offset)?,
        };
        Self::fixed(seconds).filter(|_| seconds.abs() < limit_hours * 3600)
    }

    /// The zone that lies this far east of Greenwich.
    pub fn fixed(seconds_east: i32) -> Option<Self> {
        Some(Self(Rules::Fixed(Offset::from_seconds(seconds_east).ok()?)))
    }

    /// What the zone's clocks show at an instant. `None` if no timestamp can hold that.
    pub fn wall_clock_at(&self, instant: i64) -> Option<i64> {
        let offset = match &self.0 {
            Rules::Fixed(offset) => *offset,
            Rules::Changing(zone) => zone.to_offset(with_the_same_rules(instant)?),
        };
        timestamp(timestamp(instant)? + micros(offset))
    }

    /// What the zone is called at an instant, such as `CEST`. Of the fixed offsets, only UTC has a name.
    pub fn abbreviation_at(&self, instant: i64) -> Option<String> {
        match &self.0 {
            Rules::Fixed(offset) => (*offset == Offset::UTC).then(|| "UTC".into()),
            Rules::Changing(zone) => {
                Some(zone.to_offset_info(with_the_same_rules(instant)?).abbreviation().into())
            }
        }
    }

    /// When the zone's clocks show a time. Around a change of the clocks there are two readings,
    /// and PostgreSQL takes the later: a skipped 02:30 is 03:30, and a repeated one is the second.
    pub fn instant_of(&self, wall_clock: i64) -> Option<i64> {
        let offset = match &self.0 {
            Rules::Fixed(offset) => *offset,
            Rules::Changing(zone) => {
                let shown = Offset::UTC.to_datetime(with_the_same_rules(wall_clock)?);
                let (AmbiguousOffset::Unambiguous { offset }
                | AmbiguousOffset::Gap { before: offset, .. }
                | AmbiguousOffset::Fold { after: offset, .. }) =
                    zone.to_ambiguous_timestamp(shown).offset();
                offset
            }
        };
        timestamp(timestamp(wall_clock)? - micros(offset))
    }
}

/// A time within the library's range at which every zone has the offset that it has at `time`.
/// From the year 2370 on, each zone only repeats its last rule.
fn with_the_same_rules(time: i64) -> Option<Timestamp> {
    let near = if timestamp(time)? < CYCLE { time } else { CYCLE + time % CYCLE };
    Timestamp::from_second(near.div_euclid(SECOND)).ok()
}

fn abbreviation(name: &str) -> Option<i32> {
    let is_listed = |names: &str| names.split(' ').any(|it| it.eq_ignore_ascii_case(name));
    ABBREVIATIONS.into_iter().find(|(names, _)| is_listed(names)).map(|(_, hours)| hours)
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
        let amount = digits(part, 1..=2).filter(|&amount| amount < 60)?;
        seconds += amount as i32 * units.next()?;
    }
    Some(if text.starts_with('-') { -seconds } else { seconds })
}
