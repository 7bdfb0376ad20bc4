//! Right answers pass, and each kind of wrong one is caught.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use serde_json::{Value, json};
use tallyfold_client::{Listed, Missing};
use tallyfold_model::{Catalog, Snapshot, Table, TableId};
use tallyfold_sql::{Accuracy, Planner, Statement};

use crate::{compare::judge, fetch::covered, with_the_clock_stopped};

/// The first word of the verdict on `rows` as the answer, over a table with `n` from 1 to 1000,
/// `k` = n mod 3, and `x` = 0.1. If there is none, the error.
async fn verdict(sql: &str, rows: Value) -> String {
    let planner = Planner::default();
    let create =
        planner.plan("CREATE TABLE t (n BIGINT, k BIGINT, x FLOAT8)", &Catalog::default(), 0);
    let Ok(Statement::CreateTable { spec, .. }) = create else { panic!("{create:?}") };
    let columns: Vec<ArrayRef> = vec![
        Arc::new(Int64Array::from_iter_values(1..=1000)),
        Arc::new(Int64Array::from_iter_values((1..=1000).map(|n| n % 3))),
        Arc::new(Float64Array::from(vec![0.1; 1000])),
    ];
    let stored = [("t".into(), vec![RecordBatch::try_new(spec.arrow_schema(), columns).unwrap()])];
    let table = Arc::new(Table {
        losses: Vec::new(),
        last_rise: Default::default(),
        history: Default::default(),
        id: TableId(0),
        created: Snapshot::EMPTY,
        spec,
        watermark: Default::default(),
        limit: Default::default(),
    });
    let catalog = Catalog { tables: [(table.id, table)].into(), ..Catalog::default() };
    let Ok(Statement::Query(query)) = planner.plan(sql, &catalog, 0) else { panic!("{sql}") };
    let columns = query.columns.iter().map(|column| {
        let kind = if format!("{:?}", column.bound).contains("Relative") { "relative" } else { "" };
        let bound = matches!(column.bound, Accuracy::Within(_)).then(|| json!({"kind": kind, "epsilon": 0}));
        json!({"name": column.name, "type": "", "exact": column.bound == Accuracy::Exact, "bound": bound})
    });
    let answer = json!({"columns": Value::from_iter(columns), "rows": rows, "snapshot": 1, "complete": true,
        "missing": [], "session": "", "stats": {"bytes_moved": 0, "elapsed_ms": 0}});
    let (answer, plan) =
        (serde_json::from_value(answer).unwrap(), planner.whole_plan(sql, &catalog, 0).unwrap());
    let verdict = match judge(&answer, &plan, &stored.into(), &query).await {
        Ok(verdict) => verdict.to_string(),
        Err(error) => return format!("{error:#}"),
    };
    verdict.lines().last().unwrap().split(':').next().unwrap().to_owned()
}

async fn accepts_only(sql: &str, right: &[Value], wrong: &[Value]) {
    for (answers, expected) in [(right, "VERIFIED"), (wrong, "MISMATCH")] {
        for rows in answers {
            assert_eq!(verdict(sql, rows.clone()).await, expected, "{sql}: {rows}");
        }
    }
}

#[tokio::test]
async fn only_an_instant_ends_in_a_z() {
    let sql = "SELECT ts, ts AT TIME ZONE 'Europe/Zurich', ARRAY[ts AT TIME ZONE 'UTC'] \
        FROM (SELECT TIMESTAMPTZ '2026-07-01 10:00Z' AS ts FROM t WHERE n = 1) AS one";
    let row = |[instant, local, listed]: [&str; 3]| {
        let at = |hour, ending| format!("2026-07-01T{hour}:00:00{ending}");
        json!([[at(10, instant), at(12, local), [at(10, listed)]]])
    };
    let wrong = [["", "", ""], ["Z", "Z", ""], ["Z", "", "Z"]].map(row);
    accepts_only(sql, &[row(["Z", "", ""])], &wrong).await;
}

