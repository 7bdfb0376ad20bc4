//! What an operator can see and stop, and the limits that it can give a token.

use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::json;
use tallyfold_client::QueryRequest;

use super::{Client, ENDLESS};
use crate::harness::{Cluster, eventually, refusal, signal, text};

fn endless() -> QueryRequest {
    QueryRequest { timeout_ms: Some(600_000), ..QueryRequest::new(ENDLESS) }
}

#[test]
fn a_session_at_another_gateway_is_seen_cancelled_and_ended() {
    let cluster = Cluster::start(3);
    let (mut client, mut operator) = (Client::ready_at(&cluster, 1), Client::ready(&cluster));
    let pid = client.ask("SELECT pg_backend_pid()").split(' ').nth(1).unwrap().to_owned();
    let state = format!("SELECT state || '/' || usename FROM pg_stat_activity WHERE pid = {pid}");
    assert_eq!(operator.ask(&state), "T idle/a C Z");
    client.ask("SET statement_timeout = 0");

    client.say(b'Q', format!("{ENDLESS}\0"));
    eventually("it runs", || operator.ask(&state) == "T active/a C Z");
    assert_eq!(
        operator.ask(&format!("SELECT gateway FROM system.queries WHERE pid = {pid}")),
        "T n1 C Z"
    );
    assert_eq!(operator.ask(&format!("SELECT 1 WHERE pg_cancel_backend({pid})")), "0A000 Z");
    assert_eq!(operator.ask(&format!("SELECT pg_cancel_backend({pid})")), "T t C Z");
    assert_eq!(client.hear(), "57014 Z");

    // As Superset's button does it.
    client.say(b'Q', format!("{ENDLESS}\0"));
    let stop = format!("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='{pid}'");
    eventually("it runs again", || operator.ask(&state) == "T active/a C Z");
    assert_eq!(operator.ask(&stop), "T t C Z");
    assert_eq!(client.hear(), "57P01");
    eventually("it is gone", || operator.ask(&stop) == "T C Z");
    assert_eq!(operator.ask(&format!("SELECT pg_terminate_backend({pid})")), "T f C Z");
    let stopped = "SELECT sum(calls) FROM system.query_log WHERE outcome = 'cancelled'";
    assert_eq!(operator.ask(stopped), "T 2 C Z");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_admin_sees_or_stops_the_statement_of_another_token() {
    let cluster = Cluster::secure(3);
    let [ann, bob, admin] = ["ann --rights read", "bob --rights read", "eve --rights admin"]
        .map(|token| cluster.token(&format!("create {token}")));
    let of_ann = cluster.bearer(1, Some(&ann));
    let running = tokio::spawn(async move { of_ann.ask(&endless()).await });
    let [mut ann, mut bob, mut admin] = [ann, bob, admin].map(|it| Client::secure(&cluster, &it).0);
    let find = "SELECT pid FROM system.queries WHERE token = 'ann' AND protocol = 'http'";
    eventually("it runs", || admin.ask(find) != "T C Z");
    let listed = admin.ask(find);
    let cancel = format!("SELECT pg_cancel_backend({})", listed.split(' ').nth(1).unwrap());

    assert_eq!([ann.ask(find), bob.ask(find)], [listed, "T C Z".into()]);
    assert_eq!(bob.ask("SELECT DISTINCT usename FROM pg_stat_activity"), "T bob C Z");
    assert_eq!(bob.ask("SELECT DISTINCT token FROM system.query_log"), "T bob C Z");
    assert_eq!([bob.ask(&cancel), admin.ask(&cancel)], ["T f C Z", "T t C Z"]);
    let stopped = refusal(running.await.unwrap());
    assert_eq!((stopped.status, &*stopped.code, stopped.retryable), (409, "cancelled", false));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_sees_no_statement_of_an_earlier_one_with_its_name() {
    let cluster = Cluster::secure(1);
    let first = cluster.token("create ann --rights read");
    Client::secure(&cluster, &first).0.ask("SELECT 1 AS mine");
    cluster.token("revoke ann");
    let second = cluster.token("create ann --rights read");
    Client::secure(&cluster, &second).0.ask("SELECT 1 AS mine");
    let calls = "SELECT sum(calls) FROM system.query_log WHERE sql LIKE '%AS mine'";
    assert_eq!(Client::secure(&cluster, &second).0.ask(calls), "T 1 C Z");
    cluster.local.command(&["down"]).and_then(|()| cluster.local.up()).unwrap();
    assert_eq!(Client::secure(&cluster, &second).0.ask(calls), "T 1 C Z");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_is_held_to_its_limits() {
    let cluster = Cluster::secure(3);
    let token = |options: &str| cluster.token(&format!("create {options} --rights read"));
    let mut admin = Client::secure(&cluster, &cluster.token("create eve --rights admin")).0;
    admin.ask("CREATE TABLE t (n INT)");

    let hasty = cluster.bearer(0, Some(&token("hasty --max-time-ms 300 --priority low")));
    assert!(refusal(hasty.ask(&endless()).await).message.ends_with("the limit of this token"));

    let loader = cluster.token("create loader --rights write --max-time-ms 300");
    assert!(Client::secure(&cluster, &loader).0.ask("COPY t FROM STDIN").ends_with("57014 Z"));

    let single = token("single --max-concurrent 1");
    let [mut first, mut second] = [(); 2].map(|()| Client::secure(&cluster, &single).0);
    first.ask("SET statement_timeout = 0; BEGIN; DECLARE c CURSOR FOR SELECT 1");
    assert_eq!(second.ask("SELECT count(*) FROM t"), "53000 Z");
    first.ask("ROLLBACK");
    assert_eq!(second.ask("SELECT count(*) FROM t"), "T N 0 C Z");

    let end = chrono::Utc::now() + Duration::from_secs(5);
    let brief = token(&format!("brief --expires {}", end.format("%Y-%m-%dT%H:%M:%SZ")));
    eventually("it has expired", || Client::secure(&cluster, &brief).1 == "R 28P01");
    let list = cluster.token("list");
    assert!(list.contains("hasty\tread\tpriority=low\tmax_time_ms=300"), "{list}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_has_costs_and_no_constants_and_outlasts_a_restart() {
    let cluster = Cluster::start(3);
    cluster.ask("CREATE TABLE t (n INT, who TEXT)").await;
    cluster.put(0, 0, "n,who\n1,secret\n2,other\n3,other").await.unwrap();
    let sizes = "SELECT rows, bytes > 0 FROM system.tables WHERE name = 't'";
    assert_eq!(cluster.rows(sizes).await, json!([[3, true]]));
    cluster.ask("DELETE FROM t WHERE who = 'secret'").await;
    assert_eq!(cluster.rows(sizes).await, json!([[2, true]]));
    for n in [71_001, 71_002] {
        cluster.ask(&format!("SELECT sum(n) AS mine FROM t WHERE n < {n}")).await;
    }

    cluster.local.command(&["down"]).and_then(|()| cluster.local.up()).unwrap();
    let log = "SELECT sql, sum(calls), sum(rows_scanned), sum(cpu_ms) > 0 FROM system.query_log \
               WHERE sql LIKE '%AS mine%' AND outcome = 'ok' GROUP BY 1";
    let rows = cluster.rows(log).await;
    assert_eq!(
        (&rows[0][0], &rows[0][3]),
        (&json!("SELECT sum(n) AS mine FROM t WHERE n < ?"), &json!(true))
    );
    assert_eq!(rows[0][1].to_string().trim_matches('"'), "2");
    let saved = text(&std::fs::read(cluster.local.dir().join("n0/data/query-log")).unwrap());
    assert!(
        saved.contains("DELETE FROM t") && !saved.contains("secret") && !saved.contains("7100")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_asks_to_wait_waits_until_its_token_can_be_checked() {
    let cluster = Cluster::secure(3);
    cluster.ask("CREATE TABLE t (n INT)").await;
    let token = cluster.token("create ann --rights read");
    let (mut session, client) =
        (Client::secure(&cluster, &token).0, cluster.bearer(0, Some(&token)));
    session.ask("SET on_unreachable = wait; SET statement_timeout = 0");
    let others = [1, 2].map(|node| cluster.node(node).pid);
    others.iter().for_each(|&pid| signal(pid, Signal::SIGSTOP));
    std::thread::sleep(2 * tallyfold_node::TOKEN_LEASE);
    // The outage outlasts any single check of a token.
    let outage = std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(6));
        others.iter().for_each(|&pid| signal(pid, Signal::SIGCONT));
    });
    session.say(b'Q', "SELECT count(*) FROM t\0");
    let query = QueryRequest {
        on_unreachable: Some(tallyfold_client::OnUnreachable::Wait),
        timeout_ms: Some(120_000),
        ..QueryRequest::new("SELECT count(*) FROM t")
    };
    let answer = client.ask(&query).await;
    outage.join().unwrap();
    assert_eq!(json!(answer.unwrap().rows), json!([[0]]));
    assert_eq!(session.hear(), "T N 0 C Z");
}

#[test]
fn the_holder_of_a_lock_can_be_ended_however_many_wait_for_it() {
    const WAITERS: usize = 290;
    let cluster = Cluster::start(1);
    let [mut holder, mut admin] = [(); 2].map(|()| Client::ready(&cluster));
    let pid = holder.ask("SELECT pg_backend_pid()").split(' ').nth(1).unwrap().to_owned();
    holder.ask("BEGIN; SELECT pg_advisory_xact_lock(1)");
    let _waiters = [(); WAITERS].map(|()| {
        let mut waiter = Client::ready(&cluster);
        waiter.say(b'Q', "SET statement_timeout = 0; SELECT pg_advisory_xact_lock(1)\0");
        assert_eq!(admin.ask("SELECT count(*) FROM system.nodes"), "T 1 C Z");
        waiter
    });
    assert_eq!(admin.ask(&format!("SELECT pg_terminate_backend({pid})")), "T t C Z");
}
