//! Finds the segments for which other holders have other files, so that the store gives them more parity.
//!
//! Each holder compares its own segments, once after they are written and once after each start. So of two
//! files that differ, at least the later one is found to.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, Result, Shard, Span};
use tallyfold_net::{Method, Purpose, Request};
use tokio::time::{Instant, sleep};

use super::Replica;
use crate::copies::{Fetch, ask_holder, holders};

/// A new segment is left alone for so long, in which the holders mostly come to have the same.
const REST: Duration = Duration::from_secs(10);
/// The pause after the work on a segment is so many times as long as the work.
const IDLE_FACTOR: u32 = 4;

/// Asks for the span and the fingerprint of each segment that a holder has in a span.
#[derive(Serialize, Deserialize)]
struct ListFingerprints(Shard, Span);

impl Request for ListFingerprints {
    type Reply = Vec<(Span, u64)>;
    const METHOD: Method = Method { id: 166, purpose: Purpose::Maintenance, cancellable: true };
}

impl Replica {
    pub(super) async fn keep_comparing_segments(self: Arc<Self>) {
        self.net
            .serve_with(self.store.clone(), |store, _, ListFingerprints(shard, span)| async move {
                Ok(store.fingerprints(shard, span))
            });
        loop {
            sleep(REST).await;
            for shard in self.store.shards() {
                if let Err(error) = self.compare_segments(shard).await {
                    tracing::debug!(%shard, %error, "segments will be compared again");
                }
            }
        }
    }

    async fn compare_segments(&self, shard: Shard) -> Result<()> {
        let Self { net, store, .. } = self;
        let own = store.uncompared(shard, REST);
        let Some((first, last)) = own.first().zip(own.last()) else { return Ok(()) };
        let request =
            ListFingerprints(shard, Span { after: first.0.after, through: last.0.through });
        let peers = holders(net, &self.follower.layout(), shard);
        // Until the ledger has been heard, there is no telling who they are.
        if !peers.contains(&net.me()) {
            return Ok(());
        }
        let calls = peers.into_iter().filter(|&peer| peer != net.me());
        let calls = calls.map(|peer| ask_holder(net, peer, &request, Fetch::TIMEOUTS[0]));
        let replies = join_all(Vec::from_iter(calls)).await;
        if !replies.is_empty() && replies.iter().all(Result::is_err) {
            return Err(Error::unavailable("no other holder answers"));
        }
        let theirs = Vec::from_iter(replies.into_iter().flatten().flatten());
        let mut outcome = Ok(());
        for (span, fingerprint) in own {
            let differs =
                theirs.iter().any(|other| other.0.overlaps(span) && other.1 != fingerprint);
            let began = Instant::now();
            outcome = outcome.and(store.note_compared(shard, (span, fingerprint), differs).await);
            sleep(began.elapsed() * IDLE_FACTOR).await;
        }
        outcome
    }
}
