//! Listing a table's batches whose every copy is destroyed, and giving them up.

use std::time::Duration;

use axum::{
    Json,
    extract::{Path, Request, State},
};
use serde::Deserialize;
use serde_json::{Value, json};
use tallyfold_ledger::IdentitySet;
use tallyfold_model::Error;
use tallyfold_node::json;

use super::{Reply, Shared, within};

/// Every holder reads the lists of its segments, which for a month of batches takes a while.
const TIMEOUT: Duration = Duration::from_secs(600);
const TOO_SLOW: &str = "the holders have not all been heard";

pub async fn list(State(app): Shared, Path(table): Path<String>) -> Reply<Json<Value>> {
    let (table, lost) =
        within(TIMEOUT, TOO_SLOW, app.node.front()?.controller.lost(&table)).await?;
    Ok(Json(json!({"lost": Value::from_iter(lost.iter().map(|it| json::lost(&table, it)))})))
}

pub async fn identities(State(app): Shared, Path(table): Path<String>) -> Reply<Json<IdentitySet>> {
    let listing = app.node.front()?.given_up_identities(&table);
    Ok(Json(within(TIMEOUT, Error::NO_LEDGER, listing).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Consent {
    /// How many batches the operator has seen listed.
    batches: u64,
    /// How many of their predecessors the operator lets go of.
    #[serde(default)]
    predecessors: u64,
}

pub async fn give_up(
    State(app): Shared,
    Path(table): Path<String>,
    request: Request,
) -> Reply<Json<Value>> {
    let Consent { batches, predecessors } = app.uploads.json(request).await?;
    let giving_up =
        app.node.front()?.controller.give_up_with_predecessors(&table, batches, predecessors);
    let snapshot = within(TIMEOUT, TOO_SLOW, giving_up).await?;
    Ok(Json(json!({"snapshot": snapshot, "batches": batches})))
}
