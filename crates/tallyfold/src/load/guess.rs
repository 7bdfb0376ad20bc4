//! The types of a table that is made from a file.
//!
//! Parquet states its types. For text they are guessed from the opening rows, and never so that a
//! later value would be quietly cut short: a fraction makes a double, not a decimal of some scale.
//! Nor do a few odd values quietly make text of numbers or times, which would then sort wrongly.

use anyhow::{Context, Result, bail, ensure};
use arrow::datatypes::DataType;
use tallyfold_ingest::{CsvRecords, parse_timestamp};
use tallyfold_model::{Column, ColumnType};

use super::{
    content::{Content, Format, OPENING_BYTES},
    dialect::{
        Dialect, is_null_word, members,
        numbers::{is_address, may_be_number},
        sample::{self, Cell, SampledColumn},
        shapes::{DATE_ADVICE, advice_for, are_days, may_be_date_or_clock},
        times::{begins_year_first, may_be_time},
    },
    parquet,
    piece::Piece,
};

/// Holds any integer of 64 bits, such as a hash, which a double would round.
const UNSIGNED: ColumnType = ColumnType::Decimal { precision: 20, scale: 0 };
/// For longer ones in JSON, such as the serial of a SIM card.
const WIDE: ColumnType = ColumnType::Decimal { precision: 38, scale: 0 };

/// Each column's name and type, or why the user must say which it has.
pub type Guesses = Vec<(String, Result<ColumnType>)>;

/// A file's own columns, and then those of its folders.
pub fn columns(content: &Content, dialect: &Dialect) -> Result<Guesses> {
    let mut guesses: Guesses = match content {
        Content::Parquet(file) => {
            let schema = parquet::schema(file, dialect)?;
            schema.fields().iter().map(|it| (it.name().clone(), stated(it.data_type()))).collect()
        }
        Content::Text { opening, .. } => {
            // This stops well short of the opening's last row, which may be cut off.
            let sample = sample::columns(opening, OPENING_BYTES / 2, dialect);
            let has_values = sample.iter().any(|column| !column.cells.is_empty());
            let guess = |column| {
                ensure!(
                    has_values,
                    "the file has no value to guess a type from; give each with --type"
                );
                of_column(column, dialect)
            };
            sample.iter().map(|column| (column.name.clone(), guess(column))).collect()
        }
    };
    for folder in dialect.folder_columns() {
        let guess = folder.value.as_deref().map_or(ColumnType::Text, of_spelling);
        guesses.push((folder.name.clone(), Ok(guess)));
    }
    Ok(guesses)
}

/// Fails at a value that its column would change, and that would have made it text had it come earlier.
pub fn require_numbers(piece: &Piece) -> Result<()> {
    let Dialect { guessed_numbers, layout, columns, format, .. } = &*piece.dialect;
    let guessed = |name: &str| guessed_numbers.iter().find(|it| it.name == name.to_lowercase());
    let require = |column: Option<&Column>, word: &str, is_json: bool| {
        let Some(Column { name, column_type, .. }) = column else { return Ok(()) };
        let is_changed = *column_type == ColumnType::Double
            && is_rounded(word, name, &piece.dialect)
            || !is_json && of_spelling(word) == ColumnType::Text && word.parse::<f64>().is_ok();
        ensure!(
            !is_changed || piece.dialect.is_given_as_null(word),
            "column {name:?} holds numbers, which --create may have guessed, and \
             {word:?} would not stay as it is. If it is a number, leave out --create or add \
             --type '{name}={column_type}'. If it is a code, make a table with --type '{name}=TEXT'"
        );
        Ok(())
    };
    for folder in piece.dialect.folder_columns() {
        let value = folder.value.as_deref().unwrap_or_default();
        require(guessed(&folder.name), value, false).context("its folder")?;
    }
    let require = |line: u64, column, word: &str, is_json| {
        require(column, word, is_json).with_context(|| format!("line {line}"))
    };
    let rows = &piece.body[piece.header_bytes..];
    match format {
        _ if guessed_numbers.is_empty() => {}
        Format::Csv => {
            let columns = Vec::from_iter(columns.iter().map(|it| (guessed(&it.name), it.field)));
            let mut reader = CsvRecords::new(rows, layout.delimiter, layout.skips_spaces);
            let (mut line, mut fields) = (piece.places.start, Vec::new());
            // The piece's own check names a malformed row.
            while reader.read(&mut fields).unwrap_or(false) {
                for &(column, at) in &columns {
                    let Some(field) = fields.get(at) else { continue };
                    require(
                        line,
                        column,
                        &piece.dialect.without_unit(
                            layout.unguarded(field.as_deref().unwrap_or("")).trim_ascii(),
                        ),
                        false,
                    )?;
                }
                line = piece.places.start + reader.lines_read();
            }
        }
        Format::Ndjson => {
            for (line, object) in (piece.places.start..).zip(rows.split(|&byte| byte == b'\n')) {
                for (name, value) in members(object).unwrap_or_default() {
                    let word = value.get().trim_matches('"');
                    require(line, guessed(&name), word, word == value.get())?;
                }
            }
        }
        Format::Parquet => {}
    }
    Ok(())
}

