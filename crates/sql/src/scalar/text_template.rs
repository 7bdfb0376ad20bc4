//! `format(template, …)`. Typing has made a text of each value.

use std::sync::Arc;

use arrow::{array::StringArray, datatypes::DataType::Utf8};

use super::{Builtin, Evaluated, catalog::quote_ident, takes};
use crate::{error::bad_value, quoted};

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "format",
        types: |given, _| (!given.is_empty()).then(|| (vec![Utf8; given.len()], Utf8)),
        kernel: |call| {
            let of_row = |row| {
                let mut texts = (0..call.operands.len())
                    .map(|at| (!call.is_null(at, row)).then(|| call.text(at, row)));
                texts
                    .next()
                    .flatten()
                    .map(|template| format(template, &Vec::from_iter(texts)))
                    .transpose()
            };
            Ok(Arc::new((0..call.rows).map(of_row).collect::<Evaluated<StringArray>>()?))
        },
    },
    Builtin {
        name: "quote_literal",
        types: |given, _| takes(given, &[Utf8], Utf8),
        kernel: |call| {
            call.by_row::<StringArray, _>(|row| Ok(Some(quote_literal(call.text(0, row)))))
        },
    },
];

fn quote_literal(text: &str) -> String {
    if text.contains('\\') {
        format!("E{}", quoted(&text.replace('\\', r"\\")))
    } else {
        quoted(text)
    }
}

/// A specifier is `%[position$][-][width]type`. A width of `*` or `*position$` is one of the values.
fn format(mut rest: &str, values: &[Option<&str>]) -> Evaluated<String> {
    let flaw = |what: &str| bad_value(format!("\"format\" {what}"));
    let (mut text, mut used) = (String::new(), 0);
    let mut value = |position: Option<usize>| {
        used = position.unwrap_or(used + 1);
        used.checked_sub(1)
            .and_then(|at| values.get(at).copied())
            .ok_or_else(|| flaw("has too few values"))
    };
    while let Some((plain, after)) = rest.split_once('%') {
        (text, rest) = (text + plain, after);
        if skip(&mut rest, '%') {
            text.push('%');
            continue;
        }
        let (own, mut is_left) = (position(&mut rest), false);
        while skip(&mut rest, '-') {
            is_left = true;
        }
        let width =
            if skip(&mut rest, '*') { value(position(&mut rest))? } else { digits(&mut rest) };
        let width: i32 =
            width.unwrap_or("0").trim().parse().map_err(|_| flaw("needs an INT for a width"))?;
        let shown = match (rest.chars().next(), value(own)?) {
            (Some('s'), value) => value.unwrap_or_default().into(),
            (Some('L'), value) => value.map_or("NULL".into(), quote_literal),
            (Some('I'), value) => {
                quote_ident(value.ok_or_else(|| flaw("cannot make a name of NULL"))?)
            }
            _ => return Err(flaw("knows only %s, %I, %L and %%")),
        };
        rest = &rest[1..];
        let padding =
            " ".repeat((width.unsigned_abs() as usize).saturating_sub(shown.chars().count()));
        text.extend(if is_left || width < 0 { [shown, padding] } else { [padding, shown] });
    }
    Ok(text + rest)
}

fn skip(rest: &mut &str, sign: char) -> bool {
    rest.strip_prefix(sign).inspect(|after| *rest = after).is_some()
}

fn digits<'a>(rest: &mut &'a str) -> Option<&'a str> {
    let digits;
    (digits, *rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    Some(digits).filter(|it| !it.is_empty())
}

fn position(rest: &mut &str) -> Option<usize> {
    let mut after = *rest;
    let position = digits(&mut after)?.parse().ok().filter(|_| skip(&mut after, '$'))?;
    *rest = after;
    Some(position)
}
