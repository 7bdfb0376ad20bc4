//! Deletes what no reader can see any more: the records of sealed and of expired batches, expired
//! epochs, and all of a dropped table.
//!
//! A replay of the log looks for duplicates among the records of its own time. So a sweep goes by a
//! view that has been made a checkpoint, before which no replay starts. A sealed record goes in the
//! same write that enters its identity in the filter, so a look-up finds the one or the other.

use std::collections::BTreeMap;

use tallyfold_model::{PartitionId, Result, Shard, Snapshot, Span, TableId, Tombstone};

use super::{
    View, Writes,
    identities::{FOLDED_FOR_EACH_NEW, Whereabouts},
    keys,
    keys::Keyed,
    records,
};
use crate::{ShardStatus, rules::Record};

/// So many records go in one write.
const PAGE_RECORDS: usize = 8192;
/// About how many records one checkpoint deletes. The next one goes on.
const BUDGET_RECORDS: usize = 32 * PAGE_RECORDS;
/// About how many blocks of the filter it folds, which is as many as those records can call for.
const BUDGET_BLOCKS: usize = FOLDED_FOR_EACH_NEW * BUDGET_RECORDS;

/// How far sweeping has come in this incarnation.
#[derive(Default)]
pub(super) struct Sweeper {
    /// The index that the progress is about. Another replica's may not have been swept as far.
    generation: u64,
    tables: BTreeMap<TableId, TableProgress>,
}

#[derive(Default)]
struct TableProgress {
    shards: BTreeMap<PartitionId, ShardProgress>,
    /// How far the filter's cursor is due to move, in blocks.
    blocks_to_fold: usize,
}

#[derive(Default)]
struct ShardProgress {
    /// The last expiry after which it was swept.
    expiry: Snapshot,
    /// The same of its tombstones.
    tombstone_expiry: Snapshot,
    /// The snapshot through which its records are gone.
    sealed: Snapshot,
    /// The snapshot through which its epochs have been outlined.
    outlined: Snapshot,
    /// The spans of its sealed epochs that have not expired, in order. Those that touch are one.
    live: Vec<Span>,
}

impl Sweeper {
    /// Says whether nothing is left to delete.
    pub fn sweep(
        &mut self,
        view: &View,
        detailed_batches: u64,
        outlinable: Snapshot,
    ) -> Result<bool> {
        if self.generation != view.generation {
            *self = Self { generation: view.generation, ..Self::default() };
        }
        let state = &view.head.state;
        let mut budget = BUDGET_RECORDS;
        for table in state.definitions.unused_table_ids() {
            let pairs = view.index.range(keys::of_table(table)).take(budget);
            let writes: Writes = pairs.map(|pair| Ok((pair?.0, None))).collect::<Result<_>>()?;
            budget -= writes.len();
            view.index.write(writes)?;
        }
        self.tables.retain(|table, _| state.shards.0.contains_key(table));
        let mut is_folded = true;
        let sealed_shards: usize = state.seals.0.values().map(|table| table.shards.len()).sum();
        let detailed_batches = detailed_batches / sealed_shards.max(1) as u64;
        for (&table, statuses) in &state.shards.0 {
            let progress = self.tables.entry(table).or_default();
            for (&partition, status) in statuses.iter() {
                let shard = Shard { table, partition };
                let own = progress.shards.entry(partition).or_default();
                let mut job = ShardSweep { view, shard, progress: own, budget: &mut budget };
                progress.blocks_to_fold += job.delete_expired(status)?;
                progress.blocks_to_fold += job.delete_sealed()? * FOLDED_FOR_EACH_NEW;
                job.delete_expired_tombstones()?;
                job.note_live_epochs()?;
                let span = Span { after: own.outlined, through: outlinable };
                own.outlined = view.outline_epochs(shard, span, detailed_batches, &mut budget)?;
            }
            let blocks = progress.blocks_to_fold.min(BUDGET_BLOCKS);
            view.identities(table).fold(blocks, |it| progress.may_have_batches(it))?;
            progress.blocks_to_fold -= blocks;
            is_folded &= progress.blocks_to_fold == 0;
        }
        Ok(budget > 0 && is_folded)
    }
}

impl TableProgress {
    fn may_have_batches(&self, Whereabouts { partition, span }: Whereabouts) -> bool {
        let overlaps = |ShardProgress { live, .. }: &ShardProgress| {
            let next = live.get(live.partition_point(|it| it.through <= span.after));
            next.is_some_and(|next| next.after < span.through)
        };
        match partition {
            Some(partition) => self.shards.get(&partition).is_some_and(overlaps),
            None => self.shards.values().any(overlaps),
        }
    }
}

struct ShardSweep<'a> {
    view: &'a View,
    shard: Shard,
    progress: &'a mut ShardProgress,
    budget: &'a mut usize,
}

