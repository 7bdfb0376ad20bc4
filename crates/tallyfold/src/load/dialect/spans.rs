//! Spans such as `08:00-09:00`, whose end a batch would take for an offset from UTC.
//!
//! Most such values may be either. The user must then say which, unless their column leaves only one way.

use std::collections::BTreeSet;

use tallyfold_model::time::{HOUR, MINUTE, parse_clock};

/// What follows the dash in a time that ends like `08:00-09:00`.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Dash {
    /// The end of a span, which is saved as its start
    End,
    /// The offset from UTC
    Offset,
}

/// A time that ends in two clocks of one shape, with a dash between them.
pub struct Span<'a> {
    /// All before the dash.
    pub start: &'a str,
    end_micros: i64,
    clock_micros: i64,
    /// Whether a `T` stands before its clock, as in ISO 8601.
    is_iso: bool,
    /// Whether no place has that offset, or none is written so.
    pub is_no_offset: bool,
}

impl<'a> Span<'a> {
    pub fn of(word: &'a str) -> Option<Self> {
        let (before, after) = word.rsplit_once(['-', '–'])?;
        let (start, end) = (before.trim_end(), after.trim_start());
        let clock = start.rsplit([' ', 'T']).next()?;
        let colons = |text: &str| text.bytes().filter(|&it| it == b':').count();
        (colons(end) > 0 && colons(clock) == colons(end)).then_some(())?;
        let end_micros = parse_clock(end)?;
        let clock_micros = parse_clock(clock)?;
        let is_iso = start[..start.len() - clock.len()].ends_with('T');
        let is_no_offset = end_micros > 12 * HOUR
            || colons(end) == 1 && end_micros % (30 * MINUTE) != 0
            || word[before.len()..].strip_prefix('-') != Some(end);
        // No span has a space on only one side of its dash.
        (is_no_offset || start == before).then_some(Self {
            start,
            end_micros,
            clock_micros,
            is_iso,
            is_no_offset,
        })
    }
}

/// What a column's values show of their dashes, or `None` if they leave it in doubt.
pub fn dash_of<'a>(words: impl Iterator<Item = &'a str>) -> Option<Dash> {
    let spans = Vec::from_iter(words.filter_map(Span::of));
    let distinct = |of: fn(&Span) -> i64| BTreeSet::from_iter(spans.iter().map(of)).len();
    match spans.iter().filter(|span| span.is_no_offset).count() {
        // ISO 8601 defines it as an offset, which is believed if the same one follows different clocks.
        0 => (spans.iter().all(|it| it.is_iso)
            && distinct(|it| it.end_micros) < distinct(|it| it.clock_micros))
        .then_some(Dash::Offset),
        no_offsets => (4 * no_offsets >= spans.len()).then_some(Dash::End),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dash_is_settled_only_if_one_way_fits() {
        for (clocks, dash) in [
            (" 00:00-00:15", Some(Dash::End)),
            (" 06:00-22:00, 22:00-06:00", Some(Dash::End)),
            (" 08:00 - 09:00", Some(Dash::End)),
            (" 08:00-09:00, 09:00-10:00, 10:00-11:00", None),
            (" 22:00-06:00, 22:00-06:00", None),
            ("T22:00-06:00,T22:00-06:00", None),
            ("T08:00-09:00,T09:00-10:00", None),
            (" 04:00-05:00, 05:00-05:00", None),
            ("T00:00-04:00,T01:00-04:00,T01:00-05:00,T02:00-05:00", Some(Dash::Offset)),
        ] {
            let words = Vec::from_iter(clocks.split(',').map(|it| format!("2024-05-17{it}")));
            assert_eq!(dash_of(words.iter().map(String::as_str)), dash, "{clocks}");
        }
    }
}
