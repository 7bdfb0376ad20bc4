//! The ledger's leader, which is also a gateway and a worker, is lost under saves and queries.
//!
//! Every round trip takes 30 simulated milliseconds, even within a site.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tallyfold_ingest::Format;
use tallyfold_model::{BatchId, NodeId};
use tallyfold_net::Weather;
use tallyfold_query::QueryRequest;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, SETUPS, Setup, catch_up};

const ONE_WAY: Duration = Duration::from_millis(15);
const LONGEST_WAIT: Duration = Duration::from_millis(700);
const REQUESTS: u32 = 200;
const REQUEST_EVERY: Duration = Duration::from_millis(13);
/// The founder leads.
const LEADER: NodeId = NodeId(0);

/// In the last two, workers that the other gateways ask follow the ledger through the leader.
pub const SHAPES: &[&Setup] = &[
    &SETUPS[1],
    &Setup { name: "three_nodes", nodes: 3, sites: 3, tune: |_| {} },
    &Setup { name: "two_sites", nodes: 8, sites: 2, tune: |_| {} },
    &Setup { name: "one_site", nodes: 9, sites: 1, tune: |_| {} },
];

pub async fn killed(setup: &'static Setup) -> Result<()> {
    no_request_waits_long(setup, |cluster| cluster.kill(LEADER)).await
}

pub async fn frozen(setup: &'static Setup) -> Result<()> {
    no_request_waits_long(setup, |cluster| cluster.wires.pause(LEADER)).await
}

/// Every replica then restarts with a shorter lease, under the queries that are running.
pub async fn fast_again() -> Result<()> {
    let cluster = Cluster::start(SHAPES[1]).await;
    cluster.ask("CREATE TABLE t (v INT)", None).await?;
    cluster.save("t", "p", 0, "v\n1").await?;
    let slow = Duration::from_millis(300);
    cluster.wires.set_weather(Weather { delay: slow..=slow, ..Weather::default() });
    sleep(Duration::from_secs(30)).await;

    // Each is held at another of its steps, until its gateway's replica has stopped.
    let sql = "SELECT count(*) FROM t WHERE v IN (SELECT max(v) FROM t)";
    let mut held = Vec::new();
    cluster.machines[0].slow_cores(Duration::from_millis(300));
    for head_start_ms in (500..3000).step_by(500) {
        let query = QueryRequest {
            cache: false,
            timeout: Duration::from_secs(200),
            ..QueryRequest::new(sql)
        };
        let mut querying = Box::pin(cluster.put_at(0, query));
        let outcome = timeout(Duration::from_millis(head_start_ms), &mut querying).await;
        held.extend(outcome.is_err().then_some(querying));
    }
    cluster.wires.set_weather(Weather::default());
    let has_stopped = async {
        while !cluster.ledger.is_restarting() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(Duration::from_secs(90), has_stopped).await?;
    let replies = try_join_all(held).await?;
    ensure!(replies.iter().all(|reply| reply.rows == [[1]]));
    Ok(())
}

async fn no_request_waits_long(setup: &'static Setup, fault: fn(&Cluster)) -> Result<()> {
    let mut waits = Vec::new();
    // The fault falls at several places between two ticks and two heartbeats.
    for after_ms in [1000, 1023, 1051, 1082] {
        let cluster = Cluster::start(setup).await;
        cluster.ask("CREATE TABLE t (v INT) WITH (placement = 'scattered')", None).await?;
        for seq in 0..20 {
            cluster.save("t", "earlier", seq, "v\n1").await?;
        }
        cluster.wires.set_weather(Weather { delay: ONE_WAY..=ONE_WAY, ..Weather::default() });
        catch_up().await;
        let strike = async {
            sleep(Duration::from_millis(after_ms)).await;
            fault(&cluster);
        };
        let requests = try_join_all((0..REQUESTS).map(|number| request(&cluster, number)));
        waits.extend(tokio::join!(biased; requests, strike).0?);
    }
    let longest = |kind| waits.iter().filter(|it| it.0 == kind).map(|it| it.1).max();
    let longest = KINDS.map(|kind| (kind, longest(kind).unwrap_or_default()));
    println!("{}: {longest:?}", setup.name);
    ensure!(longest.iter().all(|(_, wait)| *wait <= LONGEST_WAIT), "{longest:?}");
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Save,
    Dashboard,
    Scan,
}

const KINDS: [Kind; 3] = [Kind::Save, Kind::Dashboard, Kind::Scan];

/// Makes one request when its time has come, at a gateway that does not lead, and says how long it took.
async fn request(cluster: &Cluster, number: u32) -> Result<(Kind, Duration)> {
    sleep(REQUEST_EVERY * number).await;
    let gateway = 1 + number as usize % 2;
    let kind = KINDS[number as usize % KINDS.len()];
    let start = Instant::now();
    if kind == Kind::Save {
        let batch = BatchId { producer: "p".into(), seq: number.into() };
        cluster.intake(gateway).save("t", batch, Format::Csv, "v\n1".into()).await?;
    } else {
        let cache = kind == Kind::Dashboard;
        let query = QueryRequest { cache, ..QueryRequest::new("SELECT sum(v) FROM t") };
        ensure!(cluster.put_at(gateway, query).await?.missing.is_empty());
    }
    Ok((kind, start.elapsed()))
}
