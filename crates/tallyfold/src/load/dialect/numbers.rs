//! Numbers with a decimal comma, or with marks between their thousands.

use std::{
    borrow::Cow,
    collections::BTreeSet,
    net::Ipv4Addr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::{Result, bail, ensure};

use super::sample::SampledColumn;

/// These part thousands whichever the decimal mark is.
const NEUTRAL_SEPARATORS: [char; 4] = [' ', '\u{a0}', '\u{202f}', '\''];

/// What stands between the whole part and the fraction of a file's numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum DecimalMark {
    /// The file does not show it, so numbers must be written as in a batch.
    #[default]
    Unknown,
    /// The same in a file with semicolons, where `1.234` is as likely to be a thousand and more.
    InDoubt,
    Point,
    Comma,
}

/// How one file's numbers are read.
#[derive(Default)]
pub struct Numbers {
    pub mark: DecimalMark,
    /// The columns whose own values show that mark, unless it is certain for all.
    shown_by: Option<BTreeSet<String>>,
    /// Whether a number has had marks between its thousands.
    has_met_groups: AtomicBool,
}

impl Numbers {
    pub fn given(mark: DecimalMark) -> Self {
        Self { mark, ..Self::default() }
    }

    /// By the columns of a file's opening that have numbers.
    pub fn of(columns: &[&SampledColumn], delimiter: u8) -> Self {
        let is_any_in_doubt = columns.iter().flat_map(|it| it.words()).any(has_two_readings);
        let evidence = |column| evidence(column, is_any_in_doubt);
        let mark = DecimalMark::of(columns.iter().flat_map(|it| evidence(it)), delimiter);
        let with_last = DecimalMark::of(columns.iter().flat_map(|it| it.words()), delimiter);
        // An unknown mark is read as a point.
        let is_contested = (mark, with_last) == (DecimalMark::Unknown, DecimalMark::Comma);
        let mark = if is_contested { DecimalMark::InDoubt } else { mark };
        let showing = columns.iter().filter(|it| DecimalMark::of(evidence(it), delimiter) == mark);
        // No version or code is written like 1,234.5.
        let mut words = showing.clone().flat_map(|column| column.words());
        let is_certain = words.any(|it| it.contains('.') && it.contains(',') && may_be_number(it));
        let shown_by = (!is_certain).then(|| showing.map(|it| it.name.clone()).collect());
        Self { shown_by, ..Self::given(mark) }
    }

    /// A number as a batch spells it. Another column's mark never makes it a thousand times as large,
    /// since that column may hold versions or codes.
    pub fn respell<'a>(&self, word: &'a str, column: &str) -> Result<Cow<'a, str>> {
        let respelled = self.mark.respell(word)?;
        if respelled.len() < word.len() {
            let other_mark = if self.mark == DecimalMark::Comma { '.' } else { ',' };
            let is_shown = self.shown_by.as_ref().is_none_or(|it| it.contains(column));
            let is_in_doubt =
                !is_shown && word.contains(other_mark) && plain(word, other_mark).is_some();
            ensure!(!is_in_doubt, two_ways(word));
            self.has_met_groups.store(true, Relaxed);
        }
        Ok(respelled)
    }

    /// What the user is told of it.
    pub fn to_tell(&self) -> Option<&'static str> {
        match self.mark {
            DecimalMark::Comma => Some("decimal comma"),
            _ => self.has_met_groups.load(Relaxed).then_some("decimal point"),
        }
    }
}

/// The words that show a column's mark. A last `1.25` that may yet become `1.250` settles no doubt.
fn evidence(column: &SampledColumn, is_any_in_doubt: bool) -> impl Iterator<Item = &str> {
    let may_grow =
        |word| ["", "0", "00", "000"].iter().any(|it| has_two_readings(&format!("{word}{it}")));
    let is_unsure =
        is_any_in_doubt && column.is_open && column.words().last().is_some_and(may_grow);
    column.words().take(column.cells.len() - usize::from(is_unsure))
}

fn has_two_readings(word: &str) -> bool {
    word.contains(['.', ',']) && ['.', ','].iter().all(|&mark| plain(word, mark).is_some())
}

fn two_ways(word: &str) -> String {
    format!("{word:?} can be read in two ways; add --decimal-point or --decimal-comma")
}

