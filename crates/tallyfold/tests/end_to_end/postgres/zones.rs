//! `SET TIME ZONE`. The expected values are PostgreSQL's, over the night in which Zurich's clocks went back.

use super::Client;
use crate::harness::Cluster;

fn in_zurich(cluster: &Cluster) -> Client<std::net::TcpStream> {
    let mut client = Client::ready(cluster);
    let script = "SET client_min_messages = warning; CREATE TABLE t (ts TIMESTAMPTZ, day DATE);
        SET TIME ZONE 'europe/zurich'; INSERT INTO t VALUES ('2018-10-28 00:30', '2018-10-28')";
    assert_eq!(client.ask(script), "C C C C Z");
    client
}

#[test]
fn expressions_go_by_the_sessions_zone() {
    let cluster = Cluster::start(1);
    let mut client = in_zurich(&cluster);
    for (value, expected) in [
        ("ts", "2018-10-28 00:30:00+02"),
        ("ARRAY[ts]", r#"{"2018-10-28 00:30:00+02"}"#),
        ("ts AT TIME ZONE 'UTC'", "2018-10-27 22:30:00"),
        ("ts::date || ' ' || ts::time || ' ' || extract(dow FROM ts)", "2018-10-28 00:30:00 0"),
        ("ts + interval '1 day'", "2018-10-29 00:30:00+01"),
        ("ts + interval '24 hours'", "2018-10-28 23:30:00+01"),
        ("date_trunc('month', ts)", "2018-10-01 00:00:00+02"),
        ("ts - day", "00:30:00"),
        ("day <= TIMESTAMPTZ '2018-10-27 22:00Z' AND ts > '2018-10-28'", "t"),
        (
            "to_timestamp(to_char(ts, 'YYYY-MM-DD HH24'), 'YYYY-MM-DD HH24')",
            "2018-10-28 00:00:00+02",
        ),
        ("time_bucket('1 week', day)", "2018-10-22"),
        ("current_date = (now() AT TIME ZONE 'Europe/Zurich')::date", "t"),
        (
            "(SELECT max(d) FROM generate_series(DATE '2018-10-28', '2018-10-29', '1 day') d)",
            "2018-10-29 00:00:00+01",
        ),
    ] {
        assert_eq!(client.ask(&format!("SELECT {value} FROM t")), format!("T {expected} C Z"));
    }
}

#[test]
fn no_cache_answers_for_another_zone() {
    let cluster = Cluster::start(1);
    let mut client = in_zurich(&cluster);
    let midnight = "SELECT max(date_trunc('day', ts)) FROM t WHERE ts > '2018-10-27 22:00'";
    for (zone, expected) in [
        ("'Asia/Kolkata'", "2018-10-28 00:00:00+05:30"),
        ("DEFAULT", "2018-10-27 00:00:00+00"),
        ("'CET'", "2018-10-28 00:00:00+02"),
        ("1", "2018-10-27 00:00:00+01"),
        ("INTERVAL '+02:00' HOUR TO MINUTE", "2018-10-28 00:00:00+02"),
        ("'UTC-3'", "2018-10-28 00:00:00+03"),
        ("-7", ""),
    ] {
        let heard = client.ask(&format!("SET TIME ZONE {zone}; {midnight}; {midnight}"));
        assert_eq!(heard, format!("C T {expected} C T {expected} C Z"), "{zone}");
    }
    assert_eq!(client.ask("SHOW TIME ZONE"), "T <-07>+07 C Z");
    assert_eq!(client.ask("SET TIME ZONE 'Europe/Zurik'"), "22023 Z");
}

#[test]
fn writes_go_by_the_sessions_zone() {
    let cluster = Cluster::start(1);
    let mut client = in_zurich(&cluster);
    client.say(b'Q', "COPY t FROM STDIN\0").say(b'd', "2018-10-29 00:30\t\\N\n").say(b'c', "");
    assert_eq!(client.hear(), "G C Z");
    assert_eq!(client.ask("INSERT INTO t SELECT day + 2, ts FROM t WHERE day IS NOT NULL"), "C Z");
    assert_eq!(client.ask("DELETE FROM t WHERE ts::date = '2018-10-28'"), "C Z");
    assert_eq!(
        client.ask("RESET TIME ZONE; SELECT concat(ts, '/', day) FROM t ORDER BY 1"),
        "C T 2018-10-28 23:30:00+00/ 2018-10-29 23:00:00+00/2018-10-28 C Z"
    );
}

#[test]
fn a_view_means_the_same_to_all_or_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = in_zurich(&cluster);
    let days =
        "CREATE MATERIALIZED VIEW days AS SELECT ts::date AS day, count(*) FROM t GROUP BY 1";
    let early = "CREATE VIEW early AS SELECT ts::date AS day FROM t WHERE ts < '2018-10-28'";
    assert_eq!([days, early].map(|sql| client.ask(sql)), ["0A000 Z"; 2]);
    assert_eq!(client.ask(&format!("SET LOCAL TIME ZONE 'UTC'; {days}; {early}")), "C C C Z");
    assert_eq!(client.ask("SELECT day FROM days"), "T 2018-10-27 C Z");
    assert_eq!(client.ask("SELECT ts::date FROM t GROUP BY 1"), "T 2018-10-28 C Z");
    // As in PostgreSQL, the constant was fixed when the view was made, and the cast is the reader's.
    assert_eq!(client.ask("SELECT day FROM early"), "T 2018-10-28 C Z");
}

#[test]
fn a_date_is_local_midnight_wherever_it_meets_an_instant() {
    let cluster = Cluster::start(1);
    let mut client = in_zurich(&cluster);
    let midnight = "SELECT ts - interval '30 minutes' AS day FROM t";
    for rows in [
        format!("({midnight}) m WHERE day IN (SELECT day FROM t)"),
        format!("({midnight}) m JOIN t USING (day)"),
        format!("({midnight} UNION SELECT day FROM t) m"),
        format!("({midnight} INTERSECT SELECT day::timestamp FROM t) m"),
    ] {
        assert_eq!(client.ask(&format!("SELECT count(*) FROM {rows}")), "T 1 C Z", "{rows}");
    }
    assert_eq!(client.ask("CREATE TABLE local AS SELECT ts::timestamp FROM t"), "C Z");
    assert_eq!(client.ask("RESET TIME ZONE; SELECT ts FROM local"), "C T 2018-10-28 00:30:00 C Z");
}

#[test]
fn a_materialized_view_is_in_utc_however_it_is_kept() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    let script = "CREATE TABLE t (ts TIMESTAMP); INSERT INTO t VALUES ('2026-10-31 18:00+00');
        CREATE VIEW plain AS SELECT ts::date AS day FROM t;
        CREATE VIEW hours AS SELECT * FROM generate_series(TIMESTAMPTZ '2026-10-31 18:00', '2026-10-31 18:00', '1 hour') ts;
        CREATE MATERIALIZED VIEW joined AS SELECT ts::date AS day, count(*) FROM t JOIN hours USING (ts) GROUP BY 1;
        CREATE MATERIALIZED VIEW nested AS SELECT * FROM plain; SET TIME ZONE 'Asia/Tokyo'";
    assert_eq!(client.ask(script), "C C C C C C C Z");
    assert_eq!(client.ask("SELECT day FROM joined"), "T N 2026-10-31 C Z");
    let both = "SELECT n.day || '/' || p.day FROM nested n, plain p";
    assert_eq!(client.ask(both), "T N 2026-10-31/2026-11-01 C Z");
    assert_eq!(client.ask("CREATE MATERIALIZED VIEW local AS SELECT ts::date FROM t"), "0A000 Z");
}
