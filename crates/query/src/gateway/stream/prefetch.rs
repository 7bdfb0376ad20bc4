//! Lets a stream work on its next item while its reader is busy with the last.

use std::panic::AssertUnwindSafe;

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tallyfold_host::{Host, Work};
use tallyfold_model::{Code, Error, Result};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

/// The same items, from a task that stays one ahead. The task drops `items` as soon as the result
/// is dropped, and at the deadline even if the reader has stopped reading.
pub fn prefetched<T: Send + 'static>(
    host: &Host,
    deadline: Instant,
    mut items: BoxStream<'static, Result<T>>,
) -> BoxStream<'static, Result<T>> {
    // The end is sent too, so that a task which is cut short does not look like one that has ended.
    let (sender, receiver) = mpsc::channel::<Result<Option<T>>>(1);
    host.spawn(Work::inherit(async move {
        let pump = async {
            while let Ok(place) = sender.reserve().await {
                let next = AssertUnwindSafe(items.try_next()).catch_unwind().await;
                let next = next.unwrap_or_else(|_| Err(Error::met_a_bug()));
                let goes_on = matches!(next, Ok(Some(_)));
                place.send(next);
                if !goes_on {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = sender.closed() => {}
            _ = timeout_at(deadline, pump) => {}
        }
    }));
    let cut_short = move || match Instant::now() < deadline {
        true => Error::unavailable("this node is stopping"),
        false => Error::new(Code::Timeout, "the rows were not all ready in time"),
    };
    let received = stream::try_unfold(receiver, move |mut receiver| async move {
        let next = receiver.recv().await.ok_or_else(cut_short)??;
        Ok(next.map(|item| (item, receiver)))
    });
    received.boxed()
}
