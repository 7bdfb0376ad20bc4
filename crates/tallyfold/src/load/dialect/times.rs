//! Dates that are not written year first, and times in a zone that they do not name.

use std::borrow::Cow;

use anyhow::{Result, bail};
use jiff::{
    SignedDuration, Timestamp,
    fmt::{strtime::BrokenDownTime, temporal::DateTimeParser},
    tz::{AmbiguousOffset, Offset, TimeZone},
};
use tallyfold_ingest::parse_timestamp;
use tallyfold_model::{
    ColumnType,
    time::{Source, Written},
};

/// The dates that need no flag, provided that only one of these fits all of a file's opening.
const DATE_FORMATS: [&str; 9] = [
    "%d/%m/%Y",
    "%m/%d/%Y",
    "%d.%m.%Y",
    "%Y/%m/%d",
    "%d-%m-%Y",
    "%m-%d-%Y",
    "%d %b %Y",
    "%d-%b-%Y",
    "%b %d, %Y",
];
const EPOCH_MILLISECONDS: &str = "epoch-ms";

#[derive(Clone, Default, clap::Args)]
#[group(skip)]
pub struct Args {
    /// How dates and times are written, as for strptime: '%d/%m/%Y', '%d.%m.%y %H:%M', %s, or
    /// epoch-ms; may be repeated
    #[arg(long = "time-format", value_name = "FORMAT")]
    formats: Vec<String>,
    /// The zone of the times that name none, such as Europe/Berlin or +01:00 [default: UTC]
    #[arg(long, value_parser = zone_named, allow_hyphen_values = true)]
    zone: Option<(String, TimeZone)>,
    /// Which is meant by a time that the zone's clocks show twice [default: refuse it]
    #[arg(long, value_enum, value_name = "WHICH")]
    repeated_hour: Option<RepeatedHour>,
    /// On which side of Greenwich a time that ends like UTC+2 is: east as for Java, JavaScript and
    /// Python, or west as for POSIX and PostgreSQL [default: refuse it]
    #[arg(long, value_enum, value_name = "SIDE")]
    utc_plus: Option<Side>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Side {
    East,
    West,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum RepeatedHour {
    Earlier,
    Later,
}

fn zone_named(name: &str) -> Result<(String, TimeZone)> {
    // POSIX counts such an offset westwards, and most people eastwards.
    if name.starts_with(char::is_alphabetic) && name.ends_with(|it: char| it.is_ascii_digit()) {
        bail!("it may be east or west; write an offset alone, such as +02:00 for the east");
    }
    Ok((name.into(), DateTimeParser::new().parse_time_zone(name)?))
}

impl Args {
    pub fn is_given(&self) -> bool {
        !self.formats.is_empty() || self.zone.is_some()
    }

    /// Whether `UTC+2` is to mean the opposite of what it does in a batch.
    pub fn counts_eastwards(&self) -> bool {
        matches!(self.utc_plus, Some(Side::East))
    }
}

/// How one file's dates and times are read.
#[derive(Default)]
pub struct Times {
    args: Args,
    /// Whether its opening has a date in one of [`DATE_FORMATS`].
    has_other_dates: bool,
}

impl Times {
    pub fn of<'a>(words: impl Iterator<Item = &'a str>, args: &Args) -> Self {
        let dates = Vec::from_iter(words.filter(|word| date_formats_of(word).next().is_some()));
        let fits = |format: &&str| dates.iter().all(|word| reformat(word, format).is_some());
        let mut args = args.clone();
        if args.formats.is_empty()
            && let [only] = Vec::from_iter(DATE_FORMATS.into_iter().filter(fits))[..]
        {
            args.formats.push(only.into());
        }
        Self { args, has_other_dates: !dates.is_empty() }
    }

    pub fn overrides_batches(&self) -> bool {
        self.args.is_given() || self.has_other_dates
    }

    pub fn has_format_for(&self, word: &str) -> bool {
        self.args.formats.iter().any(|format| reformat(word, format).is_some())
    }

    /// What the user is told of it.
    pub fn traits(&self) -> impl Iterator<Item = String> {
        let zone = self.args.zone.iter().map(|(name, _)| format!("zone {name}"));
        self.args.formats.iter().map(|format| format!("times like {format}")).chain(zone)
    }

    /// A date or a time as a batch spells it. Any other word is left as it is.
    pub fn respell<'a>(&self, word: &'a str, to: ColumnType) -> Result<Cow<'a, str>> {
        let (time, own_zone) = match self.args.formats.iter().find_map(|it| reformat(word, it)) {
            Some((time, zone)) => (Cow::Owned(time), zone),
            None if date_formats_of(word).next().is_none() => (word.into(), None),
            None => {
                let flags = date_formats_of(word).map(|it| format!("--time-format '{it}'"));
                let flags = Vec::from_iter(flags).join(" or ");
                bail!("the file's other dates do not show how {word:?} is meant; add {flags}");
            }
        };
        self.in_zone(word, time, own_zone, to)
    }

    /// Applies the zone to a `time`, which is the file's `word` written year first.
    pub fn in_zone<'a>(
        &self,
        word: &str,
        time: Cow<'a, str>,
        own_zone: Option<(String, TimeZone)>,
        to: ColumnType,
    ) -> Result<Cow<'a, str>> {
        if to != ColumnType::Timestamp {
            return Ok(time);
        } else if let Some((clock, offset)) = named_offset(&time) {
            return Ok(match self.args.utc_plus {
                Some(Side::East) => format!("{clock}{offset}").into(),
                Some(Side::West) => time,
                None => bail!(
                    "{word:?} may be east or west of Greenwich; add --utc-plus east, or --utc-plus \
                     west if it is written as by POSIX"
                ),
            });
        }
        let zone = own_zone.as_ref().or(self.args.zone.as_ref());
        let Some((name, zone)) = zone else { return Ok(time) };
        let without_zone = Written::parse(&time, Source::Batch).filter(|it| it.zone.is_none());
        let Some(micros) = without_zone.and_then(|it| it.wall_clock()) else { return Ok(time) };
        let on_the_clock = Offset::UTC.to_datetime(Timestamp::from_microsecond(micros)?);
        let instants = zone.to_ambiguous_timestamp(on_the_clock);
        let instant = match (instants.offset(), self.args.repeated_hour) {
            (AmbiguousOffset::Gap { .. }, _) => bail!(
                "the clocks of {name} skip {word:?}; if the file has no summer time, give --zone an offset"
            ),
            (AmbiguousOffset::Fold { .. }, None) => bail!(
                "the clocks of {name} show {word:?} twice; write its offset after it, or add \
                 --repeated-hour if the file has only one of those two hours"
            ),
            (_, Some(RepeatedHour::Later)) => instants.later()?,
            _ => instants.earlier()?,
        };
        Ok(instant.to_string().into())
    }
}

