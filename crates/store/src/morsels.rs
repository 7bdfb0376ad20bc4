//! What a scan has yet to read, in parts that several threads can read side by side.
//!
//! The parts, or *morsels*, wait in one queue. A reader takes the first. If that is a segment or a
//! unit, it opens it and puts what is in it at the front of the queue, until the first is a tile.
//! So each row is read once, few files are open, and nobody has a share that others must wait for.

use std::{
    borrow::Cow,
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_codec::{BlockReader, Condition, Reader, Tile};
use tallyfold_model::{Error, KeySet, Result, Snapshot};

use crate::{
    batch::Batch,
    log::Place,
    removed::{Filter, row_by_row},
    removed_search::filters_by_unit,
    segment::UnitReader,
    segment_handle::Segment,
    selection::Selection,
    shard::{LocalShard, Selected},
    source::Source,
};

enum Morsel {
    Segment(Arc<Segment>),
    /// With the deletions that may have rows in it.
    Unit(Arc<Source>, usize, Vec<Arc<Filter>>),
    Logged(Batch, Place),
    /// Batches in the log, which are read only if their entries verify to have hidden some rows.
    PassedOver(Vec<(Batch, Place)>),
    Tile(Box<Tile>),
    Failure(Error),
}

/// Which batches a scan reads, and what it wants of their rows.
pub(crate) struct Request {
    pub shard: Arc<LocalShard>,
    pub selection: Selection,
    pub schema: SchemaRef,
    /// The columns that the reader will look at.
    pub columns: Vec<usize>,
    pub conditions: Vec<Condition>,
}

/// What a scan has yet to read. Clones share it.
#[derive(Clone)]
pub struct Morsels {
    /// `None` if all the morsels are tiles.
    request: Option<Arc<Request>>,
    queue: Arc<Mutex<VecDeque<Morsel>>>,
    most_rows: u64,
}

impl FromIterator<Result<Tile>> for Morsels {
    fn from_iter<All: IntoIterator<Item = Result<Tile>>>(tiles: All) -> Self {
        let morsel =
            |tile: Result<Tile>| tile.map_or_else(Morsel::Failure, |it| Morsel::Tile(it.into()));
        Self::of(None, tiles.into_iter().map(morsel).collect())
    }
}

impl Morsels {
    pub(crate) fn new(request: Request, selected: Result<Selected>) -> Self {
        let queue = match selected {
            Ok(Selected { segments, logged, passed_over }) => {
                let logged = logged.into_iter().map(|(batch, place)| Morsel::Logged(batch, place));
                let rest = (!passed_over.is_empty()).then_some(Morsel::PassedOver(passed_over));
                segments.into_iter().map(Morsel::Segment).chain(logged).chain(rest).collect()
            }
            Err(error) => [Morsel::Failure(error)].into(),
        };
        Self::of(Some(Arc::new(request)), queue)
    }

    fn of(request: Option<Arc<Request>>, queue: VecDeque<Morsel>) -> Self {
        let rows = queue.iter().map(|morsel| match morsel {
            Morsel::Segment(segment) => segment.metadata.weight,
            Morsel::Logged(batch, _) => batch.rows.into(),
            Morsel::Tile(tile) => tile.rows() as u64,
            Morsel::Unit(..) | Morsel::PassedOver(_) | Morsel::Failure(_) => 0,
        });
        Self {
            most_rows: rows.fold(0, u64::saturating_add),
            request,
            queue: Arc::new(Mutex::new(queue)),
        }
    }

    /// At most how many rows the scan had to read when it began. Wide rows count more than once.
    pub fn most_rows(&self) -> u64 {
        self.most_rows
    }

    /// How many are in nobody's hand.
    pub fn waiting(&self) -> usize {
        self.queue.lock().len()
    }

    /// The next tile, unless no morsel is waiting. It blocks. After an error, here or in reading a
    /// tile, the scan lacks rows for good.
    pub fn next_tile(&self) -> Result<Option<Tile>> {
        self.next_tile_if(|_| true)
    }

    /// The same for a reader that must make space first. Before any rows are unpacked, `fits` is
    /// told about how many bytes they will take. If it says no, there is no tile for now, and none
    /// is kept.
    pub fn next_tile_if(&self, mut fits: impl FnMut(usize) -> bool) -> Result<Option<Tile>> {
        loop {
            let Some(morsel) = self.queue.lock().pop_front() else { return Ok(None) };
            let request = || self.request.as_ref().expect("only a request makes such morsels");
            let tiles = match morsel {
                Morsel::Tile(tile) => return Ok(Some(*tile)),
                Morsel::Failure(error) => return Err(error),
                Morsel::Segment(segment) => {
                    self.put_first(request().units_of(&segment)?);
                    continue;
                }
                Morsel::PassedOver(batches) => {
                    for (batch, place) in batches {
                        if let Some(batch) = request().narrowed(&batch, &place)? {
                            self.put_first(vec![Morsel::Logged(batch, place)]);
                        }
                    }
                    continue;
                }
                Morsel::Unit(ref source, at, ref filters) => {
                    request().tiles_of_unit(source, at, filters)?
                }
                Morsel::Logged(ref batch, ref place) => request().tiles_in_log(batch, place)?,
            };
            if !tiles.iter().map(Tile::unpacked_bytes).max().is_none_or(&mut fits) {
                self.put_first(vec![morsel]);
                return Ok(None);
            }
            self.put_first(tiles.into_iter().map(|tile| Morsel::Tile(tile.into())).collect());
        }
    }

    fn put_first(&self, morsels: Vec<Morsel>) {
        let mut queue = self.queue.lock();
        morsels.into_iter().rev().for_each(|morsel| queue.push_front(morsel));
    }

    /// Leaves the rest of a tile to the next reader.
    pub fn put_back(&self, tile: Tile) {
        self.queue.lock().push_front(Morsel::Tile(tile.into()));
    }
}

impl Request {
    /// The units that neither their zone maps nor the key index rule out.
    fn units_of(&self, segment: &Arc<Segment>) -> Result<Vec<Morsel>> {
        let source = Source::open(&self.shard.folder, segment)?;
        // The file that has just been opened may already do without rows that this scan needs.
        if self.selection.is_overtaken_by(self.shard.folder.shard_state.lock().removals.erasing()) {
            return Err(self.shard.folder.overtaken());
        }
        let units = source.units()?;
        let mut wanted: Vec<usize> = (0..units.len()).collect();
        wanted.retain(|&at| self.selection.touches_unit(&units[at].unit));
        for Condition { test, key_hashes, .. } in &self.conditions {
            if let (Some(hashes), &[column], [_, _, ..]) = (key_hashes, test.columns(), &wanted[..])
                && let Some(may_have) = source.may_have(column, hashes)
            {
                wanted.retain(|&at| may_have[at]);
            }
        }
        let filters = filters_by_unit(&self.selection.removed, &source, &wanted)?;
        let units = wanted.into_iter().zip(filters);
        Ok(units.map(|(at, filters)| Morsel::Unit(source.clone(), at, filters)).collect())
    }

    fn tiles_of_unit(
        &self,
        source: &Arc<Source>,
        at: usize,
        filters: &[Arc<Filter>],
    ) -> Result<Vec<Tile>> {
        let unit = &source.units()?[at];
        let is_filtered_alike = filters.iter().all(|it| unit.unit.snapshots.1 <= it.through());
        let is_wanted =
            match unit.is_block() && is_filtered_alike && self.selection.covers_unit(&unit.unit) {
                true => None,
                false => Some(self.wanted_batches(source, unit)?),
            };
        if is_wanted.as_ref().is_some_and(|is_wanted| !is_wanted.contains(&true)) {
            return Ok(Vec::new());
        }
        source.verify_unit(at, |batch| self.selection.takes_stored(batch))?;
        if unit.is_block() {
            let (head, body) = source.block(unit)?;
            let block = BlockReader::new(&head, body, &self.schema, &self.columns_with(filters)?)?;
            if block.batches() != unit.places.len() {
                return Err(Error::corrupt("a block has other batches than its segment lists"));
            }
            let Some(is_wanted) = is_wanted.as_deref().filter(|_| !is_filtered_alike) else {
                return Tile::all_of(
                    &block,
                    is_wanted.as_deref(),
                    &self.conditions_after(filters)?,
                );
            };
            // A deletion spares the later batches, so those on each side of one are read apart.
            let batches = source.contents()?.stored(unit.places.clone());
            let spared_by = |it: Snapshot| filters.partition_point(|filter| filter.through() < it);
            let firsts = Vec::from_iter(batches.map(|(batch, _)| spared_by(batch.id.snapshot)));
            let mut tiles = Vec::new();
            for first in BTreeSet::from_iter(&firsts) {
                let is_read = is_wanted.iter().zip(&firsts).map(|(&it, own)| it && own == first);
                let survives = filters[*first..].iter().map(|it| it.survives().map(row_by_row));
                let conditions = survives.chain(self.conditions.iter().cloned().map(Ok));
                let conditions: Vec<_> = conditions.collect::<Result<_>>()?;
                tiles.extend(Tile::all_of(&block, Some(&Vec::from_iter(is_read)), &conditions)?);
            }
            return Ok(tiles);
        }
        let batches = source.contents()?.stored(unit.places.clone()).zip(source.copies(unit)?);
        let mut tiles = Vec::new();
        for ((batch, _), copy) in
            batches.filter(|((batch, _), _)| self.selection.takes_stored(batch))
        {
            tiles.extend(self.tiles_of_copy(batch, copy)?);
        }
        Ok(tiles)
    }

    fn wanted_batches(&self, source: &Source, unit: &UnitReader) -> Result<Vec<bool>> {
        let batches = source.contents()?.stored(unit.places.clone());
        Ok(batches.map(|(batch, _)| self.selection.takes_stored(batch)).collect())
    }

    fn narrowed(&self, batch: &Batch, place: &Place) -> Result<Option<Batch>> {
        Ok(self.selection.narrowed(batch, &*self.shard.wal.zone_map(batch, place)?))
    }

    fn tiles_in_log(&self, batch: &Batch, place: &Place) -> Result<Vec<Tile>> {
        // The first scan for certain keys finds out the batch's, and later ones go by those.
        let must_look = self.selection.keys != KeySet::Any && place.zone_map().is_none();
        if must_look && self.narrowed(batch, place)?.is_none() {
            return Ok(Vec::new());
        }
        self.tiles_of_copy(batch, self.shard.wal.read_verified(batch, place)?.bytes)
    }

    fn tiles_of_copy(&self, batch: &Batch, copy: Bytes) -> Result<Vec<Tile>> {
        // Erasure may have left it fewer rows than the ledger lists.
        let rows = Reader::new(&copy).row_count()?.min(batch.rows as usize);
        let filters = self.selection.removed.filters_of(batch);
        let block = BlockReader::of_copy(copy, rows, &self.schema, &self.columns_with(&filters)?)?;
        Tile::all_of(&block, None, &self.conditions_after(&filters)?)
    }

    /// All the columns that are read from rows to which these deletions apply.
    fn columns_with(&self, filters: &[Arc<Filter>]) -> Result<Vec<usize>> {
        let conditions = self.conditions_after(filters)?;
        let tested = conditions.iter().flat_map(|condition| condition.test.columns());
        Ok(Vec::from_iter(BTreeSet::from_iter(self.columns.iter().chain(tested).copied())))
    }

    /// The deletions come first, so that a removed row cannot make one of the scan's conditions fail.
    fn conditions_after(&self, filters: &[Arc<Filter>]) -> Result<Cow<'_, [Condition]>> {
        if filters.is_empty() {
            return Ok(Cow::Borrowed(&self.conditions));
        }
        let survives = filters.iter().map(|filter| filter.survives());
        survives.chain(self.conditions.iter().cloned().map(Ok)).collect()
    }
}
