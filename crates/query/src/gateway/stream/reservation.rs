//! Has a query wait for space before it takes a large row in hand.

use std::sync::Arc;

use arrow::datatypes::Schema;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tallyfold_host::Reservation;
use tallyfold_model::{Code, Error, Result};
use tokio::time::{Instant, timeout_at};

use crate::{
    Memory,
    tuning::{
        sort::LARGE_ROW_BYTES,
        stream::{NESTED_ROW_COPIES, ROW_COPIES},
    },
};

/// The space for the page that a query has in hand. It reads one at a time, so all its streams
/// share this, and it holds none while it waits.
#[derive(Clone)]
pub struct PageReservation {
    memory: Arc<Memory>,
    deadline: Instant,
    held: Arc<Mutex<Option<[Reservation; 2]>>>,
}

impl PageReservation {
    pub fn new(memory: &Arc<Memory>, deadline: Instant) -> Self {
        Self { memory: memory.clone(), deadline, held: Arc::default() }
    }

    /// The same pages, each of which has space until the query asks for another.
    pub fn admit<T: Send + 'static>(
        &self,
        pages: BoxStream<'static, Result<T>>,
        schema: &Schema,
        bytes_of: fn(&T) -> usize,
    ) -> BoxStream<'static, Result<T>> {
        let is_nested = schema.fields().iter().any(|field| field.data_type().is_nested());
        let copies = if is_nested { NESTED_ROW_COPIES } else { ROW_COPIES };
        let next = move |(reservation, mut pages): (Self, BoxStream<'static, Result<T>>)| async move {
            *reservation.held.lock() = None;
            let Some(page) = pages.try_next().await? else { return Ok(None) };
            let bytes = bytes_of(&page);
            if bytes > LARGE_ROW_BYTES {
                *reservation.held.lock() = None;
                let late = |_| Error::new(Code::Timeout, "a large row found no room in time");
                let held = timeout_at(
                    reservation.deadline,
                    reservation.memory.reserve_for_answer(bytes, copies),
                )
                .await;
                *reservation.held.lock() = Some(held.map_err(late)?);
            }
            Ok(Some((page, (reservation, pages))))
        };
        stream::try_unfold((self.clone(), pages), next).boxed()
    }
}
