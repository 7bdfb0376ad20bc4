//! Which directories a gateway keeps, and which of them a query is given.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{Code, Error, Placement, Result, Snapshot, Table, TableId};
use tallyfold_summary::Kind;

use super::{Directory, register::Register, total_rows};
use crate::{
    fingerprint,
    fold::identifying_column,
    messages::Strays,
    plan::Plan,
    tuning::directory::{LEAST_SHARE_OF_ROWS, MOST_DIRECTORIES_PER_QUERY},
};

/// All of one gateway's directories.
pub struct Directories {
    ledger: Ledger,
    kept: Mutex<Kept>,
    /// For each table, the last removal whose keys have been erased. Whoever writes to the disk holds it.
    pub(super) erased: tokio::sync::Mutex<BTreeMap<TableId, Snapshot>>,
    /// Lookups have one directory made at a time.
    pub(super) sampling: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Kept {
    by_column: BTreeMap<(TableId, usize), Slot>,
    made: u32,
}

enum Slot {
    InUse(Arc<Directory>),
    /// When the table had this many rows. It is tried again once they have doubled.
    GivenUp(u64),
}

impl Slot {
    fn directory(&self) -> Option<&Arc<Directory>> {
        match self {
            Self::InUse(directory) => Some(directory),
            Self::GivenUp(_) => None,
        }
    }
}

impl Directories {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, kept: <_>::default(), erased: <_>::default(), sampling: <_>::default() }
    }

    /// The directories that could spare a query some bytes. `shards` are all of its table's.
    pub fn for_plan(&self, plan: &Plan, shards: &[ShardStatus]) -> Vec<Arc<Directory>> {
        let table = &plan.table;
        let share = |shard: &ShardStatus| plan.region.rows_in(shard) / shard.rows as f64;
        let is_broad = shards.iter().any(|shard| share(shard) >= LEAST_SHARE_OF_ROWS);
        let grouping = plan.groups().map(|groups| &groups.grouping);
        let keys = grouping.into_iter().flat_map(|grouping| &grouping.keys);
        let partitioning = plan.stream().into_iter().flat_map(|stream| &stream.partition_columns);
        let keys = keys
            .filter_map(|key| identifying_column(key, &table.spec))
            .chain(partitioning.map(|&(column, _)| column));
        let is_free = |it| Some(it) == table.spec.cluster_by || self.is_proven_by_claims(table, it);
        let keys = keys.map(|column| (column, is_broad || is_free(column)));
        // A sketch is smaller than a directory refresh, so only a rollup's standing need pays for
        // one.
        let counts = grouping.into_iter().flat_map(|grouping| &grouping.needs).filter_map(|need| {
            Some((need.counted_column(&table.spec)?, is_broad && need.kind == Kind::DistinctValues))
        });
        let wanted = keys
            .chain(counts)
            .filter_map(|(column, may_make)| self.get(table, column, shards, may_make));
        let by_id: BTreeMap<_, _> =
            wanted.take(MOST_DIRECTORIES_PER_QUERY).map(|it| (it.id, it)).collect();
        by_id.into_values().collect()
    }

    /// What holds now has held at every earlier snapshot.
    fn is_proven_by_claims(&self, table: &Table, column: usize) -> bool {
        table.spec.series_key().is_some_and(|key| key == [column])
            && self.ledger.has_sole_owners(table.id)
    }

    pub fn get(
        &self,
        table: &Table,
        column: usize,
        shards: &[ShardStatus],
        may_make: bool,
    ) -> Option<Arc<Directory>> {
        let Kept { by_column, made } = &mut *self.kept.lock();
        let last_correction = table.last_correction();
        let is_by_claims = self.is_proven_by_claims(table, column);
        let is_void = |slot: &Slot| {
            slot.directory().is_some_and(|it| {
                it.last_correction < last_correction || it.is_by_claims && !is_by_claims
            })
        };
        let directory = match by_column.get(&(table.id, column)).filter(|slot| !is_void(slot)) {
            Some(Slot::InUse(directory)) if may_make || directory.is_filled.load(Relaxed) => {
                directory.clone()
            }
            Some(Slot::InUse(_)) => return None,
            Some(Slot::GivenUp(rows)) if total_rows(shards) < rows * 2 => return None,
            _ if !may_make => return None,
            _ if !is_by_claims && table.spec.placement == Placement::Scattered => return None,
            slot => {
                *made += 1;
                let directory =
                    Directory::new(*made, table.id, last_correction, column, Register::default());
                let directory = Arc::new(Directory { is_by_claims, ..directory });
                if slot.is_some() {
                    directory.ignore_disk();
                }
                by_column.insert((table.id, column), Slot::InUse(directory.clone()));
                directory
            }
        };
        if directory.is_by_claims || Some(column) == table.spec.cluster_by {
            directory.read_ledger(shards);
        }
        Some(directory)
    }

    /// Whether a column's directory is filled, or has been given up for now.
    pub(super) fn has_tried(&self, table: TableId, column: usize, shards: &[ShardStatus]) -> bool {
        self.kept.lock().by_column.get(&(table, column)).is_some_and(|slot| match slot {
            Slot::InUse(directory) => directory.is_filled.load(Relaxed),
            Slot::GivenUp(rows) => total_rows(shards) < rows * 2,
        })
    }

    pub fn give_up(&self, directory: &Directory, shards: &[ShardStatus]) {
        self.set_slot(directory, Slot::GivenUp(total_rows(shards).max(1)));
    }

    pub(super) fn in_use(&self) -> Vec<Arc<Directory>> {
        self.kept.lock().by_column.values().filter_map(Slot::directory).cloned().collect()
    }

    /// An empty directory of the same column, which takes nothing from the disk.
    pub(super) fn successor(&self, old: &Directory) -> Arc<Directory> {
        let made = &mut self.kept.lock().made;
        *made += 1;
        let new =
            Directory::new(*made, old.table, old.last_correction, old.column, Register::default());
        new.ignore_disk();
        Arc::new(new)
    }

    /// Says whether the old one was still in use.
    pub(super) fn replace(&self, old: &Directory, new: &Arc<Directory>) -> bool {
        self.set_slot(old, Slot::InUse(new.clone()))
    }

    /// Does nothing if the directory has been replaced or given up meanwhile.
    fn set_slot(&self, of: &Directory, new: Slot) -> bool {
        let by_column = &mut self.kept.lock().by_column;
        let slot = by_column.get_mut(&(of.table, of.column));
        let slot = slot.filter(|slot| slot.directory().is_some_and(|it| it.id == of.id));
        slot.map(|slot| *slot = new).is_some()
    }

    pub fn retain(&self, exists: impl Fn(TableId) -> bool) {
        self.kept.lock().by_column.retain(|&(table, _), _| exists(table));
    }

    /// A worker's request for its list.
    pub fn strays(&self, Strays { directory, partition, from, .. }: Strays) -> Result<Bytes> {
        let found = self.in_use().into_iter().find(|kept| kept.id == directory);
        let found =
            found.ok_or_else(|| Error::new(Code::Conflict, "a directory has been given up"))?;
        Ok(fingerprint::encode(
            found.register.lock().strays(partition).iter().copied().skip(from as usize),
        ))
    }
}