impl DecimalMark {
    /// The mark that some of a file's numbers must have, and that none contradicts.
    fn of<'a>(numbers: impl Iterator<Item = &'a str>, delimiter: u8) -> Self {
        let (mut has_point, mut has_comma) = (false, false);
        for word in numbers.filter(|word| word.contains(['.', ',']) && !is_address(word)) {
            let [by_point, by_comma] = ['.', ','].map(|mark| plain(word, mark).is_some());
            has_point |= by_point && !by_comma;
            has_comma |= by_comma && !by_point;
        }
        match (has_point, has_comma, delimiter) {
            (true, false, _) => Self::Point,
            // Between commas, "1,2" may well be a list.
            (false, true, delimiter) if delimiter != b',' => Self::Comma,
            (_, _, b';') => Self::InDoubt,
            _ => Self::Unknown,
        }
    }

    /// A number as a batch spells it. Any other word is left as it is.
    fn respell(self, word: &str) -> Result<Cow<'_, str>> {
        let respelled = match self {
            Self::Point if word.parse::<f64>().is_err() => plain(word, '.'),
            Self::Comma => match plain(word, ',') {
                None if plain(word, '.').is_some() => {
                    bail!("{word:?} has a decimal point, and the file is read with decimal commas")
                }
                respelled => respelled,
            },
            Self::InDoubt if word.contains('.') && plain(word, ',').is_some() => {
                bail!(two_ways(word))
            }
            _ => None,
        };
        Ok(respelled.map_or(word.into(), Cow::Owned))
    }
}

/// Whether it is a number by either mark.
pub fn may_be_number(word: &str) -> bool {
    word.parse::<f64>().is_ok() || plain(word, '.').or_else(|| plain(word, ',')).is_some()
}

/// Beside decimal commas, `192.168.100.200` would pass for a number with marks between its thousands.
pub fn is_address(word: &str) -> bool {
    word.parse::<Ipv4Addr>().is_ok()
}

/// A number with this decimal mark, written with a point and without separators.
fn plain(word: &str, mark: char) -> Option<String> {
    let (sign, unsigned) = word.split_at(usize::from(word.starts_with(['-', '+'])));
    let (whole, fraction) = unsigned.split_at(unsigned.find(mark).unwrap_or(unsigned.len()));
    let is_separator = |it: char| matches!(it, '.' | ',') || NEUTRAL_SEPARATORS.contains(&it);
    let groups = Vec::from_iter(whole.split(is_separator));
    if let [first, thousands @ ..] = &groups[..]
        && !thousands.is_empty()
    {
        let is_grouped = (1..=3).contains(&first.len())
            && !first.starts_with('0')
            && thousands.iter().all(|group| group.len() == 3)
            && groups.iter().all(|group| group.bytes().all(|byte| byte.is_ascii_digit()));
        is_grouped.then_some(())?;
    }
    let number = format!("{sign}{}{}", groups.concat(), fraction.replacen(mark, ".", 1));
    number.parse::<f64>().is_ok().then_some(number)
}

#[cfg(test)]
mod tests {
    use super::{DecimalMark::*, *};

    #[test]
    fn a_mark_is_taken_only_from_numbers_that_can_have_no_other() {
        let mark = |numbers: &[&str]| DecimalMark::of(numbers.iter().copied(), b';');
        assert_eq!(mark(&["1.234", "0,25"]), Comma);
        assert_eq!(mark(&["1.234", "0.250"]), Point);
        assert_eq!(mark(&["1.234", "1,234", "7"]), InDoubt);
        assert_eq!(mark(&["0.25", "0,25"]), InDoubt);
        assert_eq!(mark(&["1.234", "192.168.100.200"]), InDoubt);
    }

    #[test]
    fn only_groups_of_three_are_thousands() {
        assert_eq!(Comma.respell("-1.234.567,5").unwrap(), "-1234567.5");
        assert_eq!(Comma.respell("1\u{a0}234,5e3").unwrap(), "1234.5e3");
        assert_eq!(Point.respell("1,234.5").unwrap(), "1234.5");
        assert_eq!(Point.respell("12,5").unwrap(), "12,5");
        assert!(Comma.respell("1.5").is_err() && InDoubt.respell("1.500").is_err());
    }
}
