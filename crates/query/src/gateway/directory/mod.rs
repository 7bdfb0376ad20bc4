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
//! That is a `census`. The ledger's `claims` are such a directory already, of a keyed table's series key. Each is
//! a `basis`, and only they know how they differ.

mod all;
mod basis;
mod census;
mod claims;
mod holders;
pub mod maintenance;
mod merge;
mod recent;
mod refresh;
mod register;
mod run;
mod sources;
mod stored;

use std::sync::{Arc, OnceLock, atomic::AtomicBool};

use parking_lot::Mutex;
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{Code, Error, PartitionId, Snapshot, TableId};
use tokio::sync::OnceCell;

pub use self::{
    all::Directories,
    census::is_routed_by_census,
    holders::{Holders, shards_of},
};
use self::{basis::Basis, register::Register, run::RunStore, sources::Inbox, stored::Manifest};
use crate::fingerprint::Fingerprinting;

/// What a directory lists.
#[derive(Clone, Copy)]
pub struct Subject {
    table: TableId,
    pub column: usize,
    basis: &'static dyn Basis,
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

    /// Whether a partition has never registered, so that asking it first would be wasted.
    pub fn lacks(&self, partition: PartitionId) -> bool {
        self.register.lock().registered(partition) == Snapshot::EMPTY
    }

    /// What `EXPLAIN` says that it does not prove.
    pub fn exceptions(&self) -> String {
        let Subject { basis, since, .. } = self.subject;
        basis.exceptions(&self.register.lock())
            + since.map_or("", |_| " (by a directory of recent rows)")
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