#[tokio::test]
async fn exact_values_must_have_the_same_bits() {
    let sql = "SELECT sum(x), sum(n), var_pop(n), sum(DISTINCT k), median(n) FROM t";
    let row = |sum: f64, whole: &str| json!([[sum, whole, 83333.25, "3", 500.5]]);
    let added_in_turn = (0..1000).fold(0.0, |sum, _| sum + 0.1);
    let wrong =
        [row(added_in_turn, "500500"), row(100f64.next_up(), "500500"), row(100.0, "500501")];
    accepts_only(sql, &[row(100.0, "500500")], &wrong).await;
}

#[tokio::test]
async fn what_is_computed_from_means_is_recomputed_in_decimals() {
    let sql = "SELECT round(avg(n * 0.001) - avg(n * 0 + 0.5), 3), stddev_pop(n), stddev_pop(n) > 1 FROM t";
    let row = |change: f64| json!([[change, 83333.25f64.sqrt(), true]]);
    accepts_only(sql, &[row(0.001)], &[row(0.0)]).await;

    let sql = "SELECT round(sum(a)), var_samp(a) * 2 FROM (SELECT avg(n) AS a FROM t GROUP BY k) g";
    accepts_only(sql, &[json!([[1502.0, 0.5]])], &[json!([[1501.0, 0.5]])]).await;
}

#[tokio::test]
async fn statistics_of_two_columns_and_lists_are_recomputed() {
    let sql = "SELECT corr(-n, n), regr_slope(3 * n, n), covar_pop(n, x), arg_max(n, k), \
        mode() WITHIN GROUP (ORDER BY k) FROM t";
    let row = |corr: f64, arg_max: i64| json!([[corr, 3.0, 0.0, arg_max, 1]]);
    accepts_only(sql, &[row(-1.0, 2)], &[row((-1f64).next_up(), 2), row(-1.0, 5)]).await;

    let sql = "SELECT array_agg(n ORDER BY k DESC), string_agg(k::text, '-' ORDER BY n), \
        string_agg(DISTINCT k::text, '') FROM t WHERE n < 5";
    let row = |items: [i64; 4]| json!([[items, "1-2-0-1", "012"]]);
    accepts_only(sql, &[row([2, 1, 4, 3])], &[row([3, 1, 4, 2])]).await;
}

#[tokio::test]
async fn a_zero_that_an_aggregate_picks_keeps_its_sign() {
    for (aggregate, right, wrong) in [
        ("min(z)", "-0", "0"),
        ("max(z)", "0", "-0"),
        ("max(z) FILTER (WHERE n = 2)", "-0", "0"),
        ("percentile_disc(0) WITHIN GROUP (ORDER BY z)", "-0", "0"),
        ("percentile_cont(0) WITHIN GROUP (ORDER BY z)", "-0", "0"),
        ("arg_max(z, n)", "-0", "0"),
        ("arg_min(n, z)", "1", "2"),
        ("array_agg(z ORDER BY n)", "{0,-0}", "{0,0}"),
        ("array_agg(z)", "{-0,0}", "{0,-0}"),
        ("array_agg(DISTINCT z)", "{0}", "{-0,0}"),
        ("count(DISTINCT z)", "1", "2"),
    ] {
        let zeros = "SELECT n, (x - x) * (3 - 2 * n) AS z FROM t WHERE n < 3";
        let sql = format!("SELECT ({aggregate})::text FROM ({zeros}) s");
        accepts_only(&sql, &[json!([[right]])], &[json!([[wrong]])]).await;
    }
}

#[tokio::test]
async fn groups_may_come_in_any_order_but_each_once() {
    let right = [json!([[0, 333], [1, 334], [2, 333]]), json!([[2, 333], [0, 333], [1, 334]])];
    let wrong = [json!([[0, 333], [1, 334]]), json!([[0, 333], [0, 333], [1, 334]])];
    accepts_only("SELECT k, count(*) FROM t GROUP BY k", &right, &wrong).await;
    let sets = "SELECT k % 2, grouping(k % 2), count(*) FROM t GROUP BY ROLLUP (k % 2)";
    accepts_only(sets, &[json!([[0, 0, 666], [1, 0, 334], [null, 1, 1000]])], &[]).await;
}

