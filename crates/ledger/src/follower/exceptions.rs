//! A worker's use of its [mirror](crate::exceptions::mirror) of exceptions.

use std::{collections::BTreeMap, time::Duration};

use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use tallyfold_host::{Budget, Reservation};
use tallyfold_model::{Code, Error, KeyFingerprint, Result, Snapshot, TableId, Version};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout, timeout_at},
};

use super::Follower;
use crate::{
    exceptions::{
        EXCEPTION_BYTES, Exceptions,
        listing::{ListExceptions, ListExceptionsFrom, Listed},
        mirror::Mirror,
    },
    rules::LogPosition,
};

/// Batches wait so long after a listing has begun, which spares them their look-ups if it is short.
const AWAITED_FOR: Duration = Duration::from_secs(2);
/// A page may have to wait for those of workers that are further behind.
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
const TRIES_A_PAGE: u32 = 3;
/// After a listing has failed, and after one that did not fit, the table's keys are looked up for so long.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
const PAUSE_AFTER_OVERFLOW: Duration = Duration::from_secs(600);
/// Batches wait for a listing, so a replica that has frozen meanwhile is noticed this soon.
const SOURCE_CHECK: Duration = Duration::from_millis(250);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause before a replica that lags is asked again.
const FETCH_PAUSE: Duration = Duration::from_millis(20);

/// The mirror within its budget, and the listings that fill it.
pub(super) struct Mirroring {
    mirror: RwLock<Mirror>,
    most_keys: usize,
    grant: Mutex<Reservation>,
    /// The tables that are being listed, or may not be for now. Each has the time until which batches wait,
    /// unless the channel closes first.
    listings: Mutex<BTreeMap<TableId, (Instant, watch::Receiver<()>)>>,
    /// Held while exceptions are listed.
    turn: tokio::sync::Mutex<()>,
}

impl Mirroring {
    pub fn new(memory: &Budget, most_bytes: usize) -> Self {
        let (mirror, listings, turn) = Default::default();
        let grant = memory.empty_reservation().into();
        Self { mirror, most_keys: most_bytes / EXCEPTION_BYTES, grant, listings, turn }
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Mirror) -> T) -> T {
        let mut mirror = self.mirror.write();
        let outcome = change(&mut mirror);
        mirror.shrink_to(self.most_keys);
        self.grant.lock().set(mirror.keys() * EXCEPTION_BYTES);
        outcome
    }
}

impl Follower {
    /// Reads a table's exceptions, if they are all here. The feed waits meanwhile.
    pub fn exceptions<T>(&self, table: TableId, read: impl FnOnce(Option<Exceptions>) -> T) -> T {
        read(self.0.mirroring.mirror.read().of(table))
    }

    /// Has a table's exceptions fetched unless they are here, and says whether they soon are.
    pub async fn has_exceptions(&self, table: TableId) -> bool {
        let are_here = || self.exceptions(table, |all| all.is_some());
        if are_here() {
            return true;
        }
        let begin = || {
            let (under_way, end) = watch::channel(());
            self.0.cluster.host.spawn(self.clone().list_exceptions(table, under_way));
            (Instant::now() + AWAITED_FOR, end)
        };
        let (deadline, mut end) =
            self.0.mirroring.listings.lock().entry(table).or_insert_with(begin).clone();
        timeout_at(deadline, end.changed()).await.ok();
        are_here()
    }

    async fn list_exceptions(self, table: TableId, under_way: watch::Sender<()>) {
        let mirroring = &self.0.mirroring;
        let turn = mirroring.turn.lock().await;
        let outcome = self.fill_mirror(table).await;
        drop((turn, under_way));
        if let Err(error) = outcome {
            tracing::debug!(%error, "the exceptions among a table's keys were not listed");
            mirroring.change(|mirror| mirror.forget(table));
            let is_overflow = error.code == Code::TooLarge;
            sleep(if is_overflow { PAUSE_AFTER_OVERFLOW } else { PAUSE_AFTER_FAILURE }).await;
        }
        mirroring.listings.lock().remove(&table);
    }

    async fn fill_mirror(&self, table: TableId) -> Result<()> {
        let mirroring = &self.0.mirroring;
        let begin =
            |mirror: &mut Mirror| mirror.of(table).is_none().then(|| mirror.await_listing(table));
        let Some((at_least, partitions)) = mirroring.change(begin).flatten() else { return Ok(()) };
        let wanted = ListExceptions { table, partitions, at_least };
        let (mut listed, mut positions) = (Listed::new(), Vec::new());
        let (mut next, mut failures) = (Some(KeyFingerprint(0)), 0);
        while let Some(from) = next {
            match self.page_of_exceptions(wanted.clone(), from).await {
                Ok((some, rest, position)) => {
                    listed.extend(some);
                    positions.push(position);
                    (next, failures) = (rest, 0);
                }
                Err(error) if error.code.is_retryable() && failures + 1 < TRIES_A_PAGE => {
                    failures += 1;
                    sleep(SOURCE_CHECK).await;
                }
                Err(error) => return Err(error),
            }
            let mirror = mirroring.mirror.read();
            if mirror.keys() + listed.len() > mirroring.most_keys {
                return Err(Error::new(Code::TooLarge, "they do not fit this node's memory"));
            } else if !mirror.awaits_listing(table, at_least) {
                return Err(Error::unavailable("the feed has missed some of their changes"));
            }
        }
        let newest = positions.iter().map(|it| it.snapshot).fold(at_least, Snapshot::max);
        self.fetch_exceptions_through(newest).await?;
        if !positions.into_iter().all(|position| self.covers(position)) {
            return Err(Error::unavailable("the ledger may have forgotten what was listed"));
        }
        mirroring.change(|mirror| mirror.complete(table, at_least, listed));
        Ok(())
    }

    /// It comes with the fingerprint from which there may be more, and the position that vouches for it.
    async fn page_of_exceptions(
        &self,
        wanted: ListExceptions,
        from: KeyFingerprint,
    ) -> Result<(Listed, Option<KeyFingerprint>, LogPosition)> {
        let cluster = &self.0.cluster;
        let source = self.source().ok_or_else(|| Error::unavailable("it knows of no replica"))?;
        let asking = async {
            if !cluster.net.versions().has(Version::V13) {
                let (listed, position) = cluster.call(source, wanted, PAGE_TIMEOUT).await?;
                return Ok((listed, None, position));
            }
            let request = ListExceptionsFrom(wanted, from);
            let ((listed, next), position) = cluster.call(source, request, PAGE_TIMEOUT).await?;
            Ok((listed, next, position))
        };
        let falls_silent = async {
            while !cluster.net.is_suspect(source) {
                sleep(SOURCE_CHECK).await;
            }
        };
        tokio::select! {
            biased;
            page = asking => page,
            () = sleep(SOURCE_CHECK).then(|()| falls_silent) => {
                Err(Error::unavailable(format!("{source} does not answer")))
            }
        }
    }

    /// Has the feed bring the changes to exceptions through a snapshot now. They are no news by themselves, so
    /// they would otherwise come with the next page.
    pub async fn fetch_exceptions_through(&self, snapshot: Snapshot) -> Result<()> {
        let is_here = || Some(snapshot) <= self.0.mirroring.mirror.read().through();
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
