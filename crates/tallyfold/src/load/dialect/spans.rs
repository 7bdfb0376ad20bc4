//! Spans such as `08:00-09:00`, whose end a batch would take for an offset from UTC.
//!
//! One value may be either, so its column is judged: an offset stays, and an end moves with the clock.

use std::collections::BTreeSet;

use tallyfold_model::time::{DAY, HOUR, MINUTE, parse_clock};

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
    length_micros: i64,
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
        let length_micros = (end_micros - parse_clock(clock)?).rem_euclid(DAY);
        let is_no_offset = end_micros > 12 * HOUR
            || colons(end) == 1 && end_micros % (30 * MINUTE) != 0
            || word[before.len()..].strip_prefix('-') != Some(end);
        Some(Self { start, end_micros, length_micros, is_no_offset })
    }
}

/// What a column's values show of their dashes, or `None` if they leave it in doubt.
pub fn dash_of<'a>(words: impl Iterator<Item = &'a str>) -> Option<Dash> {
    let mut spans = Vec::from_iter(words.filter_map(Span::of));
    spans.sort_by_key(|span| span.length_micros);
    let by_length = spans.chunk_by(|one, next| one.length_micros == next.length_micros);
    let Some(usual) = by_length.max_by_key(|it| it.len()) else { return Some(Dash::Offset) };
    let ends = BTreeSet::from_iter(usual.iter().map(|span| span.end_micros)).len();
    // The opening of a file of many meters may have only one time, which shows nothing of its clock.
    let is_one_time = spans.iter().all(|span| span.start == usual[0].start);
    let longest_micros = if is_one_time { 12 * HOUR } else { HOUR };
    let is_short = (1..=longest_micros).contains(&usual[0].length_micros);
    let no_offsets = spans.iter().filter(|span| span.is_no_offset).count();
    // Summer time gives a place two offsets, so two ends prove nothing.
    let is_usual = 2 * usual.len() > spans.len();
    match () {
        () if is_usual && ends > 2 || 4 * no_offsets >= spans.len() => Some(Dash::End),
        () if no_offsets > 0 || usual.len() == spans.len() && (is_short || ends > 1) => None,
        () => Some(Dash::Offset),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_that_moves_with_the_clock_is_an_end() {
        for (clocks, dash) in [
            ("08:00-09:00,09:00-10:00,10:00-11:00", Some(Dash::End)),
            ("00:00-00:15", Some(Dash::End)),
            ("06:00-22:00,22:00-06:00", Some(Dash::End)),
            ("08:00 - 09:00", Some(Dash::End)),
            ("00:00-01:00,00:00-01:00", None),
            ("00:00-02:00,00:00-02:00", None),
            ("00:00-04:00,04:00-08:00", None),
            ("00:00-04:00,01:00-04:00,01:00-05:00,02:00-05:00", Some(Dash::Offset)),
            ("00:00-05:00,00:00-06:00,00:00-08:00", Some(Dash::Offset)),
            ("04:00:00-05:00", Some(Dash::Offset)),
            ("12:00-03:30", Some(Dash::Offset)),
        ] {
            let words = Vec::from_iter(clocks.split(',').map(|it| format!("2024-05-17 {it}")));
            assert_eq!(dash_of(words.iter().map(String::as_str)), dash, "{clocks}");
        }
    }
}
