//! Gateways that show the same dashboards share their refreshes, and answer as they would alone.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, ensure};
use futures::{FutureExt, TryStreamExt, future::try_join_all};
use tallyfold_model::NodeId;
use tallyfold_net::Weather;
use tallyfold_query::QueryRequest;
use tokio::time::{Instant, sleep};

use crate::{
    Story,
    cluster::{Cluster, Reply, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_site_shares_through_every_kind_of_change", || changes().boxed_local()),
    ("sites_share_only_what_a_view_serves_and_outlive_their_hub", || sites().boxed_local()),
    ("a_slow_hub_holds_up_no_other_gateway", || slow_hub().boxed_local()),
    ("dashboards_wait_for_a_slow_refresh_and_keep_no_other_out", || slow_refresh().boxed_local()),
    ("the_partials_of_another_site_cross_as_one", || far_partitions().boxed_local()),
    ("a_refresh_serves_two_beats_and_no_client_goes_back", || near_load().boxed_local()),
    ("slow_refreshes_run_ahead_and_no_client_goes_back", || far_load().boxed_local()),
];

const ONE_SITE: Setup = Setup { name: "sharing", nodes: 9, sites: 1, tune: |_| {} };
const THREE_SITES: Setup = Setup { name: "sharing", nodes: 18, sites: 3, tune: |_| {} };
const SIX_SITES: Setup = Setup { name: "sharing", nodes: 24, sites: 6, tune: |_| {} };
const HUB: NodeId = NodeId(0);
const PRODUCERS: u64 = 12;
const DASHBOARD: &str = "SELECT district, count(*), sum(kwh), avg(kwh), var_samp(kwh), max(note), \
                         avg(volts), count(DISTINCT meter) FROM r GROUP BY 1";

struct Fleet {
    cluster: Cluster,
    rounds: u64,
}

impl Fleet {
    async fn start(setup: &'static Setup, options: &str) -> Result<Self> {
        let cluster = Cluster::start(setup).await;
        let columns = "meter BIGINT, district TEXT, kwh DECIMAL(9, 3), volts DOUBLE, note TEXT";
        cluster.ask(&format!("CREATE TABLE r ({columns}) {options}"), None).await?;
        Ok(Self { cluster, rounds: 0 })
    }

    /// Each producer sends a row. Now and then that begins a group, or ends a statistic's NULL.
    async fn report(&mut self, gateway: usize) -> Result<()> {
        self.rounds += 1;
        let (cluster, round) = (&self.cluster, self.rounds);
        let save = async |producer: u64| {
            let (district, wh) = ((producer + round / 8) % 20, (producer + 3) * round * 37 % 1000);
            let rest = if round % 5 == 0 { format!("2{round}.1,n{round}") } else { ",".into() };
            let csv =
                format!("meter,district,kwh,volts,note\n{producer},d{district},0.{wh},{rest}");
            let batch = tallyfold_model::BatchId { producer: format!("p{producer}"), seq: round };
            cluster
                .intake(gateway)
                .save("r", batch, tallyfold_ingest::Format::Csv, csv.into())
                .await
        };
        try_join_all((0..PRODUCERS).map(save)).await?;
        sleep(Duration::from_millis(200)).await;
        Ok(())
    }

    /// Whom each of some gateways asks for the dashboard, after new rows have come.
    async fn asked_by(&mut self, gateways: &[usize]) -> Result<Vec<Vec<NodeId>>> {
        self.report(gateways[0]).await?;
        let ask = async |&gateway: &usize| {
            let answer = self.cluster.gateway(gateway).ask(QueryRequest::new(DASHBOARD)).await?;
            answer.rows.try_collect::<Vec<_>>().await?;
            anyhow::Ok(answer.stats.tree().iter().map(|call| call.child).collect())
        };
        try_join_all(gateways.iter().map(ask)).await
    }

    /// Whether the last of some gateways comes to ask only one node within so many rounds.
    async fn comes_to_ask(&mut self, hub: NodeId, gateways: &[usize], rounds: u32) -> Result<bool> {
        for _ in 0..rounds {
            if self.asked_by(gateways).await?.last().is_some_and(|asked| *asked == [hub]) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn check(&self, gateways: &[usize]) -> Result<()> {
        for &gateway in gateways {
            let got = self.cluster.put_at(gateway, QueryRequest::new(DASHBOARD)).await?;
            let afresh = QueryRequest { cache: false, ..QueryRequest::new(DASHBOARD) };
            let due = self.cluster.put_at(gateway, afresh).await?;
            ensure!(got.rows == due.rows, "{:?} is not {:?}", got.rows, due.rows);
        }
        Ok(())
    }
}

async fn changes() -> Result<()> {
    let mut fleet = Fleet::start(&ONE_SITE, "").await?;
    ensure!(!fleet.comes_to_ask(HUB, &[2], 25).await?, "it has nobody to share with");
    ensure!(fleet.comes_to_ask(HUB, &[1, 2], 80).await?);
    for change in [
        "INSERT INTO r VALUES (1, NULL, NULL, 'NaN', NULL)",
        "DELETE FROM r WHERE district = 'd9'",
        "UPDATE r SET kwh = NULL WHERE district = 'd10'",
        "TRUNCATE r",
    ] {
        fleet.cluster.ask(change, None).await?;
        fleet.check(&[2]).await?;
        fleet.asked_by(&[1, 2]).await?;
        fleet.check(&[1, 2]).await?;
    }
    ensure!(fleet.comes_to_ask(HUB, &[1, 2], 1).await?, "it has shared all along");
    Ok(())
}

async fn sites() -> Result<()> {
    let mut fleet = Fleet::start(&THREE_SITES, "").await?;
    ensure!(!fleet.comes_to_ask(HUB, &[0, 1, 2], 25).await?);
    fleet.cluster.ask(&format!("CREATE MATERIALIZED VIEW v AS {DASHBOARD}"), None).await?;
    ensure!(fleet.comes_to_ask(HUB, &[0, 1, 2], 80).await?);
    fleet.check(&[1, 2]).await?;

    fleet.cluster.kill(HUB);
    fleet.report(1).await?;
    let began = Instant::now();
    fleet.check(&[1, 2]).await?;
    ensure!(began.elapsed() < Duration::from_secs(1), "it took {:?}", began.elapsed());
    ensure!(fleet.comes_to_ask(NodeId(1), &[1, 2], 80).await?);
    fleet.check(&[1, 2]).await
}

async fn slow_hub() -> Result<()> {
    let mut fleet = Fleet::start(&THREE_SITES, "").await?;
    fleet.cluster.ask(&format!("CREATE MATERIALIZED VIEW v AS {DASHBOARD}"), None).await?;
    // Its own entry is filled, so it would take subscribers.
    fleet.asked_by(&[0]).await?;
    let layout = fleet.cluster.layout();
    for worker in (3..THREE_SITES.nodes).map(NodeId) {
        if layout.site(worker) == layout.site(HUB) {
            fleet.cluster.machines[worker.0 as usize].slow_cores(Duration::from_millis(300));
        }
    }
    for round in 0..100 {
        fleet.report(1).await?;
        let began = Instant::now();
        let ask = |gateway| fleet.cluster.put_at(gateway, QueryRequest::new(DASHBOARD));
        try_join_all([1, 2].map(ask)).await?;
        let took = began.elapsed();
        ensure!(took < Duration::from_millis(200), "round {round} took {took:?}");
    }
    for machine in &fleet.cluster.machines {
        machine.slow_cores(Duration::ZERO);
    }
    ensure!(fleet.comes_to_ask(HUB, &[0, 1, 2], 80).await?, "it is never tried again");
    fleet.check(&[1, 2]).await
}

async fn slow_refresh() -> Result<()> {
    const FEW_PLACES: Setup = Setup { tune: |it| it.query.most_running = 32, ..ONE_SITE };
    let mut fleet = Fleet::start(&FEW_PLACES, "").await?;
    fleet.asked_by(&[0]).await?;
    fleet.report(0).await?;
    let cluster = &fleet.cluster;
    cluster.machines[3..].iter().for_each(|it| it.slow_cores(Duration::from_secs(3)));
    let ask = async |nth: u32, sql| {
        sleep(nth * Duration::from_millis(100)).await;
        cluster.put_at(0, QueryRequest::new(sql)).await
    };
    let began = Instant::now();
    let other = async { ask(45, "SELECT 1").await.map(|_| began.elapsed()) };
    let (replies, other) =
        tokio::try_join!(try_join_all((0..50).map(|nth| ask(nth, DASHBOARD))), other)?;
    ensure!(other < Duration::from_secs(5) && began.elapsed() > other, "{other:?}");
    let count = |it: &Reply| it.rows.iter().filter_map(|row| row[1].as_u64()).sum::<u64>();
    ensure!(replies.iter().all(|it| count(it) == 2 * PRODUCERS));
    Ok(())
}

async fn near_load() -> Result<()> {
    let refreshed = steady_load(Duration::ZERO).await?;
    let [first, .., last] = refreshed[..] else { anyhow::bail!("nothing was refreshed") };
    ensure!(refreshed.len() as u64 * 3 < (last - first) * 2, "{refreshed:?}");
    Ok(())
}

async fn far_load() -> Result<()> {
    let refreshed = steady_load(Duration::from_millis(15)).await?;
    ensure!(refreshed.len() < 10, "queries had to begin the refreshes of {refreshed:?}");
    Ok(())
}

/// Batches and queries come on a schedule, and each query goes to the next gateway. Two texts share one partial.
/// Gives the snapshots of the refreshes that the first gateway's queries have begun in the second half.
async fn steady_load(delay: Duration) -> Result<Vec<u64>> {
    const REQUESTS: u64 = 2000;
    let Fleet { cluster, .. } = &Fleet::start(&ONE_SITE, "").await?;
    cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    let (saved, seen, refreshed) = (&Cell::new(0), &Cell::new(0), &Cell::new(Vec::new()));
    let request = async |nth: u64| {
        sleep(Duration::from_millis(5 * nth)).await;
        let gateway = nth as usize % 3;
        if nth.is_multiple_of(2) {
            let csv = format!("meter,district,kwh\n{nth},d{},1", nth / 2 % PRODUCERS);
            let batch = tallyfold_model::BatchId { producer: format!("p{}", nth % 50), seq: nth };
            let intake = cluster.intake(gateway);
            intake.save("r", batch, tallyfold_ingest::Format::Csv, csv.into()).await?;
            saved.set(saved.get() + 1);
            return anyhow::Ok(());
        }
        let order = ["", "ORDER BY 1"][nth as usize / 6 % 2];
        let sql = format!("SELECT district, count(*) FROM r GROUP BY 1 {order}");
        let due = saved.get().max(seen.get());
        let answer = cluster.gateway(gateway).ask(QueryRequest::new(sql)).await?;
        let stats = answer.stats.clone();
        let Reply { rows, snapshot, .. } = Reply::of(answer).await?;
        let count: u64 = rows.iter().filter_map(|row| row[1].as_u64()).sum();
        ensure!(due <= count, "{count} rows at {snapshot}, after {due} were known");
        seen.set(seen.get().max(count));
        if gateway == 0 && nth > REQUESTS / 2 && !stats.tree().is_empty() {
            refreshed.set([refreshed.take(), vec![snapshot.0]].concat());
        }
        Ok(())
    };
    try_join_all((0..REQUESTS).map(request)).await?;
    Ok(refreshed.take())
}

async fn far_partitions() -> Result<()> {
    let mut fleet = Fleet::start(&SIX_SITES, "WITH (placement = 'scattered')").await?;
    for _ in 0..4 {
        fleet.report(0).await?;
    }
    let request = QueryRequest::new("SELECT sum(kwh) FROM r");
    let answer = fleet.cluster.gateway(0).ask(request).await?;
    answer.rows.try_collect::<Vec<_>>().await?;
    let (calls, layout) = (answer.stats.tree(), fleet.cluster.layout());
    let crossing = calls.iter().filter(|it| layout.site(it.parent) != layout.site(it.child));
    ensure!(calls.len() > 8 && crossing.count() == 1, "{calls:?}");
    Ok(())
}
