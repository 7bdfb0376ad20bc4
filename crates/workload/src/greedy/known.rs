//! Statements that have harmed a node, or that a limit of their own once had to stop.

/// A million bytes.
const LONG: &str = "repeat(repeat('x', 1000), 1000)";
const ROWS: &str = "generate_series(1, 100000) n";

/// Each with its name.
pub fn all() -> Vec<(&'static str, String)> {
    [first_five(), in_planning(), in_finishing(), on_workers(), too_large()].concat()
}

/// Those for which no list of limits sufficed, and so queries were moved into sandboxes.
pub fn first_five() -> Vec<(&'static str, String)> {
    let subqueries = |innermost: &str| nested("(SELECT ", innermost, ")", 18);
    let keys = list(32, |n| format!("repeat(lpad('{n}', 1000), 16)"));
    let cubes = nested(
        "(SELECT x FROM ",
        "generate_series(1, 100) AS s(x)",
        " GROUP BY CUBE(x, x + 1, x + 2, x + 3, x + 4)) c",
        4,
    );
    let series = vec!["SELECT * FROM generate_series(1, 262144)"; 98].join(" UNION ALL ");
    vec![
        (
            "nested scalar subqueries",
            format!(
                "WITH a AS (SELECT {} x), b AS (SELECT {} x) SELECT x FROM b",
                subqueries("1"),
                subqueries("x FROM a")
            ),
        ),
        (
            "a running median",
            "SELECT max(s) FROM (SELECT median(g) OVER (ORDER BY g) s FROM generate_series(1, 40000) g) x".into(),
        ),
        (
            "a rank by wide keys",
            format!("SELECT max(r) FROM (SELECT rank() OVER (ORDER BY {keys}) r FROM generate_series(1, 8192) g) x"),
        ),
        ("nested cubes", format!("SELECT count(*) FROM {cubes}")),
        ("a union of series", format!("SELECT count(*) FROM ({series}) u")),
    ]
}

fn in_planning() -> Vec<(&'static str, String)> {
    let text = format!("'{}'", "x".repeat(100_000));
    let doubling =
        list(60, |n| format!("t{} AS (SELECT * FROM t{n} UNION ALL SELECT * FROM t{n})", n + 1));
    let of_rows = |value: String| format!("SELECT max({value}) FROM t");
    vec![
        ("doubling CTEs", format!("WITH t0 AS (SELECT 1 x), {doubling} SELECT count(*) FROM t60")),
        ("nested calls", of_rows(nested("abs(", "k", ")", 40))),
        ("nested coalesce", of_rows(nested("coalesce(", "k", ", 1)", 14))),
        ("nested nullif", of_rows(nested("nullif(", "k", ", 1)", 13))),
        ("nested CASE", of_rows(nested("abs(CASE WHEN k > 0 THEN ", "k", " END)", 13))),
        ("nested BETWEEN", of_rows(nested("(", "k", " BETWEEN 0 AND 1)::int", 20))),
        (
            "guarded divisions",
            format!("SELECT count(*) FROM t WHERE {}k = 0", "id / id = 1 OR ".repeat(95)),
        ),
        (
            "doubling columns",
            format!("SELECT max(k) FROM {}", nested("(SELECT k % k AS k FROM ", "t", ") s", 20)),
        ),
        ("a chain of operators", of_rows(nested("", "k", " * 1", 200_000))),
        ("a chain of unions", format!("SELECT 1{}", " UNION ALL SELECT 1".repeat(50_000))),
        (
            "a chain of joins",
            format!("SELECT 1 FROM (SELECT 1) s{}", " CROSS JOIN (SELECT 1)".repeat(3000)),
        ),
        (
            "records of records",
            nested("SELECT row(x, x, x, x, x, x, x, x) x FROM (", "SELECT 1 x", ") a", 10),
        ),
        (
            "a key named often",
            format!("SELECT word || {text} FROM t GROUP BY {}", list(1000, |_| "1".into())),
        ),
        (
            "a measure named often",
            format!(
                "SELECT max(word || {text}) a FROM t HAVING 'a' IN ({})",
                list(1000, |_| "a".into())
            ),
        ),
        (
            "a CASE of a long value",
            of_rows(format!("CASE word || {text} {} END", "WHEN 'a' THEN 1 ".repeat(900))),
        ),
        (
            "a column named often",
            format!(
                "SELECT {} FROM (SELECT word || {text} x FROM t) a LIMIT 1",
                list(1000, |_| "x".into())
            ),
        ),
        (
            "a row in a list",
            format!(
                "SELECT count(*) FROM t WHERE ({text}, id) IN ({})",
                list(1000, |_| "('a', 1)".into())
            ),
        ),
        (
            "the catalog's functions",
            format!("SELECT {} FROM pg_class", nested("quote_ident(", "relname", ")", 14)),
        ),
    ]
}

