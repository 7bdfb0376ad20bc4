//! Which of a repeated hour's two passes each time is in, where the order of the rows leaves no doubt.
//!
//! A series must be in order, forwards or backwards, and must show the clocks' jump. A short step back
//! shows none, since a late row gives that too, and a sort by local time repeats a time. Either counts
//! only if the readings are so far apart that there is no other sign.

use std::collections::{HashMap, HashSet};

use super::{
    Hour::{self, Earlier, Later},
    clocks::{Clocks, run_forwards},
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
    /// Whether rows of one series may have one instant, as they may a time of receipt.
    pub may_share: bool,
    /// Whether rows that are not among the `times` have been seen to [`run_forwards`].
    pub runs_forwards: bool,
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
    /// The hour of each repeated time, unless that is open.
    pub fn hours(&self) -> Vec<Option<Hour>> {
        let settle = |group, name_of: &dyn Fn(usize) -> u64| {
            let mut named = Vec::from_iter((0..self.times.len()).map(|at| (name_of(at), at)));
            named.sort_unstable();
            let mut hours =
                Vec::from_iter(self.times.iter().map(|it| (!it.is_repeated).then_some(Earlier)));
            for rows in named.chunk_by(|one, next| one.0 == next.0) {
                let rows = Vec::from_iter(rows.iter().map(|it| it.1));
                let run =
                    Vec::from_iter(rows.iter().copied().filter(|&at| self.times[at].is_repeated));
                let Some((first, turn)) = self.reading(&rows, &run, group) else { continue };
                for (nth, &at) in run.iter().enumerate() {
                    hours[at] = Some(if nth < turn { first } else { first.other() });
                }
            }
            hours
        };
        let known = match self.has_known_series {
            true => settle(Group::KnownSeries, &|at| self.times[at].series),
            false => vec![None; self.times.len()],
        };
        if !known.contains(&None) {
            return known;
        }
        // A key such as (id, ts) names no series, so others are tried beside it too.
        let mut choices = Vec::from_iter(0..1u32 << self.labels.len());
        choices.retain(|it| it.count_ones() <= MOST_NAMING_LABELS);
        choices.sort_by_key(|it| it.count_ones());
        let by_labels = choices.into_iter().map(|chosen| {
            let labels = self.labels.iter().enumerate().filter(|(nth, _)| chosen >> nth & 1 == 1);
            let name_of = |at: usize| labels.clone().fold(0, |hash, it| hash_of((hash, it.1[at])));
            settle(Group::PossibleSeries, &name_of)
        });
        let mut readings = [settle(Group::File, &|_| 0)].into_iter().chain(by_labels);
        readings.find(|it| !it.contains(&None) && self.fits_known_series(it)).unwrap_or(known)
    }

    /// Whether its rows, which have several times, all differ in their series. A key such as (id, ts) does that.
    pub fn has_only_lone_rows(&self) -> bool {
        let mut seen = HashSet::new();
        self.times.iter().all(|it| seen.insert(it.series))
            && self.times.iter().any(|it| it.micros != self.times[0].micros)
    }

    /// The positions of the times that a count from the `first` hour would only guess: the night has both hours,
    /// and their series has them once and never turns back. Each has an hour if the rows can only be sorted by
    /// instant, and that order leaves it one.
    pub fn lone_times(&self, first: Hour) -> Vec<(usize, Option<Hour>)> {
        let (mut clocks, mut lone) = (Clocks::default(), HashMap::new());
        // The other hour begins no sooner than at one position, and no later than at the other.
        let (mut soonest, mut last) = (0, usize::MAX);
        let fits_local_order =
            self.times.is_sorted_by(|one, next| first.step(one.micros, next.micros) >= 0);
        for (at, time) in self.times.iter().enumerate().filter(|it| it.1.is_repeated) {
            clocks.note(*time, first, self.may_share);
            match lone.remove(&(time.series, time.micros)) {
                Some(twin) if !self.may_share => {
                    (soonest, last) = (soonest.max(twin + 1), last.min(at));
                }
                _ => _ = lone.insert((time.series, time.micros), at),
            }
        }
        let times = self.times.iter().map(|it| (it.micros, it.is_repeated));
        let forwards = self.runs_forwards || run_forwards(times, first);
        lone.retain(|&(series, _), _| clocks.leave_open(series, forwards));
        for at in 1..self.times.len() {
            let goes_back =
                |from, to| first.step(self.instant(at - 1, from), self.instant(at, to)) < 0;
            let (other, stays_back) = (first.other(), goes_back(first, first.other()));
            soonest =
                soonest.max(if goes_back(other, other) { at + usize::from(stays_back) } else { 0 });
            last = last.min(if goes_back(first, first) { at } else { last });
        }
        // In an order by local time, or by series, a row's neighbours say nothing of its hour.
        let mut seen = HashSet::new();
        let mut runs = self.times.chunk_by(|one, next| one.series == next.series);
        let fits_series_order = runs.all(|it| seen.insert(it[0].series));
        let is_by_instant = soonest <= last && !fits_local_order && !fits_series_order;
        let hour =
            |at| [(at < soonest, first), (last <= at, first.other())].into_iter().find(|it| it.0);
        lone.into_values()
            .map(|at| (at, hour(at).filter(|_| is_by_instant).map(|it| it.1)))
            .collect()
    }

    /// The hour with which a `run` of repeated times among some rows begins, and how many are in it.
    fn reading(&self, rows: &[usize], run: &[usize], group: Group) -> Option<(Hour, usize)> {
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
        let back = first.step(*clocks.get(turn)?, clocks[turn - 1]);
        let shows_jump = 2 * back >= self.shift_micros || step + back >= self.shift_micros;
        // Without neighbours, two series that have one hour each would pass for one that has both.
        let has_neighbours = group == Group::KnownSeries || rows.len() > run.len();
        (shows_jump && has_neighbours).then_some((first, turn))
    }

    /// Whether no two repeated times of a known series get one instant, and the clock of some series turns
    /// back with them. A step back between two series may be a late row.
    fn fits_known_series(&self, hours: &[Option<Hour>]) -> bool {
        let (mut seen, mut latest, mut has_turned) = (HashSet::new(), HashMap::new(), false);
        for (time, hour) in self.times.iter().zip(hours).filter(|it| it.0.is_repeated) {
            let Some(hour) = *hour else { return false };
            if self.has_known_series && !seen.insert((time.series, time.micros, hour == Later)) {
                return false;
            }
            has_turned |= latest
                .insert(time.series, (hour, time.micros))
                .is_some_and(|(first, from)| first != hour && first.step(from, time.micros) <= 0);
        }
        has_turned || self.has_only_lone_rows()
    }

    fn instant(&self, at: usize, hour: Hour) -> i64 {
        let Time { micros, is_repeated, .. } = self.times[at];
        micros + if is_repeated && hour == Later { self.shift_micros } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// That of rows such as `a145`, which is 01:45 of meter `a`.
    fn night(rows: &str, has_known_series: bool) -> Night {
        let labels = vec![vec![]];
        let mut night = Night { shift_micros: 60, has_known_series, labels, ..Night::default() };
        for (place, word) in (0..).zip(rows.split(' ')) {
            let (series, clock) = (word.as_bytes()[0].into(), word[1..].parse::<i64>().unwrap());
            let micros = clock / 100 * 60 + clock % 100 + if clock >= 300 { 60 } else { 0 };
            night.labels[0].push(series);
            let series = if has_known_series { series } else { 0 };
            night.times.push(Time { place, micros, is_repeated: clock / 100 == 2, series });
        }
        night
    }

    fn letter(hour: Option<Hour>) -> char {
        hour.map_or('?', |it| if it == Earlier { 'E' } else { 'L' })
    }

    /// A letter for each repeated time.
    fn read(rows: &str, has_known_series: bool) -> String {
        let night = night(rows, has_known_series);
        let hours = night.hours().into_iter().zip(&night.times);
        hours.filter(|(_, time)| time.is_repeated).map(|(hour, _)| letter(hour)).collect()
    }

    #[test]
    fn a_lone_time_has_the_hour_of_its_neighbours_or_none() {
        for (rows, hours) in [
            ("a100 a200 a200 b200", "?"),
            ("a100 b100 a200 a200 b200 a300 b300", "?"),
            ("a100 b100 a200 b200 b200 a300 b300", "?"),
            ("a200 a230 a200 a230 b230", "?"),
            ("a200 b200 c200 a200 c200", "?"),
            ("a200 b200 a200 b200 c200", "?"),
            ("a200 b200 a200 b200 a230 b230", "??"),
            ("a130 b130 a200 a230 a200 b200 a230 b230", "LL"),
            ("a200 b200 a230 b230 a200 a230", "EE"),
            ("a200 b200 a200", "?"),
            ("a100 a200 a200 a300 b100 b200 b300", "?"),
            ("a200 a200 b200 b200 c200", "?"),
            ("a200 a200 a215 a230 a230", "?"),
            ("a100 a200 a300 b100 b200 b300", ""),
            ("a200 a230 b230 a200 b200 a230", "EL"),
            ("a200 a230 a200 a230 b230 b200", "??"),
            ("a230 a230 a200", "?"),
            ("a230 b230 a200 b200 a130 b130", ""),
            ("a130 a230 a200", "??"),
        ] {
            let mut lone = night(rows, true).lone_times(Earlier);
            lone.sort_by_key(|it| it.0);
            assert_eq!(String::from_iter(lone.iter().map(|it| letter(it.1))), hours, "{rows}");
        }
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
            ("a130 a200 a230 a200 a230 b130 b200 b230 b200 b230 c100", Some("EELLEELL")),
            ("a145 b145 a200 b200 a215 a230 b215 b230 a245 b245", None),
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
                let whole = |found: String| Some(found).filter(|it| !it.contains('?'));
                assert_eq!(whole(read(rows, is_keyed)).as_deref(), hours, "{rows}");
                let found = read(&backwards, is_keyed).chars().rev().collect();
                assert_eq!(whole(found).as_deref(), hours, "{backwards}");
            }
        }
    }

    #[test]
    fn a_known_series_is_settled_by_itself_and_not_by_anothers_late_row() {
        assert_eq!(read("a300 a230 a200 a230 a130 b300 b200 b130", true), "LLE?");
        assert_eq!(read("a130 b130 a200 a230 b200 b230", true), "????");
    }
}
