//! Which directories a gateway keeps, and which of them a query is given.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_host::{Budget, Host};
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{Code, Error, Result, Snapshot, Table, TableId};
use tallyfold_summary::Kind;
use tokio::time::Instant;

use super::{
    Directory, Setback, Subject, basis::basis_of, recent::Tries, run::RunStore, total_rows,
};
use crate::{
    fingerprint::{self, Fingerprinting},
    fold::identifying_column,
    messages::Strays,
    plan::Plan,
    tuning::directory::{DISK_PAUSE, FEW_STRAYS, LEAST_SHARE_OF_ROWS, MOST_DIRECTORIES_PER_QUERY},
};

/// All of one gateway's directories.
pub struct Directories {
    host: Host,
    pub(super) ledger: Ledger,
    memory: Budget,
    /// See [`RunStore::open_names`].
    open_names: Arc<Mutex<Vec<Weak<String>>>>,
    pub(super) kept: Mutex<Kept>,
    /// See [`Self::pin`].
    pinned: Mutex<BTreeMap<u32, Weak<Directory>>>,
    /// For each table, the last order to erase that it has followed. Whoever writes a checkpoint holds it.
    pub(super) erased: tokio::sync::Mutex<BTreeMap<TableId, Snapshot>>,
    /// Lookups have one directory made at a time.
    pub(super) making: tokio::sync::Mutex<()>,
}

#[derive(Default)]
pub(super) struct Kept {
    /// By table, column and [`Subject::since`].
    pub by_column: BTreeMap<(TableId, usize, Option<i64>), Slot>,
    pub made: u32,
    pub tries: BTreeMap<(TableId, usize), Tries>,
    last_damage: Option<Instant>,
}

pub(super) enum Slot {
    InUse(Arc<Directory>),
    GivenUp(Subject, Retry),
}

/// When a directory that was given up is tried again.
pub(super) enum Retry {
    /// Once the table has so many rows.
    AtRows(u64),
    At(Instant),
}

impl Slot {
    pub fn subject(&self) -> Subject {
        match self {
            Self::InUse(directory) => directory.subject,
            Self::GivenUp(subject, _) => *subject,
        }
    }

    pub fn directory(&self) -> Option<&Arc<Directory>> {
        match self {
            Self::InUse(directory) => Some(directory),
            Self::GivenUp(..) => None,
        }
    }
}

impl Retry {
    fn is_due(&self, shards: &[ShardStatus]) -> bool {
        match *self {
            Self::AtRows(rows) => rows <= total_rows(shards),
            Self::At(time) => time <= Instant::now(),
        }
    }
}

/// Not once a table has had an erasure: an old file may have been put back, and the ledger's zone
/// maps, which no erasure narrows, tell a directory of values too.
pub(super) fn may_be_stored(ledger: &Ledger, table: TableId) -> bool {
    ledger.removals(table).erasing() == Snapshot::EMPTY
}

impl Directories {
    pub fn new(host: Host, ledger: Ledger, budget_bytes: usize) -> Self {
        let memory = host.memory().child(0, budget_bytes);
        let (open_names, kept, pinned, erased, making) = Default::default();
        Self { host, ledger, memory, open_names, kept, pinned, erased, making }
    }

    /// The directories that could spare a query some bytes. `shards` are all of its table's.
    /// If `earliest` is given, no row before that time is read.
    pub fn for_plan(
        &self,
        plan: &Plan,
        shards: &[ShardStatus],
        earliest: Option<i64>,
    ) -> Vec<Arc<Directory>> {
        let table = &plan.table;
        let share = |shard: &ShardStatus| plan.region.rows_in(shard) / shard.rows as f64;
        let is_broad = shards.iter().any(|shard| share(shard) >= LEAST_SHARE_OF_ROWS);
        let grouping = plan.groups().map(|groups| &groups.grouping);
        let keys = grouping.into_iter().flat_map(|grouping| &grouping.keys);
        let partitioning = plan.stream().into_iter().flat_map(|stream| &stream.partition_columns);
        let keys = keys
            .filter_map(|key| identifying_column(key, &table.spec))
            .chain(partitioning.map(|&(column, _)| column));
        let is_free = |it| basis_of(table, it).is_free(table, it);
        let keys = keys.map(|column| (column, is_broad || is_free(column)));
        // A sketch is smaller than a directory refresh, so only a rollup's standing need pays for
        // one.
        let counts = grouping.into_iter().flat_map(|grouping| &grouping.needs).filter_map(|need| {
            Some((need.counted_column(&table.spec)?, is_broad && need.kind == Kind::DistinctValues))
        });
        let wanted = keys.chain(counts).filter_map(|(column, may_make)| {
            let recent = earliest.and_then(|earliest| self.recent(table, column, shards, earliest));
            recent.or_else(|| self.get(table, column, shards, may_make))
        });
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
        let Kept { by_column, made, .. } = &mut *self.kept.lock();
        let last_correction = table.last_correction();
        let is_void = |slot: &Slot| {
            slot.directory().is_some_and(|it| it.subject.last_correction < last_correction)
        };
        let directory = match by_column.get(&(table.id, column, None)).filter(|slot| !is_void(slot))
        {
            Some(Slot::InUse(directory)) if may_make || directory.is_filled.load(Relaxed) => {
                directory.clone()
            }
            Some(Slot::InUse(_)) => return None,
            Some(Slot::GivenUp(_, retry)) if !retry.is_due(shards) => return None,
            _ if !may_make => return None,
            slot => {
                let basis = basis_of(table, column);
                let subject = Subject {
                    table: table.id,
                    column,
                    basis,
                    fingerprinting: basis.fingerprinting(table)?,
                    is_cluster_by: Some(column) == table.spec.cluster_by,
                    last_correction,
                    is_trial: false,
                    since: None,
                    tolerated_strays: FEW_STRAYS,
                };
                *made += 1;
                let directory = Directory::new(*made, subject, self.run_store(subject));
                if slot.is_some() {
                    directory.ignore_disk();
                }
                by_column.insert((table.id, column, None), Slot::InUse(directory.clone()));
                directory
            }
        };
        directory.pass_over_unchanged(&self.ledger, shards);
        Some(directory)
    }

