//! A cluster on this machine, started the way an operator would: by running `tallyfold cluster`.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use tallyfold_client::{Client, Credentials};

use crate::ports::Ports;

/// What to start.
#[derive(Clone, Debug)]
pub struct Spec {
    /// The `tallyfold` binary.
    pub binary: PathBuf,
    /// Where the nodes keep their data. It must not exist yet, since it is deleted at the end.
    pub dir: PathBuf,
    /// How many nodes.
    pub nodes: usize,
    /// How many sites they are spread over.
    pub sites: usize,
    /// The first port to use; `None` looks for a free range.
    pub base_port: Option<u16>,
    /// More arguments for `tallyfold cluster up`.
    pub options: Vec<String>,
}

/// One node, as `cluster.json` lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// Such as `n0`.
    pub id: String,
    /// Such as `s0`.
    pub site: String,
    /// Its process, when it was last started.
    pub pid: u32,
    /// Its disk.
    pub data_dir: PathBuf,
    /// Any of `ledger`, `gateway` and `worker`.
    pub roles: Vec<String>,
    /// Where other nodes reach it.
    pub peer: SocketAddr,
    /// Where clients reach it.
    pub http: SocketAddr,
    /// Where PostgreSQL's clients reach it, if it is a gateway.
    pub pg: SocketAddr,
    #[serde(skip)]
    credentials: Credentials,
}

impl Node {
    /// Whether it has this role.
    pub fn is(&self, role: &str) -> bool {
        self.roles.iter().any(|own| own == role)
    }

    /// A client of this node, with every right.
    pub fn client(&self) -> Client {
        self.credentials.client(&self.http.to_string())
    }

    /// Sends its process a signal.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        let sent = kill(Pid::from_raw(self.pid.try_into()?), signal);
        sent.with_context(|| format!("{} died by itself", self.id))
    }

    /// The most memory that its process has had resident, as Linux tells.
    pub fn peak_resident_bytes(&self) -> Result<u64> {
        Ok(self.proc_field("status", "VmHWM:")? << 10)
    }

    /// The resident memory that is its process's own, and not a cache of files.
    pub fn anonymous_bytes(&self) -> Result<u64> {
        Ok(self.proc_field("status", "RssAnon:")? << 10)
    }

    /// What its process has sent to a disk, in whole pages. A file system in memory counts nothing.
    pub fn written_bytes(&self) -> Result<u64> {
        self.proc_field("io", "write_bytes:")
    }

    /// The number that follows `name` in one of its process's files under `/proc`.
    fn proc_field(&self, file: &str, name: &str) -> Result<u64> {
        let text = std::fs::read_to_string(format!("/proc/{}/{file}", self.pid));
        let text = text.unwrap_or_default();
        let number = text.split_whitespace().skip_while(|&word| word != name).nth(1);
        Ok(number.with_context(|| format!("{} has died", self.id))?.parse()?)
    }
}

/// What a folder holds, as `du` counts it.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUsage {
    /// Files, in all its folders.
    pub files: u64,
    /// The blocks that they take.
    pub bytes: u64,
}

impl DiskUsage {
    /// A node may be running in `dir`, so a file may vanish; it then counts for nothing.
    pub fn of(dir: &Path) -> Self {
        let mut usage = Self::default();
        for entry in std::fs::read_dir(dir).into_iter().flatten().flatten() {
            let more = match entry.metadata() {
                Ok(metadata) if metadata.is_dir() => Self::of(&entry.path()),
                Ok(metadata) => Self { files: 1, bytes: metadata.blocks() * 512 },
                Err(_) => continue,
            };
            usage.files += more.files;
            usage.bytes += more.bytes;
        }
        usage
    }
}

/// The nodes of the cluster that lives in `dir`.
pub fn nodes_in(dir: &Path) -> Result<Vec<Node>> {
    #[derive(Deserialize)]
    struct File {
        nodes: Vec<Node>,
    }

    let path = dir.join("cluster.json");
    let text = std::fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
    let File { nodes } = serde_json::from_slice(&text).context("reading cluster.json")?;
    let credentials = Credentials::of_cluster(dir)?;
    Ok(nodes.into_iter().map(|node| Node { credentials: credentials.clone(), ..node }).collect())
}

/// A running cluster. Dropping it stops the nodes and deletes their data.
///
/// The methods block. To clean up after Ctrl-C too, race the owner against `tokio::signal::ctrl_c`.
#[derive(Debug)]
pub struct LocalCluster {
    spec: Spec,
    ports: Ports,
    keep_data: bool,
}

impl LocalCluster {
    /// Starts a fresh cluster, and returns once it takes writes.
    pub fn start(spec: Spec) -> Result<Self> {
        ensure!(!spec.dir.exists(), "{} exists already; name a new folder", spec.dir.display());
        let ports = Ports::given_or_free(spec.base_port, spec.nodes)?;
        let cluster = Self { spec, ports, keep_data: false };
        cluster.up()?;
        Ok(cluster)
    }

    /// Starts every node that is not running.
    pub fn up(&self) -> Result<()> {
        let [nodes, sites, port] =
            [self.spec.nodes, self.spec.sites, self.ports.first.into()].map(|n| n.to_string());
        let mut arguments = vec!["up", "--nodes", &nodes, "--sites", &sites, "--base-port", &port];
        arguments.extend(self.spec.options.iter().map(String::as_str));
        self.command(&arguments)
    }

    /// Starts one node again, on whatever its data folder now holds.
    pub fn start_node(&self, id: &str) -> Result<()> {
        self.command(&["start", "--node", id])
    }

    /// The nodes, with their current process ids.
    pub fn nodes(&self) -> Result<Vec<Node>> {
        nodes_in(&self.spec.dir)
    }

    /// The folder that holds everything.
    pub fn dir(&self) -> &Path {
        &self.spec.dir
    }

    /// Leaves the data and logs behind at the end, for a post-mortem.
    pub fn keep_data(&mut self) {
        self.keep_data = true;
    }

    /// Runs `tallyfold cluster ARGUMENTS --dir DIR`.
    pub fn command(&self, arguments: &[&str]) -> Result<()> {
        self.command_with(arguments, &[])
    }

    /// The same, with more in its environment and in that of the nodes that it starts.
    pub fn command_with(&self, arguments: &[&str], environment: &[(&str, PathBuf)]) -> Result<()> {
        let mut command = Command::new(&self.spec.binary);
        command.envs(environment.iter().cloned());
        command.arg("cluster").args(arguments).arg("--dir").arg(&self.spec.dir);
        let output = command.stdin(Stdio::null()).output();
        let output = output.with_context(|| format!("running {}", self.spec.binary.display()))?;
        ensure!(
            output.status.success(),
            "`tallyfold cluster {}` failed: {}",
            arguments.join(" "),
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if !self.spec.dir.exists() {
            return;
        }
        // The folder is the only record of the process ids, so it stays if they may still run.
        let mut outcome = self.command(&["down"]);
        if outcome.is_ok() && !self.keep_data {
            outcome = std::fs::remove_dir_all(&self.spec.dir).map_err(Into::into);
        }
        if let Err(error) = outcome {
            eprintln!("could not clean up {}: {error:#}", self.spec.dir.display());
        }
    }
}
