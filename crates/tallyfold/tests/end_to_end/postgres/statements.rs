//! A statement keeps its names, settings, clock and snapshot, and its transaction knows all that it has read.

use std::{io::Read, net::TcpStream};

use super::{Client, rivals::execute, transactions::expect};
use crate::harness::{Cluster, eventually, text};

const SERIALIZABLE: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";

fn two_clients(cluster: &Cluster, setup: &str) -> [Client<TcpStream>; 2] {
    let mut clients = [(); 2].map(|()| Client::ready(cluster));
    assert!(clients[0].ask(setup).ends_with("C Z"));
    clients
}

fn copy(client: &mut Client<TcpStream>, target: &str, rows: &str) -> String {
    client.say(b'Q', format!("COPY {target} FROM STDIN\0")).say(b'd', rows).say(b'c', "").hear()
}

#[test]
fn a_repeated_insert_goes_to_the_table_that_its_name_means_now() {
    let cluster = Cluster::start(1);
    let setup = "CREATE SCHEMA s; CREATE TABLE t (n INT); CREATE TABLE s.t (n INT)";
    let [mut client, _] = two_clients(&cluster, setup);
    client.ask("BEGIN; INSERT INTO t VALUES (1); SET search_path = s; INSERT INTO t VALUES (2)");
    client.ask("CREATE TEMP TABLE t (n INT); INSERT INTO t VALUES (3); COMMIT");
    expect(
        &mut client,
        &[
            ("SELECT n FROM public.t", "T N 1 C Z"),
            ("SELECT n FROM s.t", "T N 2 C Z"),
            ("SELECT n FROM t", "T N 3 C Z"),
        ],
    );
}

#[test]
fn a_lone_write_is_tried_again_under_its_own_settings() {
    let cluster = Cluster::start(1);
    let setup = "CREATE SCHEMA s; CREATE TABLE t (k INT PRIMARY KEY, day TEXT);
        CREATE TABLE s.t (k INT PRIMARY KEY, day TEXT);
        INSERT INTO t VALUES (1, 'old'); INSERT INTO s.t VALUES (1, 'old')";
    let [mut client, mut rival] = two_clients(&cluster, setup);
    for sql in [
        "SET search_path = s",
        "SET TIME ZONE 'Asia/Tokyo'",
        "UPDATE t SET day = TIMESTAMPTZ '2026-01-01 20:00+00'::DATE::TEXT",
        "RESET ALL",
    ] {
        execute(&mut client, sql);
    }
    assert_eq!(rival.ask("UPDATE s.t SET day = 'rival'"), "C Z");
    assert_eq!(client.say(b'S', "").hear(), "Z");
    let both = "SELECT day FROM t; SELECT day FROM s.t";
    assert_eq!(rival.ask(both), "T N old C T N 2026-01-02 C Z");
}

#[test]
fn copy_has_the_clock_and_the_snapshot_of_its_transaction() {
    let cluster = Cluster::start(1);
    let setup = "CREATE TABLE t (n INT, loaded TIMESTAMPTZ DEFAULT now())";
    let [mut client, mut rival] = two_clients(&cluster, setup);
    client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ");
    assert_eq!(copy(&mut client, "t (n)", "1\n"), "G C ZT");
    assert_eq!(rival.ask("INSERT INTO t VALUES (2)"), "C Z");
    assert_eq!(client.ask("SELECT n || '/' || (loaded = now()) FROM t"), "T N 1/true C ZT");
}

