//! The PostgreSQL port, message by message. Real clients are tried in `crates/postgres/clients`.

mod advisory_locks;
mod compound;
mod drivers;
mod holdings;
mod limits;
mod operator;
mod rivals;
mod sessions;
mod sqlstates;
mod statements;
mod stored_values;
mod transactions;
mod zones;

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    sync::Arc,
};

use nix::sys::signal::Signal;
use serde_json::json;
use tokio_rustls::rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, pem::PemObject},
};

use crate::harness::{Cluster, eventually, raw_text, signal, text};

const STARTUP: &[u8] = b"\0\0\0\x10\0\x03\0\0user\0a\0\0";
const WANTS_TLS: &[u8] = b"\0\0\0\x08\x04\xd2\x16\x2f";
const ENDLESS: &str = "SELECT count(*) FROM generate_series(1, 200000) a, generate_series(1, 200000) b WHERE a + b = 7";
/// Its last row fails, after megabytes of others.
const BREAKS: &str = "SELECT repeat('x', 100), 1 / (n - 50000) FROM generate_series(1, 50000) n";

pub struct Client<S> {
    socket: S,
    key: Vec<u8>,
}

impl Client<TcpStream> {
    fn new(cluster: &Cluster) -> Self {
        Self { socket: TcpStream::connect(cluster.node(0).pg).unwrap(), key: Vec::new() }
    }

    pub fn ready(cluster: &Cluster) -> Self {
        Self::ready_at(cluster, 0)
    }

    fn ready_at(cluster: &Cluster, gateway: usize) -> Self {
        let socket = TcpStream::connect(cluster.node(gateway).pg).unwrap();
        let mut client = Self { socket, key: Vec::new() };
        client.socket.write_all(STARTUP).unwrap();
        assert_eq!(client.hear(), "R Z");
        client
    }

    fn secure(cluster: &Cluster, token: &str) -> (Client<impl Read + Write + use<>>, String) {
        let (Self { mut socket, key }, mut reply) = (Self::new(cluster), [0]);
        socket.write_all(WANTS_TLS).and_then(|()| socket.read_exact(&mut reply)).unwrap();
        let mut client = Client { socket: with_tls(cluster, socket), key };
        client.socket.write_all(STARTUP).unwrap();
        let heard = client.say(b'p', format!("{token}\0")).hear();
        (client, heard)
    }
}

fn with_tls(cluster: &Cluster, socket: TcpStream) -> StreamOwned<ClientConnection, TcpStream> {
    let (mut roots, ca) = (RootCertStore::empty(), cluster.local.dir().join("certs/ca.pem"));
    roots.add(CertificateDer::from_pem_file(ca).unwrap()).unwrap();
    let config = ClientConfig::builder_with_provider(tallyfold_net::crypto());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = Arc::new(config.with_root_certificates(roots).with_no_client_auth());
    StreamOwned::new(
        ClientConnection::new(config, "127.0.0.1".try_into().unwrap()).unwrap(),
        socket,
    )
}

impl<S: Read + Write> Client<S> {
    fn say(&mut self, kind: u8, body: impl AsRef<[u8]>) -> &mut Self {
        let length = (body.as_ref().len() as u32 + 4).to_be_bytes();
        self.socket.write_all(&[&[kind], &length[..], body.as_ref()].concat()).unwrap();
        self
    }

    /// The text of the next message that ends a statement, well or badly.
    fn next_tag(&mut self) -> String {
        loop {
            let mut head = [0; 5];
            self.socket.read_exact(&mut head).unwrap();
            let mut body = vec![0; u32::from_be_bytes(head[1..].try_into().unwrap()) as usize - 4];
            self.socket.read_exact(&mut body).unwrap();
            if b"CE".contains(&head[0]) {
                return text(&body).trim_end_matches('\0').into();
            }
        }
    }

