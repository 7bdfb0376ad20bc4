//! Starting and stopping nodes, clusters and the demo.

use std::{
    io::{BufRead, BufReader},
    net::{SocketAddr, TcpListener},
    process::{Child, Command, Stdio},
};

use nix::sys::signal::Signal;
use serde_json::json;
use tallyfold_client::{Client, QueryRequest};
use tallyfold_workload::cluster::nodes_in;
use tallyfold_workload::ports::free_ports;
use tempfile::TempDir;

use crate::harness::{BINARY, Cluster, eventually, is_listening, signal, text};

/// A child that does not outlive a failing test.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn node(folder: &TempDir, name: &str, port: u16) -> Command {
    let mut command = Command::new(BINARY);
    command.arg("node").arg("--data-dir").arg(folder.path().join(name));
    command.args([format!("--peer=127.0.0.1:{port}"), format!("--http=127.0.0.1:{}", port + 1)]);
    command.stderr(Stdio::piped());
    command
}

fn http(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port + 1).into()
}

#[tokio::test]
async fn a_node_by_itself_is_a_whole_system_that_guards_its_folder() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(2).unwrap());
    for sql in ["CREATE TABLE t (n INT)", "SELECT count(*) FROM t"] {
        let mut alone = Running(node(&folder, "data", port).spawn().unwrap());
        eventually("it listens", || is_listening(http(port)));
        Client::new(&http(port).to_string()).ask(&QueryRequest::new(sql)).await.unwrap();
        let second = node(&folder, "data", port + 3).output().unwrap();
        assert!(text(&second.stderr).contains("another node is using"));

        signal(alone.0.id(), Signal::SIGTERM);
        let log = std::io::read_to_string(alone.0.stderr.take().unwrap()).unwrap();
        assert!(alone.0.wait().unwrap().success() && log.contains("one copy"), "{log}");
    }
    let stranger = node(&folder, "data", port).args(["--id", "n1"]).output().unwrap();
    assert!(text(&stranger.stderr).contains("it holds the data of n0, and this node is n1"));
}

#[test]
fn a_release_leaves_its_name_among_the_owners_and_refuses_that_of_a_later_one() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(2).unwrap());
    let running = Running(node(&folder, "data", port).spawn().unwrap());
    eventually("it listens", || is_listening(http(port)));
    drop(running);

    let owner = |format| folder.path().join(format!("data/owner/a-release-of-format-{format}"));
    std::fs::rename(owner(5), owner(6)).unwrap();
    let refusal = node(&folder, "data", port).output().unwrap();
    assert!(text(&refusal.stderr).contains("it holds the data of a-release-of-format-6"));
}

#[tokio::test]
async fn nodes_started_one_by_one_become_a_cluster_only_once() {
    let (folder, base) = (TempDir::new().unwrap(), free_ports(3).unwrap());
    let ports = [base, base + 3, base + 6];
    let seeds = ports.map(|port| format!("127.0.0.1:{port}")).join(",");
    let _nodes = [0, 1, 2].map(|nth| {
        let (id, site) = (format!("n{nth}"), format!("s{nth}"));
        let mut command = node(&folder, &id, ports[nth]);
        Running(command.args(["--id", &id, "--site", &site, "--seeds", &seeds]).spawn().unwrap())
    });
    eventually("they listen", || ports.map(http).into_iter().all(is_listening));
    let addresses = ports.map(|port| http(port).to_string());
    let init = || Command::new(BINARY).args(["cluster", "init"]).args(&addresses).output().unwrap();
    assert_eq!(text(&init().stderr), "");
    let status = Client::new(&addresses[2]).status().await.unwrap();
    assert_eq!(status.partitions[0].replicas.len(), 3);
    assert!(text(&init().stderr).contains("already"));
}

#[tokio::test]
async fn a_cluster_keeps_its_data_through_a_wipe_growth_retirement_and_a_stop() {
    let cluster = Cluster::start(4);
    let worker = cluster.node(3);
    assert_eq!((&*worker.id, &*worker.site, worker.roles.len()), ("n3", "s0", 1));
    assert_eq!(worker.peer.port(), cluster.node(0).peer.port() + 9);
    cluster.ask("CREATE TABLE t (n INT) WITH (placement = 'scattered')").await;
    for seq in 0..10 {
        cluster.put(0, seq, "n\n1\n").await.unwrap();
    }

    let wiped = cluster.node(1);
    signal(wiped.pid, Signal::SIGKILL);
    eventually("it is seen to be dead", || cluster.printed_by("status").contains("stopped"));
    std::fs::remove_dir_all(&wiped.data_dir).unwrap();
    cluster.local.start_node("n1").unwrap();
    assert_ne!(cluster.node(1).pid, wiped.pid);
    assert!(cluster.put(1, 0, "n\n1\n").await.unwrap().duplicate);

    cluster.local.command(&["up", "--nodes", "5"]).unwrap();
    assert_eq!(cluster.node(3).pid, worker.pid);
    cluster.local.command(&["retire", "--node", "n3"]).unwrap();
    assert!(cluster.node(3).id == "n4" && !is_listening(worker.http));

    assert_eq!(cluster.printed_by("down"), "4 nodes stopped\n");
    assert!(cluster.local.nodes().unwrap().iter().all(|node| !is_listening(node.peer)));
    cluster.local.up().unwrap();
    assert_eq!(cluster.rows("SELECT sum(n) FROM t").await, json!([[10]]));
}

