//! Turns Arrow's and DataFusion's errors, and panics, into the error that clients see.

use std::panic::AssertUnwindSafe;

use datafusion::error::DataFusionError;
use futures::FutureExt;
use tallyfold_model::{Error, Result};

pub trait OrModelError<T> {
    fn or_model(self) -> Result<T>;
}

impl<T, E: Into<DataFusionError>> OrModelError<T> for Result<T, E> {
    fn or_model(self) -> Result<T> {
        self.map_err(|error| tallyfold_sql::error_of(error.into()))
    }
}

/// The outcome of some work, or an error if it panics. Every replica meets the same rows, so a bug in
/// work that can be done without would otherwise stop them all. The caller must not trust what the
/// work was changing.
pub async fn contained<T>(work: impl Future<Output = T>) -> Result<T> {
    AssertUnwindSafe(work).catch_unwind().await.map_err(|_| Error::met_a_bug())
}