fn stated(data_type: &DataType) -> Result<ColumnType> {
    use DataType::*;
    Ok(match data_type {
        Int8 | Int16 | UInt8 | UInt16 => ColumnType::Int,
        UInt32 | Duration(_) => ColumnType::BigInt,
        Date64 => ColumnType::Date,
        UInt64 => UNSIGNED,
        Float16 | Float32 => ColumnType::Double,
        Null | Binary => ColumnType::Text,
        Timestamp(..) => ColumnType::Timestamp,
        other => ColumnType::from_arrow(other)
            .with_context(|| format!("a table cannot hold values of type {other}"))?,
    })
}

fn of_column(
    SampledColumn { name, cells, .. }: &SampledColumn,
    dialect: &Dialect,
) -> Result<ColumnType> {
    let is_null = |word| is_null_word(word) || dialect.is_given_as_null(word);
    let cells = Vec::from_iter(cells.iter().filter(|cell| !is_null(cell.text.trim_ascii())));
    if cells.iter().all(|cell| is_address(cell.text.trim_ascii())) {
        return Ok(ColumnType::Text);
    }
    let types = Vec::from_iter(
        cells.iter().map(|it| of_cell(it, name, dialect).unwrap_or(ColumnType::Text)),
    );
    let guess = types.iter().copied().reduce(wider);
    let mut rounded = cells.iter().filter(|it| is_rounded(it.text.trim_ascii(), name, dialect));
    match guess {
        Some(ColumnType::Double) if let Some(Cell { line, text, .. }) = rounded.next() => {
            ensure!(
                is_whole(text.trim_ascii()),
                "line {line}: a double would round {text:?}. Add --type '{name}=DECIMAL(38,9)' with the \
                 places that it needs, --type '{name}=TEXT', or --type '{name}=DOUBLE PRECISION' to round it"
            );
            return Ok(ColumnType::Text);
        }
        Some(ColumnType::Text) => {}
        guess => return Ok(guess.unwrap_or(ColumnType::Text)),
    }
    let typed = || cells.iter().zip(&types);
    let is_value = |(cell, guess): &(&&Cell, &ColumnType)| {
        let word = cell.text.trim_ascii();
        let is_number = dialect.format == Format::Csv && may_be_number(word);
        !matches!(guess, ColumnType::Text | ColumnType::Boolean) || is_number || may_be_time(word)
    };
    if cells.iter().any(|cell| !cell.is_json && is_code(cell.text.trim_ascii())) {
        return Ok(ColumnType::Text);
    }
    let values = typed().filter(is_value).count();
    if 2 * values < cells.len() {
        let others =
            || typed().filter(|it| !is_value(it)).map(|(it, _)| (it, it.text.trim_ascii()));
        let has_shape = |word| advice_for(word, name).is_some() || may_be_date_or_clock(word);
        let advised = others().find_map(|(it, word)| Some((it, advice_for(word, name)?)));
        let as_days = || others().next().filter(|_| are_days(others().map(|it| it.1)));
        return match advised.or_else(|| Some((as_days()?.0, DATE_ADVICE.into()))) {
            Some((Cell { line, text, .. }, advice))
                if 2 * (values + others().filter(|it| has_shape(it.1)).count()) > cells.len() =>
            {
                bail!(
                    "line {line}: {text:?} looks like {advice}.\nIf the column is text, add --type '{name}=TEXT'"
                )
            }
            _ => Ok(ColumnType::Text),
        };
    }
    let is_text = typed().find(|(_, it)| **it == ColumnType::Text);
    let odd = is_text.or_else(|| typed().find(|(_, it)| wider(**it, types[0]) == ColumnType::Text));
    let (odd, _) = odd.expect("some value has made the column text");
    let why = of_cell(odd, name, dialect).err().map_or_else(
        || {
            format!(
                "{:?} would make text of what looks like numbers or times. Mend it, or say how it is \
                 meant with --null, --decimal-comma, --decimal-point, --unit, --time-format or --skip-last-lines",
                odd.text.chars().take(60).collect::<String>()
            )
        },
        |why| why.to_string(),
    );
    bail!("line {}: {why}.\nIf the column is text, add --type '{name}=TEXT'", odd.line)
}

