//! `to_char` of a number. Each `9` or `0` of the template is a place for one digit.

use arrow::{
    array::StringArray,
    datatypes::{
        DataType::{Float64, Utf8},
        Decimal128Type, Float64Type,
    },
};

use super::{Builtin, Call, Evaluated, decimal::rescale};
use crate::{error::bad_value, types};

pub(super) const BUILTINS: &[Builtin] = &[Builtin {
    name: "number_to_char",
    types: |given, _| match given {
        [Float64, _] => Some((vec![Float64, Utf8], Utf8)),
        [exact, _] => types::digits(exact).map(|it| (vec![types::decimal(it.0, it.1), Utf8], Utf8)),
        _ => None,
    },
    kernel: |call| call.by_row::<StringArray, _>(|row| number_to_char(call, row).map(Some)),
}];

/// A double has no more digits that PostgreSQL would write.
const DIGITS_OF_DOUBLE: usize = 15;

#[derive(Clone, Copy, PartialEq)]
enum Item {
    /// Whether it is a `0`.
    Digit(bool),
    Point,
    Comma,
    /// `S`: a sign that touches the number.
    Sign,
    /// `MI` or `SG`: what stands just there for a number that is not negative, and for one that is.
    Fixed(char, char),
    Text(char),
}

#[derive(Default)]
struct Template {
    items: Vec<Item>,
    /// `FM`, which leaves out the padding.
    is_tight: bool,
    /// `PR`.
    has_brackets: bool,
}

/// How many digits a template has after the point.
pub(crate) fn places_of_template(template: &str) -> Evaluated<usize> {
    Ok(Template::parse(template)?.zeros()[1].len())
}

fn number_to_char(call: &Call, row: usize) -> Evaluated<String> {
    let template = Template::parse(call.text(1, row))?;
    let places = template.zeros()[1].len();
    let (is_negative, digits) = match types::digits(call.operand_type(0)) {
        Some((_, scale)) => {
            let kept = places.min(scale as usize);
            let units =
                rescale(call.number::<Decimal128Type>(0, row), kept as i32 - scale).unwrap_or(0);
            (
                units < 0,
                format!("{:0>1$}{2}", units.unsigned_abs(), kept + 1, "0".repeat(places - kept)),
            )
        }
        None => {
            let value = call.number::<Float64Type>(0, row);
            let digits =
                format!("{:.*}", places.min(DIGITS_OF_DOUBLE), value.abs()).replace('.', "");
            if !value.is_finite() || digits.len() > DIGITS_OF_DOUBLE {
                return Err(bad_value(format!(
                    "\"to_char\" writes at most {DIGITS_OF_DOUBLE} digits of a double"
                )));
            }
            (value.is_sign_negative(), digits)
        }
    };
    let (whole, fraction) = digits.split_at(digits.len() - places);
    Ok(template.written(is_negative, whole, fraction))
}

impl Template {
    fn parse(mut rest: &str) -> Evaluated<Self> {
        let mut template = Self::default();
        while let Some(first) = rest.chars().next() {
            let pair =
                rest.get(..2).filter(|it| **it == it.to_lowercase() || **it == it.to_uppercase());
            let (item, length) = match (first, pair.map(str::to_uppercase).as_deref()) {
                (_, Some(flag @ ("FM" | "PR"))) => {
                    *(if flag == "FM" {
                        &mut template.is_tight
                    } else {
                        &mut template.has_brackets
                    }) = true;
                    (None, 2)
                }
                (_, Some("MI")) => (Some(Item::Fixed(' ', '-')), 2),
                (_, Some("SG")) => (Some(Item::Fixed('+', '-')), 2),
                ('"', _) => {
                    let text = rest[1..].split('"').next().unwrap_or_default();
                    template.items.extend(text.chars().map(Item::Text));
                    (None, rest.len().min(text.len() + 2))
                }
                ('9' | '0', _) => (Some(Item::Digit(first == '0')), 1),
                ('.' | 'D' | 'd', _) => (Some(Item::Point), 1),
                (',' | 'G' | 'g', _) => (Some(Item::Comma), 1),
                ('S' | 's', _) => (Some(Item::Sign), 1),
                _ if first.is_ascii_alphabetic() => {
                    return Err(bad_value(format!("\"to_char\" knows no pattern at '{rest}'")));
                }
                _ => (Some(Item::Text(first)), first.len_utf8()),
            };
            template.items.extend(item);
            rest = &rest[length..];
        }
        template.checked()
    }

