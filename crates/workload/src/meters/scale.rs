//! The sizes and variants that the benchmark defines.

use clap::ValueEnum;
use serde::Serialize;

/// A named size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Scale {
    /// 6 nodes, 20,000 meters
    Tiny,
    /// 24 nodes, 400,000 meters
    Small,
    /// 600 nodes, 40 million meters
    Full,
    /// 3 nodes, and one partition of the full scale at its true density
    Deep,
}

/// How often each collector sends a batch.
pub const REPORT_EVERY_S: u32 = 20;

/// How large a fleet is, and the cluster and load that go with it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Size {
    /// Nodes in the cluster.
    pub nodes: usize,
    /// Producers of batches.
    pub collectors: u32,
    /// Meters that report through each collector, before any roams.
    pub meters_each: u32,
    /// How the collectors are spread over districts.
    pub districts: Districts,
    /// Feeders in all; each lies within one collector.
    pub feeders: u32,
    /// How far back the history reaches.
    pub history_hours: u32,
    /// Batches from all collectors together.
    pub batches_per_s: f64,
    /// Queries of all kinds together.
    pub queries_per_s: f64,
}

/// How a fleet's collectors are spread over districts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Districts {
    /// Of 100 districts, the first has 35% of the collectors, and district k a share as 1/k.
    Skewed,
    /// Two districts have half of the collectors each.
    Two,
}

impl Size {
    /// A smaller or larger fleet of like collectors.
    pub fn with_collectors(self, collectors: u32) -> Self {
        let share = f64::from(collectors) / f64::from(self.collectors);
        let feeders = (f64::from(self.feeders) * share) as u32;
        Self { collectors, feeders, batches_per_s: self.batches_per_s * share, ..self }
    }
}

impl Scale {
    /// The numbers behind the name.
    pub fn size(self) -> Size {
        let (nodes, collectors, meters_each, feeders, history_hours, queries_per_s) = match self {
            Self::Tiny => (6, 100, 200, 2_500, 48, 30.0),
            Self::Small => (24, 2_000, 200, 50_000, 48, 300.0),
            Self::Full => (600, 20_000, 2_000, 50_000, 6, 300.0),
            Self::Deep => (3, 100, 2_000, 250, 24, 300.0),
        };
        let batches_per_s = f64::from(collectors) / f64::from(REPORT_EVERY_S);
        Size {
            nodes,
            collectors,
            meters_each,
            districts: if self == Self::Deep { Districts::Two } else { Districts::Skewed },
            feeders,
            history_hours,
            batches_per_s,
            queries_per_s,
        }
    }
}

/// How kind the data is to an engine that would finish its groups where they are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Variant {
    /// Each meter always reports through one collector
    Plain,
    /// Some meters move to another collector
    Roaming,
    /// Batches land anywhere, so that every meter is on every node
    Scattered,
}
