//! Keeps an async task that sometimes computes for long from holding up the others.
//!
//! Most statements are short and most rows narrow, and to hand them to another thread would cost more
//! than to deal with them. The few that are not must not delay a socket, a commit or a heartbeat.

use std::{cell::Cell, future::poll_fn, pin::pin, task::Poll};

use tokio::{
    runtime::{Handle, RuntimeFlavor},
    sync::Semaphore,
    task::block_in_place,
};

/// So many tasks may be [`aside`] at once. Each takes a thread, and perhaps much memory.
pub const MOST_ASIDE: usize = 2;

static PERMITS: Semaphore = Semaphore::const_new(MOST_ASIDE);

thread_local! {
    static IS_ASIDE: Cell<bool> = const { Cell::new(false) };
}

/// Awaits `work`. If it `is_heavy`, the runtime's other tasks move to another thread each time that
/// it is polled. A runtime with a single thread, as in a simulation, has no other to move them to.
pub async fn aside<T>(is_heavy: bool, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    if !is_heavy || Handle::current().runtime_flavor() != RuntimeFlavor::MultiThread {
        return work.await;
    }
    loop {
        // Within another `aside`, to wait for a second permit could deadlock.
        let permit = if IS_ASIDE.get() { None } else { PERMITS.acquire().await.ok() };
        let polled = poll_fn(|task| {
            let _restore = Restore(IS_ASIDE.replace(true));
            Poll::Ready(block_in_place(|| work.as_mut().poll(task)))
        });
        if let Poll::Ready(done) = polled.await {
            return done;
        }
        drop(permit);
        futures::pending!();
    }
}

/// Puts [`IS_ASIDE`] back as it was, even after a panic.
struct Restore(bool);

impl Drop for Restore {
    fn drop(&mut self) {
        IS_ASIDE.set(self.0);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn heavy_tasks_leave_the_only_worker_free_and_may_nest() {
        let heavy = (0..2 * MOST_ASIDE).map(|_| {
            let (release, released) = mpsc::channel();
            let blocking = async move {
                tokio::spawn(async move { release.send(()) });
                released.recv().unwrap();
                tokio::task::yield_now().await;
            };
            tokio::spawn(aside(true, aside(true, blocking)))
        });
        futures::future::try_join_all(heavy).await.unwrap();
    }
}
