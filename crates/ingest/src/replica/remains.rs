//! Repair's last resort: pieces a batch together from replicas that are each damaged in another place.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Result, Shard};
use tallyfold_net::{Method, Purpose, Request};
use tallyfold_store::{BatchCopy, Erasure, Wanted};

use super::{Replica, repair::Sweep, shipping::ReadChunk};
use crate::copies::ask_holder;

/// Asks for what a holder's log has of a copy that fails its checksum.
#[derive(Serialize, Deserialize)]
struct ReadRemains(Shard, Wanted, Erasure);

impl Request for ReadRemains {
    type Reply = Option<BatchCopy>;
    const METHOD: Method = Method { id: 47, purpose: Purpose::Repair, cancellable: true };
}

impl Replica {
    pub(super) fn serve_remains(self: &Arc<Self>) {
        let store = self.store.clone();
        self.net.serve(move |_, ReadRemains(shard, batch, erasure)| {
            let store = store.clone();
            async move {
                let is_suited = store.suits(shard, erasure.for_batch(batch.snapshot));
                Ok(store.remains(shard, batch).await.filter(|_| is_suited))
            }
        });
    }
}

impl Sweep<'_> {
    /// Fills the holes in segments from the holders that have the very same files.
    pub(super) async fn fill_holes(&self) -> Result<()> {
        let Replica { net, store, throttle, .. } = self.replica;
        for hole in store.take_holes(self.shard) {
            let (id, range) = hole.place();
            let request = ReadChunk { shard: self.shard, id, range };
            for holder in self.peers() {
                if let Ok(Some(bytes)) = ask_holder(net, holder, &request, self.timeout).await {
                    throttle.admit(bytes.len() as u64).await;
                    hole.fill(bytes).await?;
                }
            }
        }
        Ok(())
    }

    /// Stores the bytes that most holders' damaged copies agree on, if they have the batch's digest.
    pub(super) async fn outvote_damage(&self) -> Result<()> {
        let Self { replica, shard, .. } = *self;
        let Replica { host, net, store, throttle, .. } = replica;
        for batch in store.lacking_with_remains(shard) {
            let erasure = store.erasure(shard);
            let request = ReadRemains(shard, batch, erasure);
            let mut others = Vec::new();
            for holder in self.peers() {
                others.extend(ask_holder(net, holder, &request, self.timeout).await.ok().flatten());
            }
            throttle.admit(others.iter().map(|copy| copy.bytes.len() as u64).sum()).await;
            let [second, third, ..] = &others[..] else { continue };
            let Some(own) = store.remains(shard, batch).await else { continue };
            let copies = [own, second.clone(), third.clone()];
            // The damage may be in the digest of a trimmed batch, so each holder's is tried.
            let digests = copies.each_ref().map(|copy| copy.trimmed.clone());
            let voted = host.bulk(move || majority(&copies.map(|copy| copy.bytes))).await;
            let tries = digests.map(|trimmed| (batch, BatchCopy { bytes: voted.clone(), trimmed }));
            let verified = self.verified(tries.into(), erasure).await.pop();
            self.verify_and_put(Vec::from_iter(verified), erasure).await?;
        }
        Ok(())
    }
}

fn majority([one, two, three]: &[Bytes; 3]) -> Bytes {
    let bytes = one.iter().zip(two).zip(three);
    bytes.map(|((one, two), three)| one & two | one & three | two & three).collect()
}
