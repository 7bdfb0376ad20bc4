//! The command line of `tallyfold bench`.

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{ValueEnum, value_parser};
use serde::Serialize;
use serde_json::json;
use tallyfold_client::{Client, Credentials, Gateways};

use super::dashboard::Protocol;
use super::groups::Trial;
use super::query::Mix;
use crate::cluster::Spec;
use crate::meters::{Fleet, Recording, Scale, Size, Variant};

/// Runs the Brightwater benchmark, and checks its answers.
#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct Args {
    /// The size of the cluster, the data and the load
    #[arg(long, default_value = "tiny")]
    pub scale: Scale,
    /// How the meters behave [default: plain, or corrected at the scales regional and national]
    #[arg(long, default_value = "plain", hide_default_value = true)]
    #[arg(default_value_ifs = REGIONAL_SCALES.map(|scale| ("scale", scale, "corrected")))]
    pub variant: Variant,
    /// Replay real readings: a CSV file with the columns meter_id and kwh, each meter's in the order of time
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["faults", "differential", "groups", "greedy", "web_log", "crowds"])]
    pub values: Option<PathBuf>,
    /// Decides the data and the queries [default: a new one each time]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// What to measure, in order
    #[arg(long, value_delimiter = ',', default_value = "first,idle,ingest,rollup,everything")]
    pub phases: Vec<Phase>,
    /// How long each phase under load is measured [default: 40], or each fault lasts [default: 3, or 5 with --differential]
    #[arg(long, value_parser = value_parser!(u64).range(1..=86_400))]
    pub seconds: Option<u64>,
    /// How long its load runs before that
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(..=86_400))]
    pub warm_up_seconds: u64,
    /// Also write the report as JSON, with the latency of every second
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,

    /// Instead of the scale's, with readings and feeders in proportion
    #[arg(long, help_heading = LOAD, value_parser = value_parser!(u32).range(2..=5_000_000))]
    pub collectors: Option<u32>,
    /// Meters of each collector, instead of the scale's
    #[arg(long, help_heading = LOAD, value_parser = value_parser!(u32).range(50..=2_000))]
    pub meters_each: Option<u32>,
    /// Instead of the scale's
    #[arg(long, help_heading = LOAD)]
    pub readings_per_s: Option<NonZeroU32>,
    /// Instead of the scale's
    #[arg(long, help_heading = LOAD)]
    pub queries_per_s: Option<NonZeroU32>,
    /// Queries for one meter, instead of the scale's
    #[arg(long, help_heading = LOAD)]
    pub lookups_per_s: Option<u32>,
    /// Instead of 1% of the queries, or one a minute in a national fleet and at the full scale on one machine
    #[arg(long, help_heading = LOAD)]
    pub ad_hoc_per_minute: Option<u32>,
    /// Instead of the scale's
    #[arg(long, help_heading = LOAD, value_parser = value_parser!(u32).range(1..=24 * 365))]
    pub history_hours: Option<u32>,
    /// Make another district the hot one this often
    #[arg(long, help_heading = LOAD, value_name = "SECONDS")]
    pub hot_spot_moves: Option<NonZeroU32>,
    /// Instead of 2, in the variant `corrected`
    #[arg(long, help_heading = LOAD, value_name = "PERCENT", value_parser = value_parser!(u32).range(1..=30))]
    pub corrected_percent: Option<u32>,
    /// Have all of that variant's corrections hit the hot district
    #[arg(long, help_heading = LOAD)]
    pub hot_corrections: bool,
    /// In the phase `everything`, also replace this share of the batches, some time after they were saved
    #[arg(long, help_heading = LOAD, value_name = "PERCENT", value_parser = value_parser!(u32).range(1..=100))]
    pub replaced_percent: Option<u32>,
    /// How old their readings are by then
    #[arg(long, help_heading = LOAD, default_value_t = 24, requires = "replaced_percent")]
    pub replaced_after_hours: u16,
    /// Forbid the load's queries to use what earlier ones left in any cache
    #[arg(long, help_heading = LOAD)]
    pub no_cache: bool,
    /// What the dashboards of a peak speak
    #[arg(long, help_heading = LOAD, default_value = "http")]
    pub protocol: Protocol,
    /// The clients at each step towards a peak [default: twice as many while that gains]
    #[arg(long, help_heading = LOAD, value_delimiter = ',', value_name = "COUNTS")]
    pub clients: Vec<usize>,
    /// Send every batch to the gateways in turn, and not to the home that the cluster names
    #[arg(long, help_heading = LOAD)]
    pub ignore_hints: bool,
    /// How long the load waits for each attempt at a request
    #[arg(long, help_heading = LOAD, default_value_t = 10_000)]
    pub timeout_ms: u32,

    /// Instead of the scale's
    #[arg(long, help_heading = CLUSTER)]
    pub nodes: Option<usize>,
    /// A new folder for the cluster, deleted at the end [default: a temporary one]
    #[arg(long, help_heading = CLUSTER)]
    pub dir: Option<PathBuf>,
    /// The first of its ports [default: any free range]
    #[arg(long, help_heading = CLUSTER)]
    pub base_port: Option<u16>,
    /// The `tallyfold` binary that runs its nodes [default: this one]
    #[arg(long, help_heading = CLUSTER, value_name = "FILE")]
    pub binary: Option<PathBuf>,
    /// A setting for each of its nodes
    #[arg(long, help_heading = CLUSTER, value_name = "NAME=VALUE")]
    pub set: Vec<String>,
    /// Start it with TLS and tokens
    #[arg(long, help_heading = CLUSTER)]
    pub secure: bool,
    /// Start none, but use the one that `cluster up` runs in this folder
    #[arg(long, help_heading = CLUSTER, value_name = "DIR", group = "running", conflicts_with_all = STARTING)]
    pub cluster: Option<PathBuf>,
    /// Start none, but use these gateways of a cluster on other machines
    #[arg(long, help_heading = CLUSTER, value_name = "URL", value_delimiter = ',')]
    #[arg(requires = "node_urls", group = "running", conflicts_with_all = STARTING)]
    pub gateways: Vec<String>,
    /// The HTTP address of each node of that cluster, gateways included, for its counters
    #[arg(long, help_heading = CLUSTER, value_name = "URL", value_delimiter = ',')]
    #[arg(requires = "gateways")]
    pub node_urls: Vec<String>,
    /// For a secure cluster on other machines.
    #[command(flatten, next_help_heading = CLUSTER)]
    #[serde(skip)]
    pub credentials: Credentials,
    /// The table to create
    #[arg(long, help_heading = CLUSTER, default_value = "readings")]
    pub table: String,

    /// The options of a run that several processes share.
    #[command(flatten, next_help_heading = TEAM)]
    #[serde(skip)]
    pub team: super::team::Args,

    /// The options of the deep scale.
    #[command(flatten, next_help_heading = DEEP)]
    pub deep: super::deep::Args,
    /// Instead of the benchmark, take one partition through so many months, with a ten-year view of each meter's days
    #[arg(long, help_heading = DEEP, value_parser = value_parser!(u32).range(1..=240))]
    #[arg(conflicts_with_all = ["scale", "cluster", "gateways", "phases", "faults", "groups", "web_log"])]
    pub months: Option<u32>,
    /// Instead of the benchmark, scan a web log of so many rows, which has no series
    #[arg(long, help_heading = DEEP, value_name = "ROWS")]
    #[arg(num_args = 0..=1, default_missing_value = "40000000")]
    #[arg(conflicts_with_all = ["scale", "cluster", "gateways", "phases", "faults", "groups"])]
    pub web_log: Option<NonZeroU32>,
    /// Instead of the benchmark, have crowds ask nearly the same of a live web log: all, or these
    #[arg(long, help_heading = DEEP, value_name = "NAMES", value_delimiter = ',')]
    #[arg(num_args = 0..=1, default_missing_value = "")]
    #[arg(conflicts_with_all = ["scale", "cluster", "gateways", "phases", "faults", "groups", "web_log"])]
    pub crowds: Option<Vec<String>>,

    /// Instead of the benchmark, ask queries that have very many groups
    #[arg(long, help_heading = GROUPS, conflicts_with_all = ["cluster", "gateways", "phases", "faults"])]
    pub groups: Option<Trial>,
    /// Make that trial so many times smaller
    #[arg(long, help_heading = GROUPS, default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    pub shrink: u64,

    /// Instead of the benchmark, look for statements that harm a node: the known ones, and so many more
    #[arg(long, help_heading = GREEDY, value_name = "COUNT")]
    #[arg(conflicts_with_all = ["cluster", "gateways", "phases", "faults", "groups"])]
    pub greedy: Option<u64>,

    /// Instead of the benchmark, break the cluster in one way after another and check each promise
    #[arg(long, help_heading = FAULTS, conflicts_with_all = ["cluster", "gateways", "phases"])]
    #[arg(group = "breaking")]
    pub faults: bool,
    /// Instead of the benchmark, ask families of nearly identical queries for so long, with faults between, and recompute each answer
    #[arg(long, help_heading = FAULTS, value_name = "SECONDS", group = "breaking")]
    #[arg(conflicts_with_all = ["cluster", "gateways", "phases", "groups", "greedy", "web_log", "secure"])]
    pub differential: Option<u64>,
    /// Leave the faults out of that
    #[arg(long, help_heading = FAULTS, requires = "differential", conflicts_with = "only")]
    pub calm: bool,
    /// Which faults.
    #[command(flatten, next_help_heading = FAULTS)]
    #[serde(skip)]
    pub fault_run: crate::faults::Args,
}

