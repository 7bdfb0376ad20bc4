//! The functions of text for which DataFusion's give other results than PostgreSQL's.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray, StringArray},
    buffer::OffsetBuffer,
    compute::kernels::concat_elements::concat_elements_dyn,
    datatypes::{
        DataType::{self, Binary, Int32, Int64, Utf8},
        Int32Type, Int64Type,
    },
};

use super::{Builtin, Call, Evaluated, Typed, takes};
use crate::error::bad_value;

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "||",
        types: |given, _| match given.iter().find(|own| matches!(own, DataType::List(_))) {
            // Typing makes it `array_cat`.
            Some(array) => Some((given.to_vec(), array.clone())),
            None => typed_concatenation(given),
        },
        kernel: |call| concat_elements_dyn(&call.array(0)?, &call.array(1)?),
    },
    Builtin {
        name: "upper",
        types: |given, _| takes(given, &[Utf8], Utf8),
        kernel: |call| recase(call, <[u8]>::to_ascii_uppercase, upper),
    },
    Builtin {
        name: "lower",
        types: |given, _| takes(given, &[Utf8], Utf8),
        kernel: |call| recase(call, <[u8]>::to_ascii_lowercase, lower),
    },
    Builtin {
        name: "initcap",
        types: |given, _| takes(given, &[Utf8], Utf8),
        kernel: |call| call.by_row::<StringArray, _>(|row| Ok(Some(initcap(call.text(0, row))))),
    },
    Builtin {
        name: "chr",
        types: |given, _| takes(given, &[Int64], Utf8),
        kernel: |call| {
            call.by_row::<StringArray, _>(|row| chr(call.number::<Int64Type>(0, row)).map(Some))
        },
    },
    Builtin {
        name: "right",
        types: |given, _| takes(given, &[Utf8, Int64], Utf8),
        kernel: |call| {
            call.by_row::<StringArray, _>(|row| {
                Ok(Some(right(call.text(0, row), call.number::<Int64Type>(1, row))))
            })
        },
    },
    Builtin {
        name: "to_hex",
        types: |given, _| takes(given, &[Int32], Utf8).or_else(|| takes(given, &[Int64], Utf8)),
        kernel: to_hex,
    },
    // A pattern of `LIKE` and its escape character, as the same pattern with backslashes.
    Builtin {
        name: "like_escape",
        types: |given, _| takes(given, &[Utf8, Utf8], Utf8),
        kernel: |call| {
            call.by_row::<StringArray, _>(|row| {
                like_escape(call.text(0, row), call.text(1, row)).map(Some)
            })
        },
    },
];

fn typed_concatenation(given: &[DataType]) -> Option<Typed> {
    match given {
        [left, right] if left.is_nested() || right.is_nested() => None,
        [Binary, _] | [_, Binary] => takes(given, &[Binary, Binary], Binary),
        [_, _] => Some((vec![Utf8, Utf8], Utf8)),
        _ => None,
    }
}

/// Texts of ASCII keep their lengths, so all their bytes are mapped at once.
fn recase(call: &Call, of_ascii: fn(&[u8]) -> Vec<u8>, of_letter: fn(char) -> char) -> Evaluated {
    let texts = call.array(0)?;
    let texts = texts.as_string::<i32>();
    if !texts.is_ascii() {
        return call.by_row::<StringArray, String>(|row| {
            Ok(Some(texts.value(row).chars().map(of_letter).collect()))
        });
    }
    let offsets = texts.value_offsets();
    let bytes = of_ascii(&texts.value_data()[offsets[0] as usize..offsets[texts.len()] as usize]);
    let offsets = OffsetBuffer::from_lengths(texts.offsets().lengths());
    Ok(Arc::new(StringArray::try_new(offsets, bytes.into(), texts.nulls().cloned())?))
}

/// PostgreSQL maps one character to one, so `ß` does not become `SS`.
pub(super) fn upper(letter: char) -> char {
    let mut upper = letter.to_uppercase();
    if upper.len() == 1 { upper.next().unwrap_or(letter) } else { letter }
}

pub(super) fn lower(letter: char) -> char {
    letter.to_lowercase().next().unwrap_or(letter)
}

fn initcap(text: &str) -> String {
    let mut is_in_word = false;
    let recased = text.chars().map(|next| {
        let continues_word = std::mem::replace(&mut is_in_word, next.is_alphanumeric());
        if continues_word { lower(next) } else { upper(next) }
    });
    recased.collect()
}

fn right(text: &str, count: i64) -> &str {
    let characters = usize::try_from(count.unsigned_abs()).unwrap_or(usize::MAX);
    let mut starts = text.char_indices().map(|(at, _)| at);
    let start = match count {
        // PostgreSQL cannot negate the least `INT`, and so skips nothing.
        _ if count == i64::from(i32::MIN) => 0,
        ..0 => starts.nth(characters).unwrap_or(text.len()),
        0.. => starts.rev().take(characters).last().unwrap_or(text.len()),
    };
    &text[start..]
}

fn chr(code: i64) -> Evaluated<String> {
    let character = u32::try_from(code).ok().and_then(char::from_u32).filter(|&it| it != '\0');
    character
        .map(String::from)
        .ok_or_else(|| bad_value(format!("{code} is not a character of a text")))
}

/// A negative number is written in two's complement, as wide as its type.
fn to_hex(call: &Call) -> Evaluated {
    call.by_row::<StringArray, _>(|row| {
        Ok(Some(match call.operand_type(0) {
            Int32 => format!("{:x}", call.number::<Int32Type>(0, row)),
            _ => format!("{:x}", call.number::<Int64Type>(0, row)),
        }))
    })
}

fn like_escape(pattern: &str, escape: &str) -> Evaluated<String> {
    if escape.chars().count() > 1 {
        return Err(bad_value("an escape must be one character"));
    }
    let mut escaped = String::new();
    let mut rest = pattern.chars();
    while let Some(next) = rest.next() {
        match next {
            _ if escape.starts_with(next) => {
                let dangling =
                    || bad_value("a pattern of LIKE cannot end with its escape character");
                escaped.extend(['\\', rest.next().ok_or_else(dangling)?]);
            }
            '\\' => escaped.push_str(r"\\"),
            _ => escaped.push(next),
        }
    }
    Ok(escaped)
}
