//! A node's settings: defaults, overridden by a TOML file, overridden by flags.

use std::{net::SocketAddr, num::NonZeroU64, path::PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyfold_host::limit_of_a_use;
use tallyfold_ingest::Config as IngestConfig;
use tallyfold_model::{Member, Regions, Roles};
use tallyfold_query::{AggregationBypass, DEFAULT_MEMORY_BYTES, QueryConfig, RefreshSharing};

/// The flags of `tallyfold node`.
#[derive(clap::Args, Serialize)]
pub struct Args {
    /// A TOML file with any of these settings, named as the flags are but with underscores
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// This node's name, unique in its cluster [default: n0]
    #[arg(long)]
    id: Option<String>,
    /// The zone or rack that it stands in; copies are kept in different sites [default: s0]
    #[arg(long)]
    site: Option<String>,
    /// The set of sites that its site belongs to; all copies of a batch lie in one [default: r0]
    #[arg(long)]
    region: Option<String>,
    /// The cluster's name; nodes that have another are refused [default: tallyfold]
    #[arg(long, value_name = "NAME")]
    cluster: Option<String>,
    /// Where it keeps its data [default: tallyfold-data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// What it does [default: ledger,gateway,worker]
    #[arg(long, value_delimiter = ',')]
    roles: Option<Vec<Role>>,
    /// Where it listens for other nodes [default: 127.0.0.1:7000]
    #[arg(long, value_name = "HOST:PORT")]
    peer: Option<String>,
    /// Where other nodes reach it, if that is not where it listens
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Where it listens for clients [default: 127.0.0.1:7001]
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
    /// Where producers reach it, if that is not where it listens
    #[arg(long, value_name = "HOST:PORT")]
    advertise_http: Option<String>,
    /// Where a gateway listens for PostgreSQL's clients [default: the port after that of --http]
    #[arg(long, value_name = "HOST:PORT")]
    pg: Option<String>,
    /// The peer addresses of the ledger's voters; give them to every node, the voters too
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    seeds: Option<Vec<String>>,
    /// Its folder from `tallyfold certs`; it then speaks only TLS, and clients need tokens
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// Listen beyond loopback without --certs: whoever can reach the node may do anything
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    insecure: bool,
    #[command(flatten)]
    #[serde(skip)]
    tuning: Tuning,
    /// Only check that the settings are valid
    #[arg(long)]
    #[serde(skip)]
    pub check: bool,
}

/// Settings that have no flag of their own.
#[derive(clap::Args, Default)]
pub struct Tuning {
    /// Any node setting; docs/configuration.md lists them
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = assignment)]
    pub assignments: Vec<(String, toml::Value)>,
}

fn assignment(text: &str) -> Result<(String, toml::Value)> {
    let (name, value) = text.split_once('=').context("write it as NAME=VALUE")?;
    Ok((name.trim().into(), value.trim().parse().unwrap_or_else(|_| value.into())))
}

/// One of a node's jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Votes in the ledger
    Ledger,
    /// Takes batches and queries from clients
    Gateway,
    /// Takes batches, and stores, scans and merges
    Worker,
}

