//! Made-up readings, and what each aggregate of them must be.

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::StandardNormal;
use serde::Deserialize;

#[derive(Clone, Copy)]
pub struct Row {
    pub meter: i32,
    pub wh: i32,
}

impl Row {
    /// The nth row of a run. Its reading is lognormal, around 400.
    pub fn nth(seed: u64, nth: u64) -> Self {
        let mut chance = SmallRng::seed_from_u64(nth ^ seed.rotate_left(32));
        let wh = (6.0 + 0.7 * chance.sample::<f64, _>(StandardNormal)).exp() as i32;
        Self { meter: chance.random_range(1..=40_000_000), wh }
    }
}

/// An aggregate, and how to judge its value for a group.
pub struct Measure {
    pub sql: &'static str,
    is_right: fn(&[Row], Option<f64>) -> bool,
}

fn readings(rows: &[Row]) -> impl Iterator<Item = f64> {
    rows.iter().map(|row| row.wh.into())
}

pub const COUNT: Measure =
    Measure { sql: "count(*)", is_right: |rows, got| got == Some(rows.len() as f64) };
pub const SUM: Measure =
    Measure { sql: "sum(wh)", is_right: |rows, got| got == Some(readings(rows).sum()) };
pub const MIN: Measure =
    Measure { sql: "min(wh)", is_right: |rows, got| got == readings(rows).reduce(f64::min) };
pub const MAX: Measure =
    Measure { sql: "max(wh)", is_right: |rows, got| got == readings(rows).reduce(f64::max) };
pub const VARIANCE: Measure = Measure {
    sql: "var_pop(wh)",
    is_right: |rows, got| {
        let mean = readings(rows).sum::<f64>() / rows.len() as f64;
        let truth = readings(rows).map(|wh| (wh - mean).powi(2)).sum::<f64>() / rows.len() as f64;
        got.is_some_and(|got| (got - truth).abs() <= 1e-9 * truth)
    },
};
pub const DISTINCT: Measure = Measure {
    sql: "approx_count_distinct(meter)",
    is_right: |rows, got| {
        let mut meters: Vec<i32> = rows.iter().map(|row| row.meter).collect();
        meters.sort_unstable();
        meters.dedup();
        got.is_some_and(|got| (got / meters.len() as f64 - 1.0).abs() <= 0.02)
    },
};
pub const MEDIAN: Measure = Measure {
    sql: "approx_quantile(wh, 0.5)",
    is_right: |rows, got| {
        let share = |is_in: &dyn Fn(f64) -> bool| {
            readings(rows).filter(|&wh| is_in(wh)).count() as f64 / rows.len() as f64
        };
        got.is_some_and(|got| share(&|wh| wh < got) <= 0.51 && share(&|wh| wh <= got) >= 0.49)
    },
};

#[derive(Deserialize)]
pub struct Answer<Row> {
    pub rows: Vec<Row>,
}

pub fn sql(key: &str, measures: &[Measure]) -> String {
    let measures: Vec<_> = measures.iter().map(|measure| measure.sql).collect();
    format!("SELECT {key}, {} FROM t GROUP BY 1", measures.join(", "))
}

/// Holds an answer to the groups that it must have, which are in the order of their keys. An
/// estimate may miss its bound for one group in a hundred.
pub fn check(answer: &[u8], measures: &[Measure], groups: &[(i32, Vec<Row>)]) -> Result<()> {
    let mut got = serde_json::from_slice::<Answer<Vec<Option<f64>>>>(answer)?.rows;
    got.sort_by_key(|row| row[0].map(|key| key as i64));
    let keys = groups.iter().map(|(key, _)| Some(f64::from(*key)));
    ensure!(got.iter().map(|row| row[0]).eq(keys), "an answer has the wrong groups");
    for (at, Measure { sql, is_right }) in measures.iter().enumerate() {
        let pairs = got.iter().zip(groups);
        let wrong = pairs.filter(|(got, (_, rows))| !is_right(rows, got[1 + at])).count();
        let allowed = if sql.starts_with("approx") { groups.len().div_ceil(100) } else { 0 };
        ensure!(wrong <= allowed, "{sql} is wrong for {wrong} of {} groups", groups.len());
    }
    Ok(())
}
