//! Random views and queries, in SQL that PostgreSQL reads too. None should fail on any rows.
//!
//! Most queries are bred from a view: some of its keys or coarser ones, its aggregates or their
//! relatives, filters on its keys. Now and then one part is drawn afresh, so that it nearly fits.

use std::fmt;

use rand::{RngExt, seq::SliceRandom};

use super::{Chance, Table, pick};

/// Each key, with tests that look at nothing else.
pub(super) const KEYS: &[(&str, &[&str])] = &[
    ("zone", &["zone = 'a'", "zone IN ('b', '', 'é')", "zone NOT IN ('a', 'B')", "zone IS NULL"]),
    ("zone", &["zone > 'a'", "zone LIKE 'a%'", "(zone = 'b' OR zone IS NULL)", "zone <> ''"]),
    ("n", &["n = -3", "n IN (-2, 0, NULL)", "n BETWEEN -2 AND 4", "n < 0.5", "n = -3.0"]),
    ("flag", &["flag", "NOT flag", "flag = true", "flag IS NOT TRUE"]),
    ("id", &["id = 0", "id IN (1, 2, 9223372036854775807)", "id > 2"]),
    ("day", &["day IS NOT NULL", "extract(dow FROM day) IN (3, 4)"]),
    ("id % 4", &["id % 4 = 1", "id % 4 IS DISTINCT FROM 0"]),
    ("n / 3", &["n / 3 = 0"]),
    ("length(zone)", &["length(zone) = 1"]),
    ("coalesce(zone, '?') || n", &["coalesce(zone, '?') || n < 'b'"]),
    ("amount > 0", &["amount > 0", "(amount > 0) IS NULL"]),
    ("amount", &["amount = 0", "amount IN (1, 0.001, 0.02)", "amount >= -0.5"]),
    ("x", &["x = 0", "x > 1e9", "x < 'NaN'", "x IN (0.5, -1, 'Infinity')"]),
    ("CASE WHEN x < 0 THEN 'low' WHEN x < 1 THEN 'mid' END", &["x IS NOT NULL"]),
];

/// Roughly from fine to coarse.
pub(super) const BUCKETS: &[&str] = &[
    "@",
    "date_trunc('minute', @)",
    "date_bin('15 minutes', @, TIMESTAMP '2001-01-01')",
    "date_bin('30 minutes', @, TIMESTAMP '1960-01-01 00:10:00')",
    "floor(extract(epoch FROM @) / 1800) * 1800",
    "date_trunc('hour', @)",
    "date_trunc('hour', @)",
    "date_bin('1 hour', @, TIMESTAMP '1960-01-01 00:10:00')",
    "extract(hour FROM @)",
    "date_bin('90 minutes', @, TIMESTAMP '1960-01-01')",
    "date_trunc('hour', @ + INTERVAL '20 minutes')",
    "floor(extract(epoch FROM @) / 7200) * 7200",
    "date_trunc('hour', @) + INTERVAL '1 day'",
    "to_timestamp(floor(extract(epoch FROM @::timestamp) / 7200) * 7200)",
    "date_trunc('day', @ AT TIME ZONE 'Europe/Zurich') AT TIME ZONE 'Europe/Zurich'",
    "date_trunc('day', @, 'America/Havana')",
    "date_trunc('day', @)",
    "@::date",
    "extract(dow FROM @)",
    "date_trunc('week', @)",
    "date_trunc('month', @)",
    "extract(year FROM @)",
];

pub(super) const NUMBERS: &[&str] = &[
    "n",
    "id",
    "amount",
    "amount",
    "x",
    "x",
    "n * n - 7",
    "amount * n",
    "abs(amount) + 0.25",
    "x * 0.1 + n",
    "-x",
    "round(amount, 1)",
    "nullif(n, 0)",
    "CASE WHEN flag THEN x ELSE n END",
];
pub(super) const OTHERS: &[&str] = &["zone", "day", "ts", "zone || id"];

/// Aggregates of `@`, by the state that they share, and whether they take numbers only.
const FAMILIES: &[(&[&str], bool)] = &[
    (&["count(*)"], false),
    (&["count(@)"], false),
    (&["sum(@)", "avg(@)", "count(@)"], true),
    (&["var_samp(@)", "var_pop(@)", "stddev_samp(@)", "stddev_pop(@)", "avg(@)", "sum(@)"], true),
    (&["min(@)", "max(@)"], false),
    (&["count(DISTINCT @)"], false),
    (&["percentile_disc(#) WITHIN GROUP (ORDER BY @)"], false),
    (&["approx_count_distinct(@)"], false),
    (&["approx_quantile(@, #)"], true),
    (&["approx_top_k(@, 1)", "approx_top_k(@, 5)"], true),
];