    /// The messages up to the next "ready": rows by their first value, errors by their SQLSTATE,
    /// and others by their letter. "Ready" is `ZT` in a transaction, and `ZE` in one that has failed.
    fn hear(&mut self) -> String {
        let (mut heard, mut head) = (Vec::new(), [0; 5]);
        while head[0] != b'Z' && self.socket.read_exact(&mut head).is_ok() {
            let mut body = vec![0; u32::from_be_bytes(head[1..].try_into().unwrap()) as usize - 4];
            self.socket.read_exact(&mut body).unwrap();
            match head[0] {
                b'K' => self.key = body,
                b'S' => {}
                b'Z' if body != b"I" => heard.push(format!("Z{}", text(&body))),
                b'D' if body != [0, 0] => heard.push(text(&body[6..])),
                b'E' => heard.push(text(&body).split("\0C").nth(1).unwrap()[..5].into()),
                other => heard.push(char::from(other).into()),
            }
        }
        heard.join(" ")
    }

    pub fn ask(&mut self, sql: &str) -> String {
        self.say(b'Q', format!("{sql}\0")).hear()
    }
}

#[test]
fn statements_run_in_order_until_one_fails() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    assert_eq!(client.ask("-- ping"), "I Z");
    let script =
        "CREATE TABLE t (n INT); COMMIT; SELECT ';'; SHOW as_of; SELECT nope; DROP TABLE t";
    assert_eq!(client.ask(script), "C N C T N ; C T newest C 42703 Z");
    assert_eq!(client.ask("SELECT relname FROM pg_class WHERE relkind = 'r'"), "T t C Z");
    assert_eq!(client.ask("SELECT count(*) FROM pg_index i WHERE any_function(i.x)"), "T 0 C Z");
    assert_eq!(client.ask("SELECT id FROM system.nodes WHERE leader"), "T n0 C Z");
    let gaps =
        "SELECT coalesce(c, 0) FROM generate_series(now(), now() + '1 day'::interval, '1 day') d
        LEFT JOIN (SELECT now() AS day, count(*) + 5 AS c FROM t) counts ON day = d ORDER BY d";
    assert_eq!(client.ask(gaps), "T N 5 0 C Z");
    assert!(client.ask(BREAKS).ends_with(" 22012 Z"));
}

#[test]
fn a_portal_gives_its_rows_a_few_at_a_time() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.say(b'P', "s\0SELECT n FROM generate_series(1, $1) n\0\0\0").say(b'D', "Ss\0");
    let (bind_three, take_two) = ("\0s\0\0\0\0\x01\0\0\0\x013\0\0", "\0\0\0\0\x02");
    client.say(b'B', bind_three).say(b'E', take_two).say(b'E', take_two);
    assert_eq!(client.say(b'S', "").hear(), "1 t T 2 N 1 2 s 3 C Z");
    // After an error, all is skipped up to the next Sync.
    client.say(b'E', take_two).say(b'B', bind_three).say(b'E', take_two);
    assert_eq!(client.say(b'S', "").hear(), "34000 Z");

    client.ask("CREATE TABLE t (n INT)");
    client.say(b'P', "\0SELECT max(n) FROM t\0\0\0").say(b'D', "S\0").say(b'S', "").hear();
    client.ask("DROP TABLE t; CREATE TABLE t (n TEXT)");
    client.say(b'B', [0; 8]).say(b'E', take_two);
    assert_eq!(client.say(b'S', "").hear(), "2 0A000 Z", "its columns are not as described");
}

#[test]
fn a_query_stops_for_its_own_key_or_when_its_client_leaves() {
    let cluster = Cluster::start(1);
    let (mut client, mut watcher) = (Client::ready(&cluster), Client::ready(&cluster));
    let mut await_running = |count: usize| {
        let counted = format!("T {} C Z", count + 1);
        eventually("it runs", || watcher.ask("SELECT count(*) FROM system.queries") == counted);
    };
    let cancel = |key: &[u8]| {
        let mut canceller = Client::new(&cluster);
        canceller.socket.write_all(&[b"\0\0\0\x10\x04\xd2\x16\x2e", key].concat()).unwrap();
        canceller.hear();
    };
    client.say(b'Q', format!("{ENDLESS}\0"));
    await_running(1);
    cancel(&[&client.key[..7], &[!client.key[7]]].concat());
    await_running(1);
    cancel(&client.key);
    assert!(client.hear().ends_with("57014 Z"));
    for sql in [ENDLESS, &ENDLESS.replace("a,", "a JOIN").replace("WHERE", "ON")] {
        assert!(client.ask(&format!("SET statement_timeout = 300; {sql}")).ends_with("57014 Z"));
        let mut leaver = Client::ready(&cluster);
        // The first rows are sent once the query is under way.
        let sql = format!("SELECT * FROM generate_series(1, 20000) UNION ALL {sql}");
        leaver.say(b'Q', format!("SET statement_timeout = 0; {sql}\0"));
        leaver.socket.read_exact(&mut [0; 256 << 10]).unwrap();
        await_running(1);
        drop(leaver);
        await_running(0);
    }

    signal(cluster.node(0).pid, Signal::SIGTERM);
    assert_eq!(watcher.hear(), "57P01");
}

