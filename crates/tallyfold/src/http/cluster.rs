//! How this node and its cluster are, and the changes that an operator asks for.

use std::time::Duration;

use axum::{
    Json,
    extract::{Path, Request, State},
};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallyfold_ingest::ClusterStatus;
use tallyfold_model::{Code, Error, Member, Reason, Regions};

use super::{Reply, Shared, TIMEOUT, within};
use crate::settings::default_region;

const READY_WITHIN: Duration = Duration::from_secs(1);

/// Who is answering.
#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub pid: u32,
    pub member: Member,
    #[serde(default = "default_region")]
    pub region: String,
    /// What its machine's clock shows, in milliseconds since 1970.
    pub clock_ms: i64,
}

/// One of the nodes that a cluster is made of.
#[derive(Serialize, Deserialize)]
pub struct Founder {
    #[serde(flatten)]
    pub member: Member,
    #[serde(default = "default_region")]
    pub region: String,
}

/// Succeeds whenever the process is serving.
pub async fn health(State(app): Shared) -> Json<Identity> {
    let clock_ms = chrono::Utc::now().timestamp_millis();
    let (member, region) = (app.node.me().clone(), app.node.region().into());
    Json(Identity { pid: std::process::id(), member, region, clock_ms })
}

/// Succeeds only if the node has its place in a cluster, so that it is worth sending requests to.
pub async fn readiness(app: Shared) -> Reply<Json<Identity>> {
    if app.draining.is_cancelled() {
        return Err(Error::unavailable("this node is about to stop").into());
    }
    app.migration.check_finished()?;
    let otherwise = "this node has not heard from a majority of the ledger";
    let limit = app.node.ledger().map_or(READY_WITHIN, |ledger| ledger.stretched(READY_WITHIN));
    within(limit, otherwise, app.node.ready()).await?;
    if let Ok(front) = app.node.front() {
        let otherwise = "this gateway is still learning which partition holds which values";
        within(READY_WITHIN, otherwise, front.gateway.warm().map(Ok)).await?;
    }
    Ok(health(app).await)
}

pub async fn status(State(app): Shared) -> Reply<Json<ClusterStatus>> {
    let mut status = app.node.front()?.controller.status().await;
    if let Some(why) = app.sandboxes.why_stuck() {
        status.problems.push(format!("{} {}", app.node.me().id, why.message));
        (status.healthy, status.serving) = (false, false);
    }
    if let Err(why) = app.migration.check_finished() {
        status.problems.insert(0, why.message);
        (status.healthy, status.serving) = (false, false);
    }
    Ok(Json(status))
}

pub async fn init(State(app): Shared, request: Request) -> Reply<Json<Value>> {
    let founders: Vec<Founder> = app.uploads.json(request).await?;
    let nodes = founders.len();
    let mut regions = Regions::default();
    founders.iter().for_each(|it| regions.set(&it.member.site, &it.region));
    if let Some(odd) = founders.iter().find(|it| regions.of(&it.member.site) != it.region) {
        let why = format!("the nodes of site {:?} name different regions", odd.member.site);
        return Err(Error::new(Code::BadRequest, why).into());
    }
    let members = founders.into_iter().map(|founder| founder.member).collect();
    let founding = app.node.ledger()?.init_regions(members, regions);
    within(TIMEOUT, "the founders did not all answer", founding).await?;
    Ok(Json(json!({"nodes": nodes})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SetTime {
    time: String,
}

pub async fn set_time(State(app): Shared, request: Request) -> Reply<Json<Value>> {
    let SetTime { time } = app.uploads.json(request).await?;
    let time = chrono::DateTime::parse_from_rfc3339(&time)
        .map_err(|error| Error::new(Code::BadRequest, format!("the time {time:?}: {error}")))?;
    let setting = app.node.ledger()?.set_time(time.timestamp_micros());
    Ok(Json(json!({"snapshot": within(TIMEOUT, Error::NO_LEDGER, setting).await?})))
}

pub async fn finalize(State(app): Shared) -> Reply<Json<Value>> {
    let version = within(TIMEOUT, Error::NO_LEDGER, app.node.ledger()?.finalize()).await?;
    if let Ok(front) = app.node.front() {
        front.bar_revivals_of_flaws(None, TIMEOUT / 6).await;
    }
    Ok(Json(json!({"version": version})))
}

pub async fn accept_loss(State(app): Shared) -> Reply<Json<Value>> {
    if !app.migration.go_on().await {
        tokio::select! {
            biased;
            // An accepted loss has outdated this node, which has just a moment left to say so.
            true = async { app.node.refused().await; app.node.outdated().is_some() } => {}
            accepted = within(TIMEOUT, Error::NO_LEDGER, app.node.ledger()?.accept_loss()) => accepted?,
        }
    }
    Ok(Json(json!({"accepted": true})))
}

pub async fn retire(State(app): Shared, Path(id): Path<String>) -> Reply<Json<Value>> {
    let (front, node) = (app.node.front()?, id.parse()?);
    let retiring = async {
        tokio::select! {
            biased;
            // The ledger does not send a node the entry that removes it, but refuses it from then on.
            true = async { app.node.refused().await.is(Reason::Retired(node)) } => Ok(None),
            awaited = front.retire(node) => awaited,
        }
    };
    Ok(Json(match within(TIMEOUT, Error::NO_LEDGER, retiring).await? {
        Some(awaited) => json!({"id": id, "member": true, "waiting_for": awaited}),
        None => json!({"id": id, "member": false}),
    }))
}
