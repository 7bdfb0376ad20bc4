//! The hour that a zone's clocks show twice, when its summer time ends.
//!
//! The [order] of a file's rows may show which of the two hours a time is in. The rows that show it may
//! lie in other batches, so a file that turns out to have such a time is read a second time. Where the
//! order shows nothing, and in a pipe, `--repeated-hour` must say it, and the rows are [counted](count)
//! as they come. A time that the count would only guess is placed by its neighbours, or refused, for which a [pipe] waits.
//! Neither way depends on where batches are cut, or on which of them are saved already.

mod clocks;
mod count;
mod order;
mod pipe;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, HashSet},
    fs::File,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    io::{Seek, SeekFrom},
    ops::Range,
    os::fd::AsRawFd,
    sync::{Arc, OnceLock},
    thread,
};

use anyhow::{Context, Result, bail};
use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::TimestampMicrosecondType,
    util::display::array_value_to_string,
};
use indicatif::ProgressBar;
use jiff::{Timestamp, tz::TimeZone};
use tallyfold_model::{ColumnType, time::HOUR};

use self::order::{Night, Time};
pub use self::{
    count::{Turn, counted},
    pipe::held_back,
};
use super::{
    content::{self, Content},
    cutter::Filling,
    dialect::{Dialect, position_of},
    key_order::key_columns,
    piece::{Piece, Rows},
};
use crate::connect::KnownTable;

/// Times count as neighbours of a repeated hour if they lie within this of a change of the clocks.
const REACH_MICROS: i64 = 4 * HOUR;
/// So many columns are tried as the names of series.
const MOST_LABELS: usize = 8;
const PIECES_AT_ONCE: usize = 4;
const NAME_SERIES: &str =
    "Name the columns that tell series apart with --series, which is '' for one series";
const WRITE_OFFSET: &str = "write the offset after such a time, as in 02:30:00+01:00";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Hour {
    Earlier,
    Later,
}

impl Hour {
    fn other(self) -> Self {
        if self == Self::Earlier { Self::Later } else { Self::Earlier }
    }

    /// How far time has moved on between two values, in rows that come to this hour first.
    fn step(self, from: i64, to: i64) -> i64 {
        if self == Self::Earlier { to - from } else { from - to }
    }
}

#[derive(Clone, Default, clap::Args)]
#[group(skip)]
pub struct Args {
    /// Which of the two hours that the zone's clocks show twice comes first in each series. It is in
    /// the other once a time returns, or its clock turns back [default: by the rows' order, or refuse]
    #[arg(long, value_enum, value_name = "WHICH")]
    pub repeated_hour: Option<Hour>,
    /// The columns that tell series apart in that hour, or '' if there is one series [default: the
    /// primary key, if it has the time and the rows are in a file]
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    series: Option<Vec<String>>,
}

/// Says which hour is meant by a time in some line or row and column, which a zone's clocks show twice.
pub type HourAt<'a> = &'a dyn Fn(u64, &str, &TimeZone) -> Result<Hour>;

/// A file that can be read again from `start`, as the flags say. A pipe is none.
pub struct Reread {
    pub file: File,
    pub start: u64,
    pub args: content::Args,
}

/// The repeated hours of one file, which are found when the first is asked for.
pub struct RepeatedHours {
    /// The positions of the columns of `--series`.
    series: Option<Vec<usize>>,
    first: Option<Hour>,
    table: Arc<KnownTable>,
    file: Option<Reread>,
    found: OnceLock<Found>,
}

#[derive(Default)]
struct Found {
    /// Those that the order shows, by the column's name in lower case, and the line or row. A time that
    /// must not be counted has none.
    hours: BTreeMap<String, BTreeMap<u64, Option<Hour>>>,
    /// The columns whose series the primary key does not name after all.
    unnamed: BTreeSet<String>,
    /// Why the file could not be read to its end.
    failure: Option<anyhow::Error>,
}

/// A piece's values, with each repeated time in its earlier hour.
struct Reading {
    piece: Piece,
    values: RecordBatch,
    /// The places of those times, with their columns' names in lower case.
    repeated: HashSet<(u64, String)>,
}

/// Each column's nights, by when the clocks change.
type Nights = BTreeMap<(String, i64), Night>;

impl RepeatedHours {
    pub fn new(args: &Args, table: Arc<KnownTable>, file: Option<Reread>) -> Result<Self> {
        let position = |name: &String| {
            position_of(&table.stored.spec, name.trim())
                .with_context(|| format!("--series names {name:?}, which the table lacks"))
        };
        let names = args.series.as_ref().map(|it| it.iter().filter(|name| !name.is_empty()));
        let series = names.map(|it| it.map(position).collect()).transpose()?;
        Ok(Self { series, first: args.repeated_hour, table, file, found: OnceLock::new() })
    }

