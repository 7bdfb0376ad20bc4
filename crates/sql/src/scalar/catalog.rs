//! PostgreSQL's functions for the names and sizes of objects, and a look-up for those of `system`.

use std::collections::HashMap;

use arrow::{
    array::{ListBuilder, StringArray, StringBuilder},
    datatypes::{
        DataType::{self, Decimal128, Utf8},
        Decimal128Type,
    },
};

use super::{Builtin, Call, Evaluated, takes};
use crate::{
    error::{bad_value, invalid_value},
    quoted_name,
};

/// The keywords of PostgreSQL 15 that cannot be a name everywhere.
const RESERVED: &str = "all analyse analyze and any array as asc asymmetric authorization \
    between bigint binary bit boolean both case cast char character check coalesce collate \
    collation column concurrently constraint create cross current_catalog current_date \
    current_role current_schema current_time current_timestamp current_user dec decimal default \
    deferrable desc distinct do else end except exists extract false fetch float for foreign \
    freeze from full grant greatest group grouping having ilike in initially inner inout int \
    integer intersect interval into is isnull join lateral leading least left like limit \
    localtime localtimestamp national natural nchar none normalize not notnull null nullif \
    numeric offset on only or order out outer overlaps overlay placing position precision \
    primary real references returning right row select session_user setof similar smallint some \
    substring symmetric table tablesample then time timestamp to trailing treat trim true union \
    unique user using values varchar variadic verbose when where window with xmlattributes \
    xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize \
    xmltable";

/// Parts the keys and values in the list that [`LOOK_UP`] is given. No name can hold it.
pub(crate) const SEPARATOR: &str = "\0";
/// The function that finds the value of a key in a constant list of keys and values.
pub(crate) const LOOK_UP: &str = "catalog value";

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "quote_ident",
        types: |given, _| takes(given, &[Utf8], Utf8),
        kernel: |call| {
            call.by_row::<StringArray, _>(|row| Ok(Some(quote_ident(call.text(0, row)))))
        },
    },
    Builtin {
        name: "parse_ident",
        types: |given, _| takes(given, &[Utf8], DataType::new_list(Utf8, true)),
        kernel: |call| {
            let mut names = ListBuilder::new(StringBuilder::new());
            for row in 0..call.rows {
                let parts = (!call.has_null(row)).then(|| parse_ident(call.text(0, row)));
                names.append_option(parts.transpose()?.map(|parts| parts.into_iter().map(Some)));
            }
            Ok(std::sync::Arc::new(names.finish()))
        },
    },
    Builtin {
        name: "catalog name",
        types: |given, _| takes(given, &[Utf8], Utf8),
        kernel: |call| {
            call.by_row::<StringArray, _>(|row| shortest_name(call.text(0, row)).map(Some))
        },
    },
    Builtin { name: LOOK_UP, types: |given, _| takes(given, &[Utf8, Utf8], Utf8), kernel: look_up },
    Builtin {
        name: "pg_size_pretty",
        types: |given, _| takes(given, &[Decimal128(38, 0)], Utf8),
        kernel: |call| {
            let bytes = |row| call.number::<Decimal128Type>(0, row);
            call.by_row::<StringArray, _>(|row| Ok(Some(pretty_size(bytes(row)))))
        },
    },
];

/// A name, in quotes only if it needs them.
pub(crate) fn quote_ident(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !RESERVED.split(' ').any(|keyword| keyword == name);
    if is_plain { name.into() } else { quoted_name(name) }
}

/// The parts of a name such as `Public."My table"`.
fn parse_ident(text: &str) -> Evaluated<Vec<String>> {
    let invalid = || invalid_value(format!("\"{text}\" is not a valid name"));
    let (mut parts, mut rest) = (Vec::new(), text);
    loop {
        let (part, after) = first_part(rest.trim_ascii_start()).ok_or_else(invalid)?;
        parts.push(part);
        match after.trim_ascii_start() {
            "" => return Ok(parts),
            more => rest = more.strip_prefix('.').ok_or_else(invalid)?,
        }
    }
}

/// The name that a text begins with, and the rest of the text.
fn first_part(text: &str) -> Option<(String, &str)> {
    let (mut pieces, mut rest) = (Vec::new(), text);
    while let Some(quoted) = rest.strip_prefix('"') {
        let (piece, after) = quoted.split_once('"')?;
        pieces.push(piece);
        rest = after;
    }
    if !pieces.is_empty() {
        return (pieces != [""]).then(|| (pieces.join("\""), rest));
    }
    let may_begin = |sign: char| sign.is_ascii_alphabetic() || sign == '_' || !sign.is_ascii();
    let end = text.find(|sign: char| !may_begin(sign) && !sign.is_ascii_digit() && sign != '$');
    let (name, rest) = text.split_at(end.unwrap_or(text.len()));
    name.starts_with(may_begin).then(|| (name.to_ascii_lowercase(), rest))
}

/// The one way to write a relation's name: without the database, a schema that is searched anyway,
/// or needless quotes. An id stays as it is.
pub(crate) fn shortest_name(text: &str) -> Evaluated<String> {
    if text.parse::<i64>().is_ok() {
        return Ok(text.into());
    }
    let parts = Vec::from_iter(parse_ident(text)?.iter().map(|part| quote_ident(part)));
    let in_database = match &parts[..] {
        [database, rest @ ..] if rest.len() == 2 && database == "tallyfold" => rest,
        [_, _, _, ..] => return Err(bad_value(format!("\"{text}\" is not in this database"))),
        all => all,
    };
    Ok(match in_database {
        [schema, name] if schema == "public" => name.clone(),
        [schema, name] if schema == "pg_catalog" && name.starts_with("pg_") => name.clone(),
        all => all.join("."),
    })
}

fn look_up(call: &Call) -> Evaluated {
    let mut listed = call.setting(1)?.split(SEPARATOR);
    let values: HashMap<_, _> = std::iter::from_fn(|| listed.next().zip(listed.next())).collect();
    call.by_row::<StringArray, _>(|row| Ok(values.get(call.text(0, row)).copied()))
}

/// A size in the smallest unit in which it is rounded to less than 10,240.
fn pretty_size(bytes: i128) -> String {
    const UNITS: [&str; 6] = ["bytes", "kB", "MB", "GB", "TB", "PB"];
    let in_unit = |at: usize| (bytes.unsigned_abs() + (1 << (10 * at)) / 2) >> (10 * at);
    let at = (0..UNITS.len()).find(|&at| in_unit(at) < 10 << 10).unwrap_or(UNITS.len() - 1);
    format!("{}{} {}", if bytes < 0 { "-" } else { "" }, in_unit(at), UNITS[at])
}
