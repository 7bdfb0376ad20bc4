//! Finds the stored rows that have certain keys, and are not removed. All that is here blocks.

use std::{borrow::Cow, ops::RangeInclusive, sync::Arc};

use arrow::array::RecordBatch;
use hashbrown::HashSet;
use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, Expression, Tile, hash_of_integer};
use tallyfold_model::{KeySet, Result, RetentionWatermark, Snapshot, Span, TimeSpan};

use super::{
    contested::KeyFilter,
    recent_keys::Candidates,
    rows::{Rows, Stop, each_block, tiles_of},
    sightings::Sightings,
};
use crate::{
    batch::{Listed, Position, positions},
    blocks::{OpenBlock, Request, rows_of},
    key::{Key, versions_of},
    key_lookup::{Hit, KeyLookup, filter_rows},
    masks::{deleted, ranges},
    selection::Role,
    superseded::Mark,
};

/// More series than this take longer to look up in a key index than the units take to open.
const MOST_INDEXED_SERIES: usize = 64;
/// The rows of one tile are not kept if their texts may take more.
const MOST_KEPT_TEXT_BYTES: usize = 1 << 20;

/// One stored row of a key.
pub struct Version {
    pub key: Key,
    pub batch: Position,
    pub number: i128,
    /// Its `cluster_by` value is among these.
    pub cluster_keys: Arc<KeySet>,
    pub marks: Vec<Mark>,
    /// Some rows with all their columns, and its place among them, if they were read.
    pub values: Option<(Arc<RecordBatch>, usize)>,
}

impl Version {
    /// Of a key's rows, the one with the greatest of these counts.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.number, self.batch)
    }

    pub fn is_superseded_at(&self, snapshot: Snapshot) -> bool {
        self.marks.iter().any(|mark| mark.holds_at(snapshot))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    OldestFirst,
    NewestFirst,
}

