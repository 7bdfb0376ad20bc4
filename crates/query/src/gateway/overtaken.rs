//! What becomes of a stream whose rows expire or are erased while it is read.
//!
//! Within the gateway it fails with `Expired`, like any other step. Until the answer's first row has come,
//! the query can therefore begin again. After that only its reader can, and is told so by a retryable error.

use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_model::{Code, Error, Reason, Result};

use crate::stream::Rows;

const MESSAGE: &str = "rows expired or were erased before they had been sent";

/// The failure of a stream that may want rows which are gone.
pub(super) fn rows_gone() -> Error {
    Error::new(Code::Expired, MESSAGE)
}

/// The failure of a write that was reading such a stream. It has changed nothing, and may read again.
fn overtaken_write() -> Error {
    Error::new(Code::SerializationFailure, MESSAGE).because(Reason::OvertakenWrite)
}

/// A worker's refusal of a directory comes too late for a stream that has begun. Another query may do without it.
pub(super) fn without_conflict(error: Error) -> Error {
    if error.code == Code::Conflict { Error::unavailable(error.message) } else { error }
}

/// The same rows, once the first has come. Fails only with `Expired`, and leaves any other error to their reader.
pub(super) async fn with_first_row(mut rows: Rows) -> Result<Rows> {
    let is_in_memory = rows.size_hint().1.is_some();
    if is_in_memory {
        return Ok(rows);
    }
    loop {
        match rows.next().await {
            Some(Ok(batch)) if batch.num_rows() == 0 => {}
            Some(Err(error)) if error.code == Code::Expired => return Err(error),
            Some(first) => return Ok(stream::iter([first]).chain(rows).boxed()),
            None => return Ok(stream::empty().boxed()),
        }
    }
}

/// An answer's rows, which break off with an error that has their reader try again.
pub(super) fn for_reader(rows: Rows, is_for_write: bool) -> Rows {
    let retryable = move |error: Error| match error.code {
        Code::Expired if is_for_write => overtaken_write(),
        Code::Expired => Error::unavailable(error.message),
        _ => error,
    };
    rows.map_err(retryable).boxed()
}
