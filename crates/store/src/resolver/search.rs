//! Finds the stored rows that have certain keys, and are not removed. All that is here blocks.

use std::{borrow::Cow, ops::RangeInclusive, sync::Arc};

use hashbrown::HashSet;
use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, Expression, Tile};
use tallyfold_model::{KeySet, Result, RetentionWatermark, Snapshot, Span, TimeSpan};

use super::{
    contested::KeyFilter,
    finds::{Finds, MOST_KEPT_TEXT_BYTES, Version},
    recent_keys::Candidates,
    rows::{Rows, Stop, each_block, tiles_of},
    sightings::Sightings,
};
use crate::{
    batch::Listed,
    blocks::{OpenBlock, Request, UnitToRead, rows_of},
    key::{Key, versions_of},
    key_lookup::{Hit, KeyLookup, filter_rows},
    masks::{deleted, ranges},
    selection::Role,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    OldestFirst,
    NewestFirst,
}

/// Which rows of each key a search is for.
#[derive(Clone, Copy)]
pub enum Quest {
    All,
    /// The one that counts at a snapshot, which is looked for in this order.
    Counting(Snapshot, Order),
}

/// The keys that a scan is for.
pub struct Sieve<Test> {
    /// They have all the keys' times, and are in order.
    pub periods: Vec<TimeSpan>,
    /// The low words of the keys' series.
    pub series: RangeInclusive<i64>,
    pub admits: Test,
}

/// Searches a shard with the help of what its resolver has seen.
pub struct Search<'a> {
    pub rows: &'a Rows<'a>,
    pub sightings: &'a Sightings,
    /// Whether it reads all the columns of the rows that it finds.
    pub keeps_values: bool,
}

