//! What a worker tells the placement controller's survey about itself.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tallyfold_host::rest;
use tallyfold_model::{PartitionId, Result, Shard, Snapshot};
use tokio::time::{Instant, sleep};

use super::Replica;
use crate::controller::survey::{Fitness, Probe, Report};

/// A shard that is further behind with its corrections keeps queries waiting for too long.
const LONGEST_RESOLVER_LAG: Duration = Duration::from_secs(5);
const LIST_EVERY: Duration = Duration::from_secs(5);

impl Replica {
    /// The reply has no place for a [`Fitness`], so an unfit worker calls none of its partitions whole.
    pub(super) async fn report_briefly(self: Arc<Self>, Probe(duties): Probe) -> Result<Report> {
        let asked = Instant::now();
        let is_ready = || {
            let Fitness { is_checking_disk, is_resolving, .. } = self.fitness(&duties);
            let is_whole = |&(id, through): &(_, _)| {
                self.lacking(id, through) == Some(0)
                    && self.shards_of(id).into_iter().all(|shard| self.agrees(shard, through))
            };
            duties.iter().all(is_whole) && !(is_checking_disk || is_resolving)
        };
        while !is_ready() && asked.elapsed() < Probe::GRACE {
            sleep(Probe::GRACE / 10).await;
        }
        let (mut report, fitness) = self.report(&duties);
        if !fitness.disagreeing.is_empty() {
            report.lacking.fill(None);
        } else if fitness.is_checking_disk || fitness.is_resolving {
            report.lacking.iter_mut().for_each(|it| *it = it.filter(|&batches| batches > 0));
        }
        Ok(report)
    }

    pub(super) fn report(&self, duties: &[(PartitionId, Snapshot)]) -> (Report, Fitness) {
        let lacking = Vec::from_iter(duties.iter().map(|&(id, through)| self.lacking(id, through)));
        let short = duties.iter().zip(&lacking).filter(|(_, lacking)| **lacking != Some(0));
        let incomplete =
            short.flat_map(|(&(id, through), _)| self.incomplete(id, through)).collect();
        let shards = self.store.shards().into_iter();
        let unlistable = u64::from(self.unlistable.lock().is_some());
        let report = Report {
            lacking,
            incomplete,
            files_quarantined: shards.map(|it| self.store.files_quarantined(it)).sum::<u64>()
                + unlistable,
            is_disk_failing: self.disk.is_failing(),
            is_adrift: self.follower.is_adrift(),
            scheduling_lag: self.follower.scheduling_lag(),
            free_kib: self.disk.free_bytes().map(|bytes| bytes >> 10),
            used_kib: duties.iter().map(|&(id, _)| self.used_kib(id)).collect(),
        };
        (report, self.fitness(duties))
    }

    fn fitness(&self, duties: &[(PartitionId, Snapshot)]) -> Fitness {
        let (shards, layout) = (self.store.shards(), self.view.borrow().layout.clone());
        // A start and a move each begin an epoch, so what came before that is a backlog however new it is here.
        let epoch = |shard: Shard| {
            layout.partitions.get(&shard.partition).map_or(Snapshot::EMPTY, |it| it.epoch)
        };
        let is_resolving = |&shard: &Shard| {
            let due = self.store.followed(shard).min(epoch(shard));
            self.store.resolved(shard) < due
                || LONGEST_RESOLVER_LAG < self.store.resolver_lag(shard)
        };
        let own =
            shards.iter().copied().filter(|it| duties.iter().any(|duty| duty.0 == it.partition));
        let resolving = Vec::from_iter(own.clone().filter(is_resolving));
        resolving.iter().for_each(|&shard| self.store.hasten_resolver(shard));
        Fitness {
            is_checking_disk: !self.is_disk_checked.load(Relaxed)
                || own.clone().any(|shard| self.has_uncompared(shard, epoch(shard))),
            disagreeing: own.filter(|&shard| self.store.audited(shard).disagrees).collect(),
            is_resolving: !resolving.is_empty(),
            unopened: shards
                .iter()
                .find_map(|&shard| self.store.unopened(shard))
                .or_else(|| self.unlistable.lock().clone()),
        }
    }

    pub(super) async fn watch_for_unlistable(self: Arc<Self>) {
        loop {
            rest(LIST_EVERY).await;
            let mut found = None;
            for shard in self.store.shards() {
                found = found.or(self.store.unlistable(shard).await);
            }
            *self.unlistable.lock() = found;
        }
    }

    /// How much of the disk a partition takes.
    fn used_kib(&self, partition: PartitionId) -> u64 {
        let shards = self.store.shards().into_iter().filter(|shard| shard.partition == partition);
        shards.filter_map(|shard| Some(self.store.status(shard)?.disk_bytes)).sum::<u64>() >> 10
    }

    /// The shards of a partition that are known to lack a batch through that snapshot, or a manifest.
    fn incomplete(&self, partition: PartitionId, through: Snapshot) -> Vec<Shard> {
        let (shards, view) = (self.shards_of(partition).into_iter(), self.view.borrow());
        let lacks =
            |&it: &Shard| self.store.followed(it) < through || self.follower.lacks_manifests(it);
        match view.cursor.get(&partition).is_some_and(|&cursor| through <= cursor) {
            true => shards.filter(lacks).collect(),
            false => Vec::new(),
        }
    }

    fn shards_of(&self, partition: PartitionId) -> Vec<Shard> {
        let view = self.view.borrow();
        view.catalog.tables.keys().map(|&table| Shard { table, partition }).collect()
    }

    /// Zero only if every batch of the partition through that snapshot is held, and every manifest, and the ledger
    /// agrees that there are no others.
    fn lacking(&self, partition: PartitionId, through: Snapshot) -> Option<u64> {
        let announced = self.announced_at()?;
        let through = through.max(announced);
        if self.view.borrow().cursor.get(&partition).is_none_or(|&cursor| cursor < through) {
            self.follower.expect(through);
            return None;
        }
        let began = self.view.borrow().layout.partitions.get(&partition)?.epoch.max(announced);
        let shards = self.shards_of(partition);
        let agrees = |&it: &Shard| self.agrees(it, through) || self.has_just_agreed(it, began);
        let do_all_agree = shards.iter().all(agrees);
        let behind = shards.into_iter().filter(|&shard| self.store.followed(shard) < through);
        let lacking = |shard| Some(self.store.status(shard)?.lacking).filter(|&it| it > 0);
        let unlisted = self.follower.lacking_in_manifests(partition)?;
        let batches = behind.map(lacking).sum::<Option<u64>>()?.max(unlisted);
        (batches > 0 || do_all_agree).then_some(batches)
    }
}
