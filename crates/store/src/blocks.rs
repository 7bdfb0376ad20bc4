//! Opens the blocks that a selection takes, wherever they lie, and says what it wants of their batches.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
};

use arrow::{
    array::{ArrayRef, RecordBatch, RecordBatchOptions},
    datatypes::{DataType, SchemaRef},
};
use bytes::Bytes;
use tallyfold_codec::{BlockReader, Condition, Reader, Slice, Tile};
use tallyfold_model::{Error, KeySet, Result, Snapshot, Span, TimeSpan};

use crate::{
    batch::{Batch, Position, Wanted},
    cache::{BlockId, Subject},
    log::Place,
    removed::Filter,
    removed_search::filters_by_unit,
    segment_handle::Segment,
    selection::{Role, Selection},
    shard::LocalShard,
    shard_state::policy::SCANS_WORTH_A_MERGE,
    source::Source,
};

/// Which batches a read takes, and what it wants of their rows.
pub struct Request {
    pub shard: Arc<LocalShard>,
    pub selection: Selection,
    pub schema: SchemaRef,
    /// The columns that the reader will look at.
    pub columns: Vec<usize>,
    pub conditions: Vec<Condition>,
    /// Whether the reader must be told the batches of every block.
    pub names_batches: bool,
}

/// A unit that a request may have rows in.
pub struct UnitToRead {
    segment: Arc<StoredSegment>,
    at: usize,
    /// The deletions that may have rows in it.
    filters: Vec<Arc<Filter>>,
}

/// A block or a copy whose rows have been verified.
pub struct OpenBlock {
    pub reader: Arc<BlockReader>,
    pub id: BlockId,
    /// Its batches, each with what is wanted of it. It is `None` if all their rows are.
    pub batches: Option<Vec<(Wanted, Role)>>,
    /// The deletions that may have rows in it.
    pub filters: Vec<Arc<Filter>>,
    pub times: Option<TimeSpan>,
}

/// A segment that is open for one request.
pub struct StoredSegment {
    pub source: Arc<Source>,
    fingerprint: u64,
    batches: OnceLock<Arc<StoredBatches>>,
}

/// A segment's list of batches. Decoding it takes longer than reading a few rows does, so it is cached.
struct StoredBatches {
    /// In the order in which the units hold them.
    stored: Vec<Batch>,
    /// In the ledger's order, the snapshot of each and its place among those.
    places: Vec<(Snapshot, u32)>,
}

impl StoredSegment {
    pub fn of(source: Arc<Source>) -> Arc<Self> {
        Arc::new(Self { fingerprint: source.segment.fingerprint, source, batches: OnceLock::new() })
    }

    pub fn block_id(&self, at: usize) -> BlockId {
        BlockId::Unit(self.fingerprint, at)
    }

    /// Its batches, in the order in which the units hold them.
    pub fn batches(&self) -> Result<&[Batch]> {
        Ok(&self.list()?.stored)
    }

    fn list(&self) -> Result<&StoredBatches> {
        if let Some(batches) = self.batches.get() {
            return Ok(batches);
        }
        let folder = &self.source.folder;
        let subject = (folder.shard, Subject::Batches(self.fingerprint));
        let batches = folder.context.cache.get_or_make(subject, || {
            // A file that is kept open must not keep the whole list too.
            let source = Source::open(folder, &self.source.segment)?;
            let contents = source.contents()?;
            let count = contents.stored_order.len();
            let stored = contents.stored(0..count).map(|(batch, _)| batch.clone()).collect();
            let mut places =
                Vec::from_iter(contents.listing.batches.iter().map(|it| (it.id.snapshot, 0)));
            (0..)
                .zip(&contents.stored_order)
                .for_each(|(place, &at)| places[at as usize].1 = place);
            Ok((StoredBatches { stored, places }, count * size_of::<(Batch, Snapshot, u32)>()))
        })?;
        Ok(self.batches.get_or_init(|| batches))
    }

    /// The unit that has a batch.
    pub fn unit_of(&self, batch: Position) -> Result<Option<usize>> {
        let (units, StoredBatches { stored, places }) = (self.source.units()?, self.list()?);
        let later = &places[places.partition_point(|it| it.0 < batch.0)..];
        let together = &later[..later.partition_point(|it| it.0 == batch.0)];
        let found = together.binary_search_by_key(&batch, |it| stored[it.1 as usize].id.position());
        let place = found.ok().map(|at| together[at].1 as usize);
        Ok(place.map(|place| units.partition_point(|it| it.places.end <= place)))
    }

    fn units_with(&self, batches: impl Iterator<Item = Position>) -> Result<BTreeSet<usize>> {
        batches.filter_map(|batch| self.unit_of(batch).transpose()).collect()
    }
}