/// Whether it begins with a date in any known order.
pub fn may_be_time(word: &str) -> bool {
    begins_year_first(word) || date_formats_of(word).next().is_some()
}

/// Whether it begins as the dates of ISO 8601 do.
pub fn begins_year_first(word: &str) -> bool {
    let shape = word.bytes().map(|byte| if byte.is_ascii_digit() { b'0' } else { byte });
    shape.take(10).eq(*b"0000-00-00")
}

fn date_formats_of(word: &str) -> impl Iterator<Item = &'static str> {
    let formats = if begins_year_first(word) { &[][..] } else { &DATE_FORMATS };
    formats.iter().copied().filter(move |format| reformat(word, format).is_some())
}

/// Whether some rows may have a time for which [`named_offset`] holds.
pub fn may_have_named_offset(rows: &[u8]) -> bool {
    let mut windows = rows.array_windows();
    windows.any(|it| matches!(it, [name, b'+' | b'-', b'0'..=b'9'] if name.is_ascii_alphabetic()))
}

/// What stands before and after the zone's name in a time such as `2026-09-05 10:00 UTC+02:00`, unless
/// the sign makes no difference. `Etc/GMT+2` is the name of one zone.
fn named_offset(time: &str) -> Option<(&str, &str)> {
    let (named, offset) = time.split_at(time.rfind(['+', '-'])?);
    let clock = named.trim_end_matches(|it: char| it.is_ascii_alphabetic());
    let has_name = clock.len() < named.len() && !clock.ends_with('/');
    let is_zero = offset[1..].bytes().all(|byte| matches!(byte, b'0' | b':'));
    (has_name && !is_zero && parse_timestamp(clock).is_some()).then_some((clock, offset))
}

/// A time in some format, written year first, and the zone that it names if that is yet to be applied.
/// A time of day may follow a format that has only a date. Nothing that the format has read is dropped.
fn reformat(word: &str, format: &str) -> Option<(String, Option<(String, TimeZone)>)> {
    if format == EPOCH_MILLISECONDS {
        return Some((Timestamp::from_millisecond(word.parse().ok()?).ok()?.to_string(), None));
    }
    let (parts, length) = BrokenDownTime::parse_prefix(format, word).ok()?;
    let rest = word.get(length..).filter(|it| it.is_empty() || it.starts_with([' ', 'T']))?;
    let fraction = parts.subsec_nanosecond();
    if let Some(seconds) = parts.timestamp() {
        let sign = if word.trim_start().starts_with('-') { -1 } else { 1 };
        let fraction = SignedDuration::from_nanos(sign * i64::from(fraction.unwrap_or(0)));
        let instant = seconds.checked_add(fraction).ok()?;
        return rest.is_empty().then(|| (instant.to_string(), None));
    } else if let Some(offset) = parts.offset() {
        // The library's instants end before the last day of 9999.
        let as_written = |_| parts.to_datetime().map(|clock| format!("{clock}{offset}"));
        let instant = parts.to_timestamp().map(|it| it.to_string()).or_else(as_written).ok()?;
        return rest.is_empty().then_some((instant, None));
    }
    // `%Y` also takes the two digits of 1/2/07, which do not mean the year 7.
    let date = parts.to_date().ok().filter(|date| date.year() >= 1000)?;
    let has_clock = [parts.hour(), parts.minute(), parts.second()].iter().any(Option::is_some);
    let time = match has_clock || fraction.is_some() {
        true => format!("{date} {}{rest}", parts.to_time().ok()?),
        false => format!("{date}{rest}"),
    };
    match parts.iana_time_zone() {
        Some(name) => {
            let zone = TimeZone::get(name).ok().filter(|_| rest.is_empty())?;
            Some((time, Some((name.into(), zone))))
        }
        None => Some((time, None)),
    }
}
