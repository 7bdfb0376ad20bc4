//! What a transaction, a `COPY` or a cursor keeps open is charged, ends with it, and gives way to an erasure.

use std::{net::TcpStream, path::Path};

use super::Client;
use crate::harness::{Cluster, eventually, spells_out};

const NAME: &str = "QZJXKVWP-ann";

fn has_name(path: &Path) -> bool {
    spells_out(path, NAME)
}

fn erase(client: &mut Client<TcpStream>, condition: &str) {
    assert_eq!(client.ask(&format!("DELETE FROM t WHERE {condition}")), "C Z");
    eventually("it is erased", || client.ask("SELECT done FROM system.erasures") == "T t C Z");
}

#[test]
fn an_erasure_ends_only_the_open_updates_that_may_have_its_rows() {
    let cluster = Cluster::with_settings(1, &["erase_within_ms=3000"]);
    let [mut client, mut early, mut late] = [(); 3].map(|()| Client::ready(&cluster));
    let columns = "id INT, ts DATE, name TEXT, note TEXT, PRIMARY KEY (id, ts)";
    client.ask(&format!("CREATE TABLE t ({columns}) WITH (time_column = 'ts')"));
    client.ask(&format!(
        "INSERT INTO t VALUES (1, '2026-01-01', '{NAME}', ''), (2, '2026-02-01', '', '')"
    ));
    for (open, id) in [(&mut early, 1), (&mut late, 2)] {
        let update = format!("BEGIN; UPDATE t SET note = repeat('x', 1100000) WHERE id = {id}");
        assert_eq!(open.ask(&update), "C C ZT");
    }
    assert!(has_name(cluster.local.dir()));
    erase(&mut client, "id = 1");
    assert!(!has_name(cluster.local.dir()));
    assert_eq!([early.ask("COMMIT"), late.ask("COMMIT")], ["40001 Z", "C Z"]);
    assert!(!has_name(cluster.local.dir()));
}

#[test]
fn a_commit_writes_no_erased_row_back_to_a_disk() {
    let cluster = Cluster::with_settings(1, &["erase_within_ms=3000"]);
    let [mut client, mut open] = [(); 2].map(|()| Client::ready(&cluster));
    client.ask("CREATE TABLE t (id INT PRIMARY KEY, name TEXT, n INT)");
    client.ask(&format!("INSERT INTO t VALUES (1, '{NAME}', 0)"));
    assert_eq!(open.ask("BEGIN; UPDATE t SET n = 1"), "C C ZT");
    erase(&mut client, "id = 1");
    assert_eq!(open.ask("COMMIT"), "40001 Z");
    assert!(!has_name(cluster.local.dir()));
}

#[test]
fn an_erasure_ends_only_the_cursors_that_may_have_its_rows() {
    let cluster = Cluster::with_settings(1, &["erase_within_ms=3000"]);
    let [mut client, mut early, mut late] = [(); 3].map(|()| Client::ready(&cluster));
    client.ask("CREATE TABLE t (id INT, ts DATE) WITH (time_column = 'ts')");
    client.ask("INSERT INTO t VALUES (1, '2026-01-01'), (2, '2026-02-01')");
    for (open, side) in [(&mut early, '<'), (&mut late, '>')] {
        open.ask("SET statement_timeout = 0; BEGIN ISOLATION LEVEL REPEATABLE READ");
        // Once its snapshot is fixed, no cache answers for it.
        open.ask("SELECT count(*) FROM t");
        let query =
            format!("SELECT id FROM t WHERE ts {side} '2026-01-15' UNION ALL SELECT 9 ORDER BY 1");
        assert_eq!(open.ask(&format!("DECLARE c CURSOR FOR {query}")), "N C ZT");
    }
    erase(&mut client, "id = 1");
    let error = early.say(b'Q', "FETCH ALL FROM c\0").next_tag();
    assert!(error.contains("\0C58000") && error.contains("erased"), "{error}");
    assert_eq!(early.hear(), "ZE");
    assert_eq!(late.ask("FETCH ALL FROM c"), "T 2 9 C ZT");
}

