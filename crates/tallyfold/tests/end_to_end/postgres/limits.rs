//! On either port, what a client holds ends with its time, its token or its share of the gateway.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
};

use serde_json::json;

use super::{Client, ENDLESS, with_tls};
use crate::harness::{Cluster, eventually, text};

const RUNNING: &str = "SELECT count(*) FROM system.queries";

fn status_of(socket: &mut impl Read) -> String {
    let mut line = [0; 12];
    socket.read_exact(&mut line).unwrap();
    text(&line[9..])
}

#[tokio::test]
async fn no_request_outlasts_its_token() {
    let cluster = Cluster::secure(1);
    let token = cluster.token("create stolen --rights admin");
    let post = |path: &str, body: &str, held_back: usize| {
        let mut socket = with_tls(&cluster, TcpStream::connect(cluster.node(0).http).unwrap());
        let head = format!("authorization: Bearer {token}\r\ncontent-length: {}", body.len());
        let sent = &body[..body.len() - held_back];
        write!(socket, "POST {path} HTTP/1.1\r\n{head}\r\n\r\n{sent}").unwrap();
        socket
    };
    let mut held = post("/v1/tokens", r#"{"name": "back-door", "rights": ["admin"]}"#, 1);
    let mut running =
        post("/v1/query", &json!({"sql": ENDLESS, "timeout_ms": 3_600_000}).to_string(), 0);
    let [mut cursor, mut portal] = [(); 2].map(|()| Client::secure(&cluster, &token).0);
    let declare = "BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 3); FETCH c";
    assert_eq!(cursor.ask(declare), "C N C T 1 C ZT");
    portal.ask("BEGIN");
    portal.say(b'P', "\0SELECT * FROM generate_series(1, 3)\0\0\0").say(b'B', [0; 8]);
    assert_eq!(portal.say(b'E', "\0\0\0\0\x01").say(b'S', "").hear(), "1 2 N 1 s ZT");

    cluster.token("revoke stolen");
    held.write_all(b"}").ok();
    assert_eq!([status_of(&mut held), status_of(&mut running)], ["401", "401"]);
    assert_eq!(cluster.token("list"), "");
    // The columns come first only if the session has yet to notice by itself.
    assert_eq!(cursor.ask("FETCH ALL FROM c").trim_start_matches("T "), "28P01");
    assert_eq!(portal.say(b'E', "\0\0\0\0\x01").hear(), "28P01");
}

#[tokio::test]
async fn an_idle_session_of_a_revoked_token_lets_go_of_what_it_holds() {
    let cluster = Cluster::secure(1);
    let mut stolen = Client::secure(&cluster, &cluster.token("create stolen --rights read")).0;
    let mut watcher = Client::secure(&cluster, &cluster.token("create other --rights admin")).0;
    let declare = "SET statement_timeout = 0; BEGIN; DECLARE c CURSOR FOR SELECT 1";
    assert_eq!(stolen.ask(declare), "C C N C ZT");
    assert_eq!(watcher.ask(RUNNING), "T 2 C Z");
    cluster.token("revoke stolen");
    eventually("its cursor is closed", || watcher.ask(RUNNING) == "T 1 C Z");
    let listed = "SELECT count(*) FROM system.sessions WHERE token = 'stolen'";
    eventually("it is no longer listed", || watcher.ask(listed) == "T 0 C Z");
    assert_eq!(stolen.ask("SHOW as_of"), "28P01");
}

#[tokio::test]
async fn one_token_cannot_take_all_sessions() {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    let (_, most) = getrlimit(RLIMIT_NOFILE).unwrap();
    setrlimit(RLIMIT_NOFILE, most, most).ok();
    let cluster = Cluster::secure(1);
    let [greedy, other] =
        ["greedy", "other"].map(|name| cluster.token(&format!("create {name} --rights read")));
    let mut sessions = Vec::from_iter((0..1024).map(|_| Client::secure(&cluster, &greedy).0));
    assert_eq!(Client::secure(&cluster, &greedy).1, "R 53300");
    let (mut newcomer, heard) = Client::secure(&cluster, &other);
    assert_eq!([heard, newcomer.ask("SELECT 7")], ["R R Z", "T N 7 C Z"]);
    assert_eq!(Client::secure(&cluster, &greedy).1, "R 53300");
    assert_eq!([sessions[0].hear(), sessions[1].ask("SELECT 7")], ["", "T N 7 C Z"]);
}

#[test]
fn a_cursor_that_nobody_reads_ends_at_its_timeout() {
    let cluster = Cluster::start(1);
    let (mut client, mut watcher) = (Client::ready(&cluster), Client::ready(&cluster));
    let declare = "BEGIN; SET LOCAL statement_timeout = '2s'; DECLARE c CURSOR FOR SELECT 1";
    eventually("it is declared in time", || {
        client.ask("ROLLBACK");
        client.ask(declare) == "C C N C ZT"
    });
    eventually("it no longer runs", || watcher.ask(RUNNING) == "T 1 C Z");
    assert_eq!(client.ask("FETCH c"), "T 57014 ZE");
}

#[tokio::test]
async fn one_token_cannot_take_all_places() {
    let cluster = Cluster::secure(1);
    let token = cluster.token("create meter --rights write --tables t");
    let cursors = String::from_iter((0..16).map(|n| format!("DECLARE c{n} CURSOR FOR SELECT 1;")));
    let mut sessions = Vec::new();
    loop {
        let mut session = Client::secure(&cluster, &token).0;
        if session.ask(&format!("BEGIN; SET statement_timeout = 0; {cursors}")).contains("53000") {
            break;
        }
        sessions.push(session);
    }
    assert_eq!(cluster.rows("SELECT 7").await, json!([[7]]));
}

#[tokio::test]
async fn one_token_cannot_take_all_places_for_queries_about_the_system() {
    let cluster = Cluster::secure(1);
    let token = cluster.token("create meter --rights write --tables t");
    let declare = |n| format!("DECLARE c{n} CURSOR FOR SELECT oid FROM pg_namespace;");
    let cursors = String::from_iter((0..16).map(declare));
    let mut sessions = Vec::new();
    loop {
        let mut session = Client::secure(&cluster, &token).0;
        if session.ask(&format!("SET statement_timeout = 0; BEGIN; {cursors}")).contains("53000") {
            break;
        }
        sessions.push(session);
    }
    assert_eq!(sessions.len(), 16);
    assert_eq!(cluster.rows("SELECT count(*) FROM system.nodes").await, json!([[1]]));
}

#[tokio::test]
async fn several_tokens_leave_places_for_an_admin() {
    for query in ["SELECT 1", "SELECT oid FROM pg_namespace"] {
        let (cluster, mut sessions) = (Cluster::secure(1), Vec::new());
        let cursors =
            String::from_iter((0..16).map(|n| format!("DECLARE c{n} CURSOR FOR {query};")));
        let script = format!("SET statement_timeout = 0; BEGIN; {cursors}");
        for name in ["one", "two", "three"] {
            let token = cluster.token(&format!("create {name} --rights write --tables t"));
            while !sessions
                .push_mut(Client::secure(&cluster, &token).0)
                .ask(&script)
                .contains("53000")
            {}
        }
        cluster.ask(query).await;
    }
}

/// Sessions that leave under 1 MB of the 8 MiB that statements have on a node of 256 MiB.
fn nearly_all_space(cluster: &Cluster) -> [Client<TcpStream>; 3] {
    [&[1_000_000; 3], &[1_000_000; 3], &[1_000_000, 500_000, 250_000]].map(|lengths| {
        let mut holder = Client::ready(cluster);
        for (nth, &length) in lengths.iter().enumerate() {
            holder.say(b'P', format!("s{nth}\0SELECT '{}'\0\0\0", "x".repeat(length)));
            assert_eq!(holder.say(b'S', "").hear(), "1 Z");
        }
        holder
    })
}

#[tokio::test]
async fn the_deletions_of_an_open_transaction_count_against_the_budget() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=268435456"]);
    cluster.ask("CREATE TABLE t (k INT, s TEXT)").await;
    cluster.ask("INSERT INTO t (k) SELECT * FROM generate_series(0, 11)").await;
    let _holders = nearly_all_space(&cluster);
    let mut client = Client::ready(&cluster);
    client.ask("SET statement_timeout = 0; BEGIN");
    // A condition is kept compressed.
    let mix = |n: u64| format!("{:016x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let noise = String::from_iter((0..10_000).map(mix));
    let done = (0..12).take_while(|k| {
        let sql = format!("DELETE FROM t WHERE k = {k} OR s = '{noise}'\0");
        let message = [b"Q", &(sql.len() as u32 + 4).to_be_bytes()[..], sql.as_bytes()].concat();
        // A session that is closed while it is sending may not hear why.
        client.socket.write_all(&message).is_ok() && client.hear() == "C ZT"
    });
    assert!((2..12).contains(&done.count()));
}

#[test]
fn a_statement_counts_as_long_as_its_values_and_types_make_it() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=268435456"]);
    let _holders = nearly_all_space(&cluster);
    let (mut client, short) = (Client::ready(&cluster), "x".repeat(3000));
    let select = format!("SELECT {}1", "$1, ".repeat(300));
    assert_eq!(client.ask(&format!("PREPARE p (\"{short}\") AS {select}")), "53000 Z");
    client
        .say(b'P', format!("s\0{select}\0\0\0"))
        .say(b'P', format!("\0EXECUTE s ('{short}')\0\0\0"));
    assert_eq!(client.say(b'D', "S\0").say(b'S', "").hear(), "1 1 53000 Z");
    client.say(b'P', format!("\0INSERT INTO t {select}\0\0\0"));
    client.say(b'B', [b"\0\0\0\0\0\x01\0\0\x0b\xb8", short.as_bytes(), b"\0\0"].concat());
    assert_eq!(client.say(b'S', "").hear(), "1 53000 Z");
}

