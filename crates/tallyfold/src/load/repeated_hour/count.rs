//! The hours that `--repeated-hour` gives. Each depends only on the rows above it, so it stays as the file
//! grows, and a pipe need not end first.
//!
//! Pieces are read side by side, but must be counted in their order. So they wait in a line, and one that
//! has a repeated time counts all that still stand before it.

use std::{
    collections::{HashMap, VecDeque},
    ops::Range,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tallyfold_model::time::DAY;

use super::{Hour, NAME_SERIES, RepeatedHours, WRITE_OFFSET, hash_of, order::Time};
use crate::load::piece::{Piece, Rows};

/// The same rows in pieces that know their [`Turn`], if each series begins with a `first` hour.
pub fn counted(rows: Box<dyn Rows>, first: Option<Hour>) -> Box<dyn Rows> {
    let Some(first) = first else { return rows };
    let line = Line { waiting: Mutex::default(), count: Mutex::new(Count::new(first)) };
    Box::new(Counted { rows, line: Arc::new(line) })
}

struct Counted {
    rows: Box<dyn Rows>,
    line: Arc<Line>,
}

struct Line {
    waiting: Mutex<VecDeque<Arc<Waiting>>>,
    count: Mutex<Count>,
}

struct Waiting {
    piece: Piece,
    times: OnceLock<Result<Vec<Repeated>, String>>,
    /// By place and column.
    hours: OnceLock<HashMap<(u64, String), Verdict>>,
}

/// A repeated time, its column, and whether its series is known.
type Repeated = (Time, String, bool);
/// An error says why a time has no hour.
type Verdict = Result<Hour, &'static str>;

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
                for (nth, micros) in times.filter(|&(nth, _)| reading.is_repeated(nth, &name)) {
                    let time = reading.time(nth, micros, &name, series.as_deref())?;
                    all.push((time, name.clone(), series.is_some()));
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

    pub(super) fn hour_at(&self, file: &RepeatedHours, place: u64, column: String) -> Result<Hour> {
        if self.own.hours.get().is_none() {
            self.own.times(file)?;
            let mut count = self.line.count.lock();
            while self.own.hours.get().is_none() {
                let next =
                    self.line.waiting.lock().front().cloned().context("it was not counted")?;
                let hours = next.times(file)?.iter().map(|(time, column, is_known)| {
                    let series = hash_of((column, time.series));
                    ((time.place, column.clone()), count.hour_of(series, time.micros, *is_known))
                });
                _ = next.hours.set(hours.collect());
                self.line.waiting.lock().pop_front_if(|it| Arc::ptr_eq(it, &next));
            }
        }
        match self.own.hours.wait().get(&(place, column)).context("it was not counted")? {
            Ok(hour) => Ok(*hour),
            Err(why) => bail!("{why}. {NAME_SERIES}, or {WRITE_OFFSET}"),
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
    has_moved_on: bool,
    hour: Hour,
}

impl Count {
    fn new(first: Hour) -> Self {
        Self { first, free: HashMap::new(), clocks: HashMap::new() }
    }

    fn hour_of(&mut self, series: u64, micros: i64, is_known: bool) -> Verdict {
        let at_start = || Clock { micros, has_moved_on: false, hour: self.first };
        let clock = self.clocks.entry(series).or_insert_with(at_start);
        match self.first.step(clock.micros, micros) {
            step if step.abs() > DAY => *clock = at_start(),
            1.. => clock.has_moved_on = true,
            ..=-1 if clock.has_moved_on && is_known => clock.hour = self.first.other(),
            _ => {}
        }
        clock.micros = micros;
        match self.free.insert((series, micros), None) {
            None => {
                self.free.insert((series, micros), Some(clock.hour.other()));
                Ok(clock.hour)
            }
            Some(_) if !is_known => Err("a row above has that time too, and may be of its series"),
            Some(free) => free.ok_or("two rows of its series have that time already"),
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
            (&[0, 30, 0, 365 * DAY], Hour::Earlier, "EELE"),
        ] {
            let mut count = Count::new(first);
            let found = minutes.iter().map(|&it| match count.hour_of(7, it, true) {
                Ok(Hour::Earlier) => 'E',
                Ok(Hour::Later) => 'L',
                Err(_) => '?',
            });
            assert_eq!(String::from_iter(found), hours, "{minutes:?}");
        }
    }
}
