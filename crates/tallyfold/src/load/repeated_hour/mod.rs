//! The hour that a zone's clocks show twice, when its summer time ends.
//!
//! The [order] of a file's rows shows which of the two hours a time is in. The rows that show it may lie
//! in other batches, so a file that turns out to have such a time is read a second time, from its start.
//! A time's value thus depends neither on where batches are cut nor on which of them are saved already.

mod order;

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::Range,
    sync::{Arc, OnceLock},
    thread,
};

use anyhow::{Result, bail};
use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::TimestampMicrosecondType,
    util::display::array_value_to_string,
};
use jiff::{Timestamp, tz::TimeZone};
use tallyfold_model::{ColumnType, time::HOUR};

use self::order::{Night, Time};
use super::{
    cutter::Filling,
    dialect::Dialect,
    piece::{Piece, Rows},
    reread::Reread,
};
use crate::connect::KnownTable;

/// Times count as neighbours of a repeated hour if they lie within this of a change of the clocks.
const REACH_MICROS: i64 = 4 * HOUR;
/// So many columns are tried as the names of series, in a table whose key does not name them.
const MOST_LABELS: usize = 8;
const PIECES_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Hour {
    Earlier,
    Later,
}

impl Hour {
    fn other(self) -> Self {
        if self == Self::Earlier { Self::Later } else { Self::Earlier }
    }
}

/// Says which hour is meant by a repeated time in some line or row and column, if that is settled.
pub type HourAt<'a> = &'a dyn Fn(u64, &str) -> Result<Option<Hour>>;

/// The repeated hours of one file, which are found when the first is asked for.
pub struct RepeatedHours {
    zone: TimeZone,
    /// As `--repeated-hour` gives it.
    first: Option<Hour>,
    table: Arc<KnownTable>,
    file: Reread,
    found: OnceLock<Found>,
}

struct Found {
    /// By the column's name in lower case, and then by the line or row.
    hours: BTreeMap<String, BTreeMap<u64, Hour>>,
    /// Why the file could not be read to its end.
    failure: Option<anyhow::Error>,
}

/// Each column's nights, by when the clocks change, with the line or row of each time.
type Nights = BTreeMap<(String, i64), (Night, Vec<u64>)>;

impl RepeatedHours {
    pub fn new(zone: TimeZone, first: Option<Hour>, table: Arc<KnownTable>, file: Reread) -> Self {
        Self { zone, first, table, file, found: OnceLock::new() }
    }

    pub fn hour_at(
        &self,
        dialect: &Arc<Dialect>,
        place: u64,
        column: &str,
    ) -> Result<Option<Hour>> {
        let Found { hours, failure } = self.found.get_or_init(|| self.find(dialect));
        match (hours.get(&column.to_lowercase()).and_then(|it| it.get(&place)), failure) {
            (None, Some(failure)) => {
                bail!(
                    "its hour is repeated, and the rows that would settle it cannot be read: {failure:#}"
                )
            }
            (hour, _) => Ok(hour.copied()),
        }
    }

    fn find(&self, dialect: &Arc<Dialect>) -> Found {
        let mut nights = Nights::new();
        let failure = self.file.rows(dialect).and_then(|it| self.gather(it, &mut nights)).err();
        let mut hours = BTreeMap::<String, BTreeMap<u64, Hour>>::new();
        for ((column, _), (night, places)) in nights {
            // What the unread rows might have settled is not left to the flag.
            let settled = night.hours(self.first.filter(|_| failure.is_none()));
            let settled = places.into_iter().zip(settled).filter_map(|(at, it)| Some((at, it?)));
            hours.entry(column).or_default().extend(settled);
        }
        Found { hours, failure }
    }

    fn gather(&self, rows: Box<dyn Rows>, nights: &mut Nights) -> Result<()> {
        let mut pieces = pieces(rows, self.table.spec.columns.len()).fuse().peekable();
        while pieces.peek().is_some() {
            let read: Vec<Result<_>> = thread::scope(|scope| {
                let some = pieces.by_ref().take(PIECES_AT_ONCE);
                let threads = Vec::from_iter(some.map(|it| scope.spawn(|| self.read(it?))));
                threads.into_iter().map(|it| it.join().expect("a check does not panic")).collect()
            });
            for outcome in read {
                let (piece, values) = outcome?;
                self.note(&piece, &values, nights)?;
            }
        }
        Ok(())
    }

