//! A block's head: the level of each column, each tile's zone maps, and where every part lies.

use std::ops::{Range, RangeInclusive};

use crc32c::crc32c;
use tallyfold_model::Result;

use super::{MOST_BLOCK_ROWS, runs::Packing};
use crate::{Reader, Writer, corrupt};

/// What a column's value depends on, and so how often it is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    /// All rows have the same value.
    Constant,
    /// All rows of a series have the same value.
    Series,
    /// All rows of a tick have the same value.
    Tick,
    /// Each row has its own value.
    Row,
}

impl Level {
    const ALL: [Self; 4] = [Self::Constant, Self::Series, Self::Tick, Self::Row];

    /// The level of a value that is computed from a value of each level.
    pub fn with(self, other: Self) -> Self {
        match (self, other) {
            (Self::Constant, level) | (level, Self::Constant) => level,
            (one, other) if one == other => one,
            _ => Self::Row,
        }
    }

    pub(super) fn is_shared_by_tiles(self) -> bool {
        matches!(self, Self::Constant | Self::Series)
    }
}

/// One of the two directions in which a tile's rows are totalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Axis {
    Series,
    Tick,
}

/// A stretch of a block's body that is read and checked as a whole. An empty part is absent.
#[derive(Clone, Debug, Default)]
pub struct Part {
    pub range: Range<usize>,
    pub checksum: u32,
}

impl Part {
    pub fn is_absent(&self) -> bool {
        self.range.is_empty()
    }
}

/// The zone map of an integer column in one tile.
#[derive(Clone, Debug)]
pub struct Zone {
    pub values: RangeInclusive<i64>,
    pub has_nulls: bool,
}

/// The stored totals of one column along one axis.
#[derive(Clone, Debug, Default)]
pub struct TotalsParts {
    pub bounds: Part,
    pub sums: Part,
    pub squares: Part,
}

#[derive(Clone, Debug, Default)]
pub struct ColumnHead {
    pub zone: Option<Zone>,
    /// Whether `values` is bit-packed series by series, against the bounds of each.
    pub is_packed_by_series: bool,
    /// If so, how.
    pub packing: Packing,
    /// Whether `values` has each row's distance from the least value of its tick.
    pub is_offset_by_tick: bool,
    pub values: Part,
    pub by_series: TotalsParts,
    pub by_tick: TotalsParts,
}

impl ColumnHead {
    pub fn totals(&self, axis: Axis) -> &TotalsParts {
        match axis {
            Axis::Series => &self.by_series,
            Axis::Tick => &self.by_tick,
        }
    }
}

#[derive(Debug, Default)]
pub struct TileHead {
    pub rows: usize,
    /// For each tick, the position of its batch in the block.
    pub batches: Vec<u32>,
    pub rows_by_tick: Part,
    pub rows_by_series: Part,
    pub presence: Part,
    /// One for each column of the table. Those that the tiles share have empty ones.
    pub columns: Vec<ColumnHead>,
}

impl TileHead {
    /// The parts without which the tile's rows are lost.
    pub fn essential_parts(&self) -> impl Iterator<Item = &Part> {
        let values = self.columns.iter().map(|column| &column.values);
        let packed = self.columns.iter().filter(|column| column.is_packed_by_series);
        let bounds = packed.map(|column| &column.by_series.bounds);
        [&self.rows_by_tick, &self.rows_by_series, &self.presence]
            .into_iter()
            .chain(values)
            .chain(bounds)
    }

    pub fn totals_parts(&self) -> impl Iterator<Item = &Part> {
        let totals = self.columns.iter().flat_map(|column| [&column.by_series, &column.by_tick]);
        totals.flat_map(|totals| [&totals.bounds, &totals.sums, &totals.squares])
    }
}

#[derive(Debug, Default)]
pub struct Head {
    /// For each column, the first byte of its coding, which names the type that can carry it.
    pub carriers: Vec<u8>,
    pub levels: Vec<Level>,
    pub batches: usize,
    pub series: usize,
    /// For each column, its values if the tiles share them.
    pub shared: Vec<Part>,
    pub orders: Part,
    pub tiles: Vec<TileHead>,
    /// Each column that has a long text, with the length of its longest.
    pub long_texts: Vec<(usize, usize)>,
}

/// The body of a block while it is written. Parts must be added in the order of [`Head::write`].
#[derive(Default)]
pub struct Body(pub Vec<u8>);

impl Body {
    pub fn add(&mut self, contents: Writer) -> Part {
        let start = self.0.len();
        self.0.extend_from_slice(&contents.out);
        Part { range: start..self.0.len(), checksum: crc32c(&contents.out) }
    }
}

const HAS_ZONE: u8 = 1;
const HAS_NULLS: u8 = 2;
const PACKED_BY_SERIES: u8 = 4;
const HAS_TOTALS: u8 = 8;
const HAS_UNITS: u8 = 16;
const OFFSET_BY_TICK: u8 = 32;
const HAS_GROUPS: u8 = 64;

impl Head {
    pub fn write(&self) -> Vec<u8> {
        let mut out = Writer::new();
        out.bytes(&self.carriers);
        self.levels.iter().for_each(|&level| out.u8(level as u8));
        out.varint(self.batches as u64);
        out.varint(self.series as u64);
        self.shared.iter().chain([&self.orders]).for_each(|part| write_part(part, &mut out));
        out.varint(self.tiles.len() as u64);
        for tile in &self.tiles {
            out.varint(tile.rows as u64);
            out.varint(tile.batches.len() as u64);
            out.counts(&tile.batches);
            for part in [&tile.rows_by_tick, &tile.rows_by_series, &tile.presence] {
                write_part(part, &mut out);
            }
            let columns = tile.columns.iter().zip(&self.levels);
            for (column, _) in columns.filter(|(_, level)| !level.is_shared_by_tiles()) {
                write_column(column, &mut out);
            }
        }
        for &(column, bytes) in &self.long_texts {
            out.varint(column as u64);
            out.varint(bytes as u64);
        }
        out.into_bytes()
    }