#[tokio::test]
async fn ties_may_fall_either_way_but_the_order_counts() {
    let sql = "SELECT k FROM t GROUP BY k ORDER BY count(*) DESC LIMIT 2";
    accepts_only(
        sql,
        &[json!([[1], [0]]), json!([[1], [2]])],
        &[json!([[0], [1]]), json!([[0], [2]])],
    )
    .await;
    let any = "SELECT n FROM t WHERE k = 0 LIMIT 2";
    accepts_only(any, &[json!([[999], [3]])], &[json!([[3], [3]]), json!([[3], [4]])]).await;
}

#[tokio::test]
async fn rows_first_rows_and_windows_are_recomputed() {
    let rows = "SELECT n FROM t WHERE n < 3";
    accepts_only(rows, &[json!([[2], [1]])], &[json!([[1]]), json!([[1], [1]])]).await;

    let last = "SELECT DISTINCT ON (k) n FROM t ORDER BY k, n DESC";
    let wrong = [json!([[999], [997], [998]]), json!([[998], [999], [1000]])];
    accepts_only(last, &[json!([[999], [1000], [998]])], &wrong).await;

    let steps = "SELECT sum(step), count(*) FROM (SELECT n - lag(n) OVER (PARTITION BY k ORDER BY n) \
        AS step, rank() OVER (PARTITION BY k ORDER BY x) FROM t) w";
    accepts_only(steps, &[json!([["2991", 1000]])], &[json!([["2994", 1000]])]).await;
}

#[tokio::test]
async fn a_row_that_only_a_tie_picked_is_not_called_wrong() {
    let any = "SELECT DISTINCT ON (k) n FROM t WHERE k = 0 ORDER BY k, x";
    let mut verdicts = [verdict(any, json!([[3]])).await, verdict(any, json!([[300]])).await];
    verdicts.sort();
    assert!(verdicts[0].starts_with("VERIFIED") && verdicts[1] == "VERIFIED IN PART");
}

/// No right answer is called wrong, though some may be checked only in part.
async fn excuses_only(sql: &str, right: &[Value], wrong: &[Value]) {
    for rows in right {
        assert!(verdict(sql, rows.clone()).await.starts_with("VERIFIED"), "{sql}: {rows}");
    }
    accepts_only(sql, &[], wrong).await;
}

#[tokio::test]
async fn a_tie_excuses_only_what_it_decides() {
    let numbered = "SELECT n, row_number() OVER (ORDER BY x), count(*) OVER () FROM t WHERE n < 3";
    let right = [json!([[1, 1, 2], [2, 2, 2]]), json!([[1, 2, 2], [2, 1, 2]])];
    let wrong = [json!([[1, 2, 9], [2, 1, 9]]), json!([[1, 1, 2], [2, 1, 2]]), json!([[1, 1, 2]])];
    excuses_only(numbered, &right, &wrong).await;

    for first in [
        "SELECT k, n FROM (SELECT *, row_number() OVER (PARTITION BY k) AS r FROM t WHERE k < 2) s WHERE r = 1",
        "SELECT DISTINCT ON (k) k, n FROM t WHERE k < 2 ORDER BY k, x",
    ] {
        let right = [json!([[0, 3], [1, 1]]), json!([[0, 300], [1, 301]])];
        excuses_only(first, &right, &[json!([[0, 3], [1, 2]]), json!([[0, 3]]), json!([])]).await;
    }
}

#[tokio::test]
async fn an_estimate_excuses_only_the_rows_that_it_may_pick() {
    let having = |least| {
        format!("SELECT k, count(*) FROM t GROUP BY k HAVING approx_count_distinct(n) > {least}")
    };
    let all = json!([[0, 333], [1, 334], [2, 333]]);
    let false_count = json!([[0, 333], [1, 1_000_000]]);
    excuses_only(&having(333), &[json!([]), json!([[1, 334]]), all.clone()], &[false_count]).await;
    excuses_only(&having(1), std::slice::from_ref(&all), &[json!([])]).await;
    excuses_only(&having(900), &[json!([])], &[all]).await;
    let top = "SELECT k, count(*) FROM t GROUP BY k ORDER BY approx_count_distinct(n) LIMIT 1";
    excuses_only(top, &[json!([[1, 334]]), json!([[2, 333]])], &[json!([[1, 7]]), json!([])]).await;
}

