//! How a shard's rows are spread over time, for the statistics of queries. No answer rests on it.
//!
//! One late batch stretches a shard's zone map by days, so the zone map alone says little. This
//! keeps the number of rows before each of a few times, and takes the rows between two to be spread
//! evenly.

use tallyfold_model::TimeSpan;

/// A steady rate needs two points however long it lasts, and each burst or pause about two more.
const MOST_POINTS: usize = 48;

#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct TimeHistogram {
    /// In order of time.
    points: Vec<Point>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
struct Point {
    time: i64,
    rows_before: u64,
}

impl Point {
    /// The rows before a time, on the line from this point to a later one.
    fn towards(self, later: Self, time: i64) -> u64 {
        let passed = time.clamp(self.time, later.time).abs_diff(self.time);
        let rows = u128::from(later.rows_before - self.rows_before) * u128::from(passed);
        self.rows_before + (rows / u128::from(later.time.abs_diff(self.time).max(1))) as u64
    }
}

impl TimeHistogram {
    /// Adds a batch, whose own rows are taken to be spread evenly.
    pub fn add(&mut self, times: TimeSpan, rows: u32) {
        let start = Point { time: times.first, rows_before: 0 };
        let end = Point { time: times.last.saturating_add(1), rows_before: rows.into() };
        self.split_at(start.time);
        self.split_at(end.time);
        for point in &mut self.points {
            point.rows_before += start.towards(end, point.time);
        }
        while self.points.len() > MOST_POINTS {
            self.points.remove(self.least_telling());
        }
    }

    /// Forgets the oldest rows, until no more than so many are left.
    pub fn keep_newest(&mut self, rows: u64) {
        let forgotten = self.rows().saturating_sub(rows);
        for point in &mut self.points {
            point.rows_before = point.rows_before.saturating_sub(forgotten);
        }
    }

    pub fn rows(&self) -> u64 {
        self.points.last().map_or(0, |point| point.rows_before)
    }

    pub fn rows_during(&self, times: TimeSpan) -> u64 {
        self.rows_before(times.last.saturating_add(1)).saturating_sub(self.rows_before(times.first))
    }

    fn rows_before(&self, time: i64) -> u64 {
        match self.points.partition_point(|point| point.time <= time) {
            0 => 0,
            next if next == self.points.len() => self.rows(),
            next => self.points[next - 1].towards(self.points[next], time),
        }
    }

    fn split_at(&mut self, time: i64) {
        if let Err(at) = self.points.binary_search_by_key(&time, |point| point.time) {
            self.points.insert(at, Point { time, rows_before: self.rows_before(time) });
        }
    }

    /// The inner point without which a window from there to the present would be least wrong.
    fn least_telling(&self) -> usize {
        let error = |at: &usize| {
            let Point { time, rows_before } = self.points[*at];
            let guess = self.points[at - 1].towards(self.points[at + 1], time);
            let rows_since = self.rows() - self.points[at - 1].rows_before;
            (u128::from(guess.abs_diff(rows_before)) << 32) / u128::from(rows_since.max(1))
        };
        (1..self.points.len() - 1).min_by_key(error).expect("there are more than two points")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i64 = 1_000_000;
    const HOUR: i64 = 3600 * SECOND;

    #[test]
    fn late_batches_do_not_thin_out_the_recent_hours() {
        let mut histogram = TimeHistogram::default();
        let mut batches = Vec::new();
        for nth in 0..6 * 3600 {
            let delay = if nth % 50 == 0 { (24 + nth % 24) * HOUR } else { 0 };
            let first = nth * SECOND - delay;
            let rows = 100 + (nth / 3600 % 2 * 300) as u32;
            histogram.add(TimeSpan { first, last: first + 20 * SECOND }, rows);
            batches.push((first + 10 * SECOND, rows));
        }
        for start in [-100 * HOUR, -30 * HOUR, -HOUR, HOUR, 9 * HOUR / 2, 6 * HOUR - 300 * SECOND] {
            let within = batches.iter().filter(|(middle, _)| *middle >= start);
            let truth: u64 = within.map(|(_, rows)| u64::from(*rows)).sum();
            let guess = histogram.rows_during(TimeSpan { first: start, last: i64::MAX });
            assert!(guess.abs_diff(truth) * 50 < truth, "{guess} rows since {start}, not {truth}");
        }
    }
}
