//! Statements that stand for several, as a tool such as dbt sends them.

use serde_json::json;
use tallyfold_client::Format;

use super::Client;
use crate::harness::{Cluster, refusal};

const RELATIONS: &str =
    "SELECT string_agg(relname, ',' ORDER BY relname) FROM pg_class WHERE relnamespace = 2200";

#[tokio::test]
async fn a_table_is_made_from_a_query_whole_or_not_at_all() {
    let cluster = Cluster::start(1);
    let create = "CREATE TABLE IF NOT EXISTS tallyfold.public.t WITH (cluster_by = 'n') AS
        SELECT n, n * 0.5 AS half, 'a' AS text FROM generate_series(0, 3) n WITH DATA";
    cluster.ask(create).await;
    cluster.ask(create).await;
    assert_eq!(
        cluster.rows("SELECT sum(half), max(text) FROM t").await,
        json!([["3.0000000000000000", "a"]])
    );

    let mut client = Client::ready(&cluster);
    assert_eq!(client.ask("CREATE TABLE broken AS SELECT 1 / n AS x FROM t"), "22012 Z");
    assert_eq!(client.ask("CREATE TABLE means AS SELECT round(avg(n), 2) FROM t"), "C Z");
    assert_eq!(cluster.rows("SELECT round = 1.5 FROM means").await, json!([[true]]));
    assert_eq!(client.ask("CREATE TABLE t AS SELECT 1 AS n"), "42P07 Z");
    assert_eq!(client.ask("BEGIN; CREATE TABLE undone AS (SELECT * FROM t); ROLLBACK"), "C C C Z");
    assert_eq!(client.ask("CREATE TABLE copy (LIKE t); INSERT INTO copy SELECT * FROM t"), "C C Z");
    assert_eq!(client.ask("DROP TABLE elsewhere.public.t"), "0A000 Z");
    assert_eq!(cluster.rows(RELATIONS).await, json!([["copy,means,t"]]));
    cluster.ask("TRUNCATE copy, t").await;
    assert_eq!(cluster.rows("SELECT n FROM copy UNION SELECT n FROM t").await, json!([]));
}

#[tokio::test]
async fn a_cascade_drops_the_views_that_read_what_it_names() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    let script =
        "CREATE TABLE t (n INT); CREATE TABLE other (n INT); CREATE VIEW a AS SELECT * FROM t;
        CREATE MATERIALIZED VIEW draft AS SELECT sum(n) FROM t; ALTER TABLE draft RENAME TO m;
        CREATE VIEW b AS SELECT * FROM a, m; CREATE VIEW draft AS SELECT * FROM other;
        ALTER TABLE draft RENAME TO kept; REFRESH MATERIALIZED VIEW m; ANALYZE t";
    assert_eq!(client.ask(script), "C C C C C C C C C C Z");
    assert_eq!(client.ask("DROP TABLE t"), "0A000 Z");
    assert_eq!(client.ask("DROP TABLE t, missing CASCADE"), "42P01 Z");
    assert_eq!(cluster.rows(RELATIONS).await, json!([["a,b,kept,m,other,t"]]));
    cluster.ask("DROP TABLE IF EXISTS t, missing CASCADE").await;
    assert_eq!(cluster.rows(RELATIONS).await, json!([["kept,other"]]));
}

#[tokio::test]
async fn a_temporary_table_is_out_of_reach_over_http() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    assert_eq!(
        client.ask("CREATE TEMPORARY TABLE mine (n INT); INSERT INTO mine VALUES (7)"),
        "C C Z"
    );
    let listed = client.ask("SELECT name FROM system.tables");
    let name = listed.split(' ').find(|word| word.ends_with(".mine")).unwrap();
    assert_eq!(cluster.rows("SELECT name FROM system.tables").await, json!([[name]]));
    let saved = cluster.client(0).put(name, "p", 0, Format::Csv, "n\n1\n".into()).await;
    assert_eq!(refusal(saved).code, "unknown_table");
    assert_eq!(client.ask("SELECT sum(n) FROM mine"), "T N 7 C Z");
}

