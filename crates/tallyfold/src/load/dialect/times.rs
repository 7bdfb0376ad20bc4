//! Dates that are not written year first, and times in a zone that they do not name.

use std::{borrow::Cow, collections::BTreeMap, fmt::Display};

use anyhow::{Context, Result, bail, ensure};
use jiff::{
    SignedDuration, Timestamp,
    civil::{DateTime, datetime},
    fmt::{strtime::BrokenDownTime, temporal::DateTimeParser},
    tz::{AmbiguousOffset, Offset, TimeZone},
};
use tallyfold_ingest::parse_timestamp;
use tallyfold_model::{
    ColumnType,
    time::{Source, Written},
};

use super::{
    sample::SampledColumn,
    spans::{Dash, Span, dash_of},
};
use crate::load::repeated_hour::{self, Hour};

/// The dates that need no flag, provided that only one of these fits all of a file's opening.
/// `2024.1.2` is not among them, since versions are written so too.
const DATE_FORMATS: [&str; 10] = [
    "%d/%m/%Y",
    "%m/%d/%Y",
    "%d.%m.%Y",
    "%Y/%m/%d",
    "%d-%m-%Y",
    "%m-%d-%Y",
    "%d %b %Y",
    "%d-%b-%Y",
    "%d/%b/%Y",
    "%b %d, %Y",
];
const TWELVE_HOUR_FORMATS: [&str; 4] = ["%I:%M:%S%.f %p", "%I:%M %p", "%I:%M:%S%.f%p", "%I:%M%p"];
const UTC_NAMES: [&str; 4] = ["Z", "UT", "UTC", "GMT"];
/// Abbreviations that a batch takes as American or British, and that mean other zones elsewhere.
const SHARED_ABBREVIATIONS: [&str; 4] = ["BST", "CDT", "CST", "PST"];
const LONGEST_ABBREVIATION: usize = 4;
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
    #[command(flatten)]
    repeated: repeated_hour::Args,
    /// What follows the dash in times like 08:00-09:00 [default: refuse them if both fit]
    #[arg(long, value_enum, value_name = "WHAT")]
    after_dash: Option<Dash>,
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

fn zone_named(name: &str) -> Result<(String, TimeZone)> {
    // POSIX counts such an offset westwards, and most people eastwards.
    if name.starts_with(char::is_alphabetic) && name.ends_with(|it: char| it.is_ascii_digit()) {
        bail!("it may be east or west; write an offset alone, such as +02:00 for the east");
    }
    Ok((name.into(), DateTimeParser::new().parse_time_zone(name)?))
}

/// Says which of the two hours a time is in, which a zone's clocks show twice.
pub type WhichHour<'a> = &'a dyn Fn(&TimeZone) -> Result<Hour>;

/// How one file's dates and times are read.
#[derive(Default)]
pub struct Times {
    args: Args,
    /// Whether its opening has a date in one of [`DATE_FORMATS`].
    has_other_dates: bool,
    /// What follows the dashes of each column that shows it.
    dashes: BTreeMap<String, Dash>,
}

impl Times {
    /// By the columns of a file's opening that have dates or times.
    pub fn of(columns: &[&SampledColumn], args: &Args) -> Self {
        let words = columns.iter().flat_map(|column| column.words());
        let dates = Vec::from_iter(words.filter(|word| date_formats_of(word).next().is_some()));
        let fits = |format: &&str| dates.iter().all(|word| reformat(word, format).is_some());
        let dashes = columns.iter().filter_map(|it| Some((it.name.clone(), dash_of(it.words())?)));
        let dashes = dashes.collect();
        let mut args = args.clone();
        // Such a format reads what follows the dash itself.
        if args.formats.iter().any(|it| it.contains('z') || it.matches("%H").count() > 1) {
            args.after_dash.get_or_insert(Dash::Offset);
        }
        if args.formats.is_empty()
            && let [only] = Vec::from_iter(DATE_FORMATS.into_iter().filter(fits))[..]
        {
            args.formats.push(only.into());
        }
        Self { args, has_other_dates: !dates.is_empty(), dashes }
    }

    pub fn overrides_batches(&self) -> bool {
        let Args { formats, zone, after_dash, .. } = &self.args;
        let has_spans = after_dash.iter().chain(self.dashes.values()).any(|&it| it == Dash::End);
        !formats.is_empty() || zone.is_some() || self.has_other_dates || has_spans
    }

    /// That of `--zone`, with its name.
    pub fn zone(&self) -> Option<&(String, TimeZone)> {
        self.args.zone.as_ref()
    }

