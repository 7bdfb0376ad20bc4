//! How far a store has erased a shard, and its part in the erasures of other holders.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tallyfold_model::{Attempt, Error, KeySet, NodeId, RemovalId, Result, Shard, Snapshot, Taken};
use tokio::{sync::oneshot, time::timeout};

use super::Store;
use crate::{
    erasure::{TrimCheck, TrimVerdict},
    erasure_progress::Erasure,
    peers::Peers,
    shard::LocalShard,
    shard_state::ShardState,
};

/// How long one call waits for what removals have taken.
const PATIENCE: Duration = Duration::from_millis(400);

impl Store {
    /// How far a shard's rows have been erased here.
    pub fn erasure(&self, shard: Shard) -> Erasure {
        self.inspect(shard, ShardState::erasure).unwrap_or_default()
    }

    /// The last removal whose rows a shard's files may lack. This is known without hearing the ledger.
    pub fn trimmed_through(&self, shard: Shard) -> Snapshot {
        self.local(shard).map(|local| local.notice.erasing()).unwrap_or_default()
    }

    /// The last of those removals that may have left a batch some of its rows, and a digest without a
    /// [date](crate::BatchCopy::last_deletion).
    pub fn last_undated_deletion(&self, shard: Shard) -> Snapshot {
        self.local(shard).map(|local| local.notice.last_undated_deletion()).unwrap_or_default()
    }

    /// Takes in how far each of the ledger's timelines had come at the last removal that is to be
    /// erased, before the order itself.
    pub fn note_timeline_ids(&self, shard: Shard, timeline_ids: BTreeMap<u32, Snapshot>) {
        self.make(shard).local.notice.note_ordered(timeline_ids);
    }

    /// How far each timeline had come, by a shard's files, at the last removal that it was told to
    /// erase.
    pub fn timeline_ids(&self, shard: Shard) -> BTreeMap<u32, Snapshot> {
        self.local(shard).map(|local| local.notice.timeline_ids()).unwrap_or_default()
    }

    /// The snapshot through which no file of a shard has a removed row, its summaries included.
    pub fn erased(&self, shard: Shard) -> Snapshot {
        let Ok(folder) = self.folder(shard) else { return Snapshot::EMPTY };
        let erased = folder.shard_state.lock().erased_on_disk();
        match folder.key_columns() {
            Ok(Some(_)) => erased.min(folder.superseded.erased_on_disk()),
            _ => erased,
        }
    }

    /// The `cluster_by` values that remain in the batches from before a removal, and perhaps some of
    /// later batches. It fails unless the shard has erased that removal, and holds all those batches.
    pub async fn remaining_keys(&self, shard: Shard, erased: Snapshot) -> Result<KeySet> {
        self.local(shard)?.io(move |local| local.remaining_keys(erased)).await
    }

    /// What each of some removals takes from a shard, or `None` if this replica cannot tell for now. Those are
    /// left out that take longer to find out, which then goes on.
    pub async fn taken(
        &self,
        shard: Shard,
        mut removals: BTreeSet<RemovalId>,
    ) -> Result<Option<BTreeMap<RemovalId, Option<Taken>>>> {
        let (Ok(local), Ok(reader)) = (self.local(shard), self.local_reader(shard)) else {
            return Ok(None);
        };
        removals.retain(|&it| it.at <= reader.through() && local.has_rows_of(it));
        if removals.is_empty() {
            return Ok(None);
        }
        let search = local.folder.shard_state.lock().removals.search.clone();
        if let Ok(only_search) = search.try_lock_owned() {
            let (searched, wanted, (done, outcome)) =
                (local.clone(), removals.clone(), oneshot::channel());
            let search = move |local: &Arc<LocalShard>| {
                let state = &local.folder.shard_state;
                let find = |removal| {
                    let taken = local.taken_by(&reader, removal)?;
                    state.lock().removals.taken.insert(removal, taken);
                    Ok(())
                };
                let mut unknown =
                    wanted.into_iter().filter(|it| !state.lock().removals.taken.contains_key(it));
                let outcome = Error::instead_of_panic(|| unknown.try_for_each(find));
                drop(only_search);
                drop(done.send(outcome));
            };
            local.folder.context.host.spawn(async move { searched.io(search).await });
            timeout(PATIENCE, outcome).await.ok().and_then(|it| it.ok()).transpose()?;
        }
        let known = &local.folder.shard_state.lock().removals.taken;
        Ok(Some(removals.iter().filter_map(|it| Some((*it, known.get(it)?.clone()))).collect()))
    }

    /// Lets a shard's erasure end without waiting for some uncommitted copies. They are of
    /// transactions that were open after it began, so none of their rows is among those that it takes.
    pub fn excuse(&self, shard: Shard, is_staged: impl Fn(Attempt) -> bool) {
        if let Ok(folder) = self.folder(shard) {
            folder.shard_state.lock().erasure.excuse(is_staged);
        }
    }

    /// Works towards a log without the copies that are dead by now, or are uncommitted and die later. It must be
    /// called until it is done, and gives the last `goal` for which it is.
    pub fn purge_log(&self, shard: Shard, goal: Snapshot) -> Snapshot {
        let Ok(folder) = self.folder(shard) else { return Snapshot::EMPTY };
        let purged = folder.shard_state.lock().purge_log(goal);
        if purged < goal {
            folder.may_need_maintenance.notify_one();
        }
        purged
    }

    /// Whether what is read from a shard now would suit a node whose own erasure has come so far.
    pub fn suits(&self, shard: Shard, caller: Erasure) -> bool {
        self.inspect(shard, |shard_state| shard_state.suits(caller)).unwrap_or_default()
    }

    /// Has each erasure checked by other holders from now on. Without any, the store is a sole replica.
    pub fn agree_with(&self, peers: Box<dyn Peers>) {
        self.peers.get_or_init(|| peers);
    }

    /// Takes one step in the check of another holder's erasure.
    pub async fn check_trim(&self, peer: NodeId, check: TrimCheck) -> Result<TrimVerdict> {
        let open = self.find(check.shard())?;
        open.plans_for_peers.check(&open.local, peer, check).await
    }
}
