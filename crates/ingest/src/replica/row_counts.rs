//! Asks other holders how many rows an erasure has left of some batches.
//!
//! A copy that hashes to its digest may still have missed an erasure, as one in a file that was put back
//! has. Only its holders can tell, and their lists of batches say so without a row being read or sent.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Attempt, NodeId, Shard};
use tallyfold_net::{Method, Purpose, Request};
use tallyfold_store::{Erasure, Wanted};

use super::{Replica, repair::Sweep};
use crate::copies::ask_holder;

const PAGE_BATCHES: usize = 4096;

/// Asks a holder how many rows it has of each of some batches. One that does not suit the erasure
/// gives no counts.
#[derive(Serialize, Deserialize)]
struct CountRows {
    shard: Shard,
    wanted: Vec<Wanted>,
    erasure: Erasure,
}

impl Request for CountRows {
    type Reply = Vec<Option<usize>>;
    const METHOD: Method = Method { id: 56, purpose: Purpose::Repair, cancellable: true };
}

/// The batches of which no other holder is known to have as many rows as the asker.
#[derive(Default)]
pub(super) struct Unmatched {
    pub all: BTreeSet<Attempt>,
    /// Those of which one has fewer, although it has had the same erasures.
    pub fewer_elsewhere: BTreeSet<Attempt>,
    /// The holders that were asked and did not answer.
    pub silent: Vec<NodeId>,
}

impl Replica {
    pub(super) fn serve_row_counts(self: &Arc<Self>) {
        let store = self.store.clone();
        self.net.serve(move |_, CountRows { shard, wanted, erasure }| {
            let store = store.clone();
            async move {
                // A shard that has restarted may not have heard again of an erasure that it had begun.
                let suits = || {
                    store.suits(shard, erasure) && store.trimmed_through(shard) <= erasure.erasing
                };
                let suited = suits();
                let counts = store.count_rows(shard, wanted).await;
                Ok(if suited && suits() { counts } else { Vec::new() })
            }
        });
    }
}

impl Sweep<'_> {
    /// Asks each peer in turn about those of some batches, each given with its rows, that have been
    /// through an erasure and that no earlier peer has matched.
    pub(super) async fn match_row_counts(
        &self,
        mut own: Vec<(Wanted, usize)>,
        peers: &[NodeId],
        erasure: Erasure,
    ) -> Unmatched {
        own.retain(|&(batch, rows)| rows > 0 && batch.snapshot < erasure.clean);
        let mut all = BTreeSet::from_iter(own.iter().map(|(batch, _)| batch.attempt));
        let mut fewer_elsewhere = BTreeSet::new();
        let mut silent = Vec::new();
        for &peer in peers {
            for page in own.chunks(PAGE_BATCHES) {
                let wanted = page.iter().map(|&(batch, _)| batch).collect();
                let count = CountRows { shard: self.shard, wanted, erasure };
                let Ok(counts) = ask_holder(&self.replica.net, peer, &count, self.timeout).await
                else {
                    silent.push(peer);
                    break;
                };
                for (&(batch, rows), count) in page.iter().zip(counts) {
                    if count >= Some(rows) {
                        all.remove(&batch.attempt);
                    } else if count.is_some() && erasure.erasing <= erasure.clean {
                        fewer_elsewhere.insert(batch.attempt);
                    }
                }
            }
            own.retain(|(batch, _)| all.contains(&batch.attempt));
        }
        fewer_elsewhere.retain(|attempt| all.contains(attempt));
        Unmatched { all, fewer_elsewhere, silent }
    }
}