    fn checked(self) -> Evaluated<Self> {
        let count = |test: fn(&&Item) -> bool| self.items.iter().filter(test).count();
        let signs =
            count(|it| matches!(it, Item::Sign | Item::Fixed(..))) + usize::from(self.has_brackets);
        let sides = self
            .items
            .split(|it| *it == Item::Sign)
            .filter(|side| side.iter().any(|it| it.is_place()));
        let is_plain = signs <= 1 && sides.count() == 1 && count(|it| **it == Item::Point) <= 1;
        let [before, after] = self.zeros();
        let has_digits =
            !before.is_empty() && after.is_empty() != self.items.contains(&Item::Point);
        if is_plain && has_digits && !self.items.contains(&Item::Text('\\')) {
            return Ok(self);
        }
        Err(bad_value(
            "the template of \"to_char\" needs digits on both sides of its point, at most one sign outside them, and no backslash",
        ))
    }

    /// Whether each digit is a `0`, before the point and after it.
    fn zeros(&self) -> [Vec<bool>; 2] {
        let mut sides = self.items.splitn(2, |it| *it == Item::Point);
        let digit =
            |item: &Item| if let Item::Digit(is_zero) = item { Some(*is_zero) } else { None };
        [(); 2].map(|()| sides.next().unwrap_or_default().iter().filter_map(digit).collect())
    }

    /// What stands in the place of each digit and of the point. `None` is padding.
    fn places(&self, whole: &str, fraction: &str) -> Vec<Option<char>> {
        let [before, after] = self.zeros();
        let point = (!after.is_empty()).then_some(Some('.'));
        if whole.len() > before.len() {
            let hashes = |count| std::iter::repeat_n(Some('#'), count);
            return hashes(before.len()).chain(point).chain(hashes(after.len())).collect();
        }
        let needed = fraction
            .trim_end_matches('0')
            .len()
            .max(after.iter().rposition(|&it| it).map_or(0, |at| at + 1));
        let shown = if self.is_tight { needed } else { after.len() };
        let whole = if whole == "0" && shown > 0 { "" } else { whole };
        let width = before.len() - before.iter().position(|&it| it).unwrap_or(before.len());
        let whole = format!("{whole:0>width$}");
        let padding = std::iter::repeat_n(None, before.len() - whole.len());
        let fraction =
            fraction.chars().enumerate().map(|(at, digit)| (at < shown).then_some(digit));
        padding.chain(whole.chars().map(Some)).chain(point).chain(fraction).collect()
    }

    fn written(&self, is_negative: bool, whole: &str, fraction: &str) -> String {
        let unless_padding = |sign: char| Some(sign).filter(|&it| it != ' ' || !self.is_tight);
        let by_sign = |plus, minus| unless_padding(if is_negative { minus } else { plus });
        let first = self.items.iter().find(|it| it.is_place() || **it == Item::Sign);
        let (mut opening, closing) = match () {
            () if self.items.iter().any(|it| matches!(it, Item::Fixed(..))) => (None, None),
            () if self.has_brackets => (by_sign(' ', '<'), by_sign(' ', '>')),
            () if first == Some(&Item::Sign) => (by_sign('+', '-'), None),
            () if self.items.contains(&Item::Sign) => (None, by_sign('+', '-')),
            () => (by_sign(' ', '-'), None),
        };
        let (mut text, mut places, mut follows_digit) =
            (String::new(), self.places(whole, fraction).into_iter(), false);
        for &item in &self.items {
            match item {
                Item::Digit(_) | Item::Point => {
                    let shown = places.next().flatten();
                    text.extend(opening.take_if(|_| shown.is_some()));
                    text.extend(unless_padding(shown.unwrap_or(' ')));
                    text.extend(closing.filter(|_| places.len() == 0));
                    follows_digit = shown.is_some_and(|it| it != '.');
                }
                Item::Comma => text.extend(unless_padding(if follows_digit { ',' } else { ' ' })),
                Item::Fixed(plus, minus) => text.extend(by_sign(plus, minus)),
                Item::Text(sign) => text.push(sign),
                Item::Sign => {}
            }
        }
        text
    }
}

impl Item {
    fn is_place(self) -> bool {
        matches!(self, Self::Digit(_) | Self::Point)
    }
}
