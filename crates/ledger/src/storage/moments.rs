//! Which snapshot held at which time, so that a look back can name a time.
//!
//! The times are those of the voters' wall clocks, since that is what a user means. Clocks that were
//! wrong for a while have shown some times twice, and such a time names no snapshot.

use chrono::{DateTime, SecondsFormat};
use tallyfold_model::{Code, Error, Result, Snapshot};

use super::{View, decode, keys};
use crate::rules::Moment;

/// The snapshot for a time has held at most so long before it.
const PRECISION_MICROS: i64 = 60_000_000;

impl View {
    /// The newest snapshot that is known to have held in the minute up to a time.
    pub fn snapshot_at(&self, micros: i64) -> Result<Snapshot> {
        let (start, end) = (micros.saturating_sub(PRECISION_MICROS), micros.saturating_add(1));
        let moments = self.moments(start, end).collect::<Result<Vec<_>>>()?;
        let refusal =
            |why| Err(Error::new(Code::Expired, format!("as_of {}: {why}", spelled(micros))));
        let Some(last) = moments.last() else {
            let nearest =
                [self.moments(i64::MIN, start).next_back(), self.moments(end, i64::MAX).next()];
            let nearest = nearest.into_iter().flatten().map(|moment| {
                moment.map(|it| format!("; {} held at {}", it.snapshot, spelled(it.wall_micros)))
            });
            let nearest = nearest.collect::<Result<String>>()?;
            return refusal(format!("no snapshot was noted in the minute before{nearest}"));
        };
        let is_of_another_time = |it: &Moment| {
            it.steady_micros.abs_diff(last.steady_micros) > 2 * PRECISION_MICROS as u64
        };
        match moments.iter().find(|it| is_of_another_time(it)) {
            None => Ok(last.snapshot),
            Some(Moment { snapshot, .. }) => refusal(format!(
                "the clocks have shown that time twice, at snapshots {snapshot} and {}",
                last.snapshot
            )),
        }
    }

    fn moments(&self, start: i64, end: i64) -> impl DoubleEndedIterator<Item = Result<Moment>> {
        let pairs = (start < end).then(|| self.index.range(keys::moment(start)..keys::moment(end)));
        pairs.into_iter().flatten().map(|pair| decode(&pair?.1))
    }
}

fn spelled(micros: i64) -> String {
    let time = DateTime::from_timestamp_micros(micros).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::AutoSi, true)
}
