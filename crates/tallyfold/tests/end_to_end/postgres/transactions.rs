//! `CREATE` and `DROP` take effect at `COMMIT`, or not at all.

use std::{net::TcpStream, sync::Barrier, thread};

use nix::sys::signal::Signal;
use serde_json::json;
use tallyfold_client::QueryRequest;

use super::Client;
use crate::harness::{Cluster, refusal, signal};

const NAMES: &str = "SELECT relname FROM pg_class WHERE relkind IN ('r', 'm') ORDER BY 1";

/// Sends each text as one message, and checks what comes back.
#[track_caller]
pub fn expect(client: &mut Client<TcpStream>, script: &[(&str, &str)]) {
    for (sql, heard) in script {
        assert_eq!(client.ask(sql), *heard, "{sql}");
    }
}

pub async fn with_one_row(nodes: usize) -> Cluster {
    let cluster = Cluster::start(nodes);
    cluster.ask("CREATE TABLE t (n INT)").await;
    cluster.put(0, 0, "n\n7\n").await.unwrap();
    cluster
}

#[tokio::test]
async fn a_table_outlives_a_drop_that_is_not_committed() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    expect(
        &mut client,
        &[
            ("BEGIN; DROP TABLE t; ROLLBACK", "C C C Z"),
            ("DROP TABLE t; SELECT nope", "C 42703 Z"),
            ("DROP TABLE t; BEGIN; ABORT", "C C C Z"),
            ("BEGIN; DROP TABLE t; SELECT nope", "C C 42703 ZE"),
            ("SELECT 1", "25P02 ZE"),
            ("COMMIT", "C Z"),
            ("BEGIN READ ONLY; DROP TABLE t", "C 25006 ZE"),
            ("ROLLBACK AND CHAIN; COMMIT", "C C Z"),
            ("BEGIN; DROP TABLE t; PREPARE TRANSACTION 'p'", "C C 0A000 ZE"),
            ("END", "C Z"),
        ],
    );
    // The first fails at its Bind, and the second at its Execute.
    for (failing, heard) in [("SELECT nope", "1 2 C 1 42703 Z"), ("FETCH k", "1 2 C 1 2 34000 Z")] {
        for sql in ["DROP TABLE t", failing] {
            client.say(b'P', format!("\0{sql}\0\0\0")).say(b'B', [0; 8]).say(b'E', [0; 5]);
        }
        assert_eq!(client.say(b'S', "").hear(), heard);
    }
    assert_eq!(client.ask("BEGIN; DROP TABLE t"), "C C ZT");
    assert_eq!(client.say(b'X', "").hear(), "");

    for sql in ["BEGIN", "BEGIN; DROP TABLE t; ROLLBACK", "DROP TABLE t; SELECT 1"] {
        assert_eq!(
            refusal(cluster.client(0).ask(&QueryRequest::new(sql)).await).code,
            "unsupported"
        );
    }
    let script = cluster.run(&["sql", "-c", "BEGIN; DROP TABLE t; ROLLBACK"], b"");
    assert!(!script.status.success());
    assert_eq!(cluster.rows("SELECT sum(n) FROM t").await, json!([[7]]));
}

#[tokio::test]
async fn a_message_with_a_syntax_error_anywhere_runs_nothing() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    for mistake in [
        "selec 1",
        "SELECT 1 +",
        "INSERT INTO t VALUES (1",
        "COMMIT now",
        "SET as_of",
        "SHOW",
        "FETCH",
        "UNDROP t",
        "COPY (SELECT 1 +) TO STDOUT",
        "DECLARE c CURSOR FOR SELECT 1 +",
        "PREPARE p AS SELECT 1 +",
        "EXECUTE p (1 +)",
    ] {
        let message = format!("BEGIN; INSERT INTO t VALUES (1); COMMIT; {mistake}");
        assert_eq!(client.ask(&message), "42601 Z", "{mistake}");
    }
    expect(
        &mut client,
        &[
            ("BEGIN; DROP TABLE t; SELEC", "42601 Z"),
            ("BEGIN; DROP TABLE t; COMMIT; COPY t FROM", "0A000 Z"),
            ("BEGIN; DROP TABLE t", "C C ZT"),
            ("COMMIT; selec 1", "42601 ZE"),
            ("ROLLBACK; selec 1", "42601 ZE"),
            ("ROLLBACK", "C Z"),
            // A name is looked up only when its statement's turn comes.
            ("BEGIN; INSERT INTO t VALUES (10); COMMIT; SELECT nope", "C C C 42703 Z"),
        ],
    );
    assert_eq!(cluster.rows("SELECT sum(n) FROM t").await, json!([[17]]));
}

