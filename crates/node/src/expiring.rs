//! Rows that are dropped at their statement's deadline, or when it is stopped, even if nobody asks for them.
//!
//! Unread rows keep their statement's place, its sandbox and its memory. A cursor, a portal or a client
//! that has stopped reading would otherwise hold those for as long as it likes.

use std::{sync::Arc, task::Poll, time::Duration};

use arrow::array::RecordBatch;
use futures::{
    StreamExt,
    channel::oneshot,
    stream::{self, BoxStream},
    task::AtomicWaker,
};
use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::{Error, Result};
use tokio::time::sleep;

type Rows = BoxStream<'static, Result<RecordBatch>>;

/// The same rows, which end with the error that `end` gives unless they have ended before it does.
pub fn expiring(
    rows: Rows,
    end: impl Future<Output = Error> + Send + 'static,
    host: &Host,
) -> Rows {
    let shared = Arc::new((Mutex::new(rows), AtomicWaker::new()));
    let (while_unread, dropped) = oneshot::channel::<()>();
    let unread = Arc::downgrade(&shared);
    host.spawn(async move {
        let why = tokio::select! {
            biased;
            _ = dropped => return,
            why = end => why,
        };
        while let Some((rows, reader)) = unread.upgrade().as_deref() {
            // To wait for the lock would block this thread for as long as the reader computes.
            if let Some(mut rows) = rows.try_lock() {
                *rows = stream::iter([Err(why)]).boxed();
                return reader.wake();
            }
            sleep(Duration::from_millis(10)).await;
        }
    });
    let mut while_unread = Some(while_unread);
    let next = move |task: &mut std::task::Context| {
        let (rows, reader) = &*shared;
        if while_unread.is_none() {
            return Poll::Ready(None);
        }
        reader.register(task.waker());
        let next = rows.lock().poll_next_unpin(task);
        while_unread.take_if(|_| matches!(next, Poll::Ready(None)));
        next
    };
    stream::poll_fn(next).boxed()
}
