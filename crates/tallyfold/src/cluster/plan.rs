//! `cluster.json`: which nodes a local cluster has, and where each listens.

use std::{
    fs::{self, File},
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyfold_client::{Client, Credentials};
use tallyfold_model::NodeId;

use crate::{
    security::certs,
    settings::{Role, Settings, Tuning, default_region},
};

/// So many plain workers are among the seeds.
const WORKER_SEEDS: usize = 2;
const FILE_NAME: &str = "cluster.json";
/// For peers, HTTP and PostgreSQL clients.
const PORTS_PER_NODE: u32 = 3;
const USUAL_BASE_PORT: u32 = 7000;

/// What `cluster up` is asked for. All but `nodes` and `--set` count only for a new cluster.
#[derive(clap::Args, Default)]
pub struct Shape {
    /// How many nodes; more than before adds nodes [default: 3 a region]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub nodes: Option<u32>,
    /// How many sites they are dealt into [default: 3 a region]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub sites: Option<u32>,
    /// How many regions the sites are dealt into [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub regions: Option<u32>,
    /// How many of them are gateways [default: one a site, and at least 3]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub gateways: Option<u32>,
    /// Node i listens on this port + 3i and the two after [default: 7000, or the next that is free]
    #[arg(long, value_name = "PORT", env = "TALLYFOLD_BASE_PORT")]
    pub base_port: Option<u16>,
    /// Make certificates and a root token in DIR/certs, and use them
    #[arg(long)]
    pub secure: bool,
    /// For tests: the others reach node i through a relay of yours, on this port + i
    #[arg(long, value_name = "PORT")]
    pub relay_base_port: Option<u16>,
    #[command(flatten)]
    pub tuning: Tuning,
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub nodes: Vec<Planned>,
    /// Random, so that two clusters whose ports get mixed up refuse each other.
    pub name: String,
    /// Whether the ledger has been created. That must never be done twice.
    pub founded: bool,
    /// Retired nodes included: an id is never used again.
    nodes_created: u32,
    secure: bool,
    sites: u32,
    #[serde(default = "one_region")]
    regions: u32,
    gateways: u32,
    base_port: u32,
    relay_base_port: Option<u16>,
    /// Given to every node.
    settings: toml::Table,
    #[serde(skip)]
    dir: PathBuf,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Planned {
    pub id: String,
    pub site: String,
    #[serde(default = "default_region")]
    pub region: String,
    /// At its last start.
    pub pid: u32,
    pub data_dir: PathBuf,
    pub roles: Vec<Role>,
    pub peer: String,
    pub http: String,
    pub pg: String,
    /// Where the others reach it.
    pub advertise: String,
    #[serde(skip)]
    credentials: Credentials,
}

fn one_region() -> u32 {
    1
}

impl Planned {
    /// A client of this node, with every right.
    pub fn client(&self) -> Client {
        self.credentials.client(&self.http)
    }

    /// Where its settings, log and process id are kept.
    pub fn folder(&self) -> &Path {
        self.data_dir.parent().expect("a data folder lies within its node's folder")
    }
}

/// Keeps other commands from changing the cluster in `dir` until the file is dropped.
pub fn lock(dir: &Path) -> Result<File> {
    let folder = File::open(dir).with_context(|| format!("no cluster in {}", dir.display()))?;
    folder.lock()?;
    Ok(folder)
}

impl Plan {
    pub fn load(dir: &Path) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        let text = fs::read(dir.join(FILE_NAME));
        let text = text.with_context(|| format!("no cluster in {}", dir.display()))?;
        let mut plan: Self = serde_json::from_slice(&text).context("reading cluster.json")?;
        // The folder may have been moved or copied.
        plan.nodes.iter_mut().for_each(|node| node.data_dir = dir.join(&node.id).join("data"));
        Self { dir, ..plan }.with_credentials()
    }

    /// The plan in `dir`, or a new one, with the nodes and settings that `shape` adds.
    pub fn extended(dir: &Path, shape: &Shape) -> Result<Self> {
        let is_new = !dir.join(FILE_NAME).try_exists().context("looking for cluster.json")?;
        let mut plan = if is_new { Self::new(dir, shape)? } else { Self::load(dir)? };
        if shape.base_port.is_some_and(|port| u32::from(port) != plan.base_port) {
            eprintln!("note: this cluster keeps the ports that it has, from {}", plan.base_port);
        }
        ensure!(
            shape.regions.is_none_or(|regions| regions == plan.regions),
            "--regions is only for a new cluster"
        );
        ensure!(plan.secure || !shape.secure, "--secure is only for a new cluster");
        plan.settings.extend(shape.tuning.assignments.iter().cloned());
        plan.grow(shape.nodes.unwrap_or(if is_new { 3 * plan.regions } else { 0 }))?;
        Settings::from_table(plan.settings.clone())?;
        plan.with_credentials()
    }

    fn with_credentials(mut self) -> Result<Self> {
        let credentials = Credentials::of_cluster(&self.dir).context("reading the certificates")?;
        self.nodes.iter_mut().for_each(|node| node.credentials = credentials.clone());
        Ok(self)
    }

    /// Where its certificates are, if it is secure.
    pub fn certs(&self) -> Option<PathBuf> {
        self.secure.then(|| self.dir.join("certs"))
    }

    fn new(dir: &Path, shape: &Shape) -> Result<Self> {
        let regions = shape.regions.unwrap_or(1);
        let [sites, nodes] = [shape.sites, shape.nodes].map(|given| given.unwrap_or(3 * regions));
        let nodes_in = |region| (0..nodes).filter(|node| node % sites % regions == region).count();
        ensure!(
            regions == 1 || (0..regions).all(|region| nodes_in(region) >= 3),
            "each of the {regions} regions needs a site and three nodes"
        );
        let ports = nodes * PORTS_PER_NODE;
        let mut usual = (USUAL_BASE_PORT..32_000).step_by(100);
        let base_port = (shape.base_port.map(u32::from))
            .or_else(|| usual.find(|&base| (base..base + ports).all(is_free)))
            .with_context(|| format!("found no {ports} free ports in a row"))?;
        Ok(Self {
            nodes: Vec::new(),
            name: format!("local-{:08x}", rand::random::<u32>()),
            founded: false,
            nodes_created: 0,
            secure: shape.secure,
            sites,
            regions,
            gateways: shape.gateways.unwrap_or(sites.max(3)),
            base_port,
            relay_base_port: shape.relay_base_port,
            settings: toml::Table::new(),
            dir: std::path::absolute(dir)?,
        })
    }

    fn grow(&mut self, nodes: u32) -> Result<()> {
        // Six voters, so that one can restart while a site is down. Four or five gain nothing.
        let voters = if nodes >= 6 && self.nodes_created <= 3 { 6 } else { 3 };
        for index in self.nodes_created..nodes {
            let id = NodeId(index).to_string();
            let ports = [0, 1, 2].map(|nth| self.base_port + index * PORTS_PER_NODE + nth);
            for port in ports {
                ensure!(
                    is_free(port),
                    "port {port}, which {id} needs, is not free; see --base-port"
                );
            }
            if let Some(dir) = self.certs() {
                certs::issue(&dir, NodeId(index), &[])?;
            }
            let address = |port: u32| format!("127.0.0.1:{port}");
            let relay = self.relay_base_port.map(|base| u32::from(base) + index);
            let [peer, http, pg] = ports.map(address);
            let roles =
                [(Role::Ledger, voters), (Role::Gateway, self.gateways), (Role::Worker, nodes)];
            self.nodes.push(Planned {
                site: format!("s{}", index % self.sites),
                region: format!("r{}", index % self.sites % self.regions),
                pid: 0,
                data_dir: self.dir.join(&id).join("data"),
                roles: roles.into_iter().filter(|&(_, first)| index < first).map(|r| r.0).collect(),
                advertise: address(relay.unwrap_or(ports[0])),
                id,
                peer,
                http,
                pg,
                credentials: Credentials::default(),
            });
            self.nodes_created += 1;
        }
        Ok(())
    }

    /// Replaces `cluster.json` at one stroke, so that a reader never sees half of it.
    pub fn save(&self) -> Result<()> {
        let mut draft = tempfile::NamedTempFile::new_in(&self.dir)?;
        std::io::Write::write_all(&mut draft, &serde_json::to_vec_pretty(self)?)?;
        draft.as_file().sync_all()?;
        draft.persist(self.file()).context("writing cluster.json")?;
        Ok(())
    }

    pub fn file(&self) -> PathBuf {
        self.dir.join(FILE_NAME)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Planned> {
        self.nodes.iter().filter(move |node| node.roles.contains(&role))
    }

    pub fn position(&self, id: NodeId) -> Result<usize> {
        let found = self.nodes.iter().position(|node| node.id == id.to_string());
        found.with_context(|| format!("there is no node {id} in {}", self.file().display()))
    }

    /// What a node's `node.toml` should say.
    pub fn settings_of(&self, node: &Planned) -> Result<toml::Table> {
        // A gateway or a worker inherits the vote of a voter that retires, and any worker knows which.
        let (workers, keepers): (Vec<_>, Vec<_>) =
            self.nodes.iter().partition(|node| node.roles == [Role::Worker]);
        let seeds = keepers.iter().chain(workers.iter().take(WORKER_SEEDS));
        let seeds = Vec::from_iter(seeds.map(|seed| &seed.advertise));
        let mut settings = toml::Table::try_from(node)?;
        settings.retain(|name, _| name != "pid");
        settings.insert("cluster".into(), self.name.as_str().into());
        settings.insert("seeds".into(), toml::Value::try_from(seeds)?);
        if let Some(dir) = self.certs() {
            settings.insert("certs".into(), toml::Value::try_from(dir.join(&node.id))?);
        }
        // Plain workers share the machine: a thousand of them must not each size for all of it.
        if node.roles == [Role::Worker] {
            let cores = (4 * crate::cores() / self.nodes.len()).max(2).min(crate::cores());
            settings.insert("cores".into(), (cores as i64).into());
        }
        // A second thread is woken for most messages, mostly in vain. It helps only if it finds an idle core.
        if !node.roles.contains(&Role::Gateway) {
            let threads = (crate::cores() / self.nodes.len()).clamp(1, 2);
            settings.insert("threads".into(), (threads as i64).into());
        }
        settings.extend(self.settings.clone());
        Ok(settings)
    }
}

fn is_free(port: u32) -> bool {
    u16::try_from(port).is_ok_and(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
}
