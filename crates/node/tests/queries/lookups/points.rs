//! A point query gives what a scan does, and leaves a long history to one.

use anyhow::{Result, ensure};
use tallyfold_query::QueryRequest;

use super::{calls, filled, id, look_up_most, sum_of, value};

/// Each query is also asked with a test that names no key, and so is planned as a scan.
pub async fn agree(key: &str) -> Result<()> {
    let cluster = filled(key).await?;
    look_up_most(&cluster).await?;
    cluster.ask("ALTER TABLE r ADD COLUMN note TEXT", None).await?;
    for round in 1..4 {
        let row = |it: u64| {
            let (wh, note) = ((it * 7 + round) % 13, ["a", "b", ""][it as usize % 3]);
            format!(
                "{},2027-01-02 {:02}:{}0,{wh},{note}\n",
                id(it % 5),
                it / 20 * round,
                it / 5 % 4
            )
        };
        let rows = String::from_iter((0..120).map(row));
        cluster.save("r", "p0", round, &format!("meter,ts,wh,note\n{rows}")).await?;
    }
    cluster.ask("DELETE FROM r WHERE ts = '2027-01-02 02:10'", None).await?;
    for sql in [
        "SELECT date_trunc('hour', ts), count(*), sum(wh), avg(wh) FROM r WHERE ? GROUP BY 1",
        "SELECT count(DISTINCT note), min(note), median(wh), var_samp(wh) FROM r WHERE ?",
        "SELECT note, sum(wh) FROM r WHERE ? GROUP BY 1 HAVING count(*) > 2 ORDER BY 2, 1 LIMIT 2",
        "SELECT sum(100 / wh) FROM r WHERE ? AND wh > 0 AND note IN ('a', 'c')",
        "SELECT ts, wh * 2, note FROM r WHERE ? AND ts >= '2027-01-02 03:10' ORDER BY note DESC",
        "SELECT ts, wh FROM r WHERE ? ORDER BY ts DESC LIMIT 3 OFFSET 1",
        "SELECT 1 FROM r WHERE ? AND note = 'b'",
        "SELECT note || '!', lag(wh) OVER (ORDER BY ts, wh) FROM r WHERE ? ORDER BY 1, 2",
    ] {
        for test in [format!("= {}", id(3)), format!("IN ({}, {})", id(1), id(4)), "= 7".into()] {
            let ask = async |column| {
                cluster
                    .put_at(0, QueryRequest::new(sql.replace('?', &format!("{column} {test}"))))
                    .await
            };
            let (found, scanned) = (ask("meter").await?.rows, ask("abs(meter)").await?.rows);
            ensure!(found == scanned, "{sql} for {test}: {found:?}, not {scanned:?}");
        }
    }
    Ok(())
}

pub async fn declined() -> Result<()> {
    let cluster = filled(", PRIMARY KEY (meter, ts)").await?;
    look_up_most(&cluster).await?;
    let row = |it| {
        format!("{},2027-01-02 {:02}:{:02}:{:02},1\n", id(0), it / 3600, it / 60 % 60, it % 60)
    };
    let rows = String::from_iter((0..40_000).map(row));
    cluster.save("r", "p0", 1, &format!("meter,ts,wh\n{rows}")).await?;
    let uncached = || QueryRequest { cache: false, ..sum_of(0) };
    ensure!(calls(&cluster, uncached()).await? == 2, "a point query, and then a fold");
    for _ in 0..5 {
        ensure!(value(&cluster, uncached()).await? == "40000");
    }
    ensure!(calls(&cluster, uncached()).await? == 1, "the gateway has stopped trying");
    Ok(())
}
