//! Meters that are read in another district, and whose rows stay with their old owner.

use anyhow::{Result, ensure};
use tallyfold_query::QueryRequest;

use super::{WIDE, cost};
use crate::cluster::Cluster;

const DISTRICTS: u64 = 24;
/// So few that no sample is thinned, and every quantile is exact.
const METERS_EACH: u64 = 160;

fn stats(quantile: &str, least_wh: u64) -> String {
    format!(
        "SELECT district, count(*), sum(wh), count(DISTINCT meter), {quantile} FROM t \
         WHERE wh >= {least_wh} GROUP BY 1 ORDER BY 1"
    )
}

struct Fleet {
    cluster: Cluster,
    seq: u64,
}

impl Fleet {
    async fn new() -> Result<Self> {
        let mut fleet = Self { cluster: Cluster::start(&WIDE).await, seq: 0 };
        let table = "CREATE TABLE t (meter INT, district TEXT, ts TIMESTAMP, wh INT, \
                     PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', cluster_by = 'district')";
        fleet.cluster.ask(table, None).await?;
        for district in 0..DISTRICTS {
            let meters = district * METERS_EACH..(district + 1) * METERS_EACH;
            let rows = meters.map(|meter| [meter, district, 0, 10 + meter.pow(3) % 1_000_003]);
            fleet.save(&format!("p{district}"), rows).await?;
        }
        Ok(fleet)
    }

    /// Each row is a meter, a district, an hour and a value.
    async fn save(&mut self, producer: &str, rows: impl Iterator<Item = [u64; 4]>) -> Result<()> {
        let rows = rows.map(|[meter, district, hour, wh]| {
            format!("\n{meter},d{district},2026-12-31 {hour:02}:00:00,{wh}")
        });
        let csv = format!("meter,district,ts,wh{}", String::from_iter(rows));
        self.seq += 1;
        Ok(self.cluster.save("t", producer, self.seq, &csv).await.map(drop)?)
    }

    /// Checks a cached answer against an exact one, and gives its bytes.
    async fn check(&self, least_wh: u64) -> Result<u64> {
        let sql = stats("approx_quantile(wh, 0.5)", least_wh);
        let (bytes, _) = cost(&self.cluster, 0, &sql).await?;
        let cached = self.cluster.put_at(0, QueryRequest::new(sql)).await?.rows;
        let exact = stats("percentile_disc(0.5) WITHIN GROUP (ORDER BY wh)", least_wh);
        let exact = QueryRequest { cache: false, ..QueryRequest::new(exact) };
        let exact = self.cluster.put_at(1, exact).await?.rows;
        ensure!(cached == exact, "{cached:?} is not {exact:?}");
        Ok(bytes)
    }
}

/// The nth meter of every district, and so some of every partition, read in one district.
fn visitors(nth: u64, district: u64, hour: u64, wh: u64) -> impl Iterator<Item = [u64; 4]> {
    (0..DISTRICTS).map(move |from| [from * METERS_EACH + nth, district, hour, wh + from])
}

/// One meter of each of the first five districts, read in every district.
fn few_visitors() -> impl Iterator<Item = [u64; 4]> {
    (0..DISTRICTS).flat_map(|district| visitors(district, district, 1, 500_000).take(5))
}

pub async fn opened() -> Result<()> {
    let mut fleet = Fleet::new().await?;
    fleet.save("editor", few_visitors().filter(|[_, district, ..]| *district > 1)).await?;
    let first = fleet.check(0).await?;
    fleet.save("editor", visitors(30, 0, 1, 700_000).take(5)).await?;
    let second = fleet.check(0).await?;
    ensure!(2 * second < first, "{second} B, and {first} at first");

    // These replace rows of their own districts, also of the one that is opened.
    fleet.save("editor", visitors(31, 1, 0, 300_000)).await?;
    fleet.check(0).await?;
    fleet.save("editor", visitors(31, 0, 0, 200_000)).await?;
    fleet.check(0).await.map(drop)
}
