//! A cluster on this machine, and what the operating system says that it uses.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tallyfold_client::Client;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::report::{Figures, Unit};
use crate::bench::Args;
use crate::bench::usage::SENT;
use crate::cluster::{DiskUsage, LocalCluster, Node};
use crate::greedy;

/// How long the cluster may take over anything: a query, a restart, or coming to rest.
pub const PATIENCE: Duration = Duration::from_secs(3_600);

/// A cluster is quiet while it uses at most this many cores more than it did when it was empty.
const QUIET_MARGIN_CORES: f64 = 0.1;
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A running cluster.
pub struct Rig {
    pub cluster: LocalCluster,
    quiet_for: Duration,
    /// What maintenance took before there was any data. It grows with the nodes, and in a debug
    /// build.
    empty_cores: f64,
    /// What the cluster used when it was last seen at rest.
    idle_cores: f64,
}

/// What some work cost.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The CPU time of all nodes, less what they would have used at rest.
    pub cpu_s: f64,
    pub elapsed_s: f64,
}

/// The moment at which a cluster came to rest.
#[derive(Clone, Copy, Debug)]
pub struct Rest {
    pub since: Instant,
    /// The CPU time of all nodes until then.
    pub cpu_s: f64,
}

impl Rig {
    pub async fn start(args: &Args) -> Result<Self> {
        let spec = args.cluster_spec(3)?;
        let cluster = block_in_place(|| LocalCluster::start(spec))?;
        let quiet_for = Duration::from_secs(args.deep.quiet_seconds.into());
        let mut rig = Self { cluster, quiet_for, empty_cores: 0.0, idle_cores: 0.0 };
        let wait = async {
            sleep(Duration::from_secs(1)).await;
            Ok(())
        };
        let ((), empty) = rig.cost(wait).await?;
        rig.empty_cores = empty.cpu_s / empty.elapsed_s;
        Ok(rig)
    }

    pub fn gateways(&self) -> Result<Vec<Client>> {
        let nodes = self.cluster.nodes()?;
        Ok(nodes.iter().filter(|node| node.is("gateway")).map(Node::client).collect())
    }

    /// The CPU time of all nodes, each since it last started.
    pub fn cpu_s(&self) -> Result<f64> {
        self.cluster.nodes()?.iter().map(|node| node_cpu_s(node.pid)).sum()
    }

    /// What all nodes have written to disk, each since it last started.
    pub fn written_bytes(&self) -> Result<u64> {
        self.cluster.nodes()?.iter().map(Node::written_bytes).sum()
    }

    /// What `work` costs a cluster that is otherwise at rest.
    pub async fn cost<T>(&self, work: impl Future<Output = Result<T>>) -> Result<(T, Cost)> {
        let cpu_before_s = self.cpu_s()?;
        let began = Instant::now();
        let result = work.await?;
        let elapsed_s = began.elapsed().as_secs_f64();
        let cpu_s = self.cpu_s()? - cpu_before_s - self.idle_cores * elapsed_s;
        Ok((result, Cost { cpu_s: cpu_s.max(0.0), elapsed_s }))
    }

    /// Waits until background work, such as compaction, has ended.
    pub async fn come_to_rest(&mut self) -> Result<Rest> {
        let rest = self.stay_quiet_for(self.quiet_for).await?;
        self.idle_cores = (self.cpu_s()? - rest.cpu_s) / rest.since.elapsed().as_secs_f64();
        Ok(rest)
    }

    /// Waits for whatever the last query left running.
    pub async fn pause(&self) -> Result<()> {
        self.stay_quiet_for(Duration::ZERO).await.map(drop)
    }

    async fn stay_quiet_for(&self, length: Duration) -> Result<Rest> {
        let give_up = Instant::now() + PATIENCE;
        let mut rest = Rest { since: Instant::now(), cpu_s: self.cpu_s()? };
        while Instant::now() < give_up {
            let cpu_before_s = self.cpu_s()?;
            let runnable_before = self.runnable_threads()?;
            sleep(LOOK_EVERY).await;
            let cpu_s = self.cpu_s()?;
            // On a busy machine, background work at a low priority may get no CPU for a while.
            let is_starved = !runnable_before.is_disjoint(&self.runnable_threads()?);
            let cores = (cpu_s - cpu_before_s) / LOOK_EVERY.as_secs_f64();
            if is_starved || cores > self.empty_cores + QUIET_MARGIN_CORES {
                rest = Rest { since: Instant::now(), cpu_s };
            } else if rest.since.elapsed() >= length {
                return Ok(rest);
            }
        }
        bail!("the cluster had not come to rest after {PATIENCE:?}")
    }

    /// The nodes' threads that are running, or waiting for a core or a disk.
    fn runnable_threads(&self) -> Result<BTreeSet<String>> {
        let mut runnable = BTreeSet::new();
        for node in self.cluster.nodes()? {
            for thread in fs::read_dir(format!("/proc/{}/task", node.pid))?.flatten() {
                let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
                if let Some((id_and_name, rest)) = stat.rsplit_once(") ")
                    && rest.starts_with(['R', 'D'])
                {
                    runnable.insert(id_and_name.to_owned());
                }
            }
        }
        Ok(runnable)
    }

