//! Lets only one holder of a shard at a time readmit its old files.
//!
//! Two holders' files may be of different ages, and would bring different rows back. So each first says that it
//! intends to, and then asks the others. Of two that do so at once, at least one hears of the other.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, Result, Shard, Version};
use tallyfold_net::{Method, Purpose, Request};

use super::{Replica, repair::Sweep};

/// Asks a holder whether it intends to readmit its files of a shard, or is doing so.
#[derive(Serialize, Deserialize)]
struct IsReadmitting(Shard);

impl Request for IsReadmitting {
    type Reply = bool;
    const METHOD: Method = Method { id: 218, purpose: Purpose::Repair, cancellable: true };
    const SINCE: Version = Version::V13;
}

impl Replica {
    pub(super) fn serve_readmitters(self: &Arc<Self>) {
        self.net.serve_with(self.store.clone(), |store, _, IsReadmitting(shard)| {
            std::future::ready(Ok(store.is_readmitting(shard)))
        });
    }
}

impl Sweep<'_> {
    /// Fails unless every other holder says that it is not readmitting. None can begin to afterwards, until this
    /// one is done.
    pub(super) async fn require_no_other_readmitter(&self) -> Result<()> {
        let Replica { net, store, .. } = self.replica;
        store.intend_readmission(self.shard, true);
        for holder in self.peers() {
            let asked = net.call(holder, &IsReadmitting(self.shard), self.timeout).await;
            let is_busy = asked.map_err(|error| Self::awaiting(holder, &error))?;
            if is_busy {
                // The later of the two gives way, so that they do not wait for each other.
                store.intend_readmission(self.shard, net.me() < holder);
                return Err(Error::unavailable(format!("{holder} is readmitting its own files")));
            }
        }
        Ok(())
    }
}
