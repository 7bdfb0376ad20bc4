//! Repair in bulk: takes a holder's sealed segment files in place of their batches.
//!
//! A file is a third of the size of its batches' copies, and nobody has to code it again. The store
//! decides whether a file is worth it, keeps what has arrived through a crash, and checks the file
//! against the ledger's entries before it counts. This module moves the bytes.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, NodeId, Result, Shard, Snapshot, Span};
use tallyfold_net::{Method, Purpose, Request};
use tallyfold_store::{Arrival, Erasure, Offer, SegmentId};
use tokio::time::{Instant, sleep, timeout};

use super::{Replica, repair::Sweep};
use crate::copies;

/// How many files a worker receives at once. Each takes memory for its chunks and its list of batches.
pub const FILES_AT_ONCE: usize = 2;
/// How many chunks of a file are asked for at once, to hide the round trip.
const CHUNKS_AT_ONCE: usize = 4;
/// How long a transfer waits for a holder that may be restarting. Another holder's files end
/// elsewhere, so turning to it wastes what has arrived of this one.
const HOLDER_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How long a file waits for the ledger's feed to bring its next entries.
const FEED_PATIENCE: Duration = Duration::from_secs(5);

/// Asks which sound segments a holder has that overlap a span. One that does not suit the asker's
/// erasure offers none.
#[derive(Serialize, Deserialize)]
struct ListSegments {
    shard: Shard,
    span: Span,
    erasure: Erasure,
}

impl Request for ListSegments {
    type Reply = Vec<Offer>;
    const METHOD: Method = Method { id: 40, purpose: Purpose::Repair, cancellable: true };
}

/// Asks for some bytes of a segment's file. The reply is `None` if the holder no longer has it.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadChunk {
    pub shard: Shard,
    pub id: SegmentId,
    pub range: Range<u64>,
}

impl Request for ReadChunk {
    type Reply = Option<Bytes>;
    const METHOD: Method = Method { id: 41, purpose: Purpose::Repair, cancellable: true };
    const IS_BULKY: bool = true;
}

impl Replica {
    pub(super) fn serve_segments(self: &Arc<Self>) {
        let store = self.store.clone();
        self.net.serve(move |_, ListSegments { shard, span, erasure }| {
            let suited = store.suits(shard, erasure);
            let mut offers = store.offers(shard, span);
            offers.retain(|_| suited && store.suits(shard, erasure));
            std::future::ready(Ok(offers))
        });
        let store = self.store.clone();
        self.net.serve(move |_, ReadChunk { shard, id, range }| {
            let store = store.clone();
            async move { Ok(store.read_chunk(shard, id, range).await) }
        });
    }

    /// Waits until a shard knows its entries through a snapshot, or the feed brings it no more.
    pub(super) async fn await_entries(&self, shard: Shard, through: Snapshot) {
        let mut views = self.view.subscribe();
        let mut cursor = self.store.cursor(shard);
        while cursor < through && !self.is_backlogged(shard) {
            self.hasten_feed(shard, through);
            let advanced = views.wait_for(|_| self.store.cursor(shard) != cursor);
            if timeout(FEED_PATIENCE, advanced).await.is_err() {
                return;
            }
            cursor = self.store.cursor(shard);
        }
    }
}

impl Sweep<'_> {
    /// Takes each of a holder's files that is the cheaper way to some lacking batches, oldest first.
    pub(super) async fn ship_from(&self, holder: NodeId) -> Result<()> {
        let mut tried = BTreeSet::new();
        while let Some((id, erasure)) = self.next_file(holder, &mut tried).await? {
            let _permit = self.replica.shipments.acquire().await;
            if self.replica.store.is_unfilled(self.shard)
                && let Err(error) = self.ship_summaries(holder).await
            {
                tracing::warn!(shard = %self.shard, %error, "summaries will be recomputed");
            }
            match self.ship(holder, id, erasure).await {
                // The holder may still have a newer file for the span, or most of its batches.
                Err(error) if error.code == Code::Corrupt => {
                    tracing::info!(shard = %self.shard, %holder, %error, "a segment was not shipped");
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// The list is asked for anew each time, since the holder goes on compacting.
    async fn next_file(
        &self,
        holder: NodeId,
        tried: &mut BTreeSet<SegmentId>,
    ) -> Result<Option<(SegmentId, Erasure)>> {
        let Replica { net, store, .. } = self.replica;
        let shard = self.shard;
        let Some(first) = store.lacking(shard, None, 1).pop() else { return Ok(None) };
        let after = Snapshot(first.snapshot.0.saturating_sub(1));
        let erasure = store.erasure(shard);
        let list =
            ListSegments { shard, span: Span { after, through: store.cursor(shard) }, erasure };
        for offer in copies::ask_holder(net, holder, &list, self.timeout).await? {
            if tried.contains(&offer.id) {
                continue;
            }
            self.replica.await_entries(shard, offer.id.span.through).await;
            if store.is_worth_shipping(shard, &offer) {
                tried.insert(offer.id);
                return Ok(Some((offer.id, erasure)));
            }
        }
        Ok(None)
    }

    async fn ship(&self, holder: NodeId, id: SegmentId, erasure: Erasure) -> Result<()> {
        let Replica { store, disk, .. } = self.replica;
        let mut incoming = disk.watch(0, store.receive(self.shard, id, erasure)).await?;
        let ask = |range| self.read_chunk(holder, id, range).boxed();
        let chunks = stream::iter(incoming.missing_chunks()).map(ask);
        let mut chunks = chunks.buffered(CHUNKS_AT_ONCE).boxed();
        while let Some(chunk) = chunks.try_next().await? {
            // A failure deletes the file, so it is all of that which does not fit.
            let appended = disk.watch(chunk.len(), incoming.append(chunk)).await;
            incoming =
                appended.inspect_err(|error| disk.note_failure(id.size_bytes as usize, error))?;
        }
        if let Arrival::Unfit(mut unpacker, _) = incoming.finish().await? {
            while let Some(copies) = unpacker.next_copies().await? {
                self.verify_and_put(copies, erasure).await?;
            }
        }
        Ok(())
    }

    async fn read_chunk(&self, holder: NodeId, id: SegmentId, range: Range<u64>) -> Result<Bytes> {
        let Replica { net, throttle, .. } = self.replica;
        throttle.admit(range.end - range.start).await;
        let request = ReadChunk { shard: self.shard, id, range };
        let deadline = Instant::now() + HOLDER_PATIENCE;
        loop {
            match copies::ask_holder(net, holder, &request, self.timeout).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
                reply => return reply?.ok_or_else(|| Error::corrupt("its file is gone")),
            }
        }
    }
}
