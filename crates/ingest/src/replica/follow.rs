//! Brings the store into line with the ledger: which batches count, and what may be deleted.
//!
//! Nothing is ever deleted on a worker's own judgement, nor after some time. A shard goes when the
//! ledger has dropped its table or [released](super::released) this node from its partition, a batch when its table's
//! watermark has passed it or it is given up, and an uncommitted copy when the ledger has fenced
//! its attempt and an [audit](super::audit) has shown that it was not committed.
//!
//! A new replica lacks millions of batches, and their entries would not fit in memory. So a shard with
//! a long backlog is given no more entries. The feed goes on without it, which keeps the catalog and
//! the other tables fresh, and goes back for it once it has fetched some.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tallyfold_ledger::{Cursor, Fences, Progress, Tail, Update};
use tallyfold_model::{Catalog, PartitionId, Shard, Snapshot, Span, Table, TableId};
use tallyfold_store::RemovalNews;

use super::{Replica, View};
use crate::compiler_for;

/// So many of a shard's newest batches are shown to the ledger.
const TAIL_BATCHES: usize = 64;
const TAIL_TRIES: usize = 16;

impl Replica {
    pub(super) async fn keep_following(self: Arc<Self>) {
        let followed = self.store.shards().into_iter().map(|shard| self.store.cursor(shard));
        self.follower.note_followed(followed.max().unwrap_or_default());
        self.note_tails().await;
        let mut cursor = Cursor::new();
        self.rewind(&mut cursor);
        loop {
            let update = tokio::select! {
                biased;
                update = self.follower.next(&cursor) => update,
                () = self.feed_must_rewind.notified() => {
                    self.rewind(&mut cursor);
                    continue;
                }
            };
            // The follower fails only if the cluster has turned this node away for good.
            let Ok(update) = update else { return };
            let Update { through, catalog, layout, partitions, fences } = update;
            cursor = partitions.into_iter().map(|it| self.advance(&catalog, through, it)).collect();
            self.delete_unheld_shards();
            if layout.version != self.view.borrow().layout.version {
                self.dictionaries.keep_only(self.store.shards());
            }
            let fences = fences.unwrap_or_else(|| self.view.borrow().fences.clone());
            self.collect(through, &fences);
            let view = View { through, catalog, layout, cursor: cursor.clone(), fences };
            self.view.send_replace(view);
            self.start_repairs();
        }
    }

    /// Has the ledger check the shards that are beyond the high-water mark, before anything is done
    /// on its word.
    async fn note_tails(&self) {
        let vouched = self.follower.vouched();
        for shard in self.store.shards() {
            // A try fails if a segment has just been replaced or quarantined, and the next does
            // without it.
            for _ in 0..TAIL_TRIES {
                match self.store.tail(shard, vouched, TAIL_BATCHES).await {
                    Ok((span, entries)) => {
                        if !span.is_empty() {
                            self.follower.note_tail(Tail { shard, span, entries });
                        }
                        break;
                    }
                    Err(error) => tracing::warn!(%shard, %error, "a shard cannot be listed"),
                }
            }
        }
    }

    /// Takes a cursor back to the entries that some shard lacks and has space for.
    fn rewind(&self, cursor: &mut Cursor) {
        for shard in self.store.shards().into_iter().filter(|&it| !self.is_passed_over(it)) {
            let known = self.store.cursor(shard);
            cursor.entry(shard.partition).and_modify(|it| *it = known.min(*it)).or_insert(known);
        }
    }

    /// Whether a shard lacks so many batches that it is given no more entries.
    pub(super) fn is_backlogged(&self, shard: Shard) -> bool {
        self.store.lacking_count(shard) >= self.most_lacking_batches
    }

    fn is_passed_over(&self, shard: Shard) -> bool {
        self.is_backlogged(shard) || self.replaying.lock().contains(&shard)
    }

    /// Tells the store which of a shard's batches and rows no longer count, apart from its tombstones.
    pub(super) fn discard_in(&self, shard: Shard, table: &Arc<Table>) {
        self.store.expire(shard, table.watermarks());
        self.dictionaries.expire(shard, table.limit);
        self.store.give_up(shard, &table.losses);
        let Some(removals) = self.follower.removals(table.id) else { return };
        let removals = Arc::new(removals.for_partition(shard.partition));
        self.store
            .note_timeline_ids(shard, self.follower.timeline_ids_leading_to(removals.erasing));
        self.dictionaries.erase(shard, removals.erasing);
        let news = RemovalNews {
            removals,
            schema: table.spec.arrow_schema(),
            compile: compiler_for(&self.compiler, table),
        };
        self.store.remove_rows(shard, news);
    }

    /// Drops the copies that can never be committed, and the series that only they have brought.
    pub(super) fn collect(&self, through: Snapshot, fences: &Fences) {
        let garbage = Mutex::new(Vec::new());
        self.store.collect(through, |attempt| {
            let is_fenced = fences.covers(attempt);
            garbage.lock().extend(is_fenced.then_some(attempt));
            is_fenced
        });
        let garbage = garbage.into_inner();
        if !garbage.is_empty() && self.awaits_audit() {
            self.audits.want();
        }
        self.dictionaries.note_garbage(&garbage);
    }

    /// Says that a shard is waiting for its entries through a snapshot.
    pub(super) fn hasten_feed(&self, shard: Shard, through: Snapshot) {
        self.follower.expect(through);
        let fed = self.view.borrow().cursor.get(&shard.partition).copied();
        if fed > Some(self.store.cursor(shard)) && !self.is_passed_over(shard) {
            self.feed_must_rewind.notify_one();
        }
    }

    /// Hands a partition's entries to its shards, and says where the feed must go on.
    fn advance(
        self: &Arc<Self>,
        catalog: &Catalog,
        newest: Snapshot,
        progress: Progress,
    ) -> (PartitionId, Snapshot) {
        let Progress { partition, span, entries, tombstones, sealed } = progress;
        let (mut entries, mut tombstones) = (by_table(entries), by_table(tombstones));
        let mut resume = newest;
        for table in catalog.tables.values() {
            let shard = Shard { table: table.id, partition };
            // A table has no batches from before it was made.
            let after = if span.after <= table.created { Snapshot::EMPTY } else { span.after };
            let sealed = sealed.get(&table.id).copied().unwrap_or_default();
            let entries = entries.remove(&table.id).unwrap_or_default();
            if !entries.is_empty() {
                self.backpressure.note_committed(shard, &entries);
            }
            self.discard_in(shard, table);
            let tombstones = tombstones.remove(&table.id).unwrap_or_default();
            resume = resume.min(self.store.follow_tombstones(shard, span, tombstones));
            if self.store.cursor(shard) < sealed {
                self.start_replay(shard, sealed);
            }
            if self.is_passed_over(shard) {
                continue;
            }
            // This is refused if the shard's entries end before the span begins: it was backlogged,
            // damage has cost it some, or it is missing from the disk. The feed then goes back.
            let _ = self.store.follow(shard, Span { after: after.max(sealed), ..span }, &entries);
            resume = resume.min(self.store.cursor(shard).max(table.created));
        }
        (partition, resume)
    }
}

fn by_table<T>(records: Vec<(TableId, T)>) -> BTreeMap<TableId, Vec<T>> {
    let mut grouped = BTreeMap::<_, Vec<_>>::new();
    records.into_iter().for_each(|(table, record)| grouped.entry(table).or_default().push(record));
    grouped
}
