//! Which of a repeated hour's two passes each time is in, as far as the order of the rows shows.
//!
//! Consecutive repeated times are a *run*. A run is settled if exactly one way to read it puts it in
//! order with its neighbours, forwards or backwards. That is tried within each series, and then in the
//! file as a whole, where other series can settle one that has a gap. Only a few neighbours count, so
//! rows that are added to the file later change nothing.

use std::collections::{HashMap, HashSet};

use super::Hour::{self, Earlier, Later};

/// So many rows before a run must be in order too, which a shuffled file's seldom are.
const ROWS_BEFORE: usize = 3;

/// A time at or near a repeated hour.
#[derive(Clone, Copy)]
pub struct Time {
    /// How many of the file's rows come before it.
    pub row: u64,
    /// If it is repeated, the earlier of its two instants.
    pub micros: i64,
    pub is_repeated: bool,
}

/// One column's times around one change of the clocks, in the file's order.
#[derive(Default)]
pub struct Night {
    /// How far the clocks are put back.
    pub shift_micros: i64,
    pub times: Vec<Time>,
    /// For each column that may name a series, a hash of its value beside each time.
    pub labels: Vec<Vec<u64>>,
    /// Whether those columns are the rest of a primary key, and so are known to name the series.
    pub is_keyed: bool,
}

/// What a run is compared with.
#[derive(Clone, Copy, PartialEq)]
enum Within {
    DeclaredSeries,
    FoundSeries,
    File,
}

impl Night {
    /// The hour of each repeated time, if it is settled. Where the order does not settle it, the first
    /// row of a series with that time is in the `first` hour, and the next one in the other.
    pub fn hours(&self, first: Option<Hour>) -> Vec<Option<Hour>> {
        let mut hours = vec![None; self.times.len()];
        let all = Vec::from_iter(0..self.times.len());
        let series = self.series();
        let mut disordered = HashSet::new();
        if let Some(series) = &series {
            let within = if self.is_keyed { Within::DeclaredSeries } else { Within::FoundSeries };
            let mut by_series = all.clone();
            by_series.sort_by_key(|&at| series[at]);
            for rows in by_series.chunk_by(|&one, &next| series[one] == series[next]) {
                disordered.extend(self.settle(rows, within, &mut hours));
            }
        }
        for rows in all.chunk_by(|&one, &next| self.times[one].row + 1 == self.times[next].row) {
            disordered.extend(self.settle(rows, Within::File, &mut hours));
        }
        let Some(first) = first else { return hours };
        // In a shuffled file a few runs are in order by chance, and must not overrule the user.
        disordered.retain(|&at| hours[at].is_none());
        if disordered.len() > hours.iter().flatten().count() {
            hours.fill(None);
        }
        let mut next = HashMap::new();
        for (at, time) in self.times.iter().enumerate() {
            if time.is_repeated && hours[at].is_none() {
                let series = series.as_ref().map_or(at as u64, |series| series[at]);
                let hour = next.entry((series, time.micros)).or_insert(first);
                hours[at] = Some(std::mem::replace(hour, hour.other()));
            }
        }
        hours
    }

    /// A number for each time's series. Without a key, the series are the fewest that one, two or all
    /// of the labels make, and in which no time outside the repeated hour comes twice.
    fn series(&self) -> Option<Vec<u64>> {
        let all = Vec::from_iter(0..self.labels.len());
        let series_at = |columns: &[usize], at: usize| {
            columns.iter().fold(0u64, |hash, &it| hash.rotate_left(7) ^ self.labels[it][at])
        };
        let plain = || self.times.iter().enumerate().filter(|(_, time)| !time.is_repeated);
        let count = |columns: &[usize]| {
            let mut seen = HashSet::new();
            plain().all(|(at, time)| seen.insert((series_at(columns, at), time.micros))).then(
                || HashSet::<u64>::from_iter(seen.into_iter().map(|(series, _)| series)).len(),
            )
        };
        let columns = match plain().next() {
            _ if self.is_keyed => all,
            None => return None,
            Some(_) => {
                let singles = all.iter().map(|&one| vec![one]);
                let pairs = all.iter().flat_map(|&one| (0..one).map(move |it| vec![it, one]));
                let choices = [Vec::new()].into_iter().chain(singles).chain(pairs);
                let counted = choices.chain([all.clone()]).filter_map(|it| Some((count(&it)?, it)));
                counted.min_by_key(|(count, _)| *count)?.1
            }
        };
        Some((0..self.times.len()).map(|at| series_at(&columns, at)).collect())
    }

    /// Settles the open runs among some rows. Gives the rows of those that no reading puts in order.
    fn settle(&self, rows: &[usize], within: Within, hours: &mut [Option<Hour>]) -> Vec<usize> {
        let known = Vec::from_iter(rows.iter().map(|&at| match hours[at] {
            Some(hour) => Some(self.instant(at, hour)),
            None => Some(self.times[at].micros).filter(|_| !self.times[at].is_repeated),
        }));
        let (mut end, mut disordered) = (0, Vec::new());
        for part in known.chunk_by(|one, next| one.is_some() == next.is_some()) {
            let start = end;
            end += part.len();
            if part[0].is_some() {
                continue;
            }
            let before = known[start.saturating_sub(ROWS_BEFORE)..start].iter().flatten();
            let (before, after) = (Vec::from_iter(before.copied()), known.get(end).copied());
            // Without neighbours, two series that have one hour each would pass for one that has both.
            let has_neighbours = match within {
                Within::DeclaredSeries => true,
                Within::FoundSeries => !before.is_empty() || after.is_some(),
                Within::File => !before.is_empty() && after.is_some(),
            };
            let run = &rows[start..end];
            match self.readings(&before, run, after.flatten(), within == Within::File)[..] {
                [] => disordered.extend(run),
                [reading] if has_neighbours => {
                    (0..).zip(run).for_each(|(nth, &at)| hours[at] = Some(reading.hour_of(nth)));
                }
                _ => {}
            }
        }
        disordered
    }