    pub fn hour_at(&self, piece: &Piece, place: u64, name: &str, zone: &TimeZone) -> Result<Hour> {
        let Found { hours, unnamed, failure } =
            self.found.get_or_init(|| self.find(&piece.dialect, zone));
        let name = name.to_lowercase();
        let why = match (hours.get(&name).and_then(|it| it.get(&place)), &piece.turn, failure) {
            (Some(Some(hour)), ..) => return Ok(*hour),
            (Some(None), _, None) => bail!(
                "its series has it once, and the rows' order does not show which is meant, so {WRITE_OFFSET}"
            ),
            (_, Some(_), _) if unnamed.contains(&name) => {
                bail!("the primary key shows no series. {NAME_SERIES}, or {WRITE_OFFSET}")
            }
            (None, Some(turn), _) => return turn.hour_at(self, place, name),
            (.., Some(failure)) => bail!("the rows that would settle it are unsound: {failure:#}"),
            _ if self.is_of_pipe() => "a pipe cannot be read ahead to see which is meant",
            _ => "the rows' order does not show which is meant",
        };
        bail!(
            "{why}. Say with --repeated-hour which hour each series has first, and with --series which \
             columns tell them apart, or {WRITE_OFFSET}"
        )
    }

    fn is_of_pipe(&self) -> bool {
        self.file.is_none()
    }

    fn find(&self, dialect: &Arc<Dialect>, zone: &TimeZone) -> Found {
        let Some(file) = &self.file else { return Found::default() };
        let mut nights = Nights::new();
        let failure = file.rows(dialect).and_then(|it| self.gather(it, zone, &mut nights)).err();
        let mut found = Found { failure, ..Found::default() };
        for ((column, _), night) in nights {
            let is_unnamed =
                night.has_known_series && self.series.is_none() && night.has_only_lone_rows();
            found.unnamed.extend(is_unnamed.then(|| column.clone()));
            let first = self.first.filter(|_| night.has_known_series);
            let lone = first.into_iter().flat_map(|it| night.lone_times(it));
            let settled = night.hours().into_iter().enumerate().filter(|it| it.1.is_some());
            let placed = lone.chain(settled).filter(|&(at, _)| night.times[at].is_repeated);
            let placed = placed.map(|(at, hour)| (night.times[at].place, hour));
            found.hours.entry(column).or_default().extend(placed);
        }
        found
    }

    fn gather(&self, rows: Box<dyn Rows>, zone: &TimeZone, nights: &mut Nights) -> Result<()> {
        let mut pieces = pieces(rows, self.table.spec.columns.len()).fuse().peekable();
        while pieces.peek().is_some() {
            let read: Vec<Result<_>> = thread::scope(|scope| {
                let some = pieces.by_ref().take(PIECES_AT_ONCE);
                let read = |piece: Result<_>| self.read(piece?, Some(zone));
                let threads = Vec::from_iter(some.map(|it| scope.spawn(move || read(it))));
                threads.into_iter().map(|it| it.join().expect("a check does not panic")).collect()
            });
            read.into_iter().try_for_each(|it| self.note(&it?, zone, nights))?;
        }
        Ok(())
    }

    /// By the first declaration that fits. With a zone, only the times that it repeats are noted.
    fn read(&self, piece: Piece, only: Option<&TimeZone>) -> Result<Reading> {
        let repeated = RefCell::new(HashSet::new());
        let note = |place, column: &str, zone: &TimeZone| {
            if only.is_none_or(|it| it.iana_name() == zone.iana_name()) {
                repeated.borrow_mut().insert((place, column.to_lowercase()));
            }
            Ok(Hour::Earlier)
        };
        let read = |table: &_| piece.read_with(table, &note);
        let values = read(&self.table.stored.spec).or_else(|refusal| {
            self.table.declarations().skip(1).find_map(|it| read(&it).ok()).ok_or(refusal)
        })?;
        Ok(Reading { piece, values, repeated: repeated.into_inner() })
    }

