//! Drivers decode and encode by the types that they are told, so those must be the values' own.

use std::{io::Read, net::TcpStream};

use super::{Client, transactions::expect};
use crate::harness::{Cluster, text};

const BIND_S: &str = "\0s\0\0\0\0\0\0\0";

/// The body of the first message of this kind, among those that a Sync brings.
fn body_of(client: &mut Client<TcpStream>, kind: u8) -> Vec<u8> {
    client.say(b'S', "");
    let (mut found, mut head) = (None, [0; 5]);
    while head[0] != b'Z' {
        client.socket.read_exact(&mut head).unwrap();
        let mut body = vec![0; u32::from_be_bytes(head[1..].try_into().unwrap()) as usize - 4];
        client.socket.read_exact(&mut body).unwrap();
        assert!(head[0] != b'E' || kind == b'E', "{}", text(&body));
        found = found.or((head[0] == kind).then_some(body));
    }
    found.expect("there is no such message")
}

fn described<'a>(client: &'a mut Client<TcpStream>, sql: &str) -> &'a mut Client<TcpStream> {
    client.say(b'P', format!("\0{sql}\0\0\0")).say(b'D', "S\0")
}

fn oid(bytes: &[u8]) -> u32 {
    u32::from_be_bytes(bytes[..4].try_into().unwrap())
}

#[test]
fn a_statement_whose_columns_have_changed_must_be_prepared_again() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    let changes = [
        ("kwh BIGINT", "kwh FLOAT8"),
        ("gross INT, net INT", "net INT, gross INT"),
        ("kwh DECIMAL(9,2)", "kwh DECIMAL(9,3)"),
        ("n INT", "n INT, note TEXT"),
    ];
    for ((before, after), target) in changes.into_iter().flat_map(|it| [(it, "Ss\0"), (it, "P\0")])
    {
        client.ask(&format!("DEALLOCATE ALL; DROP TABLE IF EXISTS t; CREATE TABLE t ({before})"));
        client.say(b'P', "s\0SELECT * FROM t\0\0\0").say(b'B', BIND_S).say(b'D', target);
        client.say(b'E', [0; 5]).say(b'B', BIND_S).say(b'E', [0; 5]);
        assert!(client.say(b'S', "").hear().ends_with("T N C 2 N C Z"));
        client.ask(&format!("DROP TABLE t; CREATE TABLE t ({after})"));
        let error = text(&body_of(client.say(b'B', BIND_S).say(b'E', [0; 5]), b'E'));
        assert!(error.contains("C0A000") && error.contains("\0RRevalidateCachedQuery"), "{error}");
    }
    // A client that has each run described needs no refusal.
    client.say(b'B', BIND_S).say(b'D', "P\0").say(b'E', [0; 5]);
    assert_eq!(client.say(b'S', "").hear(), "2 T N C Z");
}

#[test]
fn a_binary_value_without_a_type_is_read_as_the_type_that_it_meets() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    for (sql, value, heard) in [
        ("$1::int", "1234", "825373492"),
        ("length($1::bytea)", "\\x41", "4"),
        ("$1::text", "1234", "1234"),
    ] {
        client.say(b'P', format!("\0SELECT {sql}\0\0\0"));
        client.say(b'B', format!("\0\0\0\x01\0\x01\0\x01\0\0\0\x04{value}\0\0")).say(b'E', [0; 5]);
        assert_eq!(client.say(b'S', "").hear(), format!("1 2 N {heard} C Z"));
    }
}

#[test]
fn execute_keeps_the_type_that_parse_has_stated() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.say(b'P', [&b"half\0SELECT $1 / 2\0\0\x01"[..], &701u32.to_be_bytes()].concat());
    client.say(b'S', "").hear();
    assert_eq!(client.ask("EXECUTE half (5)"), "T N 2.5 C Z");
}