#[test]
fn serializable_knows_every_key_and_subquery_that_a_write_has_read() {
    let cluster = Cluster::start(1);
    let setup = "CREATE TABLE k (id INT PRIMARY KEY, n INT); CREATE TABLE log (n INT);
        CREATE TABLE other (id INT PRIMARY KEY, n INT); INSERT INTO other VALUES (1, 0)";
    let [mut client, mut rival] = two_clients(&cluster, setup);
    let (delete, take) = ("DELETE FROM k", "INSERT INTO k VALUES (2, 0)");
    let upsert = "INSERT INTO k VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 1";
    for (ours, theirs, heard) in [
        (&["INSERT INTO k VALUES (1, 0) ON CONFLICT DO NOTHING"][..], delete, "40001 Z"),
        (&[&format!("{upsert} WHERE k.n = 9")], delete, "40001 Z"),
        (&["SAVEPOINT s; INSERT INTO k VALUES (1, 0)", "ROLLBACK TO s"], delete, "40001 Z"),
        (&["SAVEPOINT s; INSERT INTO k VALUES (2, 0); ROLLBACK TO s"], take, "40001 Z"),
        (&["SAVEPOINT s", "COPY", "ROLLBACK TO s"], delete, "40001 Z"),
        (&[&format!("{upsert} + (SELECT n FROM other)")], "UPDATE other SET n = n + 1", "40001 Z"),
        // Keys that are written are checked one by one.
        (&[upsert, "INSERT INTO k VALUES (3, 0); SAVEPOINT s; ROLLBACK TO s"], take, "C Z"),
    ] {
        assert_eq!(rival.ask("DELETE FROM k; INSERT INTO k VALUES (1, 0)"), "C C Z");
        client.ask(SERIALIZABLE);
        for &sql in ours {
            _ = if sql == "COPY" { copy(&mut client, "k", "1\t0\n") } else { client.ask(sql) };
        }
        assert_eq!(client.ask("INSERT INTO log VALUES (1)"), "C ZT");
        assert_eq!(rival.ask(theirs), "C Z");
        assert_eq!(client.ask("COMMIT"), heard, "{ours:?}");
    }
}

#[test]
fn formats_that_do_not_fit_fail_a_write_before_its_commit() {
    let cluster = Cluster::start(1);
    let [mut client, _] = two_clients(&cluster, "CREATE TABLE t (a INT, b INT)");
    client.say(b'P', "\0INSERT INTO t VALUES (1, 2) RETURNING *\0\0\0");
    // In one piece, so that the Sync has arrived when the statement ends.
    let rest = b"B\0\0\0\x12\0\0\0\0\0\0\0\x03\0\x01\0\x01\0\x01E\0\0\0\x09\0\0\0\0\0S\0\0\0\x04";
    std::io::Write::write_all(&mut client.socket, rest).unwrap();
    assert_eq!(client.hear(), "1 2 08P01 Z");
    assert_eq!(client.ask("SELECT count(*) FROM t"), "T N 0 C Z");
}

/// Its rows are more than the sockets hold, so the session is still sending them when it is ended.
#[test]
fn a_session_that_is_ended_after_its_commit_is_not_told_of_a_failure() {
    let cluster = Cluster::start(1);
    let [mut client, mut operator] = two_clients(&cluster, "CREATE TABLE t (s TEXT)");
    let pid = client.ask("SELECT pg_backend_pid()").split(' ').nth(1).unwrap().to_owned();
    let rows = "SELECT repeat('x', 10000) FROM generate_series(1, 1500)";
    client.say(b'Q', format!("INSERT INTO t {rows} RETURNING s\0"));
    eventually("it has committed", || operator.ask("SELECT count(*) FROM t") == "T N 1500 C Z");
    assert_eq!(operator.ask(&format!("SELECT pg_terminate_backend({pid})")), "T t C Z");
    let mut heard = Vec::new();
    client.socket.read_to_end(&mut heard).ok();
    // A client that reads quickly gets the whole result first, and `ReadyForQuery`.
    let end = text(&heard[heard.len().saturating_sub(300)..]);
    let before_ready = end.split("INSERT 0 1500\0Z").next().unwrap();
    assert!(!before_ready.contains("57P01"), "{end:?}");
}

#[test]
fn a_binary_copy_takes_a_time_of_day() {
    let cluster = Cluster::start(1);
    let [mut client, _] = two_clients(&cluster, "CREATE TABLE t (at TIME)");
    let header = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x08";
    let data = [&header[..], &3_600_000_000_i64.to_be_bytes(), b"\xff\xff"].concat();
    client.say(b'Q', "COPY t FROM STDIN (FORMAT binary)\0").say(b'd', data).say(b'c', "");
    assert_eq!(client.hear(), "G C Z");
    assert_eq!(client.ask("SELECT at FROM t"), "T N 01:00:00 C Z");
}