fn in_finishing() -> Vec<(&'static str, String)> {
    let text = format!("'{}'", "x".repeat(100_000));
    let over_rows =
        |value: &str| format!("SELECT max(length(v)) FROM (SELECT {value} v FROM {ROWS}) a");
    vec![
        (
            "a join that filters",
            format!("SELECT count(*) FROM {ROWS}, generate_series(1, 100000) m WHERE n + m < 0"),
        ),
        ("a search without end", "SELECT regexp_count(repeat('a', 3000000), 'a(.*z)?')".into()),
        ("a constant in every row", format!("SELECT {text} FROM {ROWS}")),
        ("a constant in every value", over_rows(&format!("n || {text}"))),
        ("a subquery in every row", over_rows(&format!("(SELECT {LONG})"))),
        (
            "a long format",
            over_rows(&format!("to_char(to_timestamp(n), '\"{}\"')", "x".repeat(100_000))),
        ),
        ("a long default", over_rows(&format!("lag(n::text, 5000, {text}) OVER ()"))),
        ("a long separator", format!("SELECT length(string_agg('a', {text})) FROM {ROWS}")),
        ("a text for each row", over_rows("string_agg(lpad(n::text, 100), ',') OVER ()")),
        ("an array for each row", format!("SELECT array_agg(n) OVER (ORDER BY n) FROM {ROWS}")),
        (
            "a long value, joined",
            format!("SELECT max(x) FROM (SELECT {text} x, 0 k) a JOIN {ROWS} ON k < n"),
        ),
        (
            "a long value, unnested",
            format!("SELECT x, unnest(a) FROM (SELECT {text} x, array_agg(n) a FROM {ROWS}) a"),
        ),
        (
            "a window that keeps its rows",
            format!(
                "SELECT max(c) FROM (SELECT count(*) OVER () c FROM {ROWS}, generate_series(1, 1000) m) a"
            ),
        ),
        ("a row that swells as JSON", "SELECT repeat(chr(1), 20000000)".into()),
        ("a wide answer", format!("SELECT {} FROM {ROWS}", list(1600, |n| format!("n * {n}.5")))),
    ]
}

fn on_workers() -> Vec<(&'static str, String)> {
    let count_where = |condition: &str| format!("SELECT count(*) FROM t WHERE {condition}");
    vec![
        ("a pattern for each row", count_where("word ~ ('(a|b){200}' || id)")),
        ("a slow pattern", count_where("regexp_count(note, 'a(.*z)?') < 0")),
        ("a slow LIKE", count_where(&format!("note LIKE '{}z'", "%a_".repeat(2000)))),
        (
            "many short patterns",
            count_where(&vec![r"note ~* '(.*a?.*b?)*\w\w\w\W\y'"; 150].join(" OR ")),
        ),
        ("a long list", count_where(&format!("id IN ({})", list(30_000, |n| n.to_string())))),
        (
            "a long list of texts",
            count_where(&format!(
                "word IN (SELECT repeat(lpad(n::text, 1000), 5) FROM {ROWS} LIMIT 800)"
            )),
        ),
        (
            "wide keys",
            "SELECT count(*) FROM (SELECT 1 FROM t GROUP BY lpad(id::text, 1000)) g".into(),
        ),
        (
            "many keys",
            format!(
                "SELECT count(*) FROM (SELECT 1 FROM t GROUP BY {}) g",
                list(1000, |n| format!("id + {n}"))
            ),
        ),
        (
            "many sketches",
            format!(
                "SELECT id, {} FROM t GROUP BY 1",
                list(600, |n| format!("approx_quantile(x + {n}, 0.5)"))
            ),
        ),
        (
            "many sets",
            format!("SELECT {} FROM t", list(300, |n| format!("count(DISTINCT id + {n})"))),
        ),
        (
            "wide rows",
            format!("SELECT {} FROM t LIMIT 200000", list(300, |n| format!("note || '{n}'"))),
        ),
        (
            "wide rows in order",
            format!(
                "SELECT {} FROM t ORDER BY x OFFSET 1000000",
                list(300, |n| format!("note || '{n}'"))
            ),
        ),
        (
            "a running median of rows",
            "SELECT max(m) FROM (SELECT median(x) OVER (PARTITION BY k ORDER BY id) m FROM t) w"
                .into(),
        ),
        (
            "many orders of rows",
            format!(
                "SELECT {} FROM t OFFSET 1000000",
                list(60, |n| format!("lag(note) OVER (ORDER BY x * {n})"))
            ),
        ),
    ]
}

/// Those that need more memory than a node has, however long they are given.
pub fn too_large() -> Vec<(&'static str, String)> {
    vec![
        ("a gigabyte", format!("SELECT length(repeat({LONG}, 1000))")),
        ("a gigabyte in VALUES", format!("VALUES (repeat({LONG}, 1000))")),
        ("many long values", format!("SELECT {}", list(100, |n| format!("{LONG} || '{n}'")))),
        ("a long series", "SELECT count(*) FROM generate_series(1, 1000000000)".into()),
        ("a long value for each row", "SELECT max(repeat(repeat(word, 1000), 1000)) FROM t".into()),
        ("a long constant in a list", format!("SELECT count(*) FROM t WHERE word IN (repeat({LONG}, 1000), 'a')")),
        ("long keys", "SELECT count(*) FROM t GROUP BY replace(repeat(lpad(word, 1000), 10), ' ', repeat(word, 100))".into()),
    ]
}

pub(super) fn nested(open: &str, innermost: &str, close: &str, times: usize) -> String {
    format!("{}{innermost}{}", open.repeat(times), close.repeat(times))
}

pub(super) fn list(count: usize, item: impl FnMut(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(", ")
}
