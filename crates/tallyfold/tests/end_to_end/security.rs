//! Each door, tried without its key.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    path::Path,
    process::Command,
    sync::Arc,
    time::Duration,
};

use nix::sys::signal::Signal;
use serde_json::json;
use tallyfold_client::{Client, Credentials, Failure, Format, QueryRequest};
use tallyfold_net::PeerTls;
use tallyfold_workload::ports::free_ports;
use tokio_rustls::rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

use crate::harness::{BINARY, Cluster, eventually, is_listening, raw, refusal, signal, text};

impl Cluster {
    /// What `tallyfold token ARGUMENTS` prints for the root.
    pub fn token(&self, arguments: &str) -> String {
        let certs = self.local.dir().join("certs");
        let output = Command::new(BINARY)
            .args(["token", "--url", &self.node(0).http.to_string()])
            .args(arguments.split(' '))
            .env("TALLYFOLD_CA", certs.join("ca.pem"))
            .env("TALLYFOLD_TOKEN", format!("@{}", certs.join("root.token").display()))
            .output()
            .unwrap();
        assert!(output.status.success(), "{}", text(&output.stderr));
        text(&output.stdout).trim().into()
    }

    pub fn bearer(&self, gateway: usize, token: Option<&str>) -> Client {
        let credentials = Credentials::new(token, &self.local.dir().join("certs/ca.pem")).unwrap();
        credentials.client(&self.node(gateway).http.to_string())
    }
}

pub fn status<T>(outcome: Result<T, Failure>) -> u16 {
    if outcome.is_ok() { 200 } else { refusal(outcome.map(drop)).status }
}

#[tokio::test]
async fn each_route_wants_its_right() {
    let cluster = Cluster::secure(3);
    cluster.ask("CREATE TABLE t (n INT)").await;
    cluster.put(0, 0, "n\n1\n").await.unwrap();
    let [reader, writer, admin] = ["read", "write", "admin"]
        .map(|right| cluster.token(&format!("create {right} --rights {right}")));

    for (token, reads, writes, administers) in [
        (None, 401, 401, 401),
        (Some(&reader[..reader.len() - 1]), 401, 401, 401),
        (Some(&reader), 200, 403, 403),
        (Some(&writer), 403, 200, 403),
        (Some(&admin), 200, 200, 200),
    ] {
        let client = cluster.bearer(1, token);
        let ask = async |sql| status(client.ask(&QueryRequest::new(sql)).await);
        assert_eq!(ask("SELECT count(*) FROM t").await, reads);
        for path in ["/v1/tables/t/batches/p/0", "/v1/cluster"] {
            assert_eq!(status(client.get(path).await), reads, "{path}");
        }
        for path in ["/v1/tables", "/v1/tables/t/batches"] {
            assert_eq!(status(client.get(path).await), reads.min(writes), "{path}");
        }
        assert_eq!(status(client.put("t", "p", 1, Format::Csv, "n\n1\n".into()).await), writes);
        for sql in [
            "/* SELECT */ create TABLE u (n INT)",
            "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t",
            "DROP MATERIALIZED VIEW IF EXISTS v",
            "DROP TABLE t",
        ] {
            assert_eq!(ask(sql).await, administers, "{sql}");
        }
        assert_eq!(status(client.get("/v1/tokens").await), administers);
        let new = json!({"name": "new", "rights": ["admin"]});
        for path in ["/v1/tokens", "/v1/tokens/new/revoke"] {
            assert_eq!(status(client.post(path, &new).await), administers, "{path}");
        }
        for path in ["/v1/cluster/init", "/v1/nodes/n9/retire"] {
            let refused = status(client.post(path, &json!([])).await);
            assert_eq!(refused, if administers == 200 { 400 } else { administers }, "{path}");
        }
        assert_eq!(status(client.get("/readyz").await), 200);
    }

    let (status, reply) = raw(cluster.node(0).http, "GET /v1/cluster HTTP/1.1\r\n\r\n", false);
    assert!(status == 400 && reply.to_string().contains("https://"), "{reply}");
    let trusts_others = Client::new(cluster.client(0).url()).get("/healthz").await;
    assert!(matches!(trusts_others, Err(Failure::Unanswered(_))));
}

