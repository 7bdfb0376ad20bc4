//! Carries the messages by which two stores agree on what an erasure leaves of their batches, and on
//! where their segments end.

use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use tallyfold_ledger::Follower;
use tallyfold_model::{NodeId, Result, Shard, Span};
use tallyfold_net::{Method, Net, Purpose, Request};
use tallyfold_store::{Peers, SegmentSpans, Store, TrimCheck, TrimVerdict};

use crate::copies::{Fetch, ask_holder, holders};

#[derive(Serialize, Deserialize)]
struct CheckTrim(TrimCheck);

impl Request for CheckTrim {
    type Reply = TrimVerdict;
    const METHOD: Method = Method { id: 56, purpose: Purpose::Repair, cancellable: true };
}

#[derive(Serialize, Deserialize)]
struct ExchangeSpans(SegmentSpans);

impl Request for ExchangeSpans {
    type Reply = Vec<Span>;
    const METHOD: Method = Method { id: 165, purpose: Purpose::Maintenance, cancellable: true };
}

struct OtherHolders {
    net: Net,
    follower: Follower,
}

impl Peers for OtherHolders {
    fn of(&self, shard: Shard) -> Vec<NodeId> {
        let mut all = holders(&self.net, &self.follower.layout(), shard);
        all.retain(|&holder| holder != self.net.me());
        all
    }

    fn ask(&self, peer: NodeId, check: TrimCheck) -> BoxFuture<'_, Result<TrimVerdict>> {
        async move { ask_holder(&self.net, peer, &CheckTrim(check), Fetch::TIMEOUTS[1]).await }
            .boxed()
    }

    fn exchange_spans(&self, peer: NodeId, own: SegmentSpans) -> BoxFuture<'_, Result<Vec<Span>>> {
        async move { ask_holder(&self.net, peer, &ExchangeSpans(own), Fetch::TIMEOUTS[1]).await }
            .boxed()
    }
}

/// Lets a store reach the other holders, and answer them.
pub(super) fn connect(store: &Store, net: &Net, follower: &Follower) {
    store.agree_with(Box::new(OtherHolders { net: net.clone(), follower: follower.clone() }));
    net.serve_with(store.clone(), |store, peer, CheckTrim(check)| async move {
        store.check_trim(peer, check).await
    });
    net.serve_with(store.clone(), |store, _, ExchangeSpans(theirs)| async move {
        Ok(store.exchange_spans(&theirs))
    });
}