impl Search<'_> {
    /// Whether zone maps leave it open that a span has rows with the times of some keys, which are sorted.
    pub fn may_have(&self, keys: &[Key], span: Span) -> Result<bool> {
        if keys.is_empty() || span.is_empty() {
            return Ok(false);
        }
        let mut request = self.rows.request(span, Some(TimeSpan::ALL));
        self.aim(&mut request, keys);
        Ok(!self.rows.stops(&mut request)?.is_empty())
    }

    /// Gives the rows of a span that have some keys, which are sorted.
    pub fn run(
        &self,
        keys: &[Key],
        scope: (Span, Quest),
        found: impl FnMut(Version) -> Result<()>,
    ) -> Result<()> {
        self.run_among((keys, self.sightings.candidates(keys)), scope, found)
    }

    /// The same, given which of the indexed batches may have them.
    pub fn run_among(
        &self,
        (keys, candidates): (&[Key], Candidates),
        (span, quest): (Span, Quest),
        mut found: impl FnMut(Version) -> Result<()>,
    ) -> Result<()> {
        if keys.is_empty() || span.is_empty() {
            return Ok(());
        }
        let times = TimeSpan { first: keys[0].time, last: keys[keys.len() - 1].time };
        let mut request = self.rows.request(span, Some(times));
        self.aim(&mut request, keys);
        let after = self.sightings.unindexed(span.through).through;
        let indexed = Span { after, through: Snapshot(u64::MAX) };
        let sought = &mut Sought { keys: keys.into(), indexed, candidates };
        request.selection.listed =
            Some(Listed { span: indexed, batches: sought.candidates.batches() });
        let (mut stops, mut counting_at) = (self.rows.stops(&mut request)?, None);
        if let Quest::Counting(at, order) = quest {
            counting_at = Some(at);
            (order == Order::NewestFirst).then(|| stops.reverse());
        }
        let terms = (counting_at, self.keeps_values);
        let finds = &mut Finds::new((self.rows, &request), keys, terms, &mut found);
        for stop in stops {
            sought.forget(&finds.finished, keys.len().saturating_sub(finds.finished.len()));
            match stop {
                _ if finds.finished.len() == keys.len() => break,
                Stop::Segment(segment) => self.in_segment((&request, &segment), sought, finds)?,
                Stop::Logged(batch, place) => {
                    finds.turn_to_other_batches();
                    let keys = match sought.covers(batch.span()) {
                        true => sought.candidates.keys_of(&[batch.id.position()], &finds.finished),
                        false => {
                            let zone_map = self.rows.columns.time.and_then(|_| place.zone_map());
                            sought.during(zone_map.and_then(|it| it.times), &finds.finished)
                        }
                    };
                    // The search for a key's winner is the one that comes again and again.
                    let is_done = keys.is_empty()
                        || counting_at.is_some()
                            && self.by_copy_guide((&batch, &place), &keys, finds)?;
                    if !is_done {
                        let copy = self.rows.shard.wal.read_verified(&batch, &place)?;
                        self.in_copy((&batch, &copy.bytes), &keys, finds)?;
                    }
                }
            }
        }
        finds.flush()
    }

    /// Gives the rows of a span whose keys a sieve admits, from the newest file or copy on. It computes the keys of all
    /// that may be such.
    pub fn scan_until(
        &self,
        (sieve, span): (Sieve<impl Fn(Key) -> bool>, Span),
        is_done: impl Fn() -> bool,
        mut found: impl FnMut(Version) -> Result<()>,
    ) -> Result<()> {
        let mut request = self.request_for(&sieve, span);
        for stop in self.rows.stops(&mut request)?.iter().rev().take_while(|_| !is_done()) {
            each_block(&request, stop, |block| {
                let is_read = block.batches.iter().flatten().map(|it| it.1 != Role::None);
                let is_read = Vec::from_iter(is_read);
                let terms = (self.rows.columns, self.rows.shard.folder.context.config.held_rows());
                for tile in tiles_of(&block, &request.conditions)? {
                    let mut rest = tile.shared(Some(&is_read), &[])?;
                    while let hits = filter_rows(&mut rest, terms, |_, key| (sieve.admits)(key))?
                        && !hits.is_empty()
                    {
                        let Some(tile) = tile.shared(Some(&is_read), &request.conditions)? else {
                            break;
                        };
                        self.versions_in((&request, &block), (tile, hits), &mut found)?;
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// The snapshot after which a [scan](Self::scan_until) through another reads about so many rows. It is the
    /// empty one if there are no more than those.
    pub fn start_of_newest(
        &self,
        filter: &KeyFilter,
        through: Snapshot,
        mut rows: u64,
    ) -> Result<Snapshot> {
        let mut request = self.request_for(&filter.sieve(), Span::through(through));
        for stop in self.rows.stops(&mut request)?.iter().rev() {
            let (last, all_rows) = match stop {
                Stop::Segment(segment) => (segment.metadata.last_snapshot, segment.metadata.weight),
                Stop::Logged(batch, _) => (batch.id.snapshot, batch.rows.into()),
            };
            let (after, end) = (stop.span().after.0, last.min(through).0);
            let rows_a_snapshot = all_rows as f64 / (last.0 - after) as f64;
            let own_rows = (end.saturating_sub(after) as f64 * rows_a_snapshot) as u64;
            if rows < own_rows {
                return Ok(Snapshot(
                    end.saturating_sub((rows as f64 / rows_a_snapshot).ceil() as u64),
                ));
            }
            rows -= own_rows;
        }
        Ok(Snapshot::EMPTY)
    }

    fn request_for<Test>(&self, sieve: &Sieve<Test>, span: Span) -> Request {
        let periods = sieve.periods.iter().copied();
        let mut request = self.rows.request(span, periods.clone().reduce(TimeSpan::hull));
        self.narrow(&mut request, periods, sieve.series.clone());
        request
    }

    /// Lets zone maps rule out what has none of some keys.
    fn aim(&self, request: &mut Request, keys: &[Key]) {
        let times = keys.chunk_by(|a, b| a.time == b.time).map(|same| same[0].time);
        let values = keys.iter().map(|key| key.series.low as i64);
        let range = values.clone().min().unwrap_or(0)..=values.max().unwrap_or(0);
        self.narrow(request, times.map(|time| TimeSpan { first: time, last: time }), range);
    }

    fn narrow(
        &self,
        request: &mut Request,
        periods: impl Iterator<Item = TimeSpan>,
        series: RangeInclusive<i64>,
    ) {
        request.selection.periods = self.rows.columns.time.map(|_| periods.collect());
        let column = self.rows.columns.integer;
        request.conditions.extend(column.map(|column| Condition::within(column, series)));
    }

    /// Finds some sorted keys in a unit that allows no point reads.
    pub(super) fn by_scanning(
        &self,
        (request, unit): (&Request, &UnitToRead),
        keys: &[Key],
        finds: &mut Finds,
    ) -> Result<()> {
        for block in request.open_unit(unit)? {
            let lookup = KeyLookup::new(&self.rows.shard.folder, block.id);
            for tile in tiles_of(&block, &request.conditions)? {
                let hits = lookup.find(&tile, self.rows.columns, |_| keys)?;
                self.versions_in((request, &block), (tile, hits), |version| finds.give(version))?;
            }
        }
        Ok(())
    }

    /// Gives some rows of a tile, less the deleted and expired ones.
    fn versions_in(
        &self,
        (request, block): (&Request, &OpenBlock),
        (tile, mut hits): (Tile, Vec<Hit>),
        mut found: impl FnMut(Version) -> Result<()>,
    ) -> Result<()> {
        if hits.is_empty() {
            return Ok(());
        }
        let Rows { shard, table, columns, as_of, .. } = self.rows;
        let batches = block.batches.as_deref().unwrap_or_default();
        let mut marks = vec![None; batches.len()];
        // Such a row is no rival of a late one. Those below the newest watermark may still be pinned.
        let mut floors = request.selection.watermarks.clone();
        floors.newest = RetentionWatermark::NONE;
        let is_under_a_floor =
            |hit: &Hit| hit.key.time < floors.of(batches[hit.batch].0.snapshot).0;
        let deleted = deleted(request, block, &tile, Span::through(*as_of))?;
        hits.retain(|hit| !deleted.contains(hit.row) && !is_under_a_floor(hit));
        let all = 0..request.schema.fields().len();
        let text_bytes: usize =
            all.clone().map(|at| tile.longest_texts(&Expression::column(at))).sum();
        let keeps_values =
            self.keeps_values && text_bytes.saturating_mul(hits.len()) <= MOST_KEPT_TEXT_BYTES;
        let rows = ranges(&RoaringBitmap::from_iter(hits.iter().map(|hit| hit.row)));
        let (mut tile, mut each_hit) = (tile.only(&rows), hits.iter());
        while let Some(tile) = tile.as_mut().filter(|tile| !tile.is_finished()) {
            let slice = tile.next_slice(usize::MAX)?;
            let column = |at: Option<usize>| at.map(|at| slice.column(at, None)).transpose();
            let cluster_keys = column(table.spec.cluster_by)?;
            let cluster_keys = Arc::new(cluster_keys.map_or(KeySet::Any, |it| KeySet::of(&it)));
            let numbers = versions_of(column(columns.version)?, slice.rows());
            let values = keeps_values.then(|| rows_of(&slice, all.clone(), &request.schema));
            let values = values.transpose()?.map(Arc::new);
            for ((row, number), hit) in numbers.into_iter().enumerate().zip(&mut each_hit) {
                let (key, batch) = (hit.key, batches[hit.batch].0.position());
                let own = hits.iter().filter(|it| it.batch == hit.batch).map(|it| it.key);
                let list = &shard.folder.superseded;
                let marks = match &mut marks[hit.batch] {
                    Some(known) => known,
                    unknown => unknown.insert(list.marks_among(batch, None, || own.collect())?),
                };
                // Of the rows that a batch has of one key, this may not be the one that counts.
                let is_alone = marks.winner_of(key).is_none();
                let values = values.clone().filter(|_| is_alone).map(|values| (values, row));
                let (cluster_keys, marks) =
                    (cluster_keys.clone(), marks.of_key(key).copied().collect());
                found(Version { key, batch, number, cluster_keys, marks, values })?;
            }
        }
        Ok(())
    }
}

/// The keys that a search looks for.
pub struct Sought<'a> {
    /// In order. Finished ones may be missing.
    keys: Cow<'a, [Key]>,
    /// The batches that have none of the keys unless they are candidates.
    indexed: Span,
    pub candidates: Candidates,
}

impl Sought<'_> {
    /// Whether the candidates are all that a span has.
    pub fn covers(&self, span: Span) -> bool {
        self.indexed.after <= span.after
    }

    /// A topic's log has thousands of copies that span all times, and each would test every finished key again.
    fn forget(&mut self, finished: &HashSet<Key>, unfinished: usize) {
        if self.keys.len() > 2 * unfinished {
            self.keys.to_mut().retain(|key| !finished.contains(key));
        }
    }

    /// Those that are unfinished and may have some times, in order.
    pub fn during(&self, times: Option<TimeSpan>, finished: &HashSet<Key>) -> Vec<Key> {
        let TimeSpan { first, last } = times.unwrap_or(TimeSpan::ALL);
        let later = &self.keys[self.keys.partition_point(|key| key.time < first)..];
        let within = later.iter().take_while(|key| key.time <= last);
        within.filter(|key| !finished.contains(*key)).copied().collect()
    }
}
