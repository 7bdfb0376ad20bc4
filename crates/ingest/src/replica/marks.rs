//! Takes a peer's list of superseded rows for a keyed shard that has fallen far behind, as a new replica has.
//!
//! Working the list out takes a search for each correction that the shard has ever had, and the list itself is a
//! few bytes for each. The store says when a list is wanted, and checks it. This module moves the bytes. If no
//! peer can give one, the resolver does the work, and the peers are asked again from time to time.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, NodeId, Result, Shard, Snapshot, Version};
use tallyfold_net::{Method, Purpose, Request};
use tallyfold_store::IncomingMarks;
use tokio::time::{Instant, sleep};

use super::Replica;
use crate::{Relay, copies::ask_holder};

/// A holder makes its offer between two steps of its resolver.
const TIMEOUT: Duration = Duration::from_secs(20);
/// How many pages are fetched and synced at once.
const PAGES_AT_ONCE: usize = 8;
/// A holder replaces pages meanwhile, and each further pass fetches only those.
const MOST_PASSES: usize = 12;
const PASS_PAUSE: Duration = Duration::from_millis(250);
/// The resolver is paused for a repair until that has brought nothing for this long.
const REPAIR_PATIENCE: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(50);
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

const fn method(id: u8) -> Method {
    Method { id, purpose: Purpose::Repair, cancellable: true }
}

/// Asks how far a holder has resolved a shard.
#[derive(Serialize, Deserialize)]
struct AskResolved(Shard);

impl Request for AskResolved {
    type Reply = Snapshot;
    const METHOD: Method = method(45);
    const SINCE: Version = Version::V12;
}

/// Asks for the manifest of its list.
#[derive(Serialize, Deserialize)]
struct OfferMarks(Shard);

impl Request for OfferMarks {
    type Reply = Bytes;
    const METHOD: Method = method(46);
    const SINCE: Version = Version::V12;
}

/// Asks for the page with a hash. The reply is `None` if it is gone or damaged.
#[derive(Serialize, Deserialize)]
struct ReadMarks(Shard, u64);

impl Request for ReadMarks {
    type Reply = Option<Bytes>;
    const METHOD: Method = method(60);
    const SINCE: Version = Version::V12;
}

impl Replica {
    pub(super) fn serve_marks(self: &Arc<Self>) {
        self.net.serve_with(self.clone(), |replica, _, AskResolved(shard)| {
            // A worker that has just started takes its tables for unkeyed, and so all their rows for resolved.
            let is_known = replica.follower.catalog().tables.contains_key(&shard.table);
            let resolved = is_known.then(|| replica.store.resolved(shard));
            std::future::ready(Ok(resolved.unwrap_or(Snapshot::EMPTY)))
        });
        self.net.serve_with(self.clone(), |replica, _, OfferMarks(shard)| async move {
            // A holder that has been cut off may have followed snapshots that the ledger has given out again.
            Relay::new(replica.net.clone(), replica.follower.clone()).catch_up().await?;
            let offer = replica.store.offer_marks(shard).await?;
            replica.require_audited(shard).await.map(|()| offer)
        });
        self.net.serve_with(self.store.clone(), |store, _, ReadMarks(shard, hash)| async move {
            store.read_marks(shard, hash).await
        });
    }

    pub(super) fn start_shipping_marks(self: &Arc<Self>, shard: Shard) {
        let is_idle = !self.behind.lock().contains_key(&shard);
        if is_idle
            && self.has_audits()
            && self.store.has_fallen_behind(shard)
            && self.behind.lock().insert(shard, false).is_none()
        {
            self.host.spawn(self.clone().catch_up_with_peers(shard));
        }
    }

    /// Whether a shard has fallen behind with its corrections, and a peer is far ahead.
    pub(super) fn is_behind_a_peer(&self, shard: Shard) -> bool {
        self.behind.lock().get(&shard) == Some(&true)
    }

