//! Turns Arrow's and DataFusion's errors into the one that clients see.

use datafusion::error::DataFusionError;
use tallyfold_model::Result;

pub trait OrModelError<T> {
    fn or_model(self) -> Result<T>;
}

impl<T, E: Into<DataFusionError>> OrModelError<T> for Result<T, E> {
    fn or_model(self) -> Result<T> {
        self.map_err(|error| tallyfold_sql::error_of(error.into()))
    }
}