impl Request {
    pub fn open_segment(
        &self,
        segment: &Arc<Segment>,
        is_lookup: bool,
    ) -> Result<Arc<StoredSegment>> {
        let folder = &self.shard.folder;
        let source = match is_lookup {
            true => Source::open_for_lookup(folder, segment)?,
            false => Source::open(folder, segment)?,
        };
        // The file that has just been opened may already do without rows that this scan needs.
        if self.selection.is_overtaken_by(folder.shard_state.lock().removals.erasing()) {
            return Err(folder.overtaken());
        }
        Ok(StoredSegment::of(source))
    }

    /// Some units of a segment, which are in order.
    pub fn units(
        &self,
        segment: &Arc<StoredSegment>,
        wanted: Vec<usize>,
    ) -> Result<Vec<UnitToRead>> {
        let filters = self.selection.filters();
        let filters = filters_by_unit(filters, (&segment.source, segment.fingerprint), &wanted)?;
        let units = wanted.into_iter().zip(filters);
        Ok(units
            .map(|(at, filters)| UnitToRead { segment: segment.clone(), at, filters })
            .collect())
    }

    /// The units that neither their zone maps nor the key index rule out.
    pub fn units_of(&self, segment: &Arc<Segment>) -> Result<Vec<UnitToRead>> {
        let is_lookup = self.conditions.iter().any(|it| it.key_hashes.is_some());
        let (selection, stored) = (&self.selection, self.open_segment(segment, is_lookup)?);
        let units = stored.source.units()?;
        let mut wanted: Vec<usize> = (0..units.len()).collect();
        wanted.retain(|&at| selection.touches_unit(&units[at].unit));
        if let Some(delta) = &selection.delta
            && let Some(changed) = delta.changed.within(segment.span())
        {
            let changed = stored.units_with(changed)?;
            let is_affected =
                |at: usize| delta.may_affect(units[at].unit.span(), &units[at].unit.zone_map);
            wanted.retain(|&at| changed.contains(&at) || is_affected(at));
        }
        let mut conditions = &self.conditions[..];
        if let Some(listed) = &selection.listed {
            let has_listed = stored.units_with(listed.within(segment.span()))?;
            wanted.retain(|at| has_listed.contains(at) || !listed.covers(units[*at].unit.span()));
            if listed.covers(segment.span()) {
                conditions = &[];
            }
        }
        for Condition { test, key_hashes, .. } in conditions {
            if let (Some(hashes), &[column], [_, _, ..]) = (key_hashes, test.columns(), &wanted[..])
                && let Some(may_have) = stored.source.may_have(column, hashes)
            {
                wanted.retain(|&at| may_have[at]);
            }
        }
        if selection.is_of_all_history()
            && wanted.len() > (units.len() / 2).max(1)
            && (segment.scans.fetch_add(1, Relaxed) + 1).is_multiple_of(SCANS_WORTH_A_MERGE)
        {
            self.shard.folder.may_need_maintenance.notify_one();
        }
        self.units(&stored, wanted)
    }

    pub fn open_unit(
        &self,
        UnitToRead { segment, at, filters }: &UnitToRead,
    ) -> Result<Vec<OpenBlock>> {
        let (selection, source) = (&self.selection, &segment.source);
        let unit = &source.units()?[*at];
        let is_plain = unit.is_block()
            && selection.covers_unit(&unit.unit)
            && self.reads_every_row(unit.unit.span(), filters);
        let batches = if is_plain { &[] } else { &segment.batches()?[unit.places.clone()] };
        let role = |it| if selection.takes_stored(it) { selection.role_of(it) } else { Role::None };
        let roles = Vec::from_iter(batches.iter().map(|batch| (batch.id, role(batch))));
        if !is_plain && roles.iter().all(|(_, role)| *role == Role::None) {
            return Ok(Vec::new());
        }
        source.verify_unit(*at, |batch| selection.takes_stored(batch))?;
        if !unit.is_block() {
            let copies = batches.iter().zip(source.copies(unit)?);
            let taken = copies.filter(|(batch, _)| selection.takes_stored(batch));
            return taken
                .filter_map(|(batch, copy)| self.open_copy(batch, copy).transpose())
                .collect();
        }
        let (head, body) = source.block(unit)?;
        let reader = BlockReader::new(&head, body, &self.schema, &self.columns_with(filters)?)?;
        if reader.batches() != unit.places.len() {
            return Err(Error::corrupt("a block has other batches than its segment lists"));
        }
        Ok(vec![OpenBlock {
            reader,
            id: segment.block_id(*at),
            batches: (!is_plain).then_some(roles),
            filters: filters.clone(),
            times: unit.unit.zone_map.times,
        }])
    }

