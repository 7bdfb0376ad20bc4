//! Key directories: proof that a value is held by one partition only.
//!
//! A meter nearly always reports through one collector, and so lives in one partition. But some
//! roam, and an engine that *assumes* they do not gives wrong answers. So each gateway keeps, for
//! the columns that matter, a register of which partition holds which value. Those held by more than
//! one are *strays*, and all others are *private*: a group with a private key is finished where it
//! is, and private values are counted where they are.
//!
//! "Private" is proven only once every partition asked has registered all that it was asked about.
//! Workers say in their replies when they have not, and the gateway then takes a directory refresh
//! of those and asks again. Each value crosses the network once, and is `stored` for the next
//! start. A directory can always be made again.

pub mod maintenance;
mod register;
mod stored;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{
    Code, Error, KeySet, PartitionId, Placement, Result, Shard, Snapshot, Span, Table, TableId,
};
use tallyfold_summary::Kind;
use tokio::sync::OnceCell;

use self::{register::Register, stored::Manifest};
use super::Stats;
use crate::{
    error::contained,
    fingerprint,
    fold::identifying_column,
    messages::{DirectoryRefresh, Strays},
    plan::Plan,
    tree::{Tree, is_out_of_reach},
    tuning::directory::{
        DIRECTORY_REFRESHES_AT_ONCE, LARGE_DIRECTORY_REFRESH_BYTES, LEAST_SHARE_OF_ROWS,
        MOST_DIRECTORIES_PER_QUERY, MOST_TRIED, TRIAL_FROM_ROWS,
    },
};

pub struct Directory {
    pub id: u32,
    pub column: usize,
    table: TableId,
    /// The table's last correction when this was begun. After another, the directory may lack a key.
    last_correction: Option<Snapshot>,
    pub register: Mutex<Register>,
    /// One directory refresh at a time, or every waiting query would take its own.
    counting: tokio::sync::Mutex<()>,
    /// What the disk has of it. That is read before the first directory refresh.
    stored: OnceCell<Mutex<Manifest>>,
    /// Whether a directory refresh has ever come to its end. The first may wait for workers to read
    /// their whole history, and only a query that would make the directory itself waits with it.
    is_filled: AtomicBool,
}

impl Directory {
    fn new(
        id: u32,
        table: TableId,
        last_correction: Option<Snapshot>,
        column: usize,
        register: Register,
    ) -> Arc<Self> {
        Arc::new(Self {
            id,
            column,
            table,
            last_correction,
            register: register.into(),
            counting: Default::default(),
            stored: OnceCell::new(),
            is_filled: AtomicBool::new(false),
        })
    }

    /// Whether a partition has never registered, so that asking it first would be wasted.
    pub fn lacks(&self, partition: PartitionId) -> bool {
        self.register.lock().registered(partition) == Snapshot::EMPTY
    }

    /// Registers the values of those shards that have changed since they last did. Returns those
    /// that are out of reach, and fails with `Conflict` if the directory is not worth keeping.
    pub async fn refresh_directory(
        self: &Arc<Self>,
        tree: &Tree,
        ledger: &Ledger,
        shards: &[&ShardStatus],
        stats: &Stats,
    ) -> Result<Vec<(PartitionId, Error)>> {
        let unreached = self.count_those_behind(tree, ledger, shards, stats).boxed().await?;
        self.is_filled.fetch_or(!shards.is_empty(), Relaxed);
        Ok(unreached)
    }