    pub fn repeated(&self) -> &repeated_hour::Args {
        &self.args.repeated
    }

    pub fn has_format_for(&self, word: &str) -> bool {
        self.args.formats.iter().any(|format| reformat(word, format).is_some())
    }

    /// What the user is told of it.
    pub fn traits(&self) -> impl Iterator<Item = String> {
        let zone = self.args.zone.iter().map(|(name, _)| format!("zone {name}"));
        let spans =
            self.dashes.iter().filter(|(_, it)| self.args.after_dash.unwrap_or(**it) == Dash::End);
        let spans = spans.map(|(name, _)| format!("{name:?} by the starts of its spans"));
        self.args
            .formats
            .iter()
            .map(|format| format!("times like {format}"))
            .chain(zone)
            .chain(spans)
    }

    /// A time of day as a batch spells it. Any other word is left as it is.
    pub fn respell_clock<'a>(&self, word: &'a str) -> Cow<'a, str> {
        let usual = TWELVE_HOUR_FORMATS.into_iter().filter(|_| word.ends_with(['M', 'm']));
        let mut formats = self.args.formats.iter().map(String::as_str).chain(usual);
        let clock = formats.find_map(|format| {
            let parts = BrokenDownTime::parse(format, word).ok()?;
            clock_of(&parts, format, word)
                .filter(|_| parts.hour().is_some() && parts.day().is_none())
        });
        clock.map_or(word.into(), Cow::Owned)
    }

    /// The start of a span, or else the word itself.
    fn without_end<'a>(&self, word: &'a str, column: &str) -> Result<&'a str> {
        let Some(span) = Span::of(word) else { return Ok(word) };
        let shown = self.dashes.get(column).filter(|&&it| it == Dash::End || !span.is_no_offset);
        match self.args.after_dash.or(shown.copied()) {
            Some(Dash::End) => Ok(span.start),
            Some(Dash::Offset) => Ok(word),
            None => bail!(
                "{word:?} may be a span of time, or have an offset from UTC. Add --after-dash end to \
                 save the starts of spans, or --after-dash offset"
            ),
        }
    }

    /// A date or a time as a batch spells it. Any other word is left as it is.
    pub fn respell<'a>(
        &self,
        word: &'a str,
        column: &str,
        to: ColumnType,
        hour: WhichHour,
    ) -> Result<Cow<'a, str>> {
        let word = self.without_end(word, column)?;
        let (time, own_zone) = match self.args.formats.iter().find_map(|it| reformat(word, it)) {
            Some((time, zone)) => (Cow::Owned(time), zone),
            None if date_formats_of(word).next().is_none() => (word.into(), None),
            None => {
                let flags = date_formats_of(word).map(|it| format!("--time-format '{it}'"));
                let flags = Vec::from_iter(flags).join(" or ");
                bail!("the file's other dates do not show how {word:?} is meant; add {flags}");
            }
        };
        let time = match split_at_twelve_hour_clock(&time) {
            Some([date, clock, zone]) => {
                format!("{date} {} {}", self.respell_clock(clock), zone.trim_start())
                    .trim_end()
                    .to_owned()
                    .into()
            }
            None => time,
        };
        self.in_zone(word, time, own_zone, to, hour)
    }

    /// Applies the zone to a `time`, which is the file's `word` written year first.
    pub fn in_zone<'a>(
        &self,
        word: &str,
        time: Cow<'a, str>,
        own_zone: Option<(String, TimeZone)>,
        to: ColumnType,
        hour: WhichHour,
    ) -> Result<Cow<'a, str>> {
        if to != ColumnType::Timestamp {
            return Ok(time);
        } else if let Some([clock, name, offset]) = named_offset(&time) {
            ensure!(
                is_utc(name),
                "{word:?} has a name before its offset; say how it is written with --time-format, such \
                 as '%Y-%m-%d %H:%M:%S {name}%:z'"
            );
            return Ok(match self.args.utc_plus {
                Some(Side::East) => format!("{clock}{offset}").into(),
                Some(Side::West) => time,
                None => bail!(
                    "{word:?} may be east or west of Greenwich; add --utc-plus east, or --utc-plus \
                     west if it is written as by POSIX"
                ),
            });
        }
        let (clock, name) = split_at_zone_name(&time);
        let place = (name.len() > LONGEST_ABBREVIATION).then(|| TimeZone::get(name).ok()).flatten();
        let abbreviation = Some(name).filter(|_| place.is_none() && !name.is_empty());
        let own_zone = own_zone.or(place.map(|zone| (name.into(), zone)));
        let zone = own_zone.as_ref().or(self.args.zone.as_ref()).filter(|_| !is_utc(name));
        let Some(zone) = zone else { return Ok(time) };
        let without_zone = Written::parse(clock, Source::Batch).filter(|it| it.zone.is_none());
        let Some(micros) = without_zone.and_then(|it| it.wall_clock()) else { return Ok(time) };
        let clock = clock_at(SignedDuration::from_micros(micros))?;
        let offset = match abbreviation {
            Some(name) => match offset_called(name, clock, &zone.1) {
                Some(offset) => offset,
                None if is_foreign(name, clock, zone) => return Ok(time),
                None => bail!(
                    "the clocks of {} are not called {name} at {word:?}, which may mean several things. \
                     Write an offset such as -06:00 in its place, or give --zone the place that is meant \
                     if all of the file's times name theirs",
                    zone.0
                ),
            },
            None => offset_at(&word, clock, zone, hour)?,
        };
        let in_utc = clock.checked_sub(SignedDuration::from_secs(offset.seconds().into()));
        Ok(match in_utc.map(|it| it.year()) {
            Ok(1..) => format!("{clock}{offset}").into(),
            Ok(_) if means_always(clock) => "0001-01-01T00:00:00Z".into(),
            Err(_) if means_always(clock) => "9999-12-31T23:59:59.999999Z".into(),
            _ => bail!(
                "{word:?} in {} lies outside the years 1 to 9999 in UTC. If it stands for no time, add \
                 --null '{word}', or else write a Z after it",
                zone.0
            ),
        })
    }
}

