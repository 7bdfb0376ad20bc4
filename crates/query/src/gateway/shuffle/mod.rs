//! The way of a fragment whose groups are too many for one node.
//!
//! 1. Each partition is folded once, to its worker's disk, and tells only a sample of its keys.
//! 2. The samples cut the key space into slices that each fit in memory.
//! 3. Each slice is pulled from every partition, merged and finished, and the slices are streamed
//!    out in order: see `stream`.
//!
//! The terms are fixed at the start: the snapshot, and the version of each list of strays. Whichever
//! replica spills a piece, and however often, it then takes the same groups for private.

mod lease;
mod stream;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyfold_model::{Code, Error, NodeId, PartitionId, Result, Shard, Snapshot};

pub use self::lease::Lease;
use super::{
    OnUnreachable, Shared, Stats, directory::Directory, overtaken::without_conflict, run::Run,
    scope::Scope,
};
use crate::{
    messages::{
        Health, Piece, Privacy, Probe, RowWatermark, SpillGroups, SpillMetadata, Task, Wording,
    },
    plan::Plan,
    slice::{Sample, Slice},
    stream::Rows,
    tree::is_out_of_reach,
    tuning::shuffle::{FEWEST_SLICES, MOST_MERGERS, SLICES_FOR_LONG_CUTS},
};

struct Shuffle {
    gateway: Arc<Shared>,
    plan: Arc<Plan>,
    task: Task,
    snapshot: Snapshot,
    pieces: Vec<Piece>,
    lease: Lease,
    _directories: Vec<Arc<Directory>>,
    on_unreachable: OnUnreachable,
    stats: Stats,
    /// Those that have not failed yet.
    mergers: Mutex<Vec<NodeId>>,
    /// Held while lost pieces are spilled again, or every slice in flight would have that done.
    mending: tokio::sync::Mutex<()>,
}

impl Run<'_> {
    /// Returns once every partition is spilled or left out, so before the first row.
    pub async fn shuffled(&mut self, plan: &Arc<Plan>) -> Result<Rows> {
        loop {
            let scope = Scope::of(self, plan)?;
            match self.spill_all(plan, &scope).await {
                Ok(Some(rows)) => return Ok(rows),
                Err(error) if error.code != Code::Conflict || scope.directories.is_empty() => {
                    return Err(error);
                }
                // Some partition's values could not be counted, or a directory has been given up.
                _ => {}
            }
        }
    }

    /// The same, but it takes any encoded regrouping, and applies that to the groups.
    pub async fn shuffled_or_regrouped(
        &mut self,
        plan: &Arc<Plan>,
        regrouping: &mut Option<Bytes>,
    ) -> Result<Rows> {
        let planner = &self.gateway.planner;
        let Some(regrouping) = regrouping.take() else {
            return self.shuffled(plan).await;
        };
        let plan = Plan::compile(planner, plan.table.clone(), plan.fragment.clone())?;
        self.stats.costs().is_regrouped = true;
        self.shuffled(&Arc::new(plan.regrouped(planner, regrouping)?)).await
    }

    async fn spill_all(&mut self, plan: &Arc<Plan>, scope: &Scope) -> Result<Option<Rows>> {
        let gateway = self.gateway;
        let unreached = scope.refresh_directory(gateway, |_, _| true, &self.stats).await?;
        if !unreached.is_empty() {
            return self.react(unreached).await.map(|()| None);
        }
        let (origin, table, privacy) = (gateway.origin, plan.table.id, scope.privacy());
        let fragment = match &plan.regrouping {
            Some(it) => Wording::Regrouped(plan.encoded.clone(), it.encoded.clone()),
            None if plan.counts_last_key => Wording::Counted(plan.encoded.clone()),
            None => Wording::Spelled(plan.encoded.clone()),
        };
        let mut shuffle = Shuffle {
            gateway: gateway.clone(),
            plan: plan.clone(),
            task: Task {
                origin,
                serial: self.stats.query().serial,
                may_cache: self.may_cache,
                table,
                watermark: RowWatermark::of(&plan.table),
                erased: self.check_readable(plan)?,
                fragment,
                privacy,
                extensions: Vec::new(),
            },
            snapshot: self.snapshot,
            pieces: scope.pieces(&BTreeMap::new()),
            lease: Lease::take(&gateway.tree, self.deadline),
            _directories: gateway.directories.pin(&scope.directories),
            on_unreachable: self.on_unreachable,
            stats: self.stats.clone(),
            mergers: Mutex::default(),
            mending: Default::default(),
        };
        self.check_readable(plan)?;
        let (mut samples, mut lacking) = (Vec::new(), shuffle.partitions());
        while !lacking.is_empty() {
            let unreached = shuffle
                .spill_groups(&shuffle.task, shuffle.pieces_of(&lacking), &mut samples)
                .await;
            let unreached = unreached.inspect_err(|it| scope.heed(gateway, plan, it))?;
            lacking = unreached.iter().map(|(partition, _)| *partition).collect();
            if !unreached.is_empty() {
                self.react(unreached).await?;
            }
            lacking.retain(|partition| !self.left_out.contains(partition));
        }
        shuffle.pieces.retain(|piece| !self.left_out.contains(&piece.partition));
        self.counted.extend(shuffle.partitions());
        let slices = shuffle.cut(&samples);
        self.stats.costs().slices += slices.len();
        Ok(Some(stream::rows(shuffle, slices, self.deadline)))
    }
}

