//! Tells the change events that are no whole rows, and so must not be saved as such.
//!
//! Debezium writes a placeholder for a long value that an update has left alone, and a deletion as a
//! row of zeros or NULLs with a mark. Either would replace a key's true values.

use std::collections::BTreeSet;

use arrow::array::{AsArray, RecordBatch};
use tallyfold_model::Column;

use super::mapping::Source;

pub const TOMBSTONE: &str = "it is a tombstone, which only --envelope can save";

/// The placeholder as a text, as bytes in Base64 and in hexadecimal, and as an `hstore`.
const PLACEHOLDERS: [&str; 4] = [
    "__debezium_unavailable_value",
    "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==",
    "5f5f646562657a69756d5f756e617661696c61626c655f76616c7565",
    r#"{"__debezium_unavailable_value":"__debezium_unavailable_value"}"#,
];

/// Debezium's operations for a deletion and a truncation.
const REMOVING: &[&str] = &["d", "t"];

/// Fails if a row has the placeholder in the place of a value.
pub fn check_values_are_given(rows: &RecordBatch) -> Result<(), String> {
    for (field, values) in rows.schema_ref().fields().iter().zip(rows.columns()) {
        let mut texts = values.as_string_opt::<i32>().into_iter().flatten().flatten();
        if texts.any(|text| PLACEHOLDERS.contains(&text)) {
            return Err(format!(
                "column {:?}: Debezium has left out a value that did not change; \
                 give the source table REPLICA IDENTITY FULL",
                field.name()
            ));
        }
    }
    Ok(())
}

/// Fails if a mark beside the fields that fill `columns` says that they were deleted, unless a column keeps such
/// a mark. `is_among` says whether the field at a path has one of some values.
pub fn check_is_no_deletion(
    columns: &[(&Column, Source)],
    is_among: impl Fn(&[String], &[&str]) -> bool,
) -> Result<(), String> {
    let paths = || columns.iter().filter_map(|(_, source)| source.path());
    let mut marks = BTreeSet::new();
    for path in paths() {
        for (depth, name) in path.iter().enumerate() {
            let outer = &path[..depth];
            marks.extend([(outer, "__deleted", &["true"][..]), (outer, "__op", REMOVING)]);
            if depth + 1 < path.len() && ["before", "after"].contains(&name.as_str()) {
                marks.insert((outer, "op", REMOVING));
            }
        }
    }
    let marks = marks.into_iter().map(|(outer, name, set)| ([outer, &[name.into()]].concat(), set));
    let (kept, others): (Vec<_>, Vec<_>) =
        marks.partition(|(mark, _)| paths().any(|path| path == mark));
    match others.iter().find(|(mark, values)| kept.is_empty() && is_among(mark, values)) {
        Some((mark, _)) => Err(format!(
            "the field {0:?} says that its row was deleted, and the consumer cannot delete it; \
             keep that mark in a column, with --field COLUMN={0}",
            mark.join(".")
        )),
        None => Ok(()),
    }
}
