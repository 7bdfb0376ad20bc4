//! Finds the stored rows that have certain keys, and are not removed. All that is here blocks.

use std::sync::Arc;

use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, hash_of_integer};
use tallyfold_model::{KeySet, Result, Snapshot, Span, TimeSpan};

use super::{
    rows::{Rows, Stop, each_block, tiles_of},
    sightings::Sightings,
};
use crate::{
    batch::Wanted,
    blocks::{OpenBlock, Request},
    key::{Key, versions_of},
    key_lookup::KeyLookup,
    masks::{deleted, ranges},
    selection::Role,
    superseded::BatchMarks,
};

/// More series than this take longer to look up in a key index than the units take to open.
const MOST_INDEXED_SERIES: usize = 64;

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
        mut keys: Vec<Key>,
        (span, order): (Span, Order),
        mut found: impl FnMut(Version) -> Result<Appetite>,
    ) -> Result<()> {
        if keys.is_empty() || span.is_empty() {
            return Ok(());
        }
        let mut request = self
            .rows
            .request(span, Some(TimeSpan { first: keys[0].time, last: keys[keys.len() - 1].time }));
        let window = request.conditions.clone();
        self.aim(&mut request, &window, &keys);
        request.selection.listed = self.sightings.batches_with(&keys);
        let mut stops = self.rows.stops(&mut request)?;
        if order == Order::NewestFirst {
            stops.reverse();
        }
        for stop in stops {
            let is_touched = match &stop {
                Stop::Segment(segment) => request.selection.touches_segment(&segment.metadata),
                Stop::Logged(batch, _) => request.selection.takes(batch),
            };
            if !is_touched {
                continue;
            }
            let mut finished = Vec::new();
            each_block(&request, &stop, |block| {
                for version in self.versions_in(&request, &block, &keys)? {
                    let key = version.key;
                    finished.extend((found(version)? == Appetite::Enough).then_some(key));
                }
                Ok(())
            })?;
            if !finished.is_empty() {
                finished.sort_unstable();
                keys.retain(|key| finished.binary_search(key).is_err());
                if keys.is_empty() {
                    break;
                }
                self.aim(&mut request, &window, &keys);
            }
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
        keys: &[Key],
    ) -> Result<Vec<Version>> {
        let batches = block.batches.as_deref().unwrap_or_default();
        let (lookup, mut versions) = (KeyLookup::default(), Vec::new());
        let mut marks = vec![None; batches.len()];
        for tile in tiles_of(request, block)? {
            let wanted = |batch: usize| if batches[batch].1 == Role::None { &[] } else { keys };
            let mut hits = lookup.find(&tile, self.rows.columns, wanted)?;
            if hits.is_empty() {
                continue;
            }
            let deleted = deleted(request, block, &tile, |_| true)?;
            hits.retain(|hit| !deleted.contains(hit.row));
            let rows = ranges(&RoaringBitmap::from_iter(hits.iter().map(|hit| hit.row)));
            let (mut tile, mut hits) = (tile.only(&rows), hits.into_iter());
            while let Some(tile) = tile.as_mut().filter(|tile| !tile.is_finished()) {
                let slice = tile.next_slice(usize::MAX)?;
                let column = |at: Option<usize>| at.map(|at| slice.column(at, None)).transpose();
                let cluster_keys = column(self.rows.table.spec.cluster_by)?;
                let cluster_keys = Arc::new(cluster_keys.map_or(KeySet::Any, |it| KeySet::of(&it)));
                let numbers = versions_of(column(self.rows.columns.version)?, slice.rows());
                for (number, hit) in numbers.into_iter().zip(&mut hits) {
                    let batch = batches[hit.batch].0;
                    let marks = match &mut marks[hit.batch] {
                        Some(known) => known,
                        unknown => unknown.insert(
                            self.rows.shard.folder.superseded.marks_of(batch.position(), None)?,
                        ),
                    };
                    let (cluster_keys, marks) = (cluster_keys.clone(), marks.clone());
                    versions.push(Version { key: hit.key, batch, number, cluster_keys, marks });
                }
            }
        }
        Ok(versions)
    }
}
