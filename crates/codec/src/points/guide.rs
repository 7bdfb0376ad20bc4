//! What is kept in memory of a block for its point reads, and the reads themselves.

use std::{
    cell::{OnceCell, RefCell},
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use arrow::buffer::NullBuffer;
use bytes::Bytes;
use crc32c::crc32c;
use tallyfold_model::Result;

use super::{Value, row_times::RowTimes, series_rows::SeriesRows};
use crate::{
    BlockReader, Level, Storage,
    block::{Offsets, TileReader},
    corrupt,
    lazy::Ints,
    packing::{self, Stretch},
    unpacked::{Unpacked, Values},
};

/// Packed values are read and checked in pages of this size.
const PAGE_BYTES: usize = 1024;
/// A tile's other columns are kept in memory if it has no more rows than this, or so many for each series.
const FEW_ROWS: usize = 1 << 14;
const FEW_ROWS_A_SERIES: usize = 4;
/// A topic's times take less memory, and are kept as long as a walk through those of a series is short.
const MOST_TIMES_A_SERIES: usize = 64;

/// Says where each row of a block lies. It holds no file.
pub struct BlockGuide {
    levels: Vec<Level>,
    /// The columns that the tiles share, unless they were left out.
    shared: Vec<Option<Unpacked>>,
    tiles: Vec<TileGuide>,
    heap_bytes: usize,
}

struct TileGuide {
    /// For each tick, the place of its batch in the block.
    batches: Ints,
    series: SeriesRows,
    columns: Vec<Column>,
    zones: Vec<Option<RangeInclusive<i64>>>,
}

/// Where the values of one column of a tile are.
enum Column {
    Shared,
    Kept(Unpacked),
    Times(Box<RowTimes>),
    Paged(Pages),
    /// Its coding allows no point read, and it is too large to keep. A reader decodes it whole.
    Stored,
}

/// A column that is packed by series.
struct Pages {
    /// Its place among such columns.
    nth: usize,
    /// The packed values, within the block's body.
    range: Range<usize>,
    checksums: Vec<u32>,
    nulls: Option<NullBuffer>,
}

/// One row of a block.
#[derive(Clone, Copy, Debug)]
pub struct Point {
    /// The place of its batch in the block.
    pub batch: usize,
    /// Its value in the column of times by which it was found, or else 0.
    pub time: i64,
    tile: usize,
    series: usize,
    tick: u32,
    row: u32,
}

impl BlockGuide {
    /// Reads all of a block once. A column that is `left_out` cannot be read through the guide.
    ///
    /// A block gets none if it has long texts, which would have to be kept, or series with many rows that have a
    /// `time` of their own, which would have to be read one by one.
    pub fn of(
        block: &Arc<BlockReader>,
        left_out: Option<usize>,
        time: Option<usize>,
    ) -> Result<Option<Self>> {
        let own_times = time.filter(|&at| block.head.levels.get(at) == Some(&Level::Row));
        let is_small = |at, tile| has_few_rows(block, tile) || has_few_offsets(block, tile, at);
        let are_small = |at| (0..block.head.tiles.len()).all(|tile| is_small(at, tile));
        if !block.head.long_texts.is_empty() || !own_times.is_none_or(are_small) {
            return Ok(None);
        }
        let (levels, mut heap_bytes) = (block.head.levels.clone(), 0);
        let mut shared = Vec::new();
        for (at, level) in levels.iter().enumerate() {
            let is_kept = matches!(level, Level::Constant | Level::Series) && Some(at) != left_out;
            let column = is_kept.then(|| block.shared_column(at)).transpose()?;
            shared.push(column.map(|column| keep(column, &mut heap_bytes)));
        }
        let tiles = (0..block.head.tiles.len()).map(|at| TileReader::new(block, at));
        let tiles: Vec<_> =
            tiles.map(|tile| TileGuide::of(&tile, &mut heap_bytes)).collect::<Result<_>>()?;
        heap_bytes += (tiles.len() + 1) * levels.len() * 2 * size_of::<Column>();
        Ok(Some(Self { levels, shared, tiles, heap_bytes }))
    }

    /// The memory that it takes.
    pub fn heap_bytes(&self) -> usize {
        self.heap_bytes
    }
}

fn has_few_rows(block: &BlockReader, tile: usize) -> bool {
    block.head.tiles[tile].rows <= FEW_ROWS.max(FEW_ROWS_A_SERIES * block.head.series)
}

fn has_few_offsets(block: &BlockReader, tile: usize, column: usize) -> bool {
    let head = &block.head.tiles[tile];
    head.columns[column].is_offset_by_tick && head.rows <= MOST_TIMES_A_SERIES * block.head.series
}

fn keep(column: &Unpacked, heap_bytes: &mut usize) -> Unpacked {
    let (column, bytes) = column.compact();
    *heap_bytes += bytes;
    column
}

impl TileGuide {
    fn of(tile: &TileReader, heap_bytes: &mut usize) -> Result<Self> {
        let (head, mut packed, mut columns) = (tile.head(), Vec::new(), Vec::new());
        for (at, stored) in head.columns.iter().enumerate() {
            columns.push(match (tile.level(at), tile.packed_column(at)?) {
                (Level::Constant | Level::Series, _) => Column::Shared,
                (_, Some(runs)) => {
                    let end = stored.values.range.end;
                    let checksums = Vec::from_iter(runs.bytes().chunks(PAGE_BYTES).map(crc32c));
                    let (range, nulls) = (end - runs.bytes().len()..end, runs.nulls.clone());
                    *heap_bytes += size_of_val(&checksums[..]);
                    *heap_bytes += nulls.as_ref().map_or(0, |nulls| nulls.buffer().len());
                    packed.push(runs);
                    Column::Paged(Pages { nth: packed.len() - 1, range, checksums, nulls })
                }
                (Level::Row, None) if has_few_offsets(&tile.block, tile.index, at) => {
                    let times = RowTimes::of(Offsets::of(tile, at)?);
                    *heap_bytes += times.heap_bytes();
                    Column::Times(times.into())
                }
                (Level::Row, None) if !has_few_rows(&tile.block, tile.index) => Column::Stored,
                (_, None) => Column::Kept(keep(tile.column(at)?, heap_bytes)),
            });
        }
        let batches = Ints::compact(&Vec::from_iter(head.batches.iter().map(|&it| it.into())));
        let series = SeriesRows::of(tile, &packed)?;
        *heap_bytes += batches.compact_bytes() + series.heap_bytes();
        let zones = head.columns.iter().map(|it| it.zone.as_ref().map(|zone| zone.values.clone()));
        Ok(Self { batches, series, columns, zones: zones.collect() })
    }
}

/// Reads rows of a block by its guide.
pub struct PointReader<'a> {
    guide: &'a BlockGuide,
    body: &'a dyn Storage,
    open: &'a dyn Fn() -> Result<Arc<BlockReader>>,
    /// The tiles of which a column has been decoded whole.
    opened: OnceCell<Vec<TileReader>>,
    /// The pages that were read last, and where they begin in the body.
    last_pages: RefCell<(usize, Bytes)>,
}

