//! How far retention has come.
//!
//! A table's watermark is a time that rises, and only by a record in the ledger. A batch whose
//! newest time lies below it has expired, with all its rows; any other counts, with all its rows.
//! So the batches under a higher watermark are a subset of those under a lower one, and two nodes
//! that count equally many at one snapshot mean the same batches. That stays so if a longer retention
//! lowers it, since it then leaves a [floor](crate::Floor).

use std::time::Duration;

use arrow::{
    array::{Array, AsArray, BooleanArray},
    datatypes::{Date32Type, TimestampMicrosecondType},
};
use serde::{Deserialize, Serialize};

use crate::TimeSpan;

/// Each divides the next, so that a watermark seldom cuts through a rollup's bucket.
const STEPS_SECONDS: [u64; 9] = [1, 5, 15, 60, 300, 900, 3600, 6 * 3600, 24 * 3600];
/// A batch outstays its retention by up to one step, and each step empties the table's caches.
const LEAST_STEPS_IN_A_RETENTION: u64 = 24;

/// A time in microseconds since 1970, below which batches have expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RetentionWatermark(pub i64);

impl Default for RetentionWatermark {
    fn default() -> Self {
        Self::NONE
    }
}

impl RetentionWatermark {
    /// Nothing lies below it.
    pub const NONE: Self = Self(i64::MIN);

    /// No retention makes a watermark take longer steps than this.
    pub const LONGEST_STEP_MICROS: i64 = TimeSpan::MICROS_PER_DAY;

    /// Where the watermark belongs at the time `now`.
    pub fn at(now: i64, retention: Duration) -> Self {
        Self::under(now.saturating_sub(micros(retention)), retention)
    }

    /// The highest watermark that a table with this retention can have, and still keep `time`.
    pub fn under(time: i64, retention: Duration) -> Self {
        Self(time.saturating_sub(time.rem_euclid(step_micros(retention))))
    }

    /// The lowest watermark that a table with this retention can have, and not keep `time`.
    pub fn over(time: i64, retention: Duration) -> Self {
        Self(Self::under(time, retention).0.saturating_add(step_micros(retention)))
    }

    /// The highest watermark that a batch within some times can outlast, if its TTL bucket begins
    /// here. No bucket is wider than a day.
    pub fn end_of_widest_bucket(self, times: Option<TimeSpan>) -> Self {
        let end_of_day = Self::over(self.0, Duration::MAX).0 - 1;
        times.map_or(self, |times| self.max(Self(times.last.min(end_of_day))))
    }

    /// Whether a retention has it take steps of less than a day.
    pub fn takes_short_steps(retention: Duration) -> bool {
        step_micros(retention) < Self::LONGEST_STEP_MICROS
    }

    /// The time at which this watermark fell due.
    pub fn due(self, retention: Duration) -> i64 {
        self.0.saturating_add(micros(retention))
    }

    /// The times that have expired.
    pub fn times_below(self) -> TimeSpan {
        TimeSpan { last: self.0.saturating_sub(1), ..TimeSpan::ALL }
    }

    /// For each value of a `TIMESTAMP` or `DATE` column, whether it has not expired. A NULL never does.
    pub fn spares(self, times: &dyn Array) -> BooleanArray {
        let spares = |time: Option<i64>| Some(time.is_none_or(|time| self.0 <= time));
        match times.as_primitive_opt::<Date32Type>() {
            Some(days) => days.iter().map(|day| spares(day.map(TimeSpan::midnight))).collect(),
            None => times.as_primitive::<TimestampMicrosecondType>().iter().map(spares).collect(),
        }
    }

    /// Whether a batch with these times has expired. One without any never does.
    pub fn is_above(self, times: Option<TimeSpan>) -> bool {
        times.is_some_and(|times| times.last < self.0)
    }
}

fn step_micros(retention: Duration) -> i64 {
    let longest = retention.as_secs() / LEAST_STEPS_IN_A_RETENTION;
    let step = STEPS_SECONDS.into_iter().rfind(|&step| step <= longest).unwrap_or(1);
    micros(Duration::from_secs(step))
}

fn micros(duration: Duration) -> i64 {
    duration.as_micros().try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watermark_is_never_early_and_late_by_less_than_a_step() {
        for (retention, step) in [(10, 1), (3600, 60), (86_400, 3600), (35 * 86_400, 86_400)] {
            let [retention, step] = [retention, step].map(Duration::from_secs);
            for now in [-7, 0, 1_800_000_123_456_789] {
                let watermark = RetentionWatermark::at(now, retention);
                assert!((0..micros(step)).contains(&(now - watermark.due(retention))));
                assert_eq!(watermark.0 % micros(step), 0);
            }
        }
        assert_eq!(RetentionWatermark::at(-1, Duration::MAX), RetentionWatermark::NONE);
    }
}