#[test]
fn the_instants_of_a_prepared_statement_keep_their_zone() {
    let cluster = Cluster::start(1);
    let setup = "CREATE TABLE t (ts TIMESTAMPTZ, day DATE, note TEXT);
        INSERT INTO t VALUES ('2026-01-01 20:00Z', '2026-01-02', '2026-01-02')";
    let [mut client, _] = two_clients(&cluster, setup);
    let query = "SELECT count(*) FROM t WHERE ts < '2026-01-02' AND ts = TIMESTAMPTZ '2026-01-01 20:00'
        AND ts = '2026-01-01T20:00'::TIMESTAMPTZ AND ts > DATE '2026-01-02' AND ts::DATE = '2026-01-02'
        AND day = '2026-01-02' AND note = '2026-01-02' AND note = ANY('{2026-01-02}')
        AND ts = ANY('{2026-01-01 20:00, NULL, 2027-01-01 00:00Z}') AND ts = ('{2026-01-01T20:00}'::TIMESTAMPTZ[])[1]";
    assert_eq!(client.ask(&format!("PREPARE p AS {query} AND ts = $1")), "C Z");
    client.say(b'P', format!("q\0{query}\0\0\0")).say(b'S', "").hear();
    let bin = "date_bin('7 days', ts, '2026-01-01')";
    let bounds = "ts < E'2026-01-02' AND ts < $$2026-01-02$$ AND ts < TIMESTAMPTZ(3) '2026-01-02'";
    let grouped =
        format!("PREPARE g AS SELECT count(*), {bin} FROM t WHERE {bounds} GROUP BY {bin}");
    assert_eq!(client.ask(&grouped), "C Z");
    let of_no_instants =
        "SELECT count(*) FROM (SELECT '{2026-01-02}'::text a, ts::timestamptz FROM t) s
        WHERE length(a) = 12 AND ts = ANY(('{2026-01-02 05:00}')::timestamp[])";
    assert_eq!(client.ask(&format!("PREPARE n AS {of_no_instants}")), "C Z");
    client.ask("SET TIME ZONE 'Asia/Tokyo'");
    assert_eq!(client.ask("EXECUTE n"), "T N 1 C Z");
    assert!(client.ask("EXECUTE g").starts_with("T N 1"));
    assert_eq!(client.ask("EXECUTE p ('2026-01-02 05:00')"), "T N 1 C Z");
    client.say(b'B', "\0q\0\0\0\0\0\0\0").say(b'E', [0; 5]);
    assert_eq!(client.say(b'S', "").hear(), "2 N 1 C Z");
}

#[test]
fn a_binary_copy_takes_no_small_integer_for_a_real() {
    let cluster = Cluster::start(1);
    let [mut client, _] = two_clients(
        &cluster,
        "CREATE TABLE a (volts REAL); CREATE TABLE b AS SELECT * FROM a; CREATE TABLE t (LIKE b)",
    );
    let header = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x04";
    let integers = [230, -5].map(|it| (i32::to_be_bytes(it), "G 22P04 Z"));
    let reals = [0.0, 230.5, f32::NAN, -f32::NAN].map(|it| (it.to_be_bytes(), "G C Z"));
    for (value, heard) in integers.into_iter().chain(reals) {
        let data = [&header[..], &value, b"\xff\xff"].concat();
        client.say(b'Q', "COPY t FROM STDIN (FORMAT binary)\0").say(b'd', data).say(b'c', "");
        assert_eq!(client.hear(), heard);
    }
}

#[test]
fn a_binary_copy_takes_eight_bytes_for_a_double() {
    let cluster = Cluster::start(1);
    let [mut client, _] = two_clients(&cluster, "CREATE TABLE t (wh DOUBLE PRECISION)");
    let header = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x04";
    let data = [&header[..], &20_000_000_i32.to_be_bytes(), b"\xff\xff"].concat();
    for (heard, next_type) in [("G 22P04 Z", "REAL"), ("G C Z", "FLOAT"), ("G 22P04 Z", "REAL")] {
        client
            .say(b'Q', "COPY t FROM STDIN (FORMAT binary)\0")
            .say(b'd', data.clone())
            .say(b'c', "");
        assert_eq!(client.hear(), heard);
        assert_eq!(client.ask(&format!("ALTER TABLE t ALTER wh TYPE {next_type}")), "C Z");
    }
}

