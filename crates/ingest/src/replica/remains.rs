//! Repair's last resort: pieces a batch together from replicas that are each damaged in another place.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Result, Shard};
use tallyfold_net::{Method, Purpose, Request};
use tallyfold_store::{BatchCopy, Erasure, Wanted};

use super::{Replica, repair::Sweep, shipping::ReadChunk};
use crate::copies::{ask_holder, verified_rows};

/// Two copies mend each other if they have so many flaws between them. Each more doubles the search.
const MOST_PIECES: usize = 4;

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

    /// Stores what can be pieced together from the holders' damaged copies, if it has the batch's digest.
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
            let Some(own) = store.remains(shard, batch).await else { continue };
            let copies = [vec![own], others].concat();
            let bytes = Vec::from_iter(copies.iter().map(|copy| copy.bytes.clone()));
            // The damage may be in the digest of a trimmed batch, so each holder's is tried.
            let mut digests = Vec::from_iter(copies.into_iter().map(|copy| copy.trimmed));
            digests.dedup();
            let table = self.table.clone();
            let search = move || {
                let mut tries = guesses(&bytes).flat_map(|bytes| {
                    digests
                        .iter()
                        .cloned()
                        .map(move |trimmed| BatchCopy { bytes: bytes.clone(), trimmed })
                });
                tries.find(|copy| verified_rows(&table, &batch, copy, erasure).is_ok())
            };
            let found = host.bulk(search).await.map(|copy| (batch, copy));
            self.verify_and_put(Vec::from_iter(found), erasure).await?;
        }
        Ok(())
    }
}

/// What some damaged copies of one batch may have been, the likeliest first.
fn guesses(copies: &[Bytes]) -> impl Iterator<Item = Bytes> {
    let spliced = copies.iter().skip(1).flat_map(|other| splices(&copies[0], other));
    let overlaid = copies.iter().skip(1).map(|other| overlay(&copies[0], other));
    copies.first_chunk().map(majority).into_iter().chain(overlaid).chain(spliced)
}

/// A hole mostly reads as zeros, and then the other copy shows through, however many holes there are.
fn overlay(one: &[u8], other: &[u8]) -> Bytes {
    one.iter().zip(other).map(|(one, other)| one | other).collect()
}

/// Two copies cannot vote. So they are cut within the longest stretches on which they agree, and each
/// piece is taken from the one or from the other.
fn splices(one: &[u8], other: &[u8]) -> impl Iterator<Item = Bytes> {
    let length = if one.len() == other.len() { one.len() } else { 0 };
    let differences = (0..length).filter(|&at| one[at] != other[at]);
    let mut widest_gaps = BTreeSet::new();
    for (before, at) in differences.clone().zip(differences.skip(1)) {
        widest_gaps.insert((at - before, at));
        if widest_gaps.len() == MOST_PIECES {
            widest_gaps.pop_first();
        }
    }
    let mut cuts = Vec::from_iter(widest_gaps.into_iter().map(|(_, at)| at).chain([0, length]));
    cuts.sort_unstable();
    // A choice has a bit for each piece. The first and the last would be the copies themselves.
    (1..(1 << (cuts.len() - 1)) - 1).map(move |choice: u32| {
        let mut spliced = one.to_vec();
        for (nth, &[start, end]) in cuts.array_windows().enumerate() {
            if choice >> nth & 1 == 1 {
                spliced[start..end].copy_from_slice(&other[start..end]);
            }
        }
        spliced.into()
    })
}

fn majority([one, two, three]: &[Bytes; 3]) -> Bytes {
    let bytes = one.iter().zip(two).zip(three);
    bytes.map(|((one, two), three)| one & two | one & three | two & three).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_copies_mend_holes_that_adjoin_and_garbage_that_lies_apart() {
        let sound = Vec::from_iter(1..200);
        for (filling, holes) in [(0, [10..50, 50..90]), (255, [10..50, 60..90])] {
            let copies = holes.map(|hole| {
                let mut copy = sound.clone();
                copy[hole].fill(filling);
                copy.into()
            });
            assert!(guesses(&copies).any(|guess| guess == sound));
        }
    }
}
