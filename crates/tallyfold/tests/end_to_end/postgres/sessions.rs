//! What a session is set to, or is sent, is either carried out or refused.

use std::{io::Write, net::TcpStream};

use serde_json::json;

use super::{
    Client,
    transactions::{expect, with_one_row},
};
use crate::harness::{Cluster, raw};

/// What a client hears if it logs in with this parameter.
fn log_in_with(cluster: &Cluster, name: &str, value: &str) -> String {
    let mut client = Client::new(cluster);
    let body = format!("\0\x03\0\0user\0a\0{name}\0{value}\0\0");
    let length = (body.len() as u32 + 4).to_be_bytes();
    client.socket.write_all(&[&length, body.as_bytes()].concat()).unwrap();
    client.hear()
}

fn extended(client: &mut Client<TcpStream>, sql: &[u8]) -> String {
    client.say(b'P', [b"\0", sql, b"\0\0\0"].concat()).say(b'B', [0; 8]).say(b'E', [0; 5]);
    client.say(b'S', "").hear()
}

#[test]
fn now_is_one_instant_throughout_a_transaction() {
    let cluster = Cluster::start(1);
    let same = "SELECT count(*) FROM t WHERE ts = now() AND ts = transaction_timestamp()";
    expect(
        &mut Client::ready(&cluster),
        &[
            ("CREATE TABLE t (ts TIMESTAMP)", "C Z"),
            ("BEGIN; INSERT INTO t SELECT now(); SAVEPOINT s", "C C C ZT"),
            ("INSERT INTO t VALUES (current_timestamp); SAVEPOINT s; ROLLBACK TO s", "C C C ZT"),
            (same, "T N 2 C ZT"),
            ("SELECT count(*) FROM t WHERE ts < statement_timestamp()", "T N 2 C ZT"),
            ("COMMIT AND CHAIN", "C ZT"),
            (same, "T N 0 C ZT"),
            ("COMMIT; SELECT statement_timestamp() = now()", "C T N t C Z"),
        ],
    );
}

#[test]
fn a_setting_that_is_not_carried_out_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    let settings = [
        ("client_encoding", "LATIN1", "utf-8"),
        ("standard_conforming_strings", "off", "true"),
        ("DateStyle", "German", "ISO,DMY"),
        ("IntervalStyle", "iso_8601", "postgres"),
        ("bytea_output", "escape", "hex"),
        ("extra_float_digits", "0", "3"),
        ("session_authorization", "b", "a"),
    ];
    for (name, other, same) in settings {
        assert_eq!(client.ask(&format!("SET {name} = '{other}'")), "0A000 Z", "{name}");
        assert_eq!(client.ask(&format!("SET {name} = '{same}'; RESET {name}")), "C C Z", "{name}");
        assert_eq!(log_in_with(&cluster, name, other), "0A000", "{name}");
        assert_eq!(log_in_with(&cluster, "options", &format!("-c {name}={other}")), "0A000");
        assert_eq!(log_in_with(&cluster, "options", &format!("--{name}={same}")), "R Z");
    }
    assert_eq!(log_in_with(&cluster, "options", r"-c search_path=scratch,\ public"), "R Z");
    assert_eq!(log_in_with(&cluster, "options", "-c as_of 7"), "42601");

    assert_eq!(client.ask("SET idle_in_transaction_session_timeout = 50; BEGIN"), "C C ZT");
    client.socket.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    assert_eq!(client.hear(), "25P03");
}

#[tokio::test]
async fn a_clause_or_a_parameter_that_is_not_carried_out_is_refused() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    for sql in [
        "SELECT n FROM t FOR UPDATE",
        "SELECT * FROM (SELECT n FROM t FOR SHARE SKIP LOCKED) locked",
        "INSERT INTO t SELECT n FROM t FOR UPDATE",
        "SELECT n FROM t FOR JSON AUTO",
        "SELECT n FROM t START WITH n = 1 CONNECT BY n = 2",
        "SELECT n FROM (SELECT n FROM t) few TABLESAMPLE SYSTEM (0)",
        "SELECT * FROM LATERAL generate_series(5, 6) WITH ORDINALITY",
        "SELECT * FROM (VALUES (1.5)) v (a INT)",
        "SELECT CAST(n AS INT ARRAY) FROM t",
        "EXPLAIN (FORMAT JSON) SELECT 1",
        "CREATE TEMP MATERIALIZED VIEW v AS SELECT sum(n) FROM t",
    ] {
        assert_eq!(client.ask(sql), "0A000 Z", "{sql}");
    }
    let body = json!({"sql": "TRUNCATE t"}).to_string();
    for line in ["POST /v1/query?as_of=1", "DELETE /v1/tables/t/batches/p/0?dry_run=true"] {
        let request = format!("{line} HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        assert_eq!(raw(cluster.node(0).http, &request, false).0, 400, "{line}");
    }
    assert_eq!(cluster.rows("SELECT n FROM t").await, json!([[7]]));
}

