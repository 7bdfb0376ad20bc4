//! Finding the table, or making one that fits a file.
//!
//! Parquet states its types. For text they are guessed from the opening rows, and never so that a
//! later value would be quietly cut short: a fraction makes a double, not a decimal of some scale.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use arrow::{
    array::AsArray,
    compute::kernels::cast_utils::string_to_datetime,
    datatypes::{DataType, FieldRef},
};
use chrono::Utc;
use serde_json::{Value, value::RawValue};
use tallyfold_client::QueryRequest;
use tallyfold_ingest::Format;
use tallyfold_model::{Column, ColumnType};

use super::{
    input::{Content, Input, OPENING_BYTES},
    parquet,
    piece::Rows,
    text::Text,
};
use crate::connect::{Connection, KnownTable, plain_table};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// If there is no such table, make it with the first file's columns
    #[arg(long)]
    create: bool,
    /// The new table's column of times, by which a filter skips batches
    #[arg(long, value_name = "COLUMN", requires = "create")]
    time_column: Option<String>,
    /// The new table's column whose equal values are kept together
    #[arg(long, value_name = "COLUMN", requires = "create")]
    cluster_by: Option<String>,
    /// A column's type in place of the guess, such as 'price=DECIMAL(9,2)'
    #[arg(long = "type", value_name = "COLUMN=TYPE", requires = "create")]
    types: Vec<String>,
}

/// Holds any integer of 64 bits, such as a hash, which a double would round.
const UNSIGNED: ColumnType = ColumnType::Decimal { precision: 20, scale: 0 };
/// For longer ones in JSON, such as the serial of a SIM card. No text column takes a JSON number.
const WIDE: ColumnType = ColumnType::Decimal { precision: 38, scale: 0 };

/// Each column's name and type, or `None` while it has had only NULLs.
type Guesses = Vec<(String, Option<ColumnType>)>;

pub async fn table(
    connection: &Connection,
    name: &str,
    args: &Args,
    input: &Input,
) -> Result<KnownTable> {
    let find = async || -> Result<_> {
        let tables = connection.tables().await?;
        let named = |name: &str| tables.iter().find(|table| table.name == name);
        named(name).or_else(|| named(&name.to_lowercase())).map(KnownTable::of).transpose()
    };
    if let Some(table) = find().await? {
        return Ok(table);
    }
    ensure!(args.create, "there is no table \"{name}\"; --create makes it from the file");
    let columns = guess(&input.content).with_context(|| input.shown.clone())?;
    ensure!(!columns.is_empty(), "{} is empty", input.shown);
    let request = QueryRequest::new(declaration(name, &columns, args)?);
    println!("{};", request.sql);
    connection.request(async |to| to.ask(&request).await).await?;
    find().await?.context("the table was dropped as soon as it was made")
}

/// Names are in lower case, so that queries need not quote them.
fn declaration(table: &str, columns: &Guesses, args: &Args) -> Result<String> {
    let quoted = |name: &str, quote: &str| {
        format!("{quote}{}{quote}", name.to_lowercase().replace(quote, &quote.repeat(2)))
    };
    let spell =
        |(_, guess): &(_, Option<ColumnType>)| guess.unwrap_or(ColumnType::Text).to_string();
    let mut types: Vec<_> = columns.iter().map(spell).collect();
    for given in &args.types {
        let (name, sql_type) = given.rsplit_once('=').context("--type takes COLUMN=TYPE")?;
        let at = columns.iter().position(|(known, _)| known.eq_ignore_ascii_case(name));
        types[at.with_context(|| format!("the file has no column \"{name}\""))?] = sql_type.into();
    }
    let line =
        |((name, _), sql_type): (&(String, _), _)| format!("  {} {sql_type}", quoted(name, "\""));
    let lines: Vec<_> = columns.iter().zip(types).map(line).collect();
    let options = [("time_column", &args.time_column), ("cluster_by", &args.cluster_by)];
    let options = options.into_iter().filter_map(|(option, column)| {
        Some(format!("{option} = {}", quoted(column.as_ref()?, "'")))
    });
    let with = match options.collect::<Vec<_>>().join(", ") {
        none if none.is_empty() => none,
        options => format!(" WITH ({options})"),
    };
    let table = quoted(table, "\"");
    Ok(format!("CREATE TABLE IF NOT EXISTS {table} (\n{}\n){with}", lines.join(",\n")))
}

