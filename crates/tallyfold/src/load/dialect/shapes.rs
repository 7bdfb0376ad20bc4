//! What looks like a date, a time of day or an amount, in a spelling that is not read without a flag.
//! As text it would sort wrongly, so no table is made of it unasked.

use std::collections::BTreeSet;

use super::numbers::may_be_number;

/// How the months begin in English, German, French, Dutch, Italian, Spanish and Portuguese.
const MONTHS: &str = "jan jän gen ene feb fév fev mar mär mrt maa apr avr abr may mai mei mag jun jui giu \
    jul lug aug aoû ago sep set oct okt ott out nov dec dez déc dic";
/// Beside these a whole number is an amount too, and no code such as `12A`.
const UNITS: &str =
    "wh kwh mwh gwh w kw mw kva kvah kvar kvarh m3 m³ gj mj °c °f % € $ £ ¥ eur usd gbp chf";

pub const DATE_ADVICE: &str =
    "a date. Say how it is written with --time-format, such as '%m/%d/%y %H:%M'";

/// What a word looks like, and the flag that says how to read it.
pub fn advice_for(word: &str, column: &str) -> Option<String> {
    if is_date(word) {
        Some(DATE_ADVICE.into())
    } else if is_unsorted_clock(word) {
        Some(format!("a time of day. If it is one, add --type '{column}=TIME'"))
    } else if let Some(unit) = unit_of(word) {
        Some(format!("an amount. To load its number, add --unit '{unit}'"))
    } else {
        has_other_minus(word).then(|| "a negative number. Write it with a leading -".into())
    }
}

/// A month and a year, or with a day in any order. A weekday and a time of day may stand beside them.
pub fn is_date(word: &str) -> bool {
    has_shape_of_date(word, false)
}

/// Whether a word such as `10:00` or `1.8.10`, which needs no [advice](advice_for), is like others that do.
pub fn may_be_date_or_clock(word: &str) -> bool {
    has_shape_of_date(word, true) || is_clock(word)
}

/// Whether words such as `1.8.10` are a week or more of one year's days. Versions differ at their ends.
pub fn are_days<'a>(words: impl Iterator<Item = &'a str>) -> bool {
    let words = BTreeSet::from_iter(words);
    let years = BTreeSet::from_iter(words.iter().map(|it| it.rsplit(['.', '-']).next()));
    words.len() >= 7 * years.len() && words.iter().all(|it| has_shape_of_date(it, true))
}

fn has_shape_of_date(word: &str, may_be_version: bool) -> bool {
    let is_letter = |it: char| it.is_alphabetic() && !"年月日".contains(it);
    let is_month = |part: &&str| {
        let part = part.to_lowercase();
        MONTHS.split_whitespace().any(|month| part.starts_with(month))
    };
    if word.len() > 48 {
        return false;
    }
    let (clocks, date): (Vec<_>, Vec<_>) =
        word.split([' ', 'T']).partition(|it| it.contains(':') && it.starts_with(char::is_numeric));
    let date = date.join(" ");
    let numbers =
        Vec::from_iter(date.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty()));
    let names = date.split(|it| !is_letter(it)).filter(|it| !it.is_empty());
    let is_within = |number: &str, most| {
        number.len() <= 2 && number.parse().is_ok_and(|it| (1..=most).contains(&it))
    };
    let is_year = |it: &str| it.len() == 2 || it.parse().is_ok_and(|it| (1900..2200).contains(&it));
    let is_day_and_year = |day, year| is_within(day, 31u8) && is_year(year);
    match numbers[..] {
        [year] => {
            // A code may begin like a month, as GEN-12 and Market 12 do.
            let is_short = |name: &str| name.len() == 3 && name != name.to_uppercase();
            let is_named = |name: &str| is_month(&name) && (year.len() == 4 || is_short(name));
            is_year(year)
                && date.contains([' ', '-', '/'])
                && matches!(Vec::from_iter(names)[..], [name] if is_named(name))
        }
        [month, year] if date == format!("{month}/{year}") => {
            is_within(month, 12) && year.len() == 4 && is_year(year)
        }
        [one, other] => {
            names.clone().count() <= 4
                && names.into_iter().any(|it| is_month(&it))
                && (is_day_and_year(one, other)
                    || other.len() == 2 && one.len() == 4 && is_day_and_year(other, one))
        }
        [first, second, third] => {
            let fits = is_within(second, 12)
                && (is_day_and_year(first, third) || is_day_and_year(third, first))
                || is_within(first, 12) && is_day_and_year(second, third);
            // Versions and the codes of registers look like 1.8.10.
            let is_full =
                numbers.iter().all(|it| it.len() == 2) || numbers.iter().any(|it| it.len() == 4);
            let is_plain = names.count() == 0 || !clocks.is_empty() || date.contains(' ');
            fits && is_plain
                && (is_full || may_be_version || date.contains('/') || !clocks.is_empty())
        }
        _ => false,
    }
}

