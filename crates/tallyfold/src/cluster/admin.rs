//! The commands that need only HTTP, and so work on a cluster of any machines.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tallyfold_client::{Client, Credentials, Failure};
use tallyfold_model::{Code, NodeId};
use tokio::time::{Instant, sleep};

use crate::http::{Founder, Identity};

const PAUSE: Duration = Duration::from_millis(200);
/// How long the cluster may be out of reach before a command gives up.
const PATIENCE: Duration = Duration::from_secs(60);
/// How often a retirement says what it waits for.
const TELL_EVERY: Duration = Duration::from_secs(10);
/// How far a founding voter's clock may be behind the operator's.
const MOST_CLOCK_LAG_S: i64 = 60;

/// Asks `/healthz` or `/readyz`.
pub async fn identity(client: &Client, path: &str) -> Result<Identity> {
    Ok(serde_json::from_slice(&client.get(path).await?)?)
}

pub async fn init(addresses: &[String], credentials: &Credentials) -> Result<()> {
    let nodes: Vec<_> = addresses.iter().map(|address| credentials.client(address)).collect();
    ensure!(found(&nodes).await?, "some of these nodes belong to a cluster already");
    for node in &nodes {
        persist(std::slice::from_ref(node), async |node| node.get("/readyz").await).await?;
    }
    println!("a cluster of {} is ready", super::count(addresses.len()));
    Ok(())
}

/// Creates a cluster of these nodes. False if they have one already.
pub async fn found(nodes: &[Client]) -> Result<bool> {
    let ask = async |node: &Client| {
        let asked_ms = chrono::Utc::now().timestamp_millis();
        let identity = identity(node, "/healthz").await;
        let identity = identity.with_context(|| format!("asking {} who it is", node.url()))?;
        check_clock(&identity, asked_ms)
            .map(|()| Founder { member: identity.member, region: identity.region })
    };
    let founders: Vec<Founder> = stream::iter(nodes).map(ask).buffered(64).try_collect().await?;
    let voter = founders.iter().position(|founder| founder.member.roles.ledger);
    let voter = voter.context("none of these nodes has the role ledger")?;
    let init = async |voter: &Client| match voter.post("/v1/cluster/init", &founders).await {
        Err(Failure::Refused(refusal)) if refusal.code == Code::AlreadyExists.name() => Ok(false),
        outcome => outcome.map(|_| true),
    };
    persist(&nodes[voter..=voter], init).await.context("creating the cluster")
}

/// The ledger's time begins at that of the voters' clocks, and never follows them forwards. So
/// retention would stay late by as much as they are slow now, which only another clock can show.
fn check_clock(Identity { member, clock_ms, .. }: &Identity, asked_ms: i64) -> Result<()> {
    let behind_s = asked_ms.saturating_sub(*clock_ms) / 1000;
    ensure!(
        !member.roles.ledger || behind_s <= MOST_CLOCK_LAG_S,
        "the clock of {} is {behind_s} s behind this machine's, and retention would be late by as \
         much: put right whichever is wrong, and run this again",
        member.id
    );
    Ok(())
}

/// Returns once the node has handed over all that it held, and is no longer a member.
pub async fn retire(gateways: &[Client], id: NodeId) -> Result<()> {
    ensure!(!gateways.is_empty(), "{id} is the only gateway");
    let path = format!("/v1/nodes/{id}/retire");
    let mut last_told = Instant::now();
    let ask = async |gateway: &Client| match gateway.post(&path, &()).await {
        // The node itself can no longer check a token, and says why.
        Err(Failure::Refused(it)) if it.message == tallyfold_ledger::retired(id).message => {
            Ok(None)
        }
        reply => reply.map(Some),
    };
    loop {
        let reply = persist(gateways, &ask).await?;
        let reply = reply.map(|json| serde_json::from_slice::<Value>(&json)).transpose()?;
        let Some(reply) = reply.filter(|reply| reply["member"] != false) else {
            println!("{id} has left the cluster");
            return Ok(());
        };
        if let Some(awaited) = reply["waiting_for"].as_str()
            && last_told.elapsed() >= TELL_EVERY
        {
            eprintln!("{id} is waiting for {awaited}");
            last_told = Instant::now();
        }
        sleep(PAUSE).await;
    }
}

pub async fn accept_loss(voter: Client) -> Result<()> {
    persist(&[voter], async |voter| voter.post("/v1/cluster/accept-loss", &()).await).await?;
    println!(
        "the loss is accepted; the nodes that had seen more of the ledger stop, and must be started again\n\
         if the ledger had forgotten anything, every token but the root token is now revoked"
    );
    Ok(())
}

/// Tries the nodes in turn, until one gives an outcome that another try would not change.
async fn persist<T>(
    nodes: &[Client],
    request: impl AsyncFn(&Client) -> Result<T, Failure>,
) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    for node in nodes.iter().cycle() {
        match request(node).await {
            Err(failure) if failure.is_retryable() && Instant::now() < deadline => {
                sleep(PAUSE).await
            }
            outcome => return outcome.context(node.url().to_owned()),
        }
    }
    bail!("there is no node to ask")
}
