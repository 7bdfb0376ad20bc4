//! What a rolling upgrade needs of one release: a stop that fails no request, and the operator's commands.

use std::{
    fs::File,
    io::{Read, Write},
    net::TcpStream,
};

use nix::sys::signal::Signal;
use tallyfold_model::VersionRange;

use crate::harness::{Cluster, eventually, is_listening, raw, refusal, signal, text};

#[tokio::test]
async fn finalizing_is_safe_to_repeat_and_a_folder_of_a_later_version_is_refused() {
    let (cluster, this) = (Cluster::start(3), VersionRange::SUPPORTED.newest);
    assert!(cluster.printed_by("status").contains(&format!("\n{this}\n")));
    let finalized = cluster.run(&["cluster", "finalize"], b"");
    assert_eq!(text(&finalized.stdout), format!("the cluster is at {this}\n"));

    cluster.local.command(&["down"]).unwrap();
    let marker = |version| cluster.node(1).data_dir.join(format!("witness/{version}.version"));
    assert!(marker(this.0).exists());
    File::create(marker(this.0 + 1)).unwrap();
    let refused = cluster.local.command(&["start", "--node", "n1"]).unwrap_err();
    assert!(format!("{refused:#}").contains("run a newer release"), "{refused:#}");
}

#[tokio::test]
async fn a_draining_node_is_not_ready_and_goes_on_serving() {
    let cluster = Cluster::with_settings(1, &["drain_ms=600000"]);
    signal(cluster.node(0).pid, Signal::SIGTERM);
    while cluster.client(0).get("/readyz").await.is_ok() {}
    assert!(refusal(cluster.client(0).get("/readyz").await).message.contains("about to stop"));
    cluster.ask("CREATE TABLE t (n INT)").await;
    signal(cluster.node(0).pid, Signal::SIGKILL);
}

#[tokio::test]
async fn a_connection_that_is_open_when_the_port_closes_is_answered_and_told_to_close() {
    let cluster = Cluster::start(1);
    let node = cluster.node(0);
    let mut idle = TcpStream::connect(node.http).unwrap();
    signal(node.pid, Signal::SIGTERM);
    eventually("the port is closed", || !is_listening(node.http));
    idle.write_all(b"GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
    let mut reply = String::new();
    idle.read_to_string(&mut reply).unwrap();
    assert!(reply.starts_with("HTTP/1.1 200") && reply.contains("connection: close"), "{reply}");
}

#[tokio::test]
async fn a_command_of_a_dropped_release_is_refused() {
    let cluster = Cluster::start(1);
    for (release, expected) in [("0.5.0", 400), ("12", 200)] {
        let head = "POST /v1/backup/hold-erasure HTTP/1.1\r\nhost: localhost\r\nconnection: close";
        let request =
            format!("{head}\r\ntallyfold-release: {release}\r\ncontent-length: 0\r\n\r\n");
        let (status, reply) = raw(cluster.node(0).http, &request, false);
        assert_eq!((status, reply.to_string().contains("upgrade it")), (expected, expected != 200));
    }
}