/// A time such as `9:15` or `01:00 PM`. With two digits for each of 24 hours, text sorts as time does.
fn is_unsorted_clock(word: &str) -> bool {
    let clock = word.trim_end_matches(['A', 'P', 'M', 'a', 'p', 'm']).trim_end();
    is_clock(clock) && (clock.len() < word.len() || clock.find(':') == Some(1))
}

fn is_clock(word: &str) -> bool {
    word.split(':').skip(1).all(|it| it.len() == 2)
        && tallyfold_model::time::parse_clock(word).is_some()
}

/// What stands before or after the number in an amount such as `9,25 kWh` or `€12`.
fn unit_of(word: &str) -> Option<&str> {
    let word = word.trim_start_matches('-');
    let start = word.find(|it: char| it.is_ascii_digit() || it == '-')?;
    let rest = word[start..]
        .trim_start_matches(|it: char| it.is_ascii_digit() || "-.,' \u{a0}".contains(it));
    let (number, before, after) =
        (word[start..word.len() - rest.len()].trim(), word[..start].trim(), rest);
    let is_known = |unit: &str| UNITS.split(' ').any(|it| it == unit.to_lowercase());
    let is_measured =
        number.contains(['.', ',']) && after.chars().count() <= 8 && word.contains([' ', '\u{a0}']);
    match (before, after) {
        _ if !may_be_number(number) => None,
        ("", "") => None,
        ("", unit) => (is_known(unit) || is_measured).then_some(unit),
        // A letter before a number, as in W12, makes a code.
        (unit, "") => (is_known(unit) && (!unit.is_ascii() || unit == "$" || word.contains(' ')))
            .then_some(unit),
        _ => None,
    }
}

/// A negative number as a ledger or a typesetter writes it: `(1.5)`, `1.5-` or `−1.5`.
fn has_other_minus(word: &str) -> bool {
    let in_brackets = word.strip_prefix('(').and_then(|it| it.strip_suffix(')'));
    in_brackets.or(word.strip_suffix('-')).or(word.strip_prefix('−')).is_some_and(may_be_number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_and_amounts_are_told_from_codes() {
        let values = "Jan-26|01/2026|1/13/26 0:15|13.01.26|13. März 2026|Tue, 13 Jan 2026 10:00|January 13, 2026|13JAN26|\
            2026年1月5日|00:15 13/01/2026|9:15|01:00 PM|9,25 kWh|9kWh|€12|-$1,200.50|12 %|1.5 therms|(1.5)";
        for word in values.split('|') {
            assert!(advice_for(word, "c").is_some(), "{word}");
        }
        let texts = "Market 12|GEN-12|1/2|1.8.0|1.8.10|1-0:1.8.0|12A|M1|W12|12-34-56|09:15|15 min|v1.2|12 Main Street|A-01-02-03|5G|10.0.0.1";
        for word in texts.split('|') {
            assert_eq!(advice_for(word, "c"), None, "{word}");
        }
    }
}