#[tokio::test]
async fn a_transaction_sees_its_own_changes_and_others_see_them_at_its_commit() {
    let cluster = with_one_row(3).await;
    let mut client = Client::ready(&cluster);
    let mut other = Client::ready_at(&cluster, 1);
    let changes = |sum| {
        [
            ("BEGIN; CREATE MATERIALIZED VIEW old AS SELECT sum(n) FROM t", "C C ZT"),
            ("SELECT sum FROM old", sum),
            ("DROP TABLE t", "C ZT"),
            ("CREATE TABLE t (s TEXT, ts TIMESTAMP) WITH (time_column = 'ts')", "C ZT"),
            ("CREATE MATERIALIZED VIEW new AS SELECT s, count(*) FROM t GROUP BY 1", "C ZT"),
            (NAMES, "T new t C ZT"),
            ("SELECT count(*) FROM t WHERE ts > now()", "T N 0 C ZT"),
            ("SELECT count(DISTINCT s) FROM t", "T N 0 C ZT"),
            ("SELECT s FROM new ORDER BY count DESC LIMIT 3", "T N C ZT"),
            ("SELECT s FROM t LIMIT 3", "T N C ZT"),
        ]
    };
    assert_eq!(client.ask("SELECT count(*) FROM t"), "T N 1 C Z");
    expect(&mut client, &changes("T N 7 C ZT"));
    cluster.put(1, 1, "n\n1\n").await.unwrap();
    expect(&mut other, &[(NAMES, "T t C Z"), ("SELECT sum(n) FROM t", "T N 8 C Z")]);
    assert_eq!(client.ask("COMMIT"), "40001 Z", "it would have dropped a batch that it never saw");
    expect(&mut client, &changes("T N 8 C ZT"));
    assert_eq!(client.ask("COMMIT"), "C Z");
    cluster.put(1, 0, "s,ts\na,2026-01-01\n").await.unwrap();
    expect(&mut other, &[(NAMES, "T new t C Z"), ("SELECT s FROM new", "T N a C Z")]);
}

#[test]
fn a_savepoint_undoes_changes_settings_and_an_error() {
    let cluster = Cluster::start(1);
    expect(
        &mut Client::ready(&cluster),
        &[
            ("SAVEPOINT s", "25P01 Z"),
            ("BEGIN; CREATE TABLE a (n INT); SAVEPOINT s", "C C C ZT"),
            ("DROP TABLE a; SET on_unreachable = refuse; SAVEPOINT later", "C C C ZT"),
            ("SELECT count(*) FROM a", "42P01 ZE"),
            ("ROLLBACK TO s; SHOW on_unreachable", "C T wait C ZT"),
            ("RELEASE later", "3B001 ZE"),
            ("ROLLBACK TO SAVEPOINT s; CREATE TABLE b (n INT); RELEASE s; COMMIT", "C C C C Z"),
            (NAMES, "T a b C Z"),
        ],
    );
}

#[tokio::test]
async fn of_two_rival_transactions_the_second_changes_nothing() {
    let cluster = with_one_row(3).await;
    let mut first = Client::ready(&cluster);
    let mut second = Client::ready_at(&cluster, 1);
    assert_eq!(second.ask("BEGIN; DROP TABLE t; CREATE TABLE u (n INT)"), "C C C ZT");
    assert_eq!(first.ask("CREATE TABLE u (s TEXT)"), "C Z");
    expect(&mut second, &[("COMMIT", "40001 Z"), (NAMES, "T t u C Z")]);

    assert_eq!(second.ask("BEGIN; DROP TABLE u"), "C C ZT");
    assert_eq!(first.ask("DROP TABLE u; CREATE TABLE u (n INT)"), "C C Z");
    expect(&mut second, &[("SELECT 1", "40001 ZE"), ("COMMIT", "C Z"), (NAMES, "T t u C Z")]);
}

