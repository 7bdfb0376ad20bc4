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
    /// 99 nodes in nine sites, 25 million meters behind 500,000 producers
    Regional,
    /// 999 nodes in nine sites, 250 million meters behind 5 million producers
    National,
}

/// How often each collector sends a batch, at every scale but the regional and the national.
pub const REPORT_EVERY_S: u32 = 20;

/// How large a fleet is, and the cluster and load that go with it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Size {
    /// Nodes in the cluster.
    pub nodes: usize,
    /// The sites that they lie in.
    pub sites: usize,
    /// The regions that those form.
    pub regions: usize,
    /// How many nodes of each site are gateways.
    pub gateways_a_site: usize,
    /// Producers of batches.
    pub collectors: u32,
    /// Meters that report through each collector, before any roams.
    pub meters_each: u32,
    /// The least and the largest id that a meter can have.
    pub ids: (u64, u64),
    /// How often each meter is read.
    pub read_every_s: u32,
    /// How many readings of each meter a live batch has.
    pub rounds_a_batch: u16,
    /// How the collectors are spread over districts.
    pub districts: Districts,
    /// Feeders in all; each lies within one collector.
    pub feeders: u32,
    /// How far back the history reaches.
    pub history_hours: u32,
    /// Batches from all collectors together.
    pub batches_per_s: f64,
    /// Queries of dashboards and analysts together.
    pub queries_per_s: f64,
    /// Queries for one meter.
    pub lookups_per_s: f64,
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
    /// Meters in all.
    pub fn meters(self) -> u32 {
        self.collectors * self.meters_each
    }

    /// How many readings a collector's live batch has, if none is missing.
    pub fn readings_a_batch(self) -> f64 {
        f64::from(self.meters_each) * f64::from(self.rounds_a_batch)
    }

    /// A smaller or larger fleet of like collectors.
    pub fn with_collectors(self, collectors: u32) -> Self {
        let share = f64::from(collectors) / f64::from(self.collectors);
        let feeders = (f64::from(self.feeders) * share) as u32;
        Self { collectors, feeders, batches_per_s: self.batches_per_s * share, ..self }
    }
}

impl Scale {
    /// Whether it is that of a national fleet, or of a part of one.
    pub fn has_regions(self) -> bool {
        matches!(self, Self::Regional | Self::National)
    }

    /// The numbers behind the name.
    pub fn size(self) -> Size {
        let (nodes, collectors, meters_each, feeders, history_hours, queries_per_s) = match self {
            Self::Tiny => (6, 100, 200, 2_500, 48, 30.0),
            Self::Small => (24, 2_000, 200, 50_000, 48, 300.0),
            Self::Full => (600, 20_000, 2_000, 50_000, 6, 300.0),
            Self::Deep => (3, 100, 2_000, 250, 24, 300.0),
            Self::Regional => (99, 500_000, 50, 500_000, 6, 300.0),
            Self::National => (999, 5_000_000, 50, 5_000_000, 6, 3_000.0),
        };
        let batches_per_s = f64::from(collectors) / f64::from(REPORT_EVERY_S);
        let utility = Size {
            nodes,
            sites: 3,
            regions: 1,
            gateways_a_site: 1,
            collectors,
            meters_each,
            ids: (1, 40_000_000),
            read_every_s: REPORT_EVERY_S,
            rounds_a_batch: 1,
            districts: if self == Self::Deep { Districts::Two } else { Districts::Skewed },
            feeders,
            history_hours,
            batches_per_s,
            queries_per_s,
            lookups_per_s: 0.0,
        };
        if !self.has_regions() {
            return utility;
        }
        Size {
            sites: 9,
            regions: 3,
            gateways_a_site: 2,
            ids: (10_u64.pow(13), 10_u64.pow(14) - 1),
            read_every_s: 300,
            rounds_a_batch: 3,
            batches_per_s: f64::from(collectors) / 900.0,
            lookups_per_s: f64::from(collectors / 250),
            ..utility
        }
    }
}

/// How kind the data is to an engine that would finish its groups where they are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Variant {
    /// Each meter always reports through one collector
    Plain,
    /// Some meters move to another collector
    Roaming,
    /// Batches land anywhere, so that every meter is on every node
    Scattered,
    /// Batches come from a topic keyed by meter: 2,000 meters at random, with times in milliseconds
    Kafka,
    /// The table has a primary key
    Keyed,
    /// Keyed and roaming, and 2% of the readings come again with other values
    Corrected,
    /// The topic feeds a keyed table, and 2% of its records are corrections
    KafkaCorrected,
}

impl Variant {
    /// Whether the table has a primary key.
    pub fn is_keyed(self) -> bool {
        self == Self::Keyed || self.has_corrections()
    }

    /// Whether some readings come again with other values.
    pub fn has_corrections(self) -> bool {
        matches!(self, Self::Corrected | Self::KafkaCorrected)
    }

    /// Whether the batches come from a topic, and not from collectors.
    pub fn has_topic(self) -> bool {
        matches!(self, Self::Kafka | Self::KafkaCorrected)
    }
}
