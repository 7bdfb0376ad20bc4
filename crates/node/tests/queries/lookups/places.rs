//! No kind of query keeps another out of a gateway.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tallyfold_model::Code;
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use crate::cluster::{Cluster, Setup, text};

const PLACES: usize = 2;
const SETUP: Setup =
    Setup { name: "places", nodes: 18, sites: 3, tune: |it| it.query.most_running = PLACES };
const PRODUCERS: u64 = 12;
const METERS_EACH: u64 = 40;

fn lookup(meter: u64) -> QueryRequest {
    QueryRequest::new(format!("SELECT sum(wh) FROM r WHERE meter = {meter}"))
}

/// Each meter has read its own number, and the gateway has learned to take their queries for lookups.
async fn started() -> Result<Cluster> {
    let cluster = Cluster::start(&SETUP).await;
    let columns = "meter BIGINT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)";
    cluster.ask(&format!("CREATE TABLE r ({columns}) WITH (time_column = 'ts')"), None).await?;
    for producer in 0..PRODUCERS {
        let meters = producer * METERS_EACH..(producer + 1) * METERS_EACH;
        let rows = String::from_iter(meters.map(|it| format!("{it},2027-01-01,{it}\n")));
        cluster.save("r", &producer.to_string(), 0, &format!("meter,ts,wh\n{rows}")).await?;
    }
    for meter in 0..400 {
        cluster.put_at(0, lookup(meter)).await?;
    }
    Ok(cluster)
}

pub async fn kinds() -> Result<()> {
    let cluster = started().await?;
    let dashboard = || QueryRequest { cache: false, ..QueryRequest::new("SELECT max(wh) FROM r") };
    for (flood, other) in [(lookup(7), dashboard()), (dashboard(), lookup(7))] {
        // An answer that nobody reads keeps its place.
        let mut unread = Vec::new();
        for _ in 0..PLACES {
            unread.push(cluster.gateway(0).ask(flood.clone()).await?);
        }
        let refusal = cluster.gateway(0).ask(flood).await.err();
        ensure!(refusal.is_some_and(|it| it.code == Code::Overloaded));
        cluster.put_at(0, other).await?;
    }
    Ok(())
}

pub async fn waiting() -> Result<()> {
    let cluster = started().await?;
    let (homes, layout) = (cluster.partitions_of("r").await?, cluster.layout());
    let replicas = |partition| &layout.partitions[partition].replicas;
    let dead = homes.values().find(|&it| replicas(it).iter().all(|node| node.0 > 2));
    let dead = dead.context("every partition is on a gateway")?;
    let meter_of = |is_dead| -> Result<u64> {
        let home = homes.iter().find(|(_, home)| (*home == dead) == is_dead);
        Ok(home.context("there is one home")?.0.0.parse::<u64>()? * METERS_EACH)
    };
    let (away, near) = (meter_of(true)?, meter_of(false)?);
    replicas(dead).iter().for_each(|&node| cluster.kill(node));

    let (gateway, timeout) = (cluster.gateway(0), Duration::from_secs(20));
    let waiters = (0..2 * PLACES).map(|_| gateway.ask(QueryRequest { timeout, ..lookup(away) }));
    let answered = async {
        sleep(timeout / 2).await;
        cluster.put_at(0, lookup(near)).await
    };
    let (waited, answered) = tokio::join!(join_all(waiters), answered);
    ensure!(text(&answered?.rows[0][0]) == near.to_string());
    let codes = Vec::from_iter(waited.into_iter().map(|it| it.err().map(|error| error.code)));
    ensure!(codes[..PLACES] == [Some(Code::Unavailable); PLACES], "{codes:?}");
    Ok(())
}
