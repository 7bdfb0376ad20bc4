//! Which times each rise of a table's watermark has taken from earlier snapshots.
//!
//! The watermarks alone do not say. A batch expires by its newest row and may hold far older ones, and a
//! rise may take no row at all. So the ledger notes what the batches of each TTL bucket span, and a rise
//! leaves a [`Gap`] for each bucket that loses rows.

use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use tallyfold_model::{KeySet, RetentionWatermark, Snapshot, Table, TimeSpan, ZoneMap};

use super::{
    gaps::{Gap, Gaps},
    tallies::ShardStatus,
};

/// The times that one table has, and those that it has lost to its retention. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Expiries {
    /// By the TTL bucket that the batches had at their commit. They stay here if that is split.
    kept: RedBlackTreeMapSync<RetentionWatermark, Batches>,
    gaps: Arc<Gaps>,
    /// The converse: each has the snapshots from before some expired rows were saved.
    saved_later: Arc<Gaps>,
    /// The rows below this have been [trimmed off](super::Step::TrimExpired) all the batches.
    pub(super) trimmed: RetentionWatermark,
}

/// Some batches, in any shards.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Batches {
    first_saved: Snapshot,
    last_saved: Snapshot,
    times: TimeSpan,
    /// The same as `times.first`, but for batches from before version 11. Those may span all that their shard
    /// ever had, and are here taken to begin at their table's watermark.
    oldest_known: i64,
}

impl Expiries {
    /// What can still be told at the snapshot `at` of a table for which nothing has been noted.
    pub fn of_older_table<'a>(
        at: Snapshot,
        table: &Table,
        shards: impl Iterator<Item = &'a ShardStatus>,
    ) -> Self {
        let mut expiries = Self::default();
        for status in shards {
            let first = status.zone_map.times.map_or(i64::MIN, |it| it.first);
            for (&outlasts, tally) in &status.ages.ttl_buckets {
                for saved in [tally.first, tally.last] {
                    expiries.note(saved, outlasts, TimeSpan { first, last: tally.newest_time });
                }
            }
        }
        for (&ttl_bucket, &batches) in &expiries.kept.clone() {
            let oldest_known = batches.oldest_known.max(table.watermark.0);
            expiries.kept.insert_mut(ttl_bucket, Batches { oldest_known, ..batches });
        }
        if table.watermark > RetentionWatermark::NONE {
            let all = Batches {
                first_saved: Snapshot::EMPTY,
                last_saved: at,
                oldest_known: i64::MIN,
                times: table.watermark.times_below(),
            };
            expiries.add_gap(at, all);
        }
        expiries
    }

    /// Notes a batch that has joined a TTL bucket.
    pub fn note(&mut self, saved: Snapshot, ttl_bucket: RetentionWatermark, times: TimeSpan) {
        self.trimmed = self.trimmed.min(RetentionWatermark(times.first));
        let known = self.kept.get(&ttl_bucket).copied();
        let all = known.map_or(
            Batches { first_saved: saved, last_saved: saved, times, oldest_known: times.first },
            |it| Batches {
                first_saved: it.first_saved.min(saved),
                last_saved: it.last_saved.max(saved),
                times: it.times.hull(times),
                oldest_known: it.oldest_known.min(times.first),
            },
        );
        if known != Some(all) {
            self.kept.insert_mut(ttl_bucket, all);
        }
    }

    /// Notes that a table's watermark rises to a higher one. `truncation_after` gives the snapshot, if any, from
    /// which the batches through another had ceased to count anyway.
    pub fn rise(
        &mut self,
        at: Snapshot,
        table: &Table,
        watermark: RetentionWatermark,
        truncation_after: impl Fn(Snapshot) -> Option<Snapshot>,
    ) {
        let by_row = table.spec.expires_by_row();
        let first = if by_row { table.watermark.0 } else { i64::MIN };
        let passed = TimeSpan { first, ..watermark.times_below() };
        for (ttl_bucket, &batches @ Batches { times, .. }) in &self.kept.clone() {
            if (by_row || *ttl_bucket < watermark) && times.overlaps(passed) {
                let gone = truncation_after(batches.last_saved).unwrap_or(at);
                self.add_gap(gone, Batches { times: times.intersection(passed), ..batches });
            }
            if watermark.is_above(Some(times)) {
                self.kept.remove_mut(ttl_bucket);
            }
        }
    }

    /// Whether a batch may have rows on both sides of a watermark.
    pub fn are_cut_by(&self, watermark: RetentionWatermark) -> bool {
        self.have_rows_between(watermark, watermark)
    }

    /// Whether a batch that outlasts a watermark may have rows below a limit.
    pub fn have_rows_between(
        &self,
        watermark: RetentionWatermark,
        limit: RetentionWatermark,
    ) -> bool {
        self.kept.values().any(|it| it.times.first < limit.0 && watermark.0 <= it.times.last)
    }

    /// The oldest time in any batch that has not expired whole.
    pub fn oldest_time(&self) -> Option<i64> {
        self.kept.values().map(|it| it.times.first).min()
    }

    /// The same, as far as it is known.
    pub fn oldest_known_time(&self) -> Option<i64> {
        self.kept.values().map(|it| it.oldest_known).min()
    }

    /// Spans that hold the time of every row that counted at a snapshot and has expired since.
    pub fn since(&self, snapshot: Snapshot) -> impl Iterator<Item = TimeSpan> {
        self.gaps.of(snapshot, Snapshot(u64::MAX)).filter_map(|gap| gap.rows.times)
    }

    /// Whether rows within some times may have been saved after a snapshot, and have expired.
    pub fn has_taken_later_rows(&self, snapshot: Snapshot, times: TimeSpan) -> bool {
        let mut later = self.saved_later.of(snapshot, Snapshot(u64::MAX));
        later.any(|gap| gap.rows.times.is_some_and(|it| it.overlaps(times)))
    }

    fn add_gap(&mut self, at: Snapshot, Batches { first_saved, last_saved, times, .. }: Batches) {
        let rows = ZoneMap { times: Some(times), keys: KeySet::Any };
        Arc::make_mut(&mut self.saved_later).add(Gap::new(
            Snapshot::EMPTY,
            last_saved,
            rows.clone(),
        ));
        Arc::make_mut(&mut self.gaps).add(Gap::new(first_saved, at, rows));
    }
}