#[test]
fn a_column_that_a_query_makes_takes_a_binary_real_only_if_postgresql_has_one() {
    let cluster = Cluster::start(1);
    let setup = "CREATE TABLE a (n INT, r REAL, d FLOAT8); ALTER TABLE a DROP n; \
        CREATE VIEW v AS SELECT * FROM a";
    let [mut client, _] = two_clients(&cluster, setup);
    let header = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x04";
    let data = [&header[..], &1.5_f32.to_be_bytes(), b"\xff\xff"].concat();
    let reals = [
        "r FROM v",
        "d::real FROM a",
        "NULL::real",
        "-abs(r * r) + '1' FROM a",
        "coalesce(sum(r), 0) FROM a",
        "mode() WITHIN GROUP (ORDER BY r) FROM a",
        "percentile_disc(0.5::float8) WITHIN GROUP (ORDER BY r) FROM a",
        "lag(r) OVER (ORDER BY d) FROM a",
        "CASE WHEN d > 0 THEN r END FROM a",
        "(SELECT max(r) FROM a)",
        "s FROM a, LATERAL (SELECT a.r AS s) AS own",
        "r FROM a UNION SELECT 1",
        "r FROM a GROUP BY d, r",
        "v.r FROM a JOIN v USING (d)",
        "* FROM (VALUES (1::real), (2)) AS given",
        "(ARRAY[r])[1] FROM a",
        "unnest(ARRAY[1::real])",
    ];
    let doubles = [
        "d FROM v",
        "r::float8 FROM a",
        "r * 2 FROM a",
        "r + d FROM a",
        "sqrt(r) FROM a",
        "avg(r) FROM a",
        "sum(d) FROM a GROUP BY r",
        "lag(d) OVER (ORDER BY r) FROM a",
        "coalesce(r, d) FROM a",
        "r FROM a UNION SELECT d FROM a",
        "coalesce(r, d * 2) FROM a",
        "CASE WHEN d > 0 THEN r ELSE r * 1000 END FROM a",
        "r FROM a UNION ALL SELECT sqrt(d) FROM a",
        "greatest(r, pi()) FROM a",
        "unnest(ARRAY[d]) FROM a",
        "s FROM a, LATERAL (SELECT a.d AS s) AS own",
    ];
    for (queries, heard) in [(&reals[..], "G C Z"), (&doubles, "G 22P04 Z")] {
        for query in queries {
            assert_eq!(client.ask(&format!("CREATE TABLE t AS SELECT {query}")), "C Z", "{query}");
            client.say(b'Q', "COPY t FROM STDIN (FORMAT binary)\0").say(b'd', data.clone());
            assert_eq!(client.say(b'c', "").hear(), heard, "{query}");
            client.ask("DROP TABLE t PURGE");
        }
    }
}

#[test]
fn a_catalog_query_that_is_not_understood_fails() {
    let cluster = Cluster::start(1);
    let setup = "CREATE TABLE t (k INT PRIMARY KEY DEFAULT 1); COMMENT ON TABLE t IS 'meters'; \
        CREATE VIEW v AS SELECT k FROM t";
    let [mut client, _] = two_clients(&cluster, setup);
    for list in ["pg_constraint", "pg_attrdef", "pg_description", "pg_depend"] {
        let heard = client.ask(&format!("SELECT no_such_function(1) FROM {list}"));
        assert!(heard.starts_with("42"), "{list}: {heard}");
    }
    let owners = "SELECT count(*) FROM pg_class c JOIN pg_depend d ON d.objid = c.oid \
        WHERE c.relkind = 'S' AND c.oid = 't_k_seq'::regclass";
    assert_eq!(client.ask(owners), "T 0 C Z");
}

#[test]
fn a_transaction_looks_up_the_keys_of_a_table_that_it_has_brought_back() {
    let cluster = Cluster::start(1);
    let setup =
        "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1); COMMIT; DROP TABLE t";
    let [mut client, _] = two_clients(&cluster, setup);
    assert_eq!(client.ask("UNDROP TABLE t; INSERT INTO t VALUES (1)"), "C 23505 Z");
    assert_eq!(client.ask("UNDROP TABLE t; INSERT INTO t VALUES (2)"), "C C Z");
    assert_eq!(client.ask("SELECT sum(k) FROM t"), "T N 3 C Z");
}

#[test]
fn a_default_keeps_no_delay_of_the_statement_that_set_it() {
    let cluster = Cluster::start(1);
    let [mut client, _] = two_clients(&cluster, "CREATE TABLE t (n INT, a TIMESTAMPTZ)");
    client.ask("BEGIN; SELECT now() FROM t");
    let alter = "ALTER TABLE t ALTER a SET DEFAULT statement_timestamp(),
        ADD b TIMESTAMPTZ DEFAULT statement_timestamp(); COMMIT";
    assert_eq!(client.ask(alter), "C C Z");
    let insert = "INSERT INTO t (n) VALUES (1) RETURNING a = now() AND b = now()";
    assert_eq!(client.ask(insert), "T N t C Z");
}