#[test]
fn statements_that_never_wait_stop_for_a_cancel() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    let padded = format!("s\0SET{}jit = off\0\0\0", " ".repeat(500_000));
    assert_eq!(client.say(b'P', padded).say(b'S', "").hear(), "1 Z");
    // The first rows are sent at once, and show that the message is under way.
    let first = "SELECT repeat('x', 100000)";
    client.say(b'Q', format!("{first}; {}\0", "EXECUTE s;".repeat(1500)));
    client.socket.peek(&mut [0]).unwrap();
    let mut heard = Vec::new();
    std::thread::scope(|scope| {
        let cancel = [b"\0\0\0\x10\x04\xd2\x16\x2e", &client.key[..]].concat();
        let mut canceller = Client::new(&cluster);
        scope.spawn(move || {
            // By then the first statement has ended, or else the cancel is for that one.
            std::thread::sleep(std::time::Duration::from_millis(500));
            canceller.socket.write_all(&cancel).unwrap();
        });
        client.socket.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
        heard.extend(client.hear().split(' ').map(String::from));
    });
    assert!(heard.ends_with(&["57014".into(), "Z".into()]) && heard.len() < 1000);
}

#[test]
fn sessions_share_one_budget_of_memory() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=1073741824"]);
    let message = |kind: &str, body: String| {
        [kind.as_bytes(), &(body.len() as u32 + 4).to_be_bytes(), body.as_bytes()].concat()
    };
    let mut messages = message("P", format!("s\0SELECT '{}'\0\0\0", "x".repeat(1_000_000)));
    messages.extend((0..16).flat_map(|n| message("B", format!("p{n}\0s\0\0\0\0\0\0\0"))));
    messages.extend(message("S", String::new()));
    let mut sessions = Vec::new();
    let is_refused = (0..8).any(|_| {
        let session = sessions.push_mut(Client::ready(&cluster));
        session.ask("BEGIN");
        // A session that is closed while it is sending may not hear why.
        session.socket.write_all(&messages).is_err() || !session.hear().ends_with("2 2 ZT")
    });
    assert!(sessions.len() > 1);
    assert!(is_refused, "128 portals of 1 MB are in a budget of 32 MiB");
    assert_eq!(Client::ready(&cluster).ask("SELECT 7"), "T N 7 C Z");
}

