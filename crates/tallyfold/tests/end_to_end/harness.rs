//! A real cluster on free ports, which is gone when the test is, however the test ends.

use std::{
    fs::{self, File},
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    process::{Command, Output, Stdio},
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;
use tallyfold_client::{Answer, Client, Failure, Format, QueryRequest, Receipt, Refusal};
use tallyfold_workload::cluster::{LocalCluster, Node, Spec};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_tallyfold");

pub struct Cluster {
    pub local: LocalCluster,
    /// The nodes stop when this is unlocked, even if the test is killed.
    _tether: File,
    _folder: TempDir,
}

impl Cluster {
    pub fn start(nodes: usize) -> Self {
        Self::with_settings(nodes, &[])
    }

    pub fn with_settings(nodes: usize, settings: &[&str]) -> Self {
        Self::with_options(
            nodes,
            settings.iter().map(|setting| format!("--set={setting}")).collect(),
        )
    }

    /// Its clients have the root token.
    pub fn secure(nodes: usize) -> Self {
        Self::with_options(nodes, vec!["--secure".into()])
    }

    pub fn with_options(nodes: usize, mut options: Vec<String>) -> Self {
        let folder = TempDir::new().unwrap();
        let tether_path = folder.path().join("tether");
        let tether = File::create(&tether_path).unwrap();
        tether.lock().unwrap();
        options.push(format!("--set=tether={}", tether_path.display()));
        let (binary, dir) = (BINARY.into(), folder.path().join("cluster"));
        let spec = Spec { binary, dir, nodes, sites: 3, base_port: None, options };
        Self { local: LocalCluster::start(spec).unwrap(), _tether: tether, _folder: folder }
    }

    pub fn node(&self, position: usize) -> Node {
        self.local.nodes().unwrap().swap_remove(position)
    }

    pub fn client(&self, position: usize) -> Client {
        self.node(position).client()
    }

    pub async fn ask(&self, sql: &str) -> Answer {
        self.client(0).ask(&QueryRequest::new(sql)).await.expect(sql)
    }

    pub async fn rows(&self, sql: &str) -> Value {
        self.ask(sql).await.rows.into()
    }

    /// Sends batch `p/seq` of the table `t`.
    pub async fn put(&self, gateway: usize, seq: u64, csv: &str) -> Result<Receipt, Failure> {
        self.client(gateway).put("t", "p", seq, Format::Csv, csv.to_owned().into()).await
    }

    /// Waits until a table refuses some old rows, which its retention does only after a moment.
    pub async fn await_retention(&self, table: &str, old_csv: &'static str) {
        for seq in 0.. {
            let saved = self.client(0).put(table, "old", seq, Format::Csv, old_csv.into()).await;
            if saved.is_err() {
                return assert_eq!(refusal(saved).status, 410);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// A client command, aimed at the first gateway and run in the cluster's folder.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(args).current_dir(self.local.dir());
        command.env("TALLYFOLD_URL", self.node(0).http.to_string());
        command
    }

    pub fn run(&self, args: &[&str], input: &[u8]) -> Output {
        let mut command = self.command(args);
        let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = piped.spawn().unwrap();
        child.stdin.take().unwrap().write_all(input).unwrap();
        child.wait_with_output().unwrap()
    }

    /// What `tallyfold cluster COMMAND --dir DIR` prints.
    pub fn printed_by(&self, command: &str) -> String {
        let mut run = Command::new(BINARY);
        let Output { stdout, .. } =
            run.args(["cluster", command, "--dir"]).arg(self.local.dir()).output().unwrap();
        text(&stdout)
    }
}

#[track_caller]
pub fn refusal<T: std::fmt::Debug>(outcome: Result<T, Failure>) -> Refusal {
    match outcome {
        Err(Failure::Refused(refusal)) => refusal,
        other => panic!("expected a refusal, not {other:?}"),
    }
}

/// Sends bytes that no HTTP client would, and gives the reply's status and JSON.
pub fn raw(to: SocketAddr, request: &str, then_hang_up: bool) -> (u16, Value) {
    let (status, body) = raw_text(to, request, then_hang_up);
    (status, serde_json::from_str(&body).expect(&body))
}

pub fn raw_text(to: SocketAddr, request: &str, then_hang_up: bool) -> (u16, String) {
    let mut stream = TcpStream::connect(to).unwrap();
    let request = request.replacen("\r\n", "\r\nconnection: close\r\n", 1);
    stream.write_all(request.as_bytes()).unwrap();
    if then_hang_up {
        stream.shutdown(std::net::Shutdown::Write).unwrap();
    }
    let mut reply = String::new();
    stream.read_to_string(&mut reply).unwrap();
    let (head, body) = reply.split_once("\r\n\r\n").expect("a reply");
    (head[9..12].parse().unwrap(), body.into())
}

/// Returns from a `SIGSTOP` only once the process has stopped. Its threads work on until the one
/// that got the signal is scheduled.
pub fn signal(pid: u32, signal: Signal) {
    kill(Pid::from_raw(pid as i32), signal).unwrap();
    if signal == Signal::SIGSTOP {
        eventually("every thread has stopped", || {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
            let mut stats = threads.flat_map(|it| fs::read_to_string(it.path().join("stat")));
            stats.all(|stat| stat.rsplit_once(") ").is_some_and(|it| it.1.starts_with('T')))
        });
    }
}

pub fn is_listening(address: SocketAddr) -> bool {
    TcpStream::connect(address).is_ok()
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "it never came true that {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn text(output: &[u8]) -> String {
    String::from_utf8_lossy(output).into_owned()
}

/// Whether a file has a text, or any file in a folder.
pub fn spells_out(path: &std::path::Path, text: &str) -> bool {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| spells_out(&entry.path(), text)),
        Err(_) => std::fs::read(path)
            .is_ok_and(|it| it.windows(text.len()).any(|it| it == text.as_bytes())),
    }
}
