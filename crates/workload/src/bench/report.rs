//! What a run found, as it goes into JSON, and whether it counts.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::check::Findings;
use super::latency::Latencies;
use super::outages::Outage;
use super::query::Kind;
use super::target::Storage;
use super::usage::Usage;
use super::{Args, Phase};
use crate::meters::{Sent, Size};

/// Everything.
#[derive(Debug, Serialize)]
pub struct Report {
    pub options: Args,
    pub size: Size,
    pub history: History,
    pub first_askings: Vec<ColdQuery>,
    pub phases: Vec<Measured>,
    pub outages: Vec<Outage>,
    pub storage: Storage,
    pub check: Findings,
    pub check_seconds: f64,
    pub notes: Vec<String>,
}

/// The loading of the history.
#[derive(Debug, Serialize, Deserialize)]
pub struct History {
    pub batches: usize,
    pub rows: u64,
    pub seconds: f64,
}

impl History {
    pub fn of(batches: &[Sent], took: Duration) -> Self {
        let rows = batches.iter().map(|sent| sent.rows).sum();
        Self { batches: batches.len(), rows, seconds: took.as_secs_f64() }
    }

    /// The whole, of which several processes have each loaded a share at the same time.
    pub fn of_all(shares: Vec<Self>) -> Self {
        Self {
            batches: shares.iter().map(|share| share.batches).sum(),
            rows: shares.iter().map(|share| share.rows).sum(),
            seconds: shares.iter().map(|share| share.seconds).fold(0.0, f64::max),
        }
    }
}

/// A query that the cluster had not seen.
#[derive(Debug, Serialize)]
pub struct ColdQuery {
    pub kind: Kind,
    pub sql: String,
    /// The live hour has one reading of each meter in its first half, and two in its second.
    pub minute_of_hour: i64,
    /// All that passed between nodes until the answer, less `idle_bytes`.
    pub bytes: f64,
    /// What an idle cluster sends in that time.
    pub idle_bytes: f64,
    /// As the nodes count it, without headers.
    pub query_payload_bytes: f64,
    /// The payload of the node that received the most.
    pub most_received_bytes: f64,
    pub elapsed_ms: f64,
    pub failure: Option<String>,
}

/// A phase, or one step towards a peak.
#[derive(Debug, Serialize)]
pub struct Measured {
    pub phase: Phase,
    /// In a step towards a peak.
    pub clients: Option<usize>,
    pub began_unix_s: f64,
    /// What was carried, which may be less than was due.
    pub readings_per_s: f64,
    pub queries_per_s: f64,
    /// If any readings were saved.
    pub a_reading: Option<ReadingCost>,
    pub usage: Usage,
    pub latency: Latencies,
    /// For each second from `began_unix_s`.
    pub timeline: Vec<Latencies>,
}

impl Measured {
    /// The rate that a peak phase is after.
    pub fn peak_per_s(&self) -> f64 {
        if self.phase == Phase::PeakIngest { self.readings_per_s } else { self.queries_per_s }
    }
}

/// All that a phase used, divided by the readings that it saved.
#[derive(Debug, Serialize)]
pub struct ReadingCost {
    /// All bytes between nodes.
    pub bytes: f64,
    /// The payload of one copy.
    pub copy_bytes: f64,
    /// The least that a copy could take at that hour, if it is known.
    pub entropy_bytes: Option<f64>,
    /// The least that all bytes could be: each copy at the entropy, and nothing else.
    pub floor_bytes: Option<f64>,
    /// Of all nodes together.
    pub cpu_us: f64,
}

impl ReadingCost {
    /// A batch arrives at one of its three replicas, and must cross the network to the others.
    const COPIES: f64 = 2.0;

    pub fn of(usage: &Usage, readings_per_s: f64, entropy_bytes: Option<f64>) -> Option<Self> {
        let copied_per_s = usage.payload_bytes_per_s.get("copy").copied().unwrap_or(0.0);
        (readings_per_s > 0.0).then(|| Self {
            bytes: usage.bytes_per_s / readings_per_s,
            copy_bytes: copied_per_s / Self::COPIES / readings_per_s,
            entropy_bytes,
            floor_bytes: entropy_bytes.map(|bytes| Self::COPIES * bytes),
            cpu_us: usage.cores.total / readings_per_s * 1e6,
        })
    }
}

/// The number that matters, and whether it may be quoted.
#[derive(Debug, Serialize)]
pub struct Verdict {
    /// Of the phase `everything`, if it was run.
    pub megabytes_per_s: Option<f64>,
    pub counts: bool,
    /// Why not.
    pub objections: Vec<String>,
}

impl Report {
    /// The last time that a phase was measured.
    pub fn last(&self, phase: Phase) -> Option<&Measured> {
        self.phases.iter().rfind(|measured| measured.phase == phase)
    }

    pub fn verdict(&self) -> Verdict {
        let mut objections = self.check.broken.clone();
        for ColdQuery { kind, failure, .. } in &self.first_askings {
            objections.extend(failure.iter().map(|why| format!("{kind:?} first asked: {why}")));
        }
        objections.extend(self.outages.iter().flat_map(|outage| outage.misses.clone()));
        let shape = |size: Size| (size.nodes, size.regions);
        if !self.options.is_standard_load() || shape(self.size) != shape(self.options.scale.size())
        {
            objections.push("the load or the number of nodes or regions is not the scale's".into());
        }
        if self.options.fault_run.round_trip_ms > 0 {
            objections.push("relays stood between the nodes, so only its times are true".into());
        }

        let main = self.last(Phase::Everything);
        match main {
            None => objections.push("the phase `everything` was not run".into()),
            Some(Measured { latency, usage, .. }) => {
                objections.extend(latency.shortfalls());
                if usage.nodes_unheard > 0 {
                    objections.push(format!("{} nodes gave no counters", usage.nodes_unheard));
                } else if !usage.counters_agree() {
                    objections.push("the nodes' counters do not bear out the kernel's".into());
                }
            }
        }
        let catching_up = self.last(Phase::CatchUp).into_iter();
        let shortfalls = catching_up.flat_map(|it| it.latency.shortfalls());
        objections.extend(shortfalls.map(|it| format!("in the phase `catch-up`, {it}")));
        let megabytes_per_s = main.map(|main| main.usage.bytes_per_s / 1e6);
        Verdict { megabytes_per_s, counts: objections.is_empty(), objections }
    }
}
