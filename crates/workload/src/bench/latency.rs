//! How long requests took, counted from when each was due and not from when it left: a cluster
//! that falls behind cannot hide the queue that it causes.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};
use tokio::time::Instant;

use super::query::Kind;

/// The kinds of request that are timed apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Request {
    Write,
    Backfill,
    CatchUp,
    Replace,
    Query(Kind),
}

impl Request {
    /// The most that its p99 may be.
    fn limit_ms(self) -> f64 {
        if self == Self::Query(Kind::Q5) { 2_000.0 } else { 250.0 }
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Write => f.write_str("write"),
            Self::Backfill => f.write_str("backfill"),
            Self::CatchUp => f.write_str("catch-up"),
            Self::Replace => f.write_str("replace"),
            Self::Query(kind) => write!(f, "{kind:?}"),
        }
    }
}

/// One request. Between processes, its times are [`Duration`]s since the start of a phase.
#[derive(Debug, Serialize, Deserialize)]
pub struct Timing<Time = Instant> {
    pub request: Request,
    pub due: Time,
    pub ended: Time,
    /// The readings saved, which for a query are none; or why it failed.
    pub outcome: Result<u64, String>,
    pub retries: u32,
    /// Of the node that it went to first, if that is known.
    pub first_port: Option<u16>,
}

impl Timing {
    pub fn since(self, start: Instant) -> Timing<Duration> {
        let Self { request, due, ended, outcome, retries, first_port } = self;
        Timing { request, due: due - start, ended: ended - start, outcome, retries, first_port }
    }
}

impl Timing<Duration> {
    pub fn after(self, start: Instant) -> Timing {
        let Self { request, due, ended, outcome, retries, first_port } = self;
        Timing { request, due: start + due, ended: start + ended, outcome, retries, first_port }
    }
}

/// The requests of one kind that were due in some period. A failure counts for as long as it took.
#[derive(Clone, Debug, Serialize)]
pub struct Latency {
    pub due: usize,
    pub failed: usize,
    pub retried: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_failure: Option<String>,
}

/// The latency of each kind of request.
#[derive(Clone, Debug, Default)]
pub struct Latencies(pub BTreeMap<Request, Latency>);

impl Serialize for Latencies {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer
            .collect_map(self.0.iter().map(|(request, latency)| (request.to_string(), latency)))
    }
}

impl Latencies {
    pub fn of<'a>(timings: impl IntoIterator<Item = &'a Timing>) -> Self {
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for timing in timings {
            kinds.entry(timing.request).or_default().push(timing);
        }
        Self(kinds.into_iter().map(|(request, all)| (request, Latency::of(all))).collect())
    }

    /// One for each second of `period`, by when the requests were due.
    pub fn timeline(timings: &[Timing], period: &Range<Instant>) -> Vec<Self> {
        let length_s = (period.end - period.start).as_secs_f64().ceil() as usize;
        let mut seconds = vec![Vec::new(); length_s];
        for timing in timings.iter().filter(|timing| period.contains(&timing.due)) {
            seconds[(timing.due - period.start).as_secs() as usize].push(timing);
        }
        seconds.into_iter().map(Self::of).collect()
    }

    /// Each failure and each limit that was not kept.
    pub fn shortfalls(&self) -> Vec<String> {
        let mut shortfalls = Vec::new();
        for (request, Latency { due, failed, p99_ms, first_failure, .. }) in &self.0 {
            let limit_ms = request.limit_ms();
            if let Some(first) = first_failure {
                shortfalls.push(format!("{request}: {failed} of {due} failed; the first: {first}"));
            } else if *p99_ms > limit_ms {
                shortfalls.push(format!("{request}: p99 is {p99_ms:.0} ms, over {limit_ms} ms"));
            }
        }
        shortfalls
    }
}

impl Latency {
    fn of(mut timings: Vec<&Timing>) -> Self {
        let mut failures = timings.iter().filter_map(|timing| timing.outcome.as_ref().err());
        let (failed, first_failure) = (failures.clone().count(), failures.next().cloned());
        timings.sort_by_key(|timing| timing.ended - timing.due);
        let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| {
            let timing = timings[(timings.len() * percent).div_ceil(100) - 1];
            (timing.ended - timing.due).as_micros() as f64 / 1e3
        });
        let retried = timings.iter().filter(|timing| timing.retries > 0).count();
        Self { due: timings.len(), failed, retried, p50_ms, p99_ms, max_ms, first_failure }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_shows_in_its_own_second_and_breaks_the_limit() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let timing = |n: u64| {
            let (due, took_ms) =
                (start + ms(n * 10), if (150..153).contains(&n) { 900 } else { 5 });
            Timing {
                request: Request::Write,
                due,
                ended: due + ms(took_ms),
                outcome: Ok(1),
                retries: 0,
                first_port: None,
            }
        };
        let timings: Vec<_> = (0..200).map(timing).collect();
        let timeline = Latencies::timeline(&timings, &(start..start + ms(2_000)));
        let figures = timeline.iter().map(|s| &s.0[&Request::Write]).map(|l| (l.p50_ms, l.p99_ms));
        assert_eq!(figures.collect::<Vec<_>>(), [(5.0, 5.0), (5.0, 900.0)]);
        assert_eq!(Latencies::of(&timings).shortfalls(), ["write: p99 is 900 ms, over 250 ms"]);
    }
}
