//! Makes the holders of a shard cut their segments at the same snapshots.
//!
//! A flaw costs a segment all the batches of a tile, so replicas that are each damaged in another place
//! can [mend](crate::remains) each other only page by page, and for that their files must be equal.
//!
//! Each holder flushes and merges when it sees fit, and none leads. It asks the others for their segments
//! before it writes one, and tells them afterwards. A holder never keeps a boundary that lies within
//! another's segment: it writes the same span, or, where segments cross, the span that has them all.
//! Boundaries only ever go, so all holders end with the same ones, in whatever order they hear of them.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Shard, Snapshot, Span};
use tokio::time::timeout;

use crate::{folder::Folder, peers::SharedPeers, shard::LocalShard};

/// A compaction waits no longer for the other holders. One that goes ahead without them may be repeated.
const PATIENCE: Duration = Duration::from_millis(500);
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// The spans of one holder's segments after a snapshot. The reply has those of the other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentSpans {
    pub(crate) shard: Shard,
    after: Snapshot,
    spans: Vec<Span>,
}

impl SegmentSpans {
    pub(crate) fn answer(&self, folder: &Folder) -> Vec<Span> {
        learn(folder, &self.spans);
        folder.shard_state.lock().spans_after(self.after)
    }
}

/// Finds out whether other holders have already cut the span that is about to be written.
pub async fn consult(folder: &Folder, peers: &SharedPeers, span: Span) {
    let _ = timeout(PATIENCE, exchange(folder, peers, span.after)).await;
}

/// Tells the other holders of each new segment, until all have heard. It never returns.
pub async fn keep_announcing(shard: &LocalShard, peers: &SharedPeers) {
    let LocalShard { folder, segments, .. } = shard;
    let mut pause = SHORTEST_PAUSE;
    loop {
        let Some(after) = folder.shard_state.lock().take_unannounced() else {
            pause = SHORTEST_PAUSE;
            segments.added.notified().await;
            continue;
        };
        if !exchange(folder, peers, after).await {
            folder.shard_state.lock().alignment.note_unannounced(after);
            let _ = timeout(pause, segments.added.notified()).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }
}

/// Says whether every other holder has answered.
async fn exchange(folder: &Folder, peers: &SharedPeers, after: Snapshot) -> bool {
    // Until the ledger has been heard, there is no telling who they are.
    if !folder.shard_state.lock().is_fed {
        return false;
    }
    let Some(peers) = peers.get() else { return true };
    let spans = folder.shard_state.lock().spans_after(after);
    let own = &SegmentSpans { shard: folder.shard, after, spans };
    let tell = |peer| async move {
        peers.exchange_spans(peer, own.clone()).await.map(|theirs| learn(folder, &theirs))
    };
    join_all(peers.of(folder.shard).into_iter().map(tell)).await.iter().all(Result::is_ok)
}

fn learn(folder: &Folder, spans: &[Span]) {
    if folder.shard_state.lock().learn_peer_spans(spans) {
        folder.may_need_maintenance.notify_one();
    }
}
