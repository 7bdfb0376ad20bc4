//! Half the meters move to another partition, as they do when workers are added. Later windows must
//! be cheap again, and right whatever arrives late or however far back they reach.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures::FutureExt;
use tallyfold_ingest::Format;
use tallyfold_model::BatchId;
use tallyfold_query::QueryRequest;

use crate::{
    Story,
    cluster::{Cluster, Setup, catch_up, text},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_window_after_a_move_is_cheap_and_right", || after_a_move("").boxed_local()),
    ("so_is_one_after_a_hand_over", || after_a_move(", PRIMARY KEY (meter, ts)").boxed_local()),
];

const TWO_PARTITIONS: Setup = Setup { name: "moves", nodes: 6, sites: 3, tune: |_| {} };

fn time(minute: u64) -> String {
    format!("2026-12-30 {:02}:{:02}:00", minute / 60, minute % 60)
}

struct Meters {
    cluster: Cluster,
    /// The value of each meter at each minute.
    sent: BTreeMap<(u64, u64), u64>,
    requests: u64,
}

impl Meters {
    async fn send(
        &mut self,
        producer: &str,
        meters: impl Iterator<Item = u64>,
        minute: u64,
    ) -> Result<()> {
        self.requests += 1;
        let mut csv = String::from("meter,ts,wh\n");
        for meter in meters.map(|nth| nth * nth * 7 % 1_000_003) {
            let wh = (meter + self.requests * 104_729).pow(2) % 100_003;
            csv += &format!("{meter},{},{wh}\n", time(minute));
            self.sent.insert((meter, minute), wh);
        }
        let batch = BatchId { producer: producer.into(), seq: self.requests };
        self.cluster.intake(0).save("t", batch, Format::Csv, csv.into()).await?;
        Ok(())
    }

    /// Each of two producers has some meters for good, and some that they swap.
    async fn send_all(&mut self, hour: u64, are_swapped: bool) -> Result<()> {
        let (a, b) = if are_swapped { (4000..5000, 2000..3000) } else { (2000..3000, 4000..5000) };
        self.send("a", (0..1000).chain(a), 60 * hour).await?;
        self.send("b", (1000..2000).chain(b), 60 * hour).await?;
        // Keys are handed over in the background.
        catch_up().await;
        Ok(())
    }

    /// Checks the top meters and their number since a minute, and gives the bytes that those moved.
    async fn check(&self, since: u64, filter: &str) -> Result<u64> {
        let mut sums = BTreeMap::<u64, u64>::new();
        for (&(meter, _), wh) in self.sent.iter().filter(|((_, minute), _)| since <= *minute) {
            *sums.entry(meter).or_default() += wh;
        }
        let by_sum = BTreeSet::from_iter(sums.iter().map(|(&meter, &sum)| [sum, meter]));
        let rows = format!("FROM t WHERE ts >= '{}' AND {filter}", time(since));
        let top =
            format!("SELECT sum(wh), meter {rows} GROUP BY 2 ORDER BY 1 DESC, 2 DESC LIMIT 20");
        let count = format!("SELECT count(DISTINCT meter), sum(wh) {rows}");
        let mut bytes = 0;
        for (sql, expected) in [
            (top, Vec::from_iter(by_sum.into_iter().rev().take(20).flatten())),
            (count, vec![sums.len() as u64, sums.values().sum()]),
        ] {
            let reply = self.cluster.put_at(0, QueryRequest::new(&sql)).await?;
            let got = reply.rows.iter().flatten().map(text);
            ensure!(got.eq(expected.iter().map(u64::to_string)), "{sql}: {:?}", reply.rows);
            bytes += text(&reply.stats["bytes_moved"]).parse::<u64>()?;
        }
        Ok(bytes)
    }
}

async fn after_a_move(key: &str) -> Result<()> {
    let cluster = Cluster::start(&TWO_PARTITIONS).await;
    let table = format!("t (meter BIGINT, ts TIMESTAMP, wh INT{key}) WITH (time_column = 'ts')");
    cluster.ask(&format!("CREATE TABLE {table}"), None).await?;
    let mut meters = Meters { cluster, sent: BTreeMap::new(), requests: 0 };
    for hour in 0..12 {
        meters.send_all(hour, hour >= 4).await?;
    }
    meters.check(480, "true").await?;
    let (recent, whole) = (meters.check(540, "wh > -1").await?, meters.check(0, "wh > -1").await?);
    ensure!(5 * recent < whole, "{recent} B after the move, and {whole} B across it");

    // Late rows bring moved meters back to the old partition: before the window, at its start, and in it.
    for (first, minute) in [(2000, 479), (2100, 481), (2200, 601), (2300, 477)] {
        meters.send("a", first..first + 50, minute).await?;
        for since in [480, 478, 476, 482, 540] {
            meters.check(since, "true").await?;
        }
    }
    meters.send("a", 9000..9050, 480).await?;
    meters.send("b", 9000..9050, 700).await?;
    for since in [480, 180, 181, 420, 0, 480] {
        meters.check(since, "true").await?;
    }

    // They all move back, so that the recent directory is of no use either.
    for hour in 12..23 {
        meters.send_all(hour, false).await?;
        meters.check(480, "true").await?;
    }
    meters.check(1140, "true").await?;
    let again = meters.check(1200, "wh > -1").await?;
    ensure!(5 * again < whole, "{again} B after the second move, and {whole} B across the first");
    Ok(())
}
