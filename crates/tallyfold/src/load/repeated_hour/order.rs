//! Which of a repeated hour's two passes each time is in, where the order of the rows leaves no doubt.
//!
//! A night is settled as a whole or not at all. Each of its series must be in order, forwards or
//! backwards, and must show the clocks' jump. A series that only repeats a time shows none, since a
//! sort by local time gives that too, unless its readings are so far apart that there is no other sign.

use std::collections::HashSet;

use super::{
    Hour::{self, Earlier, Later},
    hash_of,
};

/// So many columns together are tried as the name of a series.
const MOST_NAMING_LABELS: u32 = 3;

/// A time at or near a repeated hour.
#[derive(Clone, Copy)]
pub struct Time {
    /// Its line or row.
    pub place: u64,
    /// If it is repeated, the earlier of its two instants.
    pub micros: i64,
    pub is_repeated: bool,
    /// Stands for its series, if that is known.
    pub series: u64,
}

/// One column's times around one change of the clocks, in the file's order.
#[derive(Default)]
pub struct Night {
    /// How far the clocks are put back.
    pub shift_micros: i64,
    pub times: Vec<Time>,
    pub has_known_series: bool,
    /// For each column that may name a series, a hash of its value beside each time.
    pub labels: Vec<Vec<u64>>,
}

/// What some rows that are compared with each other are.
#[derive(Clone, Copy, PartialEq)]
enum Group {
    KnownSeries,
    /// All that have one value in some columns.
    PossibleSeries,
    /// All of the night, so that many may have one instant.
    File,
}

impl Night {
    /// An hour for each time, or else the place of one that is open. If it `must_be_complete`, each series
    /// has to run through the same times twice.
    pub fn hours(&self, must_be_complete: bool) -> Result<Vec<Hour>, u64> {
        let settle = |group, name_of: &dyn Fn(usize) -> u64| {
            let mut named = Vec::from_iter((0..self.times.len()).map(|at| (name_of(at), at)));
            named.sort_unstable();
            let mut hours = vec![Earlier; named.len()];
            for rows in named.chunk_by(|one, next| one.0 == next.0) {
                let rows = Vec::from_iter(rows.iter().map(|it| it.1));
                let run =
                    Vec::from_iter(rows.iter().copied().filter(|&at| self.times[at].is_repeated));
                if run.is_empty() && group == Group::KnownSeries {
                    continue;
                }
                let open = self.times[*run.first().unwrap_or(&rows[0])].place;
                let (first, turn) =
                    self.reading(&rows, &run, group, must_be_complete).ok_or(open)?;
                for (nth, &at) in run.iter().enumerate() {
                    hours[at] = if nth < turn { first } else { first.other() };
                }
            }
            Ok(hours)
        };
        let known =
            self.has_known_series.then(|| settle(Group::KnownSeries, &|at| self.times[at].series));
        let open = match known {
            Some(Ok(hours)) => return Ok(hours),
            Some(Err(open)) => open,
            None => self.times.iter().find(|it| it.is_repeated).map_or(0, |it| it.place),
        };
        // A key such as (id, ts) names no series, so others are tried beside it too.
        let mut choices = Vec::from_iter(0..1u32 << self.labels.len());
        choices.retain(|it| it.count_ones() <= MOST_NAMING_LABELS);
        choices.sort_by_key(|it| it.count_ones());
        let by_labels = choices.into_iter().map(|chosen| {
            let labels = self.labels.iter().enumerate().filter(|(nth, _)| chosen >> nth & 1 == 1);
            let name_of = |at: usize| labels.clone().fold(0, |hash, it| hash_of((hash, it.1[at])));
            settle(Group::PossibleSeries, &name_of)
        });
        let mut readings = [settle(Group::File, &|_| 0)].into_iter().chain(by_labels).flatten();
        readings.find(|hours| self.keeps_rows_apart(hours)).ok_or(open)
    }

    /// Whether its rows, which have several times, all differ in their series. A key such as (id, ts) does that.
    pub fn has_only_lone_rows(&self) -> bool {
        let mut seen = HashSet::new();
        self.times.iter().all(|it| seen.insert(it.series))
            && self.times.iter().any(|it| it.micros != self.times[0].micros)
    }