impl ShardSweep<'_> {
    /// Says how many sealed batches have gone. The records of an epoch that is closed and not yet
    /// sealed stay, since its manifest is made from them.
    fn delete_expired(&mut self, status: &ShardStatus) -> Result<usize> {
        let Self { view, shard, .. } = *self;
        if self.progress.expiry >= status.ages.last_expiry || *self.budget == 0 {
            return Ok(0);
        }
        let watermarks = view.head.state.definitions.watermarks(shard.table);
        let closed = view.head.state.seals.of(shard).closed;
        let open = view.records(shard, Span { after: closed, through: status.ages.expired.last });
        let is_live = |record: &Record| !watermarks.have_passed(&record.entry);
        let mut expired = open.filter(|record| !record.as_ref().is_ok_and(is_live)).fuse();
        while let page @ [_, ..] = &self.next_page(&mut expired)?[..] {
            view.index.write(self.deletions(page))?;
        }

        let mut writes = Writes::new();
        let mut batches = 0;
        for epoch in view.all_epochs(shard, Snapshot::EMPTY) {
            let epoch = epoch?;
            if status.ages.expired.last <= epoch.span.after {
                break;
            } else if epoch.is_below(watermarks.of(epoch.span.through)) {
                writes.insert(keys::outline(shard, epoch.span.through), None);
                writes.insert(keys::epoch(shard, epoch.span.through), None);
                writes.insert(keys::timeline(shard, epoch.span.through), None);
                writes.insert(keys::resealing(shard, epoch.span.through), None);
                batches += epoch.batches as usize;
            }
        }
        view.index.write(writes)?;
        self.progress.live.clear();
        if *self.budget > 0 {
            self.progress.expiry = status.ages.last_expiry;
        }
        Ok(batches)
    }

    fn delete_expired_tombstones(&mut self) -> Result<()> {
        let Self { view, shard, .. } = *self;
        let Some(ShardStatus { ages, .. }) = view.head.state.retracted.of(shard) else {
            return Ok(());
        };
        if self.progress.tombstone_expiry >= ages.last_expiry {
            return Ok(());
        }
        let watermarks = view.head.state.definitions.watermarks(shard.table);
        let is_live = |record: &Record<Tombstone>| {
            !watermarks.of(record.entry.saved_at).is_above(record.entry.times)
        };
        let all = view.sequence(shard, Span::through(ages.expired.last));
        let mut expired = all.filter(|record| !record.as_ref().is_ok_and(is_live)).fuse();
        while let page @ [_, ..] = &self.next_page(&mut expired)?[..] {
            view.index.write(self.deletions(page))?;
        }
        if *self.budget > 0 {
            self.progress.tombstone_expiry = ages.last_expiry;
        }
        Ok(())
    }

    /// Says how many blocks of the filter it has written.
    fn delete_sealed(&mut self) -> Result<usize> {
        let Self { view, shard, .. } = *self;
        let sealed = view.head.state.seals.of(shard).sealed;
        if self.progress.sealed >= sealed {
            return Ok(0);
        }
        let watermarks = view.head.state.definitions.watermarks(shard.table);
        let span = Span { after: self.progress.sealed, through: sealed };
        let mut records = view.records(shard, span).fuse();
        let mut blocks = 0;
        while let page @ [_, ..] = &self.next_page(&mut records)?[..] {
            let mut writes = self.deletions(page);
            let live = page.iter().filter(|record| !watermarks.have_passed(&record.entry));
            blocks += view.identities(shard.table).add(shard, live, &mut writes)?;
            view.index.write(writes)?;
        }
        if *self.budget > 0 {
            self.progress.sealed = sealed;
        }
        Ok(blocks)
    }

    fn note_live_epochs(&mut self) -> Result<()> {
        let live = &mut self.progress.live;
        let after = live.last().map_or(Snapshot::EMPTY, |last| last.through);
        for epoch in
            self.view.sealed_epochs(self.shard, Span { after, through: Snapshot(u64::MAX) })
        {
            let span = epoch?.span;
            match live.last_mut().filter(|last| last.through == span.after) {
                Some(last) => last.through = span.through,
                None => live.push(span),
            }
        }
        Ok(())
    }

    /// The next records, as far as the budget allows.
    fn next_page<R>(&mut self, records: impl Iterator<Item = Result<R>>) -> Result<Vec<R>> {
        let page: Vec<_> = records.take(PAGE_RECORDS.min(*self.budget)).collect::<Result<_>>()?;
        *self.budget -= page.len();
        Ok(page)
    }

    fn deletions<E: Keyed>(&self, records: &[Record<E>]) -> Writes {
        let keys = records.iter().flat_map(|record| records::keys_of(self.shard, record));
        keys.map(|key| (key, None)).collect()
    }
}
