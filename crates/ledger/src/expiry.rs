//! What a gateway asks of the ledger when it has expiring rows folded into views.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Catalog, Generation, KeySet, PartitionId, Result, RetentionWatermark, Shard, ShardChange,
    Snapshot, Span, Table, TableId, TimeSpan,
};

use crate::{
    Commit, Ledger, Lock, ShardStatus, WriteSet,
    retention::is_due,
    rules::{Command, Done, FoldedExpiry},
    time::{self, Time},
};

/// After a retention has shrunk, one expiry takes about so many rows of a shard, or one step if that has more.
/// Groups that do not fit in memory cost further passes over all the rows, so this is small.
const ROWS_AT_ONCE: u64 = 1 << 19;
/// With more new batches than this, a shard is folded again without a look at their times.
const MOST_BATCHES_CHECKED: usize = 1 << 14;

/// The next step of a table's retention, as of one snapshot.
pub struct Expiry {
    /// The table.
    pub table: Arc<Table>,
    /// Its state tables.
    pub state_tables: Vec<Arc<Table>>,
    /// What lies below this expires.
    pub limit: RetentionWatermark,
    /// The shards that may have such rows.
    pub shards: Vec<ShardStatus>,
    /// The time that the step is for.
    pub now: i64,
    snapshot: Snapshot,
}

/// The rows that an [`Expiry`] takes from one shard.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ExpiringRows {
    /// The shard.
    pub shard: Shard,
    /// The snapshot at which it is read.
    pub through: Snapshot,
    /// How many batches it has there, by which a replica proves that it holds them all.
    pub batches: u64,
    /// Its table's, before the expiry.
    pub generation: Generation,
    /// See [`Expiry::limit`].
    pub limit: RetentionWatermark,
}

/// Some of a shard's [`ExpiringRows`], which get states of their own.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoldedPart {
    /// Their batches are of these snapshots.
    pub span: Span,
    /// The hashes of their values leave this remainder when they are divided by `divisor`.
    pub remainder: u16,
    /// A power of two.
    pub divisor: u16,
}

impl FoldedPart {
    /// A fold that is still too large has a huge value, which no halving helps.
    const LARGEST_DIVISOR: u16 = 1024;

    /// All the rows of a span's batches.
    pub fn whole(span: Span) -> Self {
        Self { span, remainder: 0, divisor: 1 }
    }

    /// Two parts that each have about half its distinct values, unless it has been halved too often.
    pub fn halves_by_hash(self) -> Option<[Self; 2]> {
        let half = |remainder| Self { remainder, divisor: 2 * self.divisor, ..self };
        (self.divisor < Self::LARGEST_DIVISOR)
            .then(|| [self.remainder, self.remainder + self.divisor].map(half))
    }
}

impl Expiry {
    /// Its rows in one of its shards.
    pub fn rows_in(&self, status: &ShardStatus) -> ExpiringRows {
        ExpiringRows {
            shard: Shard { table: self.table.id, partition: status.partition },
            through: status.changed,
            batches: status.batches,
            generation: self.table.generation(),
            limit: self.limit,
        }
    }

    /// What must be locked to keep its rows as they are.
    pub fn write_sets(&self) -> Vec<WriteSet> {
        let times = self.limit.times_below();
        self.state_tables.iter().map(|it| WriteSet::during(it.id, Some(times))).collect()
    }

    /// Whether the states of an earlier look at it still serve, where its rows have not changed.
    pub fn is_same_step_as(&self, earlier: &Self) -> bool {
        let step = |it: &Self| (it.limit, it.table.generation(), it.state_table_ids());
        step(self) == step(earlier)
    }

    /// Whether a catalog shows that it can no longer be committed.
    pub fn is_overtaken_in(&self, catalog: &Catalog) -> bool {
        let terms = |it: &Arc<Table>| (it.generation(), it.spec.retention);
        let state_tables = catalog.state_tables(self.table.id).map(|it| it.id);
        catalog.tables.get(&self.table.id).map(terms) != Some(terms(&self.table))
            || !state_tables.eq(self.state_table_ids())
    }

    fn state_table_ids(&self) -> Vec<TableId> {
        self.state_tables.iter().map(|it| it.id).collect()
    }
}