#[tokio::test]
async fn an_inner_limit_through_ties_may_keep_any_of_them() {
    let over = |inner: &str| format!("SELECT max(n), count(*) FROM ({inner} LIMIT 2) s");
    let right = [json!([[6, 2]]), json!([[999, 2]])];
    for inner in ["SELECT * FROM t ORDER BY k", "SELECT n FROM t"] {
        excuses_only(&over(inner), &right, &[json!([[6, 3]])]).await;
    }
    accepts_only(&over("SELECT * FROM t ORDER BY k, n"), &right[..1], &right[1..]).await;
    let among = "SELECT n FROM t WHERE n IN (SELECT n FROM t ORDER BY k LIMIT 1)";
    excuses_only(among, &[json!([[3]]), json!([[999]])], &[json!([[1001]])]).await;
    let median = "SELECT approx_quantile(n, 0.5) FROM (SELECT n FROM t ORDER BY k LIMIT 1) s";
    excuses_only(median, &[json!([[3]]), json!([[999]])], &[]).await;
}

#[tokio::test]
async fn no_chance_excuses_a_count_of_a_top_list() {
    let group = |k: i64, count: i64| json!([k, [{"value": k, "count": count}]]);
    let answer = |first| json!([group(0, first), group(1, 334), group(2, 333)]);
    accepts_only(
        "SELECT k, approx_top_k(k, 1) FROM t GROUP BY k",
        &[answer(333)],
        &[answer(1_000_000)],
    )
    .await;
}

#[tokio::test]
async fn estimates_must_keep_their_bounds() {
    // One miss among three may be chance, but not one so wide.
    let counts = |last| json!([[0, 1], [1, 1], [2, last]]);
    let grouped = "SELECT k, approx_count_distinct(k) FROM t GROUP BY k";
    accepts_only(grouped, &[counts(1), counts(2)], &[counts(1_000_000)]).await;
    let one = |values: [i64; 2]| values.map(|value| json!([[value]]));
    accepts_only("SELECT approx_count_distinct(n) FROM t", &one([980, 1020]), &one([979, 1021]))
        .await;
    accepts_only("SELECT approx_quantile(n, 0.5) FROM t", &one([490, 511]), &one([489, 512])).await;
    let top = |value: i64, count: i64| json!([[[{"value": value, "count": count}]]]);
    accepts_only(
        "SELECT approx_top_k(k, 1) FROM t",
        &[top(1, 333), top(0, 333)],
        &[top(1, 332), top(7, 0)],
    )
    .await;
}

#[tokio::test]
async fn no_chance_excuses_a_wide_miss() {
    let third = |last: Value| json!([[0, 501], [1, 499], [2, last]]);
    let wrong = [json!(560), json!(1_000_000), Value::Null].map(third);
    let medians = "SELECT k, approx_median(n) FROM t GROUP BY k";
    accepts_only(medians, &[third(json!(500)), third(json!(521))], &wrong).await;

    let third = |last| json!([[0, 333], [1, 334], [2, last]]);
    let counts = "SELECT k, approx_count_distinct(n) FROM t GROUP BY k";
    accepts_only(counts, &[third(345)], &[third(200), third(600)]).await;

    let all = "SELECT k FROM t GROUP BY k HAVING approx_count_distinct(n) > 100";
    excuses_only(all, &[json!([[0], [1], [2]])], &[json!([[0], [1]])]).await;
}

#[tokio::test]
async fn an_estimate_must_be_that_of_its_own_row() {
    let medians = "SELECT approx_median(n) FROM t WHERE n < 1000 GROUP BY n / 250";
    let ordered = format!("{medians} ORDER BY n / 250");
    let swapped = json!([[374], [125], [624], [874]]);
    accepts_only(&ordered, &[json!([[125], [374], [624], [874]])], &[swapped]).await;
    accepts_only(&format!("{ordered} LIMIT 1 OFFSET 1"), &[json!([[374]])], &[json!([[624]])])
        .await;
    let wrong = [json!([[125], [500]]), json!([[125], [125]])];
    accepts_only(&format!("{medians} LIMIT 2"), &[json!([[874], [125]])], &wrong).await;
}