#[tokio::test]
async fn a_revoked_token_is_dead_even_where_the_news_came_late() {
    let cluster = Cluster::secure(3);
    let secret = cluster.token("create ann --rights read,write");
    assert_eq!(cluster.token("list"), "ann\tread,write");
    let use_it =
        async |gateway| status(cluster.bearer(gateway, Some(&secret)).get("/v1/tables").await);
    assert_eq!([use_it(0).await, use_it(1).await, use_it(2).await], [200; 3]);

    signal(cluster.node(2).pid, Signal::SIGSTOP);
    cluster.token("revoke ann");
    assert_eq!([use_it(0).await, use_it(1).await], [401; 2]);
    // The third wakes alone, with no way to hear of it.
    for node in [cluster.node(0), cluster.node(1)] {
        signal(node.pid, Signal::SIGKILL);
        eventually("it is dead", || !is_listening(node.peer));
    }
    signal(cluster.node(2).pid, Signal::SIGCONT);
    let probe = cluster.bearer(2, Some(&secret)).put("t", "p", 0, Format::Csv, "n\n".into()).await;
    assert!(refusal(probe).message.contains("to check the token"));
    cluster.local.up().unwrap();
    assert_eq!(use_it(2).await, 401);

    let root = fs::read_to_string(cluster.local.dir().join("certs/root.token")).unwrap();
    for kept in ["n0", "n1", "n2", "certs/n0", "cluster.json"] {
        let path = cluster.local.dir().join(kept);
        assert!(!holds(&path, &secret[3..]) && !holds(&path, &root.trim()[3..]), "{kept}");
    }
}

#[tokio::test]
async fn a_token_revokes_no_other_after_its_own_revocation_but_may_revoke_itself() {
    let cluster = Cluster::secure(3);
    let [stolen, own] =
        ["stolen", "own"].map(|name| cluster.token(&format!("create {name} --rights admin")));
    let (thief, nothing) = (cluster.bearer(2, Some(&stolen)), json!({}));
    let pids = [0, 1, 2].map(|node| cluster.node(node).pid);
    thief.get("/v1/tokens").await.unwrap();

    // The third gateway lets the request in, and cannot reach the ledger until the token is revoked.
    pids[..2].iter().for_each(|&pid| signal(pid, Signal::SIGSTOP));
    let meanwhile = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        signal(pids[2], Signal::SIGSTOP);
        pids[..2].iter().for_each(|&pid| signal(pid, Signal::SIGCONT));
        cluster.token("revoke stolen");
        signal(pids[2], Signal::SIGCONT);
    };
    let (reply, ()) = tokio::join!(thief.post("/v1/tokens/own/revoke", &nothing), meanwhile);
    assert!(reply.is_err() && cluster.token("list").starts_with("own"));

    cluster.bearer(0, Some(&own)).post("/v1/tokens/own/revoke", &nothing).await.unwrap();
    assert_eq!(cluster.token("list"), "");
}

#[tokio::test]
async fn a_worker_wants_the_same_tokens_and_forgets_a_revoked_one() {
    let cluster = Cluster::secure(7);
    cluster.ask("CREATE TABLE t (n INT)").await;
    let [reader, writer] =
        ["read", "write"].map(|right| cluster.token(&format!("create {right} --rights {right}")));
    let put = async |token| {
        cluster.bearer(6, token).put_for_hint("t", "p", 0, Format::Csv, "n\n1\n".into()).await
    };
    for (token, refused) in [(None, 401), (Some(&writer[1..]), 401), (Some(&reader), 403)] {
        assert_eq!(status(put(token).await), refused);
    }
    assert!(put(Some(&writer)).await.unwrap().home.unwrap().starts_with("https://"));
    cluster.token("revoke write");
    assert_eq!(status(put(Some(&writer)).await), 401);
}

