//! Random aggregates of aggregates, which a shuffle cuts in two.

use rand::RngExt;

use super::{Chance, pick, rows::ANY_ORDER};

const KEYS: [&str; 8] = ["id", "id", "zone", "n", "flag", "day", "x", "date_trunc('hour', ts)"];
const INNER: [&str; 9] = [
    "sum(amount)",
    "sum(amount)",
    "sum(n)",
    "count(*)",
    "avg(x)",
    "max(amount)",
    "min(n)",
    "sum(id)",
    "count(DISTINCT id)",
];
const OUTER: [&str; 12] = [
    "count(*)",
    "count(#)",
    "sum(#)",
    "sum(# * 2)",
    "avg(#)",
    "min(#)",
    "max(#)",
    "max(k1::text)",
    "var_samp(#)",
    "stddev_pop(#)",
    "sum(#) FILTER (WHERE # > 1)",
    "count(DISTINCT #)",
];

pub fn draw(chance: &mut Chance) -> String {
    let [k0, k1] = [(); 2].map(|()| pick(chance, &KEYS));
    let [m0, m1] = [(); 2].map(|()| pick(chance, &INNER));
    let having = pick(chance, &["", "", "HAVING count(*) > 1"]);
    let inner = format!("SELECT {k0} k0, {k1} k1, {m0} m0, {m1} m1 FROM t GROUP BY 1, 2 {having}");
    let keys = pick(chance, &["", "k0", "k0", "k1", "k1, k0", "m0 > 0", "sign(m1::float8)"]);
    let mut columns = Vec::from_iter((!keys.is_empty()).then(|| keys.to_owned()));
    for _ in 0..chance.random_range(1..=3) {
        columns.push(pick(chance, &OUTER).replace('#', pick(chance, &["m0", "m1"])));
    }
    let filter = pick(chance, &["", "", "WHERE m0 > 0", "WHERE m1 IS NULL", "WHERE m0 <> m0"]);
    let by = if keys.is_empty() { "" } else { "GROUP BY" };
    format!("SELECT {} FROM ({inner}) g {filter} {by} {keys}{ANY_ORDER}", columns.join(", "))
}
