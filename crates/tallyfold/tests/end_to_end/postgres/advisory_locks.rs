//! An advisory lock ends with its transaction, and a try fails only if another transaction holds it.

use std::{
    net::TcpStream,
    thread,
    time::{Duration, Instant},
};

use nix::sys::signal::Signal;

use super::Client;
use crate::harness::{Cluster, eventually, signal};

fn is_free(client: &mut Client<TcpStream>, key: u32) -> bool {
    client.ask(&format!("SELECT pg_try_advisory_xact_lock({key})")).starts_with("T t C")
}

#[test]
fn a_lock_is_free_once_its_client_has_heard_of_the_end() {
    let cluster = Cluster::start(3);
    let [mut holder, mut other] = [0, 1].map(|gateway| Client::ready_at(&cluster, gateway));
    for ending in ["COMMIT", "ROLLBACK", "SELECT 1 / 0"].repeat(10) {
        assert_eq!(holder.ask("BEGIN; SELECT pg_try_advisory_xact_lock(7)"), "C T t C ZT");
        assert!(!is_free(&mut other, 7));
        holder.ask(ending);
        assert!(is_free(&mut other, 7), "{ending}");
        holder.ask("ROLLBACK");
    }
}

#[test]
fn an_error_frees_only_the_locks_since_the_last_savepoint() {
    let cluster = Cluster::start(1);
    let [mut holder, mut other] = [(); 2].map(|()| Client::ready(&cluster));
    holder.ask("BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT s");
    assert!(holder.ask("SELECT pg_advisory_xact_lock(2); SELECT 1 / 0").ends_with("22012 ZE"));
    assert_eq!([1, 2].map(|key| is_free(&mut other, key)), [false, true]);
    assert_eq!(holder.ask("ROLLBACK TO s; COMMIT"), "C C Z");
    assert!(is_free(&mut other, 1));
}

#[test]
fn one_lock_too_many_is_an_error() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("BEGIN");
    assert!((0..128).all(|key| is_free(&mut client, key)));
    assert_eq!(client.ask("SELECT pg_try_advisory_xact_lock(128)"), "53200 ZE");
}

#[test]
fn a_crowd_of_waiters_gets_a_lock_in_turn() {
    let cluster = Cluster::start(3);
    let clients = Vec::from_iter((0..90).map(|nth| Client::ready_at(&cluster, nth % 3)));
    let job = "SET statement_timeout = '120s'; BEGIN; SELECT pg_advisory_xact_lock(1); COMMIT";
    thread::scope(|scope| {
        for mut client in clients {
            scope.spawn(move || assert_eq!(client.ask(job), "C C T  C C Z"));
        }
    });
}

#[test]
fn a_lock_that_is_let_go_in_an_outage_is_free_after_it() {
    let cluster = Cluster::start(3);
    let [mut holder, mut other] = [(); 2].map(|()| Client::ready(&cluster));
    holder.ask("BEGIN");
    assert!(is_free(&mut holder, 7));
    [1, 2].into_iter().for_each(|nth| signal(cluster.node(nth).pid, Signal::SIGSTOP));
    // The outage begins well before the release, and outlasts any single try.
    thread::sleep(Duration::from_secs(2));
    let heard = holder.ask("ROLLBACK");
    thread::sleep(Duration::from_secs(5));
    [1, 2].into_iter().for_each(|nth| signal(cluster.node(nth).pid, Signal::SIGCONT));
    assert_eq!(heard, "C Z");
    eventually("the lock is free", || is_free(&mut other, 7));
}

#[test]
fn neither_a_release_nor_a_serial_number_outlasts_the_timeout() {
    let cluster = Cluster::start(3);
    let [mut holder, mut copier] = [(); 2].map(|()| Client::ready(&cluster));
    holder.ask("CREATE TABLE t (id SERIAL, n INT)");
    holder.ask("BEGIN; SELECT pg_advisory_xact_lock(1); SET statement_timeout = 1000");
    copier.ask("SET statement_timeout = 5000");
    copier.socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    // The first byte of the reply says that the `COPY` has begun.
    copier.say(b'Q', "COPY t (n) FROM STDIN\0").socket.peek(&mut [0]).unwrap();
    [1, 2].into_iter().for_each(|node| signal(cluster.node(node).pid, Signal::SIGSTOP));
    let began = Instant::now();
    for sql in ["SELECT * FROM t", "ROLLBACK", "SHOW TimeZone"] {
        holder.ask(sql);
    }
    let took = began.elapsed();
    let heard = copier.say(b'd', "7\n").say(b'c', "").hear();
    [1, 2].into_iter().for_each(|node| signal(cluster.node(node).pid, Signal::SIGCONT));
    assert!(took < Duration::from_secs(20), "{took:?}");
    assert_eq!(heard, "G 57014 Z");
}