    pub(super) fn run_store(&self, subject: Subject) -> RunStore {
        let ledger = self.ledger.clone();
        RunStore {
            host: self.host.clone(),
            memory: self.memory.clone(),
            folder: subject.folder_of_runs(),
            may_name: Arc::new(move || may_be_stored(&ledger, subject.table)),
            open_names: self.open_names.clone(),
        }
    }

    /// Those that may have files which no directory will open again.
    pub(super) fn run_stores_to_sweep(&self) -> Vec<RunStore> {
        let of_slot = |slot: &Slot| match slot {
            Slot::InUse(directory) => directory.stored.get().map(|_| directory.runs.clone()),
            Slot::GivenUp(subject, _) => Some(self.run_store(*subject)),
        };
        self.kept.lock().by_column.values().filter_map(of_slot).collect()
    }

    /// Whether a column's directory is filled, or has been given up for now.
    pub(super) fn has_tried(&self, table: TableId, column: usize, shards: &[ShardStatus]) -> bool {
        self.kept.lock().by_column.get(&(table, column, None)).is_some_and(|slot| match slot {
            Slot::InUse(directory) => directory.is_filled.load(Relaxed),
            Slot::GivenUp(_, retry) => !retry.is_due(shards),
        })
    }

    /// Takes a directory out of use. Another takes its place at once, if that is likely to fare better.
    pub fn give_up(&self, directory: &Directory, shards: &[ShardStatus]) {
        let (subject, now) = (directory.subject, Instant::now());
        let is_first_damage =
            || self.kept.lock().last_damage.replace(now).is_none_or(|it| it + DISK_PAUSE < now);
        let slot = match directory.setback.get() {
            Some(Setback::TooWide) if subject.fingerprinting == Fingerprinting::Wide => {
                let fingerprinting = Fingerprinting::Narrow;
                Slot::InUse(self.another(Subject { fingerprinting, ..subject }))
            }
            Some(Setback::Damaged) if is_first_damage() => Slot::InUse(self.successor(directory)),
            Some(Setback::Damaged | Setback::CannotWrite) => {
                Slot::GivenUp(subject, Retry::At(now + DISK_PAUSE))
            }
            _ => Slot::GivenUp(subject, Retry::AtRows(total_rows(shards).max(1) * 2)),
        };
        self.set_slot(directory, slot);
    }

    pub(super) fn in_use(&self) -> Vec<Arc<Directory>> {
        self.kept.lock().by_column.values().filter_map(Slot::directory).cloned().collect()
    }

    /// An empty directory of the same column, which takes nothing from the disk.
    pub(super) fn successor(&self, old: &Directory) -> Arc<Directory> {
        let new = self.another(old.subject);
        new.ignore_disk();
        new
    }

    fn another(&self, subject: Subject) -> Arc<Directory> {
        let made = &mut self.kept.lock().made;
        *made += 1;
        Directory::new(*made, subject, self.run_store(subject))
    }

    /// Says whether the old one was still in use.
    pub(super) fn replace(&self, old: &Directory, new: &Arc<Directory>) -> bool {
        self.set_slot(old, Slot::InUse(new.clone()))
    }

    /// Does nothing if the directory has been replaced or given up meanwhile.
    fn set_slot(&self, of: &Directory, new: Slot) -> bool {
        let by_column = &mut self.kept.lock().by_column;
        let slot = by_column.get_mut(&(of.subject.table, of.subject.column, of.subject.since));
        let slot = slot.filter(|slot| slot.directory().is_some_and(|it| it.id == of.id));
        slot.map(|slot| *slot = new).is_some()
    }

    pub fn retain(&self, exists: impl Fn(TableId) -> bool) {
        self.kept.lock().by_column.retain(|&(table, ..), _| exists(table));
    }

    /// Keeps the lists of some directories at the workers' call for as long as the result is held, even if the
    /// directories are replaced. A stream cannot change them once its rows have begun to go out.
    pub fn pin(&self, directories: &[Arc<Directory>]) -> Vec<Arc<Directory>> {
        let mut pinned = self.pinned.lock();
        pinned.retain(|_, directory| directory.strong_count() > 0);
        pinned.extend(directories.iter().map(|it| (it.id, Arc::downgrade(it))));
        directories.to_vec()
    }

    /// A worker's request for its list.
    pub fn strays(&self, Strays { directory, partition, from, .. }: Strays) -> Result<Bytes> {
        let found = self.in_use().into_iter().find(|kept| kept.id == directory);
        let found = found.or_else(|| self.pinned.lock().get(&directory)?.upgrade());
        let found =
            found.ok_or_else(|| Error::new(Code::Conflict, "a directory has been given up"))?;
        Ok(fingerprint::encode(
            found.register.lock().strays(partition).iter().copied().skip(from as usize),
        ))
    }
}