fn guess(content: &Content) -> Result<Guesses> {
    match content {
        Content::Parquet(file) => {
            parquet::open(file)?.schema().fields().iter().map(stated).collect()
        }
        Content::Text { format: Format::Csv, opening, .. } => guess_csv(opening),
        Content::Text { opening, .. } => Ok(guess_ndjson(opening)),
    }
}

fn stated(field: &FieldRef) -> Result<(String, Option<ColumnType>)> {
    use DataType::*;
    let column_type = match field.data_type() {
        Int8 | Int16 | UInt8 | UInt16 => ColumnType::Int,
        UInt32 => ColumnType::BigInt,
        UInt64 => UNSIGNED,
        Float16 | Float32 => ColumnType::Double,
        Null | Binary => ColumnType::Text,
        Timestamp(..) => ColumnType::Timestamp,
        other => match ColumnType::from_arrow(other) {
            Some(same) => same,
            None => bail!("column {:?}: a table cannot hold values of type {other}", field.name()),
        },
    };
    Ok((field.name().clone(), Some(column_type)))
}

fn guess_csv(opening: &[u8]) -> Result<Guesses> {
    let mut text = Text::new(opening, Format::Csv)?;
    let names = text.names()?;
    match &names[..] {
        [] => return Ok(Vec::new()),
        [one] if one.contains(['\t', ';']) => bail!("its fields must be separated by commas"),
        _ => {}
    }
    // Stops well short of the opening's last row, which may be cut off.
    let mut sampled_bytes = 0;
    while sampled_bytes < OPENING_BYTES / 2
        && let Some(bytes) = text.advance()?
    {
        sampled_bytes += bytes;
    }
    let (column_type, nullable) = (ColumnType::Text, true);
    let columns = names.iter().map(|name| Column { name: name.clone(), column_type, nullable });
    let sample = text.take(0..0)?.read(&plain_table("", columns.collect()))?;
    let types = sample.columns().iter().map(|column| {
        let values = || column.as_string::<i32>().iter().flatten();
        match values().map(of_spelling).reduce(wider) {
            Some(ColumnType::Double) if values().any(is_no_double) => Some(ColumnType::Text),
            guess => guess,
        }
    });
    Ok(names.into_iter().zip(types).collect())
}

/// Skips a line that is not an object: the load will name it.
fn guess_ndjson(opening: &[u8]) -> Guesses {
    let mut columns = Guesses::new();
    let mut no_doubles = BTreeSet::new();
    for line in String::from_utf8_lossy(opening).trim_start_matches('\u{feff}').lines() {
        let object: BTreeMap<String, &RawValue> = serde_json::from_str(line).unwrap_or_default();
        let mut members = Vec::from_iter(object);
        if members.iter().any(|(name, _)| columns.iter().all(|(known, _)| known != name)) {
            members.sort_by_cached_key(|(name, _)| line.find(&format!("\"{name}\"")));
        }
        for (name, value) in members {
            let is_whole = is_whole(value.get());
            if is_no_double(value.get()) {
                no_doubles.insert(name.clone());
            }
            let Ok(value) = serde_json::from_str(value.get()) else { continue };
            let seen = match value {
                Value::Null => None,
                Value::Bool(_) => Some(ColumnType::Boolean),
                Value::Number(number) if number.is_i64() => Some(ColumnType::BigInt),
                Value::Number(number) if number.is_u64() => Some(UNSIGNED),
                // Minus zero is whole, and yet a double.
                Value::Number(number) if is_whole && number.as_f64() != Some(0.0) => Some(WIDE),
                Value::Number(_) => Some(ColumnType::Double),
                Value::String(text) => Some(of_time(&text)),
                _ => Some(ColumnType::Text),
            };
            match columns.iter_mut().find(|(known, _)| *known == name) {
                Some((_, guess)) => *guess = guess.iter().copied().chain(seen).reduce(wider),
                None => columns.push((name, seen)),
            }
        }
    }
    for (name, guess) in &mut columns {
        if *guess == Some(ColumnType::Double) && no_doubles.contains(name) {
            *guess = Some(ColumnType::Text);
        }
    }
    columns
}