/// Everything that a node can be told. Those without a comment are explained in [`Args`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub id: String,
    pub site: String,
    pub region: String,
    pub cluster: String,
    pub data_dir: PathBuf,
    pub roles: Vec<Role>,
    pub peer: String,
    pub advertise: Option<String>,
    pub http: String,
    pub advertise_http: Option<String>,
    pub pg: Option<String>,
    pub seeds: Vec<String>,
    /// Lets a node keep its id at a new address. It is off, since a copy of a folder could then take the node's
    /// place. Turn it on for the one start after a move. See journal/bugs/saving/copy-takes-over.md.
    pub has_moved: bool,
    pub certs: Option<PathBuf>,
    /// Spares a cluster its certificates. It is off, since whoever reaches the node may then do anything. Turn
    /// it on only in a private network, as for a benchmark. See journal/security.md.
    pub insecure: bool,
    /// Threads for sockets and protocols.
    pub threads: usize,
    /// Scans, merges and checks of batches that may run at once.
    pub cores: usize,
    /// The largest body that a batch may have.
    max_batch_bytes: Option<usize>,
    /// The memory that the node keeps within. Each budget that is not given is a share of it.
    pub memory_bytes: usize,
    /// Bodies of batches that may be in memory at once. Past it, clients are told to try again.
    upload_budget_bytes: Option<usize>,
    /// How long a worker may be silent before its partitions are given to others.
    pub replace_after_ms: u64,
    /// How long removed rows may stay on the disks.
    pub erase_within_ms: u64,
    /// How fast a worker takes the data that it lacks from others. With 0 there is no limit.
    pub repair_bytes_per_second: u64,
    /// How long requests gather before they go to the ledger.
    pub ledger_tick_ms: u64,
    /// How many batches of one table in one partition are sealed together.
    pub epoch_batches: NonZeroU64,
    /// How many of the newest batches the ledger knows one by one.
    pub detailed_batches: u64,
    /// How long a table that is dropped through this gateway can be brought back by `UNDROP TABLE`.
    pub undrop_grace_ms: u64,
    /// How long the node goes on serving after SIGTERM while `/readyz` fails, for a load balancer to notice.
    /// That spares clients a refused connection. It is 0, since it delays every stop and helps only behind a
    /// balancer; there, set it to the time that one takes to notice. See journal/rolling-upgrades.md.
    pub drain_ms: u64,
    /// The most partials that this node merges for one query.
    pub fan_in: usize,
    /// Which gateways share the refreshes of dashboards.
    share_refreshes: RefreshSharing,
    /// This and the next four are explained in [`QueryConfig`].
    gather_bytes: Option<usize>,
    slice_bytes: Option<usize>,
    rollups_budget_bytes: Option<usize>,
    #[serde(alias = "lexicons_budget_bytes")]
    dictionaries_budget_bytes: Option<usize>,
    cache_budget_bytes: Option<usize>,
    /// For the benchmark only, which compares the fixed rules with the usual one.
    #[serde(skip_serializing)]
    passing: AggregationBypass,
    /// Which events are logged, unless `TALLYFOLD_LOG` says.
    pub log: String,
    pub log_format: crate::log::Format,
    /// A file. The node stops as soon as no other process holds a lock on it.
    pub tether: Option<PathBuf>,
}

pub fn default_region() -> String {
    Regions::DEFAULT.into()
}

impl Default for Settings {
    fn default() -> Self {
        let (ingest, query) = (IngestConfig::default(), QueryConfig::default());
        Self {
            id: "n0".into(),
            site: "s0".into(),
            region: default_region(),
            cluster: "tallyfold".into(),
            data_dir: "tallyfold-data".into(),
            roles: vec![Role::Ledger, Role::Gateway, Role::Worker],
            peer: "127.0.0.1:7000".into(),
            advertise: None,
            http: "127.0.0.1:7001".into(),
            advertise_http: None,
            pg: None,
            seeds: Vec::new(),
            has_moved: false,
            certs: None,
            insecure: false,
            threads: crate::cores().div_ceil(4).clamp(2, 8),
            cores: crate::cores(),
            max_batch_bytes: None,
            memory_bytes: usual_memory_bytes(crate::container::memory_limit_bytes()),
            upload_budget_bytes: None,
            ledger_tick_ms: tallyfold_ledger::Config::USUAL_TICK.as_millis() as u64,
            undrop_grace_ms: tallyfold_ledger::Config::USUAL_UNDROP_GRACE.as_millis() as u64,
            detailed_batches: tallyfold_ledger::Config::USUAL_DETAILED_BATCHES,
            drain_ms: 0,
            epoch_batches: NonZeroU64::new(tallyfold_ledger::Config::USUAL_EPOCH_BATCHES)
                .expect("the default is not zero"),
            erase_within_ms: ingest.erase_within.as_millis() as u64,
            replace_after_ms: ingest.replace_after.as_millis() as u64,
            repair_bytes_per_second: ingest.repair_bytes_per_second,
            fan_in: query.fan_in,
            share_refreshes: query.refresh_sharing,
            gather_bytes: None,
            slice_bytes: None,
            passing: query.aggregation_bypass,
            rollups_budget_bytes: None,
            dictionaries_budget_bytes: None,
            cache_budget_bytes: None,
            log: "warn,openraft=error,tallyfold=info".into(),
            log_format: crate::log::Format::Auto,
            tether: None,
        }
    }
}

const LEAST_MEMORY_BYTES: usize = 256 << 20;

/// Under a container's limit, a third is left for what is in no budget.
fn usual_memory_bytes(limit_bytes: Option<usize>) -> usize {
    let within_limit = limit_bytes.map_or(usize::MAX, |it| it / 3 * 2);
    within_limit.clamp(LEAST_MEMORY_BYTES, DEFAULT_MEMORY_BYTES)
}

impl Args {
    pub fn settings(&self) -> Result<Settings> {
        let mut table = toml::Table::new();
        if let Some(path) = &self.config {
            let read = || anyhow::Ok(std::fs::read_to_string(path)?.parse()?);
            table = read().with_context(|| format!("reading {}", path.display()))?;
        }
        table.extend(toml::Table::try_from(self)?);
        table.extend(self.tuning.assignments.iter().cloned());
        Settings::from_table(table)
    }
}

