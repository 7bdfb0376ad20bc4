//! Key directories: proof that a value is held by one partition only.
//!
//! A meter nearly always reports through one collector, and so lives in one partition. But some
//! roam, and an engine that *assumes* they do not gives wrong answers. So each gateway keeps, for
//! the columns that matter, a `register` of which partition holds which value. Those held by more than
//! one are *strays*, and all others are *private*: a group with a private key is finished where it
//! is, and private values are counted where they are.
//!
//! "Private" is proven only once every partition asked has registered all that it was asked about.
//! Workers say in their replies when they have not, and the gateway then takes a directory `refresh`
//! of those and asks again. Each value crosses the network once, and takes about four bytes of a `run` on
//! disk, which is `stored` for the next start. Only strays take memory. A directory can always be made again.
//!
//! The ledger's claims are such a directory already, of a keyed table's series key. A register of that
//! column lists only the keys that have been handed over, and no worker is among its `sources`.

mod all;
pub mod maintenance;
mod merge;
mod recent;
mod refresh;
mod register;
mod run;
mod sources;
mod stored;

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock, atomic::AtomicBool},
};

use parking_lot::Mutex;
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{ClusterKey, Code, Error, PartitionId, Snapshot, TableId};
use tokio::sync::OnceCell;

pub use self::all::Directories;
use self::{register::Register, run::RunStore, sources::Inbox, stored::Manifest};
use crate::fingerprint::Fingerprinting;

/// What a directory lists.
#[derive(Clone, Copy)]
pub struct Subject {
    table: TableId,
    pub column: usize,
    pub fingerprinting: Fingerprinting,
    /// The ledger's zone maps list the values of that column, while they are few.
    is_cluster_by: bool,
    /// The table's last correction when this was begun. After another, the directory may lack a key.
    last_correction: Option<Snapshot>,
    /// Whether it lists only a sample of the values, to find out if all are worth listing.
    is_trial: bool,
    /// Given if it is a [`recent`] directory, which lists only the rows from this time on.
    pub since: Option<i64>,
    /// So many strays are not [many](Directory::has_many_strays), whatever share of the values they are.
    tolerated_strays: u64,
}

pub struct Directory {
    pub id: u32,
    pub subject: Subject,
    pub register: Mutex<Register>,
    runs: RunStore,
    /// Held through a directory refresh, or every waiting query would take its own.
    inbox: Arc<tokio::sync::Mutex<Inbox>>,
    /// What the disk has of it. That is read before the first directory refresh.
    stored: OnceCell<Mutex<Option<Manifest>>>,
    /// Whether a directory refresh has ever come to its end. The first may wait for workers to read
    /// their whole history, and only a query that would make the directory itself waits with it.
    is_filled: AtomicBool,
    setback: OnceLock<Setback>,
}

/// Why a directory cannot go on.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Setback {
    TooManyStrays,
    /// A worker has only [narrow](Fingerprinting::Narrow) fingerprints to tell.
    TooWide,
    Damaged,
    CannotWrite,
}

impl Directory {
    fn new(id: u32, subject: Subject, runs: RunStore) -> Arc<Self> {
        Arc::new(Self {
            id,
            subject,
            register: Register::new(runs.memory.empty_reservation()).into(),
            runs,
            inbox: Arc::default(),
            stored: OnceCell::new_with(subject.since.map(|_| Mutex::default())),
            is_filled: AtomicBool::new(false),
            setback: OnceLock::new(),
        })
    }

    /// Whether the ledger's claims prove every value private that the register does not have.
    pub fn is_by_claims(&self) -> bool {
        self.subject.fingerprinting == Fingerprinting::Claims
    }

    /// Whether a partition has never registered, so that asking it first would be wasted.
    pub fn lacks(&self, partition: PartitionId) -> bool {
        self.register.lock().registered(partition) == Snapshot::EMPTY
    }

    /// Those of some shards that may have one of some values, unless the directory cannot be read. It must
    /// not be by claims.
    pub fn holders<'a>(
        &self,
        values: impl Iterator<Item = &'a ClusterKey>,
        shards: &[ShardStatus],
    ) -> Option<BTreeSet<PartitionId>> {
        let (runs, mut holders) = {
            let register = self.register.lock();
            let behind = shards.iter().filter(|it| register.registered(it.partition) < it.changed);
            (register.runs(), BTreeSet::from_iter(behind.map(|shard| shard.partition)))
        };
        let sought = BTreeSet::from_iter(values.map(|it| self.subject.fingerprinting.of_key(it)));
        let mut found = Vec::new();
        for mut cursor in runs.iter().map(|run| run.cursor()) {
            let search = sought.iter().try_for_each(|&it| cursor.take(it, &mut found));
            search.map_err(|error| self.fail(&error)).ok()?;
        }
        holders.extend(found.into_iter().map(|(_, partition)| partition));
        Some(holders)
    }

    /// Takes note of an error with its runs, and gives the one that has it [given up](Directories::give_up).
    fn fail(&self, error: &Error) -> Error {
        if error.code != Code::Conflict && self.setback.get().is_none() {
            tracing::warn!(%error, "a key directory must be made again");
        }
        self.set_back(match error.code {
            Code::Conflict => Setback::TooManyStrays,
            Code::Corrupt => Setback::Damaged,
            _ => Setback::CannotWrite,
        })
    }

    fn set_back(&self, setback: Setback) -> Error {
        self.setback.set(setback).ok();
        not_worthwhile()
    }
}

fn not_worthwhile() -> Error {
    Error::new(Code::Conflict, "a directory would not pay")
}

fn total_rows(shards: &[ShardStatus]) -> u64 {
    shards.iter().map(|shard| shard.rows).sum()
}
