//! Values as PostgreSQL's output functions write them: to a client, and inside arrays and records.
//!
//! That is the same as a cast to text, except that a boolean is `t` or `f`.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, StringArray},
    datatypes::DataType::{self, Utf8},
};
use tallyfold_model::time::Zone;

use super::{Builtin, Evaluated, bytes, convert, time};
use crate::types::{TIMESTAMP, wall_clock, with_timestamps};

pub(super) const BUILTINS: &[Builtin] = &[Builtin {
    name: "output_text",
    types: |given, _| (given.len() == 1).then(|| (given.to_vec(), Utf8)),
    kernel: |call| Ok(Arc::new(output_text(&call.array(0)?)?)),
}];

/// The values as text, with each timestamp as a wall-clock time.
pub(crate) fn output_text(values: &ArrayRef) -> Evaluated<StringArray> {
    client_text(values, &with_timestamps(values.data_type(), &wall_clock()), &Zone::UTC)
}

/// The values of a column with this [type](crate::OutputColumn::sql_type), in the text format of
/// PostgreSQL's protocol. Instants are shown in the zone.
pub fn client_text(values: &ArrayRef, sql_type: &DataType, zone: &Zone) -> Evaluated<StringArray> {
    match sql_type {
        _ if *sql_type == TIMESTAMP => {
            Ok(time::local::instants_as_text(values, zone)?.as_string().clone())
        }
        DataType::Boolean => {
            let letter = |truth| if truth { "t" } else { "f" };
            Ok(values.as_boolean().iter().map(|truth| truth.map(letter)).collect())
        }
        DataType::Binary => {
            Ok(values.as_binary::<i32>().iter().map(|it| it.map(bytes::written)).collect())
        }
        DataType::List(item) => {
            let arrays = values.as_list::<i32>().iter();
            let text =
                |items: ArrayRef| client_text(&items, item.data_type(), zone).map(|it| array(&it));
            arrays.map(|items| items.map(text).transpose()).collect()
        }
        DataType::Struct(types) => {
            let fields = values.as_struct().columns().iter().zip(types);
            let fields = fields.map(|(field, of)| client_text(field, of.data_type(), zone));
            let fields = fields.collect::<Evaluated<Vec<_>>>()?;
            let rows = 0..values.len();
            Ok(rows.map(|row| values.is_valid(row).then(|| record(&fields, row))).collect())
        }
        _ => Ok(convert(values, &Utf8)?.as_string().clone()),
    }
}

fn array(items: &StringArray) -> String {
    let item = |item: Option<&str>| match item {
        None => "NULL".into(),
        Some(item) if item.eq_ignore_ascii_case("NULL") || needs_quotes(item, ['{', '}']) => {
            format!("\"{}\"", item.replace('\\', r"\\").replace('"', "\\\""))
        }
        Some(item) => item.into(),
    };
    format!("{{{}}}", items.iter().map(item).collect::<Vec<_>>().join(","))
}

fn record(fields: &[StringArray], row: usize) -> String {
    let field = |field: &StringArray| match field.is_valid(row).then(|| field.value(row)) {
        Some(text) if needs_quotes(text, ['(', ')']) => {
            format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\"\""))
        }
        text => text.unwrap_or_default().into(),
    };
    format!("({})", fields.iter().map(field).collect::<Vec<_>>().join(","))
}

fn needs_quotes(text: &str, brackets: [char; 2]) -> bool {
    let is_special = |next| matches!(next, ',' | '"' | '\\' | ' ' | '\t'..='\r');
    text.is_empty() || text.contains(brackets) || text.contains(is_special)
}
