//! Sets that overlap travel as their common subsets, and give the same answer for fewer bytes.

use anyhow::{Result, ensure};
use futures::FutureExt;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use tallyfold_net::Purpose;
use tallyfold_query::QueryRequest;

use crate::{
    Story,
    cluster::{Cluster, Setup, catch_up},
};

pub const STORIES: &[(&str, Story)] =
    &[("the_hours_of_a_district_share_their_meters", || overlapping_hours().boxed_local())];

const SETUP: Setup = Setup { name: "subsets", nodes: 6, sites: 3, tune: |_| {} };

/// Each collector's district and number of meters. Their sets are ids, coupons and registers.
const COLLECTORS: [(u32, usize); 6] = [(0, 1500), (0, 200), (1, 200), (1, 60), (2, 100), (3, 20)];

async fn overlapping_hours() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    for table in ["numbered", "plain"] {
        let columns = "meter BIGINT, district INT, hour INT";
        let create = format!("CREATE TABLE {table} ({columns}) WITH (placement = 'scattered')");
        cluster.ask(&create, None).await?;
    }
    // Only a table with a key dictionary can find the subsets, and this view gives it one.
    let view = "CREATE MATERIALIZED VIEW v AS SELECT approx_count_distinct(meter) FROM numbered";
    cluster.ask(view, None).await?;

    let chance = &mut Chance::seed_from_u64(1);
    for (collector, (district, meters)) in COLLECTORS.into_iter().enumerate() {
        let meters = Vec::from_iter((0..meters).map(|_| chance.random_range(0..40_000_000)));
        for hour in 0..24 {
            let mut csv = "meter,district,hour".to_owned();
            for meter in meters.iter().filter(|_| chance.random_bool(0.98)) {
                csv += &format!("\n{meter},{district},{hour}");
            }
            for table in ["numbered", "plain"] {
                cluster.save(table, &format!("c{collector}"), hour, &csv).await?;
            }
        }
    }
    catch_up().await;

    for count in ["approx_count_distinct(meter)", "count(DISTINCT meter)"] {
        let ask = async |table: &str| {
            let sql =
                format!("SELECT district, hour, {count} FROM {table} GROUP BY 1, 2 ORDER BY 1, 2");
            let before = cluster.wires.traffic().bytes_for(Purpose::Query);
            let reply =
                cluster.put(QueryRequest { cache: false, ..QueryRequest::new(sql) }).await?;
            anyhow::Ok((reply.rows, cluster.wires.traffic().bytes_for(Purpose::Query) - before))
        };
        let (whole_rows, whole_bytes) = ask("plain").await?;
        let (rows, bytes) = ask("numbered").await?;
        ensure!(rows == whole_rows, "{count} gives {rows:?}, and not {whole_rows:?}");
        ensure!(bytes * 3 < whole_bytes, "{count} takes {bytes} B against {whole_bytes}");
    }
    Ok(())
}