fn holds(path: &Path, secret: &str) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| holds(&entry.path(), secret)),
        Err(_) => text(&fs::read(path).unwrap_or_default()).contains(secret),
    }
}

#[test]
fn only_the_clusters_own_certificates_open_the_peer_port() {
    let cluster = Cluster::secure(1);
    let (ours, theirs) = (cluster.local.dir().join("certs"), cluster.local.dir().join("other"));
    for dir in [&ours, &theirs] {
        Command::new(BINARY).args(["certs", "n7", "--dir"]).arg(dir).output().unwrap();
    }
    let peer = cluster.node(0).peer;
    let greets = |showing: Option<&Path>| {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(ours.join("ca.pem")).unwrap()).unwrap();
        let config = ClientConfig::builder_with_provider(tallyfold_net::crypto());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = config.with_root_certificates(roots);
        let config = match showing {
            None => config.with_no_client_auth(),
            Some(dir) => {
                let chain = vec![CertificateDer::from_pem_file(dir.join("n7/node.pem")).unwrap()];
                let key = PrivateKeyDer::from_pem_file(dir.join("n7/node.key")).unwrap();
                config.with_client_auth_cert(chain, key).unwrap()
            }
        };
        let tls = ClientConnection::new(Arc::new(config), PeerTls::NAME.try_into().unwrap());
        says_hello(StreamOwned::new(tls.unwrap(), TcpStream::connect(peer).unwrap()))
    };
    assert!(greets(Some(&ours)), "a node that was certified later is let in");
    assert!(!greets(None) && !greets(Some(&theirs)));
    assert!(!says_hello(TcpStream::connect(peer).unwrap()));
}

fn says_hello(mut stream: impl Read + Write) -> bool {
    let mut heard = [0; 4];
    stream.write_all(b"TFLD\x02").and_then(|()| stream.read_exact(&mut heard)).ok();
    heard == *b"TFLD"
}

#[test]
fn an_open_node_stays_on_loopback() {
    let (folder, port) = (tempfile::tempdir().unwrap(), free_ports(1).unwrap());
    for exposed in ["peer", "http", "pg"] {
        let mut node = Command::new(BINARY);
        node.args(["node", "--advertise", "127.0.0.1:1", "--data-dir"]).arg(folder.path());
        for (door, port) in ["peer", "http", "pg"].into_iter().zip(port..) {
            let host = if door == exposed { "0.0.0.0" } else { "127.0.0.1" };
            node.arg(format!("--{door}={host}:{port}"));
        }
        // It would stop at once for want of a tether's holder, and call that a success.
        let output = node.arg("--set=tether=/dev/null").output().unwrap();
        assert!(!output.status.success() && text(&output.stderr).contains("--insecure"));
        assert!(node.arg("--insecure").output().unwrap().status.success());
    }
}

fn post(to: SocketAddr, headers: &str, body: &str) -> u16 {
    let length = body.len();
    let request = format!("POST /v1/query HTTP/1.1\r\n{headers}content-length: {length}\r\n\r\n");
    raw(to, &(request + body), false).0
}