    /// A batch of the log with the zone map of its rows, unless that shows that none is wanted.
    pub fn narrowed(&self, batch: &Batch, place: &Place) -> Result<Option<Batch>> {
        Ok(self.selection.narrowed(batch, &*self.shard.wal.zone_map(batch, place)?))
    }

    pub fn open_logged(&self, batch: &Batch, place: &Place) -> Result<Option<OpenBlock>> {
        // The first scan for certain keys finds out the batch's, and later ones go by those.
        let must_look = self.selection.keys != KeySet::Any && place.zone_map().is_none();
        if must_look && self.narrowed(batch, place)?.is_none() {
            return Ok(None);
        }
        self.open_copy(batch, self.shard.wal.read_verified(batch, place)?.bytes)
    }

    /// Whether a large copy lacks the values that some condition names. To open it whole would unpack
    /// its texts, for their sizes.
    fn lacks_named_values(&self, copy: &Bytes, rows: usize) -> Result<bool> {
        const LARGE_ROWS: usize = 4096;
        /// Shorter rows have their texts as codes, whose sizes are known at once.
        const SHORT_ROW_BYTES: usize = 8;
        let is_text = |&column: &usize| *self.schema.field(column).data_type() == DataType::Utf8;
        let named = self.conditions.iter().find(|it| it.key_hashes.is_some());
        // A column that is named has to be unpacked in any case.
        let has_other_texts = |named: &&Condition| {
            self.columns.iter().any(|at| is_text(at) && !named.test.columns().contains(at))
        };
        let is_wordy = copy.len() > SHORT_ROW_BYTES * rows;
        let Some(named) = named.filter(|it| rows > LARGE_ROWS && is_wordy && has_other_texts(it))
        else {
            return Ok(false);
        };
        let block = BlockReader::of_copy(copy.clone(), rows, &self.schema, named.test.columns())?;
        for mut tile in Tile::all_of(&block, None, std::slice::from_ref(named))? {
            while !tile.is_finished() {
                if tile.next_slice(usize::MAX)?.rows() > 0 {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn open_copy(&self, batch: &Batch, copy: Bytes) -> Result<Option<OpenBlock>> {
        // Erasure may have left it fewer rows than the ledger lists.
        let rows = Reader::new(&copy).row_count()?.min(batch.rows as usize);
        if self.lacks_named_values(&copy, rows)? {
            return Ok(None);
        }
        let filters =
            Vec::from_iter(self.selection.filters().filter(|it| it.touches_batch(batch)).cloned());
        let is_plain = self.reads_every_row(batch.span(), &filters);
        Ok(Some(OpenBlock {
            reader: BlockReader::of_copy(copy, rows, &self.schema, &self.columns_with(&filters)?)?,
            id: BlockId::Copy(batch.id.position(), rows),
            batches: (!is_plain).then(|| vec![(batch.id, self.selection.role_of(batch))]),
            filters,
            times: batch.times,
        }))
    }

    /// Whether no mask is needed for the batches that it takes of a span.
    pub fn reads_every_row(&self, span: Span, filters: &[Arc<Filter>]) -> bool {
        let Selection { delta, key, expiry_column, watermarks, .. } = &self.selection;
        !self.names_batches
            && (expiry_column.is_none() || watermarks.of(span.after) == watermarks.newest)
            && filters.is_empty()
            && delta.as_ref().is_none_or(|delta| delta.not_at <= span.after)
            && (key.is_none()
                || self.shard.folder.superseded.has_none(span, self.selection.needs()))
    }

    /// All the columns that are read from rows to which these deletions apply.
    pub fn columns_with(&self, filters: &[Arc<Filter>]) -> Result<Vec<usize>> {
        let mut columns = BTreeSet::from_iter(self.columns.iter().copied());
        let mut add = |conditions: &[Condition]| {
            columns.extend(conditions.iter().flat_map(|condition| condition.test.columns()));
        };
        add(&self.conditions);
        filters.iter().try_for_each(|filter| filter.conjuncts().map(|all| add(all)))?;
        Ok(columns.into_iter().collect())
    }
}

/// Some columns of a slice, which make this schema.
pub fn rows_of(
    slice: &Slice,
    columns: impl Iterator<Item = usize>,
    schema: &SchemaRef,
) -> Result<RecordBatch> {
    let arrays = columns.map(|column| slice.column(column, None)).collect::<Result<_>>()?;
    batch_of(schema, arrays, slice.rows())
}

pub fn batch_of(schema: &SchemaRef, arrays: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema.clone(), arrays, &options)
        .map_err(|error| Error::corrupt(format!("stored rows do not fit their table: {error}")))
}