#[tokio::test]
async fn slow_readers_of_a_batch_share_one_budget_of_memory() {
    let cluster =
        Cluster::with_settings(1, &["memory_bytes=536870912", "max_batch_bytes=67108864"]);
    cluster.ask("CREATE TABLE t (s TEXT)").await;
    let csv = String::from_iter((0..2000).map(|n| format!("{n:020000}\n")));
    cluster.put(0, 0, &format!("s\n{csv}")).await.unwrap();
    let fetch = || {
        let mut socket = TcpStream::connect(cluster.node(0).http).unwrap();
        let head = "accept: text/csv\r\nconnection: close";
        write!(socket, "GET /v1/tables/t/batches/p/0 HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
        (status_of(&mut socket), socket)
    };
    let (status, slow) = fetch();
    assert_eq!([status, fetch().0], ["200", "429"]);
    let body = std::io::read_to_string(slow).unwrap();
    assert!(body.len() > csv.len() && body.ends_with("\r\n0\r\n\r\n"));
    eventually("its room is free again", || fetch().0 == "200");
}

#[tokio::test]
async fn clients_that_do_not_read_share_one_budget_of_memory_and_give_way() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=536870912"]);
    cluster.ask("CREATE TABLE t (s TEXT)").await;
    cluster.put(0, 0, &format!("s\n{}\n", "x".repeat(900_000))).await.unwrap();
    let body = json!({"sql": "SELECT s FROM t"}).to_string();
    let request =
        format!("POST /v1/query HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    // So many answers are more than the kernel takes off the gateway's hands.
    let ask = |times: usize| {
        let mut socket = TcpStream::connect(cluster.node(0).http).unwrap();
        socket.write_all(request.repeat(times).as_bytes()).unwrap();
        (status_of(&mut socket), socket)
    };
    let mut idle = Vec::new();
    assert!(
        (0..300).any(|_| idle.push_mut(ask(20)).0 == "429"),
        "300 MB are in a budget of 32 MiB"
    );
    assert_eq!(cluster.rows("SELECT 7").await, json!([[7]]));
    eventually("those who do not read have given way", || ask(1).0 == "200");
}

#[test]
fn only_so_many_connections_keep_the_buffers_of_a_large_body() {
    let cluster = Cluster::start(1);
    let (address, body) = (cluster.node(0).http, " ".repeat(20_000));
    let mut sockets = Vec::new();
    let is_closed = (0..513).any(|_| {
        let socket = sockets.push_mut(TcpStream::connect(address).unwrap());
        let request = format!("POST /v1/query HTTP/1.1\r\ncontent-length: 20000\r\n\r\n{body}");
        socket.write_all(request.as_bytes()).unwrap();
        let lines = BufReader::new(socket).lines().map(Result::unwrap);
        lines.take_while(|line| !line.is_empty()).any(|line| line == "connection: close")
    });
    assert!(is_closed && sockets.len() > 1);
}

#[tokio::test]
async fn the_rows_that_cursors_have_in_hand_count_against_the_budget() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=1073741824"]);
    let rows = "SELECT repeat(n::TEXT, 1000000) FROM generate_series(1, 9) AS s(n)";
    let mut client = Client::ready(&cluster);
    client.ask("SET statement_timeout = 0; BEGIN");
    cluster.ask("CREATE TABLE t (s TEXT)").await;
    cluster.ask(&format!("INSERT INTO t {rows}")).await;
    let mut sessions = vec![client];
    let is_refused = (0..200).any(|nth| {
        if nth % 16 == 15 {
            sessions.push_mut(Client::ready(&cluster)).ask("SET statement_timeout = 0; BEGIN");
        }
        let open = format!("DECLARE c{nth} CURSOR FOR SELECT s FROM t; MOVE 1 c{nth}");
        sessions.last_mut().unwrap().ask(&open).contains("53200")
    });
    assert!(is_refused);
}

