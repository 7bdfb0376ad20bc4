//! Tells the change events that are no whole rows, and so must not be saved as such.
//!
//! Debezium writes a placeholder for a long value that an update has left alone, and a deletion as a
//! row of zeros or NULLs with a mark. Either would replace a key's true values.

use std::collections::BTreeSet;

use arrow::array::{AsArray, RecordBatch};

pub const TOMBSTONE: &str = "it is a tombstone, which only --envelope can save";

/// The placeholder as a text, as bytes in Base64 and in hexadecimal, as a UUID, as an array of numbers, and as an `hstore`.
/// The last two lack their brackets, quotes and white space.
const PLACEHOLDERS: [&str; 6] = [
    "__debezium_unavailable_value",
    "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==",
    "5f5f646562657a69756d5f756e617661696c61626c655f76616c7565",
    "b68a35a7-17ad-35b3-af2a-ae46edb4545a",
    "95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,97,98,108,101,95,118,97,108,117,101",
    "__debezium_unavailable_value:__debezium_unavailable_value",
];

/// What a record does to its key.
#[derive(Clone, Copy, PartialEq)]
pub enum Change {
    Insertion,
    Update,
    Deletion,
    /// A deletion that has no value, or a null one.
    Tombstone,
    Truncation,
}

impl Change {
    pub fn has_row(self) -> bool {
        matches!(self, Self::Insertion | Self::Update)
    }
}

/// The fields in which Debezium says what has become of a row that it has flattened.
pub const FLAT_MARKS: [&str; 2] = ["__deleted", "__op"];

/// Debezium's operations for a deletion and a truncation.
const REMOVING: &[&str] = &["d", "t"];

/// Fails if a row has the placeholder in the place of a value.
pub fn check_values_are_given(rows: &RecordBatch) -> Result<(), String> {
    for (field, values) in rows.schema_ref().fields().iter().zip(rows.columns()) {
        let mut texts = values.as_string_opt::<i32>().into_iter().flatten().flatten();
        texts.try_for_each(|text| check_is_given(field.name(), text))?;
    }
    Ok(())
}

/// The same for one text, which may be the JSON of an array or an object.
pub fn check_is_given(name: &str, text: &str) -> Result<(), String> {
    let bare = || text.bytes().filter(|it| !b"[]{}\" \t\r\n".contains(it));
    if PLACEHOLDERS.contains(&text)
        || text.starts_with(['[', '{']) && PLACEHOLDERS.iter().any(|it| bare().eq(it.bytes()))
    {
        return Err(format!(
            "{name:?}: Debezium has left out a value that did not change; \
             give the source table REPLICA IDENTITY FULL"
        ));
    }
    Ok(())
}

/// The path of a field, and the values by which that says that its row was deleted.
pub type Mark = (Vec<String>, &'static [&'static str]);

/// The marks that may stand beside the fields at some paths.
pub fn deletion_marks<'p>(paths: impl Iterator<Item = &'p [String]>) -> Vec<Mark> {
    let mut marks = BTreeSet::new();
    for path in paths {
        for (depth, name) in path.iter().enumerate() {
            let outer = &path[..depth];
            marks.extend([(outer, FLAT_MARKS[0], &["true"][..]), (outer, FLAT_MARKS[1], REMOVING)]);
            if depth + 1 < path.len() && ["before", "after"].contains(&name.as_str()) {
                marks.insert((outer, "op", REMOVING));
            }
        }
    }
    marks.iter().map(|&(outer, name, set)| ([outer, &[name.into()]].concat(), set)).collect()
}