const REGIONAL_SCALES: [&str; 2] = ["regional", "national"];
const LOAD: &str = "Another load";
const CLUSTER: &str = "The cluster";
const TEAM: &str = "Clients on several machines";
const DEEP: &str = "The deep scale and the web log";
const GROUPS: &str = "Many groups";
const GREEDY: &str = "Greedy statements";
const FAULTS: &str = "The fault run";
const STARTING: [&str; 6] = ["nodes", "dir", "base_port", "binary", "set", "secure"];

/// Something to measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// Each kind of query once, at rest and with no help from a cache
    First,
    /// No load
    Idle,
    /// Readings, with no rollup declared
    Ingest,
    /// Readings, with the rollup
    Rollup,
    /// Everything but the lookups, whose cost is then the difference
    Dashboards,
    /// Readings and queries: the benchmark's main figure
    Everything,
    /// Everything, and in the middle third 48-hour-old readings at twice the usual rate
    Backfill,
    /// Everything, while a tenth of the producers send 48 hours at once, at twelve times the usual rate
    CatchUp,
    /// Everything, while the leader is killed, a gateway frozen, a site killed and all workers restarted
    Outages,
    /// As many dashboard queries as the cluster answers, at rest
    PeakQueries,
    /// The same while readings arrive
    PeakQueriesLive,
    /// As many readings as the cluster takes
    PeakIngest,
}