/// So many answers are more than the kernel takes off the gateway's hands.
const MANY: usize = 20;

/// Asks so many times on one connection, and gives the first status.
fn ask_without_reading(socket: &mut TcpStream, sql: &str, times: usize) -> String {
    let body = json!({"sql": sql}).to_string();
    let head = format!("POST /v1/query HTTP/1.1\r\ncontent-length: {}", body.len());
    socket.write_all(format!("{head}\r\n\r\n{body}").repeat(times).as_bytes()).unwrap();
    status_of(socket)
}

/// The 429 may be behind unread answers, and it makes space, so that no later client need get one.
fn has_refused(cluster: &Cluster) -> bool {
    let mut socket = TcpStream::connect(cluster.node(0).http).unwrap();
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    std::io::read_to_string(socket).unwrap().contains(r#"route="/v1/query",status="429""#)
}

#[tokio::test]
async fn unread_answers_count_however_their_query_begins_and_so_do_errors() {
    for sql in ["/**/SELECT s FROM t", "SELECT s::INT FROM t"] {
        let cluster = Cluster::with_settings(1, &["memory_bytes=536870912"]);
        cluster.ask("CREATE TABLE t (s TEXT)").await;
        cluster.put(0, 0, &format!("s\n{}\n", "x".repeat(900_000))).await.unwrap();
        let mut idle = Vec::new();
        let is_refused = (0..300).any(|_| {
            let socket = idle.push_mut(TcpStream::connect(cluster.node(0).http).unwrap());
            ask_without_reading(socket, sql, MANY);
            has_refused(&cluster)
        });
        assert!(is_refused, "300 MB of {sql} are in a budget of 32 MiB");
    }
}

#[tokio::test]
async fn an_unread_row_counts_with_its_whole_size() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=1073741824"]);
    cluster.ask("CREATE TABLE t (s TEXT)").await;
    // As JSON it is six times as long, and more than the kernel takes off the gateway's hands.
    cluster.put(0, 0, &format!("s\n{}\n", "\u{1}".repeat(10_000_000))).await.unwrap();
    let mut idle = Vec::new();
    let is_refused = (0..14).any(|_| {
        let socket = idle.push_mut(TcpStream::connect(cluster.node(0).http).unwrap());
        ask_without_reading(socket, "SELECT s FROM t", 1) == "429"
    });
    assert!(is_refused, "140 MB of rows are in a budget of 64 MiB");
}