fn of_cell(cell: &Cell, column: &str, dialect: &Dialect) -> Result<ColumnType> {
    let word = cell.text.trim_ascii();
    let guess = match dialect.format {
        _ if cell.is_json => return Ok(of_json(word)),
        Format::Csv => of_spelling(&dialect.numbers.respell(word, column)?),
        _ => ColumnType::Text,
    };
    match guess {
        ColumnType::Text => Ok(of_time(&dialect.times.respell(
            word,
            column,
            ColumnType::Date,
            &|_| bail!("a date has no hour"),
        )?)),
        guess => Ok(guess),
    }
}

fn of_json(json: &str) -> ColumnType {
    match json {
        "true" | "false" => ColumnType::Boolean,
        // Minus zero is whole, and yet a double.
        "-0" => ColumnType::Double,
        _ if json.parse::<i64>().is_ok() => ColumnType::BigInt,
        _ if json.parse::<u64>().is_ok() => UNSIGNED,
        _ if is_whole(json) => WIDE,
        _ if json.parse::<f64>().is_ok() => ColumnType::Double,
        _ => ColumnType::Text,
    }
}

fn is_whole(word: &str) -> bool {
    let digits = word.strip_prefix(['-', '+']).unwrap_or(word);
    !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit())
}

/// A postcode, a telephone number or a long serial number would not survive being a number.
fn is_code(word: &str) -> bool {
    let unsigned = word.strip_prefix('-').unwrap_or(word);
    let is_padded = matches!(unsigned.as_bytes(), [b'0', _, ..] | [b'+', ..]);
    is_whole(word) && (is_padded || word.parse::<i64>().is_err())
}

/// Whether a double would round a number of some column. A double may have been written with its
/// shortest digits, or rounded to any number of them.
fn is_rounded(word: &str, column: &str, dialect: &Dialect) -> bool {
    fn mantissa(number: &str) -> &str {
        number.split(['e', 'E']).next().unwrap_or(number)
    }
    let digits = |number: &str| {
        String::from_iter(mantissa(number).chars().filter(char::is_ascii_digit))
            .trim_matches('0')
            .to_owned()
    };
    if word.len() <= f64::DIGITS as usize {
        return false;
    }
    let number = dialect.numbers.respell(word, column).unwrap_or(word.into());
    let Ok(near) = number.parse::<f64>() else { return false };
    let written = digits(&number);
    // Some programs print a double with a last digit that is not the nearest. No amount has so many places.
    let places = mantissa(&number).split_once('.').map_or(0, |it| it.1.trim_end_matches('0').len());
    let is_printed = written.len() <= 17 && places > 6 && near.abs() < 1e15;
    let precision = written.len().saturating_sub(1);
    !is_printed
        && digits(&format!("{near:e}")) != written
        && digits(&format!("{near:.precision$e}")) != written
}

/// The type of a value as a batch spells it.
fn of_spelling(word: &str) -> ColumnType {
    // 01.10 may be a padded number or a section's, which only the user knows.
    let is_padded = matches!(word.trim_start_matches('-').as_bytes(), [b'0', b'0'..=b'9', ..]);
    // So may 12E3 be a code. Programs that write an exponent give it a sign, or the number a point.
    let is_lettered = word.contains(['e', 'E']) && word.bytes().all(|it| it.is_ascii_hexdigit());
    match word {
        _ if ["true", "false"].iter().any(|it| it.eq_ignore_ascii_case(word)) => {
            ColumnType::Boolean
        }
        _ if is_code(word) => ColumnType::Text,
        _ if is_whole(word) => ColumnType::BigInt,
        _ if !is_padded && !is_lettered && word.parse::<f64>().is_ok() => ColumnType::Double,
        _ => of_time(word),
    }
}

