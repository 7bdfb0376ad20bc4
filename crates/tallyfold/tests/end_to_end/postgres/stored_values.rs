//! A write stores what PostgreSQL would, whatever its parameters, defaults and checks.

use std::net::TcpStream;

use super::{Client, transactions::expect};
use crate::harness::Cluster;

/// Runs a statement whose only parameter is sent as a text without a type.
fn with_untyped(client: &mut Client<TcpStream>, sql: &str, value: &str) -> String {
    let length = (value.len() as u32).to_be_bytes();
    client.say(b'P', format!("\0{sql}\0\0\0"));
    client.say(b'B', [&[0, 0, 0, 0, 0, 1], &length[..], value.as_bytes(), &[0, 0]].concat());
    client.say(b'E', [0; 5]).say(b'S', "").hear()
}

#[test]
fn an_untyped_parameter_has_one_type_that_keeps_its_value() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("CREATE TABLE t (k INT PRIMARY KEY, f FLOAT8, wh NUMERIC, kwh DECIMAL(9,3))");
    client.ask("CREATE TABLE u (date DATE, ts TIMESTAMPTZ, b BIGINT, f FLOAT8)");
    for (sql, value, due) in [
        (
            "INSERT INTO u (date, ts) VALUES ($1, $1) RETURNING date",
            "2027-01-02T00:00:00+01:00",
            "2027-01-02",
        ),
        (
            "UPDATE u SET b = $1::bigint, f = $1 RETURNING b",
            "1234567890123456789",
            "1234567890123456789",
        ),
        (
            "UPDATE u SET f = $1 WHERE f <> $1 RETURNING f",
            "1.2345678901234566e-20",
            "1.2345678901234566e-20",
        ),
        ("INSERT INTO t VALUES (1, 1, $1::numeric, $1 / 1000) RETURNING kwh", "1500", "1.500"),
        (
            "INSERT INTO t (k, f) VALUES (1, $1) ON CONFLICT (k) DO UPDATE SET f = $1 RETURNING f > 0",
            "6.123233995736766e-27",
            "t",
        ),
        ("UPDATE u SET f = f * $1, b = 5 * $1 RETURNING b", "0.5", "2"),
        ("SELECT date($1)", "2026-02-01T00:30:00+01:00", "2026-01-31"),
        ("SELECT $1::date", "2026-02-01T00:30:00+01:00", "2026-02-01"),
    ] {
        assert_eq!(with_untyped(&mut client, sql, value), format!("1 2 N {due} C Z"), "{sql}");
    }
    let described = "PREPARE p AS SELECT round(avg(k) * $1) = 3 FROM t; EXECUTE p ('2.5')";
    assert_eq!(client.ask(described), "C T N t C Z");
}

#[test]
fn a_check_holds_for_proposed_rows_and_not_for_earlier_ones() {
    let cluster = Cluster::start(1);
    expect(
        &mut Client::ready(&cluster),
        &[
            ("CREATE TABLE t (k INT PRIMARY KEY, n INT)", "C Z"),
            ("BEGIN; INSERT INTO t VALUES (1, 5), (2, -1), (3, 1)", "C C ZT"),
            ("ALTER TABLE t ADD CHECK (n > 0) NOT VALID", "C ZT"),
            ("DELETE FROM t WHERE k = 3; COMMIT", "C C Z"),
            ("INSERT INTO t VALUES (1, -1) ON CONFLICT DO NOTHING", "23514 Z"),
            ("INSERT INTO t VALUES (1, -1) ON CONFLICT (k) DO UPDATE SET n = 4", "23514 Z"),
            ("SELECT n FROM t ORDER BY k", "T N 5 -1 C Z"),
            ("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s", "C C C C ZT"),
            ("INSERT INTO t VALUES (2, 1) ON CONFLICT (k) DO UPDATE SET n = 4; COMMIT", "C C Z"),
        ],
    );
}