#[tokio::test]
async fn a_serializable_transaction_fails_if_a_name_that_it_has_read_changes_its_meaning() {
    let cluster = with_one_row(1).await;
    let (mut client, mut rival) = (Client::ready(&cluster), Client::ready(&cluster));
    let tables =
        "CREATE TABLE bills (n INT); CREATE TABLE next (n INT); CREATE VIEW v AS SELECT n FROM t";
    assert_eq!(rival.ask(tables), "C C C Z");
    for (change, outcome) in [
        ("CREATE VIEW unrelated AS SELECT 1", "C Z"),
        ("CREATE OR REPLACE VIEW v AS SELECT n + 1 AS n FROM t", "40001 Z"),
        ("ALTER TABLE t RENAME n TO m; ALTER TABLE t ADD COLUMN n INT", "40001 Z"),
        ("ALTER TABLE t RENAME TO old; ALTER TABLE next RENAME TO t", "40001 Z"),
    ] {
        let bill = "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO bills SELECT sum(n) FROM v";
        assert_eq!(client.ask(bill), "C C ZT");
        assert!(rival.ask(change).ends_with("C Z"));
        assert_eq!(client.ask("COMMIT"), outcome, "{change}");
    }
}

#[test]
fn statements_that_commit_by_themselves_never_fail_for_a_rival() {
    let cluster = Cluster::start(3);
    let together = Barrier::new(3);
    let race = |mut client: Client<_>| {
        let statements = ["CREATE TABLE IF NOT EXISTS t (n INT)", "DROP TABLE IF EXISTS t"];
        let heard = statements.iter().cycle().take(20).map(|sql| {
            together.wait();
            client.ask(sql)
        });
        assert_eq!(Vec::from_iter(heard), ["C Z"; 20]);
    };
    thread::scope(|scope| {
        for client in [0, 1, 2].map(|gateway| Client::ready_at(&cluster, gateway)) {
            scope.spawn(|| race(client));
        }
    });
}

#[test]
fn a_commit_that_cannot_reach_the_ledger_says_that_its_outcome_is_unknown() {
    let cluster = Cluster::start(3);
    let mut client = Client::ready(&cluster);
    let changes = "BEGIN; CREATE TABLE a (n INT); CREATE TABLE b (n INT)";
    assert_eq!(client.ask(changes), "C C C ZT");
    let others = [1, 2].map(|node| cluster.node(node).pid);
    others.iter().for_each(|&pid| signal(pid, Signal::SIGSTOP));
    let heard = client.ask("SET LOCAL statement_timeout = 200; COMMIT");
    others.iter().for_each(|&pid| signal(pid, Signal::SIGCONT));
    assert_eq!(heard, "C 08007 Z");
    let names = client.ask(NAMES);
    assert!(["T a b C Z", "T C Z"].contains(&names.as_str()), "{names}");
}

#[test]
fn undrop_brings_back_the_table_that_was_dropped_last() {
    let cluster = Cluster::start(1);
    expect(
        &mut Client::ready(&cluster),
        &[
            (
                "CREATE TABLE spare (n INT); INSERT INTO spare VALUES (1); CREATE TABLE t (n INT)",
                "C C C Z",
            ),
            ("DROP TABLE t; ALTER TABLE spare RENAME TO t", "C C Z"),
            ("DROP TABLE t; UNDROP TABLE t; SELECT n FROM t", "C C T N 1 C Z"),
            ("ALTER TABLE t RENAME TO spare; CREATE TABLE t (n INT)", "C C Z"),
            ("DROP TABLE t; ALTER TABLE spare RENAME TO t; DROP TABLE t", "C C C Z"),
            ("UNDROP TABLE t; SELECT n FROM t", "C T N 1 C Z"),
        ],
    );
}