fn of_time(word: &str) -> ColumnType {
    match word.len() {
        _ if !begins_year_first(word) || parse_timestamp(word).is_none() => ColumnType::Text,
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
    use ColumnType::*;

    use super::*;
    use crate::load::input::Input;

    fn guessed(text: &str) -> Vec<ColumnType> {
        let input = Input::of_bytes(text.as_bytes()).unwrap();
        let guesses = columns(&input.content, &input.dialect).unwrap();
        guesses.into_iter().map(|(_, guess)| guess.unwrap()).collect()
    }

    #[test]
    fn a_guess_fits_every_value_and_loses_nothing() {
        let csv = "n,x,zip,serial,ok,day,at,none\n\
            1,1,10115,1,true,2024-01-31,2024-01-31,\n\
            -2,0.5,01067,98765432109876543210,FALSE,,2024-01-31T10:00:00+01:00,\n";
        assert_eq!(guessed(csv), [BigInt, Double, Text, Text, Boolean, Date, Timestamp, Text]);
        assert_eq!(guessed("\"\",a\n0,x\n"), [BigInt, Text]);
        let ndjson =
            "{\"z\": 1, \"a\": \"7\"}\n{\"z\": 1.5, \"at\": \"2024-01-31 10:00:00\"}\n{\"z";
        assert_eq!(guessed(ndjson), [Double, Text, Timestamp]);
        assert_eq!(guessed(&format!("{{\"id\": -1}}\n{{\"id\": {}}}\n", u64::MAX)), [UNSIGNED]);
    }

    #[test]
    fn no_guess_rounds_a_number_or_sorts_times_wrongly() {
        let guess = |values: &str| {
            let text = String::from_iter(values.split(' ').map(|it| format!("1;{it}\n")));
            let input = Input::of_bytes(format!("n;v\n{text}").as_bytes()).unwrap();
            columns(&input.content, &input.dialect).unwrap().pop().unwrap().1.ok()
        };
        for (values, expected) in [
            ("541448860012345601.0", None),
            ("541448860012345601,0", None),
            ("5.41448860012345601e+17", None),
            ("12345678901234.567891", None),
            ("0.30000000000000004 0.10000000000000001 1.000000000000000056e-01", Some(Double)),
            ("0.25000000000000000000 1000000000000000000000.0", Some(Double)),
            ("9:30 10:00 10:30", None),
            ("09:30 10:00 10:30", Some(Text)),
            ("8.10.26 9.10.26 10.10.26", None),
            ("4.1.26 5.1.26 6.1.26 7.1.26 8.1.26 9.1.26 10.1.26", None),
            ("1.8.10 1.8.11 1.8.12 1.8.13 1.8.14 1.8.15 1.8.16", Some(Text)),
        ] {
            assert_eq!(guess(values), expected, "{values}");
        }
    }

    #[test]
    fn addresses_are_text_beside_decimal_commas() {
        let csv = "ip;kwh;wh\n192.168.100.200;0,5;1.234.100.200\n192.168.100.201;1,5;7\n";
        assert_eq!(guessed(csv), [Text, Double, BigInt]);
    }

    #[test]
    fn no_row_is_taken_for_a_header_or_a_title_against_the_evidence() {
        let refusal = |text: &str| format!("{:#}", Input::of_bytes(text.as_bytes()).err().unwrap());
        assert_eq!(guessed("name,plan\nAda,night\nBob,night\n"), [Text, Text]);
        assert!(refusal("Ada,night\nBob,solar\nCy,night\n").contains("--no-header"));
        let wide = "a,b,c\n".to_owned() + &"1,2,3\n".repeat(9);
        assert_eq!(guessed(&format!("Export\nMeter,17\nFrom,2026-01-01\n{wide}")), [BigInt; 3]);
        assert!(refusal(&format!("meter,kwh\n1,2\n3,4\n{wide}")).contains("--skip-lines"));
    }

    #[test]
    fn whole_numbers_of_over_64_bits_are_not_rounded() {
        let serial = "{\"id\": 89014103211118510721}\n";
        for (other, expected) in [("1", WIDE), ("-9223372036854775809", WIDE), ("0.5", Text)] {
            assert_eq!(guessed(&format!("{serial}{{\"id\": {other} }}\n")), [expected]);
        }
    }

    #[test]
    fn a_fraction_makes_no_double_of_whole_numbers_that_one_would_round() {
        for (whole, expected) in [
            ("9007199254740993", Text),
            ("-9007199254740993", Text),
            ("9007199254740992", Double),
            ("1152921504606846976", Double),
            ("1152921504606847000", Double),
        ] {
            assert_eq!(guessed(&format!("id\n{whole}\n1.0\n")), [expected]);
            assert_eq!(guessed(&format!("{{\"id\": 1.0}}\n{{\"id\": {whole}}}\n")), [expected]);
        }
    }
}
