//! A rollup that outgrows its memory keeps its newest buckets, and every answer stays right.

use anyhow::{Result, ensure};
use tallyfold_query::Question;

use crate::cluster::{Cluster, Setup, catch_up};

const CRAMPED: Setup = Setup {
    name: "cramped",
    nodes: 1,
    sites: 1,
    tune: |it| it.query.rollups_budget_bytes = 60_000,
};
const METERS: u64 = 100;

pub async fn run() -> Result<()> {
    let cluster = Cluster::start(&CRAMPED).await;
    let view = "CREATE MATERIALIZED VIEW days AS \
                SELECT date_trunc('day', ts), meter, sum(v) FROM t GROUP BY 1, 2";
    cluster
        .ask("CREATE TABLE t (meter INT, v INT, ts TIMESTAMP) WITH (time_column = 'ts')", None)
        .await?;
    cluster.save("t", "untimed", 0, "meter,v,ts\n0,1,").await?;
    let mut days = Vec::new();
    // It is too large both when it is first built and as it grows, and the last batch is late.
    for (seq, day) in (0..).zip((1..=28).chain([2])) {
        let row = |meter| format!("{meter},{day},2026-02-{day:02} 12:00:00\n");
        let csv = format!("meter,v,ts\n{}", String::from_iter((0..METERS).map(row)));
        cluster.save("t", "p", seq, &csv).await?;
        days.push(day);
        if day < 14 && seq < 14 {
            continue;
        } else if day == 14 {
            cluster.ask(view, None).await?;
        }
        catch_up().await;
        let newest = days.iter().copied().max().unwrap_or_default();
        let all = METERS * days.iter().sum::<u64>();
        for (filter, sum, needs_rows) in [
            (format!("ts >= '2026-02-{newest:02}'"), METERS * newest, false),
            ("ts >= '2026-02-01 13:00:00'".into(), all - METERS, true),
            ("true".into(), all + 1, true),
        ] {
            let (sql, before) =
                (format!("SELECT sum(v) FROM t WHERE {filter}"), cluster.read_bytes());
            let reply = cluster.put(Question { cache: false, ..Question::new(&sql) }).await?;
            ensure!(reply.rows[0][0] == sum, "day {day}: {sql} gives {reply:?}");
            ensure!((cluster.read_bytes() > before) == needs_rows, "day {day}: {sql} and the disk");
        }
    }
    Ok(())
}