#[tokio::test]
async fn a_view_that_was_made_meanwhile_follows_a_rename_and_stops_a_drop() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    assert_eq!(client.ask("BEGIN; ALTER TABLE t RENAME TO u; CREATE TABLE t (n INT)"), "C C C ZT");
    cluster.ask("CREATE VIEW v AS SELECT sum(n) FROM t").await;
    expect(&mut client, &[("COMMIT", "C Z"), ("SELECT * FROM v", "T N 7 C Z")]);

    assert_eq!(
        client.ask("DROP VIEW v; COMMIT; BEGIN; DROP TABLE u; CREATE TABLE u (n INT)"),
        "C N C C C C ZT"
    );
    cluster.ask("CREATE VIEW v AS SELECT sum(n) FROM u").await;
    expect(&mut client, &[("COMMIT", "40001 Z"), ("SELECT * FROM v", "T N 7 C Z")]);
}

#[tokio::test]
async fn a_cursor_ends_with_the_savepoint_before_it() {
    let cluster = with_one_row(1).await;
    expect(
        &mut Client::ready(&cluster),
        &[
            ("BEGIN; DECLARE early CURSOR FOR SELECT n FROM t; SAVEPOINT s", "C N C C ZT"),
            ("INSERT INTO t VALUES (8); DECLARE late CURSOR FOR SELECT n FROM t", "C N C ZT"),
            ("ROLLBACK TO s; FETCH ALL FROM early", "C T 7 C ZT"),
            ("FETCH ALL FROM late", "34000 ZE"),
        ],
    );
}

#[tokio::test]
async fn a_serializable_transaction_remembers_what_a_failed_query_has_read() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    client.ask("CREATE TABLE notes (n INT)");
    for (seq, outcome) in [(None, "C Z"), (Some(1), "40001 Z")] {
        assert_eq!(client.ask("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s"), "C C ZT");
        assert_eq!(client.ask("SELECT sum(1 / (n - 7)) FROM t"), "22012 ZE");
        assert_eq!(client.ask("ROLLBACK TO s; INSERT INTO notes VALUES (7)"), "C C ZT");
        if let Some(seq) = seq {
            cluster.put(0, seq, "n\n8\n").await.unwrap();
        }
        assert_eq!(client.ask("COMMIT"), outcome);
    }
}

/// Binds the portal `p`, without a Sync.
fn with_portal<'a>(client: &'a mut Client<TcpStream>, sql: &str) -> &'a mut Client<TcpStream> {
    client.say(b'P', format!("\0{sql}\0\0\0")).say(b'B', "p\0\0\0\0\0\0\0\0")
}

const ONE_ROW_OF_P: &str = "p\0\0\0\0\x01";
const REST_OF_P: &str = "p\0\0\0\0\0";

#[tokio::test]
async fn a_finished_portal_gives_no_rows_and_gives_way_to_new_ones() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    client.ask("BEGIN");
    with_portal(&mut client, "SELECT n FROM t").say(b'E', REST_OF_P).say(b'E', REST_OF_P);
    assert_eq!(client.say(b'D', "Pp\0").say(b'S', "").hear(), "1 2 N 7 C C T ZT");
    for nth in 0..40 {
        client.say(b'P', "\0SELECT n FROM t\0\0\0").say(b'B', format!("p{nth}\0\0\0\0\0\0\0\0"));
        assert!(
            client.say(b'E', format!("p{nth}\0\0\0\0\0")).say(b'S', "").hear().ends_with("7 C ZT")
        );
    }
}

#[tokio::test]
async fn a_portal_ends_with_the_savepoint_or_transaction_that_it_was_bound_in() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    for (ending, rest) in [
        ("ROLLBACK TO s", "34000 ZE"),
        ("ROLLBACK AND CHAIN", "34000 ZE"),
        ("ROLLBACK; BEGIN", "34000 ZE"),
        ("CLOSE ALL", "34000 ZE"),
        ("SAVEPOINT later; ROLLBACK TO later", "8 C ZT"),
    ] {
        client.ask("ROLLBACK; BEGIN; SAVEPOINT s; INSERT INTO t VALUES (8)");
        with_portal(&mut client, "SELECT n FROM t ORDER BY 1").say(b'E', ONE_ROW_OF_P);
        assert_eq!(client.say(b'S', "").hear(), "1 2 N 7 s ZT");
        client.ask(ending);
        assert_eq!(client.say(b'E', REST_OF_P).say(b'S', "").hear(), rest, "{ending}");
    }
}