/// Whether it is the first instant or in the last minute, which stay so where a zone would move them out.
pub(super) fn means_always(clock: DateTime) -> bool {
    clock == datetime(1, 1, 1, 0, 0, 0, 0) || clock >= datetime(9999, 12, 31, 23, 59, 0, 0)
}

/// The wall clock so long after 1970 began. The library's instants would end before 9999 does.
pub fn clock_at(since_1970: SignedDuration) -> Result<DateTime> {
    let start = Offset::UTC.to_datetime(Timestamp::UNIX_EPOCH);
    start.checked_add(since_1970).ok().context("no zone has rules for that year")
}

/// The offset that a zone has when its clocks show a time, which the file has as `word`.
pub fn offset_at(
    word: &dyn Display,
    clock: DateTime,
    (name, zone): &(String, TimeZone),
    hour: WhichHour,
) -> Result<Offset> {
    match zone.to_ambiguous_timestamp(clock).offset() {
        AmbiguousOffset::Unambiguous { offset } => Ok(offset),
        AmbiguousOffset::Gap { .. } => bail!(
            "the clocks of {name} skip \"{word}\". Write it with its offset, or give --zone an offset if \
             the file names no zone and has no summer time"
        ),
        AmbiguousOffset::Fold { before, after } => {
            let hour =
                hour(zone).with_context(|| format!("the clocks of {name} show \"{word}\" twice"));
            Ok(if hour? == Hour::Earlier { before } else { after })
        }
    }
}

/// The one offset with which a zone shows a time under an abbreviation.
fn offset_called(abbreviation: &str, clock: DateTime, zone: &TimeZone) -> Option<Offset> {
    let offsets = match zone.to_ambiguous_timestamp(clock).offset() {
        AmbiguousOffset::Unambiguous { offset } => vec![offset],
        AmbiguousOffset::Gap { .. } => Vec::new(),
        AmbiguousOffset::Fold { before, after } => vec![before, after],
    };
    let mut called = offsets.into_iter().filter(|offset| {
        let instant = offset.to_timestamp(clock).unwrap_or(Timestamp::MAX);
        zone.to_offset_info(instant).abbreviation().eq_ignore_ascii_case(abbreviation)
    });
    called.next().filter(|_| called.next().is_none())
}

/// Whether an abbreviation can only be that of another zone. The zone's own, in the wrong season, may stand
/// for its clocks all the same.
fn is_foreign(abbreviation: &str, clock: DateTime, (name, zone): &(String, TimeZone)) -> bool {
    let is_shared = SHARED_ABBREVIATIONS.iter().any(|it| it.eq_ignore_ascii_case(abbreviation));
    let seasons = [1, 7].map(|month| clock.with().month(month).day(15).build().unwrap_or(clock));
    (!is_shared || name.starts_with("America/"))
        && seasons.iter().all(|&it| offset_called(abbreviation, it, zone).is_none())
}

fn is_utc(name: &str) -> bool {
    UTC_NAMES.iter().any(|it| it.eq_ignore_ascii_case(name))
}