fn is_whole(word: &str) -> bool {
    word.strip_prefix('-').unwrap_or(word).bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether it is a whole number that a double would round. A double may have been written as its
/// shortest digits and zeros, or with all its digits.
fn is_no_double(value: &str) -> bool {
    let word = value.trim_ascii();
    let is_rounded = |near: f64| format!("{near}") != word && format!("{near:.0}") != word;
    word.len() > f64::DIGITS as usize && is_whole(word) && word.parse().is_ok_and(is_rounded)
}

fn of_spelling(value: &str) -> ColumnType {
    let word = value.trim_ascii();
    let unsigned = word.strip_prefix('-').unwrap_or(word);
    // A postcode, a telephone number or a long serial number would not survive being a number.
    let is_code = matches!(unsigned.as_bytes(), [b'0', b'0'..=b'9', ..] | [b'+', ..]);
    match word {
        _ if ["true", "false"].iter().any(|it| it.eq_ignore_ascii_case(word)) => {
            ColumnType::Boolean
        }
        _ if !is_code && word.parse::<i64>().is_ok() => ColumnType::BigInt,
        _ if !is_code && !is_whole(word) && word.parse::<f64>().is_ok() => ColumnType::Double,
        _ => of_time(word),
    }
}

fn of_time(word: &str) -> ColumnType {
    match word.len() {
        _ if word.get(4..5) != Some("-") || string_to_datetime(&Utc, word).is_err() => {
            ColumnType::Text
        }
        ..=10 => ColumnType::Date,
        _ => ColumnType::Timestamp,
    }
}

fn wider(one: ColumnType, other: ColumnType) -> ColumnType {
    use ColumnType::{BigInt, Date, Double, Text, Timestamp};
    match (one, other) {
        _ if one == other => one,
        (BigInt | UNSIGNED, BigInt | UNSIGNED) => UNSIGNED,
        (BigInt | UNSIGNED | WIDE, BigInt | UNSIGNED | WIDE) => WIDE,
        (BigInt | UNSIGNED | WIDE | Double, BigInt | UNSIGNED | WIDE | Double) => Double,
        (Date | Timestamp, Date | Timestamp) => Timestamp,
        _ => Text,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spelled(guesses: Guesses) -> String {
        let spell = |(name, guess): (_, Option<ColumnType>)| format!("{name} {guess:?}");
        guesses.into_iter().map(spell).collect::<Vec<_>>().join(", ").replace("Some", "")
    }

    #[test]
    fn a_guess_fits_every_value_and_loses_nothing() {
        let csv = "n,x,zip,serial,ok,day,at,none\n\
            1,1,10115,1,true,2024-01-31,2024-01-31,\n\
            -2,0.5,01067,98765432109876543210,FALSE,,2024-01-31T10:00:00+01:00,\n";
        assert_eq!(
            spelled(guess_csv(csv.as_bytes()).unwrap()),
            "n (BigInt), x (Double), zip (Text), serial (Text), ok (Boolean), day (Date), \
             at (Timestamp), none None"
        );
        assert_eq!(spelled(guess_csv(b"\"\",a\n0,x\n").unwrap()), "index (BigInt), a (Text)");
        assert!(guess_csv(b"a;b\n1;2\n").is_err());
        let ndjson =
            "{\"z\": 1, \"a\": \"7\"}\n{\"z\": 1.5, \"at\": \"2024-01-31 10:00:00\"}\n{\"z";
        assert_eq!(
            spelled(guess_ndjson(ndjson.as_bytes())),
            "z (Double), a (Text), at (Timestamp)"
        );
        let hashes = format!("{{\"id\": -1}}\n{{\"id\": {}}}\n", u64::MAX);
        assert_eq!(guess_ndjson(hashes.as_bytes()), [("id".into(), Some(UNSIGNED))]);
    }

    #[test]
    fn whole_numbers_of_over_64_bits_are_not_rounded() {
        let serial = "{\"id\": 89014103211118510721}\n";
        for (other, expected) in
            [("1", WIDE), ("-9223372036854775809", WIDE), ("0.5", ColumnType::Text)]
        {
            let ndjson = format!("{serial}{{\"id\": {other} }}\n");
            assert_eq!(guess_ndjson(ndjson.as_bytes()), [("id".into(), Some(expected))]);
        }
    }

    #[test]
    fn a_fraction_makes_no_double_of_whole_numbers_that_one_would_round() {
        for (whole, expected) in [
            ("9007199254740993", ColumnType::Text),
            ("-9007199254740993", ColumnType::Text),
            ("9007199254740992", ColumnType::Double),
            ("1152921504606846976", ColumnType::Double),
            ("1152921504606847000", ColumnType::Double),
        ] {
            let expected = [("id".into(), Some(expected))];
            assert_eq!(guess_csv(format!("id\n{whole}\n1.0\n").as_bytes()).unwrap(), expected);
            let ndjson = format!("{{\"id\": 1.0}}\n{{\"id\": {whole}}}\n");
            assert_eq!(guess_ndjson(ndjson.as_bytes()), expected);
        }
    }
}
