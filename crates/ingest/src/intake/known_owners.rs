//! The owners that a node knows without a look-up.
//!
//! A worker [proves](tallyfold_ledger::Exceptions) that a key is its own by a committed row of it, so it asks
//! nobody about its producers' meters, not even after a start. A gateway has a [cache](super::owner_cache).

use arrow::buffer::BooleanBuffer;
use rustc_hash::FxHashSet;
use tallyfold_ledger::{Follower, Ledger};
use tallyfold_model::{
    KeyFingerprint, Owners, PartitionId, Result, Shard, Snapshot, Table, TableId,
};

use super::{
    Shared,
    ledger::LedgerClient,
    owner_cache::CachedOwners,
    routing::{Known, Routing},
};

/// The rows of a batch whose keys have a committed row in a shard.
struct Proof {
    partition: PartitionId,
    /// The store had been told of all that was erased or had expired through this snapshot.
    fed: Snapshot,
    rows: BooleanBuffer,
}

impl CachedOwners {
    fn known(&self, key: KeyFingerprint) -> Option<Known<'_>> {
        self.sole(key).map(Known::Sole).or_else(|| self.exception(key).map(Known::Owners))
    }
}

impl Shared {
    /// Assigns the rows whose owners this node knows.
    pub(super) async fn assign_known(&self, table: &Table, mut routing: Routing) -> Routing {
        let Some(intake) = self.this.upgrade() else { return routing };
        let (id, proofs) = (table.id, self.proofs(table, &routing).await);
        self.work_on(routing.unknown_rows(), move || {
            match &intake.ledger {
                LedgerClient::Gateway { ledger, .. } => {
                    intake.assign_cached(ledger, id, &mut routing)
                }
                LedgerClient::Worker(worker) => {
                    intake.assign_own(&worker.relay.follower, id, &proofs, &mut routing);
                }
            }
            routing
        })
        .await
    }

    fn assign_cached(&self, ledger: &Ledger, table: TableId, routing: &mut Routing) {
        if let Some(cached) = self.owners.read().of(table)
            && let Some((changed, now)) = ledger.changed_keys(table, None, cached.as_of)
        {
            let changed = FxHashSet::from_iter(changed);
            routing.assign(|_, key| {
                cached.known(key).filter(|_| !changed.contains(&key)).zip(Some(now.into()))
            });
        }
        // That can be left to a later batch, while a large one is reading the cache.
        if let Some(mut cache) = self.owners.try_write() {
            cache.catch_up(table, |as_of| ledger.changed_keys(table, None, as_of));
        }
    }

    async fn proofs(&self, table: &Table, routing: &Routing) -> Vec<Proof> {
        let (LedgerClient::Worker(worker), Some(store)) = (&self.ledger, self.store.get()) else {
            return Vec::new();
        };
        let follower = &worker.relay.follower;
        if table.spec.key_time_column().is_none() || !follower.has_exceptions(table.id).await {
            return Vec::new();
        }
        let held = follower.exceptions(table.id, |all| all.map(|it| it.held.to_vec()));
        let (mut proofs, keys) = (Vec::new(), routing.keys());
        for partition in held.unwrap_or_default() {
            let shard = Shard { table: table.id, partition };
            let fed = store.cursor(shard);
            let rows = store.has_series(shard, &keys.series, keys.times.len()).await;
            proofs.push(Proof { partition, fed, rows });
        }
        proofs
    }

    /// The exceptions are read after the rows, so they are at least as new.
    fn assign_own(
        &self,
        follower: &Follower,
        table: TableId,
        proofs: &[Proof],
        routing: &mut Routing,
    ) {
        let cache = self.owners.read();
        let is_outdated = follower.exceptions(table, |exceptions| {
            // The keys are slots, or their exceptions are too many or have yet to come.
            let Some(exceptions) = exceptions else {
                if let Some(cached) = cache.of(table) {
                    routing.assign(|_, key| Some((cached.known(key)?, cached.as_of.into())));
                }
                return false;
            };
            let is_covered = |partition| exceptions.held.contains(&partition);
            let is_sound = |it: &&Proof| exceptions.last_loss <= it.fed && is_covered(it.partition);
            let proofs = Vec::from_iter(proofs.iter().filter(is_sound));
            let cached = cache.of(table).filter(|it| exceptions.last_loss <= it.as_of);
            routing.assign(|row, key| {
                let proven = || proofs.iter().find(|it| it.rows.value(row)).map(|it| it.partition);
                let sole = || proven().or_else(|| cached?.sole(key).filter(|&it| is_covered(it)));
                let known = exceptions.owners(key).map(Known::Owners);
                Some((known.or_else(|| sole().map(Known::Sole))?, exceptions.through.into()))
            });
            cached.is_none() && cache.of(table).is_some()
        });
        drop(cache);
        if is_outdated {
            self.owners.write().forget(table);
        }
    }

    /// Caches those of some keys' owners that this node may keep.
    pub(super) fn learn(
        &self,
        table: TableId,
        as_of: Snapshot,
        answer: &[(KeyFingerprint, Owners)],
    ) {
        let (catalog, layout) = (self.ledger.catalog(), self.ledger.layout());
        let are_slots =
            catalog.tables.get(&table).is_some_and(|it| it.spec.key_time_column().is_none());
        let keeps_all = are_slots || matches!(self.ledger, LedgerClient::Gateway { .. });
        let is_held =
            |id| layout.partitions.get(&id).is_some_and(|it| it.is_held_by(self.net.me()));
        let kept =
            answer.iter().filter(|(_, owners)| keeps_all || owners.sole().is_some_and(is_held));
        let mut kept = kept.map(|(key, owners)| (*key, owners)).peekable();
        if kept.peek().is_some() {
            self.owners.write().learn(&catalog, (table, as_of), kept);
        }
    }

    /// Returns once all that this node knows of a table's owners is up to date through a snapshot.
    pub(super) async fn hear_of_cessions(&self, table: TableId, through: Snapshot) -> Result<()> {
        match &self.ledger {
            LedgerClient::Gateway { ledger, .. } => ledger.reached(through).await,
            LedgerClient::Worker(worker) => match &worker.relay.follower {
                follower if follower.exceptions(table, |all| all.is_some()) => {
                    follower.fetch_exceptions_through(through).await?;
                }
                _ => self.owners.write().forget(table),
            },
        }
        Ok(())
    }
}
