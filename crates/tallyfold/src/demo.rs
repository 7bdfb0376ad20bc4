//! `tallyfold demo`: a cluster to play with, which leaves nothing behind.
//!
//! Its nodes are tethered to a lock that this process holds, so they stop even if it is killed.

use std::{fs::File, path::Path, sync::Arc};

use anyhow::Result;
use futures::StreamExt;
use indicatif::HumanCount;
use tallyfold_client::{Client, Gateways, QueryRequest};
use tallyfold_workload::meters::{Feed, Fleet, Scale, Schedule, Variant, now_s};

use crate::{
    cluster::{self, Shape},
    connect::USUAL_URL,
    settings::{Role, Tuning},
    shell::show,
};

const QUERIES: [(&str, &str); 4] = [
    (
        "The five districts that use most",
        "SELECT district, count(*) AS readings, sum(kwh) AS kwh,
    approx_count_distinct(meter_id) AS meters, approx_quantile(kwh, 0.99) AS p99
  FROM readings GROUP BY 1 ORDER BY kwh DESC LIMIT 5",
    ),
    (
        "One district by the hour; ask twice, and watch the live hour grow",
        "SELECT date_trunc('hour', ts) AS hour, count(*), avg(kwh), stddev_samp(kwh)
  FROM readings WHERE district = 'd00' GROUP BY 1 ORDER BY 1 DESC LIMIT 6",
    ),
    (
        "A question that no rollup foresaw, with exact answers",
        "SELECT tariff, count(DISTINCT meter_id) AS meters,
    percentile_disc(0.5) WITHIN GROUP (ORDER BY kwh) AS median
  FROM readings WHERE kwh > 0.2 GROUP BY 1 ORDER BY 1",
    ),
    (
        "The hungriest meters of the last day",
        "SELECT meter_id, sum(kwh) AS kwh FROM readings
  WHERE ts >= now() - interval '24 hours' GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
    ),
];

#[derive(clap::Args)]
pub struct Args {
    /// How many meters report
    #[arg(long, default_value = "tiny")]
    scale: Scale,
    /// How many nodes [default: as the scale has]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    nodes: Option<u32>,
    /// How far back the meters' history reaches [default: as the scale has]
    #[arg(long, value_name = "HOURS")]
    history_hours: Option<u32>,
    /// The first port to use [default: 7000, or the next that is free]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

pub async fn run(args: Args) -> Result<()> {
    let told_to_stop = crate::told_to_stop()?;
    let folder = tempfile::Builder::new().prefix("tallyfold-demo-").tempdir()?;
    let outcome = tokio::select! {
        outcome = play(&args, folder.path()) => outcome,
        () = told_to_stop => Ok(()),
    };
    cluster::down(folder.path()).await?;
    println!("\nThe cluster is stopped, and its data deleted.");
    outcome
}

async fn play(args: &Args, dir: &Path) -> Result<()> {
    let mut size = args.scale.size();
    size.history_hours = args.history_hours.unwrap_or(size.history_hours);
    let nodes = args.nodes.unwrap_or(size.nodes as u32);
    let tether_path = dir.join("demo.lock");
    let tether = File::create(&tether_path)?;
    tether.lock()?;
    let assignments = vec![("tether".into(), toml::Value::try_from(tether_path)?)];
    let (base_port, tuning) = (args.base_port, Tuning { assignments });

    println!("Starting {nodes} nodes in {}", dir.display());
    let shape = Shape { nodes: Some(nodes), base_port, tuning, ..Shape::default() };
    let plan = cluster::up(dir, &shape).await?;
    let gateways = Gateways::new(plan.with_role(Role::Gateway).map(|node| Client::new(&node.http)));

    let meters = HumanCount(u64::from(size.collectors) * u64::from(size.meters_each));
    println!("Loading {} hours of readings from {meters} meters", size.history_hours);
    let fleet = Arc::new(Fleet::new(size, Variant::Keyed, 1, now_s()));
    let feed = Feed::new(Schedule::new(fleet, 1, None), gateways, "readings");
    feed.create_table(None).await?;
    feed.create_rollup().await?;
    let rows = HumanCount(feed.load_history().await?.iter().map(|sent| sent.rows).sum());
    println!("{rows} readings are saved, and the meters keep reporting.");

    let gateway = Client::new(&plan.nodes[0].http);
    suggest(&gateway, &plan.nodes[0].pg, dir).await?;
    correct(&gateway, feed.fleet().meter_id(0)).await?;
    if let Some(last) = plan.nodes.get(2..).and_then(<[_]>::last) {
        let (me, dir) = (program(), dir.display());
        println!("# Kill a node and ask again: the answers stay whole\nkill -9 {}", last.pid);
        println!("{me} cluster status --dir {dir}");
        println!("{me} cluster start --dir {dir} --node {}\n", last.id);
    }
    println!("The console is at {}/\nPress Ctrl-C to stop.", gateway.url());
    feed.report().for_each(async |_| ()).await;
    Ok(())
}

/// Shows the first query with its answer, and the others ready to be pasted.
async fn suggest(gateway: &Client, pg: &str, dir: &Path) -> Result<()> {
    let url = gateway.url();
    println!(
        "Its nodes are listed in {}. In another terminal, try:\n",
        dir.join("cluster.json").display()
    );
    for (position, (title, query)) in QUERIES.into_iter().enumerate() {
        println!("# {title}\n{}\n", command(gateway, query));
        if position == 0 {
            show_answer(gateway, query).await?;
        }
    }
    let body = r#"{"sql": "SELECT count(*) FROM readings"}"#;
    println!("# The same over HTTP\ncurl {url}/v1/query -d '{body}'\n");
    println!("# Or with any client of PostgreSQL's\npsql postgresql://{pg}\n");
    Ok(())
}

/// Sends a meter's first reading again with another value, and shows that it replaces the old one.
async fn correct(gateway: &Client, meter: u64) -> Result<()> {
    let correction = format!(
        "INSERT INTO readings SELECT meter_id, district, feeder, tariff, ts, 9.999
  FROM readings WHERE meter_id = {meter} ORDER BY ts LIMIT 1
  ON CONFLICT (meter_id, ts) DO UPDATE SET kwh = excluded.kwh"
    );
    let check =
        format!("SELECT ts, kwh FROM readings WHERE meter_id = {meter} ORDER BY ts LIMIT 2");
    println!("# A correction replaces its reading, as a batch with the same key would");
    println!("{}\n{}\n", command(gateway, &correction), command(gateway, &check));
    gateway.ask(&QueryRequest::new(correction)).await?;
    show_answer(gateway, &check).await
}

fn command(gateway: &Client, sql: &str) -> String {
    let url = gateway.url();
    let option = if url == USUAL_URL { String::new() } else { format!(" --url {url}") };
    format!("{} sql{option} -c \"{sql}\"", program())
}

async fn show_answer(gateway: &Client, query: &str) -> Result<()> {
    println!("{}\n", show::answer(&gateway.ask(&QueryRequest::new(query)).await?, usize::MAX));
    Ok(())
}

/// This program, as the user named it.
fn program() -> String {
    std::env::args().next().unwrap_or_else(|| "tallyfold".into())
}
