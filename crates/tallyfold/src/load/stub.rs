//! Whether a row without its line break may be a saved one, cut short.
//!
//! Only the values of the saved row are known, and not how its file spelled them. So the question is
//! whether any spelling of its last value begins as the new row ends.

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::{DataType, TimestampMicrosecondType},
    util::display::array_value_to_string,
};
use tallyfold_model::TimeSpan;

/// A time that is cut after its date lacks less than a day, and so does one without its offset.
const MOST_CUT_MICROS: u64 = 2 * TimeSpan::MICROS_PER_DAY as u64;

/// Compares the first rows of two batches, in the columns that the stub has. `line` is how the stub's file has it.
pub fn may_be_cut_from(line: &str, delimiter: u8, stub: &RecordBatch, whole: &RecordBatch) -> bool {
    let named = stub.schema_ref().fields().iter().zip(stub.columns());
    let pairs = named.filter_map(|(field, stub)| Some((stub, whole.column_by_name(field.name())?)));
    let pairs = pairs.map(|(stub, whole)| (stub.slice(0, 1), whole.slice(0, 1)));
    let last_field =
        line.rsplit(char::from(delimiter)).next().unwrap_or(line).trim_matches(['"', ' ']);
    match &Vec::from_iter(pairs.filter(|(stub, whole)| stub != whole))[..] {
        [] => true,
        [(stub, whole)] => stub.is_null(0) || whole.is_valid(0) && begins(last_field, stub, whole),
        _ => false,
    }
}

fn begins(field: &str, stub: &dyn Array, whole: &dyn Array) -> bool {
    let text = |value| array_value_to_string(value, 0).unwrap_or_default();
    let number = || text(whole).parse::<f64>().unwrap_or_default();
    // What a double cannot tell apart is taken to be equal.
    let slack = || number().abs() * 1e-15;
    match *whole.data_type() {
        DataType::Int32 | DataType::Int64 => begins_number(field, number(), slack().floor()),
        DataType::Float64 => begins_number(field, number(), slack()),
        DataType::Decimal128(_, scale) => {
            begins_number(field, number(), slack() + 0.5 / 10f64.powi(scale.into()))
        }
        DataType::Timestamp(..) => {
            let micros = |it: &dyn Array| it.as_primitive::<TimestampMicrosecondType>().value(0);
            let is_whole =
                matches!(field.as_bytes(), [.., b'Z'] | [.., b'+' | b'-', _, _, b':', _, _]);
            !is_whole && micros(stub).abs_diff(micros(whole)) < MOST_CUT_MICROS
        }
        _ => text(whole).starts_with(&text(stub)),
    }
}

/// Whether more digits, or an exponent, could bring a field within `slack` of a number.
fn begins_number(field: &str, number: f64, slack: f64) -> bool {
    let mantissa = field.split(['e', 'E']).next().unwrap_or(field);
    let digits = String::from_iter(mantissa.chars().filter(char::is_ascii_digit));
    let Some(next) = digits.parse::<u128>().ok().and_then(|it| it.checked_add(1)) else {
        return !digits.is_empty();
    };
    let scaled = |digits: u128, by: i32| format!("{digits}e{by}").parse().unwrap_or(f64::NAN);
    let reaches = |by| {
        scaled(next - 1, by) <= number.abs() + slack && number.abs() - slack < scaled(next, by)
    };
    (number == 0.0 || (number < 0.0) == field.starts_with('-')) && (-360..310).any(reaches)
}