#[test]
fn oversize_deep_and_broken_messages_cost_only_their_sender() {
    let cluster = Cluster::start(1);
    let mut silent = Client::new(&cluster);
    let mut client = Client::ready(&cluster);
    for (open, close) in [("(", ")"), ("quote_ident(", ")"), ("(SELECT ", " FROM pg_class)")] {
        for depth in [14, 30_000] {
            let heard = client.ask(&format!(
                "SELECT {}'a'{} FROM pg_type",
                open.repeat(depth),
                close.repeat(depth)
            ));
            assert!(heard.ends_with('Z') && (depth < 100 || heard == "54000 Z"), "{open} {heard}");
        }
    }
    for message in [&b"Q\x7f\0\0\0"[..], b"Q\0\0\0\0", b"B\0\0\0\x08\0\0\xff\xff", b"?\0\0\0\x04"] {
        let mut hostile = Client::ready(&cluster);
        hostile.socket.write_all(message).unwrap();
        assert_eq!(hostile.hear(), "08P01");
    }
    let mut stranger = Client::new(&cluster);
    stranger.socket.write_all(b"POST").unwrap();
    assert_eq!((stranger.hear(), silent.hear()), ("08P01".into(), String::new()));
    assert_eq!(client.ask("SELECT 7"), "T N 7 C Z");
}

#[test]
fn a_conflict_names_nothing_behind_a_barrier() {
    let cluster = Cluster::secure(1);
    let connect = |token| Client::secure(&cluster, &cluster.token(token)).0;
    let mut admin = connect("create admin --rights read,write,admin");
    admin.ask("CREATE TABLE secrets (n INT); CREATE VIEW secret_view AS SELECT n FROM secrets");
    admin.ask("CREATE VIEW own WITH (security_barrier) AS SELECT n FROM secret_view");
    let mut supplier = connect("create s1 --rights read --tables own --schemas of_s1");
    assert_eq!(supplier.ask("CREATE SCHEMA of_s1; CREATE TABLE of_s1.t (n BIGINT)"), "C C Z");
    for change in [
        "INSERT INTO secrets VALUES (1)",
        "CREATE OR REPLACE VIEW secret_view AS SELECT n FROM secrets WHERE n > 0",
    ] {
        let bill = "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO of_s1.t SELECT sum(n) FROM own";
        assert_eq!(supplier.ask(bill), "C C ZT");
        assert_eq!(admin.ask(change), "C Z");
        let refusal = supplier.say(b'Q', "COMMIT\0").next_tag();
        assert!(refusal.contains("40001") && !refusal.contains("secret"), "{refusal}");
        assert_eq!(supplier.hear(), "Z");
    }
}

