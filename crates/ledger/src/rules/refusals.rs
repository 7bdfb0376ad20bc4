//! The refusals that several rules give.

use tallyfold_model::{Code, Error, Table, TableId};

/// The error of a transaction that has lost to a rival, which has done `what`.
pub fn conflict(what: String) -> Error {
    let message = format!("another transaction has {what} meanwhile, so this one changes nothing");
    Error::new(Code::SerializationFailure, message)
}

pub(crate) fn dropped(table: TableId) -> Error {
    Error::new(Code::UnknownTable, format!("table {table} has been dropped"))
}

/// The refusal of a batch that the limit has already passed.
pub fn too_old(table: &Table) -> Error {
    let limit = chrono::DateTime::from_timestamp_micros(table.limit.0).unwrap_or_default();
    let message = format!(
        "every row of this batch is from before {limit}, where the retention of {:?} ends",
        table.spec.name
    );
    Error::new(Code::Expired, message)
}

/// What a give-up is told that a retraction has overtaken.
pub(crate) fn overtaken() -> Error {
    Error::unavailable("a lost batch has just been retracted")
}