#[test]
fn the_status_says_what_is_amiss() {
    let cluster = Cluster::start(3);
    signal(cluster.node(2).pid, Signal::SIGKILL);
    let says_why = || cluster.printed_by("status").contains("problem: there is no answer from n2");
    eventually("the dead node is named as a problem", says_why);
}

#[test]
fn a_stale_pid_is_never_signalled_and_a_taken_port_is_named() {
    let cluster = Cluster::start(1);
    let node = cluster.node(0);
    cluster.local.command(&["down"]).unwrap();
    let mut bystander = Running(Command::new("sleep").arg("600").spawn().unwrap());
    std::fs::write(node.data_dir.with_file_name("node.pid"), bystander.0.id().to_string()).unwrap();
    assert_eq!(cluster.printed_by("down"), "0 nodes stopped\n");
    assert!(bystander.0.try_wait().unwrap().is_none());

    let _squatter = TcpListener::bind(node.peer).unwrap();
    let complaint = format!("{:#}", cluster.local.up().unwrap_err());
    assert!(complaint.contains(&format!("cannot listen on {}", node.peer)), "{complaint}");
}

#[test]
fn the_demo_leaves_no_process_behind_however_it_ends() {
    for ending in [Signal::SIGINT, Signal::SIGKILL] {
        let (folder, port) = (TempDir::new().unwrap(), free_ports(3).unwrap());
        let mut demo = Command::new(BINARY);
        demo.args(["demo", "--nodes=3", "--history-hours=1", &format!("--base-port={port}")]);
        demo.env("TMPDIR", folder.path()).stdout(Stdio::piped());
        let mut demo = Running(demo.spawn().unwrap());
        let mut lines = BufReader::new(demo.0.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().trim_end().ends_with("   9.999")));
        assert!(lines.any(|line| line.unwrap().contains("Ctrl-C")));
        let dir = folder.path().read_dir().unwrap().next().unwrap().unwrap().path();
        let nodes = nodes_in(&dir).unwrap();
        assert!(nodes.iter().all(|node| is_listening(node.http)));

        signal(demo.0.id(), ending);
        if demo.0.wait().unwrap().success() {
            assert!(!dir.exists() && nodes.iter().all(|node| !is_listening(node.http)));
        } else {
            assert_eq!(ending, Signal::SIGKILL);
            eventually("its nodes stop", || nodes.iter().all(|node| !is_listening(node.http)));
        }
    }
}

#[tokio::test]
async fn only_a_member_that_the_cluster_can_spare_is_retired() {
    let cluster = Cluster::start(4);
    let url = cluster.node(0).http.to_string();
    let retire = |node| cluster.run(&["cluster", "retire", "--url", &url, "--node", node], b"");
    let refusal = |node| text(&retire(node).stderr);
    assert!(refusal("n33").contains("n33 is not a member"));
    assert!(refusal("n2").contains("that the ledger needs"));
    assert!(retire("n3").status.success() && retire("n3").status.success());
    assert!(refusal("n2").contains("that a partition needs"));

    cluster.local.command(&["down"]).unwrap();
    cluster.local.command(&["up"]).unwrap();
    assert_eq!(cluster.local.nodes().unwrap().len(), 3);
}

#[tokio::test]
async fn a_gateway_confirms_its_own_retirement() {
    let cluster = Cluster::with_options(4, vec!["--gateways=4".into(), "--secure".into()]);
    let token = cluster.token("create ann --rights admin");
    let mut retire = cluster.command(&["cluster", "retire", "--node", "n0", "--url"]);
    retire.arg(cluster.node(0).http.to_string());
    let run =
        retire.env("TALLYFOLD_CA", "certs/ca.pem").env("TALLYFOLD_TOKEN", token).output().unwrap();
    assert_eq!(text(&run.stdout), "n0 has left the cluster\n", "{}", text(&run.stderr));
    eventually("it has stopped", || !is_listening(cluster.node(0).http));
}

#[test]
fn gateways_are_seeds_since_they_may_inherit_all_the_votes() {
    let cluster = Cluster::with_options(4, vec!["--gateways=4".into()]);
    let settings = std::fs::read_to_string(cluster.node(0).data_dir.with_file_name("node.toml"));
    assert!(settings.unwrap().contains(&cluster.node(3).peer.to_string()));
}
