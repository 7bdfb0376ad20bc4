//! Has workers keep what they spilled for as long as a shuffle or a cursor lives, and no longer.

use std::{collections::BTreeMap, collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use parking_lot::Mutex;
use tallyfold_model::{NodeId, PartitionId};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    messages::{Keep, LEASE, Probe, Ticket},
    tree::Tree,
};

/// Renewed until it is dropped, or the query's time is up.
pub struct Lease {
    pub ticket: Ticket,
    /// Who has each partition spilled.
    pub holders: Arc<Mutex<BTreeMap<PartitionId, NodeId>>>,
    _alive: oneshot::Sender<()>,
}

impl Lease {
    pub fn take(tree: &Tree, deadline: Instant) -> Self {
        let (_alive, dropped) = oneshot::channel();
        let lease =
            Self { ticket: tree.host.random().to_le_bytes(), holders: Arc::default(), _alive };
        let (hedger, ticket, holders) = (tree.hedger.clone(), lease.ticket, lease.holders.clone());
        tree.host.spawn(async move {
            // One that does not hear this lets go by itself, and is found out when it is next asked.
            let tell =
                |is_wanted| {
                    let nodes: BTreeSet<NodeId> = holders.lock().values().copied().collect();
                    let (hedger, keep) = (&hedger, Keep { ticket, is_wanted });
                    join_all(nodes.into_iter().map(move |node| async move {
                        hedger.call(&[node], &keep, Probe(None)).await
                    }))
                };
            let renew = async {
                loop {
                    sleep(LEASE / 4).await;
                    tell(true).await;
                }
            };
            tokio::select! {
                biased;
                _ = dropped => {}
                () = sleep_until(deadline) => {}
                _ = renew => {}
            }
            tell(false).await;
        });
        lease
    }
}