    async fn count_those_behind(
        self: &Arc<Self>,
        tree: &Tree,
        ledger: &Ledger,
        shards: &[&ShardStatus],
        stats: &Stats,
    ) -> Result<Vec<(PartitionId, Error)>> {
        let is_behind =
            |shard: &&ShardStatus| self.register.lock().registered(shard.partition) < shard.changed;
        if !shards.iter().any(is_behind) {
            return Ok(Vec::new());
        }
        let _counting = self.counting.lock().await;
        let restore = async || contained(self.restore(&tree.host)).await.unwrap_or_default().into();
        self.stored.get_or_init(restore).await;
        let behind: Vec<ShardStatus> = shards.iter().copied().filter(is_behind).cloned().collect();
        let is_large = behind.iter().any(|shard| shard.rows >= TRIAL_FROM_ROWS);
        if is_large && behind.len() > 1 && self.register.lock().counts().0 == 0 {
            let trial = Self::new(
                self.id,
                self.table,
                self.last_correction,
                self.column,
                Register::trial(),
            );
            let some = behind.iter().step_by(behind.len().div_ceil(MOST_TRIED)).cloned().collect();
            let unreached = trial.count_all(tree, ledger, some, stats).await?;
            if !unreached.is_empty() {
                return Ok(unreached);
            }
        }
        self.count_all(tree, ledger, behind, stats).await
    }

    async fn count_all(
        self: &Arc<Self>,
        tree: &Tree,
        ledger: &Ledger,
        shards: Vec<ShardStatus>,
        stats: &Stats,
    ) -> Result<Vec<(PartitionId, Error)>> {
        let count = |shard: ShardStatus| async move {
            (shard.partition, self.count_past_erasures(tree, ledger, shard, stats).await)
        };
        let mut counted =
            stream::iter(shards).map(count).buffer_unordered(DIRECTORY_REFRESHES_AT_ONCE);
        let mut unreached = Vec::new();
        while let Some((partition, outcome)) = counted.next().await {
            match outcome {
                Err(error) if is_out_of_reach(&error) => unreached.push((partition, error)),
                outcome => outcome?,
            }
        }
        Ok(unreached)
    }

    /// The workers may hear of an erasure before this gateway does. They then refuse a directory
    /// refresh for an earlier snapshot, even one that can still be read, so it is taken again for a
    /// later one.
    async fn count_past_erasures(
        self: &Arc<Self>,
        tree: &Tree,
        ledger: &Ledger,
        status: ShardStatus,
        stats: &Stats,
    ) -> Result<()> {
        let mut status = since_erasure(ledger, self.table, status)?;
        loop {
            let outcome = self.count(tree, ledger, &status, stats).await;
            let may_be_overtaken = outcome.as_ref().is_err_and(is_out_of_reach)
                && ledger.removals(self.table).state().is_some();
            if !may_be_overtaken || ledger.newest().await.is_err() {
                return outcome;
            }
            let asked = status.changed;
            status = since_erasure(ledger, self.table, status)?;
            if status.changed <= asked {
                return outcome;
            }
        }
    }

    async fn count(
        self: &Arc<Self>,
        tree: &Tree,
        ledger: &Ledger,
        status: &ShardStatus,
        stats: &Stats,
    ) -> Result<()> {
        let &ShardStatus { partition, changed, batches, .. } = status;
        let span = Span { after: self.register.lock().registered(partition), through: changed };
        let shard = Shard { table: self.table, partition };
        let is_trial = self.register.lock().is_trial;
        let directory_refresh =
            DirectoryRefresh { shard, column: self.column, span, batches, is_trial };
        let (values, edge) =
            tree.ask_holder(&ledger.layout(), shard, changed, &directory_refresh).await?;
        stats.costs().edges.push(edge);
        let not_worthwhile = || Error::new(Code::Conflict, "a directory would not pay");
        let (values, directory) = (values.ok_or_else(not_worthwhile)?, self.clone());
        // Millions of fingerprints expand when they are decoded, so only a few such lists are at
        // once.
        let _permit = match values.fingerprints.len() > LARGE_DIRECTORY_REFRESH_BYTES {
            true => Some(tree.memory.serving.enter().await),
            false => None,
        };
        let note = move || {
            let fingerprints = fingerprint::decode(&values.fingerprints)?.into_iter().collect();
            let mut register = directory.register.lock();
            register.note(partition, values.through.max(changed), fingerprints);
            register.note_held(partition, values.held);
            register.is_worthwhile().then_some(()).ok_or_else(not_worthwhile)
        };
        tree.host.compute(note).await
    }

