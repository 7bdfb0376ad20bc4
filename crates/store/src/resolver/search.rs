//! Finds the stored rows that have certain keys, and are not removed. All that is here blocks.

use std::sync::Arc;

use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, Tile, hash_of_integer};
use tallyfold_model::{KeySet, Result, Snapshot, Span, Table, TimeSpan};

use crate::{
    batch::{Batch, Wanted},
    blocks::{OpenBlock, Request},
    key::{Key, KeyColumns, versions_of},
    key_lookup::KeyLookup,
    log::Place,
    masks::{deleted, ranges},
    segment_handle::Segment,
    selection::{Role, Selection},
    shard::{LocalShard, Selected},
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

/// A keyed shard as it is once the removals through some snapshot are applied.
pub struct Rows<'a> {
    pub shard: &'a Arc<LocalShard>,
    pub table: Arc<Table>,
    pub columns: &'a KeyColumns,
    pub as_of: Snapshot,
}

/// A file or a copy that a read takes.
enum Stop {
    Segment(Arc<Segment>),
    Logged(Batch, Place),
}

impl Rows<'_> {
    fn request(&self, span: Span, times: Option<TimeSpan>) -> Request {
        let watermark = self.shard.folder.shard_state.lock().watermark();
        let times = times.filter(|_| self.columns.time.is_some());
        let selection =
            Selection { as_of: Some(self.as_of), times, ..Selection::everything(span, watermark) };
        let schema = self.table.spec.arrow_schema();
        let window = self.columns.time.zip(times);
        let window =
            window.map(|(at, times)| Condition::during(schema.field(at).data_type(), at, times));
        let columns =
            self.columns.all().chain(self.columns.version).chain(self.table.spec.cluster_by);
        Request {
            shard: self.shard.clone(),
            selection,
            columns: columns.collect(),
            conditions: window.into_iter().collect(),
            schema,
            names_batches: true,
        }
    }

    /// Where the batches of a request lie, oldest first.
    fn stops(&self, request: &mut Request) -> Result<Vec<Stop>> {
        let Selected { segments, mut logged, passed_over } =
            self.shard.select(&mut request.selection)?;
        for (batch, place) in passed_over {
            logged.extend(request.narrowed(&batch, &place)?.map(|batch| (batch, place)));
        }
        let logged = logged.into_iter().map(|(batch, place)| Stop::Logged(batch, place));
        let mut stops = Vec::from_iter(segments.into_iter().map(Stop::Segment).chain(logged));
        stops.sort_by_key(|stop| match stop {
            Stop::Segment(segment) => segment.span().through,
            Stop::Logged(batch, _) => batch.id.snapshot,
        });
        Ok(stops)
    }

    /// Visits the tiles of a span that may have rows of some times, removed ones among them.
    pub fn visit(
        &self,
        span: Span,
        times: Option<TimeSpan>,
        mut visit: impl FnMut(Tile) -> Result<()>,
    ) -> Result<()> {
        let mut request = self.request(span, times);
        for stop in self.stops(&mut request)? {
            each_block(&request, &stop, |block| {
                tiles_of(&request, &block)?.into_iter().try_for_each(&mut visit)
            })?;
        }
        Ok(())
    }

    /// Gives the rows of a span that have some keys, which are sorted. A key of which the caller has had
    /// enough is not looked for in further files.
    pub fn search(
        &self,
        mut keys: Vec<Key>,
        (span, order): (Span, Order),
        mut found: impl FnMut(Version) -> Result<Appetite>,
    ) -> Result<()> {
        if keys.is_empty() || span.is_empty() {
            return Ok(());
        }
        let mut request = self
            .request(span, Some(TimeSpan { first: keys[0].time, last: keys[keys.len() - 1].time }));
        let window = request.conditions.clone();
        self.aim(&mut request, &window, &keys);
        let mut stops = self.stops(&mut request)?;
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
        request.selection.instants = self.columns.time.map(|_| times.collect());
        request.conditions = window.to_vec();
        let Some(column) = self.columns.integer else { return };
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
            let mut hits = lookup.find(&tile, self.columns, wanted)?;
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
                let cluster_keys = column(self.table.spec.cluster_by)?;
                let cluster_keys = Arc::new(cluster_keys.map_or(KeySet::Any, |it| KeySet::of(&it)));
                let numbers = versions_of(column(self.columns.version)?, slice.rows());
                for (number, hit) in numbers.into_iter().zip(&mut hits) {
                    let batch = batches[hit.batch].0;
                    let marks = match &mut marks[hit.batch] {
                        Some(known) => known,
                        unknown => unknown
                            .insert(self.shard.folder.superseded.marks_of(batch.position(), None)?),
                    };
                    let (cluster_keys, marks) = (cluster_keys.clone(), marks.clone());
                    versions.push(Version { key: hit.key, batch, number, cluster_keys, marks });
                }
            }
        }
        Ok(versions)
    }
}

fn each_block(
    request: &Request,
    stop: &Stop,
    mut visit: impl FnMut(OpenBlock) -> Result<()>,
) -> Result<()> {
    match stop {
        Stop::Logged(batch, place) => {
            request.open_logged(batch, place)?.into_iter().try_for_each(visit)
        }
        Stop::Segment(segment) => request
            .units_of(segment)?
            .iter()
            .try_for_each(|unit| request.open_unit(unit)?.into_iter().try_for_each(&mut visit)),
    }
}

fn tiles_of(request: &Request, block: &OpenBlock) -> Result<Vec<Tile>> {
    let is_wanted = Vec::from_iter(block.batches.iter().flatten().map(|it| it.1 != Role::None));
    Tile::all_of(&block.reader, Some(&is_wanted), &request.conditions)
}
