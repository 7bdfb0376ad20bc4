//! How far a store has erased a shard, and its part in the erasures of other holders.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tallyfold_model::{Attempt, Error, KeySet, NodeId, Result, Shard, Snapshot, Taken};
use tokio::{sync::oneshot, time::timeout};

use super::Store;
use crate::{
    erasure::{TrimCheck, TrimVerdict},
    erasure_progress::Erasure,
    peers::Peers,
    removed::Filter,
    shard_state::ShardState,
};

/// How long one call waits for what deletions have taken.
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

    /// Lets it write what releases before version 11 cannot read: the [date](crate::BatchCopy::last_deletion)
    /// of a trimmed batch, and pages of marks that begin within a snapshot.
    pub fn note_finalized(&self) {
        self.context.is_finalized.store(true, std::sync::atomic::Ordering::Relaxed);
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

    /// What the deletions of each of some snapshots have taken from a shard. It is `None` if that takes
    /// longer to find out, which then goes on.
    pub async fn taken(
        &self,
        shard: Shard,
        deletions: BTreeSet<Snapshot>,
    ) -> Result<Option<Vec<Option<Taken>>>> {
        let (local, reader) = (self.local(shard)?, self.local_reader(shard)?);
        let (filters, search) = {
            let known = &local.folder.shard_state.lock().removals;
            (Vec::from_iter(deletions.iter().map(|&at| known.filters_at(at))), known.search.clone())
        };
        if filters.iter().any(Vec::is_empty) || Some(&reader.through()) < deletions.last() {
            return Err(Error::unavailable(format!("{shard} has not caught up")));
        }
        let Ok(only_search) = search.try_lock_owned() else { return Ok(None) };
        let (table, (done, outcome)) = (local.folder.table()?, oneshot::channel());
        let taken_by = move |filter: &Arc<Filter>| match filter.taken.get() {
            Some(known) => Ok(known.clone()),
            None => reader.taken_by(filter, &table).inspect(|it| _ = filter.taken.set(it.clone())),
        };
        let search = move |_: &_| {
            let _only_search = only_search;
            let all = filters.iter().map(|together| {
                let each = together.iter().map(&taken_by).collect::<Result<Vec<_>>>()?;
                Ok(each.into_iter().flatten().reduce(Taken::hull))
            });
            drop(done.send(Error::instead_of_panic(|| all.collect())));
        };
        local.folder.context.host.clone().spawn(async move { local.io(search).await });
        timeout(PATIENCE, outcome).await.ok().and_then(|it| it.ok()).transpose()
    }

    /// The `cluster_by` values of some retracted batches, by the snapshots that saved and retracted them.
    pub async fn retracted_keys(
        &self,
        shard: Shard,
        lives: Vec<(Snapshot, Snapshot)>,
    ) -> Result<Vec<KeySet>> {
        let through = self.local_reader(shard)?.through();
        if lives.iter().any(|&(_, removed)| through < removed) {
            return Err(Error::unavailable(format!("{shard} has not caught up")));
        }
        self.local(shard)?
            .io(move |local| lives.iter().map(|it| local.retracted_keys(it.0, it.1)).collect())
            .await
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