    /// The ledger knows the `cluster_by` values of each shard, while they are few.
    fn read_ledger(&self, shards: &[ShardStatus]) {
        let mut register = self.register.lock();
        for ShardStatus { partition, changed, zone_map, .. } in shards {
            if let KeySet::Only(keys) = &zone_map.keys
                && register.registered(*partition) < *changed
            {
                register.note(*partition, *changed, keys.iter().map(fingerprint::of_key).collect());
            }
        }
    }
}

/// All of one gateway's directories.
#[derive(Default)]
pub struct Directories {
    kept: Mutex<Kept>,
    /// For each table, the last removal whose keys have been erased. Whoever writes to the disk holds it.
    erased: tokio::sync::Mutex<BTreeMap<TableId, Snapshot>>,
    /// Lookups have one directory made at a time.
    sampling: tokio::sync::Mutex<()>,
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
        let keys = keys.map(|column| (column, is_broad || Some(column) == table.spec.cluster_by));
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

    pub fn get(
        &self,
        table: &Table,
        column: usize,
        shards: &[ShardStatus],
        may_make: bool,
    ) -> Option<Arc<Directory>> {
        let Kept { by_column, made } = &mut *self.kept.lock();
        let last_correction = table.last_correction();
        let is_void =
            |slot: &Slot| slot.directory().is_some_and(|it| it.last_correction < last_correction);
        let directory = match by_column.get(&(table.id, column)).filter(|slot| !is_void(slot)) {
            Some(Slot::InUse(directory)) if may_make || directory.is_filled.load(Relaxed) => {
                directory.clone()
            }
            Some(Slot::InUse(_)) => return None,
            Some(Slot::GivenUp(rows)) if total_rows(shards) < rows * 2 => return None,
            _ if !may_make || table.spec.placement == Placement::Scattered => return None,
            slot => {
                *made += 1;
                let directory =
                    Directory::new(*made, table.id, last_correction, column, Register::default());
                if slot.is_some() {
                    directory.ignore_disk();
                }
                by_column.insert((table.id, column), Slot::InUse(directory.clone()));
                directory
            }
        };
        if Some(column) == table.spec.cluster_by {
            directory.read_ledger(shards);
        }
        Some(directory)
    }

    /// Whether a column's directory is filled, or has been given up for now.
    fn has_tried(&self, table: TableId, column: usize, shards: &[ShardStatus]) -> bool {
        self.kept.lock().by_column.get(&(table, column)).is_some_and(|slot| match slot {
            Slot::InUse(directory) => directory.is_filled.load(Relaxed),
            Slot::GivenUp(rows) => total_rows(shards) < rows * 2,
        })
    }

    pub fn give_up(&self, directory: &Directory, shards: &[ShardStatus]) {
        self.set_slot(directory, Slot::GivenUp(total_rows(shards).max(1)));
    }

    fn in_use(&self) -> Vec<Arc<Directory>> {
        self.kept.lock().by_column.values().filter_map(Slot::directory).cloned().collect()
    }

    /// An empty directory of the same column, which takes nothing from the disk.
    fn successor(&self, old: &Directory) -> Arc<Directory> {
        let made = &mut self.kept.lock().made;
        *made += 1;
        let new =
            Directory::new(*made, old.table, old.last_correction, old.column, Register::default());
        new.ignore_disk();
        new
    }

    /// Says whether the old one was still in use.
    fn replace(&self, old: &Directory, new: &Arc<Directory>) -> bool {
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

/// A worker that has erased some keys lists the others only for a snapshot at which every replica
/// knows to do the same. Otherwise one might take a key for registered that the list had left out.
fn since_erasure(ledger: &Ledger, table: TableId, status: ShardStatus) -> Result<ShardStatus> {
    let since = ledger.removals(table).state().map_or(Snapshot::EMPTY, |it| it.erasing_since);
    if since <= status.changed {
        return Ok(status);
    }
    let mut later = ledger.shards(table, since)?.into_iter();
    Ok(later.find(|later| later.partition == status.partition).unwrap_or(status))
}

fn total_rows(shards: &[ShardStatus]) -> u64 {
    shards.iter().map(|shard| shard.rows).sum()
}