#[test]
fn an_instant_is_told_from_a_wall_clock_time() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("CREATE TABLE t (ts TIMESTAMP); INSERT INTO t VALUES ('2026-01-15 12:00+01')");
    let columns = [
        ("max(ts)", 1184, "2026-01-15 11:00:00+00"),
        ("max(ts AT TIME ZONE 'Europe/Zurich')", 1114, "2026-01-15 12:00:00"),
        ("ARRAY[max(ts)]", 1185, r#"{"2026-01-15 11:00:00+00"}"#),
        ("ARRAY[max(ts::timestamp)]", 1115, r#"{"2026-01-15 11:00:00"}"#),
    ];
    for (column, wanted, value) in columns {
        let sql = format!("SELECT {column} AS c FROM t");
        assert_eq!(oid(&body_of(described(&mut client, &sql), b'T')[10..]), wanted, "{sql}");
        expect(&mut client, &[(&sql, &format!("T N {value} C Z"))]);
    }
    let listed = "SELECT data_type FROM information_schema.columns WHERE table_name = 't'";
    expect(&mut client, &[(listed, "T timestamp with time zone C Z")]);
}

#[test]
fn a_parameter_is_told_a_type_that_holds_what_it_meets() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask("CREATE TABLE t (n INT, kwh FLOAT8, d DATE, ts TIMESTAMP)");
    for (sql, wanted) in [
        ("SELECT n FROM t WHERE CASE WHEN kwh < 0 THEN 0 ELSE kwh END >= $1", 701),
        ("SELECT x FROM (SELECT n x FROM t UNION ALL SELECT kwh FROM t) u WHERE x < $1", 701),
        ("SELECT n FROM t WHERE coalesce(n, kwh) = ANY($1)", 1022),
        ("SELECT n FROM t WHERE n = ANY($1::bigint[])", 1016),
        ("SELECT n FROM t WHERE ts >= $1 AND d >= $1::date", 1184),
        ("SELECT n FROM t WHERE ts::timestamp >= $1", 1114),
        ("SELECT d FROM t GROUP BY 1 HAVING avg(n) > $1", 701),
        ("SELECT date_trunc($2, ts) FROM t GROUP BY 1 HAVING count(*) BETWEEN 1 AND $1", 20),
        ("DELETE FROM t WHERE greatest(n, kwh) > $1", 701),
        ("SELECT $1", 25),
    ] {
        assert_eq!(oid(&body_of(described(&mut client, sql), b't')[2..]), wanted, "{sql}");
    }
}

#[test]
fn a_parameter_keeps_the_type_that_its_driver_has_stated() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    let prepare =
        "PREPARE p AS SELECT n FROM generate_series(1, 3) n WHERE n = $1; EXECUTE p (1.4)";
    assert_eq!(client.ask(prepare), "C T N 1 C Z");
    for (sql, oid, value, heard) in [
        ("DATE '2026-01-01' = ANY($1)", 1115_u32, r#"{"2026-01-01 10:00"}"#, "N f C"),
        ("TIMESTAMP '2026-01-01' = ANY($1)", 1185, r#"{"2026-01-01 01:00+01"}"#, "N t C"),
        ("2 = ANY($1)", 1022, "{2.0,2.5}", "N t C"),
        ("2 = ANY($1)", 1022, "{}", "N f C"),
        ("2 = ANY($1)", 1016, "{1,2}", "N t C"),
        ("2 = ANY($1::int[])", 1016, "{1,2}", "N t C"),
        ("2 = ANY($1::int[])", 1022, "{1.9}", "N t C"),
        ("DATE '2026-01-01' = ANY($1::date[])", 1115, r#"{"2026-01-01 10:00"}"#, "N t C"),
        ("length($1)", 17, r"\x6162", "N 2 C"),
        ("$1 = 0.1::real", 700, "0.1", "N t C"),
        ("$1 = '1'", 3802, "1.0", ""),
    ] {
        client
            .say(b'P', [format!("\0SELECT {sql}\0\0\x01").as_bytes(), &oid.to_be_bytes()].concat());
        let length = (value.len() as u32).to_be_bytes();
        client.say(b'B', [&b"\0\0\0\0\0\x01"[..], &length, value.as_bytes(), b"\0\0"].concat());
        let wanted = if heard.is_empty() { "1 0A000 Z".into() } else { format!("1 2 {heard} Z") };
        assert_eq!(client.say(b'E', [0; 5]).say(b'S', "").hear(), wanted, "{sql}");
    }
}