    fn note(&self, reading: &Reading, zone: &TimeZone, nights: &mut Nights) -> Result<()> {
        let mut change = Change { holds_for: 0..0, at_micros: 0, shift_micros: 0 };
        for (column, name, times) in reading.times() {
            let (series, labels) = (self.series_of(column), self.labels());
            let may_share = self.series.is_none() && self.key_time().is_some_and(|it| it != column);
            for (nth, micros) in times {
                if !change.holds_for.contains(&micros) {
                    change = Change::next_to(micros, zone);
                }
                let Change { at_micros, shift_micros, .. } = change;
                if shift_micros <= 0 || micros < at_micros - REACH_MICROS {
                    continue;
                }
                let night = nights.entry((name.clone(), at_micros)).or_default();
                (night.shift_micros, night.has_known_series) = (shift_micros, series.is_some());
                night.may_share = may_share;
                night.times.push(reading.time(nth, micros, &name, series.as_deref())?);
                night.labels.resize(labels.len(), Vec::new());
                for (hashes, &label) in night.labels.iter_mut().zip(&labels) {
                    hashes.push(reading.hash(nth, &[label])?);
                }
            }
        }
        Ok(())
    }

    /// The columns that are known to tell apart the series of a column of times.
    fn series_of(&self, time: usize) -> Option<Vec<usize>> {
        if let Some(series) = &self.series {
            return Some(series.iter().copied().filter(|&it| it != time).collect());
        }
        let (times, others) = self.key_parts();
        // A pipe cannot be read ahead to see whether its key is one like (id, ts), which names no series.
        let is_known = !times.is_empty() && (self.file.is_some() || others.is_empty());
        (is_known || self.labels().is_empty()).then_some(others)
    }

    /// The primary key's columns of times, and its others.
    fn key_parts(&self) -> (Vec<usize>, Vec<usize>) {
        let is_time =
            |&at: &usize| self.table.stored.spec.columns[at].column_type == ColumnType::Timestamp;
        key_columns(&self.table).into_iter().flatten().partition(is_time)
    }

    /// The primary key's only column of times.
    fn key_time(&self) -> Option<usize> {
        let (times, _) = self.key_parts();
        (times.len() == 1).then(|| times[0])
    }

    /// The columns that may name series, unless `--series` says which do.
    fn labels(&self) -> Vec<usize> {
        let columns = &self.table.stored.spec.columns;
        let is_label = |&at: &usize| {
            !matches!(columns[at].column_type, ColumnType::Timestamp | ColumnType::Double)
        };
        let most = if self.series.is_some() { 0 } else { MOST_LABELS };
        (0..columns.len()).filter(is_label).take(most).collect()
    }
}

impl Reading {
    /// Each column of times: its position, its name in lower case, and its values with their positions.
    fn times(&self) -> impl Iterator<Item = (usize, String, impl Iterator<Item = (usize, i64)>)> {
        self.values.schema_ref().fields().iter().enumerate().filter_map(|(column, field)| {
            let times =
                self.values.column(column).as_primitive_opt::<TimestampMicrosecondType>()?;
            let times = times.iter().enumerate().filter_map(|(nth, it)| Some((nth, it?)));
            Some((column, field.name().to_lowercase(), times))
        })
    }

    fn micros(&self, nth: usize, column: usize) -> Option<i64> {
        let times =
            self.values.columns().get(column)?.as_primitive_opt::<TimestampMicrosecondType>()?;
        times.is_valid(nth).then(|| times.value(nth))
    }

    fn place(&self, nth: usize) -> u64 {
        self.piece.lines.get(nth).copied().unwrap_or(self.piece.rows.start + nth as u64 + 1)
    }

    fn is_repeated(&self, nth: usize, name: &str) -> bool {
        self.repeated.contains(&(self.place(nth), name.into()))
    }

    fn time(&self, nth: usize, micros: i64, name: &str, series: Option<&[usize]>) -> Result<Time> {
        let series = self.hash(nth, series.unwrap_or_default())?;
        Ok(Time {
            place: self.place(nth),
            micros,
            is_repeated: self.is_repeated(nth, name),
            series,
        })
    }

    /// Stands for a row's values in some columns.
    fn hash(&self, nth: usize, columns: &[usize]) -> Result<u64> {
        let arrays = columns.iter().filter_map(|&at| self.values.columns().get(at));
        let values = arrays.map(|it| array_value_to_string(it, nth));
        Ok(hash_of(values.collect::<Result<Vec<_>, _>>()?))
    }
}

fn hash_of(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

impl Reread {
    fn rows(&self, dialect: &Arc<Dialect>) -> Result<Box<dyn Rows>> {
        // A cloned descriptor would share its position, and a path may lead elsewhere by now.
        let mut file = File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd()))?;
        file.seek(SeekFrom::Start(self.start))?;
        let hidden = ProgressBar::hidden();
        Content::of(file, &self.args, &hidden)?.rows(dialect.clone(), hidden)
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
