//! Errors on their way through DataFusion and back.
//!
//! Ours travel inside its `External` variant and come out whole. Its own are given a code, and
//! those that users meet most often are put in plainer words.

use std::error::Error as _;

use arrow::error::ArrowError;
use datafusion::{common::SchemaError, error::DataFusionError};
use tallyfold_model::{Code, Error, Reason};

/// One of our errors, dressed to pass through DataFusion.
pub(crate) fn carry(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub(crate) fn bad_sql(message: impl Into<String>) -> DataFusionError {
    carry(Error::new(Code::BadSql, message))
}

/// Wrong SQL for which PostgreSQL has a SQLSTATE of its own.
pub(crate) fn bad_sql_for(reason: Reason, message: impl Into<String>) -> DataFusionError {
    carry(Error::new(Code::BadSql, message).because(reason))
}

pub(crate) fn unsupported(message: impl Into<String>) -> DataFusionError {
    carry(Error::new(Code::Unsupported, message))
}

/// An expression failed on a value. Kernels speak Arrow's error type.
pub(crate) fn bad_value(message: impl Into<String>) -> ArrowError {
    ArrowError::ExternalError(Box::new(Error::new(Code::BadValue, message)))
}

/// A text is no value of the type that it is read as.
pub(crate) fn invalid_value(message: impl Into<String>) -> ArrowError {
    let error = Error::new(Code::BadValue, message).because(Reason::InvalidValue);
    ArrowError::ExternalError(Box::new(error))
}

/// A value does not fit the SQL type with this name.
pub(crate) fn overflow(type_name: impl std::fmt::Display) -> ArrowError {
    let message = format!("a value is out of range for {type_name}");
    ArrowError::ExternalError(Box::new(Error::new(Code::Overflow, message)))
}

/// The end of a message about an unknown name: the closest known one, if any is close.
pub(crate) fn suggestion<'a>(name: &str, known: impl IntoIterator<Item = &'a str>) -> String {
    let name = name.to_lowercase();
    let distance = |other: &str| strsim::osa_distance(&name, &other.to_lowercase());
    match known.into_iter().map(|other| (distance(other), other)).min() {
        Some((distance, closest)) if distance <= name.len().div_ceil(3) => {
            format!("; did you mean \"{closest}\"?")
        }
        _ => String::new(),
    }
}

/// The error as a client should hear it.
pub fn error_of(error: DataFusionError) -> Error {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    if let Some(ours) = causes.find_map(|cause| cause.downcast_ref::<Error>()) {
        return ours.clone();
    }
    match error.find_root() {
        DataFusionError::ArrowError(error, _) => of_arrow(error),
        DataFusionError::SchemaError(error, _) => of_schema(error),
        DataFusionError::Plan(message) => of_plan(message),
        DataFusionError::SQL(error, _) => Error::new(Code::BadSql, error.to_string()),
        DataFusionError::NotImplemented(message) => {
            // What follows a brace is a dump of the syntax tree.
            let brief = message.split(" {").next().unwrap_or_default();
            let brief = brief.trim_start_matches("Unsupported ast node in sqltorel: ");
            Error::new(Code::Unsupported, format!("not supported: {brief}"))
        }
        DataFusionError::Execution(message) => Error::new(Code::BadValue, message),
        DataFusionError::ResourcesExhausted(message) => {
            let brief = message.lines().next().unwrap_or_default();
            Error::new(
                Code::TooLarge,
                format!("a step that cannot spill needs too much memory: {brief}"),
            )
        }
        DataFusionError::IoError(error) => Error::new(Code::Disk, error.to_string()),
        DataFusionError::External(error) => Error::new(Code::BadValue, error.to_string()),
        other => Error::new(Code::Internal, other.message()),
    }
}

fn of_arrow(error: &ArrowError) -> Error {
    match error {
        ArrowError::IoError(_, error) => Error::new(Code::Disk, error.to_string()),
        ArrowError::DivideByZero => {
            Error::new(Code::BadValue, "division by zero").because(Reason::DivisionByZero)
        }
        ArrowError::ArithmeticOverflow(message) => Error::new(Code::Overflow, message),
        ArrowError::OffsetOverflowError(_) => Error::new(Code::Overflow, "too much text"),
        ArrowError::CastError(message)
        | ArrowError::ParseError(message)
        | ArrowError::ComputeError(message)
        | ArrowError::InvalidArgumentError(message) => Error::new(Code::BadValue, message),
        other => Error::new(Code::Internal, other.to_string()),
    }
}

fn of_schema(error: &SchemaError) -> Error {
    let bad = |message| Error::new(Code::BadSql, message);
    match error {
        SchemaError::FieldNotFound { field, valid_fields } => {
            let name = &field.name;
            let known = || valid_fields.iter().map(|column| column.name.as_str());
            match &field.relation {
                Some(table) if known().any(|other| other == name) => {
                    bad(format!("there is no \"{table}\" here with a column \"{name}\""))
                }
                _ => bad(format!("there is no column \"{name}\"{}", suggestion(name, known())))
                    .because(Reason::UnknownColumn),
            }
        }
        SchemaError::AmbiguousReference { field } => {
            bad(format!("the column \"{}\" could mean more than one thing", field.name))
        }
        other => bad(other.to_string()),
    }
}

/// DataFusion tells these errors apart only by their words.
fn of_plan(message: &str) -> Error {
    let ungrouped = message.split_once("column \"").and_then(|(_, rest)| {
        let (column, _) = rest.split_once("\" must appear in the GROUP BY")?;
        column.rsplit('.').next()
    });
    match ungrouped {
        Some(name) => {
            let message =
                format!("the column \"{name}\" must be in GROUP BY or inside an aggregate");
            Error::new(Code::BadSql, message).because(Reason::Grouping)
        }
        None => Error::new(Code::BadSql, message.lines().next().unwrap_or_default()),
    }
}
