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
fn a_parameter_of_the_type_unknown_has_none() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.say(b'P', [&b"it\0SELECT $1::int\0\0\x01"[..], &705u32.to_be_bytes()].concat());
    client.say(b'B', "\0it\0\0\x01\0\x01\0\x01\0\0\0\x041234\0\0").say(b'E', [0; 5]);
    assert_eq!(client.say(b'S', "").hear(), "1 2 N 825373492 C Z");
    assert_eq!(client.ask("EXECUTE it (5)"), "T N 5 C Z");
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
        ("SELECT d FROM t GROUP BY 1 HAVING avg(n) > $1", 1700),
        ("SELECT date_trunc($2, ts) FROM t GROUP BY 1 HAVING count(*) BETWEEN 1 AND $1", 20),
        ("DELETE FROM t WHERE greatest(n, kwh) > $1", 701),
        ("SELECT $1", 25),
        ("SELECT n FROM t WHERE d >= $1 AND ts >= $1", 1082),
        ("SELECT ts > $1 FROM (SELECT * FROM t WHERE d > $1) u", 1082),
        ("SELECT n FROM t WHERE n::text = ANY($1)", 1009),
        ("SELECT left('abc', $1), round(1.25, $2), substr('abc', $3)", 23),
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
        ("($1::timestamptz[])[2] = '2026-01-01'", 1185, r#"{NULL,"2026-01-01 01:00+01"}"#, "N t C"),
        ("($1::numeric[])[1]", 1231, "{0.25,1.5}", "N 0.25 C"),
        ("length($1)", 17, r"\x6162", "N 2 C"),
        ("$1 = 0.1::real", 700, "0.1", "N t C"),
        ("$1 = '1'", 3802, "1.0", ""),
        ("cardinality($1)", 1009, "{a,b}", "N 2 C"),
        ("'b' = ANY($1)", 1009, "{a,b}", "N t C"),
        ("2 = ANY($1::int[])", 1009, "{1,2}", "N t C"),
        ("'a' = $1", 1042, "a", "N t C"),
        ("'a' = $1", 1042, "a ", ""),
        ("'a' = ANY($1)", 1014, r#"{"a "}"#, ""),
        ("'a' = $1", 18, "ab", ""),
        ("7 FETCH FIRST $1 ROWS ONLY", 23, "1", "N 7 C"),
        ("DATE '2026-01-01' = $1 AND TIMESTAMP '2026-01-01' = $1", 0, "2026-01-01 10:00", "N t C"),
        ("TIMESTAMP '2026-01-01' < $1 AND DATE '2026-01-01' < $1", 0, "2026-01-01 10:00", "N t C"),
        ("length($1 || '') = 16 AND $1::date = '2026-01-01'", 0, "2026-01-01 10:00", "N t C"),
    ] {
        client
            .say(b'P', [format!("\0SELECT {sql}\0\0\x01").as_bytes(), &oid.to_be_bytes()].concat());
        let length = (value.len() as u32).to_be_bytes();
        client.say(b'B', [&b"\0\0\0\0\0\x01"[..], &length, value.as_bytes(), b"\0\0"].concat());
        let wanted = if heard.is_empty() { "1 0A000 Z".into() } else { format!("1 2 {heard} Z") };
        assert_eq!(client.say(b'E', [0; 5]).say(b'S', "").hear(), wanted, "{sql}");
    }
}

#[test]
fn execute_converts_its_values_to_the_types_of_the_parameters() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    for (declared, values, wanted) in [
        ("AS SELECT greatest($1, $2)", "9, 10", "9"),
        ("AS SELECT 'x1' = 'x' || $1 AND '1' = $1", "1", "t"),
        ("AS SELECT 1 = $1 AND 1.0 = $1", "1.4", "t"),
        ("AS SELECT 1 = ANY($1)", "ARRAY[1.4]", "t"),
        ("AS SELECT 'a' = ANY($1)", "ARRAY['a']", "t"),
        ("(varchar(2)) AS SELECT $1", "'abc'", "abc"),
        ("(numeric(3, 1)) AS SELECT $1", "1.55", "1.55"),
    ] {
        let sql = format!("DEALLOCATE ALL; PREPARE p {declared}; EXECUTE p ({values})");
        assert_eq!(client.ask(&sql), format!("C C T N {wanted} C Z"), "{sql}");
    }
}

#[test]
fn a_query_of_the_catalog_carries_out_its_casts_or_refuses_them() {
    let cluster = Cluster::start(1);
    expect(
        &mut Client::ready(&cluster),
        &[
            ("SELECT 'abc'::pg_catalog.varchar(2)", "0A000 Z"),
            ("SELECT pg_catalog.lower('AB')::\"char\"", "T a C Z"),
            ("SELECT ARRAY[pg_catalog.abs(1.5)]::int[]", "T {2} C Z"),
            ("SELECT ARRAY[pg_catalog.abs(1.5)]::int2[]", "0A000 Z"),
            ("SELECT pg_catalog.lower('A') < 'B' COLLATE \"en_US\"", "0A000 Z"),
        ],
    );
}
