//! Notices a disk that neither answers nor fails.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// A disk that has taken this long over one write is as good as gone.
const HUNG_AFTER: Duration = Duration::from_secs(5);

/// Knows when each piece of work began that a replica is waiting for. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Watchdog(Arc<Mutex<Vec<Instant>>>);

struct Watched<'a>(&'a Watchdog, Instant);

impl Watchdog {
    pub async fn watch<T>(&self, work: impl Future<Output = T>) -> T {
        let watched = Watched(self, Instant::now());
        self.0.lock().push(watched.1);
        work.await
    }

    pub fn is_hung(&self) -> bool {
        self.0.lock().iter().any(|began| began.elapsed() >= HUNG_AFTER)
    }
}

impl Drop for Watched<'_> {
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        all.iter().position(|&began| began == self.1).map(|at| all.swap_remove(at));
    }
}
