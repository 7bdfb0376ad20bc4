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
//!
//! A keyed table's series key needs none of that until one is handed over, since the ledger lets each have
//! rows in only one partition. Its directory then lists no values, and is never behind.

mod all;
pub mod maintenance;
mod register;
mod stored;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{Code, Error, KeySet, PartitionId, Result, Shard, Snapshot, Span, TableId};
use tokio::sync::OnceCell;

pub use self::all::Directories;
use self::{register::Register, stored::Manifest};
use super::Stats;
use crate::{
    error::contained,
    fingerprint,
    messages::{DirectoryRefresh, RowWatermark},
    tree::{Tree, is_out_of_reach},
    tuning::directory::{
        DIRECTORY_REFRESHES_AT_ONCE, LARGE_DIRECTORY_REFRESH_BYTES, MOST_TRIED, TRIAL_FROM_ROWS,
    },
};

pub struct Directory {
    pub id: u32,
    pub column: usize,
    table: TableId,
    /// The table's last correction when this was begun. After another, the directory may lack a key.
    last_correction: Option<Snapshot>,
    pub register: Mutex<Register>,
    /// Whether the ledger's claims prove every value private, so that the register has none.
    pub is_by_claims: bool,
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
    ) -> Self {
        Self {
            id,
            column,
            table,
            last_correction,
            register: register.into(),
            is_by_claims: false,
            counting: Default::default(),
            stored: OnceCell::new(),
            is_filled: AtomicBool::new(false),
        }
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
            let Self { id, table, last_correction, column, .. } = **self;
            let trial = Arc::new(Self::new(id, table, last_correction, column, Register::trial()));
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
        let watermark = ledger.catalog().tables.get(&self.table).map(|it| RowWatermark::of(it));
        let (column, watermark) = (self.column, watermark.unwrap_or_default());
        let directory_refresh =
            DirectoryRefresh { shard, column, span, batches, watermark, is_trial };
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

    /// The ledger knows the `cluster_by` values of each shard, while they are few. Claims need no values.
    fn read_ledger(&self, shards: &[ShardStatus]) {
        let mut register = self.register.lock();
        for ShardStatus { partition, changed, zone_map, .. } in shards {
            if *changed <= register.registered(*partition) {
                continue;
            } else if self.is_by_claims {
                register.note(*partition, *changed, Default::default());
            } else if let KeySet::Only(keys) = &zone_map.keys {
                register.note(*partition, *changed, keys.iter().map(fingerprint::of_key).collect());
            }
        }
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
