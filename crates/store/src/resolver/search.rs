//! Finds the stored rows that have certain keys, and are not removed. All that is here blocks.

use std::{borrow::Cow, sync::Arc};

use arrow::array::RecordBatch;
use hashbrown::HashSet;
use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, Expression, hash_of_integer};
use tallyfold_model::{KeySet, Result, Snapshot, Span, TimeSpan};

use super::{
    recent_keys::Candidates,
    rows::{Rows, Stop, each_block, tiles_of},
    sightings::Sightings,
};
use crate::{
    batch::{Listed, Position, Wanted, positions},
    blocks::{OpenBlock, Request, rows_of},
    key::{Key, versions_of},
    key_lookup::KeyLookup,
    masks::{deleted, ranges},
    selection::Role,
    superseded::BatchMarks,
};

/// More series than this take longer to look up in a key index than the units take to open.
const MOST_INDEXED_SERIES: usize = 64;
/// The rows of one tile are not kept if their texts may take more.
const MOST_KEPT_TEXT_BYTES: usize = 1 << 20;

/// One stored row of a key.
#[derive(Clone)]
pub struct Version {
    pub key: Key,
    pub batch: Wanted,
    pub number: i128,
    /// Its `cluster_by` value is among these.
    pub cluster_keys: Arc<KeySet>,
    /// The marks of its batch.
    pub marks: Option<Arc<BatchMarks>>,
    /// Some rows with all their columns, and its place among them, if they were read.
    pub values: Option<(Arc<RecordBatch>, usize)>,
}

impl Version {
    /// Of a key's rows, the one with the greatest of these counts.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.number, self.batch.position())
    }

    pub fn is_superseded_at(&self, snapshot: Snapshot) -> bool {
        self.marks.as_ref().is_some_and(|it| it.of_key(self.key).any(|it| it.holds_at(snapshot)))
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
                for version in self.versions_in(&request, &block, &sought)? {
                    let key = version.key;
                    finished.extend((found(version)? == Appetite::Enough).then_some(key));
                }
                Ok(())
            };
            if is_touched {
                each_block(&request, &stop, &mut visit)?;
            }
            sought.finished.extend(finished);
        }
        Ok(())
    }

    /// Lets zone maps and key indexes rule out what has none of some keys.
    fn aim(&self, request: &mut Request, window: &[Condition], keys: &[Key]) {
        let times = keys.chunk_by(|a, b| a.time == b.time).map(|same| same[0].time);
        request.selection.instants = self.rows.columns.time.map(|_| times.collect());
        request.conditions = window.to_vec();
        let Some(column) = self.rows.columns.integer else { return };
        let values = keys.iter().map(|key| key.series.low as i64);
        let range = values.clone().min().unwrap_or(0)..=values.clone().max().unwrap_or(0);
        let hashes = values.map(|value| hash_of_integer(column, value));
        let key_hashes = (keys.len() <= MOST_INDEXED_SERIES).then(|| hashes.collect());
        request.conditions.push(Condition { key_hashes, ..Condition::within(column, range) });
    }

    fn versions_in(
        &self,
        request: &Request,
        block: &OpenBlock,
        sought: &Sought,
    ) -> Result<Vec<Version>> {
        let Rows { shard, table, columns, .. } = self.rows;
        let batches = block.batches.as_deref().unwrap_or_default();
        let wanted = batches.iter().map(|(batch, role)| match role {
            Role::None => Cow::default(),
            _ => sought.keys_of(batch.position()),
        });
        let wanted = Vec::from_iter(wanted);
        let (lookup, mut versions) = (KeyLookup::new(&shard.folder, block.id), Vec::new());
        let mut marks = vec![None; batches.len()];
        // Conditions are for zone maps to rule out tiles. The index has done better than they could.
        let mut read = batches.iter().filter(|(_, role)| *role != Role::None);
        let is_indexed = read.all(|(batch, _)| sought.indexed.contains(batch.snapshot));
        for tile in tiles_of(block, if is_indexed { &[] } else { &request.conditions })? {
            let mut hits = lookup.find(&tile, columns, |batch| &wanted[batch])?;
            if hits.is_empty() {
                continue;
            }
            let deleted = deleted(request, block, &tile, |_| true)?;
            hits.retain(|hit| !deleted.contains(hit.row));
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
                    let batch = batches[hit.batch].0;
                    let marks = match &mut marks[hit.batch] {
                        Some(known) => known,
                        unknown => unknown
                            .insert(shard.folder.superseded.marks_of(batch.position(), None)?),
                    };
                    let (cluster_keys, marks) = (cluster_keys.clone(), marks.clone());
                    // Of the rows that a batch has of one key, this may not be the one that counts.
                    let is_alone = marks.as_ref().is_none_or(|it| it.winner_of(hit.key).is_none());
                    let values = values.clone().filter(|_| is_alone).map(|values| (values, row));
                    versions.push(Version {
                        key: hit.key,
                        batch,
                        number,
                        cluster_keys,
                        marks,
                        values,
                    });
                }
            }
        }
        Ok(versions)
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