#[tokio::test]
async fn the_estimates_of_a_row_must_all_be_those_of_one_true_row() {
    let pairs = "SELECT approx_median(n), approx_median(-n) FROM t WHERE n < 1000 GROUP BY n / 500";
    let right = [json!([[250, -250], [749, -750]]), json!([[752, -747], [248, -252]])];
    accepts_only(pairs, &right, &[json!([[250, -750], [749, -250]])]).await;
    let one = format!("{pairs} LIMIT 1");
    accepts_only(&one, &[json!([[749, -750]])], &[json!([[250, -750]])]).await;

    // The first row fits either true one, and must leave to the second the only one that it fits.
    let close = "SELECT approx_median(n + k * 18), approx_median(n) FROM t WHERE k < 2 GROUP BY k";
    accepts_only(close, &[json!([[510, 500], [492, 500]])], &[]).await;

    let lists = "SELECT approx_top_k(k, 1) FROM t WHERE k <> 1 GROUP BY k";
    let list = |k: i64| json!([[{"value": k, "count": 333}]]);
    accepts_only(lists, &[json!([list(2), list(0)])], &[json!([list(0), list(0)])]).await;
}

#[tokio::test]
async fn estimates_that_only_a_tie_could_excuse_are_not_called_verified() {
    let sql = "SELECT m FROM (SELECT n / 250 AS g, approx_median(n) AS m FROM t WHERE n < 1000 \
        GROUP BY 1 LIMIT 3) s ORDER BY g";
    assert_eq!(verdict(sql, json!([[624], [374], [125]])).await, "VERIFIED IN PART");
}

#[tokio::test]
async fn a_top_list_has_at_most_k_values_with_the_most_frequent_first() {
    let item = |&k: &i64| json!({"value": k, "count": 333 + k % 2});
    let list = |values: &[i64]| json!([[Value::from_iter(values.iter().map(item))]]);
    let wrong = [list(&[0, 1]), list(&[1, 0, 2])];
    accepts_only("SELECT approx_top_k(k, 2) FROM t", &[list(&[1, 0])], &wrong).await;
}

#[tokio::test]
async fn what_rests_on_an_estimate_is_not_called_verified() {
    assert_eq!(
        verdict("SELECT approx_count_distinct(n) + 1 FROM t", json!([[7]])).await,
        "VERIFIED IN PART"
    );
}

#[test]
fn a_partial_answer_lacks_only_later_batches_of_its_missing_partitions() {
    let details = [("table".into(), json!("t"))].into_iter().collect();
    let missing = [Missing { partition: 3, after: 10, details }];
    let batch = |partition, snapshot| Listed {
        producer: "p".into(),
        seq: 0,
        rows: 1,
        snapshot,
        partition,
        parts: Vec::new(),
    };
    assert_eq!(
        [batch(3, 10), batch(3, 11), batch(4, 11)].map(|b| covered("t", &b, &missing)),
        [vec![None], vec![], vec![None]]
    );
    let parts = [3, 4].map(|partition| tallyfold_client::ListedPart { partition, rows: 1 }).into();
    assert_eq!(covered("t", &Listed { parts, ..batch(4, 11) }, &missing), [Some(4)]);
    assert_eq!(covered("another", &batch(3, 11), &missing), [None]);
}

#[test]
fn the_clock_is_written_out() {
    let sql = with_the_clock_stopped("SELECT NOW(), current_date, 'now()'").unwrap();
    assert!(
        sql.starts_with("SELECT TIMESTAMPTZ '2")
            && sql.contains(", DATE '2")
            && sql.ends_with("'now()'"),
        "{sql}"
    );
}

