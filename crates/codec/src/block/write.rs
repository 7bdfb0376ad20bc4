//! Writes a block: finds its series and ticks, and transposes each tile.

use bytes::Bytes;
use tallyfold_model::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Batches, Layout, Level, SHORT_TEXT_BYTES,
    codes::{CodeColumn, Encoded},
    head::{Body, ColumnHead, Head, Part, TileHead, Zone},
    offsets, order, presence, runs,
    series::Series,
    ticks::Ticks,
    totals::{StoredTotals, Total, Totals},
};
use crate::{Writer, column::carrier_byte, series::Comparable};

/// A tile of one series has at most this many rows, so that its columns stay in the CPU's cache.
const MOST_ROWS_WITHOUT_SERIES: usize = 1 << 16;
const MANY_SERIES: usize = 1 << 14;
/// Runs of this many rows are long enough for totals of any column.
const LONG_RUN_ROWS: usize = 32;
/// A column of text is spelled out while its tile is written, and then takes about this much at most.
pub(super) const TILE_TEXT_BYTES: usize = 32 << 20;

/// The bytes of a block.
pub struct Block {
    /// What a reader needs first.
    pub head: Vec<u8>,
    /// The parts that the head points to.
    pub body: Bytes,
    /// Each column that describes series, with the hashes of its values, for a key index.
    pub keys: Vec<(usize, Vec<u64>)>,
}

/// The hash under which [`Block::keys`] lists an integer.
pub fn hash_of_integer(column: usize, value: i64) -> u64 {
    hash_of_text(column, &value.to_le_bytes())
}

/// The hash under which [`Block::keys`] lists a text.
pub fn hash_of_text(column: usize, value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, column as u64)
}

impl Block {
    /// Codes batches that have all been filled in. Before the originals are dropped, the caller must read
    /// it back and verify what it gets.
    pub fn laid_out(batches: &Batches, layout: &Layout) -> Result<Self> {
        Matrix::of(batches, layout).write(layout.tile_rows)
    }

    /// The same in a [guessed](Layout::guessed) layout.
    pub fn write(batches: &Batches, tile_rows: usize) -> Result<Self> {
        Self::laid_out(batches, &Layout::guessed(tile_rows))
    }
}

/// Some batches, with the series and the tick of each row and the level of each column.
struct Matrix<'a> {
    batches: &'a Batches,
    series: Series,
    ticks: Ticks,
    levels: Vec<Level>,
    time_column: Option<usize>,
}

/// The rows of one tile, as positions among the batches' rows.
struct TileRows<'a> {
    by_tick: Vec<&'a [u32]>,
    by_series: Vec<u32>,
    tick_lengths: Vec<u32>,
    series_lengths: Vec<u32>,
    series_starts: Vec<u32>,
    /// For each row of `by_series`, the position of its tick in the tile.
    ticks: Vec<u32>,
}

impl<'a> Matrix<'a> {
    fn of(batches: &'a Batches, layout: &Layout) -> Self {
        let codes: Vec<_> = (0..batches.columns.len()).map(|at| batches.comparable(at)).collect();
        let are_constant: Vec<bool> = codes.iter().map(Comparable::is_constant).collect();
        let is_sound = |&at: &usize| batches.columns.get(at).is_some_and(CodeColumn::is_integer);
        let time = layout.time_column.filter(is_sound).or_else(|| batches.time_column());
        let by_time = time.and_then(|time| Ticks::by_time(batches, &codes[time], layout.version));
        let is_time_regular = by_time.is_some();
        let ticks = by_time.unwrap_or_else(|| Ticks::by_batch(batches));

        let varying =
            codes.iter().enumerate().filter(|&(at, _)| !are_constant[at] && Some(at) != time);
        let mut found = Series::find(varying.clone(), &layout.series_key, &batches.ranges, &ticks);
        if layout.sorts_by_labels && found.as_ref().is_none_or(Series::has_long_runs) {
            found = Series::of_labels(varying, batches.rows());
        }
        let time_of_ticks = time.filter(|_| is_time_regular && found.is_some());
        // Without series the rows keep their order, so a batch cannot be split by time.
        let ticks = if found.is_some() { ticks } else { Ticks::by_batch(batches) };
        let series = found.unwrap_or_else(|| Series::single(batches.rows()));

        let follows_ticks = |codes: &Comparable| {
            let firsts =
                Vec::from_iter(ticks.all.iter().map(|it| codes.get(it.first_row as usize)));
            ticks
                .of_row
                .iter()
                .enumerate()
                .all(|(row, &tick)| codes.get(row) == firsts[tick as usize])
        };
        let level = |at: usize| match () {
            () if are_constant[at] => Level::Constant,
            () if series.columns.contains(&at) => Level::Series,
            () if Some(at) == time_of_ticks || follows_ticks(&codes[at]) => Level::Tick,
            () => Level::Row,
        };
        let levels = (0..codes.len()).map(level).collect();
        Self { batches, series, ticks, levels, time_column: time }
    }