    /// Kills nodes with SIGKILL, and returns when they are gone.
    pub async fn kill(&self, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            let sent = kill(Pid::from_raw(node.pid.try_into()?), Signal::SIGKILL);
            sent.with_context(|| format!("{} has died", node.id))?;
        }
        for node in nodes {
            while node.anonymous_bytes().is_ok() {
                sleep(Duration::from_millis(10)).await;
            }
        }
        Ok(())
    }

    /// The largest of the nodes' own memory.
    pub fn most_memory_mib(&self) -> Result<f64> {
        let mut most = 0;
        for node in self.cluster.nodes()? {
            most = most.max(node.anonymous_bytes()?);
        }
        Ok(most as f64 / f64::from(1 << 20))
    }

    /// Notes what the nodes hold on disk and in memory.
    pub async fn measure_storage(&self, figures: &mut Figures) -> Result<()> {
        let status = self.gateways()?[0].status().await?;
        let partitions = status.partitions.iter();
        let rows: u64 = partitions.clone().map(|partition| partition.rows).sum();
        let copies: u64 = partitions.map(|it| it.rows * it.replicas.len() as u64).sum();

        let mut stores = Vec::new();
        let mut ledger_bytes = 0;
        for node in self.cluster.nodes()? {
            let mut store = DiskUsage::of(&node.data_dir);
            let ledger = DiskUsage::of(&node.data_dir.join("ledger"));
            store.files = store.files.saturating_sub(ledger.files);
            store.bytes = store.bytes.saturating_sub(ledger.bytes);
            stores.push(store);
            ledger_bytes = ledger_bytes.max(ledger.bytes);
        }
        let all_bytes: u64 = stores.iter().map(|store| store.bytes).sum();
        let most_bytes = stores.iter().map(|store| store.bytes).max().unwrap_or(0);
        let most_files = stores.iter().map(|store| store.files).max().unwrap_or(0);

        figures.note("rows held", Unit::Millions, rows as f64 / 1e6);
        figures.note("a stored row", Unit::Bytes, all_bytes as f64 / copies as f64);
        figures.note("a worker's disk", Unit::Megabytes, most_bytes as f64 / 1e6);
        figures.note("a worker's files", Unit::Count, most_files as f64);
        figures.note("a voter's ledger", Unit::Megabytes, ledger_bytes as f64 / 1e6);
        figures.note("a node's own memory at rest", Unit::Mebibytes, self.most_memory_mib()?);
        Ok(())
    }
}

/// The saving of some rows, from its start until the cluster is at rest again.
pub struct Saving {
    began: Instant,
    cpu_s: f64,
    client_cpu_s: f64,
    written_bytes: u64,
}

impl Saving {
    pub fn begin(rig: &Rig) -> Result<Self> {
        Ok(Self {
            began: Instant::now(),
            cpu_s: rig.cpu_s()?,
            client_cpu_s: process_cpu_s(std::process::id())?,
            written_bytes: rig.written_bytes()?,
        })
    }

    /// Once the last of `rows` is acknowledged, waits for rest and notes what they cost.
    pub async fn finish(self, rig: &mut Rig, rows: u64, figures: &mut Figures) -> Result<()> {
        let rows = rows as f64;
        let elapsed_s = self.began.elapsed().as_secs_f64();
        let client_cpu_s = process_cpu_s(std::process::id())? - self.client_cpu_s;
        let cpu_s = rig.come_to_rest().await?.cpu_s - self.cpu_s;
        figures.note("saving a row, CPU", Unit::Microseconds, cpu_s * 1e6 / rows);
        figures.note(
            "saving a row, the client's CPU",
            Unit::Microseconds,
            client_cpu_s * 1e6 / rows,
        );
        figures.note("rows saved a second", Unit::Millions, rows / elapsed_s / 1e6);

        let written_bytes = (rig.written_bytes()? - self.written_bytes) as f64;
        if written_bytes > 0.0 {
            let copies = rows * rig.cluster.nodes()?.len().min(3) as f64;
            figures.note("written for a stored row", Unit::Bytes, written_bytes / copies);
        }
        Ok(())
    }
}

/// The payload that some nodes have sent for a purpose, each since it last started.
pub async fn sent_bytes(nodes: &[Node], purpose: &str) -> Result<f64> {
    let mut bytes = 0.0;
    for node in nodes {
        bytes += node.client().metrics().await?.by(SENT, "purpose").get(purpose).unwrap_or(&0.0);
    }
    Ok(bytes)
}

/// The CPU time of a node and its sandboxes.
fn node_cpu_s(pid: u32) -> Result<f64> {
    let ended = greedy::cpu_time_of_ended_sandboxes(pid).unwrap_or_default();
    let living = greedy::sandboxes_of(pid).into_iter().filter_map(|it| process_cpu_s(it).ok());
    Ok(process_cpu_s(pid)? + living.sum::<f64>() + ended.as_secs_f64())
}

/// The CPU time of a process, to the nanosecond: a scan may take less than one tick of `/proc`.
#[cfg(target_os = "linux")]
fn process_cpu_s(pid: u32) -> Result<f64> {
    let clock = nix::time::clock_getcpuclockid(Pid::from_raw(pid.try_into()?));
    let time = clock.and_then(|clock| clock.now());
    Ok(Duration::from(time.with_context(|| format!("process {pid} has died"))?).as_secs_f64())
}

#[cfg(not(target_os = "linux"))]
fn process_cpu_s(_: u32) -> Result<f64> {
    bail!("only Linux tells another process's CPU time")
}
