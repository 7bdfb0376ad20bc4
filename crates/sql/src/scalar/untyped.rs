//! Functions that stand in a plan only until typing replaces them.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::internal_err,
    error::Result,
    logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature},
};
use tallyfold_model::Declared;

use super::ANY_ARGUMENTS;
use crate::{
    error::bad_sql,
    syntax::{LABEL, LISTED_ROWS, MATCH_CONDITION, WITH_EACH, WITH_LISTED},
    types::{TIMESTAMP, common},
    typing::GAPFILL,
};

/// A function that takes any arguments, since only typing can tell a quoted constant from a text.
pub(crate) fn untyped(name: &'static str) -> Arc<ScalarUDF> {
    Arc::new(Untyped(name).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Untyped(&'static str);

impl ScalarUDFImpl for Untyped {
    fn name(&self) -> &str {
        self.0
    }

    fn signature(&self) -> &Signature {
        &ANY_ARGUMENTS
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        match self.0 {
            MATCH_CONDITION | WITH_EACH | WITH_LISTED | Declared::IN_TIME_ZONE => {
                return Ok(DataType::Boolean);
            }
            GAPFILL => return Ok(TIMESTAMP),
            _ => {}
        }
        let wider = |one: DataType, other: DataType| match common(&one, &other) {
            _ if self.0 == LABEL && other.is_null() => other,
            _ if self.0 == LABEL || self.0 == LISTED_ROWS => one,
            Some(shared) => shared,
            None if one == DataType::Utf8 => other,
            None => one,
        };
        let shared = given.iter().cloned().reduce(wider);
        shared.ok_or_else(|| bad_sql(format!("\"{}\" needs an argument", self.0)))
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("typing has left {}", self.0)
    }
}
