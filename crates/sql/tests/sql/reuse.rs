//! A plan that is made from a template, or kept for a later time, must be the plan made afresh.

use std::sync::Arc;

use tallyfold_model::{ColumnType, Table, Version};
use tallyfold_sql::{Clock, Planned, PlannedQuery};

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
async fn a_plan_under_version_12_calls_no_later_function_and_ends_with_that_version() {
    let mut database = Database::new();
    let mut table = Table::clone(&database.table);
    table.spec.change_rules(5, |kwh| kwh.places_of_sum = Some(3));
    table.spec.columns[5].column_type = ColumnType::Decimal { precision: 38, scale: 10 };
    Arc::make_mut(&mut database.catalog).tables.insert(table.id, table.into());
    for statement in [
        "SELECT ?, count(*) FROM r GROUP BY 1",
        "SELECT count(*) FROM r WHERE ? > 1",
        "SELECT row_number() OVER (PARTITION BY ? ORDER BY id) FROM r",
        "SELECT kwh FROM r GROUP BY kwh HAVING ? > max(feeder) ORDER BY ? LIMIT 1",
    ] {
        let sql = statement.replace('?', "kwh * kwh");
        let clock = Clock::from(NOW_MICROS).under(Version::V12);
        let planning = database.planner.sandboxed().plan(&sql, &database.catalog, clock, true);
        let Ok(Planned::Query(former)) = planning.await else { panic!("{sql}") };
        let present = plan(&database, &sql, NOW_MICROS, true).await;
        let calls_it =
            |query: &PlannedQuery| format!("{:?}", query.fragments).contains("exact product");
        assert!(!calls_it(&former), "{sql}");
        assert!(calls_it(&present) || statement.contains("HAVING"), "{sql}");
        assert!(former.holds_at(clock) && !former.holds_at(NOW_MICROS), "{sql}");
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

#[tokio::test]
async fn a_plan_that_is_bound_to_another_text_is_the_plan_of_that_text() {
    let database = Database::new();
    // Each statement, and whether its constant is a parameter.
    let statements = [
        ("SELECT sum(kwh) FROM r WHERE id = ?", true),
        (
            "SELECT 'é', ts FROM r AS t\nWHERE 'é' <> district AND (t.ID = (CAST(? AS BIGINT))) ORDER BY 2 LIMIT 9",
            true,
        ),
        ("SELECT count(*) FROM r WHERE id = CAST(? AS INT) AND ts < '2028-01-01'", true),
        ("SELECT count(*) FROM r WHERE feeder BETWEEN ? AND 70000", true),
        (
            "SELECT rank() OVER (ORDER BY n) FROM (SELECT count(*) AS n FROM r WHERE district = ?) t",
            true,
        ),
        ("SELECT count(*) FROM r WHERE ts >= ? AND ts < TIMESTAMPTZ '2028-01-01 00:00+01'", true),
        ("SELECT count(*) FROM r WHERE ts >= CAST(? AS TIMESTAMPTZ)", true),
        ("SELECT count(*) FROM r WHERE ts >= CAST(? AS TIMESTAMP)", true),
        ("SELECT count(*) FROM r WHERE day = ?", true),
        ("SELECT ?, count(*) FROM r WHERE id = ?", false),
        ("SELECT count(*) FROM r WHERE id = least(?, 2)", false),
        ("SELECT count(*) FROM r WHERE id = ? AND (id = 1 AND ok OR id = 1 AND feeder > 1)", false),
        ("SELECT count(*) FROM r WHERE id = ? AND id = 1", false),
        ("SELECT count(*) FROM r WHERE id = ? OR ok", false),
        ("SELECT count(*) FROM r WHERE ts >= CAST(? AS DATE)", false),
        ("SELECT count(*) FROM r WHERE district = CAST(? AS VARCHAR(1))", false),
        ("SELECT count(*) FROM r AS t (feeder, district, id) WHERE id = ?", false),
        (
            "WITH a AS (SELECT 1 FROM r WHERE id = ?) SELECT * FROM (SELECT id FROM r) t WHERE id = 1",
            false,
        ),
    ];
    let constants = "1|2|007|3000000000|9223372036854775808|1.5|1e1|-1|NULL|'1'|'2'|'+2'|''|'a'|'b'|\
        'a''b'|'a' OR 'a' = 'a'|'2027-01-02'|'2027-01-03'|'2027-02-30'|'2027-01-02 10:00:00.5'|\
        '2027-01-02T24:00Z'|'2027-01-02 10:00+02'|'2027-01-02 10:00 CET'|'today'";
    for (statement, has_parameter) in statements {
        let (mut plans, mut bindings) = (Vec::new(), 0);
        for sql in constants.split('|').map(|constant| statement.replace('?', constant)) {
            let planned =
                database.planner.sandboxed().plan(&sql, &database.catalog, NOW_MICROS, true);
            let query =
                if let Ok(Planned::Query(query)) = planned.await { Some(query) } else { None };
            plans.push((sql, query));
        }
        for (first_sql, first) in plans.iter().filter_map(|(sql, it)| Some((sql, it.as_ref()?))) {
            for (sql, _) in plans.iter().filter(|(sql, _)| sql != first_sql) {
                let Some(bound) = first.bound_to(sql) else { continue };
                let fresh = plan(&database, sql, NOW_MICROS, false).await;
                assert_eq!(bound.columns, fresh.columns, "{sql}");
                assert_eq!(bound.fragments, fresh.fragments, "{sql}");
                assert_eq!(database.rows_of(bound).await, database.rows_of(fresh).await, "{sql}");
                bindings += 1;
            }
        }
        assert_eq!(bindings > 0, has_parameter, "{statement}");
    }
}