#[tokio::test]
async fn a_column_of_the_clock_keeps_its_name() {
    for sql in [
        "SELECT count(now) FROM (SELECT now()) s",
        r#"SELECT count(s."current_date") FROM (SELECT (current_date)::text) s"#,
        "SELECT count(*) FROM (SELECT n, now() FROM t ORDER BY now, n LIMIT 1) s",
    ] {
        accepts_only(&with_the_clock_stopped(sql).unwrap(), &[json!([[1]])], &[]).await;
    }
}

#[tokio::test]
async fn in_and_exists_may_stand_for_values() {
    let (yes, no, unknown) = (Some(true), Some(false), None);
    for (test, right) in [
        ("n IN (SELECT k FROM t)", [yes, yes, no]),
        ("n IN (SELECT n FROM t WHERE k = 2)", [no, yes, no]),
        ("EXISTS (SELECT 1 FROM t u WHERE u.n = t.n AND k = 2)", [no, yes, no]),
        ("n NOT IN (SELECT nullif(k, 1) FROM t)", [unknown, no, unknown]),
        ("nullif(n, 1) IN (SELECT k FROM t)", [unknown, yes, no]),
        ("nullif(n, 1) IN (SELECT k FROM t WHERE k > 5)", [no, no, no]),
        ("n IN (SELECT u.k FROM t u WHERE u.n = t.n)", [yes, yes, no]),
        ("EXISTS (SELECT 1 FROM t u WHERE u.k = t.n)", [yes, yes, no]),
        ("NOT EXISTS (SELECT 1 FROM t u WHERE u.k > 5)", [yes, yes, yes]),
    ] {
        let sql = format!("SELECT {test} FROM t WHERE n < 4 ORDER BY n");
        let wrong = [right[0], right[1], Some(right[2] != yes)];
        let [right, wrong] = [right, wrong].map(|values| json!(values.map(|it| [it])));
        accepts_only(&sql, &[right], &[wrong]).await;
    }
    let tally = "SELECT count(*) FILTER (WHERE n IN (SELECT k FROM t)) FROM t";
    accepts_only(tally, &[json!([[2]])], &[json!([[3]])]).await;
}

#[tokio::test]
async fn not_in_is_unknown_beside_a_null() {
    for (condition, right, wrong) in [
        ("n = 1 OR n NOT IN (SELECT n FROM t WHERE k = 0)", 667, 0),
        ("n > 1 AND k NOT IN (SELECT k FROM t WHERE n = 3)", 666, 0),
        ("n > 1 AND n NOT IN (SELECT n + 1 FROM t WHERE n < 4)", 996, 999),
        ("n > 1 AND n NOT IN (SELECT max(n) FROM t)", 998, 999),
        ("n > 1 AND k NOT IN (SELECT count(*) FROM t WHERE n < 0)", 666, 999),
        ("n > 1 AND n NOT IN (SELECT n FROM t ORDER BY n LIMIT 2 OFFSET 5)", 997, 999),
        (
            "n > 1 AND n NOT IN (SELECT n FROM t WHERE n > 5 AND n NOT IN (SELECT n FROM t WHERE n > 7))",
            997,
            999,
        ),
        ("n = 1 OR n NOT IN (SELECT nullif(k, 0) FROM t)", 1, 999),
        ("n NOT IN (SELECT nullif(u.k, 0) FROM t u WHERE u.k = t.k)", 665, 998),
    ] {
        let sql = format!("SELECT count(*) FROM t WHERE {condition}");
        accepts_only(&sql, &[json!([[right]])], &[json!([[wrong]])]).await;
    }
}