impl<'a> PointReader<'a> {
    /// `open` is called if the block has a column that allows no point read.
    pub fn new(
        guide: &'a BlockGuide,
        body: &'a dyn Storage,
        open: &'a dyn Fn() -> Result<Arc<BlockReader>>,
    ) -> Self {
        Self { guide, body, open, opened: OnceCell::new(), last_pages: RefCell::default() }
    }

    /// Adds the rows of a series, or those of them that have certain times in a column without NULLs.
    pub fn find(
        &self,
        series: usize,
        times: Option<(usize, RangeInclusive<i64>)>,
        found: &mut Vec<Point>,
    ) -> Result<()> {
        for (at, tile) in self.guide.tiles.iter().enumerate() {
            let zone = times.as_ref().and_then(|(column, _)| tile.zones.get(*column)?.as_ref());
            let is_apart = zone.zip(times.as_ref()).is_some_and(|(zone, (_, times))| {
                zone.end() < times.start() || times.end() < zone.start()
            });
            let Some(run) = (if is_apart { None } else { tile.series.run(series, 0)? }) else {
                continue;
            };
            let of_ticks = times.as_ref().and_then(|(column, times)| {
                match (self.guide.levels.get(*column)?, &tile.columns[*column]) {
                    (Level::Tick, Column::Kept(Unpacked { values: Values::Ints(it), .. })) => {
                        Some((it, times))
                    }
                    _ => None,
                }
            });
            let first = found.len();
            run.each_tick(|row, tick| {
                if of_ticks.is_none_or(|(all, wanted)| wanted.contains(&all.get(tick as usize))) {
                    let batch = tile.batches.get(tick as usize) as usize;
                    found.push(Point { batch, time: 0, tile: at, series, tick, row });
                }
            })?;
            let Some((column, times)) = &times else { continue };
            for point in &mut found[first..] {
                let Value::Number(time) = self.value(point, *column)? else {
                    return Err(corrupt("a key has no time"));
                };
                point.time = time as i64;
            }
            found.extract_if(first.., |point| !times.contains(&point.time)).for_each(drop);
        }
        Ok(())
    }