impl Shuffle {
    fn partitions(&self) -> Vec<PartitionId> {
        self.pieces.iter().map(|piece| piece.partition).collect()
    }

    fn pieces_of(&self, partitions: &[PartitionId]) -> Vec<Piece> {
        self.pieces.iter().filter(|piece| partitions.contains(&piece.partition)).cloned().collect()
    }

    /// Has some partitions spilled, and returns those that are out of reach.
    async fn spill_groups(
        &self,
        task: &Task,
        pieces: Vec<Piece>,
        all_samples: &mut Vec<Sample>,
    ) -> Result<Vec<(PartitionId, Error)>> {
        let (Shared { tree, ledger, .. }, mut unreached) = (&*self.gateway, Vec::new());
        let layout = &ledger.layout();
        let spill_groups = |piece: Piece| async move {
            let (partition, through) = (piece.partition, piece.span.through);
            let shard = Shard { table: task.table, partition };
            let spill_groups = SpillGroups(self.lease.ticket, task.clone(), piece);
            (partition, tree.ask_holder(layout, shard, through, &spill_groups).await)
        };
        let mut asked: FuturesUnordered<_> = pieces.into_iter().map(spill_groups).collect();
        while let Some((partition, outcome)) = asked.next().await {
            match outcome {
                Ok((SpillMetadata { mut samples, rows_scanned }, edge)) => {
                    self.lease.holders.lock().insert(partition, edge.child);
                    self.stats.costs().note_round(vec![edge], rows_scanned, 0);
                    let extra_bytes = all_samples.iter().chain(&samples).map(Sample::extra_bytes);
                    if extra_bytes.sum::<usize>() > SLICES_FOR_LONG_CUTS * tree.config.slice_bytes {
                        samples.iter_mut().for_each(Sample::drop_extra_bytes);
                    }
                    all_samples.extend(samples);
                }
                Err(error) if is_out_of_reach(&error) => unreached.push((partition, error)),
                Err(error) => return Err(error),
            }
        }
        Ok(unreached)
    }

    /// Chooses the mergers, and the same number of slices for each.
    fn cut(&mut self, samples: &[Sample]) -> Vec<Slice> {
        let (Shared { tree, ledger, .. }, mergers) = (&*self.gateway, self.mergers.get_mut());
        let (layout, me) = (ledger.layout(), tree.hedger.me());
        let near = layout.members.values().filter(|member| {
            member.roles.worker && member.id != me && Some(&*member.site) == layout.site(me)
        });
        mergers.extend(near.map(|member| member.id));
        mergers.retain(|&node| tree.hedger.health(node, Probe(None)) == Health::Fit);
        mergers.sort_by_cached_key(|_| tree.host.random());
        // A lone partition finishes its groups itself.
        mergers.truncate(if self.task.privacy == Privacy::Alone { 0 } else { MOST_MERGERS });

        let fitting = Sample::total_bytes(samples).div_ceil(tree.config.slice_bytes as u64);
        let count = (fitting as u32 as usize).max(FEWEST_SLICES);
        // Without `GROUP BY` there is a row even for no rows, and each slice would give it.
        let count = match self.plan.has_group_by() {
            true => count.next_multiple_of(mergers.len().max(1)),
            false => 1,
        };
        Slice::tile(samples, count)
    }

    /// Has partitions spilled again, unless that has been done since they were found to be lost.
    async fn mend(&self, lost: &[(PartitionId, NodeId)]) -> Result<()> {
        let _mending = self.mending.lock().await;
        let holders = self.lease.holders.lock().clone();
        let still = lost.iter().filter(|(partition, holder)| holders[partition] == *holder);
        let still: Vec<_> = still.map(|(partition, _)| *partition).collect();
        let (mut task, mut pieces) = (self.task.clone(), self.pieces_of(&still));
        self.gateway.renew_terms(&self.plan, self.snapshot, &mut task, &mut pieces)?;
        let unreached =
            self.spill_groups(&task, pieces, &mut Vec::new()).await.map_err(without_conflict);
        match unreached?.first() {
            // Rows have gone out already, so it is too late to do without the partition.
            Some((partition, why)) if self.on_unreachable != OnUnreachable::Wait => {
                Err(Error::unavailable(format!("partition {partition} is out of reach ({why})")))
            }
            _ => Ok(()),
        }
    }
}