#[tokio::test]
async fn a_portal_has_the_rows_of_when_it_was_bound_and_a_name_of_its_own() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    client.ask("BEGIN");
    with_portal(&mut client, "SELECT n FROM t").say(b'S', "").hear();
    client.ask("INSERT INTO t VALUES (8)");
    assert_eq!(client.say(b'E', REST_OF_P).say(b'S', "").hear(), "N 7 C ZT");

    with_portal(&mut client, "SELECT n FROM t").say(b'S', "").hear();
    assert_eq!(client.ask("DECLARE p CURSOR FOR SELECT 'other'"), "42P03 ZE");
    client.ask("ROLLBACK; BEGIN; DECLARE p CURSOR FOR SELECT 'other'");
    assert_eq!(with_portal(&mut client, "SELECT 1").say(b'S', "").hear(), "1 42P03 ZE");
}

#[test]
fn a_cursor_does_not_go_on_after_a_fetch_that_was_broken_off() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("BEGIN; DECLARE k CURSOR FOR SELECT * FROM generate_series(1, 100000); SAVEPOINT s");
    with_portal(&mut client, "FETCH 50000 FROM k").say(b'E', ONE_ROW_OF_P).say(b'S', "").hear();
    assert_eq!(client.ask("ROLLBACK TO s; FETCH k"), "C T 22023 ZE");
}

/// As asyncpg's `fetchrow` does, which leaves its portal suspended.
#[test]
fn a_cursor_goes_on_after_a_fetch_that_has_taken_all_its_rows() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("BEGIN; DECLARE k CURSOR FOR SELECT * FROM generate_series(1, 3)");
    for row in 1..=2 {
        client.say(b'P', "\0FETCH k\0\0\0").say(b'B', [0; 8]).say(b'E', "\0\0\0\0\x01");
        assert_eq!(client.say(b'S', "").hear(), format!("1 2 {row} s ZT"));
    }
    assert_eq!(client.ask("FETCH ALL k"), "T 3 C ZT");
}

#[tokio::test]
async fn the_unnamed_portal_has_the_rows_of_when_it_was_bound() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    client.say(b'P', "\0SELECT n FROM t\0\0\0").say(b'B', [0; 8]);
    with_portal(&mut client, "DELETE FROM t").say(b'E', REST_OF_P);
    assert_eq!(client.say(b'E', [0; 5]).say(b'S', "").hear(), "1 2 1 2 C N 7 C Z");
}

#[test]
fn all_in_quotes_is_a_name() {
    let cluster = Cluster::start(1);
    expect(
        &mut Client::ready(&cluster),
        &[
            (r#"PREPARE "all" AS SELECT 1; PREPARE p AS SELECT 2; DEALLOCATE "all""#, "C C C Z"),
            ("EXECUTE p", "T N 2 C Z"),
            (r#"EXECUTE "all""#, "26000 Z"),
            ("SET client_min_messages = warning; BEGIN", "C C ZT"),
            (r#"DECLARE "all" CURSOR FOR SELECT 1; DECLARE c CURSOR FOR SELECT 2"#, "C C ZT"),
            (r#"CLOSE "all"; FETCH c"#, "C T 2 C ZT"),
            (r#"FETCH "all""#, "34000 ZE"),
        ],
    );
}

#[tokio::test]
async fn a_read_only_transaction_writes_only_the_rows_of_temporary_tables() {
    let cluster = with_one_row(1).await;
    expect(
        &mut Client::ready(&cluster),
        &[
            ("CREATE TEMPORARY TABLE w (n INT)", "C Z"),
            ("SET default_transaction_read_only = on", "C Z"),
            ("INSERT INTO w SELECT n FROM t UNION ALL SELECT 1", "C Z"),
            ("BEGIN; UPDATE w SET n = n + 1; DELETE FROM w WHERE n = 2; COMMIT", "C C C C Z"),
            ("SELECT n FROM w", "T N 8 C Z"),
            ("INSERT INTO t SELECT n FROM w", "25006 Z"),
            ("COPY t FROM STDIN", "25006 Z"),
            ("TRUNCATE w", "25006 Z"),
        ],
    );
}