    /// A piece's values with each repeated time in its earlier hour, by the first declaration that fits.
    fn read(&self, piece: Piece) -> Result<(Piece, RecordBatch)> {
        let read = |table: &_| piece.read_with(table, &|_, _| Ok(Some(Hour::Earlier)));
        let values = read(&self.table.stored.spec).or_else(|refusal| {
            self.table.declarations().skip(1).find_map(|it| read(&it).ok()).ok_or(refusal)
        })?;
        Ok((piece, values))
    }

    fn note(&self, piece: &Piece, values: &RecordBatch, nights: &mut Nights) -> Result<()> {
        let mut change = Change { holds_for: 0..0, at_micros: 0, shift_micros: 0 };
        for (position, field) in values.schema_ref().fields().iter().enumerate() {
            let times = values.column(position).as_primitive_opt::<TimestampMicrosecondType>();
            let Some(times) = times else { continue };
            let (mut labels, is_keyed) = self.labels_of(position);
            labels.retain(|&it| it < values.num_columns());
            for (nth, micros) in times.iter().enumerate().filter_map(|(at, it)| Some((at, it?))) {
                if !change.holds_for.contains(&micros) {
                    change = Change::next_to(micros, &self.zone);
                }
                let Change { at_micros, shift_micros, .. } = change;
                if shift_micros <= 0 || micros < at_micros - REACH_MICROS {
                    continue;
                }
                let (night, places) =
                    nights.entry((field.name().to_lowercase(), at_micros)).or_default();
                (night.shift_micros, night.is_keyed) = (shift_micros, is_keyed);
                night.labels.resize(labels.len(), Vec::new());
                let row = piece.rows.start + nth as u64;
                let is_repeated = (at_micros - shift_micros..at_micros).contains(&micros);
                night.times.push(Time { row, micros, is_repeated });
                places.push(piece.lines.get(nth).copied().unwrap_or(row + 1));
                for (hashes, &label) in night.labels.iter_mut().zip(&labels) {
                    let value = array_value_to_string(values.column(label), nth)?;
                    hashes.push(BuildHasherDefault::<DefaultHasher>::default().hash_one(value));
                }
            }
        }
        Ok(())
    }

    /// The columns that may name the series of a column of times, and whether a key says that they do.
    fn labels_of(&self, time: usize) -> (Vec<usize>, bool) {
        let columns = &self.table.stored.spec.columns;
        let is_in_key =
            |at: usize| self.table.key.iter().flatten().any(|it| *it == columns[at].name);
        let is_label = |&at: &usize| match columns[at].column_type {
            ColumnType::Timestamp => false,
            _ if is_in_key(time) => is_in_key(at),
            other => matches!(other, ColumnType::Text | ColumnType::Int | ColumnType::BigInt),
        };
        let most = if is_in_key(time) { columns.len() } else { MOST_LABELS };
        ((0..columns.len()).filter(is_label).take(most).collect(), is_in_key(time))
    }
}

/// A file's rows, with a last line that may be half of one apart from the others.
fn pieces(mut rows: Box<dyn Rows>, columns: usize) -> impl Iterator<Item = Result<Piece>> {
    let (mut filling, mut end) = (Filling::new(columns), 0);
    let mut next = move || {
        let start = end;
        while let Some(bytes) = rows.advance()? {
            end += 1;
            if filling.is_filled_by(bytes) || rows.is_at_open_line()? {
                break;
            }
        }
        (start < end).then(|| rows.take(start..end)).transpose()
    };
    std::iter::from_fn(move || next().transpose())
}

/// The change of the clocks that an instant is near to, or else the next one.
struct Change {
    /// Instants for which it is the same.
    holds_for: Range<i64>,
    at_micros: i64,
    /// How far it puts the clocks back.
    shift_micros: i64,
}

impl Change {
    fn next_to(micros: i64, zone: &TimeZone) -> Self {
        let from = Timestamp::from_microsecond(micros - REACH_MICROS).ok();
        let Some((from, next)) = from.and_then(|it| Some((it, zone.following(it).next()?))) else {
            return Self { holds_for: micros..micros + 1, at_micros: 0, shift_micros: 0 };
        };
        let at_micros = next.timestamp().as_microsecond();
        let shift_micros = zone.to_offset(from).duration_since(next.offset()).as_micros() as i64;
        Self { holds_for: micros..at_micros + REACH_MICROS, at_micros, shift_micros }
    }
}