#[test]
fn a_secure_gateway_wants_tls_and_a_token_with_the_right() {
    let cluster = Cluster::secure(1);
    let mut plain = Client::new(&cluster);
    plain.socket.write_all(STARTUP).unwrap();
    assert_eq!(plain.hear(), "28000");
    assert_eq!(Client::secure(&cluster, "guess").1, "R 28P01");
    let [mut writer, mut reader, mut admin] = ["write", "read", "read,admin"].map(|rights| {
        let token =
            cluster.token(&format!("create {} --rights {rights}", rights.replace(',', "-")));
        Client::secure(&cluster, &token).0
    });
    assert_eq!(reader.ask("CREATE TABLE t (n INT)"), "42501 Z");
    assert_eq!(admin.ask("CREATE TABLE t (n INT)"), "C Z");
    assert_eq!(reader.ask("SELECT count(*) FROM t"), "T N 0 C Z");
    for sql in ["SELECT count(*) FROM t", "SELECT n FROM t LIMIT 1", "SELECT * FROM system.queries"]
    {
        assert!(writer.ask(sql).ends_with("42501 Z"), "{sql}");
    }
    // A driver that is about to insert rows asks such things first.
    assert_eq!(writer.ask("SELECT relname FROM pg_class WHERE relname = 't'"), "T t C Z");

    let token = cluster.token("create limited --rights read --tables u");
    let mut limited = Client::secure(&cluster, &token).0;
    assert_eq!(limited.ask("SELECT count(*) FROM t"), "42P01 Z");
    limited.say(b'P', "\0SELECT count(*) FROM t WHERE n = $1\0\0\0").say(b'D', "S\0");
    assert!(limited.say(b'S', "").hear().ends_with("42P01 Z"));
    assert_eq!(limited.ask("SELECT relname FROM pg_class WHERE relname = 't'"), "T C Z");

    cluster.token("revoke read");
    assert_eq!(reader.ask("SELECT count(*) FROM t"), "28P01");
}

#[test]
fn csv_or_arrow_that_breaks_off_has_no_end() {
    let cluster = Cluster::start(1);
    let post = |version: &str, accept: &str, sql: &str| {
        let body = json!({"sql": sql}).to_string();
        let head = format!("accept: {accept}\r\nte: trailers\r\ncontent-length: {}", body.len());
        format!("POST /v1/query HTTP/{version}\r\n{head}\r\n\r\n{body}")
    };
    let reply = |request: String| {
        let (mut socket, mut reply) =
            (TcpStream::connect(cluster.node(0).http).unwrap(), Vec::new());
        socket
            .write_all(request.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes())
            .unwrap();
        socket.read_to_end(&mut reply).ok();
        text(&reply)
    };
    let few = post("1.1", "text/csv", "SELECT NULL AS a, '' AS b, 'x\",' AS c, 1.50 AS d");
    assert_eq!(raw_text(cluster.node(0).http, &few, false).1, "a,b,c,d\n,\"\",\"x\"\",\",1.50\n");
    let many = BREAKS.replace('-', "+");
    for accept in ["text/csv", "application/vnd.apache.arrow.stream"] {
        let (whole, broken) =
            (reply(post("1.1", accept, &many)), reply(post("1.1", accept, BREAKS)));
        assert!(whole.contains("tallyfold-complete: true\r\n"));
        assert!(whole.contains("\r\n0\r\ntallyfold-stats: {"));
        assert!(broken.contains("transfer-encoding: chunked") && !broken.contains("\r\n0\r\n"));
        let last_chunk = broken.rsplit("\r\n").nth(1).unwrap();
        assert_eq!(
            last_chunk == "\n\"error: division by zero",
            accept == "text/csv",
            "{last_chunk:.80}"
        );
        assert!(reply(post("1.0", accept, &many)).starts_with("HTTP/1.0 413"));
    }
}

#[test]
fn what_has_arrived_of_a_broken_arrow_stream_is_no_stream() {
    let cluster = Cluster::start(1);
    let mut socket = TcpStream::connect(cluster.node(0).http).unwrap();
    let body = json!({"sql": BREAKS}).to_string();
    let head =
        format!("accept: application/vnd.apache.arrow.stream\r\ncontent-length: {}", body.len());
    write!(socket, "POST /v1/query HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
    let mut reply = BufReader::new(socket);
    let next_line = |reply: &mut BufReader<_>| reply.lines().next().and_then(Result::ok);
    while next_line(&mut reply).is_some_and(|header| !header.is_empty()) {}
    let mut arrived = Vec::new();
    while let Some(Ok(length)) = next_line(&mut reply).map(|it| u64::from_str_radix(&it, 16)) {
        reply.by_ref().take(length).read_to_end(&mut arrived).ok();
        next_line(&mut reply);
    }
    let batches = arrow::ipc::reader::StreamReader::try_new(&arrived[..], None).unwrap();
    assert!(batches.collect::<Result<Vec<_>, _>>().is_err(), "{} bytes", arrived.len());
}
