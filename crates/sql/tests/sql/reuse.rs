//! A plan that is made from a template, or kept for a later time, must be the plan made afresh.

use tallyfold_sql::{Planned, PlannedQuery};

use crate::harness::{Database, NOW_MICROS};

const SECOND: i64 = 1_000_000;
const HOUR: i64 = 3600 * SECOND;

async fn plan(database: &Database, sql: &str, now_micros: i64, may_cache: bool) -> PlannedQuery {
    let sandboxed = database.planner.sandboxed();
    match sandboxed.plan(sql, &database.catalog, now_micros, may_cache).await {
        Ok(Planned::Query(query)) => query,
        Ok(_) => panic!("{sql}: it is no query"),
        Err(error) => panic!("{sql}: {error}"),
    }
}

#[tokio::test]
async fn a_template_gives_the_same_plan_whatever_its_conditions_become() {
    let database = Database::new();
    let statements = [
        "SELECT district, sum(kwh) FROM r WHERE ? GROUP BY 1 HAVING district <> 'c' ORDER BY 1",
        "SELECT district, count(DISTINCT id), sum(DISTINCT kwh) FROM r WHERE ? GROUP BY ROLLUP (1) \
         ORDER BY 1, 2",
        "WITH a AS (SELECT count(*) AS n FROM r WHERE ?) SELECT x.n, y.n FROM a x, a y",
        "SELECT (SELECT count(*) FROM r WHERE ?), (SELECT min(id) FROM r WHERE NOT (?))",
        "SELECT count(*) FROM r WHERE id > (SELECT min(id) FROM r WHERE ?)",
        "WITH r AS (SELECT * FROM r ORDER BY id LIMIT 4) SELECT count(*) FROM r WHERE ?",
        "SELECT count(*) FROM r AS t WHERE ?",
    ];
    // Each constant has another type than the one before, or gives its comparison another form.
    let conditions = [
        "feeder > 1",
        "feeder > 1.5",
        "feeder = 1.5",
        "feeder < 3000000000",
        "feeder > NULL",
        "kwh >= '2.25'",
        "kwh IN (1.5, 10)",
        "kwh IN (1.5, 2.2501, NULL)",
        "feeder <> 0 AND 4 / feeder > 2",
        "day >= '2027-01-02' AND ts < now() - INTERVAL '90 minutes'",
        "true",
        "1 = 2",
    ];
    for statement in statements {
        for condition in conditions {
            let sql = statement.replace('?', condition);
            let reused = plan(&database, &sql, NOW_MICROS, true).await;
            let fresh = plan(&database, &sql, NOW_MICROS, false).await;
            assert_eq!(reused.columns, fresh.columns, "{sql}");
            assert_eq!(reused.fragments, fresh.fragments, "{sql}");
            assert_eq!(database.rows_of(reused).await, database.rows_of(fresh).await, "{sql}");
        }
    }
    let wrong = database.ask("SELECT count(*) FROM r AS t WHERE feeder > 'x'").await;
    assert!(wrong.starts_with("bad_value"), "{wrong}");
}

#[tokio::test]
async fn a_plan_holds_only_while_its_readings_of_the_clock_are_the_same() {
    let database = Database::new();
    // It is half past twelve. Each time is followed by the last moment at which its plan holds.
    let times = [
        ("now()", 0),
        ("now() - INTERVAL '1 hour'", 0),
        ("date_trunc('hour', now()) - INTERVAL '1 hour'", HOUR / 2 - 1),
        ("date_trunc('hour', localtimestamp - INTERVAL '10 minutes')", 40 * 60 * SECOND - 1),
        ("date_trunc('day', now() AT TIME ZONE 'Asia/Kathmandu')", 5 * HOUR + 45 * 60 * SECOND - 1),
        ("date_bin('7 seconds', current_timestamp, '2027-01-01 12:30')", 7 * SECOND - 1),
        ("to_timestamp(floor(extract(epoch FROM now()) / 300) * 300)", 300 * SECOND - 1),
        ("current_date::timestamp", 11 * HOUR + HOUR / 2 - 1),
        ("to_char(date_trunc('minute', now()), 'YYYY-MM-DD HH24:MI')::timestamp", 60 * SECOND - 1),
        ("greatest(date_trunc('day', now()), date_trunc('minute', now()))", 60 * SECOND - 1),
    ];
    let statements = [
        "SELECT count(*), min(id) FROM r WHERE ts >= ?",
        "SELECT count(*) FILTER (WHERE ts >= ?) FROM r WHERE id > 1",
        "SELECT ?, count(*) FROM r WHERE id > 1",
        "SELECT count(*) FROM r WHERE id > (SELECT count(*) FROM r WHERE ts >= ?)",
        "SELECT t, n FROM generate_series(?, ?, INTERVAL '1 hour') t, (SELECT count(*) n FROM r) c",
    ];
    for (time, lasts) in times {
        for statement in statements {
            let sql = statement.replace('?', time);
            let first = plan(&database, &sql, NOW_MICROS, true).await;
            assert!(first.holds_at(NOW_MICROS + lasts), "{sql}");
            assert!(!first.holds_at(NOW_MICROS + lasts + 1), "{sql}");
            for now_micros in [NOW_MICROS + lasts, NOW_MICROS + lasts + 1] {
                let reused = plan(&database, &sql, now_micros, true).await;
                let fresh = plan(&database, &sql, now_micros, false).await;
                assert_eq!(reused.fragments, fresh.fragments, "{sql}");
                assert_eq!(database.rows_of(reused).await, database.rows_of(fresh).await, "{sql}");
            }
        }
    }
}

#[tokio::test]
async fn a_pipeline_gives_what_a_sandbox_gives() {
    let database = Database::new();
    for sql in [
        "SELECT id, max(volts) AS v FROM r GROUP BY 1 ORDER BY v DESC NULLS LAST, id DESC",
        "SELECT round(avg(kwh), 1), district FROM r GROUP BY 2 HAVING count(*) > 1 ORDER BY 2 DESC",
        "SELECT id, approx_top_k(feeder, 1) FROM r GROUP BY 1 ORDER BY sum(kwh) LIMIT 3 OFFSET 1",
        "SELECT id FROM r GROUP BY 1 ORDER BY 1 OFFSET 9",
        "SELECT 4 / min(feeder) FROM r GROUP BY district",
        "SELECT district || '!', day FROM r ORDER BY id DESC LIMIT 4",
        "SELECT district || '!', day FROM (SELECT * FROM r ORDER BY id DESC LIMIT 4) a",
        "SELECT * FROM (SELECT day, id FROM r ORDER BY id DESC LIMIT 4 OFFSET 1) a LIMIT 9 OFFSET 2",
        "SELECT * FROM (SELECT id FROM r ORDER BY id DESC LIMIT 4) a ORDER BY id LIMIT 2",
        "SELECT id FROM r ORDER BY id LIMIT 2 OFFSET 99",
        "SELECT FROM r LIMIT 2",
    ] {
        let query = plan(&database, sql, NOW_MICROS, true).await;
        let streamed = Database { streams_inputs: true, ..Database::new() };
        assert_eq!(database.rows_of(query.clone()).await, streamed.rows_of(query).await, "{sql}");
    }
}