#[test]
fn defaults_and_new_tables_get_the_time_of_their_statement() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("CREATE TABLE t (n INT, a TIMESTAMPTZ DEFAULT statement_timestamp())");
    client.ask("BEGIN; INSERT INTO t VALUES (0, now())");
    client.say(b'Q', "COPY t (n) FROM STDIN\0").say(b'd', "3\n").say(b'c', "").hear();
    expect(
        &mut client,
        &[
            ("UPDATE t SET a = DEFAULT WHERE n = 0", "C ZT"),
            ("INSERT INTO t (n) VALUES (1); INSERT INTO t VALUES (2, DEFAULT)", "C C ZT"),
            ("INSERT INTO t VALUES (4, DEFAULT), (5, now())", "C ZT"),
            ("SELECT n FROM t WHERE a > now() ORDER BY n", "T N 0 1 2 3 4 C ZT"),
            ("ALTER TABLE t ADD b TIMESTAMPTZ DEFAULT statement_timestamp()", "C ZT"),
            ("CREATE TABLE u AS SELECT a, b, statement_timestamp() FROM t", "C ZT"),
            ("SELECT count(*) FROM u WHERE a < b AND b < statement_timestamp", "T N 6 C ZT"),
        ],
    );
}

#[test]
fn a_column_of_using_has_the_digits_of_neither_side() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("CREATE TABLE a (p DECIMAL(5,1)); CREATE TABLE b (p DECIMAL(9,4))");
    client.ask("CREATE TABLE t AS SELECT p FROM a JOIN b USING (p)");
    assert_eq!(client.ask("INSERT INTO t VALUES (1.2345) RETURNING p = 1.2345"), "T N t C Z");
}

#[test]
fn an_update_reads_no_table_that_has_come_to_hide_its_own() {
    let cluster = Cluster::start(1);
    let [mut client, mut rival] = [(); 2].map(|()| Client::ready(&cluster));
    client.ask("CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE b.t AS SELECT 1 AS k, 0 AS n");
    client.ask("SET search_path = a, b");
    let hiding = std::thread::spawn(move || {
        for _ in 0..60 {
            rival.ask("CREATE TABLE a.t AS SELECT 2 AS k, 0 AS n");
            rival.ask("DROP TABLE a.t");
        }
    });
    while !hiding.is_finished() {
        client.ask("UPDATE t SET n = n + 1");
    }
    hiding.join().unwrap();
    assert_eq!(client.ask("SELECT k FROM b.t"), "T N 1 C Z");
    client.ask("CREATE TEMP TABLE t AS SELECT 7 AS n");
    assert_eq!(client.ask("UPDATE t SET n = t.n + 1 RETURNING t.n"), "T N 8 C Z");
}

#[test]
fn a_column_called_user_is_read_like_any_other() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    assert_eq!(client.ask("SELECT user = session_user AND user = current_user"), "T t C Z");
    for (name, written) in
        [("user", "user"), ("user", "t.user"), ("current_date", "t.current_date")]
    {
        let rows = format!(
            "SELECT g / 2 AS k, (g % 2)::text AS \"{name}\" FROM generate_series(0, 9999) g"
        );
        client.ask(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t AS {rows}"));
        client.ask(&format!("DELETE FROM t WHERE k >= (SELECT 0) AND {written} = '0'"));
        client.ask(&format!("ALTER TABLE t ALTER \"{name}\" TYPE INT USING {written}::int + 1"));
        assert_eq!(
            client.ask(&format!("SELECT sum({written}) FROM t")),
            "T N 10000 C Z",
            "{written}"
        );
    }
}

#[test]
fn a_call_without_brackets_may_name_the_catalog() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    for name in ["current_date", "current_timestamp", "localtimestamp", "current_user"] {
        assert_eq!(client.ask(&format!("SELECT pg_catalog.{name} = {name}")), "T t C Z", "{name}");
    }
    client.ask("CREATE TABLE t AS SELECT DATE '2020-01-01' AS day");
    client.ask("CREATE VIEW past AS SELECT day FROM t WHERE day < pg_catalog.current_date");
    assert_eq!(client.ask("SELECT count(*) FROM past"), "T N 1 C Z");
}
