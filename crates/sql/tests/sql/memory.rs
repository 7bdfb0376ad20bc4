//! Short statements that ask for a great deal of memory.

use tallyfold_sql::Planner;

use crate::harness::Database;

/// A million bytes, and a thousand rows.
const LONG: &str = "repeat(repeat('x', 1000), 1000)";
const ROWS: &str = "generate_series(1, 1000) n";

/// Its queries may compute 6 MiB.
fn small_node() -> Database {
    Database::with(Planner::new(4 << 20, None))
}

#[tokio::test]
async fn what_does_not_fit_is_refused_and_leaves_the_room_free() {
    let database = small_node();
    let text = format!("'{}'", "x".repeat(100_000));
    let list = |item: &str, times| vec![item; times].join(", ");
    let statements = [
        // Constants.
        format!("SELECT length(repeat({LONG}, 1000))"),
        format!("SELECT length(array_to_string(string_to_array({text}, NULL), {text}))"),
        format!("SELECT {}", list(LONG, 20)),
        format!("VALUES ({LONG})"),
        // In a scan.
        "SELECT max(repeat(repeat(repeat(district, 1000), 1000), 20)) FROM r".into(),
        format!("SELECT max(replace(lpad(district, 1000, 'x'), 'x', {text})) FROM r"),
        format!(
            "SELECT count(*) FROM r WHERE regexp_replace(district, '', {LONG} || {LONG}, 'g') = ''"
        ),
        format!("SELECT {LONG}, {LONG} || district FROM r LIMIT 1"),
        // A constant in every row.
        format!("SELECT {text} FROM {ROWS}"),
        format!("SELECT max({text}) FROM {ROWS}"),
        format!("SELECT max(n || {text}) FROM {ROWS}"),
        format!("SELECT max(CASE WHEN n > 0 THEN {text} END) FROM {ROWS}"),
        format!("SELECT (SELECT {LONG}) FROM {ROWS}"),
        format!("SELECT max(to_char(to_timestamp(n), '\"{}\"')) FROM {ROWS}", "x".repeat(100_000)),
        // Steps that copy a value to many rows.
        format!("SELECT max(x) FROM (SELECT {text} x) a, {ROWS}"),
        format!("SELECT max(x) FROM (SELECT {text} x, 0 k) a JOIN {ROWS} ON k = n * 0"),
        format!("SELECT max(x) FROM (SELECT {text} x, 0 k) a JOIN {ROWS} ON k < n"),
        format!("SELECT x, unnest(a) FROM (SELECT {text} x, array_agg(n) a FROM {ROWS}) a"),
        format!("SELECT lag(n::text, 5000, {text}) OVER () FROM {ROWS}"),
        format!("SELECT string_agg(lpad(n::text, 100), ',') OVER () FROM {ROWS}"),
        format!("SELECT array_agg(lpad(n::text, 100)) OVER (ORDER BY n) FROM {ROWS}"),
        format!("SELECT {} FROM (SELECT lpad(n::text, 1000) x FROM {ROWS}) a", list("x", 100)),
        // A row that might take many times its size as JSON.
        "SELECT repeat(repeat(chr(1), 1000), 1000) || repeat('x', 1000) || repeat(repeat('y', 1000), 100)".into(),
        // Steps that keep their rows.
        format!(
            "SELECT max(c) FROM (SELECT count(*) OVER () c FROM {ROWS}, generate_series(1, 1000) m) a"
        ),
        format!(
            "SELECT max(c) FROM (SELECT lag(n, 900000) OVER () c FROM {ROWS}, generate_series(1, 1000) m) a"
        ),
        format!(
            "SELECT count(*) FROM r WHERE district IN (SELECT repeat(lpad(n::text, 1000), 5) FROM {ROWS} LIMIT 900)"
        ),
        // Copies made while planning.
        format!("SELECT district || {text} FROM r GROUP BY {}", list("1", 1000)),
        format!("SELECT max(district || {text}) a FROM r HAVING 'a' IN ({})", list("a", 1000)),
        format!(
            "SELECT max(CASE district || {text} {} END) FROM r",
            "WHEN 'a' THEN 1 ".repeat(900)
        ),
        format!("SELECT {} FROM (SELECT district || {text} x FROM r) a LIMIT 1", list("x", 1000)),
        format!("SELECT count(*) FROM r WHERE ({text}, id) IN ({})", list("('a', 1)", 100)),
        format!("SELECT {}", list("1", 2000)),
        format!("{}SELECT 1 x{}", "SELECT row(x, x, x, x, x, x, x, x) x FROM (".repeat(10), ") a".repeat(10)),
    ];
    for sql in statements {
        let answer = database.ask(&sql).await;
        assert!(
            answer.starts_with("too_large"),
            "{}: {answer:.200}",
            sql.replace(&"x".repeat(100_000), "…")
        );
        assert_eq!(database.ask(&format!("SELECT length({LONG} || {LONG})")).await, "2000000");
    }
}

#[tokio::test]
async fn what_only_might_be_large_is_answered() {
    let database = small_node();
    let many = "generate_series(1, 100000) n";
    let cases = [
        // Each might give 100 MB, as far as the lengths of its arguments tell.
        (format!("SELECT sum(length(replace(lpad(n::text, 100), 'x', repeat('y', 1000)))) FROM {ROWS}"), "100000"),
        (format!("SELECT max(strpos(repeat('0', 1000), n::text)) FROM {many}"), "0"),
        ("SELECT count(*) FROM generate_series(1, 99) n WHERE 'A17' !~* ('a' || n)".into(), "97"),
        (format!("SELECT length(x) + y FROM (SELECT {LONG} x) a, (SELECT 1 y) b"), "1000001"),
        // These would not fit if all their rows were kept.
        (format!("SELECT sum(d) FROM (SELECT n - lag(n) OVER () d FROM {many}) a"), "99999"),
        ("SELECT sum(cardinality(d)) FROM (SELECT array_agg(n) OVER (PARTITION BY n / 2) d FROM generate_series(0, 9999) n) a".into(), "20000"),
    ];
    for (sql, wanted) in cases {
        assert_eq!(database.ask(&sql).await, wanted, "{sql}");
    }
}
