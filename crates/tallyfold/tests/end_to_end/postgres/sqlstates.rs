//! An error's SQLSTATE follows from its cause, wherever that arises and whatever the message quotes.

use super::Client;
use crate::harness::Cluster;

#[tokio::test]
async fn a_sqlstate_goes_by_the_cause_and_not_by_the_words() {
    let cluster = Cluster::start(6);
    for statement in [
        "CREATE SCHEMA s",
        "CREATE TABLE t (k INT PRIMARY KEY, n INT NOT NULL CONSTRAINT small CHECK (n < 9), note TEXT)",
        "INSERT INTO t VALUES (1, 0, 'division by zero'), (2, 1, NULL)",
        "CREATE TABLE \"the column\" (n INT)",
    ] {
        cluster.ask(statement).await;
    }
    let mut client = Client::ready(&cluster);
    for (statement, state) in [
        ("SELECT nope FROM t", "42703"),
        ("SELECT nope(n) FROM t", "42883"),
        ("SELECT n, count(*) FROM t", "42803"),
        ("SELECT sum(1 / n) FROM t", "22012"),
        ("SELECT sum(note::int) FROM t", "22P02"),
        ("INSERT INTO t VALUES (3, 'division by zero', NULL)", "22P02"),
        ("INSERT INTO t VALUES (3, NULL, NULL)", "23502"),
        ("INSERT INTO t VALUES (3, 9, NULL)", "23514"),
        ("INSERT INTO t SELECT 3, current_date, NULL", "42804"),
        ("INSERT INTO t VALUES (3, 1, NULL) ON CONFLICT (n) DO NOTHING", "42P10"),
        (
            "INSERT INTO t VALUES (1, 1, ''), (1, 2, '') ON CONFLICT (k) DO UPDATE SET n = 3",
            "21000",
        ),
        ("ALTER TABLE t ALTER note SET NOT NULL", "23502"),
        ("ALTER TABLE t ADD CONSTRAINT \"NOT NULL\" CHECK (n > 0)", "23514"),
        ("ALTER TABLE t ADD CONSTRAINT small CHECK (n < 5)", "42710"),
        ("ALTER TABLE t ADD COLUMN n INT", "42701"),
        ("CREATE SCHEMA s", "42P06"),
        ("CREATE TABLE nowhere.t (n INT)", "3F000"),
        ("DROP INDEX nope", "42704"),
        ("CREATE TABLE \"the column\" (n INT)", "42P07"),
        ("SELECT * FROM \"there is no schema\"", "42P01"),
    ] {
        let reply = client.ask(statement);
        assert!(reply.ends_with(&format!("{state} Z")), "{statement}: {reply}");
    }
}