impl Phase {
    /// As it is written on the command line.
    pub(super) fn name(self) -> String {
        self.to_possible_value().expect("no phase is hidden").get_name().into()
    }
}

impl Args {
    /// The scale's numbers, with those that were given instead.
    pub(super) fn size(&self) -> Size {
        let size = self.scale.size();
        let size = self.collectors.map_or(size, |collectors| size.with_collectors(collectors));
        let size = Size { meters_each: self.meters_each.unwrap_or(size.meters_each), ..size };
        let per_s = |rate: Option<NonZeroU32>| rate.map(|rate| f64::from(rate.get()));
        let batches_per_s = per_s(self.readings_per_s).map(|n| n / size.readings_a_batch());
        Size {
            nodes: self.nodes.unwrap_or(size.nodes),
            history_hours: self.history_hours.unwrap_or(size.history_hours),
            batches_per_s: batches_per_s.unwrap_or(size.batches_per_s),
            queries_per_s: per_s(self.queries_per_s).unwrap_or(size.queries_per_s),
            lookups_per_s: self.lookups_per_s.map_or(size.lookups_per_s, f64::from),
            ..size
        }
    }

    /// The fleet whose history ends at `present_s`, unless the options do not fit together.
    pub(super) fn fleet(&self, present_s: i64) -> Result<Fleet> {
        let size = self.size();
        let meters = u64::from(size.collectors) * u64::from(size.meters_each);
        let most = (size.ids.1 - size.ids.0 + 1).min(u32::MAX.into());
        ensure!(meters <= most, "this scale has ids for {most} meters, and not for {meters}");
        let stores_readings = size.rounds_a_batch > 1;
        ensure!(
            stores_readings || !self.phases.contains(&Phase::CatchUp),
            "the phase `catch-up` is for the scales regional and national"
        );
        ensure!(
            self.cluster.is_none() && self.gateways.is_empty()
                || !self.phases.contains(&Phase::Outages),
            "the phase `outages` is for a cluster that the run starts"
        );
        if self.variant.has_topic() {
            let fits = !stores_readings && self.scale != Scale::Deep;
            ensure!(fits, "the variants with a topic are for the scales tiny, small and full");
            ensure!(
                self.hot_spot_moves.is_none(),
                "the hot spot cannot move in a variant with a topic"
            );
        }
        ensure!(
            self.variant == Variant::Corrected || self.has_usual_corrections(),
            "--corrected-percent and --hot-corrections are for the variant `corrected`"
        );
        if self.variant.is_keyed() {
            ensure!(self.scale != Scale::Deep, "the scale `deep` has no keyed variant");
            ensure!(
                self.hot_spot_moves.is_none() && self.replaced_percent.is_none(),
                "in a keyed variant the hot spot cannot move, and no batches are replaced"
            );
        }
        let recording = self.values.as_deref().map(Recording::read).transpose()?;
        Ok(Fleet::new(size, self.variant, self.seed, present_s).replaying(recording))
    }

