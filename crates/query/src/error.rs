//! Turns Arrow's and DataFusion's errors into the one that clients see.

use datafusion::error::DataFusionError;
use tallyfold_model::{Code, Error, Result};

pub trait OrModelError<T> {
    fn or_model(self) -> Result<T>;
}

impl<T, E: Into<DataFusionError>> OrModelError<T> for Result<T, E> {
    fn or_model(self) -> Result<T> {
        self.map_err(|error| tallyfold_sql::error_of(error.into()))
    }
}

/// For a query that has panicked. It runs a client's expressions, and must not stop the node.
pub fn met_a_bug() -> Error {
    Error::new(Code::Internal, "the query met a bug")
}