impl Settings {
    pub fn from_table(table: toml::Table) -> Result<Self> {
        let settings: Self = table.try_into().context("bad settings")?;
        let roles = settings.member()?.roles;
        ensure!(!settings.roles.is_empty(), "a node needs at least one role");
        ensure!(
            !settings.seeds.is_empty() || (roles.ledger && roles.gateway && roles.worker),
            "a node without seeds is a whole system, and needs all three roles"
        );
        let is_plain = |c: char| c.is_alphanumeric() || "-_.".contains(c);
        ensure!(settings.site.chars().all(is_plain), "a site's name has letters, digits and -_.");
        ensure!(
            !settings.region.is_empty() && settings.region.chars().all(is_plain),
            "a region's name has letters, digits and -_."
        );
        ensure!(settings.certs.is_none() || !settings.insecure, "choose certs or insecure");
        ensure!(settings.fan_in >= 2, "fan_in must be at least 2");
        ensure!(settings.threads > 0 && settings.cores > 0, "threads and cores must be at least 1");
        ensure!(
            settings.max_batch_bytes() <= settings.upload_budget_bytes(),
            "max_batch_bytes must not be more than upload_budget_bytes"
        );
        ensure!(
            settings.memory_bytes >= LEAST_MEMORY_BYTES,
            "memory_bytes must be at least 256 MiB"
        );
        ensure!(settings.slice_bytes != Some(0), "slice_bytes must be at least 1");
        Ok(settings)
    }

    /// Unless it is given, a small node takes only batches that fit its budgets.
    pub fn max_batch_bytes(&self) -> usize {
        let share = limit_of_a_use(self.memory_bytes);
        self.max_batch_bytes.unwrap_or(share.min(IngestConfig::USUAL_BATCH_BYTES))
    }

    pub fn upload_budget_bytes(&self) -> usize {
        let share = limit_of_a_use(self.memory_bytes);
        self.upload_budget_bytes.unwrap_or(self.max_batch_bytes().max(share))
    }

    /// The most memory that the rows of a new batch may take.
    pub fn unpacked_bytes(&self) -> usize {
        self.max_batch_bytes().max(limit_of_a_use(self.memory_bytes))
    }

    /// The node's pool. What batches are given beyond the usual limit comes on top, or it would leave
    /// nothing to borrow. Bodies, copies and staged rows each have the upload budget or a part of it.
    pub fn pool_bytes(&self) -> usize {
        let beyond = |bytes: usize| bytes.saturating_sub(limit_of_a_use(self.memory_bytes));
        let of_uploads = beyond(self.upload_budget_bytes()).saturating_mul(4);
        self.memory_bytes.saturating_add(of_uploads).saturating_add(beyond(self.unpacked_bytes()))
    }

    /// The largest body of a restored batch, which a node with the usual limit may have confirmed.
    pub fn restored_body_bytes(&self) -> usize {
        2 * self.unpacked_bytes().max(IngestConfig::USUAL_BATCH_BYTES)
    }

    pub fn query(&self) -> QueryConfig {
        let usual = QueryConfig::within(self.memory_bytes);
        QueryConfig {
            fan_in: self.fan_in,
            refresh_sharing: self.share_refreshes,
            aggregation_bypass: self.passing,
            gather_bytes: self.gather_bytes.unwrap_or(usual.gather_bytes),
            slice_bytes: self.slice_bytes.unwrap_or(usual.slice_bytes),
            rollups_budget_bytes: self.rollups_budget_bytes.unwrap_or(usual.rollups_budget_bytes),
            dictionaries_budget_bytes: self
                .dictionaries_budget_bytes
                .unwrap_or(usual.dictionaries_budget_bytes),
            cache_budget_bytes: self.cache_budget_bytes.unwrap_or(usual.cache_budget_bytes),
            ..usual
        }
    }

    /// Whether the node's only protection is that no other machine can reach it.
    pub fn is_only_for_this_machine(&self) -> bool {
        self.certs.is_none() && !self.insecure
    }