    /// What all processes that share a run must have in common.
    pub(super) fn shared_options(&self) -> String {
        let Self { variant, phases, warm_up_seconds, clients, hot_spot_moves, table, .. } = self;
        let values_bytes = self.values.as_ref().and_then(|path| Some(path.metadata().ok()?.len()));
        let options = json!({
            "size": self.size(), "variant": variant, "values_bytes": values_bytes, "table": table,
            "phases": phases, "seconds": self.measured_s(), "warm_up_seconds": warm_up_seconds,
            "clients": clients, "hot_spot_moves": hot_spot_moves, "ad_hoc_per_s": self.ad_hoc_per_s(),
            "replaced_percent": self.replaced_percent, "no_cache": self.no_cache,
            "ignore_hints": self.ignore_hints, "corrected_percent": self.corrected_percent,
            "hot_corrections": self.hot_corrections,
        });
        options.to_string()
    }

    /// How long each phase under load is measured: by default, two reports of each collector.
    pub(super) fn measured_s(&self) -> u64 {
        self.seconds.unwrap_or(40)
    }

    /// The cluster to start, if none was named.
    pub(super) fn cluster_spec(&self, usual_nodes: usize) -> std::io::Result<Spec> {
        let name = format!("tallyfold-bench-{}", std::process::id());
        let settings = self.set.iter().map(|setting| format!("--set={setting}"));
        let Size { sites, regions, gateways_a_site, .. } = self.scale.size();
        let gateways = format!("--gateways={}", sites * gateways_a_site);
        let options = settings.chain((gateways_a_site > 1).then_some(gateways));
        let options = options.chain((regions > 1).then(|| format!("--regions={regions}")));
        Ok(Spec {
            binary: self.binary.clone().map_or_else(std::env::current_exe, Ok)?,
            dir: self.dir.clone().unwrap_or_else(|| std::env::temp_dir().join(name)),
            nodes: self.nodes.unwrap_or(usual_nodes),
            sites,
            base_port: self.base_port,
            options: self.secure.then(|| "--secure".into()).into_iter().chain(options).collect(),
        })
    }

    /// The way in for the load's producers and askers.
    pub(super) fn load_gateways(&self, clients: Vec<Client>) -> Gateways {
        let gateways = Gateways::new(clients);
        if self.ignore_hints { gateways.ignoring_hints() } else { gateways }
    }

    /// How often Q5 comes.
    pub(super) fn ad_hoc_per_s(&self) -> f64 {
        // Its scans alone would take more cores than there are.
        let is_crowded =
            self.scale.has_regions() || self.scale == Scale::Full && self.gateways.is_empty();
        let per_minute = self.ad_hoc_per_minute.or(is_crowded.then_some(1));
        let usual = self.size().queries_per_s * Mix::AD_HOC_SHARE;
        per_minute.map_or(usual, |count| f64::from(count) / 60.0)
    }

    /// Whether the load is the one that the benchmark defines.
    pub(super) fn is_standard_load(&self) -> bool {
        let rates = [self.readings_per_s, self.queries_per_s, self.hot_spot_moves];
        let counts = [
            self.collectors,
            self.meters_each,
            self.ad_hoc_per_minute,
            self.lookups_per_s,
            self.history_hours,
        ];
        let has_its_variant = !self.scale.has_regions() || self.variant == Variant::Corrected;
        has_its_variant
            && rates == [None; 3]
            && counts == [None; 5]
            && self.replaced_percent.is_none()
            && self.has_usual_corrections()
    }

    fn has_usual_corrections(&self) -> bool {
        self.corrected_percent.is_none() && !self.hot_corrections
    }
}