#[test]
fn a_page_from_elsewhere_cannot_drive_an_open_node() {
    let cluster = Cluster::start(1);
    for (headers, status) in [
        ("host: localhost:1|content-type: application/x-www-form-urlencoded", 200),
        ("host: [::1]:1|content-type: text/plain|authorization: Bearer anything", 200),
        ("host: 127.0.0.1:1|origin: http://127.0.0.1:1", 200),
        ("host: 127.0.0.1:1|origin: http://127.0.0.1:1|sec-fetch-site: same-origin", 200),
        ("host: 127.0.0.1:1|origin: https://example.com", 403),
        ("host: 127.0.0.1:1|origin: http://127.0.0.1:2", 403),
        ("host: 127.0.0.1:1|origin: null", 403),
        ("host: 127.0.0.1:1|sec-fetch-site: cross-site", 403),
        ("host: 127.0.0.1:1|sec-fetch-site: same-site", 403),
        // A name that has been pointed at this machine.
        ("host: example.com:1|origin: http://example.com:1|sec-fetch-site: same-origin", 403),
        ("host: localhost.example.com", 403),
        ("host: 127.0.0.1.example.com", 403),
    ] {
        let lines = headers.replace('|', "\r\n") + "\r\n";
        assert_eq!(
            post(cluster.node(0).http, &lines, r#"{"sql": "SELECT 1"}"#),
            status,
            "{headers}"
        );
    }
}

#[tokio::test]
async fn sql_reaches_no_file() {
    let cluster = Cluster::start(1);
    let (secret, new) = (cluster.local.dir().join("secret.csv"), cluster.local.dir().join("new"));
    fs::write(&secret, "n\n31337\n").unwrap();
    cluster.ask("CREATE TABLE t (n INT)").await;
    for sql in [
        "SELECT * FROM 'SECRET' LIMIT 1",
        "SELECT * FROM \"file://SECRET\" LIMIT 1",
        "SELECT * FROM read_csv('SECRET') LIMIT 1",
        "SELECT pg_read_file('SECRET')",
        "SELECT lo_export(1, 'NEW')",
        "CREATE EXTERNAL TABLE e (n INT) STORED AS CSV LOCATION 'SECRET'",
        "CREATE TABLE e (n INT) LOCATION 'SECRET'",
        "CREATE TABLE e (n INT) WITH (location = 'SECRET')",
        "COPY t FROM 'SECRET'",
        "COPY (SELECT 1) TO 'NEW'",
        "COPY t TO PROGRAM 'touch NEW'",
        "EXPLAIN ANALYZE COPY (SELECT 1) TO 'NEW'",
        "SET datafusion.runtime.temp_directory = 'NEW'",
    ] {
        let sql =
            sql.replace("SECRET", secret.to_str().unwrap()).replace("NEW", new.to_str().unwrap());
        let outcome = cluster.client(0).ask(&QueryRequest::new(&sql)).await;
        assert!(outcome.is_err(), "{sql}");
        assert_eq!(refusal(outcome).status / 100, 4, "{sql}");
    }
    assert!(!new.exists());
}

#[tokio::test]
async fn oversize_and_deep_requests_are_refused() {
    let cluster = Cluster::start(1);
    let http = cluster.node(0).http;
    assert_eq!(post(http, "", &" ".repeat(11 << 20)), 413);
    for opening in ["[", r#"{"sql":"#, r#"{"as_of":["#] {
        assert_eq!(post(http, "", &opening.repeat(200_000)), 400);
    }
    cluster.ask("CREATE TABLE t (n INT)").await;
    let row = format!(r#"{{"n": {}{}}}"#, "[".repeat(500_000), "]".repeat(500_000));
    assert_eq!(status(cluster.client(0).put("t", "p", 0, Format::Ndjson, row.into()).await), 400);

    let mut endless = TcpStream::connect(http).unwrap();
    endless.write_all(b"GET /healthz HTTP/1.1\r\nx: ").unwrap();
    assert!((0..64).any(|_| endless.write_all(&[b'x'; 1 << 20]).is_err()), "headers have no limit");
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[0]]));
}

#[tokio::test]
async fn slow_strangers_hold_up_nobody_and_are_sent_away() {
    let cluster = Cluster::secure(1);
    let begin = |door| {
        let mut stranger = TcpStream::connect(door).unwrap();
        // The start of a TLS handshake.
        stranger.write_all(&[22, 3, 1]).unwrap();
        stranger
    };
    let node = cluster.node(0);
    let strangers: Vec<_> = [node.http, node.peer].repeat(100).into_iter().map(begin).collect();
    assert_eq!(cluster.rows("SELECT 1").await, json!([[1]]));
    for mut stranger in strangers {
        stranger.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
        stranger.read_to_end(&mut Vec::new()).expect("the node hangs up");
    }
}
