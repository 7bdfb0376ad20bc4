//! All the exceptions of some partitions, for a worker that has started or has missed some changes.
//!
//! The directory is not in the order of partitions, so a listing takes a pass over it. A replica makes one pass
//! at a time, for all the workers that have asked by then. Hundreds that start at once thus take a few passes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Error, KeyFingerprint, Owners, PartitionId, Result, Snapshot, TableId, Version,
};
use tokio::sync::oneshot;

use crate::{cluster::message, node::Node, rules::LogPosition, storage::View};

type Listed = Vec<(KeyFingerprint, Owners)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct ListExceptions {
    pub table: TableId,
    pub partitions: Vec<PartitionId>,
    /// Each key is listed as of this snapshot or a later one, up to the position in the reply.
    pub at_least: Snapshot,
}
message!(ListExceptions => (Listed, LogPosition), 179, Ledger, cancellable: true, {
    const SINCE: Version = Version::V12;
});

/// The requests that wait for the next pass.
#[derive(Default)]
pub(crate) struct Listings {
    waiting: Mutex<BTreeMap<TableId, Vec<Waiting>>>,
    passing: tokio::sync::Mutex<()>,
}

type Waiting = (Vec<PartitionId>, oneshot::Sender<Result<Listed>>);

pub(crate) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, ListExceptions { table, partitions, at_least }| async move {
        node.reached(at_least).await;
        let (tell, told) = oneshot::channel();
        node.listings.waiting.lock().entry(table).or_default().push((partitions, tell));
        // Others wait for the pass too, so it must outlast this call.
        node.host.spawn(pass(node.clone(), table));
        let listed = told.await.map_err(|_| Error::unavailable("this node is stopping"))??;
        Ok((listed, node.state(|state| state.timeline_ids.newest())))
    });
}

async fn pass(node: Arc<Node>, table: TableId) {
    let _turn = node.listings.passing.lock().await;
    let Some(waiting) = node.listings.waiting.lock().remove(&table) else { return };
    let wanted = BTreeSet::from_iter(waiting.iter().flat_map(|it| &it.0).copied());
    let read = move |view: &Arc<View>| {
        let mut lists = BTreeMap::from_iter(wanted.iter().map(|&it| (it, Listed::new())));
        view.exceptions(table, |key, owners| {
            for (_, owner) in owners.tenures() {
                if let Some(list) = lists.get_mut(&owner) {
                    list.push((key, owners.clone()));
                }
            }
        })?;
        Ok(lists)
    };
    let lists = node.read_at_length(node.furthest(), read).await;
    for (partitions, tell) in waiting {
        let own = |lists: &BTreeMap<_, Listed>| {
            partitions.iter().flat_map(|partition| &lists[partition]).cloned().collect()
        };
        tell.send(lists.as_ref().map(own).map_err(Error::clone)).ok();
    }
}
