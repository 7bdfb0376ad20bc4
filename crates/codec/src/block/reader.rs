//! Reads the parts of a block as they are needed. Only bytes that pass their checksum are decoded.

use std::{
    borrow::Cow,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use arrow::datatypes::{DataType, Schema};
use bytes::Bytes;
use crc32c::crc32c;
use tallyfold_model::{Error, Result};

use super::{
    Axis, Level, MOST_BLOCK_ROWS, SHORT_TEXT_BYTES, SLICE_TEXT_BYTES, Total, Totals,
    head::{ColumnHead, Head, Part, TileHead},
    offsets,
    presence::{FEWEST_FIRSTS, Presence},
    runs::PackedRuns,
    totals,
    write::{TILE_TEXT_BYTES, starts_of},
};
use crate::{
    Reader,
    column::{carrier, carrier_byte},
    corrupt,
    unpacked::Unpacked,
};

/// A constant column of a batch takes no more than this, unless it is a long text.
const CONSTANT_COLUMN_BYTES: usize = 48;
/// A block does not say how much its short texts have shrunk. It is seldom by more than this.
const USUAL_TEXT_SHRINKAGE: usize = 16;

/// The ticks of so few of a block's series are read by themselves. That is done once, since it takes half as long as
/// to read all.
const FEW_SERIES_ONE_IN: usize = 256;

/// Where the body of a block is kept.
pub trait Storage: Send + Sync {
    /// Some of its bytes, unless they cannot be read.
    fn read(&self, range: Range<usize>) -> Option<Bytes>;

    /// Hears that a part is damaged, and returns the error for it. Totals are not `is_essential`:
    /// the reader goes on without them.
    fn report_damage(&self, is_essential: bool) -> Error;
}

impl Storage for Bytes {
    fn read(&self, range: Range<usize>) -> Option<Bytes> {
        (range.end <= self.len()).then(|| self.slice(range))
    }

    fn report_damage(&self, _: bool) -> Error {
        Error::corrupt("a block is damaged")
    }
}

/// What a check of a block found.
#[derive(Debug, Default, PartialEq)]
pub struct Damage {
    /// The positions of the batches that cannot be read back.
    pub lost_batches: Vec<usize>,
    /// Whether any part is damaged, be it one that can be recomputed.
    pub is_any: bool,
}

/// A block whose head has been read.
pub struct BlockReader {
    pub(crate) head: Head,
    pub(crate) types: Vec<DataType>,
    /// The most rows whose wanted columns may be spelled out at once. A copy may have more rows than any block, and
    /// the sum of more than a block's could wrap.
    pub(crate) most_slice_rows: usize,
    /// About the most memory that one tile takes once its wanted columns have been read.
    pub(crate) tile_bytes: usize,
    storage: Arc<dyn Storage>,
    /// Whether it stands for a lone batch, which has no checksums of its own.
    is_copy: bool,
    shared: Vec<OnceLock<Unpacked>>,
}

impl BlockReader {
    /// Reads a block of a table with this schema. The columns at the end that were added to the table
    /// later are NULL. If any of the `wanted` columns has long texts, its
    /// slices are short.
    pub fn new(
        head: &[u8],
        storage: Arc<dyn Storage>,
        schema: &Schema,
        wanted: &[usize],
    ) -> Result<Arc<Self>> {
        let mut block = Self::of(Head::read(head)?, types_of(schema), storage)?;
        let texts = block.head.long_texts.iter().filter(|(column, _)| wanted.contains(column));
        let row_bytes = texts.map(|&(_, bytes)| bytes).sum();
        block.most_slice_rows = SLICE_TEXT_BYTES.checked_div(row_bytes).unwrap_or(MOST_BLOCK_ROWS);
        let bytes_of = |tile| {
            wanted.iter().map(|&at| block.column_bytes(tile, at)).fold(0, usize::saturating_add)
        };
        block.tile_bytes = block.head.tiles.iter().map(bytes_of).max().unwrap_or(0);
        Ok(Arc::new(block))
    }

    /// Reads a block without its schema. Each column comes in a type that can carry it.
    pub fn untyped(head: &[u8], storage: Arc<dyn Storage>) -> Result<Arc<Self>> {
        let head = Head::read(head)?;
        let types = head.carriers.iter().map(|&byte| carrier(byte)).collect::<Result<_>>()?;
        Self::of(head, types, storage).map(Arc::new)
    }

    /// Reads what [`crate::Writer::rows`] wrote as a block of one series and one tick. Those of the
    /// `wanted` columns that are constant are found to be so.
    pub fn of_copy(
        copy: Bytes,
        rows: usize,
        schema: &Schema,
        wanted: &[usize],
    ) -> Result<Arc<Self>> {
        let coded = Reader::new(&copy).coded_rows()?;
        if coded.rows != rows || rows > u32::MAX as usize {
            return Err(Error::corrupt("a batch has another number of rows than it should"));
        }
        let columns = coded.columns.iter().map(|bytes| {
            let start = bytes.as_ptr().addr() - copy.as_ptr().addr();
            let values = Part { range: start..start + bytes.len(), checksum: 0 };
            ColumnHead { values, ..ColumnHead::default() }
        });
        let tile =
            TileHead { rows, batches: vec![0], columns: columns.collect(), ..TileHead::default() };
        let head = Head {
            levels: vec![Level::Row; coded.columns.len()],
            batches: 1,
            series: 1,
            tiles: Vec::from_iter((rows > 0).then_some(tile)),
            ..Head::default()
        };
        let mut block = Self::of(head, types_of(schema), Arc::new(copy.clone()))?;
        block.is_copy = true;
        block.tile_bytes = copy.len();
        for &at in wanted.iter().filter(|&&at| rows > 0 && at < coded.columns.len()) {
            let mut bytes = rows * size_of::<i64>();
            if block.types[at] == DataType::Utf8 {
                let (all, longest) = Reader::new(coded.columns[at]).text_sizes(rows)?;
                bytes = bytes.saturating_add(all);
                block.head.long_texts.push((at, longest));
            }
            block.tile_bytes = block.tile_bytes.saturating_add(bytes);
        }
        let is_short = |bytes: &&[u8]| bytes.len() <= CONSTANT_COLUMN_BYTES;
        for &at in wanted.iter().filter(|&&at| coded.columns.get(at).is_some_and(is_short)) {
            let column = coded.unpack(at, &block.types[at])?;
            if column.is_constant() {
                block.head.levels[at] = Level::Constant;
                block.shared[at] = column.into();
            }
        }
        Ok(Arc::new(block))
    }

    /// Stored columns beyond `types` are passed over: their reader has yet to hear that they exist.
    fn of(mut head: Head, types: Vec<DataType>, storage: Arc<dyn Storage>) -> Result<Self> {
        let stored = head.levels.len();
        let shared = types.iter().enumerate().map(|(at, data_type)| match at < stored {
            true => Ok(OnceLock::new()),
            false => Unpacked::one_null(data_type).map(OnceLock::from),
        });
        let shared = shared.collect::<Result<_>>()?;
        head.levels.resize(types.len(), Level::Constant);
        for tile in &mut head.tiles {
            tile.columns.resize(types.len(), ColumnHead::default());
        }
        Ok(Self {
            head,
            types,
            most_slice_rows: MOST_BLOCK_ROWS,
            tile_bytes: 0,
            storage,
            is_copy: false,
            shared,
        })
    }

    /// No value of a column is a text of more bytes than this.
    pub(crate) fn longest_text(&self, column: usize) -> usize {
        let listed = self.head.long_texts.iter().find(|(at, _)| *at == column);
        let is_text = self.types[column] == DataType::Utf8;
        listed.map_or(if is_text { SHORT_TEXT_BYTES } else { 0 }, |&(_, bytes)| bytes)
    }

    /// About what a column of a tile takes in memory.
    fn column_bytes(&self, tile: &TileHead, column: usize) -> usize {
        let head = &tile.columns[column];
        let stored = head.values.range.len();
        let longest = self.longest_text(column);
        let texts = match self.head.levels[column] {
            Level::Row if head.is_packed_by_series => return stored,
            Level::Row if longest > SHORT_TEXT_BYTES => TILE_TEXT_BYTES.max(longest),
            Level::Row => stored.saturating_mul(USUAL_TEXT_SHRINKAGE),
            _ => return longest,
        };
        let texts = texts.min(tile.rows.saturating_mul(longest));
        texts.saturating_add(tile.rows.saturating_mul(size_of::<i64>()))
    }

    /// How many columns it has.
    pub fn columns(&self) -> usize {
        self.types.len()
    }

    /// How many batches it has.
    pub fn batches(&self) -> usize {
        self.head.batches
    }

    /// Reads every part, and reports nothing to its storage.
    pub fn check(&self) -> Damage {
        let is_damaged = |part: &Part| self.read_checked(part).is_none();
        let Head { shared, orders, tiles, batches, .. } = &self.head;
        let mut is_lost = vec![shared.iter().chain([orders]).any(is_damaged); *batches];
        let mut are_totals_damaged = false;
        for tile in tiles {
            if tile.essential_parts().any(is_damaged) {
                tile.batches.iter().for_each(|&batch| is_lost[batch as usize] = true);
            }
            are_totals_damaged |= tile.totals_parts().any(is_damaged);
        }
        let lost_batches = Vec::from_iter((0..*batches).filter(|&batch| is_lost[batch]));
        Damage { is_any: are_totals_damaged || !lost_batches.is_empty(), lost_batches }
    }

    fn read_checked(&self, part: &Part) -> Option<Bytes> {
        if part.is_absent() {
            return Some(Bytes::new());
        }
        let bytes = self.storage.read(part.range.clone())?;
        (self.is_copy || crc32c(&bytes) == part.checksum).then_some(bytes)
    }

    pub(super) fn read(&self, part: &Part) -> Result<Bytes> {
        self.read_checked(part).ok_or_else(|| self.storage.report_damage(true))
    }

    fn read_column(&self, part: &Part, column: usize, count: usize) -> Result<Unpacked> {
        let bytes = self.read(part)?;
        let mut input = Reader::new(&bytes);
        let values = input.unpacked(&self.types[column], count)?;
        input.finish().map(|()| values)
    }

    /// A column that is constant, or has a value for each series.
    pub(crate) fn shared_column(&self, column: usize) -> Result<&Unpacked> {
        once(&self.shared[column], || {
            let is_constant = self.head.levels[column] == Level::Constant;
            let count = if is_constant { 1 } else { self.head.series };
            self.read_column(&self.head.shared[column], column, count).map(Unpacked::into_plain)
        })
    }
}

fn types_of(schema: &Schema) -> Vec<DataType> {
    schema.fields().iter().map(|field| field.data_type().clone()).collect()
}

fn once<T>(cell: &OnceLock<T>, read: impl FnOnce() -> Result<T>) -> Result<&T> {
    match cell.get() {
        Some(known) => Ok(known),
        None => read().map(|value| cell.get_or_init(|| value)),
    }
}

/// One tile of a block, with the parts that have been decoded so far.
pub(crate) struct TileReader {
    pub block: Arc<BlockReader>,
    pub index: usize,
    series_lengths: OnceLock<Vec<u32>>,
    series_starts: OnceLock<Vec<u32>>,
    tick_lengths: OnceLock<Vec<u32>>,
    presence: OnceLock<Presence>,
    has_read_some: AtomicBool,
    columns: Vec<TileColumn>,
    work: AtomicUsize,
}

#[derive(Default)]
struct TileColumn {
    plain: OnceLock<Unpacked>,
    packed: OnceLock<PackedRuns>,
    /// By [`Total`], along the series. A tile that is read in slices asks for them again and again.
    series_totals: [OnceLock<Option<Arc<Totals>>>; 3],
}

impl TileReader {
    pub fn new(block: &Arc<BlockReader>, index: usize) -> Self {
        Self {
            block: block.clone(),
            index,
            series_lengths: OnceLock::new(),
            series_starts: OnceLock::new(),
            tick_lengths: OnceLock::new(),
            presence: OnceLock::new(),
            has_read_some: AtomicBool::new(false),
            columns: block.types.iter().map(|_| TileColumn::default()).collect(),
            work: AtomicUsize::new(0),
        }
    }

    /// See [`crate::Tile::take_work`].
    pub fn note_work(&self, values: usize) {
        self.work.fetch_add(values, Relaxed);
    }

    pub fn take_work(&self) -> usize {
        self.work.swap(0, Relaxed)
    }

    pub fn head(&self) -> &TileHead {
        &self.block.head.tiles[self.index]
    }

    pub fn level(&self, column: usize) -> Level {
        self.block.head.levels[column]
    }

    /// How many rows each series or each tick has.
    pub fn lengths(&self, axis: Axis) -> Result<&[u32]> {
        let head = self.head();
        let (cell, part, count) = match axis {
            Axis::Series => (&self.series_lengths, &head.rows_by_series, self.block.head.series),
            Axis::Tick => (&self.tick_lengths, &head.rows_by_tick, head.batches.len()),
        };
        let read = || {
            if count == 1 {
                return Ok(vec![head.rows as u32]);
            }
            let lengths = Reader::new(&self.block.read(part)?).counts(count, head.rows)?;
            let rows: usize = lengths.iter().map(|&length| length as usize).sum();
            (rows == head.rows).then_some(lengths).ok_or_else(|| corrupt("its runs do not fit it"))
        };
        once(cell, read).map(Vec::as_slice)
    }

    /// The first row of each series, and then the end of the last.
    pub fn series_starts(&self) -> Result<&[u32]> {
        let read = || Ok(starts_of(self.lengths(Axis::Series)?.iter().copied()));
        once(&self.series_starts, read).map(Vec::as_slice)
    }

    pub fn presence(&self) -> Result<&Presence> {
        once(&self.presence, || {
            let head = self.head();
            if head.batches.len() == 1 {
                return Ok(Presence::Listed(vec![0; head.rows]));
            }
            let part = self.block.read(&head.presence)?;
            Presence::read(&part, self.series_starts()?, head.batches.len())
        })
    }

    /// The same, but it may know nothing of other series than these.
    pub fn presence_of(&self, series: &[u32]) -> Result<Cow<'_, Presence>> {
        let (head, all) = (self.head(), self.block.head.series);
        if all > FEWEST_FIRSTS
            && series.len() * FEW_SERIES_ONE_IN < all
            && head.batches.len() > 1
            && self.presence.get().is_none()
            && !self.has_read_some.swap(true, Relaxed)
            && let part = self.block.read(&head.presence)?
            && let Some(some) =
                Presence::read_some(&part, self.series_starts()?, head.batches.len(), series)?
        {
            return Ok(Cow::Owned(some));
        }
        self.presence().map(Cow::Borrowed)
    }

    /// A column with one value for each thing of its level. It must not be packed by series.
    pub fn column(&self, column: usize) -> Result<&Unpacked> {
        let head = self.head();
        let count = match self.level(column) {
            Level::Constant | Level::Series => return self.block.shared_column(column),
            Level::Tick => head.batches.len(),
            Level::Row if head.columns[column].is_offset_by_tick => {
                return once(&self.columns[column].plain, || self.read_offsets(column));
            }
            Level::Row => head.rows,
        };
        let read = || self.block.read_column(&head.columns[column].values, column, count);
        once(&self.columns[column].plain, read)
    }

    /// The same, if it has a value for each row and is not packed by series.
    pub fn stored_by_row(&self, column: usize) -> Result<Option<&Unpacked>> {
        let is_plain =
            self.level(column) == Level::Row && !self.head().columns[column].is_packed_by_series;
        is_plain.then(|| self.column(column)).transpose()
    }

    fn read_offsets(&self, column: usize) -> Result<Unpacked> {
        let (head, data_type, presence) =
            (self.head(), &self.block.types[column], self.presence()?);
        if !matches!(carrier(carrier_byte(data_type))?, DataType::Int64 | DataType::Decimal128(..))
        {
            return Err(corrupt("it is of another type"));
        }
        let ticks = presence.of_rows(self.series_starts()?);
        let values = offsets::read(
            &self.block.read(&head.columns[column].values)?,
            &ticks,
            head.batches.len(),
        )?;
        Ok(Unpacked::of_integers(data_type, values, None))
    }

    /// A column's runs, if it is packed by series.
    pub fn packed_column(&self, column: usize) -> Result<Option<&PackedRuns>> {
        let head = &self.head().columns[column];
        let read = || {
            let known = self.columns[column].series_totals[Total::Bounds as usize].get();
            let bounds = match known.cloned().flatten() {
                Some(bounds) => bounds,
                None => self.read_totals(column, Axis::Series, Total::Bounds, true)?.into(),
            };
            let part = self.block.read(&head.values)?;
            PackedRuns::read(
                part,
                (self.has_nulls(column), head.packing),
                self.series_starts()?,
                bounds,
            )
        };
        head.is_packed_by_series.then(|| once(&self.columns[column].packed, read)).transpose()
    }

    pub fn has_totals(&self, column: usize, axis: Axis, wanted: Total) -> bool {
        self.head().columns[column].totals(axis).has(wanted)
    }

    /// A column's stored totals, unless it has none or they are damaged.
    pub fn totals(&self, column: usize, axis: Axis, wanted: Total) -> Option<Arc<Totals>> {
        let read = || {
            self.has_totals(column, axis, wanted).then_some(())?;
            self.read_totals(column, axis, wanted, false).ok().map(Arc::new)
        };
        match axis {
            Axis::Series => {
                self.columns[column].series_totals[wanted as usize].get_or_init(read).clone()
            }
            Axis::Tick => read(),
        }
    }

    fn read_totals(
        &self,
        column: usize,
        axis: Axis,
        wanted: Total,
        is_essential: bool,
    ) -> Result<Totals> {
        let block = &self.block;
        let read = |part: &Part| {
            block.read_checked(part).ok_or_else(|| block.storage.report_damage(is_essential))
        };
        let parts = self.head().columns[column].totals(axis);
        totals::read(parts, wanted, (self.lengths(axis)?, self.has_nulls(column)), read)
    }

    fn has_nulls(&self, column: usize) -> bool {
        self.head().columns[column].zone.as_ref().is_some_and(|zone| zone.has_nulls)
    }
}