#[tokio::test]
async fn a_point_within_quotes_names_no_schema() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    let made =
        r#"CREATE TABLE "a.t" AS SELECT 1 n; CREATE SCHEMA b; CREATE TABLE b.t AS SELECT 2 n"#;
    assert_eq!(client.ask(made), "C C C Z");
    for (sql, reply) in [
        ("CREATE SCHEMA a", "0A000 Z"),
        ("DROP TABLE a.t", "3F000 Z"),
        ("DELETE FROM a.t", "3F000 Z"),
        (r#"DROP TABLE IF EXISTS "b.t""#, "0A000 Z"),
        (r#"TRUNCATE public."b.t""#, "0A000 Z"),
        (r#"UPDATE "b.t" SET n = 0"#, "0A000 Z"),
        (r#"CREATE TABLE public."b.u" (n INT)"#, "0A000 Z"),
        (r#"ALTER TABLE "a.t" RENAME TO "b.u""#, "0A000 Z"),
        (r#"SELECT x.n + y.n FROM "a.t" x, b.t y"#, "T N 3 C Z"),
        ("ALTER TABLE b.t ADD m INT DEFAULT 1; CREATE TABLE b.u (n INT)", "C C Z"),
        (r#"DROP SCHEMA b CASCADE; DROP TABLE "a.t" CASCADE"#, "C C Z"),
        ("DROP TABLE b.u PURGE", "C Z"),
        ("UNDROP TABLE b.t", "3F000 Z"),
        ("CREATE SCHEMA b; UNDROP TABLE b.t", "C C Z"),
    ] {
        assert_eq!(client.ask(sql), reply, "{sql}");
    }
}

#[tokio::test]
async fn a_client_cannot_write_the_names_of_generated_statements() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t AS SELECT 1 AS n, 7 AS secret").await;
    cluster.ask("ALTER TABLE t DROP COLUMN secret").await;
    let mut client = Client::ready(&cluster);
    for sql in [
        "SELECT * FROM \"\u{2}raw\".t",
        "SELECT * FROM '\u{2}stored'.t",
        r#"UPDATE t SET n = ".dropped.2.""#,
    ] {
        assert_eq!(client.ask(sql), "42601 Z", "{sql}");
    }
}

#[tokio::test]
async fn a_table_is_committed_only_into_the_schema_that_it_was_made_in() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE SCHEMA a").await;
    let mut client = Client::ready(&cluster);
    for (ours, theirs) in [
        ("CREATE TABLE a.t (n INT)", "DROP SCHEMA a"),
        (r#"CREATE TABLE "b.t" (n INT)"#, "CREATE SCHEMA b"),
        ("CREATE SCHEMA c", r#"CREATE TABLE "c.t" (n INT)"#),
    ] {
        assert_eq!(client.ask(&format!("BEGIN; {ours}")), "C C ZT");
        cluster.ask(theirs).await;
        assert_eq!(client.ask("COMMIT"), "40001 Z", "{ours}");
    }
}

#[tokio::test]
async fn undrop_brings_back_the_views_of_a_cascade_that_still_mean_the_same() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    client.ask(
        "CREATE TABLE a AS SELECT 1 n; CREATE TABLE b AS SELECT 2 m; CREATE TABLE c AS SELECT 3 k;
        CREATE VIEW v AS SELECT n AS w FROM a; CREATE VIEW w AS SELECT * FROM v;
        CREATE VIEW ab AS SELECT * FROM w, b; CREATE VIEW ac AS SELECT * FROM a, c;
        CREATE VIEW taken AS SELECT * FROM a; CREATE VIEW gone AS SELECT * FROM a",
    );
    for (sql, left) in [
        ("DROP VIEW gone", "a,ab,ac,b,c,taken,v,w"),
        ("DROP TABLE a, b CASCADE", "c"),
        ("ALTER TABLE c ADD COLUMN more INT", "c"),
        ("CREATE VIEW taken AS SELECT 4 AS n", "c,taken"),
        ("UNDROP TABLE a", "a,c,taken,v,w"),
        ("UNDROP TABLE b", "a,ab,b,c,taken,v,w"),
    ] {
        cluster.ask(sql).await;
        assert_eq!(cluster.rows(RELATIONS).await, json!([[left]]), "{sql}");
    }
    assert_eq!(cluster.rows("SELECT * FROM ab, taken").await, json!([[1, 2, 4]]));
}

#[tokio::test]
async fn a_view_that_is_made_anew_keeps_its_past() {
    let cluster = Cluster::start(1);
    let view = "CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT max(n) FROM t";
    cluster.ask("CREATE TABLE t WITH (time_column = 'ts') AS SELECT 1 n, now() ts").await;
    cluster.ask(view).await;
    let (mut client, mut reader) = (Client::ready(&cluster), Client::ready(&cluster));
    let heard = client.ask("SELECT tallyfold_snapshot() FROM t");
    reader.ask(&format!("SET as_of = {}", heard.split(' ').nth(2).unwrap()));
    cluster.ask("INSERT INTO t VALUES (2, now())").await;
    for (changes, past) in [
        (&["ALTER TABLE t RENAME ts TO at"][..], "T N 1 C Z"),
        (&["DROP VIEW v", "UNDROP MATERIALIZED VIEW v"], "T N 1 C Z"),
        (&[&format!("DROP VIEW v; {view}; ALTER TABLE t RENAME at TO ts")], "42P01 Z"),
    ] {
        changes.iter().for_each(|sql| drop(client.ask(sql)));
        assert_eq!(reader.ask("SELECT * FROM v"), past, "{changes:?}");
    }
}

#[tokio::test]
async fn the_catalog_tells_an_identity_from_a_serial() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (a INT GENERATED BY DEFAULT AS IDENTITY, b SERIAL)").await;
    let listed = "SELECT attidentity, atthasdef,
        (SELECT json_build_object('always', attidentity = 'a', 'maxvalue', s.seqmax) FROM pg_sequence s) AS options
        FROM pg_attribute WHERE attrelid = 't'::regclass ORDER BY attnum";
    let options = r#"{"always": false, "maxvalue": 2147483647}"#;
    assert_eq!(cluster.rows(listed).await, json!([["d", false, options], ["", true, null]]));
}

#[tokio::test]
async fn a_large_catalog_does_not_count_against_a_view() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=4294967296"]);
    let mut client = Client::ready(&cluster);
    let columns =
        Vec::from_iter((0..1500).map(|nth| format!("a_column_with_quite_a_long_name_{nth} INT")))
            .join(",");
    for nth in 0..150 {
        assert_eq!(client.ask(&format!("CREATE TABLE t{nth} (n INT, {columns})")), "C Z");
    }
    cluster.ask("CREATE TABLE t (n INT)").await;
    cluster.ask("CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM t GROUP BY 1").await;
}

#[tokio::test]
async fn a_number_without_a_type_has_the_same_one_in_all_its_places() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t AS SELECT 30::DECIMAL(4,2) AS n").await;
    let mut client = Client::ready(&cluster);
    client.say(b'P', "\0UPDATE t SET n = $1 / 12 WHERE n = $1\0\0\0");
    client.say(b'B', "\0\0\0\0\0\x01\0\0\0\x0230\0\0").say(b'E', [0; 5]).say(b'S', "").hear();
    assert_eq!(cluster.rows("SELECT n FROM t").await, json!([["2.50"]]));
    client.say(b'P', "\0SELECT 7 FROM t HAVING avg(n) > $1 AND $1 + 0.2 = 0.3\0\0\0");
    client.say(b'B', "\0\0\0\0\0\x01\0\0\0\x030.1\0\0").say(b'E', [0; 5]);
    assert!(client.say(b'S', "").hear().contains(" 7 "));

    cluster.ask("CREATE TABLE k (id INT PRIMARY KEY, ts TIMESTAMP, day DATE)").await;
    cluster.ask("INSERT INTO k VALUES (1, NULL, '2026-01-01')").await;
    let upsert =
        "INSERT INTO k VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET ts = $1 WHERE k.day < $1";
    client.say(b'P', format!("\0{upsert}\0\0\0"));
    client
        .say(b'B', "\0\0\0\0\0\x01\0\0\0\x102026-01-01 12:00\0\0")
        .say(b'E', [0; 5])
        .say(b'S', "")
        .hear();
    assert_eq!(cluster.rows("SELECT count(ts) FROM k").await, json!([[1]]));
}

#[tokio::test]
async fn a_transaction_reads_back_more_rows_than_it_could_hold() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE model AS SELECT n * 15000 AS n, 'old' AS note FROM generate_series(1, 2) n").await;
    let mut client = Client::ready(&cluster);
    let fill = "BEGIN; CREATE TEMPORARY TABLE new AS SELECT n, repeat('x', 1000) AS note FROM generate_series(1, 20000) n";
    assert_eq!(client.ask(fill), "C C ZT");
    assert_eq!(client.ask("SELECT (SELECT max(n) FROM new) + count(*) FROM new"), "T N 40000 C ZT");
    let merge = "DELETE FROM model WHERE n IN (SELECT n FROM new); INSERT INTO model SELECT * FROM new; COMMIT";
    assert_eq!(client.ask(merge), "C C C Z");
    assert_eq!(
        cluster.rows("SELECT count(*), count(DISTINCT n) FROM model").await,
        json!([[20001, 20001]])
    );
}