    /// Ways to read a run that put it in order. There are two or more if it is in doubt.
    fn readings(
        &self,
        before: &[i64],
        run: &[usize],
        after: Option<i64>,
        may_tie: bool,
    ) -> Vec<Reading> {
        let precedes = |one: i64, next: i64| one < next || may_tie && one == next;
        let is_in_order = |reading: &Reading| {
            let read = (0..).zip(run).map(|(nth, &at)| self.instant(at, reading.hour_of(nth)));
            let all = before.iter().copied().chain(read).chain(after);
            all.clone().is_sorted_by(|&one, &next| precedes(one, next))
                || all.is_sorted_by(|&one, &next| precedes(next, one))
        };
        let mut readings = Vec::new();
        for (first, sign) in [(Earlier, 1), (Later, -1)] {
            let time = |nth: usize| sign * self.times[run[nth]].micros;
            // The hour must change where the clock jumps. Without a jump it may change anywhere.
            let jump = (1..run.len()).find(|&nth| !precedes(time(nth - 1), time(nth)));
            let mut lengths =
                jump.map_or(vec![1, (run.len() - 1).max(1), run.len()], |it| vec![it]);
            lengths.push(run.len());
            lengths.dedup();
            let all = lengths.into_iter().map(|length| Reading { first, length });
            readings.extend(all.filter(is_in_order));
        }
        readings
    }

    fn instant(&self, at: usize, hour: Hour) -> i64 {
        self.times[at].micros + if hour == Later { self.shift_micros } else { 0 }
    }
}

/// So many of a run's times are in the `first` hour, and the rest in the other.
#[derive(Clone, Copy)]
struct Reading {
    first: Hour,
    length: usize,
}

impl Reading {
    fn hour_of(self, nth: usize) -> Hour {
        if nth < self.length { self.first } else { self.first.other() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `E`, `L` or `?` for each repeated time among rows such as `a145`, which is 01:45 of meter `a`.
    fn read(rows: &str, is_keyed: bool, first: Option<Hour>) -> String {
        let mut night = Night { shift_micros: 60, is_keyed, labels: vec![vec![]], times: vec![] };
        for (row, word) in (0..).zip(rows.split(' ')) {
            let clock: i64 = word[1..].parse().unwrap();
            let micros = clock / 100 * 60 + clock % 100 + if clock >= 300 { 60 } else { 0 };
            night.times.push(Time { row, micros, is_repeated: clock / 100 == 2 });
            night.labels[0].push(word.as_bytes()[0].into());
        }
        let hours = night.hours(first).into_iter().zip(&night.times);
        let letter = |hour| {
            [(Some(Earlier), 'E'), (Some(Later), 'L'), (None, '?')]
                .into_iter()
                .find(|it| it.0 == hour)
        };
        hours.filter(|(_, time)| time.is_repeated).map(|(it, _)| letter(it).unwrap().1).collect()
    }

    #[test]
    fn the_order_settles_an_hour_forwards_and_backwards_or_not_at_all() {
        for (rows, hours) in [
            ("a130 a200 a230 a200 a230 a300", "EELL"),
            ("a100 a200 a200 a300 b100 b200 b200 b300", "ELEL"),
            ("a100 b100 a200 b200 a200 b200 a300 b300", "EELL"),
            ("a130 a230 a200 a230 a300", "ELL"),
            // Its neighbours place a meter that lacks one of the hours.
            ("a130 b130 a200 b200 a230 b230 a200 a230 a300 b300", "EEEELL"),
            ("a100 b100 a200 b200 a300 b300", "??"),
            ("a130 a200 a230 a300", "??"),
            ("a130 a200 a230", "??"),
            ("a130 a200 a200 a230 a230 a300", "????"),
            ("a200 a230 b200 b230", "????"),
            ("a100 a200 a200 a200 a300", "???"),
        ] {
            let backwards = Vec::from_iter(rows.rsplit(' ')).join(" ");
            for is_keyed in [true, false] {
                assert_eq!(read(rows, is_keyed, None), hours, "{rows}");
                let found = String::from_iter(read(&backwards, is_keyed, None).chars().rev());
                assert_eq!(found, hours, "{backwards}");
            }
        }
    }

    #[test]
    fn later_rows_change_no_settled_hour() {
        assert_eq!(read("a130 a200 a230 a200", true, None), "EEL");
        assert_eq!(read("a100 a200 a200 a300 a100 a400 a200", true, None), "EL?");
    }

    #[test]
    fn the_flag_settles_only_what_the_order_leaves_open() {
        for is_keyed in [true, false] {
            let read = |rows, first| read(rows, is_keyed, Some(first));
            assert_eq!(read("a100 a200 a200 a300 b100 b200 b300", Later), "ELL");
            assert_eq!(read("a130 a200 a200 a230 a230 a300", Earlier), "ELEL");
            assert_eq!(read("a100 b100 a200 b200 a300 b300", Earlier), "EE");
            assert_eq!(read("a200 b200", Later), "LL");
        }
    }
}