/// A time, and the name that follows it, if any. The `T` of ISO 8601 and an era are none.
fn split_at_zone_name(time: &str) -> (&str, &str) {
    let is_name = |&(at, _): &(usize, &str)| !time[at + 1..].starts_with(char::is_numeric);
    let start = time.match_indices(|it: char| it.is_ascii_alphabetic()).find(is_name);
    match time.split_at(start.map_or(time.len(), |(at, _)| at)) {
        (_, name) if name.to_uppercase().ends_with("BC") => (time, ""),
        (_, name) if name.contains(['+', '-']) && !name.contains('/') => (time, ""),
        (clock, name) => (clock.trim_end(), name),
    }
}

/// The date, the clock with its `AM` or `PM`, and the rest of a time that has those.
fn split_at_twelve_hour_clock(time: &str) -> Option<[&str; 3]> {
    let (date, rest) = time.split_once(' ')?;
    let start = rest.find(char::is_alphabetic)?;
    let end =
        rest[start..].find(|it: char| !it.is_alphabetic()).map_or(rest.len(), |it| start + it);
    let is_mark = ["am", "pm"].iter().any(|it| it.eq_ignore_ascii_case(&rest[start..end]));
    is_mark.then(|| [date, rest[..end].trim_start(), &rest[end..]])
}

/// The time of day that a format has read in a word. The library makes second 59 of a leap second.
fn clock_of(parts: &BrokenDownTime, format: &str, word: &str) -> Option<String> {
    let mut clock = parts.to_time().ok()?.to_string();
    let is_second = |(at, _): (usize, &str)| {
        let other = format!("{}00{}", &word[..at], &word[at + 2..]);
        BrokenDownTime::parse_prefix(format, other).is_ok_and(|(it, _)| it.second() == Some(0))
    };
    if parts.second() == Some(59) && word.match_indices("60").any(is_second) {
        clock.replace_range(6..8, "60");
    }
    Some(clock)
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

/// The parts of a time such as `2026-09-05 10:00 UTC+02:00`, unless the sign makes no difference.
/// `Etc/GMT+2` is the name of one zone.
fn named_offset(time: &str) -> Option<[&str; 3]> {
    let (named, offset) = time.split_at(time.rfind(['+', '-'])?);
    let clock = named.trim_end_matches(|it: char| it.is_ascii_alphabetic());
    let name = &named[clock.len()..];
    let is_zero = is_utc(name) && offset[1..].bytes().all(|byte| matches!(byte, b'0' | b':'));
    let has_name = !name.is_empty() && !clock.ends_with('/');
    (has_name && !is_zero && parse_timestamp(clock).is_some()).then_some([clock, name, offset])
}

/// A time in some format, written year first, and the zone that it names if that is yet to be applied.
/// A time of day may follow a format that has only a date, and a month stands for its first day.
/// Nothing that the format has read is dropped.
fn reformat(word: &str, format: &str) -> Option<(String, Option<(String, TimeZone)>)> {
    if format == EPOCH_MILLISECONDS {
        return Some((Timestamp::from_millisecond(word.parse().ok()?).ok()?.to_string(), None));
    }
    let (mut parts, length) = BrokenDownTime::parse_prefix(format, word).ok()?;
    if parts.month().is_some() && parts.day().is_none() {
        parts.set_day(Some(1)).ok()?;
    }
    let rest = word.get(length..).filter(|it| it.is_empty() || it.starts_with([' ', 'T']))?;
    let fraction = parts.subsec_nanosecond();
    if let Some(seconds) = parts.timestamp() {
        let sign = if word.trim_start().starts_with('-') { -1 } else { 1 };
        let fraction = SignedDuration::from_nanos(sign * i64::from(fraction.unwrap_or(0)));
        let instant = seconds.checked_add(fraction).ok()?;
        return rest.is_empty().then(|| (instant.to_string(), None));
    } else if let Some(offset) = parts.offset() {
        let clock =
            parts.hour().map_or(Some("00:00:00".into()), |_| clock_of(&parts, format, word))?;
        let instant = format!("{} {clock}{offset}", parts.to_date().ok()?);
        return rest.is_empty().then_some((instant, None));
    }
    // `%Y` also takes the two digits of 1/2/07, which do not mean the year 7.
    let date = parts.to_date().ok().filter(|date| date.year() >= 1000)?;
    let has_clock = [parts.hour(), parts.minute(), parts.second()].iter().any(Option::is_some);
    let time = match has_clock || fraction.is_some() {
        true => format!("{date} {}{rest}", clock_of(&parts, format, word)?),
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
