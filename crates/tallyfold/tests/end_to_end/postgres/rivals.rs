//! A removal takes what its statement saw, whatever others do before its commit.

use std::{net::TcpStream, sync::Barrier, thread};

use serde_json::json;

use super::{
    Client,
    transactions::{expect, with_one_row},
};
use crate::harness::Cluster;

#[tokio::test]
async fn a_table_that_was_copied_is_taken_away_only_if_it_has_gained_nothing() {
    let cluster = with_one_row(1).await;
    cluster.ask("CREATE TABLE copy (n INT)").await;
    let mut client = Client::ready(&cluster);
    let ends = ["DROP TABLE t", "DROP TABLE t PURGE", "ALTER TABLE t RENAME TO old", "TRUNCATE t"];
    for (seq, end) in (1..).zip(ends) {
        assert_eq!(client.ask("BEGIN; INSERT INTO copy SELECT * FROM t"), "C C ZT");
        cluster.put(0, seq, "n\n1\n").await.unwrap();
        expect(&mut client, &[(end, "C ZT"), ("COMMIT", "40001 Z")]);
    }
    assert_eq!(
        client.ask("BEGIN; INSERT INTO copy SELECT * FROM t; DROP TABLE t; END"),
        "C C C C Z"
    );
    assert_eq!(cluster.rows("SELECT sum(n) FROM copy").await, json!([[11]]));
}

/// Sends a statement by the extended protocol, and hears how it has ended before it is committed.
pub fn execute(client: &mut Client<TcpStream>, sql: &str) {
    client.say(b'P', format!("\0{sql}\0\0\0")).say(b'B', [0; 8]).say(b'E', [0; 5]).say(b'H', "");
    client.next_tag();
}

#[tokio::test]
async fn a_lone_delete_commits_only_with_the_count_that_it_has_told() {
    let cluster = with_one_row(1).await;
    cluster.put(0, 1, "n\n1\n2\n").await.unwrap();
    let mut client = Client::ready(&cluster);
    for (ours, theirs, heard) in [(1, 2, "Z"), (7, 7, "40001 Z")] {
        execute(&mut client, &format!("DELETE FROM t WHERE n = {ours}"));
        cluster.ask(&format!("DELETE FROM t WHERE n = {theirs}")).await;
        assert_eq!(client.say(b'S', "").hear(), heard);
    }
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[0]]));
}

#[tokio::test]
async fn of_lone_deletes_of_one_row_just_one_counts_it() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n INT)").await;
    cluster.ask("INSERT INTO t SELECT * FROM generate_series(1, 8)").await;
    let together = Barrier::new(3);
    let claim = |mut client: Client<_>| {
        let tags = (1..=8).map(|n| {
            together.wait();
            let tag = client.say(b'Q', format!("DELETE FROM t WHERE n = {n}\0")).next_tag();
            client.hear();
            tag
        });
        Vec::from_iter(tags)
    };
    let mut tags = thread::scope(|scope| {
        let clients = [(); 3].map(|()| Client::ready(&cluster));
        clients.map(|it| scope.spawn(|| claim(it))).map(|it| it.join().unwrap()).concat()
    });
    tags.sort();
    assert_eq!(tags, [&["DELETE 0"; 16][..], &["DELETE 1"; 8]].concat());
}

#[tokio::test]
async fn a_lone_write_is_tried_again_at_the_snapshot_that_it_has_asked_for() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    client.ask("CREATE TABLE copy (n INT)");
    let heard = client.ask("SELECT tallyfold_snapshot() FROM t");
    let snapshot = heard.split(' ').nth(2).unwrap();
    client.ask("DELETE FROM t; INSERT INTO t VALUES (8)");
    execute(&mut client, &format!("SET as_of = {snapshot}"));
    execute(&mut client, "INSERT INTO copy SELECT n FROM t");
    execute(&mut client, "RESET as_of");
    cluster.ask("DROP TABLE copy").await;
    cluster.ask("CREATE TABLE copy (n INT)").await;
    let heard = client.say(b'S', "").hear();
    let rows = cluster.rows("SELECT n FROM copy").await;
    assert_eq!(rows, if heard == "Z" { json!([[7]]) } else { json!([]) }, "{heard}");
}