    /// The hour with which a `run` of repeated times among some rows begins, and how many are in it.
    fn reading(
        &self,
        rows: &[usize],
        run: &[usize],
        group: Group,
        must_be_complete: bool,
    ) -> Option<(Hour, usize)> {
        let clocks = Vec::from_iter(run.iter().map(|&at| self.times[at].micros));
        let least_step = i64::from(group != Group::File);
        let mut in_order = [Earlier, Later].into_iter().filter_map(|first| {
            let is_jump = |&nth: &usize| first.step(clocks[nth - 1], clocks[nth]) < least_step;
            let turn = (1..run.len()).find(is_jump).unwrap_or(run.len());
            let hour_of =
                |at| if run.get(turn).is_none_or(|&it| at < it) { first } else { first.other() };
            let instants = Vec::from_iter(rows.iter().map(|&at| self.instant(at, hour_of(at))));
            let step = instants.array_windows().map(|&[one, next]| first.step(one, next)).min()?;
            (step >= least_step).then_some((first, turn, step))
        });
        let (Some((first, turn, step)), None) = (in_order.next(), in_order.next()) else {
            return None;
        };
        let (before, after) = clocks.split_at(turn);
        let shows_jump = after.first()? != before.last()? || step >= self.shift_micros;
        // Without neighbours, two series that have one hour each would pass for one that has both.
        let has_neighbours = group == Group::KnownSeries || rows.len() > run.len();
        (shows_jump && has_neighbours && (before == after || !must_be_complete))
            .then_some((first, turn))
    }

    /// Whether no two repeated times of a known series get one instant.
    fn keeps_rows_apart(&self, hours: &[Hour]) -> bool {
        let mut seen = HashSet::new();
        let mut repeated = self.times.iter().enumerate().filter(|(_, it)| it.is_repeated);
        !self.has_known_series
            || repeated.all(|(at, it)| seen.insert((it.series, self.instant(at, hours[at]))))
    }

    fn instant(&self, at: usize, hour: Hour) -> i64 {
        let Time { micros, is_repeated, .. } = self.times[at];
        micros + if is_repeated && hour == Later { self.shift_micros } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `E` or `L` for each repeated time among rows such as `a145`, which is 01:45 of meter `a`.
    fn read(rows: &str, has_known_series: bool, must_be_complete: bool) -> Option<String> {
        let labels = vec![vec![]];
        let mut night = Night { shift_micros: 60, has_known_series, labels, times: vec![] };
        for (place, word) in (0..).zip(rows.split(' ')) {
            let (series, clock) = (word.as_bytes()[0].into(), word[1..].parse::<i64>().unwrap());
            let micros = clock / 100 * 60 + clock % 100 + if clock >= 300 { 60 } else { 0 };
            night.times.push(Time { place, micros, is_repeated: clock / 100 == 2, series });
            night.labels[0].push(series);
        }
        let hours = night.hours(must_be_complete).ok()?.into_iter().zip(&night.times);
        let repeated = hours.filter(|(_, time)| time.is_repeated);
        Some(repeated.map(|(hour, _)| if hour == Earlier { 'E' } else { 'L' }).collect())
    }

    #[test]
    fn the_order_settles_a_night_forwards_and_backwards_or_not_at_all() {
        for (rows, hours) in [
            ("a130 a200 a230 a200 a230 a300", Some("EELL")),
            ("a100 a200 a200 a300 b100 b200 b200 b300", Some("ELEL")),
            ("a100 b100 a200 b200 a200 b200 a300 b300", Some("EELL")),
            ("a130 a230 a200 a230 a300", Some("ELL")),
            ("a130 a200 a230 a200", Some("EEL")),
            // Its neighbours place a meter that lacks one of the hours.
            ("a130 b130 a200 b200 a230 b230 a200 a230 a300 b300", Some("EEEELL")),
            ("a100 b100 a200 b200 a300 b300", None),
            ("a100 b100 a200 a200 b200 a300 b300", None),
            ("a130 a200 a230 a300", None),
            ("a130 a200 a200 a230 a230 a300", None),
            ("a145 a200 a215 a245 a245 a300", None),
            ("a130 b130 a200 b200 b200 a230 a230 b230 b230 a300 b300", None),
            ("a200 a230 b200 b230", None),
            ("a230 a200 a215", None),
            ("a100 a200 a200 a200 a300", None),
        ] {
            let backwards = Vec::from_iter(rows.rsplit(' ')).join(" ");
            for is_keyed in [true, false] {
                assert_eq!(read(rows, is_keyed, false).as_deref(), hours, "{rows}");
                let found = read(&backwards, is_keyed, false);
                let found = found.map(|it| String::from_iter(it.chars().rev()));
                assert_eq!(found.as_deref(), hours, "{backwards}");
            }
        }
    }

    #[test]
    fn only_a_complete_night_overrules_the_flag() {
        assert_eq!(read("a130 a200 a230 a200 a230", true, true).unwrap(), "EELL");
        assert_eq!(read("a130 a230 a200 a230 a300", true, true), None);
    }
}
