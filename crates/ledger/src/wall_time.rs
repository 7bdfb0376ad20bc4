//! The time that the voters' wall clocks show, by which snapshots are [stamped](crate::rules::Stamp).
//!
//! Retention may go by a clock that is behind, but a look back is wrong with an error in either direction. So this
//! time is that of a majority, or else unknown. All clocks here are given as their *leads* over this machine's uptime.

use std::ops::RangeInclusive;

use parking_lot::Mutex;
use tallyfold_host::Host;

use crate::rules::Moment;

/// Clocks that are no further apart are taken to agree.
const AGREEMENT_MICROS: i64 = 1_000_000;

/// The lead of a voter's clock, which is known only to within the round trip of the question.
pub(crate) type Reading = RangeInclusive<i64>;

/// The voters' lead at the last poll that settled it, and the uptime then. This machine's own clock may be wrong or jump.
#[derive(Default)]
pub(crate) struct WallTime(Mutex<Option<(i64, i64)>>);

impl WallTime {
    /// The time now, unless that poll is too old to tell it.
    pub fn now(&self, host: &Host) -> Option<i64> {
        let (lead_micros, polled_micros) = (*self.0.lock())?;
        let uptime_micros = host.uptime().micros;
        (uptime_micros - polled_micros <= Moment::PRECISION_MICROS)
            .then(|| uptime_micros.saturating_add(lead_micros))
    }

    /// Takes the readings of a poll, and gives the voters' lead if they settle it.
    pub fn settle(
        &self,
        host: &Host,
        readings: &[Reading],
        voters: usize,
        expected_micros: Option<i64>,
    ) -> Option<i64> {
        let agreed = agreed(readings, voters, expected_micros)?;
        let (own_micros, uptime_micros) = (host.wall_clock_micros(), host.uptime().micros);
        // This machine's clock is the more precise as long as it agrees.
        let lead_micros =
            own_micros.saturating_sub(uptime_micros).clamp(*agreed.start(), *agreed.end());
        *self.0.lock() = Some((lead_micros, uptime_micros));
        Some(lead_micros)
    }
}

/// Where the lead of most voters lies, whatever the clocks of the silent ones show.
///
/// If those that answer are split, the clock is right that has kept pace with the steady time since the last moment.
/// Its lead is the expected one.
fn agreed(readings: &[Reading], voters: usize, expected_micros: Option<i64>) -> Option<Reading> {
    let mut starts = Vec::from_iter(readings.iter().map(|it| *it.start()));
    let mut ends = Vec::from_iter(readings.iter().map(|it| *it.end()));
    starts.sort_unstable_by(|a, b| b.cmp(a));
    ends.sort_unstable();
    let (earliest, latest) = (*starts.get(voters / 2)?, *ends.get(voters / 2)?);
    let possible = readings.iter().map(|it| earliest.max(*it.start())..=latest.min(*it.end()));
    let in_step = expected_micros.and_then(|expected| {
        let distance = |it: &Reading| expected.abs_diff(expected.clamp(*it.start(), *it.end()));
        let nearest = possible.filter(|it| !it.is_empty()).min_by_key(distance)?;
        (distance(&nearest) <= AGREEMENT_MICROS as u64).then_some(nearest)
    });
    let is_narrow = (0..=AGREEMENT_MICROS).contains(&latest.saturating_sub(earliest));
    in_step.or(is_narrow.then_some(earliest..=latest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_minority_of_clocks_decides_the_time() {
        let of = |seconds: &[i64], voters, expected_s: Option<i64>| {
            let readings = Vec::from_iter(seconds.iter().map(|it| it * 1_000_000..=it * 1_000_000));
            let agreed = agreed(&readings, voters, expected_s.map(|it| it * 1_000_000));
            agreed.map(|it| it.start() / 1_000_000)
        };
        for wrong in [-45, 45] {
            assert_eq!(of(&[0, wrong, 0], 3, Some(wrong)), Some(0));
            assert_eq!(of(&[0, 0], 3, Some(wrong)), Some(0));
            assert_eq!(of(&[wrong, 0], 3, Some(0)), Some(0));
            assert_eq!(of(&[wrong, wrong, 0, 0], 6, Some(0)), Some(0));
            assert_eq!(of(&[wrong, 0], 3, Some(-600)), None);
            assert_eq!(of(&[wrong, 0], 3, None), None);
            assert_eq!(of(&[wrong], 3, Some(wrong)), None);
        }
    }
}
