//! What cached queries do while all the replicas of one partition are out of reach.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, TryStreamExt};
use tallyfold_model::{Code, NodeId};
use tallyfold_query::{OnUnreachable, QueryRequest};
use tokio::time::{Instant, sleep};

use crate::{
    Story,
    cluster::{Cluster, Setup, catch_up},
    state_tables::at,
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_wider_question_holds_up_none_that_can_do_without", || held_up().boxed_local()),
    ("an_unfinished_wave_counts_against_the_budget", || unfinished().boxed_local()),
    ("a_session_keeps_the_rows_that_were_saved_anew_elsewhere", || rewritten("u").boxed_local()),
    ("a_session_keeps_rows_that_were_saved_anew_and_folded", || rewritten("v").boxed_local()),
    ("a_gateway_that_hears_nobody_sends_default_queries_away", || alone().boxed_local()),
    ("a_partial_answer_lacks_only_the_times_that_its_snapshot_counts", || {
        missing_times().boxed_local()
    }),
];

/// Enough partitions that a query about all but one would rather wait than go its own way.
const WIDE: Setup = Setup { name: "wide", nodes: 36, sites: 3, tune: |_| {} };
const PRODUCERS: u64 = 36;

/// Each producer has saved a row at one o'clock, and another at two unless it lives in the
/// partition that will go dark.
struct Dusk {
    cluster: Cluster,
    dark_nodes: Vec<NodeId>,
    dark_rows: u64,
}

impl Dusk {
    async fn start(setup: &'static Setup) -> Result<Self> {
        let cluster = Cluster::start(setup).await;
        cluster.ask("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts')", None).await?;
        let save = async |producer: &str, hour| {
            cluster.save("t", producer, hour, &format!("ts\n2026-12-31 0{hour}:00:00")).await
        };
        for producer in 0..PRODUCERS {
            save(&format!("p{producer}"), 1).await?;
        }
        let (homes, layout) = (cluster.partitions_of("t").await?, cluster.layout());
        let replicas = |partition| &layout.partitions[partition].replicas;
        let dark = homes.values().find(|&it| replicas(it).iter().all(|node| node.0 > 2));
        let dark = dark.context("every partition is on a gateway")?;
        for ((producer, _), _) in homes.iter().filter(|(_, home)| *home != dark) {
            save(producer, 2).await?;
        }
        catch_up().await;
        let lit = cluster.partitions_of("t").await?.into_iter().filter(|((_, seq), _)| *seq == 2);
        let lit: Vec<_> = lit.map(|(_, home)| home).collect();
        ensure!(!lit.contains(dark), "a producer has moved");
        let dark_rows = PRODUCERS - lit.len() as u64;
        Ok(Self { dark_nodes: replicas(dark).clone(), dark_rows, cluster })
    }

    fn fall(&self) {
        self.dark_nodes.iter().for_each(|&node| self.cluster.wires.isolate(node));
    }
}

fn since(hour: u64) -> QueryRequest {
    QueryRequest::new(format!(
        "SELECT count(*) FROM t WHERE ts >= '2026-12-31 0{hour}:00:00' \
         GROUP BY date_trunc('hour', ts)"
    ))
}

async fn held_up() -> Result<()> {
    let dusk = Dusk::start(&WIDE).await?;
    dusk.fall();
    let narrower = async {
        sleep(Duration::from_millis(10)).await;
        let began = Instant::now();
        (dusk.cluster.put_at(0, since(2)).await, began.elapsed())
    };
    let (wider, (narrower, took)) = tokio::join!(dusk.cluster.put_at(0, since(1)), narrower);
    ensure!(wider.is_err(), "the wider query needs the partition");
    ensure!(narrower?.rows == [[PRODUCERS - dusk.dark_rows]]);
    ensure!(took < Duration::from_secs(3), "it took {took:?}");
    Ok(())
}

async fn unfinished() -> Result<()> {
    const CRAMPED: Setup = Setup { tune: |it| it.query.cache_budget_bytes = 1, ..WIDE };
    for (setup, has_capacity) in [(&WIDE, true), (&CRAMPED, false)] {
        let dusk = Dusk::start(setup).await?;
        dusk.fall();
        let refused = QueryRequest { on_unreachable: OnUnreachable::Refuse, ..since(1) };
        ensure!(dusk.cluster.put_at(0, refused).await.is_err());
        dusk.cluster.wires.heal();
        catch_up().await;
        // What it has to scan now is what the gateway has not kept.
        let answer = dusk.cluster.gateway(0).ask(since(1)).await?;
        answer.rows.try_collect::<Vec<_>>().await?;
        let due = if has_capacity { dusk.dark_rows } else { 2 * PRODUCERS - dusk.dark_rows };
        let scanned = answer.stats.rows_scanned();
        ensure!(scanned == due, "{scanned} rows were scanned, and not {due}");
    }
    Ok(())
}

