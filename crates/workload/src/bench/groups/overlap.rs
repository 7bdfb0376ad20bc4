//! Every worker holds every group, which is where sketches are largest and one merger would drown.

use anyhow::Result;
use serde_json::json;

use super::rig::Rig;
use super::rows::{self, DISTINCT, MEDIAN, Row};
use super::{Args, Line, rounded};

pub const HEADER: &[&str] =
    &["rule", "rows", "bytes", "most into a node", "as % of bytes", "answer's JSON", "seconds"];

const GROUPS: u64 = 50_000;
/// Each has a row of every group.
const BATCHES_A_WORKER: u64 = 2;

pub async fn run(args: &Args) -> Result<Vec<Line>> {
    // In one site, so that there are as many partitions as workers.
    let mut rig = Rig::start(args, 600_usize.div_ceil(args.shrink as usize), 1, &["cores=2"])?;
    let batches = rig.node_count() as u64 * BATCHES_A_WORKER;
    let row = |batch: u64, group: u64| Row::nth(args.seed, batch * GROUPS + group);
    let batch = |_, seq: u64| {
        let rows = (0..GROUPS).map(|group| row(seq, group));
        let (meters, wh) = rows.map(|row| (row.meter, row.wh)).unzip();
        vec![(0..GROUPS as i32).collect(), meters, wh]
    };
    rig.load(("t", &["feeder", "meter", "wh"], "scattered"), (1, batches), batch).await?;

    let group = |group| (group as i32, (0..batches).map(|batch| row(batch, group)).collect());
    let groups: Vec<_> = (0..GROUPS).map(group).collect();
    let (measures, mut lines) = ([DISTINCT, MEDIAN], Vec::new());
    for rule in ["measured", "never", "always"] {
        rig.restart(rule).await?;
        let (answer, cost) = rig.measure(&rows::sql("feeder", &measures)).await?;
        rows::check(&answer, &measures, &groups)?;
        lines.push(vec![
            json!(rule),
            json!(batches * GROUPS),
            json!(cost.bytes),
            json!(cost.most_received_bytes),
            rounded(100.0 * cost.most_received_bytes as f64 / cost.bytes as f64),
            json!(answer.len()),
            rounded(cost.seconds),
        ]);
    }
    Ok(lines)
}
