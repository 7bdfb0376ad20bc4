//! `~` and the `regexp_` functions.

mod pattern;
mod translate;

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{BooleanArray, Int32Array, ListBuilder, StringArray, StringBuilder},
    datatypes::DataType::{self, Boolean, Int32, Utf8},
};
use pattern::{Detail, Pattern};

use super::{Builtin, Call, Evaluated, Typed, takes};
use crate::error::bad_value;

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "regexp_like",
        types: |given, _| texts_and_flags(given, 2, Boolean),
        kernel: |call| {
            let mut patterns = Patterns::new(call, 2, Detail::Existence);
            call.by_row::<BooleanArray, _>(|row| {
                Ok(Some(patterns.at(row)?.is_match(call.text(0, row))))
            })
        },
    },
    Builtin {
        name: "regexp_count",
        types: |given, _| takes(given, &[Utf8, Utf8], Int32),
        kernel: |call| {
            let mut patterns = Patterns::new(call, 2, Detail::ZoneMap);
            call.by_row::<Int32Array, _>(|row| {
                Ok(Some(patterns.at(row)?.matches(call.text(0, row)).count() as i32))
            })
        },
    },
    Builtin {
        name: "regexp_instr",
        types: |given, _| takes(given, &[Utf8, Utf8], Int32),
        kernel: |call| {
            let mut patterns = Patterns::new(call, 2, Detail::Existence);
            call.by_row::<Int32Array, _>(|row| {
                let text = call.text(0, row);
                let found = patterns.at(row)?.matches(text).next();
                Ok(Some(found.map_or(0, |found| text[..found.start].chars().count() as i32 + 1)))
            })
        },
    },
    Builtin {
        name: "regexp_match",
        types: |given, _| texts_and_flags(given, 2, DataType::new_list(Utf8, true)),
        kernel: regexp_match,
    },
    // `substring(text FROM pattern)`.
    Builtin {
        name: "regexp_substring",
        types: |given, _| takes(given, &[Utf8, Utf8], Utf8),
        kernel: |call| {
            let mut patterns = Patterns::new(call, 2, Detail::ZoneMap);
            call.by_row::<StringArray, _>(|row| {
                let groups = first_groups(patterns.at(row)?, call.text(0, row))?;
                Ok(groups.and_then(|groups| groups[0]))
            })
        },
    },
    Builtin {
        name: "regexp_replace",
        types: |given, _| texts_and_flags(given, 3, Utf8),
        kernel: regexp_replace,
    },
];

fn texts_and_flags(given: &[DataType], texts: usize, result: DataType) -> Option<Typed> {
    takes(given, &vec![Utf8; given.len().clamp(texts, texts + 1)], result)
}

/// The pattern of each row, which is a call's second operand. It is compiled whenever it changes.
struct Patterns<'a> {
    call: &'a Call,
    /// The position of the operand that holds the flags, if there are so many operands.
    flags_at: usize,
    detail: Detail,
    /// The pattern that was last compiled, and the row that it was for.
    last: Option<(usize, Pattern)>,
    /// The flags that the function reads by itself.
    own_flags: &'static str,
}

impl<'a> Patterns<'a> {
    fn new(call: &'a Call, flags_at: usize, detail: Detail) -> Self {
        Self { call, flags_at, detail, last: None, own_flags: "" }
    }

    fn flags(&self, row: usize) -> &'a str {
        let has_flags = self.flags_at < self.call.operands.len();
        if has_flags { self.call.text(self.flags_at, row) } else { "" }
    }

    fn at(&mut self, row: usize) -> Evaluated<&Pattern> {
        let is_same = |last: usize, at: usize| match self.call.operands.get(at) {
            Some(operand) if operand.len() > 1 => {
                self.call.text(at, last) == self.call.text(at, row)
            }
            _ => true,
        };
        if !self
            .last
            .as_ref()
            .is_some_and(|&(last, _)| is_same(last, 1) && is_same(last, self.flags_at))
        {
            let ignores_case = self.ignores_case(self.flags(row))?;
            self.last =
                Some((row, Pattern::new(self.call.text(1, row), ignores_case, self.detail)?));
        }
        Ok(&self.last.as_ref().expect("it is compiled").1)
    }

    fn ignores_case(&self, flags: &str) -> Evaluated<bool> {
        flags.chars().try_fold(false, |ignores_case, flag| match flag {
            'i' | 'c' => Ok(flag == 'i'),
            _ if self.own_flags.contains(flag) => Ok(ignores_case),
            _ => Err(bad_value(format!("'{flag}' is not supported as a flag here"))),
        })
    }
}

/// The groups of the first match, or the whole of it if the pattern has no groups.
fn first_groups<'t>(pattern: &Pattern, text: &'t str) -> Evaluated<Option<Vec<Option<&'t str>>>> {
    let Some(found) = pattern.matches(text).next() else { return Ok(None) };
    if pattern.group_count() == 0 {
        return Ok(Some(vec![Some(&text[found])]));
    }
    let groups = pattern.groups(text, &found)?;
    Ok(Some(groups.iter().skip(1).map(|group| group.map(|group| &text[group])).collect()))
}

fn regexp_match(call: &Call) -> Evaluated {
    let mut patterns = Patterns::new(call, 2, Detail::ZoneMap);
    let mut matches = ListBuilder::new(StringBuilder::new());
    for row in 0..call.rows {
        matches.append_option(match call.has_null(row) {
            true => None,
            false => first_groups(patterns.at(row)?, call.text(0, row))?,
        });
    }
    Ok(Arc::new(matches.finish()))
}

fn regexp_replace(call: &Call) -> Evaluated {
    let mut patterns = Patterns { own_flags: "g", ..Patterns::new(call, 3, Detail::ZoneMap) };
    call.by_row::<StringArray, _>(|row| {
        let most = if patterns.flags(row).contains('g') { usize::MAX } else { 1 };
        let pattern = patterns.at(row)?;
        let text = call.text(0, row);
        let mut replaced = String::new();
        let mut copied = 0;
        for found in pattern.matches(text).take(most) {
            replaced.push_str(&text[copied..found.start]);
            substitute(call.text(2, row), pattern, text, &found, &mut replaced)?;
            copied = found.end;
        }
        Ok(Some(replaced + &text[copied..]))
    })
}

/// Appends the replacement, in which `\1` to `\9` stand for groups and `\&` for the whole match.
fn substitute(
    replacement: &str,
    pattern: &Pattern,
    text: &str,
    found: &Range<usize>,
    out: &mut String,
) -> Evaluated<()> {
    let mut rest = replacement.chars().peekable();
    while let Some(next) = rest.next() {
        match rest.next_if(|escaped| next == '\\' && matches!(escaped, '1'..='9' | '&' | '\\')) {
            Some('&') => out.push_str(&text[found.clone()]),
            Some(digit @ '1'..='9') => {
                let number = digit as usize - '0' as usize;
                if number <= pattern.group_count() {
                    let group = pattern.groups(text, found)?.get_group(number);
                    out.extend(group.map(|group| &text[group]));
                }
            }
            _ => out.push(next),
        }
    }
    Ok(())
}