#[tokio::test]
async fn a_column_that_is_replaced_by_hand_loses_no_rivals_value() {
    for end in ["DROP n", "RENAME n TO old"] {
        let cluster = with_one_row(1).await;
        let (mut client, mut rival) = (Client::ready(&cluster), Client::ready(&cluster));
        let migration = &format!(
            "BEGIN; ALTER TABLE t ADD wide BIGINT; UPDATE t SET wide = n; \
             ALTER TABLE t {end}; ALTER TABLE t RENAME wide TO n"
        );
        expect(&mut client, &[(migration, "C C C C C ZT")]);
        expect(&mut rival, &[("INSERT INTO t (n) VALUES (20)", "C Z")]);
        expect(&mut client, &[("COMMIT", "40001 Z")]);

        expect(&mut rival, &[("BEGIN; INSERT INTO t (n) VALUES (30)", "C C ZT")]);
        expect(&mut client, &[(migration, "C C C C C ZT"), ("COMMIT", "C Z")]);
        expect(&mut rival, &[("COMMIT", "40001 Z")]);
        assert_eq!(cluster.rows("SELECT n FROM t ORDER BY 1").await, json!([[7], [20]]));
    }
}

#[tokio::test]
async fn an_old_snapshot_is_not_read_without_an_added_default() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ");
    let before = client.ask("SELECT n FROM t");
    cluster.ask("ALTER TABLE t ADD factor INT NOT NULL DEFAULT 1").await;
    expect(&mut client, &[("SELECT n FROM t", &before), ("SELECT factor FROM t", "40001 ZE")]);
}

#[tokio::test]
async fn a_table_that_was_copied_is_taken_away_only_if_nobody_has_altered_it() {
    let cluster = with_one_row(1).await;
    let mut client = Client::ready(&cluster);
    expect(&mut client, &[("BEGIN; CREATE TABLE copy AS SELECT * FROM t", "C C ZT")]);
    cluster.ask("ALTER TABLE t ADD note TEXT").await;
    let swap = "DROP TABLE t; ALTER TABLE copy RENAME TO t";
    expect(&mut client, &[(swap, "C C ZT"), ("COMMIT", "40001 Z")]);
}

#[tokio::test]
async fn a_drop_spares_a_view_that_has_been_renamed() {
    let cluster = with_one_row(1).await;
    cluster.ask("CREATE MATERIALIZED VIEW draft AS SELECT sum(n) FROM t").await;
    let mut client = Client::ready(&cluster);
    expect(&mut client, &[("BEGIN; DROP MATERIALIZED VIEW draft", "C C ZT")]);
    cluster.ask("ALTER MATERIALIZED VIEW draft RENAME TO totals").await;
    expect(&mut client, &[("COMMIT", "40001 Z")]);
}

#[tokio::test]
async fn a_lone_update_is_tried_again_under_a_row_limit_and_beside_a_temporary_table() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (k INT PRIMARY KEY, n INT)").await;
    cluster.ask("INSERT INTO t VALUES (1, 0)").await;
    let count = |mut client: Client<_>| {
        client.ask("CREATE TEMPORARY TABLE staging (n INT) ON COMMIT DELETE ROWS");
        for _ in 0..8 {
            client.say(b'P', "\0UPDATE t SET n = n + 1 RETURNING k::text\0\0\0").say(b'B', [0; 8]);
            let heard = client.say(b'E', [0, 0, 0, 0, 1]).say(b'S', "").hear();
            assert_eq!(heard.replace(" N", ""), "1 2 1 s Z");
        }
        let late = "BEGIN; INSERT INTO staging VALUES (1); SET TRANSACTION READ ONLY; COMMIT";
        assert_eq!(client.ask(late), "C C C C Z");
        assert_eq!(client.ask("SELECT count(*) FROM staging"), "T N 0 C Z");
    };
    thread::scope(|scope| {
        for client in [(); 3].map(|()| Client::ready(&cluster)) {
            client.socket.set_nodelay(true).unwrap();
            scope.spawn(|| count(client));
        }
    });
    assert_eq!(cluster.rows("SELECT n FROM t").await, json!([[24]]));
}