    /// One value of a row. A column that was added to the table later is NULL.
    pub fn value(&self, point: &Point, column: usize) -> Result<Value<'_>> {
        let (guide, tile) = (self.guide, &self.guide.tiles[point.tile]);
        let at = match guide.levels.get(column) {
            None => return Ok(Value::Null),
            Some(Level::Constant) => 0,
            Some(Level::Series) => point.series,
            Some(Level::Tick) => point.tick as usize,
            Some(Level::Row) => point.row as usize,
        };
        match &tile.columns[column] {
            Column::Shared => guide.shared[column].as_ref().expect("it is not left out").value(at),
            Column::Kept(kept) => kept.value(at),
            Column::Times(times) => Ok(Value::Number(times.get(point.row, point.tick).into())),
            Column::Stored => self.opened()?[point.tile].column(column)?.value(at),
            Column::Paged(pages) if pages.nulls.as_ref().is_some_and(|it| it.is_null(at)) => {
                Ok(Value::Null)
            }
            Column::Paged(pages) => {
                let run = tile.series.run(point.series, pages.nth)?.expect("the row is its own");
                self.read(pages, &run.stretch(pages.nth, point.row)?)
                    .map(|it| Value::Number(it.into()))
            }
        }
    }

    fn opened(&self) -> Result<&[TileReader]> {
        if let Some(tiles) = self.opened.get() {
            return Ok(tiles);
        }
        let block = (self.open)()?;
        let tiles = (0..self.guide.tiles.len()).map(|at| TileReader::new(&block, at));
        Ok(self.opened.get_or_init(|| tiles.collect()))
    }

    /// The first value of a stretch.
    fn read(&self, pages: &Pages, stretch: &Stretch) -> Result<i64> {
        let &Stretch { bit, width, base, unit, .. } = stretch;
        if width == 0 {
            return Ok(base);
        }
        let word = bit / 8..bit / 8 + size_of::<u64>();
        let (start, bytes) = &mut *self.last_pages.borrow_mut();
        let at = pages.range.start + word.start;
        if at < *start || *start + bytes.len() < at + word.len() {
            let wanted = word.start / PAGE_BYTES..word.end.div_ceil(PAGE_BYTES);
            let offset = |page: usize| pages.range.end.min(pages.range.start + page * PAGE_BYTES);
            let range = offset(wanted.start)..offset(wanted.end);
            let checksums = pages.checksums[wanted].iter().copied();
            let read = self.body.read(range.clone());
            let read = read.filter(|read| read.chunks(PAGE_BYTES).map(crc32c).eq(checksums));
            (*start, *bytes) = (range.start, read.ok_or_else(|| self.body.report_damage(true))?);
        }
        let distance = packing::word(&bytes[at - *start..], bit % 8) & packing::mask(width);
        Ok(base.wrapping_add(distance.wrapping_mul(unit.into()) as i64))
    }
}
