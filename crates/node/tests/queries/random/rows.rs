//! Random queries whose rows are streamed: plain rows, the first rows of each key, and windows.
//!
//! Wherever SQL would leave the answer open among rows that tie, the order goes on through every column.

use rand::RngExt;

use super::{
    Chance, Table, pick,
    query::{any_test, limit, order_by},
};

/// Ends a query whose rows may come in any order.
pub const ANY_ORDER: &str = " /* in any order */";

const KEYS: &[&str] =
    &["id", "id", "zone", "zone", "n", "zone, id", "flag, n", "day", "id % 4", "x"];
const ORDERS: &[&str] =
    &["ts", "ts DESC", "amount DESC NULLS LAST", "x", "n DESC, zone", "day NULLS FIRST", "flag"];
const EVERY_COLUMN: &str = "seen, ts, id, zone, n, flag, amount, x, day";
const VALUES: &[&str] = &["id", "zone", "amount", "x", "ts", "day", "n * n - 7", "zone || id"];
const NUMBERS: &[&str] = &["n", "amount", "x", "id % 100", "CASE WHEN flag THEN n END"];

/// Functions of `@` whose results depend on the order of rows that tie, and their frames.
const BY_POSITION: &[(&str, &str)] = &[
    ("row_number()", ""),
    ("ntile(3)", ""),
    ("lag(@)", ""),
    ("lag(@, 2, 0)", ""),
    ("lead(@)", ""),
    ("first_value(@)", "ROWS 2 PRECEDING"),
    ("nth_value(@, 2)", ""),
    ("last_value(@)", "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"),
    ("sum(@)", "ROWS UNBOUNDED PRECEDING"),
    ("sum(@) FILTER (WHERE flag)", "ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING"),
    ("max(@)", "ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING"),
    ("count(@)", "ROWS BETWEEN 2 FOLLOWING AND 5 FOLLOWING"),
    ("var_pop(@)", "ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING"),
];
/// Those that give the same to all rows that tie.
const BY_VALUE: &[(&str, &str)] = &[
    ("rank()", ""),
    ("dense_rank()", ""),
    ("cume_dist()", ""),
    ("count(*)", ""),
    ("sum(@)", ""),
    ("min(@)", ""),
    ("avg(@)", "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"),
    ("count(@)", "GROUPS BETWEEN CURRENT ROW AND CURRENT ROW"),
];

pub fn draw(chance: &mut Chance, table: &Table) -> String {
    let from = match chance.random_bool(0.5) {
        true => format!("FROM t WHERE {}", any_test(chance, table)),
        false => "FROM t".into(),
    };
    let key = pick(chance, KEYS);
    let first_key = key.split(',').next().expect("a key is not empty");
    let value = pick(chance, VALUES);
    let order = pick(chance, ORDERS);
    let rows = match chance.random_range(0..10) {
        0 => format!("SELECT {first_key} AS c0, {value} AS c1, amount AS c2 {from}"),
        1 => {
            let last =
                format!("SELECT DISTINCT ON ({key}) {first_key} AS k, {value} AS v, n {from}");
            format!(
                "SELECT k AS c0, v AS c1, n AS c2 FROM ({last} ORDER BY {key}, {order}, {EVERY_COLUMN}) l"
            )
        }
        2 | 3 => {
            let rank = match pick(chance, &["row_number", "rank", "dense_rank"]) {
                "row_number" => format!(
                    "row_number() OVER (PARTITION BY {key} ORDER BY {order}, {EVERY_COLUMN})"
                ),
                name => format!("{name}() OVER (PARTITION BY {key} ORDER BY {order})"),
            };
            let bound = pick(
                chance,
                &["= 1", "<= 2", "< 4", "= 2", "<= 3 AND r > 1", "<= 100", "< 3 AND k IS NOT NULL"],
            );
            let ranked = format!("SELECT {first_key} AS k, {value} AS v, {rank} AS r {from}");
            format!("SELECT k AS c0, v AS c1, r AS c2 FROM ({ranked}) w WHERE r {bound}")
        }
        _ => windowed(chance, table, &from, key, first_key),
    };
    match chance.random_range(0..4) {
        0 => format!("{rows}{ANY_ORDER}"),
        1 => format!("{rows}{}{}", order_by(chance, 0..3), limit(chance)),
        _ => format!("{rows}{}", order_by(chance, 0..3)),
    }
}

/// Two window functions, whose results may be filtered, aggregated, or given to a third.
fn windowed(chance: &mut Chance, table: &Table, from: &str, key: &str, first_key: &str) -> String {
    let other_key = if chance.random_ratio(1, 4) { pick(chance, KEYS) } else { key };
    let one = call(chance, key);
    let other = call(chance, other_key);
    let all = format!("(SELECT *, {first_key} AS k, {one} AS a, {other} AS b {from}) w");
    let test = match chance.random_range(0..4) {
        0 => any_test(chance, table),
        1 => "true".into(),
        _ => pick(chance, &["a > b", "a IS NULL OR a <> 1", "k IS NOT NULL AND b < 2"]).into(),
    };
    match chance.random_range(0..7) {
        0 => format!(
            "SELECT count(*) AS c0, max(a) AS c1, count(DISTINCT b) AS c2 FROM {all} WHERE {test}"
        ),
        1 => format!(
            "SELECT k AS c0, count(a) AS c1, min(b) AS c2 FROM {all} WHERE {test} GROUP BY k"
        ),
        2 => format!(
            "SELECT flag AS c0, avg(n) AS c1, max(b) AS c2 FROM {all} WHERE {test} GROUP BY 1"
        ),
        3 => format!(
            "SELECT k AS c0, a AS c1, rank() OVER (PARTITION BY k ORDER BY b) AS c2 FROM {all} WHERE {test}"
        ),
        _ => format!("SELECT k AS c0, a AS c1, b AS c2 FROM {all} WHERE {test}"),
    }
}

fn call(chance: &mut Chance, key: &str) -> String {
    let order = pick(chance, ORDERS);
    let (function, window) = match chance.random_range(0..10) {
        0 => ("count(*)", "ORDER BY ts RANGE BETWEEN '1 hour' PRECEDING AND CURRENT ROW".into()),
        1 => ("max(@)", String::new()),
        2..5 => {
            let (function, frame) = pick(chance, BY_VALUE);
            (function, format!("ORDER BY {order} {frame}"))
        }
        _ => {
            let (function, frame) = pick(chance, BY_POSITION);
            (function, format!("ORDER BY {order}, {EVERY_COLUMN} {frame}"))
        }
    };
    let function = function.replace('@', pick(chance, NUMBERS));
    let partition =
        if chance.random_ratio(1, 12) { String::new() } else { format!("PARTITION BY {key} ") };
    format!("{function} OVER ({partition}{window})")
}
