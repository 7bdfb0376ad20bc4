//! A group for each of 40 million meters, on nodes that could not hold a tenth of them.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::rig::Rig;
use super::rows::{Answer, Row};
use super::{Args, Line, rounded};

pub const HEADER: &[&str] = &[
    "placement",
    "question",
    "rows",
    "bytes",
    "most into a node",
    "seconds",
    "peak MiB",
    "small query's p99 ms",
];

const METERS_EACH: u64 = 20_000;
const READINGS: u64 = 3;
/// A prime, by which a producer's meters get ids from all over the range.
const STRIDE: u64 = 2_654_435_761;
const HEAVY_WH: i64 = 6000;

pub async fn run(args: &Args) -> Result<Vec<Line>> {
    let producers = 2000_u64.div_ceil(args.shrink);
    let meters = producers * METERS_EACH;
    let wh = |meter: u64, round: u64| Row::nth(args.seed, meter * READINGS + round).wh;
    let total = |meter| (meter as i32, (0..READINGS).map(|it| i64::from(wh(meter, it))).sum());
    let all: Vec<(i32, i64)> = (1..=meters).into_par_iter().map(total).collect();
    let heavy: Vec<_> = all.iter().copied().filter(|&(_, total)| total > HEAVY_WH).collect();
    let mut top = all.clone();
    top.par_sort_unstable_by_key(|&(meter, total)| (Reverse(total), meter));
    top.truncate(100);
    top.sort_unstable();
    let having = format!("HAVING sum(wh) > {HEAVY_WH}");
    let queries = [
        ("top 100", "ORDER BY 2 DESC, 1 LIMIT 100", top),
        ("HAVING", &having, heavy),
        ("all", "", all),
    ];

    let mut lines = Vec::new();
    for placement in ["packed", "scattered"] {
        let mut rig = Rig::start(args, 24, 3, &["memory_bytes=536870912"])?;
        let batch = |producer: u64, round: u64| {
            let ids =
                (0..METERS_EACH).map(|nth| (producer * METERS_EACH + nth) * STRIDE % meters + 1);
            let (ids, readings) = ids.map(|id| (id as i32, wh(id, round))).unzip();
            vec![ids, readings]
        };
        rig.load(("t", &["meter", "wh"], placement), (producers, READINGS), batch).await?;
        rig.load(("small", &["wh"], "scattered"), (50, 1), |_, _| vec![vec![1; 100]]).await?;
        for (name, cut, expected) in &queries {
            let sql = format!("SELECT meter, sum(wh) FROM t GROUP BY 1 {cut}");
            let mut waits = Vec::new();
            let (answer, cost) = tokio::select! {
                measured = rig.measure(&sql) => measured?,
                failed = keep_querying(&rig, &mut waits) => return failed,
            };
            let mut got = serde_json::from_slice::<Answer<(i32, i64)>>(&answer)?.rows;
            got.par_sort_unstable();
            ensure!(got == *expected, "wrong rows for {sql}");
            waits.sort_unstable();
            lines.push(vec![
                json!(placement),
                json!(name),
                json!(got.len()),
                json!(cost.bytes),
                json!(cost.most_received_bytes),
                rounded(cost.seconds),
                json!(rig.peak_memory_mib()?),
                json!(waits.get(waits.len() * 99 / 100).map(Duration::as_millis)),
            ]);
        }
    }
    Ok(lines)
}

/// A dashboard on every partition, ten times a second. Its bytes are counted with the query's.
async fn keep_querying(rig: &Rig, waits: &mut Vec<Duration>) -> Result<Vec<Line>> {
    loop {
        sleep(Duration::from_millis(100)).await;
        let began = Instant::now();
        rig.ask("SELECT sum(wh) FROM small").await?;
        waits.push(began.elapsed());
    }
}