    fn write(&self, tile_rows: usize) -> Result<Block> {
        let Batches { columns, ranges, .. } = self.batches;
        let mut body = Body::default();
        let longest_texts = columns.iter().map(CodeColumn::longest_text_bytes).enumerate();
        let mut head = Head {
            long_texts: longest_texts.filter(|&(_, bytes)| bytes > SHORT_TEXT_BYTES).collect(),
            carriers: columns.iter().map(|column| carrier_byte(&column.carrier)).collect(),
            levels: self.levels.clone(),
            batches: ranges.len(),
            series: self.series.len(),
            ..Head::default()
        };
        let mut keys = Vec::new();
        for (at, column) in columns.iter().enumerate() {
            let rows = match self.levels[at] {
                Level::Constant => &[0][..],
                Level::Series => &self.series.first_rows,
                Level::Tick | Level::Row => {
                    head.shared.push(Part::default());
                    continue;
                }
            };
            let values = self.batches.gather(at, rows);
            keys.extend(key_hashes(at, column, &values).map(|hashes| (at, hashes)));
            head.shared.push(body.add(plain(self.writer_for_series(), column, values)?));
        }
        let own_times = self.time_column.filter(|&at| {
            self.levels[at] == Level::Row
                && columns[at].level == Level::Row
                && !columns[at].has_nulls()
        });
        let own_times = own_times.map(|at| (at, &columns[at].codes[..]));
        let (sorted, orders) =
            order::sort(ranges, &self.ticks.of_row, &self.series.of_row, own_times);
        head.orders = body.add(orders);

        let tick_starts = starts_of(self.ticks.all.iter().map(|tick| tick.rows));
        let rows_of_tick = |tick: u32| {
            &sorted[tick_starts[tick as usize] as usize..tick_starts[tick as usize + 1] as usize]
        };
        let most_rows = match self.series.len() {
            1 => tile_rows.min(MOST_ROWS_WITHOUT_SERIES),
            _ => tile_rows,
        };
        let text_bytes = head.long_texts.iter().map(|&(at, _)| self.text_bytes_per_row(at)).max();
        let most_rows = most_rows.min(TILE_TEXT_BYTES.div_ceil(text_bytes.unwrap_or(0).max(1)));
        for ticks in self.ticks.tiles(self.series.len(), most_rows) {
            let rows = self.transpose(ticks.iter().copied().map(rows_of_tick).collect());
            head.tiles.push(self.write_tile(&ticks, &rows, &mut body)?);
        }
        Ok(Block { head: head.write(), body: body.0.into(), keys })
    }

    /// Where series are many and have few rows each, their labels are worth the time of a better coding.
    fn writer_for_series(&self) -> Writer {
        let series = self.series.len();
        match series >= MANY_SERIES && self.batches.rows() < series * LONG_RUN_ROWS {
            true => Writer::for_scans(),
            false => Writer::for_tiles(),
        }
    }

    /// The mean length of a column's texts, if tiles store one for each row.
    fn text_bytes_per_row(&self, column: usize) -> usize {
        if self.levels[column] != Level::Row {
            return 0;
        }
        let rows = Vec::from_iter(0..self.batches.rows() as u32);
        let codes = self.batches.gather(column, &rows).codes;
        let texts = codes.iter().filter_map(|&code| self.batches.columns[column].text_of(code));
        texts.map(<[u8]>::len).sum::<usize>() / rows.len()
    }

    /// Sorts the rows of some ticks by series, with a counting sort.
    #[inline(never)]
    fn transpose<'b>(&self, by_tick: Vec<&'b [u32]>) -> TileRows<'b> {
        let series_of = &self.series.of_row[..];
        let mut series_lengths = vec![0; self.series.len()];
        for rows in &by_tick {
            rows.iter().for_each(|&row| series_lengths[series_of[row as usize] as usize] += 1);
        }
        let series_starts = starts_of(series_lengths.iter().copied());
        let (mut next, count) = (series_starts.clone(), series_starts[self.series.len()] as usize);
        let (mut by_series, mut tick_of_row) = (vec![0; count], vec![0; count]);
        for (tick, rows) in (0u32..).zip(&by_tick) {
            for &row in *rows {
                let next = &mut next[series_of[row as usize] as usize];
                let place = std::mem::replace(next, *next + 1) as usize;
                (by_series[place], tick_of_row[place]) = (row, tick);
            }
        }
        TileRows {
            tick_lengths: by_tick.iter().map(|rows| rows.len() as u32).collect(),
            by_tick,
            by_series,
            series_lengths,
            series_starts,
            ticks: tick_of_row,
        }
    }

    fn write_tile(&self, ticks: &[u32], rows: &TileRows, body: &mut Body) -> Result<TileHead> {
        let ticks = ticks.iter().map(|&tick| self.ticks.all[tick as usize]);
        let counts = |counts: &[u32]| {
            let mut out = Writer::for_scans();
            if counts.len() > 1 {
                out.counts(counts);
            }
            out
        };
        let presence = (ticks.len() > 1).then(|| presence::write(&rows.ticks, &rows.series_starts));
        let mut tile = TileHead {
            rows: rows.by_series.len(),
            batches: ticks.clone().map(|tick| tick.batch).collect(),
            rows_by_tick: body.add(counts(&rows.tick_lengths)),
            rows_by_series: body.add(counts(&rows.series_lengths)),
            presence: body.add(presence.unwrap_or_default()),
            columns: Vec::new(),
        };
        let first_rows: Vec<u32> = ticks.map(|tick| tick.first_row).collect();
        for (at, column) in self.batches.columns.iter().enumerate() {
            let gather = |rows: &[u32]| self.batches.gather(at, rows);
            tile.columns.push(match self.levels[at] {
                Level::Constant | Level::Series => ColumnHead::default(),
                Level::Tick => write_plain(column, gather(&first_rows), body)?,
                Level::Row if column.is_integer() => {
                    write_measure(column, Some(at) == self.time_column, rows, gather, body)?
                }
                Level::Row => write_plain(column, gather(&rows.by_series), body)?,
            });
        }
        Ok(tile)
    }
}