async fn alone() -> Result<()> {
    const NINE: Setup = Setup { nodes: 9, ..WIDE };
    let cluster = Cluster::start(&NINE).await;
    cluster.ask("CREATE TABLE t (ts TIMESTAMP)", None).await?;
    for gateway in 0..3 {
        cluster.wires.isolate(NodeId(gateway as u32));
        let began = Instant::now();
        ensure!(cluster.put_at(gateway, since(1)).await.is_err());
        ensure!((2..4).contains(&began.elapsed().as_secs()), "it took {:?}", began.elapsed());
        cluster.put_at((gateway + 1) % 3, since(1)).await?;

        // One that has asked to wait is held until its timeout, or until the cut heals.
        let (insistent, began) =
            (QueryRequest { insists_on_waiting: true, ..since(1) }, Instant::now());
        ensure!(cluster.put_at(gateway, insistent.clone()).await.is_err());
        ensure!(began.elapsed() >= insistent.timeout, "it took {:?}", began.elapsed());
        let healing = async {
            catch_up().await;
            cluster.wires.heal();
        };
        tokio::join!(cluster.put_at(gateway, insistent), healing).0?;
        catch_up().await;
        cluster.put_at(gateway, since(1)).await?;
    }
    Ok(())
}

/// An `UPDATE` comes to a batch and a removal. They are made apart here, so that the batch's partition can be chosen.
async fn rewritten(relation: &str) -> Result<()> {
    const FOUR_PARTITIONS: Setup = Setup { nodes: 12, ..WIDE };
    let dusk = Dusk::start(&FOUR_PARTITIONS).await?;
    let (cluster, layout) = (&dusk.cluster, dusk.cluster.layout());
    let homes = cluster.partitions_of("t").await?;
    let [dark, lit] = [true, false].map(|is_dark| {
        let is_wanted = |home| (layout.partitions[home].replicas == dusk.dark_nodes) == is_dark;
        homes.iter().find(|(_, home)| is_wanted(*home)).map(|((producer, _), _)| producer)
    });
    let (dark, lit) = dark.zip(lit).context("all producers have one home")?;
    let options = "time_column = 'ts', retention = '60 seconds'";
    cluster.ask(&format!("CREATE TABLE u (ts TIMESTAMP, n INT) WITH ({options})"), None).await?;
    let days = "SELECT ts::date AS day, count(*) FROM u GROUP BY 1";
    cluster
        .ask(&format!("CREATE MATERIALIZED VIEW v WITH (retention = '1 year') AS {days}"), None)
        .await?;
    cluster.save("u", lit, 0, &format!("ts,n\n{},1", at(30))).await?;
    let count = || QueryRequest::new(format!("SELECT count(*) FROM {relation}"));
    let session = cluster.gateway(0).ask(count()).await?.session;
    cluster.save("u", dark, 0, &format!("ts,n\n{},2", at(30))).await?;
    cluster.ask("DELETE FROM u WHERE n = 1", None).await?;
    while relation == "v" && !cluster.ask("SELECT n FROM u", None).await?.rows.is_empty() {
        sleep(Duration::from_secs(10)).await;
    }
    dusk.fall();
    let partial = || QueryRequest { on_unreachable: OnUnreachable::Partial, ..count() };
    ensure!(cluster.put(partial()).await?.rows == [[0]]);
    let outcome = cluster.put(QueryRequest { session: Some(session), ..partial() }).await;
    ensure!(outcome.as_ref().is_err_and(|it| it.code == Code::WouldGoBackwards), "{outcome:?}");
    Ok(())
}

async fn missing_times() -> Result<()> {
    const TWELVE: Setup = Setup { name: "twelve", nodes: 12, ..WIDE };
    let cluster = Cluster::start(&TWELVE).await;
    let create = "CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '1 minute')";
    cluster.ask(create, None).await?;
    for producer in 0..PRODUCERS {
        cluster.save("t", &format!("p{producer}"), 0, &format!("ts\n{}", at(100))).await?;
    }
    let (homes, layout) = (cluster.partitions_of("t").await?, cluster.layout());
    let replicas = |partition| &layout.partitions[partition].replicas;
    let dark = homes.iter().find(|&(_, home)| replicas(home).iter().all(|node| node.0 > 2));
    let ((producer, _), dark) = dark.context("every partition is on a gateway")?;
    cluster.ask("TRUNCATE t", None).await?;
    let save =
        async |seq, time| cluster.save("t", producer, seq, &format!("ts\n{}", at(time))).await;
    save(1, -40).await?;
    sleep(Duration::from_secs(30)).await;
    let then = save(2, 200).await?.snapshot;
    save(3, 300).await?;
    replicas(dark).iter().for_each(|&node| cluster.wires.detach(node));

    for (as_of, last) in [(Some(then), 200), (None, 300)] {
        let on_unreachable = OnUnreachable::Partial;
        let count =
            QueryRequest { as_of, on_unreachable, ..QueryRequest::new("SELECT count(*) FROM t") };
        let times = &cluster.put_at(0, count).await?.missing[0]["times"];
        let sql = format!("SELECT TIMESTAMPTZ '{}', TIMESTAMPTZ '{}'", at(200), at(last));
        let expected = &cluster.put_at(0, QueryRequest::new(sql)).await?.rows[0];
        ensure!(
            times["first"] == expected[0] && times["last"] == expected[1],
            "{times}, and not {expected:?}"
        );
    }
    Ok(())
}
