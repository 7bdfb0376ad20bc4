//! What each fault cost the clients. These are figures to read; the promises are checked elsewhere.

use std::{fmt, ops::Range, time::Duration};

use serde::Serialize;
use tallyfold_client::Failure;

use super::overload::Overload;
use crate::faults::{
    Verdict, check,
    history::{Call, History, Moment, Visit, replies},
};

/// The outcome of a run.
#[derive(Serialize)]
pub struct Report {
    pub faults: Vec<Cost>,
    pub overload: Option<Overload>,
    pub verdict: Verdict,
}

/// One fault's effect.
#[derive(Serialize)]
pub struct Cost {
    name: String,
    before: Service,
    during: Service,
    /// From when it was undone until the next.
    after: Service,
    /// The longest wait during the fault, at the nodes that it did not strike.
    elsewhere_ms: u128,
    /// How many requests failed there. Producers that follow their hints send to a struck worker too.
    failed_elsewhere: usize,
    /// How many elections the ledger held until the cluster was healthy.
    elections: Option<u64>,
    /// The longest time with no batch acknowledged, or with no query answered.
    stall_ms: u128,
    /// From when it was undone until the cluster was healthy, if it ever was.
    recovery_ms: Option<u128>,
}

/// The requests that patient clients made in some stretch of time.
#[derive(Serialize)]
struct Service {
    requests: usize,
    failed: usize,
    p99_ms: u128,
    longest_ms: u128,
}

impl Report {
    pub fn of(history: &History, overload: Option<Overload>) -> Self {
        let mut calm_since = Moment { order: 0, micros: 0 };
        let mut faults = Vec::new();
        for (at, fault) in history.faults.iter().enumerate() {
            let next = history.faults.get(at + 1).map_or(Moment::NEVER, |next| next.began);
            let span = fault.began..fault.healed;
            let saved = replies(&history.saves).map(|(call, _)| call.visit.end);
            let answered = replies(&history.asks).map(|(call, _)| call.visit.end);
            let overlaps = |visit: &Visit| fault.began < visit.end && visit.start < fault.ended;
            let elsewhere = Service::of(history, |visit| {
                overlaps(visit) && !fault.victims.contains(&visit.gateway)
            });
            faults.push(Cost {
                name: fault.name.clone(),
                before: Service::of(history, |visit| {
                    calm_since < visit.start && visit.end < fault.began
                }),
                during: Service::of(history, overlaps),
                after: Service::of(history, |visit| fault.ended < visit.start && visit.end < next),
                elsewhere_ms: elsewhere.longest_ms,
                failed_elsewhere: elsewhere.failed,
                elections: fault.elections,
                stall_ms: longest_gap(saved, &span).max(longest_gap(answered, &span)).as_millis(),
                recovery_ms: (fault.healed != Moment::NEVER)
                    .then(|| fault.healed.since(fault.ended).as_millis()),
            });
            calm_since = fault.healed;
        }
        Self { faults, overload, verdict: check(history) }
    }
}

fn longest_gap(in_order: impl Iterator<Item = Moment>, span: &Range<Moment>) -> Duration {
    let within = in_order.filter(|moment| span.contains(moment));
    let moments: Vec<_> = [span.start].into_iter().chain(within).collect();
    moments.windows(2).map(|pair| pair[1].since(pair[0])).max().unwrap_or_default()
}

impl Service {
    fn of(history: &History, counts: impl Fn(&Visit) -> bool) -> Self {
        fn outcome<Sent, Got>(call: &Call<Sent, Got>) -> (Visit, bool) {
            (call.visit, call.got.as_ref().is_err_and(Failure::is_retryable))
        }

        let all = history.saves.iter().map(outcome).chain(history.asks.iter().map(outcome));
        let within = all.filter(|(visit, _)| !visit.hasty && counts(visit));
        let mut waits = Vec::new();
        let mut failed = 0;
        for (visit, has_failed) in within {
            waits.push(visit.end.since(visit.start).as_millis());
            failed += usize::from(has_failed);
        }
        waits.sort_unstable();
        let p99_ms = waits.get(waits.len() * 99 / 100).copied().unwrap_or(0);
        Self { requests: waits.len(), failed, p99_ms, longest_ms: waits.pop().unwrap_or(0) }
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let failed = format!("{}/{}", self.failed, self.requests);
        write!(f, "{failed:>9} {:>6} {:>6} |", self.p99_ms, self.longest_ms)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heads = "   failed    p99    max |".repeat(3);
        writeln!(f, "{:26} |{:^24}|{:^24}|{:^24}|", "times in ms", "before", "during", "after")?;
        writeln!(
            f,
            "{:26} |{heads}  stall  recovery  elsewhere  failed there  elections",
            "fault"
        )?;
        for cost in &self.faults {
            let Cost { name, before, during, after, stall_ms, elsewhere_ms, .. } = cost;
            let recovery = cost.recovery_ms.map_or("never".into(), |ms| ms.to_string());
            let elections = cost.elections.map_or("?".into(), |count| count.to_string());
            write!(f, "{name:26} |{before}{during}{after} {stall_ms:>6} {recovery:>9}")?;
            writeln!(f, " {elsewhere_ms:>10} {:>13} {elections:>10}", cost.failed_elsewhere)?;
        }
        if let Some(overload) = &self.overload {
            writeln!(f, "{overload}")?;
        }
        write!(f, "{}", self.verdict)
    }
}