/// The first position of each of some consecutive runs, and then the end of the last.
pub fn starts_of(lengths: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut end = 0u32;
    let ends = lengths.map(|length| {
        end = end.saturating_add(length);
        end
    });
    std::iter::once(0).chain(ends).collect()
}

fn plain(mut out: Writer, column: &CodeColumn, values: Encoded) -> Result<Writer> {
    out.column(&column.decode(values)?).map(|()| out)
}

fn zone(values: &Encoded) -> Option<Zone> {
    let length = [values.codes.len() as u32];
    let bounds = Totals::of_runs(&values.codes, values.nulls.as_ref(), &length, Total::Bounds)?;
    Some(Zone { values: bounds.least[0]..=bounds.greatest[0], has_nulls: values.nulls.is_some() })
}

fn write_plain(column: &CodeColumn, values: Encoded, body: &mut Body) -> Result<ColumnHead> {
    let zone = column.is_integer().then(|| zone(&values)).flatten();
    Ok(ColumnHead {
        zone,
        values: body.add(plain(Writer::for_tiles(), column, values)?),
        ..ColumnHead::default()
    })
}

/// Writes an integer column that has a value for each row, with its totals.
fn write_measure(
    column: &CodeColumn,
    is_time: bool,
    rows: &TileRows,
    gather: impl Fn(&[u32]) -> Encoded,
    body: &mut Body,
) -> Result<ColumnHead> {
    let values = gather(&rows.by_series);
    let by_tick =
        StoredTotals::of_each(rows.by_tick.iter().map(|rows| gather(rows)), values.codes.len());
    let has_series = rows.series_lengths.len() > 1;
    let ranges = || {
        offsets::Ranges::of(
            (&values.codes, &rows.series_starts),
            (&gather(&rows.by_tick.concat()).codes, &rows.tick_lengths),
        )
    };
    let offset_by = (is_time && has_series && values.nulls.is_none()).then(ranges).flatten();
    let totals = || StoredTotals::of(&values.codes, values.nulls.as_ref(), &rows.series_lengths);
    // A series' totals of such a column would take more than its few values.
    let is_worth_totals =
        offset_by.is_none() || values.codes.len() >= LONG_RUN_ROWS * rows.series_lengths.len();
    let by_series = is_worth_totals.then(totals).flatten();
    let suits = |&bounds: &_| has_series && runs::suits(&values.codes, &rows.series_starts, bounds);
    let packed_by = by_series.as_ref().map(StoredTotals::extremes).filter(suits);
    let mut head = match (offset_by, packed_by) {
        (Some(ranges), _) => ColumnHead {
            zone: zone(&values),
            is_offset_by_tick: true,
            values: body.add(offsets::write(&values.codes, &rows.ticks, &ranges)),
            ..ColumnHead::default()
        },
        (None, Some(bounds)) => {
            let (part, packing) = runs::write(&values, &rows.series_starts, bounds);
            let (zone, values) = (zone(&values), body.add(part));
            ColumnHead { zone, is_packed_by_series: true, packing, values, ..ColumnHead::default() }
        }
        (None, None) => write_plain(column, values, body)?,
    };
    head.by_series = by_series.map(|totals| totals.write(body)).unwrap_or_default();
    head.by_tick = by_tick.map(|totals| totals.write(body)).unwrap_or_default();
    Ok(head)
}

/// The distinct hashes of some values of a column, if it is of a type that is indexed.
pub(super) fn key_hashes(at: usize, column: &CodeColumn, values: &Encoded) -> Option<Vec<u64>> {
    let is_valid = |row: usize| values.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
    let mut codes: Vec<i64> =
        (0..).zip(&values.codes).filter(|it| is_valid(it.0)).map(|it| *it.1).collect();
    codes.sort_unstable();
    codes.dedup();
    let hash = |code: i64| match column.is_integer() {
        true => Some(hash_of_integer(at, code)),
        false => column.text_of(code).map(|text| hash_of_text(at, text)),
    };
    codes.into_iter().map(hash).collect()
}
