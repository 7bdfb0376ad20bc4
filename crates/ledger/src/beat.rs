//! The rhythm of group commit, as those see it who time their own messages by it.
//!
//! A commit that reaches a gateway early only waits there. So its sender may as well keep it, and the
//! copies before it, until the last moment: all that it has gathered by then shares packets and syncs.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The moments at which a replica's ticks leave, while requests crowd.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beat {
    at: Instant,
    period: Duration,
}

/// A [`Beat`] as it is told to another node, which has another clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RelativeBeat {
    next_in_ms: u32,
    period_ms: u32,
}

impl Beat {
    /// One that is struck at this moment, and so often before and after.
    pub fn new(at: Instant, period: Duration) -> Self {
        Self { at, period }
    }

    /// The time from one stroke to the next.
    pub fn period(self) -> Duration {
        self.period
    }

    /// The same beat, struck so much sooner.
    pub fn earlier_by(self, lead: Duration) -> Self {
        Self { at: self.at.checked_sub(lead).unwrap_or(self.at), ..self }
    }

    /// The first stroke after a moment.
    pub fn first_after(self, moment: Instant) -> Instant {
        let signed_ns =
            (self.at - moment).as_nanos() as i128 - (moment - self.at).as_nanos() as i128;
        let ahead_ns = (signed_ns - 1).checked_rem_euclid(self.period.as_nanos() as i128);
        moment + Duration::from_nanos(ahead_ns.map_or(0, |ns| ns as u64 + 1))
    }

    /// The beat as seen from a moment that the other node knows too.
    pub fn relative_to(self, moment: Instant) -> RelativeBeat {
        let next_in_ms = (self.first_after(moment) - moment).as_millis() as u32;
        RelativeBeat { next_in_ms, period_ms: self.period.as_millis() as u32 }
    }
}

impl RelativeBeat {
    /// The beat, if it was seen from this moment.
    pub fn seen_from(self, moment: Instant) -> Beat {
        let [next_in, period] =
            [self.next_in_ms, self.period_ms].map(|ms| Duration::from_millis(ms.into()));
        Beat::new(moment + next_in, period)
    }
}

/// What a commit's sender knows of its urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrival {
    /// It may wait for the beat, and has been kept for it so long. The unit is coarse, since each
    /// commit carries it.
    Kept {
        /// Hundredths of a second.
        centiseconds: u8,
    },
    /// Its producer sends nothing more until it has the answer.
    Awaited,
    /// The same, but its producer pauses after each answer, and so loses little by a short beat.
    Paced,
}

tokio::task_local! {
    static ARRIVAL: Arrival;
}

impl Arrival {
    /// That of a commit which has been kept for the beat so long.
    pub fn kept_for(time: Duration) -> Self {
        Self::Kept { centiseconds: u8::try_from(time.as_millis() / 10).unwrap_or(u8::MAX) }
    }

    /// Runs work whose commits have arrived in this way.
    pub fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        ARRIVAL.scope(self, work)
    }

    /// That of the innermost [scope](Self::scope), or else of a request that has just come.
    pub(crate) fn current() -> Self {
        ARRIVAL.try_with(|it| *it).unwrap_or(Self::kept_for(Duration::ZERO))
    }

    /// How long it has been kept, unless it must not wait at all.
    pub(crate) fn kept(self) -> Option<Duration> {
        match self {
            Self::Kept { centiseconds } => Some(Duration::from_millis(10) * centiseconds.into()),
            Self::Paced => Some(Duration::ZERO),
            Self::Awaited => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_beat_is_struck_before_and_after_its_moment_and_survives_the_wire() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        let beat = Beat::new(at(530), Duration::from_millis(100));
        assert_eq!(
            [0, 29, 30, 1000].map(|ms| beat.first_after(at(ms))),
            [30, 30, 130, 1030].map(at)
        );
        let heard = beat.relative_to(at(1000)).seen_from(at(1005));
        assert_eq!(heard.earlier_by(Duration::from_millis(50)).first_after(at(0)), at(85));
        assert_eq!(Beat::new(at(7), Duration::ZERO).first_after(at(3)), at(3));
    }
}