    /// The URL under which this node is named to producers, if they can be expected to reach it.
    /// `listening` is the address of its HTTP socket.
    pub fn url(&self, listening: SocketAddr) -> Option<String> {
        let peer = self.advertise.as_ref().unwrap_or(&self.peer);
        let (peer_host, _) = peer.rsplit_once(':')?;
        let is_cluster_local = peer_host == "localhost"
            || peer.parse::<SocketAddr>().is_ok_and(|peer| peer.ip().is_loopback());
        let with_port = |host| format!("{host}:{}", listening.port());
        let address = match &self.advertise_http {
            Some(address) => address.clone(),
            None if listening.ip().is_unspecified() => with_port(peer_host),
            None if listening.ip().is_loopback() && !is_cluster_local => return None,
            None => with_port(self.http.rsplit_once(':')?.0),
        };
        let scheme = if self.certs.is_some() { "https" } else { "http" };
        Some(format!("{scheme}://{address}"))
    }

    /// This node as the others should know it.
    pub fn member(&self) -> Result<Member> {
        let peer = self.advertise.as_ref().unwrap_or(&self.peer).clone();
        ensure!(
            !peer.parse::<SocketAddr>().is_ok_and(|at| at.ip().is_unspecified()),
            "other nodes cannot reach this one at {peer}; give its address with --advertise"
        );
        let is = |role| self.roles.contains(&role);
        let (ledger, gateway, worker) = (is(Role::Ledger), is(Role::Gateway), is(Role::Worker));
        let roles = Roles { ledger, gateway, worker };
        Ok(Member { id: self.id.parse()?, site: self.site.clone(), peer, roles, retiring: false })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde_json::{Map, Value, from_value, json};

    use super::*;

    #[test]
    fn a_node_is_named_to_producers_only_by_an_address_that_they_can_reach() {
        let url = |peer: &str, http: &str, advertise_http: Option<&str>| {
            let advertise_http = advertise_http.map(Into::into);
            let settings = Settings {
                peer: peer.into(),
                http: http.into(),
                advertise_http,
                ..Settings::default()
            };
            settings.url(http.parse().unwrap()).unwrap_or_default()
        };
        assert_eq!(url("127.0.0.1:1", "127.0.0.1:2", None), "http://127.0.0.1:2");
        assert_eq!(url("a7:1", "0.0.0.0:2", None), "http://a7:2");
        assert_eq!(url("a7:1", "10.0.0.7:2", None), "http://10.0.0.7:2");
        assert_eq!(url("a7:1", "127.0.0.1:2", None), "");
        assert_eq!(url("a7:1", "127.0.0.1:2", Some("proxy:80")), "http://proxy:80");
    }

    #[test]
    fn the_largest_batch_fits_the_budgets_unless_an_operator_says_otherwise() {
        for (mib, body_mib, rows_mib) in [(256, 16, 16), (1024, 64, 64), (4096, 64, 256)] {
            let settings = Settings { memory_bytes: mib << 20, ..Settings::default() };
            assert_eq!(settings.max_batch_bytes(), body_mib << 20);
            assert_eq!(settings.unpacked_bytes(), rows_mib << 20);
            assert_eq!(settings.upload_budget_bytes(), limit_of_a_use(mib << 20));
            assert!(settings.restored_body_bytes() >= 128 << 20);
            assert_eq!(settings.pool_bytes(), mib << 20);

            let raised = Settings { max_batch_bytes: Some(512 << 20), ..settings };
            assert_eq!(raised.unpacked_bytes(), 512 << 20);
            assert!(raised.pool_bytes() > mib << 20);
        }
    }

    #[test]
    fn the_document_has_every_setting_with_its_default() {
        let rows = include_str!("../../../docs/configuration.md").lines();
        let rows = rows.filter_map(|row| row.strip_prefix("| `")?.split_once("` | "));
        // A default that is not in backticks is none, or depends on the machine.
        let default = |rest: &'static str| rest.strip_prefix('`')?.split('`').next();
        let mut documented: BTreeMap<_, _> =
            rows.map(|(name, rest)| (name, default(rest))).collect();
        documented.retain(|name, _| !name.starts_with("TALLYFOLD_"));

        let usual = Settings::default();
        assert_eq!(usual.memory_bytes, usual_memory_bytes(crate::container::memory_limit_bytes()));
        assert_eq!(usual_memory_bytes(Some(3 << 30)), 2 << 30);
        let unconfined = Settings { memory_bytes: usual_memory_bytes(None), ..usual };
        for (name, actual) in from_value::<Map<_, _>>(json!(unconfined)).unwrap() {
            let Some(given) = documented.remove(&*name) else {
                panic!("docs/configuration.md lacks {name}, whose default is {actual}")
            };
            match given {
                Some(given) => assert_eq!(json!(given.parse::<toml::Value>().unwrap()), actual),
                None => assert!(actual == Value::Null || ["threads", "cores"].contains(&&*name)),
            }
        }
        assert!(documented.is_empty(), "there are no such settings: {documented:?}");
    }
}
