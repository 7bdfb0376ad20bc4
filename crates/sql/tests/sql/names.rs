//! A name means the column that it means in PostgreSQL, or is refused.

use tallyfold_model::{Catalog, PlainView, ViewId, time::SessionZone};
use tallyfold_sql::{Clock, Statement};

use crate::harness::Database;

/// Asserts that the query is refused with `name` in the place of its `#`, and only then.
fn check_is_hidden(sql: &str, name: &str) {
    let database = Database::new();
    assert!(database.plan(&sql.replace('#', name)).is_err(), "{sql}");
    let other = database.plan(&sql.replace('#', "other"));
    assert!(other.is_ok(), "{sql}: {other:?}");
}

#[test]
fn a_subquery_of_a_sort_key_takes_no_output_for_an_input() {
    let key = "SELECT max(d) FROM s WHERE d = id";
    let with = "WITH s AS (SELECT feeder AS d FROM r)";
    check_is_hidden(&format!("{with} SELECT feeder AS # FROM r ORDER BY ({key})"), "id");
    check_is_hidden(&format!("SELECT feeder AS # FROM r ORDER BY ({with} {key})"), "id");
}

#[test]
fn a_name_with_a_schema_is_that_of_a_table() {
    check_is_hidden("SELECT id FROM r WHERE EXISTS (SELECT 1 FROM r # WHERE public.r.id = 2)", "r");
    check_is_hidden("WITH # AS (SELECT 9 AS id) SELECT id FROM public.r", "\"public.r\"");
}

#[test]
fn an_output_name_is_usable_where_no_outer_column_has_it() {
    let counts = "SELECT count(*) AS n FROM r HAVING n > 1";
    for sql in [
        format!("SELECT n FROM ({counts}) s"),
        format!("SELECT n FROM r, LATERAL ({counts}) s"),
        format!("SELECT id FROM r WHERE id IN (SELECT n FROM ({counts}) s)"),
    ] {
        assert!(Database::new().plan(&sql).is_ok(), "{sql}");
    }
}

#[tokio::test]
async fn the_star_of_a_table_has_nothing_of_a_subquery_without_a_name() {
    let sql = |alias: &str| {
        format!("WITH t AS (SELECT 2 a) SELECT t.* FROM (SELECT a FROM t) {alias}, (SELECT 1 b) t")
    };
    let database = Database::new();
    assert_eq!(database.ask(&sql("")).await, database.ask(&sql("s")).await);
}

#[tokio::test]
async fn an_output_is_not_taken_for_the_column_of_a_subquery_without_a_name() {
    let rows = "(SELECT 3 a UNION ALL SELECT 4)";
    let database = Database::new();
    for sql in [
        format!("SELECT -a AS a FROM {rows} # GROUP BY a HAVING a > 3"),
        format!("SELECT -a AS a FROM {rows} # GROUP BY a HAVING max(a) > 3"),
        format!("SELECT -a AS a FROM (SELECT a + 0 AS a FROM {rows} t) # GROUP BY a HAVING a > 3"),
        format!("SELECT -a AS a, a AS b FROM {rows} # ORDER BY 1 LIMIT 1"),
    ] {
        let (unnamed, named) = (sql.replace('#', ""), sql.replace('#', "s"));
        assert_eq!(database.ask(&unnamed).await, database.ask(&named).await, "{sql}");
    }
    check_is_hidden(&format!("SELECT -a AS #, unnest(ARRAY[1]) FROM {rows}"), "a");
}

#[tokio::test]
async fn a_subquery_without_a_name_keeps_the_headings_that_repeat() {
    let sql = "SELECT * FROM (SELECT * FROM (SELECT 1 a, 2 b) t, (SELECT 3 a) u)";
    let database = Database::new();
    let headings = database.query(sql).columns.into_iter().map(|column| column.name);
    assert_eq!(Vec::from_iter(headings), ["a", "b", "a"]);
    assert_eq!(database.ask(sql).await, "1 2 3");
}

#[test]
fn an_older_materialized_view_is_refused_where_its_unknown_zone_matters() {
    let Database { planner, catalog, .. } = Database::new();
    let is_read = |select: &str, zone: &str| {
        let mut catalog = Catalog::clone(&catalog);
        let view = PlainView { is_materialized: true, ..PlainView::new(ViewId(9), select) };
        catalog.plain_views.insert("v".into(), view.into());
        planner
            .plan("SELECT * FROM v", &catalog, Clock::new(0, SessionZone::parse(zone).unwrap()))
            .is_ok()
    };
    let days = "SELECT ts::date AS day FROM r";
    assert!(!is_read(days, "Asia/Tokyo") && is_read(days, "UTC"));
    assert!(is_read("SELECT ts FROM r WHERE ts > '2026-01-01'", "Asia/Tokyo"));

    let made = planner.plan(&format!("CREATE MATERIALIZED VIEW v AS {days}"), &catalog, 0);
    let Ok(Statement::CreatePlainView { select, .. }) = made else { panic!("{made:?}") };
    assert!(is_read(&select, "Asia/Tokyo"));
}