#[derive(Clone)]
struct Measure {
    family: &'static [&'static str],
    argument: &'static str,
    filter: String,
}

impl Measure {
    fn draw(chance: &mut Chance, table: &Table) -> Self {
        let (family, needs_numbers) = pick(chance, FAMILIES);
        let among = if needs_numbers || chance.random_bool(0.6) { NUMBERS } else { OTHERS };
        let filter = format!(" FILTER (WHERE {})", any_test(chance, table));
        let filter = if chance.random_ratio(1, 6) { filter } else { String::new() };
        Self { family, argument: pick(chance, among), filter }
    }

    fn spell(&self, chance: &mut Chance) -> String {
        let fraction = pick(chance, &["0", "0.25", "0.5", "0.875", "0.99", "1"]);
        pick(chance, self.family).replace('@', self.argument).replace('#', fraction) + &self.filter
    }
}

/// A `SELECT keys, aggregates FROM t WHERE tests GROUP BY keys`. Its columns are `c0`, `c1`, …
#[derive(Default)]
pub struct Shape {
    plain_keys: Vec<(&'static str, &'static [&'static str])>,
    /// A time column, and a position in [`BUCKETS`].
    bucket: Option<(&'static str, usize)>,
    measures: Vec<Measure>,
    aggregates: Vec<String>,
    tests: Vec<String>,
}

impl Shape {
    pub fn view(chance: &mut Chance, table: &Table) -> Self {
        let bucket =
            (pick(chance, &["ts", "ts", "ts", "seen"]), chance.random_range(0..BUCKETS.len()));
        let measures: Vec<_> = (0..5).map(|_| Measure::draw(chance, table)).collect();
        Self {
            plain_keys: (0..chance.random_range(0..3)).map(|_| pick(chance, KEYS)).collect(),
            bucket: chance.random_bool(0.8).then_some(bucket),
            aggregates: measures.iter().map(|measure| measure.spell(chance)).collect(),
            measures,
            tests: chance.random_ratio(1, 4).then(|| any_test(chance, table)).into_iter().collect(),
        }
    }

    fn offspring(&self, chance: &mut Chance, table: &Table) -> Self {
        let mut child = Self { tests: self.tests.clone(), ..Self::default() };
        for key in &self.plain_keys {
            child.plain_keys.extend(chance.random_bool(0.6).then_some(*key));
            child.tests.extend(chance.random_bool(0.3).then(|| pick(chance, key.1).into()));
        }
        if let Some((column, finest)) = self.bucket {
            let coarser = chance.random_range(finest..BUCKETS.len());
            child.bucket = pick(chance, &[None, Some((column, finest)), Some((column, coarser))]);
            child.tests.extend(chance.random_bool(0.6).then(|| window(chance, table, column)));
        }
        let count = chance.random_range(1..4);
        child.measures = (0..count).map(|_| pick(chance, &self.measures)).collect();
        match chance.random_range(0..20) {
            0 => child.tests.clear(),
            1 => child.tests.push(any_test(chance, table)),
            2 => child.plain_keys.push(pick(chance, KEYS)),
            3 => child.bucket = Some(("ts", chance.random_range(0..BUCKETS.len()))),
            4 => child.measures[0].filter = format!(" FILTER (WHERE {})", any_test(chance, table)),
            _ => {}
        }
        child.tests.shuffle(chance);
        child.aggregates = child.measures.iter().map(|measure| measure.spell(chance)).collect();
        child
    }

    fn keys(&self) -> Vec<String> {
        let bucket = self.bucket.map(|(column, at)| BUCKETS[at].replace('@', column));
        self.plain_keys.iter().map(|(key, _)| key.to_string()).chain(bucket).collect()
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let keys = self.keys();
        let columns = keys.iter().chain(&self.aggregates).enumerate();
        write!(f, "SELECT {} FROM t", list(columns.map(|(at, it)| format!("{it} AS c{at}"))))?;
        if !self.tests.is_empty() {
            write!(f, " WHERE {}", self.tests.join(" AND "))?;
        }
        if !keys.is_empty() {
            write!(f, " GROUP BY {}", list((1..=keys.len()).map(|at| at.to_string())))?;
        }
        Ok(())
    }
}

pub fn draw(chance: &mut Chance, table: &Table, views: &[Shape]) -> String {
    if chance.random_ratio(1, 12) {
        let columns = [pick(chance, KEYS).0, pick(chance, NUMBERS), pick(chance, OTHERS)];
        let [a, b, c] = columns;
        let (test, order) = (any_test(chance, table), order_by(chance, 0..3));
        return format!(
            "SELECT {a} AS c0, {b} AS c1, {c} AS c2 FROM t WHERE {test}{order}{}",
            limit(chance)
        );
    }
    let stranger = Shape::view(chance, table);
    let parent = views.get(chance.random_range(0..=views.len())).unwrap_or(&stranger);
    let shape = parent.offspring(chance, table);
    let (keys, first) = (0..shape.keys().len(), &shape.aggregates[0]);
    let (by_keys, at) = (order_by(chance, keys.clone()), keys.end);
    // What an estimate picks or feeds has no one true value.
    match chance.random_range(0..if first.starts_with("approx") { 3 } else { 9 }) {
        0 => shape.to_string(),
        1 => format!("{shape}{by_keys}"),
        2 => format!(
            "{shape} HAVING count(*) > {}{by_keys}{}",
            chance.random_range(0..4),
            limit(chance)
        ),
        3 | 4 => {
            format!("{shape}{}{}", order_by(chance, [at].into_iter().chain(keys)), limit(chance))
        }
        5 => format!("{shape} HAVING {first} IS NOT NULL{by_keys}"),
        6 => format!(
            "WITH g AS ({shape}) SELECT *, rank() OVER (ORDER BY g.c{at} DESC), lag(c{at}) OVER w, \
             max(c{at}) OVER w FROM g WINDOW w AS ({by_keys}){by_keys}"
        ),
        7 => format!("SELECT count(*), count(DISTINCT c{at}), min(c{at}) FROM ({shape}) g"),
        _ => {
            format!("WITH g AS ({shape}) SELECT * FROM g WHERE c{at} < (SELECT max(c{at}) FROM g)")
        }
    }
}

pub(super) fn any_test(chance: &mut Chance, table: &Table) -> String {
    match chance.random_range(0..10) {
        0 => format!("({} OR {})", any_test(chance, table), any_test(chance, table)),
        1 => format!("NOT ({})", any_test(chance, table)),
        2 => window(chance, table, "ts"),
        3 => window(chance, table, "day"),
        _ => {
            let (_, tests) = pick(chance, KEYS);
            pick(chance, tests).into()
        }
    }
}

fn window(chance: &mut Chance, table: &Table, column: &str) -> String {
    let mut ends = [table.time(chance), table.time(chance)];
    ends.sort();
    let [from, to] = ends.map(|end| match chance.random_range(0..6) {
        0 => format!("DATE '{}'", &end[..10]),
        1 => format!("(TIMESTAMP '{end}' AT TIME ZONE 'Europe/Zurich')"),
        2 => format!("TIMESTAMPTZ '{end}+01'"),
        _ => format!("TIMESTAMP '{end}'"),
    });
    let rounded =
        ["date_trunc('hour', @::timestamp)", "date_trunc('day', @::timestamp)", "@::date"];
    let time = if chance.random_bool(0.7) { "@" } else { pick(chance, &rounded) };
    let time = time.replace('@', column);
    match chance.random_range(0..8) {
        0 => format!("{time} BETWEEN {from} AND {to}"),
        1 => format!("{time} > {from} AND {to} >= {time}"),
        2 | 3 => format!("{time} {} {from}", pick(chance, &["<", "<=", "=", "<>", ">=", ">"])),
        4 => format!("({time} < {from} OR {time} IS NULL)"),
        _ => format!("{time} >= {from} AND {time} < {to}"),
    }
}

pub(super) fn order_by(chance: &mut Chance, columns: impl Iterator<Item = usize>) -> String {
    let ways = ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
    let columns = list(columns.map(|at| format!("c{at}{}", pick(chance, &ways))));
    if columns.is_empty() { columns } else { format!(" ORDER BY {columns}") }
}

pub(super) fn limit(chance: &mut Chance) -> &'static str {
    pick(chance, &[" LIMIT 1", " LIMIT 7", " LIMIT 5 OFFSET 2", " LIMIT 1000"])
}

fn list(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}