#[tokio::test]
async fn a_subquery_that_cannot_be_recomputed_gets_no_verdict() {
    // It has only NULLs for the first 999 rows, and nothing for the last.
    let later = "(SELECT nullif(u.n, u.n) FROM t u WHERE u.n > t.n)";
    let total = "(SELECT count(*) FROM t u WHERE u.k = t.n)";
    for sql in [
        format!("SELECT count(*) FROM t WHERE k NOT IN {later}"),
        format!("SELECT count(*) FROM t WHERE n = 1 OR NOT (k IN {later})"),
        format!("SELECT count(*) FROM t WHERE (k IN {later}) IS NULL"),
        format!("SELECT count(*) FROM (SELECT k IN {later} AS b FROM t) s WHERE NOT b"),
        format!("SELECT count(*) FROM t JOIN t v ON v.n = t.n AND t.k NOT IN {later}"),
        format!("SELECT (SELECT count(*) FROM t WHERE k NOT IN {later})"),
        "SELECT count(*) FROM t JOIN t v ON v.n = t.n AND (t.n = 1 OR t.n NOT IN (SELECT nullif(k, 0) FROM t))".into(),
        format!("SELECT count(*) FROM (SELECT NOT EXISTS {later} AS b FROM t) s WHERE b"),
        format!("SELECT count(*) FROM t JOIN t v ON v.n = t.n AND NOT EXISTS {later}"),
        format!("SELECT count(*) FROM (SELECT EXISTS {total} AS b FROM t) s WHERE b"),
        format!("SELECT (k IN {total})::int FROM t WHERE n = 3"),
        "SELECT EXISTS (SELECT 1 FROM t u WHERE u.k > t.n)::int FROM t WHERE n = 1".into(),
        "SELECT n FROM t WHERE n = 1 ORDER BY n IN (SELECT k FROM t)".into(),
    ] {
        let verdict = verdict(&sql, json!([[1]])).await;
        assert!(verdict.starts_with("this query cannot be verified"), "{sql}: {verdict}");
    }
}

#[tokio::test]
async fn a_condition_that_drops_false_and_unknown_alike_may_read_the_row_in_any_way() {
    let later = "(SELECT nullif(u.k, 0) FROM t u WHERE u.n > t.n)";
    for (condition, right) in [
        (format!("k IN {later}"), 665),
        (format!("n = 3 OR k IN {later}"), 666),
        (format!("k IN {later} AND 6 / k > 0"), 665),
        (format!("k IN {later} AND n NOT IN (SELECT k FROM t)"), 663),
        (format!("NOT EXISTS {later}"), 1),
    ] {
        let sql = format!("SELECT count(*) FROM t WHERE {condition}");
        accepts_only(&sql, &[json!([[right]])], &[json!([[right + 1]])]).await;
    }
}

#[tokio::test]
async fn a_value_is_not_rounded_before_it_is_compared() {
    let sql = "SELECT 2.25, DATE '2026-02-07', TIMESTAMP '2026-02-07 10:00:00.5', TIMESTAMPTZ '2026-02-07 10:00:00.5Z'";
    let right = ["2.25", "2026-02-07", "2026-02-07T10:00:00.500", "2026-02-07T10:00:00.500Z"];
    let wrong = [
        "2.254",
        "2026-02-07T10:00:00",
        "2026-02-07T10:00:00.5000004",
        "2026-02-07T10:00:00.5000004Z",
    ];
    let wrong = [0, 1, 2, 3].map(|at| {
        let mut row = right;
        row[at] = wrong[at];
        json!([row])
    });
    accepts_only(sql, &[json!([right])], &wrong).await;
}

#[tokio::test]
async fn a_time_outside_the_years_of_four_digits_is_compared() {
    for (kind, zone) in [("TIMESTAMP", ""), ("TIMESTAMPTZ", "Z")] {
        let sql = format!("SELECT {kind} '9999-12-31 12:00' + INTERVAL '1 day'");
        let [right, wrong] =
            ["12", "13"].map(|it| json!([[format!("+10000-01-01T{it}:00:00{zone}")]]));
        accepts_only(&sql, &[right], &[wrong]).await;
    }
}

#[tokio::test]
async fn a_value_that_the_query_does_not_need_may_be_one_that_fails() {
    let unread = "SELECT count(*) FROM (SELECT 6 / k FROM t) s";
    accepts_only(unread, &[json!([[1000]])], &[json!([[999]])]).await;
    let guarded = "SELECT max(q) FROM (SELECT k, 6 / k AS q FROM t) s WHERE k <> 0";
    accepts_only(guarded, &[json!([[6]])], &[json!([[3]])]).await;
}