#[test]
fn an_erasure_ends_a_cursor_whose_rows_had_expired() {
    let cluster = Cluster::with_settings(1, &["erase_within_ms=3000"]);
    let [mut client, mut open] = [(); 2].map(|()| Client::ready(&cluster));
    client.ask("CREATE TABLE t (id INT, ts DATE) WITH (time_column = 'ts')");
    client.ask("INSERT INTO t VALUES (1, '2020-01-01')");
    open.ask("SET statement_timeout = 0; BEGIN ISOLATION LEVEL REPEATABLE READ");
    open.ask("SELECT count(*) FROM t");
    assert_eq!(open.ask("DECLARE c CURSOR FOR SELECT id FROM t UNION ALL SELECT 9"), "N C ZT");
    client.ask("ALTER TABLE t SET (retention = '30 days')");
    eventually("it expires", || client.ask("SELECT count(*) FROM t").contains(" 0 "));
    erase(&mut client, "id = 1");
    let error = open.say(b'Q', "FETCH ALL FROM c\0").next_tag();
    assert!(error.contains("have been erased before it was read"), "{error}");
}

#[test]
fn tables_that_are_rolled_back_leave_the_catalog() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=268435456"]);
    let mut client = Client::ready(&cluster);
    let columns = String::from_iter((1..1500).map(|n| format!(", c{n} INT")));
    let fill = format!("BEGIN; CREATE TABLE t (id SERIAL{columns}); INSERT INTO t (c1) VALUES (1)");
    for _ in 0..60 {
        assert_eq!(client.ask(&format!("{fill}; ROLLBACK")), "C C C C Z");
    }
    assert_eq!(client.ask(&format!("{fill}; COMMIT; DROP TABLE t")), "C C C C C Z");
    assert_eq!(client.ask("UNDROP TABLE t; COMMIT; SELECT id FROM t"), "C N C T N 1 C Z");
}

#[test]
fn a_copy_is_listed_and_takes_one_of_its_tokens_places() {
    let cluster = Cluster::secure(1);
    let token = cluster.token("create loader --rights read,write --max-concurrent 1");
    let mut admin = Client::secure(&cluster, &cluster.token("create other --rights admin")).0;
    admin.ask("CREATE TABLE t (id INT PRIMARY KEY)");
    let [mut copying, mut second] = [(); 2].map(|()| Client::secure(&cluster, &token).0);
    copying.say(b'Q', "COPY t FROM STDIN\0").say(b'd', "1\n");
    let listed = "SELECT sql FROM system.queries WHERE token = 'loader'";
    eventually("it is listed", || admin.ask(listed) == "T COPY t FROM STDIN C Z");
    assert_eq!(second.ask("SELECT id FROM t"), "53000 Z");
    assert_eq!(copying.say(b'c', "").hear(), "G C Z");
    assert_eq!(second.ask("SELECT id FROM t"), "T N 1 C Z");
}

/// A repeated key shows when the rows are worked on, after which they are no longer held.
#[test]
fn a_stalled_copy_does_not_hold_its_rows() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)");
    client.socket.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    let rows = format!("1\t{}\n", "x".repeat(1000)).repeat(3000);
    assert_eq!(client.say(b'Q', "COPY t FROM STDIN\0").say(b'd', rows).hear(), "G 23505 Z");
}

#[test]
fn the_keys_of_a_transaction_are_within_the_memory() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=268435456"]);
    let mut client = Client::ready(&cluster);
    client.ask("SET statement_timeout = 0; CREATE TABLE t (url TEXT PRIMARY KEY); COMMIT; BEGIN");
    let mut state = 1_u64;
    let mut word = || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        format!("{state:016x}")
    };
    let refusal = (0..300).find_map(|_| {
        let rows =
            String::from_iter((0..1024).map(|_| String::from_iter((0..64).map(|_| word())) + "\n"));
        let heard = client.say(b'Q', "COPY t FROM STDIN\0").say(b'd', rows).say(b'c', "").hear();
        (heard != "G C ZT").then_some(heard)
    });
    assert_eq!(refusal.as_deref(), Some("G 54000 ZE"));
    assert!(crate::costly::peak_mib(&cluster) < 400);
}
