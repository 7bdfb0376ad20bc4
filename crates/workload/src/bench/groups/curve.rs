//! The bytes of a `GROUP BY`, from one group to one a row, under each rule for sending rows.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::json;

use super::rig::Rig;
use super::rows::{self, COUNT, DISTINCT, MAX, MEDIAN, MIN, Measure, Row, SUM, VARIANCE};
use super::{Args, Line, rounded};

pub const HEADER: &[&str] = &[
    "aggregates",
    "groups",
    "always states",
    "always rows",
    "rows above 0.8",
    "measured",
    "0.8 / better",
    "measured / better",
];

const RULES: [&str; 4] = ["never", "always", "ratio", "measured"];
const MIXES: [(&str, &[Measure]); 3] = [
    ("sum", &[SUM]),
    ("sum, min, max, variance, median", &[SUM, MIN, MAX, VARIANCE, MEDIAN]),
    ("count, sum, variance, distinct, median", &[COUNT, SUM, VARIANCE, DISTINCT, MEDIAN]),
];
/// Each key column, and how many values it is drawn from for each 1,000 rows. In the last, which
/// has no number, 35% of the rows have one key and the others nearly one each.
const KEYS: [(&str, Option<u64>); 9] = [
    ("k0", Some(0)),
    ("k1", Some(1)),
    ("k2", Some(10)),
    ("k3", Some(40)),
    ("k4", Some(100)),
    ("k5", Some(300)),
    ("k6", Some(1000)),
    ("k7", Some(40_000)),
    ("skewed", None),
];
const BATCH_ROWS: u64 = 10_000;

pub async fn run(args: &Args) -> Result<Vec<Line>> {
    let batches = 60_u64.div_ceil(args.shrink);
    let count = batches * BATCH_ROWS;
    let key = |per_1000: Option<u64>, nth: u64| {
        let drawn = Row::nth(!args.seed, nth).meter;
        match per_1000 {
            Some(per_1000) => drawn % (count * per_1000 / 1000).max(1) as i32,
            None if nth % 20 < 7 => 0,
            None => drawn,
        }
    };
    let names: Vec<_> = KEYS.iter().map(|(name, _)| *name).chain(["meter", "wh"]).collect();
    let batch = |producer: u64, _| {
        let rows = || producer * BATCH_ROWS..(producer + 1) * BATCH_ROWS;
        let keys = KEYS.map(|(_, per_1000)| rows().map(|nth| key(per_1000, nth)).collect());
        let (meters, wh) =
            rows().map(|nth| Row::nth(args.seed, nth)).map(|it| (it.meter, it.wh)).unzip();
        keys.into_iter().chain([meters, wh]).collect()
    };
    let mut rig = Rig::start(args, 9, 3, &[])?;
    rig.load(("t", &names, "scattered"), (batches, 1), batch).await?;

    let mut points: BTreeMap<(usize, usize), (usize, Vec<u64>)> = BTreeMap::new();
    for rule in RULES {
        rig.restart(rule).await?;
        for (nth_key, (name, per_1000)) in KEYS.into_iter().enumerate() {
            let mut groups: BTreeMap<i32, Vec<Row>> = BTreeMap::new();
            for nth in 0..count {
                groups.entry(key(per_1000, nth)).or_default().push(Row::nth(args.seed, nth));
            }
            let groups: Vec<_> = groups.into_iter().collect();
            for (nth_mix, (_, measures)) in MIXES.into_iter().enumerate() {
                let (answer, cost) = rig.measure(&rows::sql(name, measures)).await?;
                rows::check(&answer, measures, &groups)?;
                let point = points.entry((nth_mix, nth_key)).or_insert((groups.len(), Vec::new()));
                point.1.push(cost.bytes);
            }
        }
    }
    let line = |((mix, key), (groups, bytes)): ((usize, usize), (usize, Vec<u64>))| {
        let groups = KEYS[key].1.map_or(json!(format!("{groups}, skewed")), |_| json!(groups));
        let better = bytes[0].min(bytes[1]).max(1) as f64;
        let ratios = bytes[2..].iter().map(|&bytes| rounded(bytes as f64 / better));
        let bytes = bytes.iter().map(|&bytes| json!(bytes));
        [json!(MIXES[mix].0), groups].into_iter().chain(bytes).chain(ratios).collect()
    };
    Ok(points.into_iter().map(line).collect())
}