#[tokio::test]
async fn the_answer_to_a_query_without_columns_counts_too() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=536870912"]);
    cluster.ask("CREATE TABLE t (s TEXT)").await;
    cluster.put(0, 0, &format!("s\n{}\n", "x".repeat(900_000))).await.unwrap();
    cluster.put(0, 1, &format!("s\n{}", "y\n".repeat(400_000))).await.unwrap();
    let connect = || TcpStream::connect(cluster.node(0).http).unwrap();
    let mut idle = Vec::new();
    // This answer needs more space than one of the others, and so is the first to find none.
    let is_refused = (0..150).any(|_| {
        ask_without_reading(idle.push_mut(connect()), "SELECT s FROM t WHERE s < 'y'", MANY);
        ask_without_reading(&mut connect(), "/**/SELECT FROM t", 1) == "429"
    });
    assert!(is_refused, "it is let through while the budget is full");
}

#[test]
fn a_small_node_keeps_only_so_many_connections_that_never_finish_their_headers() {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    let (_, most) = getrlimit(RLIMIT_NOFILE).unwrap();
    setrlimit(RLIMIT_NOFILE, most, most).ok();
    let cluster = Cluster::with_settings(1, &["memory_bytes=268435456"]);
    let node = cluster.node(0);
    let mut oldest = TcpStream::connect(node.http).unwrap();
    let _others = Vec::from_iter((0..1024).map(|_| TcpStream::connect(node.http).unwrap()));
    oldest.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    assert_eq!(oldest.read(&mut [0]).expect("the node hangs up"), 0);
}

/// `safety/large-rows-unanswered`. Each of these rows can be selected, ordered and limited.
async fn reads_large_rows(first: &str, query: &str) {
    let cluster = Cluster::with_settings(1, &["memory_bytes=268435456", "cores=2"]);
    cluster.ask("CREATE TABLE t (id BIGINT, s TEXT)").await;
    let mut client = Client::ready(&cluster);
    assert!(client.ask(&format!("SET statement_timeout = 0; BEGIN; {first}")).ends_with("C ZT"));
    for id in 0..2 {
        cluster.put(0, id, &format!("id,s\n{id},{}\n", "x".repeat(16_000_000))).await.unwrap();
    }
    let heard = client.ask(query);
    assert!(heard.ends_with("C ZT"), "the rows are refused: {heard:.40}");
}

#[tokio::test]
async fn large_rows_are_sorted_twice() {
    let query = "SELECT * FROM (SELECT * FROM t ORDER BY id LIMIT 5) f ORDER BY s";
    reads_large_rows("", query).await;
}

#[tokio::test]
async fn large_rows_are_read_in_a_transaction_that_has_written_to_their_table() {
    reads_large_rows("INSERT INTO t VALUES (9, 'a')", "SELECT * FROM t ORDER BY id").await;
}

#[tokio::test]
async fn large_rows_are_filtered_in_a_transaction_that_has_written_to_their_table() {
    let query = "SELECT * FROM t WHERE s LIKE 'x%' ORDER BY id";
    reads_large_rows("INSERT INTO t VALUES (9, 'a')", query).await;
}

#[test]
fn only_long_texts_that_nothing_is_computed_from_are_set_aside() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    let long = "repeat('x', 70000) || g";
    client.ask(&format!(
        "CREATE TABLE t AS SELECT {long} AS a, {long} AS b FROM generate_series(1, 3) g"
    ));
    client.ask("BEGIN; INSERT INTO t VALUES ('a', 'b')");
    for tail in [
        "ORDER BY a DESC LIMIT 3",
        "WHERE a = b ORDER BY a DESC",
        "WHERE a LIKE 'x%' ORDER BY a DESC",
    ] {
        assert_eq!(client.ask(&format!("SELECT right(b, 2) FROM t {tail}")), "T N x3 x2 x1 C ZT");
    }
    client.ask("INSERT INTO t VALUES ('a', repeat('x', 70000) || 1)");
    assert_eq!(client.ask("SELECT count(*) FROM t x JOIN t y ON x.b = y.b"), "T N 7 C ZT");
}