impl Ledger {
    /// The tables whose expiry waits for a fold, each with the time that has come. Only the leader has any.
    pub async fn due_for_folding(&self) -> BTreeMap<TableId, i64> {
        let due = |Time { retention_micros: now, .. }| {
            self.0.state(|state| {
                let tables = state.definitions.catalog.tables.values();
                let sources =
                    BTreeSet::from_iter(tables.filter_map(|it| Some(it.state_source()?.table)));
                let tables = sources.into_iter().filter_map(|id| state.definitions.table(id));
                let due = tables.filter(|it| state.must_fold(it.id, now) && is_due(state, it, now));
                let due = due.filter(|it| self.holder_of(it.id).is_none());
                BTreeMap::from_iter(due.map(|table| (table.id, now)))
            })
        };
        if self.leader() != Some(self.0.config.me.id) {
            return BTreeMap::new();
        }
        time::agreed_if(&self.0, |time| !due(time).is_empty()).await.map(due).unwrap_or_default()
    }

    /// Whether a view's newest states stand in for the rows within some times that have expired since a snapshot.
    pub fn has_folded_exactly(&self, states: TableId, at: Snapshot, times: TimeSpan) -> bool {
        self.0.state(|state| state.has_folded_exactly(states, at, times))
    }

    /// The step that a table's retention takes towards the time `now`, if any. It may read the disk.
    pub fn next_expiry(&self, id: TableId, now: i64) -> Result<Option<Expiry>> {
        self.0.read_view(self.applied(), |view| {
            let (state, snapshot) = (&view.head.state, view.head.snapshot());
            let table = state.definitions.table(id);
            let Some((table, retention)) = table.and_then(|it| Some((it, it.spec.retention?)))
            else {
                return Ok(None);
            };
            let bounds =
                state.shards.in_table(id).filter_map(|it| it.limit_after_rows(ROWS_AT_ONCE));
            let sooner = bounds.map(|limit| limit.due(retention)).fold(now, i64::min);
            let step = [sooner, now]
                .into_iter()
                .find_map(|now| Some((now, state.raised_limit(table, now)?)));
            let Some((now, limit)) = step else { return Ok(None) };
            let mut shards = view.shards(id, snapshot)?.to_vec();
            shards.retain(|status| status.has_rows_below(table, limit));
            let state_tables = state.definitions.catalog.state_tables(id).cloned().collect();
            Ok(Some(Expiry { table: table.clone(), state_tables, limit, shards, now, snapshot }))
        })
    }

    /// Whether a partition's expiring rows may have changed between two looks. It may read the disk.
    pub fn has_changed_between(
        &self,
        earlier: &Expiry,
        later: &Expiry,
        partition: PartitionId,
    ) -> Result<bool> {
        let shard = Shard { table: later.table.id, partition };
        let span = Span { after: earlier.snapshot, through: later.snapshot };
        let changes = self.changes(shard, span, &KeySet::Any, MOST_BATCHES_CHECKED)?;
        Ok(changes.iter().any(|change| match change {
            ShardChange::Append(rows)
                if !later.table.spec.expires_by_row() && self.sealed(shard) <= span.after =>
            {
                later.limit.is_above(rows.times) || rows.times == Some(TimeSpan::ALL)
            }
            ShardChange::Append(rows)
            | ShardChange::Upsert(rows)
            | ShardChange::Retraction(rows)
            | ShardChange::Deletion(rows) => {
                rows.times.is_some_and(|times| times.first < later.limit.0)
            }
            ShardChange::Erasure => false,
            ShardChange::AnyRemoval | ShardChange::Expiry(_) | ShardChange::Loss => true,
        }))
    }

    /// Expires the rows and counts their states, and says whether it has surely done so. The lock must be
    /// older than this look at the expiry.
    pub async fn expire_folded(
        &self,
        expiry: &Expiry,
        lock: Lock,
        commits: Vec<Commit>,
    ) -> Result<bool> {
        let Expiry { table, limit, now, .. } = expiry;
        let command = Command::ExpireFolded(FoldedExpiry {
            table: table.id,
            generation: table.generation(),
            now: *now,
            limit: *limit,
            state_tables: expiry.state_table_ids(),
            lock: lock.id(),
            looked: expiry.snapshot,
            commits,
        });
        let has_expired = self.submit_at_once(command).await?.1 != Done::CheckAgain;
        if has_expired {
            lock.note_committed();
        }
        Ok(has_expired)
    }
}
