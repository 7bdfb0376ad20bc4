//! The last records of each shard, in memory, so that no query of a recent snapshot reads the index, and no
//! feed that is nearly level.
//!
//! A record never changes, and its reader passes over those that are sealed or have expired. So this is a plain
//! copy, which no expiry, loss or erasure can outdate. A restart or a transfer of the state begins with none.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::replace,
};

use parking_lot::{Mutex, RwLock};
use tallyfold_model::{Entry, KeySet, Result, Shard, Snapshot, Span, TimeSpan, ZoneMap};

use super::View;
use crate::{rules::Record, storage::first_page};

/// A query is seldom behind by more than a few beats. This is 25 seconds of them.
const SNAPSHOTS: u64 = 256;
/// With this a shard takes at most 800 KB, however many batches share a snapshot.
const MOST_RECORDS: usize = 4096;

/// What a query needs of a record.
#[derive(Clone, Copy)]
pub(super) struct RecentRecord {
    pub snapshot: Snapshot,
    /// The shard's running totals.
    pub batches: u64,
    pub rows: u64,
    times: Option<TimeSpan>,
}

/// Like the index, it may be ahead of a view.
#[derive(Default)]
pub(super) struct RecentRecords {
    tails: RwLock<BTreeMap<Shard, Tail>>,
    /// The last discard after which the shards of dropped tables have been forgotten.
    last_discard: Mutex<Snapshot>,
    /// When all tails were last trimmed.
    swept: Mutex<Snapshot>,
}

#[derive(Default)]
struct Tail {
    /// It has every record of a later snapshot than this.
    after: Snapshot,
    records: VecDeque<RecentRecord>,
    /// One for each of those, without its part.
    entries: VecDeque<Entry>,
}

impl RecentRecords {
    /// Adds the records that follow a view, and forgets the shards of dropped tables.
    pub fn extend<'a>(&self, before: &View, added: impl Iterator<Item = &'a (Shard, Record)>) {
        let mut added = Vec::from_iter(added);
        added.sort_unstable_by_key(|(shard, record)| (*shard, record.batches));
        let (state, mut tails) = (&before.head.state, self.tails.write());
        if replace(&mut *self.last_discard.lock(), state.last_discard) != state.last_discard {
            tails.retain(|&shard, _| state.shards.of(shard).is_some());
        }
        // A shard that gets no more records would otherwise keep its last ones for good.
        let (now, mut swept) = (before.head.snapshot(), self.swept.lock());
        if swept.0 + SNAPSHOTS <= now.0 {
            *swept = now;
            for tail in tails.values_mut() {
                tail.trim(now);
                tail.records.shrink_to(2 * tail.records.len());
                tail.entries.shrink_to(2 * tail.entries.len());
            }
        }
        for &(shard, Record { ref entry, batches, rows }) in added {
            let empty = || Tail { after: before.head.snapshot(), ..Tail::default() };
            let (snapshot, times) = (entry.snapshot, entry.zone_map.times);
            let tail = tails.entry(shard).or_insert_with(empty);
            tail.entries.push_back(Entry { part: None, ..entry.clone() });
            tail.push(RecentRecord { snapshot, batches, rows, times });
        }
    }
}

impl Tail {
    fn push(&mut self, record: RecentRecord) {
        self.records.push_back(record);
        self.trim(record.snapshot);
    }

    /// It keeps one record from before the recent snapshots, which has the totals at the first of them.
    fn trim(&mut self, now: Snapshot) {
        let is_old = |it: &RecentRecord| it.snapshot.0 + SNAPSHOTS < now.0;
        while self.records.len() > MOST_RECORDS || self.records.get(1).is_some_and(is_old) {
            self.entries.pop_front();
            self.after = self.records.pop_front().map_or(self.after, |it| it.snapshot);
        }
    }

    fn during(&self, span: Span) -> impl DoubleEndedIterator<Item = &RecentRecord> {
        let end = |snapshot| self.records.partition_point(|it| it.snapshot <= snapshot);
        self.records.range(end(span.after.min(span.through))..end(span.through))
    }
}

impl View {
    /// The last of the [live records](Self::live_records) through a snapshot, if that one is in memory.
    pub(super) fn last_recent_record(&self, shard: Shard, at: Snapshot) -> Option<RecentRecord> {
        let tails = self.in_memory().records.tails.read();
        self.live_in(tails.get(&shard)?, shard, Span::through(at)).next_back().copied()
    }

    /// The zone maps of the first live records of a span, if all of that span's are in memory.
    pub(super) fn recent_zone_maps(
        &self,
        shard: Shard,
        span: Span,
        limit: usize,
    ) -> Option<Vec<ZoneMap>> {
        let tails = self.in_memory().records.tails.read();
        let tail = tails.get(&shard).filter(|tail| tail.after <= span.after)?;
        let records = self.live_in(tail, shard, span).take(limit);
        Some(records.map(|it| ZoneMap { times: it.times, keys: KeySet::Any }).collect())
    }

    /// The [first page](first_page) of a span's entries, without their parts. A store does not keep where a
    /// part's rows stood, which may be most of its entry.
    pub(crate) fn entries_for_feed(
        &self,
        shard: Shard,
        span: Span,
        limit: usize,
        weigh: fn(&Entry) -> usize,
    ) -> Result<(Vec<Entry>, Option<Snapshot>)> {
        let (state, tails) = (&self.head.state, self.in_memory().records.tails.read());
        let Some(Tail { entries, .. }) = tails.get(&shard).filter(|it| it.after <= span.after)
        else {
            drop(tails);
            // The parts are weighed too, since they have to be read.
            let (mut page, cut) = first_page(self.live_entries(shard, span), limit, weigh)?;
            page.iter_mut().for_each(|entry| entry.part = None);
            return Ok((page, cut));
        };
        let watermarks = state.definitions.watermarks(shard.table);
        let after = span.after.max(state.seals.of(shard).sealed);
        let later = entries.range(entries.partition_point(|it| it.snapshot <= after)..);
        let live = later.take_while(|it| it.snapshot <= span.through);
        let live = live.filter(|it| !watermarks.have_passed(it) && state.counts(shard, it));
        first_page(live.cloned().map(Ok), limit, weigh)
    }

    fn live_in<'a>(
        &self,
        tail: &'a Tail,
        shard: Shard,
        span: Span,
    ) -> impl DoubleEndedIterator<Item = &'a RecentRecord> + use<'a> {
        let state = &self.head.state;
        let watermarks = state.definitions.watermarks(shard.table);
        let unsealed = Span { after: span.after.max(state.seals.of(shard).sealed), ..span };
        tail.during(unsealed).filter(move |it| !watermarks.of(it.snapshot).is_above(it.times))
    }
}