    async fn catch_up_with_peers(self: Arc<Self>, shard: Shard) {
        let mut pause = FIRST_PAUSE;
        let is_behind = || self.store.would_spare_much(shard, Snapshot(u64::MAX));
        while is_behind() {
            let is_peer_ahead = self.try_peers(shard).await;
            self.behind.lock().insert(shard, is_peer_ahead);
            let next_try = Instant::now() + pause;
            while is_behind() && Instant::now() < next_try {
                sleep(FIRST_PAUSE).await;
            }
            pause = LONGEST_PAUSE.min(pause * 2);
        }
        self.behind.lock().remove(&shard);
    }

    /// Says whether some peer is still far ahead afterwards.
    async fn try_peers(&self, shard: Shard) -> bool {
        let (mut incoming, mut is_peer_ahead) = (None, false);
        for holder in self.peers(shard) {
            let resolved = ask_holder(&self.net, holder, &AskResolved(shard), TIMEOUT).await;
            let is_worth_it = |through: &Snapshot| self.store.would_spare_much(shard, *through);
            let Some(through) = resolved.ok().filter(is_worth_it) else { continue };
            is_peer_ahead = true;
            self.behind.lock().insert(shard, true);
            if incoming.is_none() {
                incoming = self.store.receive_marks(shard).await.ok();
                self.await_repair(shard, through).await;
            }
            let Some(incoming) = incoming.as_mut().filter(|_| is_worth_it(&through)) else {
                return false;
            };
            match self.ship_marks((shard, holder), incoming).await {
                Ok(()) => {
                    tracing::info!(%shard, %holder, "the list of superseded rows was shipped");
                    return false;
                }
                Err(error) => {
                    let error = error.for_log();
                    tracing::info!(%shard, %holder, error, "a list of superseded rows was refused");
                }
            }
        }
        is_peer_ahead
    }

    /// Waits until a shard holds its batches through a snapshot, or its repair is stuck. A list that came sooner
    /// would leave the resolver all that is saved meanwhile.
    async fn await_repair(&self, shard: Shard, through: Snapshot) {
        let (mut held, mut since) = (self.store.followed(shard), Instant::now());
        self.hasten_feed(shard, through);
        while held < through && since.elapsed() < REPAIR_PATIENCE {
            sleep(POLL).await;
            if std::mem::replace(&mut held, self.store.followed(shard)) < held {
                since = Instant::now();
            }
        }
    }

    async fn ship_marks(&self, from: (Shard, NodeId), incoming: &mut IncomingMarks) -> Result<()> {
        let (shard, holder) = from;
        let mut failure = Error::unavailable("it has made no offer");
        for _ in 0..MOST_PASSES {
            let offer = ask_holder(&self.net, holder, &OfferMarks(shard), TIMEOUT).await?;
            self.throttle.admit(offer.len() as u64).await;
            self.await_entries(shard, incoming.consider(offer).await?).await;
            match incoming.missing_pages().await {
                Ok(missing) => self.ship_pages(from, missing, incoming).await?,
                Err(_) => sleep(PASS_PAUSE).await,
            }
            match incoming.install() {
                Err(error) if error.code == Code::Unavailable => failure = error,
                outcome => return outcome,
            }
        }
        Err(failure)
    }

    /// It leaves out those that the holder no longer has.
    async fn ship_pages(
        &self,
        (shard, holder): (Shard, NodeId),
        hashes: Vec<u64>,
        incoming: &IncomingMarks,
    ) -> Result<()> {
        let ship = |hash| {
            async move {
                let page = ask_holder(&self.net, holder, &ReadMarks(shard, hash), TIMEOUT).await?;
                let Some(page) = page else { return Ok(()) };
                self.throttle.admit(page.len() as u64).await;
                self.disk.watch(page.len(), incoming.put(hash, page)).await
            }
            .boxed()
        };
        stream::iter(hashes).map(ship).buffer_unordered(PAGES_AT_ONCE).boxed().try_collect().await
    }
}
