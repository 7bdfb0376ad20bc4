//! A worker's use of its [mirror](crate::exceptions::mirror) of exceptions.

use std::time::Duration;

use futures::FutureExt;
use tallyfold_model::{Error, Result, Snapshot, TableId};
use tokio::time::{sleep, timeout};

use super::Follower;
use crate::exceptions::{Exceptions, listing::ListExceptions};

/// A listing may have to wait for one pass over the key directory, and takes another.
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);
/// Batches wait for a listing, so a replica that has frozen meanwhile is noticed this soon.
const SOURCE_CHECK: Duration = Duration::from_millis(250);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause before a replica that lags is asked again.
const FETCH_PAUSE: Duration = Duration::from_millis(20);

impl Follower {
    /// Reads a table's exceptions, if they are all here. The feed waits meanwhile.
    pub fn exceptions<T>(&self, table: TableId, read: impl FnOnce(Option<Exceptions>) -> T) -> T {
        read(self.0.mirror.read().of(table))
    }

    /// Fetches a table's exceptions unless they are here, and says whether they are now.
    pub async fn has_exceptions(&self, table: TableId) -> bool {
        let are_here = || self.exceptions(table, |all| all.is_some());
        if !are_here() {
            let listing = async {
                let _turn = self.0.listing.lock().await;
                if are_here() { Ok(()) } else { self.list_exceptions(table).await }
            };
            if let Ok(Err(error)) = timeout(LISTING_TIMEOUT, listing).await {
                tracing::debug!(%error, "the exceptions among a table's keys were not listed");
            }
        }
        are_here()
    }

    async fn list_exceptions(&self, table: TableId) -> Result<()> {
        let source = self.source().ok_or_else(|| Error::unavailable("it knows of no replica"))?;
        let Some((at_least, partitions)) = self.0.mirror.write().await_listing(table) else {
            return Ok(());
        };
        let request = ListExceptions { table, partitions, at_least };
        let falls_silent = async {
            while !self.0.cluster.net.is_suspect(source) {
                sleep(SOURCE_CHECK).await;
            }
        };
        let (listed, position) = tokio::select! {
            biased;
            reply = self.0.cluster.call(source, request, LISTING_TIMEOUT) => reply?,
            () = sleep(SOURCE_CHECK).then(|()| falls_silent) => {
                return Err(Error::unavailable(format!("{source} does not answer")));
            }
        };
        self.fetch_exceptions_through(position.snapshot).await?;
        // The ledger may have forgotten what was listed.
        if self.covers(position) {
            self.0.mirror.write().complete(table, at_least, listed);
        }
        Ok(())
    }

    /// Has the feed bring the changes to exceptions through a snapshot now. They are no news by themselves, so
    /// they would otherwise come with the next page.
    pub async fn fetch_exceptions_through(&self, snapshot: Snapshot) -> Result<()> {
        let is_here = || Some(snapshot) <= self.0.mirror.read().through();
        let fetching = async {
            for tries in 0u32.. {
                sleep(FETCH_PAUSE * tries.saturating_sub(1).min(1)).await;
                let fed = self.0.fed.notified();
                if is_here() {
                    break;
                }
                self.0.page_wanted.notify_one();
                fed.await;
            }
        };
        let behind = |_| Error::unavailable("this worker is behind the ledger");
        timeout(FETCH_TIMEOUT, fetching).await.map_err(behind)
    }
}
