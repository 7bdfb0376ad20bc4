//! Turns Arrow's and DataFusion's errors, and panics, into the error that clients see.

use std::panic::AssertUnwindSafe;

use arrow::error::ArrowError;
use datafusion::error::DataFusionError;
use futures::FutureExt;
use tallyfold_model::{Code, Error, Result};

pub trait OrModelError<T> {
    fn or_model(self) -> Result<T>;
}

impl<T, E: Into<DataFusionError>> OrModelError<T> for Result<T, E> {
    fn or_model(self) -> Result<T> {
        self.map_err(|error| match error.into() {
            // This crate chooses the arguments of Arrow's kernels itself, so no client is to blame for them.
            DataFusionError::ArrowError(error, _)
                if matches!(*error, ArrowError::InvalidArgumentError(_)) =>
            {
                Error::new(Code::Internal, error.to_string())
            }
            error => tallyfold_sql::error_of(error),
        })
    }
}

/// The target of the log's lines about bugs that no client has seen. Tests fail on any of them.
pub const HIDDEN_BUGS: &str = "hidden_bug";

/// Logs an error of some work that a fallback is about to replace. The fallback may succeed, and nobody
/// would hear of the error otherwise.
pub fn log_hidden(work: &str, error: &Error) {
    let why = error.for_log();
    match error.code {
        Code::Internal => tracing::error!(target: HIDDEN_BUGS, work, "a fallback hides a bug"),
        code if code.is_retryable() => tracing::debug!(work, why, "a fallback hides an error"),
        _ => tracing::info!(work, why, "a fallback hides an error"),
    }
}

/// The outcome of some work, or an error if it panics. Every replica meets the same rows, so a bug in
/// work that can be done without would otherwise stop them all. The caller must not trust what the
/// work was changing.
pub async fn contained<T>(work: impl Future<Output = T>) -> Result<T> {
    AssertUnwindSafe(work).catch_unwind().await.map_err(|_| Error::met_a_bug())
}