    pub fn read(bytes: &[u8]) -> Result<Self> {
        let mut reader = HeadReader { input: Reader::new(bytes), body_bytes: 0 };
        let carriers = reader.input.bytes()?.to_vec();
        let level = |&byte: &u8| Level::ALL.get(usize::from(byte)).copied().ok_or_else(malformed);
        let levels = reader.input.raw(carriers.len())?.iter().map(level);
        let levels: Vec<Level> = levels.collect::<Result<_>>()?;
        let batches = reader.count(MOST_BLOCK_ROWS)?;
        let series = reader.count(MOST_BLOCK_ROWS)?;
        let shared = carriers.iter().map(|_| reader.part()).collect::<Result<_>>()?;
        let orders = reader.part()?;
        let mut tiles = Vec::new();
        let mut rows_left = MOST_BLOCK_ROWS;
        for _ in 0..reader.count(rows_left)? {
            let tile = reader.tile(&levels, batches, rows_left)?;
            rows_left -= tile.rows;
            tiles.push(tile);
        }
        let mut long_texts = Vec::new();
        while reader.input.remaining() > 0 {
            long_texts.push((reader.input.count()?, reader.input.count()?));
        }
        Ok(Self { carriers, levels, batches, series, shared, orders, tiles, long_texts })
    }
}

fn write_part(part: &Part, out: &mut Writer) {
    out.varint(part.range.len() as u64);
    if !part.is_absent() {
        out.raw(&part.checksum.to_le_bytes());
    }
}

fn write_column(column: &ColumnHead, out: &mut Writer) {
    let totals = [&column.by_series, &column.by_tick];
    let flags = [
        (HAS_ZONE, column.zone.is_some()),
        (HAS_NULLS, column.zone.as_ref().is_some_and(|zone| zone.has_nulls)),
        (PACKED_BY_SERIES, column.is_packed_by_series),
        (HAS_UNITS, column.packing.has_units),
        (HAS_GROUPS, column.packing.has_groups),
        (OFFSET_BY_TICK, column.is_offset_by_tick),
        (HAS_TOTALS, totals.iter().any(|totals| !totals.bounds.is_absent())),
    ];
    let flags: u8 = flags.iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag).sum();
    out.u8(flags);
    if let Some(Zone { values, .. }) = &column.zone {
        out.signed(*values.start());
        out.varint(values.end().abs_diff(*values.start()));
    }
    write_part(&column.values, out);
    if flags & HAS_TOTALS != 0 {
        let parts = totals.iter().flat_map(|it| [&it.bounds, &it.sums, &it.squares]);
        parts.for_each(|part| write_part(part, out));
    }
}

struct HeadReader<'a> {
    input: Reader<'a>,
    /// The length of the parts so far, and so the offset of the next.
    body_bytes: usize,
}

impl HeadReader<'_> {
    /// A number from 1 to `most`.
    fn count(&mut self, most: usize) -> Result<usize> {
        Some(self.input.count()?).filter(|count| (1..=most).contains(count)).ok_or_else(malformed)
    }

    fn part(&mut self) -> Result<Part> {
        let start = self.body_bytes;
        self.body_bytes += self.input.count()?;
        if self.body_bytes == start {
            return Ok(Part::default());
        }
        let checksum = u32::from_le_bytes(self.input.raw(size_of::<u32>())?.as_chunks().0[0]);
        Ok(Part { range: start..self.body_bytes, checksum })
    }

    fn tile(&mut self, levels: &[Level], batches: usize, most_rows: usize) -> Result<TileHead> {
        let rows = self.count(most_rows)?;
        let ticks = self.count(rows)?;
        Ok(TileHead {
            rows,
            batches: self.input.counts(ticks, batches - 1)?,
            rows_by_tick: self.part()?,
            rows_by_series: self.part()?,
            presence: self.part()?,
            columns: levels.iter().map(|&level| self.column(level)).collect::<Result<_>>()?,
        })
    }

    fn column(&mut self, level: Level) -> Result<ColumnHead> {
        let mut column = ColumnHead::default();
        if level.is_shared_by_tiles() {
            return Ok(column);
        }
        let flags = self.input.u8()?;
        if flags & HAS_ZONE != 0 {
            let least = self.input.signed()?;
            let values = least..=least.wrapping_add_unsigned(self.input.varint()?);
            column.zone = Some(Zone { values, has_nulls: flags & HAS_NULLS != 0 });
        }
        column.is_packed_by_series = flags & PACKED_BY_SERIES != 0;
        column.packing =
            Packing { has_units: flags & HAS_UNITS != 0, has_groups: flags & HAS_GROUPS != 0 };
        column.is_offset_by_tick = flags & OFFSET_BY_TICK != 0 && level == Level::Row;
        column.values = self.part()?;
        if flags & HAS_TOTALS != 0 {
            column.by_series = self.totals()?;
            column.by_tick = self.totals()?;
        }
        Ok(column)
    }

    fn totals(&mut self) -> Result<TotalsParts> {
        Ok(TotalsParts { bounds: self.part()?, sums: self.part()?, squares: self.part()? })
    }
}

fn malformed() -> tallyfold_model::Error {
    corrupt("the head of its block is malformed")
}
