//! What the steps between a night's repeated times show of its hours.

use std::collections::HashMap;

use super::{Hour, order::Time};

/// The clocks of a night's series. A step is forwards if it runs as `--repeated-hour` says.
#[derive(Default)]
pub struct Clocks {
    by_series: HashMap<u64, Clock>,
    has_stepped_forwards: bool,
    has_stepped_back: bool,
    /// Whether a series has had one time twice in a row, which its rows cannot share.
    has_twin: bool,
}

struct Clock {
    micros: i64,
    /// The sign of its first step.
    direction: i64,
    has_turned: bool,
}

/// Whether times that are not repeated show that the rows mostly run forwards. Each says if it is repeated.
pub fn run_forwards(times: impl Iterator<Item = (i64, bool)>, first: Hour) -> bool {
    let mut above = None;
    let steps = times.filter_map(|(micros, is_repeated)| {
        let (from, was_repeated) = above.replace((micros, is_repeated))?;
        (!is_repeated || !was_repeated).then(|| first.step(from, micros).signum())
    });
    steps.sum::<i64>() > 0
}

impl Clocks {
    pub fn note(&mut self, Time { series, micros, .. }: Time, first: Hour, may_share: bool) {
        let Some(clock) = self.by_series.get_mut(&series) else {
            self.by_series.insert(series, Clock { micros, direction: 0, has_turned: false });
            return;
        };
        let step = first.step(clock.micros, micros).signum();
        clock.micros = micros;
        if clock.direction == 0 {
            clock.direction = step;
        }
        clock.has_turned |= clock.direction > 0 && step < 0;
        self.has_stepped_forwards |= step > 0;
        self.has_stepped_back |= step < 0;
        self.has_twin |= step == 0 && !may_share;
    }

    /// As in the count, a first step back is no turn, since the rows may all run that way.
    pub fn has_turned(&self, series: u64) -> bool {
        self.by_series[&series].has_turned
    }

    /// Whether a time that the series has only once may lie in either hour.
    pub fn leave_open(&self, series: u64, run_forwards: bool) -> bool {
        let clock = &self.by_series[&series];
        let has_both_hours = self.has_twin || self.has_stepped_back;
        let all_run_back = !self.has_twin && !self.has_stepped_forwards && !run_forwards;
        has_both_hours && !clock.has_turned && !(all_run_back && clock.direction < 0)
    }
}