/// Whether a search has found what it needs of a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Appetite {
    More,
    Enough,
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
        self.aim(&mut request, &[], keys);
        Ok(!self.rows.stops(&mut request)?.is_empty())
    }

    /// Gives the rows of a span that have some keys, which are sorted. A key of which the caller has had
    /// enough is not looked for in further files.
    pub fn run(
        &self,
        keys: Vec<Key>,
        (span, order): (Span, Order),
        mut found: impl FnMut(Version) -> Result<Appetite>,
    ) -> Result<()> {
        if keys.is_empty() || span.is_empty() {
            return Ok(());
        }
        let times = TimeSpan { first: keys[0].time, last: keys[keys.len() - 1].time };
        let mut request = self.rows.request(span, Some(times));
        let window = request.conditions.clone();
        self.aim(&mut request, &window, &keys);
        let indexed = Span {
            after: self.sightings.unindexed(span.through).through,
            through: Snapshot(u64::MAX),
        };
        let candidates = self.sightings.candidates(&keys);
        let batches = candidates.batches.keys().copied().collect();
        request.selection.listed = Some(Listed { span: indexed, batches });
        let mut stops = self.rows.stops(&mut request)?;
        if order == Order::NewestFirst {
            stops.reverse();
        }
        let mut sought =
            Sought { count: keys.len(), keys, finished: HashSet::new(), indexed, candidates };
        for stop in stops {
            if sought.finished.len() == sought.count {
                break;
            }
            if stop.span().after < indexed.after && sought.forget_finished() {
                self.aim(&mut request, &window, &sought.keys);
            }
            let listed = sought.candidates.batches.range(positions(stop.span())).map(|it| *it.0);
            let batches =
                listed.filter(|&batch| sought.unfinished_of(batch).next().is_some()).collect();
            request.selection.listed = Some(Listed { span: indexed, batches });
            let is_touched = match &stop {
                Stop::Segment(segment) => request.selection.touches_segment(&segment.metadata),
                Stop::Logged(batch, _) => request.selection.takes(batch),
            };
            let mut finished = Vec::new();
            let mut visit = |block| {
                self.sought_in(&request, &block, &sought, |version| {
                    let key = version.key;
                    finished.extend((found(version)? == Appetite::Enough).then_some(key));
                    Ok(())
                })
            };
            if is_touched {
                each_block(&request, &stop, &mut visit)?;
            }
            sought.finished.extend(finished);
        }
        Ok(())
    }

    /// Gives the rows of a span whose keys a filter admits. It computes the keys of all that may be such.
    pub fn scan(
        &self,
        filter: &KeyFilter,
        span: Span,
        mut found: impl FnMut(Version) -> Result<()>,
    ) -> Result<()> {
        let mut request = self.request_for(filter, span);
        for stop in self.rows.stops(&mut request)? {
            each_block(&request, &stop, |block| {
                let is_read = block.batches.iter().flatten().map(|it| it.1 != Role::None);
                let is_read = Vec::from_iter(is_read);
                let find = |tile: &Tile| {
                    let all = tile.shared(Some(&is_read), &[])?;
                    filter_rows(all, self.rows.columns, |_, key| filter.admits(key))
                };
                self.versions_in((&request, &block), &request.conditions, find, &mut found)
            })?;
        }
        Ok(())
    }

    /// The snapshot after which a [scan](Self::scan) through another reads about so many rows. It is the
    /// empty one if there are no more than those.
    pub fn start_of_newest(
        &self,
        filter: &KeyFilter,
        through: Snapshot,
        mut rows: u64,
    ) -> Result<Snapshot> {
        let mut request = self.request_for(filter, Span::through(through));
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

    fn request_for(&self, filter: &KeyFilter, span: Span) -> Request {
        let mut request = self.rows.request(span, filter.periods().reduce(TimeSpan::hull));
        self.narrow(&mut request, filter.periods(), filter.series.clone(), None);
        request
    }

    /// Lets zone maps and key indexes rule out what has none of some keys.
    fn aim(&self, request: &mut Request, window: &[Condition], keys: &[Key]) {
        let times = keys.chunk_by(|a, b| a.time == b.time).map(|same| same[0].time);
        let values = keys.iter().map(|key| key.series.low as i64);
        let range = values.clone().min().unwrap_or(0)..=values.max().unwrap_or(0);
        let few = Some(keys).filter(|keys| keys.len() <= MOST_INDEXED_SERIES);
        request.conditions = window.to_vec();
        self.narrow(request, times.map(|time| TimeSpan { first: time, last: time }), range, few);
    }

    fn narrow(
        &self,
        request: &mut Request,
        periods: impl Iterator<Item = TimeSpan>,
        series: RangeInclusive<i64>,
        keys: Option<&[Key]>,
    ) {
        request.selection.periods = self.rows.columns.time.map(|_| periods.collect());
        let Some(column) = self.rows.columns.integer else { return };
        let hash = |key: &Key| hash_of_integer(column, key.series.low as i64);
        let key_hashes = keys.map(|keys| keys.iter().map(hash).collect());
        request.conditions.push(Condition { key_hashes, ..Condition::within(column, series) });
    }

    fn sought_in(
        &self,
        request: &Request,
        block: &OpenBlock,
        sought: &Sought,
        found: impl FnMut(Version) -> Result<()>,
    ) -> Result<()> {
        let batches = block.batches.as_deref().unwrap_or_default();
        let wanted = batches.iter().map(|(batch, role)| match role {
            Role::None => Cow::default(),
            _ => sought.keys_of(batch.position()),
        });
        let wanted = Vec::from_iter(wanted);
        let lookup = KeyLookup::new(&self.rows.shard.folder, block.id);
        let find = |tile: &Tile| lookup.find(tile, self.rows.columns, |batch| &wanted[batch]);
        // Conditions are for zone maps to rule out tiles. The index has done better than they could.
        let mut read = batches.iter().filter(|(_, role)| *role != Role::None);
        let is_indexed = read.all(|(batch, _)| sought.indexed.contains(batch.snapshot));
        let conditions = if is_indexed { &[] } else { &request.conditions[..] };
        self.versions_in((request, block), conditions, find, found)
    }

    /// Gives the rows that `find` picks from each tile, less the deleted and expired ones. They must meet the conditions.
    fn versions_in(
        &self,
        (request, block): (&Request, &OpenBlock),
        conditions: &[Condition],
        find: impl Fn(&Tile) -> Result<Vec<Hit>>,
        mut found: impl FnMut(Version) -> Result<()>,
    ) -> Result<()> {
        let Rows { shard, table, columns, .. } = self.rows;
        let batches = block.batches.as_deref().unwrap_or_default();
        let mut marks = vec![None; batches.len()];
        // Such a row is no rival of a late one. Those below the newest watermark may still be pinned.
        let mut floors = request.selection.watermarks.clone();
        floors.newest = RetentionWatermark::NONE;
        let is_under_a_floor =
            |hit: &Hit| hit.key.time < floors.of(batches[hit.batch].0.snapshot).0;
        for tile in tiles_of(block, conditions)? {
            let mut hits = find(&tile)?;
            if hits.is_empty() {
                continue;
            }
            let deleted = deleted(request, block, &tile, |_| true)?;
            hits.retain(|hit| !deleted.contains(hit.row) && !is_under_a_floor(hit));
            let all = 0..request.schema.fields().len();
            let text_bytes: usize =
                all.clone().map(|at| tile.longest_texts(&Expression::column(at))).sum();
            let keeps_values =
                self.keeps_values && text_bytes.saturating_mul(hits.len()) <= MOST_KEPT_TEXT_BYTES;
            let rows = ranges(&RoaringBitmap::from_iter(hits.iter().map(|hit| hit.row)));
            let (mut tile, mut hits) = (tile.only(&rows), hits.into_iter());
            while let Some(tile) = tile.as_mut().filter(|tile| !tile.is_finished()) {
                let slice = tile.next_slice(usize::MAX)?;
                let column = |at: Option<usize>| at.map(|at| slice.column(at, None)).transpose();
                let cluster_keys = column(table.spec.cluster_by)?;
                let cluster_keys = Arc::new(cluster_keys.map_or(KeySet::Any, |it| KeySet::of(&it)));
                let numbers = versions_of(column(columns.version)?, slice.rows());
                let values = keeps_values.then(|| rows_of(&slice, all.clone(), &request.schema));
                let values = values.transpose()?.map(Arc::new);
                for ((row, number), hit) in numbers.into_iter().enumerate().zip(&mut hits) {
                    let (key, batch) = (hit.key, batches[hit.batch].0.position());
                    let marks = match &mut marks[hit.batch] {
                        Some(known) => known,
                        unknown => unknown.insert(
                            shard.folder.superseded.marks_of(batch, None)?.unwrap_or_default(),
                        ),
                    };
                    // Of the rows that a batch has of one key, this may not be the one that counts.
                    let is_alone = marks.winner_of(key).is_none();
                    let values = values.clone().filter(|_| is_alone).map(|values| (values, row));
                    let (cluster_keys, marks) =
                        (cluster_keys.clone(), marks.of_key(key).copied().collect());
                    found(Version { key, batch, number, cluster_keys, marks, values })?;
                }
            }
        }
        Ok(())
    }
}

/// The keys that a search is still looking for.
struct Sought {
    /// How many it began with.
    count: usize,
    /// In order, and perhaps with finished ones among them.
    keys: Vec<Key>,
    finished: HashSet<Key>,
    /// The batches that have none of the keys unless they are candidates.
    indexed: Span,
    candidates: Candidates,
}

impl Sought {
    /// Says whether there were any.
    fn forget_finished(&mut self) -> bool {
        let has_finished = self.keys.len() + self.finished.len() > self.count;
        if has_finished {
            self.keys.retain(|key| !self.finished.contains(key));
        }
        has_finished
    }

    fn unfinished_of(&self, candidate: Position) -> impl Iterator<Item = Key> {
        self.candidates.keys_of(candidate).filter(|key| !self.finished.contains(key))
    }

    /// Those that a batch may have, in order.
    fn keys_of(&self, batch: Position) -> Cow<'_, [Key]> {
        if !self.indexed.contains(batch.0) {
            return Cow::Borrowed(&self.keys);
        }
        let mut keys = Vec::from_iter(self.unfinished_of(batch));
        keys.sort_unstable();
        keys.dedup();
        Cow::Owned(keys)
    }
}
