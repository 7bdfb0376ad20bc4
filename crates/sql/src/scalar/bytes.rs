//! `BYTEA`, and the ways to write it as text.

use arrow::{
    array::{BinaryArray, StringArray},
    datatypes::DataType::{Binary, Int32, Utf8},
    error::ArrowError,
};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};

use super::{Builtin, Evaluated, takes};
use crate::error::{bad_value, invalid_value};

/// A full line of base64 holds this many bytes, and is followed by a newline.
const BASE64_LINE_BYTES: usize = 57;
const WHITESPACE: [char; 4] = [' ', '\t', '\n', '\r'];

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "encode",
        types: |given, _| takes(given, &[Binary, Utf8], Utf8),
        kernel: |call| {
            call.by_row::<StringArray, _>(|row| {
                encode(call.bytes(0, row), call.text(1, row)).map(Some)
            })
        },
    },
    Builtin {
        name: "decode",
        types: |given, _| takes(given, &[Utf8, Utf8], Binary),
        kernel: |call| {
            call.by_row::<BinaryArray, _>(|row| {
                decode(call.text(0, row), call.text(1, row)).map(Some)
            })
        },
    },
    Builtin {
        name: "octet_length",
        types: |given, _| match given {
            [Binary] => takes(given, &[Binary], Int32),
            _ => takes(given, &[Utf8], Int32),
        },
        kernel: |call| arrow::compute::kernels::length::length(&call.array(0)?),
    },
];

/// The value as a cast to text gives it.
pub(super) fn written(bytes: &[u8]) -> String {
    format!("\\x{}", hex::encode(bytes))
}

/// The value that a cast from text gives.
pub(super) fn read(text: &str) -> Evaluated<Vec<u8>> {
    text.strip_prefix("\\x").map_or_else(|| decode(text, "escape"), |digits| decode(digits, "hex"))
}

fn unknown_format(format: &str) -> ArrowError {
    bad_value(format!("the format \"{format}\" is not base64, hex or escape"))
}

fn encode(bytes: &[u8], format: &str) -> Evaluated<String> {
    let line =
        |line: &[u8]| BASE64.encode(line) + if line.len() == BASE64_LINE_BYTES { "\n" } else { "" };
    let escaped = |&byte: &u8| match byte {
        b'\\' => r"\\".into(),
        0 | 128.. => format!("\\{byte:03o}"),
        _ => char::from(byte).to_string(),
    };
    match format.to_ascii_lowercase().as_str() {
        "base64" => Ok(bytes.chunks(BASE64_LINE_BYTES).map(line).collect()),
        "hex" => Ok(hex::encode(bytes)),
        "escape" => Ok(bytes.iter().map(escaped).collect()),
        _ => Err(unknown_format(format)),
    }
}

fn decode(text: &str, format: &str) -> Evaluated<Vec<u8>> {
    let bytes = match format.to_ascii_lowercase().as_str() {
        "base64" => BASE64.decode(text.replace(WHITESPACE, "")).ok(),
        "hex" => {
            let words = text.split(WHITESPACE).map(|word| hex::decode(word).ok());
            words.collect::<Option<Vec<_>>>().map(|words| words.concat())
        }
        "escape" => unescaped(text.as_bytes()),
        _ => return Err(unknown_format(format)),
    };
    bytes
        .ok_or_else(|| invalid_value(format!("\"{text}\" is not a valid BYTEA in {format} format")))
}

fn unescaped(mut rest: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        let (byte, length) = match *rest {
            [] => return Some(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', ..] => {
                ((high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0'), 4)
            }
            [b'\\', ..] => return None,
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}