#[test]
fn a_statement_that_is_not_utf8_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("CREATE TABLE t (name TEXT)");
    let latin1 = b"INSERT INTO t VALUES ('M\xf6ller')";
    assert_eq!(client.say(b'Q', [&latin1[..], b"\0"].concat()).hear(), "22021 Z");
    assert_eq!(extended(&mut client, latin1), "22021 Z");
    assert_eq!(client.ask("SELECT count(*) FROM t"), "T N 0 C Z");
}

#[tokio::test]
async fn a_read_only_session_changes_nothing_however_a_statement_begins() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    client.ask("SET default_transaction_read_only = on");
    for sql in ["; DROP TABLE t PURGE", "/**/;;INSERT INTO t VALUES (1)", "; COPY t FROM STDIN"] {
        assert_eq!(extended(&mut client, sql.as_bytes()), "1 2 25006 Z", "{sql}");
    }
    assert_eq!(cluster.rows("SELECT n FROM t").await, json!([[7]]));
}

#[tokio::test]
async fn a_look_back_leaves_out_the_writes_of_its_own_transaction() {
    let cluster = with_one_row(1).await;
    let then = cluster.ask("SELECT n FROM t").await.snapshot;
    let look_back = format!("SET LOCAL as_of = {then}");
    expect(
        &mut Client::ready(&cluster),
        &[
            ("INSERT INTO t VALUES (-99)", "C Z"),
            (
                "BEGIN; TRUNCATE t; ALTER TABLE t ADD m INT; INSERT INTO t VALUES (1, 1)",
                "C C C C ZT",
            ),
            (&look_back, "C ZT"),
            ("INSERT INTO t SELECT * FROM t WHERE m IS NULL", "C ZT"),
            ("SELECT n FROM t", "T N 7 C ZT"),
            ("COMMIT; SELECT n FROM t ORDER BY 1", "C T N 1 7 C Z"),
        ],
    );
}

#[test]
fn a_date_may_come_with_a_zone() {
    let cluster = Cluster::start(1);
    expect(
        &mut Client::ready(&cluster),
        &[
            ("SELECT '2026-03-01 +01'::date", "T N 2026-03-01 C Z"),
            ("SELECT '2026-03-01 -08'::timestamp", "T N 2026-03-01 00:00:00 C Z"),
            ("SELECT '2026-03-01+05:30'::timestamptz::text", "T N 2026-02-28 18:30:00+00 C Z"),
            ("SELECT '2026-03-01 +05:30'::time", "22P02 Z"),
        ],
    );
}

#[test]
fn copy_reads_values_as_insert_does() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("CREATE TABLE t (ts TIMESTAMP, s TEXT)");
    let mut copy =
        |rows: &str| client.say(b'Q', "COPY t FROM STDIN\0").say(b'd', rows).say(b'c', "").hear();
    assert_eq!(copy("2026-01-01 10:00\ta\n2026-01-01 10:00:00.0000005\tb\n"), "G C Z");
    assert_eq!(copy("2026-01-01\ta\\000b\n"), "G 22021 Z");
    assert_eq!(client.ask("SELECT DISTINCT ts FROM t"), "T N 2026-01-01 10:00:00+00 C Z");
}

#[test]
fn a_query_without_columns_has_its_rows() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    expect(
        &mut client,
        &[
            ("CREATE TABLE t (n INT); INSERT INTO t VALUES (1), (2)", "C C Z"),
            ("SELECT FROM t", "T N D D C Z"),
            ("SELECT 7 WHERE EXISTS (SELECT FROM t)", "T N 7 C Z"),
            ("COPY (SELECT FROM t) TO STDOUT", "N H d d c C Z"),
            ("BEGIN; DECLARE k CURSOR FOR SELECT FROM t; FETCH k; END", "C N C T D C C Z"),
        ],
    );
    client.say(b'P', "\0SELECT FROM t\0\0\0").say(b'D', "S\0").say(b'B', [0; 8]).say(b'D', "P\0");
    assert_eq!(client.say(b'E', [0; 5]).say(b'S', "").hear(), "1 t T 2 T N D D C Z");
}
