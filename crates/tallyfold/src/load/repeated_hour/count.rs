//! The hours that `--repeated-hour` gives. Each depends only on the rows above it, so it stays as the file
//! grows, and a pipe need not end first.
//!
//! Pieces are read side by side, but must be counted in their order. So they wait in a line, and one that
//! has a repeated time counts all that still stand before it.

use std::{
    collections::{HashMap, VecDeque},
    mem::replace,
    ops::Range,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tallyfold_model::time::{DAY, HOUR};

use super::{
    Hour, NAME_SERIES, RepeatedHours, WRITE_OFFSET, clocks::run_forwards, hash_of, order::Time,
};
use crate::load::piece::{Piece, Rows};

/// The same rows in pieces that know their [`Turn`], if each series begins with a `first` hour.
pub fn counted(rows: Box<dyn Rows>, first: Option<Hour>) -> Box<dyn Rows> {
    let Some(first) = first else { return rows };
    let line = Line { first, waiting: Mutex::default(), count: Mutex::new(Count::new(first)) };
    Box::new(Counted { rows, line: Arc::new(line) })
}

struct Counted {
    rows: Box<dyn Rows>,
    line: Arc<Line>,
}

struct Line {
    first: Hour,
    waiting: Mutex<VecDeque<Arc<Waiting>>>,
    count: Mutex<Count>,
}

struct Waiting {
    piece: Piece,
    times: OnceLock<Result<Vec<Repeated>, String>>,
    /// By place and column.
    hours: OnceLock<HashMap<(u64, String), Verdict>>,
}

pub(super) struct Repeated {
    pub time: Time,
    pub column: String,
    pub has_known_series: bool,
    /// See [`super::order::Night::may_share`].
    pub may_share: bool,
    /// Whether its piece's times [`run_forwards`].
    pub runs_forwards: bool,
    /// The time in its row's primary key, if that is another column. Only then may rows share this one.
    key_micros: Option<i64>,
}

/// An error says why a time has no hour, and what to do.
type Verdict = Result<Hour, [&'static str; 2]>;

/// A piece's place in the line.
#[derive(Clone)]
pub struct Turn {
    line: Arc<Line>,
    own: Arc<Waiting>,
}

impl Rows for Counted {
    fn first_row(&mut self) -> Result<Option<Vec<u8>>> {
        self.rows.first_row()
    }

    fn advance(&mut self) -> Result<Option<usize>> {
        self.rows.advance()
    }

    fn is_at_open_line(&mut self) -> Result<bool> {
        self.rows.is_at_open_line()
    }

    fn take(&mut self, rows: Range<u64>) -> Result<Piece> {
        let piece = self.rows.take(rows)?;
        let (times, hours) = Default::default();
        let own = Arc::new(Waiting { piece: piece.clone(), times, hours });
        let mut waiting = self.line.waiting.lock();
        while waiting.pop_front_if(|it| it.has_nothing_to_count()).is_some() {}
        waiting.push_back(own.clone());
        Ok(Piece { turn: Some(Turn { line: self.line.clone(), own }), ..piece })
    }
}

impl Waiting {
    fn has_nothing_to_count(&self) -> bool {
        matches!(self.times.get(), Some(Ok(times)) if times.is_empty())
    }

    fn times(&self, file: &RepeatedHours) -> Result<&[Repeated]> {
        let read = || -> Result<_> {
            let (reading, mut all) = (file.read(self.piece.clone(), None)?, Vec::new());
            for (column, name, times) in reading.times() {
                let series = file.series_of(column);
                let key_time = file.key_time().filter(|&it| it != column);
                let times = Vec::from_iter(times.map(|it| (it, reading.is_repeated(it.0, &name))));
                let clocks = times.iter().map(|&((_, micros), is_repeated)| (micros, is_repeated));
                let runs_forwards = file.first.is_some_and(|it| run_forwards(clocks, it));
                for ((nth, micros), _) in times.into_iter().filter(|it| it.1) {
                    let time = reading.time(nth, micros, &name, series.as_deref())?;
                    let (column, has_known_series) = (name.clone(), series.is_some());
                    let key_micros = key_time.and_then(|it| reading.micros(nth, it));
                    let may_share = key_time.is_some() && file.series.is_none();
                    all.push(Repeated {
                        time,
                        column,
                        has_known_series,
                        may_share,
                        runs_forwards,
                        key_micros,
                    });
                }
            }
            Ok(all)
        };
        match self.times.get_or_init(|| read().map_err(|it| format!("{it:#}"))) {
            Ok(times) => Ok(times),
            Err(failure) => bail!("the rows that it is counted with are unsound: {failure}"),
        }
    }
}

impl Turn {
    /// Notes that a piece has been read. If that needed no count, it has nothing that others must count.
    pub fn pass(&self, read: &Piece) {
        if read.body.len() == self.own.piece.body.len() {
            _ = self.own.times.set(Ok(Vec::new()));
        }
    }

    /// Whether its rows cannot be read ahead.
    pub fn is_of_pipe(&self) -> bool {
        self.piece().dialect.repeated_hours.get().is_some_and(RepeatedHours::is_of_pipe)
    }

    pub(super) fn piece(&self) -> &Piece {
        &self.own.piece
    }

    pub(super) fn first(&self) -> Hour {
        self.line.first
    }

    /// Its repeated times, once it has been read.
    pub(super) fn repeated(&self) -> &[Repeated] {
        self.own.times.get().and_then(|it| it.as_deref().ok()).unwrap_or_default()
    }

    pub(super) fn hour_at(&self, file: &RepeatedHours, place: u64, column: String) -> Result<Hour> {
        if self.own.hours.get().is_none() {
            self.own.times(file)?;
            let mut count = self.line.count.lock();
            while self.own.hours.get().is_none() {
                let next =
                    self.line.waiting.lock().front().cloned().context("it was not counted")?;
                let hours = next.times(file)?.iter().map(|it| {
                    ((it.time.place, it.column.clone()), count.hour_of(it, file.series.is_some()))
                });
                _ = next.hours.set(hours.collect());
                self.line.waiting.lock().pop_front_if(|it| Arc::ptr_eq(it, &next));
            }
        }
        match self.own.hours.wait().get(&(place, column)).context("it was not counted")? {
            Ok(hour) => Ok(*hour),
            Err([why, way]) => bail!("{why}. {way}, or {WRITE_OFFSET}"),
        }
    }
}

/// The repeated times so far.
struct Count {
    first: Hour,
    /// For each series and time that has come, the hour that is still free.
    free: HashMap<(u64, i64), Option<Hour>>,
    clocks: HashMap<u64, Clock>,
}

/// Where a series is in its latest night.
struct Clock {
    micros: i64,
    key_micros: Option<i64>,
    /// The sign of its first step, which is positive if that runs as the flag says.
    direction: i64,
    /// Whether its rows share their times, as they may one of receipt.
    is_shared: bool,
    hour: Hour,
}

impl Count {
    fn new(first: Hour) -> Self {
        Self { first, free: HashMap::new(), clocks: HashMap::new() }
    }

    /// If the user has named the series, a time that may have returned has done so.
    fn hour_of(&mut self, repeated: &Repeated, is_named: bool) -> Verdict {
        let &Repeated { time: Time { series, micros, .. }, key_micros, .. } = repeated;
        let series = hash_of((&repeated.column, series));
        let at_start =
            || Clock { micros, key_micros, direction: 0, is_shared: false, hour: self.first };
        let clock = self.clocks.entry(series).or_insert_with(at_start);
        if clock.micros.abs_diff(micros) > DAY as u64 {
            *clock = at_start();
        }
        let step = self.first.step(replace(&mut clock.micros, micros), micros).signum();
        let key_step = replace(&mut clock.key_micros, key_micros).zip(key_micros);
        let key_step = key_step.map(|(from, to)| (to - from).abs()).filter(|_| step == 0);
        if clock.direction == 0 {
            clock.direction = step;
        }
        let (turns, free) = (step * clock.direction < 0, self.free.insert((series, micros), None));
        if !repeated.has_known_series && (turns || free.is_some()) {
            return Err(["the rows above may or may not be of its series", NAME_SERIES]);
        } else if turns && clock.direction < 0 {
            return Err([
                "its series begins against the order that --repeated-hour says",
                "Give that earlier if the oldest rows are first, and later if the newest are",
            ]);
        } else if turns {
            clock.hour = self.first.other();
        }
        let Some(free) = free else {
            self.free.insert((series, micros), Some(clock.hour.other()));
            return Ok(clock.hour);
        };
        // The end of an interval moves with its start, so it returns only after a whole hour. The key's time
        // is read in the earlier hour here, which takes that hour away or doubles it.
        clock.is_shared |= key_step.is_some_and(|it| ![0, HOUR, 2 * HOUR].contains(&it));
        if clock.is_shared {
            Ok(clock.hour)
        } else if key_step.is_some() && !is_named {
            Err([
                "it may be the instant of the row above, or an hour from it",
                "If no two rows of a series share an instant in this column, add --series",
            ])
        } else {
            free.ok_or(["two rows of its series have that time already", NAME_SERIES])
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_rows_of_a_series_get_one_instant() {
        for (minutes, first, hours) in [
            (&[0, 0, 30, 30][..], Hour::Earlier, "ELEL"),
            (&[0, 30, 0, 30, 30], Hour::Earlier, "EELL?"),
            (&[15, 45, 0, 15, 30], Hour::Earlier, "EELLL"),
            (&[30, 0, 45, 30], Hour::Later, "LLEE"),
            (&[0, 15, 30], Hour::Later, "LLL"),
            (&[30, 15, 0], Hour::Earlier, "EEE"),
            (&[30, 0, 30], Hour::Earlier, "EE?"),
            (&[0, 15, 30, 0], Hour::Later, "LLL?"),
            (&[0, 30, 0, 365 * DAY], Hour::Earlier, "EELE"),
        ] {
            assert_eq!(count(first, minutes.iter().map(|&it| (it, None))), hours, "{minutes:?}");
        }
    }

    #[test]
    fn a_time_beside_that_of_the_key_may_be_shared() {
        let beside = |rows: &[(i64, i64)]| {
            count(Hour::Earlier, rows.iter().map(|&(it, quarters)| (it, Some(quarters * HOUR / 4))))
        };
        assert_eq!(beside(&[(5, 0), (5, 1), (5, 5), (35, 6), (5, 7), (5, 8)]), "EEEELL");
        assert_eq!(beside(&[(0, 0), (30, 2), (0, 4), (30, 2)]), "EELL");
        assert_eq!(beside(&[(0, 0), (0, 4)]), "E?");
    }

    fn count(first: Hour, rows: impl Iterator<Item = (i64, Option<i64>)>) -> String {
        let mut count = Count::new(first);
        let hours = rows.map(|(micros, key_micros)| {
            let time = Time { place: 0, micros, is_repeated: true, series: 7 };
            let time = Repeated {
                time,
                column: "ts".into(),
                has_known_series: true,
                may_share: false,
                runs_forwards: false,
                key_micros,
            };
            count
                .hour_of(&time, false)
                .map_or('?', |it| if it == Hour::Earlier { 'E' } else { 'L' })
        });
        hours.collect()
    }
}
